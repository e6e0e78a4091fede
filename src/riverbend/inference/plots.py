"""Forest plots and survival curves."""

import itertools
import math
import textwrap
from collections.abc import Mapping, Sequence
from typing import TYPE_CHECKING

from riverbend.system.errors import InvalidRequestError
from riverbend.system.text import escape_for_terminal
from riverbend.views.charts import SERIES_COLORS
from riverbend.views.formatting import Rows, format_value
from riverbend.views.plotting import ResultFigure, use_plain_text

if TYPE_CHECKING:
    from matplotlib.axes import Axes

MAX_FOREST_ROW_COUNT = 200


def plot_estimates(
    title: str, keys: Sequence[str], rows: Rows, notes: Sequence[str], style: str
) -> ResultFigure:
    """Return the figure of Estimates.plot."""
    if not any(row.get("estimate") is not None for row in rows):
        raise InvalidRequestError("there is no estimate to plot")
    if style != "curve" and len(rows) > MAX_FOREST_ROW_COUNT:
        raise InvalidRequestError(
            f"a forest plot has at most {MAX_FOREST_ROW_COUNT} rows, got {len(rows):,}"
        )
    lines = [line for note in notes for line in textwrap.wrap(escape_for_terminal(note), 120)]
    height = (4.5 if style == "curve" else 1.2 + 0.3 * len(rows)) + 0.15 * len(lines)
    with use_plain_text():
        figure = ResultFigure(figsize=(8, height), layout="constrained")
        figure.supxlabel("\n".join(lines), fontsize="small")
        axes = figure.add_subplot(title=escape_for_terminal(title))
        axes.spines[["top", "right"]].set_visible(False)
        if style == "curve":
            _draw_curves(axes, keys, rows)
        else:
            _draw_forest(axes, keys, rows, is_ratio=style == "ratio")
    return figure


def _label_row(keys: Sequence[str], row: Mapping[str, object]) -> str:
    return escape_for_terminal(", ".join(format_value(row[key]) for key in keys))


def _draw_forest(axes: "Axes", keys: Sequence[str], rows: Rows, is_ratio: bool) -> None:
    minimum = 0 if is_ratio else -math.inf
    values = (row[name] for row in rows for name in ("estimate", "low", "high"))
    finite_values = [value for value in values if value is not None and minimum < value < math.inf]
    if is_ratio:
        axes.set_xscale("log")
    if "p_value" in rows[0]:
        axes.axvline(float(is_ratio), color="gray", linewidth=0.8)
    axes.plot(finite_values, [0] * len(finite_values), alpha=0)
    left, right = axes.get_xlim()
    if is_ratio:
        axes.xaxis.set_major_formatter("{x:g}")
        axes.xaxis.set_minor_formatter("{x:g}" if right / left < 10 else "")
    for index, row in enumerate(rows):
        axes.hlines(index, max(row["low"], left), min(row["high"], right), color=SERIES_COLORS[0])
        if row["estimate"] is not None:
            axes.plot(max(row["estimate"], left), index, "s", color=SERIES_COLORS[0])
    axes.set_yticks(range(len(rows)), [_label_row(keys, row) for row in rows])
    axes.set(xlim=(left, right), ylim=(len(rows) - 0.5, -0.5))


def _draw_curves(axes: "Axes", keys: Sequence[str], rows: Rows) -> None:
    *group_keys, time = keys
    groups = itertools.groupby(rows, lambda row: _label_row(group_keys, row))
    lines, labels = [], []
    for (label, group), color in zip(groups, itertools.cycle(SERIES_COLORS)):
        points = [row for row in group if row["estimate"] is not None]
        times, values, lows, highs = (
            [row[name] for row in points] for name in (time, "estimate", "low", "high")
        )
        lines += axes.step(times, values, where="post", color=color)
        labels.append(label)
        axes.fill_between(times, lows, highs, step="post", color=color, alpha=0.2, linewidth=0)
    axes.set_xlabel(escape_for_terminal(time))
    if group_keys:
        axes.legend(lines, labels, title=escape_for_terminal(", ".join(group_keys)), frameon=False)
