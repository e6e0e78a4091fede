"""The layout of a result's chart, which the console draws as SVG and plot() with Matplotlib.

One key runs along the x axis, a key with few values gives the series, and the others the panels.
"""

import datetime
import itertools
import math
import re
import statistics
from collections.abc import Sequence
from decimal import Decimal
from typing import Any, Literal, NamedTuple

from riverbend.system.text import escape_for_terminal
from riverbend.views.formatting import Rows, format_value

# The Okabe-Ito palette, which readers with a color vision deficiency can tell apart.
SERIES_COLORS = ("#0072b2", "#e69f00", "#009e73", "#cc79a7", "#56b4e9", "#d55e00", "#6b7280")
MAX_PANEL_COUNT = 12
MAX_CATEGORY_COUNT = 30
_MAX_ORDERED_CATEGORY_COUNT = 16
_MAX_LABEL_LENGTH = 24
# A month, week, quarter or day as text that sorts by time, such as 2024-03 or 2024-W09.
_PERIOD_PATTERN = re.compile(r"(19|20)\d\d[-/](Q\d|W?\d\d|\d\d[-/]\d\d)")
# Keys that are this many typical distances apart are not neighbors.
_GAP_RATIO = 1.5
# As a fraction of the x axis.
_MAX_BAR_WIDTH = 0.08
_BOUND_NOTE = (
    "A ring marks an estimate at the end of its interval, as when noise passes the least or "
    "greatest possible value. A short interval there does not make it precise."
)


class Point(NamedTuple):
    """A value and its interval, whose ends are clipped to the range of the chart."""

    x_index: int
    series_index: int
    value: float
    low: float
    high: float
    # Whether value is at an end of its interval, so that the interval's width shows no precision.
    is_at_bound: bool = False


class Shape(NamedTuple):
    """A polygon ("band") or a polyline. In a vertex, x is from 0 to 1 and y is a value."""

    kind: Literal["band", "line", "interval", "point", "bound", "limit"]
    series_index: int
    vertices: list[tuple[float, float]]
    tooltip: str = ""


class Chart(NamedTuple):
    """One noised column. All panels share x_labels, series_labels and the y range."""

    column: str
    x_name: str
    x_labels: list[str]
    # From 0 to 1. Bars are evenly spaced; a line or steps are to scale.
    x_positions: list[float]
    style: Literal["bars", "line", "steps"]
    series_labels: list[str]
    # By title.
    panels: dict[str, list[Point]]
    y_range: tuple[float, float]
    # What the chart leaves out.
    notes: list[str]


def list_chart_columns(rows: Rows, intervals: Rows, curve_names: Sequence[str]) -> list[str]:
    """Return the noised columns that have a finite number in some row, curve_names first."""
    names = sorted(intervals[0] if intervals else (), key=lambda name: name not in curve_names)
    return [name for name in names if any(_is_finite(row[name]) for row in rows)]


def build_chart(column: str, rows: Rows, intervals: Rows, is_stepped: bool = False) -> Chart:
    """Return the chart of one of list_chart_columns. is_stepped is for a survival curve."""
    noise_width = _compute_median_width(column, intervals)
    rows, intervals, notes = _drop_unordered_rows(column, rows, intervals)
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
    x_values = domains.get(x_name, [None])
    style: Literal["bars", "line", "steps"] = "bars"
    if _is_ordered(x_values):
        x_values = sorted(x_values)
        if is_stepped or len(x_values) > _MAX_ORDERED_CATEGORY_COUNT:
            style = "steps" if is_stepped else "line"
    elif len(x_values) > MAX_CATEGORY_COUNT:
        notes.append(f"The largest {MAX_CATEGORY_COUNT} of {len(x_values):,} values of {x_name}.")
        ranking = (keys[x_name] for keys, _, _ in sorted(cells, key=lambda cell: -cell[1]))
        largest_values = set(itertools.islice(dict.fromkeys(ranking), MAX_CATEGORY_COUNT))
        # Sorted by size, they would look like a trend.
        x_values = [value for value in x_values if value in largest_values]
    x_indexes = {value: index for index, value in enumerate(x_values)}
    series_values = domains.get(series_name, [None])
    groups: dict[tuple[Any, ...], list[Point]] = {}
    has_noise = any(interval and interval[0] < interval[1] for _, _, interval in cells)
    for keys, value, interval in cells:
        if (x_index := x_indexes.get(keys.get(x_name))) is not None:
            low, high = interval or (value, value)
            is_at_bound = has_noise and bool(interval) and not low < value < high
            series_index = series_values.index(keys.get(series_name))
            point = Point(x_index, series_index, value, float(low), float(high), is_at_bound)
            groups.setdefault(tuple(keys[name] for name in panel_names), []).append(point)
    if len(groups) > MAX_PANEL_COUNT:
        names = " and ".join(panel_names)
        notes.append(f"The first {MAX_PANEL_COUNT} of {len(groups):,} values of {names}.")
    panels = {
        ", ".join(map(_label_key, panel_names, values)): sorted(points)
        for values, points in list(groups.items())[:MAX_PANEL_COUNT]
    }
    panels, y_range, is_clipped = _clip_intervals(panels, noise_width, style != "steps")
    if is_clipped:
        notes.append("The widest intervals are shortened; the table has their ends.")
    if any(point.is_at_bound for points in panels.values() for point in points):
        notes.append(_BOUND_NOTE)
    return Chart(
        column=escape_for_terminal(column),
        x_name=escape_for_terminal(x_name),
        x_labels=[_shorten_label(value) if x_name else "" for value in x_values],
        x_positions=_scale_positions(range(len(x_values)) if style == "bars" else x_values),
        style=style,
        series_labels=[_label_key(series_name, v) if series_name else "" for v in series_values],
        panels=panels,
        y_range=y_range,
        notes=[escape_for_terminal(note) for note in notes],
    )


def build_estimates_chart(keys: Sequence[str], rows: Rows, is_stepped: bool) -> Chart | None:
    """Return the chart of an estimator's rows, or None unless they have several estimates."""
    if sum(row["estimate"] is not None for row in rows) < 2:
        return None
    intervals = [{"estimate": (row["low"], row["high"])} for row in rows]
    values = [{name: row[name] for name in (*keys, "estimate")} for row in rows]
    return build_chart("estimate", values, intervals, is_stepped)


def list_x_ticks(chart: Chart, max_count: int) -> list[tuple[float, str]]:
    """Return the position and label of every bar, or of up to max_count points of a line."""
    ticks: list[tuple[float, str]] = []
    for position, label in zip(chart.x_positions, chart.x_labels, strict=True):
        if chart.style == "bars" or not ticks or position - ticks[-1][0] >= 1 / max_count:
            ticks.append((position, label))
    return ticks


def list_shapes(chart: Chart, points: Sequence[Point]) -> list[Shape]:
    """Return what is drawn for the points of one panel."""
    shapes = []
    for series_index in range(len(chart.series_labels)):
        for segment in _split_segments(
            chart, [p for p in points if p.series_index == series_index]
        ):
            if chart.style != "bars" and len(segment) > 1:
                shapes += _list_line_shapes(chart, segment)
                shapes += [_list_point_shapes(chart, p)[-1] for p in segment if p.is_at_bound]
            else:
                shapes += [shape for point in segment for shape in _list_point_shapes(chart, point)]
    return shapes


def _split_segments(chart: Chart, points: Sequence[Point]) -> list[list[Point]]:
    """No line bridges a missing value or a gap between keys. A step lasts until the next key."""
    positions = chart.x_positions
    distances = [right - left for left, right in itertools.pairwise(positions)]
    max_distance = _GAP_RATIO * statistics.median_low(distances) if chart.style == "line" else 1
    segments: list[list[Point]] = []
    for point in points:
        is_adjacent = segments and segments[-1][-1].x_index == point.x_index - 1
        if not is_adjacent or distances[point.x_index - 1] > max_distance:
            segments.append([])
        segments[-1].append(point)
    return segments


def _list_line_shapes(chart: Chart, points: Sequence[Point]) -> list[Shape]:
    def list_vertices(field: str) -> list[tuple[float, float]]:
        vertices: list[tuple[float, float]] = []
        for point in points:
            x = chart.x_positions[point.x_index]
            if vertices and chart.style == "steps":
                vertices.append((x, vertices[-1][1]))
            vertices.append((x, getattr(point, field)))
        return vertices

    series_index = points[0].series_index
    band = Shape("band", series_index, list_vertices("low") + list_vertices("high")[::-1])
    return [band, Shape("line", series_index, list_vertices("value"))]


def _list_point_shapes(chart: Chart, point: Point) -> list[Shape]:
    x_index, series_index, value, low, high, is_at_bound = point
    labels = (chart.x_labels[x_index], chart.series_labels[series_index], f"{value:,.6g}")
    x, tooltip = chart.x_positions[x_index], "; ".join(filter(None, labels))
    shapes = []
    if chart.style == "bars":
        series_count, group_width = len(chart.series_labels), 0.7 / len(chart.x_labels)
        x += group_width * ((series_index + 0.5) / series_count - 0.5)
        half_width = min(group_width / series_count, _MAX_BAR_WIDTH) * 0.45
        left, right = x - half_width, x + half_width
        corners = [(left, 0.0), (left, value), (right, value), (right, 0.0)]
        shapes.append(Shape("band", series_index, corners, tooltip))
    shapes.append(Shape("interval", series_index, [(x, low), (x, high)], tooltip))
    return [
        *shapes,
        Shape("bound" if is_at_bound else "point", series_index, [(x, value)], tooltip),
    ]


def _scale_positions(values: Sequence[Any]) -> list[float]:
    """Return the positions of ascending values, with half of their mean distance as a margin."""
    values = range(len(values)) if isinstance(values[0], str) else values
    numbers = [value.toordinal() if type(value) is datetime.date else value for value in values]
    span, margin = float(numbers[-1] - numbers[0]) or 1.0, 0.5 / len(numbers)
    return [margin + (1 - 2 * margin) * float(number - numbers[0]) / span for number in numbers]


def _drop_unordered_rows(column: str, rows: Rows, intervals: Rows) -> tuple[Rows, Rows, list[str]]:
    """Leave out, with a note, the rows in which a numeric or date key is NULL."""
    pairs, notes = list(zip(rows, intervals, strict=True)), []
    for name in (name for name in rows[0] if name not in intervals[0]):
        kept = [(row, interval) for row, interval in pairs if row[name] is not None]
        if len(kept) == len(pairs):
            continue
        note = f"NULL in {name} is a missing value or a total"
        has_value = any(_is_finite(row[column]) for row, _ in kept)
        if has_value and _is_ordered([row[name] for row, _ in kept]):
            pairs, note = kept, f"{note}, which only the table shows"
        notes.append(f"{note}.")
    return [row for row, _ in pairs], [interval for _, interval in pairs], notes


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


def _compute_median_width(column: str, intervals: Rows) -> float:
    """Return the median of column's finite interval widths, or 0 if there is none."""
    widths = (float(row[column][1]) - float(row[column][0]) for row in intervals if row[column])
    return statistics.median_high(list(filter(math.isfinite, widths)) or [0.0])


def _clip_intervals(
    panels: dict[str, list[Point]], noise_width: float, includes_zero: bool
) -> tuple[dict[str, list[Point]], tuple[float, float], bool]:
    """Choose a y range that no single wide interval can flatten."""
    points = [point for group in panels.values() for point in group]
    values = [point.value for point in points] + [0.0] * includes_zero
    slack = max(max(values) - min(values), noise_width) or 1.0
    lowest, highest = min(point.low for point in points), max(point.high for point in points)
    bottom = max(min(lowest, *values), min(values) - slack)
    top = min(max(highest, *values), max(values) + slack)
    clipped = {
        title: [p._replace(low=max(p.low, bottom), high=min(p.high, top)) for p in group]
        for title, group in panels.items()
    }
    return clipped, (bottom, top if top > bottom else bottom + 1), lowest < bottom or highest > top


def _is_finite(value: object) -> bool:
    """Return whether value is a number around which an axis does not overflow."""
    return isinstance(value, int | float) and not isinstance(value, bool) and abs(value) < 1e300


def _is_ordered(values: Sequence[object]) -> bool:
    if all(isinstance(value, str) and _PERIOD_PATTERN.fullmatch(value) for value in values):
        return True
    return all(type(v) in (int, float, Decimal, datetime.date) for v in values)


def _shorten_label(value: object) -> str:
    text = "NULL" if value is None else escape_for_terminal(format_value(value))
    return text if len(text) <= _MAX_LABEL_LENGTH else text[: _MAX_LABEL_LENGTH - 1] + "…"


def _label_key(name: str, value: object) -> str:
    text = "NULL" if value is None else format_value(value)
    return escape_for_terminal(f"{name} = {text}")
