"""Evaluates operations on NumPy arrays, exactly as model/expressions.py defines them.

The arrays are mostly a column's whole domain, which yields a lookup table. They are a block's rows
only for the operations that have no kernel, such as a remainder or a sum of months.
"""

import bisect
import re
from collections.abc import Callable, Sequence
from functools import partial, reduce
from typing import Any

import numpy as np
from numpy.typing import NDArray

from riverbend.engine.double_functions import apply_double_function
from riverbend.model.expressions import MAX_DATE, MIN_DATE, Operation, Value, ValueType
from riverbend.storage.months import to_days, to_months

Values = NDArray[Any]
MIN_INTEGER = -(2**63)
NO_NULLS = np.zeros(1, np.bool_)
_DTYPES: dict[str, Any] = {"double": np.float64, "text": object, "boolean": np.bool_}


class Array:
    """Values and their NULL flags. Either may have length 1, which stands for any length.

    An array is static if it depends on no parameter; what derives from it can then be kept.
    Whether a result's flags are NO_NULLS never depends on the values of a column.
    """

    __slots__ = ("derived", "is_sorted", "is_static", "nulls", "values")

    def __init__(self, values: Values, nulls: Values = NO_NULLS) -> None:
        self.values = values
        self.nulls = nulls
        self.is_static = False
        # Whether the values ascend, with at most one NULL after them.
        self.is_sorted = False
        self.derived: dict[object, Any] = {}

    def has_nulls(self) -> bool:
        """Return whether any element is NULL."""
        return self.nulls is not NO_NULLS and b"\1" in self.nulls.tobytes()

    def match_truth(self, expected: bool) -> Values:
        """Return where this Boolean array is `expected`, and so not NULL."""
        matches = self.values.astype(np.bool_, copy=False)
        matches = matches if expected else ~matches
        return matches if self.nulls is NO_NULLS else matches & ~self.nulls

    def take_rows(self, indexes: Values) -> "Array":
        """Return the elements at indexes."""
        nulls = self.nulls if len(self.nulls) == 1 else self.nulls.take(indexes, mode="clip")
        return Array(self.values.take(indexes, mode="clip"), nulls)

    def to_list(self) -> list[Value]:
        """Return the elements, with None for NULL."""
        values, nulls = np.broadcast_arrays(self.values, self.nulls)
        pairs = zip(values.tolist(), nulls.tolist(), strict=True)
        return [None if is_null else value for value, is_null in pairs]


def create_array(values: Sequence[Value], value_type: ValueType) -> Array:
    """Return values, in which None is NULL, as an array."""
    default = "" if value_type.kind == "text" else 0
    filled = [default if value is None else value for value in values]
    nulls = np.array([value is None for value in values]) if None in values else NO_NULLS
    return Array(np.array(filled, _DTYPES.get(value_type.kind, np.int64)), nulls)


def evaluate_operation(operation: Operation, arguments: Sequence[Array]) -> Array:
    """Return the result of `operation` on `arguments`, which replace its own."""
    if compare := _COMPARISONS.get(operation.operator):
        a, b = arguments
        return Array(compare(a.values, b.values), _merge_nulls(a.nulls, b.nulls))
    with np.errstate(all="ignore"):
        if function := _NULL_AWARE_FUNCTIONS.get(operation.operator):
            return function(arguments)
        if operation.operator == "cast":
            result = _cast(arguments[0].values, operation.arguments[0].type, operation.type)
            if not isinstance(result, Array):
                return Array(result, arguments[0].nulls)
        elif operation.type.kind == "double":
            result = apply_double_function(operation.operator, *(item.values for item in arguments))
        else:
            result = _EXACT_FUNCTIONS[operation.operator](*(item.values for item in arguments))
        return finish_result(result, arguments, operation.type)


def _merge_nulls(a: Values, b: Values) -> Values:
    # NumPy is many times slower if it has to broadcast a Boolean array.
    if a is NO_NULLS or b is NO_NULLS:
        return b if a is NO_NULLS else a
    return a | b


def finish_result(result: Array | Values, arguments: Sequence[Array], type_: ValueType) -> Array:
    """Return result with NULL wherever an argument is NULL or it is not a value of type_."""
    values, nulls = (
        (result.values, result.nulls) if isinstance(result, Array) else (result, NO_NULLS)
    )
    for argument in arguments:
        nulls = _merge_nulls(nulls, argument.nulls)
    if type_.kind == "double":
        nulls = _merge_nulls(nulls, ~np.isfinite(values))
    elif type_.kind == "date":
        nulls = _merge_nulls(nulls, (values < MIN_DATE) | (values > MAX_DATE))
    elif values.dtype == np.int64 and nulls is not NO_NULLS:
        nulls = _merge_nulls(nulls, values == MIN_INTEGER)
    return Array(values, nulls)


def _combine_logic(deciding_value: bool, arguments: Sequence[Array]) -> Array:
    decided = reduce(np.logical_or, (item.match_truth(deciding_value) for item in arguments))
    unknown = reduce(_merge_nulls, (item.nulls for item in arguments))
    nulls = NO_NULLS if unknown is NO_NULLS else unknown & ~decided
    return Array(decided if deciding_value else ~decided, nulls)


def _choose(condition: Values, chosen: Array, other: Array) -> Array:
    values = np.where(condition, chosen.values, other.values)
    if chosen.nulls is NO_NULLS and other.nulls is NO_NULLS:
        return Array(values)
    return Array(values, np.where(condition, chosen.nulls, other.nulls))


def _evaluate_case(arguments: Sequence[Array]) -> Array:
    result = arguments[-1]
    for index in range(len(arguments) - 3, -1, -2):
        result = _choose(arguments[index].match_truth(True), arguments[index + 1], result)
    return result


def _choose_extreme(is_better: Callable[..., Values], arguments: Sequence[Array]) -> Array:
    return reduce(
        lambda a, b: _choose(b.nulls | (~a.nulls & is_better(a.values, b.values)), a, b), arguments
    )


def _evaluate_in(arguments: Sequence[Array]) -> Array:
    subject = arguments[0]
    options = np.concatenate([item.values for item in arguments[1:]])
    if subject.values.dtype != object:
        return Array(np.isin(subject.values, options), subject.nulls)
    members = map(set(options.tolist()).__contains__, subject.values.tolist())
    return Array(np.fromiter(members, np.bool_, len(subject.values)), subject.nulls)


def match_prefix(texts: Array, prefix: str) -> Values:
    """Return which texts start with prefix."""
    if not texts.is_sorted:
        return np.array([text.startswith(prefix) for text in texts.values.tolist()], np.bool_)
    matches = np.zeros(len(texts.values), np.bool_)
    ordered = texts.values[: len(texts.values) - texts.nulls[-1]]
    end = bisect.bisect_right(ordered, prefix, key=lambda text: text[: len(prefix)])
    matches[bisect.bisect_left(ordered, prefix) : end] = True
    return matches


def _evaluate_like(arguments: Sequence[Array]) -> Array:
    texts, pattern = arguments[0], arguments[1].values[0]
    prefix = pattern.rstrip("%")
    if prefix != pattern and "%" not in prefix and "_" not in prefix:
        matches = match_prefix(texts, prefix)
    else:
        parts = [".".join(map(re.escape, part.split("_"))) for part in pattern.split("%")]
        # Atomic groups prevent backtracking, which is exponential in the number of % signs.
        middle = "".join(f"(?>.*?{part})" for part in parts[1:-1])
        ending = f".*{parts[-1]}" if len(parts) > 1 else ""
        match = re.compile(parts[0] + middle + ending, re.DOTALL).fullmatch
        matches = np.array([match(text) is not None for text in texts.values.tolist()], np.bool_)
    return Array(matches, _merge_nulls(texts.nulls, arguments[1].nulls))


def _add(a: Values, b: Values) -> Array:
    result = a + b
    return Array(result, (a ^ result) & (b ^ result) < 0)


def _subtract(a: Values, b: Values) -> Array:
    result = a - b
    return Array(result, (a ^ b) & (a ^ result) < 0)


def _multiply(a: Values, b: Values) -> Array:
    result = a * b
    # A product that wraps is off by a multiple of 2**64, far more than any rounding error.
    estimate = np.multiply(a, b, dtype=np.float64)
    return Array(result, np.abs(estimate - result) > np.maximum(np.abs(estimate) / 1024, 2.0**62))


def _find_remainder(a: Values, b: Values) -> Array:
    return Array(np.fmod(a, np.where((b == 0) | (b == -1), 1, b)), b == 0)


def _divide_integers(a: Values, b: Values) -> Array:
    return Array((a - _find_remainder(a, b).values) // np.where(b == 0, 1, b), b == 0)


def _cast(values: Values, source: ValueType, target: ValueType) -> Array | Values:
    if target.kind == "double":
        doubles: Values = values.astype(np.float64, copy=False)
        return doubles / float(10**source.scale) if source.scale else doubles
    if source.kind == "double":
        is_decimal = target.kind == "decimal"
        whole = (
            apply_double_function("round", values * float(10**target.scale))
            if is_decimal
            else np.rint(values)
        )
        return Array(whole.astype(np.int64), ~((whole >= -(2.0**63)) & (whole < 2.0**63)))
    values = values.astype(np.int64, copy=False)
    factor = 10 ** abs(target.scale - source.scale)
    if target.scale >= source.scale:
        return _multiply(values, np.array([factor])) if factor > 1 else values
    remainder = np.fmod(values, factor)
    carry = np.sign(remainder) * (2 * np.abs(remainder) >= factor)
    return Array((values - remainder) // factor + carry)


def _add_months(days: Values, month_counts: Values) -> Values:
    months = to_months(days)
    targets = months + month_counts.clip(-(10**6), 10**6)
    result: Values = np.minimum(to_days(targets) + days - to_days(months), to_days(targets + 1) - 1)
    return result


_NULL_AWARE_FUNCTIONS: dict[str, Callable[[Sequence[Array]], Array]] = {
    "and": partial(_combine_logic, False),
    "or": partial(_combine_logic, True),
    "is_null": lambda arguments: Array(arguments[0].nulls),
    "in": _evaluate_in,
    "like": _evaluate_like,
    "case": _evaluate_case,
    "coalesce": partial(reduce, lambda a, b: _choose(a.nulls, b, a)),
    "least": partial(_choose_extreme, np.less_equal),
    "greatest": partial(_choose_extreme, np.greater_equal),
}
_COMPARISONS: dict[str, Callable[[Values, Values], Values]] = {
    "equal": np.equal,
    "not_equal": np.not_equal,
    "less": np.less,
    "less_equal": np.less_equal,
    "greater": np.greater,
    "greater_equal": np.greater_equal,
}
_EXACT_FUNCTIONS: dict[str, Callable[..., Array | Values]] = {
    "not": np.logical_not,
    "add": _add,
    "subtract": _subtract,
    "multiply": _multiply,
    "integer_divide": _divide_integers,
    "modulo": _find_remainder,
    "abs": np.abs,
    "year": lambda days: to_months(days) // 12 + 1970,
    "month": lambda days: to_months(days) % 12 + 1,
    "day": lambda days: days - to_days(to_months(days)) + 1,
    "add_months": _add_months,
}
