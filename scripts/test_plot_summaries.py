"""Tests of plot_summaries.py."""

from xml.etree import ElementTree

import pytest

from plot_summaries import plot_failover, plot_load


def count_points(svg: str) -> list[int]:
    lines = ElementTree.fromstring(svg).findall("{*}polyline")
    return [len(line.attrib["points"].split()) for line in lines]


def test_load_has_a_point_for_each_step_or_summary_of_each_system() -> None:
    step = {"target_writes_per_s": 10, "writes_per_s": 9, "write_p50_ms": 0.0, "write_p99_ms": 30000.0}
    search = {"steps": [step, step, step], "peer_steps": [step]}
    peak = {"writes_per_s": 5, "reads_per_s": 20, "write_p50_ms": 1, "write_p99_ms": 2, "read_p99_ms": 1}
    assert count_points(plot_load([search, peak])) == [4, 4, 1, 1, 1]


def test_failover_shows_the_run_or_one_crash() -> None:
    columns = {f"write_{name}_ms": [1.0, 80.0, None, 2.0, 1.0] for name in ("p50", "p99", "max")}
    series = {"time_s": [0.0, 5.0, 5.05, 5.1, 9.0], **columns}
    summary = {"profile": "<failover>", "series": series, "crash_times_s": [5.0]}
    assert count_points(plot_failover(summary, None)) == [4, 4, 4]
    assert count_points(plot_failover(summary, 1)) == [2, 2, 2]
    with pytest.raises(ValueError, match="has 1 crashes"):
        plot_failover(summary, 2)
