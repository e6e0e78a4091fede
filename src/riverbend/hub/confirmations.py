"""The leader's second commit, which signs closed runs and confirms the outcomes of requests."""

import asyncio
import functools
from collections.abc import Awaitable, Callable
from typing import Any, NamedTuple

from riverbend.hub.batching import Batcher
from riverbend.hub.proposals import MAX_CONCURRENT_BATCH_COUNT, BatchProposer
from riverbend.hub.state.commands import ConfirmOutcomes, StoreSession
from riverbend.hub.state.machine import HubState
from riverbend.hub.state.run import Phase, Run
from riverbend.node.store import Command
from riverbend.protocol.encoding import encode
from riverbend.protocol.merkle import build_tree
from riverbend.system.timers import Timer
from riverbend.transport.identity import Credentials

_RETRY_SECONDS = 0.05
# An upper bound on what one run or request adds to a ConfirmOutcomes.
_ITEM_BYTES = 2**10
# A Batcher splits no input, so this keeps each command below MAX_BATCH_BYTES.
_MAX_INPUT_RUN_COUNT = 1024


class _Confirmation(NamedTuple):
    # The session in which the closes and outcomes were read, which no later generation accepts.
    store: StoreSession
    runs: list[Run]
    request_ids: list[str]


def sign_closures(credentials: Credentials, runs: list[Run]) -> list[tuple[str, bytes]]:
    """Return the id of each closed run, and the Signed.signature of its ClosureDocument."""
    payloads = [encode(run.build_closure()) for run in runs]
    if len(runs) <= 1:
        signatures = [credentials.sign("closure", payload).signature for payload in payloads]
    else:
        root, paths = build_tree(payloads)
        root_signature = credentials.sign("closure_root", root).signature
        signatures = [root_signature + path for path in paths]
    return [(run.id, signature) for run, signature in zip(runs, signatures, strict=True)]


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
        proposed_ids, state = self._proposed_ids, self._state
        runs = [run for run_id, run in state.runs.closed.items() if run_id not in proposed_ids]
        for start in range(0, len(runs), _MAX_INPUT_RUN_COUNT):
            self._propose_confirmation(runs[start : start + _MAX_INPUT_RUN_COUNT], [])
        for request_id in sorted(state.votes.tentative_outcomes.keys() - proposed_ids):
            self._propose_confirmation([], [request_id])

    def _propose_confirmation(self, runs: list[Run], request_ids: list[str]) -> None:
        subject_ids = [run.id for run in runs] + request_ids
        self._proposed_ids.update(subject_ids)
        self._batches.period_seconds = self._proposer.compute_period()
        confirmation = _Confirmation(self._proposer.session, runs, request_ids)
        commit = self._batches.submit_input(confirmation, byte_count=len(subject_ids) * _ITEM_BYTES)
        commit.add_done_callback(functools.partial(self._finish_confirmation, subject_ids))

    def _finish_confirmation(self, subject_ids: list[str], commit: "asyncio.Future[None]") -> None:
        self._proposed_ids.difference_update(subject_ids)
        if not commit.cancelled():
            commit.exception()
        # The commit may have failed, or a later generation may have closed the same run meanwhile.
        self._retry_timer.schedule_after(_RETRY_SECONDS)

    async def _commit_batch(self, batch: list[_Confirmation]) -> list[None]:
        session, credentials = self._proposer.session, self._credentials
        current = [item for item in batch if item.store == session]
        # A returned closure, or another leader's signature, can end a run while it waits here.
        runs = [run for item in current for run in item.runs if run.phase == Phase.CLOSED]
        request_ids = [request_id for item in current for request_id in item.request_ids]
        signatures = sign_closures(credentials, runs)
        await self._commit_command(
            ConfirmOutcomes(session, signatures, request_ids, credentials.certificate)
        )
        return [None] * len(batch)
