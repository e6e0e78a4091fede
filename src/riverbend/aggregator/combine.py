"""Combines the owners' noised partials into a result table with 95% noise intervals."""

from collections.abc import Mapping, Sequence
from typing import Any

import msgspec

from riverbend.aggregator.margins import Epsilons
from riverbend.aggregator.totals import ResultColumn, Totals, add_partials
from riverbend.model.expressions import Value, ValueType, decode_value
from riverbend.model.relations import Scan
from riverbend.model.release import ReleaseSpec
from riverbend.model.statistic import ParameterValue


class CombinedTable(msgspec.Struct, frozen=True):
    """A result. intervals[i] has (low, high) for each noised column of rows[i].

    Values are int, float, bool, str, date or None; a decimal key is a Decimal. An interval is None
    for a noised value that has none: text, a rank by a noised value, or a value that is NULL under
    any noise. An unbounded end is infinite.
    """

    columns: list[str]
    rows: list[dict[str, Any]]
    intervals: list[dict[str, Any]]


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
    """Decode the values that compute_columns returned, and arrange them in rows."""
    row_count = len(result_columns[0].values)
    rows: list[dict[str, Any]] = [{} for _ in range(row_count)]
    intervals: list[dict[str, Any]] = [{} for _ in range(row_count)]
    for column, result in zip(release.columns, result_columns, strict=True):
        name, value_type = column.name, column.source.type
        values = _decode_column(result.values, value_type, column.is_noised)
        for row, value in zip(rows, values, strict=True):
            row[name] = value
        # Version 1 does not mark an aggregate of cells that noised values select as noised.
        if column.is_noised or result.lows != result.highs:
            lows, highs = (
                _decode_column(ends or [None] * row_count, value_type, is_noised=True)
                for ends in (result.lows, result.highs)
            )
            for row, low, high in zip(intervals, lows, highs, strict=True):
                row[name] = None if low is None else (low, high)
    return CombinedTable([column.name for column in release.columns], rows, intervals)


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
