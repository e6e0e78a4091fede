"""A leader's work for a new statistic does not depend on how many it has run."""

import asyncio
import gc
import sys
from types import SimpleNamespace
from unittest import mock

from riverbend.model.schema import load_schema
from riverbend.owner.compute import driver as driver_module
from riverbend.owner.compute import tasks
from riverbend.owner.compute.driver import ComputeDriver
from riverbend.owner.compute.rounds.calls import RoundResult, ScanResult
from riverbend.owner.compute.rounds.queue import Statistic
from riverbend.owner.state.commands import Candidate
from riverbend.protocol.encoding import encode
from riverbend.storage.array_groups import list_array_groups
from tests.owner.state_harness import OwnerHarness

DATASET, SNAPSHOT_ID = "hospital/visits", "5" * 64
GROUPS = list(enumerate(list_array_groups(load_schema("visits"))))


class Leader:
    """A driver with one worker that replies at once. A request's id names its array group."""

    def __init__(self):
        state = mock.Mock(slots=OwnerHarness.create_empty().state.slots)
        state.budgets.year = 2030
        state.governance.requests = mock.MagicMock()
        state.governance.requests.__getitem__.return_value.block_position = 0
        entry = SimpleNamespace(snapshot_id=SNAPSHOT_ID, publication_id="1")
        state.governance.datasets, state.governance.abandoned_ids = {DATASET: entry}, set()
        workers = mock.Mock(worker_count=1, memory_shares=(2**30,), call_worker=self._call_worker)
        workers.is_ready.return_value = True
        workers.arrays.get_capacity = lambda: tasks.ArrayCapacity(2**40, 2**20)
        workers.arrays.get_selected_groups = lambda _: {}
        snapshots = mock.Mock(list_snapshot_ids=lambda: frozenset([SNAPSHOT_ID]))
        code = mock.Mock(get_request=lambda name, _: SimpleNamespace(code_digest=name.encode()))
        peers = mock.Mock(list_peers=list, list_replicas=list)
        gate = SimpleNamespace(start_round=self._start_round)
        self.driver = ComputeDriver(state, lambda _: None, code, workers, peers, snapshots, gate)
        self.planned_ids = []

    def _call_worker(self, _, task):
        self.planned_ids.append(task.request_id)
        group = GROUPS[int(task.request_id.partition("/")[2])]
        reply = tasks.PlanLimits(1e-12, 1, numbered_groups=(group,), segment_count=2)
        return asyncio.create_task(asyncio.sleep(0, encode(reply)))

    def _start_round(self, _):
        result = RoundResult(0, None, [ScanResult([Candidate("", b"", b"", b"", b"")])])
        return asyncio.create_task(asyncio.sleep(0, result))

    async def run_statistic(self, name, group_index=0):
        request_id = f"{name}/{group_index}"
        run = SimpleNamespace(request_id=request_id, researcher="a", parameters={}, compute_id=str)
        task = tasks.ComputePartials(DATASET, SNAPSHOT_ID, ["run"], b"")
        await self.driver.compute_partial(task, run, asyncio.get_running_loop().time() + 600)


async def count_calls(coroutine):
    """Return the number of calls that the package makes while coroutine runs."""
    events = []
    sys.setprofile(lambda frame, *_: events.append(frame.f_globals.get("__name__", "")))
    try:
        await coroutine
    finally:
        sys.setprofile(None)
    return sum(name.startswith("riverbend.owner") for name in events) // 2


def test_first_run_takes_no_more_calls_after_many_statistics():
    async def list_call_counts():
        leader, call_counts = Leader(), []
        for earlier_names in (range(5), range(5, 500)):
            for name in earlier_names:
                await leader.run_statistic(name)
            call_counts.append(await count_calls(leader.run_statistic(f"after {name}")))
        return call_counts

    early_count, late_count = asyncio.run(list_call_counts())
    # A visit of each earlier plan would take at least 495 more calls.
    assert 0 < late_count < early_count + 250


def test_statistic_that_reads_another_array_extends_the_selection():
    async def get_selected_groups():
        leader = Leader()
        for name, group_index in enumerate([0, 0, 2, 0]):
            await leader.run_statistic(name, group_index)
        return leader.driver._working_set.selections[""][SNAPSHOT_ID + "1"].array_groups

    assert asyncio.run(get_selected_groups()) == (0, 2)


def test_leader_keeps_only_the_most_recently_run_statistics(monkeypatch):
    def count_statistics():
        gc.collect()
        return sum(type(item) is Statistic for item in gc.get_objects())

    async def list_planned_ids():
        leader, earlier_count = Leader(), count_statistics()
        for name in "abcadaeb":
            await leader.run_statistic(name)
        assert count_statistics() - earlier_count == 3
        return "".join(item[0] for item in leader.planned_ids)

    monkeypatch.setattr(driver_module, "MAX_STATISTIC_COUNT", 3)
    assert asyncio.run(list_planned_ids()) == "abcdeb"
