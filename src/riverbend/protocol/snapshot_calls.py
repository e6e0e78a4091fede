"""The calls with which an operator inspects and merges her hospital's snapshots."""

import datetime
from typing import Literal

import msgspec

from riverbend.model.exclusion_lists import join_fingerprints, split_exclusion_list
from riverbend.protocol.calls import Call
from riverbend.protocol.encoding import Name
from riverbend.protocol.owner_calls import ExclusionAddition, SnapshotId
from riverbend.system.errors import InvalidRequestError


class Publication(msgspec.Struct, frozen=True):
    """A dataset's current snapshot."""

    snapshot_id: str
    # Whether a release before 0.4 imported it, and no operator has published it since.
    needs_confirmation: bool
    data_date: datetime.date | None = None


class GetPublication(Call[Publication | None], frozen=True):
    """Read a dataset's publication, or None if there is none or a recovery has lost it."""

    dataset: Name


class GetRowCounts(Call[dict[str, int] | None], frozen=True):
    """Read a snapshot's row count by table, or None if no reachable replica has it."""

    snapshot_id: SnapshotId


class SnapshotCopy(msgspec.Struct, frozen=True):
    """One snapshot on one replica's disk. For an unreachable replica, snapshot_id is None."""

    replica: str
    snapshot_id: str | None
    state: Literal["current", "unconfirmed", "replaced", "unpublished", "incomplete", "unreachable"]
    # The datasets that it currently serves.
    datasets: tuple[str, ...] = ()
    # None if no deletion is scheduled.
    deletes_at: datetime.datetime | None = None


class ListSnapshots(Call[list[SnapshotCopy]], frozen=True):
    """List the snapshots on the receiving replica's disk."""


COMPLETE_LIST_REMEDY = (
    "list every patient who was ever excluded in a file, and run `riverbend dataset "
    "exclude-patients FILE --complete-list`, or import all rows with --exclude-patients FILE "
    "--complete-list (in Python, is_complete=True)"
)


def describe_incomplete_list(dataset: str) -> str:
    """Return the refusal and the health problem of a dataset whose list may be incomplete."""
    return (
        f"a recovery may have lost excluded patients of {dataset}, so its runs and loads are "
        f"refused; {COMPLETE_LIST_REMEDY}"
    )


class ExclusionList(msgspec.Struct, frozen=True):
    """A dataset's excluded patients. It is as private as their identifiers."""

    fingerprints: bytes = b""
    may_be_incomplete: bool = False
    # Those of fingerprints that the hospital does not have yet.
    addition: ExclusionAddition | None = None

    def add_patients(
        self, fingerprints: bytes, capacity: int, is_complete: bool
    ) -> "ExclusionList":
        """Return this list with fingerprints, of which at most capacity may be new."""
        known, given = map(split_exclusion_list, (self.fingerprints, fingerprints))
        addition = ExclusionAddition(join_fingerprints(given - known), capacity, is_complete)
        addition.check_capacity()
        return ExclusionList(join_fingerprints(known | given), self.may_be_incomplete, addition)

    def check_complete(self, dataset: str) -> None:
        """Raise InvalidRequestError if an operator has to give the list again."""
        if self.may_be_incomplete:
            raise InvalidRequestError(describe_incomplete_list(dataset))


class GetExclusionList(Call[ExclusionList], frozen=True):
    """Read a dataset's exclusion list, once the ledger has every acknowledged record."""

    dataset: Name


class MergedSnapshot(msgspec.Struct, frozen=True):
    """The result of an upsert or an exclusion, and what the exclusion list removed from it."""

    snapshot_id: str
    table_row_counts: dict[str, int]
    excluded_row_count: int
    excluded_patient_count: int


class MergeSnapshot(Call[MergedSnapshot], frozen=True):
    """Write a snapshot from snapshot_id on the receiving replica, without excluded patients."""

    dataset: Name
    snapshot_id: SnapshotId
    addition: ExclusionAddition | None = None
    # An increment, whose files were written under the random staging_id. The call deletes them.
    increment_id: SnapshotId | None = None
    staging_id: SnapshotId | None = None
    # The key columns by table, in place of the default ones.
    keys: dict[Name, tuple[Name, ...]] = {}


class CopySnapshot(Call[bool], frozen=True):
    """Fetch the result of a merge. The reply tells whether the receiving replica has it."""

    snapshot_id: SnapshotId
