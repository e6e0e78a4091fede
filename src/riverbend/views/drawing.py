"""The coordinates of charts. The template macro draw_svg turns a Drawing into SVG."""

import datetime
import math
from collections.abc import Iterable
from typing import NamedTuple

from riverbend.client.models import Spending
from riverbend.views.charts import Chart, Point, split_segments

_PLOT_HEIGHT = 230
_TOP = 12
_RIGHT_MARGIN = 30
_CHARACTER_WIDTH = 7
_WIDTH_PER_LINE_TICK = 120
_MAX_BAR_WIDTH = 0.08
_FULL_WIDTH, _PANEL_WIDTH = 1000, 490


class Shape(NamedTuple):
    """An SVG path. kind is a CSS class: "band", "line", "interval", "point" or "limit"."""

    kind: str
    series_index: int
    path: str
    tooltip: str = ""


class Drawing:
    """One panel: a plot area with ticks and shapes. x is given from 0 to 1, and y as a value."""

    def __init__(self, title: str, width: int, y_range: tuple[float, float]) -> None:
        self.title, self.width = title, width
        ticks = _choose_ticks(*y_range)
        self._low, self._high = ticks[0][0], ticks[-1][0]
        self.left = 14 + _CHARACTER_WIDTH * max(len(label) for _, label in ticks)
        self.right, self.bottom = width - _RIGHT_MARGIN, _TOP + _PLOT_HEIGHT + 8
        self.height = self.bottom + 26
        self.y_ticks = [(self.convert_y(value), label) for value, label in ticks]
        self.x_ticks: list[tuple[float, str]] = []
        self.is_rotated = False
        self.shapes: list[Shape] = []

    def convert_x(self, fraction: float) -> float:
        """Return the coordinate of a fraction of the plot's width."""
        return round(self.left + fraction * (self.right - self.left), 1)

    def convert_y(self, value: float) -> float:
        """Return the coordinate of a value."""
        return round(_TOP + _PLOT_HEIGHT * (self._high - value) / (self._high - self._low), 1)

    def set_x_ticks(self, ticks: list[tuple[float, str]]) -> None:
        """Label the x axis, at an angle if the labels would overlap."""
        self.x_ticks = [(self.convert_x(fraction), label) for fraction, label in ticks]
        label_width = _CHARACTER_WIDTH * max(len(label) for _, label in ticks)
        self.is_rotated = (label_width + 4) * len(ticks) > self.right - self.left
        if self.is_rotated:
            self.height += round(label_width * 0.85)

    def format_path(self, points: Iterable[tuple[float, float]]) -> str:
        """Return the path through (fraction, value) points."""
        return "M" + "L".join(f"{self.convert_x(x)} {self.convert_y(y)}" for x, y in points)


def draw_chart(chart: Chart) -> list[Drawing]:
    """Return one drawing for each panel of a result's chart."""
    label_count = len(chart.x_labels)
    width = _FULL_WIDTH if len(chart.panels) == 1 and label_count > 1 else _PANEL_WIDTH
    step = math.ceil(label_count / (width // _WIDTH_PER_LINE_TICK)) if chart.is_line else 1
    ticks = [((i + 0.5) / label_count, chart.x_labels[i]) for i in range(0, label_count, step)]
    drawings = []
    for title, points in chart.panels.items():
        drawing = Drawing(title, width, chart.y_range)
        drawing.set_x_ticks(ticks)
        for series_index in range(len(chart.series_labels)):
            for segment in split_segments(points, series_index):
                draw_segment = _draw_line if chart.is_line and len(segment) > 1 else _draw_points
                draw_segment(drawing, chart, segment)
        drawings.append(drawing)
    return drawings


def _draw_line(drawing: Drawing, chart: Chart, points: list[Point]) -> None:
    def list_vertices(field: str) -> list[tuple[float, float]]:
        return [((p.x_index + 0.5) / len(chart.x_labels), getattr(p, field)) for p in points]

    band = drawing.format_path(list_vertices("low") + list_vertices("high")[::-1])
    drawing.shapes.append(Shape("band", points[0].series_index, band))
    line = drawing.format_path(list_vertices("value"))
    drawing.shapes.append(Shape("line", points[0].series_index, line))


def _draw_points(drawing: Drawing, chart: Chart, points: list[Point]) -> None:
    half_width = min(0.7 / len(chart.series_labels) / len(chart.x_labels), _MAX_BAR_WIDTH) * 0.45
    for x_index, series_index, value, low, high in points:
        offset = 0.7 * ((series_index + 0.5) / len(chart.series_labels) - 0.5)
        x = (x_index + 0.5 + offset) / len(chart.x_labels)
        labels = (chart.x_labels[x_index], chart.series_labels[series_index], f"{value:,.6g}")
        tooltip = "; ".join(filter(None, labels))
        left, right = x - half_width, x + half_width
        bar = drawing.format_path([(left, 0), (left, value), (right, value), (right, 0)])
        drawing.shapes.append(Shape("band", series_index, bar, tooltip))
        for kind, ends in (("interval", (low, high)), ("point", (value, value))):
            path = drawing.format_path((x, y) for y in ends)
            drawing.shapes.append(Shape(kind, series_index, path, tooltip))


def draw_spending(spending: Spending) -> Drawing:
    """Return the total spent by the end of each day of the budget year, against the limit."""
    budget = spending.budget
    first_day = datetime.date(budget.year, 1, 1)
    day_count = (first_day.replace(year=budget.year + 1) - first_day).days

    def convert_day(day: datetime.date, offset: int = 0) -> float:
        return min(max(((day - first_day).days + offset) / day_count, 0), 1)

    limit = float(budget.limit)
    drawing = Drawing("", _FULL_WIDTH, (0, max(limit, float(budget.spent))))
    months = [first_day.replace(month=month) for month in range(1, 13)]
    drawing.set_x_ticks([(convert_day(month, 15), f"{month:%b}") for month in months])
    total, vertices = 0.0, [(0.0, 0.0)]
    for text, amount in sorted(spending.by_day.items()):
        day = datetime.date.fromisoformat(text)
        vertices.append((convert_day(day), total))
        total += float(amount)
        vertices.append((convert_day(day, 1), total))
    end = max(convert_day(datetime.datetime.now(datetime.UTC).date(), 1), vertices[-1][0])
    vertices.append((end, total))
    drawing.shapes = [
        Shape("limit", 5, drawing.format_path([(0, limit), (1, limit)]), "The year's budget"),
        Shape("band", 0, drawing.format_path([*vertices, (end, 0)])),
        Shape("line", 0, drawing.format_path(vertices)),
        Shape("point", 0, drawing.format_path([(end, total)] * 2), f"{budget.spent:f} spent"),
    ]
    return drawing


def _choose_ticks(low: float, high: float) -> list[tuple[float, str]]:
    """Return a few round values that span low to high, with their labels."""
    magnitude = 10.0 ** math.floor(math.log10((high - low) / 6))
    step = next(m * magnitude for m in (1, 2, 5, 10) if (high - low) / (m * magnitude) <= 6.01)
    places = max(-math.floor(math.log10(step) + 1e-9), 0)
    indexes = range(math.floor(low / step + 1e-9), math.ceil(high / step - 1e-9) + 1)
    return [(index * step, f"{index * step:z,.{places}f}") for index in indexes]
