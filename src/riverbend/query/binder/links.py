"""Tracks which tables of a SELECT its conditions tie to the same patient.

The plan evaluates every join within one patient in any case. This check refuses SQL for which that
would differ from what the SQL says.
"""

from collections.abc import Callable

from riverbend.model.expressions import Expression, Operation, ValueType, get_column_names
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
        for part in split_connective("and", condition):
            if not isinstance(part, Operation) or part.operator != "equal":
                continue
            if self._is_patient_key(part.arguments[0].type):
                kept, merged = map(self._find_component, part.arguments)
                if kept is not None and merged is not None:
                    self._components = [
                        kept if item == merged else item for item in self._components
                    ]

    def _find_component(self, key: Expression) -> int | None:
        indexes = [
            _OUTER_ROW if name in self.outer_names else self._source_indexes.get(name)
            for name in get_column_names(key)
        ]
        components = {
            None if index is None else self._components[index] for index in indexes or [_OUTER_ROW]
        }
        return components.pop() if len(components) == 1 else None
