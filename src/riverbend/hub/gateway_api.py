"""The calls that a replica's gateways make to it."""

import asyncio
from collections.abc import Awaitable, Callable
from typing import Any

import msgspec

from riverbend.consensus.replica import Replica
from riverbend.hub import messages
from riverbend.hub.admission import AdmissionControl, Overload, Undecided
from riverbend.hub.ballot_timer import BallotTimer
from riverbend.hub.deadline_exchange import DeadlineExchange
from riverbend.hub.deadlines import Deadlines
from riverbend.hub.feed import FeedPublisher, Subscription
from riverbend.hub.listings import Listings
from riverbend.hub.proposals import BatchProposer
from riverbend.hub.silence import SilenceMonitor
from riverbend.hub.state import commands
from riverbend.hub.state.machine import AdmissionResult, HubState
from riverbend.hub.state.run import Phase
from riverbend.hub.state.runs import RunEntry
from riverbend.hub.sync_window import wait_for_access
from riverbend.node.service import Service
from riverbend.node.store import Command
from riverbend.protocol.ballots import BallotStatus
from riverbend.protocol.budgets import BudgetStatus
from riverbend.protocol.closures import DELIVERED
from riverbend.protocol.documents import get_owner
from riverbend.protocol.encoding import decode, encode
from riverbend.system.errors import InvalidRequestError, NotFoundError, RiverbendError
from riverbend.system.text import quote_value
from riverbend.system.tracing import record_step
from riverbend.transport.identity import Identity
from riverbend.transport.rpc import encode_error

# The limit on each list of an inbox other than its runs.
_MAX_INBOX_ITEM_COUNT = 256
# Every reply to a pull repeats the requests for votes.
_MAX_VOTE_REQUEST_BYTES = 2**16


class _ReportedBudget(msgspec.Struct, array_like=True):
    """The first fields of a DatasetStatus, with the schema left encoded."""

    schema: msgspec.Raw
    budget: BudgetStatus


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
        deadlines: Deadlines,
        exchange: DeadlineExchange,
        silence: SilenceMonitor,
        ballot_timer: BallotTimer,
        commit_command: Callable[[Command], Awaitable[Any]],
    ) -> None:
        self._subscription = subscription
        self._replica = replica
        self._state = state
        self._feed = feed
        self._proposer = proposer
        self._admission = admission
        self._deadlines = deadlines
        self._exchange = exchange
        self._silence = silence
        self._ballot_timer = ballot_timer
        self._commit_command = commit_command

    def register_calls(self, service: Service) -> None:
        """Let service answer the gateway."""
        service.register(messages.PassBarrier, ["hub"], lambda _, call: self._pass_barrier())
        service.register(messages.CheckFeed, ["hub"], self._check_feed)
        service.register(messages.FindOwnRuns, ["hub"], self._find_own_runs)
        service.register(messages.RequireZcdp, ["hub"], self._require_zcdp)
        service.register(messages.AdmitRuns, ["hub"], self._admit_runs)
        service.register(
            messages.AwaitBallot,
            ["hub"],
            lambda _, call: self._ballot_timer.wait_for_ballot(call.run_id, call.number),
        )
        service.register(messages.FindRuns, ["hub"], self._find_runs)
        service.register(messages.WatchPartials, ["hub"], self._watch_partials)
        service.register(messages.FindRunEntries, ["hub"], self._find_run_entries)
        service.register(messages.CommitResumption, ["hub"], self._commit_resumption)
        service.register(messages.CommitRequests, ["hub"], self._commit_requests)
        service.register(
            messages.CommitNetworkRecords,
            ["hub"],
            lambda _, call: self._commit_command(call.command),
        )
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

    def _describe_entry(
        self, run_id: str, entry: AdmissionResult
    ) -> messages.FoundRun | bytes | int:
        if isinstance(entry, BallotStatus):
            return entry.number
        if isinstance(entry, RiverbendError):
            return encode_error(entry)
        if run := None if entry.final else entry.unfinished:
            if run.phase in (Phase.FINAL, Phase.SUPERSEDED):
                # Later commands have applied since the admission.
                return self._describe_entry(run_id, self._find_entry(run_id))
            if run.phase != Phase.INTERRUPTED:
                self._feed.watch_run(run, self._subscription)
            loss_digest = self._state.owners.loss_digest
            return messages.FoundRun(entry, [], self._silence.is_stalled(run), loss_digest)
        return messages.FoundRun(entry, self._state.results.list_awaited_owners(run_id))

    async def _require_zcdp(self, _caller: Identity, call: messages.RequireZcdp) -> None:
        """Each hospital checks its own accountant. This keeps the others from paying in vain."""

        def list_basic_datasets() -> list[str]:
            # The hub may have lost an unsynced hospital's latest policy.
            is_synced = self._state.owners.is_synced
            names = [name for name in call.datasets if is_synced(get_owner(name))]
            statuses = Listings(self._state).list_datasets(names, True)
            budgets = (decode(bytes(item), _ReportedBudget).budget for item in statuses)
            return [budget.dataset for budget in budgets if budget.policy.accountant != "zcdp"]

        await self._wait_for_access()
        if not list_basic_datasets():
            return
        # A refusal takes a linearizable read: this replica may lack the run, or a new policy.
        await self._pass_barrier()
        owners = () if call.is_key_new else tuple(map(get_owner, call.datasets))
        refusal = commands.RefuseRunAttempts(call.run_id, owners=owners)
        names = list_basic_datasets()
        # Otherwise a delayed copy would be admitted once the policies have changed.
        if names and await self._commit_command(refusal):
            others = f" and {len(names) - 5} more" if names[5:] else ""
            raise InvalidRequestError(
                'noise = "gaussian" needs the zcdp accountant at every dataset, but it is basic at '
                f"{', '.join(names[:5])}{others}. Nothing was charged. Run on the other datasets, "
                "or ask the data owners for `riverbend dataset policy --accountant zcdp`"
            )

    async def _wait_for_access(self) -> None:
        if self._state.generations.find_access_error():
            await self._pass_barrier()
            await wait_for_access(self._state)

    async def _admit_runs(self, _caller: Identity, call: messages.AdmitRuns) -> list[object]:
        record_step("forwarded", (admission.run_id for admission in call.admissions))
        await self._wait_for_access()
        results: dict[int, AdmissionResult] = {}
        proposed: dict[int, commands.Admission] = {}
        try:
            obstacles = list(map(self._admission.reserve_capacity, call.admissions))
            proposed = {key: item for key, item in enumerate(call.admissions) if not obstacles[key]}
            if any(isinstance(obstacle, Overload) for obstacle in obstacles):
                # A refusal takes a linearizable read: this replica may lack the run, or closures.
                await self._pass_barrier()
            if any(obstacles):
                for index, admission in enumerate(call.admissions):
                    if index in proposed:
                        continue
                    is_repeated = admission.run_id in self._state.ballots.ballots or bool(
                        self._state.runs.find_entry(admission.run_id)
                    )
                    obstacle = obstacles[index]
                    if is_repeated or isinstance(obstacle, Overload):
                        obstacle = self._admission.reserve_capacity(
                            admission, is_forced=is_repeated
                        )
                    if obstacle is None:
                        proposed[index] = admission
                    elif not isinstance(obstacle, Undecided):
                        results[index] = self._admission.build_refusal(obstacle)
            if proposed:
                record_step("reserved", (admission.run_id for admission in proposed.values()))
                entries = await self._proposer.admit_runs(list(proposed.values()))
                for (index, admission), entry in zip(proposed.items(), entries, strict=True):
                    # A partial that was missing at the admission may have been returned since.
                    is_final = isinstance(entry, RunEntry) and entry.final
                    results[index] = self._find_entry(admission.run_id) if is_final else entry
        finally:
            self._admission.release_capacity(proposed.values())
        return [
            self._describe_entry(admission.run_id, results[index]) if index in results else None
            for index, admission in enumerate(call.admissions)
        ]

    def _find_entry(self, run_id: str) -> RunEntry | RiverbendError:
        return (
            self._state.runs.find_entry(run_id)
            or self._state.generations.find_omission_error()
            or NotFoundError(f"no run has the id {quote_value(run_id)}")
        )

    async def _find_runs(self, _caller: Identity, call: messages.FindRuns) -> list[object]:
        await self._pass_barrier()
        await wait_for_access(self._state)
        return [self._describe_entry(run_id, self._find_entry(run_id)) for run_id in call.run_ids]

    async def _watch_partials(self, _caller: Identity, call: messages.WatchPartials) -> None:
        if run := self._state.runs.running.get(call.run_id):
            self._subscription.watch_partials(run)
            if DELIVERED in run.answers:
                self._feed.publish_changes()

    async def _find_run_entries(self, _caller: Identity, call: messages.FindRunEntries) -> object:
        await self._pass_barrier()
        entries, byte_count = [], 0
        for run_id in call.run_ids:
            entries.append(msgspec.Raw(encode(self._state.runs.find_entry(run_id))))
            if (byte_count := byte_count + len(entries[-1])) >= messages.RUN_PAGE_BYTES:
                break
        return entries

    async def _commit_resumption(self, _caller: Identity, call: messages.CommitResumption) -> None:
        await self._proposer.open_store()
        store, clock = self._proposer.session, self._deadlines.read_clock()
        await self._commit_command(
            commands.ReopenRun(store, call.run_id, call.is_automatic, clock, call.run)
        )

    async def _commit_requests(self, _caller: Identity, call: messages.CommitRequests) -> None:
        await asyncio.gather(*map(self._commit_command, call.commands))

    async def _find_own_runs(self, _caller: Identity, call: messages.FindOwnRuns) -> object:
        await self._pass_barrier()
        await wait_for_access(self._state)
        return Listings(self._state).list_runs(call.researcher, call.listing)

    async def _commit_reports(self, _caller: Identity, call: messages.CommitReports) -> object:
        results = await self._proposer.commit_reports(call.group)
        return [
            encode_error(item) if isinstance(item, RiverbendError) else item for item in results
        ]

    async def _commit_session(self, _caller: Identity, call: messages.CommitSession) -> object:
        # The first store that opens after an epoch starts the session's generation.
        await self._proposer.open_store()
        # Otherwise a claim could overtake the expiry of a run from before this process started.
        await self._exchange.wait_until_timed()
        return await self._commit_command(call.command)

    async def _find_receipts(
        self, _caller: Identity, call: messages.FindReceipts
    ) -> messages.ReceiptListing:
        receipts = self._state.receipts
        recent = receipts.list_recent(call.owner, call.last_sequence, call.limit)
        page = None if recent else receipts.find_page(call.owner, call.last_sequence)
        return messages.ReceiptListing(recent, page)

    async def _unsubscribe_owner(self, _caller: Identity, call: messages.Unsubscribe) -> None:
        self._feed.unsubscribe_owner(call.owner, self._subscription)

    async def _read_inbox(self, _caller: Identity, call: messages.ReadInbox) -> messages.Inbox:
        self._feed.subscribe_owner(call.owner, self._subscription)
        await self._pass_barrier()
        await self._exchange.wait_until_timed()
        # No later Feed may hold a run that is older than one in the reply.
        self._feed.publish_opened_runs()
        state, owner, limit = self._state, call.owner, _MAX_INBOX_ITEM_COUNT
        state.owners.get_session(owner, call.session)
        if not state.owners.is_synced(owner):
            return messages.Inbox(None, False)
        runs, has_more_runs = messages.take_page(
            self._feed.describe_run(run)
            for run in state.runs.inboxes[owner].values()
            if run.sequence > call.run_sequence
        )
        return messages.Inbox(
            runs,
            has_more_runs,
            state.votes.list_cancellations(owner, limit),
            state.votes.list_integrations(owner, call.integration_sequence, limit),
            state.results.list_missing_run_ids(owner, limit),
            state.ballots.list_requests(owner, _MAX_VOTE_REQUEST_BYTES),
            sorted(state.ballots.blocked_sequences[owner]),
            0 if owner in state.owners.removed_names else state.comments.head.sequence,
        )
