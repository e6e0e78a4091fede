"""Withdraws `belongs_to_patient` from a schema. Workers import this, so it loads no pyarrow."""

from msgspec.structs import replace

from riverbend.model.schema import Schema
from riverbend.model.tie_order import keep_tie_order


def clear_declarations(schema: Schema, names: set[str]) -> Schema:
    """Return schema without belongs_to_patient in the columns names."""
    if schema.tables:
        tables = (clear_declarations(table, names) for table in schema.tables)
        return replace(schema, tables=tuple(tables))
    columns = (
        replace(column, belongs_to_patient=False) if column.name in names else column
        for column in schema.columns
    )
    return keep_tie_order(replace(schema, columns=tuple(columns)), schema)
