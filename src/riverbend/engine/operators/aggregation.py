"""Adds up the bounded contributions of each block's patients, by cell."""

from collections.abc import Callable, Sequence
from functools import partial, reduce
from typing import NamedTuple

import numpy as np

from riverbend.engine import _kernels as kernels
from riverbend.engine.operators.base import Operator
from riverbend.engine.operators.blocks import Block
from riverbend.engine.operators.bounds import (
    bound_rows,
    count_bounded_rows,
    drop_cells,
    find_kept_rows,
)
from riverbend.engine.operators.cells import KeyIndex, bind_cells
from riverbend.engine.operators.ordering import select_distinct
from riverbend.engine.operators.rows import Rows, Subset, filter_origin, filter_rows, locate_planes
from riverbend.engine.scalars.arithmetic import clamp_operand
from riverbend.engine.scalars.arrays import Values
from riverbend.engine.scalars.binder import Binder
from riverbend.engine.scalars.operands import (
    Operand,
    Predicate,
    create_view,
    get_validity,
    list_conjuncts,
)
from riverbend.engine.scalars.tables import Table, Term, combine_codes, match_table, to_operand
from riverbend.engine.vectors import invert_bits
from riverbend.protocol.expressions import INTEGER, Column, Constant, Expression, Operation
from riverbend.protocol.expressions import Operator as OperatorName
from riverbend.protocol.release import Component
from riverbend.query import plan

Conjuncts = tuple[Predicate, ...]
_MAX_FLAG_TABLE_SIZE = 8
_CLAMPED = Column(" clamped value", INTEGER)


class Total(NamedTuple):
    """A sum by `cell` over the rows that satisfy conjuncts: of `value`'s codes, or else of 1."""

    conjuncts: Conjuncts
    cell: Operand | None
    value: Operand | None = None


_ROW_COUNT = Total((), None)

# Adds to some totals. It cannot fail, because its vectors already exist.
Addition = Callable[[], None]


class Output(NamedTuple):
    """A component is the sum of each totals array times its factor, from bin first_bin on."""

    terms: Sequence[tuple[Values, int]]
    first_bin: int = 0


class Aggregation:
    """The state of one plan.Aggregation during one run."""

    def __init__(
        self,
        binder: Binder,
        aggregation: plan.Aggregation,
        key_indexes: Sequence[KeyIndex],
        source: Operator,
    ) -> None:
        self._aggregation = aggregation
        self._cells = bind_cells(binder, aggregation.keys, key_indexes)
        self.source = source.add_filter(self._cells.conjuncts)
        self._row_totals: dict[Total, Values] = {}
        self._patient_totals: dict[Total, Values] = {}
        self._values: dict[object, Operand] = {}
        pairs = zip(aggregation.table.components, aggregation.contributions, strict=True)
        self._outputs = [self._bind_component(binder, *pair) for pair in pairs]
        # Unconditional totals come first, so that subsets reuse their vectors.
        self._row_totals = dict(
            sorted(self._row_totals.items(), key=lambda item: len(item[0].conjuncts))
        )
        self._shares_vectors = (
            len(
                {
                    conjuncts
                    for conjuncts, cell, value in self._row_totals
                    if value or (cell and not cell.planes)
                }
            )
            > 1
        )
        self._indexed_sources = {
            total: self.source.find_indexed_filter(total.conjuncts)
            for total in self._patient_totals
        }

    def _bind_component(
        self, binder: Binder, component: Component, contribution: plan.Contribution
    ) -> Output:
        predicates, cell = [binder.bind_condition(contribution.condition)], self._cells.operand
        if contribution.value is None:
            is_patient_count = component.kind == "patient_count"
            totals = self._patient_totals if is_patient_count else self._row_totals
            return Output(
                [(_get_totals(totals, Total(tuple(list_conjuncts(predicates)), cell)), 1)]
            )
        term = binder.bind_term(contribution.value)
        if component.kind in ("sum", "centered_sum") and (
            output := self._bind_flag_sum(term, predicates, component)
        ):
            return output
        operand = to_operand(term)
        conjuncts = tuple(list_conjuncts([*predicates, *get_validity(operand)]))
        key = contribution.value, component.lower, component.upper
        if key not in self._values:
            self._values[key] = clamp_operand(
                _assume_valid(operand), component.lower, component.upper
            )
        value = self._values[key]
        factor, constant = 1, 0
        if component.kind == "centered_sum":
            factor, constant = 2, -component.lower - component.upper
        elif component.kind != "sum":
            binder.define_column(_CLAMPED, value)
            value = _assume_valid(binder.bind_operand(_describe_quotient(component)))
            constant = -((component.upper - component.lower) ** 2 // component.divisor // 2)
        if component.kind == "histogram":
            value = clamp_operand(value, 0, component.bin_count - 1)
            total = Total(conjuncts, combine_codes([cell, value]) if cell else value)
            return Output([(_get_totals(self._row_totals, total), 1)], value.encoding.base)
        terms = [(_get_totals(self._row_totals, Total(conjuncts, cell, value)), factor)]
        if constant := constant + factor * value.encoding.base:
            terms.append((_get_totals(self._row_totals, Total(conjuncts, cell)), constant))
        return Output(terms)

    def _bind_flag_sum(
        self, term: Term, predicates: list[Predicate], component: Component
    ) -> Output | None:
        """Bind the sum of a term that has two values as two counts."""
        if not isinstance(term, Table) or len(term.array.values) > _MAX_FLAG_TABLE_SIZE:
            return None
        lower, upper = component.lower, component.upper
        values = [
            None if item is None else min(max(int(item), lower), upper)
            for item in term.array.to_list()
        ]
        present = sorted({item for item in values if item is not None})
        if len(present) != 2:
            return None
        low, high = present
        factor, constant = (1, 0) if component.kind == "sum" else (2, -lower - upper)
        terms = []
        for truth_table, weight in (
            ([item == high for item in values], factor * (high - low)),
            ([item is not None for item in values], factor * low + constant),
        ):
            if weight:
                test = match_table(term.source, np.array(truth_table))
                total = Total(tuple(list_conjuncts([*predicates, test])), self._cells.operand)
                terms.append((_get_totals(self._row_totals, total), weight))
        return Output(terms)

    def add_block(self, block: Block) -> None:
        """Add the contributions of the patients in block, or raise an error and add nothing."""
        rows = self.source.execute(block, None)
        # Evaluation is lazy and can fail, so nothing is added until all vectors exist.
        additions = []
        if self._patient_totals:
            additions += self._count_patients(block, rows)
        if self._row_totals:
            additions += self._sum_rows(block, rows)
        for add_values in additions:
            add_values()

    def _sum_rows(self, block: Block, rows: Rows) -> list[Addition]:
        limit = self._aggregation.max_rows
        if self.source.max_row_count > limit:
            if list(self._row_totals) == [_ROW_COUNT]:
                count = count_bounded_rows(rows, limit)
                return [partial(_add_integer, self._row_totals[_ROW_COUNT], count)]
            rows = bound_rows(block, rows, limit)
        subsets: dict[Conjuncts, Rows] = {(): rows}
        additions: list[Addition] = []
        for (conjuncts, cell, value), totals in self._row_totals.items():
            if conjuncts not in subsets:
                select = filter_rows if self._shares_vectors else filter_origin
                subsets[conjuncts] = select(rows, conjuncts)
            subset = subsets[conjuncts]
            if value is None:
                additions.append(_count_rows(totals, subset, cell))
            elif cell is None:
                total = kernels.sum_values(subset.get_vector(value))
                additions.append(partial(_add_integer, totals, total))
            else:
                vectors = subset.get_vector(cell), subset.get_vector(value)
                bit_count = (value.encoding.count - 1).bit_length()
                additions.append(partial(kernels.accumulate_cells, totals, *vectors, bit_count))
        return additions

    def _filter_patients(self, block: Block, rows: Rows, total: Total) -> Rows:
        """Return those of the source's rows that satisfy the conjuncts of total."""
        source = self._indexed_sources[total]
        return source.execute(block, None) if source else filter_rows(rows, total.conjuncts)

    def _count_patients(self, block: Block, rows: Rows) -> list[Addition]:
        cell, limit = self._cells.operand, self._aggregation.max_cells
        if cell is None:
            return [
                partial(
                    _add_integer, totals, self._filter_patients(block, rows, total).count_runs()
                )
                for total, totals in self._patient_totals.items()
            ]
        is_single, is_sorted = self.source.max_row_count == 1, self.source.is_sorted(cell)
        first_rows = rows if is_single else select_distinct(rows, [cell], is_sorted)
        may_exceed = min(self.source.max_row_count, cell.encoding.size) > limit
        kept = find_kept_rows(block, first_rows, limit) if may_exceed else None
        if kept is not None:
            if any(total.conjuncts for total in self._patient_totals):
                rows = drop_cells(rows, cell, first_rows, invert_bits(kept))
            first_rows = Subset(first_rows, kept)
        additions: list[Addition] = []
        for total, totals in self._patient_totals.items():
            counted = first_rows
            if total.conjuncts:
                is_complete = kept is None
                counted = (
                    self._filter_patients(block, rows, total)
                    if is_complete
                    else filter_rows(rows, total.conjuncts)
                )
                counted = counted if is_single else select_distinct(counted, [cell], is_sorted)
            additions.append(_count_rows(totals, counted, cell))
        return additions

    def collect_values(self) -> list[Values]:
        """Return each component's values, in the order of the release."""
        table, indexes, results = self._aggregation.table, self._cells.indexes, []
        for component, (terms, first_bin) in zip(table.components, self._outputs, strict=True):
            total = reduce(np.add, (totals * np.uint64(factor % 2**64) for totals, factor in terms))
            bins = total.view(np.int64).reshape(len(indexes), -1)
            # The last row receives the numbers that are not cells.
            values = np.zeros((table.cell_count + 1, component.bin_count), np.int64)
            values[indexes, first_bin : first_bin + bins.shape[1]] = bins
            results.append(values[:-1].ravel())
        return results


def _add_integer(totals: Values, addend: int) -> None:
    totals.data[0] = (totals.data[0] + addend) % 2**64


def _count_rows(totals: Values, rows: Rows, cell: Operand | None) -> Addition:
    if cell is None:
        return partial(_add_integer, totals, rows.length)
    if cell.planes and cell not in rows.vectors:
        mask, planes = locate_planes(rows, cell.planes)
        return partial(kernels.count_planes, totals, mask, *planes)
    return partial(kernels.accumulate_cells, totals, rows.get_vector(cell), 1, 1)


def _get_totals(totals: dict[Total, Values], total: Total) -> Values:
    if total not in totals:
        totals[total] = np.zeros(total.cell.encoding.size if total.cell else 1, np.uint64)
    return totals[total]


def _assume_valid(operand: Operand) -> Operand:
    """Return operand for rows on which it is known not to be NULL."""
    operand = operand.when_valid or operand
    return (
        create_view(operand, operand.encoding.with_nullable(False))
        if operand.encoding.nullable
        else operand
    )


def _describe_quotient(component: Component) -> Expression:
    """Return the bin of a histogram, or y*y // divisor of a centered square."""

    def combine(operator: OperatorName, a: Expression, b: Expression | int) -> Expression:
        return Operation(operator, (a, Constant(b, INTEGER) if isinstance(b, int) else b), INTEGER)

    if component.kind == "histogram":
        dividend = combine("subtract", _CLAMPED, component.lower)
    else:
        centered = combine(
            "subtract", combine("multiply", _CLAMPED, 2), component.lower + component.upper
        )
        dividend = combine("multiply", centered, centered)
    return combine("integer_divide", dividend, component.divisor)
