"""How many jobs the leader starts, and on which replicas."""

import asyncio
from types import SimpleNamespace

import pytest

from riverbend.owner.compute import tasks
from riverbend.owner.compute.dispatcher import Dispatcher
from riverbend.owner.peers import Peer
from riverbend.owner.state.commands import Candidate
from riverbend.protocol.encoding import Signed, decode, encode

SNAPSHOT_ID = "0" * 64
# The default estimate of one run is then 0.02 s.
ROW_COUNT = 50_000_000


class Replica:
    """One worker, as a WorkerPool and as a peer's Endpoint. The test answers its tasks."""

    worker_count = 1

    def __init__(self, loop):
        self.loop = loop
        self.calls = []

    def is_ready(self):
        return True

    def submit_task(self, task):
        self.calls.append((task, self.loop.create_future()))
        return self.calls[-1][1]

    def send_call(self, body):
        return self.submit_task(decode(body, tasks.ComputePartials))

    def answer_task(self, delay_seconds):
        task, reply = self.calls.pop(0)
        candidates = [Candidate("", b"", b"", b"") for _ in task.runs]
        reply.set_result(encode(tasks.Computed(candidates, b"", 0.02, 0.0, delay_seconds)))


class Harness:
    """A hospital of three replicas, the leader first, on a clock that only the test advances."""

    def __init__(self, loop):
        self.loop, self.now, self.run_count = loop, 0.0, 0
        loop.time = lambda: self.now
        self.replicas = [Replica(loop) for _ in range(3)]
        status = tasks.PeerStatus(1, frozenset([SNAPSHOT_ID]), 0.0)
        peers = [Peer(replica, status) for replica in self.replicas[1:]]
        self.dispatcher = Dispatcher(
            self.replicas[0],
            SimpleNamespace(list_live_peers=lambda: peers),
            SimpleNamespace(has_snapshot=lambda _: True, get_row_count=lambda _: ROW_COUNT),
        )

    def advance_clock(self, seconds):
        self.now += seconds
        for _ in range(3):
            self.loop.run_until_complete(asyncio.sleep(0))

    def add_runs(self, count):
        """Queue runs of different statistics and researchers, which cannot be batched."""
        signed = Signed(payload=b"", signature=b"", certificate=b"")
        for _ in range(count):
            self.run_count += 1
            name = f"name-{self.run_count}"
            task = tasks.ComputePartials(name, "hospital/visits", SNAPSHOT_ID, [signed])
            self.dispatcher.compute_partial(task, name)
        self.advance_clock(0)

    def set_delays(self, delays):
        """Make each replica answer one job, after waiting that many seconds for a core."""
        self.add_runs(3)
        for replica, delay_seconds in zip(self.replicas, delays, strict=True):
            replica.answer_task(delay_seconds)
        self.advance_clock(0)
        assert self.dispatcher.is_idle()

    def count_tasks(self):
        return [len(replica.calls) for replica in self.replicas]


@pytest.fixture
def harness():
    loop = asyncio.new_event_loop()

    async def create_harness():
        return Harness(loop)

    yield loop.run_until_complete(create_harness())
    loop.close()


@pytest.mark.parametrize(
    ("delays", "run_count", "expected_counts"),
    [
        ([0.0, 0.0, 0.0], 6, [1, 1, 1]),
        ([0.1, 0.1, 0.1], 6, [1, 0, 0]),
        ([0.1, 0.1, 0.1], 30, [1, 1, 0]),
        ([0.1, 0.1, 0.1], 60, [1, 1, 1]),
        ([0.1, 0.0, 0.0], 6, [1, 1, 1]),
        ([0.1, 0.1, 0.0], 6, [1, 0, 1]),
    ],
)
def test_contended_replicas_are_used_in_proportion_to_the_backlog(
    harness, delays, run_count, expected_counts
):
    harness.set_delays(delays)
    harness.add_runs(run_count)
    harness.advance_clock(0.25)
    assert harness.count_tasks() == expected_counts


def test_only_several_runs_on_contended_replicas_wait_to_form_batches(harness):
    harness.set_delays([0.1, 0.1, 0.1])
    harness.add_runs(1)
    assert harness.count_tasks() == [1, 0, 0]
    harness.replicas[0].answer_task(0.1)
    harness.advance_clock(0)
    harness.add_runs(2)
    harness.advance_clock(0.2)
    assert harness.count_tasks() == [0, 0, 0]
    harness.advance_clock(0.05)
    assert harness.count_tasks() == [1, 0, 0]


def test_no_run_waits_to_form_a_batch_while_any_replica_is_uncontended(harness):
    harness.set_delays([0.1, 0.1, 0.0])
    harness.add_runs(2)
    assert harness.count_tasks() == [1, 0, 1]


def test_a_stuck_job_delays_the_other_runs_only_once(harness):
    harness.set_delays([0.1, 0.1, 0.1])
    harness.add_runs(1)
    harness.add_runs(14)
    harness.advance_clock(0.4)
    assert harness.count_tasks() == [1, 0, 0]
    harness.advance_clock(0.11)
    for _ in range(14):
        next(replica for replica in harness.replicas[1:] if replica.calls).answer_task(0.1)
        harness.advance_clock(0.02)
    assert harness.count_tasks() == [1, 0, 0]
    harness.replicas[0].answer_task(0.1)
    harness.advance_clock(0)
    assert harness.dispatcher.is_idle()


def test_a_job_that_a_peer_loses_is_computed_elsewhere_under_contention(harness):
    harness.set_delays([0.1, 0.0, 0.1])
    harness.add_runs(2)
    lost_task, reply = harness.replicas[1].calls.pop()
    reply.cancel()
    harness.replicas[0].answer_task(0.1)
    harness.advance_clock(0)
    assert [task for replica in harness.replicas for task, _ in replica.calls] == [lost_task]
    assert harness.count_tasks() == [1, 0, 0]
