"""A whole replica without I/O: the core, the local requests and the state machine.

The asyncio driver and the simulator both run this class. After any event they call flush.
"""

import math
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial

from riverbend.consensus import messages
from riverbend.consensus.core import RaftCore
from riverbend.consensus.file_quorum import FileQuorum, compute_file_quorum
from riverbend.consensus.raft_state import StoredState
from riverbend.consensus.records import DiskStatus, SnapshotInfo, WriteBatch
from riverbend.consensus.requests import Completion, RequestTracker
from riverbend.consensus.state_machine import (
    MembershipObserver,
    StateMachine,
    VersionedState,
    apply_entry,
)
from riverbend.consensus.status import describe_problem
from riverbend.consensus.timing import (
    MAX_TICK_SECONDS,
    PROBE_INTERVAL_SECONDS,
    SUBSCRIPTION_RENEWAL_SECONDS,
    Clock,
)
from riverbend.system.configuration import Member
from riverbend.system.errors import (
    ConflictError,
    InvalidRequestError,
    RiverbendError,
    UnavailableError,
)

MAX_COMMAND_BYTES = 32 * 2**20
_MAX_CACHED_BYTES = 96 * 2**20
# Below this size, the cache is trimmed only once per tick, and so at least at this interval.
_EVICTION_BYTES, _EVICTION_SECONDS = 2**18, 2.0
# Timers may fire slightly early, and must not spin when they do.
_MIN_TICK_SECONDS = 0.002
_RESPONSE_TYPES = (messages.ProposeResponse, messages.ReadResponse, messages.MembershipResponse)


@dataclass(slots=True)
class Effects:
    """What the driver must do next."""

    # The receiver's name with each message. They may be sent at once.
    outgoing: list[tuple[str, messages.Message]]
    # To be synced and recorded in the witness, before a call of core.handle_synced.
    write_batch: WriteBatch | None
    # The peer from which to fetch a snapshot for restore_snapshot, unless a fetch is running.
    snapshot_source: str | None
    # The leader to probe. Its response is passed to core.handle_probe_response.
    probe_target: str | None
    # What to measure for core.speeds.send_report.
    speed_probe: messages.SpeedProbe | None
    # True if flush must be called again without a further event.
    has_more: bool


class ConsensusNode:
    """One replica. founding_members is empty if it joins an existing group.

    The driver advances clock before each event, and calls tick at tick_time.
    """

    def __init__(
        self,
        name: str,
        founding_members: tuple[Member, ...],
        stored: StoredState,
        state_machine: StateMachine,
        monotonic_time: float,
        draw_random: Callable[[], float],
        get_unix_time: Callable[[], float],
    ) -> None:
        self.clock = Clock(monotonic_time)
        self.core = RaftCore(name, founding_members, stored, self.clock, draw_random, get_unix_time)
        self._get_migration_problem: Callable[[], str] = lambda: ""
        if isinstance(state_machine, VersionedState):
            self.core.first_command = state_machine.first_command
            self._get_migration_problem = state_machine.get_migration_problem
        self.applied_index = stored.snapshot.position.index
        # The first flush sets both. The second disregards a leader's deferred appends.
        self.tick_time = self._regular_tick_time = math.inf
        self._last_tick_time = monotonic_time
        self._applied_term = stored.snapshot.position.term
        self._state_machine = state_machine
        self._observe_membership = (
            state_machine.observe_membership
            if isinstance(state_machine, MembershipObserver)
            else None
        )
        self._requests = RequestTracker(self.core)
        self._subscriber_count = 0
        # An index that is not yet both synced and applied, and the time since which that holds.
        self._pending_index, self._pending_time = 0, 0.0
        # The term of the last Subscribe message, and the time at which the next is due.
        self._subscription_renewal = (0, 0.0)

    @property
    def is_active(self) -> bool:
        """Whether this replica is a member that has recovered, and so may serve clients."""
        core = self.core
        is_member = core.is_member and not core.is_removed
        return is_member and core.disk_status is DiskStatus.ACTIVE

    @property
    def is_leader(self) -> bool:
        """Whether this replica leads and has applied every entry of earlier terms."""
        leadership = self.core.leadership
        if not leadership or self.applied_index < leadership.first_index:
            return False
        return self.is_active and not self._get_migration_problem()

    def measure_lag_seconds(self) -> float:
        """Return a lower bound of the time for which an entry has awaited its sync or apply."""
        core = self.core
        last_index = max(core.log.last_index, core.leader_commit_index)
        if min(core.synced_index, self.applied_index) >= min(self._pending_index, last_index):
            self._pending_index, self._pending_time = last_index, self.clock.now
        return self.clock.now - self._pending_time

    def propose(self, command: bytes, timeout_seconds: float, complete: Completion) -> None:
        """Replicate a command. After UnavailableError it may still be applied."""
        if len(command) > MAX_COMMAND_BYTES:
            message = f"the command has {len(command)} bytes, and the limit is {MAX_COMMAND_BYTES}"
            complete(None, InvalidRequestError(message))
        elif self._admit_request(complete):
            deadline = self.clock.monotonic_time + timeout_seconds
            self._requests.add_proposal(command, deadline, complete)

    def request_read(self, timeout_seconds: float, complete: Completion) -> None:
        """Complete once the applied state includes all that was committed before this call."""
        if self._get_migration_problem():
            complete = partial(self._complete_read_if_migrated, complete)
        if self._admit_request(complete):
            self._requests.add_read(self.clock.monotonic_time + timeout_seconds, complete)

    def _complete_read_if_migrated(
        self, complete: Completion, result: object, error: RiverbendError | None
    ) -> None:
        if not error and (problem := self._get_migration_problem()):
            error = UnavailableError(f"{self.core.name} is unavailable: {problem}")
        complete(result, error)

    def change_membership(
        self,
        name: str,
        new_member: Member | None,
        timeout_seconds: float,
        complete: Completion,
        known_index: int | None = None,
        is_announcement: bool = False,
    ) -> None:
        """Add new_member or, if that is None, remove name. See MembershipRequest."""
        if self._admit_request(complete):
            deadline = self.clock.monotonic_time + timeout_seconds
            self._requests.add_membership_change(
                (name, new_member, known_index, is_announcement), deadline, complete
            )

    def get_file_quorum(self) -> FileQuorum:
        """Return the replicas that must store a file before a command refers to it."""
        core = self.core
        return compute_file_quorum(core.voter_names, core.log.memberships[-1], self.applied_index)

    def add_subscriber(self) -> bool:
        """Learn of each commit at once, until remove_subscriber. Return whether a flush is due."""
        self._subscriber_count += 1
        return self._renew_subscription()

    def remove_subscriber(self) -> None:
        """Undo one call of add_subscriber."""
        self._subscriber_count -= 1

    def _renew_subscription(self) -> bool:
        core, now = self.core, self.clock.now
        if core.leadership or not core.leader or (core.term, now) < self._subscription_renewal:
            return False
        self._subscription_renewal = (core.term, now + SUBSCRIPTION_RENEWAL_SECONDS)
        core.send(core.leader, messages.Subscribe())
        return True

    def _admit_request(self, complete: Completion) -> bool:
        if not self.is_active:
            complete(None, UnavailableError(self._describe_failure()))
        return self.is_active

    def _describe_failure(self) -> str:
        problem = describe_problem(self.core) or "the group did not commit before the timeout"
        return f"{self.core.name} is unavailable: {problem}"

    def has_blocked_requests(self) -> bool:
        """Return whether a request is pending that applying an entry may have unblocked."""
        return self._requests.has_blocked_requests()

    def abort_requests(self) -> None:
        """Fail all pending requests, because the replica is stopping."""
        self._requests.expire_requests(math.inf, lambda: f"{self.core.name} is stopping")

    def check_vouch(self) -> None:
        """Raise ConflictError unless this replica depends on an operator to become active."""
        core = self.core
        if core.disk_status is DiskStatus.ACTIVE and not core.is_awaiting_unreachable_voter():
            raise ConflictError(f"{core.name} has already recovered")
        # A voter that was added to its group knows no members once it has lost its disk.
        if core.name not in core.voter_names and not core.candidacies:
            raise ConflictError(f"{core.name} is not a voting member of its group")
        if core.leader:
            raise ConflictError(f"{core.name} is recovering from {core.leader} by itself")

    def handle_message(self, sender: str, message: messages.Message) -> None:
        """Handle a message from the replica named sender."""
        if isinstance(message, _RESPONSE_TYPES):
            self._requests.handle_response(message)
        else:
            self.core.handle_message(sender, message)

    def tick(self) -> None:
        """Act on the timeouts that have expired."""
        self.clock.observe_delay(self.clock.monotonic_time - self.tick_time)
        self.tick_time = self._regular_tick_time = math.inf
        self._last_tick_time = self.clock.monotonic_time
        self.core.tick()
        if self._requests.has_requests():
            self._requests.expire_requests(self.clock.monotonic_time, self._describe_failure)
        self._evict_entries()

    def _evict_entries(self) -> None:
        """Drop the cached entries that are applied, and that no follower needs."""
        if self.core.log.cached_byte_count:
            self.core.log.evict_entries(self.get_needed_index(self.applied_index))

    def flush(self) -> Effects:
        """Collect the effects of all events since the last call, and update tick_time."""
        core = self.core
        requests = self._requests
        has_more = requests.has_requests() and requests.flush(self._applied_term)
        if core.leadership:
            self._deliver_local_messages()
            core.leadership.flush()
            self._deliver_local_messages()
            has_more = has_more or core.leadership.has_unsent_entries()
        elif self._subscriber_count:
            self._renew_subscription()
        requests.complete_queries(self.applied_index)
        if core.log.cached_byte_count > _EVICTION_BYTES:
            self._evict_entries()
            core.log.evict_entries(core.synced_index, _MAX_CACHED_BYTES)
        self._update_tick_time()
        self.measure_lag_seconds()
        effects = Effects(
            core.outbox,
            core.take_write_batch(),
            core.snapshot_source,
            core.probe_target,
            core.speeds.probe,
            has_more,
        )
        core.outbox = []
        core.snapshot_source = core.probe_target = core.speeds.probe = None
        return effects

    def _update_tick_time(self) -> None:
        core, now = self.core, self.clock.monotonic_time
        delay_seconds = core.get_tick_delay()
        tick_time = self._regular_tick_time
        # Each message of its leader postpones a follower's tick, which would find nothing to do.
        if delay_seconds > PROBE_INTERVAL_SECONDS / 2 and not core.leadership:
            interval_seconds = (
                MAX_TICK_SECONDS if self._requests.has_requests() else _EVICTION_SECONDS
            )
            tick_time = max(tick_time, self._last_tick_time + interval_seconds)
        tick_time = min(tick_time, now + max(delay_seconds, _MIN_TICK_SECONDS))
        self._regular_tick_time = tick_time
        # A commit ends the stall delay, and so cancels a wake-up that would find nothing to do.
        if core.leadership and (stall_delay := core.leadership.get_stall_delay()):
            tick_time = min(tick_time, self.tick_time, now + max(stall_delay, _MIN_TICK_SECONDS))
        self.tick_time = tick_time

    def _deliver_local_messages(self) -> None:
        core = self.core
        while core.local_messages:
            self.handle_message(core.name, core.local_messages.popleft())

    def apply_next_entry(self) -> int:
        """Apply one entry, while applied_index is below core.commit_index. Return its size."""
        entry = self.core.log.get_entry(self.applied_index + 1)
        if self._observe_membership and entry.command is not None:
            self._observe_membership(self.core.log.get_membership(entry.index).index)
        result = apply_entry(self._state_machine, entry, self._applied_term)
        self.applied_index = entry.index
        self._applied_term = entry.term
        self._requests.complete_proposal(entry.proposal_id, result)
        return entry.get_size()

    def get_needed_index(self, limit: int) -> int:
        """Return the index, at most limit, through which no write or follower needs the log."""
        core = self.core
        if core.leadership:
            limit = min(limit, core.leadership.get_slowest_match_index())
        return min(limit, core.synced_index)

    def can_compact_log(self) -> bool:
        """Return whether the witness names the last record, which compaction never deletes.

        Until this process has synced a batch, the witness may name the record before it.
        """
        return self.core.synced_batch_count > 0

    def describe_snapshot(self) -> SnapshotInfo:
        """Return the description of a snapshot of the state that is applied now."""
        log = self.core.log
        index = self.applied_index
        return SnapshotInfo(
            log.get_position(index),
            log.get_membership(index),
            self.core.term,
            log.get_epoch_starts(index),
        )

    def restore_snapshot(self, snapshot: SnapshotInfo) -> None:
        """Continue from a durable snapshot beyond applied_index, which the driver has opened."""
        self.core.restore_snapshot(snapshot)
        self.applied_index = snapshot.position.index
        self._applied_term = snapshot.position.term
        self._requests.requeue_proposals()
