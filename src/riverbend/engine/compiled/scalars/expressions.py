"""Evaluates the plan's expressions on one row of each lane."""

import functools
from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass, replace
from typing import Any

from riverbend.engine.compiled.ir.derived import Derived
from riverbend.engine.compiled.ir.function import (
    Anchor,
    UnsupportedPlanError,
    get_function,
    memoize,
)
from riverbend.engine.compiled.ir.masks import TRUE, Mask, intersect_masks, unite_masks
from riverbend.engine.compiled.ir.packing import to_integer
from riverbend.engine.compiled.ir.values import (
    Value,
    compute_maximum,
    compute_minimum,
    restrict_range,
    select_value,
    to_boolean,
    to_value,
)
from riverbend.engine.compiled.scalars import dates, doubles
from riverbend.engine.compiled.scalars.keys import encode_numbers, find_value
from riverbend.engine.compiled.scalars.lookups import Ranges, test_ranges
from riverbend.engine.compiled.scalars.tabulation import tabulate_expression
from riverbend.engine.compiled.scalars.text_tests import (
    count_distinct_items,
    has_ranges,
    lower_text_test,
    match_prefix,
    match_text_test,
)
from riverbend.engine.compiled.scalars.texts import cut_text, unify_texts
from riverbend.engine.compiled.scalars.uniforms import (
    count_max_items,
    derive_uniforms,
    find_leaves,
    lower_uniform,
)
from riverbend.model.expressions import (
    MAX_DATE,
    MIN_DATE,
    Call,
    Column,
    Constant,
    Expression,
    Operation,
)
from riverbend.query.builders import replace_arguments

ColumnReader = Callable[[], Value]
# An expression with doubles is tabulated over an integer with fewer values than this.
_MAX_TABULATED_RANGE, _MAX_PERMUTED_RANGE = 1024, 512
COMPARISONS: dict[str, Callable[[Value, Value], Mask]] = {
    "equal": Value.equals,
    "not_equal": lambda left, right: ~left.equals(right),
    "less": Value.__lt__,
    "less_equal": Value.__le__,
    "greater": Value.__gt__,
    "greater_equal": Value.__ge__,
}
_FUNCTIONS: dict[str, Callable[..., Value]] = {
    "add": Value.__add__,
    "subtract": Value.__sub__,
    "multiply": Value.__mul__,
    "divide": Value.__truediv__,
    "integer_divide": Value.__floordiv__,
    "modulo": Value.__mod__,
    "not": lambda value: to_boolean(~Mask(value.operand), value.valid),
    "is_null": lambda value: to_boolean(~value.valid),
    "sqrt": doubles.compute_square_root,
    "round_product": doubles.round_product,
    "add_months": dates.add_months,
    "make_date": dates.make_date,
    "last_day": dates.find_last_day,
    **{name: functools.partial(doubles.round_double, name) for name in ("floor", "ceil", "round")},
    **{name: functools.partial(dates.extract_date_part, name) for name in ("year", "month", "day")},
}
# The functions whose first argument names a part of a date, and the parts that need no table.
_PART_FUNCTIONS: dict[str, tuple[Callable[..., Value], Sequence[str]]] = {
    "date_part": (dates.extract_date_part, dates.DATE_PARTS),
    "date_trunc": (dates.truncate_date, dates.TRUNCATED_PARTS),
    "date_sub": (dates.subtract_dates, (*dates.MONTH_COUNTS, *dates.DAY_COUNTS)),
}


@dataclass(frozen=True, eq=False)
class Row:
    """The lanes of mask have a row. A column's code is emitted where it is first read.

    `columns` may also hold other expressions, which are then not computed again.
    """

    mask: Mask
    columns: Mapping[Expression, ColumnReader]

    def add_readers(self, readers: Mapping[Expression, ColumnReader]) -> "Row":
        """Return the row with more columns, which replace equal ones."""
        return Row(self.mask, {**self.columns, **readers})

    def add_values(self, values: Mapping[Expression, Value]) -> "Row":
        """Return the row with more columns, whose code has been emitted."""
        return self.add_readers({node: _hold_value(value) for node, value in values.items()})

    def select_lanes(self, mask: Mask) -> "Row":
        """Return the row in only those of its lanes that are in mask."""
        return Row(self.mask & mask, self.columns)


@dataclass(frozen=True, eq=False)
class InvariantReader:
    """A column that does not change after anchor. It is only read in lanes of mask."""

    compute: ColumnReader
    anchor: Anchor
    mask: Mask

    def __call__(self) -> Value:
        return self.anchor.emit_here(self, self.compute)


def create_reader(node: Expression, row: Row) -> ColumnReader:
    """Return the reader of node. If all its columns are invariant, it is computed outside loops."""
    readers = {column: row.columns.get(column) for column in find_leaves(node).columns}
    invariants = [item for item in readers.values() if isinstance(item, InvariantReader)]
    if isinstance(node, Column) or node in row.columns:
        return row.columns[node]
    if not invariants or len(invariants) < len(readers):
        return functools.partial(memoize, (row, node), lambda: _lower_expression(node, row))
    last = max(invariants, key=lambda reader: reader.anchor.number)
    source = Row(last.mask, dict(zip(readers, invariants, strict=True)))
    key, compute = (node, *invariants), functools.partial(_lower_expression, node, source)
    return InvariantReader(functools.partial(memoize, key, compute), last.anchor, last.mask)


def _hold_value(value: Value) -> ColumnReader:
    return lambda: value


def evaluate(node: Expression, row: Row) -> Value:
    """Return the value of node in the lanes of row."""
    reader = create_reader(node, row)
    return memoize(reader, reader) if node in row.columns else reader()


def test_condition(node: Expression | None, row: Row) -> Mask:
    """Return the lanes in which node is absent or TRUE. It may include lanes without a row."""
    return TRUE if node is None else evaluate(node, row).is_true


def _tabulate_key(node: Expression, row: Row) -> Value | None:
    """Return node as a lookup in a short table, which replaces its arithmetic and the search."""
    columns, parameters = find_leaves(node)
    if len(columns) != 1 or parameters or node.type.kind not in ("integer", "date"):
        return None
    source = evaluate(columns[0], row)
    match node:
        case Call("date_trunc", (Constant(part), Column())):
            is_short = part in dates.MONTH_COUNTS and source.valid == TRUE
        case _:
            is_short = not source.dictionary and source.high - source.low < _MAX_PERMUTED_RANGE
            is_short &= get_function().instruction_set == "avx512"
    return tabulate_expression(node, {columns[0]: source}) if is_short else None


def find_expression(
    node: Expression, row: Row, items: Derived[Sequence[Any]], max_count: int
) -> Value:
    """Return the index of the value of node among up to max_count distinct items, or else NULL."""
    text, length = (node, None) if node in row.columns else match_prefix(node)
    if text not in row.columns and (value := _tabulate_key(text, row)):
        return find_value(value, items, max_count)
    return find_value(evaluate(text, row), items, max_count, length)


def _has_instructions(node: Operation | Call) -> bool:
    if isinstance(node, Operation):
        return node.operator != "like"
    if node.function in _PART_FUNCTIONS:
        part = node.arguments[0]
        return isinstance(part, Constant) and part.value in _PART_FUNCTIONS[node.function][1]
    return node.function in _FUNCTIONS or node.function in doubles.LIBRARY_FUNCTIONS


@functools.lru_cache(4096)
def _needs_table(node: Expression) -> bool:
    if not isinstance(node, Operation | Call) or not find_leaves(node).columns:
        return False
    if test := match_text_test(node):
        return _needs_table(test.text)
    if (prefix := match_prefix(node))[1]:
        return _needs_table(prefix[0])
    return not _has_instructions(node) or any(map(_needs_table, node.arguments))


@functools.lru_cache(4096)
def _has_doubles(node: Expression) -> bool:
    is_nested = isinstance(node, Operation | Call) and any(map(_has_doubles, node.arguments))
    return is_nested or node.type.kind == "double"


def _tabulate_whole(node: Operation | Call, row: Row) -> Value | None:
    """Use one table for a costly function of one column, if no run has to compute it again."""
    columns, parameters = find_leaves(node)
    if len(columns) != 1 or parameters:
        return None
    if not (_needs_table(node) or (node.type.kind != "double" and _has_doubles(node))):
        return None
    source = evaluate(columns[0], row)
    if source.dictionary and source.dictionary.texts.is_private:
        # The numbers of such a table would have the range of their type.
        is_tabulated = _needs_table(node) and node.type.kind in ("boolean", "text")
    else:
        is_tabulated = _needs_table(node) or source.high - source.low < _MAX_TABULATED_RANGE
    return tabulate_expression(node, {columns[0]: source}) if is_tabulated else None


def _tabulate_call(node: Operation | Call, row: Row) -> Value:
    """Use a table over the arguments of node, or else over its columns."""
    variables = dict.fromkeys(item for item in node.arguments if find_leaves(item).columns)
    columns = {item: Column(f"argument {i}", item.type) for i, item in enumerate(variables)}
    call = replace_arguments(node, (columns.get(item, item) for item in node.arguments))
    value = tabulate_expression(call, {columns[item]: evaluate(item, row) for item in variables})
    sources = find_leaves(node).columns
    if value := value or tabulate_expression(node, {item: evaluate(item, row) for item in sources}):
        return value
    raise UnsupportedPlanError("a function has too many possible inputs for a lookup table")


def _lower_expression(node: Expression, row: Row) -> Value:
    if not isinstance(node, Operation | Call):
        return lower_uniform(node)
    name = node.operator if isinstance(node, Operation) else node.function
    if not find_leaves(node).columns and (
        not _has_instructions(node)
        or name in doubles.LIBRARY_FUNCTIONS
        or "text" in (node.type.kind, node.arguments[-1].type.kind)
    ):
        return lower_uniform(node)
    if value := _tabulate_whole(node, row):
        return value
    if (test := match_text_test(node)) and has_ranges(test):
        return lower_text_test(test, evaluate(test.text, row))
    text, length = match_prefix(node)
    if length:
        return cut_text(evaluate(text, row), length)
    if not _has_instructions(node):
        return _tabulate_call(node, row)
    if name == "in":
        return _test_membership(evaluate(node.arguments[0], row), node.arguments[1:])
    if name in _PART_FUNCTIONS:
        part, *arguments = node.arguments
        assert isinstance(part, Constant)
        return _PART_FUNCTIONS[name][0](part.value, *(evaluate(item, row) for item in arguments))
    values = unify_texts([evaluate(item, row) for item in node.arguments])
    if name in doubles.LIBRARY_FUNCTIONS:
        return doubles.call_library(name, values, row.mask)
    if name == "cast":
        value = doubles.cast_value(values[0], node.arguments[0].type, node.type)
    else:
        value = _apply_operator(name, values)
    if node.type.kind == "date":
        value = restrict_range(value, MIN_DATE, MAX_DATE)
    return replace(value, is_uniform=all(item.is_uniform for item in values))


def _apply_operator(name: str, values: list[Value]) -> Value:
    if name in _FUNCTIONS:
        return _FUNCTIONS[name](*values)
    if name in COMPARISONS:
        return to_boolean(COMPARISONS[name](*values), values[0].valid & values[1].valid)
    if name in ("and", "or"):
        combine_true, combine_false = (intersect_masks, unite_masks)[:: 1 if name == "and" else -1]
        is_true = combine_true(value.is_true for value in values)
        if all(value.valid == TRUE for value in values):
            return to_boolean(is_true)
        return to_boolean(is_true, is_true | combine_false(value.is_false for value in values))
    if name == "case":
        result = values[-1]
        for condition, value in zip(values[-3::-2], values[-2::-2], strict=True):
            result = select_value(condition.is_true, value, result)
        return result
    if name == "abs":
        (value,) = values
        zero = to_value(type(value.low)(0))
        return replace(
            compute_maximum(value, zero - value), low=max(value.low, -value.high, zero.low)
        )
    return functools.reduce(functools.partial(skip_nulls, name), values)


def coalesce_values(first: Value, second: Value) -> Value:
    """Return first, or second where first is NULL."""
    result = select_value(first.valid, first.with_validity(TRUE), second)
    return result.with_validity(first.valid | second.valid)


def skip_nulls(name: str, left: Value, right: Value) -> Value:
    """Apply coalesce, least or greatest."""
    if name == "coalesce":
        return coalesce_values(left, right)
    compute = compute_minimum if name == "least" else compute_maximum
    result = compute(coalesce_values(left, right), coalesce_values(right, left))
    return result.with_validity(left.valid | right.valid)


def _list_unit_ranges(numbers: Sequence[Any]) -> Ranges:
    return [(number, number + 1) for number in numbers]


def _test_membership(value: Value, options: Sequence[Expression]) -> Value:
    items = derive_uniforms(options)
    ranges = Derived(_list_unit_ranges, Derived(encode_numbers, items, value.element == "double"))
    counts = Derived(count_distinct_items, items), sum(map(count_max_items, options))
    return to_boolean(test_ranges(to_integer(value), ranges, *counts), value.valid)
