"""Aggregate functions: their binding, and their values over spans of rows."""

from collections.abc import Sequence
from dataclasses import dataclass, field

import numpy as np

from riverbend.engine import _kernels as kernels
from riverbend.engine._kernels import Vector
from riverbend.engine.operators.base import Operator
from riverbend.engine.operators.ordering import (
    OrderTerm,
    create_sort_keys,
    reduce_spans,
    select_distinct,
    select_least,
)
from riverbend.engine.operators.quantiles import Quantile
from riverbend.engine.operators.rows import Rows, filter_rows, select_rows
from riverbend.engine.scalars.arithmetic import (
    add_constant,
    combine_terms,
    join_halves,
    split_halves,
)
from riverbend.engine.scalars.arrays import Array
from riverbend.engine.scalars.binder import Binder
from riverbend.engine.scalars.encodings import (
    ANY_DOUBLE,
    ANY_INTEGER,
    BIT,
    Encoding,
    get_integer_encoding,
)
from riverbend.engine.scalars.operands import (
    Operand,
    Predicate,
    Tokens,
    create_column,
    get_validity,
    list_conjuncts,
    match_all,
    merge_tokens,
    negate_predicate,
    to_predicate,
)
from riverbend.engine.scalars.tables import (
    Table,
    Term,
    create_boolean,
    match_table,
    to_operand,
    to_table,
)
from riverbend.engine.vectors import (
    SCAN_MAX,
    SCAN_MIN,
    SCAN_SUM,
    convert_vector,
)
from riverbend.model.expressions import Operation
from riverbend.model.relations import Aggregate, SortKey, WindowFunction

SCAN_OPERATORS = {"count": SCAN_SUM, "sum": SCAN_SUM, "min": SCAN_MIN, "max": SCAN_MAX}
# The functions whose result so far and next value give their next result.
RUNNING_FUNCTIONS = frozenset({"exists", *SCAN_OPERATORS})


@dataclass(eq=False)
class Reduction:
    """A bound aggregate. Its function is as in the plan, or `exists`, whose result is a bitmap."""

    function: str
    conjuncts: tuple[Predicate, ...]
    encoding: Encoding
    argument: Operand | None = None
    # Whether the argument's codes never decrease over a span.
    is_sorted: bool = False
    sort_keys: Sequence[Operand] = field(default_factory=list)
    quantile: Quantile | None = None

    @property
    def empty_code(self) -> int:
        """The code of the result over no rows."""
        return self.encoding.count if self.encoding.nullable else 0

    @property
    def is_first_row(self) -> bool:
        """Whether it is the argument in a group's first row."""
        return self.function == "first" and not (self.conjuncts or self.sort_keys)

    @property
    def tokens(self) -> Tokens:
        """The columns that it reads."""
        arguments = [self.argument] if self.argument else []
        return merge_tokens([*self.conjuncts, *self.sort_keys, *arguments])

    def expand_result(self, values: Vector, groups: Vector) -> Vector:
        """Return the results of all groups, from those of the groups that have rows."""
        if self.function != "exists":
            values = convert_vector(values, self.encoding.bit_width)
        return kernels.expand_vector(values, groups, self.empty_code)


EXISTS = Reduction("exists", (), BIT)


def bind_order(binder: Binder, order_by: Sequence[SortKey]) -> list[OrderTerm]:
    """Return the bound terms of an ORDER BY."""
    return [
        OrderTerm(binder.bind_operand(key.expression), key.descending, key.nulls_first)
        for key in order_by
    ]


class ReductionBinder:
    """Binds the aggregates over the rows of `source`. Each becomes one or more columns."""

    def __init__(self, binder: Binder, source: Operator, may_be_empty: bool) -> None:
        self.reductions: dict[Operand, Reduction] = {}
        self._binder = binder
        self._source = source
        self._may_be_empty = may_be_empty
        self._presence: dict[tuple[Predicate, ...], Predicate] = {}

    @property
    def tokens(self) -> Tokens:
        """The tokens of the columns."""
        return merge_tokens(self.reductions)

    def bind_aggregate(self, aggregate: Aggregate | WindowFunction) -> Term:
        """Return the result of an aggregate."""
        function = aggregate.function
        conjuncts = [self._binder.bind_condition(aggregate.condition)]
        if aggregate.argument is None:
            return self._bind_count("count", conjuncts)
        expression, scale = aggregate.argument, 0
        if (
            function == "quantile_cont"
            and isinstance(expression, Operation)
            and expression.operator == "cast"
            and expression.arguments[0].type.kind in ("integer", "decimal")
        ):
            # Integers sort faster, so the cast to a double is applied afterwards.
            expression = expression.arguments[0]
            scale = expression.type.scale
        term = self._binder.bind_term(expression)
        argument = to_operand(term)
        if function in ("first", "last"):
            order_by = aggregate.order_by if isinstance(aggregate, Aggregate) else ()
            sort_keys = create_sort_keys(bind_order(self._binder, order_by), self._source)
            return self.bind_value(function, argument, conjuncts, sort_keys)
        if function == "count_distinct":
            argument = argument.equality_form or argument
        conjuncts = list_conjuncts([*conjuncts, *get_validity(argument)])
        argument = argument.when_valid or argument
        if function == "count_distinct":
            return self._bind_count(function, conjuncts, argument)
        if result := self._bind_flag(function, term, conjuncts):
            return result
        if function == "sum" and not _get_sum_encoding(
            argument.encoding, self._source.max_row_count
        ):
            # The sums of the halves cannot overflow, so each group's total is checked on its own.
            return join_halves(
                *(self.bind_value(function, half, conjuncts) for half in split_halves(argument))
            )
        column = self.bind_value(function, argument, conjuncts)
        if isinstance(aggregate, Aggregate) and function.startswith("quantile"):
            self.reductions[column].quantile = Quantile(
                argument, aggregate.fraction, function == "quantile_cont", scale
            )
        return column

    def bind_value(
        self,
        function: str,
        argument: Operand,
        predicates: Sequence[Predicate] = (),
        sort_keys: Sequence[Operand] = (),
    ) -> Operand:
        """Return the column of an aggregate that is NULL over no rows."""
        conjuncts = tuple(list_conjuncts(predicates))
        keeps_nulls = function in ("first", "last") and argument.encoding.nullable
        encoding = argument.encoding
        if function == "sum":
            sum_encoding = _get_sum_encoding(encoding, self._source.max_row_count)
            assert sum_encoding is not None
            encoding = sum_encoding
        elif function == "quantile_cont":
            encoding = ANY_DOUBLE
        is_optional = bool(conjuncts) or self._may_be_empty
        encoding = encoding.with_nullable(is_optional or keeps_nulls)
        column = self._add_column(
            Reduction(
                function, conjuncts, encoding, argument, self._source.is_sorted(argument), sort_keys
            )
        )
        if is_optional and not keeps_nulls:
            column.validity = [self._bind_presence(conjuncts)]
        return column

    def _add_column(self, reduction: Reduction) -> Operand:
        column = create_column(reduction.encoding, is_bitmap=reduction.function == "exists")
        self.reductions[column] = reduction
        return column

    def _bind_presence(self, conjuncts: tuple[Predicate, ...]) -> Predicate:
        if conjuncts not in self._presence:
            self._presence[conjuncts] = to_predicate(
                self._add_column(Reduction("exists", conjuncts, BIT))
            )
        return self._presence[conjuncts]

    def _bind_count(
        self, function: str, predicates: Sequence[Predicate], argument: Operand | None = None
    ) -> Operand:
        conjuncts = tuple(list_conjuncts(predicates))
        maximum = self._source.max_row_count
        if argument and not argument.encoding.is_private:
            maximum = max(min(maximum, argument.encoding.count), 1)
        encoding = get_integer_encoding(0, maximum, False)
        is_sorted = argument is not None and self._source.is_sorted(argument)
        column = self._add_column(Reduction(function, conjuncts, encoding, argument, is_sorted))
        if conjuncts or self._may_be_empty:
            presence = self._bind_presence(conjuncts)
            column.least_value_tests = presence, negate_predicate(presence)
            if encoding.is_small:
                column.coarse_forms = [(lambda: presence, np.arange(encoding.count).clip(0, 1))]
        return column

    def _bind_flag(self, function: str, term: Term, conjuncts: list[Predicate]) -> Term | None:
        """Bind an aggregate of an argument with two values as a test or a count of one of them."""
        table = to_table(term)
        if (
            table is None
            or (table.is_private and table.array.values.dtype != np.bool_)
            or function not in ("min", "max", "sum")
            or table.array.values.dtype.kind not in "bi"
        ):
            return None
        if table.is_private:
            return self._bind_flag(function, to_operand(table), conjuncts)
        values, nulls = table.array.values, table.array.nulls
        present = values[~np.broadcast_to(nulls, values.shape)]
        if not len(present):
            return None
        low, high = int(present.min()), int(present.max())
        is_optional = bool(conjuncts) or self._may_be_empty
        if low == high or ((present != low) & (present != high)).any():
            return None
        if function == "sum" and (low or high > (1 if is_optional else 2**31)):
            return None
        other, decisive = (high, low) if function == "min" else (low, high)
        tests = (
            *list_conjuncts([*conjuncts, match_table(table.source, (values == decisive) & ~nulls)]),
        )
        if function == "sum":
            count = self._bind_count("count", tests)
            if is_optional:
                return _create_optional_count(count, self._bind_presence(tuple(conjuncts)))
            return count if high == 1 else combine_terms([(count, high)])
        is_decided, results = self._bind_presence(tests), Array(np.array([other, decisive]))
        if not is_optional:
            return Table(is_decided, results)
        # The source's code is 0 for the other value, 1 for the decisive one, and 2 for no rows.
        has_row = self._bind_presence(tuple(conjuncts))
        state = create_boolean(
            lambda value: (
                is_decided if value else match_all([has_row, negate_predicate(is_decided)])
            ),
            True,
        )
        return Table(state, Array(np.array([other, decisive, 0]), np.array([False, False, True])))


def _create_optional_count(count: Operand, has_row: Predicate) -> Operand:
    """Return count where has_row holds, and NULL elsewhere."""
    encoding = count.encoding.with_nullable(True)
    operand = Operand(
        encoding,
        merge_tokens([count, has_row]),
        lambda rows: kernels.blend_values(
            encoding.bit_width, rows.get_vector(has_row), rows.get_vector(count), encoding.count
        ),
    )
    operand.validity, operand.when_valid = [has_row], count
    return operand


def _get_sum_encoding(argument: Encoding, max_row_count: int) -> Encoding | None:
    minimum = min(argument.base, argument.base * max_row_count)
    maximum = max(argument.maximum, argument.maximum * max_row_count)
    if minimum < ANY_INTEGER.base or maximum > ANY_INTEGER.maximum:
        return None
    return get_integer_encoding(minimum, maximum, False)


def read_addends(reduction: Reduction, rows: Rows) -> Vector:
    """Return the arguments of a sum, in a vector that is to be extended to its result's width."""
    assert reduction.argument is not None
    codes, encoding = rows.get_vector(reduction.argument), reduction.argument.encoding
    if not encoding.base:
        return codes
    return add_constant(codes, encoding.base, reduction.encoding.bit_width)


def reduce_rows(reduction: Reduction, rows: Rows) -> Vector:
    """Return the result for each span of rows, all of which satisfy the reduction's conjuncts."""
    function, argument = reduction.function, reduction.argument
    if argument is None:
        return rows.span_lengths
    if function == "count_distinct":
        return select_distinct(rows, [argument], reduction.is_sorted).span_lengths
    if function == "first" or (function == "min" and reduction.is_sorted):
        return select_least(rows, reduction.sort_keys).get_vector(argument)
    if function == "last" or (function == "max" and reduction.is_sorted):
        return select_rows(rows, rows.ends).get_vector(argument)
    if function == "sum":
        addends = read_addends(reduction, rows)
        totals = reduce_spans(SCAN_SUM, addends, rows, reduction.encoding.bit_width)
        return add_constant(totals, -reduction.encoding.base, totals.bit_width)
    if function in ("min", "max"):
        return reduce_spans(SCAN_OPERATORS[function], rows.get_vector(argument), rows)
    assert reduction.quantile is not None
    return reduction.quantile.compute_result(rows)


def reduce_by_number(reduction: Reduction, rows: Rows, numbers: Vector, group_count: int) -> Vector:
    """Return the result for each group. rows satisfy the conjuncts, and are in groups `numbers`."""
    function, encoding = reduction.function, reduction.encoding
    if function == "exists":
        return kernels.set_bits(numbers, 0, group_count)
    values: Vector | int = 1
    if reduction.argument:
        is_sum = function == "sum"
        values = read_addends(reduction, rows) if is_sum else rows.get_vector(reduction.argument)
    width = encoding.bit_width
    result = kernels.reduce_by_index(SCAN_OPERATORS[function], width, values, numbers, group_count)
    if function == "sum":
        result = add_constant(result, -encoding.base, width)
    if not (encoding.nullable and reduction.conjuncts):
        return result
    has_row = kernels.set_bits(numbers, 0, group_count)
    return kernels.blend_values(width, has_row, result, reduction.empty_code)


class Reducer:
    """Computes reductions for each group of `members`, filtering once per distinct condition."""

    def __init__(self, members: Rows) -> None:
        self._members = members
        self._subsets: dict[tuple[Predicate, ...], Rows] = {}

    def compute_result(self, reduction: Reduction) -> Vector:
        """Return the result for each bit of the members' groups."""
        if reduction.conjuncts not in self._subsets:
            self._subsets[reduction.conjuncts] = filter_rows(self._members, reduction.conjuncts)
        return reduce_groups(reduction, self._subsets[reduction.conjuncts])


def reduce_groups(reduction: Reduction, rows: Rows) -> Vector:
    """Return the result for each bit of the groups of rows, which satisfy its conjuncts."""
    if reduction.function == "exists":
        return rows.groups
    return reduction.expand_result(reduce_rows(reduction, rows), rows.groups)
