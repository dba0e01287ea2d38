"""A preloaded library that delays a node's syncs, and keeps each process on its own proxy ports."""

import os
import subprocess
from collections.abc import Iterable, Iterator
from contextlib import contextmanager
from pathlib import Path

# The delay in milliseconds is the size of the file that `SYNC_DELAY_FILE` names. Deleting it ends a running delay.
# `connect` replaces port N with the value of `REDIRECT_PORT_N`. A gateway learns addresses from the node that streams
# to it, and those are that node's proxy ports, which a fault of the gateway's links would not block.
LIBRARY_SOURCE = """
#include <netinet/in.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>
static int run_sync(long number, int descriptor) {
    struct stat file;
    for (long delay_ms = 0; stat(getenv("SYNC_DELAY_FILE"), &file) == 0 && delay_ms < file.st_size; delay_ms += 50)
        usleep(50000);
    return syscall(number, descriptor);
}
int fsync(int descriptor) { return run_sync(SYS_fsync, descriptor); }
int fdatasync(int descriptor) { return run_sync(SYS_fdatasync, descriptor); }
int connect(int descriptor, const struct sockaddr *address, socklen_t size_bytes) {
    if (address->sa_family != AF_INET) return syscall(SYS_connect, descriptor, address, size_bytes);
    struct sockaddr_in target = *(const struct sockaddr_in *)address;
    char variable[32];
    snprintf(variable, sizeof variable, "REDIRECT_PORT_%d", ntohs(target.sin_port));
    if (getenv(variable)) {
        dprintf(2, "audit: redirected a connection to port %d\\n", ntohs(target.sin_port));
        target.sin_port = htons(atoi(getenv(variable)));
    }
    return syscall(SYS_connect, descriptor, &target, sizeof target);
}
"""


class PreloadedLibrary:
    """Compiles the library into `directory` with `cc`."""

    def __init__(self, directory: Path) -> None:
        self.library = directory / "preload.so"
        command = ["cc", "-shared", "-fPIC", "-x", "c", "-", "-o", str(self.library)]
        subprocess.run(command, input=LIBRARY_SOURCE, text=True, check=True)

    def get_delay_file(self, name: str) -> Path:
        return self.library.with_name(f"{name}.sync-delay")

    def build_environment(self, name: str, redirected_ports: dict[int, int]) -> dict[str, str]:
        """Returns the environment of the process `name`."""
        variables = {"LD_PRELOAD": str(self.library), "SYNC_DELAY_FILE": str(self.get_delay_file(name))}
        return os.environ | variables | {f"REDIRECT_PORT_{old}": str(new) for old, new in redirected_ports.items()}

    @contextmanager
    def delay_syncs(self, names: Iterable[str], delay_ms: int) -> Iterator[None]:
        """Adds `delay_ms`, rounded up to a multiple of 50, to each sync of `names`."""
        paths = [self.get_delay_file(name) for name in names]
        for path in paths:
            path.write_bytes(bytes(delay_ms))
        try:
            yield
        finally:
            for path in paths:
                path.unlink(missing_ok=True)
