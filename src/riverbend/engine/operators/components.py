"""Binds the components of a release as linear combinations of a few totals."""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from riverbend.engine.operators.bins import bind_bins
from riverbend.engine.operators.cells import CellNumber
from riverbend.engine.operators.totals import Passes, Total
from riverbend.engine.scalars.arithmetic import clamp_codes
from riverbend.engine.scalars.binder import Binder
from riverbend.engine.scalars.operands import (
    Operand,
    Predicate,
    create_view,
    get_lookup,
    get_validity,
    list_conjuncts,
)
from riverbend.engine.scalars.tables import Table, Term, match_table, to_operand
from riverbend.model.expressions import INTEGER, Column, Constant, Expression, Operation
from riverbend.model.expressions import Operator as OperatorName
from riverbend.model.release import Component
from riverbend.query import plan

_MAX_FLAG_TABLE_SIZE = 8
_CLAMPED = Column(" clamped value", INTEGER)


class Output(NamedTuple):
    """A component is the sum of each total times its factor, from bin first_bin on."""

    terms: Sequence[tuple[Total, int]]
    first_bin: int = 0


def bind_outputs(
    binder: Binder, aggregation: plan.Aggregation, sample: plan.Sample, cell: CellNumber
) -> tuple[list[Output], Passes]:
    """Return the output by `cell` of each component of sample, and the passes for their totals."""
    values: dict[object, Operand] = {}
    components, contributions = aggregation.table.components, aggregation.contributions
    outputs = [
        _bind_component(binder, components[index], contributions[index], cell, values)
        for index in sample.component_indexes
    ]
    totals = dict.fromkeys(total for output in outputs for total, _ in output.terms)
    return outputs, Passes(list(totals))


def _bind_component(
    binder: Binder,
    component: Component,
    contribution: plan.Contribution,
    cell: CellNumber,
    clamped_values: dict[object, Operand],
) -> Output:
    condition = binder.bind_condition(contribution.condition)
    if contribution.value is None:
        conjuncts = tuple(list_conjuncts([condition]))
        return Output([(Total(conjuncts, cell, None, component.kind == "patient_count"), 1)])
    term = binder.bind_term(contribution.value)
    if output := _bind_flag_sum(term, condition, component, cell):
        return output
    operand = to_operand(term)
    validity = () if contribution.is_tested_for_null else get_validity(operand)
    conjuncts = tuple(list_conjuncts([condition, *validity]))
    key = contribution.value, component.lower, component.upper
    if key not in clamped_values:
        clamped_values[key] = _enforce_range(operand, component.lower, component.upper)
    value = clamped_values[key]
    if component.kind == "histogram":
        bins = bind_bins(value, component.bin_starts)
        total = Total(conjuncts, CellNumber(cell.planes, [*cell.keys, bins]))
        return Output([(total, 1)], bins.encoding.base)
    factor, constant = 1, 0
    if component.kind == "centered_sum":
        factor, constant = 2, -component.lower - component.upper
    elif component.kind == "centered_square":
        binder.define_column(_CLAMPED, value)
        quotient = binder.bind_operand(_describe_quotient(component))
        max_quotient = (component.upper - component.lower) ** 2 // component.divisor
        clamped, value = value, _enforce_range(quotient, 0, max_quotient)
        # The quotient of a small domain is a table. Other squares are computed as they are added.
        is_large = not clamped.encoding.is_small
        if is_large and component.upper - component.lower < 2**31 and not value.encoding.base:
            center = component.lower + component.upper - 2 * clamped.encoding.base
            value.lookup = get_lookup(clamped)._replace(center=center, divisor=component.divisor)
        constant = -(max_quotient // 2)
    terms = [(Total(conjuncts, cell, value), factor)]
    if constant := constant + factor * value.encoding.base:
        terms.append((Total(conjuncts, cell), constant))
    return Output(terms)


def _bind_flag_sum(
    term: Term, condition: Predicate, component: Component, cell: CellNumber
) -> Output | None:
    """Bind the sum of a term that has two values as two counts."""
    if (
        component.kind not in ("sum", "centered_sum")
        or not isinstance(term, Table)
        or term.is_private
        or len(term.array.values) > _MAX_FLAG_TABLE_SIZE
    ):
        return None
    lower, upper = component.lower, component.upper
    values = [
        None if item is None else min(max(int(item), lower), upper) for item in term.array.to_list()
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
            terms.append((Total(tuple(list_conjuncts([condition, test])), cell), weight))
    return Output(terms)


def _enforce_range(operand: Operand, lower: int, upper: int) -> Operand:
    """Return operand clamped from lower to upper, for the rows on which it is not NULL.

    Every code is clamped, even NULL's and one that the encoding excludes, so the sensitivity holds
    whatever the compiler and the binder have inferred.
    """
    operand = operand.when_valid or operand
    return clamp_codes(create_view(operand, operand.encoding.with_nullable(False)), lower, upper)


def _describe_quotient(component: Component) -> Expression:
    """Return y*y // divisor of a centered square."""

    def combine(operator: OperatorName, a: Expression, b: Expression | int) -> Expression:
        return Operation(operator, (a, Constant(b, INTEGER) if isinstance(b, int) else b), INTEGER)

    doubled = combine("multiply", _CLAMPED, 2)
    centered = combine("subtract", doubled, component.lower + component.upper)
    return combine("integer_divide", combine("multiply", centered, centered), component.divisor)
