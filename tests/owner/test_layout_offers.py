"""A leader offers layouts by their gain and their runs, and learns when all replicas have one."""

import asyncio
from types import SimpleNamespace
from unittest import mock

from riverbend.owner.compute import tasks
from riverbend.owner.compute.arrays import layout_offers
from riverbend.system.errors import UnavailableError
from tests.owner.test_filtered_loads import create_layout

CACHE_ID = "0" * 64


def create_limits(min_age, seconds, byte_count):
    layout = create_layout(min_age)
    filtered = tasks.FilteredPlan(layout.compute_id(), layout, 1.0, byte_count)
    return tasks.PlanLimits(1e-5, 1, segment_seconds=seconds, filtered=filtered)


PLANS = [create_limits(10, 2.0, 100), create_limits(20, 3.0, 100), create_limits(30, 3.0, 400)]
KEYS = [(CACHE_ID, limits.filtered.layout_id) for limits in PLANS]


class Leader:
    """It has two replicas. statuses has each one's reply, or an error."""

    def __init__(self):
        self.statuses = dict.fromkeys("ab", tasks.LayoutStatus([], False))
        self.calls, self.changes, self.map_on_workers = asyncio.Queue(), [], mock.AsyncMock()
        selections = {name: {CACHE_ID: tasks.ArraySelection((1,), [0, 1], [])} for name in "ab"}
        self.offers = layout_offers.LayoutOffers(
            SimpleNamespace(selections=selections),
            self.answer_call,
            self.map_on_workers,
            lambda: [(CACHE_ID, item) for item in (*PLANS, tasks.PlanLimits(1e-5, 1))],
            self.changes.append,
        )
        self.task = asyncio.create_task(self.offers.offer_layouts())

    async def answer_call(self, replica, call):
        if replica == "a":
            self.calls.put_nowait([KEYS.index(offer[:2]) for offer in call.offers])
        if isinstance(status := self.statuses[replica], Exception):
            raise status
        return status

    async def wait_for_offers(self):
        """Return the indexes of the next offers, after their replies have been handled."""
        self.calls = asyncio.Queue()
        self.offers.has_changed.set()
        indexes = await self.calls.get()
        for _ in range(20):
            await asyncio.sleep(0)
        return indexes


def test_offers_follow_gains_and_runs_and_are_not_repeated_beside_runs(monkeypatch):
    async def list_orders():
        leader = Leader()
        orders = [await leader.wait_for_offers()]
        for _ in range(20):
            leader.offers.count_run(*KEYS[2])
        orders.append(await leader.wait_for_offers())
        monkeypatch.setattr(layout_offers, "IDLE_SECONDS", 3600)
        await asyncio.sleep(0.01)
        call_count = leader.calls.qsize()
        await asyncio.sleep(0.05)
        assert leader.calls.qsize() == call_count
        return orders

    monkeypatch.setattr(layout_offers, "_POLL_INTERVAL_SECONDS", 0)
    monkeypatch.setattr(layout_offers, "IDLE_SECONDS", 0)
    assert asyncio.run(list_orders()) == [[1, 0, 2], [2, 1, 0]]


def test_a_layout_is_usable_while_all_replicas_have_it(monkeypatch):
    async def follow_replicas():
        leader = Leader()
        leader.statuses["a"] = tasks.LayoutStatus(KEYS[:2], True)
        await leader.wait_for_offers()
        assert (leader.offers.is_busy, leader.changes) == (True, [])
        leader.statuses["b"] = tasks.LayoutStatus(KEYS[:1], True)
        await leader.wait_for_offers()
        assert (leader.offers.is_busy, leader.changes) == (False, [{KEYS[0]}])
        leader.statuses["b"] = UnavailableError("no connection")
        await leader.wait_for_offers()
        assert leader.offers.usable_keys == {KEYS[0]}
        # It has restarted.
        leader.statuses["b"] = tasks.LayoutStatus([], False)
        await leader.wait_for_offers()
        assert (leader.offers.is_busy, leader.offers.usable_keys) == (True, set())
        assert leader.changes == [{KEYS[0]}] * 2
        return sorted(call.args[0] for call in leader.map_on_workers.call_args_list)

    monkeypatch.setattr(layout_offers, "_POLL_INTERVAL_SECONDS", 0)
    assert asyncio.run(follow_replicas()) == ["a", "a", "b"]
