"""Executes plans on a dry run's synthetic snapshot, with or without the kernels."""

from typing import TYPE_CHECKING, TypeAlias

from riverbend.system.installation import has_kernels

if TYPE_CHECKING:
    from riverbend.engine.executor import PreparedStatistic
    from riverbend.engine.reference.executor import ReferenceStatistic
    from riverbend.query.plan import Plan
    from riverbend.storage.snapshot import Snapshot

PlanExecutor: TypeAlias = "PreparedStatistic | ReferenceStatistic"


def create_executor(plan: "Plan", snapshot: "Snapshot") -> PlanExecutor:
    """Return the kernels' executor if it is installed, or DuckDB's. Both give equal components."""
    if has_kernels():
        from riverbend.engine.executor import prepare_statistic

        return prepare_statistic(plan, snapshot)
    from riverbend.engine.reference.executor import ReferenceStatistic

    return ReferenceStatistic(plan, snapshot)
