"""Proposes the least per-patient bounds that cut off at most 2% of a statistic's synthetic rows."""

import bisect
import functools
from collections.abc import Callable, Mapping
from decimal import Decimal
from typing import TYPE_CHECKING

import msgspec
from msgspec.structs import replace

from riverbend.client.cutoffs import NO_BOUND, CountKind, build_count, execute_count
from riverbend.model.release import CLIPPING_UNIT, Component
from riverbend.model.statistic import MAX_ROW_NORM, MAX_ROWS_PER_PATIENT, ParameterValue, Statistic
from riverbend.query.plan import Aggregation, Sample
from riverbend.system.errors import InvalidRequestError

if TYPE_CHECKING:
    from riverbend.storage.snapshot import Snapshot

MAX_BIAS = 0.02
# Under clipping the row bound adds no noise, so it gets only this much of the bias.
_CLIPPED_ROW_BOUND_BIAS = 0.002
# Fewer rows say too little about the largest patients.
_MIN_ROW_COUNT = 200
# Clipping slows a scan, so it is proposed only if its norm is at most this share of the row bound.
_MAX_NORM_SHARE = 0.6


class BoundProposal(msgspec.Struct, frozen=True, kw_only=True):
    """The least bounds that keep all but MAX_BIAS of each count and sum."""

    max_rows_per_patient: int
    present_max_rows: int
    # An alternative for Gaussian noise, if it is clearly better: both keys of the request.
    max_row_norm: Decimal | None = None
    clipped_max_rows: int | None = None

    def list_sentences(self) -> list[str]:
        """Return the proposal in plain words."""
        bound, present = self.max_rows_per_patient, self.present_max_rows
        comparison = "The request has that bound."
        if bound != present:
            effect = "is more than that needs" if bound < present else "cuts off more"
            comparison = f"The request's {present} {effect}."
        sentences = [
            f"max_rows_per_patient = {bound} is the least that cuts off at most {MAX_BIAS:.0%} of "
            f"the rows. {comparison}"
        ]
        if self.max_row_norm:
            sentences.append(
                f'With noise = "gaussian", max_row_norm = {self.max_row_norm} and '
                f"max_rows_per_patient = {self.clipped_max_rows} cut off as little, with "
                f"{bound / self.max_row_norm:.1f} times less noise than that."
            )
        return [
            *sentences,
            "Real patients, and other parameters, can need a higher bound. A result that detects "
            "any cut-off says that it is biased, and widens its intervals.",
        ]


def _get_cause(component: Component) -> str:
    return "groups" if component.kind == "patient_count" else "rows"


def _build_total(
    aggregation: Aggregation, sample: Sample, index: int, is_sum: bool, bound: int, max_norm: int
) -> Aggregation:
    """Return aggregation with only the sum, or the row count, of the component at index."""
    component, contribution = aggregation.table.components[index], aggregation.contributions[index]
    kind: CountKind = "patient_count" if component.kind == "patient_count" else "count"
    count = build_count(aggregation, kind, bound, [sample.condition], max_norm)
    if not is_sum:
        return replace(count, contributions=(replace(contribution, value=None),))
    components = (replace(component, max_contributions=bound, max_norm=max_norm),)
    table = replace(count.table, components=components)
    return replace(count, table=table, contributions=(contribution,))


def propose_bounds(
    statistic: Statistic, snapshot: "Snapshot", parameters: Mapping[str, ParameterValue]
) -> BoundProposal | None:
    """Return None if no bound can cut off a row, or if too few rows of snapshot match."""
    from riverbend.query.compiler import compile_statistic

    # Under the least bound, the plan has a test for every sample that any bound can affect.
    try:
        plan = compile_statistic(replace(statistic, max_rows_per_patient=1), snapshot.schema)
    except InvalidRequestError:
        # The SQL has a ratio that is accepted only while no row can be cut off.
        return None
    # Large patients can have far more than their share of a filtered count or of a sum.
    totals = [
        (aggregation, sample, index)
        for aggregation in plan.aggregations
        for sample in aggregation.samples
        for index in sample.component_indexes
        if _get_cause(aggregation.table.components[index])
        in {test.cause for test in sample.cutoff_tests}
    ]

    @functools.cache
    def compute_total(index: int, is_sum: bool, bound: int = NO_BOUND, norm_tenths: int = 0) -> int:
        total = _build_total(*totals[index], is_sum, bound, norm_tenths * CLIPPING_UNIT // 10)
        return execute_count(plan, snapshot, parameters, total)

    indexes = [i for i in range(len(totals)) if compute_total(i, False) >= _MIN_ROW_COUNT]

    def count_rows(index: int, *bounds: int) -> int:
        aggregation, _, component_index = totals[index]
        component = aggregation.table.components[component_index]
        return compute_total(index, component.kind == "sum" and component.lower >= 0, *bounds)

    def find_bound(count_kept: Callable[[int, int], int], bias: float, bounds: range) -> int:
        """Return the least of bounds at which count_kept(index, bound) suffices for each total."""

        def is_sufficient(index: int, bound: int) -> bool:
            return count_kept(index, bound) >= (1 - bias) * count_rows(index)

        low = bounds.start
        for index in indexes:
            high, key = low, functools.partial(is_sufficient, index)
            while high < bounds.stop and not key(high):
                low, high = high + 1, min(2 * high, bounds.stop)
            low = bisect.bisect_left(range(high), True, lo=low, key=key)
        return low

    if not indexes:
        return None
    row_bounds = range(1, MAX_ROWS_PER_PATIENT)
    bound = find_bound(count_rows, MAX_BIAS, row_bounds)
    proposal = BoundProposal(
        max_rows_per_patient=bound, present_max_rows=statistic.max_rows_per_patient
    )
    # A higher row bound would add noise to patient counts, which are not clipped.
    if not all(
        _get_cause(item.table.components[i]) == "rows" and item.keys for item, _, i in totals
    ):
        return proposal
    wide_bound = find_bound(count_rows, _CLIPPED_ROW_BOUND_BIAS, row_bounds)
    norms = range(10, int(10 * min(bound * _MAX_NORM_SHARE, MAX_ROW_NORM)) + 1)
    tenths = find_bound(lambda index, norm: count_rows(index, wide_bound, norm), MAX_BIAS, norms)
    if tenths not in norms:
        return proposal
    return replace(proposal, max_row_norm=Decimal(tenths) / 10, clipped_max_rows=wide_bound)
