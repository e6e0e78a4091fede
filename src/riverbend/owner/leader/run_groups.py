"""A leader's sessions with the hub's run groups, inside its session with the governance group.

They share that session's connection and its receipts. A debit names the group that offered its run,
and only that group gets its envelope, decides its verdict, and has its record returned.
"""

import asyncio
import logging
import os
from collections.abc import Callable, Iterator
from dataclasses import dataclass

from msgspec.structs import replace

from riverbend.consensus.replica import Replica
from riverbend.owner.leader.debit_queue import DebitQueue
from riverbend.owner.leader.hub_link import HubLink, split_into_batches
from riverbend.owner.leader.pulls import PullStream
from riverbend.owner.leader.receipts import ReceiptFollower
from riverbend.owner.leader.record_fetcher import RecordFetcher
from riverbend.owner.leader.recovery import build_return, iterate_changed_runs
from riverbend.owner.leader.reports import ReportStream
from riverbend.owner.leader.runs import RunServer
from riverbend.owner.state.machine import OwnerState
from riverbend.protocol import hub_calls
from riverbend.protocol.closures import RunRecord
from riverbend.protocol.hub_calls import ReturnedRequest, Work
from riverbend.system.errors import RiverbendError
from riverbend.transport.group import GroupClient
from riverbend.transport.identity import Credentials

_logger = logging.getLogger(__name__)
_SESSION_RETRY_SECONDS = 0.2
# Above every NetworkRecords.version, since only the governance group's records are stored.
_MAX_RECORDS_VERSION = 2**62


@dataclass(frozen=True)
class GovernanceSession:
    """What the session with the governance group shares with those of the run groups."""

    id: bytes
    state: OwnerState
    replica: Replica
    credentials: Credentials
    queue: DebitQueue
    client: GroupClient
    reports: ReportStream
    # Returns a RunServer for a link, whose declines go to the given stream.
    create_run_server: Callable[[HubLink, ReportStream], RunServer]
    serve_runs: Callable[[HubLink, RunServer, Work, float], None]


@dataclass
class RunGroupSession:
    """Opens one session after another with one run group. Its outage delays nothing else."""

    _governance: GovernanceSession
    _group: str
    # None until the current session has synced.
    _fetcher: RecordFetcher | None = None

    def has_caught_up(self) -> bool:
        """Return whether each side has the other's records of this hospital's runs."""
        return bool(self._fetcher and self._fetcher.has_caught_up)

    async def serve_sessions(self) -> None:
        """Run until cancelled."""
        while True:
            # A task group swallows a cancellation that coincides with a child's error.
            task = asyncio.create_task(self._run_until_error())
            try:
                await asyncio.wait([task])
            finally:
                task.cancel()
            task.result()
            await asyncio.sleep(_SESSION_RETRY_SECONDS)

    async def _run_until_error(self) -> None:
        self._link = HubLink(self._governance.client.share_connections(), self._group)
        try:
            async with self._link.tasks:
                await self._start_streams(self._link)
        except* RiverbendError as errors:
            extra = {"run_group": self._group, "reason": str(errors.exceptions[0])}
            _logger.warning("the session with a run group ended", extra=extra)
        finally:
            self._fetcher = None

    async def _start_streams(self, link: HubLink) -> None:
        governance = self._governance
        state, replica, queue = governance.state, governance.replica, governance.queue
        # What an earlier session has learned must be in the ledger before records are returned.
        await queue.flush_commands()
        await replica.read_barrier()
        state.check_session(governance.id)
        session = await link.call_hub(hub_calls.OpenSession(os.urandom(16)))
        if session.copy_state != "confirmed":
            await self._return_records(link, session.checkpoint)
        receipts = ReceiptFollower(state, lambda: governance.reports.receipted_position)
        measure_queue = governance.reports.measure_queue
        reports = ReportStream(state, link, session.number, queue, receipts, 0, measure_queue)
        runs = governance.create_run_server(link, reports)
        fetcher = RecordFetcher(state, replica, link, governance.credentials, queue)

        async def handle_work(work: Work, answered_at: float) -> None:
            state.check_session(governance.id)
            fetcher.receive_closures(work)
            reports.record_pull(work, answered_at)
            link.client.prefer_address(governance.client.get_current_address())
            governance.serve_runs(link, runs, work, answered_at)
            fetcher.return_partials(work.missing_run_ids)
            queue.resume_work()

        PullStream(link, session.number, _MAX_RECORDS_VERSION, handle_work).start_pulls()
        link.tasks.create_task(reports.send_reports())
        await reports.is_complete.wait()
        self._fetcher = fetcher
        await fetcher.fetch_records()

    async def _return_records(self, link: HubLink, checkpoint: tuple[int, bytes]) -> None:
        """Send the group's runs that have changed since checkpoint, each after its request."""
        state = self._governance.state
        position = checkpoint[0] if state.ledger.has_record(*checkpoint) else 0
        for batch in split_into_batches(self._iterate_records(position)):
            await link.call_hub(build_return(batch))

    def _iterate_records(self, position: int) -> Iterator[ReturnedRequest | RunRecord]:
        state, sent_requests = self._governance.state, set[tuple[int, bool]]()
        for _, debit, record in iterate_changed_runs(state, position, self._group):
            request = state.governance.requests[debit.request_id, debit.dataset]
            # A closure proves the integration, so only a run without one needs the approvals.
            key = (request.integration_position, record.closure is None)
            if request.integration_position and key not in sent_requests:
                sent_requests.add(key)
                returned = state.kept_requests.read_integration(request.integration_position)
                yield replace(returned, endorsements=[]) if record.closure else returned
            yield record
