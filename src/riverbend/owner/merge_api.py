"""Applies increments and exclusions on a replica, so that no stored row goes to an operator."""

import asyncio
import contextlib
from dataclasses import dataclass, field
from pathlib import Path

from riverbend.model.exclusion_lists import unite_exclusion_lists
from riverbend.node.service import Service
from riverbend.owner.api import OwnerApi, check_own_dataset
from riverbend.owner.peers import Peers
from riverbend.owner.snapshots import SnapshotStore
from riverbend.owner.state.machine import OwnerState
from riverbend.owner.state.publications import derive_threshold_secret
from riverbend.protocol import snapshot_calls
from riverbend.protocol.owner_calls import ExclusionAddition
from riverbend.storage.merge_tasks import MERGE_MODULE_NAME, MergeTask
from riverbend.system.errors import InvalidRequestError, UnavailableError
from riverbend.system.task_processes import TaskProcess
from riverbend.transport.identity import Identity

_REMEDY = "import all of its rows, with --exclude-patients FILE to exclude patients"


@dataclass
class MergeApi:
    """Only this hospital's operators reach these handlers, none of which changes a dataset."""

    _state: OwnerState
    _snapshots: SnapshotStore
    _peers: Peers
    _api: OwnerApi
    # A merge uses every core.
    _merge_lock: asyncio.Lock = field(default_factory=asyncio.Lock)

    def register_calls(self, service: Service) -> None:
        """Let service answer the calls."""
        service.register(snapshot_calls.GetExclusionList, ["operator"], self._get_exclusion_list)
        service.register(snapshot_calls.MergeSnapshot, ["operator"], self._merge_snapshot)
        service.register(snapshot_calls.CopySnapshot, ["operator"], self._copy_snapshot)

    async def _get_exclusion_list(
        self, caller: Identity, call: snapshot_calls.GetExclusionList
    ) -> snapshot_calls.ExclusionList:
        check_own_dataset(caller, call.dataset)
        await self._api.wait_for_confirmed_ledger()
        exclusions = self._state.governance.exclusions
        may_be_incomplete = exclusions.may_be_incomplete(call.dataset)
        additions = exclusions.list_additions(call.dataset, self._state.noise_secret)
        united = await asyncio.to_thread(unite_exclusion_lists, *additions) if additions else b""
        return snapshot_calls.ExclusionList(united, may_be_incomplete)

    async def build_next_list(
        self, caller: Identity, dataset: str, addition: ExclusionAddition | None
    ) -> snapshot_calls.ExclusionList:
        """Return the list that the snapshot of a publication with addition must have applied."""
        current = await self._get_exclusion_list(caller, snapshot_calls.GetExclusionList(dataset))
        if not (addition and addition.is_complete):
            current.check_complete(dataset)
        if addition is None:
            return current
        addition.check_capacity()
        fields = (addition.fingerprints, addition.capacity, addition.is_complete)
        return await asyncio.to_thread(current.add_patients, *fields)

    async def _merge_snapshot(
        self, caller: Identity, call: snapshot_calls.MergeSnapshot
    ) -> snapshot_calls.MergedSnapshot:
        async with self._snapshots.create_merge_directory() as directory:
            increment_path = ""
            if call.increment_id and call.staging_id:
                increment_path = str(directory / call.increment_id)
                self._snapshots.get_staging_path(call.staging_id).rename(increment_path)
            exclusion_list = await self.build_next_list(caller, call.dataset, call.addition)
            if not await self._snapshots.install_snapshot(call.snapshot_id):
                raise UnavailableError(f"a replica lacks its rows, and if all do, {_REMEDY}")
            if not self._snapshots.get_manifest(call.snapshot_id).has_identifier_map:
                raise InvalidRequestError(
                    f"{call.dataset} has no identifier map, since it is synthetic or from an "
                    f"earlier release; {_REMEDY}"
                )
            task = MergeTask(
                str(self._snapshots.get_path(call.snapshot_id)),
                str(directory / "output"),
                increment_path,
                call.keys,
                exclusion_list.fingerprints,
                derive_threshold_secret(self._state.noise_secret, call.dataset),
            )
            async with self._merge_lock:
                outcome = await self._execute_task(task)
            await self._snapshots.install_merged(Path(task.output_directory, outcome.snapshot_id))
        return outcome

    async def _execute_task(self, task: MergeTask) -> snapshot_calls.MergedSnapshot:
        process = TaskProcess(MERGE_MODULE_NAME)

        def execute_and_close() -> snapshot_calls.MergedSnapshot:
            with contextlib.closing(process):
                return process.execute_task(task, snapshot_calls.MergedSnapshot)

        try:
            return await asyncio.to_thread(execute_and_close)
        finally:
            process.kill()

    async def _copy_snapshot(self, _caller: Identity, call: snapshot_calls.CopySnapshot) -> bool:
        await self._snapshots.mark_temporary(call.snapshot_id)
        if await self._snapshots.install_snapshot(call.snapshot_id):
            return True
        await self._peers.refresh_statuses()
        for peer in self._peers.list_peers():
            has_snapshot = peer.status and call.snapshot_id in peer.status.snapshot_ids
            if has_snapshot and await self._snapshots.fetch_snapshot(
                call.snapshot_id, peer.endpoint
            ):
                return True
        return False
