"""A preloaded library that shifts a child process's clocks, blocks its syncs and fails its writes."""

import subprocess
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Literal

import pytest

# Each setting is the target of a symbolic link in `FAULT_DIRECTORY`, so that it changes atomically.
LIBRARY_SOURCE = """
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <fnmatch.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <time.h>
#include <unistd.h>
static int directory = -1, (*read_clock)(clockid_t, struct timespec *);
__attribute__((constructor)) static void open_directory(void) {
    directory = open(getenv("FAULT_DIRECTORY"), O_DIRECTORY | O_CLOEXEC);
    read_clock = dlsym(RTLD_NEXT, "clock_gettime");
}
static int read_link(int parent, const char *name, char *value) {
    int saved_errno = errno, length = readlinkat(parent, name, value, 1023);
    errno = saved_errno;
    value[length < 0 ? 0 : length] = 0;
    return length > 0;
}
static int is_matching_file(const char *setting, int descriptor) {
    char pattern[1024], link[64], path[1024];
    if (!read_link(directory, setting, pattern)) return 0;
    snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
    return read_link(AT_FDCWD, link, path) && fnmatch(pattern, path, FNM_EXTMATCH) == 0;
}
int clock_gettime(clockid_t clock, struct timespec *time) {
    char value[1024];
    int status = read_clock ? read_clock(clock, time) : syscall(SYS_clock_gettime, clock, time);
    const char *setting = clock == CLOCK_REALTIME ? "wall_offset_s" : "monotonic_offset_s";
    if (clock <= CLOCK_MONOTONIC && read_link(directory, setting, value)) time->tv_sec += atol(value);
    return status;
}
static int run_sync(long number, int descriptor) {
    for (; is_matching_file("blocked_sync_pattern", descriptor); usleep(10000))
        close(openat(directory, "blocked", O_CREAT | O_WRONLY, 0600));
    return syscall(number, descriptor);
}
int fsync(int descriptor) { return run_sync(SYS_fsync, descriptor); }
int fdatasync(int descriptor) { return run_sync(SYS_fdatasync, descriptor); }
static ssize_t run_write(long number, int descriptor, const void *data, size_t count, off_t offset) {
    if (!is_matching_file("full_disk_pattern", descriptor)) return syscall(number, descriptor, data, count, offset);
    errno = ENOSPC;
    return -1;
}
ssize_t write(int descriptor, const void *data, size_t count) {
    return run_write(SYS_write, descriptor, data, count, 0);
}
ssize_t pwrite64(int descriptor, const void *data, size_t count, off_t offset) {
    return run_write(SYS_pwrite64, descriptor, data, count, offset);
}
"""

Setting = Literal["wall_offset_s", "monotonic_offset_s", "blocked_sync_pattern", "full_disk_pattern"]


class FaultLibrary:
    """Compiles the library into `directory`, which also holds its settings. A pattern is a glob of files' paths."""

    def __init__(self, directory: Path) -> None:
        directory.mkdir()
        self.directory = directory
        command = ["cc", "-shared", "-fPIC", "-x", "c", "-", "-o", str(directory / "faults.so"), "-ldl"]
        subprocess.run(command, input=LIBRARY_SOURCE, text=True, check=True)

    def set_fault(self, setting: Setting, value: int | str) -> None:
        (self.directory / "next").symlink_to(str(value))
        (self.directory / "next").replace(self.directory / setting)

    def clear_fault(self, setting: Setting) -> None:
        (self.directory / setting).unlink()
        (self.directory / "blocked").unlink(missing_ok=True)

    def has_blocked_sync(self) -> bool:
        return (self.directory / "blocked").exists()

    @contextmanager
    def preload_library(self) -> Iterator[None]:
        """Applies to the processes that start inside the block."""
        with pytest.MonkeyPatch.context() as patch:
            patch.setenv("LD_PRELOAD", str(self.directory / "faults.so"))
            patch.setenv("FAULT_DIRECTORY", str(self.directory))
            yield
