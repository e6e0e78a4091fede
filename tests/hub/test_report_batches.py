import asyncio
from unittest import mock

import pytest

from riverbend import ConflictError, UnavailableError
from riverbend.hub import commands, report_batches
from riverbend.hub.report_batches import ReportBatcher
from riverbend.protocol.hub_calls import Answer, Outcome, Report
from tests.hub.test_hub_state import HubHarness


class BatchHarness:
    """One open run of the owners a and b. Create it on the event loop."""

    def __init__(self, remaining_seconds=1.0, attached_owners="ab"):
        self.hub = HubHarness()
        for owner in "ab":
            self.hub.decide(owner, "approve")
        self.run = self.hub.admit_run()
        self.node = mock.Mock(state=self.hub.state, start_task=asyncio.create_task)
        self.node.deadlines.get_remaining_seconds.return_value = remaining_seconds
        self.node.replica.propose.side_effect = self._propose_command
        self.node.commit_command = mock.AsyncMock(side_effect=self._commit_slowly)
        self.batcher = ReportBatcher(self.node)
        for owner in attached_owners:
            self.batcher.record_pull(owner)

    def _propose_command(self, command):
        future = asyncio.get_running_loop().create_future()
        future.set_result(self.hub.state.apply(next(self.hub.indexes), command))
        return future

    async def _commit_slowly(self, command):
        await asyncio.sleep(0.01)
        return self.hub.apply(command)

    def send_report(self, owner, session=None):
        answers = [Answer(self.run.id, partial=b"value")]
        report = Report(session or self.hub.sessions[owner], answers=answers)
        return asyncio.create_task(self.batcher.commit_report(owner, report))


@pytest.fixture(autouse=True)
def disable_timeouts(monkeypatch):
    monkeypatch.setattr(report_batches, "_MAX_GATHER_SECONDS", 3600)
    monkeypatch.setattr(report_batches, "_ATTACHMENT_SECONDS", 3600)


def test_a_report_waits_for_the_other_owner_and_a_refusal_fails_only_its_own():
    async def check():
        harness = BatchHarness()
        fenced = harness.send_report("a", session=10**6)
        await asyncio.sleep(0.01)
        assert not harness.node.replica.propose.called
        assert await harness.send_report("b") == [Outcome.ACCEPTED]
        with pytest.raises(ConflictError, match="not the latest"):
            await fenced
        assert harness.node.announce_progress.called

    asyncio.run(check())


@pytest.mark.parametrize(("attached_owners", "max_gather_seconds"), [("a", 3600), ("ab", 0.01)])
def test_a_report_is_committed_without_an_absent_or_silent_owner(
    monkeypatch, attached_owners, max_gather_seconds
):
    monkeypatch.setattr(report_batches, "_MAX_GATHER_SECONDS", max_gather_seconds)

    async def check():
        return await asyncio.wait_for(BatchHarness(1.0, attached_owners).send_report("a"), 60)

    assert asyncio.run(check()) == [Outcome.ACCEPTED]


def test_late_answers_do_not_overtake_the_closure():
    async def check():
        harness = BatchHarness(remaining_seconds=-0.1)
        outcomes = await asyncio.gather(*map(harness.send_report, "ab"))
        assert outcomes == [[Outcome.REFUSED]] * 2
        harness.node.commit_command.assert_called_once_with(commands.CloseRun(harness.run.id))

    asyncio.run(check())


def test_no_answer_is_proposed_if_the_closure_fails():
    async def check():
        harness = BatchHarness(remaining_seconds=-0.1)
        harness.node.commit_command.side_effect = UnavailableError("no leader")
        errors = await asyncio.gather(*map(harness.send_report, "ab"), return_exceptions=True)
        assert [type(error) for error in errors] == [UnavailableError] * 2
        assert not harness.node.replica.propose.called

    asyncio.run(check())
