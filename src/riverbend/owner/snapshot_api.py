"""Reports a replica's snapshots to its operators, and deletes the replaced ones."""

import asyncio
import datetime
import time
from collections.abc import Callable
from dataclasses import dataclass, field

from riverbend.consensus.replica import Replica
from riverbend.node.service import Service
from riverbend.owner.peers import Peers
from riverbend.owner.snapshots import SnapshotStore, fetch_manifest
from riverbend.owner.state.machine import OwnerState
from riverbend.protocol import snapshot_calls
from riverbend.protocol.snapshot_calls import Publication, SnapshotCopy
from riverbend.storage.format import count_table_rows
from riverbend.transport.identity import Identity

# A replaced snapshot is kept this long for the runs that began on it. An upload restarts the time.
RETENTION_SECONDS = 600.0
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

    def register_calls(self, service: Service) -> None:
        """Let service answer the calls."""
        service.register(snapshot_calls.GetPublication, ["operator"], self._get_publication)
        service.register(snapshot_calls.GetRowCounts, ["operator"], self._get_row_counts)
        service.register(snapshot_calls.ListSnapshots, ["operator"], self._list_snapshots)

    async def delete_replaced_snapshots(self, on_deletion: Callable[[], None]) -> None:
        """Until cancelled, delete each snapshot whose retention has ended."""
        while True:
            delays = self._compute_deletion_delays()
            if snapshot_id := next((key for key, delay in delays.items() if delay <= 0), None):
                await self._snapshots.remove_snapshot(snapshot_id)
                # A directory that could not be deleted is retried after another retention time.
                self._replacement_times.pop(snapshot_id, None)
                on_deletion()
            else:
                await asyncio.sleep(min([_DELETION_INTERVAL_SECONDS, *delays.values()]))

    def _compute_deletion_delays(self) -> dict[str, float]:
        """Return the seconds until each deletion. A replica that is catching up deletes nothing."""
        governance, now = self._state.governance, time.monotonic()
        replaced_ids = governance.list_replaced_snapshots() & self._snapshots.list_stored_ids()
        times = {key: self._replacement_times.get(key, now) for key in replaced_ids}
        self._replacement_times = times
        current_ids = {entry.snapshot_id for entry in governance.datasets.values()}
        is_current = self._replica.is_active and self._state.ledger.is_confirmed
        if not is_current or not current_ids <= self._snapshots.list_snapshot_ids():
            return {}
        return {
            key: RETENTION_SECONDS - min(now - replaced_at, self._snapshots.get_age_seconds(key))
            for key, replaced_at in times.items()
        }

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
            entries = governance.datasets.values()
            if datasets := tuple(entry.dataset for entry in entries if entry.snapshot_id == key):
                copies.append(SnapshotCopy(self._name, key, "current", datasets))
            elif key in replaced_ids:
                copies.append(
                    SnapshotCopy(self._name, key, "replaced", (), deletion_times.get(key))
                )
            else:
                copies.append(SnapshotCopy(self._name, key, "unpublished"))
        staged_ids = self._snapshots.list_staged_ids()
        return copies + [SnapshotCopy(self._name, key, "incomplete") for key in staged_ids]

    async def _get_publication(
        self, _caller: Identity, call: snapshot_calls.GetPublication
    ) -> Publication | None:
        await self._replica.read_barrier()
        entry = self._state.governance.datasets.get(call.dataset)
        if entry is None or self._state.governance.needs_import(call.dataset):
            return None
        return Publication(entry.snapshot_id, entry.may_be_misread or entry.may_be_misordered)

    async def _get_row_counts(
        self, _caller: Identity, call: snapshot_calls.GetRowCounts
    ) -> dict[str, int] | None:
        if await self._snapshots.install_snapshot(call.snapshot_id):
            return count_table_rows(self._snapshots.get_manifest(call.snapshot_id))
        await self._peers.refresh_statuses()
        for peer in self._peers.list_peers():
            if peer.status and call.snapshot_id in peer.status.snapshot_ids:
                _, manifest = await fetch_manifest(call.snapshot_id, peer.endpoint)
                if manifest:
                    return count_table_rows(manifest)
        return None
