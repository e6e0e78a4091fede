"""Runs a statistic without noise, and compares it with plain DuckDB on the raw SQL."""

import datetime
import math
import re
from decimal import Decimal
from unittest import mock

import duckdb
import pyarrow
from msgspec.structs import replace

from riverbend.aggregator.combine import combine_partials
from riverbend.engine.reference.executor import prepare_statistic
from riverbend.model.request_file import load_request_draft
from riverbend.protocol.schema import load_default_schema
from riverbend.query.compiler import compile_statistic

# In units of 1e-9. The aggregator then treats no count as lying within its noise.
NOISELESS_EPSILON = 10**18


def make_statistic(sql, max_rows_per_patient=50, **sections):
    """Return the statistic of a request with `sql` and the given parameters, bounds and keys."""
    request = {"title": "Test", "purpose": "Test", "datasets": ["hospital-01/visits"]}
    request |= {"epsilon": 1, "max_runs": 1, "sql": sql, **sections}
    request["max_rows_per_patient"] = max_rows_per_patient
    return load_request_draft(request).statistic


def compile_sql(sql, max_rows_per_patient=50, **sections):
    statistic = make_statistic(sql, max_rows_per_patient, **sections)
    return compile_statistic(statistic, load_default_schema())


def allow_overflow():
    """Return a context or decorator without the refusal, to test how executors treat overflow."""
    return mock.patch("riverbend.query.analysis.overflow.MAX_INTEGER", math.inf)


def load_plain_database(snapshot):
    """Return a DuckDB database whose table holds the rows of `snapshot`, with usual SQL types."""
    database = duckdb.connect(config={"threads": 1})
    database.register("batches", pyarrow.Table.from_batches(list(snapshot.read_batches())))
    # A snapshot keeps a visit's identifier only as a rank within its patient.
    database.execute("""
        CREATE TABLE visits AS
        SELECT * EXCLUDE (_ordinal, _seed) REPLACE (
            patient_id * 100000 + visit_id AS visit_id,
            length_of_stay::INTEGER AS length_of_stay,
            age::INTEGER AS age,
            systolic_bp::INTEGER AS systolic_bp)
        FROM batches""")
    return database


def run_plain(database, sql, parameters):
    """Return the column names and rows of `sql`, with `parameters` written as literals."""

    def render_literal(value):
        if isinstance(value, tuple):
            return "[" + ", ".join(map(render_literal, value)) + "]"
        if isinstance(value, str | datetime.date):
            return ("DATE " if isinstance(value, datetime.date) else "") + f"'{value}'"
        return f"({value})"

    text = re.sub(r"\$(\w+)", lambda match: render_literal(parameters[match[1]]), sql)
    result = database.execute(text)
    return [column[0] for column in result.description], result.fetchall()


def remove_bound(plan):
    """Return `plan` with the same release, but keeping all of each patient's rows."""
    limits = {"max_rows": 2**31 - 1, "max_cells": 2**31 - 1}
    return replace(plan, aggregations=tuple(replace(item, **limits) for item in plan.aggregations))


def run_noiseless(plan, snapshot, parameters):
    """Return the combined table of the exact components."""
    values = prepare_statistic(plan, snapshot).execute(parameters)
    return combine_partials(plan.release, [values.tolist()], NOISELESS_EPSILON, parameters)


def get_bin_width(plan, table):
    """Return the widest interval of a noiseless table: a quantile's bin, or 0 without one."""
    if all(item.kind != "histogram" for part in plan.release.tables for item in part.components):
        return 0
    widths = [
        (round(interval[1] - interval[0], 3), abs(row[name]))
        for row, intervals in zip(table.rows, table.intervals, strict=True)
        for name, interval in intervals.items()
        if interval and row[name] is not None
    ]
    # A result may not widen its own tolerance past the documented bin: three times 5.3%.
    return max(min(width, 0.16 * value + 0.01) for width, value in widths)


def normalize_value(value):
    if isinstance(value, datetime.datetime):
        return value.date()
    if isinstance(value, Decimal | float):
        return float(value) if math.isfinite(value) else None
    return value


def is_close(actual, expected, tolerance):
    if expected is None:
        return not actual  # An empty sum is released as 0.
    if isinstance(actual, int | float) and isinstance(expected, int | float):
        return math.isclose(actual, expected, rel_tol=1e-6, abs_tol=tolerance)
    return actual == expected


def assert_same_rows(plan, table, expected_rows, tolerance=1e-5, allows_filled_cells=False):
    """Assert that `table` has each expected row, and otherwise only cells without patients.

    With `allows_filled_cells`, a window over the cells may give values to the empty ones.
    """
    is_noised = [column.is_noised for column in plan.release.columns]

    def get_key(row):
        values = (value for value, noised in zip(row, is_noised, strict=True) if not noised)
        return tuple(round(value, 6) if isinstance(value, float) else value for value in values)

    rows_by_key = {}
    for row in table.rows:
        values = tuple(map(normalize_value, row.values()))
        rows_by_key.setdefault(get_key(values), []).append(values)
    for row in expected_rows:
        expected = tuple(map(normalize_value, row))
        candidates = rows_by_key.get(get_key(expected), [])
        matches = [
            actual
            for actual in candidates
            if all(is_close(*pair, tolerance) for pair in zip(actual, expected, strict=True))
        ]
        assert matches, f"expected the row {expected}, got {candidates[:5] or table.rows[:5]}"
        candidates.remove(matches[0])
    for row in (row for rows in rows_by_key.values() for row in rows):
        has_value = any(value for value, noised in zip(row, is_noised, strict=True) if noised)
        assert allows_filled_cells or not has_value, f"unexpected row {row}"
