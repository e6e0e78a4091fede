"""Executes plans on a dry run's synthetic snapshot, with or without the kernels."""

from collections.abc import Callable, Mapping
from typing import TYPE_CHECKING

from riverbend.model.statistic import ParameterValue
from riverbend.query.plan import Plan
from riverbend.system.installation import has_kernels

if TYPE_CHECKING:
    import numpy
    from numpy.typing import NDArray

    from riverbend.storage.snapshot import Snapshot

PlanExecutor = Callable[[Mapping[str, ParameterValue]], "NDArray[numpy.int64]"]


def create_executor(plan: Plan, snapshot: "Snapshot") -> PlanExecutor:
    """Return a function from parameters to exact components, which both engines compute alike."""
    if has_kernels():
        from riverbend.engine.executor import PreparedStatistic

        return PreparedStatistic(plan, snapshot).execute
    from riverbend.engine.reference.executor import ReferenceStatistic

    return ReferenceStatistic(plan, snapshot).execute
