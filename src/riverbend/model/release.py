"""The public shape of a statistic: what an owner releases and how the aggregator combines it.

Each aggregation across patients in the SQL is one CellTable; most statistics have one. A partial is
a flat list of integers: by table, then component, then cell, then (for a histogram) bin. Cells are
the cross product of the keys' values with the last key varying fastest, as in itertools.product.
A table without keys has one cell.

If a limit of the statistic can affect a patient, a last table without keys or measures holds the
cut-off counts: for each such limit, the number of patients whom it affected.
"""

import math
from collections.abc import Sequence
from decimal import Decimal
from typing import Literal

import msgspec

from riverbend.model.bins import MAX_BIN_COUNT, list_bin_starts
from riverbend.model.expressions import Column, Value, ValueType
from riverbend.model.relations import Relation, SortKey
from riverbend.model.scalars import format_scalar
from riverbend.model.statistic import MAX_WEIGHT
from riverbend.system.errors import InvalidRequestError

# A component's sensitivity is at most MAX_SENSITIVITY, so that its exact value fits in 64 bits on
# any dataset of at most MAX_PATIENT_COUNT patients.
MAX_SENSITIVITY = 2**36 - 1
MAX_PATIENT_COUNT = 2**27
MAX_BOUND_MAGNITUDE = 2**30
# These limits do not include the cut-off counts.
MAX_CELL_TABLES = 32
MAX_COMPONENTS, MAX_MODEL_COMPONENTS = 128, 512
MAX_PARTIAL_VALUES = 250_000
_MAX_CUTOFF_COUNTS = 3 * MAX_COMPONENTS + 2 * MAX_CELL_TABLES
_MAX_SCALE_MAGNITUDE = 30
# A sum that drops decimal places counts the patients with a value that changes by more than this.
MAX_ROUNDING_PERCENT = 2
CLIPPING_BITS = 8
CLIPPING_UNIT: int = 2**CLIPPING_BITS

# The bound on a patient's rows or cells, a value's bounds or unit, declared keys, or a row limit.
CutoffCause = Literal["rows", "groups", "clamping", "rounding", "keys", "join"]


class Key(msgspec.Struct, frozen=True):
    """A group key and its distinct public values, in the representation of `type`."""

    name: str
    type: ValueType
    values: tuple[Value, ...]


class Component(msgspec.Struct, frozen=True, omit_defaults=True):
    """One integer sum per cell (for a histogram, per cell and bin), noised separately.

    One patient makes at most `max_contributions` contributions over all cells and bins, each of
    magnitude at most `max_magnitude`; the L1 sensitivity is their product. With x a row's value
    times 10**scale, clamped to [lower, upper], y = 2x - lower - upper and w = upper - lower, a
    contribution is:

    count            1 for a row
    patient_count    1 for a cell in which the patient has a row
    sum              x
    centered_sum     y
    centered_square  y*y // divisor - w*w // divisor // 2
    histogram        1 in the last bin whose start is at most x

    `lower` is less than `upper`, and both are within MAX_BOUND_MAGNITUDE. `scale` may be
    negative. `label` is SQL text for people to read.

    A cut-off count has a `cutoff_cause`. It counts the patients who have what `label` says, and
    `affected_columns` are the output columns that their rows would otherwise have changed.
    """

    kind: Literal["count", "patient_count", "sum", "centered_sum", "centered_square", "histogram"]
    label: str
    max_contributions: int
    lower: int = 0
    upper: int = 1
    scale: int = 0
    divisor: int = 1
    # If positive, bins grow as model/bins.py defines. Otherwise each has the width `divisor`.
    octave_bins: int = 0
    # Whether values are rounded to x, which widens the interval of a quantile, mean or variance.
    is_rounded: bool = False
    cutoff_cause: CutoffCause | None = None
    affected_columns: tuple[str, ...] = ()
    # Its share of a run's cost, relative to the other components that are not cut-off counts.
    weight: int = 1
    # If positive, each of a patient's contributions is multiplied by her clipping factor: the
    # largest integer up to CLIPPING_UNIT whose product with the L2 norm of her row counts by cell
    # is at most max_norm. The exact values are divided by CLIPPING_UNIT only after noise is added.
    max_norm: int = 0

    @property
    def exact_unit(self) -> int:
        """The exact value that stands for a released value of 1."""
        return CLIPPING_UNIT if self.max_norm else 1

    @property
    def bin_starts(self) -> Sequence[int]:
        """The least x of each bin of a histogram."""
        if self.octave_bins:
            return list_bin_starts(self.lower, self.upper, self.divisor, self.octave_bins)
        return range(self.lower, self.upper + 1, self.divisor)

    @property
    def bin_ends(self) -> list[int]:
        """The greatest x of each bin of a histogram."""
        return [*(start - 1 for start in self.bin_starts[1:]), self.upper]

    @property
    def rounding_margin(self) -> float:
        """How far a row's value can lie from its x. Version 1 never has is_rounded."""
        return 0.5 if self.is_rounded or self.scale < 0 else 0

    @property
    def bin_count(self) -> int:
        """The number of values per cell."""
        return len(self.bin_starts) if self.kind == "histogram" else 1

    @property
    def max_magnitude(self) -> int:
        """The largest absolute value of one contribution."""
        width = self.upper - self.lower
        match self.kind:
            case "sum":
                return max(abs(self.lower), abs(self.upper))
            case "centered_sum":
                return width
            case "centered_square":
                return (width * width // self.divisor + 1) // 2
        return 1

    def format_amount(self, amount: int) -> str:
        """Return an x in the natural unit of the values."""
        return format_scalar(Decimal(amount).scaleb(-self.scale))

    def describe_norm(self) -> str:
        """Return max_norm in rows."""
        return f"a row norm of {self.max_norm / CLIPPING_UNIT:.3g}"

    def describe_range(self) -> str:
        """Return the range to which the values are clamped."""
        return f"the range {self.format_amount(self.lower)} to {self.format_amount(self.upper)}"


class Measure(msgspec.Struct, frozen=True, omit_defaults=True):
    """One SQL aggregate per cell, estimated from the table's components at the given indexes.

    count                         (count or patient_count,)
    sum                           (sum,), divided by 10**scale
    mean                          (count, centered_sum)
    var_pop, var_samp             (count, centered_sum, centered_square)
    quantile_cont, quantile_disc  (histogram,), at `fraction`. A bin stands for values spread
                                  over its width

    A count has type integer, a sum its argument's type, and the others double. `name` is unique
    among the table's keys and measures, and is the output column's name where there is one.
    """

    name: str
    function: Literal[
        "count", "sum", "mean", "var_pop", "var_samp", "quantile_cont", "quantile_disc"
    ]
    component_indexes: tuple[int, ...]
    type: ValueType
    fraction: float = 0.0


class CellTable(msgspec.Struct, frozen=True):
    """One aggregation across patients: a row for every cell, with its keys and measures."""

    keys: tuple[Key, ...]
    components: tuple[Component, ...]
    measures: tuple[Measure, ...]

    @property
    def cell_count(self) -> int:
        """The number of cells."""
        return math.prod(len(key.values) for key in self.keys)

    @property
    def value_count(self) -> int:
        """The number of integers that this table adds to a partial."""
        return self.cell_count * sum(component.bin_count for component in self.components)


class OutputColumn(msgspec.Struct, frozen=True):
    """A column of the result. `is_noised` says whether its values derive from a measure."""

    name: str
    source: Column
    is_noised: bool


class ColumnRange(msgspec.Struct, frozen=True):
    """Limits that hold on any data, in the representation of `column`. None is unbounded."""

    column: Column
    low: float | None
    high: float | None

    @property
    def limits(self) -> tuple[float, float]:
        """The two ends, of which an unbounded one is infinite."""
        low, high = self.low, self.high
        return -math.inf if low is None else low, math.inf if high is None else high


class ReleaseSpec(msgspec.Struct, frozen=True):
    """All that noise and the aggregator need to know about a statistic.

    `output` is the output plan: everything in the SQL above the aggregation (expressions over
    aggregates, HAVING, windows, outer SELECTs, joins and unions of cell tables, and LIMIT as a
    filter on row_number). In the simplest case it is one Scan. The result is its rows, sorted by
    `order_by` and then row order, with `columns`. It only post-processes noised values.
    """

    tables: tuple[CellTable, ...]
    output: Relation
    columns: tuple[OutputColumn, ...]
    order_by: tuple[SortKey, ...]
    # Whether noised comparisons select the cells of an aggregate. Version 1 never has it, and
    # intervals do not depend on it, but it is a part of approved requests.
    has_noised_selection: bool | msgspec.UnsetType = msgspec.UNSET
    # For each aggregate table, the index of a component that is 0 only in a cell without patients,
    # if it has one. The estimates of `output` skip such cells. Versions 1 and 2 never have it.
    row_count_indexes: tuple[int | None, ...] | msgspec.UnsetType = msgspec.UNSET
    # The scanned sums below a group, window or NULL test of `output` that are NULL in plain SQL
    # if no row of their cell has a value. Versions 1 and 2 never have it.
    nullable_sums: tuple[Column, ...] | msgspec.UnsetType = msgspec.UNSET
    # A column of each union of `output` that is a full join. Versions 1 and 2 never have it.
    full_join_columns: tuple[Column, ...] | msgspec.UnsetType = msgspec.UNSET
    # Versions 1 to 3 have none of the remaining fields.
    # The sums whose estimate is NULL without values. A scanned sum has the index of the component
    # that counts its values. A sum or product over cells has None, and follows those cells.
    value_count_indexes: tuple[tuple[Column, int | None], ...] | msgspec.UnsetType = msgspec.UNSET
    # For a sum or product of noised quotients in `output`, the range of its terms.
    term_ranges: tuple[ColumnRange, ...] | msgspec.UnsetType = msgspec.UNSET
    # The same for a running sum or product whose SQL does not prove the range. It restricts only
    # estimates, and only where the noised totals do not contradict it.
    assumed_term_ranges: tuple[ColumnRange, ...] | msgspec.UnsetType = msgspec.UNSET
    # The ranges of those `columns` that derive from a noised quotient. From version 5, also those
    # of the branches of a union in `columns`, where they differ from the union's.
    column_ranges: tuple[ColumnRange, ...] | msgspec.UnsetType = msgspec.UNSET
    # If the statistic declares keys, the names of those that can drop a row whose value is 0 or
    # more, or above a declared one. A life table by such a key lacks patients at risk.
    truncated_keys: tuple[str, ...] | msgspec.UnsetType = msgspec.UNSET
    # As in Statistic.
    noise: Literal["gaussian"] | msgspec.UnsetType = msgspec.UNSET
    # Whether the SQL has extremes, distinct values or ranks across patients, which `output` derives
    # from counts by value. Its estimates then follow aggregator/rare_values.py. Other releases
    # keep their estimates, which exports state. A 16th field would change every request's hash.
    has_value_tables: bool | msgspec.UnsetType = msgspec.UNSET

    @property
    def mechanism(self) -> Literal["laplace", "gaussian"]:
        """The distribution of the noise."""
        return self.noise or "laplace"

    @property
    def is_gaussian(self) -> bool:
        """Whether the noise is discrete Gaussian, which only the zcdp accountant can charge."""
        return self.noise == "gaussian"

    @property
    def value_count(self) -> int:
        """The number of integers in a partial."""
        return sum(table.value_count for table in self.tables)

    @property
    def cutoff_components(self) -> tuple[Component, ...]:
        """The cut-off counts, which are the last values of a partial."""
        components = self.tables[-1].components if self.tables else ()
        return components if components and components[0].cutoff_cause else ()

    @property
    def aggregate_tables(self) -> tuple[CellTable, ...]:
        """The tables other than that of the cut-off counts."""
        return self.tables[:-1] if self.cutoff_components else self.tables


def validate_release(release: ReleaseSpec) -> None:
    """Raise InvalidRequestError unless a researcher's release is safe to describe to a data owner.

    Whether it follows from the SQL is checked by each owner, before it integrates the request.
    """
    tables = release.aggregate_tables
    components = [component for table in tables for component in table.components]
    if not (
        len(components) <= MAX_MODEL_COMPONENTS
        and 1 <= len(tables) <= MAX_CELL_TABLES
        and all(map(_is_valid_component, components))
        and all(map(_is_valid_table, tables))
        and sum(table.value_count for table in tables) <= MAX_PARTIAL_VALUES
        and all(map(_is_valid_cutoff_table, release.tables[len(tables) :]))
    ):
        raise InvalidRequestError("the request's release is not one that any SQL compiles to")


def _is_valid_component(component: Component) -> bool:
    return (
        -MAX_BOUND_MAGNITUDE <= component.lower < component.upper <= MAX_BOUND_MAGNITUDE
        and abs(component.scale) <= _MAX_SCALE_MAGNITUDE
        and component.divisor >= 1
        and component.octave_bins >= 0
        and component.bin_count <= MAX_BIN_COUNT
        and component.cutoff_cause is None
        and component.max_contributions >= 1
        and 1 <= component.weight <= MAX_WEIGHT
        and 0 <= component.max_norm * component.max_magnitude <= MAX_SENSITIVITY
        and 1 <= component.max_contributions * component.max_magnitude <= MAX_SENSITIVITY
    )


def _is_valid_cutoff_table(table: CellTable) -> bool:
    return (
        not (table.keys or table.measures)
        and len(table.components) <= _MAX_CUTOFF_COUNTS
        and all(
            item.cutoff_cause and (item.kind, item.max_contributions) == ("patient_count", 1)
            for item in table.components
        )
        and not any(item.scale for item in table.components)
    )


def _is_valid_table(table: CellTable) -> bool:
    indexes = range(len(table.components))
    return table.value_count >= 1 and all(
        0 <= measure.fraction <= 1
        and measure.component_indexes
        and all(index in indexes for index in measure.component_indexes)
        for measure in table.measures
    )
