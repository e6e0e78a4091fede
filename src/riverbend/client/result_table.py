"""What the results of runs and of catalog queries share: their display and their exports."""

import abc
import functools
from collections.abc import Callable, Sequence
from typing import TYPE_CHECKING, Any

from riverbend.aggregator.cutoffs import CutoffCount
from riverbend.aggregator.loss_bounds import list_loss_notices
from riverbend.aggregator.row_histogram import RowHistogram
from riverbend.client.models import Run
from riverbend.model.release import ReleaseSpec
from riverbend.protocol.documents import RequestDocument
from riverbend.views.blocks import Block
from riverbend.views.formatting import Table
from riverbend.views.results import (
    Caveats,
    append_constant_columns,
    describe_intervals,
    format_result_csv,
    tabulate_estimates,
)
from riverbend.views.survival import list_survival_columns

if TYPE_CHECKING:
    import pandas
    from matplotlib.figure import Figure

    from riverbend.inference.estimates import Estimates


def list_estimate_blocks(tables: "Sequence[Estimates]") -> list[Block]:
    """Return the blocks that precede the rows of a declared analysis."""
    blocks: list[Block] = []
    for table in tables:
        blocks += [f"{table.title}:", *table.list_blocks()]
    return [*blocks, "The released values:"] if blocks else []


class ResultTable(abc.ABC):
    """Rows with noise intervals, and the hospitals that they derive from."""

    request: RequestDocument
    run: Run
    state: str
    is_provisional = False
    contributors: list[str]
    excluded: dict[str, str]
    columns: list[str]
    rows: list[dict[str, Any]]
    intervals: list[dict[str, Any]]
    noise_intervals: list[dict[str, Any]]
    cutoff_counts: list[CutoffCount]
    cutoff_notices: list[str]
    # Set by the reader, if every contributor has published a histogram of the rows that it read.
    load_row_histogram: Callable[[], RowHistogram] | None = None
    # That whose output plan gave the rows.
    _release: ReleaseSpec
    # Parts of cutoff_notices.
    _omission_notices: list[str]
    _version_notices: list[str]

    @abc.abstractmethod
    def list_remarks(self) -> list[Block]:
        """Return what was cut off, who contributed and who did not."""

    @property
    def release(self) -> ReleaseSpec:
        """The release whose output plan gave the rows."""
        return self._release

    @property
    def caveats(self) -> Caveats:
        """What every display and export of this result states beside its rows."""
        is_detected = any(count.is_detected for count in self.cutoff_counts)
        is_detected |= bool(self._omission_notices)
        return Caveats(
            len(self.contributors) + len(self.excluded),
            self.excluded,
            self.cutoff_notices,
            is_detected,
            list_loss_notices(self.cutoff_counts, bool(self.load_row_histogram)),
        )

    @property
    def interval_note(self) -> str:
        """What the intervals of tabulate_rows cover."""
        return describe_intervals(self.noise_intervals, self.intervals)

    @functools.cached_property
    def estimates(self) -> "list[Estimates]":
        """The curves of a request with [survival], or the rates of one with [rate]."""
        if not self.request.draft.statistic.analysis:
            return []
        from riverbend.inference.declared import list_declared_estimates

        return list_declared_estimates(self)  # type: ignore[arg-type]

    def to_pandas(self) -> "pandas.DataFrame":
        """Return the rows as a data frame. This needs the notebook extra.

        An exclusion, a likely cut-off or an earlier release's SQL rules add a column, which
        pandas' own exports keep.
        """
        try:
            import pandas
        except ImportError as error:
            message = "to_pandas() needs pandas: pip install 'riverbend[notebook]'"
            raise ImportError(message) from error
        may_be_biased = bool(self._version_notices or self._omission_notices) or any(
            count.low > 0 for count in self.cutoff_counts
        )
        cells = self.caveats._replace(is_cutoff_detected=may_be_biased).get_warning_cells()
        table = append_constant_columns(Table(self.rows, self.columns), cells)
        frame = pandas.DataFrame(table.rows, columns=table.columns)
        for name in self.columns:
            values = [row[name] for row in self.rows]
            # Beside NULL, pandas converts integers to floats.
            if None in values and any(type(v) is int and float(v) != v for v in values):
                frame[name] = pandas.array(values, "Int64")
        frame.attrs.update(self.caveats.get_cells())
        return frame

    def to_csv(self) -> str:
        """Return the rows as CSV, with each noise interval as NAME_low and NAME_high."""
        arguments = self.columns, self.rows, self.noise_intervals
        return format_result_csv(*arguments, self.caveats, self.intervals)

    def plot(self, *columns: str) -> "Figure":
        """Draw the given noised columns, or all, with intervals. This needs the notebook extra."""
        from riverbend.views.plotting import plot_result

        if self.estimates and not columns:
            return self.estimates[0].plot()
        title, curve_names = self.request.draft.title, list_survival_columns(self._release)
        arguments = self.rows, self.noise_intervals, self.caveats
        return plot_result(title, *arguments, columns, curve_names)

    def tabulate_rows(self) -> Table:
        """Return the rows with their noise intervals, and any other intervals without limits."""
        return tabulate_estimates(self.columns, self.rows, self.noise_intervals, self.intervals)

    def list_blocks(self) -> list[Block]:
        """Return the report that a terminal or a notebook shows."""
        blocks = [*list_estimate_blocks(self.estimates), self.tabulate_rows(), self.interval_note]
        return [*(blocks if self.contributors else ()), *self.list_remarks()]
