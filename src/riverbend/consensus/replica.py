"""The asyncio driver: runs a ConsensusNode on real sockets, files and time."""

import asyncio
import contextlib
import dataclasses
import logging
import os
import random
import time
from collections.abc import Awaitable, Callable, Collection, Coroutine, Iterator
from functools import partial
from pathlib import Path
from typing import Any, NoReturn

import apsw

from riverbend.consensus import messages
from riverbend.consensus.file_quorum import FileQuorum
from riverbend.consensus.files import DamagedStorageError
from riverbend.consensus.log_writer import LogWriter
from riverbend.consensus.membership_witness import MembershipWitness
from riverbend.consensus.node import ConsensusNode
from riverbend.consensus.peers import (
    CONTACT_DELAY_SECONDS,
    PeerHandlers,
    PeerNetwork,
    SnapshotRequest,
)
from riverbend.consensus.records import DiskStatus
from riverbend.consensus.requests import Completion
from riverbend.consensus.snapshots import SnapshotManager
from riverbend.consensus.speed_meter import SpeedMeter
from riverbend.consensus.state_machine import StateMachine
from riverbend.consensus.status import build_status, get_role
from riverbend.consensus.storage import Storage
from riverbend.consensus.witness import Witness
from riverbend.protocol.replica_status import REPLACEMENT_ADVICE, ReplicaStatus
from riverbend.system.configuration import Member, NodeConfig, split_address
from riverbend.system.errors import ConflictError, InvalidRequestError, UnavailableError
from riverbend.system.futures import complete_future
from riverbend.system.timers import Timer
from riverbend.transport.identity import Credentials
from riverbend.transport.rpc import Connection

FATAL_EXIT_CODE = 70
_TRANSFER_TIMEOUT_SECONDS = 2.0
_ADDITION_TIMEOUT_SECONDS = 120.0
# A node has taken over 6 s to start on a saturated machine.
_JOINER_TIMEOUT_SECONDS, _JOINER_REDIAL_SECONDS = 15.0, 0.2
_REMOVAL_TIMEOUT_SECONDS = 10.0
_POLL_SECONDS = 0.005
_MAX_FLUSH_DELAY_SECONDS = 0.005
_logger = logging.getLogger(__name__)


class Replica:
    """One member of a replicated group. All methods and callbacks run on the event loop.

    A leader appends at once only to a majority, and followers apply the commands of other replicas
    up to one heartbeat late, which halves their CPU time. Their own proposals and reads do not
    wait, nor does a follower with a subscriber. See journal/consensus-commit-cost.md.

    A storage failure, also in a query of the state, or an exception from apply ends the process.
    """

    _loop: asyncio.AbstractEventLoop
    _node: ConsensusNode
    _snapshots: SnapshotManager
    _log_writer: LogWriter
    _speed_meter: SpeedMeter

    def __init__(
        self, config: NodeConfig, credentials: Credentials, state_machine: StateMachine
    ) -> None:
        # Called after each batch of applied entries.
        self.on_applied: Callable[[], None] | None = None
        # Called when is_leader, is_active or the known leader has changed.
        self.on_role_change: Callable[[], None] | None = None
        # Called when members has changed, in names or in addresses.
        self.on_members_change: Callable[[], None] | None = None
        # Called after a snapshot has replaced the applied state.
        self.on_restored: Callable[[], None] | None = None
        # Returns whether a scan may have run on this machine since the given monotonic time.
        self.has_scanned_since: Callable[[float], bool] = lambda _: False
        # Returns whether a new leader would have to repeat work of this one.
        self.has_work: Callable[[], bool] = lambda: False
        # Returns whether so many callers wait that a checkpoint should be postponed.
        self.is_in_burst: Callable[[], bool] = lambda: False
        # The iterations of the event loop from an event to its messages and applies. With several,
        # a chain of tasks and futures passes in the cheap iterations between two flushes of a busy
        # replica. See journal/run-latency.md.
        self.flush_iteration_count = 1
        self._config = config
        self._state_machine = state_machine
        witness = Witness(Path(config.witness_directory), config.group, config.name)
        self._storage = Storage(config.consensus_directory, witness)
        membership_path = Path(config.certificate).with_suffix(".membership")
        self._membership_witness = MembershipWitness(membership_path)
        handlers = PeerHandlers(
            self._handle_message,
            self._handle_peer_connected,
            self._handle_peer_disconnected,
            self._handle_probe_response,
            self._handle_snapshot_request,
            self._start_task,
        )
        self._network = PeerNetwork(config, credentials, handlers)
        self._tasks: set[asyncio.Task[None]] = set()
        self._checkpoint_task: asyncio.Task[None] | None = None
        self._membership_task: asyncio.Task[None] | None = None
        self._fetch_task: asyncio.Task[None] | None = None
        self._speed_task: asyncio.Task[None] | None = None
        self._timer = Timer(self._handle_timer)
        self._timer_time: float | None = None
        self._is_running = False
        self._is_flush_scheduled = False
        self._reported_members: tuple[Member, ...] = ()
        self._reported_role: tuple[object, ...] = ()

    async def start(self) -> None:
        """Load the disk, open the state machine and join the group. It may not be active yet."""
        self._loop = asyncio.get_running_loop()
        config = self._config
        try:
            stored = await asyncio.to_thread(self._storage.load)
            if stored.matches_witness is None and self._membership_witness.is_disk_stale(stored):
                stored = dataclasses.replace(stored, matches_witness=False)
            later_membership = self._membership_witness.find_later_membership(stored)
            stored = dataclasses.replace(stored, later_membership=later_membership)
            self._node = ConsensusNode(
                config.name,
                () if config.joining else tuple(config.members),
                stored,
                self._state_machine,
                time.monotonic(),
                random.Random().random,
                time.time,
            )
            self._node.core.contact_delay_seconds = CONTACT_DELAY_SECONDS
            self._snapshots = SnapshotManager(
                self._storage,
                self._node,
                self._state_machine,
                self._schedule_flush,
                self._exit_process,
            )
            self._snapshots.open_state()
            await self._snapshots.save_schema()
            await self._network.start()
        except BaseException as error:
            self._discard_witness(error)
            self._storage.close()
            if isinstance(error, apsw.Error | DamagedStorageError):
                message = f"cannot open the database in {config.consensus_directory}: {error}"
                raise UnavailableError(message) from error
            raise
        on_synced = partial(self._handle_event, self._node.core.handle_synced)
        self._log_writer = LogWriter(self._storage, on_synced, self._exit_process)
        request_sync = partial(self._handle_event, self._node.core.request_write)
        self._speed_meter = SpeedMeter(
            self._storage.log.sync_timer, request_sync, lambda start: self.has_scanned_since(start)
        )
        self._node.core.speeds.is_enabled = True
        self._node.core.speeds.has_work = lambda: self.has_work()
        self._is_running = True
        self._advance_clock()
        self._flush()

    async def stop(self) -> None:
        """Transfer leadership, fail the pending requests and close the files."""
        if not self._is_running:
            return
        await self.transfer_leadership()
        self._is_running = False
        self._node.abort_requests()
        self._network.close()
        self._timer.cancel()
        async with self._snapshots.file_lock:
            for task in self._tasks:
                task.cancel()
            await asyncio.gather(*self._tasks, return_exceptions=True)
        await self._log_writer.stop()
        await self._run_guarded(self._snapshots.write_checkpoint())
        self._storage.close()

    async def transfer_leadership(self, name: str | None = None) -> None:
        """Transfer leadership to name or to any voter. Do nothing unless that could take over."""
        core = self._node.core
        if not core.leadership or not core.leadership.get_successors():
            return
        if name and name not in core.leadership.get_successors():
            return
        core.leadership.start_transfer(name)
        core.speeds.start_backoff()
        self._schedule_flush()
        deadline = time.monotonic() + _TRANSFER_TIMEOUT_SECONDS
        while core.leader in (core.name, None) and time.monotonic() < deadline:
            await asyncio.sleep(_POLL_SECONDS)

    @property
    def is_leader(self) -> bool:
        """Whether this replica leads and has applied an entry of its term."""
        return self._is_running and self._node.is_leader

    @property
    def is_active(self) -> bool:
        """Whether this replica has recovered and is a member, and so accepts requests."""
        return self._is_running and self._node.is_active

    @property
    def epoch(self) -> int:
        """Rises with each unanimous election or vouch, after which entries may have been lost.

        It is current after a read barrier.
        """
        return self._node.core.epoch

    @property
    def members(self) -> list[Member]:
        """The voters and learners. A joining replica may know none until it has been added."""
        return list(self._network.members)

    def get_file_quorum(self) -> FileQuorum:
        """Return the replicas that must store a file before a command refers to it."""
        return self._node.get_file_quorum()

    def get_status(self) -> ReplicaStatus:
        """Return this replica's view of itself and its group."""
        return build_status(
            self._node.core,
            self._config.group,
            self._node.applied_index,
            self.members,
            self._config.members,
        )

    def get_membership_problem(self) -> str:
        """Return why NAME.membership cannot be written, or "" if its last write succeeded."""
        return self._membership_witness.problem

    def get_warnings(self) -> list[str]:
        """Return what needs an operator, although the group makes progress."""
        leadership = self._node.core.leadership
        warning = leadership.describe_incomplete_growth() if leadership else ""
        warnings = [warning] if warning else []
        if leadership and (name := self._node.core.log.memberships[-1].leaving_name):
            warnings.append(
                f"the removal of {name} is incomplete; repeat `group remove`, or cancel it with "
                "`group add`. Until then new data needs a majority of the other voters"
            )
        return warnings

    def propose(self, command: bytes, timeout_seconds: float = 5.0) -> "asyncio.Future[object]":
        """Replicate an idempotent command, and resolve with the result of applying it here.

        After UnavailableError the command may still be applied.
        """
        return self._submit(partial(self._node.propose, command, timeout_seconds))

    async def read_barrier(self, timeout_seconds: float = 5.0) -> None:
        """Wait until the applied state includes everything that was committed before this call."""
        await self._submit(partial(self._node.request_read, timeout_seconds))

    def measure_lag_seconds(self) -> float:
        """Return for how long an entry of the group has awaited its sync or its apply here."""
        return self._node.measure_lag_seconds()

    async def check_progress(self, timeout_seconds: float) -> None:
        """Raise UnavailableError unless this replica syncs a record and serves a read in time."""
        core, deadline = self._node.core, time.monotonic() + timeout_seconds
        batch_count = core.request_write()
        await self.read_barrier(timeout_seconds)
        while core.synced_batch_count < batch_count:
            if time.monotonic() > deadline:
                raise UnavailableError(f"its disk has not synced a write in {timeout_seconds:g} s")
            await asyncio.sleep(_POLL_SECONDS)

    @contextlib.contextmanager
    def subscribe_to_commits(self) -> Iterator[None]:
        """Apply each commit at once during the block, for a caller that waits for on_applied."""
        self._advance_clock()
        if self._node.add_subscriber():
            self._schedule_flush()
        try:
            yield
        finally:
            self._node.remove_subscriber()

    async def add_member(self, member: Member, known_index: int | None = None) -> None:
        """Bring a running replica that has joining = true up to date, then make it a member."""
        if all(item.name != member.name for item in self.members):
            await self.check_reachable(member)
        elif member in self.members:
            # The log has the addresses at the time of the member's addition.
            logged_members = (item for item in self._node.core.members if item.name == member.name)
            member = next(logged_members, member)
        change_membership = self._node.change_membership
        await self._submit(
            partial(
                change_membership,
                member.name,
                member,
                _ADDITION_TIMEOUT_SECONDS,
                known_index=known_index,
            )
        )

    async def check_reachable(self, member: Member) -> None:
        """Raise InvalidRequestError unless member answers. It may have only just been started."""
        split_address(member.address)
        split_address(member.peer_address)
        reason = f"{member.peer_address} does not answer"
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(_JOINER_TIMEOUT_SECONDS):
                while True:
                    try:
                        (await self._network.dial_member(member)).close()
                        return
                    except UnavailableError as error:
                        reason = str(error)
                    await asyncio.sleep(_JOINER_REDIAL_SECONDS)
        raise InvalidRequestError(
            f"{self._config.name} cannot reach {member.name} ({reason}); check the name and the "
            "address, and that the replica is running"
        )

    async def remove_member(
        self,
        name: str,
        known_index: int | None = None,
        check_copies: Callable[[str], Awaitable[None]] | None = None,
    ) -> None:
        """Remove a member, if it is one. Raise ConflictError if too few voters would remain.

        check_copies(name) raises unless the other voters have the files. See file_quorum.py.
        """
        node = self._node
        request = partial(node.change_membership, name, None, _REMOVAL_TIMEOUT_SECONDS)
        if check_copies:
            await self._submit(partial(request, known_index=known_index, is_announcement=True))
            membership = node.core.log.get_membership(node.applied_index)
            is_member = any(member.name == name for member in membership.members)
            if is_member and membership.leaving_name != name:
                raise ConflictError(f"another change has cancelled the removal of {name}")
            known_index = membership.index
            await check_copies(name)
        try:
            await self._submit(partial(request, known_index=known_index))
        except ConflictError as error:
            if node.core.log.memberships[-1].leaving_name != name:
                raise
            # A refusal would promise that the call has had no effect.
            raise UnavailableError(f"the removal of {name} is incomplete: {error}") from None

    async def vouch(
        self, operator_name: str, running_names: Collection[str] = (), requires_loss: bool = False
    ) -> None:
        """Make this recovering replica active, on an operator's word that its disk is current.

        With requires_loss, raise ConflictError if the group can resume without a vouch.
        """
        core = self._node.core
        # Until then, a running replica with newer data may be unknown.
        await asyncio.sleep(CONTACT_DELAY_SECONDS - core.clock.now)
        self._node.check_vouch()
        if requires_loss and (names := ", ".join(core.list_replaceable_voters(running_names))):
            raise ConflictError(
                "the group's running part shows no loss, and a vouch would count as the loss of "
                f"the group's history. Start or reconnect {names} instead. {REPLACEMENT_ADVICE}"
            )
        position = core.log.get_last_position()
        try:
            await asyncio.to_thread(self._storage.record_vouch, operator_name, position)
        except OSError as error:
            raise UnavailableError(f"{core.name} cannot write vouch.log: {error}") from None
        self._node.check_vouch()
        fields = {"operator": operator_name, "last_index": position.index}
        _logger.warning("an operator vouched for this disk", extra=fields)
        core.vouch(set(running_names) - {core.name})
        self._schedule_flush()
        while self._is_running and core.disk_status is not DiskStatus.ACTIVE:
            await asyncio.sleep(_POLL_SECONDS)

    def _submit(self, request: Callable[[Completion], None]) -> "asyncio.Future[object]":
        future: asyncio.Future[object] = self._loop.create_future()
        if self._is_running:
            self._advance_clock()
            request(partial(complete_future, future))
            self._schedule_flush()
        else:
            complete_future(future, None, UnavailableError(f"{self._config.name} has stopped"))
        return future

    # Failures

    def _discard_witness(self, error: BaseException) -> None:
        """After a failed write, the page cache may hold records that the disk lacks."""
        if isinstance(error, OSError | apsw.IOError | apsw.FullError):
            self._storage.witness.delete()

    def _exit_process(self, error: Exception) -> NoReturn:
        try:
            self._discard_witness(error)
            _logger.critical("the replica cannot continue: %s", error, exc_info=error)
        finally:
            os._exit(FATAL_EXIT_CODE)

    async def _run_guarded(self, coroutine: Coroutine[Any, Any, None]) -> None:
        try:
            await coroutine
        except Exception as error:
            self._exit_process(error)

    def _start_task(self, coroutine: Coroutine[Any, Any, None]) -> "asyncio.Task[None]":
        task = self._loop.create_task(coroutine)
        self._tasks.add(task)
        task.add_done_callback(self._finish_task)
        return task

    def _finish_task(self, task: "asyncio.Task[None]") -> None:
        self._tasks.discard(task)
        if not task.cancelled() and isinstance(error := task.exception(), Exception):
            self._exit_process(error)

    # Events

    def _advance_clock(self) -> None:
        self._node.clock.advance(time.monotonic())

    def _handle_event(self, handler: Callable[..., object], *arguments: object) -> None:
        if not self._is_running:
            return
        self._advance_clock()
        try:
            handler(*arguments)
        except Exception as error:
            self._exit_process(error)
        self._schedule_flush()

    def _handle_message(self, sender: str, message: messages.Message) -> None:
        self._handle_event(self._node.handle_message, sender, message)

    def _handle_peer_connected(self) -> None:
        self._handle_event(self._node.core.handle_peer_connected)

    def _handle_peer_disconnected(self, name: str) -> None:
        self._handle_event(self._node.core.handle_peer_disconnected, name)

    def _handle_probe_response(self, name: str) -> None:
        self._handle_event(self._node.core.handle_probe_response, name)

    def _handle_snapshot_request(
        self, connection: Connection, call_id: int, request: SnapshotRequest
    ) -> None:
        self._start_task(self._snapshots.serve_chunk(connection, call_id, request))

    def _handle_timer(self) -> None:
        self._timer_time = None
        self._handle_event(self._node.tick)

    # Effects

    def _schedule_flush(self) -> None:
        if not self._is_flush_scheduled:
            self._is_flush_scheduled = True
            due_time = time.monotonic() + _MAX_FLUSH_DELAY_SECONDS
            self._loop.call_soon(self._flush_when_due, self.flush_iteration_count, due_time)

    def _flush_when_due(self, iteration_count: int, due_time: float) -> None:
        if iteration_count > 1 and time.monotonic() < due_time:
            self._loop.call_soon(self._flush_when_due, iteration_count - 1, due_time)
        else:
            self._flush()

    def _flush(self) -> None:
        self._is_flush_scheduled = False
        if not self._is_running:
            return
        node = self._node
        try:
            has_more = self._execute_effects()
            has_backlog = self._snapshots.has_backlog()
            if has_backlog:
                self._snapshots.apply_entries()
                has_more = has_more or self._snapshots.has_backlog() or node.has_blocked_requests()
            self._network.check_links(node.clock.now)
            self._start_checkpoint_if_due()
            self._record_membership_if_due()
        except Exception as error:
            self._exit_process(error)
        self._report_role()
        if self._network.members != self._reported_members:
            self._reported_members = self._network.members
            self._notify(self.on_members_change)
        if has_backlog:
            self._notify(self.on_applied)
        if has_more:
            self._schedule_flush()

    def _execute_effects(self) -> bool:
        """Return whether another flush is needed."""
        node = self._node
        self._advance_clock()
        effects = node.flush()
        core = node.core
        joiners = core.leadership.joiners if core.leadership else ()
        self._network.set_members(core.members, joiners, bool(core.leadership))
        if effects.outgoing:
            self._network.send_messages(effects.outgoing)
        if effects.snapshot_source and (not self._fetch_task or self._fetch_task.done()):
            self._fetch_task = self._start_task(self._fetch_snapshot(effects.snapshot_source))
        if effects.write_batch:
            self._log_writer.submit_batch(effects.write_batch)
        if effects.probe_target:
            self._network.send_probe(effects.probe_target)
        if effects.speed_probe and (not self._speed_task or self._speed_task.done()):
            self._speed_task = self._start_task(self._measure_speed(effects.speed_probe))
        if node.tick_time != self._timer_time:
            self._timer_time = node.tick_time
            self._timer.reschedule_after(node.tick_time - time.monotonic())
        return effects.has_more

    async def _measure_speed(self, probe: messages.SpeedProbe) -> None:
        core = self._node.core
        speed = await self._speed_meter.measure_speed(bool(core.leadership), probe.forces_sync)
        self._handle_event(core.speeds.send_report, probe, speed)

    def _start_checkpoint_if_due(self) -> None:
        is_idle = not self._checkpoint_task or self._checkpoint_task.done()
        now = self._node.clock.monotonic_time
        if is_idle and self._snapshots.is_checkpoint_due(now, self.is_in_burst()):
            self._checkpoint_task = self._start_task(self._snapshots.write_checkpoint())

    def _record_membership_if_due(self) -> None:
        witness = self._membership_witness
        self._node.core.recorded_index = witness.get_recorded_index()
        is_idle = not self._membership_task or self._membership_task.done()
        if is_idle and (position := witness.get_due_position(self._node.core)) is not None:
            membership = self._node.core.log.memberships[-1]
            self._membership_task = self._start_task(witness.write_position(position, membership))

    async def _fetch_snapshot(self, source: str) -> None:
        if await self._snapshots.fetch_snapshot(self._network, source):
            self._notify(self.on_restored)
            self._schedule_flush()
            await self._snapshots.save_schema()
        await self._snapshots.delete_unused_files()

    def _report_role(self) -> None:
        core = self._node.core
        if core.speeds.outcome:
            measures, core.speeds.outcome = core.speeds.outcome, None
            _logger.warning("handing over to a faster replica", extra=measures)
        role = (self._node.is_leader, self._node.is_active, core.leader)
        if role != self._reported_role:
            self._reported_role = role
            fields = {"role": get_role(core), "term": core.term, "leader": core.leader}
            _logger.info("the role or the leader changed", extra=fields)
            self._notify(self.on_role_change)

    def _notify(self, callback: Callable[[], None] | None) -> None:
        try:
            if callback:
                callback()
        except Exception:
            _logger.exception("a callback of the replica failed")
