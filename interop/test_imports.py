"""Files that PostgreSQL, MySQL, R and pandas wrote from exports/rows.jsonl give those rows. See exports/generate."""

import json
from collections.abc import Iterator
from datetime import UTC, datetime, timedelta
from pathlib import Path
from typing import Any

import pytest

from cluster import DIRECTORY, Cluster, run_cluster

EXPORTS = DIRECTORY / "exports"
TIME_FLAGS = ["--time-column=created_at", "--time-zone=UTC"]
FLAGS_BY_FILE = {
    "postgres.csv": ["--null="],
    "postgres_quoted.csv": ["--null="],
    "postgres.tsv": ["--escapes=backslashes", "--null=\\N"],
    "mysql_batch.tsv": ["--escapes=backslashes", "--null=NULL", "--bytes=raw"],
    "mysql_batch_hex.tsv": ["--escapes=backslashes", "--null=NULL", "--bytes=hex"],
    "mysql_outfile.tsv": ["--escapes=backslashes", "--null=\\N", "--bytes=raw"],
    "mysql_outfile.csv": ["--escapes=both", "--bytes=raw"],
    "r.csv": [],
    "r.tsv": [],
    "r_csv2.csv": ["--decimal-comma"],
    "r_readr.csv": ["--null=NA"],
    "r_fwrite.csv": ["--null="],
    "pandas.csv": ["--null="],
}
# These programs write one of the texts exactly as they write null.
LOST_TEXT_BY_FILE = {"mysql_batch.tsv": "NULL", "mysql_batch_hex.tsv": "NULL", "r_readr.csv": "NA", "pandas.csv": ""}


@pytest.fixture
def cluster(tmp_path: Path) -> Iterator[Cluster]:
    with run_cluster(Cluster(tmp_path, 1), "import_app") as cluster:
        yield cluster


def create_expected_rows(file_name: str) -> list[dict[str, Any]]:
    rows = [json.loads(line) for line in (EXPORTS / "rows.jsonl").read_text().splitlines()]
    for row in rows:
        row["isOpen"], row["createdAt"] = row.pop("is_open"), None
        if time := row.pop("created_at"):
            since_epoch = datetime.fromisoformat(time) - datetime.fromtimestamp(0, UTC)
            row["createdAt"] = since_epoch // timedelta(milliseconds=1)
            if file_name == "r_readr.csv":
                # readr writes whole seconds.
                row["createdAt"] -= row["createdAt"] % 1000
        if row["note"] == LOST_TEXT_BY_FILE.get(file_name):
            row["note"] = None
        if file_name.startswith("r"):
            row.update(photo=None, tags=None, extra=None)
    return rows


def export_rows(cluster: Cluster) -> list[Any]:
    return [json.loads(line) for line in cluster.run_command("export", "items").splitlines()]


@pytest.mark.parametrize("file_name", FLAGS_BY_FILE)
def test_an_export_is_refused_without_its_flags_and_exact_with_them(cluster: Cluster, file_name: str) -> None:
    flags = FLAGS_BY_FILE[file_name]
    for omitted_flag in flags:
        other_flags = [flag for flag in flags if flag != omitted_flag]
        result = cluster.try_command("import", "items", EXPORTS / file_name, *TIME_FLAGS, *other_flags)
        assert result.returncode != 0 and ": line " in result.stderr
        assert omitted_flag.split("=")[0] in result.stderr
    assert export_rows(cluster) == []
    cluster.run_command("import", "items", EXPORTS / file_name, *TIME_FLAGS, *flags)
    assert export_rows(cluster) == create_expected_rows(file_name)


@pytest.mark.parametrize("file_name", ["postgres.tsv", "mysql_outfile.csv"])
def test_an_export_without_a_header_is_exact_with_its_columns(cluster: Cluster, file_name: str) -> None:
    header, rows = (EXPORTS / file_name).read_bytes().split(b"\n", 1)
    path = cluster.directory / file_name
    path.write_bytes(rows)
    flags = [*TIME_FLAGS, *FLAGS_BY_FILE[file_name]]
    assert "--columns" in cluster.try_command("import", "items", path, *flags).stderr
    cluster.run_command("import", "items", path, *flags, "--columns", header.decode().replace("\t", ","))
    assert export_rows(cluster) == create_expected_rows(file_name)


@pytest.mark.parametrize("file_name", ["postgres.tsv", "mysql_batch_hex.tsv"])
def test_each_row_alone_is_exact_or_refused_without_flags(cluster: Cluster, file_name: str) -> None:
    header, *lines = (EXPORTS / file_name).read_bytes().removesuffix(b"\n").split(b"\n")
    path = cluster.directory / file_name
    for line in lines:
        # The first three columns, so that the refusal of a later cell hides no misread text.
        path.write_bytes(b"\n".join(b"\t".join(cells.split(b"\t")[:3]) for cells in (header, line)))
        result = cluster.try_command("import", "items", path)
        assert result.returncode == 0 or (": line " in result.stderr and "pass --" in result.stderr), result.stderr
    expected_notes = {row["id"]: row["note"] for row in create_expected_rows(file_name)}
    notes = {row["id"]: row["note"] for row in export_rows(cluster)}
    assert 1 in notes and notes.items() <= expected_notes.items()


def test_a_file_without_a_null_is_refused_only_if_it_has_two_readings(cluster: Cluster) -> None:
    path = cluster.directory / "items.csv"

    def import_note(*flags: str) -> Any:
        cluster.run_command("import", "items", path, "--replace", *flags)
        return export_rows(cluster)[0]["note"]

    # Each file with its note as a text export, and as CSV.
    for text, escapes, export_note, csv_note in [
        ("id\tnote\n1\t\n", "backslashes", "", None),
        ("id,note\n1,\n", "backslashes", "", None),
        ('id\tnote\n1\t"b, c"\n', "backslashes", '"b, c"', "b, c"),
        ("id,note\n1,b\\nc\n", "backslashes", "b\nc", "b\\nc"),
        ('id,note\n1,"C:\\\\b"\n', "both", "C:\\b", "C:\\\\b"),
        ('"id","note"\r\n1,"b\\0"\r\n', "both", "b\0", "b\\0"),
    ]:
        path.write_bytes(text.encode())
        result = cluster.try_command("import", "items", path, "--replace")
        assert result.returncode != 0 and ": line 2: " in result.stderr, text
        assert f"--escapes {escapes}" in result.stderr
        assert (import_note("--escapes", escapes), import_note("--escapes", "quotes")) == (export_note, csv_note)

    for text, expected_note in [
        ("id,note\n1,C:\\new\\Users\n", "C:\\new\\Users"),
        ("id\tnote\tamount\n1\t\t5\n2\tc\t\n", None),
        ('id,note\n1,C:\\new\n2,"a ""c"""\n', "C:\\new"),
        ("\ufeffid\tnote\n1\t\n", None),
    ]:
        path.write_bytes(text.encode())
        assert import_note() == expected_note, text


def test_curlews_own_export_replaces_every_field(cluster: Cluster) -> None:
    cluster.run_command("import", "items", EXPORTS / "postgres.csv", *TIME_FLAGS, "--null=")
    exported = cluster.run_command("export", "items")
    path = cluster.directory / "items.jsonl"
    rows = export_rows(cluster)
    for text in ["\n".join(json.dumps({**row, "id": len(rows) + 1 - row["id"]}) for row in rows), exported]:
        path.write_text(text, encoding="utf-8")
        cluster.run_command("import", "items", path, "--replace")
        assert (cluster.run_command("export", "items") == exported) == (text == exported)
