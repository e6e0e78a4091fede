"""Proposes one machine's admissions, reports and expiries in batches, and opens its blob store."""

import asyncio
import os
from collections.abc import Awaitable, Callable
from typing import Any

from riverbend.hub.batching import Batcher
from riverbend.hub.deadlines import Deadlines
from riverbend.hub.state import commands
from riverbend.hub.state.machine import AdmissionResult, BatchResult, HubState
from riverbend.node.store import Command
from riverbend.protocol.hub_calls import Outcome
from riverbend.system.errors import RiverbendError, UnavailableError
from riverbend.transport.identity import RevocationList

# Batches grow while this many await their commit.
MAX_CONCURRENT_BATCH_COUNT = 4
# Further admissions wait outside the log while this many await their commit. A report, on which an
# owner's escrow window depends, then overtakes them.
MAX_PROPOSED_ADMISSION_COUNT = 512
# Admissions, or an encoded ReportGroup.
_BatchPart = list[commands.Admission] | bytes


def _draw_nonce() -> int:
    return (int.from_bytes(os.urandom(8)) >> 2) or 1


class BatchProposer:
    """session is this process's StoreSession, which the state has only while the store is open."""

    def __init__(
        self,
        name: str,
        state: HubState,
        deadlines: Deadlines,
        commit_command: Callable[[Command], Awaitable[Any]],
        compute_period: Callable[[], float],
        get_revocations: Callable[[], RevocationList],
    ) -> None:
        self.session = commands.StoreSession(name, _draw_nonce())
        self._state = state
        self._deadlines = deadlines
        self.read_clock = deadlines.read_clock
        self._commit_command = commit_command
        self.compute_period = compute_period
        self._get_revocations = get_revocations
        self._batch_number = 0
        self._proposed_admission_count = 0
        self._has_admission_room = asyncio.Event()
        self._opening_lock = asyncio.Lock()
        self._batches: Batcher[_BatchPart, Any] = Batcher(
            self._commit_parts, 0, MAX_CONCURRENT_BATCH_COUNT
        )
        deadlines.on_due = self._propose_expiries

    def share_appends(self, batcher: Batcher[Any, Any]) -> None:
        """Let the proposals of batcher share the messages and syncs of this machine's batches."""
        self._batches.synchronize_batches(batcher)

    def get_incarnation(self) -> int:
        """Return the incarnation of the store, or 0 if this process has not opened it."""
        record = self._state.blobs.get_store(self.session.name)
        return record.incarnation if record.nonce == self.session.nonce else 0

    def end_session(self) -> None:
        """Let no proposal of an earlier epoch apply, even after the store has opened again."""
        self.session = commands.StoreSession(self.session.name, _draw_nonce())

    async def open_store(self) -> None:
        """Open the store unless it is open."""
        async with self._opening_lock:
            if not self.get_incarnation():
                await self.fence_store()

    async def fence_store(self) -> None:
        """Commit a new incarnation, which voids every earlier acknowledgment of the store."""
        for _ in range(2):
            previous_incarnation = self._state.blobs.get_store(self.session.name).incarnation
            revocations = self._get_revocations()
            if revocations.serial_numbers <= self._state.store.revocations.serial_numbers:
                revocations = RevocationList()
            command = commands.OpenStore(
                self.session, previous_incarnation, _draw_nonce(), revocations
            )
            await self._commit_command(command)
            if self.get_incarnation() == command.incarnation:
                return
        raise UnavailableError(f"the blob store of {self.session.name} did not open")

    async def admit_runs(self, admissions: list[commands.Admission]) -> list[AdmissionResult]:
        """Commit admissions, and return the result of each."""
        while self._proposed_admission_count >= MAX_PROPOSED_ADMISSION_COUNT:
            self._has_admission_room.clear()
            await self._has_admission_room.wait()
        self._proposed_admission_count += len(admissions)
        try:
            results: list[AdmissionResult] = await self._batches.submit_input(
                admissions, byte_count=sum(item.count_bytes() for item in admissions)
            )
        finally:
            self._proposed_admission_count -= len(admissions)
            self._has_admission_room.set()
        return results

    async def commit_reports(self, encoded_group: bytes) -> list[list[Outcome] | RiverbendError]:
        """Commit a ReportGroup, and return the result of each report."""
        # The group has waited for a period at its gateway already.
        results: list[list[Outcome] | RiverbendError] = await self._batches.submit_input(
            encoded_group, is_urgent=True, byte_count=len(encoded_group)
        )
        return results

    def _propose_expiries(self) -> None:
        self._batches.submit_input([])

    async def _commit_parts(self, parts: list[_BatchPart]) -> list[object]:
        self._batches.period_seconds = self.compute_period()
        await self.open_store()
        self._batch_number += 1
        batch = commands.ApplyBatch(
            self.session,
            self._batch_number,
            self._deadlines.list_due_runs(),
            [admission for part in parts if isinstance(part, list) for admission in part],
            [part for part in parts if isinstance(part, bytes)],
            self._deadlines.read_clock(),
        )
        result: BatchResult = await self._commit_command(batch)
        admissions, groups = iter(result.admissions), iter(result.report_groups)
        return [
            next(groups) if isinstance(part, bytes) else [next(admissions) for _ in part]
            for part in parts
        ]
