"""The log entries that a leader forms from holds and verdicts."""

import asyncio
import contextlib
import math
from types import SimpleNamespace
from unittest import mock

import pytest
from msgspec.structs import replace

from riverbend.owner.leader.debit_queue import DebitQueue
from riverbend.owner.leader.envelopes import Sender
from riverbend.owner.leader.fair_queue import FairQueue
from riverbend.owner.leader.link_estimator import LinkEstimator
from riverbend.owner.leader.receipts import ReceiptBuilder
from riverbend.owner.leader.reports import ReportStream
from riverbend.owner.leader.uploads import EnvelopeUploader
from riverbend.owner.state.commands import OwnerCommand, RaiseSlot
from riverbend.protocol.closures import RunRecord
from riverbend.protocol.encoding import decode_union, encode
from riverbend.system.errors import UnavailableError
from tests.owner.state_harness import DATASET, SENDER, UNIT, OwnerHarness, build_run


@contextlib.asynccontextmanager
async def submit_holds(hold_count, epsilon, parameters, escrow_allowance=None):
    """Yield the state, the queue, the futures of the holds, and the list of committed batches.

    The futures are in the order of the runs' submission, and the holds arrive in reverse order.
    """
    owner, batches = OwnerHarness(), []
    owner.integrate()
    owner.set_policy(escrow_allowance=escrow_allowance)

    def propose(command):
        batches.append(decode_union(command, OwnerCommand))
        result = asyncio.Future()
        result.set_result(owner.state.apply(len(batches), command))
        return result

    queue = DebitQueue(owner.state, SimpleNamespace(propose=propose), Sender(witness=None))
    queue.start_session(owner.state.session_id)
    queue.can_report = lambda: True
    task, results = asyncio.create_task(queue.commit_batches()), []
    for index in reversed(range(hold_count)):
        hold = replace(owner.build_hold(str(index), epsilon), parameters=parameters)
        results.insert(0, queue.submit_hold(hold, submitted_at=2 * index, deadline=math.inf))
    yield owner.state, queue, results, batches
    task.cancel()


def test_verdicts_share_an_entry_with_the_holds_that_they_make_room_for():
    async def check():
        async with submit_holds(8, UNIT // 4, {}) as (state, queue, results, batches):
            await results[1]
            assert [result.done() for result in results] == [True] * 2 + [False] * 6
            # A sent envelope leaves the window of the debits that await their receipt.
            queue.window.sent_charges[DATASET] = UNIT // 2
            queue.resume_work()
            await results[3]
            assert [result.done() for result in results] == [True] * 4 + [False] * 4
            queue.window.sent_charges.clear()
            verdicts = dict.fromkeys(state.debits.outbox, True)
            queue.add_verdicts(verdicts, 0, is_urgent=False)
            queue.resume_work()
            assert await asyncio.gather(*results[:6]) == ["held"] * 6
            sizes = [(len(batch.settle.verdicts), len(batch.holds)) for batch in batches]
            assert sizes == [(0, 2), (0, 2), (4, 2)]

    asyncio.run(check())


def test_envelopes_make_room_for_holds_when_they_leave_and_not_only_with_their_verdicts():
    async def check():
        async with submit_holds(8, UNIT // 4, {}) as (state, queue, results, _):
            await results[1]
            link = mock.Mock(get_time=lambda: 0.0, estimator=LinkEstimator())
            link.tasks.create_task = lambda delivery: delivery.close()
            receipts = ReceiptBuilder(state, lambda *_: None, state.ledger.position)
            uploader, queue.sender.id = EnvelopeUploader(link, mock.Mock()), SENDER
            stream = ReportStream(state, link, 1, queue, receipts, uploader)
            for expected_count in (2, 4):
                for _ in range(20):
                    await asyncio.sleep(0)
                assert sum(result.done() for result in results) == expected_count
                stream._start_report()

    asyncio.run(check())


@pytest.mark.parametrize(("escrow_allowance", "epsilon"), [(0, UNIT // 9), (None, 3 * UNIT)])
def test_a_run_beyond_the_window_is_held_alone(escrow_allowance, epsilon):
    async def check():
        async with submit_holds(3, epsilon, {}, escrow_allowance) as (state, queue, results, _):
            for result in results:
                assert await result == "held"
                assert len(state.debits.outbox) == 1
                queue.add_verdicts(dict.fromkeys(state.debits.outbox, True), 0, is_urgent=False)
                queue.resume_work()

    asyncio.run(check())


def test_deferred_command_precedes_the_next_hold():
    async def check():
        async with submit_holds(1, 1, {}) as (_, queue, results, batches):
            queue.defer_command(RaiseSlot(0, DATASET, b"code", 1000))
            await results[0]
            assert [type(batch).__name__ for batch in batches] == ["RaiseSlot", "DebitBatch"]

    asyncio.run(check())


def test_only_the_largest_deferred_command_of_each_slot_is_proposed():
    async def check():
        async with submit_holds(1, 1, {}) as (_, queue, results, batches):
            for key, microseconds in ((b"a", 2), (b"b", 1), (b"a", 5), (b"a", 3)):
                queue.defer_command(RaiseSlot(0, DATASET, key, microseconds))
            await results[0]
            raised = [(command.code_digest, command.microseconds) for command in batches[:-1]]
            assert raised == [(b"a", 5), (b"b", 1)]

    asyncio.run(check())


@pytest.mark.parametrize(("report_seconds", "interval_seconds"), [(0, 0), (0.02, 0.005), (9, 0.01)])
def test_holds_wait_for_a_share_of_a_report_after_a_batch(report_seconds, interval_seconds):
    async def check():
        async with submit_holds(1, 1, {}) as (_, queue, results, batches):
            clock = queue._get_time = mock.Mock(return_value=asyncio.get_running_loop().time())
            queue.estimator = mock.Mock(wraps=queue.estimator, report_seconds=report_seconds)
            await results[0]
            hold = batches[0].holds[0]
            second = queue.submit_hold(
                replace(hold, terms=replace(hold.terms, run_id="second")), 0, math.inf
            )
            for _ in range(20):
                await asyncio.sleep(0)
            assert second.done() == (not interval_seconds)
            clock.return_value += interval_seconds
            assert await asyncio.wait_for(second, 30) == "held"

    asyncio.run(check())


def test_large_parameters_count_toward_the_size_of_an_entry():
    async def check():
        async with submit_holds(50, 1, {"codes": ["x" * 100_000]}) as (_, _, results, batches):
            assert await asyncio.gather(*results) == ["held"] * 50
            assert max(len(encode(batch)) for batch in batches) < 1.2 * 2**20

    asyncio.run(check())


def test_a_backlog_behind_a_full_window_is_ranked_only_when_a_hold_can_proceed():
    async def check():
        async with submit_holds(3, UNIT, {}, 0) as (_, queue, results, batches):
            await results[0]
            hold = batches[0].holds[0]

            def submit_hold(**terms):
                # It ranks before the waiting holds.
                return queue.submit_hold(
                    replace(hold, terms=replace(hold.terms, **terms)), -10, math.inf
                )

            with mock.patch.object(FairQueue, "iterate_items") as iterate_items:
                blocked_result = submit_hold(run_id="blocked")
                queue.resume_work()
                await asyncio.sleep(0.01)
            iterate_items.assert_not_called()
            blocked_result.cancel()
            declined_result = submit_hold(run_id="declined", epsilon=10**6 * UNIT)
            assert await asyncio.wait_for(declined_result, 10) == "invalid_run"

    asyncio.run(check())


def test_a_batch_looks_at_no_hold_behind_the_one_that_fills_the_window():
    async def check():
        async with submit_holds(300, UNIT // 4, {}) as (_, queue, results, _):
            with mock.patch.object(queue, "_needs_window", wraps=queue._needs_window) as check_hold:
                await results[1]
            assert check_hold.call_count < 10

    asyncio.run(check())


def test_run_records_are_committed_in_bounded_entries_and_survive_a_failed_commit():
    async def check():
        async with submit_holds(0, 1, {}) as (_, queue, _, batches):
            propose, failure = queue._replica.propose, asyncio.Future()
            failure.set_exception(UnavailableError("the leader has no majority"))
            failures = [failure]
            queue._replica.propose = lambda command: (
                failures.pop() if failures else propose(command)
            )
            record = RunRecord(replace(build_run("run"), payload=bytes(60_000)))
            queue.add_run_records({str(index): record for index in range(600)})
            async with asyncio.timeout(60):
                while queue.run_records:
                    await asyncio.sleep(0.01)
            assert sum(len(batch.settle.run_records) for batch in batches) == 600
            assert max(len(encode(batch)) for batch in batches) < 2**20

    asyncio.run(check())
