"""Binds expressions for one run: as a lookup table if possible, else to kernels, else row by row.

The choice follows from the plan, the schema and the parameters, and every expression has a form.
"""

import math
from collections.abc import Callable, Iterable, Mapping, Sequence
from functools import partial, reduce
from typing import Any, TypeVar

import numpy as np

from riverbend.engine.scalars import arithmetic
from riverbend.engine.scalars.arrays import Array, create_array
from riverbend.engine.scalars.choices import (
    choose_term,
    coalesce_terms,
    unify_terms,
)
from riverbend.engine.scalars.doubles import bind_doubles
from riverbend.engine.scalars.encodings import (
    ANY_INTEGER,
    ANY_TEXT,
    MAX_DOMAIN_SIZE,
)
from riverbend.engine.scalars.operands import (
    Operand,
    Predicate,
    get_validity,
    match_all,
    match_any,
    negate_predicate,
)
from riverbend.engine.scalars.row_functions import bind_to_duckdb, bind_to_numpy, create_evaluator
from riverbend.engine.scalars.tables import (
    Table,
    Term,
    combine_codes,
    create_boolean,
    find_first_match,
    get_integer_constant,
    to_condition,
    to_operand,
    to_table,
)
from riverbend.engine.scalars.text_facts import derive_facts
from riverbend.model.expressions import (
    BOOLEAN,
    MAX_DATE,
    MIN_DATE,
    Call,
    Column,
    Constant,
    Expression,
    Operation,
    Parameter,
    encode_value,
)
from riverbend.query.functions import MAX_JOINT_TABLE_SIZE, MAX_TABLE_SIZE

Parameters = Mapping[str, Any]
Function = Operation | Call
# What no parameter affects in one statistic: its constants, its functions over columns' domains,
# and the terms that are bound from those. A term is static if it is a key. Each value of a text
# parameter counts as a constant.
StaticCache = dict[object, Any]
# The other bindings of one batch. Runs with equal values of a parameter get the same terms.
BatchCache = dict[object, Any]

Result = TypeVar("Result")

_MAX_CACHE_SIZE = 6144
_INFINITY = 2**65
# The range of a - b for which each comparison holds, and whether to take its inside.
_COMPARISONS = {
    "equal": (0, 0, True),
    "not_equal": (0, 0, False),
    "less": (-_INFINITY, -1, True),
    "less_equal": (-_INFINITY, 0, True),
    "greater": (1, _INFINITY, True),
    "greater_equal": (0, _INFINITY, True),
}
_LOGIC = {name: Operation(name, (), BOOLEAN) for name in ("and", "or")}


class Binder:
    """Holds one run's parameters and the terms of the columns that are defined so far."""

    def __init__(
        self, parameters: Parameters, static_cache: StaticCache, batch_cache: BatchCache
    ) -> None:
        self.parameters = parameters
        self.columns: dict[str, Term] = {}
        self._static_cache = static_cache
        self._batch_cache = batch_cache
        self._terms: dict[Function, Term] = {}
        if len(static_cache) > _MAX_CACHE_SIZE:
            static_cache.clear()

    def define_column(self, column: Column, term: Term) -> None:
        """Make `column` stand for `term` from now on."""
        if column.name in self.columns:
            self._terms.clear()
        self.columns[column.name] = term

    def bind_term(self, expression: Expression) -> Term:
        """Return `expression` as a table or an operand."""
        if isinstance(expression, Column):
            return self.columns[expression.name]
        if isinstance(expression, Constant):
            entry: tuple[object, Term] | None = self._static_cache.get((expression, ()))
            if entry:
                return entry[1]
            return self.reuse_binding(
                expression, (), partial(_bind_constant, expression), _list_term
            )
        if isinstance(expression, Parameter):
            value = expression.codes or self.parameters[expression.name]
            if isinstance(value, str):
                # A text parameter has few values, so the tables of each are worth keeping.
                return self.bind_term(Constant(value, expression.type))
            key = expression, value
            if key not in self._batch_cache:
                items = value if isinstance(value, tuple) else (value,)
                values = [encode_value(item, expression.type) for item in items]
                self._batch_cache[key] = Table(None, create_array(values, expression.type))
            table: Table = self._batch_cache[key]
            return table
        term = self._terms.get(expression)
        if term is None:
            arguments = tuple(map(self.bind_term, expression.arguments))
            term = self._terms[expression] = self.reuse_binding(
                expression,
                arguments,
                partial(self.apply_function, expression, arguments),
                _list_term,
            )
        return term

    def reuse_binding(
        self,
        name: object,
        inputs: Sequence[Term],
        bind: Callable[[], Result],
        list_outputs: Callable[[Result], Sequence[Term]] | None = None,
        facts: object = None,
    ) -> Result:
        """Return bind(), a function of name, inputs and facts, and keep it for the batch.

        If the inputs are static, it is kept for later batches too, and its outputs become static.
        Only the result for the first facts is kept.
        """
        cache, key = self._static_cache, (name, tuple(inputs))
        entry: tuple[object, Result] | None = cache.get(key) or self._batch_cache.get(key)
        if entry is not None:
            return entry[1] if entry[0] == facts else bind()
        result = bind()
        if all(map(cache.__contains__, inputs)):
            cache[key] = facts, result
            if list_outputs:
                cache.update(dict.fromkeys(list_outputs(result)))
        else:
            self._batch_cache[key] = facts, result
        return result

    def bind_uncached(self, expression: Expression) -> Term:
        """Like bind_term, but keep none of the intermediate tables that no cache had before."""
        caches: list[dict[Any, Any]] = [self._static_cache, self._batch_cache, self._terms]
        sizes = list(map(len, caches))
        term = self.bind_term(expression)
        for cache, size in zip(caches, sizes, strict=True):
            while len(cache) > size:
                cache.popitem()
        return term

    def bind_terms(self, expressions: Iterable[Expression | None]) -> list[Term]:
        """Return the term of each expression that is present."""
        return [self.bind_term(item) for item in expressions if item is not None]

    def bind_operand(self, expression: Expression) -> Operand:
        """Return `expression` as an operand."""
        return to_operand(self.bind_term(expression))

    def bind_condition(self, expression: Expression | None) -> Predicate:
        """Return where `expression` is absent or TRUE."""
        return match_all([]) if expression is None else to_condition(self.bind_term(expression))

    def evaluate_constant(self, expression: Expression) -> Any:
        """Return the value of an expression that reads no column."""
        term = self.bind_term(expression)
        assert isinstance(term, Table) and term.source is None
        return term.array.to_list()[0]

    def apply_function(self, function: Function, arguments: Sequence[Term]) -> Term:
        """Return `function` of `arguments`, which replace its own."""
        operator = function.operator if isinstance(function, Operation) else ""
        if operator in _LOGIC:
            return self.combine_logic(operator, arguments)
        if any(isinstance(item, Operand) and item.encoding is ANY_TEXT for item in arguments):
            return bind_to_duckdb(function, arguments)
        if (
            operator == "is_null"
            and isinstance(arguments[0], Operand)
            and arguments[0].encoding.is_private
        ):
            return _tabulate_nulls(arguments[0])
        # Sums stay linear, so that a join can recognize a range condition.
        is_linear = operator in ("add", "subtract") and all(
            isinstance(item, Operand) or item.source is None for item in arguments
        )
        is_linear &= any(isinstance(item, Operand) for item in arguments)
        result: Term | None = None if is_linear else self._tabulate(function, arguments)
        if result is None and isinstance(function, Operation):
            result = _bind_to_kernels(function, arguments)
        if result is None:
            result = self._tabulate(function, list(map(_widen_to_table, arguments)))
        types = (item.type.kind for item in (function, *function.arguments))
        if result is None and ("text" in types or isinstance(function, Call)):
            result = self._tabulate_jointly(function, arguments)
        if result is None and function.type.kind == "text":
            return bind_to_duckdb(function, arguments)
        return result or bind_to_numpy(function, arguments)

    def combine_logic(self, operator: str, arguments: Sequence[Term]) -> Term:
        """Return the `and` or the `or` of Boolean terms, with one table for each source."""
        tables_by_source: dict[Operand | None, list[Table]] = {}
        for table in filter(None, map(to_table, arguments)):
            tables_by_source.setdefault(table.source, []).append(table)
        parts = [
            tables[0] if len(tables) == 1 else self._evaluate(_LOGIC[operator], source, tables)
            for source, tables in tables_by_source.items()
        ]
        if len(parts) == 1:
            return parts[0]

        def match_value(value: bool) -> Predicate:
            combine = match_all if value == (operator == "and") else match_any
            return combine([to_condition(part, value) for part in parts])

        return create_boolean(match_value, any(part.nullable for part in parts))

    def memoize(
        self, name: object, arrays: Sequence[Array], compute: Callable[[], Result]
    ) -> Result:
        """Return compute(), which depends only on name and arrays. Keep it if they are static."""
        if not all(array.is_static for array in arrays):
            return compute()
        key = (name, *arrays)
        result: Result | None = self._static_cache.get(key)
        if result is None:
            result = self._static_cache[key] = compute()
            if isinstance(result, Array):
                result.is_static = True
        return result

    def _evaluate(
        self, function: Function, source: Operand | None, tables: Sequence[Table]
    ) -> Table:
        arrays = [item.array for item in tables]
        array = self.memoize(function, arrays, partial(create_evaluator(function, tables), arrays))
        table = _create_table(source, array)
        if table.is_private:
            name = function.function if isinstance(function, Call) else function.operator
            table.facts = derive_facts(
                name, [item.facts if item.source else item.array for item in tables]
            )
        return table

    def _tabulate(self, function: Function, arguments: Sequence[Term]) -> Term | None:
        source, tables = None, []
        for table in map(to_table, arguments):
            if table is None or (source and table.source and table.source is not source):
                return None
            source = source or table.source
            tables.append(table)
        if source and source.encoding.is_private and function.type != BOOLEAN:
            pairs = zip(function.arguments, tables, strict=True)
            if all(argument.type == BOOLEAN for argument, item in pairs if item.source):
                return self._bind_private_tests(function, source, tables)
        return self._evaluate(function, source, tables)

    def _bind_private_tests(
        self, function: Function, source: Operand, tables: Sequence[Table]
    ) -> Term:
        """Bind a function of constants and tests of source, so that its values are public."""
        if isinstance(function, Operation) and function.operator == "case" and len(tables) > 3:
            tests, results = tables[:-1:2], [*tables[1::2], tables[-1]]
            values = create_array([item.array.to_list()[0] for item in results], function.type)
            return Table(find_first_match(source, tests), values)
        return self.apply_function(
            function, [to_operand(item) if item.source else item for item in tables]
        )

    def _tabulate_jointly(self, function: Function, arguments: Sequence[Term]) -> Table | None:
        """Tabulate a function of text over all combinations of its sources' codes."""
        tables = [table for table in map(to_table, arguments) if table]
        sources = list(dict.fromkeys(item.source for item in tables if item.source))
        sizes = [source.encoding.radix for source in sources]
        public_size = math.prod(source.encoding.public_size for source in sources)
        if len(tables) < len(arguments) or public_size > MAX_JOINT_TABLE_SIZE:
            return None

        def evaluate() -> Array:
            codes = dict(
                zip(sources, np.unravel_index(np.arange(math.prod(sizes)), sizes), strict=True)
            )
            arrays = [
                item.array.take_rows(codes[item.source]) if item.source else item.array
                for item in tables
            ]
            return create_evaluator(function, tables)(arrays)

        name = function, *(item.source and sources.index(item.source) for item in tables)
        return _create_table(
            combine_codes(sources), self.memoize(name, [item.array for item in tables], evaluate)
        )


def select_portable_entries(cache: StaticCache) -> StaticCache:
    """Return the entries that hold no operand: constants, and the results of Binder.memoize."""
    portable: StaticCache = {}
    for key, value in cache.items():
        match key:
            case Table(source=None) | (Constant(), ()):
                portable[key] = value
            case (_, *arrays) if all(isinstance(item, Array) for item in arrays):
                portable[key] = value
    return portable


def _widen_to_table(term: Term) -> Term:
    if (
        isinstance(term, Operand)
        and term.encoding.is_integer
        and MAX_DOMAIN_SIZE < term.encoding.count <= MAX_TABLE_SIZE
    ):
        return Table(term, term.encoding.get_domain())
    return term


def _list_term(term: Term) -> list[Term]:
    return [term]


def _bind_constant(constant: Constant) -> Term:
    array = create_array([constant.value], constant.type)
    array.is_static = True
    return Table(None, array)


def _create_table(source: Operand | None, array: Array) -> Table:
    if source and source.encoding.is_private:
        # A result that reads only flags, such as that of IS NULL, can have one entry for all codes.
        if len(array.values) < source.encoding.size:
            array.values = np.resize(array.values, source.encoding.size)
        return Table(source, array)
    is_constant = len(array.values) == len(array.nulls) == 1
    return Table(None if is_constant else source, array)


def _tabulate_nulls(operand: Operand) -> Table:
    """Return operand IS NULL, over the stored validity bitmap if there is one."""
    if not operand.encoding.nullable:
        return Table(None, Array(np.array([False])))
    is_valid = match_all(get_validity(operand))
    if is_valid.source and is_valid.source.is_bitmap and is_valid.truth_table is not None:
        return Table(is_valid.source, Array(~is_valid.truth_table))
    return Table(is_valid, Array(np.array([True, False])))


def _bind_to_kernels(operation: Operation, arguments: Sequence[Term]) -> Term | None:
    operator = operation.operator
    if operator == "is_null":
        return negate_predicate(match_all(get_validity(to_operand(arguments[0]))))
    if "double" in (operation.type.kind, operation.arguments[0].type.kind):
        return bind_doubles(operation, arguments)
    if operator == "case":
        conditions = [to_condition(item) for item in arguments[:-1:2]]
        return choose_term(conditions, [*arguments[1::2], arguments[-1]])
    if operator == "coalesce":
        return coalesce_terms(arguments)
    if operator in ("least", "greatest"):
        return reduce(partial(_choose_extreme, operator == "least"), arguments)
    if operator == "in":
        return _bind_membership(to_operand(arguments[0]), arguments[1:])
    if operator in _COMPARISONS:
        return _compare_terms(operator, *arguments)
    result = _compute_integer(operation, [to_operand(item) for item in arguments])
    lowest, highest = (
        (MIN_DATE, MAX_DATE)
        if operation.type.kind == "date"
        else (ANY_INTEGER.base, ANY_INTEGER.maximum)
    )
    if result and lowest <= result.encoding.base and result.encoding.maximum <= highest:
        return result
    return None


def _bind_membership(operand: Operand, options: Sequence[Term]) -> Operand:
    arrays = (item.array.values for item in options if isinstance(item, Table))
    is_member = arithmetic.match_options(
        operand, (item for array in arrays for item in array.tolist())
    )
    is_other = match_all([*get_validity(operand), negate_predicate(is_member)])
    return create_boolean(lambda value: is_member if value else is_other, operand.encoding.nullable)


def _compute_integer(operation: Operation, operands: Sequence[Operand]) -> Operand | None:
    first, last = operands[0], operands[-1]
    match operation.operator:
        case "add" | "subtract":
            return arithmetic.combine_terms(
                [(first, 1), (last, 1 if operation.operator == "add" else -1)]
            )
        case "multiply":
            return arithmetic.multiply_operands(first, last)
        case "integer_divide" if last.encoding.size == 1:
            return arithmetic.divide_operand(first, last.encoding.base)
        case "abs" if first.encoding.base >= 0:
            return first
        case "cast":
            exponent = operation.type.scale - operation.arguments[0].type.scale
            if exponent >= 0:
                return arithmetic.combine_terms([(first, 10**exponent)])
            return arithmetic.divide_operand(first, 10**-exponent, 10**-exponent // 2)
    return None


def _compare_terms(operator: str, a: Term, b: Term) -> Operand | None:
    minimum, maximum, is_inside = _COMPARISONS[operator]
    subject: Operand | None
    if (constant := get_integer_constant(b)) is not None:
        subject, minimum, maximum = to_operand(a), constant + minimum, constant + maximum
    elif (constant := get_integer_constant(a)) is not None:
        subject, minimum, maximum = to_operand(b), constant - maximum, constant - minimum
    else:
        subject = _subtract_terms(a, b)
    return subject and create_boolean(
        lambda value: arithmetic.match_values(subject, minimum, maximum, value == is_inside),
        subject.encoding.nullable,
    )


def _subtract_terms(a: Term, b: Term) -> Operand | None:
    """Return an integer that has the sign of a - b, for terms of any one type."""
    operands = [to_operand(a), to_operand(b)]
    if not operands[0].encoding.is_integer:
        operands = [arithmetic.view_codes(item) for item in unify_terms([a, b])]
    narrow, wide = sorted(operands, key=lambda item: item.encoding.count)
    if wide.encoding.count >= 2**63 > 4 * narrow.encoding.count:
        # The clamp changes no comparison, and lets the difference fit 64 bits.
        limits = narrow.encoding.base - 1, narrow.encoding.maximum + 1
        operands[operands.index(wide)] = arithmetic.clamp_operand(wide, *limits)
    return arithmetic.combine_terms([(operands[0], 1), (operands[1], -1)])


def _choose_extreme(is_least: bool, a: Term, b: Term) -> Term:
    for constant, other in ((to_operand(a), to_operand(b)), (to_operand(b), to_operand(a))):
        if constant.encoding.is_integer and constant.encoding.size == 1:
            limit = constant.encoding.base
            clamped = arithmetic.clamp_operand(
                other, *((-_INFINITY, limit) if is_least else (limit, _INFINITY))
            )
            return coalesce_terms([clamped, constant]) if clamped.encoding.nullable else clamped
    operator = "less_equal" if is_least else "greater_equal"
    operands = unify_terms([a, b])
    is_better = _compare_terms(operator, *operands)
    is_better = is_better or bind_to_numpy(Operation(operator, (), BOOLEAN), operands)  # type: ignore[arg-type]
    is_other_null = negate_predicate(match_all(get_validity(operands[1])))
    result = choose_term([match_any([to_condition(is_better), is_other_null])], operands)
    result.encoding = result.encoding.with_nullable(
        all(item.encoding.nullable for item in operands)
    )
    return result
