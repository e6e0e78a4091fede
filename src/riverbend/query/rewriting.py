"""Generic access to the expressions and the inputs of a relational operator."""

from collections.abc import Callable, Sequence
from typing import Any, TypeVar

import msgspec

from riverbend.model.expressions import Expression
from riverbend.model.relations import Join, Relation, UnionAll

Part = TypeVar("Part")

# The fields that define columns or hold inputs, as opposed to reading columns.
_SKIPPED_FIELDS = ("output", "columns", "mark", "input", "inputs", "left", "right", "table")


def map_expressions(part: Part, transform: Callable[[Expression, str], Expression | None]) -> Part:
    """Return `part` with transform(expression, field name) for each expression that it reads.

    `part` is an operator, an Aggregation or a piece of one. Its inputs are left as they are.
    """

    def visit(value: Any, field_name: str) -> Any:
        if isinstance(value, Expression):
            return transform(value, field_name)
        if isinstance(value, tuple):
            return tuple(visit(item, field_name) for item in value)
        if not isinstance(value, msgspec.Struct):
            return value
        names = (name for name in value.__struct_fields__ if name not in _SKIPPED_FIELDS)
        changes = {name: visit(getattr(value, name), name) for name in names}
        return msgspec.structs.replace(value, **changes)

    result: Part = visit(part, "")
    return result


def list_expressions(part: object) -> list[Expression]:
    """Return the expressions that `part` reads, without those of its inputs."""
    if isinstance(part, Expression):
        return [part]
    if isinstance(part, msgspec.Struct):
        names = part.__struct_fields__
        part = tuple([getattr(part, name) for name in names if name not in _SKIPPED_FIELDS])
    if not isinstance(part, tuple):
        return []
    return [expression for item in part for expression in list_expressions(item)]


def replace_inputs(relation: Relation, inputs: Sequence[Relation]) -> Relation:
    """Return `relation` over `inputs`."""
    if isinstance(relation, Join):
        return msgspec.structs.replace(relation, left=inputs[0], right=inputs[1])
    if isinstance(relation, UnionAll):
        return msgspec.structs.replace(relation, inputs=tuple(inputs))
    return msgspec.structs.replace(relation, input=inputs[0]) if inputs else relation
