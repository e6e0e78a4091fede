"""The stored order of a patient's rows, which breaks the ties of every ordering in SQL."""

from msgspec.structs import replace

from riverbend.model.schema import Schema
from riverbend.system.errors import InvalidRequestError


def list_sort_columns(table: Schema) -> list[str]:
    """Return the columns by which a patient's rows are stored, the most significant first."""
    columns = sorted(
        table.columns, key=lambda item: (not item.belongs_to_patient, item.type != "identifier")
    )
    names = dict.fromkeys([table.order_column, *table.tie_order, *(item.name for item in columns)])
    return [name for name in names if name not in ("", table.privacy_unit)]


def keep_tie_order(schema: Schema, previous: Schema) -> Schema:
    """Return schema with the shortest tie_order that keeps the row order of previous.

    A table that states its own tie_order is unchanged.
    """
    if schema.tables:
        return replace(schema, tables=tuple(keep_tie_order(t, previous) for t in schema.tables))
    earlier = next((item for item in previous.list_tables() if item.table == schema.table), None)
    if earlier is None or schema.tie_order:
        return schema
    column_names = {column.name for column in schema.columns} - {schema.privacy_unit}
    names = [name for name in list_sort_columns(earlier) if name in column_names]
    for count in range(len(names) + 1):
        tie_order = tuple(name for name in names[:count] if name != schema.order_column)
        candidate = replace(schema, tie_order=tie_order)
        if list_sort_columns(candidate)[: len(names)] == names:
            return candidate
    raise InvalidRequestError(
        f"order_column {schema.order_column} changes which of a patient's tied rows in "
        f"{schema.table} comes first, and so can change results. Restore the published "
        "order_column, or state the new order with tie_order."
    )
