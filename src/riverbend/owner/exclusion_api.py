"""Serves the lists of excluded patients to the hospital's operators."""

from dataclasses import dataclass

from riverbend.consensus.replica import Replica
from riverbend.model.request_file import check_dataset_name
from riverbend.node.base import record_command
from riverbend.node.service import Service
from riverbend.owner.api import OwnerApi, check_own_dataset
from riverbend.owner.snapshots import SnapshotStore
from riverbend.owner.state import commands
from riverbend.owner.state.machine import OwnerState
from riverbend.protocol import exclusion_calls as calls
from riverbend.system.errors import ConflictError
from riverbend.transport.identity import Identity

_RECEIPT_TIMEOUT_SECONDS = 3.0


@dataclass
class ExclusionApi:
    """The ledger and the hub learn only when an operator has given a list."""

    _state: OwnerState
    _replica: Replica
    _snapshots: SnapshotStore
    _api: OwnerApi

    def register_calls(self, service: Service) -> None:
        """Let service answer the calls."""
        service.register(calls.GetExclusionIndex, ["operator"], self._get_index)
        service.register(calls.ReadExclusionPart, ["operator"], self._read_part)
        service.register(calls.AddExclusionPart, ["operator"], self._change_list)
        service.register(calls.ConfirmExclusions, ["operator"], self._change_list)

    def list_warnings(self) -> list[str]:
        """Return what an operator must do about each list. No outsider may see this."""
        warnings, exclusions = [], self._state.exclusions
        for dataset in exclusions.list_datasets():
            index, entry = (
                exclusions.find_index(dataset),
                self._state.governance.datasets.get(dataset),
            )
            assert index
            if index.may_be_incomplete:
                warnings.append(calls.describe_incomplete_list(dataset))
            elif entry and self._snapshots.has_snapshot(entry.snapshot_id):
                version = self._snapshots.get_manifest(entry.snapshot_id).exclusion_version
                if version != calls.compute_list_version(index.part_ids):
                    warnings.append(
                        f"the published rows of {dataset} predate its list of excluded patients; "
                        "import it again to remove them"
                    )
        return warnings

    async def _get_index(
        self, caller: Identity, call: calls.GetExclusionIndex
    ) -> calls.ExclusionIndex | None:
        check_own_dataset(caller, call.dataset)
        await self._replica.read_barrier()
        return self._state.exclusions.find_index(call.dataset)

    async def _read_part(self, caller: Identity, call: calls.ReadExclusionPart) -> bytes:
        check_own_dataset(caller, call.dataset)
        await self._replica.read_barrier()
        if (tokens := self._state.exclusions.find_part(call.dataset, call.part_id)) is None:
            raise ConflictError("the hospital was restored during this command; repeat it")
        return tokens

    async def _change_list(
        self, caller: Identity, call: calls.AddExclusionPart | calls.ConfirmExclusions
    ) -> None:
        check_own_dataset(caller, call.dataset)
        check_dataset_name(call.dataset)
        await self._api.wait_for_confirmed_ledger()
        position = await record_command(self._replica, commands.ChangeExclusions, call)
        if isinstance(call, calls.ConfirmExclusions):
            failure = (
                "the patients are excluded, but the hub has no receipt of the change yet, so a "
                "restore could lose it unnoticed; repeat it when the hub is reachable"
            )
            await self._api.wait_for_receipt(position, failure, _RECEIPT_TIMEOUT_SECONDS)
