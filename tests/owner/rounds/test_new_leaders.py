"""What a new leader sees of the previous one's running scan, and counts as spent."""

import asyncio
import random
from types import SimpleNamespace
from unittest import mock

import pytest

from riverbend.owner.compute import supervisor, tasks
from riverbend.owner.compute.rounds import accounts, gate
from riverbend.owner.compute.rounds.accounts import StatisticKey
from riverbend.owner.compute.rounds.dispatcher import RoundDispatcher
from riverbend.owner.compute.work import Work, WorkerId
from riverbend.owner.state.commands import Candidate, RaiseSlot
from riverbend.protocol.encoding import Signed, decode, encode
from tests.owner.state_harness import OwnerHarness
from tests.simulation.simulated_time import run_in_simulated_time

SNAPSHOT_ID, YEAR = "5" * 64, 2030
KEY = StatisticKey(YEAR, "hospital/visits", b"code", SNAPSHOT_ID, "1")


def get_time():
    return asyncio.get_running_loop().time()


@pytest.fixture(autouse=True)
def simulate_clock(monkeypatch):
    for module in (gate, supervisor):
        monkeypatch.setattr(module, "time", SimpleNamespace(monotonic=get_time))
    monkeypatch.setattr(gate, "random", SimpleNamespace(SystemRandom=lambda: random.Random(1)))
    monkeypatch.setattr(accounts, "get_unix_milliseconds", lambda: 0)
    monkeypatch.setattr(gate, "sleep_until", lambda time: asyncio.sleep(time - get_time()))
    monkeypatch.setattr(supervisor.WorkerSupervisor, "memory_shares", (2**30,))


class Worker:
    """Executes its tasks in order. Only a scan takes time."""

    is_closed = False

    def __init__(self, durations):
        self._durations, self._end_time = iter(durations), 0.0

    def set_reply_callback(self, reply, callback):
        reply.add_done_callback(callback)

    def flush(self):
        pass

    def call(self, body):
        loop, task = asyncio.get_running_loop(), decode(body, tasks.Assignment).task
        self._end_time = max(self._end_time, get_time())
        if isinstance(task, tasks.ComputePass):
            reply = [(encode(self._execute_task(scan)), b"") for scan, _ in task.scans]
        else:
            reply = self._execute_task(task)
        loop.call_at(self._end_time, (future := loop.create_future()).set_result, encode(reply))
        return future

    def _execute_task(self, task):
        if not isinstance(task, tasks.ComputePartials):
            return tasks.PlanLimits(0.2, 1)
        seconds = 0.0 if task.exact_parts else next(self._durations)
        self._end_time += seconds
        return tasks.Computed([Candidate("", b"", b"", b"")], b"values", seconds, seconds)


class Node:
    """One node with one worker, on which successive leaders share a log."""

    def __init__(self, *scan_durations):
        code = SimpleNamespace(authorize_task=lambda task: tasks.Assignment(task, b""))
        template = mock.Mock(get_process_id=lambda _: 0)
        workers = supervisor.WorkerSupervisor(
            template, code, mock.Mock(request_chunks=lambda _: {}), 1
        )
        workers._processes[0] = supervisor._WorkerProcess(Worker(scan_durations))
        self._workers, self._gate = workers, gate.RoundGate(workers)
        self._state = mock.Mock(slots=OwnerHarness.create_empty().state.slots)
        self._state.budgets.year = YEAR
        self.release_times, self.open_year = {}, YEAR

    def create_leader(self, commit_seconds=0.0):
        def record_release(work, _):
            self.release_times[work] = round(get_time(), 3)

        def commit_command(command):
            loop, slots = asyncio.get_running_loop(), self._state.slots
            loop.call_later(commit_seconds, lambda: slots.raise_slot(self.open_year, command))

        self._peers = peers = SimpleNamespace(is_leader=lambda: self._peers is peers)
        fields = self._state, commit_command, self._workers, peers, record_release, None
        leader = RoundDispatcher(*fields, self._gate)
        leader.set_workers({WorkerId("", 0): frozenset([SNAPSHOT_ID])}, {})
        return leader

    def start_run(self, commit_seconds=0.0, key=KEY):
        """Have a new leader start a scan that one patient may prolong by 0.2 s."""
        leader = self.create_leader(commit_seconds)
        task = tasks.ComputePartials(KEY.dataset, SNAPSHOT_ID, [Signed(b"", b"", b"")], bytes(32))
        work = Work(task, "rika", get_time(), get_time() + 60, SNAPSHOT_ID)
        leader.add_work(work, leader.create_statistic(key, tasks.PlanLimits(0.2, 1)))
        return leader, work

    def read_spent_evidence(self, key=KEY):
        statistic = self.create_leader().create_statistic(key, tasks.PlanLimits(0.2, 1))
        return statistic.account.spent_evidence, statistic.own_account.spent_evidence


def test_task_of_a_new_leader_does_not_show_the_end_of_a_scan():
    async def measure_probe(scan_seconds):
        node = Node(scan_seconds)
        node.start_run()
        await asyncio.sleep(0.5)
        probe = Work(tasks.PlanStatistic("request", KEY.dataset, SNAPSHOT_ID), "rika", get_time())
        node.create_leader().add_work(probe, None)
        await asyncio.sleep(50)
        return node.release_times[probe]

    assert run_in_simulated_time(measure_probe(1.0)) == run_in_simulated_time(measure_probe(1.2))


def test_new_leader_counts_the_stake_of_a_round_until_it_ends():
    async def list_spent_evidence():
        node, totals = Node(1.0), []
        node.start_run()
        for seconds in (0.5, 50):
            await asyncio.sleep(seconds)
            totals.append(node.read_spent_evidence())
        return totals

    running, ended = run_in_simulated_time(list_spent_evidence())
    assert min(running) > 0.015 and ended == pytest.approx((0, 0), abs=1e-11)


def test_previous_leader_cannot_return_the_stake_of_the_next():
    async def read_spent_evidence():
        node = Node(1.0, 1.0)
        previous, work = node.start_run(commit_seconds=0.3)
        await asyncio.sleep(0.1)
        previous.cancel_work(work)
        # This leader reads the log before that stake is in it, and never returns its own.
        leader, _ = node.start_run()
        leader._finish_round = lambda *_: None
        await asyncio.sleep(58)
        return node.read_spent_evidence()

    assert min(run_in_simulated_time(read_spent_evidence())) > 0.015


def test_return_that_commits_in_the_next_year_adds_nothing_to_it():
    async def read_spent_evidence():
        node = Node(1.0)
        node.start_run()
        await asyncio.sleep(2)
        node.open_year += 1
        await asyncio.sleep(50)
        return node.read_spent_evidence(KEY._replace(year=YEAR + 1))

    assert run_in_simulated_time(read_spent_evidence()) == (0, 0)


def test_round_that_was_never_sent_spends_no_evidence():
    async def read_spent_evidence():
        node = Node()
        leader, work = node.start_run(commit_seconds=0.3)
        await asyncio.sleep(0.1)
        leader.cancel_work(work)
        await asyncio.sleep(1)
        return node.read_spent_evidence()

    assert run_in_simulated_time(read_spent_evidence()) == pytest.approx((0, 0), abs=1e-11)


@pytest.mark.parametrize(
    ("key", "evidence", "expected_shares"),
    [
        (b"evidence/busy/", 0.485, (0.5, 1, 0.5)),
        (b"evidence/" + KEY.code_digest.hex().encode(), 0.063, (1, 0.5, 1)),
        (KEY.code_digest + b"/3", 0, (1, 0.25, 1)),
    ],
    ids=["a pool of 0.5", "a statistic of 0.5", "an overrun under 0.3"],
)
def test_limits_lack_the_share_that_an_earlier_release_has_spent(key, evidence, expected_shares):
    async def list_limits(commands):
        node = Node()
        for command in commands:
            node._state.slots.raise_slot(YEAR, command)
        item = node.create_leader().create_statistic(KEY, tasks.PlanLimits(0.2, 1))
        items = item.account, item.own_account, item.measurement_account
        return [account.terms.yearly_evidence for account in items]

    command = RaiseSlot(0, KEY.dataset, key, round(evidence * 1e12))
    limits, usual = (run_in_simulated_time(list_limits(items)) for items in ([command], []))
    assert [a / b for a, b in zip(limits, usual, strict=True)] == pytest.approx(expected_shares)


def test_new_leader_continues_from_the_evidence_that_another_statistic_has_spent():
    async def list_spent_evidence():
        node, totals = Node(20.0, 25.0), []
        for code_digest in (b"first", b"second"):
            node.start_run(key=KEY._replace(code_digest=code_digest))
            await asyncio.sleep(55)
            totals.append(node.read_spent_evidence()[0])
        return totals

    first, second = run_in_simulated_time(list_spent_evidence(), 200)
    assert 0.015 < first < second - 0.015
