"""The calls that one group of the hub makes to another, each inside a ForwardedGroupCall."""

from typing import Any

import msgspec

from riverbend.hub.messages import RunKey
from riverbend.hub.state.groups.records import GovernanceRecords, Lease, LeaseKey, LeaseUsage
from riverbend.protocol.calls import Call
from riverbend.protocol.encoding import Count, Name, Signed
from riverbend.protocol.hub_calls import ListRuns, RunRow
from riverbend.protocol.routing import GroupCall, Slot
from riverbend.protocol.routing_calls import RunGroupStatus
from riverbend.transport.identity import Identity

MAX_RUN_ID_COUNT = 10_000


class ForwardedGroupCall(GroupCall, frozen=True, tag="GroupCall"):
    """A hub node's own GroupCall, or that of a caller whose signatures it has checked."""

    caller: Identity | None

    def decode_reply(self, body: bytes) -> bytes:
        return body


class ReceivedGroupCall(Call[Any], frozen=True, tag="GroupCall"):
    """Either kind of GroupCall, with its call left encoded."""

    group: Name
    body: msgspec.Raw
    caller: Identity | None = None


class SyncWithGovernance(Call[GovernanceRecords], frozen=True):
    """Give the governance group what it may lack, and read its records linearizably."""

    group: Name
    routing: list[Signed]
    usages: list[LeaseUsage]
    # The generation that has every usage once it has these, or 0.
    complete_generation: Count
    # The group's own runs that the handover of their slot has missed.
    misrouted_run_ids: list[Name] = []
    # The members that have yet to return the runs which usages may lack.
    absent_owners: list[Name] = []


class RequestLease(Call[Lease], frozen=True):
    """Lease at least needed_count further runs, or as many as max_runs leaves."""

    group: Name
    usage: LeaseUsage
    needed_count: Count
    has_request: bool


class RecallLease(Call[LeaseUsage], frozen=True):
    """End a run group's leases of key up to number."""

    key: LeaseKey
    generation: Count
    number: Count


class ListBasicDatasets(Call[list[str]], frozen=True):
    """Return those of datasets whose accountant is not zcdp. Only an empty reply may be stale."""

    datasets: tuple[str, ...]


class RefreshGroup(Call[None], frozen=True):
    """Make a run group commit the reply to a new SyncWithGovernance."""


class DescribeGroup(Call[RunGroupStatus], frozen=True):
    """Read a group's state linearizably. slots are those that are assigned to it."""

    slots: list[Slot]


class Handover(msgspec.Struct, frozen=True, array_like=True):
    """run_ids may lack the lost runs that only the removed hospitals in awaited_owners hold."""

    run_ids: list[Name]
    awaited_owners: list[Name]
    # As in Generations.
    may_lack_refusals: bool


class HandOverSlots(Call[Handover], frozen=True):
    """Merge routing, and then list MAX_RUN_ID_COUNT ids above after_id of the runs in slots."""

    routing: list[Signed]
    slots: list[Slot]
    after_id: str


# The replica answers these.
REPLICA_CALL_TYPES = (
    SyncWithGovernance,
    RequestLease,
    RecallLease,
    ListBasicDatasets,
    RefreshGroup,
    DescribeGroup,
    HandOverSlots,
)


class CallReplica(Call[Any], frozen=True):
    """Pass an encoded call of caller to the replica. The sending gateway has done its part."""

    caller: Identity
    body: bytes


class FindGroupRuns(Call[list[RunKey]], frozen=True):
    """Return up to two of the researcher's runs whose id starts with prefix."""

    prefix: Name
    # As in ListRuns.
    allows_omissions: bool


class GroupRunPage(msgspec.Struct, frozen=True, array_like=True):
    """Rows by descending key. has_more is True if the group may have runs before the last."""

    rows: list[tuple[RunKey, RunRow]]
    has_more: bool


class ListGroupRuns(Call[GroupRunPage], frozen=True):
    """Answer listing in one group, with before_key in place of listing.before."""

    listing: ListRuns
    before_key: RunKey
