"""The calls that a replica's gateways make to it."""

from collections.abc import Awaitable, Callable
from typing import Any

from riverbend.consensus.replica import Replica
from riverbend.hub import messages
from riverbend.hub.admission import AdmissionControl, Undecided
from riverbend.hub.catalog import Catalog
from riverbend.hub.deadline_exchange import DeadlineExchange
from riverbend.hub.feed import FeedPublisher, Subscription
from riverbend.hub.proposals import BatchProposer
from riverbend.hub.state import commands
from riverbend.hub.state.machine import HubState
from riverbend.hub.state.run import Stage, build_loss_error
from riverbend.hub.state.runs import RunEntry
from riverbend.node.service import Service
from riverbend.node.store import Command
from riverbend.system.errors import NotFoundError, RiverbendError
from riverbend.system.text import quote_value
from riverbend.transport.identity import Identity
from riverbend.transport.rpc import encode_error

_MAX_NOTICES_PER_PULL = 256


class GatewayApi:
    """The calls of one gateway."""

    def __init__(
        self,
        subscription: Subscription,
        replica: Replica,
        state: HubState,
        feed: FeedPublisher,
        proposer: BatchProposer,
        admission: AdmissionControl,
        exchange: DeadlineExchange,
        commit_command: Callable[[Command], Awaitable[Any]],
    ) -> None:
        self._subscription = subscription
        self._replica = replica
        self._state = state
        self._feed = feed
        self._proposer = proposer
        self._admission = admission
        self._exchange = exchange
        self._commit_command = commit_command

    def register_calls(self, service: Service) -> None:
        """Let service answer the gateway."""
        service.register(messages.PassBarrier, ["hub"], lambda _, call: self._pass_barrier())
        service.register(messages.CheckFeed, ["hub"], self._check_feed)
        service.register(messages.FindOwnRuns, ["hub"], self._find_own_runs)
        service.register(messages.AdmitRuns, ["hub"], self._admit_runs)
        service.register(messages.FindRuns, ["hub"], self._find_runs)
        service.register(messages.CommitReports, ["hub"], self._commit_reports)
        service.register(messages.CommitSession, ["hub"], self._commit_session)
        service.register(messages.FindReceipts, ["hub"], self._find_receipts)
        service.register(messages.ReadInbox, ["hub"], self._read_inbox)
        service.register(messages.Unsubscribe, ["hub"], self._unsubscribe_owner)

    async def _pass_barrier(self) -> None:
        await self._replica.read_barrier()
        self._feed.announce_progress()

    async def _check_feed(self, _caller: Identity, _call: messages.CheckFeed) -> None:
        if not self._replica.is_active:
            await self._pass_barrier()

    def _describe_entry(self, entry: RunEntry | RiverbendError) -> messages.FoundRun | bytes:
        if isinstance(entry, RiverbendError):
            return encode_error(entry)
        # The caller's certificate may be revoked, and the run's state may be outdated.
        if error := self._state.owners.find_recovery_error():
            return encode_error(error)
        if entry.run and entry.run.id in self._state.runs.unfinished:
            self._feed.watch_run(entry.run, self._subscription)
        return messages.FoundRun(entry.researcher, entry.run, entry.archived_record)

    async def _admit_runs(self, _caller: Identity, call: messages.AdmitRuns) -> list[object]:
        results: dict[int, RunEntry | RiverbendError] = {}
        proposed: dict[int, commands.Admission] = {}
        try:
            for index, admission in enumerate(call.admissions):
                if self._admission.reserve_capacity(admission) is None:
                    proposed[index] = admission
            if len(proposed) < len(call.admissions):
                # A refusal takes a linearizable read: this replica may lack the run, or closures.
                await self._pass_barrier()
                for index, admission in enumerate(call.admissions):
                    if index in proposed:
                        continue
                    is_repeated = self._state.runs.find_entry(admission.run_id) is not None
                    obstacle = self._admission.reserve_capacity(admission, is_forced=is_repeated)
                    if obstacle is None:
                        proposed[index] = admission
                    elif not isinstance(obstacle, Undecided):
                        results[index] = self._admission.build_refusal(obstacle)
            if proposed:
                entries = await self._proposer.admit_runs(list(proposed.values()))
                results |= zip(proposed, entries, strict=True)
        finally:
            self._admission.release_capacity(proposed.values())
        return [
            self._describe_entry(results[index]) if index in results else None
            for index in range(len(call.admissions))
        ]

    def _find_entry(self, run_id: str) -> RunEntry | RiverbendError:
        if error := self._state.owners.find_recovery_error():
            return error
        if run := self._state.runs.unfinished.get(run_id):
            return RunEntry(run.sequence, run.researcher, b"", run, None, [])
        if self._state.verdicts.is_lost(run_id):
            return build_loss_error(run_id)
        entry = self._state.runs.find_entry(run_id)
        return entry or NotFoundError(f"no run has the id {quote_value(run_id)}")

    async def _find_runs(self, _caller: Identity, call: messages.FindRuns) -> list[object]:
        await self._pass_barrier()
        return [self._describe_entry(self._find_entry(run_id)) for run_id in call.run_ids]

    async def _find_own_runs(self, _caller: Identity, call: messages.FindOwnRuns) -> object:
        await self._pass_barrier()
        if error := self._state.owners.find_recovery_error():
            raise error
        return Catalog(self._state).list_runs(call.researcher, call.listing)

    async def _commit_reports(self, _caller: Identity, call: messages.CommitReports) -> object:
        results = await self._proposer.commit_reports(call.group, call.is_urgent)
        return [
            encode_error(item) if isinstance(item, RiverbendError) else item for item in results
        ]

    async def _commit_session(self, _caller: Identity, call: messages.CommitSession) -> object:
        # Otherwise a claim on a run from an earlier epoch could overtake its expiry.
        await self._exchange.wait_until_timed()
        command = commands.StartSession(call.owner, call.nonce, call.has_changes)
        return await self._commit_command(command)

    async def _find_receipts(
        self, _caller: Identity, call: messages.FindReceipts
    ) -> messages.ReceiptListing:
        receipts = self._state.receipts
        recent = receipts.list_recent(call.owner, call.last_sequence, call.limit)
        page = None if recent else receipts.find_page(call.owner, call.last_sequence)
        return messages.ReceiptListing(recent, page)

    async def _unsubscribe_owner(self, _caller: Identity, call: messages.Unsubscribe) -> None:
        self._subscription.owners.discard(call.owner)

    async def _read_inbox(self, _caller: Identity, call: messages.ReadInbox) -> messages.Inbox:
        self._subscription.owners.add(call.owner)
        await self._pass_barrier()
        await self._exchange.wait_until_timed()
        # No later Feed may hold a run that is older than one in the reply.
        self._feed.publish_opened_runs()
        state, runs, has_more_runs = self._state, None, False
        is_synced = state.owners.get_session(call.owner, call.session).is_synced
        if is_synced and not state.owners.is_recovering:
            runs, has_more_runs = messages.take_page(
                self._feed.describe_run(run)
                for run in state.runs.inboxes[call.owner].values()
                if run.sequence > call.run_sequence and run.stage == Stage.OPEN
            )
        # A restored hub does not await a removed owner, so that one must hold no tentative outcome.
        omits_tentative = call.owner in state.owners.removed_names
        notices = state.notices.list_notices(
            call.owner, call.notice_sequence, _MAX_NOTICES_PER_PULL, omits_tentative
        )
        return messages.Inbox(runs, has_more_runs, notices, len(notices) == _MAX_NOTICES_PER_PULL)
