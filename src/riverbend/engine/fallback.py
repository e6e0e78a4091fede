"""Tells whether DuckDB executes a plan."""

from riverbend.query.plan import Plan


def get_fallback_reason(plan: Plan) -> str | None:
    """Return why DuckDB executes plan instead of the kernels, or None."""
    return plan.duckdb_reason
