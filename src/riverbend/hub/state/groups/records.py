"""What the hub's groups tell each other, and the refusals that only gateways see."""

import msgspec

from riverbend.protocol.encoding import Count, Name, Signed
from riverbend.protocol.hub_calls import RequestState
from riverbend.system.errors import RiverbendError
from riverbend.transport.identity import RevocationList


class SlotNotServedError(RiverbendError):
    """The group lacks the run, and does not serve its slot."""


class RunElsewhereError(RiverbendError):
    """The run was admitted before its slot moved. The message is the name of its group."""


class LeaseNeededError(RiverbendError):
    """The group must renew its lease on the request before it can admit or refuse the run."""


class LeaseKey(msgspec.Struct, frozen=True, array_like=True):
    """One count of max_runs. researcher is empty unless the request counts per researcher."""

    request_id: Name
    researcher: str


class LeaseUsage(msgspec.Struct, frozen=True, array_like=True):
    """The runs that a group has counted, and the count that its lease lets it reach."""

    key: LeaseKey
    run_count: Count
    run_limit: Count


class Lease(msgspec.Struct, frozen=True, array_like=True):
    """All that a run group needs to admit runs of a request, until its count is run_limit."""

    key: LeaseKey
    # That of the governance group. number orders its leases of key to one group.
    generation: Count
    number: Count
    run_limit: Count
    # A lower bound on the runs that the other groups have counted.
    other_run_count: Count
    state: RequestState
    revoked_owners: list[Name]
    # None if the group has it.
    request: Signed | None = None
    # The highest run_count that the group has reported. Its own is lower after a restore.
    reported_run_count: Count = 0


class GovernanceRecords(msgspec.Struct, frozen=True, array_like=True):
    """What every run group copies from the governance group."""

    generation: Count
    # NetworkRecords.version, so that the records differ after a change and its reversal.
    version: Count
    revocations: RevocationList
    routing: list[Signed]
    members: list[Name]
    removed_owners: list[Name]
    # False while the governance group refuses users, because it may have lost some of these.
    is_complete: bool
    # By run id: the group of each run that the handover of its slot has missed.
    misrouted_runs: dict[Name, Name] = {}
    # The hospitals that have ever been removed. A handover may not have waited for them.
    ever_removed_owners: list[Name] = []
