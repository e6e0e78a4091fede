"""Finds the measures and keys behind a result's columns, and the released cells behind its rows."""

from collections.abc import Iterable, Iterator, Mapping
from typing import NamedTuple

from msgspec.structs import replace

from riverbend.aggregator.combine import read_columns
from riverbend.aggregator.totals import Totals
from riverbend.model.expressions import (
    INTEGER,
    Column,
    Constant,
    Expression,
    Operation,
    Value,
    ValueType,
    get_column_names,
)
from riverbend.model.relations import (
    Filter,
    Join,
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
from riverbend.model.statistic import ParameterValue
from riverbend.query.rewriting import list_expressions, replace_inputs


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
    """The released cell that gave a value of a result."""

    totals: Totals
    table_index: int
    measure: Measure
    # In the order of the table's keys, and in the representation of their types.
    key_values: tuple[Value, ...]

    @property
    def table(self) -> CellTable:
        """The aggregation that has the cell."""
        return self.totals.release.tables[self.table_index]

    @property
    def cell_id(self) -> tuple[Totals, int, tuple[Value, ...]]:
        """Equal for the values of one cell."""
        return self.totals, self.table_index, self.key_values


def get_source(release: ReleaseSpec, name: str) -> Column | None:
    """Return the column of the output plan that the result's column `name` shows."""
    return next((column.source for column in release.columns if column.name == name), None)


def trace_measures(
    release: ReleaseSpec, source: Expression | None, is_root: bool = False
) -> Iterator[ScannedMeasure | None]:
    """Yield the measures whose values a column has, and None for each value that is computed.

    With is_root, the column must have their square roots instead.
    """
    if is_root and isinstance(source, Operation) and source.operator == "sqrt":
        source, is_root = source.arguments[0], False
    nodes = walk_relation(release.output) if isinstance(source, Column) else ()
    for node in nodes:
        if isinstance(node, Scan) and source in node.columns:
            table, name = release.tables[node.table_index], node.sources[node.columns.index(source)]
            measure = next((item for item in table.measures if item.name == name), None)
            yield ScannedMeasure(node, table, measure) if measure and not is_root else None
            return
        if isinstance(node, Project | UnionAll):
            for column, expressions in list_column_sources(node):
                if column == source:
                    for expression in expressions:
                        yield from trace_measures(release, expression, is_root)
                    return
    yield None


def list_measures(release: ReleaseSpec, name: str) -> list[ScannedMeasure]:
    """Return the measures whose values the result's column `name` has, or their square roots."""
    source = get_source(release, name)
    items = (item for is_root in (False, True) for item in trace_measures(release, source, is_root))
    return [item for item in items if item]


def trace_scanned_names(release: ReleaseSpec, *sources: Expression | None) -> set[tuple[int, str]]:
    """Return the table index and name of each key and measure on which sources depend."""
    names = get_column_names(*sources)
    for node in walk_relation(release.output):
        for column, expressions in list_column_sources(node):
            if column.name in names:
                # An aggregate or a rank also depends on its operator's order and conditions.
                is_rowwise = isinstance(node, Project | UnionAll)
                names |= get_column_names(*(expressions if is_rowwise else list_expressions(node)))
    return {
        (scan.table_index, name)
        for scan in list_scans(release.output)
        for column, name in zip(scan.columns, scan.sources, strict=True)
        if column.name in names
    }


def has_noised_condition(release: ReleaseSpec) -> bool:
    """Return whether a filter or a join of the output plan reads anything but public values."""
    nodes = walk_relation(release.output)
    conditions = [node.condition for node in nodes if isinstance(node, Filter | Join)]
    return any(
        name not in (key.name for key in release.tables[index].keys)
        for index, name in trace_scanned_names(release, *conditions)
    )


class OriginPlan:
    """Evaluates a release's output plan with added columns, which name the cells of each row."""

    def __init__(self, release: ReleaseSpec, names: Iterable[str]) -> None:
        self._measures = {name: list_measures(release, name) for name in names}
        self._scans = {item.scan for items in self._measures.values() for item in items}
        self._tables = list(release.tables)
        # For each scan, a column that is not NULL in its rows, and then those of its table's keys.
        self._columns: dict[Scan, list[Column]] = {}
        self._column_count = 0
        output, added = self._extend_relation(release.output)
        columns = tuple(
            OutputColumn(column.name, added[column], is_noised=column == items[0])
            for items in self._columns.values()
            for column in items
        )
        self._release = replace(
            release, tables=tuple(self._tables), output=output, columns=release.columns + columns
        )

    def _create_column(self, value_type: ValueType) -> Column:
        self._column_count += 1
        return Column(f"\0origin_{self._column_count}", value_type)

    def _extend_relation(self, node: Relation) -> tuple[Relation, dict[Column, Column]]:
        """Return the new operator, and its column for each column that was added to a scan."""
        if isinstance(node, Scan):
            return self._extend_scan(node) if node in self._scans else (node, {})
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
        table, marker = self._tables[scan.table_index], self._create_column(INTEGER)
        index = next(index for index, item in enumerate(table.components) if item.bin_count == 1)
        measure = Measure(marker.name, "count", (index,), INTEGER)
        self._tables[scan.table_index] = replace(table, measures=(*table.measures, measure))
        sources = dict(zip(scan.sources, scan.columns, strict=True)) | {marker.name: marker}
        added = {marker: marker}
        for key in table.keys:
            column = self._create_column(key.type)
            added[column] = sources.setdefault(key.name, column)
        self._columns[scan] = list(added)
        return replace(scan, columns=tuple(sources.values()), sources=tuple(sources)), added

    def read_origins(
        self, totals: Totals, parameters: Mapping[str, ParameterValue]
    ) -> list[dict[str, Origin]]:
        """Return the origins of each row's columns. An outer join can leave a column without."""
        extended = Totals(self._release, totals.values, totals.noises, totals.has_empty_cells)
        results = read_columns(extended, parameters)
        pairs = zip(self._release.columns, results, strict=True)
        values = {column.name: result.values for column, result in pairs}
        origins: list[dict[str, Origin]] = [{} for _ in results[0].values]
        for name, measures in self._measures.items():
            for scan, _, measure in measures:
                columns = (values[column.name] for column in self._columns[scan])
                for row, marker, *keys in zip(origins, *columns, strict=True):
                    if marker is not None:
                        row[name] = Origin(totals, scan.table_index, measure, tuple(keys))
        return origins
