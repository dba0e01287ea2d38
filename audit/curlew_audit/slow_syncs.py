"""Delays the syncs of chosen nodes with a preloaded library."""

import os
import subprocess
from collections.abc import Iterable, Iterator
from contextlib import contextmanager
from pathlib import Path

# The delay in milliseconds is the size of the file that `SYNC_DELAY_FILE` names. Deleting it ends a running delay.
LIBRARY_SOURCE = """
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
"""


class SlowSyncs:
    """Compiles the library into `directory` with `cc`."""

    def __init__(self, directory: Path) -> None:
        self.library = directory / "slow_syncs.so"
        command = ["cc", "-shared", "-fPIC", "-x", "c", "-", "-o", str(self.library)]
        subprocess.run(command, input=LIBRARY_SOURCE, text=True, check=True)

    def get_delay_file(self, name: str) -> Path:
        return self.library.with_name(f"{name}.sync-delay")

    def build_environment(self, name: str) -> dict[str, str]:
        """Returns the environment of the process `name`."""
        return os.environ | {"LD_PRELOAD": str(self.library), "SYNC_DELAY_FILE": str(self.get_delay_file(name))}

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
