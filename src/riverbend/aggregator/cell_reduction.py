"""Shrinks a catalog's table to what one query needs, before the output plan simulates its noise.

Filters on one key select along that key's axis, and an axis that only sums read is added up.
See journal/catalog.md.
"""

import math
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from itertools import takewhile

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from riverbend.aggregator.evaluator import Evaluator, Table
from riverbend.aggregator.ranges import Flags, Indexes
from riverbend.model.expressions import Column, Expression, get_column_names
from riverbend.model.relations import Definition, Filter, Group, Project, Relation, Scan, get_inputs
from riverbend.model.release import CellTable, Key, ReleaseSpec
from riverbend.query.builders import make_and, make_connective, split_connective
from riverbend.query.optimizer.passes import push_filters
from riverbend.query.rewriting import list_expressions, replace_inputs

Integers = NDArray[np.int64]


@dataclass(frozen=True)
class _ScanPath:
    """A scan, and the operators above it from its parent to the root."""

    scan: Scan
    parents: tuple[Relation, ...]

    def find_column(self, source: str) -> Column | None:
        """Return the column that holds the key or measure called source."""
        return dict(zip(self.scan.sources, self.scan.columns, strict=True)).get(source)

    def list_key_tests(self, key: Key) -> list[Expression]:
        """Return the conjuncts of the scan's filter that read only key."""
        column, parent = self.find_column(key.name), next(iter(self.parents), None)
        if not (column and isinstance(parent, Filter)):
            return []
        tests = split_connective("and", parent.condition)
        return [test for test in tests if get_column_names(test) == {column.name}]

    def is_summed_over(self, key: Key, table: CellTable) -> bool:
        """Return whether adding up the cells along key first leaves the result as it is."""
        nodes = list(takewhile(lambda node: isinstance(node, Filter | Project), self.parents))
        group = next(iter(self.parents[len(nodes) :]), None)
        if not isinstance(group, Group):
            return False
        expressions = {item.condition for item in group.aggregates}
        if tests := self.list_key_tests(key):
            (condition,) = list_expressions(nodes.pop(0))
            expressions.update(set(split_connective("and", condition)).difference(tests))
        names = get_column_names(*expressions, *list_expressions((*nodes, *group.keys)))
        measures: dict[Expression | None, str] = {
            self.find_column(item.name): item.function for item in table.measures
        }
        return names.isdisjoint(get_column_names(self.find_column(key.name), *measures)) and all(
            item.function == "sum" and measures.get(item.argument) in ("count", "sum")
            for item in group.aggregates
        )


def _list_scan_paths(node: Relation, parents: tuple[Relation, ...] = ()) -> Iterator[_ScanPath]:
    if isinstance(node, Scan):
        yield _ScanPath(node, parents)
    for child in get_inputs(node):
        yield from _list_scan_paths(child, (node, *parents))


def _add_implied_filters(node: Relation, table: CellTable) -> Relation:
    """Filter the cells below a total by what all of its aggregates require of one key."""
    node = replace_inputs(node, [_add_implied_filters(item, table) for item in get_inputs(node)])
    if not isinstance(node, Group) or node.keys or not node.aggregates:
        return node
    scan = node.input.input if isinstance(node.input, Filter) else node.input
    if not isinstance(scan, Scan):
        return node
    conjuncts = [split_connective("and", item.condition) for item in node.aggregates]
    columns, tests = [_ScanPath(scan, ()).find_column(key.name) for key in table.keys], []
    for name in sorted(get_column_names(*columns)):
        parts = [[t for t in items if get_column_names(t) == {name}] for items in conjuncts]
        if all(parts):
            tests.append(make_connective("or", [make_and(*items) for items in parts]))
    return replace(node, input=push_filters(node.input, tests)) if tests else node


def _mask_key_values(evaluator: Evaluator, path: _ScanPath, key: Key) -> Flags:
    if not (tests := path.list_key_tests(key)):
        return np.ones(len(key.values), np.bool_)
    (name,) = get_column_names(*tests)
    table = Table(len(key.values), {name: evaluator.encode_values(key.values)})
    with np.errstate(all="ignore"):
        return evaluator.evaluate_mask(make_and(*tests), table)[:, 0]


class CellReduction:
    """release equals the given release of one table, on the values that reduce_values returns.

    Each of its cells is the sum of term_count original cells, and has the noise of all of them.
    """

    def __init__(self, release: ReleaseSpec) -> None:
        (table,) = release.tables
        release = replace(release, output=_add_implied_filters(release.output, table))
        self._table = table
        self._indexes: list[Indexes] = []
        self._summed_axes: list[int] = []
        self._applied_tests: set[Expression] = set()
        self._kept_keys: list[Key] = []
        paths, evaluator = list(_list_scan_paths(release.output)), Evaluator(release, {}, 0)
        for axis, key in enumerate(table.keys):
            masks = np.array([_mask_key_values(evaluator, path, key) for path in paths])
            indexes = np.flatnonzero(masks.any(axis=0))
            is_exact = len(indexes) > 0 and masks[:, indexes].all()
            # A key needs a value. If none passes, the filters stay and remove the first.
            self._indexes.append(indexes if len(indexes) else np.zeros(1, np.intp))
            if is_exact:
                self._applied_tests.update(*(path.list_key_tests(key) for path in paths))
            if is_exact and all(path.is_summed_over(key, table) for path in paths):
                self._summed_axes.append(axis)
            else:
                values = tuple(key.values[index] for index in self._indexes[axis].tolist())
                self._kept_keys.append(replace(key, values=values))
        self.term_count = math.prod(len(self._indexes[axis]) for axis in self._summed_axes)
        tables = (replace(table, keys=tuple(self._kept_keys)),)
        self.release = replace(release, tables=tables, output=self._rewrite_plan(release.output))

    def _rewrite_plan(self, node: Relation) -> Relation:
        if isinstance(node, Scan):
            summed_names = {self._table.keys[axis].name for axis in self._summed_axes}
            pairs = zip(node.sources, node.columns, strict=True)
            columns = {source: column for source, column in pairs if source not in summed_names}
            return Scan(tuple(columns.values()), tuple(columns))
        node = replace_inputs(node, list(map(self._rewrite_plan, get_inputs(node))))
        if isinstance(node, Filter):
            conjuncts = split_connective("and", node.condition)
            tests = [test for test in conjuncts if test not in self._applied_tests]
            if isinstance(node.input, Scan):
                return Filter(node.input, make_and(*tests)) if tests else node.input
        if isinstance(node, Group) and self._has_one_cell_per_group(node):
            # A scanned sum has an exact margin, where a group's comes from simulated noise.
            sums = (Definition(i.output, i.argument) for i in node.aggregates if i.argument)
            return Project(node.input, (*node.keys, *sums))
        return node

    def _has_one_cell_per_group(self, group: Group) -> bool:
        if not isinstance(group.input, Scan):
            return False
        path, keys = _ScanPath(group.input, ()), {item.expression for item in group.keys}
        return all(path.find_column(key.name) in keys for key in self._kept_keys) and all(
            item.function == "sum"
            and item.condition is None
            and item.argument
            and item.argument.type == item.output.type
            for item in group.aggregates
        )

    def reduce_values(self, partials: Sequence[Integers]) -> list[int]:
        """Return the values of release, added up over partials."""
        table, values, end = self._table, [], 0
        shape = [len(key.values) for key in table.keys]
        for component in table.components:
            start, end = end, end + table.cell_count * component.bin_count
            totals = np.zeros(end - start, np.int64)
            for partial in partials:
                totals += partial[start:end]
            cells: Integers = totals.reshape(*shape, component.bin_count)
            for axis, indexes in enumerate(self._indexes):
                cells = cells.take(indexes, axis) if len(indexes) < shape[axis] else cells
            values += cells.sum(axis=tuple(self._summed_axes)).ravel().tolist()
        return values
