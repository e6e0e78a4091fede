"""Counts what a statistic's keys, per-patient bound and clamping cut off, on synthetic data."""

import functools
from collections.abc import Mapping, Sequence
from typing import TYPE_CHECKING, Literal

import msgspec

from riverbend.model.expressions import BOOLEAN, Constant, Expression, Operation, Operator
from riverbend.model.release import CellTable, Component
from riverbend.model.statistic import ParameterValue
from riverbend.query.plan import Aggregation, Contribution, Plan, Sample

if TYPE_CHECKING:
    from riverbend.storage.snapshot import Snapshot

NO_BOUND = 2**31 - 1
CountKind = Literal["count", "patient_count"]


class Cutoff(msgspec.Struct, frozen=True):
    """How many of total_count rows or values one declared limit drops or changes."""

    description: str
    affected_count: int
    total_count: int

    def describe_share(self) -> str:
        """Return the cutoff in plain words."""
        share = self.affected_count / max(self.total_count, 1)
        return f"{self.description}: {self.affected_count:,} of {self.total_count:,} ({share:.1%})"


def count_cutoffs(
    plan: Plan, snapshot: "Snapshot", parameters: Mapping[str, ParameterValue]
) -> list[Cutoff]:
    """Return one entry for each limit of each aggregation, whether or not it cuts anything."""
    count_rows = functools.partial(execute_count, plan, snapshot, parameters)
    cutoffs = []
    for aggregation in plan.aggregations:
        for description, (total, kept) in _build_comparisons(aggregation).items():
            total_count = count_rows(total)
            cutoffs.append(Cutoff(description, total_count - count_rows(kept), total_count))
    return cutoffs


def execute_count(
    plan: Plan, snapshot: "Snapshot", parameters: Mapping[str, ParameterValue], count: Aggregation
) -> int:
    """Return the total over all cells of count, which build_count made from a part of plan."""
    from riverbend.engine.reference.executor import ReferenceStatistic

    release = msgspec.structs.replace(plan.release, tables=(count.table,))
    count_plan = msgspec.structs.replace(plan, aggregations=(count,), release=release)
    total = int(ReferenceStatistic(count_plan, snapshot).execute(parameters).sum())
    return total // count.table.components[0].exact_unit


def _build_comparisons(aggregation: Aggregation) -> dict[str, tuple[Aggregation, Aggregation]]:
    """Return, by description, the counts without and with each limit."""
    comparisons = {}
    all_rows = build_count(aggregation, "count")
    if aggregation.keys:
        table = msgspec.structs.replace(all_rows.table, keys=())
        without_keys = msgspec.structs.replace(all_rows, keys=(), table=table)
        comparisons["Rows outside the declared keys"] = without_keys, all_rows
    for sample in aggregation.samples:
        comparisons |= _compare_sample(aggregation, sample)
    return comparisons


def _compare_sample(
    aggregation: Aggregation, sample: Sample
) -> dict[str, tuple[Aggregation, Aggregation]]:
    comparisons, in_sample = {}, [sample.condition]
    components = [aggregation.table.components[index] for index in sample.component_indexes]
    suffix = f" in {components[0].label}" if len(aggregation.samples) > 1 else ""
    if any(component.kind != "patient_count" for component in components):
        comparisons[f"Rows beyond {aggregation.max_rows} per patient{suffix}"] = (
            build_count(aggregation, "count", conditions=in_sample),
            build_count(aggregation, "count", aggregation.max_rows, in_sample),
        )
    if clipped := next((component for component in components if component.max_norm), None):
        comparisons[f"Rows scaled away by {clipped.describe_norm()}{suffix}"] = (
            build_count(aggregation, "count", aggregation.max_rows, in_sample),
            build_count(aggregation, "count", aggregation.max_rows, in_sample, clipped.max_norm),
        )
    if aggregation.keys and any(component.kind == "patient_count" for component in components):
        comparisons[f"Groups beyond {aggregation.max_cells} per patient{suffix}"] = (
            build_count(aggregation, "patient_count", conditions=in_sample),
            build_count(aggregation, "patient_count", aggregation.max_cells, in_sample),
        )
    for index, component in zip(sample.component_indexes, components, strict=True):
        contribution = aggregation.contributions[index]
        if (value := contribution.value) is None:
            continue
        conditions = [sample.condition, contribution.condition]
        in_range = [
            _build_condition("greater_equal", value, Constant(component.lower, value.type)),
            _build_condition("less_equal", value, Constant(component.upper, value.type)),
        ]
        is_present = _build_condition("not", _build_condition("is_null", value))
        comparisons[f"Values of {component.label} clamped to {component.describe_range()}"] = (
            build_count(aggregation, "count", conditions=[*conditions, is_present]),
            build_count(aggregation, "count", conditions=[*conditions, *in_range]),
        )
    return comparisons


def _build_condition(operator: Operator, *arguments: Expression) -> Expression:
    return Operation(operator, arguments, BOOLEAN)


def _join_conditions(conditions: Sequence[Expression | None]) -> Expression | None:
    tests = [item for item in conditions if item is not None]
    return _build_condition("and", *tests) if len(tests) > 1 else next(iter(tests), None)


def build_count(
    aggregation: Aggregation,
    kind: CountKind,
    bound: int = NO_BOUND,
    conditions: Sequence[Expression | None] = (),
    max_norm: int = 0,
) -> Aggregation:
    """Return aggregation with one count, of the rows that satisfy conditions, as its component."""
    return msgspec.structs.replace(
        aggregation,
        table=CellTable(
            aggregation.table.keys, (Component(kind, kind, bound, max_norm=max_norm),), ()
        ),
        contributions=(Contribution(None, None),),
        max_rows=bound,
        max_cells=bound,
        counts_without_cell=False,
        counts_left_out=False,
        samples=(Sample(_join_conditions(conditions), (0,)),),
    )
