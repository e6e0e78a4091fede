"""What one replica reports about itself and its group."""

from typing import Literal

import msgspec

ReplicaRole = Literal[
    "leader", "follower", "learner", "candidate", "recovering", "joining", "removed"
]
REPLACEMENT_ADVICE = (
    "If a machine is gone for good, start its replica elsewhere under the same name with an "
    "empty data directory, and at the same address unless another replica has taken that. "
    "If a restore has undone its removal, leave it stopped, "
    "finish the restore without it, and repeat `group add` and `group remove`."
)


class MemberStatus(msgspec.Struct, frozen=True, kw_only=True):
    """One member, as the reporting replica sees it. Only a leader observes every member."""

    name: str
    address: str
    peer_address: str
    is_learner: bool = False
    state: Literal["active", "recovering", "stale", "unreachable", "unknown"]
    # The number of the leader's entries that the member has not synced. None unless the reporting
    # replica leads, and the member has acknowledged an entry to it.
    lag: int | None = None


class ReplicaStatus(msgspec.Struct, frozen=True, kw_only=True):
    """A replica's local view. It is not linearizable."""

    name: str
    group: str
    role: ReplicaRole
    term: int
    leader: str | None
    commit_index: int
    applied_index: int
    members: list[MemberStatus]
    # Why the replica cannot serve and what an operator can do. Empty while all is well.
    detail: str = ""
