"""A dataset's columns as a table."""

from riverbend.model.schema import Schema
from riverbend.views.formatting import Table


def list_table_names(schema: Schema) -> list[str]:
    """Return the names that SQL can read from."""
    return [table.table for table in schema.list_tables()]


def tabulate_columns(schema: Schema) -> Table:
    """Return one row for each column. It names its table if the dataset has several."""
    rows = [
        ({"table": table.table} if schema.tables else {})
        | {
            "name": column.name,
            "type": column.get_type_name(),
            "nullable": column.nullable,
            "domain": "the privacy unit"
            if column.name == schema.privacy_unit
            else column.describe_domain(),
            "description": column.description,
        }
        for table in schema.list_tables()
        for column in table.columns
    ]
    return Table(rows, list(rows[0]))
