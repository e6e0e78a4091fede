"""Valid SQL that is probably a mistake, which noise would hide once the budget is spent."""

from collections.abc import Mapping

from riverbend.model.schema import Schema
from riverbend.model.statistic import ParameterDomain
from riverbend.query.analysis.unmatched_texts import collect_listed_texts, list_unmatched_texts
from riverbend.query.plan import Plan

_MAX_WARNING_COUNT = 20
# Few patients have more rows than this.
_MANY_ROWS = 1_000


def list_warnings(
    plan: Plan, schema: Schema, parameters: Mapping[str, ParameterDomain] | None = None
) -> list[str]:
    """Name each test that no declared text of a column satisfies, and a low limit on patients."""
    warnings = set()
    row_count = min((item.max_unchecked_rows for item in plan.aggregations), default=_MANY_ROWS)
    if row_count < _MANY_ROWS:
        warnings.add(
            f"Patients with more than {row_count} rows may be left out, to bound memory. "
            "Filter or aggregate before joining, and carry fewer columns and shorter texts."
        )
    for aggregation in plan.aggregations:
        if aggregation.limits_stored_rows:
            warnings.add(
                f"Patients with more than {aggregation.max_row_product:,} stored rows in a table "
                "are left out and counted, because the SQL is costly for each row. To raise that "
                "limit, use fewer sorts and fewer text, date or floating-point functions."
            )
    texts = collect_listed_texts(parameters or {})
    return truncate_warnings(warnings | list_unmatched_texts(plan, schema, texts))


def truncate_warnings(warnings: set[str]) -> list[str]:
    """Return the first warnings in sorted order, and the count of any others."""
    omitted_count = len(warnings) - _MAX_WARNING_COUNT
    summary = [f"{omitted_count:,} more warnings are not shown."] if omitted_count > 0 else []
    return sorted(warnings)[:_MAX_WARNING_COUNT] + summary
