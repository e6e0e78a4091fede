"""Binds intervals, arithmetic and the date functions.

There are no timestamp or interval values. A date plus an interval is a date, an interval of days
is an integer, and an interval of months can only be added to a date.
"""

import datetime
import re
from typing import NamedTuple

from sqlglot import exp

from riverbend.model.expressions import (
    DATE,
    DOUBLE,
    INTEGER,
    Call,
    Constant,
    Expression,
    Operation,
    Operator,
)
from riverbend.query import builders as build
from riverbend.query.binder.scopes import QueryBlock
from riverbend.query.refusals import RefusalError
from riverbend.query.syntax.parsing import get_function_name, unwrap_parentheses

_MONTHS_PER_UNIT = {"month": 1, "quarter": 3, "year": 12, "decade": 120}
_DAYS_PER_UNIT = {"day": 1, "week": 7}
_UNITS_PER_DAY = {"day": 1, "hour": 24, "minute": 1440, "second": 86400}
_UNIT_ALIASES = {"y": "year", "yr": "year", "mon": "month", "d": "day", "w": "week"}
_UNIT_ALIASES |= {"dayofmonth": "day", "weekofyear": "week", "weekday": "dow"}
_UNIT_ALIASES |= {"dayofweek": "dow", "dayofyear": "doy"}
_CORE_PARTS: dict[str, Operator] = {"year": "year", "month": "month", "day": "day"}
_OTHER_PARTS = ("quarter", "decade", "week", "dow", "isodow", "doy", "isoyear", "yearweek")
DATE_PART_FUNCTIONS = (
    *(*_CORE_PARTS, *_OTHER_PARTS, "epoch"),
    *("dayofmonth", "dayofweek", "dayofyear", "weekday", "weekofyear"),
)
_INTERVAL_FUNCTIONS = {f"to_{unit}s": unit for unit in (*_MONTHS_PER_UNIT, *_DAYS_PER_UNIT)}
_TIMESTAMP_PATTERN = re.compile(r"[0-9]{4}-[0-9]{1,2}-[0-9]{1,2}[ T][0:.]*[1-9]")
_NUMBER_PATTERN = re.compile(r"[0-9]+(\.[0-9]*)?")
_INTERVAL_TEXT_PATTERN = re.compile(r"\s*([+-]?[0-9]{1,9})\s*([a-zA-Z]+)\s*")


class Interval(NamedTuple):
    """Whole months, then whole days."""

    months: Expression = build.ZERO
    days: Expression = build.ZERO


def _normalize_unit(text: str) -> str:
    unit = text.strip().lower().removesuffix("s")
    return _UNIT_ALIASES.get(unit, unit)


def is_interval(node: exp.Expr) -> bool:
    """Return whether the syntax of `node` makes it an interval."""
    match node:
        case exp.Paren() | exp.Neg():
            return is_interval(node.this)
        case exp.Mul():
            return is_interval(node.this) or is_interval(node.expression)
        case exp.Add() | exp.Sub():
            return is_interval(node.expression) and is_interval(node.this)
        case exp.Cast():
            return node.to.is_type("interval")
    return isinstance(node, exp.Interval) or get_function_name(node) in _INTERVAL_FUNCTIONS


def bind_interval(block: QueryBlock, node: exp.Expr) -> Interval:
    """Return the interval for `node`. An integer counts as days."""
    node = unwrap_parentheses(node)
    if not is_interval(node):
        return Interval(days=build.coerce_value(block.bind(node), INTEGER))
    match node:
        case exp.Neg():
            return Interval(*map(build.make_negation, bind_interval(block, node.this)))
        case exp.Mul():
            span, factor = sorted((node.this, node.expression), key=is_interval, reverse=True)
            count = build.coerce_value(block.bind(factor), INTEGER)
            return Interval(*(_multiply(part, count) for part in bind_interval(block, span)))
        case exp.Add() | exp.Sub():
            first, second = bind_interval(block, node.this), bind_interval(block, node.expression)
            signed = second if isinstance(node, exp.Add) else map(build.make_negation, second)
            return Interval(*map(_add, first, signed))
        case exp.Anonymous() if len(node.expressions) == 1:
            unit = _INTERVAL_FUNCTIONS[get_function_name(node)]
            return _make_interval(block.bind(node.expressions[0]), unit)
        case exp.Interval() if node.args.get("unit"):
            count = build.coerce_value(block.bind(node.this), INTEGER)
            if node.this.is_string and not node.this.name.strip().lstrip("+-").isdecimal():
                raise RefusalError("an interval must be a whole number of days, months or years")
            return _make_interval(count, node.text("unit"))
    text = unwrap_parentheses(node.this) if isinstance(node, exp.Cast) else node.this
    if isinstance(text, exp.DPipe) and text.expression.is_string:
        return _make_interval(block.bind(text.this), text.expression.name)
    return _parse_interval(text)


def _parse_interval(literal: object) -> Interval:
    text = literal.name if isinstance(literal, exp.Literal) else ""
    if not text or len(text) > 100 or _INTERVAL_TEXT_PATTERN.sub("", text):
        raise RefusalError("write an interval as INTERVAL 30 DAY, or INTERVAL ($days) DAY")
    total = Interval()
    for count, unit in _INTERVAL_TEXT_PATTERN.findall(text):
        total = Interval(*map(_add, total, _make_interval(build.make_constant(int(count)), unit)))
    return total


def _make_interval(count: Expression, unit_text: str) -> Interval:
    unit, count = _normalize_unit(unit_text), build.coerce_value(count, INTEGER)
    if unit in _MONTHS_PER_UNIT:
        return Interval(months=_multiply(count, build.make_constant(_MONTHS_PER_UNIT[unit])))
    if unit in _DAYS_PER_UNIT:
        return Interval(days=_multiply(count, build.make_constant(_DAYS_PER_UNIT[unit])))
    raise RefusalError("the data has dates without a time of day; use days, weeks, months or years")


def _add(left: Expression, right: Expression) -> Expression:
    return (
        left
        if right == build.ZERO
        else right
        if left == build.ZERO
        else build.make_add(left, right)
    )


def _multiply(part: Expression, factor: Expression) -> Expression:
    if part == build.ZERO or factor == build.ONE:
        return part
    return factor if part == build.ONE else build.make_multiply(part, factor)


def add_interval(value: Expression, interval: Interval) -> Expression:
    """Return `value`, a date or a number of days, plus `interval`."""
    if value.type != INTEGER or interval.months != build.ZERO:
        value = build.coerce_value(value, DATE)
    if interval.months != build.ZERO:
        value = Operation("add_months", (value, interval.months), DATE)
    return _add(value, interval.days)


def bind_arithmetic(block: QueryBlock, node: exp.Expr) -> Expression:
    """Return the expression for +, -, * or an interval."""
    if is_interval(node):
        interval = bind_interval(block, node)
        if interval.months != build.ZERO:
            raise RefusalError(
                "months and years vary in length, so they can only be added to a date; "
                "write `later <= earlier + INTERVAL 1 YEAR`, or INTERVAL 365 DAY"
            )
        return interval.days
    if isinstance(node, exp.Neg):
        return build.make_negation(block.bind(node.this))
    left, right = node.this, node.expression
    if isinstance(node, exp.Add) and is_interval(left):
        left, right = right, left
    if is_interval(right):
        interval = bind_interval(block, right)
        if isinstance(node, exp.Sub):
            interval = Interval(*map(build.make_negation, interval))
        return add_interval(block.bind(left), interval)
    builders = {"add": build.make_add, "sub": build.make_subtract, "mul": build.make_multiply}
    return builders[node.key](block.bind(left), block.bind(right))


def bind_date_part(block: QueryBlock, unit_text: str, node: exp.Expr) -> Expression:
    """Return one part of the date `node`, of a difference of dates, or of age(later, earlier)."""
    call = node.parent
    unit, node = _normalize_unit(unit_text), unwrap_parentheses(node)
    if (
        get_function_name(node) == "age"
        and len(node.expressions) == 2
        and unit in ("year", "month")
    ):
        later, earlier = map(block.bind, node.expressions)
        split_months = build.make_integer_divide if unit == "year" else build.make_modulo
        return split_months(_count_age_months(later, earlier), build.make_constant(12))
    value = block.bind(node)
    if unit == "epoch":
        if _find_divisor(call) < _UNITS_PER_DAY["second"]:
            check_resolution("second")
        epoch = Constant(0, DATE)
        days = value if value.type == INTEGER else build.make_subtract(value, epoch)
        return build.make_multiply(days, Constant(86400.0, DOUBLE))
    return value if value.type == INTEGER and unit == "day" else _make_part(unit, value)


def check_resolution(unit_text: str) -> None:
    """Refuse a unit below a day."""
    if _UNITS_PER_DAY.get(_normalize_unit(unit_text), 1) > 1:
        raise RefusalError(
            "import keeps a timestamp's date and not its time of day, so hours, minutes and "
            "seconds would be wrong; use date_diff('day', a, b), or ask the "
            "hospitals to export the duration as an integer column"
        )


def check_time_texts(block: QueryBlock, node: exp.Expr, expression: Expression) -> None:
    """Refuse node, bound as expression, if it is a literal or a format with a time of day."""
    has_time: object = node.is_string and _TIMESTAMP_PATTERN.match(node.name)
    match expression:
        case Call("strftime" | "strptime", (_, date_format)):
            formats = block.compilation.inference.infer_domain(date_format, None).values or ()
            texts = [str(item).replace("%%", "") for item in formats]
            if expression.function == "strptime" and any(re.search("%[zZ]", t) for t in texts):
                raise RefusalError(
                    "with %z or %Z, the date would depend on the time zone of a hospital's "
                    "machines; parse the text without its zone, as in left(text, 10)"
                )
            has_time = any(re.search("%-?[HIMSpTXcfgn]", text) for text in texts)
    if has_time:
        check_resolution("second")


def _find_divisor(node: exp.Expr | None) -> float:
    """Return the product of the literals that divide node, or the difference that contains it."""
    divisor = 1.0
    while node and isinstance(node.parent, exp.Paren | exp.Sub | exp.Cast | exp.Div | exp.IntDiv):
        if isinstance(node.parent, exp.Div | exp.IntDiv):
            divisor *= _multiply_literals(node.parent.expression)
        node = node.parent
    return divisor


def _multiply_literals(node: exp.Expr) -> float:
    node = unwrap_parentheses(node)
    if isinstance(node, exp.Mul):
        return _multiply_literals(node.this) * _multiply_literals(node.expression)
    return (
        float(node.name)
        if isinstance(node, exp.Literal) and _NUMBER_PATTERN.fullmatch(node.name)
        else 1
    )


def _count_age_months(later: Expression, earlier: Expression) -> Expression:
    """Return the whole months of age(). Unlike in date_sub, 28 February is before the 29th."""
    month_length = build.make_constant(32)
    months = build.make_multiply(make_date_difference("month", earlier, later), month_length)
    days = build.make_subtract(_make_part("day", later), _make_part("day", earlier))
    return build.make_integer_divide(build.make_add(months, days), month_length)


def _make_part(unit: str, value: Expression) -> Expression:
    if unit in _CORE_PARTS:
        return Operation(_CORE_PARTS[unit], (build.coerce_value(value, DATE),), INTEGER)
    if unit in _OTHER_PARTS:
        return build.make_call("date_part", build.make_constant(unit), value)
    raise RefusalError(f"the date part must be one of {', '.join((*_CORE_PARTS, *_OTHER_PARTS))}")


def make_date_difference(unit_text: str, start: Expression, end: Expression) -> Expression:
    """Return date_diff: the number of boundaries of the unit from `start` to `end`."""
    unit = _normalize_unit(unit_text)
    start, end = build.coerce_value(start, DATE), build.coerce_value(end, DATE)
    days = build.make_subtract(end, start)
    if unit in _UNITS_PER_DAY:
        return _multiply(days, build.make_constant(_UNITS_PER_DAY[unit]))
    if unit == "week":
        return build.make_integer_divide(days, build.make_constant(7))
    _check_unit(unit)

    def count_units(value: Expression) -> Expression:
        if unit in ("year", "decade"):
            return _make_part(unit, value)
        units_per_year = build.make_constant(12 // _MONTHS_PER_UNIT[unit])
        whole_years = build.make_multiply(_make_part("year", value), units_per_year)
        return build.make_add(whole_years, _make_part(unit, value))

    return build.make_subtract(count_units(end), count_units(start))


def make_complete_difference(unit_text: str, start: Expression, end: Expression) -> Expression:
    """Return date_sub: the number of whole units from `start` to `end`."""
    unit = _normalize_unit(unit_text)
    if unit not in _MONTHS_PER_UNIT:
        return make_date_difference(unit, start, end)
    return build.make_call("date_sub", build.make_constant(unit), start, end)


def make_truncation(unit_text: str, value: Expression) -> Expression:
    """Return date_trunc, as a date."""
    unit = _normalize_unit(unit_text)
    _check_unit(unit)
    if unit == "day":
        return build.coerce_value(value, DATE)
    return build.make_call("date_trunc", build.make_constant(unit), value)


def _check_unit(unit: str) -> None:
    units = (*_DAYS_PER_UNIT, *_MONTHS_PER_UNIT)
    if unit not in units:
        raise RefusalError(f"the unit must be one of {', '.join(units)}")


def make_time_bucket(width: Interval, value: Expression, origin: Expression | None) -> Expression:
    """Return time_bucket: the start of the period of `width` that holds the date `value`."""
    if build.ZERO not in width:
        raise RefusalError("the width must be in days or in months, not both")
    unit, size = ("day", width.days) if width.months == build.ZERO else ("month", width.months)
    origin = origin or build.make_constant(datetime.date(2000, 1, 3 if unit == "day" else 1))
    remainder = build.make_modulo(make_date_difference(unit, origin, value), size)
    offset = build.make_negation(build.make_modulo(build.make_add(remainder, size), size))
    step = Interval(days=offset) if unit == "day" else Interval(months=offset)
    return add_interval(make_truncation(unit, value), step)
