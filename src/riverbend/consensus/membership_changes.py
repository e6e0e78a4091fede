"""How a leader adds and removes members, one at a time."""

from typing import Protocol

from riverbend.consensus import messages
from riverbend.consensus.election import get_majority
from riverbend.consensus.progress import Progress
from riverbend.consensus.raft_state import RaftState
from riverbend.consensus.records import Entry
from riverbend.consensus.timing import CONTACT_TIMEOUT_SECONDS
from riverbend.system.configuration import Member

MIN_VOTER_COUNT, MAX_VOTER_COUNT, MAX_MEMBER_COUNT = 3, 7, 32
# A membership request is dropped if its sender has not repeated it for this long.
_MEMBERSHIP_EXPIRY_SECONDS = 3.0


class _Leader(Protocol):
    followers: dict[str, Progress]

    def has_committed(self) -> bool: ...
    def get_successors(self) -> list[str]: ...
    def is_reachable(self, progress: Progress) -> bool: ...
    def start_transfer(self) -> None: ...
    def announce_commit(self, name: str, index: int) -> None: ...


class MembershipChanges:
    """The requested changes of one term as leader."""

    def __init__(self, core: RaftState, leader: _Leader) -> None:
        # The replicas that are catching up before they are added. They count toward nothing.
        self.joiners: tuple[Member, ...] = ()
        self._core = core
        self._leader = leader
        self._start_time = self._membership_time = core.clock.now
        # With the time of their last arrival, by sender and request id.
        self._requests: dict[tuple[str, int], tuple[messages.MembershipRequest, float]] = {}

    def add_request(self, sender: str, request: messages.MembershipRequest) -> None:
        """Queue a request, or note that its sender still waits for it."""
        self._requests[sender, request.request_id] = (request, self._core.clock.now)

    def advance_changes(self) -> bool:
        """Take the steps that are now possible. Return whether the followers may have changed."""
        if self._core.log.memberships[-1].is_provisional:
            self._complete_growth()
        if has_requests := bool(self._requests):
            self._advance_requests()
        return has_requests

    def is_addition_stored(self) -> bool:
        """Return False while no majority of the previous voters has stored a voter's addition.

        Otherwise those that lack it could later elect a leader with the votes of emptied disks.
        """
        core = self._core
        membership = core.log.memberships[-1]
        if membership.index <= core.get_commit_position().index:
            return True
        previous_members = core.log.memberships[-2].members or core.founding_members
        if len(previous_members) > len(core.members) or core.members[-1].is_learner:
            return True
        previous_count = len(core.voter_names) - 1
        return previous_count - len(self.list_uninformed_voters()) >= get_majority(previous_count)

    def list_uninformed_voters(self) -> list[str]:
        """Return the voters, except the last added, that may not have stored the membership."""
        core = self._core
        indexes = {name: progress.match_index for name, progress in self._leader.followers.items()}
        indexes[core.name] = core.synced_index
        membership_index = core.log.memberships[-1].index
        return [name for name in core.voter_names[:-1] if indexes[name] < membership_index]

    def _append_membership(
        self, members: tuple[Member, ...], is_provisional: bool, leaving_name: str
    ) -> None:
        core = self._core
        index = core.log.last_index + 1
        core.append_entry(Entry(index, core.term, None, 0, members, is_provisional, leaving_name))
        self._membership_time = core.clock.now
        for name in core.voter_names:
            self._leader.announce_commit(name, index)

    def _can_change_membership(self) -> bool:
        """Return whether the previous change, by any leader, is settled."""
        core = self._core
        return self._leader.has_committed() and core.log.memberships[-1].index <= core.commit_index

    def _complete_growth(self) -> None:
        """Record that all three earlier voters have stored the addition of a fourth.

        Four voters may lose two disks. Until one more disk has the addition, those two and the
        third voter could elect a leader as the earlier group.
        """
        if self._can_change_membership() and not self.list_uninformed_voters():
            leaving_name = self._core.log.memberships[-1].leaving_name
            self._append_membership(self._core.members, False, leaving_name)

    def _is_awaiting_growth(self) -> bool:
        """Return whether a running voter may be about to complete a provisional membership."""
        core = self._core
        is_recent = core.clock.is_recent(self._membership_time, CONTACT_TIMEOUT_SECONDS)
        return is_recent and core.log.memberships[-1].is_provisional

    def _advance_requests(self) -> None:
        core = self._core
        joiners: dict[str, Member] = {}
        for key, (request, receipt_time) in list(self._requests.items()):
            membership_index = core.log.memberships[-1].index
            if not core.clock.is_recent(receipt_time, _MEMBERSHIP_EXPIRY_SECONDS):
                del self._requests[key]
            elif not self._can_change_membership() or self._is_awaiting_growth():
                continue
            elif (error := self._get_membership_outcome(request)) is not None:
                del self._requests[key]
                core.send(key[0], messages.MembershipResponse(key[1], membership_index, error))
            elif request.membership_index != membership_index:
                del self._requests[key]
            elif request.is_announcement:
                if self._keeps_majority_without(request.name):
                    self._change_members(core.members, leaving_name=request.name)
            elif request.new_member is None:
                self._remove_member(request.name)
            elif request.new_member in core.members:
                self._change_members(core.members)
            elif self._has_joined(request.new_member) and self._prepare_growth(request.new_member):
                self._change_members((*core.members, request.new_member))
            else:
                joiners[request.name] = request.new_member
        self.joiners = tuple(joiners.values())
        if not joiners:
            core.required_record_index = 0

    def _get_membership_outcome(self, request: messages.MembershipRequest) -> str | None:
        """Return "" if the request is satisfied, the reason if it is refused, and else None."""
        core = self._core
        existing = next((item for item in core.members if item.name == request.name), None)
        is_leaving = core.log.memberships[-1].leaving_name == request.name
        if request.is_announcement if is_leaving else existing == request.new_member:
            return ""
        if request.known_index is not None and request.known_index < core.log.memberships[-1].index:
            return "the members have changed since this call started; see `riverbend group status`"
        if request.new_member is None:
            if request.name in core.voter_names and len(core.voter_names) <= MIN_VOTER_COUNT:
                return (
                    f"a group needs {MIN_VOTER_COUNT} voting members to survive the loss of one; "
                    f"add the replacement of {request.name} first"
                )
            # The earlier group could re-form from the uninformed voter and the removed one.
            informed_names = set(core.voter_names[:-1]).difference(self.list_uninformed_voters())
            if request.name in informed_names and (reason := self.describe_incomplete_growth()):
                return reason
            is_known = not core.clock.is_recent(self._start_time, CONTACT_TIMEOUT_SECONDS)
            if is_known and not self._keeps_majority_without(request.name):
                return f"without {request.name}, no majority of the members would be active"
        elif existing == request.new_member:
            return None
        elif existing:
            return f"{request.name} is already a member, with other addresses or another role"
        elif len(core.members) >= MAX_MEMBER_COUNT:
            return f"a group has at most {MAX_MEMBER_COUNT} members"
        elif len(core.voter_names) >= MAX_VOTER_COUNT and not request.new_member.is_learner:
            return f"a group has at most {MAX_VOTER_COUNT} voting members"
        elif not request.new_member.is_learner:
            return self.describe_incomplete_growth() or self._describe_failed_records()
        return None

    def _list_recorded_indexes(self) -> dict[str, int]:
        """Return recorded_index by running voter, if the group has three voters."""
        core = self._core
        if core.recorded_index is None or len(core.voter_names) != MIN_VOTER_COUNT:
            return {}
        indexes = {
            name: self._leader.followers[name].recorded_index
            for name in self._leader.get_successors()
        }
        return indexes | {core.name: core.recorded_index}

    def _describe_failed_records(self) -> str | None:
        names = ", ".join(key for key, index in self._list_recorded_indexes().items() if index < 0)
        reason = f"{names} cannot store NAME.membership; repair its directory, or stop it"
        return reason if names else None

    def describe_incomplete_growth(self) -> str:
        """Return why the membership is provisional and what an operator can do, or else ""."""
        core = self._core
        names = ", ".join(self.list_uninformed_voters())
        if not names or not core.log.memberships[-1].is_provisional:
            return ""
        return (
            f"the addition of {core.voter_names[-1]} is incomplete, since {names} has not stored "
            f"it; start or remove {names}. Until then the group survives the loss of only one "
            "disk, and accepts no further voter"
        )

    def _keeps_majority_without(self, name: str) -> bool:
        core = self._core
        remaining_names = {core.name, *self._leader.get_successors()} - {name}
        return len(remaining_names) >= get_majority(len(set(core.voter_names) - {name}))

    def _remove_member(self, name: str) -> None:
        core = self._core
        if not self._keeps_majority_without(name):
            return
        if name == core.name:
            # The next leader makes the change, so a leader is always a member.
            self._leader.start_transfer()
        else:
            self._change_members(tuple(item for item in core.members if item.name != name))

    def _change_members(self, members: tuple[Member, ...], leaving_name: str = "") -> None:
        core = self._core
        previous_count = len(core.voter_names)
        voter_count = sum(not item.is_learner for item in members)
        is_provisional = core.log.memberships[-1].is_provisional
        if voter_count != previous_count:
            is_provisional = previous_count == MIN_VOTER_COUNT < voter_count
        self._append_membership(members, is_provisional, leaving_name)

    def _prepare_growth(self, member: Member) -> bool:
        """Return whether member can be added. For a fourth voter, request NAME.membership first.

        If one of three misses the addition, only that file shows that the others' backups are old.
        """
        core = self._core
        if member.is_learner or not (indexes := self._list_recorded_indexes()):
            return True
        core.required_record_index = core.required_record_index or core.commit_index
        return min(indexes.values()) >= core.required_record_index

    def _has_joined(self, member: Member) -> bool:
        """Return whether a joiner has become active, and so can be added.

        Adding it earlier would enlarge the majority that has to commit its rejoin entry.
        """
        progress = self._leader.followers.get(member.name)
        if member not in self.joiners or not progress:
            return False
        return (
            progress.is_active and progress.match_index > 0 and self._leader.is_reachable(progress)
        )
