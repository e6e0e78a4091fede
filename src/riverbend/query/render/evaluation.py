"""Evaluates expressions over lists of values with DuckDB, which defines the rarer functions."""

import functools
import json
import os
from collections.abc import Mapping, Sequence
from typing import TYPE_CHECKING

from msgspec.structs import replace

from riverbend.model.expressions import (
    TEXT,
    Call,
    Column,
    Constant,
    Expression,
    Operation,
    Value,
    get_column_names,
    walk_expression,
)
from riverbend.query.render.expression_sql import (
    SQL_TYPES,
    Parameters,
    render_expression,
    render_input,
    render_representation,
    render_value,
)
from riverbend.system.errors import InvalidRequestError

if TYPE_CHECKING:
    import duckdb

Rows = list[tuple[Value, ...]]


def connect_duckdb(database_path: str | None = None) -> "duckdb.DuckDBPyConnection":
    """Open a single-threaded database with no access to other files or to the network.

    The database is in memory, or else the read-only file at `database_path`.
    """
    import duckdb

    connection = duckdb.connect(
        database_path or ":memory:",
        read_only=database_path is not None,
        config={
            "threads": 1,
            # The default starts four threads per core, for file access that is disabled here.
            "async_threads": 0,
            "temp_directory": "",
            "autoinstall_known_extensions": False,
            "autoload_known_extensions": False,
        },
    )
    # DuckDB refuses temp_directory once this is set, so it cannot be part of config.
    return connection.execute("SET enable_external_access = false")


@functools.cache
def get_memory_database(process_id: int) -> "duckdb.DuckDBPyConnection":
    """Return the empty in-memory database of one process; a forked child opens its own."""
    return connect_duckdb()


def render_total_expression(expression: Expression, parameters: Parameters) -> str:
    """Like render_expression, but a regular expression with a NULL argument is NULL.

    DuckDB refuses NULL options when it binds the call, where TRY does not apply.
    """
    return render_expression(_fold_patterns(expression, parameters), parameters)


def _fold_patterns(node: Expression, parameters: Parameters) -> Expression:
    if not isinstance(node, Operation | Call):
        return node
    is_regexp = isinstance(node, Call) and node.function.startswith("regexp")
    arguments = tuple(
        Constant(evaluate_constants([item], parameters)[0], item.type)
        if is_regexp and isinstance(item, Operation | Call) and not get_column_names(item)
        else _fold_patterns(item, parameters)
        for item in node.arguments
    )
    if is_regexp and any(item == Constant(None, item.type) for item in arguments):
        return Constant(None, node.type)
    return replace(node, arguments=arguments)


def evaluate_expression(
    expression: Expression, columns: Mapping[str, Sequence[Value]], parameters: Parameters
) -> list[Value]:
    """Return the value of `expression` for each row of `columns`, or once if there are none.

    Arguments and results are in the representation of their types. The lists in `columns` have
    one length, and `parameters` holds Python values.
    """
    row_count = max(map(len, columns.values()), default=1)
    read_columns = dict.fromkeys(
        node for node in walk_expression(expression) if isinstance(node, Column)
    )
    if not read_columns:
        return evaluate_constants([expression], parameters) * row_count
    inputs = ", ".join(render_values(column, columns[column.name]) for column in read_columns)
    result = render_representation(render_total_expression(expression, parameters), expression.type)
    return [row[0] for row in execute_query(f"SELECT {result} FROM (SELECT {inputs})")]


def evaluate_constants(expressions: Sequence[Expression], parameters: Parameters) -> list[Value]:
    """Return the value of each of `expressions`, which read no column."""
    results = (
        render_representation(render_total_expression(expression, parameters), expression.type)
        for expression in expressions
    )
    return list(execute_query(f"SELECT {', '.join(results)}")[0])


def render_values(column: Column, values: Sequence[Value]) -> str:
    """Return the SELECT item that defines `column`, with one row for each of `values`."""
    # One JSON literal is far cheaper to parse than a list of literals, and needs no Arrow import.
    kind = column.type.kind
    if kind != "text":
        convert = {"boolean": bool, "double": float}.get(kind, int)
        values = [None if value is None else convert(value) for value in values]
    element_type = "INTEGER" if kind == "date" else SQL_TYPES[kind]
    literal = render_value(json.dumps(list(values)), TEXT)
    return render_input(column, f"unnest(from_json({literal}, '[\"{element_type}\"]'))")


def execute_query(sql: str) -> Rows:
    """Return the rows of a query that reads no table, from this process's DuckDB."""
    import duckdb

    with get_memory_database(os.getpid()).cursor() as cursor:
        try:
            return cursor.execute(sql).fetchall()
        except (duckdb.Error, UnicodeDecodeError) as error:
            # A message that quotes one byte of a multi-byte character cannot be decoded. Python
            # 3.11.2 then leaves it empty.
            message = str(error).partition("\n")[0][:300] if isinstance(error, duckdb.Error) else ""
            raise InvalidRequestError(
                message or "an argument has an unexpected character"
            ) from None
