"""Combines the owners' noised partials into a result table with 95% noise intervals."""

import functools
from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from typing import Any

from riverbend.aggregator.margins import Epsilons
from riverbend.aggregator.totals import ResultColumn, Totals, add_partials
from riverbend.model.expressions import Value, ValueType, decode_value
from riverbend.model.relations import Scan
from riverbend.model.release import ReleaseSpec
from riverbend.model.statistic import ParameterValue


@dataclass
class CombinedTable:
    """A result. intervals[i] has (low, high) for each noised column of rows[i].

    Values are int, float, bool, str, date or None; a decimal key is a Decimal. An interval is None
    for a noised value that has none: text, a rank by a noised value, or a value that is NULL under
    any noise. An unbounded end is infinite.

    Rows are built on first use, since many large results would keep the garbage collector busy.
    """

    columns: list[str]
    # Decoded, and parallel to columns. A column without intervals has no lows.
    decoded_columns: Sequence[ResultColumn] = ()

    @functools.cached_property
    def rows(self) -> list[dict[str, Any]]:
        """The values of each row, by column name."""
        rows = zip(*(column.values for column in self.decoded_columns), strict=True)
        return [dict(zip(self.columns, row, strict=True)) for row in rows]

    @functools.cached_property
    def intervals(self) -> list[dict[str, Any]]:
        """The intervals of each row, by column name."""
        intervals: list[dict[str, Any]] = [{} for _ in range(self.row_count)]
        for name, (_, lows, highs) in zip(self.columns, self.decoded_columns, strict=False):
            for row, low, high in zip(intervals, lows or (), highs or (), strict=False):
                row[name] = None if low is None else (low, high)
        return intervals

    @property
    def row_count(self) -> int:
        """The length of rows."""
        return len(self.decoded_columns[0].values) if self.decoded_columns else 0


def combine_partials(
    release: ReleaseSpec,
    partials: Sequence[Sequence[int]],
    epsilons: Epsilons,
    parameters: Mapping[str, ParameterValue],
) -> CombinedTable:
    """Return the result of one or more partials. parameters come from decode_parameters."""
    return build_table(release, compute_columns(release, partials, epsilons, parameters))


def compute_columns(
    release: ReleaseSpec,
    partials: Sequence[Sequence[int]],
    epsilons: Epsilons,
    parameters: Mapping[str, ParameterValue],
) -> list[ResultColumn]:
    """Return the columns of combine_partials, each in the representation of its type."""
    return read_columns(add_partials(release, partials, epsilons), parameters)


def read_columns(totals: Totals, parameters: Mapping[str, ParameterValue]) -> list[ResultColumn]:
    """Return the columns that the output plan of totals.release gives."""
    if scan := find_plain_scan(totals.release):
        return _read_plain_columns(totals, scan)
    from riverbend.aggregator.output_plan import execute_output_plan

    return execute_output_plan(totals, parameters)


def build_table(release: ReleaseSpec, result_columns: Sequence[ResultColumn]) -> CombinedTable:
    """Decode the values that compute_columns returned."""
    decoded_columns = []
    for column, result in zip(release.columns, result_columns, strict=True):
        value_type, ends = column.source.type, []
        values = _decode_column(result.values, value_type, column.is_noised)
        # Version 1 does not mark an aggregate of cells that noised values select as noised.
        if column.is_noised or result.lows != result.highs:
            ends = [
                _decode_column(items or [None] * len(values), value_type, is_noised=True)
                for items in (result.lows, result.highs)
            ]
        # The garbage collector does not traverse a tuple of numbers again.
        decoded_columns.append(ResultColumn(*map(tuple, (values, *ends))))
    return CombinedTable([column.name for column in release.columns], decoded_columns)


def find_plain_scan(release: ReleaseSpec) -> Scan | None:
    """Return the output if it is one unsorted table of counts and sums, which needs no NumPy."""
    scan = release.output
    if not isinstance(scan, Scan) or release.order_by:
        return None
    measures = release.tables[scan.table_index].measures
    return scan if all(measure.function in ("count", "sum") for measure in measures) else None


def _read_plain_columns(totals: Totals, scan: Scan) -> list[ResultColumn]:
    release = totals.release
    measures = {measure.name: measure for measure in release.tables[scan.table_index].measures}
    sources = {column.name: name for column, name in zip(scan.columns, scan.sources, strict=True)}
    return [
        totals.read_sums(scan.table_index, measures[source])
        if (source := sources[column.source.name]) in measures
        else ResultColumn(totals.expand_key(scan.table_index, source))
        for column in release.columns
    ]


def _decode_column(
    values: Sequence[Value], value_type: ValueType, is_noised: bool
) -> Sequence[Any]:
    if value_type.kind == "decimal" and is_noised:
        # A float, so that a noised sum can be used in arithmetic with means and ratios.
        divisor = 10**value_type.scale
        return [None if value is None else float(value) / divisor for value in values]
    if value_type.kind in ("date", "decimal"):
        decoded = {value: decode_value(value, value_type) for value in set(values)}
        return [decoded[value] for value in values]
    return values
