"""Tells the hub what a run of each request costs this hospital, for its admission control."""

import asyncio
import itertools
import math
from collections.abc import Callable
from dataclasses import dataclass

from riverbend.owner.compute.driver import ComputeDriver
from riverbend.owner.state.machine import OwnerState
from riverbend.system.caches import LruCache
from riverbend.system.timers import Timer

_MAX_REQUEST_COUNT = 1024
# A replica of the hub that restarts forgets the costs, and estimates change.
_REPETITION_SECONDS = 1.0
# A first cost gets a report of its own once its request is planned. That is checked after the first
# interval while the hub may await it, and otherwise after the second.
_URGENT_POLL_SECONDS, _POLL_SECONDS = 0.02, 0.5
# A first cost of at least this much does not wait for the report of its run.
_URGENT_MICROSECONDS = 20_000
# A request without a plan for this long, whose runs may all be free, is reported at a cost of 0.
_PLAN_TIMEOUT_SECONDS = 5.0
# A request without a run is awaited for this long.
_PREFETCH_TIMEOUT_SECONDS = 120.0


@dataclass(slots=True)
class _DueCost:
    dataset: str
    expiry_time: float
    run_count: int = 0


class CostReporter:
    """Every cost follows from public and noised values; see estimate_worker_seconds."""

    def __init__(
        self, state: OwnerState, compute: ComputeDriver, request_report: Callable[[], None]
    ) -> None:
        self._state = state
        self._compute = compute
        self._request_report = request_report
        self._get_time = asyncio.get_running_loop().time
        self._timer = Timer(self._check_plans)
        # All are by request id. The first two await a plan, and then the next report.
        self._due_costs: dict[str, _DueCost] = {}
        self._costs: dict[str, int] = {}
        self._estimate_times = LruCache[str, float](_MAX_REQUEST_COUNT)

    def record_integrations(self, request_ids: list[str]) -> None:
        """Report the costs of new requests ahead of their first runs."""
        governance, expiry_time = (
            self._state.governance,
            self._get_time() + _PREFETCH_TIMEOUT_SECONDS,
        )
        for request_id, dataset in itertools.product(request_ids, governance.datasets):
            if governance.requests[request_id, dataset].approval_position:
                self._due_costs.setdefault(request_id, _DueCost(dataset, expiry_time))
                self._timer.schedule_after(_POLL_SECONDS)

    def record_run(self, request_id: str, dataset: str) -> None:
        """Note that a run has been pulled."""
        now, estimate_time = self._get_time(), self._estimate_times.find_value(request_id)
        if estimate_time is not None and now < estimate_time + _REPETITION_SECONDS:
            return
        due = self._due_costs.setdefault(request_id, _DueCost(dataset, math.inf))
        due.expiry_time = min(due.expiry_time, now + _PLAN_TIMEOUT_SECONDS)
        due.run_count += 1
        if not self._estimate_cost(request_id):
            self._timer.schedule_after(_URGENT_POLL_SECONDS)
        elif estimate_time is None and self._costs[request_id] >= _URGENT_MICROSECONDS:
            self._request_report()

    def _check_plans(self) -> None:
        due_costs = list(self._due_costs.items())
        if any(due.run_count for _, due in due_costs):
            due_costs = [(key, due) for key, due in due_costs if due.run_count]
        if [key for key, due in due_costs if self._estimate_cost(key) and due.run_count != 1]:
            self._request_report()
        if self._due_costs:
            is_urgent = any(due.run_count for due in self._due_costs.values())
            self._timer.schedule_after(_URGENT_POLL_SECONDS if is_urgent else _POLL_SECONDS)

    def _estimate_cost(self, request_id: str) -> bool:
        """Return whether the next report now has the cost of a request that was due."""
        due, seconds, now = self._due_costs[request_id], None, self._get_time()
        governance = self._state.governance
        is_integrated = governance.requests[request_id, due.dataset].integration_position
        if is_integrated and due.dataset in governance.datasets:
            seconds = self._compute.estimate_worker_seconds(request_id, due.dataset)
        if seconds is None and now < due.expiry_time:
            return False
        del self._due_costs[request_id]
        if seconds is None and not due.run_count:
            return False
        self._costs[request_id] = round(1e6 * (seconds or 0) / self._compute.count_workers())
        self._estimate_times.store_value(request_id, now)
        return True

    def take_costs(self) -> dict[str, int]:
        """Return OwnerLoad.cost_microseconds for a report that is about to be sent."""
        costs, self._costs = self._costs, {}
        return costs
