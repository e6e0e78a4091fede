"""Typed constructors of expressions. They apply DuckDB's implicit casts explicitly."""

import datetime
from collections.abc import Iterable, Mapping, Sequence
from decimal import Decimal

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
    Parameter,
    ValueType,
    encode_value,
    get_column_names,
)
from riverbend.model.schema import MAX_SCALE
from riverbend.query.functions import SIGNATURES
from riverbend.query.refusals import RefusalError
from riverbend.query.render.evaluation import evaluate_constants

TRUE = Constant(True, BOOLEAN)
FALSE = Constant(False, BOOLEAN)
NULL = Constant(None, INTEGER)
ZERO = Constant(0, INTEGER)
ONE = Constant(1, INTEGER)
MAX_INTEGER = 2**63 - 1
NUMERIC_KINDS = ("integer", "decimal", "double")

NEGATED_COMPARISONS: dict[Operator, Operator] = {
    "equal": "not_equal",
    "not_equal": "equal",
    "less": "greater_equal",
    "less_equal": "greater",
    "greater": "less_equal",
    "greater_equal": "less",
}


def make_constant(value: bool | int | float | Decimal | str | datetime.date) -> Constant:
    """Return the constant for a Python value, with the type of the same SQL literal."""
    if isinstance(value, bool | str | datetime.date):
        value_type = {bool: BOOLEAN, str: TEXT}.get(type(value), DATE)
        return Constant(encode_value(value, value_type), value_type)
    if not isinstance(value, float):
        scale = max(0, -int(Decimal(value).as_tuple().exponent))
        if scale <= MAX_SCALE and abs(value) < MAX_INTEGER // 10**scale + (scale == 0):
            value_type = INTEGER if isinstance(value, int) else ValueType("decimal", scale)
            return Constant(encode_value(value, value_type), value_type)
    number = float(Decimal(value))
    return Constant(number if abs(number) < float("inf") else None, DOUBLE)


def is_null_constant(expression: Expression) -> bool:
    """Return whether `expression` is the literal NULL, which fits any type."""
    return isinstance(expression, Constant) and expression.value is None


def is_operation(expression: Expression, operator: Operator) -> bool:
    """Return whether `expression` applies `operator`."""
    return isinstance(expression, Operation) and expression.operator == operator


def describe_type(value_type: ValueType) -> str:
    """Return the name of a type for an error message."""
    return f"the identifier {value_type.source}" if value_type.source else value_type.kind


def make_cast(value: Expression, target: ValueType) -> Expression:
    """Return `value` explicitly cast to `target`."""
    source = value.type
    if source == target:
        return value
    if is_null_constant(value):
        return Constant(None, target)
    if "identifier" in (source.kind, target.kind):
        raise _make_type_error(source, target)
    if source == TEXT:
        return _parse_text(value, target)
    if target == TEXT:
        if source.kind == "decimal":
            return make_call("decimal_to_text", value, make_constant(source.scale))
        return make_call(f"{source.kind}_to_text", value)
    if DATE in (source, target):
        raise _make_type_error(source, target)
    if target == BOOLEAN:
        return make_comparison("not_equal", value, ZERO)
    if source == BOOLEAN:
        return make_cast(Operation("cast", (value,), INTEGER), target)
    if isinstance(value, Constant) and isinstance(value.value, int):
        if target == DOUBLE:
            return Constant(float(value.value) / 10**source.scale, DOUBLE)
        scaled = value.value * 10 ** max(0, target.scale - source.scale)
        if target.scale >= source.scale and abs(scaled) <= MAX_INTEGER:
            return Constant(scaled, target)
    return Operation("cast", (value,), target)


def _parse_text(value: Expression, target: ValueType) -> Expression:
    if target == DATE and isinstance(value, Constant) and len(str(value.value)) == 10:
        try:
            return make_constant(datetime.date.fromisoformat(str(value.value)))
        except ValueError:
            raise RefusalError(f"'{value.value}' is not a date; write it as YYYY-MM-DD") from None
    kind = "double" if target.kind == "decimal" else target.kind
    return make_cast(make_call(f"text_to_{kind}", value), target)


def _make_type_error(source: ValueType, target: ValueType) -> RefusalError:
    if source.kind == target.kind == "identifier" and not (
        source.is_privacy_unit or target.is_privacy_unit
    ):
        return RefusalError(
            f"{source.source} and {target.source} are different identifiers, which can only be "
            "compared with = or <>"
        )
    if "identifier" in (source.kind, target.kind):
        name = source.source or target.source
        return RefusalError(
            f"{name} is an identifier, which serves only to join, partition, order and count; "
            f"compare it with {name} of another table, count a row such as ({name}, x), "
            "and select patients by their other columns"
        )
    if source == DATE and target.kind in NUMERIC_KINDS:
        return RefusalError(
            f"it has date where {target.kind} is expected; write year(x) or a difference of dates, "
            "or for one patient's median date, quantile_disc(x, 0.5)"
        )
    return RefusalError(
        f"it has {describe_type(source)} where {describe_type(target)} is expected; "
        "check the operands, or add a CAST"
    )


def coerce_value(value: Expression, target: ValueType) -> Expression:
    """Return `value` as `target`, if DuckDB would convert it without a CAST."""
    source = value.type
    if source == target or is_null_constant(value):
        return make_cast(value, target)
    if source == TEXT and isinstance(value, Constant | Parameter):
        converted = make_cast(value, target)
        if isinstance(value, Parameter) or isinstance(converted, Constant):
            return converted
        (result,) = evaluate_constants([converted], {})
        if result is None:
            raise RefusalError(f"'{value.value}' is not a valid {target.kind}")
        return Constant(result, target)
    widening_order = ("boolean", *NUMERIC_KINDS)
    if source.kind in widening_order and target.kind in widening_order:
        is_widening = widening_order.index(source.kind) <= widening_order.index(target.kind)
        if is_widening or target == BOOLEAN:
            return make_cast(value, target)
    raise _make_type_error(source, target)


def unify_types(values: Sequence[Expression]) -> list[Expression]:
    """Return `values`, all converted to their common type."""
    typed = [value for value in values if not is_null_constant(value)] or values
    types = [
        value.type
        for value in typed
        if value.type != TEXT or not isinstance(value, Constant | Parameter)
    ]
    precedence = ("text", "boolean", *NUMERIC_KINDS, "date", "identifier")
    target = max(types, key=lambda item: (precedence.index(item.kind), item.scale), default=TEXT)
    return [coerce_value(value, target) for value in values]


def require_number(value: Expression) -> Expression:
    """Return `value` as a number; a boolean counts as 0 or 1."""
    return value if value.type.kind in NUMERIC_KINDS else coerce_value(value, INTEGER)


def make_call(function: str, *arguments: Expression) -> Expression:
    """Return a call of one of SIGNATURES."""
    signature = SIGNATURES[function]
    if len(arguments) != len(signature.argument_types):
        raise RefusalError(f"{function} does not take this number of arguments")
    for index in signature.public_indexes:
        if get_column_names(arguments[index]):
            raise RefusalError(
                "a pattern, format or width must be a constant or a parameter; "
                "for a prefix from a table, use starts_with"
            )
    coerced = tuple(map(coerce_value, arguments, signature.argument_types))
    if function in ("substring", "slice") and coerced[1] == ONE:
        # One spelling of a prefix, so that a filter on it narrows a key.
        length = coerced[2].value if isinstance(coerced[2], Constant) else None
        if isinstance(length, int) and 0 <= length < 2**31:
            return Call("left", (coerced[0], coerced[2]), TEXT)
    return Call(function, coerced, signature.result_type)


def make_operation(operator: Operator, value_type: ValueType, *arguments: Expression) -> Expression:
    """Return an operation whose arguments and result all have `value_type`."""
    coerced = tuple(coerce_value(argument, value_type) for argument in arguments)
    return Operation(operator, coerced, value_type)


def make_variadic(operator: Operator, *arguments: Expression) -> Expression:
    """Return coalesce, least or greatest of `arguments`."""
    unified = unify_types(arguments)
    return Operation(operator, tuple(unified), unified[0].type) if unified[1:] else unified[0]


def make_comparison(operator: Operator, left: Expression, right: Expression) -> Expression:
    """Return a comparison of `left` and `right` in their common type."""
    # A snapshot ranks all of a patient's identifiers together, apart from the privacy unit.
    if operator in ("equal", "not_equal") and all(
        item.type.kind == "identifier" and not item.type.is_privacy_unit for item in (left, right)
    ):
        return Operation(operator, (left, right), BOOLEAN)
    return Operation(operator, tuple(unify_types([left, right])), BOOLEAN)


def split_connective(operator: Operator, expression: Expression | None) -> list[Expression]:
    """Return the operands of a chain of `and` or of `or`."""
    if isinstance(expression, Operation) and expression.operator == operator:
        return list(expression.arguments)
    return [] if expression is None else [expression]


def make_connective(operator: Operator, operands: Iterable[Expression | None]) -> Expression:
    """Return the `and` or the `or` of `operands`, flattened and without repeats."""
    neutral = TRUE if operator == "and" else FALSE
    parts = dict.fromkeys(
        coerce_value(part, BOOLEAN)
        for operand in operands
        for part in split_connective(operator, operand)
    )
    parts.pop(neutral, None)
    return Operation(operator, tuple(parts), BOOLEAN) if len(parts) > 1 else [*parts, neutral][0]


def make_and(*operands: Expression | None) -> Expression:
    """Return the conjunction of the operands that are present."""
    return make_connective("and", operands)


def make_condition(*operands: Expression | None) -> Expression | None:
    """Return the conjunction of `operands`, or None if it is always TRUE."""
    condition = make_and(*operands)
    return None if condition == TRUE else condition


def make_not(operand: Expression) -> Expression:
    """Return the negation of `operand`."""
    operand = coerce_value(operand, BOOLEAN)
    if isinstance(operand, Constant):
        return operand if operand.value is None else Constant(not operand.value, BOOLEAN)
    if isinstance(operand, Operation) and operand.operator == "not":
        return operand.arguments[0]
    if isinstance(operand, Operation) and operand.operator in NEGATED_COMPARISONS:
        return Operation(NEGATED_COMPARISONS[operand.operator], operand.arguments, BOOLEAN)
    return Operation("not", (operand,), BOOLEAN)


def make_is_null(operand: Expression) -> Expression:
    """Return operand IS NULL."""
    return Operation("is_null", (operand,), BOOLEAN)


def make_is_present(operand: Expression) -> Expression:
    """Return operand IS NOT NULL."""
    return make_not(make_is_null(operand))


def make_is_true(operand: Expression) -> Expression:
    """Return operand IS TRUE."""
    return make_operation("coalesce", BOOLEAN, operand, FALSE)


def make_not_distinct(left: Expression, right: Expression) -> Expression:
    """Return left IS NOT DISTINCT FROM right."""
    both_null = make_and(make_is_null(left), make_is_null(right))
    return make_variadic("coalesce", make_comparison("equal", left, right), both_null)


def make_case(*arguments: Expression) -> Expression:
    """Return CASE over (condition, result, ...); a last, unpaired argument is the default."""
    if len(arguments) % 2 == 0:
        arguments = (*arguments, NULL)
    *results, default = unify_types([*arguments[1::2], arguments[-1]])
    if arguments[0] == TRUE:
        return results[0]
    conditions = (coerce_value(condition, BOOLEAN) for condition in arguments[:-1:2])
    pairs = (part for pair in zip(conditions, results, strict=True) for part in pair)
    return Operation("case", (*pairs, default), default.type)


def make_in(value: Expression, options: Sequence[Expression]) -> Expression:
    """Return value IN (options), where an option may be any expression or a list parameter."""
    if not options:
        return FALSE
    lists = [option for option in options if isinstance(option, Parameter) and option.is_list]
    value, *unified = unify_types([value, *options])
    if any(parameter.type != value.type for parameter in lists):
        raise RefusalError(
            f"the list parameter has type {lists[0].type.kind} but the value has type "
            f"{describe_type(value.type)}; CAST the value to the type of the list"
        )
    simple, alternatives = [], []
    for option in dict.fromkeys(unified):
        if isinstance(option, Constant | Parameter) and not is_null_constant(option):
            simple.append(option)
        else:
            alternatives.append(make_comparison("equal", value, option))
    membership = Operation("in", (value, *simple), BOOLEAN) if simple else None
    return make_connective("or", [membership, *alternatives])


def make_add(left: Expression, right: Expression) -> Expression:
    """Return the sum of two numbers, or of a date and a number of days."""
    if right.type == DATE:
        left, right = right, left
    if left.type == DATE:
        return Operation("add", (left, coerce_value(right, INTEGER)), DATE)
    return _make_numeric("add", left, right)


def make_subtract(left: Expression, right: Expression) -> Expression:
    """Return the difference of two numbers, of two dates, or of a date and a number of days."""
    if right.type == DATE or (left.type == DATE and right.type == TEXT):
        return Operation("subtract", (coerce_value(left, DATE), coerce_value(right, DATE)), INTEGER)
    if left.type == DATE:
        return Operation("subtract", (left, coerce_value(right, INTEGER)), DATE)
    return _make_numeric("subtract", left, right)


def make_negation(value: Expression) -> Expression:
    """Return -value."""
    value = require_number(value)
    if isinstance(value, Constant) and isinstance(value.value, int | float):
        return Constant(-value.value, value.type)
    return make_subtract(ZERO, value)


def _make_numeric(operator: Operator, left: Expression, right: Expression) -> Expression:
    operands = tuple(unify_types([require_number(left), require_number(right)]))
    return Operation(operator, operands, operands[0].type)


def make_multiply(left: Expression, right: Expression) -> Expression:
    """Return the product of two numbers."""
    left, right = require_number(left), require_number(right)
    scale = left.type.scale + right.type.scale
    if DOUBLE in (left.type, right.type) or scale > MAX_SCALE:
        return make_operation("multiply", DOUBLE, left, right)
    is_integer = left.type == right.type == INTEGER
    return Operation(
        "multiply", (left, right), INTEGER if is_integer else ValueType("decimal", scale)
    )


def make_divide(left: Expression, right: Expression) -> Expression:
    """Return left / right, which is always a double."""
    return make_operation("divide", DOUBLE, left, right)


def make_rounded_double(value: Expression, places: int) -> Expression:
    """Return the double nearest to `value` rounded to `places` decimal places, from 0 to 22."""
    factor = make_constant(10.0**places)
    return make_divide(make_operation("round", DOUBLE, make_multiply(value, factor)), factor)


def make_truncated_double(value: Expression) -> Expression:
    """Return the double `value` without its fraction."""
    ends = (make_operation(name, DOUBLE, value) for name in ("ceil", "floor"))
    return make_case(make_comparison("less", value, ZERO), *ends)


def make_integer_divide(left: Expression, right: Expression) -> Expression:
    """Return left // right. As in DuckDB, it truncates only if both are integers."""
    left, right = require_number(left), require_number(right)
    if left.type == right.type == INTEGER:
        return Operation("integer_divide", (left, right), INTEGER)
    return make_divide(left, right)


def make_modulo(left: Expression, right: Expression) -> Expression:
    """Return left % right."""
    if DOUBLE in (left.type, right.type):
        return make_call("remainder", left, right)
    return _make_numeric("modulo", left, right)


def substitute_expressions(
    expression: Expression, replacements: Mapping[Expression, Expression]
) -> Expression:
    """Return `expression` with the outermost occurrences of the keys of `replacements` replaced."""
    results: dict[int, Expression] = {}

    def substitute_node(node: Expression) -> Expression:
        if node in replacements:
            return replacements[node]
        if id(node) not in results and isinstance(node, Operation | Call):
            results[id(node)] = replace_arguments(node, map(substitute_node, node.arguments))
        return results.get(id(node), node)

    return substitute_node(expression)


def replace_arguments(expression: Operation | Call, arguments: Iterable[Expression]) -> Expression:
    """Return the same operation or call on `arguments`."""
    if isinstance(expression, Call):
        return Call(expression.function, tuple(arguments), expression.type)
    return Operation(expression.operator, tuple(arguments), expression.type)
