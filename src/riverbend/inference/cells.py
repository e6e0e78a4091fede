"""Reads an estimator's inputs from a result: noised values, each with the variance of its noise."""

import math
from collections.abc import Iterable, Mapping, Sequence
from typing import Any, Literal, NamedTuple, Protocol

from riverbend.inference.estimates import Z_95
from riverbend.inference.lineage import (
    Origin,
    OriginPlan,
    ScannedMeasure,
    get_source,
    list_measures,
    trace_expressions,
    trace_measures,
    trace_scanned_names,
)
from riverbend.model.expressions import Operation
from riverbend.model.relations import Join, UnionAll, walk_relation
from riverbend.model.release import ReleaseSpec
from riverbend.system.errors import InvalidRequestError
from riverbend.system.text import quote_value
from riverbend.views.results import Caveats

Columns = str | Sequence[str] | None
ColumnKind = Literal["patients", "total", "mean", "key", "any"]
HOSPITAL, ALL_HOSPITALS = "hospital", "all"
# Noise alone does not raise a count by this many of its deviations.
MIN_DETECTION_DEVIATIONS = 6
_REQUIREMENTS = {
    "patients": "count each patient at most once in a row, as COUNT(DISTINCT patient_id) does, or "
    "COUNT(*) and COUNT_IF over one row per patient",
    "total": "be a plain SUM or COUNT",
    "mean": "be a plain AVG over one row per patient",
    "key": "be a group key",
}


class NoisedTable(Protocol):
    """The result of a run or of a catalog's query."""

    columns: list[str]
    rows: list[dict[str, Any]]
    noise_intervals: list[dict[str, Any]]

    @property
    def release(self) -> ReleaseSpec: ...
    @property
    def caveats(self) -> Caveats: ...
    def compute_rows(
        self, release: ReleaseSpec, owner: str | None = None
    ) -> list[dict[str, Any]]: ...


class Noised(NamedTuple):
    """A released value, and the variance of the normal noise that has the same 95% interval."""

    value: float
    variance: float


class Cell(NamedTuple):
    """A row of a result, and its noise intervals."""

    row: Mapping[str, Any]
    intervals: Mapping[str, Any]
    # By column. None if no two rows can show the same cell, and no mean needs its count.
    origins: Mapping[str, Origin] | None = None

    def read_value(self, column: str) -> Noised:
        """Return a noised column. NULL is NaN."""
        low, high = self.intervals.get(column) or (-math.inf, math.inf)
        value = math.nan if self.row[column] is None else float(self.row[column])
        return Noised(value, ((high - low) / 2 / Z_95) ** 2)


def add_values(values: Iterable[Noised]) -> Noised:
    """Return the sum of values with independent noise."""
    return Noised(*map(sum, zip(Noised(0.0, 0.0), *values, strict=True)))


def sum_column(cells: Iterable[Cell], column: str) -> Noised:
    """Return the total of a count or a sum. A released value that several rows show counts once."""
    values: dict[object, Noised] = {}
    for index, cell in enumerate(cells):
        if cell.origins is None:
            values[index] = cell.read_value(column)
        elif column in cell.origins:
            values[cell.origins[column].cell_id] = cell.read_value(column)
    return add_values(values.values())


def check_subset(cells: Sequence[Cell], events: str, total: str) -> None:
    """Refuse a count of `events` that exceeds `total` by more than noise can explain."""
    part, whole = sum_column(cells, events), sum_column(cells, total)
    margin = MIN_DETECTION_DEVIATIONS * math.sqrt(part.variance + whole.variance)
    if part.value - whole.value > margin:
        raise InvalidRequestError(
            f"events ({quote_value(events)}) must count a subset of total ({quote_value(total)}), "
            f"but has {part.value:,.0f} patients of {whole.value:,.0f}; check their order"
        )


def list_names(columns: Columns) -> list[str]:
    """Return an argument that names any number of columns as a list."""
    return [columns] if isinstance(columns, str) else list(columns or ())


def list_notices(result: NoisedTable) -> list[str]:
    """Return the exclusions and cut-offs of result, which no interval covers."""
    return [*result.caveats.list_exclusions(), *result.caveats.cutoff_notices]


def check_columns(result: NoisedTable, kind: ColumnKind, *names: str) -> None:
    """Refuse a column whose noise or sampling error is not what an estimator assumes of kind."""
    sources = {column.name: column for column in result.release.columns}
    for name in names:
        if name not in result.columns:
            raise InvalidRequestError(
                f"the result has no column {quote_value(name)}; it has {', '.join(result.columns)}"
            )
        column = sources.get(name)
        if not (column and column.is_noised):
            is_valid = kind in ("key", "any")
        else:
            measures = trace_measures(result.release, column.source)
            is_valid = kind == "any" or all(item and _has_kind(kind, item) for item in measures)
        if not is_valid:
            raise InvalidRequestError(f"the column {quote_value(name)} must {_REQUIREMENTS[kind]}")


def _has_kind(kind: ColumnKind, item: ScannedMeasure) -> bool:
    measure, component = item.measure, item.component
    is_single = component.kind == "patient_count" or component.max_contributions == 1
    if measure.function == "mean":
        return kind == "mean" and is_single
    is_count = (component.lower, component.upper, component.scale) == (0, 1, 0)
    is_valid = kind == "total" or (kind == "patients" and is_count and is_single)
    return is_valid and measure.function in ("count", "sum")


def check_deviation(result: NoisedTable, mean: str, deviation: str) -> None:
    """Refuse a column `deviation` that is not the STDDEV of the values that `mean` averages."""

    def identify_values(table_index: int, indexes: Sequence[int]) -> tuple[int, int, str]:
        # [bounds] can give AVG and STDDEV of one argument different components.
        return table_index, indexes[0], release.tables[table_index].components[indexes[1]].label

    check_columns(result, "any", deviation)
    release = result.release
    source = get_source(release, deviation)
    names, expressions = trace_scanned_names(release, source), trace_expressions(release, source)
    variances = {
        identify_values(index, item.component_indexes)
        for index, table in enumerate(release.tables)
        for item in table.measures
        if (index, item.name) in names and item.function in ("var_pop", "var_samp")
    }
    means = {
        identify_values(item.scan.table_index, item.measure.component_indexes)
        for item in list_measures(release, mean)
    }
    has_root = any(isinstance(item, Operation) and item.operator == "sqrt" for item in expressions)
    if variances != means or not has_root:
        raise InvalidRequestError(
            f"the column {quote_value(deviation)} must be the STDDEV of the values that "
            f"{quote_value(mean)} averages, with the same FILTER and in the same SELECT"
        )


def split_cells(cells: Iterable[Cell], keys: Sequence[str]) -> dict[tuple[Any, ...], list[Cell]]:
    """Return cells by their values of keys, in the order of the result."""
    groups: dict[tuple[Any, ...], list[Cell]] = {}
    for cell in cells:
        groups.setdefault(tuple(cell.row[key] for key in keys), []).append(cell)
    return groups


def read_groups(
    result: NoisedTable,
    by: Columns,
    by_hospital: bool,
    counts: Sequence[str],
    inner_keys: Sequence[str] = (),
    other_columns: Sequence[str] = (),
) -> tuple[list[str], list[tuple[dict[str, Any], list[Cell]]]]:
    """Return the keys of an estimator's rows, and their values with the cells of each group.

    An estimator separates a group's cells by inner_keys, and adds up its `counts` of patients over
    any other key. That is refused if one patient could be in several of those cells. other_columns
    are the sums that it also adds up, and the means that `counts` may not be the sizes of.
    """
    keys = list_names(by)
    check_columns(result, "key", *keys, *inner_keys)
    check_columns(result, "patients", *counts)
    if not result.rows:
        notices = result.caveats.list_exclusions()
        raise InvalidRequestError(". ".join(["the result has no rows", *notices]))
    if reserved := {"estimate", "low", "high", "p_value"}.intersection([*keys, *inner_keys]):
        raise InvalidRequestError(f"a key cannot have the name {min(reserved)}; rename it in sql")
    plan = _plan_origins(result.release, counts, other_columns)
    cells = _read_cells(result, plan, result.rows, result.noise_intervals)
    if len(split_cells(cells, [*keys, *inner_keys])) < len(cells):
        for measures in (list_measures(result.release, name) for name in counts):
            if len(measures) > 1 or any(item.component.max_contributions > 1 for item in measures):
                raise InvalidRequestError(
                    "a patient can be in several rows of the result, so they cannot be added up; "
                    "name all of its other keys in `by`"
                )
    if by_hospital:
        cells, keys = _add_hospital_cells(result, plan, cells), [HOSPITAL, *keys]
    groups = split_cells(cells, keys).items()
    for _, group in groups if plan else ():
        _check_independence(group, inner_keys)
    return keys, [(dict(zip(keys, values, strict=True)), group) for values, group in groups]


def _plan_origins(
    release: ReleaseSpec, counts: Sequence[str], other_columns: Sequence[str]
) -> OriginPlan | None:
    """Return None if each row has its own cells, and `counts` count the values of every mean."""
    count_indexes = {item.measure.component_indexes[0] for item in list_measures(release, *counts)}
    lacks_count = any(
        item.measure.function == "mean" and item.measure.component_indexes[0] not in count_indexes
        for item in list_measures(release, *other_columns)
    )
    can_repeat = any(isinstance(node, Join | UnionAll) for node in walk_relation(release.output))
    return OriginPlan(release, [*counts, *other_columns]) if lacks_count or can_repeat else None


def _read_cells(
    result: NoisedTable,
    plan: OriginPlan | None,
    rows: Sequence[Mapping[str, Any]],
    intervals: Sequence[Mapping[str, Any]],
    owner: str | None = None,
) -> list[Cell]:
    if plan is None:
        return list(map(Cell, rows, intervals))
    labels = [name for name in result.columns if not get_source(result.release, name)]
    origins = [
        plan.read_origins(row, [row[name] for name in labels])
        for row in result.compute_rows(plan.release, owner)
    ]
    return [Cell(*items) for items in zip(rows, intervals, origins, strict=True)]


def _check_independence(cells: Sequence[Cell], keys: Sequence[str]) -> None:
    """Refuse cells in which several values of `keys` show the same released value."""
    for key in keys:
        levels: dict[object, Any] = {}
        for cell in cells:
            for name, origin in (cell.origins or {}).items():
                if levels.setdefault((name, origin.cell_id), cell.row[key]) != cell.row[key]:
                    raise InvalidRequestError(
                        f"sql repeats one value of {quote_value(name)} for several values of "
                        f"{key}; compute it in a SELECT that groups by {key}"
                    )


def _add_hospital_cells(result: Any, plan: OriginPlan | None, cells: list[Cell]) -> list[Cell]:
    if HOSPITAL in result.columns or not hasattr(result, "intervals_by_owner"):
        raise InvalidRequestError(f"by_hospital needs a run's result without a column {HOSPITAL}")
    tables = {
        name: _read_cells(result, plan, rows, result.intervals_by_owner[name], name)
        for name, rows in result.rows_by_owner.items()
    }
    return [
        cell._replace(row={HOSPITAL: name, **cell.row})
        for name, table in (*tables.items(), (ALL_HOSPITALS, cells))
        for cell in table
    ]
