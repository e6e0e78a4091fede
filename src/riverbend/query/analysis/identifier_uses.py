"""The uses of identifiers that not every snapshot's ranks can serve."""

from riverbend.model.expressions import Expression, Operation
from riverbend.model.relations import Aggregate, SortKey, WindowFunction
from riverbend.query.plan import Plan, walk_plan
from riverbend.system.errors import InvalidRequestError

_ORDER_OPERATORS = ("less", "less_equal", "greater", "greater_equal", "least", "greatest")
_ORDER_FUNCTIONS = ("min", "max", "quantile_disc")


def reads_identifier_order(plan: Plan) -> bool:
    """Return whether plan orders by an identifier. SQL leaves the order of tied rows open."""
    operands = filter(None, map(_find_ordered_operand, walk_plan(plan)))
    return any(
        item.type.kind == "identifier" and not item.type.is_privacy_unit for item in operands
    )


def _find_ordered_operand(node: object) -> Expression | None:
    match node:
        case SortKey():
            return node.expression
        case Aggregate() | WindowFunction() if node.function in _ORDER_FUNCTIONS:
            return node.argument
        case Operation() if node.operator in _ORDER_OPERATORS:
            return node.arguments[0]
    return None


def refuse_mixed_comparisons(plan: Plan) -> None:
    """Raise InvalidRequestError if plan compares identifiers of different names."""
    for node in walk_plan(plan):
        if isinstance(node, Operation) and node.operator in ("equal", "not_equal"):
            first, second = (item.type.source for item in node.arguments)
            if first != second:
                raise InvalidRequestError(
                    f"{first} and {second} are different identifiers, which cannot be compared "
                    "because the schema has compares_identifiers = false"
                )
