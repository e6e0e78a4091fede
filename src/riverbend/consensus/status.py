"""Describes a replica's state for operators."""

from collections.abc import Sequence
from typing import Literal

from riverbend.consensus.core import RaftCore
from riverbend.consensus.election import get_majority
from riverbend.consensus.records import DiskStatus
from riverbend.protocol.replica_status import (
    REPLACEMENT_ADVICE,
    MemberStatus,
    ReplicaRole,
    ReplicaStatus,
)
from riverbend.system.configuration import Member

_MemberState = Literal["active", "recovering", "stale", "unreachable", "unknown"]
_STATES: dict[DiskStatus, _MemberState] = {
    DiskStatus.ACTIVE: "active",
    DiskStatus.RECOVERING: "recovering",
    DiskStatus.STALE: "stale",
    DiskStatus.RESTORED: "recovering",
}
# A replica that has just started or lost its leader hears from its running peers within this time.
_CONTACT_SECONDS = 1.5


def _get_member_state(core: RaftCore, name: str) -> _MemberState:
    if name == core.name:
        return _STATES[core.disk_status]
    if core.leader and core.leader not in (core.name, name):
        return "unknown"
    return "unreachable" if core.is_unreachable(name) else _STATES[core.contacts[name][0]]


def get_role(core: RaftCore) -> ReplicaRole:
    """Return the role that the replica reports."""
    if core.is_removed:
        return "removed"
    if not core.is_member:
        return "joining"
    if core.disk_status is not DiskStatus.ACTIVE:
        return "recovering"
    if core.leadership:
        return "leader"
    if core.name not in core.voter_names:
        return "learner"
    return "follower" if core.leader else "candidate"


def describe_problem(core: RaftCore) -> str:
    """Return why the replica cannot serve and what an operator can do, or "" if it can."""
    role = get_role(core)
    if role == "removed":
        return "It has been removed from its group and can be shut down."
    if role == "joining" and core.candidacies and not core.leader:
        return "It has lost its disk, and is waiting for its group to elect a leader."
    if role == "joining":
        return "It is waiting to be added to its group with `riverbend group add`."
    if core.leader:
        is_recovering = role == "recovering"
        return f"It is catching up with {core.leader} before it serves." if is_recovering else ""
    if diverged := ", ".join(sorted(core.diverged_names)):
        return (
            f"Its disk has another history than that of {diverged}: one is from before a restore "
            "or a vouch. Start that replica with an empty disk."
        )
    if names := core.list_unknown_voters():
        return (
            f"Its disk is older than the membership of {', '.join(names)}. Start every member, or "
            "stop those if they belong to a history that a restore has discarded."
        )
    states = {name: _get_member_state(core, name) for name in core.voter_names}
    active, stale, unreachable = (
        [name for name, state in states.items() if state == expected_state]
        for expected_state in ("active", "stale", "unreachable")
    )
    majority = get_majority(len(states))
    if len(active) >= majority or (not unreachable and len(stale) < majority):
        if names := core.list_preferred_candidates():
            return (
                f"It is waiting for the election of {' or '.join(names)}, which may have newer "
                f"data. {REPLACEMENT_ADVICE} To continue without an unreachable replica's data, "
                f"run `riverbend node vouch {core.name}` again."
            )
        return "The group is electing a leader."
    if unreachable and core.clock.now < core.leader_contact_time + _CONTACT_SECONDS:
        return f"It has no leader yet, and is contacting {', '.join(unreachable)}."
    summary = (
        f"Too few replicas remain to elect a leader safely: {len(active)} of {len(states)} are "
        f"known to have a current disk, and {majority} are needed."
    )
    if unreachable:
        # An unreachable replica can have the newest disk, so vouching now could lose data.
        return f"{summary} Start or reconnect {', '.join(unreachable)}. {REPLACEMENT_ADVICE}"
    return (
        f"{summary} The disks of {', '.join(stale)} are old, empty or damaged. Put their current "
        "disks back, restart a replica whose read error has passed, and start any member that was "
        "added later than these disks know. If that is "
        f"impossible, run `riverbend node vouch` on {majority - len(active)} recovering "
        "replica(s). Whatever no running replica holds is then lost."
    )


def _describe_unlisted_voters(core: RaftCore, listed_members: Sequence[Member]) -> str:
    """If every address has changed, neither such a learner nor a voter can dial the other."""
    if get_role(core) != "learner" or core.leader:
        return ""
    listed_names = {member.name for member in listed_members}
    if any(name in listed_names or not core.is_unreachable(name) for name in core.voter_names):
        return ""
    return (
        f"It reaches none of {', '.join(sorted(core.voter_names))} at the addresses in its log. If "
        "those have changed, add the voters to `members` in its node.toml, and restart it."
    )


def build_status(
    core: RaftCore,
    group: str,
    applied_index: int,
    members: list[Member],
    listed_members: Sequence[Member] = (),
) -> ReplicaStatus:
    """Return the replica's view of itself and its group. members have current addresses."""
    match_indexes = {}
    if core.leadership:
        match_indexes = {name: item.match_index for name, item in core.leadership.followers.items()}
        match_indexes[core.name] = core.synced_index
    lags = {name: core.log.last_index - index for name, index in match_indexes.items() if index}
    member_statuses = [
        MemberStatus(
            name=member.name,
            address=member.address,
            peer_address=member.peer_address,
            is_learner=member.is_learner,
            state=_get_member_state(core, member.name),
            lag=lags.get(member.name),
        )
        for member in members
    ]
    return ReplicaStatus(
        name=core.name,
        group=group,
        role=get_role(core),
        term=core.term,
        leader=core.leader,
        commit_index=core.commit_index,
        applied_index=applied_index,
        members=member_statuses,
        detail=_describe_unlisted_voters(core, listed_members) or describe_problem(core),
    )
