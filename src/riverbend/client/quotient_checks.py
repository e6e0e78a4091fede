"""Refuses a part and its total in two columns, if the row limit would distort their quotient.

See journal/bugs/separately-bounded-columns.md.
"""

import itertools
from collections.abc import Iterator

from riverbend.client.cutoffs import NO_BOUND, build_count, execute_count
from riverbend.model.schema import Schema
from riverbend.model.statistic import Statistic, decode_parameters, get_first_parameters
from riverbend.query.plan import Aggregation, Plan, Sample
from riverbend.query.samples import unite_conditions
from riverbend.system.errors import InvalidRequestError

# Fewer synthetic rows say too little about the share that the limit keeps.
_MIN_ROW_COUNT = 200
# Synthetic rows only resemble the stored ones, so a smaller distortion proves too little.
_MAX_QUOTIENT_FACTOR = 2


def refuse_distorted_quotients(statistic: Statistic, plan: Plan, schema: Schema) -> None:
    """Raise InvalidRequestError if the limit keeps far more of a part than of its total."""
    if not (pairs := list(_list_nested_samples(plan))):
        return
    from riverbend.client.synthetic_checks import open_synthetic_snapshot

    domains = statistic.parameters
    parameters = decode_parameters(domains, get_first_parameters(domains))
    with open_synthetic_snapshot(schema) as snapshot:

        def compute_kept_share(aggregation: Aggregation, sample: Sample) -> float | None:
            kept_count, row_count = (
                execute_count(plan, snapshot, parameters, count)
                for bound in (aggregation.max_rows, NO_BOUND)
                for count in [build_count(aggregation, "count", bound, [sample.condition])]
            )
            return kept_count / row_count if row_count >= _MIN_ROW_COUNT else None

        for aggregation, (part, part_sample), (total, total_sample) in pairs:
            part_share = compute_kept_share(aggregation, part_sample)
            total_share = part_share and compute_kept_share(aggregation, total_sample)
            if part_share and total_share and part_share / total_share > _MAX_QUOTIENT_FACTOR:
                raise InvalidRequestError(
                    f"max_rows_per_patient = {aggregation.max_rows:,} keeps {part_share:.0%} of "
                    f"the synthetic rows of {part}, but {total_share:.0%} of those of {total}, so "
                    f"their quotient would be {part_share / total_share:.1f} times too high; raise "
                    f"max_rows_per_patient, or also select {part} / {total}, which makes both "
                    "keep the same rows"
                )


def _list_nested_samples(
    plan: Plan,
) -> Iterator[tuple[Aggregation, tuple[str, Sample], tuple[str, Sample]]]:
    """Yield the separately limited counts or sums whose rows are among another's, by column."""
    for table_index, aggregation in enumerate(plan.aggregations):
        samples = [
            sample
            for sample in aggregation.samples
            if any(test.cause == "rows" for test in sample.cutoff_tests)
        ]
        if len(samples) < 2:
            continue
        names = _name_total_components(plan, table_index)
        named_samples = [
            (names[min(indexes)], sample)
            for sample in samples
            if (indexes := names.keys() & sample.component_indexes)
        ]
        for part, total in itertools.permutations(named_samples, 2):
            if unite_conditions([part[1].condition, total[1].condition]) == total[1].condition:
                yield aggregation, part, total


def _name_total_components(plan: Plan, table_index: int) -> dict[int, str]:
    """Return the output column of each component that is shown as a plain count or sum."""
    from riverbend.inference.lineage import trace_measures

    return {
        item.measure.component_indexes[0]: column.name
        for column in plan.release.columns
        if column.is_noised
        for item in trace_measures(plan.release, column.source)
        if item and item.scan.table_index == table_index
        if item.measure.function in ("count", "sum") and item.component.kind != "patient_count"
    }
