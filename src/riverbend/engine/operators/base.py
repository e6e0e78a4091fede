"""The base class of the operators, which are bound for one run, and the filter."""

from collections.abc import Sequence
from functools import partial
from typing import Self

from riverbend.engine._kernels import Vector
from riverbend.engine.operators.blocks import Block
from riverbend.engine.operators.rows import Rows, filter_rows
from riverbend.engine.scalars.operands import (
    NO_TOKENS,
    Operand,
    Predicate,
    Tokens,
    draw_serial_number,
    list_conjuncts,
)

MAX_ROW_COUNT = 2**31 - 1


class Operator:
    """Produces a relation's rows. Its attributes are what is known of them before execution."""

    # The columns of the rows.
    tokens: Tokens = NO_TOKENS
    # The columns that are constant within a patient.
    patient_tokens: Tokens = NO_TOKENS
    # Operands whose codes never decrease over a patient's rows.
    sorted_operands: frozenset[Operand] = frozenset()
    # The most rows of one patient.
    max_row_count = 1
    # The estimated share of the snapshot that the most selective input reads.
    selectivity = 1.0
    # The estimated number of rows that all inputs read, relative to the snapshot.
    cost = 1.0

    def execute(self, block: Block, candidates: Vector | None) -> Rows:
        """Return the rows of the patients in the bitmap `candidates`, or of all if it is None."""
        raise NotImplementedError

    def add_filter(self, predicates: Sequence[Predicate]) -> "Operator":
        """Return an operator for the rows on which all predicates hold."""
        conjuncts = list_conjuncts(predicates)
        return self.apply_conjuncts(conjuncts) if conjuncts else self

    def apply_conjuncts(self, conjuncts: list[Predicate]) -> "Operator":
        """Implement add_filter. A subclass may pass the conjuncts to its input."""
        return Filter(self, conjuncts)

    def find_indexed_filter(self, predicates: Sequence[Predicate]) -> "Operator | None":
        """Return add_filter(predicates) if a projection makes it cheaper than reading a column."""
        operator = self.add_filter(predicates)
        return operator if operator.cost < self.cost / 2 else None

    def inherit_facts(self, source: "Operator") -> None:
        """Copy all attributes of source."""
        self.tokens, self.patient_tokens = source.tokens, source.patient_tokens
        self.sorted_operands, self.max_row_count = source.sorted_operands, source.max_row_count
        self.selectivity, self.cost = source.selectivity, source.cost

    def clone(self) -> Self:
        """Return a shallow copy."""
        operator = object.__new__(type(self))
        operator.__dict__.update(self.__dict__)
        return operator

    def is_patient_level(self, operand: Operand) -> bool:
        """Return whether operand is constant within a patient."""
        return self.max_row_count == 1 or operand.tokens <= self.patient_tokens

    def is_sorted(self, operand: Operand) -> bool:
        """Return whether the codes of operand never decrease over a patient's rows."""
        source: Operand | None = operand
        while source is not None and source not in self.sorted_operands:
            source = source.order_source
        return source is not None or self.is_patient_level(operand)

    def is_sorted_within(self, operand: Operand, equal_operands: Sequence[Operand]) -> bool:
        """Like is_sorted, but only among the rows that are equal in all of equal_operands."""
        columns = operand.preceding_sort_columns
        # Rows in which a table's order column is sorted are in that table's stored order.
        has_stored_order = bool(columns) and columns[0] in self.sorted_operands
        return (has_stored_order and set(columns) <= set(equal_operands)) or self.is_sorted(operand)


class Filter(Operator):
    """The rows of `source` on which all conjuncts hold."""

    def __init__(self, source: Operator, conjuncts: list[Predicate]) -> None:
        self.inherit_facts(source)
        self.source = source
        self._conjuncts = conjuncts

    def execute(self, block: Block, candidates: Vector | None) -> Rows:
        return filter_rows(self.source.execute(block, candidates), self._conjuncts)

    def apply_conjuncts(self, conjuncts: list[Predicate]) -> Operator:
        return self.source.add_filter([*self._conjuncts, *conjuncts])


class Shared(Operator):
    """An operator that several runs of a batch may have. They execute it once for each block."""

    def __init__(self, source: Operator) -> None:
        self.inherit_facts(source)
        self.source = source
        self._serial_number = draw_serial_number()

    def execute(self, block: Block, candidates: Vector | None) -> Rows:
        sharing = block.sharing
        if sharing and sharing.is_shared(self._serial_number) and sharing.has_groups(candidates):
            execute = partial(self.source.execute, block, candidates)
            return sharing.reuse_result((self, candidates), execute)
        return self.source.execute(block, candidates)

    def apply_conjuncts(self, conjuncts: list[Predicate]) -> Operator:
        operator = self.source.apply_conjuncts(conjuncts)
        if isinstance(operator, Filter) and operator.source is self.source:
            operator.source = self
        return operator
