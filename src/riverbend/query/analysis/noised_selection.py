"""Finds the aggregates of an output plan for which noise decides which cells count."""

from collections.abc import Iterable

from riverbend.model.expressions import (
    COMPARISON_OPERATORS,
    Expression,
    Operation,
    get_column_names,
    walk_expression,
)
from riverbend.model.relations import (
    Filter,
    Group,
    Join,
    Project,
    Relation,
    UnionAll,
    Window,
    get_inputs,
)
from riverbend.query.analysis.noise_flow import NoiseFlow
from riverbend.query.builders import is_null_constant
from riverbend.query.refusals import RefusalError
from riverbend.query.rewriting import list_expressions

_RANK_FUNCTIONS = ("row_number", "rank", "dense_rank")
# How noise selects a relation's rows: not at all, by filters that a mask can cover, or otherwise.
_EXACT, _FILTERED, _UNBOUNDED = range(3)


class SelectionAnalysis:
    """Refuses an aggregate whose interval cannot cover the selection of its cells."""

    def __init__(self, flow: NoiseFlow) -> None:
        self.has_noised_selection = False
        self._flow = flow
        # The columns that derive from a comparison of noised values, and from their ranks.
        self._compared_names: set[str] = set()
        self._ranked_names: set[str] = set()
        # The columns that derive from a row's position among the selected rows.
        self._positional_names: set[str] = set()

    def check_relation(self, relation: Relation) -> int:
        """Check `relation` and its inputs, and return how noise selects its rows."""
        selections = [self.check_relation(item) for item in get_inputs(relation)]
        selection = max(selections, default=_EXACT)
        self._trace_columns(relation)
        if isinstance(relation, Project):
            return selection
        if isinstance(relation, Filter):
            return max(selection, self._classify_condition(relation.condition))
        if isinstance(relation, Window):
            self._check_window(relation, selection)
            return selection
        if isinstance(relation, Join):
            is_selective = bool(selections[1] or self._classify_condition(relation.condition))
            if relation.aggregates and is_selective:
                raise _create_refusal()
            selection = max(selection, is_selective)
        if isinstance(relation, Group) and relation.aggregates:
            kinds = [self._classify_condition(item.condition) for item in relation.aggregates]
            if self._has_noised_membership(list_expressions(relation.aggregates)):
                raise _create_refusal()
            keys = [key.expression for key in relation.keys]
            if _UNBOUNDED in (selection, *kinds) or any(map(self._classify_condition, keys)):
                raise _create_refusal()
            self._require_mask(list_expressions(relation), selection)
            if not keys:
                return _EXACT
        return _UNBOUNDED if selection else _EXACT

    def _check_window(self, window: Window, selection: int) -> None:
        keys = [*window.partition_by, *list_expressions(window.order_by)]
        for function in window.functions if selection else ():
            if function.is_positional:
                self._positional_names.add(function.output.name)
            else:
                self._require_mask([*keys, *list_expressions(function)], selection)

    def _require_mask(self, expressions: list[Expression], selection: int) -> None:
        """Refuse an aggregate of `expressions` unless each replicate can select its own cells."""
        is_positional = bool(self._positional_names & get_column_names(*expressions))
        if selection == _UNBOUNDED or (selection and is_positional):
            raise _create_refusal()
        self.has_noised_selection |= selection == _FILTERED

    def _classify_condition(self, condition: Expression | None) -> int:
        if condition is None:
            return _EXACT
        names = (self._ranked_names | self._positional_names) & get_column_names(condition)
        if names or self._has_noised_membership([condition]):
            return _UNBOUNDED
        return _FILTERED if self._flow.trace_expressions([condition]) else _EXACT

    def _has_noised_membership(self, expressions: Iterable[Expression]) -> bool:
        return any(node.operator == "in" for node in self._list_noised_operations(expressions))

    def _trace_columns(self, relation: Relation) -> None:
        if isinstance(relation, UnionAll):
            for index, column in enumerate(relation.columns):
                self._trace_column(column.name, [row[index] for row in relation.sources])
        for field_name in ("definitions", "keys", "aggregates", "functions"):
            for part in getattr(relation, field_name, ()):
                self._trace_column(part.output.name, list_expressions(part))
                if field_name in ("aggregates", "functions"):
                    self.has_noised_selection |= part.output.name in self._compared_names
        if isinstance(relation, Window) and self._flow.trace_expressions(
            list_expressions(relation.order_by)
        ):
            ranks = (item for item in relation.functions if item.function in _RANK_FUNCTIONS)
            self._ranked_names.update(item.output.name for item in ranks)

    def _trace_column(self, name: str, expressions: list[Expression]) -> None:
        names, nodes = get_column_names(*expressions), self._list_noised_operations(expressions)
        # NULLIF guards a division, and selects no cells.
        guards = {
            node.arguments[0]
            for node in nodes
            if node.operator == "case"
            and is_null_constant(node.arguments[1])
            and getattr(node.arguments[0], "operator", "") == "equal"
        }
        if names & self._compared_names or any(
            node.operator in COMPARISON_OPERATORS and node not in guards for node in nodes
        ):
            self._compared_names.add(name)
        for derived_names in (self._ranked_names, self._positional_names):
            if names & derived_names:
                derived_names.add(name)

    def _list_noised_operations(self, expressions: Iterable[Expression]) -> list[Operation]:
        return [
            node
            for root in expressions
            for node in walk_expression(root)
            if isinstance(node, Operation) and self._flow.trace_expressions([node])
        ]


def _create_refusal() -> RefusalError:
    return RefusalError(
        "it aggregates cells that noised values rank, group, join or match with IN, and no "
        "interval would cover that selection; compare the noised value with a threshold in the "
        "aggregate's FILTER, or return the cells themselves"
    )
