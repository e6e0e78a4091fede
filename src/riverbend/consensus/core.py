"""The Raft core: terms, elections, the follower's side of replication, and the recovery rule.

The core performs no I/O. Its driver feeds it events and carries out its effects:

- Messages in outbox may be sent at once. One that depends on the disk enters outbox only after
  handle_synced.
- The batch from take_write_batch must be synced, and the witness updated, before handle_synced.
- Entries through commit_index may be applied.
"""

import math
from collections.abc import Callable, Collection
from functools import partial

from riverbend.consensus import messages, timing
from riverbend.consensus.election import Election, get_majority
from riverbend.consensus.epochs import EpochCause, compute_first_term, get_epoch, is_vouched
from riverbend.consensus.leader_probe import LeaderProbe
from riverbend.consensus.leadership import Leadership
from riverbend.consensus.log import is_in_other_history
from riverbend.consensus.raft_state import DivergedError, RaftState, StoredState
from riverbend.consensus.records import (
    DiskStatus,
    EpochStart,
    Position,
    RecordedMembership,
    SnapshotInfo,
)
from riverbend.consensus.speed_comparison import SpeedComparison
from riverbend.system.configuration import Member

# A running voter counts as having the most complete log until it requests a vote.
_UNKNOWN_CANDIDACY = (Position(term=2**63), -math.inf)


class RaftCore(RaftState):
    """Moves one replica between the roles of follower, candidate and leader."""

    def __init__(
        self,
        name: str,
        founding_members: tuple[Member, ...],
        stored: StoredState,
        clock: timing.Clock,
        draw_random: Callable[[], float],
        get_unix_time: Callable[[], float],
    ) -> None:
        super().__init__(name, founding_members, stored, clock, draw_random)
        self._get_unix_time = get_unix_time
        self.leadership: Leadership | None = None
        # An election stays open during later pre-votes, since a slow disk delays its votes.
        self.election: Election | None = None
        self._pre_vote: Election | None = None
        self._is_vote_unsynced = False
        self.is_removed = False
        # The disk status and the time of each peer's last message.
        self.contacts: dict[str, tuple[DiskStatus, float]] = {}
        # The last position and the time of each voter's last request for this replica's vote.
        self.candidacies: dict[str, tuple[Position, float]] = {}
        # How long the driver takes to hear from every running replica that knows this one.
        self.contact_delay_seconds = 0.0
        # The voters that ran at the vouch. The operator did not give their data up.
        self._awaited_names: set[str] = set()
        # The voters that have been unreachable since before the vouch, which gave their data up.
        self._abandoned_names: set[str] = set()
        # The voters whose last granted vote named a committed entry that this log lacks.
        self.diverged_names: set[str] = set()
        # The peer from which the driver should fetch a snapshot. The driver clears it.
        self.snapshot_source: str | None = None
        # The leader that the driver should probe. The driver clears it.
        self.probe_target: str | None = None
        self._probe = LeaderProbe(clock)
        self.speeds = SpeedComparison(self)
        # The log equals the current leader's through this index.
        self._verified_index = 0
        # The commit index in the last heartbeat, which the log may not have reached.
        self.leader_commit_index = 0
        self.leader_contact_time = 0.0
        self._campaign_time = 0.0
        self._is_campaign_extended = False
        self._campaign_retry_seconds = timing.CAMPAIGN_RETRY_SECONDS
        self.restore_snapshot(stored.snapshot)
        is_active = self.disk_status is DiskStatus.ACTIVE
        if is_active and self._precedes_vouch(self.log.get_last_position()):
            # The vouch is durable, but not which voters ran at it.
            self._awaited_names = set(self.voter_names) - {name}
            self.candidacies = dict.fromkeys(sorted(self._awaited_names), _UNKNOWN_CANDIDACY)
        self._schedule_campaign(self._draw_random() * timing.CAMPAIGN_RETRY_SECONDS)

    def restore_snapshot(self, snapshot: SnapshotInfo) -> None:
        """Continue from a snapshot that the driver has made durable."""
        if snapshot.current_term > self.term:
            self._enter_term(snapshot.current_term)
        if self.log.adopt_snapshot(snapshot):
            self._unwritten_reset = snapshot.position
            self._unwritten_entries = []
            self._is_dirty = True
            self.synced_index = self._in_flight_index = self.commit_index = 0
        self.commit_index = max(self.commit_index, snapshot.position.index)
        self._update_members()

    # Recovery

    @property
    def epoch(self) -> int:
        """A number that rises whenever a majority of the disks may have been rolled back."""
        return get_epoch(self.term)

    def vouch(self, running_names: Collection[str] = ()) -> None:
        """Become active on an operator's word that the disk is current.

        running_names are the other voters that have answered the operator.
        """
        self._abandoned_names = set(filter(self.is_unreachable, self.voter_names))
        self._abandoned_names.difference_update(running_names)
        for name in running_names:
            _, request_time = self.candidacies.get(name, _UNKNOWN_CANDIDACY)
            if not self.clock.is_recent(request_time, timing.UNREACHABLE_SECONDS):
                self.candidacies[name] = _UNKNOWN_CANDIDACY
        self._awaited_names = set(running_names)
        self._awaited_names.update(self._get_newer_candidates())
        self._enter_epoch(self.draw_id(), EpochCause.VOUCH)
        self._accept_vouch()

    def is_unreachable(self, name: str) -> bool:
        """Return whether name is a peer that has sent no message for UNREACHABLE_SECONDS."""
        contact = self.contacts.get(name)
        is_recent = contact and self.clock.is_recent(contact[1], timing.UNREACHABLE_SECONDS)
        return name != self.name and not is_recent

    def is_awaiting_unreachable_voter(self) -> bool:
        """Return whether elections wait for a voter that has failed since the vouch."""
        return not self.leader and any(map(self.is_unreachable, self.list_preferred_candidates()))

    def list_replaceable_voters(self, running_names: Collection[str] = ()) -> list[str]:
        """Return the unreachable voters, if empty disks under their names would elect a leader.

        That takes a running majority whose disks show no loss, and starts no vouched epoch. A
        minority without a loss counts too: a vouch cannot elect it, and the others may be intact.
        running_names are the other voters that have answered the operator.
        """
        absent_names = list(filter(self.is_unreachable, self.voter_names))
        intact_count = sum(
            (self.disk_status if name == self.name else self.contacts[name][0])
            in (DiskStatus.ACTIVE, DiskStatus.RECOVERING)
            for name in self.voter_names
            if name not in absent_names
        )
        position = self.log.get_last_position()
        running_count = len(self.voter_names) - len(set(absent_names).difference(running_names))
        required_count = min(get_majority(len(self.voter_names)), running_count)
        is_intact = intact_count >= required_count and position.index
        return absent_names if is_intact and not self._precedes_vouch(position) else []

    def _accept_vouch(self) -> None:
        self.activate()
        self._run_after_sync(self._expedite_campaign)

    def _enter_epoch(self, random_id: int, cause: EpochCause) -> None:
        unix_time = self._get_unix_time()
        self._enter_term(compute_first_term(self.term, unix_time, cause, random_id))

    def _precedes_vouch(self, position: Position) -> bool:
        """Return whether a vouch started the current epoch, and position is in an earlier one."""
        return is_vouched(self.term) and get_epoch(position.term) != self.epoch

    def _get_newer_candidates(self) -> dict[str, Position]:
        """Return the last position of each running voter whose log is more complete."""
        return {
            name: position
            for name, (position, request_time) in self.candidacies.items()
            if self._compare_log(position) > 0
            and not self._is_known_removed(name, position)
            and (
                name in self._awaited_names
                or self.clock.is_recent(request_time, timing.UNREACHABLE_SECONDS)
            )
        }

    def list_preferred_candidates(self) -> list[str]:
        """Return the voters to which this one yields after a vouch, since they have more data."""
        positions = self._get_newer_candidates()
        return [name for name, position in positions.items() if self._precedes_vouch(position)]

    def list_unknown_voters(self) -> list[str]:
        """Return the running voters that were added after this log ends."""
        return [name for name in self._get_newer_candidates() if name not in self.voter_names]

    def _may_have_unknown_voters(self, position: Position) -> bool:
        """Return whether the group may have grown after position, which unanimity cannot show."""
        return self.clock.now < self.contact_delay_seconds or any(
            self.candidacies[name][0].compare_to(position) > 0
            for name in self.list_unknown_voters()
        )

    def _adopt_membership(self, record: RecordedMembership | None) -> None:
        """Campaign among the members of a peer's record, if this replica knows no later entry."""
        if not record or self.leader or not record.has_member(self.name):
            return
        own = self.later_membership
        if record.position.compare_to(own.position if own else self.log.get_last_position()) > 0:
            self.later_membership = record
            self.election = self._pre_vote = None
            self._update_members()

    def _is_known_removed(self, name: str, last_position: Position) -> bool:
        """Return whether name lacks its own removal. A vouch gives up entries, but no record."""
        later = self.later_membership
        if not later or later.has_member(name):
            return False
        return later.position.compare_to(last_position) > 0

    # Timers and hints

    def _schedule_campaign(self, delay_seconds: float, is_extended: bool = False) -> None:
        self._campaign_time = self.clock.now + delay_seconds
        self._is_campaign_extended = is_extended

    def _restart_election_timer(self) -> None:
        jitter_seconds = self._draw_random() * timing.ELECTION_JITTER_SECONDS
        self._schedule_campaign(timing.ELECTION_TIMEOUT_SECONDS + jitter_seconds, is_extended=True)

    def _expedite_campaign(self) -> None:
        self._campaign_retry_seconds = timing.CAMPAIGN_RETRY_SECONDS
        self._schedule_campaign(self._draw_random() * timing.CAMPAIGN_RETRY_SECONDS)

    def _get_campaign_time(self) -> float:
        return self._campaign_time + self._is_campaign_extended * self.clock.extension_seconds

    def _get_probe_time(self) -> float:
        is_probing = self.leader and self.name in self.voter_names
        return self._probe.get_due_time() if is_probing else math.inf

    def get_tick_delay(self) -> float:
        """Return the number of seconds after which tick is due."""
        if self.leadership:
            due_time = min(self.leadership.heartbeat_time, self.leadership.keepalive_time)
        else:
            due_time = min(self._get_campaign_time(), self._get_probe_time())
        return max(0.0, min(due_time - self.clock.now, timing.MAX_TICK_SECONDS))

    def tick(self) -> None:
        """Act on the timeouts that have expired."""
        now = self.clock.now
        if self.leadership:
            if not self.leadership.has_quorum():
                self.leadership = self.leader = None
                self._restart_election_timer()
            self._compare_speeds()
        elif now >= self._get_campaign_time():
            self._start_pre_vote()
        elif now >= self._get_probe_time():
            if self._probe.sent_time is None:
                self._probe.sent_time, self.probe_target = now, self.leader
            else:
                self._probe.is_overdue = True
                self._schedule_first_campaign()

    def _compare_speeds(self) -> None:
        leadership = self.leadership
        if not self.speeds.is_enabled or not leadership or leadership.is_transferring():
            return
        if successor := self.speeds.choose_successor(leadership.get_successors()):
            leadership.start_transfer(successor)

    def handle_probe_response(self, name: str) -> None:
        """Record that the leader's process runs. Only a heartbeat shows that it still leads."""
        probe = self._probe
        if name != self.leader or probe.sent_time is None:
            return
        self.clock.observe_delay(self.clock.now - probe.sent_time)
        if probe.is_overdue:
            self._pre_vote = None
            self._restart_election_timer()
        probe.record_contact()

    def handle_peer_connected(self) -> None:
        """Campaign soon unless a leader is in contact or expected, since a quorum may now exist."""
        if not self._is_campaign_extended:
            self._expedite_campaign()

    def handle_peer_disconnected(self, name: str) -> None:
        """Suspect a leader whose connection has closed. The pre-vote refutes a wrong suspicion."""
        if name == self.leader and not self.leadership:
            self._schedule_first_campaign()
            self.leader = None

    def _schedule_first_campaign(self) -> None:
        rank = sum(name != self.leader and name < self.name for name in self.voter_names)
        self._schedule_campaign((rank + 0.25) * timing.CAMPAIGN_STAGGER_SECONDS)

    # Elections

    def _enter_term(self, term: int) -> None:
        if self.leadership:
            self._restart_election_timer()
        self.term = term
        self._vote = ""
        self._is_dirty = True
        self._verified_index = 0
        self._is_vote_unsynced = False
        self.leader = self.leadership = self.election = self._pre_vote = None

    def _cast_vote(self, candidate_name: str, candidate_position: Position) -> None:
        """The election timeout counts from the vote's sync. Until then no other campaign counts."""

        def finish_vote() -> None:
            self._is_vote_unsynced = False
            if not self.leader and self._is_campaign_extended:
                self._restart_election_timer()

        self._vote = candidate_name
        is_lost = self._next_disk_status in (DiskStatus.STALE, DiskStatus.RESTORED)
        if is_lost and get_epoch(candidate_position.term) != self.epoch:
            self._voted_epoch = self.epoch
        self._is_disk_new &= candidate_position.index > 0
        self._is_dirty = self._is_vote_unsynced = True
        self._pre_vote = None
        self._restart_election_timer()
        self._run_after_sync(finish_vote)

    def _start_pre_vote(self) -> None:
        if self._is_vote_unsynced and not self.leader:
            self._restart_election_timer()
            return
        if not self.clock.is_recent(self.leader_contact_time, timing.ELECTION_TIMEOUT_SECONDS):
            self.leader = None
        retry_seconds = self._campaign_retry_seconds
        if self.clock.now >= self.contact_delay_seconds:
            self._campaign_retry_seconds = min(2 * retry_seconds, timing.ELECTION_TIMEOUT_SECONDS)
        self._schedule_campaign(retry_seconds * (1 + self._draw_random()))
        if self.name in self.voter_names:
            self._pre_vote = self._request_votes(self.draw_id(), is_pre_vote=True)
            self._count_own_vote(self._pre_vote)
        elif self.is_member:
            # A learner counts no responses. They only tell it whether it has been removed.
            self._request_votes(self.draw_id(), is_pre_vote=True)

    def _start_election(self, pre_vote: Election | None) -> None:
        election_id, position = self.draw_id(), self.log.get_last_position()
        # A term of an epoch without an entry here may have come from a disk of another history.
        if (pre_vote and pre_vote.may_lack_entries()) or get_epoch(position.term) != self.epoch:
            cause = EpochCause.RESTART
            if self._precedes_vouch(position):
                cause = EpochCause.VOUCH
            elif pre_vote and pre_vote.has_lost_majority():
                cause = EpochCause.RESTORE
            self._enter_epoch(election_id, cause)
        else:
            self._enter_term(self.term + 1)
        self._cast_vote(self.name, position)
        # The requests need not wait for the disk, because no later process has this election id.
        election = self.election = self._request_votes(election_id, is_pre_vote=False)
        election.prior_nonces = pre_vote.get_nonces() if pre_vote else {}
        self._run_after_sync(partial(self._count_own_vote, election))

    def _request_votes(self, election_id: int, is_pre_vote: bool) -> Election:
        for name in self.voter_names:
            if name != self.name:
                self._send_vote_request(name, election_id, is_pre_vote)
        return Election(election_id, is_pre_vote, self.name, self.voter_names)

    def _send_vote_request(self, name: str, election_id: int, is_pre_vote: bool) -> None:
        positions = self.log.get_last_position(), self.get_commit_position()
        is_voter = self.name in self.voter_names
        request = messages.VoteRequest(election_id, is_pre_vote, *positions, is_voter)
        request.abandoned_names = tuple(sorted(self._abandoned_names))
        request.later_membership = self.later_membership
        self.send(name, request)

    def _build_vote_response(
        self, request: messages.VoteRequest, is_granted: bool, is_removed: bool = False
    ) -> messages.VoteResponse:
        position = self.get_commit_position()
        return messages.VoteResponse(
            request.election_id, is_granted, is_removed, position, self.later_membership
        )

    def _count_own_vote(self, election: Election) -> None:
        self._check_new_disk(self.log.get_last_position())
        if election is self.election or election is self._pre_vote:
            self._count_vote(election, self.name, self.nonce, self.disk_status)

    def _count_vote(
        self, election: Election, name: str, nonce: int, disk_status: DiskStatus
    ) -> None:
        election.grants[name] = (nonce, disk_status)
        has_active_majority = election.has_active_majority()
        position = self.log.get_last_position()
        if not (has_active_majority or election.is_unanimous()):
            # A vouch for a majority's logs covers a more complete one.
            if (
                election.is_pre_vote
                and self._precedes_vouch(position)
                and not election.may_lack_entries()
            ):
                self._accept_vouch()
            return
        if election.is_pre_vote:
            is_unsafe = election.may_lack_entries() and self._may_have_unknown_voters(position)
            if not is_unsafe and not self.list_preferred_candidates():
                self._start_election(election)
            return
        self.election = self._pre_vote = None
        self.leader = self.name
        self._abandoned_names.clear()
        self._awaited_names.clear()
        self.is_removed = False
        self.leadership = Leadership(self, {} if has_active_majority else election.get_nonces())

    def _compare_log(self, other: Position) -> int:
        """Return 1 if a log that ends at other is more complete than this one, -1 if less."""
        return other.compare_to(self.log.get_last_position())

    def _handle_pre_vote_request(self, sender: str, request: messages.VoteRequest) -> None:
        self._awaited_names.difference_update(request.abandoned_names)
        if sender == self.leader:
            self.handle_peer_disconnected(sender)
        has_leader = bool(self.leadership) or (
            self.leader is not None
            and not self._probe.is_overdue
            and self.clock.is_recent(self.leader_contact_time, timing.LEADER_STICKINESS_SECONDS)
        )
        comparison = self._compare_log(request.last_position)
        member = next((item for item in self.members if item.name == sender), None)
        is_learner = bool(member and member.is_learner)
        is_election_due = not (has_leader or self._is_vote_unsynced or is_learner)
        is_preferred = all(
            request.last_position.compare_to(self.candidacies[name][0]) >= 0
            for name in self.list_preferred_candidates()
        )
        # The later voters do not contact a candidate that they have removed.
        is_recovering = self.disk_status is not DiskStatus.ACTIVE
        is_unsafe = is_recovering and self._may_have_unknown_voters(request.last_position)
        is_granted = is_election_due and comparison >= 0 and is_preferred and not is_unsafe
        is_granted &= not self._is_known_removed(sender, request.last_position)
        # Of two simultaneous pre-candidates one yields, which avoids a split vote.
        if is_granted and (comparison > 0 or sender < self.name):
            self._pre_vote = None
        elif is_election_due and comparison < 0 and not self.election:
            # The sender would vote for this replica now, though it may have refused a moment ago.
            self._campaign_without_delay(sender)
        is_removed = bool(self.leadership) and not member
        if is_removed and self.log.lacks_position(request.commit_position):
            self.send(sender, messages.Diverged())
        else:
            self.send(sender, self._build_vote_response(request, is_granted, is_removed))

    def _campaign_without_delay(self, voter_name: str) -> None:
        if self._pre_vote:
            self._send_vote_request(voter_name, self._pre_vote.election_id, is_pre_vote=True)
        elif not self._is_campaign_extended:
            self._schedule_campaign(0)

    def _handle_vote_request(self, sender: str, request: messages.VoteRequest) -> None:
        # A vote is never repeated: the candidate may have lost its disk after it led this term.
        is_granted = not self._vote and self._compare_log(request.last_position) >= 0
        if is_granted:
            self._cast_vote(sender, request.last_position)
        self._send_after_sync(sender, self._build_vote_response(request, is_granted))

    def _handle_vote_response(self, sender: str, response: messages.VoteResponse) -> None:
        self.is_removed |= response.is_removed and not self.leader
        elections = (self.election, self._pre_vote)
        election = next((e for e in elections if e and e.election_id == response.election_id), None)
        if not election:
            return
        if response.is_granted and self.log.lacks_position(response.commit_position):
            self.diverged_names.add(sender)
        elif response.is_granted:
            self.diverged_names.discard(sender)
            self._awaited_names.discard(sender)
            self._count_vote(election, sender, response.nonce, response.disk_status)
        elif not election.is_pre_vote:
            # The vote may be split, so the full election timeout would be wasted.
            self._schedule_campaign(self._campaign_retry_seconds * (0.5 + self._draw_random()))

    # Messages

    def handle_message(self, sender: str, message: messages.Message) -> None:
        """Handle a message from another replica, or a request to this one as leader."""
        self.contacts[sender] = (message.disk_status, self.clock.now)
        self._abandoned_names.discard(sender)
        if isinstance(message, messages.VoteRequest) and message.is_voter:
            self.candidacies[sender] = (message.last_position, self.clock.now)
            self._check_new_disk(message.last_position)
        if isinstance(message, messages.VoteRequest | messages.VoteResponse):
            self._adopt_membership(message.later_membership)
            if self._clear_handled_loss(message.commit_position):
                self._pre_vote = None
        if message.term > self.term:
            if is_vouched(message.term):
                # A later vouch decides whose data is given up.
                self._abandoned_names.clear()
            self._enter_term(message.term)
        if message.term < self.term:
            if isinstance(message, messages.Heartbeat | messages.VoteRequest):
                # Tells the sender the current term.
                self.send(sender, messages.VoteResponse(0, is_granted=False))
        elif isinstance(message, messages.VoteRequest):
            if message.is_pre_vote:
                self._handle_pre_vote_request(sender, message)
            else:
                self._handle_vote_request(sender, message)
        elif isinstance(message, messages.VoteResponse):
            self._handle_vote_response(sender, message)
        elif isinstance(message, messages.SpeedReport):
            self.speeds.handle_report(sender, message)
            self._compare_speeds()
        elif self.leadership:
            self.leadership.handle_message(sender, message)
        else:
            self._handle_leader_message(sender, message)

    def _handle_leader_message(self, sender: str, message: messages.Message) -> None:
        if isinstance(message, messages.Append):
            self._follow_leader(sender)
            self._handle_append(sender, message)
        elif isinstance(message, messages.Keepalive) and sender == self.leader:
            self._follow_leader(sender)
        elif isinstance(message, messages.Heartbeat):
            self._handle_heartbeat(sender, message)
        elif isinstance(message, messages.Activate) and message.receiver_nonce == self.nonce:
            self._follow_leader(sender)
            self.activate()
            self._send_after_sync(sender, messages.HeartbeatResponse(0))
        elif isinstance(message, messages.TimeoutNow) and self.name in self.voter_names:
            self._start_election(None)
        elif isinstance(message, messages.SpeedProbe):
            self.speeds.handle_probe(sender, message)
        elif isinstance(message, messages.Diverged):
            raise DivergedError

    def _handle_heartbeat(self, leader: str, message: messages.Heartbeat) -> None:
        # The leader may not yet know of a restarted replica's nonce.
        if message.expects_response or leader != self.leader:
            response = messages.HeartbeatResponse(message.read_round, self.recorded_index or 0)
            self.send(leader, response)
        self._follow_leader(leader)
        self.required_record_index = message.required_record_index
        position = message.commit_position
        self.leader_commit_index = position.index
        if position.index > self.commit_index and self.log.has_position(position):
            self._advance_commit(position.index, position.index)

    def _follow_leader(self, leader: str) -> None:
        if leader == self.leader:
            silence_seconds = self.clock.now - self.leader_contact_time
            is_voter = self.name in self.voter_names
            expected_seconds = timing.KEEPALIVE_SECONDS if is_voter else timing.HEARTBEAT_SECONDS
            self.clock.observe_delay(silence_seconds - expected_seconds)
        self.leader = leader
        self.take_later_membership()
        self.election = self._pre_vote = None
        self._probe.record_contact()
        self.is_removed = False
        self.diverged_names.clear()
        self._abandoned_names.clear()
        self._awaited_names.clear()
        self.leader_contact_time = self.clock.now
        self._campaign_retry_seconds = timing.CAMPAIGN_RETRY_SECONDS
        self._restart_election_timer()

    def _advance_commit(self, verified_index: int, leader_commit_index: int) -> None:
        self._verified_index = max(self._verified_index, verified_index)
        self.commit_index = max(self.commit_index, min(leader_commit_index, self._verified_index))

    def _check_history(self, epoch_starts: tuple[EpochStart, ...]) -> None:
        """Raise DivergedError if following a leader with epoch_starts could erase a commit."""
        if is_in_other_history(self.get_commit_position(), epoch_starts):
            raise DivergedError
        position = self.log.get_last_position()
        for start in epoch_starts:
            # This replica may have acknowledged such an entry without learning of its commit.
            has_lost_entry = position.term < start.term and position.compare_to(start.previous) > 0
            if has_lost_entry and is_vouched(start.term):
                raise DivergedError

    def _handle_append(self, leader: str, message: messages.Append) -> None:
        log = self.log
        if message.epoch_starts:
            self._check_history(message.epoch_starts)
        if not log.has_position(message.previous):
            if message.offers_snapshot and message.previous.index > self.commit_index:
                self.snapshot_source = leader
            elif log.base.index <= message.previous.index <= self.commit_index:
                raise DivergedError
            positions = log.get_last_position(), log.get_position(self.commit_index)
            self.send(leader, messages.AppendRejected(message.epoch, *positions))
            return
        for entry in message.entries:
            if entry.index > log.last_index or log.get_position(entry.index).term != entry.term:
                self.append_entry(entry)
        self._advance_commit(message.previous.index + len(message.entries), message.commit_index)
        if message.expects_response:
            self._send_after_sync(leader, messages.AppendAccepted(self._verified_index))
