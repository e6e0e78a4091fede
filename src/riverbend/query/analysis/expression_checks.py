"""Checks each expression as soon as it is bound, before anything copies or evaluates it."""

from typing import NamedTuple

from riverbend.model.expressions import Call, Expression, Operation
from riverbend.query import limits
from riverbend.query.analysis.inference import DomainInference
from riverbend.query.analysis.overflow import OverflowCheck
from riverbend.query.analysis.pattern_checks import PatternCheck
from riverbend.query.analysis.text_lengths import TextLengthCheck
from riverbend.query.refusals import RefusalError


class _Measurement(NamedTuple):
    # Held so that its id is not reused.
    expression: Expression
    # A shared subexpression counts each time that it occurs.
    node_count: int
    depth: int
    text_length: float


class ExpressionChecks:
    """Applies the limits on the size of expressions, on text lengths and on patterns."""

    def __init__(self, inference: DomainInference) -> None:
        self.text_lengths = TextLengthCheck(inference)
        self.overflow = OverflowCheck(inference)
        self._patterns = PatternCheck(inference)
        self._measurements: dict[int, _Measurement] = {}
        self._used_node_count = 0

    def count_use(self, expression: Expression) -> None:
        """Check `expression`, and count one more copy of it in the plan toward the limit."""
        self._used_node_count += self.check_expression(expression).node_count
        _check_size(self._used_node_count, 0)

    def check_expression(self, expression: Expression) -> _Measurement:
        """Check the nodes of `expression` that are new."""
        if id(expression) not in self._measurements:
            arguments = expression.arguments if isinstance(expression, Operation | Call) else ()
            parts = list(map(self.check_expression, arguments))
            node_count = 1 + sum(part.node_count for part in parts)
            if isinstance(expression, Operation) and expression.operator == "in":
                node_count -= len(parts[1:]) - len(parts[1:]) // limits.LIST_ITEMS_PER_NODE
            depth = 1 + max((part.depth for part in parts), default=0)
            _check_size(max(node_count, len(self._measurements) // 4), depth)
            lengths = [part.text_length for part in parts]
            length = self.text_lengths.measure_text(expression, lengths)
            self._patterns.check_arguments(expression)
            self._measurements[id(expression)] = _Measurement(expression, node_count, depth, length)
        return self._measurements[id(expression)]


def _check_size(node_count: int, depth: int) -> None:
    if node_count > limits.MAX_EXPRESSION_NODES or depth > limits.MAX_DEPTH:
        raise RefusalError(
            f"with aliases and CTEs expanded, its expressions have more than "
            f"{limits.MAX_EXPRESSION_NODES} terms or {limits.MAX_DEPTH} levels; "
            "compute repeated parts once, in a CTE"
        )
