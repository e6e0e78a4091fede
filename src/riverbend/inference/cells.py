"""Reads an estimator's inputs from a result: noised values, each with the variance of its noise."""

import math
from collections.abc import Iterable, Iterator, Mapping, Sequence
from typing import Any, Literal, NamedTuple, Protocol

from riverbend.inference.estimates import Z_95
from riverbend.model.expressions import Column, Expression, list_distinct_nodes
from riverbend.model.relations import Project, Scan, UnionAll, list_column_sources, walk_relation
from riverbend.model.release import Component, Measure, ReleaseSpec
from riverbend.system.errors import InvalidRequestError
from riverbend.system.text import quote_value
from riverbend.views.results import Caveats

Columns = str | Sequence[str] | None
ColumnKind = Literal["patients", "total", "mean", "key", "any"]
HOSPITAL, ALL_HOSPITALS = "hospital", "all"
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


class Noised(NamedTuple):
    """A released value, and the variance of the normal noise that has the same 95% interval."""

    value: float
    variance: float


class Cell(NamedTuple):
    """A row of a result, and its noise intervals."""

    row: Mapping[str, Any]
    intervals: Mapping[str, Any]

    def read_value(self, column: str) -> Noised:
        """Return a noised column. NULL is NaN."""
        low, high = self.intervals.get(column) or (-math.inf, math.inf)
        value = math.nan if self.row[column] is None else float(self.row[column])
        return Noised(value, ((high - low) / 2 / Z_95) ** 2)


def add_values(values: Iterable[Noised]) -> Noised:
    """Return the sum of values with independent noise."""
    return Noised(*map(sum, zip(Noised(0.0, 0.0), *values, strict=True)))


def sum_column(cells: Iterable[Cell], column: str) -> Noised:
    """Return the total of a count or a sum."""
    return add_values(cell.read_value(column) for cell in cells)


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
            measures = _trace_measures(result.release, column.source)
            is_valid = kind == "any" or all(item and _has_kind(kind, *item) for item in measures)
        if not is_valid:
            raise InvalidRequestError(f"the column {quote_value(name)} must {_REQUIREMENTS[kind]}")


def _has_kind(kind: ColumnKind, measure: Measure, component: Component) -> bool:
    is_single = component.kind == "patient_count" or component.max_contributions == 1
    if measure.function == "mean":
        return kind == "mean" and is_single
    is_count = (component.lower, component.upper, component.scale) == (0, 1, 0)
    is_valid = kind == "total" or (kind == "patients" and is_count and is_single)
    return is_valid and measure.function in ("count", "sum")


def _trace_measures(
    release: ReleaseSpec, source: Expression | None
) -> Iterator[tuple[Measure, Component] | None]:
    """Yield the measures whose values a column has, and None for each value that is computed."""
    nodes = walk_relation(release.output) if isinstance(source, Column) else ()
    for node in nodes:
        if isinstance(node, Scan) and source in node.columns:
            table, name = release.tables[node.table_index], node.sources[node.columns.index(source)]
            measure = next((item for item in table.measures if item.name == name), None)
            yield (measure, table.components[measure.component_indexes[0]]) if measure else None
            return
        if isinstance(node, Project | UnionAll):
            for column, expressions in list_column_sources(node):
                if column == source:
                    for expression in expressions:
                        yield from _trace_measures(release, expression)
                    return
    yield None


def trace_keys(release: ReleaseSpec, source: Column) -> set[str]:
    """Return the names of the keys and measures from which a column is computed."""
    names = set()
    for node in walk_relation(release.output):
        if isinstance(node, Scan) and source in node.columns:
            names.add(node.sources[node.columns.index(source)])
        for item in list_distinct_nodes(*dict(list_column_sources(node)).get(source, ())):
            if isinstance(item, Column) and item != source:
                names |= trace_keys(release, item)
    return names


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
) -> tuple[list[str], list[tuple[dict[str, Any], list[Cell]]]]:
    """Return the keys of an estimator's rows, and their values with the cells of each group.

    An estimator separates a group's cells by inner_keys, and adds up its `counts` of patients over
    any other key. That is refused if one patient could be in several of those cells.
    """
    keys = list_names(by)
    check_columns(result, "key", *keys, *inner_keys)
    check_columns(result, "patients", *counts)
    if not result.rows:
        raise InvalidRequestError("the result has no rows")
    if reserved := {"estimate", "low", "high", "p_value"}.intersection([*keys, *inner_keys]):
        raise InvalidRequestError(f"a key cannot have the name {min(reserved)}; rename it in sql")
    cells = list(map(Cell, result.rows, result.noise_intervals))
    if len(split_cells(cells, [*keys, *inner_keys])) < len(cells):
        sources = [column.source for column in result.release.columns if column.name in counts]
        for measures in (list(_trace_measures(result.release, source)) for source in sources):
            if len(measures) > 1 or any(
                item and item[1].max_contributions > 1 for item in measures
            ):
                raise InvalidRequestError(
                    "a patient can be in several rows of the result, so they cannot be added up; "
                    "name all of its other keys in `by`"
                )
    if by_hospital:
        cells, keys = _add_hospital_cells(result, cells), [HOSPITAL, *keys]
    groups = split_cells(cells, keys).items()
    return keys, [(dict(zip(keys, values, strict=True)), group) for values, group in groups]


def _add_hospital_cells(result: Any, cells: list[Cell]) -> list[Cell]:
    if HOSPITAL in result.columns or not hasattr(result, "intervals_by_owner"):
        raise InvalidRequestError(f"by_hospital needs a run's result without a column {HOSPITAL}")
    tables = {
        name: list(map(Cell, rows, result.intervals_by_owner[name]))
        for name, rows in result.rows_by_owner.items()
    }
    return [
        Cell({HOSPITAL: name, **cell.row}, cell.intervals)
        for name, table in (*tables.items(), (ALL_HOSPITALS, cells))
        for cell in table
    ]
