"""A result as a Matplotlib figure."""

import io
import math
import textwrap
from collections.abc import Sequence
from typing import TYPE_CHECKING

from riverbend.system.errors import InvalidRequestError
from riverbend.system.text import escape_for_terminal, quote_value
from riverbend.views.charts import (
    SERIES_COLORS,
    Chart,
    Point,
    build_chart,
    list_chart_columns,
    split_segments,
)
from riverbend.views.results import INTERVAL_NOTE

try:
    import matplotlib
    from matplotlib.axes import Axes
    from matplotlib.figure import Figure, SubFigure
    from matplotlib.patches import Patch
except ImportError as error:
    raise ImportError("plot() needs Matplotlib: pip install 'riverbend[notebook]'") from error

if TYPE_CHECKING:
    from riverbend.client.result import Result

_PANELS_PER_ROW = 3
_MAX_LINE_TICK_COUNT = 6


class ResultFigure(Figure):
    """A figure that a notebook displays once, whether or not pyplot is in use."""

    def _repr_png_(self) -> bytes:
        buffer = io.BytesIO()
        self.savefig(buffer, format="png")
        return buffer.getvalue()


def plot_result(result: "Result", columns: Sequence[str]) -> Figure:
    """Return a figure with one chart for each of columns, or for every noised column."""
    available = list_chart_columns(result.rows, result.intervals)
    if not available:
        raise InvalidRequestError(f"the {result.state} result has no noised number to plot")
    for column in columns:
        if column not in available:
            raise InvalidRequestError(
                f"cannot plot {quote_value(column)}; the noised columns are {', '.join(available)}"
            )
    charts = [build_chart(column, result.rows, result.intervals) for column in columns or available]
    heights = [0.6 + 2.8 * math.ceil(len(chart.panels) / _PANELS_PER_ROW) for chart in charts]
    notes = [*result.caveats.get_cells().values(), INTERVAL_NOTE]
    lines = [line for note in notes for line in textwrap.wrap(escape_for_terminal(note), 140)]
    # Users' text is not TeX, even between two dollar signs.
    with matplotlib.rc_context({"text.parse_math": False, "text.usetex": False}):
        figure = ResultFigure(
            figsize=(10, 0.6 + sum(heights) + 0.15 * len(lines)), layout="constrained"
        )
        figure.suptitle(
            f"{escape_for_terminal(result.request.draft.title)}\n{len(result.contributors)} of "
            f"{len(result.run.datasets)} hospitals, with 95% noise intervals",
            wrap=False,
        )
        figure.supxlabel("\n".join(lines), fontsize="small")
        regions = figure.subfigures(len(charts), 1, height_ratios=heights, squeeze=False)
        for chart, region in zip(charts, regions.flat, strict=True):
            _draw_chart(region, chart)
    return figure


def _draw_chart(region: SubFigure, chart: Chart) -> None:
    column_count = min(len(chart.panels), _PANELS_PER_ROW)
    row_count = math.ceil(len(chart.panels) / column_count)
    for index, (title, points) in enumerate(chart.panels.items()):
        axes = region.add_subplot(row_count, column_count, index + 1)
        _draw_panel(axes, chart, points)
        axes.set_title(title, fontsize="medium")
        if index % column_count == 0:
            axes.set_ylabel(chart.column)
    if len(chart.series_labels) > 1:
        handles = [Patch(color=color) for color in SERIES_COLORS[: len(chart.series_labels)]]
        region.legend(handles, chart.series_labels, loc="outside right upper", frameon=False)
    if chart.notes:
        region.supxlabel(" ".join(chart.notes), fontsize="small")


def _draw_panel(axes: Axes, chart: Chart, points: list[Point]) -> None:
    series_count = len(chart.series_labels)
    for series_index, color in enumerate(SERIES_COLORS[:series_count]):
        for segment in split_segments(points, series_index):
            x_indexes, _, values, lows, highs = zip(*segment, strict=True)
            if chart.is_line and len(segment) > 1:
                axes.fill_between(x_indexes, lows, highs, color=color, alpha=0.2, linewidth=0)
                axes.plot(x_indexes, values, color=color)
            else:
                offset = 0.7 * ((series_index + 0.5) / series_count - 0.5)
                positions = [x_index + offset for x_index in x_indexes]
                axes.bar(positions, values, 0.63 / series_count, color=color, alpha=0.2)
                axes.vlines(positions, lows, highs, color=color)
                axes.plot(positions, values, "o", color=color, markersize=4)
    label_count = len(chart.x_labels)
    step = math.ceil(label_count / _MAX_LINE_TICK_COUNT) if chart.is_line else 1
    labels = chart.x_labels[::step]
    is_crowded = sum(map(len, labels)) * min(len(chart.panels), _PANELS_PER_ROW) > 70
    axes.set_xticks(range(0, label_count, step), labels, rotation=90 if is_crowded else 0)
    bottom, top = chart.y_range
    padding = (top - bottom) * 0.03
    axes.set(xlim=(-0.5, label_count - 0.5), ylim=(bottom - padding, top + padding))
    axes.set_xlabel(chart.x_name)
    axes.grid(axis="y", alpha=0.3)
    axes.spines[["top", "right"]].set_visible(False)
