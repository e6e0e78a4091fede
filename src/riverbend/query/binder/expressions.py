"""Binds scalar syntax to typed expressions, lowering SQL's sugar to the core operations."""

from collections.abc import Callable
from decimal import Decimal

from sqlglot import exp

from riverbend.model.expressions import (
    BOOLEAN,
    DATE,
    DOUBLE,
    INTEGER,
    TEXT,
    Call,
    Constant,
    Expression,
    Operation,
    Operator,
    ValueType,
)
from riverbend.model.schema import MAX_SCALE
from riverbend.query import builders as build
from riverbend.query.binder import dates as date_binder
from riverbend.query.binder import functions as function_binder
from riverbend.query.binder import predicates as predicate_binder
from riverbend.query.binder import subqueries
from riverbend.query.binder.exact_rounding import record_exact_text
from riverbend.query.binder.normalization import ABSENT_KEY
from riverbend.query.binder.public_texts import (
    FINITE_ADVICE,
    check_parsed_text,
    check_quoted_number,
)
from riverbend.query.binder.scopes import QueryBlock
from riverbend.query.binder.windows import bind_window
from riverbend.query.refusals import RefusalError, locate_refusals
from riverbend.query.syntax.parsing import unwrap_parentheses

_BINARY_BUILDERS: dict[type, Callable[[Expression, Expression], Expression]] = {
    exp.Div: build.make_divide,
    exp.IntDiv: build.make_integer_divide,
    exp.Mod: build.make_modulo,
    exp.Pow: lambda base, exponent: build.make_operation("power", DOUBLE, base, exponent),
    exp.DPipe: function_binder.make_concatenation,
    exp.StartsWith: function_binder.make_starts_with,
}
_CAST_TYPES = {
    **dict.fromkeys(("TINYINT", "SMALLINT", "INT", "BIGINT", "INT128"), INTEGER),
    **dict.fromkeys(("FLOAT", "DOUBLE"), DOUBLE),
    **dict.fromkeys(("TEXT", "VARCHAR", "CHAR", "NVARCHAR", "BPCHAR"), TEXT),
    **dict.fromkeys(("DATE", "TIMESTAMP", "TIMESTAMPNTZ", "DATETIME"), DATE),
    "BOOLEAN": BOOLEAN,
}
_MAX_LITERAL_LENGTH = 60
_MAX_INFERRED_CAST_UNITS = 2**15
# A double preserves 15 digits: those of a decimal, and the 5 of a tie.
_MAX_TIE_DIGITS = 14
# DuckDB's width of DECIMAL, and the magnitudes of its integers.
_DEFAULT_PRECISION = "18"
_INTEGER_MAGNITUDES = {"TINYINT": 2**7, "SMALLINT": 2**15, "INT": 2**31, "INT128": 2**127}


def bind_expression(block: QueryBlock, node: exp.Expr) -> Expression:
    """Return the expression for `node`. Binding may add joins and windows to `block`."""
    with locate_refusals(node):
        expression = _bind_node(block, node)
        block.compilation.checks.check_expression(expression)
        if block.checks_overflow:
            block.compilation.checks.overflow.check_expression(expression, block.relation)
        if isinstance(node, exp.Div | exp.IntDiv) and build.is_operation(expression, "divide"):
            # A written sum(x) / count(x) keeps DuckDB's rounding error.
            block.compilation.written_quotients.add(expression)
        date_binder.check_time_texts(block, node, expression)
        check_quoted_number(block, node, expression)
        _visit_conversions(block, node, expression)
    return expression


def _visit_conversions(block: QueryBlock, node: exp.Expr, expression: Expression) -> None:
    """Check or refine each new conversion from or to text, including the implicit ones."""
    compilation = block.compilation
    if not isinstance(expression, Operation | Call) or expression in compilation.visited_nodes:
        return
    compilation.visited_nodes.add(expression)
    for argument in expression.arguments:
        _visit_conversions(block, node, argument)
    if isinstance(expression, Call):
        check_parsed_text(block, node, expression)
        record_exact_text(block, expression)


def _bind_node(block: QueryBlock, node: exp.Expr) -> Expression:
    if type(node) in _BINARY_BUILDERS:
        return _BINARY_BUILDERS[type(node)](block.bind(node.this), block.bind(node.expression))
    if isinstance(node, predicate_binder.PREDICATE_NODES):
        return predicate_binder.bind_predicate(block, node)
    match node:
        case exp.Paren():
            return block.bind(node.this)
        case exp.Column() if isinstance(node.this, exp.Identifier):
            return block.resolve_column(node.name, node.table)
        case exp.PositionalColumn() if 1 <= int(node.name) <= len(block.fields):
            return block.fields[int(node.name) - 1].expression
        case exp.Null() if ABSENT_KEY in node.meta:
            return _bind_absent_key(block, node.meta[ABSENT_KEY])
        case exp.Literal() | exp.Boolean() | exp.Null():
            literal = _bind_literal(node)
            if literal == Constant(None, DOUBLE):
                raise RefusalError(FINITE_ADVICE)
            return literal
        case exp.Placeholder():
            return _bind_parameter(block, node)
        case exp.And() | exp.Or():
            operator: Operator = "and" if isinstance(node, exp.And) else "or"
            return build.make_connective(operator, map(block.bind, node.flatten(unnest=False)))
        case exp.Not():
            return build.make_not(block.bind(node.this))
        case exp.Add() | exp.Sub() | exp.Mul() | exp.Neg() | exp.Interval():
            return date_binder.bind_arithmetic(block, node)
        case exp.Case() | exp.If():
            return _bind_case(block, node)
        case exp.Cast():
            return _bind_cast(block, node)
        case exp.Extract():
            return date_binder.bind_date_part(block, node.name, node.expression)
        case exp.Substring() | exp.Trim() | exp.StrPosition() | exp.Bracket():
            return function_binder.bind_text_syntax(block, node)
        case exp.Anonymous():
            return function_binder.bind_function(block, node)
        case exp.Filter() | exp.WithinGroup() | exp.IgnoreNulls():
            raise RefusalError(function_binder.MISPLACED_AGGREGATE)
        case exp.Window():
            return bind_window(block, node)
        case exp.Subquery() | exp.Select():
            return subqueries.bind_scalar_subquery(block, node)
    raise RefusalError(
        "a single value is expected here; a row value can only be compared, a list can only "
        "follow IN, and * can only be a whole item of SELECT or the argument of COUNT"
    )


def _bind_literal(node: exp.Expr) -> Expression:
    if isinstance(node, exp.Null):
        return build.NULL
    if isinstance(node, exp.Boolean) or node.is_string:
        return build.make_constant(node.this)
    text = node.name.lower()
    try:
        if len(text) > _MAX_LITERAL_LENGTH:
            raise ValueError(text)
        number = float(text) if "e" in text else Decimal(text) if "." in text else int(text)
    except (ValueError, ArithmeticError):
        raise RefusalError(f"write a number of at most {_MAX_LITERAL_LENGTH} digits") from None
    return build.make_constant(number)


def _bind_absent_key(block: QueryBlock, key: exp.Expr) -> Expression:
    # Binding a subquery would join it to the grouped rows.
    return build.NULL if key.find(exp.Query) else _make_typed_null(block.bind(key).type)


def _make_typed_null(value_type: ValueType) -> Expression:
    """Return a NULL that widens the numbers beside it. A constant NULL takes their type."""
    if value_type.kind not in ("decimal", "double"):
        return build.NULL
    return Operation("cast", (Constant(None, INTEGER),), value_type)


def _bind_parameter(block: QueryBlock, node: exp.Placeholder) -> Expression:
    parameter = block.compilation.declarations.get_parameter(node.name)
    if parameter.is_list:
        raise RefusalError(f"it is a list; use it as `value IN ${parameter.name}`")
    return parameter


def _bind_case(block: QueryBlock, node: exp.Expr) -> Expression:
    is_if = isinstance(node, exp.If)
    subject = None if is_if or node.this is None else block.bind(node.this)
    arguments = []
    for branch in [node] if is_if else node.args["ifs"]:
        test = block.bind(branch.this)
        arguments.append(test if subject is None else build.make_comparison("equal", subject, test))
        arguments.append(block.bind(branch.args["true"]))
    default = node.args.get("false" if is_if else "default")
    if not arguments:
        raise RefusalError("CASE needs at least one WHEN")
    return build.make_case(*arguments, build.NULL if default is None else block.bind(default))


def _bind_cast(block: QueryBlock, node: exp.Cast) -> Expression:
    if date_binder.is_interval(node):
        return date_binder.bind_arithmetic(block, node)
    name = getattr(node.to.this, "name", "")
    target = _CAST_TYPES.get(name)
    if name == "DECIMAL":
        scale = node.to.expressions[1].name if node.to.expressions[1:] else "0"
        if not scale.isdecimal() or len(scale) > 2:
            raise RefusalError("write the type as DECIMAL(precision, scale)")
        target = ValueType("decimal", int(scale)) if int(scale) <= MAX_SCALE else DOUBLE
    if target is None:
        raise RefusalError("cast to INTEGER, BIGINT, DECIMAL, DOUBLE, BOOLEAN, DATE or VARCHAR")
    value = block.bind(node.this)
    if target == DATE and name != "DATE" and value.type == TEXT:
        time_of_day = unwrap_parentheses(node.this).name[10:]
        if not isinstance(value, Constant) or time_of_day.strip(" T0:."):
            raise RefusalError("the data has dates without a time of day; use a DATE")
    if name == "FLOAT" and block.level == "patient":
        raise RefusalError("FLOAT and REAL have 32 bits, which are not supported; cast to DOUBLE")
    if build.is_null_constant(value) and target.kind in ("decimal", "double"):
        return _make_typed_null(target)
    result = build.make_cast(value, target)
    if value.type == TEXT and target.kind == "decimal":
        result = _parse_decimal(value, target)
    magnitude = _INTEGER_MAGNITUDES.get(name)
    if target.kind == "decimal":
        precision = node.to.expressions[0].name if node.to.expressions else _DEFAULT_PRECISION
        magnitude = 10 ** int(precision) if precision.isdecimal() and len(precision) < 3 else 10**38
    if magnitude and block.checks_overflow:
        block.compilation.checks.overflow.declare_magnitude(result, block.relation, magnitude)
    if magnitude and magnitude < build.MAX_INTEGER and isinstance(node, exp.TryCast):
        low = -magnitude if target == INTEGER else 1 - magnitude
        return _nullify_outside_range(block, result, low, magnitude - 1)
    return result


def _nullify_outside_range(block: QueryBlock, value: Expression, low: int, high: int) -> Expression:
    """Return NULL where the representation of `value` is below `low` or above `high`."""
    domain = block.compilation.inference.infer_domain(value, block.relation)
    if low <= domain.low and domain.high <= high:
        return value
    # Inference does not see through the addition, so a wide type cannot stand in for [bounds].
    is_wide = high > _MAX_INFERRED_CAST_UNITS
    tested = build.make_add(build.make_cast(value, DOUBLE), build.ZERO) if is_wide else value
    is_within_range = build.make_and(
        build.make_comparison("greater_equal", tested, Constant(low, value.type)),
        build.make_comparison("less_equal", tested, Constant(high, value.type)),
    )
    return build.make_case(is_within_range, value, build.NULL)


def _parse_decimal(text: Expression, target: ValueType) -> Expression:
    """Parse only large values as decimals, for which DuckDB takes 22 microseconds on '0e30000'."""
    number = build.make_cast(text, DOUBLE)
    limit = build.make_constant(10.0 ** (_MAX_TIE_DIGITS - target.scale))
    is_small = build.make_comparison("less", build.make_operation("abs", DOUBLE, number), limit)
    large_text = build.make_case(is_small, build.NULL, text)
    units = build.make_call(f"text_to_units_{target.scale}", large_text)
    # The factor exceeds the parsing error, so that a tie such as '1.005' rounds away from 0.
    rounded = build.make_cast(build.make_multiply(number, build.make_constant(1 + 2**-51)), target)
    return build.make_variadic("coalesce", build.make_multiply(units, Constant(1, target)), rounded)
