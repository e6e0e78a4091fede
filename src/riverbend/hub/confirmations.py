"""The leader's second commit, which signs closed runs and confirms the outcomes of requests."""

import asyncio
import functools
from collections.abc import Awaitable, Callable
from typing import Any, NamedTuple

from riverbend.hub.batching import Batcher
from riverbend.hub.proposals import MAX_CONCURRENT_BATCH_COUNT, BatchProposer
from riverbend.hub.state.commands import ConfirmOutcomes, StoreSession
from riverbend.hub.state.machine import HubState
from riverbend.node.store import Command
from riverbend.protocol.encoding import Signed, encode
from riverbend.system.timers import Timer
from riverbend.transport.identity import Credentials

_RETRY_SECONDS = 0.05


class _Confirmation(NamedTuple):
    # The session in which the close or the outcome was read, which no later generation accepts.
    store: StoreSession
    # The id of a run with its closure, or of a request.
    subject_id: str
    closure: Signed | None


class OutcomeConfirmer:
    """It reads only applied state, so it signs no close that is not committed."""

    def __init__(
        self,
        state: HubState,
        credentials: Credentials,
        proposer: BatchProposer,
        commit_command: Callable[[Command], Awaitable[Any]],
        is_leader: Callable[[], bool],
    ) -> None:
        self._state = state
        self._credentials = credentials
        self._proposer = proposer
        self._commit_command = commit_command
        self._is_leader = is_leader
        self._proposed_ids: set[str] = set()
        self._batches: Batcher[_Confirmation, None] = Batcher(
            self._commit_batch, 0, MAX_CONCURRENT_BATCH_COUNT
        )
        proposer.share_appends(self._batches)
        self._retry_timer = Timer(self.propose_confirmations)

    def propose_confirmations(self) -> None:
        """Propose whatever awaits its confirmation. It must follow each batch of commands."""
        # With its store closed, this replica may be replaying the log of an earlier generation.
        if not self._is_leader() or not self._proposer.get_incarnation():
            return
        self._batches.period_seconds = self._proposer.compute_period()
        for run_id, run in self._state.runs.closed.items():
            if run_id not in self._proposed_ids:
                closure = self._credentials.sign("closure", encode(run.build_closure()))
                self._propose_confirmation(run_id, closure)
        for request_id in sorted(self._state.votes.tentative_outcomes.keys() - self._proposed_ids):
            self._propose_confirmation(request_id, None)

    def _propose_confirmation(self, subject_id: str, closure: Signed | None) -> None:
        self._proposed_ids.add(subject_id)
        confirmation = _Confirmation(self._proposer.session, subject_id, closure)
        commit = self._batches.submit_input(confirmation, byte_count=len(encode(confirmation)))
        commit.add_done_callback(functools.partial(self._finish_confirmation, subject_id))

    def _finish_confirmation(self, subject_id: str, commit: "asyncio.Future[None]") -> None:
        self._proposed_ids.discard(subject_id)
        if not commit.cancelled():
            commit.exception()
        # The commit may have failed, or a later generation may have closed the same run meanwhile.
        self._retry_timer.schedule_after(_RETRY_SECONDS)

    async def _commit_batch(self, batch: list[_Confirmation]) -> list[None]:
        current = [item for item in batch if item.store == self._proposer.session]
        closures = [(item.subject_id, item.closure) for item in current if item.closure]
        request_ids = [item.subject_id for item in current if not item.closure]
        await self._commit_command(ConfirmOutcomes(self._proposer.session, closures, request_ids))
        return [None] * len(batch)
