"""What a restored cluster knows of the time after its backup."""

import shutil
import signal
from pathlib import Path

from cluster import Cluster, run_nodes, wait_until
from known_issues import run_plain_ledger
from test_archive import create_cluster


def add_note(cluster: Cluster) -> str:
    return cluster.run_command("call", "addNote", '{"text": ""}').strip()


def create_backup_copies(directory: Path) -> tuple[Path, Path]:
    with run_plain_ledger(directory) as ledger:
        add_note(ledger.cluster)
        ledger.cluster.run_command("backup", directory / "backup")
    return directory / "backup", shutil.copytree(directory / "backup", directory / "copy")


def restore_and_add_note(directory: Path, backup: Path, *flags: str) -> str:
    with run_nodes(create_cluster(directory, 1)) as cluster:
        cluster.run_command("restore", backup, *flags)
        return add_note(cluster)


def test_restores_from_two_copies_of_a_backup_assign_different_serial_keys(tmp_path: Path) -> None:
    backup, copy = create_backup_copies(tmp_path)
    keys = [restore_and_add_note(tmp_path / "first", backup), restore_and_add_note(tmp_path / "second", copy)]
    assert int(keys[0]) + 2048 < int(keys[1])


def test_a_refused_restore_does_not_count_for_serial_blocks(tmp_path: Path) -> None:
    backup, copy = create_backup_copies(tmp_path)
    with run_nodes(create_cluster(tmp_path / "first", 2)) as cluster:
        cluster.stop_node(1, signal.SIGKILL)

        def is_refused() -> bool:
            result = cluster.try_command("restore", backup, "--timeout=2s")
            assert result.returncode == 1, result.stderr
            # On a busy machine, an attempt can time out before its last request.
            return "n1" in result.stderr or any(backup.glob("restored-*"))

        wait_until(is_refused, "the restore is refused")
        cluster.start_node(1)
        cluster.run_command("restore", backup)
        first_key = add_note(cluster)
    # Release 0.4.0 documented one more than the number of restores.
    second_key = restore_and_add_note(tmp_path / "second", copy, "--serial-blocks=2")
    assert first_key != second_key


def test_a_restore_of_an_earlier_backup_passes_the_keys_of_a_later_one(tmp_path: Path) -> None:
    with run_plain_ledger(tmp_path) as ledger:
        for name in ("monday", "tuesday"):
            ledger.cluster.run_command("backup", tmp_path / name)
            add_note(ledger.cluster)
    keys = [restore_and_add_note(tmp_path / f"from-{name}", tmp_path / name) for name in ("tuesday", "monday")]
    assert 2 < int(keys[0]) < int(keys[1])
