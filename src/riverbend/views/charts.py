"""The layout of a result's chart, which the console draws as SVG and plot() with Matplotlib.

One key runs along the x axis, a key with few values gives the series, and the others the panels.
"""

import datetime
import math
from collections.abc import Sequence
from decimal import Decimal
from typing import Any, NamedTuple

from riverbend.system.text import escape_for_terminal
from riverbend.views.formatting import Rows, format_value

# The Okabe-Ito palette, which readers with a color vision deficiency can tell apart.
SERIES_COLORS = ("#0072b2", "#e69f00", "#009e73", "#cc79a7", "#56b4e9", "#d55e00", "#6b7280")
MAX_PANEL_COUNT = 12
MAX_CATEGORY_COUNT = 30
_MAX_ORDERED_CATEGORY_COUNT = 16
_MAX_LABEL_LENGTH = 24


class Point(NamedTuple):
    """A value and its interval, whose ends are clipped to the range of the chart."""

    x_index: int
    series_index: int
    value: float
    low: float
    high: float


class Chart(NamedTuple):
    """One noised column. All panels share x_labels, series_labels and the y range."""

    column: str
    x_name: str
    x_labels: list[str]
    # True for many ordered values, drawn as a line with a band. Otherwise points have error bars.
    is_line: bool
    series_labels: list[str]
    # By title.
    panels: dict[str, list[Point]]
    y_range: tuple[float, float]
    # What the chart leaves out.
    notes: list[str]


def list_chart_columns(rows: Rows, intervals: Rows) -> list[str]:
    """Return the noised columns that have a finite number in some row."""
    names = intervals[0] if intervals else ()
    return [name for name in names if any(_is_finite(row[name]) for row in rows)]


def build_chart(column: str, rows: Rows, intervals: Rows) -> Chart:
    """Return the chart of one of list_chart_columns."""
    domains, key_rows = _find_keys(rows, intervals)
    x_name = max(domains, key=lambda n: (_is_ordered(domains[n]), len(domains[n])), default="")
    small_names = [n for n in domains if n != x_name and len(domains[n]) <= len(SERIES_COLORS)]
    series_name = max(small_names, key=lambda name: len(domains[name]), default="")
    panel_names = [name for name in domains if name not in (x_name, series_name)]
    cells = [
        (keys, float(row[column]), interval[column])
        for keys, row, interval in zip(key_rows, rows, intervals, strict=True)
        if _is_finite(row[column])
    ]
    notes = []
    x_values = domains.get(x_name, [None])
    is_line = _is_ordered(x_values) and len(x_values) > _MAX_ORDERED_CATEGORY_COUNT
    if _is_ordered(x_values):
        x_values = sorted(x_values, key=lambda value: (value is None, value or 0))
    elif len(x_values) > MAX_CATEGORY_COUNT:
        notes.append(f"The largest {MAX_CATEGORY_COUNT} of {len(x_values):,} values of {x_name}.")
        ranking = (keys[x_name] for keys, _, _ in sorted(cells, key=lambda cell: -cell[1]))
        x_values = list(dict.fromkeys(ranking))[:MAX_CATEGORY_COUNT]
    x_indexes = {value: index for index, value in enumerate(x_values)}
    series_values = domains.get(series_name, [None])
    groups: dict[tuple[Any, ...], list[Point]] = {}
    for keys, value, interval in cells:
        if (x_index := x_indexes.get(keys.get(x_name))) is not None:
            low, high = interval or (value, value)
            series_index = series_values.index(keys.get(series_name))
            point = Point(x_index, series_index, value, float(low), float(high))
            groups.setdefault(tuple(keys[name] for name in panel_names), []).append(point)
    if len(groups) > MAX_PANEL_COUNT:
        names = " and ".join(panel_names)
        notes.append(f"The first {MAX_PANEL_COUNT} of {len(groups):,} values of {names}.")
    panels = {
        ", ".join(map(_label_key, panel_names, values)): sorted(points)
        for values, points in list(groups.items())[:MAX_PANEL_COUNT]
    }
    panels, y_range, is_clipped = _clip_intervals(panels)
    if is_clipped:
        notes.append("The widest intervals are shortened; the table has their ends.")
    return Chart(
        column=escape_for_terminal(column),
        x_name=escape_for_terminal(x_name),
        x_labels=[_shorten_label(value) if x_name else "" for value in x_values],
        is_line=is_line,
        series_labels=[_label_key(series_name, v) if series_name else "" for v in series_values],
        panels=panels,
        y_range=y_range,
        notes=[escape_for_terminal(note) for note in notes],
    )


def split_segments(points: Sequence[Point], series_index: int) -> list[list[Point]]:
    """Return the runs of adjacent points of a series, so that no line bridges a missing value."""
    segments: list[list[Point]] = []
    for point in points:
        if point.series_index == series_index:
            if not segments or segments[-1][-1].x_index + 1 != point.x_index:
                segments.append([])
            segments[-1].append(point)
    return segments


def _find_keys(rows: Rows, intervals: Rows) -> tuple[dict[str, list[Any]], Rows]:
    """Return the values of each column that varies and tells rows apart, and each row's keys."""
    names = [name for name in rows[0] if name not in intervals[0]]
    if len({tuple(row[name] for name in names) for row in rows}) < len(rows):
        key_rows = [{"row": number} for number in range(1, len(rows) + 1)]
        return {"row": [row["row"] for row in key_rows]}, key_rows
    domains: dict[str, list[Any]] = {}
    group_count = 1
    for name in names:
        # A column that earlier keys determine, such as a code's description, is not a key.
        count = len({tuple(row[key] for key in (*domains, name)) for row in rows})
        if count > group_count:
            domains[name], group_count = list(dict.fromkeys(row[name] for row in rows)), count
    return domains, [{name: row[name] for name in domains} for row in rows]


def _clip_intervals(
    panels: dict[str, list[Point]],
) -> tuple[dict[str, list[Point]], tuple[float, float], bool]:
    """Choose a y range that includes 0, and that no single wide interval can flatten."""
    points = [point for group in panels.values() for point in group]
    values = [0.0, *(point.value for point in points)]
    widths = sorted(p.high - p.low for p in points if math.isfinite(p.high - p.low)) or [0.0]
    slack = max(max(values) - min(values), widths[len(widths) // 2]) or 1.0
    lowest, highest = min(point.low for point in points), max(point.high for point in points)
    bottom = max(min(lowest, *values), min(values) - slack)
    top = min(max(highest, *values), max(values) + slack)
    clipped = {
        title: [p._replace(low=max(p.low, bottom), high=min(p.high, top)) for p in group]
        for title, group in panels.items()
    }
    return clipped, (bottom, top if top > bottom else bottom + 1), lowest < bottom or highest > top


def _is_finite(value: object) -> bool:
    return isinstance(value, int | float) and not isinstance(value, bool) and math.isfinite(value)


def _is_ordered(values: Sequence[object]) -> bool:
    return all(v is None or type(v) in (int, float, Decimal, datetime.date) for v in values)


def _shorten_label(value: object) -> str:
    text = "NULL" if value is None else escape_for_terminal(format_value(value))
    return text if len(text) <= _MAX_LABEL_LENGTH else text[: _MAX_LABEL_LENGTH - 1] + "…"


def _label_key(name: str, value: object) -> str:
    text = "NULL" if value is None else format_value(value)
    return escape_for_terminal(f"{name} = {text}")
