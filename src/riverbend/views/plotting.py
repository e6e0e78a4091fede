"""A result as a Matplotlib figure."""

import io
import math
import textwrap
from collections.abc import Sequence
from contextlib import AbstractContextManager

from riverbend.system.errors import InvalidRequestError
from riverbend.system.text import escape_for_terminal, quote_value
from riverbend.views.charts import (
    SERIES_COLORS,
    Chart,
    Point,
    build_chart,
    list_chart_columns,
    list_shapes,
    list_x_ticks,
)
from riverbend.views.formatting import Rows
from riverbend.views.results import INTERVAL_NAME, INTERVAL_NOTE, Caveats

try:
    import matplotlib
    from matplotlib.axes import Axes
    from matplotlib.figure import Figure, SubFigure
    from matplotlib.patches import Patch
except ImportError as error:
    raise ImportError("plot() needs Matplotlib: pip install 'riverbend[notebook]'") from error


_PANELS_PER_ROW = 3
_MAX_LINE_TICK_COUNT = 6


class ResultFigure(Figure):
    """A figure that a notebook displays once, whether or not pyplot is in use."""

    def _repr_png_(self) -> bytes:
        buffer = io.BytesIO()
        self.savefig(buffer, format="png")
        return buffer.getvalue()


def use_plain_text() -> AbstractContextManager[None]:
    """Return a context in which users' text is not TeX, even between two dollar signs."""
    return matplotlib.rc_context({"text.parse_math": False, "text.usetex": False})


def plot_result(
    title: str,
    rows: Rows,
    intervals: Rows,
    caveats: Caveats,
    columns: Sequence[str],
    curve_names: Sequence[str],
) -> Figure:
    """Return a figure with one chart for each of columns, or for every noised column."""
    available = list_chart_columns(rows, intervals, curve_names)
    if not available:
        raise InvalidRequestError("the result has no noised number to plot")
    for column in columns:
        if column not in available:
            raise InvalidRequestError(
                f"cannot plot {quote_value(column)}; the noised columns are {', '.join(available)}"
            )
    charts = [
        build_chart(name, rows, intervals, name in curve_names) for name in columns or available
    ]
    heights = [0.6 + 2.8 * math.ceil(len(chart.panels) / _PANELS_PER_ROW) for chart in charts]
    notes = [*caveats.get_cells().values(), INTERVAL_NOTE]
    lines = [line for note in notes for line in textwrap.wrap(escape_for_terminal(note), 140)]
    with use_plain_text():
        figure = ResultFigure(
            figsize=(10, 0.6 + sum(heights) + 0.15 * len(lines)), layout="constrained"
        )
        figure.suptitle(
            f"{escape_for_terminal(title)}\n{caveats.hospital_count - len(caveats.excluded)} of "
            f"{caveats.hospital_count} hospitals, with {INTERVAL_NAME}s",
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
    for kind, series_index, vertices, _ in list_shapes(chart, points):
        (x_values, y_values), color = zip(*vertices, strict=True), SERIES_COLORS[series_index]
        if kind == "band":
            axes.fill(x_values, y_values, color=color, alpha=0.2, linewidth=0)
        elif kind == "interval":
            axes.vlines(x_values[0], *y_values, color=color)
        elif kind == "bound":
            axes.plot(x_values, y_values, "o", color=color, markersize=9, fillstyle="none")
        else:
            axes.plot(
                x_values, y_values, "o" if kind == "point" else "-", color=color, markersize=4
            )
    positions, labels = zip(*list_x_ticks(chart, _MAX_LINE_TICK_COUNT), strict=True)
    is_crowded = sum(map(len, labels)) * min(len(chart.panels), _PANELS_PER_ROW) > 70
    axes.set_xticks(positions, labels, rotation=90 if is_crowded else 0)
    bottom, top = chart.y_range
    padding = (top - bottom) * 0.03
    axes.set(xlim=(0, 1), ylim=(bottom - padding, top + padding))
    axes.set_xlabel(chart.x_name)
    axes.grid(axis="y", alpha=0.3)
    axes.spines[["top", "right"]].set_visible(False)
