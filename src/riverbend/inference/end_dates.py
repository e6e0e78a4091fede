"""Evaluates a patient's expressions at the earliest and the latest end of her follow-up."""

import math
from collections.abc import Collection, Iterator, Mapping, Sequence
from typing import NamedTuple

from riverbend.inference.linear_ranges import (
    Estimate,
    LinearRange,
    apply_operation,
    get_range,
    is_null,
)
from riverbend.inference.patient_terms import PatientTerms, RowAggregate, get_scope
from riverbend.model.expressions import (
    BOOLEAN,
    DATE,
    MAX_DATE,
    Call,
    Column,
    Constant,
    Expression,
    Operation,
    Parameter,
)
from riverbend.query.analysis.domains import Domain

# An unbounded date is taken to end here, so that a century can be added to it.
LATEST_DATE = MAX_DATE - 40_000


class Entry(NamedTuple):
    """One extreme of the start of follow-up, with the parameters that allow it."""

    start: int
    parameters: Mapping[str, Domain]


class FollowUp(NamedTuple):
    """The dates from which a key computes a duration."""

    terms: PatientTerms
    starts: Collection[Expression]
    ends: frozenset[Column]
    # The dates that the key subtracts, such as start + 30.
    origins: Collection[Expression]
    # By each aggregate that the key reads, its value as an expression of starts and ends.
    selections: Mapping[Expression, Expression]
    entries: Sequence[Entry]

    def list_definitions(self, node: Expression) -> list[Expression]:
        """Return the values that a selected aggregate, a union's column or a group key can have."""
        if node in self.selections:
            return [self.selections[node]]
        if not isinstance(node, Column) or node in self.ends or node in self.starts:
            return []
        rows = self.terms.list_branch_values(node)
        if any(item in self.selections for item in rows):
            return list(rows)
        scope = f"{get_scope(node)}.{node.name.partition(':')[2]}"
        return [self.terms.open_aggregate(item, scope).arguments[0] for item in rows]

    def list_inputs(self, root: Expression) -> Iterator[Expression]:
        """Yield the columns, constants and parameters of a value, without its rows' conditions."""
        stack, visited = [root], set()
        while stack:
            if (node := stack.pop()) in visited:
                continue
            visited.add(node)
            if definitions := self.list_definitions(node):
                stack += definitions
            elif isinstance(node, Operation | Call):
                stack += node.arguments[: 1 if isinstance(node, RowAggregate) else None]
            else:
                yield node


class DatedPatient:
    """A patient with one entry, whose columns `moved` are `offset` days after her origin.

    A number's origin is 0. With an offset of None they have the schema's greatest value.
    """

    def __init__(
        self, follow_up: FollowUp, entry: Entry, moved: frozenset[Column], offset: int | None
    ) -> None:
        self._follow_up, self._entry, self._moved = follow_up, entry, moved
        self._values: dict[Expression, Estimate] = {}
        for node in follow_up.starts:
            if node.type == DATE:
                self._values[node] = Constant(entry.start, DATE)
            elif (bounds := get_range(self.evaluate_term(node))) and bounds.low == 0:
                self._values[node] = Constant(0, node.type)
        known = dict(self._values)
        origins = (get_range(self.evaluate_term(item)) for item in follow_up.origins)
        days = (int(item.low) for item in origins if item and math.isfinite(item.low))
        origin = max(days, default=entry.start)
        # An origin can read a moved column, as in least(start, last).
        self._values = known
        for column in moved:
            stored = follow_up.terms.get_stored_domain(column) or Domain()
            if column.type == DATE:
                first, last = origin, min(stored.high, LATEST_DATE)
            else:
                first, last = int(max(stored.low, 0)), min(stored.high, 2**63 - 1)
            value = int(last) if offset is None else first + offset
            self._values[column] = Constant(value, column.type)

    def evaluate_term(self, node: Expression) -> Estimate:
        """Return what is known of the value of node, if it is not NULL."""
        if node not in self._values:
            value = self._compute_value(node)
            is_flag = value is None and node.type == BOOLEAN
            self._values[node] = LinearRange(0, 1) if is_flag else value
        return self._values[node]

    def _compute_value(self, node: Expression) -> Estimate:
        if definitions := self._follow_up.list_definitions(node):
            inputs = self._follow_up.list_inputs
            moved = [item for item in definitions if not self._moved.isdisjoint(inputs(item))]
            return self._evaluate_any(moved or definitions)
        match node:
            case Constant():
                return node
            case Parameter():
                domain = self._entry.parameters[node.name]
                if domain.low == domain.high and node.type.kind in ("date", "integer"):
                    return Constant(int(domain.low), node.type)
                return LinearRange(domain.low, domain.high)
            case Column():
                stored = self._follow_up.terms.get_stored_domain(node)
                return LinearRange(stored.low, stored.high) if stored else None
            case RowAggregate("first"):
                return self.evaluate_term(node.arguments[0])
            case RowAggregate():
                return LinearRange(low=0) if node.function in ("count", "sum") else None
            case Operation("is_null", (operand,)) if not isinstance(operand, Constant):
                return None
            case Operation("case", (test, RowAggregate() | Column() as result, Constant(None))) if (
                self._moved.isdisjoint(self._follow_up.list_inputs(test))
            ):
                # An outer join without a match gives NULL.
                return self.evaluate_term(result)
            case Operation("coalesce", operands):
                present = [item for item in operands if not is_null(self.evaluate_term(item))]
                if present and isinstance(present[0], Constant):
                    return present[0]
                return self._evaluate_any(present or operands)
        return apply_operation(node, list(map(self.evaluate_term, node.arguments)))

    def _evaluate_any(self, nodes: Sequence[Expression]) -> Estimate:
        """Return what is known of a value that is one of nodes."""
        arguments = [item for node in nodes for item in (None, self.evaluate_term(node))]
        choice = Operation("case", (), nodes[0].type)
        return apply_operation(choice, [*arguments[:-2], arguments[-1]])
