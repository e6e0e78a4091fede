"""Turns a condition on a scan into tests that pass every row for which it can hold."""

import functools
from collections.abc import Mapping, Sequence
from typing import Any, NamedTuple

from riverbend.engine.compiled.filters.row_tests import (
    MIN_INTEGER,
    Tests,
    create_set,
    create_test,
    get_prefix_end,
    get_successor,
    has_value,
    intersect_sets,
    intersect_tests,
    unite_tests,
)
from riverbend.engine.compiled.scalars.text_tests import (
    MIRRORED_COMPARISONS,
    match_text_test,
    split_pattern,
)
from riverbend.engine.compiled.scalars.uniforms import find_leaves
from riverbend.model import schema
from riverbend.model.expressions import (
    COMPARISON_OPERATORS,
    Column,
    Constant,
    Expression,
    Operation,
    Parameter,
    encode_value,
)
from riverbend.model.relations import Scan
from riverbend.query.builders import substitute_expressions
from riverbend.query.render.evaluation import evaluate_expression
from riverbend.storage.tiles.filtered_layouts import RowTest, ValueSet

# An expression of one column with at most this many declared values is evaluated for each.
_MAX_TABULATED_COUNT = 1 << 13
_NEGATIONS = {"equal": "not_equal", "less": "greater_equal", "greater": "less_equal"}
_NEGATIONS |= {value: key for key, value in _NEGATIONS.items()}


class Bucket(NamedTuple):
    """Some of a parameter's values in ascending order, or else the two ends of a range of them."""

    values: tuple[Any, ...]
    is_range: bool = False


# By the name of each parameter.
Buckets = Mapping[str, Bucket]
# Each includes both of its ends.
_Ranges = list[tuple[Any, Any]]


@functools.lru_cache(256)
def _tabulate(node: Expression, leaf: Column | Parameter, values: Sequence[Any]) -> list[Any]:
    """Return node for each of values of leaf, which is all that it reads."""
    column = Column("value", leaf.type)
    expression = substitute_expressions(node, {leaf: column})
    return evaluate_expression(expression, {column.name: values}, {})


def _bound_operand(node: Expression, buckets: Buckets) -> _Ranges | None:
    """Return ranges with all values but NULL of node, which reads no column. None is unknown."""
    if isinstance(node, Constant):
        return [] if node.value is None else [(node.value, node.value)]
    if isinstance(node, Parameter):
        items, is_range = Bucket(node.codes) if node.codes else buckets[node.name]
        values = [encode_value(item, node.type) for item in items]
        return [(values[0], values[1])] if is_range else [(item, item) for item in values]
    leaves = find_leaves(node).parameters
    if len(leaves) == 1 and node.type.kind == "text":
        if leaves[0].is_list or (bucket := buckets[leaves[0].name]).is_range:
            return None
        arguments = tuple(encode_value(item, leaves[0].type) for item in bucket.values)
        return [(x, x) for x in _tabulate(node, leaves[0], arguments) if x is not None]
    if not isinstance(node, Operation) or node.type.kind not in ("integer", "decimal", "date"):
        return None
    if node.operator not in ("add", "subtract", "multiply", "add_months", "cast"):
        return None
    if not all(parts := [_bound_operand(item, buckets) or [] for item in node.arguments]):
        return None
    ends = [(min(x for x, _ in part), max(x for _, x in part)) for part in parts]
    if node.operator == "cast":
        source = node.arguments[0].type
        if source.kind == "double" or source.scale > node.type.scale:
            return None
        ends.append((10 ** (node.type.scale - source.scale),) * 2)
    (low, high), others = ends
    if node.operator in ("multiply", "cast"):
        products = [left * right for left in (low, high) for right in others]
        return [(min(products), max(products))]
    if node.operator == "add_months":
        days = [count * length for count in others for length in (28, 31)]
        return [(low + min(days) - 3, high + max(days) + 3)]
    offsets = [-item if node.operator == "subtract" else item for item in others]
    return [(low + min(offsets), high + max(offsets))]


def _find_intervals(name: str, ranges: _Ranges, least: Any, prefix_length: int | None) -> ValueSet:
    """Return the values that, cut to prefix_length, can pass the test name with one of ranges."""
    intervals: list[tuple[Any, Any]] = []

    def find_end(value: Any) -> Any:
        is_cut = prefix_length and len(value) >= prefix_length
        return get_prefix_end(value[:prefix_length]) if is_cut else get_successor(value)

    for low, high in ranges:
        if name in ("like", "starts_with"):
            prefix, wildcards = split_pattern(low) if name == "like" else (low, "%")
            intervals.append((prefix, get_prefix_end(prefix) if wildcards else find_end(prefix)))
        elif name in ("equal", "in"):
            intervals.append((low, find_end(high)))
        elif name.startswith("less"):
            is_strict = name == "less" and not prefix_length
            intervals.append((least, high if is_strict else find_end(high)))
        elif name.startswith("greater"):
            intervals.append((get_successor(low) if name == "greater" else low, None))
        elif low == high and not prefix_length:
            intervals += (least, low), (get_successor(low), None)
        else:
            intervals.append((least, None))
    return create_set(intervals)


class ConditionReader:
    """Reads the conditions on one scan of table, for the parameters in buckets."""

    def __init__(self, scan: Scan, table: schema.Schema, buckets: Buckets) -> None:
        self._table, self._buckets = table, buckets
        self._columns = dict(zip(scan.columns, map(table.get_column, scan.sources), strict=True))
        self._all_rows: Tests = (RowTest(table.table),)
        # Nodes can be shared, so a tree can be far larger than its distinct nodes.
        self._results: dict[tuple[Expression, bool], Tests] = {}

    def list_tests(self, conditions: Sequence[Expression], expected: bool = True) -> Tests:
        """Return tests that a row passes if all conditions can have the value expected."""
        tests = (self._read_condition(item, expected) for item in conditions)
        return functools.reduce(intersect_tests, tests, self._all_rows)

    def _read_condition(self, node: Expression, expected: bool) -> Tests:
        if (node, expected) not in self._results:
            self._results[node, expected] = self._describe_condition(node, expected)
        return self._results[node, expected]

    def _describe_condition(self, node: Expression, expected: bool) -> Tests:
        if isinstance(node, Operation) and node.operator == "not":
            return self._read_condition(node.arguments[0], not expected)
        if isinstance(node, Operation) and node.operator in ("and", "or"):
            if (node.operator == "and") == expected:
                return self.list_tests(node.arguments, expected)
            return unite_tests(self._read_condition(item, expected) for item in node.arguments)
        leaves = find_leaves(node).columns
        column = self._columns.get(leaves[0]) if len(leaves) == 1 else None
        if not column or column.type == "identifier":
            return self._all_rows
        values = self._find_values(node, expected, leaves[0])
        if values is None:
            return self._all_rows
        # This keeps every bound within 64 bits, and lets more plans share a layout.
        bounds = ("",) if column.type == "text" else (column.minimum, column.maximum + 1)
        values = intersect_sets(values, ValueSet(bounds, column.nullable))
        return create_test(self._table.table, {column.name: values})

    def _find_values(self, node: Expression, expected: bool, leaf: Column) -> ValueSet | None:
        """Return the values of leaf, the only column of node, or None if they are unknown."""
        least = "" if leaf.type.kind == "text" else MIN_INTEGER
        name, subject, prefix_length = "", node, None
        operands: Sequence[Expression] = ()
        if test := match_text_test(node):
            subject, prefix_length, name, operands = test
        elif isinstance(node, Operation) and node.operator in (*COMPARISON_OPERATORS, "in"):
            name, (subject, *operands) = node.operator, node.arguments
            if name != "in" and not find_leaves(subject).columns:
                name, subject, operands = MIRRORED_COMPARISONS.get(name, name), *operands, [subject]
        elif node == Operation("is_null", (leaf,), node.type):
            return ValueSet(has_null=True) if expected else ValueSet((least,))
        name = name if expected else _NEGATIONS.get(name, "")
        has_uniform_operands = not any(find_leaves(item).columns for item in operands)
        passing = None
        if name and has_uniform_operands and subject.type.kind not in ("double", "boolean"):
            parts = [_bound_operand(item, self._buckets) for item in operands]
            ranges = [item for part in parts for item in part or ()]
            is_text = subject.type.kind == "text"
            if None not in parts and not (is_text and any(x != y for x, y in ranges)):
                passing = _find_intervals(
                    name, ranges, "" if is_text else MIN_INTEGER, prefix_length
                )
        if subject == leaf and passing:
            return passing
        if not find_leaves(node).parameters:
            return self._select_declared_values(node, ValueSet((expected, expected + 1)), leaf)
        if passing and not find_leaves(subject).parameters:
            return self._select_declared_values(subject, passing, leaf)
        return None

    def _select_declared_values(
        self, node: Expression, results: ValueSet, leaf: Column
    ) -> ValueSet | None:
        """Return the values of leaf for which node is in results, if leaf has only a few."""
        column = self._columns[leaf]
        if column.type == "text":
            if not column.values:
                return None
        elif column.maximum - column.minimum >= _MAX_TABULATED_COUNT:
            return None
        values = column.values or range(column.minimum, column.maximum + 1)
        *flags, has_null = (
            item is not None and has_value(results, item)
            for item in _tabulate(node, leaf, (*values, None))
        )
        selected = (value for value, flag in zip(values, flags, strict=True) if flag)
        return create_set(((value, get_successor(value)) for value in selected), has_null)
