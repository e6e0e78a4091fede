"""A list of records as one table."""

from collections.abc import Sequence
from typing import Any

import msgspec

from riverbend.views.formatting import SHORT_ID_LENGTH, Table
from riverbend.views.schemas import list_table_names

_MAX_LIST_ITEMS = 8


def tabulate_records(records: Sequence[msgspec.Struct]) -> Table:
    """Return one row for each record, without the columns that are empty in all."""
    rows = list(map(_summarize_item, records))
    return Table(rows, [name for name in (rows[0] if rows else ()) if any(r[name] for r in rows)])


def _summarize_item(item: msgspec.Struct) -> dict[str, Any]:
    fields = msgspec.structs.asdict(item)
    if budget := fields.pop("budget", None):
        fields["table"] = list_table_names(fields.pop("schema"))
        fields |= {n: getattr(budget, n) for n in ("year", "accountant", "limit", "remaining")}
    for name, value in fields.items():
        if name in ("id", "run_id", "request_id"):
            fields[name] = value[:SHORT_ID_LENGTH]
        elif isinstance(value, list) and len(value) > _MAX_LIST_ITEMS:
            fields[name] = [*value[:_MAX_LIST_ITEMS], f"... ({len(value):,})"]
    return fields
