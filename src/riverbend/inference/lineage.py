"""Finds the measures and keys behind a result's columns, and the released cells behind its rows."""

from collections.abc import Iterable, Iterator, Mapping, Sequence
from typing import Any, NamedTuple

from msgspec.structs import replace

from riverbend.model.expressions import (
    INTEGER,
    Column,
    Constant,
    Expression,
    ValueType,
    list_distinct_nodes,
)
from riverbend.model.relations import (
    Project,
    Relation,
    Scan,
    UnionAll,
    get_inputs,
    list_column_sources,
    list_scans,
    walk_relation,
)
from riverbend.model.release import CellTable, Component, Measure, OutputColumn, ReleaseSpec
from riverbend.query.rewriting import replace_inputs


class ScannedMeasure(NamedTuple):
    """A measure of `table`, and the scan that reads it."""

    scan: Scan
    table: CellTable
    measure: Measure

    @property
    def component(self) -> Component:
        """The measure's first component. For a mean or a variance, it counts the values."""
        return self.table.components[self.measure.component_indexes[0]]


class Origin(NamedTuple):
    """The released cell of a value, and that cell's total of ScannedMeasure.component."""

    cell_id: tuple[Any, ...]
    first_total: float


def get_source(release: ReleaseSpec, name: str) -> Column | None:
    """Return the column of the output plan that the result's column `name` shows."""
    return next((column.source for column in release.columns if column.name == name), None)


def trace_measures(
    release: ReleaseSpec, source: Expression | None
) -> Iterator[ScannedMeasure | None]:
    """Yield the measures whose values a column has, and None for each value that is computed."""
    nodes = walk_relation(release.output) if isinstance(source, Column) else ()
    for node in nodes:
        if isinstance(node, Scan) and source in node.columns:
            table, name = release.tables[node.table_index], node.sources[node.columns.index(source)]
            measure = next((item for item in table.measures if item.name == name), None)
            yield ScannedMeasure(node, table, measure) if measure else None
            return
        if isinstance(node, Project | UnionAll):
            for column, expressions in list_column_sources(node):
                if column == source:
                    for expression in expressions:
                        yield from trace_measures(release, expression)
                    return
    yield None


def list_measures(release: ReleaseSpec, *names: str) -> list[ScannedMeasure]:
    """Return the measures whose values the result's columns `names` have."""
    sources = (get_source(release, name) for name in names)
    return [item for source in sources for item in trace_measures(release, source) if item]


def trace_expressions(release: ReleaseSpec, source: Expression | None) -> set[Expression]:
    """Return source, and the columns and operations from which it is computed."""
    expressions = set(list_distinct_nodes(source))
    for node in walk_relation(release.output):
        for column, sources in list_column_sources(node):
            if column in expressions:
                expressions.update(list_distinct_nodes(*sources))
    return expressions


def trace_scanned_names(release: ReleaseSpec, source: Expression | None) -> set[tuple[int, str]]:
    """Return the table index and name of each key and measure from which source is computed."""
    expressions = trace_expressions(release, source)
    return {
        (scan.table_index, name)
        for scan in list_scans(release.output)
        for column, name in zip(scan.columns, scan.sources, strict=True)
        if column in expressions
    }


class OriginPlan:
    """`release` has the given release's rows, and added columns with the origins of `names`."""

    def __init__(self, release: ReleaseSpec, names: Iterable[str]) -> None:
        self._measures = {name: list_measures(release, name) for name in names}
        self._tables = list(release.tables)
        # For each measure, the added columns with its first total and with its table's keys.
        self._columns: dict[ScannedMeasure, list[Column]] = {}
        self._column_count = 0
        output, added = self._extend_relation(release.output)
        columns = [
            OutputColumn(column.name, added[column], is_noised=column == items[0])
            for items in self._columns.values()
            for column in items
        ]
        self.release = replace(
            release, tables=tuple(self._tables), output=output, columns=(*release.columns, *columns)
        )

    def _create_column(self, value_type: ValueType) -> Column:
        self._column_count += 1
        return Column(f"\0origin_{self._column_count}", value_type)

    def _extend_relation(self, node: Relation) -> tuple[Relation, dict[Column, Column]]:
        """Return the new operator, and its column for each column that was added to a scan."""
        if isinstance(node, Scan):
            return self._extend_scan(node)
        parts = [self._extend_relation(child) for child in get_inputs(node)]
        node = replace_inputs(node, [child for child, _ in parts])
        added = {name: column for _, columns in parts for name, column in columns.items()}
        if not isinstance(node, UnionAll):
            return node, added
        outputs = {name: self._create_column(name.type) for name in added}
        sources = tuple(
            (*row, *(columns.get(name, Constant(None, name.type)) for name in added))
            for row, (_, columns) in zip(node.sources, parts, strict=True)
        )
        return replace(node, columns=(*node.columns, *outputs.values()), sources=sources), outputs

    def _extend_scan(self, scan: Scan) -> tuple[Relation, dict[Column, Column]]:
        sources: dict[str, Column] = dict(zip(scan.sources, scan.columns, strict=True))
        added = {}
        measures = (item for items in self._measures.values() for item in items)
        for item in dict.fromkeys(item for item in measures if item.scan == scan):
            table, indexes = self._tables[scan.table_index], item.measure.component_indexes[:1]
            total = self._create_column(INTEGER)
            measure = Measure(total.name, "count", indexes, INTEGER)
            self._tables[scan.table_index] = replace(table, measures=(*table.measures, measure))
            self._columns[item], sources[total.name], added[total] = [total], total, total
            for key in table.keys:
                column = self._create_column(key.type)
                added[column] = sources.setdefault(key.name, column)
                self._columns[item].append(column)
        return replace(scan, columns=tuple(sources.values()), sources=tuple(sources)), added

    def read_origins(self, row: Mapping[str, Any], labels: Sequence[Any]) -> dict[str, Origin]:
        """Return the origins of a row of `release`. labels tell apart the rows of hospitals.

        A column has none if an outer join found no cell for it.
        """
        origins = {}
        for name, measures in self._measures.items():
            for item in measures:
                total, *keys = (row[column.name] for column in self._columns[item])
                if total is not None:
                    origins[name] = Origin((*labels, item.scan.table_index, *keys), total)
        return origins
