"""The arrival of a scan's reply is its exact time, so nothing may start because of it."""

import asyncio
import random

from riverbend.owner.compute import tasks
from riverbend.owner.compute.scheduler import Scheduler
from tests.owner.state_harness import OwnerHarness
from tests.owner.test_queued_runs import start_run
from tests.simulation.hospital_model import HospitalModel, create_statistic


def submit_random_runs(hospital, generator):
    """Submit runs that take up to two margins, with deadlines that make some of them urgent."""
    margin_seconds = generator.choice([5, 12])
    statistics = [create_statistic(margin_seconds) for _ in range(3)]
    for _ in range(6):
        seconds, timeout_seconds = (generator.uniform(1, n) * margin_seconds for n in (2, 6))
        hospital.submit_run(generator.choice(statistics), seconds, "rika", timeout_seconds)
        hospital.run_for(generator.uniform(0, margin_seconds / 2))


def test_run_that_becomes_urgent_during_an_overrun_does_not_start_at_the_reply(monkeypatch):
    reply_times, finish_attempt = set(), Scheduler.finish_attempt

    def record_reply(scheduler, attempt, outcome, now):
        if attempt.job.batch.padding:
            reply_times.add(now)
        finish_attempt(scheduler, attempt, outcome, now)

    monkeypatch.setattr(Scheduler, "finish_attempt", record_reply)
    for seed in range(200):
        hospital = HospitalModel(seed, worker_count=4)
        submit_random_runs(hospital, random.Random(seed))
        hospital.run_for(200)
        assert reply_times.isdisjoint(attempt.start_time for attempt in hospital.attempts), seed


def test_driver_does_not_advance_the_scheduler_at_a_withheld_reply(monkeypatch):
    events = []

    def record_calls(name):
        method = getattr(Scheduler, name)

        def call_method(*arguments):
            events.append(name)
            return method(*arguments)

        monkeypatch.setattr(Scheduler, name, call_method)

    async def receive_reply():
        # One patient may add 1 s, so the scan is padded to about 40 s.
        replies = [tasks.PlanLimits(1.0, 1), tasks.Computed([], b"", 0, 0)]
        _, call, _ = start_run("new", {"new"}, replies, OwnerHarness.create_empty().state.slots)
        while events.count("finish_attempt") < len(replies):
            assert not (await asyncio.wait([call], timeout=0.01))[0]
        await asyncio.wait([call], timeout=0.05)
        assert events[-1] == "finish_attempt"

    record_calls("advance")
    record_calls("finish_attempt")
    asyncio.run(receive_reply())
