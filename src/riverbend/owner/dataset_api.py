"""The calls that upload, publish, copy and compute on a hospital's snapshots."""

import asyncio
import contextlib
import hmac
import time
from dataclasses import dataclass

import msgspec

from riverbend.consensus.file_quorum import UNAPPLIED_INDEX, FileQuorum
from riverbend.consensus.replica import Replica
from riverbend.engine.version import ENGINE_VERSION
from riverbend.model.epsilon import validate_epsilon
from riverbend.model.request_file import check_dataset_name
from riverbend.model.schema import validate_schema
from riverbend.node.base import get_unix_milliseconds, record_command
from riverbend.node.service import Service
from riverbend.owner.api import OwnerApi, check_own_dataset
from riverbend.owner.compute import tasks
from riverbend.owner.compute.supervisor import WorkerSupervisor
from riverbend.owner.peers import Peers
from riverbend.owner.snapshots import SnapshotStore
from riverbend.owner.state import commands
from riverbend.owner.state.machine import OwnerState
from riverbend.owner.state.publications import Publication, pack_row_counts
from riverbend.protocol import owner_calls
from riverbend.protocol.encoding import encode
from riverbend.protocol.publication_ids import create_publication_id
from riverbend.protocol.schema import load_default_schema
from riverbend.storage.format import MANIFEST_NAME, count_source_rows
from riverbend.system.configuration import Member
from riverbend.system.errors import ConflictError, UnavailableError
from riverbend.system.retries import retry_while_unavailable
from riverbend.transport.identity import Identity

_JOINER_TIMEOUT_SECONDS = 5.0
# The end of an upload waits this long for an election, and for a sync with the hub.
_MANIFEST_TIMEOUT_SECONDS = 25.0
# After this long, the other replicas' statuses are read again.
_VERIFICATION_TIMEOUT_SECONDS = 5.0


@dataclass
class DatasetApi:
    """Only this hospital's operators and replicas reach these handlers."""

    _name: str
    _state: OwnerState
    _replica: Replica
    _snapshots: SnapshotStore
    _peers: Peers
    _workers: WorkerSupervisor
    _api: OwnerApi

    def register_calls(self, service: Service) -> None:
        """Let service answer the calls."""
        register = service.register
        register(owner_calls.GetDatasetSchema, ["operator", "data_owner"], self._get_schema)
        register(owner_calls.GetThresholdSecret, ["operator"], self._get_threshold_secret)
        register(owner_calls.WriteSnapshotChunk, ["operator"], self._write_chunk)
        register(owner_calls.InstallSnapshot, ["operator", "owner"], self._install_snapshot)
        register(owner_calls.PublishDataset, ["operator"], self._publish_dataset)
        register(tasks.RunTask, ["owner"], self._run_task)
        register(tasks.SelectArrays, ["owner"], self._select_arrays)
        register(tasks.OfferLayouts, ["owner"], self._offer_layouts)
        register(tasks.GetPeerStatus, ["owner"], self._get_peer_status)
        register(tasks.ReadSnapshotChunk, ["owner"], self._read_chunk)

    async def check_removal(self, name: str) -> None:
        """Raise UnavailableError while a majority of the other members lack a dataset's rows."""
        ids_by_name = await self._list_copies()
        await self._add_unverified_copies(ids_by_name, [name])
        removed_ids = ids_by_name.pop(name, frozenset())
        self._check_copies(ids_by_name, removed_ids, f"{name} cannot be removed yet: without it,")

    async def prepare_addition(self, member: Member) -> None:
        """Raise UnavailableError until a majority of the members with member have the rows."""
        ids_by_name = await self._list_copies()
        if member.name in ids_by_name:
            return
        await self._replica.check_reachable(member)
        await self._add_unverified_copies(ids_by_name, list(ids_by_name))
        holders = [(m.address, ids_by_name.get(m.name) or ()) for m in self._replica.members]
        addresses_by_id = {
            entry.snapshot_id: [address for address, ids in holders if entry.snapshot_id in ids]
            for entry in self._state.governance.datasets.values()
        }
        with contextlib.closing(self._peers.create_endpoint(member.address)) as endpoint:
            call = tasks.FetchSnapshots(addresses_by_id)
            ids_by_name[member.name] = await endpoint.call(call, _JOINER_TIMEOUT_SECONDS)
        self._check_obtainable_copies(ids_by_name, f"{member.name} cannot be added yet: with it,")

    async def check_addition(self, name: str) -> None:
        """Raise UnavailableError while a majority of the members lack rows that they can fetch."""
        ids_by_name = await self._list_copies()
        await self._add_unverified_copies(ids_by_name, list(ids_by_name))
        self._check_obtainable_copies(ids_by_name, f"{name} is added, but")

    async def _add_unverified_copies(
        self, ids_by_name: dict[str, frozenset[str] | None], names: list[str]
    ) -> None:
        """Add the current snapshots that none of names lists, but that one is still verifying."""
        for entry in list(self._state.governance.datasets.values()):
            ids_by_peer = {key: ids for key in names if (ids := ids_by_name.get(key)) is not None}
            if not any(entry.snapshot_id in ids for ids in ids_by_peer.values()):
                for name, ids in ids_by_peer.items():
                    if await self._verify_copy(name, entry.snapshot_id):
                        ids_by_name[name] = ids | {entry.snapshot_id}

    async def _verify_copy(self, name: str, snapshot_id: str) -> bool:
        """Return whether member name has the snapshot, once it has verified its files."""
        try:
            async with asyncio.timeout(_VERIFICATION_TIMEOUT_SECONDS):
                if name == self._name:
                    return await asyncio.shield(self._snapshots.install_snapshot(snapshot_id))
                for peer in self._peers.list_peers():
                    if peer.endpoint.peer_name == name:
                        call = owner_calls.InstallSnapshot(snapshot_id)
                        return await peer.endpoint.call(call, 2 * _VERIFICATION_TIMEOUT_SECONDS)
        except TimeoutError:
            raise UnavailableError(f"{name} is still verifying its snapshots") from None
        raise UnavailableError(f"{name} does not answer")

    def _check_obtainable_copies(
        self, ids_by_name: dict[str, frozenset[str] | None], message_prefix: str
    ) -> None:
        held_ids = frozenset(key for ids in ids_by_name.values() for key in ids or ())
        # A member that does not answer may hold any snapshot.
        checked_ids = None if None in ids_by_name.values() else held_ids
        self._check_copies(ids_by_name, checked_ids, message_prefix)

    async def _list_copies(
        self, pinned_snapshot_id: str | None = None
    ) -> dict[str, frozenset[str] | None]:
        """Return each member's verified snapshots, or None if it does not answer."""
        await self._replica.read_barrier()
        if pinned_snapshot_id:
            self._snapshots.pin_snapshot(pinned_snapshot_id)
        await self._peers.refresh_statuses(pinned_snapshot_id)
        ids_by_peer = {
            peer.endpoint.peer_name: peer.status.snapshot_ids
            for peer in self._peers.list_peers()
            if peer.status
        }
        ids_by_name = {m.name: ids_by_peer.get(m.name) for m in self._replica.members}
        return ids_by_name | {self._name: self._snapshots.list_snapshot_ids()}

    def _check_copies(
        self,
        ids_by_name: dict[str, frozenset[str] | None],
        checked_ids: frozenset[str] | None,
        message_prefix: str,
    ) -> None:
        """Require a majority for the current snapshots in checked_ids, or for all if it is None."""
        governance = self._state.governance
        for dataset, entry in governance.datasets.items():
            if checked_ids is None or entry.snapshot_id in checked_ids:
                copy_count = sum(entry.snapshot_id in (ids or ()) for ids in ids_by_name.values())
                if copy_count <= len(ids_by_name) // 2:
                    raise UnavailableError(
                        f"{message_prefix} only {copy_count} of the {len(ids_by_name)} replicas "
                        f"have the rows of {dataset}; repeat the command when `group status` shows "
                        "that most have fetched them, or import the dataset again"
                    )

    async def _get_schema(
        self, _caller: Identity, call: owner_calls.GetDatasetSchema
    ) -> owner_calls.DatasetSchema | None:
        await self._replica.read_barrier()
        may_be_stale = not self._state.ledger.is_confirmed
        if entry := self._state.governance.publications.get(call.dataset):
            return owner_calls.DatasetSchema(entry.schema, may_be_stale)
        # A recovery may still add the dataset.
        return owner_calls.DatasetSchema(load_default_schema(), True) if may_be_stale else None

    async def _get_threshold_secret(
        self, caller: Identity, call: owner_calls.GetThresholdSecret
    ) -> bytes:
        check_own_dataset(caller, call.dataset)
        await self._replica.read_barrier()
        if not self._state.noise_secret:
            raise UnavailableError(f"{self._name} has not yet started a session with the hub")
        # A debit's recomputation needs noise_secret too, so a restore keeps both or neither.
        message = encode(("riverbend/4/thresholds", call.dataset))
        return hmac.digest(self._state.noise_secret, message, "sha256")

    async def _write_chunk(self, _caller: Identity, call: owner_calls.WriteSnapshotChunk) -> None:
        if call.file_name == MANIFEST_NAME:
            try:
                async with asyncio.timeout(_MANIFEST_TIMEOUT_SECONDS):
                    await retry_while_unavailable(self._abandon_lost_publications)
            except TimeoutError:
                raise UnavailableError(
                    f"{self._name} cannot finish an upload: it needs a majority of the replicas, "
                    "their verification of the stored datasets and, after a restore or a reboot, "
                    "the hub"
                ) from None
        await self._snapshots.write_chunk(call)

    async def _abandon_lost_publications(self) -> None:
        """Precede the end of every upload, whatever its rows, so that it serves no earlier import.

        A snapshot's id is a hash of its rows, so only equal rows would bring a lost one back.
        """
        # A recovery may still bring a publication.
        await self._api.wait_for_confirmed_ledger()
        for entry in list(self._state.governance.datasets.values()):
            await self._abandon_if_lost(entry)

    async def _abandon_if_lost(self, entry: Publication) -> None:
        while not (position := self._state.governance.abandoned_ids.get(entry.publication_id)):
            if await self._has_any_copy(entry):
                return
            await record_command(self._replica, commands.AbandonPublication, entry.publication_id)
        # A restore must not bring the publication back to the uploaded rows.
        failure = f"the hub has no receipt of the loss of {entry.dataset}"
        await self._api.wait_for_receipt(position, failure, _MANIFEST_TIMEOUT_SECONDS)

    async def _has_any_copy(self, entry: Publication) -> bool:
        """Raise UnavailableError while no majority answers, or a replica is verifying its files."""
        if await self._snapshots.install_snapshot(entry.snapshot_id):
            return True
        ids_by_name = await self._list_copies()
        if any(entry.snapshot_id in (ids or ()) for ids in ids_by_name.values()):
            return True
        names = [name for name, ids in ids_by_name.items() if ids is not None]
        if 2 * len(names) <= len(ids_by_name):
            raise UnavailableError(f"no majority has said whether it has {entry.dataset}")
        for name in names:
            if await self._verify_copy(name, entry.snapshot_id):
                return True
        return False

    async def _install_snapshot(self, _caller: Identity, call: owner_calls.InstallSnapshot) -> bool:
        self._snapshots.touch_snapshot(call.snapshot_id)
        return await self._snapshots.install_snapshot(call.snapshot_id)

    async def _publish_dataset(
        self, caller: Identity, call: owner_calls.PublishDataset
    ) -> int | None:
        check_own_dataset(caller, call.dataset)
        check_dataset_name(call.dataset)
        validate_epsilon(call.budget, "budget", allow_zero=True)
        if not await self._snapshots.install_snapshot(call.snapshot_id):
            raise UnavailableError(f"{self._name} lacks snapshot {call.snapshot_id}")
        quorum = await self._check_import_copies(call.snapshot_id)
        manifest = self._snapshots.get_manifest(call.snapshot_id)
        validate_schema(manifest.schema)
        publication = Publication(
            caller.name,
            call.dataset,
            create_publication_id(call.data_date),
            manifest.schema,
            call.snapshot_id,
            row_counts=pack_row_counts(count_source_rows(manifest).values()),
        )
        fields = (get_unix_milliseconds(), caller, call.nonce, publication, call.budget)
        command = commands.PublishDataset(*fields, manifest.exclusion_version)
        reply = await self._api.commit_change(command)
        if self._replica.get_file_quorum() != quorum:
            # The members' change may have counted copies before this commit. The replicas now fetch
            # the snapshot, so a repetition of the call succeeds.
            await self._check_import_copies(call.snapshot_id)
        return reply

    async def _check_import_copies(self, snapshot_id: str) -> FileQuorum:
        """Return the current quorum, or raise UnavailableError if too few of it have the rows."""
        ids_by_name = await self._list_copies(pinned_snapshot_id=snapshot_id)
        quorum = self._replica.get_file_quorum()
        if quorum.membership_index == UNAPPLIED_INDEX:
            raise UnavailableError("a change of the hospital's replicas awaits its commit")
        copy_count = sum(snapshot_id in (ids_by_name.get(name) or ()) for name in quorum.names)
        if copy_count <= len(quorum.names) // 2:
            raise UnavailableError(
                f"no majority of replicas has snapshot {snapshot_id}: only {copy_count} of the "
                f"{len(quorum.names)} replicas"
            )
        return quorum

    async def _run_task(self, _caller: Identity, call: tasks.RunTask) -> msgspec.Raw:
        task = call.task
        snapshot_id = None if isinstance(task, tasks.VerifyIntegration) else task.snapshot_id
        if snapshot_id and not self._snapshots.has_snapshot(snapshot_id):
            raise UnavailableError(f"{self._name} lacks snapshot {snapshot_id}")
        try:
            reply = self._workers.call_worker(call.worker_index, task)
        except ConflictError:
            # This replica may not yet have applied the integration.
            await self._replica.read_barrier()
            reply = self._workers.call_worker(call.worker_index, task)
        return msgspec.Raw(await reply)

    async def _select_arrays(self, _caller: Identity, call: tasks.SelectArrays) -> bool:
        return self._workers.arrays.select_arrays(call, self._workers.worker_count)

    async def _offer_layouts(
        self, _caller: Identity, call: tasks.OfferLayouts
    ) -> tasks.LayoutStatus:
        return self._workers.arrays.filtered_loader.select_layouts(call)

    async def _get_peer_status(
        self, _caller: Identity, call: tasks.GetPeerStatus
    ) -> tasks.PeerStatus:
        if call.pinned_snapshot_id:
            self._snapshots.pin_snapshot(call.pinned_snapshot_id)
        is_ready = self._replica.is_active and self._workers.is_ready()
        worker_count = self._workers.worker_count if is_ready else 0
        return tasks.PeerStatus(
            worker_count,
            self._snapshots.list_snapshot_ids(),
            time.time(),
            self._workers.memory_shares,
            self._workers.arrays.get_capacity(),
            ENGINE_VERSION,
            self._workers.arrays.is_cold,
        )

    async def _read_chunk(self, _caller: Identity, call: tasks.ReadSnapshotChunk) -> bytes:
        return await self._snapshots.read_chunk(call)
