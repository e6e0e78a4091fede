"""Tracks which tables of a SELECT its conditions tie to the same patient.

The plan evaluates every join within one patient in any case. This check refuses SQL for which that
would differ from what the SQL says.
"""

from collections.abc import Callable

from riverbend.model.expressions import (
    Constant,
    Expression,
    Operation,
    ValueType,
    get_column_names,
    walk_expression,
)
from riverbend.model.relations import Relation, get_columns
from riverbend.query.builders import split_connective

_OUTER_ROW = 0


class PatientLinks:
    """Connected components of the patient-level tables and the outer row."""

    def __init__(self, is_patient_key: Callable[[ValueType], bool]) -> None:
        # The columns of the outer query that the SELECT reads.
        self.outer_names: set[str] = set()
        self._is_patient_key = is_patient_key
        self._source_indexes: dict[str, int] = {}
        # The component of the outer row, and of each table.
        self._components = [_OUTER_ROW]

    @property
    def is_connected(self) -> bool:
        """Whether all tables are tied to each other."""
        return len(set(self._components[1:])) <= 1

    @property
    def is_correlated(self) -> bool:
        """Whether there are tables, and all are tied to the outer row."""
        return len(self._components) > 1 and len(set(self._components)) == 1

    @property
    def is_last_source_linked(self) -> bool:
        """Whether the table added last is tied to an earlier one."""
        return self._components[-1] in self._components[1:-1]

    def add_source(self, relation: Relation, is_correlated: bool) -> None:
        """Add a table, which is already tied to the outer row if `is_correlated`."""
        index = len(self._components)
        self._components.append(self._components[_OUTER_ROW] if is_correlated else index)
        self._source_indexes.update((column.name, index) for column in get_columns(relation))

    def extend_source(self, relation: Relation) -> None:
        """Count each new column of `relation` as one of the first table."""
        for column in get_columns(relation):
            self._source_indexes.setdefault(column.name, 1)

    def add_condition(self, condition: Expression) -> None:
        """Tie the tables whose patient keys `condition` requires to be equal."""
        for keys in self._list_equal_keys(condition):
            kept, merged = map(self._find_component, keys)
            if kept is not None and merged is not None:
                self._components = [kept if item == merged else item for item in self._components]

    def add_left_join(self, condition: Expression, is_correlated: bool) -> None:
        """Tie the last table to one other. Rows without a match stay, so no others are tied."""
        if is_correlated:
            return
        own = self._components[-1]
        pairs = [set(map(self._find_component, keys)) for keys in self._list_equal_keys(condition)]
        candidates = [*self._components[1:-1], self._components[_OUTER_ROW]]
        self._components[-1] = next((item for item in candidates if {item, own} in pairs), own)

    def add_right_join(self, condition: Expression, is_correlated: bool) -> None:
        """Like add_condition, but all rows of the last table stay, whatever the outer row."""
        self.add_condition(condition)
        if not is_correlated:
            self._components[_OUTER_ROW] = min(self._components) - 1

    def _list_equal_keys(self, condition: Expression) -> list[tuple[Expression, ...]]:
        return [
            part.arguments
            for part in split_connective("and", condition)
            if isinstance(part, Operation)
            and part.operator == "equal"
            # Import verifies belongs_to_patient only among the columns of one name.
            and part.arguments[0].type == part.arguments[1].type
            and self._is_patient_key(part.arguments[0].type)
        ]

    def _find_component(self, key: Expression) -> int | None:
        indexes = [
            _OUTER_ROW if name in self.outer_names else self._source_indexes.get(name)
            for name in get_column_names(key)
        ]
        # In COALESCE(b.patient_id, outer.patient_id), the second is a constant.
        if Constant(0, key.type) in walk_expression(key):
            indexes.append(_OUTER_ROW)
        components = {
            None if index is None else self._components[index] for index in indexes or [_OUTER_ROW]
        }
        return components.pop() if len(components) == 1 else None
