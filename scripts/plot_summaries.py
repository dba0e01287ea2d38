#!/usr/bin/env python3
"""Draws an SVG plot on standard output from summaries of `curlew-bench --json`.

load FILE...    latency against load: one point per step of `max-writes`, or else per summary
failover FILE   write latency over time, around a crash or for the whole run
"""

import argparse
import json
import math
import sys
from collections.abc import Sequence
from dataclasses import dataclass
from html import escape
from pathlib import Path
from typing import Any

Summary = dict[str, Any]

WIDTH, HEIGHT = 760, 400
LEFT, RIGHT, TOP, BOTTOM = 70, 730, 60, 350
COLORS = ("#0072b2", "#d55e00", "#009e73", "#cc79a7", "#e69f00", "#56b4e9")
MIN_LATENCY_MS = 0.01
SECONDS_BEFORE_CRASH, SECONDS_AFTER_CRASH = 1.0, 3.0


@dataclass
class Line:
    label: str
    points: list[tuple[float, float]]


def list_linear_ticks(low: float, high: float) -> list[float]:
    """Returns round values that enclose `low` to `high`."""
    span = high - low or 1.0
    magnitude = 10.0 ** math.floor(math.log10(span / 8))
    step = next(magnitude * factor for factor in (1, 2, 5, 10) if span / (magnitude * factor) <= 8)
    first_index = math.floor(low / step)
    return [index * step for index in range(first_index, max(math.ceil(high / step), first_index + 1) + 1)]


def draw_text(x: float, y: float, text: str, attributes: str = 'text-anchor="middle"') -> str:
    return f'<text x="{x:.1f}" y="{y:.1f}" {attributes}>{escape(text)}</text>'


def draw_plot(title: str, x_label: str, lines: Sequence[Line], marks: Sequence[float] = ()) -> str:
    """Draws latencies in milliseconds on a logarithmic axis, and a dashed line at each of `marks`."""
    lines = [line for line in lines if line.points]
    if not lines:
        raise ValueError("the summaries have no latency to draw")
    xs = [x for line in lines for x, _ in line.points]
    exponents = [math.log10(max(y, MIN_LATENCY_MS)) for line in lines for _, y in line.points]
    x_ticks = list_linear_ticks(min(xs), max(xs))
    low, high = math.floor(min(exponents)), math.floor(max(exponents)) + 1

    def scale_x(x: float) -> float:
        return LEFT + (x - x_ticks[0]) / (x_ticks[-1] - x_ticks[0]) * (RIGHT - LEFT)

    def scale_y(y: float) -> float:
        return BOTTOM - (math.log10(max(y, MIN_LATENCY_MS)) - low) / (high - low) * (BOTTOM - TOP)

    parts = [
        f'<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 {WIDTH} {HEIGHT}"'
        ' font-family="sans-serif" font-size="12">',
        f'<rect width="{WIDTH}" height="{HEIGHT}" fill="white"/>',
        draw_text(LEFT, 22, title, 'font-size="15" font-weight="bold"'),
        draw_text((LEFT + RIGHT) / 2, HEIGHT - 12, x_label),
        draw_text(-(TOP + BOTTOM) / 2, 18, "latency, ms", 'text-anchor="middle" transform="rotate(-90)"'),
    ]
    for tick in x_ticks:
        parts.append(f'<path d="M{scale_x(tick):.1f} {TOP}V{BOTTOM}" stroke="#eee"/>')
        parts.append(draw_text(scale_x(tick), BOTTOM + 18, f"{tick:,g}"))
    for tick in (10.0**exponent for exponent in range(low, high + 1)):
        parts.append(f'<path d="M{LEFT} {scale_y(tick):.1f}H{RIGHT}" stroke="#ddd"/>')
        parts.append(draw_text(LEFT - 8, scale_y(tick) + 4, f"{tick:,g}", 'text-anchor="end"'))
    for mark in marks:
        parts.append(f'<path d="M{scale_x(mark):.1f} {TOP}V{BOTTOM}" stroke="#555" stroke-dasharray="4"/>')
    for index, line in enumerate(lines):
        color = COLORS[index % len(COLORS)]
        points = [(f"{scale_x(x):.1f}", f"{scale_y(y):.1f}") for x, y in sorted(line.points)]
        path = " ".join(f"{x},{y}" for x, y in points)
        parts.append(f'<polyline points="{path}" fill="none" stroke="{color}" stroke-width="1.5"/>')
        parts.extend(f'<circle cx="{x}" cy="{y}" r="2" fill="{color}"/>' for x, y in points)
        parts.append(draw_text(LEFT + index * 115, 46, line.label, f'fill="{color}" font-weight="bold"'))
    return "\n".join([*parts, "</svg>"])


def plot_load(summaries: Sequence[Summary]) -> str:
    lines = []
    for system, prefix in (("Curlew", ""), ("Valkey", "peer_")):
        points: list[Summary] = []
        for summary in summaries:
            fields = {name.removeprefix(prefix): summary[name] for name in summary if name.startswith(prefix)}
            points.extend(fields.get("steps", [fields]))
        for label, name in (("write p50", "write_p50_ms"), ("write p99", "write_p99_ms"), ("read p99", "read_p99_ms")):
            values = [(get_offered_rate(point), point[name]) for point in points if name in point]
            lines.append(Line(f"{system} {label}", values))
    return draw_plot("Latency against load", "calls a second", lines)


def get_offered_rate(point: Summary) -> float:
    return float(point.get("target_writes_per_s", point["writes_per_s"] + point.get("reads_per_s", 0)))


def plot_failover(summary: Summary, crash_number: int | None) -> str:
    series, crashes_s = summary["series"], summary.get("crash_times_s", [])
    origin_s, window_s, x_label = 0.0, (0.0, math.inf), "scheduled time, s"
    if crash_number is not None:
        if not 1 <= crash_number <= len(crashes_s):
            raise ValueError(f"--crash is {crash_number}, but the run has {len(crashes_s)} crashes")
        origin_s, window_s = crashes_s[crash_number - 1], (-SECONDS_BEFORE_CRASH, SECONDS_AFTER_CRASH)
        x_label = "scheduled time since the crash, s"

    def select_points(times_s: Sequence[float], values: Sequence[float | None]) -> list[tuple[float, float]]:
        pairs = ((time_s - origin_s, value) for time_s, value in zip(times_s, values, strict=True))
        return [(x, value) for x, value in pairs if value is not None and window_s[0] <= x <= window_s[1]]

    lines = [
        Line(f"write {name}", select_points(series["time_s"], series[f"write_{name}_ms"]))
        for name in ("p50", "p99", "max")
    ]
    marks = [x for x, _ in select_points(crashes_s, crashes_s)]
    return draw_plot(f"Write latency through {summary['profile']}", x_label, lines, marks)


def read_summaries(paths: Sequence[Path]) -> list[Summary]:
    """Reads every line that holds a JSON object, so that a file may be a log of several runs."""
    lines = [line for path in paths for line in path.read_text().splitlines()]
    summaries = [json.loads(line) for line in lines if line.startswith("{")]
    if not summaries:
        raise ValueError("no line of the files holds a summary")
    if any(summary.get("violation_count", 0) > 0 for summary in summaries):
        raise ValueError("a summary has violations, so its figures are void")
    return summaries


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("plot", choices=("load", "failover"))
    parser.add_argument("files", nargs="+", type=Path, metavar="FILE")
    parser.add_argument("--crash", type=int, metavar="N", help="shows only the seconds around crash N, from 1")
    arguments = parser.parse_args()
    try:
        summaries = read_summaries(arguments.files)
        print(plot_load(summaries) if arguments.plot == "load" else plot_failover(summaries[-1], arguments.crash))
    except KeyError as error:
        sys.exit(f"error: the summary has no field {error}")
    except (OSError, ValueError) as error:
        sys.exit(f"error: {error}")


if __name__ == "__main__":
    main()
