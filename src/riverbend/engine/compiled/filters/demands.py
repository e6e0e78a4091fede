"""Finds the rows and the patients without which a plan has the same values."""

from collections.abc import Iterator, Sequence

from riverbend.engine.compiled.filters.conditions import Buckets, ConditionReader
from riverbend.engine.compiled.filters.row_tests import Tests, implies_test, unite_tests
from riverbend.engine.compiled.indexes import list_filtered_scans, list_roots
from riverbend.model.expressions import Column, Constant, Expression, Operation
from riverbend.model.relations import (
    Aggregate,
    Filter,
    Group,
    Project,
    Relation,
    Scan,
    UnionAll,
    Values,
    Window,
    get_inputs,
    walk_relation,
)
from riverbend.model.schema import Schema
from riverbend.query.builders import split_connective
from riverbend.query.plan import Plan
from riverbend.storage.tiles.filtered_layouts import RowFilter

# As RowFilter.required_tests.
_Requirements = list[Tests]
_MAX_REQUIREMENT_COUNT = 4


def _list_required_conditions(
    aggregate: Aggregate, conditions: Sequence[Expression]
) -> Iterator[Expression]:
    """Yield conditions that one row of a group has if the group has all of conditions."""
    output, argument = aggregate.output, aggregate.argument
    is_true = output in conditions
    has_rows = is_true
    for node in conditions:
        match node:
            case Operation("greater" | "greater_equal" | "equal" as name, (Column(), bound)):
                is_count = aggregate.function in ("count", "count_distinct")
                least = bound.value if isinstance(bound, Constant) else None
                is_positive = isinstance(least, int) and least + (name == "greater") > 0
                has_rows |= node.arguments[0] == output and (is_positive or not is_count)
            case Operation("not", (Operation("is_null", (Column() as column,)),)):
                has_rows |= column == output and not aggregate.function.startswith("count")
    if has_rows and aggregate.condition:
        yield aggregate.condition
    if is_true and argument and aggregate.function in ("min", "max", "first"):
        yield argument


def _unite_requirements(alternatives: Sequence[_Requirements]) -> _Requirements:
    result, *others = alternatives
    for other in others:
        result = [unite_tests([x, y]) for x in result for y in other][:_MAX_REQUIREMENT_COUNT]
    return result


class _DemandFinder:
    def __init__(self, schema: Schema, buckets: Buckets) -> None:
        self._tables, self._buckets = schema.list_tables(), buckets
        self._readers: dict[Scan, ConditionReader] = {}

    def list_tests(self, scan: Scan, conditions: Sequence[Expression]) -> Tests:
        if scan not in self._readers:
            table = self._tables[scan.table_index]
            self._readers[scan] = ConditionReader(scan, table, self._buckets)
        return self._readers[scan].list_tests(conditions)

    def list_requirements(self, node: Relation, conditions: Sequence[Expression]) -> _Requirements:
        """Return what a patient has if a row of node has all of conditions.

        Each column's name is defined once, so a scan ignores the conditions on other columns.
        """
        match node:
            case Scan():
                return [self.list_tests(node, conditions)]
            case Values():
                return []
            case Filter():
                conditions = [*conditions, *split_connective("and", node.condition)]
                return self.list_requirements(node.input, conditions)
            case Project() | Window():
                return self.list_requirements(node.input, conditions)
            case Group():
                options = [list(_list_required_conditions(x, conditions)) for x in node.aggregates]
                # With several options at each of nested groups, the time would be exponential.
                is_nested = any(isinstance(x, Group) for x in walk_relation(node.input))
                options = [x for x in options if x][: 1 if is_nested else _MAX_REQUIREMENT_COUNT]
                return [x for y in options or [[]] for x in self.list_requirements(node.input, y)]
            case UnionAll():
                return _unite_requirements([self.list_requirements(x, ()) for x in node.inputs])
        if node.kind not in ("inner", "semi"):
            return self.list_requirements(node.left, conditions)
        conditions = [*conditions, *split_connective("and", node.condition)]
        return [x for item in get_inputs(node) for x in self.list_requirements(item, conditions)]


def find_row_filter(plan: Plan, schema: Schema, buckets: Buckets) -> RowFilter:
    """Return a filter that keeps all rows that affect a run with parameters in buckets."""
    finder, roots = _DemandFinder(schema, buckets), list_roots(plan, schema)
    scans = (pair for group in roots for root in group for pair in list_filtered_scans(root))
    tests = unite_tests(finder.list_tests(scan, conditions) for scan, conditions in scans)
    requirements = _unite_requirements(
        [[x for root in group for x in finder.list_requirements(root, ())] for group in roots]
    )
    # Every patient with a kept row meets the other requirements.
    required = (
        alternatives
        for alternatives in dict.fromkeys(requirements)
        if not all(any(implies_test(test, x) for x in alternatives) for test in tests)
    )
    return RowFilter(tests, tuple(required)[:_MAX_REQUIREMENT_COUNT])
