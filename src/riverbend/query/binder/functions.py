"""Binds calls of scalar functions. A function that is not listed here is refused."""

import difflib
import functools
import math
import re
from collections.abc import Callable

from sqlglot import exp

from riverbend.model.expressions import (
    BOOLEAN,
    DATE,
    DOUBLE,
    INTEGER,
    TEXT,
    Constant,
    Expression,
    Operation,
    Operator,
    ValueType,
    get_column_names,
)
from riverbend.query import builders as build
from riverbend.query.analysis.noise_flow import NoiseFlow
from riverbend.query.binder import dates as date_binder
from riverbend.query.binder.aggregate_calls import AGGREGATE_NAMES
from riverbend.query.binder.constant_tables import bind_options, is_list, make_list_test
from riverbend.query.binder.exact_rounding import record_exact_rounding
from riverbend.query.binder.scopes import QueryBlock
from riverbend.query.binder.windows import WINDOW_FUNCTION_NAMES
from riverbend.query.functions import SIGNATURES
from riverbend.query.optimizer.simplification import simplify_expression
from riverbend.query.refusals import RefusalError
from riverbend.query.syntax.parsing import CLOCK_ADVICE, get_function_name

MISPLACED_AGGREGATE = (
    "an aggregate can appear only in SELECT, HAVING, QUALIFY or ORDER BY, and not inside another; "
    "compute the inner one per patient in a CTE"
)
_FORMAT_FIELD_PATTERNS = {
    "printf": re.compile(r"(%s|%(?:0[1-9])?d)"),
    "format": re.compile(r"(\{\})"),
}
_ANY_COUNT = 1_000
_EMPTY, _SPACE = Constant("", TEXT), Constant(" ", TEXT)
_REST_OF_TEXT = build.make_constant(2**31 - 1)


def make_concatenation(left: Expression, right: Expression) -> Expression:
    """Return left || right."""
    return build.make_call("concat", build.make_cast(left, TEXT), build.make_cast(right, TEXT))


def make_starts_with(text: Expression, prefix: Expression) -> Expression:
    """Return starts_with(text, prefix), as LIKE where that is the same."""
    value = prefix.value if isinstance(prefix, Constant) else None
    if isinstance(value, str) and "%" not in value and "_" not in value:
        pattern = Constant(value + "%", TEXT)
        return Operation("like", (build.coerce_value(text, TEXT), pattern), BOOLEAN)
    return build.make_call("starts_with", text, prefix)


def _make_concat(*values: Expression) -> Expression:
    texts = (
        build.make_variadic("coalesce", build.make_cast(item, TEXT), _EMPTY) for item in values
    )
    return functools.reduce(make_concatenation, texts)


def _make_concat_with_separator(separator: Expression, *values: Expression) -> Expression:
    joined = _make_concat(*(make_concatenation(separator, value) for value in values))
    start = build.make_add(build.make_call("length", separator), build.ONE)
    return build.make_call("substring", joined, start, _REST_OF_TEXT)


def _make_formatted(function: str, template: Expression, *values: Expression) -> Expression:
    pattern = _FORMAT_FIELD_PATTERNS[function]
    parts = pattern.split(str(template.value)) if isinstance(template, Constant) else []
    texts, fields = parts[::2], parts[1::2]
    if len(texts) != len(values) + 1 or any(set(text) & set("%{}") for text in texts):
        raise RefusalError(
            "use a constant format with one %s, %d or %02d (printf) or one {} (format) for each "
            "value, or ||"
        )
    result: Expression = Constant(texts[0], TEXT)
    for value, field, text in zip(values, fields, texts[1:], strict=True):
        if field.endswith("d"):
            value = build.coerce_value(value, INTEGER)
        if width := field[1:-1]:
            value = _pad_with_zeros(value, int(width))
        result = make_concatenation(make_concatenation(result, value), Constant(text, TEXT))
    return result


def _pad_with_zeros(number: Expression, width: int) -> Expression:
    """Return `number` as text of at least `width` characters, as %0Nd does."""
    is_negative = build.make_comparison("less", number, build.ZERO)
    digits = build.make_cast(_make_absolute(number), TEXT)
    length = build.make_subtract(build.make_constant(width), is_negative)
    length = build.make_variadic("greatest", length, build.make_call("length", digits))
    padded = build.make_call(
        "right", make_concatenation(Constant("0" * width, TEXT), digits), length
    )
    return make_concatenation(build.make_case(is_negative, Constant("-", TEXT), _EMPTY), padded)


def _make_whole(operator: Operator, value: Expression) -> Expression:
    result = build.make_operation(operator, DOUBLE, value)
    return build.make_cast(result, ValueType("decimal")) if value.type.kind == "decimal" else result


def _make_round(value: Expression, places: Expression = build.ZERO) -> Expression:
    value, places = build.require_number(value), build.coerce_value(places, INTEGER)
    count = places.value if isinstance(places, Constant) else None
    if isinstance(count, int) and count >= 0 and value.type != DOUBLE:
        is_rounded = count < value.type.scale
        return build.make_cast(value, ValueType("decimal", count)) if is_rounded else value
    if count == 0:
        return build.make_operation("round", DOUBLE, value)
    if isinstance(count, int) and count < 0:
        factor = build.make_operation(
            "power", DOUBLE, build.make_constant(10), Constant(-count, INTEGER)
        )
        quotient = build.make_operation("round", DOUBLE, build.make_divide(value, factor))
        return build.make_cast(build.make_multiply(quotient, factor), value.type)
    factor = build.make_operation("power", DOUBLE, build.make_constant(10), places)
    scaled = build.make_operation("round", DOUBLE, build.make_multiply(value, factor))
    return build.make_divide(scaled, factor)


def _has_exact_round(block: QueryBlock, value: Expression, places: Expression) -> bool:
    """Return whether `value` is a double, and neither it nor `places` has noise."""
    if value.type != DOUBLE:
        return False
    if block.level != "cells":
        return True
    flow = NoiseFlow(block.relation, block.compilation.noised_names)
    return not flow.trace_expressions([value, places])


def _round_exact_value(value: Expression, places: Expression) -> Expression:
    """Round a double as DuckDB does: 6.85 is stored below the half, although 6.85 * 10 is 68.5."""
    places = simplify_expression(build.coerce_value(places, INTEGER), {})
    if isinstance(places, Constant) and not (isinstance(places.value, int) and places.value > 0):
        return _make_round(value, places)
    factor = build.make_operation("power", DOUBLE, build.make_constant(10), places)
    return build.make_divide(build.make_operation("round_product", DOUBLE, value, factor), factor)


def _make_typed_round(value: Expression, places: Expression = build.ZERO) -> Expression:
    """Like _make_round, with DuckDB's type: an integer or a decimal never becomes a double."""
    value, places = build.require_number(value), build.coerce_value(places, INTEGER)
    places = simplify_expression(places, {})
    if value.type == DOUBLE:
        return _make_round(value, places)
    if isinstance(places, Constant):
        if isinstance(places.value, int):
            # Any 64-bit value rounds to 0 at -20 places, and 10^309 overflows.
            places = Constant(max(places.value, -20), INTEGER)
        is_whole = isinstance(places.value, int) and places.value < 0
        result = _make_round(value, places)
        return build.make_cast(result, ValueType(value.type.kind)) if is_whole else result
    # Whole units of the last decimal place are exact as doubles, so a half stays a half.
    unit_count = build.make_constant(10.0**value.type.scale)
    units = build.make_operation("round", DOUBLE, build.make_multiply(value, unit_count))
    exponent = build.make_subtract(build.make_constant(value.type.scale), places)
    exponent = build.make_case(
        build.make_comparison("less", exponent, build.ZERO), build.ZERO, exponent
    )
    step = build.make_operation("power", DOUBLE, build.make_constant(10), exponent)
    rounded = build.make_multiply(_make_round(build.make_divide(units, step)), step)
    return build.make_cast(build.make_divide(rounded, unit_count), value.type)


def _make_format_of_doubles(template: Expression, *values: Expression) -> Expression:
    """Return format(), which in DuckDB prints a decimal as a double."""
    types = (DOUBLE if value.type.kind == "decimal" else value.type for value in values)
    return _make_formatted("format", template, *map(build.make_cast, values, types))


def _make_truncated(value: Expression) -> Expression:
    if value.type == INTEGER:
        return value
    is_negative = build.make_comparison("less", value, build.ZERO)
    return build.make_case(is_negative, _make_whole("ceil", value), _make_whole("floor", value))


def _make_sign(value: Expression) -> Expression:
    is_positive = build.make_comparison("greater", value, build.ZERO)
    return build.make_subtract(is_positive, build.make_comparison("less", value, build.ZERO))


def _make_absolute(value: Expression) -> Expression:
    value = build.require_number(value)
    return Operation("abs", (value,), value.type)


def _make_logarithm(first: Expression, second: Expression | None = None) -> Expression:
    if second is None:
        return build.make_call("log10", first)
    return build.make_divide(build.make_call("log10", second), build.make_call("log10", first))


def _make_null_if(value: Expression, other: Expression) -> Expression:
    return build.make_case(build.make_comparison("equal", value, other), build.NULL, value)


def _make_strftime(first: Expression, second: Expression) -> Expression:
    return build.make_call(
        "strftime", *((second, first) if first.type == TEXT else (first, second))
    )


def _define_call(function: str, *defaults: Expression) -> Callable[..., Expression]:
    """Return a builder of `function`, whose last arguments are `defaults` if they are omitted."""

    def make_with_defaults(*arguments: Expression) -> Expression:
        omitted_count = len(SIGNATURES[function].argument_types) - len(arguments)
        return build.make_call(function, *arguments, *defaults[len(defaults) - omitted_count :])

    return make_with_defaults


def _define_double(operator: Operator) -> Callable[..., Expression]:
    return functools.partial(build.make_operation, operator, DOUBLE)


# Names separated by spaces, the least and the greatest number of arguments, and the builder.
_DEFINITIONS: list[tuple[str, int, int, Callable[..., Expression]]] = [
    ("coalesce ifnull", 1, _ANY_COUNT, functools.partial(build.make_variadic, "coalesce")),
    ("least", 1, _ANY_COUNT, functools.partial(build.make_variadic, "least")),
    ("greatest", 1, _ANY_COUNT, functools.partial(build.make_variadic, "greatest")),
    ("nullif", 2, 2, _make_null_if),
    ("try", 1, 1, lambda value: value),
    ("abs", 1, 1, _make_absolute),
    ("sign", 1, 1, _make_sign),
    ("floor", 1, 1, functools.partial(_make_whole, "floor")),
    ("ceil ceiling", 1, 1, functools.partial(_make_whole, "ceil")),
    ("round", 1, 2, _make_typed_round),
    ("trunc", 1, 1, _make_truncated),
    ("mod", 2, 2, build.make_modulo),
    ("sqrt", 1, 1, _define_double("sqrt")),
    ("ln", 1, 1, _define_double("ln")),
    ("exp", 1, 1, _define_double("exp")),
    ("pow power", 2, 2, _define_double("power")),
    ("log", 1, 2, _make_logarithm),
    ("pi", 0, 0, lambda: Constant(math.pi, DOUBLE)),
    ("upper ucase", 1, 1, _define_call("upper")),
    ("lower lcase", 1, 1, _define_call("lower")),
    ("length len char_length character_length", 1, 1, _define_call("length")),
    ("substr substring", 2, 3, _define_call("substring", _REST_OF_TEXT)),
    ("concat", 1, 32, _make_concat),
    ("concat_ws", 2, 32, _make_concat_with_separator),
    ("starts_with prefix", 2, 2, make_starts_with),
    ("ends_with suffix", 2, 2, _define_call("ends_with")),
    ("strpos instr", 2, 2, _define_call("strpos")),
    ("regexp_extract", 2, 3, _define_call("regexp_extract", build.ZERO)),
    ("regexp_replace", 3, 4, _define_call("regexp_replace", _EMPTY)),
    ("strptime try_strptime", 2, 2, _define_call("strptime")),
    ("printf", 1, 16, functools.partial(_make_formatted, "printf")),
    ("format", 1, 16, _make_format_of_doubles),
    ("strftime", 2, 2, _make_strftime),
    ("date", 1, 1, lambda value: build.make_cast(value, DATE)),
    *((name, 2, 3, _define_call(name, _EMPTY)) for name in ("regexp_matches", "regexp_full_match")),
    *((name, 1, 2, _define_call(name, _SPACE)) for name in ("trim", "ltrim", "rtrim")),
    *((name, 1, 1, _define_call(name)) for name in ("reverse", "ascii", "log10", "log2")),
    *((name, 1, 1, _define_call(name)) for name in ("last_day", "dayname", "monthname")),
    *((name, 2, 2, _define_call(name)) for name in ("left", "right", "contains")),
    *((name, 3, 3, _define_call(name)) for name in ("replace", "split_part", "make_date")),
    *((name, 3, 3, _define_call(name)) for name in ("lpad", "rpad")),
]
_FUNCTIONS = {name: entry[1:] for entry in _DEFINITIONS for name in entry[0].split()}
# Functions whose first argument is a unit, and their total number of arguments.
_UNIT_FUNCTIONS: dict[str, tuple[int, Callable[..., Expression]]] = {
    **dict.fromkeys(("date_diff", "datediff"), (3, date_binder.make_date_difference)),
    **dict.fromkeys(("date_sub", "datesub"), (3, date_binder.make_complete_difference)),
    **dict.fromkeys(("date_trunc", "datetrunc"), (2, date_binder.make_truncation)),
}
_LIST_TESTS = ("list_contains", "array_contains", "list_has", "array_has", "contains")
_ADVICE = {
    **dict.fromkeys(("now", "today", "current_date", "get_current_timestamp"), CLOCK_ADVICE),
    **dict.fromkeys(AGGREGATE_NAMES, MISPLACED_AGGREGATE),
    **dict.fromkeys(
        WINDOW_FUNCTION_NAMES, "a window function needs OVER (PARTITION BY ... ORDER BY ...)"
    ),
    **dict.fromkeys(
        ("random", "uuid", "hash", "md5", "sha256"),
        "random and hashed values are not supported; select rows by their columns",
    ),
    **dict.fromkeys(
        (
            "list",
            "list_contains",
            "array_agg",
            "string_agg",
            "group_concat",
            "listagg",
            "histogram",
        ),
        "lists are not supported; test each value with bool_or(condition), or use COUNT(DISTINCT)",
    ),
    "age": "use date_diff, date_sub or date_part('year', age(later, earlier))",
    "unnest": "write it in FROM, such as FROM unnest([1, 2]) AS t(value)",
}


def bind_function(block: QueryBlock, node: exp.Anonymous) -> Expression:
    """Return the expression for a call of a scalar function."""
    name, arguments = get_function_name(node), node.expressions
    if date_binder.is_interval(node):
        return date_binder.bind_arithmetic(block, node)
    if name in _LIST_TESTS and len(arguments) == 2 and is_list(block, arguments[0]):
        value = block.bind(arguments[1])
        return make_list_test(block, value, bind_options(block, value, arguments[0]))
    if name in ("coalesce", "ifnull") and all(isinstance(item, exp.Column) for item in arguments):
        names = {(item.table.lower(), item.name.lower()) for item in arguments}
        # A column of USING has no qualifier, and stands for more tables after each full join.
        is_qualified = all(table for table, _ in names)
        for item in block.fields if is_qualified else ():
            if item.merged_names and item.merged_names == names:
                return item.expression
    if name in _FUNCTIONS:
        least_count, greatest_count, make_expression = _FUNCTIONS[name]
        _check_argument_count(node, least_count, greatest_count)
        values = list(map(block.bind, arguments))
        if name == "round" and len(values) == 2 and _has_exact_round(block, *values):
            make_expression = _round_exact_value
        result = make_expression(*values)
        record_exact_rounding(block, name, values, result)
        return result
    if name in date_binder.DATE_PART_FUNCTIONS:
        _check_argument_count(node, 1, 1)
        return date_binder.bind_date_part(block, name, arguments[0])
    if name in ("date_part", "datepart"):
        _check_argument_count(node, 2, 2)
        bind_part = functools.partial(date_binder.bind_date_part, block, node=arguments[1])
        return _apply_unit(block, arguments[0], bind_part)
    if name in _UNIT_FUNCTIONS:
        count, make_expression = _UNIT_FUNCTIONS[name]
        _check_argument_count(node, count, count)
        dates = list(map(block.bind, arguments[1:]))

        def make_for_unit(unit: str) -> Expression:
            date_binder.check_resolution(unit)
            return make_expression(unit, *dates)

        return _apply_unit(block, arguments[0], make_for_unit)
    if name == "date_add":
        _check_argument_count(node, 2, 2)
        interval = date_binder.bind_interval(block, arguments[1])
        return date_binder.add_interval(block.bind(arguments[0]), interval)
    if name == "time_bucket":
        _check_argument_count(node, 2, 3)
        origin = block.bind(arguments[2]) if arguments[2:] else None
        width = date_binder.bind_interval(block, arguments[0])
        return date_binder.make_time_bucket(width, block.bind(arguments[1]), origin)
    known_names = [*_FUNCTIONS, *_UNIT_FUNCTIONS, *AGGREGATE_NAMES]
    close_names = difflib.get_close_matches(name[:40], known_names, 1, 0.75)
    advice = (
        f"did you mean {close_names[0]}?" if close_names else "docs/sql.md lists those that are"
    )
    raise RefusalError(_ADVICE.get(name, f"this function is not supported; {advice}"))


def _check_argument_count(node: exp.Anonymous, least: int, greatest: int) -> None:
    if not least <= len(node.expressions) <= greatest:
        expected = str(least) if least == greatest else f"{least} to {greatest}"
        raise RefusalError(f"give {node.name} {expected} arguments, not {len(node.expressions)}")


def _apply_unit(
    block: QueryBlock, node: exp.Expr, make_for_unit: Callable[[str], Expression]
) -> Expression:
    """Return make_for_unit(unit), for a unit that is a literal or a parameter."""
    advice = "the first argument must be a unit in quotes, such as 'day', or a parameter"
    unit = None if isinstance(node, exp.Column) else build.coerce_value(block.bind(node), TEXT)
    if unit is None or get_column_names(unit):
        raise RefusalError(advice)
    values = block.compilation.inference.infer_domain(unit, None).values
    if not values or len(values) > 16:
        raise RefusalError(advice)
    branches = []
    for value in values:
        is_chosen = build.make_comparison("equal", unit, Constant(value, TEXT))
        branches += [is_chosen, make_for_unit(str(value))]
    return branches[-1] if len(values) == 1 else build.make_case(*branches[:-2], branches[-1])


def bind_text_syntax(block: QueryBlock, node: exp.Expr) -> Expression:
    """Return the expression for SUBSTRING, TRIM, POSITION or text[start:end]."""

    def bind_argument(parent: exp.Expr, name: str, default: Expression) -> Expression:
        return block.bind(parent.args[name]) if parent.args.get(name) else default

    text = block.bind(node.this)
    if isinstance(node, exp.Substring):
        start = bind_argument(node, "start", build.ONE)
        return build.make_call(
            "substring", text, start, bind_argument(node, "length", _REST_OF_TEXT)
        )
    if isinstance(node, exp.Trim):
        function = {"LEADING": "ltrim", "TRAILING": "rtrim"}.get(
            str(node.args.get("position")), "trim"
        )
        return build.make_call(function, text, bind_argument(node, "expression", _SPACE))
    if isinstance(node, exp.StrPosition):
        return build.make_call("strpos", text, bind_argument(node, "substr", build.NULL))
    if len(node.expressions) != 1:
        raise RefusalError("write a slice as text[start:end]")
    (index,) = node.expressions
    if not isinstance(index, exp.Slice):
        return build.make_call("substring", text, block.bind(index), build.ONE)
    start, end = (
        bind_argument(index, "this", build.ONE),
        bind_argument(index, "expression", _REST_OF_TEXT),
    )
    return build.make_call("slice", text, start, end)
