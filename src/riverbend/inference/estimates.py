"""The table that every estimator, test and fit returns."""

import math
from collections.abc import Sequence
from dataclasses import dataclass, field
from typing import TYPE_CHECKING, Any, Literal

from riverbend.system.errors import InvalidRequestError
from riverbend.views.blocks import Block, Section
from riverbend.views.formatting import FormattedNumber, Table, format_csv
from riverbend.views.markup import render_notebook
from riverbend.views.results import append_constant_columns
from riverbend.views.terminal import format_blocks

if TYPE_CHECKING:
    import pandas
    from matplotlib.figure import Figure

# The normal quantile of a 95% interval.
Z_95 = 1.959963984540054
INTERVAL_NOTE = (
    "Intervals are 95% confidence intervals that cover sampling error and privacy noise."
)


@dataclass(frozen=True, repr=False)
class Estimates:
    """Rows of plain values: their `keys`, then estimate, low and high, and for a test p_value.

    An estimate is None if noise hides it. `notices` repeat the result's exclusions and cut-offs.
    """

    title: str
    # A sentence for the methods section of a paper.
    method: str
    keys: Sequence[str]
    rows: list[dict[str, Any]]
    notices: Sequence[str] = field(default_factory=list)
    # How plot() draws the rows: as a forest plot on either scale, or as curves over the last key.
    style: Literal["linear", "ratio", "curve"] = "linear"
    # What the plot says that the intervals cover.
    error_sources: str = "sampling error and privacy noise"

    @property
    def columns(self) -> list[str]:
        """The names of each row's values."""
        return list(self.rows[0] if self.rows else (*self.keys, "estimate", "low", "high"))

    def __getitem__(self, column: str) -> Any:
        """Return a value of the only row."""
        if len(self.rows) != 1:
            raise InvalidRequestError(f"there are {len(self.rows)} rows; select one from rows")
        return self.rows[0][column]

    def _build_export(self) -> Table:
        cells = {"notices": " ".join(self.notices)} if self.notices else {}
        return append_constant_columns(Table(self.rows, self.columns), cells)

    def to_pandas(self) -> "pandas.DataFrame":
        """Return the rows, and any notices as a column. This needs the notebook extra."""
        import pandas

        table = self._build_export()
        return pandas.DataFrame(table.rows, columns=table.columns)

    def to_csv(self) -> str:
        """Return the rows as CSV, with any notices as a column."""
        return format_csv(*self._build_export())

    def plot(self) -> "Figure":
        """Draw a forest plot, or survival curves. This needs the notebook extra."""
        from riverbend.inference.plots import plot_estimates

        notes = [f"95% intervals for {self.error_sources}.", *self.notices]
        return plot_estimates(self.title, self.keys, self.rows, notes, self.style)

    def list_blocks(self) -> list[Block]:
        """Return the report that a terminal or a notebook shows."""
        rows = [{name: _format_cell(row, name) for name in row} for row in self.rows]
        table: list[Block] = [Table(rows, self.columns), self.method] if rows else []
        return [*table, Section("Notices", self.notices, is_warning=True)]

    def _repr_html_(self) -> str:
        return render_notebook(self.title, self.list_blocks())

    def __repr__(self) -> str:
        return format_blocks([self.title, *self.list_blocks()])


def _format_cell(row: dict[str, Any], name: str) -> object:
    """Show two digits of the distance from the estimate to the nearer end of its interval."""
    if not isinstance(value := row[name], float):
        return value
    if name == "p_value":
        return FormattedNumber("<0.0001" if value < 0.0001 else f"{value:.4f}")
    if name.removesuffix("_within_limits") not in ("estimate", "low", "high"):
        return FormattedNumber(f"{value:,.0f}" if abs(value) >= 100 else f"{value:z.3g}")
    distances = (abs(row[end] - (row["estimate"] or 0)) for end in ("low", "high"))
    margin = min((distance for distance in distances if 1e-9 < distance < math.inf), default=1)
    return FormattedNumber(f"{value:z,.{max(1 - math.floor(math.log10(margin)), 0)}f}")


def compute_p_value(z_score: float) -> float:
    """Return the two-sided p-value of a standard normal statistic."""
    return math.erfc(abs(z_score) / math.sqrt(2))
