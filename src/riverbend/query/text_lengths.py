"""Bounds the length of text values, so that no statistic can exhaust memory on some data."""

from riverbend.protocol.expressions import TEXT, Call, Column, Constant, Expression, Parameter
from riverbend.protocol.relations import Relation, UnionAll, Values, get_columns, get_inputs
from riverbend.protocol.schema import MAX_TEXT_BYTES
from riverbend.query import limits
from riverbend.query.inference import DomainInference
from riverbend.query.refusals import RefusalError
from riverbend.query.rewriting import list_expressions

_FORMATTED_LENGTH = 40


class TextLengthCheck:
    """Refuses a plan in which a text value may be longer than MAX_TEXT_LENGTH."""

    def __init__(self, inference: DomainInference) -> None:
        self._inference = inference
        self._column_lengths: dict[Column, float] = {}

    def check_relation(self, relation: Relation) -> None:
        """Check the expressions of `relation` and of its inputs."""
        for item in get_inputs(relation):
            self.check_relation(item)
        self.check_part(relation)
        if isinstance(relation, Values | UnionAll):
            rows = relation.rows if isinstance(relation, Values) else relation.sources
            for index, column in enumerate(get_columns(relation)):
                self._column_lengths[column] = max(self.measure_text(row[index]) for row in rows)
        for name in ("definitions", "keys", "aggregates", "functions"):
            for item in getattr(relation, name, ()):
                self._column_lengths[item.output] = self.check_part(item)

    def check_part(self, part: object) -> float:
        """Check the expressions that `part` reads, and return the greatest length of any."""
        return max(map(self.measure_text, list_expressions(part)), default=0)

    def measure_text(self, expression: Expression) -> float:
        """Return a bound on the length of `expression`, or 0 if it is not text."""
        match expression:
            case Constant():
                length: float = len(str(expression.value))
            case Parameter():
                values = self._inference.infer_domain(expression, None).values or ()
                length = max((len(str(value)) for value in values), default=MAX_TEXT_BYTES)
            case Column():
                length = self._column_lengths.get(expression, MAX_TEXT_BYTES)
            case _:
                lengths = list(map(self.measure_text, expression.arguments))
                is_call = isinstance(expression, Call)
                length = self._measure_call(expression, lengths) if is_call else max(lengths)
        if expression.type == TEXT and length > limits.MAX_TEXT_LENGTH:
            raise RefusalError(
                f"a text value may grow past {limits.MAX_TEXT_LENGTH} characters; "
                "shorten the operands of ||, replace and lpad with left(text, n)"
            )
        return length if expression.type == TEXT else 0

    def _measure_call(self, call: Expression, lengths: list[float]) -> float:
        assert isinstance(call, Call)
        match call.function:
            case "concat":
                return sum(lengths)
            case "replace":
                return lengths[0] * max(1, lengths[2])
            case "regexp_replace":
                # Each match yields the replacement, in which each \\N repeats part of the match.
                return lengths[0] + (lengths[0] + 1) * lengths[2]
            case "lpad" | "rpad" | "left":
                width = self._inference.infer_domain(call.arguments[1], None)
                if call.function != "left":
                    return max(width.high, 0)
                return min(lengths[0], width.high) if width.low >= 0 else lengths[0]
            case "strftime":
                return lengths[1] * _FORMATTED_LENGTH
        return lengths[0] or _FORMATTED_LENGTH * 10
