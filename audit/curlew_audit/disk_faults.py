"""Changes the data directory of a stopped node."""

import os
import random
import shutil
from pathlib import Path


def corrupt_files(directory: Path, generator: random.Random) -> None:
    """Flips a bit in, truncates or deletes one to three files."""
    paths = sorted(directory.iterdir())
    for path in generator.sample(paths, min(len(paths), generator.randint(1, 3))):
        # A log segment ends in preallocated zeros, where damage would test nothing.
        used_size = len(path.read_bytes().rstrip(b"\0"))
        action = generator.choice(["flip", "flip", "truncate", "delete"])
        if action == "delete" or used_size == 0:
            path.unlink()
            continue
        offset = generator.randrange(used_size)
        with path.open("r+b") as file:
            if action == "truncate":
                file.truncate(offset)
            else:
                file.seek(offset)
                byte = file.read(1)[0]
                file.seek(offset)
                file.write(bytes([byte ^ (1 << generator.randrange(8))]))


def restore_copy(copy_directory: Path, directory: Path, keep_inodes: bool) -> None:
    """Moves an old copy back. With `keep_inodes`, files that still exist keep their identity, as in a rollback."""
    for path in directory.iterdir():
        if not (keep_inodes and (copy_directory / path.name).exists()):
            path.unlink()
    shutil.copytree(copy_directory, directory, dirs_exist_ok=True)
    shutil.rmtree(copy_directory)


def take_snapshot(directory: Path) -> None:
    """Saves the contents of the files, and holds their inodes through hard links."""
    shutil.copytree(directory, directory.with_suffix(".contents"))
    shutil.copytree(directory, directory.with_suffix(".inodes"), copy_function=os.link)


def restore_snapshot(directory: Path) -> None:
    """Rolls `directory` back without a trace, as the snapshot of a block device does."""
    shutil.rmtree(directory)
    directory.with_suffix(".inodes").rename(directory)
    restore_copy(directory.with_suffix(".contents"), directory, keep_inodes=True)
