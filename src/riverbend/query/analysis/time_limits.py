"""Makes padding cover every patient whom a plan includes. See docs/privacy.md#answer-time."""

from collections.abc import Callable, Sequence

from msgspec.structs import replace

from riverbend.model.relations import Scan, walk_relation
from riverbend.query.limits import MAX_PATIENT_ROW_COUNT
from riverbend.query.plan import Aggregation

# A plan gets a limit if a patient would make it a long job, and the limit aims at 0.25 s.
_MAX_UNLIMITED_SECONDS, _MAX_LIMITED_SECONDS = 0.009, 0.006
# A limit on a join counts only rows that pass filters, so it stays up to a padding of 4 s.
_MAX_JOIN_LIMITED_SECONDS = 0.095
# A limit has to save at least this share of the time.
_MIN_SAVED_SHARE = 0.25
# The possible limits on a patient's stored rows in each table.
_ROW_COUNTS = (65_536, 32_768, 16_384, 8_192, 4_096)


def add_time_limits(
    aggregations: Sequence[Aggregation],
    estimate_seconds: Callable[[Sequence[Aggregation]], float],
) -> Sequence[Aggregation]:
    """Return aggregations with the highest limit on stored rows that keeps their padding short."""
    seconds = estimate_seconds(aggregations)
    if seconds <= _MAX_UNLIMITED_SECONDS:
        return aggregations
    keeps_limits = seconds <= _MAX_JOIN_LIMITED_SECONDS
    options = [
        [_limit_stored_rows(item, count, keeps_limits) for item in aggregations]
        for count in _ROW_COUNTS
    ]
    min_seconds = estimate_seconds(options[-1])
    max_seconds = max(_MAX_LIMITED_SECONDS, min_seconds / (1 - _MIN_SAVED_SHARE))
    if seconds <= max_seconds:
        return aggregations
    return next(option for option in options if estimate_seconds(option) <= max_seconds)


def find_max_stored_rows(aggregations: Sequence[Aggregation]) -> int:
    """Return the most rows in one table of a patient whom any of aggregations may evaluate."""
    return max(
        item.max_row_product if item.limits_stored_rows else MAX_PATIENT_ROW_COUNT
        for item in aggregations
    )


def _limit_stored_rows(aggregation: Aggregation, row_count: int, keeps_limits: bool) -> Aggregation:
    """The new limit replaces the other limits, so it applies only if it implies them."""
    if row_count > aggregation.max_unchecked_rows or (keeps_limits and aggregation.row_limits):
        return aggregation
    nodes = enumerate(walk_relation(aggregation.input))
    indexes = {node.table_index: (index,) for index, node in nodes if isinstance(node, Scan)}
    return replace(
        aggregation,
        row_limits=tuple(indexes.values()),
        max_row_product=row_count,
        max_unchecked_rows=row_count,
        counts_left_out=True,
        limits_stored_rows=True,
    )
