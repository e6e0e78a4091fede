"""Reports a replica's snapshots to its operators, and deletes those that no dataset uses."""

import asyncio
import contextlib
import datetime
import time
from collections.abc import Callable
from dataclasses import dataclass, field

from riverbend.consensus.election import get_majority
from riverbend.consensus.replica import Replica
from riverbend.node.service import Service
from riverbend.owner.peers import Peers
from riverbend.owner.snapshots import SnapshotStore, fetch_manifest
from riverbend.owner.state.machine import OwnerState
from riverbend.protocol import snapshot_calls
from riverbend.protocol.publication_ids import parse_data_date
from riverbend.protocol.snapshot_calls import Publication, SnapshotCopy
from riverbend.storage.format import count_source_rows
from riverbend.system.errors import UnavailableError
from riverbend.transport.identity import Identity

# A replaced snapshot is kept this long for the runs that began on it. An upload restarts the time.
RETENTION_SECONDS = 600.0
# An uploaded snapshot can be published for this long. It is deleted RETENTION_SECONDS later.
PUBLICATION_TIMEOUT_SECONDS = 3600.0
_DELETION_INTERVAL_SECONDS = 10.0


@dataclass
class SnapshotApi:
    """Exact row counts and snapshot ids are private, so only operators reach these handlers."""

    _name: str
    _state: OwnerState
    _replica: Replica
    _snapshots: SnapshotStore
    _peers: Peers
    # By snapshot id, the monotonic time at which this process first saw it replaced.
    _replacement_times: dict[str, float] = field(default_factory=dict)

    def __post_init__(self) -> None:
        self._snapshots.on_full_disk = self._evict_uploads

    def register_calls(self, service: Service) -> None:
        """Let service answer the calls."""
        service.register(snapshot_calls.GetPublication, ["operator"], self._get_publication)
        service.register(snapshot_calls.GetRowCounts, ["operator"], self._get_row_counts)
        service.register(snapshot_calls.ListSnapshots, ["operator"], self._list_snapshots)
        service.register(snapshot_calls.DiscardSnapshot, ["operator"], self._discard_snapshot)

    async def delete_replaced_snapshots(self, on_deletion: Callable[[], None]) -> None:
        """Until cancelled, delete each snapshot whose retention has ended."""
        while True:
            self._protect_published_snapshots()
            for snapshot_id in self._snapshots.list_staged_ids():
                if self._snapshots.get_age_seconds(snapshot_id) > RETENTION_SECONDS:
                    await self._snapshots.remove_staged_files(snapshot_id)
            delays = self._compute_deletion_delays()
            for snapshot_id in delays.keys() - self._replacement_times.keys():
                # A publication that has counted this copy then commits long before the deletion.
                if delays[snapshot_id] <= RETENTION_SECONDS:
                    self._snapshots.withdraw_snapshot(snapshot_id)
            if min(delays.values(), default=1) <= 0:
                with contextlib.suppress(UnavailableError):
                    await self._delete_expired_snapshots(on_deletion)
            pending_delays = (delay for delay in delays.values() if delay > 0)
            await asyncio.sleep(min([_DELETION_INTERVAL_SECONDS, *pending_delays]))

    def _list_published_ids(self) -> set[str]:
        governance = self._state.governance
        current_ids = {entry.snapshot_id for entry in governance.datasets.values()}
        return current_ids | governance.list_replaced_snapshots()

    def _protect_published_snapshots(self) -> None:
        """A publication does not pin the copies that are installed after its count."""
        for snapshot_id in self._snapshots.list_stored_ids() & self._list_published_ids():
            self._snapshots.forbid_eviction(snapshot_id)

    async def _evict_uploads(self) -> None:
        """Delete the complete uploads of interrupted imports, also while rows are lost."""
        if not any(map(self._snapshots.is_evictable, self._snapshots.list_stored_ids())):
            return
        with contextlib.suppress(UnavailableError):
            # This replica may have missed a publication.
            await self._replica.read_barrier()
            if self._state.ledger.is_confirmed:
                for snapshot_id in self._snapshots.list_stored_ids() - self._list_published_ids():
                    await self._snapshots.evict_snapshot(snapshot_id)

    async def _delete_expired_snapshots(self, on_deletion: Callable[[], None]) -> None:
        # This replica may have missed a publication.
        await self._replica.read_barrier()
        for snapshot_id in self._compute_deletion_delays():
            if self._compute_deletion_delays().get(snapshot_id, 1) <= 0:
                await self._snapshots.remove_snapshot(snapshot_id)
                on_deletion()

    def _compute_deletion_delays(self) -> dict[str, float]:
        """Return the seconds until each deletion. A replica that is catching up deletes nothing."""
        governance, now = self._state.governance, time.monotonic()
        stored_ids, get_age = self._snapshots.list_stored_ids(), self._snapshots.get_age_seconds
        replaced_ids = governance.list_replaced_snapshots() & stored_ids
        times = {key: self._replacement_times.get(key, now) for key in replaced_ids}
        self._replacement_times = times
        current_ids = {entry.snapshot_id for entry in governance.datasets.values()}
        is_current = self._replica.is_active and self._state.ledger.is_confirmed
        unsafe_ids = {
            entry.publication_id
            for entry in governance.datasets.values()
            if not self._is_stored_safely(entry.snapshot_id)
        }
        # The rows of an abandoned publication never return, so no deletion waits for them.
        if not is_current or not unsafe_ids.issubset(governance.abandoned_ids):
            return {}
        delays = {key: RETENTION_SECONDS - min(now - times[key], get_age(key)) for key in times}
        # Otherwise one of them may hold the rows of a publication that a restore has lost.
        if not (unsafe_ids or any(map(governance.needs_import, governance.list_dataset_names()))):
            for key in stored_ids - current_ids - replaced_ids:
                delays[key] = PUBLICATION_TIMEOUT_SECONDS + RETENTION_SECONDS - get_age(key)
        return delays

    def _is_stored_safely(self, snapshot_id: str) -> bool:
        """Tell whether this replica or a majority has a snapshot. A fetch may need more space."""
        if self._snapshots.has_snapshot(snapshot_id):
            return True
        statuses = [peer.status for peer in self._peers.list_peers()]
        copy_count = sum(snapshot_id in status.snapshot_ids for status in statuses if status)
        return copy_count >= get_majority(len(statuses) + 1)

    async def _list_snapshots(
        self, _caller: Identity, _call: snapshot_calls.ListSnapshots
    ) -> list[SnapshotCopy]:
        await self._replica.read_barrier()
        governance, now = self._state.governance, datetime.datetime.now(datetime.UTC)
        replaced_ids = governance.list_replaced_snapshots()
        deletion_times = {
            key: now + datetime.timedelta(seconds=delay)
            for key, delay in self._compute_deletion_delays().items()
        }
        copies = []
        for key in sorted(self._snapshots.list_stored_ids()):
            entries, deletes_at = governance.datasets.values(), deletion_times.get(key)
            if datasets := tuple(entry.dataset for entry in entries if entry.snapshot_id == key):
                copies.append(SnapshotCopy(self._name, key, "current", datasets))
            elif key in replaced_ids:
                copies.append(SnapshotCopy(self._name, key, "replaced", (), deletes_at))
            else:
                copies.append(SnapshotCopy(self._name, key, "unpublished", (), deletes_at))
        staged_ids = sorted(
            {*self._snapshots.list_staged_ids()} - self._snapshots.list_snapshot_ids()
        )
        return copies + [SnapshotCopy(self._name, key, "incomplete") for key in staged_ids]

    async def _discard_snapshot(
        self, _caller: Identity, call: snapshot_calls.DiscardSnapshot
    ) -> None:
        await self._snapshots.remove_staged_files(call.snapshot_id)
        await self._replica.read_barrier()
        if call.snapshot_id not in self._list_published_ids():
            await self._snapshots.remove_snapshot(call.snapshot_id)

    async def _get_publication(
        self, _caller: Identity, call: snapshot_calls.GetPublication
    ) -> Publication | None:
        await self._replica.read_barrier()
        entry = self._state.governance.datasets.get(call.dataset)
        recorded = self._state.governance.publications.get(call.dataset)
        data_date = parse_data_date(recorded.publication_id) if recorded else None
        if self._state.governance.needs_import(call.dataset):
            return Publication(None, False, data_date)
        if entry is None:
            return None
        needs_confirmation = entry.may_be_misread or entry.may_be_misordered
        return Publication(entry.snapshot_id, needs_confirmation, data_date)

    async def _get_row_counts(
        self, _caller: Identity, call: snapshot_calls.GetRowCounts
    ) -> dict[str, int] | None:
        for entry in self._state.governance.datasets.values():
            if entry.snapshot_id == call.snapshot_id and entry.row_counts:
                return entry.unpack_row_counts()
        if await self._snapshots.install_snapshot(call.snapshot_id):
            return count_source_rows(self._snapshots.get_manifest(call.snapshot_id))
        await self._peers.refresh_statuses()
        for peer in self._peers.list_peers():
            if peer.status and call.snapshot_id in peer.status.snapshot_ids:
                _, manifest = await fetch_manifest(call.snapshot_id, peer.endpoint)
                if manifest:
                    return count_source_rows(manifest)
        return None
