"""The calls that a replica's maintenance process makes to it."""

import asyncio
import logging
import math
from collections.abc import Awaitable, Callable
from typing import Any

from msgspec.structs import replace

from riverbend.consensus.replica import Replica
from riverbend.hub import messages
from riverbend.hub.blobs.format import get_item_length
from riverbend.hub.proposals import BatchProposer
from riverbend.hub.state import commands
from riverbend.hub.state.machine import HubState
from riverbend.node.service import Service
from riverbend.node.store import Command
from riverbend.transport.identity import Identity

_logger = logging.getLogger(__name__)
# An archive has about this many bytes of runs and as many of receipts, or else one larger run.
_ARCHIVE_PART_BYTES = 8 * 2**20
_RECEIPTS_PER_RUN = 4
# An archive copies every partial again and stalls the replicas. So while this many runs are open,
# it waits for a backlog of this many archives.
_BUSY_RUN_COUNT, _MAX_DEFERRED_ARCHIVE_COUNT = 50, 30
# The last runs of a burst are its slowest, so it waits for them too, for up to this long.
_BURST_TAIL_SECONDS = 5.0


class MaintenanceApi:
    """missing_count is the number of blobs that the store lacks, or None before its first pass."""

    def __init__(
        self,
        replica: Replica,
        state: HubState,
        proposer: BatchProposer,
        commit_command: Callable[[Command], Awaitable[Any]],
        archive_run_count: int,
    ) -> None:
        self.missing_count: int | None = None
        self.has_space = True
        # The consecutive rounds of probes that no majority of the blob stores has answered.
        self.failed_probe_count = 0
        self._replica = replica
        self._state = state
        self._proposer = proposer
        self._commit_command = commit_command
        self._run_count = archive_run_count
        self._busy_time = -math.inf
        replica.is_in_burst = self._is_in_burst

    def register_calls(self, service: Service) -> None:
        """Let service answer the maintenance process."""
        register = service.register
        register(messages.ListBlobs, ["hub"], self._list_blobs)
        register(messages.FenceStore, ["hub"], lambda _, call: self._proposer.fence_store())
        register(messages.ReportStoreHealth, ["hub"], self._record_health)
        register(messages.ReportProbes, ["hub"], self._record_probes)
        register(messages.ReportLostBlob, ["hub"], self._drop_blob)
        register(messages.PlanArchive, ["hub"], self._plan_archive)
        register(
            messages.FinishArchive, ["hub"], lambda _, call: self._commit_command(call.command)
        )

    async def _list_blobs(self, _caller: Identity, _call: messages.ListBlobs) -> object:
        # Every blob that counts an earlier incarnation of this store is then in the listing.
        await self._proposer.open_store()
        await self._replica.read_barrier()
        name = self._proposer.session.name
        is_voter = any(item.name == name and not item.is_learner for item in self._replica.members)
        rows = self._state.blobs.list_blobs(name)
        return messages.BlobListing(
            sizes=[(blob_id, byte_count) for blob_id, byte_count, _ in rows],
            expected_ids={blob_id for blob_id, _, is_assigned in rows if is_assigned or is_voter},
            erasures=self._state.blobs.list_erasures(),
            is_archive_due=self._is_archive_due(),
            is_in_burst=self._is_in_burst(),
        )

    async def _record_health(self, _caller: Identity, call: messages.ReportStoreHealth) -> None:
        self.missing_count, self.has_space = call.missing_count, call.has_space

    async def _record_probes(self, _caller: Identity, call: messages.ReportProbes) -> None:
        # A round does not count while the other machines are down, which is another problem.
        await self._replica.read_barrier()
        self.failed_probe_count = 0 if call.has_quorum else self.failed_probe_count + 1

    async def _drop_blob(self, _caller: Identity, call: messages.ReportLostBlob) -> None:
        if await self._commit_command(
            commands.DropBlob(call.blob_id, call.offset, call.end_offset)
        ):
            _logger.error("no machine has a blob", extra={"blob": f"{call.blob_id:016x}"})

    def _is_in_burst(self) -> bool:
        open_count, now = len(self._state.runs.running), asyncio.get_running_loop().time()
        if open_count >= _BUSY_RUN_COUNT:
            self._busy_time = now
        return bool(open_count) and now < self._busy_time + _BURST_TAIL_SECONDS

    def _is_archive_due(self) -> bool:
        run_count = self._run_count * (_MAX_DEFERRED_ARCHIVE_COUNT if self._is_in_burst() else 1)
        return self._replica.is_leader and (
            self._state.runs.count_archivable_runs(run_count) >= run_count
            or self._state.receipts.count_recent() >= run_count * _RECEIPTS_PER_RUN
        )

    async def _plan_archive(
        self, _caller: Identity, _call: messages.PlanArchive
    ) -> messages.ArchivePlan | None:
        if not self._is_archive_due():
            return None
        plan = messages.ArchivePlan(self._proposer.session, self._state.blobs.generation, [], [])
        byte_count = 0
        for run in self._state.runs.iterate_archivable_runs(2 * self._run_count):
            byte_count += len(run.signed) + sum(map(get_item_length, run.partials))
            if byte_count > _ARCHIVE_PART_BYTES:
                # An archive is one message, which a single result can nearly fill.
                if not plan.runs:
                    return replace(plan, runs=[run])
                break
            plan.runs.append(run)
        byte_count = 0
        for receipt in self._state.receipts.list_oldest(2 * self._run_count * _RECEIPTS_PER_RUN):
            plan.receipts.append(receipt)
            byte_count += get_item_length(receipt[2])
            if byte_count >= _ARCHIVE_PART_BYTES:
                break
        return plan
