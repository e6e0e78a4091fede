"""Commits the answers of several owners together, since a commit costs more than a report."""

import asyncio
from dataclasses import dataclass
from typing import TYPE_CHECKING

from riverbend.hub import commands
from riverbend.protocol.encoding import encode
from riverbend.protocol.hub_calls import Answer, Report
from riverbend.system.errors import RiverbendError

if TYPE_CHECKING:
    from riverbend.hub.node import HubNode

# An owner uses this replica if it has pulled from it this recently.
_ATTACHMENT_SECONDS = 1.0
_MAX_GATHER_SECONDS = 0.02


@dataclass(slots=True)
class _QueuedReport:
    answers: list[Answer]
    command: bytes
    # The outcomes, or the error.
    result: "asyncio.Future[object]"


class ReportBatcher:
    """A report waits briefly for the other owners that use this replica and have open runs."""

    def __init__(self, node: "HubNode") -> None:
        self._node = node
        self._loop = asyncio.get_running_loop()
        self._pull_times: dict[str, float] = {}
        self._reporting_owners: set[str] = set()
        self._batch: list[_QueuedReport] = []
        self._timer: asyncio.TimerHandle | None = None

    def record_pull(self, owner: str) -> None:
        """Note that owner uses this replica."""
        self._pull_times[owner] = self._loop.time()

    async def commit_report(self, owner: str, report: Report) -> object:
        """Return the outcomes of a report, or raise its refusal."""
        command = commands.ApplyReport(owner, report)
        if not report.answers:
            return await self._node.commit_command(command)
        queued = _QueuedReport(report.answers, encode(command), self._loop.create_future())
        self._batch.append(queued)
        self._reporting_owners.add(owner)
        if not self._is_report_expected():
            self._close_batch()
        elif not self._timer:
            self._timer = self._loop.call_later(_MAX_GATHER_SECONDS, self._close_batch)
        try:
            result = await queued.result
        finally:
            self._reporting_owners.discard(owner)
        if isinstance(result, BaseException):
            raise result
        return result

    def _is_report_expected(self) -> bool:
        inboxes = self._node.state.runs.inboxes
        oldest_time = self._loop.time() - _ATTACHMENT_SECONDS
        return any(
            owner not in self._reporting_owners and pull_time > oldest_time and inboxes[owner]
            for owner, pull_time in self._pull_times.items()
        )

    def _close_batch(self) -> None:
        if self._timer:
            self._timer.cancel()
        self._node.start_task(self._commit_batch(self._batch))
        self._batch, self._timer = [], None

    async def _commit_batch(self, batch: list[_QueuedReport]) -> None:
        """The verdicts pass through this task, so the results that they complete are sent first."""
        results: list[object]
        try:
            await self._close_overdue_runs(batch)
        except RiverbendError as error:
            results = [error] * len(batch)
        else:
            proposals = [self._node.replica.propose(queued.command) for queued in batch]
            results = await asyncio.gather(*proposals, return_exceptions=True)
            if not all(isinstance(result, BaseException) for result in results):
                self._node.announce_progress()
        for queued, result in zip(batch, results, strict=True):
            if not queued.result.done():
                queued.result.set_result(result)

    async def _close_overdue_runs(self, batch: list[_QueuedReport]) -> None:
        """A late answer must not overtake the closure, as it could after an outage."""
        closures = []
        for run_id in dict.fromkeys(answer.run_id for item in batch for answer in item.answers):
            remaining_seconds = self._node.deadlines.get_remaining_seconds(run_id)
            if remaining_seconds is not None and remaining_seconds <= 0:
                closures.append(self._node.commit_command(commands.CloseRun(run_id)))
        if closures:
            await asyncio.gather(*closures)
