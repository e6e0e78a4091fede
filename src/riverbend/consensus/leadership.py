"""What a leader does during its term: replication, commitment, reads and rejoins."""

import math
from collections import deque
from dataclasses import dataclass, field

from riverbend.consensus import messages
from riverbend.consensus.election import get_majority
from riverbend.consensus.raft_state import RaftState
from riverbend.consensus.records import DiskStatus, Entry, Membership
from riverbend.consensus.timing import (
    CONTACT_TIMEOUT_SECONDS,
    DEFERRED_APPEND_SECONDS,
    HEARTBEAT_SECONDS,
    KEEPALIVE_SECONDS,
    RESPONSE_INTERVAL_SECONDS,
    SUBSCRIPTION_SECONDS,
)
from riverbend.system.configuration import Member

MAX_APPEND_BYTES = 2**20
MAX_IN_FLIGHT_BYTES = 32 * 2**20
MIN_VOTER_COUNT, MAX_VOTER_COUNT, MAX_MEMBER_COUNT = 3, 7, 32
# A membership request is dropped if its sender has not repeated it for this long.
_MEMBERSHIP_EXPIRY_SECONDS = 3.0


@dataclass(slots=True)
class Progress:
    """The leader's knowledge of one follower."""

    next_index: int
    contact_time: float
    # Distinguishes the rejections of appends that were sent before next_index last moved back.
    epoch: int = 0
    # The last index and the size of each unacknowledged append.
    in_flight: deque[tuple[int, int]] = field(default_factory=deque)
    in_flight_byte_count: int = 0
    sent_commit_index: int = 0
    # When the last append, heartbeat or keepalive was sent.
    sent_time: float = 0.0
    # The last index whose commit one of the follower's own requests waits for.
    awaited_index: int = 0
    # Until this time the follower waits for the commit of every entry.
    subscription_deadline: float = 0.0
    # Whether the follower is active and no majority needs it, so that appends to it can wait.
    is_spare: bool = False
    # Whether the last append was cut short by MAX_APPEND_BYTES.
    has_backlog: bool = False
    # rejoin_index by nonce, so that an earlier incarnation's delayed messages add no entries.
    rejoin_indexes: dict[int, int] = field(default_factory=dict)
    # The remaining fields describe the incarnation with this nonce.
    nonce: int = 0
    is_active: bool = False
    match_index: int = 0
    read_round: int = 0
    recorded_index: int = 0
    # An entry that was appended after the leader had learned the nonce, or 0.
    rejoin_index: int = 0


class Leadership:
    """The state of one term as leader.

    unanimous_nonces lists the voters if the election was won without an active majority.
    """

    def __init__(self, core: RaftState, unanimous_nonces: dict[str, int]) -> None:
        self.followers: dict[str, Progress] = {}
        # The replicas that are catching up before they are added. They count toward nothing.
        self.joiners: tuple[Member, ...] = ()
        self.first_index = core.log.last_index + 1
        self.heartbeat_time = core.clock.now
        self.keepalive_time = core.clock.now
        self._core = core
        self._unanimous_nonces = unanimous_nonces
        self._start_time = self._membership_time = core.clock.now
        # Followers learn of commits through this index, and of any that their requests wait for.
        self._announced_index = 0
        # When spare followers get the uncommitted entries too. None if there are none.
        self._stall_deadline: float | None = None
        self._has_unsent_entries = False
        self._read_round = 0
        self._has_new_reads = False
        # The round, requester and request id of each unconfirmed read.
        self._reads: deque[tuple[int, str, int]] = deque()
        # By sender and request id: the request, and the times of its first and last receipt.
        self._membership_requests: dict[
            tuple[str, int], tuple[messages.MembershipRequest, float, float]
        ] = {}
        # By the same key. A delayed duplicate of a refused request must be refused too.
        self._membership_refusals: dict[tuple[str, int], str] = {}
        self._transfer_deadline: float | None = None
        self._transfer_name: str | None = None
        self._has_sent_timeout_now = False
        core.required_record_index = 0
        self._update_followers()
        later = core.take_later_membership() or Membership()
        fields = (later.members, later.is_provisional, later.leaving_name)
        core.append_entry(Entry(self.first_index, core.term, core.first_command, 0, *fields))

    def _append_entry(self, command: bytes | None = None, proposal_id: int = 0) -> int:
        core = self._core
        index = core.log.last_index + 1
        core.append_entry(Entry(index, core.term, command, proposal_id))
        return index

    def _append_membership(
        self, members: tuple[Member, ...], is_provisional: bool, leaving_name: str
    ) -> None:
        core = self._core
        index = core.log.last_index + 1
        core.append_entry(Entry(index, core.term, None, 0, members, is_provisional, leaving_name))
        self._membership_time = core.clock.now
        for name in core.voter_names:
            self._announce_commit(name, index)

    def _update_followers(self) -> None:
        core = self._core
        names = [item.name for item in (*core.members, *self.joiners) if item.name != core.name]
        self.followers = {
            name: self.followers.get(name)
            or Progress(core.log.last_index + 1, core.clock.now, awaited_index=self.first_index)
            for name in names
        }

    def is_reachable(self, progress: Progress) -> bool:
        """Return whether the follower has responded recently."""
        return self._core.clock.is_recent(progress.contact_time, CONTACT_TIMEOUT_SECONDS)

    def get_slowest_match_index(self) -> int:
        """Return the index after which a reachable follower still needs entries."""
        indexes = (item.match_index for item in self.followers.values() if self.is_reachable(item))
        return min(indexes, default=self._core.log.last_index)

    def _get_active_voters(self) -> dict[str, Progress]:
        voter_names = self._core.voter_names
        return {
            name: progress
            for name, progress in self.followers.items()
            if progress.is_active and name in voter_names
        }

    def _find_majority_value(self, own_value: int, follower_values: list[int]) -> int:
        """Return the highest value that a majority has reached, counting active members only."""
        core = self._core
        if core.disk_status is DiskStatus.ACTIVE:
            follower_values.append(own_value)
        majority = get_majority(len(core.voter_names))
        return sorted(follower_values)[-majority] if len(follower_values) >= majority else 0

    def has_quorum(self) -> bool:
        """Return whether a majority is reachable, and active or about to become so."""
        voter_names = self._core.voter_names
        follower_count = sum(
            progress.is_active or progress.nonce in (0, self._unanimous_nonces.get(name))
            for name, progress in self.followers.items()
            if name in voter_names and self.is_reachable(progress)
        )
        return follower_count + 1 >= get_majority(len(voter_names))

    def handle_message(self, sender: str, message: messages.Message) -> None:
        """Handle a message of this term, from a follower or from the leader's own replica."""
        if isinstance(message, messages.Propose):
            self._handle_proposals(sender, message)
        elif isinstance(message, messages.ReadRequest):
            self._has_new_reads = True
            self._reads.append((self._read_round + 1, sender, message.request_id))
        elif isinstance(message, messages.MembershipRequest):
            key, now = (sender, message.request_id), self._core.clock.now
            _, first_time, _ = self._membership_requests.get(key, (None, now, now))
            self._membership_requests[key] = (message, first_time, now)
        elif progress := self.followers.get(sender):
            self._observe_follower(sender, progress, message)
            if isinstance(message, messages.AppendAccepted):
                self._handle_acceptance(sender, progress, message)
            elif isinstance(message, messages.AppendRejected):
                self._handle_rejection(sender, progress, message)
            elif isinstance(message, messages.HeartbeatResponse):
                progress.read_round = max(progress.read_round, message.read_round)
                progress.recorded_index = message.recorded_index
            elif isinstance(message, messages.Subscribe):
                progress.subscription_deadline = self._core.clock.now + SUBSCRIPTION_SECONDS

    def _handle_proposals(self, sender: str, message: messages.Propose) -> None:
        if self._transfer_deadline is not None:
            return
        for proposal_id, command in message.proposals:
            self._append_entry(command, proposal_id)
        self._announce_commit(sender, self._core.log.last_index)
        self._core.send(sender, messages.ProposeResponse([item[0] for item in message.proposals]))

    def _observe_follower(self, name: str, progress: Progress, message: messages.Message) -> None:
        progress.contact_time = self._core.clock.now
        if message.nonce != progress.nonce:
            progress.nonce = message.nonce
            progress.is_active = progress.is_spare = False
            progress.match_index = progress.read_round = progress.rejoin_index = 0
            progress.recorded_index = 0
        if message.disk_status is DiskStatus.ACTIVE:
            progress.is_active = True
        elif not progress.is_active and not progress.rejoin_index:
            is_voter = self._unanimous_nonces.get(name) == message.nonce
            index = self.first_index if is_voter else progress.rejoin_indexes.get(message.nonce)
            progress.rejoin_index = index or self._append_entry()
            progress.rejoin_indexes[message.nonce] = progress.rejoin_index

    def _handle_acceptance(
        self, name: str, progress: Progress, message: messages.AppendAccepted
    ) -> None:
        progress.match_index = max(progress.match_index, message.match_index)
        progress.next_index = max(progress.next_index, progress.match_index + 1)
        while progress.in_flight and progress.in_flight[0][0] <= progress.match_index:
            progress.in_flight_byte_count -= progress.in_flight.popleft()[1]
        self._send_activation(name, progress)
        if progress.is_spare:
            self._choose_spare_followers()

    def _handle_rejection(
        self, name: str, progress: Progress, message: messages.AppendRejected
    ) -> None:
        if message.epoch != progress.epoch:
            return
        log = self._core.log
        commit_position = message.commit_position
        if commit_position.index >= log.base.index and not log.has_position(commit_position):
            self._core.send(name, messages.Diverged())
            return
        is_prefix = log.has_position(message.last_position)
        common_index = message.last_position.index if is_prefix else commit_position.index
        progress.next_index = max(common_index, progress.match_index) + 1
        progress.epoch += 1
        progress.in_flight.clear()
        progress.in_flight_byte_count = 0

    def _has_recovered(self, name: str, progress: Progress) -> bool:
        """Return whether a recovering follower has met the conditions of the recovery rule."""
        if not 0 < progress.rejoin_index <= progress.match_index:
            return False
        is_voter = self._unanimous_nonces.get(name) == progress.nonce
        return is_voter or progress.rejoin_index <= self._core.commit_index

    def _send_activation(self, name: str, progress: Progress) -> None:
        if not progress.is_active and self._has_recovered(name, progress):
            self._core.send(name, messages.Activate(progress.nonce))

    def flush(self) -> None:
        """Act on all the events since the last call, so that they share messages."""
        core = self._core
        if core.disk_status is not DiskStatus.ACTIVE and core.synced_index >= self.first_index:
            core.activate()
        if core.commit_index < core.log.last_index:
            self._advance_commit_index()
        if core.log.memberships[-1].is_provisional:
            self._complete_growth()
        if self._membership_requests:
            self._advance_membership()
        is_heartbeat_due = core.clock.now >= self.heartbeat_time
        if is_heartbeat_due or self._has_new_reads:
            self._send_heartbeats(includes_learners=is_heartbeat_due)
        if is_heartbeat_due:
            self.heartbeat_time = core.clock.now + HEARTBEAT_SECONDS
            self._announced_index = core.commit_index
        if self._reads:
            self._release_reads()
        self._replicate_to_followers(is_heartbeat_due)
        if is_heartbeat_due or core.clock.now >= self.keepalive_time:
            self._send_keepalives()
        if self._transfer_deadline is not None:
            self._advance_transfer(self._transfer_deadline)

    def _advance_commit_index(self) -> None:
        core = self._core
        match_indexes = [progress.match_index for progress in self._get_active_voters().values()]
        index = self._find_majority_value(core.synced_index, match_indexes)
        if not self._is_addition_stored():
            index = min(index, core.log.memberships[-1].index - 1)
        # Counting replicas commits only an entry of the current term (Raft, figure 8).
        if index > core.commit_index and index >= self.first_index:
            core.commit_index = index
            self._stall_deadline = None
            for name, progress in self.followers.items():
                self._send_activation(name, progress)

    def _is_addition_stored(self) -> bool:
        """Return False while no majority of the previous voters has stored a voter's addition.

        Otherwise those that lack it could later elect a leader with the votes of emptied disks.
        """
        core = self._core
        membership = core.log.memberships[-1]
        if membership.index <= core.get_commit_position().index:
            return True
        # A term's first entry adds nobody. It can only restate the members after a restore.
        get_position = core.log.get_position
        if get_position(membership.index - 1).term != get_position(membership.index).term:
            return True
        previous_members = core.log.memberships[-2].members or core.founding_members
        # A replica that joined later knows no founding members, so its own addition counts too.
        if sum(not item.is_learner for item in previous_members) >= len(core.voter_names):
            return True
        previous_count = len(core.voter_names) - 1
        return previous_count - len(self.list_uninformed_voters()) >= get_majority(previous_count)

    def list_uninformed_voters(self) -> list[str]:
        """Return the voters, except the last added, that may not have stored the membership."""
        core = self._core
        indexes = {name: progress.match_index for name, progress in self.followers.items()}
        indexes[core.name] = core.synced_index
        membership_index = core.log.memberships[-1].index
        return [name for name in core.voter_names[:-1] if indexes[name] < membership_index]

    def _send_heartbeats(self, includes_learners: bool) -> None:
        core = self._core
        self._read_round += 1
        self._has_new_reads = False
        commit_position = core.log.get_position(core.commit_index)
        # Followers are asked in the same round, so that their responses share a wake-up.
        contact_limit = core.clock.now - RESPONSE_INTERVAL_SECONDS
        expects_response = bool(self._reads) or not all(
            progress.is_active
            and progress.contact_time > contact_limit
            and progress.recorded_index >= core.required_record_index
            for progress in self.followers.values()
        )
        fields = self._read_round, commit_position, expects_response, core.required_record_index
        for name, progress in self.followers.items():
            if includes_learners or name in core.voter_names:
                progress.sent_time = core.clock.now
                core.send(name, messages.Heartbeat(*fields))

    def _send_keepalives(self) -> None:
        core, now = self._core, self._core.clock.now
        self.keepalive_time = math.inf
        for name, progress in self.followers.items():
            if name in core.voter_names:
                if now >= progress.sent_time + KEEPALIVE_SECONDS:
                    progress.sent_time = now
                    core.send(name, messages.Keepalive())
                due_time = progress.sent_time + KEEPALIVE_SECONDS
                self.keepalive_time = min(self.keepalive_time, due_time)

    def _choose_spare_followers(self) -> None:
        """Mark the active followers that are not needed for a majority.

        If a needed follower stalls, a spare one overtakes it after one deferral and replaces it.
        """
        followers = [self.followers[name] for name in self.get_successors()]
        followers.sort(key=lambda progress: (-progress.match_index, progress.is_spare))
        for progress in self.followers.values():
            progress.is_spare = False
        for progress in followers[get_majority(len(self._core.voter_names)) - 1 :]:
            progress.is_spare = True

    def _may_defer_appends(self) -> bool:
        """Return whether entries commit without the spare followers, and update the deadline."""
        core = self._core
        if self._transfer_deadline is not None:
            return False
        if core.commit_index == core.log.last_index:
            return True
        if self._stall_deadline is None:
            self._stall_deadline = core.clock.now + DEFERRED_APPEND_SECONDS
            if not any(progress.is_spare for progress in self.followers.values()):
                self._choose_spare_followers()
        return core.clock.now < self._stall_deadline

    def _replicate_to_followers(self, is_heartbeat_due: bool) -> None:
        """Spare followers get their entries with the next heartbeat, all in one append."""
        last_index, now = self._core.log.last_index, self._core.clock.now
        may_defer = self._may_defer_appends()
        self._has_unsent_entries = False
        for name, progress in self.followers.items():
            if now < progress.subscription_deadline:
                progress.awaited_index = last_index
            is_awaited = progress.awaited_index > progress.sent_commit_index
            if is_heartbeat_due or is_awaited or progress.has_backlog:
                is_due = True
            else:
                is_due = progress.next_index <= last_index and not (progress.is_spare and may_defer)
            if is_due and self.is_reachable(progress):
                self._replicate(name, progress, is_heartbeat_due)
                self._has_unsent_entries |= self._can_send_entries(progress)

    def get_stall_delay(self) -> float:
        """Return the seconds until spare followers get the uncommitted entries, or else 0."""
        return max((self._stall_deadline or 0.0) - self._core.clock.now, 0.0)

    def _can_send_entries(self, progress: Progress) -> bool:
        log = self._core.log
        return (
            log.base.index < progress.next_index <= log.last_index
            and progress.in_flight_byte_count < MAX_IN_FLIGHT_BYTES
        )

    def _replicate(self, name: str, progress: Progress, is_heartbeat_due: bool) -> None:
        core = self._core
        log = core.log
        if is_heartbeat_due:
            self._send_activation(name, progress)
        if progress.next_index <= log.base.index:
            if is_heartbeat_due:
                offer = messages.Append(progress.epoch, log.base, [], 0, offers_snapshot=True)
                offer.epoch_starts = log.epoch_starts
                core.send(name, offer)
        elif self._can_send_entries(progress):
            self._send_append(name, progress, self._take_entries(progress))
        elif is_heartbeat_due and progress.match_index < log.last_index:
            # If an append or its response was lost, this one is rejected or acknowledged.
            self._send_append(name, progress, [])
        elif self._is_commit_notice_due(progress):
            self._send_append(name, progress, [], expects_response=False)

    def _get_announced_index(self, progress: Progress) -> int:
        """Return the commit index for a follower. Applying many entries at once costs it less."""
        return min(self._core.commit_index, max(self._announced_index, progress.awaited_index))

    def _is_commit_notice_due(self, progress: Progress) -> bool:
        index = min(self._core.commit_index, progress.next_index - 1, progress.awaited_index)
        return progress.sent_commit_index < index

    def _announce_commit(self, name: str, index: int) -> None:
        """Tell a follower at once when index is committed, because a request there waits for it."""
        if progress := self.followers.get(name):
            progress.awaited_index = max(progress.awaited_index, index)

    def has_unsent_entries(self) -> bool:
        """Return whether another flush would send entries. Each sends one append per follower."""
        return self._has_unsent_entries

    def _take_entries(self, progress: Progress) -> list[Entry]:
        log = self._core.log
        entries = []
        byte_count = 0
        while progress.next_index <= log.last_index and byte_count < MAX_APPEND_BYTES:
            entry = log.get_entry(progress.next_index)
            entries.append(entry)
            byte_count += entry.get_size()
            progress.next_index += 1
        progress.in_flight.append((progress.next_index - 1, byte_count))
        progress.in_flight_byte_count += byte_count
        progress.has_backlog = progress.next_index <= log.last_index
        return entries

    def _send_append(
        self, name: str, progress: Progress, entries: list[Entry], expects_response: bool = True
    ) -> None:
        core = self._core
        previous = core.log.get_position(progress.next_index - len(entries) - 1)
        commit_index = self._get_announced_index(progress)
        progress.sent_commit_index = min(commit_index, progress.next_index - 1)
        append = messages.Append(progress.epoch, previous, entries, commit_index, expects_response)
        if not progress.match_index:
            append.epoch_starts = core.log.epoch_starts
        progress.sent_time = core.clock.now
        core.send(name, append)

    def has_committed(self) -> bool:
        """Return whether the commit index covers all that earlier leaders committed."""
        return self._core.commit_index >= self.first_index

    def _find_confirmed_round(self) -> int:
        rounds = [progress.read_round for progress in self._get_active_voters().values()]
        return self._find_majority_value(self._read_round, rounds)

    def _release_reads(self) -> None:
        if not self.has_committed():
            return
        core = self._core
        confirmed_round = self._find_confirmed_round()
        while self._reads and self._reads[0][0] <= confirmed_round:
            _, name, request_id = self._reads.popleft()
            self._announce_commit(name, core.commit_index)
            core.send(name, messages.ReadResponse(request_id, core.commit_index))

    def start_transfer(self, name: str | None = None) -> None:
        """Refuse proposals, and transfer to name, or any active voter, once it has every entry."""
        self._transfer_name = name
        if self._transfer_deadline is None:
            self._transfer_deadline = self._core.clock.now + CONTACT_TIMEOUT_SECONDS
            self._has_sent_timeout_now = False

    def is_transferring(self) -> bool:
        """Return whether a transfer is in progress."""
        return self._transfer_deadline is not None

    def get_successors(self) -> list[str]:
        """Return the names of the followers that could take over."""
        return [name for name, item in self._get_active_voters().items() if self.is_reachable(item)]

    def _advance_transfer(self, deadline: float) -> None:
        core = self._core
        if core.clock.now > deadline:
            self._transfer_deadline = None
            return
        for name in self.get_successors():
            is_current = self.followers[name].match_index == core.log.last_index
            if (
                is_current
                and self._transfer_name in (None, name)
                and not self._has_sent_timeout_now
            ):
                self._has_sent_timeout_now = True
                core.send(name, messages.TimeoutNow())

    def _can_change_membership(self) -> bool:
        """Return whether the previous change, by any leader, is settled."""
        core = self._core
        return self.has_committed() and core.log.memberships[-1].index <= core.commit_index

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

    def _advance_membership(self) -> None:
        core = self._core
        joiners: dict[str, Member] = {}
        for key, (request, first_time, receipt_time) in list(self._membership_requests.items()):
            membership_index = core.log.memberships[-1].index
            if not core.clock.is_recent(receipt_time, _MEMBERSHIP_EXPIRY_SECONDS):
                del self._membership_requests[key]
            elif not self._can_change_membership() or self._is_awaiting_growth():
                continue
            elif (
                error := self._membership_refusals.get(key) or self._get_membership_outcome(request)
            ) is not None:
                del self._membership_requests[key]
                if error:
                    self._membership_refusals[key] = error
                core.send(key[0], messages.MembershipResponse(key[1], membership_index, error))
            elif request.membership_index != membership_index:
                del self._membership_requests[key]
            elif request.is_announcement:
                if self._keeps_majority_without(request.name, first_time):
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
        self._update_followers()

    def _get_membership_outcome(self, request: messages.MembershipRequest) -> str | None:
        """Return "" if the request is satisfied, the reason if it is refused, and else None."""
        core = self._core
        existing = next((item for item in core.members if item.name == request.name), None)
        is_leaving = core.log.memberships[-1].leaving_name == request.name
        if request.is_announcement if is_leaving else existing == request.new_member:
            # An addition of a member also cancels a delayed removal, which takes a new membership.
            known_index = -1 if request.known_index is None else request.known_index
            is_unchanged = core.log.memberships[-1].index <= known_index <= core.commit_index
            return None if request.new_member and is_unchanged else ""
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
        indexes = {name: self.followers[name].recorded_index for name in self.get_successors()}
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

    def _keeps_majority_without(self, name: str, min_contact_time: float = -math.inf) -> bool:
        """min_contact_time excludes a voter that has just failed, and still seems reachable."""
        core, followers = self._core, self.followers
        names = [n for n in self.get_successors() if followers[n].contact_time >= min_contact_time]
        remaining_names = {core.name, *names} - {name}
        return len(remaining_names) >= get_majority(len(set(core.voter_names) - {name}))

    def _remove_member(self, name: str) -> None:
        core = self._core
        if not self._keeps_majority_without(name):
            return
        if name == core.name:
            # The next leader makes the change, so a leader is always a member.
            self.start_transfer()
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
        progress = self.followers.get(member.name)
        if member not in self.joiners or not progress:
            return False
        return progress.is_active and progress.match_index > 0 and self.is_reachable(progress)
