"""A node's gate with scripted workers, in simulated time."""

import asyncio
import collections
import contextlib
import random
from types import SimpleNamespace

import pytest

from riverbend.owner.compute import tasks
from riverbend.owner.compute.rounds import gate
from riverbend.owner.compute.rounds.calls import ExecuteRound, Scan
from riverbend.owner.state.commands import Candidate
from riverbend.protocol.encoding import encode
from riverbend.system.errors import PermissionDeniedError, UnavailableError
from riverbend.transport.rpc import decode_error
from tests.simulation.simulated_time import run_in_simulated_time

CANDIDATE = Candidate("1", b"plaintext", b"commitment", b"partial")


def get_time():
    return asyncio.get_running_loop().time()


@pytest.fixture(autouse=True)
def simulate_clock(monkeypatch):
    monkeypatch.setattr(gate, "time", SimpleNamespace(monotonic=get_time))
    monkeypatch.setattr(gate, "sleep_until", lambda time: asyncio.sleep(time - get_time()))
    monkeypatch.setattr(gate, "random", SimpleNamespace(SystemRandom=lambda: random.Random(1)))


class Workers:
    """A task's one run is its CPU time or its error. Each worker executes its tasks in order."""

    worker_count = 2

    def __init__(self, stopped_indexes=()):
        # (time, whether it seals) of each task.
        self.calls = []
        self._end_times = collections.Counter()
        self._stopped_replies = {index: [] for index in stopped_indexes}

    def hold_workers(self, _):
        return contextlib.nullcontext()

    def call_held_workers(self, scans):
        return [self._call_worker(*item) for item in scans]

    def _call_worker(self, index, task):
        loop, [seconds] = asyncio.get_running_loop(), task.runs
        self.calls.append((round(get_time(), 5), bool(task.exact_parts)))
        future = loop.create_future()
        if isinstance(seconds, Exception):
            future.set_exception(seconds)
            return future
        if task.exact_parts:
            seconds, reply = 0.001, tasks.Computed([CANDIDATE], b"", 0, 0)
        else:
            assert task.omits_candidates
            values = b"values" * (seconds <= task.max_cpu_seconds)
            seconds = min(seconds, task.max_cpu_seconds)
            reply = tasks.Computed([], values, seconds, seconds)
        if index in self._stopped_replies:
            self._stopped_replies[index].append(future)
        else:
            self._end_times[index] = max(self._end_times[index], get_time()) + seconds
            loop.call_at(self._end_times[index], future.set_result, encode(reply))
        return future

    def kill_stopped_worker(self, index):
        for future in self._stopped_replies.pop(index, []):
            future.set_exception(UnavailableError("the worker exited"))


def build_call(runs, thresholds=(0.1,), part_count=1):
    """Return a round with one scan on each worker."""
    scans = []
    for index, run in enumerate(runs):
        task = tasks.ComputePartials("h/visits", "5" * 64, [run], b"", 0, part_count, [], 1.0, 30)
        scans.append(Scan(task, [index], 0.004))
    return ExecuteRound(scans, 0.001, list(thresholds))


def observe_round(call, workers=None):
    """Return the time of the reply, the result, and the times of the node's tasks."""

    async def execute_round():
        return await gate.RoundGate(workers).start_round(call), round(get_time(), 5)

    workers = workers or Workers()
    result, time = run_in_simulated_time(execute_round())
    return time, result, workers.calls


def test_nothing_shows_the_duration_of_a_round_that_does_not_overrun():
    error = PermissionDeniedError("expired")
    short, long = (observe_round(build_call([seconds, error])) for seconds in (0.001, 0.08))
    assert short == long
    time, result, calls = short
    assert (time, calls) == (0.101, [(0, False), (0, False), (0.1, True)])
    assert result.scans[0].candidates == [CANDIDATE]
    assert not result.scans[0].cpu_seconds and not result.scans[0].exact_parts
    assert type(decode_error(result.scans[1].error)) is PermissionDeniedError


def test_overrun_is_answered_at_its_noised_time_with_noised_cpu_times():
    time, result, _ = observe_round(build_call([0.3, 0.01], (0.1, 0.2, 0.4)))
    assert result.overrun_level == 1 and result.seconds > 0.3
    assert time == pytest.approx(result.seconds + 0.001, abs=1e-5)
    assert [0.3 < item.cpu_seconds < 0.4 for item in result.scans] == [True, False]
    assert result.scans[1].cpu_seconds > 0.01


def test_scan_near_its_cpu_limit_is_discarded_whether_or_not_it_finished():
    finished, interrupted = (observe_round(build_call([s, 0.01])) for s in (1.0, 1.0001))
    assert finished == interrupted
    assert [item.has_values() for item in finished[1].scans] == [False, True]


def test_scan_of_some_parts_returns_their_exact_values():
    _, result, calls = observe_round(build_call([0.01], part_count=2))
    assert result.scans[0].exact_parts == [b"values"]
    assert calls == [(0, False)]


def test_stopped_worker_fails_only_its_own_scan():
    time, result, _ = observe_round(build_call([0.01, 0.01]), Workers(stopped_indexes=[0]))
    assert type(decode_error(result.scans[0].error)) is UnavailableError
    assert result.scans[1].candidates and time < 0.2


def test_next_round_waits_for_the_noised_end_of_a_cancelled_one():
    async def list_calls():
        node = gate.RoundGate(workers := Workers())
        first = node.start_round(build_call([0.01], part_count=2))
        await asyncio.sleep(0.02)
        first.cancel()
        await node.start_round(build_call([0.01], part_count=2))
        return workers.calls

    assert run_in_simulated_time(list_calls()) == [(0, False), (0.1, False)]
