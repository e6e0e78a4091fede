"""Binds comparisons, IN, LIKE and the other predicates."""

from collections.abc import Callable, Sequence

from sqlglot import exp

from riverbend.model.expressions import (
    BOOLEAN,
    TEXT,
    Constant,
    Expression,
    Operation,
    Operator,
    Parameter,
    get_column_names,
)
from riverbend.query import builders as build
from riverbend.query.binder import subqueries
from riverbend.query.binder.constant_tables import (
    bind_list,
    bind_options,
    expand_list_parameter,
    get_code_column_name,
    is_list,
    make_list_test,
)
from riverbend.query.binder.scopes import QueryBlock
from riverbend.query.refusals import RefusalError
from riverbend.query.syntax.parsing import get_function_name, get_row_items, unwrap_parentheses

_COMPARISONS: dict[type, Operator] = {
    exp.EQ: "equal",
    exp.NEQ: "not_equal",
    exp.LT: "less",
    exp.LTE: "less_equal",
    exp.GT: "greater",
    exp.GTE: "greater_equal",
}
PREDICATE_NODES = (
    *_COMPARISONS,
    *(exp.NullSafeEQ, exp.NullSafeNEQ, exp.Is, exp.Between, exp.In, exp.Exists),
    *(exp.Like, exp.ILike, exp.Escape, exp.RegexpLike, exp.RegexpFullMatch),
)
_MAX_TABLE_PATTERNS = 200


def bind_predicate(block: QueryBlock, node: exp.Expr) -> Expression:
    """Return the expression for one of PREDICATE_NODES."""
    match node:
        case exp.Exists():
            return subqueries.bind_exists(block, node.this)
        case exp.In():
            return _bind_in(block, node)
        case exp.Is():
            return _bind_is(block, node)
        case exp.Between():
            value, low, high = (_bind_row(block, node.args[key]) for key in ("this", "low", "high"))
            above = compare_rows("greater_equal", value, low, block)
            return build.make_and(above, compare_rows("less_equal", value, high, block))
        case exp.NullSafeEQ() | exp.NullSafeNEQ():
            pairs = _pair_items(_bind_row(block, node.this), _bind_row(block, node.expression))
            is_same = build.make_and(*(build.make_not_distinct(*pair) for pair in pairs))
            return is_same if isinstance(node, exp.NullSafeEQ) else build.make_not(is_same)
        case exp.Escape() if isinstance(node.this, exp.Like | exp.ILike):
            return _bind_like(block, node.this, block.bind(node.expression))
        case exp.Escape():
            raise RefusalError("ESCAPE must follow LIKE")
        case exp.Like() | exp.ILike():
            return _bind_like(block, node, None)
        case exp.RegexpLike() | exp.RegexpFullMatch():
            name = "regexp_matches" if isinstance(node, exp.RegexpLike) else "regexp_full_match"
            text, pattern = block.bind(node.this), block.bind(node.expression)
            return build.make_call(name, text, pattern, Constant("", TEXT))
    operator, left = _COMPARISONS[type(node)], _bind_row(block, node.this)
    if isinstance(node.expression, exp.Any | exp.All):
        return _bind_quantified(block, operator, left, node.expression)
    if get_function_name(node.expression) == "all" and len(node.expression.expressions) == 1:
        # sqlglot reads ALL as a quantifier only before a subquery.
        return _bind_all(block, operator, left, node.expression.expressions[0])
    return compare_rows(operator, left, _bind_row(block, node.expression), block)


def _bind_row(block: QueryBlock, node: exp.Expr) -> list[Expression]:
    return [block.bind(item) for item in get_row_items(node)]


def _pair_items(
    left: Sequence[Expression], right: Sequence[Expression]
) -> list[tuple[Expression, Expression]]:
    if len(left) != len(right) or not left:
        raise RefusalError(f"it compares {len(left)} values with {len(right)}; make them match")
    return list(zip(left, right, strict=True))


def compare_rows(
    operator: Operator,
    left: Sequence[Expression],
    right: Sequence[Expression],
    block: QueryBlock | None = None,
) -> Expression:
    """Return the comparison of two row values, in lexicographic order.

    As in DuckDB, a NULL item is unknown in a comparison with a subquery's rows. Between two row
    values of `block`, it equals NULL and is greater than any other value.
    """
    pairs = _pair_items(left, right)

    def compare_items(operator: Operator, pair: tuple[Expression, Expression]) -> Expression:
        test = build.make_comparison(operator, *pair)
        if block is None or len(pairs) == 1:
            return test
        nullable = list(filter(block.is_nullable, pair))
        if not nullable or (operator == "equal" and len(nullable) == 1):
            return build.make_and(test, *map(build.make_is_present, nullable))
        null_test = build.make_comparison(operator, *map(build.make_is_null, pair))
        return build.make_variadic("coalesce", test, null_test)

    if operator in ("equal", "not_equal"):
        tests = (compare_items(operator, pair) for pair in pairs)
        return build.make_connective("and" if operator == "equal" else "or", tests)
    strict_operator: Operator = "less" if operator.startswith("less") else "greater"
    result = compare_items(operator, pairs[-1])
    for pair in reversed(pairs[:-1]):
        on_tie = build.make_and(compare_items("equal", pair), result)
        result = build.make_connective("or", [compare_items(strict_operator, pair), on_tie])
    return result


def _bind_is(block: QueryBlock, node: exp.Is) -> Expression:
    value = block.bind(node.this)
    if isinstance(node.expression, exp.Null):
        result = build.make_is_null(value)
    elif isinstance(node.expression, exp.Boolean):
        result = build.make_is_true(value if node.expression.this else build.make_not(value))
    else:
        raise RefusalError("IS must be followed by NULL, TRUE, FALSE or DISTINCT FROM")
    return build.make_not(result) if node.args.get("negate") else result


def _bind_in(block: QueryBlock, node: exp.In) -> Expression:
    left = _bind_row(block, node.this)
    items = node.expressions
    source = node.args.get("query") or node.args.get("field") or node.args.get("unnest")
    if (
        source is None
        and len(items) == 1
        and (isinstance(items[0], exp.Values) or is_list(block, items[0]))
    ):
        source = items[0]
    if node.meta.get("has_list") and source is None and len(left) == 1:
        return make_list_test(block, left[0], list(map(block.bind, items)))
    if source is not None:
        return _bind_any(block, "equal", left, source, subqueries.is_in_filter(node))
    if len(left) == 1:
        return build.make_in(left[0], [block.bind(item) for item in items])
    tests = (compare_rows("equal", left, _bind_row(block, item), block) for item in items)
    return build.make_connective("or", tests)


def _bind_quantified(
    block: QueryBlock, operator: Operator, left: list[Expression], quantifier: exp.Expr
) -> Expression:
    if isinstance(quantifier, exp.Any):
        is_in_filter = quantifier.parent is not None and subqueries.is_in_filter(quantifier.parent)
        return _bind_any(block, operator, left, quantifier.this, is_in_filter)
    return _bind_all(block, operator, left, quantifier.this)


def _bind_all(
    block: QueryBlock, operator: Operator, left: list[Expression], source: exp.Expr
) -> Expression:
    negated = build.NEGATED_COMPARISONS[operator]
    return build.make_not(_bind_any(block, negated, left, source, False))


def _bind_any(
    block: QueryBlock,
    operator: Operator,
    left: list[Expression],
    source: exp.Expr,
    is_in_filter: bool,
) -> Expression:
    """Return whether `left` compares by `operator` with any item of a list or row of a query."""
    source = _find_unnested_list(block, unwrap_parentheses(source))
    if isinstance(source, exp.Query | exp.Values):
        return subqueries.bind_any_subquery(
            block, source, lambda right: compare_rows(operator, left, right), is_in_filter
        )
    if operator == "equal" and len(left) == 1:
        return build.make_in(left[0], bind_options(block, left[0], source))
    options = bind_list(block, source)
    return _test_options(block, options, lambda option: compare_rows(operator, left, [option]))


def _find_unnested_list(block: QueryBlock, source: exp.Expr) -> exp.Expr:
    """Return the list of which `source` unnests or selects every item, or else `source`."""
    table = source.unnest() if isinstance(source, exp.Subquery) else source
    clauses = {name for name, value in table.args.items() if value}
    if isinstance(table, exp.Select) and clauses == {"expressions", "from_"}:
        items = [item.unalias() for item in table.expressions]
        inner = table.args["from_"].this
        codes = block.compilation.declarations.code_lists.get(inner.name.lower())
        if codes and _is_plain_table(inner):
            name = get_code_column_name(codes)
            if items in ([exp.Star()], [exp.column(name)], [exp.column(name, inner.alias_or_name)]):
                return exp.Placeholder(this=inner.name)
        if items in ([exp.Star()], [exp.column("unnest", table="unnest")]):
            table = inner
    is_unnest = isinstance(table, exp.Unnest) or get_function_name(table) == "unnest"
    return table.expressions[0] if is_unnest and len(table.expressions) == 1 else source


def _is_plain_table(node: exp.Expr) -> bool:
    is_named = isinstance(node, exp.Table) and isinstance(node.this, exp.Identifier)
    return is_named and not node.alias_column_names


def _test_options(
    block: QueryBlock, options: Sequence[Expression], test: Callable[[Expression], Expression]
) -> Expression:
    """Return whether `test` holds for any of `options`, which may be a list parameter."""
    tests = []
    for option in options:
        if isinstance(option, Parameter) and option.is_list:
            for value, is_chosen in expand_list_parameter(block, option):
                tests.append(build.make_and(is_chosen, test(value)))
        else:
            tests.append(test(option))
    return build.make_connective("or", tests)


def _bind_like(block: QueryBlock, node: exp.Expr, escape: Expression | None) -> Expression:
    def fold_case(value: Expression) -> Expression:
        is_folded = isinstance(node, exp.ILike) and escape is None
        return build.make_call("lower", value) if is_folded else build.coerce_value(value, TEXT)

    text = fold_case(block.bind(node.this))

    def match_pattern(pattern: Expression) -> Expression:
        if escape is None:
            result: Expression = Operation("like", (text, fold_case(pattern)), BOOLEAN)
        else:
            result = build.make_call(f"{node.key}_escape", text, pattern, escape)
        return build.make_not(result) if node.args.get("negate") else result

    if isinstance(node.expression, exp.Any):
        return _test_options(block, bind_list(block, node.expression.this), match_pattern)
    pattern = build.coerce_value(block.bind(node.expression), TEXT)
    if not get_column_names(pattern):
        return match_pattern(pattern)
    # A pattern from a code table is one of a few public values.
    values = block.compilation.inference.infer_domain(pattern, block.relation).values
    if not values or len(values) > _MAX_TABLE_PATTERNS:
        raise RefusalError(
            f"a LIKE pattern must be a constant, a parameter or one of at most "
            f"{_MAX_TABLE_PATTERNS} values of a constant table; for a prefix, use starts_with"
        )
    branches = []
    for constant in (Constant(value, TEXT) for value in values):
        branches += [build.make_comparison("equal", pattern, constant), match_pattern(constant)]
    return build.make_case(*branches)
