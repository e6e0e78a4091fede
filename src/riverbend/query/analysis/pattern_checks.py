"""Checks that no pattern or format can fail, or take unbounded time, on any data."""

import itertools
import re
from collections.abc import Callable, Iterable

from riverbend.model.expressions import (
    TEXT,
    Call,
    Constant,
    Expression,
    Operation,
    Value,
)
from riverbend.query import limits
from riverbend.query.analysis.inference import DomainInference
from riverbend.query.functions import SIGNATURES
from riverbend.query.refusals import RefusalError
from riverbend.query.render.evaluation import evaluate_constants
from riverbend.system.errors import InvalidRequestError
from riverbend.system.text import quote_value

# The binder itself supplies the public arguments of these.
_TRUSTED_FUNCTIONS = ("date_part", "date_trunc", "date_sub", "decimal_to_text")
# The tokens of RE2's syntax. One that is `skipped` does not change what a repetition applies to.
_REGEXP_TOKEN_PATTERN = re.compile(
    r"\{(?P<counts>[0-9]{1,9}(?:,[0-9]{0,9})?)\}"
    r"|(?P<skipped>[*+?]|\(\?[a-zA-Z-]*\)|\\Q\\E)"
    r"|\\Q.*?(?:\\E|\Z)|\\[pPx]\{[^}]*\}|\\[pP]?."
    r"|\[\^?+\]?+(?>\[:\^?[a-z]+:\]|\\.|[^\]])*+\]?|.",
    re.DOTALL,
)
# A class such as \pL compiles to about as many instructions as this many bytes of a pattern.
_UNICODE_CLASS_SIZE = 1500
# Nanoseconds of compilation. RE2's time is quadratic in the optional elements of a pattern.
_LITERAL_TIME, _CLASS_TIME, _UNICODE_CLASS_TIME, _BRANCH_PAIR_TIME = 10_000, 30_000, 3_000_000, 7


class PatternCheck:
    """Tries each public argument of a function with every value that it can take."""

    def __init__(self, inference: DomainInference, limits_size: bool = True) -> None:
        self._inference = inference
        self._limits_size = limits_size
        self._checked_calls: set[Call] = set()

    def check_arguments(self, expression: Expression) -> None:
        """Refuse `expression` if it has a pattern, format or width that may be invalid."""
        if isinstance(expression, Operation) and expression.operator == "like":
            _check_like_patterns(_list_values(expression.arguments[1], self._inference))
        if not isinstance(expression, Call) or expression.function in _TRUSTED_FUNCTIONS:
            return
        public_indexes = SIGNATURES[expression.function].public_indexes
        if not public_indexes:
            return
        options = [
            _list_values(argument, self._inference) if index in public_indexes else (None,)
            for index, argument in enumerate(expression.arguments)
        ]
        if expression.function in ("like_escape", "ilike_escape"):
            _check_like_patterns(options[1])
            _check_escapes(options[1], options[2], expression.function == "ilike_escape")
        if expression.function.startswith("regexp") and self._limits_size:
            _check_regexp_sizes(options[1])
        rows = itertools.islice(itertools.product(*options), limits.MAX_PATTERNS + 1)
        calls = dict.fromkeys(_make_sample_call(expression, row) for row in rows)
        new_calls = [call for call in calls if call not in self._checked_calls]
        self._checked_calls.update(new_calls)
        if len(self._checked_calls) > limits.MAX_PATTERNS:
            raise RefusalError(
                f"a statistic may have at most {limits.MAX_PATTERNS} regular expressions and "
                "formats, counting each value of a parameter; use LIKE or IN"
            )
        try:
            # No signal interrupts DuckDB while it binds a statement, so each is short.
            chunks = (new_calls[index : index + 8] for index in range(0, len(new_calls), 8))
            results = [value for chunk in chunks for value in evaluate_constants(chunk, {})]
        except InvalidRequestError as error:
            raise RefusalError(f"its pattern or format is invalid ({error}); correct it") from None
        if None in results and expression.function != "strptime":
            raise RefusalError("its pattern, format or width is invalid; correct it")


def _make_sample_call(call: Call, values: tuple[Value, ...]) -> Call:
    """Return `call` on `values`, with a valid sample in place of each None."""
    arguments = []
    for argument, value in zip(call.arguments, values, strict=True):
        sample: Value = "1" if argument.type == TEXT else 1
        arguments.append(Constant(sample if value is None else value, argument.type))
    return Call(call.function, tuple(arguments), call.type)


def _list_values(argument: Expression, inference: DomainInference) -> tuple[Value, ...]:
    values = inference.infer_domain(argument, None).list_values(argument.type)
    if values is None:
        raise RefusalError("a parameter used in a pattern, format or width must list its values")
    return values


def _check_like_patterns(patterns: Iterable[Value]) -> None:
    for pattern in patterns:
        if str(pattern).count("%") > limits.MAX_LIKE_WILDCARDS:
            raise RefusalError(
                f"the pattern {quote_value(pattern)} has more than {limits.MAX_LIKE_WILDCARDS} "
                "% wildcards; use regexp_matches"
            )


def _check_regexp_sizes(patterns: Iterable[Value]) -> None:
    """Bound the time to compile each pattern, which an executor spends only if it has a row."""
    for pattern in patterns:
        if measure_regexp(str(pattern)) > limits.MAX_REGEXP_SIZE:
            raise RefusalError(
                f"with its repetitions expanded, the pattern {quote_value(pattern)} is over the "
                f"limit of {limits.MAX_REGEXP_SIZE} bytes; write + or * in place of {{n}}"
            )


def measure_regexp(pattern: str) -> int:
    """Return the bytes of `pattern` after each counted repetition is expanded."""

    def count_bytes(token: re.Match[str]) -> int:
        if token["counts"] or token["skipped"]:
            return 0
        return len(token[0].encode()) + _UNICODE_CLASS_SIZE * _count_unicode_classes(token)

    return _sum_expanded_tokens(pattern, count_bytes)


def estimate_compilation_time(pattern: str) -> int:
    """Return the nanoseconds in which DuckDB compiles `pattern`."""

    def estimate_token_time(token: re.Match[str]) -> int:
        is_class = token[0][0] in ".[\\"
        time = _CLASS_TIME if is_class else _LITERAL_TIME
        return time + _UNICODE_CLASS_TIME * _count_unicode_classes(token)

    def count_branches(token: re.Match[str]) -> int:
        if token["counts"]:
            low, comma, high = token["counts"].partition(",")
            return max(int(high or 0) - int(low), 1) if comma else 0
        return token[0] in ("?", "*", "+")

    time = _sum_expanded_tokens(pattern, estimate_token_time)
    return time + _BRANCH_PAIR_TIME * _sum_expanded_tokens(pattern, count_branches) ** 2


def _count_unicode_classes(token: re.Match[str]) -> int:
    return token[0].lower().count("\\p")


def _sum_expanded_tokens(pattern: str, get_weight: Callable[[re.Match[str]], int]) -> int:
    # For each open group, the weight of each of its items.
    groups = [[0]]
    for token in _REGEXP_TOKEN_PATTERN.finditer(pattern):
        if token["counts"]:
            groups[-1][-1] *= max(1, *map(int, filter(None, token["counts"].split(","))))
        if token["counts"] or token["skipped"]:
            groups[-1][-1] += get_weight(token)
        elif token[0] == "(":
            groups.append([get_weight(token)])
        elif token[0] == ")" and groups[1:]:
            weight = sum(groups.pop())
            groups[-1].append(weight)
        else:
            groups[-1].append(get_weight(token))
    return sum(map(sum, groups))


def _check_escapes(patterns: Iterable[Value], escapes: Iterable[Value], is_folded: bool) -> None:
    """Refuse a final escape character. DuckDB fails on it only if a text matches up to there."""
    pairs = itertools.product(map(str, patterns), map(str, escapes))
    for pattern, escape in itertools.islice(pairs, limits.MAX_PATTERNS + 1):
        # ILIKE ignores case, so another letter may act as the escape.
        folded = "".join(character.lower()[0] for character in pattern)
        forms = [(pattern, escape)] + [(folded, escape.lower())] * is_folded
        if any((len(text) - len(text.rstrip(character))) % 2 for text, character in forms):
            raise RefusalError(
                f"the pattern {quote_value(pattern)} ends with its escape character; "
                "remove that character, or write it twice"
            )
