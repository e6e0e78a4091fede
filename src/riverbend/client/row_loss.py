"""Refuses an import that looks like a partial export, since an import replaces all rows."""

from collections.abc import Mapping

from riverbend.system.errors import InvalidRequestError

# Erasures, or dropping the oldest of five or more years, remove no more of a table than this.
MAX_LOST_PERCENT = 20


def check_row_loss(
    dataset: str, current_counts: Mapping[str, int], new_counts: Mapping[str, int]
) -> None:
    """Raise InvalidRequestError if a table shrinks markedly. Both row counts are by table."""
    if len(current_counts) == len(new_counts) == 1:
        # The only table may have been renamed.
        new_counts = dict(zip(current_counts, new_counts.values(), strict=True))
    for table, current_count in current_counts.items():
        new_count = new_counts.get(table, 0)
        max_lost_count = max(1, current_count * MAX_LOST_PERCENT // 100) if new_count else 0
        if current_count - new_count > max_lost_count:
            raise InvalidRequestError(
                f"table {table} of {dataset} would shrink from {current_count:,} to {new_count:,} "
                "rows. An import replaces all rows and never appends; import the whole export, or "
                "pass --allow-shrink (in Python, allow_shrink=True)"
            )
