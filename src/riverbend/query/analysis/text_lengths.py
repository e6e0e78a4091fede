"""Bounds the length of text values, so that no statistic can exhaust memory on some data."""

from collections.abc import Sequence

from riverbend.model.expressions import TEXT, Call, Column, Constant, Expression, Parameter
from riverbend.model.schema import MAX_TEXT_BYTES
from riverbend.query import limits
from riverbend.query.analysis.inference import DomainInference
from riverbend.query.refusals import RefusalError

# The longest number, date or part of a date as text.
_FORMATTED_LENGTH = 32


class TextLengthCheck:
    """Refuses an expression whose text may be longer than MAX_TEXT_LENGTH."""

    def __init__(self, inference: DomainInference) -> None:
        self._inference = inference
        self._column_lengths: dict[str, float] = {}
        self._greatest_length: float = MAX_TEXT_BYTES

    def add_column(self, column: Column, is_stored: bool) -> None:
        """Record a column of the dataset, or one computed by expressions already measured."""
        self._column_lengths[column.name] = MAX_TEXT_BYTES if is_stored else self._greatest_length

    def measure_text(self, expression: Expression, argument_lengths: Sequence[float]) -> float:
        """Return a bound on the length of `expression`, or 0 if it is not text."""
        if expression.type != TEXT:
            return 0
        length = self._measure_expression(expression, argument_lengths)
        if length > limits.MAX_TEXT_LENGTH:
            raise RefusalError(
                f"its text may be longer than {limits.MAX_TEXT_LENGTH} characters; "
                "shorten the operands with left(text, n)"
            )
        self._greatest_length = max(self._greatest_length, length)
        return length

    def bound_length(self, expression: Expression, argument_lengths: Sequence[float]) -> float:
        """Like measure_text, for a text of a finished plan, which is never refused."""
        return min(self._measure_expression(expression, argument_lengths), limits.MAX_TEXT_LENGTH)

    def _measure_expression(self, expression: Expression, lengths: Sequence[float]) -> float:
        match expression:
            case Constant():
                return len(str(expression.value or ""))
            case Parameter(codes=codes) if codes:
                return max(map(len, map(str, codes)))
            case Parameter():
                values = self._inference.infer_domain(expression, None).values or ()
                return max((len(str(value)) for value in values), default=MAX_TEXT_BYTES)
            case Column():
                # A column that the optimizer adds holds a text that was measured already.
                return self._column_lengths.get(expression.name, self._greatest_length)
            case Call():
                return self._measure_call(expression, lengths)
        return max(lengths)

    def _measure_call(self, call: Call, lengths: Sequence[float]) -> float:
        match call.function:
            case "concat":
                return sum(lengths)
            case "replace":
                return lengths[0] * max(1, lengths[2])
            case "regexp_replace":
                # Each match yields the replacement, in which each \N repeats part of the match.
                return lengths[0] + (lengths[0] + 1) * lengths[2]
            case "lpad" | "rpad":
                return max(self._inference.infer_domain(call.arguments[1], None).high, 0)
            case "left" if isinstance(width := call.arguments[1], Constant):
                is_prefix = isinstance(width.value, int) and width.value >= 0
                return min(lengths[0], int(width.value or 0)) if is_prefix else lengths[0]
            case "strftime":
                return lengths[1] * _FORMATTED_LENGTH // 2
        return lengths[0] if call.arguments[0].type == TEXT else _FORMATTED_LENGTH
