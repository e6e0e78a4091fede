"""The calls with which an operator inspects her hospital's snapshots."""

import datetime
from typing import Literal

import msgspec

from riverbend.protocol.calls import Call
from riverbend.protocol.encoding import Name
from riverbend.protocol.owner_calls import SnapshotId


class Publication(msgspec.Struct, frozen=True):
    """A dataset's current snapshot."""

    # None if a recovery has lost the publication.
    snapshot_id: str | None
    # Whether a release before 0.4 imported it, and no operator has published it since.
    needs_confirmation: bool
    data_date: datetime.date | None = None


class GetPublication(Call[Publication | None], frozen=True):
    """Read a dataset's publication, or None if the hospital has no such dataset."""

    dataset: Name


class GetRowCounts(Call[dict[str, int] | None], frozen=True):
    """Read a snapshot's row counts before exclusions from its publication or a copy, or None."""

    snapshot_id: SnapshotId


class DiscardSnapshot(Call[None], frozen=True):
    """Delete the receiving replica's copy of an upload that was never submitted for publication."""

    snapshot_id: SnapshotId


class SnapshotCopy(msgspec.Struct, frozen=True):
    """One snapshot on one replica's disk. For an unreachable replica, snapshot_id is None."""

    replica: str
    snapshot_id: str | None
    state: Literal["current", "replaced", "unpublished", "incomplete", "unreachable"]
    # The datasets that it currently serves.
    datasets: tuple[str, ...] = ()
    # None if no deletion is scheduled.
    deletes_at: datetime.datetime | None = None


class ListSnapshots(Call[list[SnapshotCopy]], frozen=True):
    """List the snapshots on the receiving replica's disk."""
