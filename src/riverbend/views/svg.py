"""Charts as inline SVG. CHART_STYLE has the colors and line widths."""

import datetime
import math
from collections.abc import Mapping, Sequence
from decimal import Decimal

from markupsafe import Markup

from riverbend.views.charts import SERIES_COLORS, Chart, Shape, list_shapes, list_x_ticks
from riverbend.views.markup import render_element
from riverbend.views.results import INTERVAL_NAME

_PLOT_HEIGHT = 230
_TOP = 12
_BOTTOM = _TOP + _PLOT_HEIGHT + 8
_RIGHT_MARGIN = 30
_CHARACTER_WIDTH = 7
_WIDTH_PER_LINE_TICK = 120
_FULL_WIDTH, _PANEL_WIDTH = 1000, 490
CHART_STYLE = (
    "".join(
        f".series-{index} {{ --series: {color}; }}\n" for index, color in enumerate(SERIES_COLORS)
    )
    + """
.legend { display: flex; flex-wrap: wrap; gap: 4px 16px; font-size: 13px; }
.legend span::before { content: ""; display: inline-block; width: 10px; height: 10px;
  margin-right: 6px; background: var(--series); border-radius: 50%; }
.chart { display: block; width: 100%; overflow: visible; }
.chart text { fill: var(--muted, gray); font-size: 12px; }
.chart path { fill: none; stroke: var(--series); stroke-linecap: round; stroke-linejoin: round; }
.chart .grid { stroke: var(--border, gainsboro); }
.chart .band { fill: var(--series); stroke: none; opacity: 0.18; }
.chart .line { stroke-width: 1.6; }
.chart .limit { stroke-width: 1.5; stroke-dasharray: 6 6; }
.chart .interval, .chart .bound { stroke-width: 2; }
.chart .point { stroke-width: 8; }
"""
)


def render_chart(chart: Chart) -> Markup:
    """Return the legend and the panels of a result's chart."""
    width = _FULL_WIDTH if len(chart.panels) == 1 and len(chart.x_labels) > 1 else _PANEL_WIDTH
    ticks = list_x_ticks(chart, width // _WIDTH_PER_LINE_TICK)
    label = f"{chart.column} with {INTERVAL_NAME}s"
    figures = [
        render_element(
            "figure",
            render_element("figcaption", title),
            _render_panel(label, width, chart.y_range, ticks, list_shapes(chart, points)),
        )
        for title, points in chart.panels.items()
    ]
    panels = render_element("div", *figures, class_="halves" if width == _PANEL_WIDTH else "")
    has_series = len(chart.series_labels) > 1
    return _render_legend(dict(enumerate(chart.series_labels))) + panels if has_series else panels


def render_spending(
    by_day: Mapping[str, Decimal], year: int, limit: Decimal, today: datetime.date
) -> Markup:
    """Return the total spent by the end of each day of a budget year, against its limit."""
    first_day = datetime.date(year, 1, 1)
    day_count = (first_day.replace(year=year + 1) - first_day).days

    def convert_day(day: datetime.date, offset: int = 0) -> float:
        return min(max(((day - first_day).days + offset) / day_count, 0), 1)

    total, vertices = 0.0, [(0.0, 0.0)]
    for text, amount in sorted(by_day.items()):
        day = datetime.date.fromisoformat(text)
        vertices.append((convert_day(day), total))
        total += float(amount)
        vertices.append((convert_day(day, 1), total))
    end = max(convert_day(today, 1), vertices[-1][0])
    vertices.append((end, total))
    shapes = [
        Shape("limit", 5, [(0, float(limit)), (1, float(limit))], "The year's budget"),
        Shape("band", 0, [*vertices, (end, 0)]),
        Shape("line", 0, vertices),
        Shape("point", 0, [(end, total)], f"{total:g} spent"),
    ]
    months = [first_day.replace(month=month) for month in range(1, 13)]
    ticks = [(convert_day(month, 15), f"{month:%b}") for month in months]
    label = "Epsilon spent over the year, against the budget"
    panel = _render_panel(label, _FULL_WIDTH, (0, max(float(limit), total)), ticks, shapes)
    return _render_legend({0: "Spent so far", 5: "Budget"}) + panel


def _render_panel(
    label: str,
    width: int,
    y_range: tuple[float, float],
    x_ticks: Sequence[tuple[float, str]],
    shapes: Sequence[Shape],
) -> Markup:
    y_ticks = _choose_ticks(*y_range)
    low, high = y_ticks[0][0], y_ticks[-1][0]
    left = 14 + _CHARACTER_WIDTH * max(len(text) for _, text in y_ticks)
    right = width - _RIGHT_MARGIN

    def convert_x(fraction: float) -> float:
        return round(left + fraction * (right - left), 1)

    def convert_y(value: float) -> float:
        return round(_TOP + _PLOT_HEIGHT * (high - value) / (high - low), 1)

    parts = []
    for value, text in y_ticks:
        y = convert_y(value)
        parts.append(render_element("path", class_="grid", d=f"M{left} {y}H{right}"))
        parts.append(render_element("text", text, x=left - 8, y=y + 4, text_anchor="end"))
    text_width = _CHARACTER_WIDTH * max(len(text) for _, text in x_ticks)
    is_rotated = (text_width + 4) * len(x_ticks) > right - left
    offset, angle, anchor = (8, -60, "end") if is_rotated else (16, 0, "middle")
    for fraction, text in x_ticks:
        transform = f"translate({convert_x(fraction)} {_BOTTOM + offset}) rotate({angle})"
        parts.append(render_element("text", text, transform=transform, text_anchor=anchor))
    for kind, series_index, vertices, tooltip in shapes:
        # A point is a line of length 0 with round ends.
        path = "M" + "L".join(f"{convert_x(x)} {convert_y(y)}" for x, y in vertices) + "h0"
        if kind == "bound":
            # Two semicircles around the point.
            path += "m-6 0a6 6 0 0 0 12 0a6 6 0 0 0 -12 0"
        title = tooltip and render_element("title", tooltip)
        parts.append(render_element("path", title, class_=f"{kind} series-{series_index}", d=path))
    box = f"0 0 {width} {_BOTTOM + 26 + is_rotated * round(text_width * 0.85)}"
    return render_element("svg", *parts, class_="chart", viewBox=box, role="img", aria_label=label)


def _choose_ticks(low: float, high: float) -> list[tuple[float, str]]:
    """Return a few round values that span low to high, with their labels."""
    magnitude = 10.0 ** math.floor(math.log10((high - low) / 6))
    step = next(m * magnitude for m in (1, 2, 5, 10) if (high - low) / (m * magnitude) <= 6.01)
    places = max(-math.floor(math.log10(step) + 1e-9), 0)
    indexes = range(math.floor(low / step + 1e-9), math.ceil(high / step - 1e-9) + 1)
    return [(index * step, f"{index * step:z,.{places}f}") for index in indexes]


def _render_legend(labels: Mapping[int, str]) -> Markup:
    items = (render_element("span", text, class_=f"series-{i}") for i, text in labels.items())
    return render_element("p", *items, class_="legend")
