"""A simulated process that runs the production ConsensusNode and a StateMachine."""

import contextlib
import math

from riverbend.consensus.database import open_memory_database
from riverbend.consensus.messages import Speed
from riverbend.consensus.node import ConsensusNode
from riverbend.consensus.records import DiskStatus
from riverbend.consensus.state_machine import WriteBackState
from riverbend.system.errors import UnavailableError
from tests.simulation.disk import Disk

SYNC_SECONDS, FIXED_WORK_SECONDS = 0.002, 0.01


class SimulatedCrashError(BaseException):
    """Unwinds the current event of a replica that has reached its crash point."""


class SimulatedReplica:
    """Offers what Replica does, with a callback complete(result, error) in place of each future.

    A request that is pending at a crash never completes. Code that lives in the replica's process
    sets the on_* callbacks, and uses schedule and run_event so that it pauses and crashes with it.
    """

    def __init__(self, group, name, founding_members):
        self.name = name
        self.disk = Disk()
        self.witness = None
        self.boot_id = b"%r" % group.simulation.now
        # Whether the disk has been replaced and the replica has not recovered since.
        self.has_lost_disk = False
        # The same for a hub replica's blobs, which it repairs after it has recovered.
        self.has_lost_blobs = False
        self.sync_seconds = SYNC_SECONDS
        # Returns the duration of a speed probe's fixed work.
        self.draw_work_seconds = lambda: (
            FIXED_WORK_SECONDS * (1 + group.simulation.random.random() / 4)
        )
        self.core_wait_seconds, self.cores_id = 0.0, name.encode()
        self.clock_offset_seconds = 1_800_000_000
        self.node = self.state_machine = self.database = None
        self.on_start = self.on_crash = None
        self.on_applied = self.on_role_change = self.on_restored = None
        self._group = group
        self._simulation = group.simulation
        self._founding_members = founding_members
        self._paused_events = None
        self._answers_probes = True
        self._crash_countdown = math.inf
        self._on_crash_point = None

    @property
    def is_running(self):
        return self.node is not None

    @property
    def is_active(self):
        return self.is_running and self.node.is_active

    @property
    def is_leader(self):
        return self.is_running and self.node.is_leader

    # Requests

    def propose(self, command, complete, timeout_seconds=5.0):
        self._submit(complete, lambda: self.node.propose(command, timeout_seconds, complete))

    def read_barrier(self, complete, timeout_seconds=5.0):
        """Also checks that the read is linearizable."""
        checked = self._group.checker.track_read(self, complete)
        self._submit(complete, lambda: self.node.request_read(timeout_seconds, checked))

    def change_membership(self, name, new_member, complete, timeout_seconds=5.0):
        arguments = (name, new_member, timeout_seconds, complete)
        self._submit(complete, lambda: self.node.change_membership(*arguments))

    @contextlib.contextmanager
    def subscribe_to_commits(self):
        node = self.node
        if node and node.add_subscriber():
            self._simulation.path_counts["subscription"] += 1
            self._schedule_flush()
        try:
            yield
        finally:
            if node:
                node.remove_subscriber()

    def _submit(self, complete, request):
        if self.is_running:
            self.schedule(0, request)
        else:
            complete(None, UnavailableError(f"{self.name} is down"))

    # Life cycle

    def start(self):
        if self.is_running:
            return
        stored = self.disk.load(self.witness)
        simulation = self._simulation
        self.state_machine = self._group.create_state_machine(self.name)
        self._open_database()
        self.node = ConsensusNode(
            self.name,
            self._founding_members,
            stored,
            self.state_machine,
            simulation.now,
            simulation.random.random,
            lambda: self.clock_offset_seconds + simulation.now,
        )
        self.node.core.speeds.is_enabled = self._group.compares_speeds
        if self.name in self._group.subscribed_names:
            self.node.add_subscriber()
        disk_status = self.node.core.disk_status.name.lower()
        simulation.path_counts[f"start as {disk_status}"] += 1
        self._is_flush_scheduled = self._is_fetching = False
        self._timer_time = self._reported_role = None
        self._group.checker.observe_start(self)
        self.schedule(0, self._notify, "on_start")

    def _open_database(self):
        self.database = open_memory_database(self.disk.database_image)
        self.state_machine.open(self.database)

    def crash(self):
        """Kill the process. The page cache and the witness survive."""
        if self.is_running:
            self.node = self._paused_events = None
            self.disarm_crash()
            self._notify("on_crash")

    def lose_power(self):
        """Crash, lose the witness, and perhaps lose the unsynced write."""
        self.crash()
        self.witness, self.boot_id = None, b"%r" % self._simulation.now
        if self.disk.unsynced_batch and self._simulation.draw_chance(0.7):
            self.disk.unsynced_batch = None
            self._simulation.path_counts["unsynced write lost"] += 1

    def replace_disk(self, disk=None):
        """Crash, and put in an old copy or an empty disk."""
        self.crash()
        self.disk = disk.copy() if disk else Disk()
        self.has_lost_disk = True
        self.has_lost_blobs = self._group.name == "hub"

    def arm_crash(self, effect_count, on_crash_point):
        """Crash after effect_count more effects, and then call on_crash_point."""
        self._crash_countdown, self._on_crash_point = effect_count, on_crash_point

    def disarm_crash(self):
        self._crash_countdown = math.inf

    def pass_crash_point(self, description, effect_count=1):
        """Crash here if the armed countdown has ended. A rare point gives a high effect_count."""
        self._crash_countdown -= effect_count
        if self._crash_countdown < 0:
            self._simulation.path_counts[f"crash {description}"] += 1
            raise SimulatedCrashError

    def pause(self, answers_probes=False):
        """Stop the process or, with answers_probes, only its event loop."""
        if self.is_running and self._paused_events is None:
            self._answers_probes = answers_probes
            self._paused_events = []

    def resume(self):
        events, self._paused_events = self._paused_events or [], None
        for handler, arguments in events:
            self.schedule(0, handler, *arguments)

    # Events

    def schedule(self, delay_seconds, handler, *arguments):
        """Run handler as an event of the current process, unless that crashes first."""
        self._simulation.schedule(delay_seconds, self._run_if_alive, self.node, handler, arguments)

    def _run_if_alive(self, node, handler, arguments):
        if node is self.node:
            self.run_event(handler, *arguments)

    def run_event(self, handler, *arguments):
        """Run handler in the process: now, after a pause, or never if the process is down."""
        if self.node is None:
            return
        if self._paused_events is not None:
            self._paused_events.append((handler, arguments))
            return
        self.node.clock.advance(self._simulation.now)
        try:
            handler(*arguments)
        except SimulatedCrashError:
            self.crash()
            self._on_crash_point()
            return
        if self.node and handler != self._flush:
            self._schedule_flush()

    def _schedule_flush(self):
        if not self._is_flush_scheduled:
            self._is_flush_scheduled = True
            self.schedule(self._simulation.random.random() * 0.0005, self._flush)

    def receive_message(self, sender, message):
        if self.node:
            self.run_event(self.node.handle_message, sender, message)

    def receive_probe(self, sender, _):
        if self._paused_events is not None and not self._answers_probes:
            self._paused_events.append((self.receive_probe, (sender, None)))
        elif self.node:
            deliver = self._group.replicas[sender].receive_probe_response
            self._simulation.network.send(self.name, sender, deliver, None)

    def receive_probe_response(self, sender, _):
        if self.node:
            self.run_event(self.node.core.handle_probe_response, sender)

    def _handle_timer(self, timer_time):
        if timer_time == self._timer_time:
            self._timer_time = None
            self.node.tick()

    def _notify(self, callback_name):
        if callback := getattr(self, callback_name):
            callback()

    # Effects

    def _flush(self):
        self._is_flush_scheduled = False
        node = self.node
        effects = node.flush()
        self._group.checker.observe_flush(self, effects)
        if effects.write_batch:
            self.schedule(0, self._write_batch, effects.write_batch)
        for receiver, message in effects.outgoing:
            self.pass_crash_point("before a send")
            deliver = self._group.replicas[receiver].receive_message
            self._simulation.network.send(self.name, receiver, deliver, message)
        if target := effects.probe_target:
            deliver = self._group.replicas[target].receive_probe
            self._simulation.network.send(self.name, target, deliver, None)
        if effects.speed_probe:
            self._measure_speed(effects.speed_probe)
        if node.core.speeds.outcome:
            node.core.speeds.outcome = None
            self._simulation.path_counts["slow leader"] += 1
        if effects.snapshot_source and not self._is_fetching:
            self._is_fetching = True
            delay_seconds = self._simulation.random.expovariate(5)
            self.schedule(delay_seconds, self._fetch_snapshot, effects.snapshot_source)
        if node.tick_time != self._timer_time:
            self._timer_time = node.tick_time
            delay_seconds = max(0, node.tick_time - self._simulation.now) + 1e-6
            self.schedule(delay_seconds, self._handle_timer, node.tick_time)
        has_applied = self._apply_entries()
        if has_applied or effects.has_more:
            self._schedule_flush()
        role = (node.is_leader, node.is_active, node.core.leader)
        if role != self._reported_role:
            self._reported_role = role
            self._notify("on_role_change")
        if has_applied:
            self._notify("on_applied")

    def _measure_speed(self, probe):
        random = self._simulation.random.random
        work_seconds, sync_seconds = self.draw_work_seconds(), self.sync_seconds * (0.5 + random())
        if probe.forces_sync:
            self.schedule(0, self.node.core.request_write)
        delay_seconds = max(
            0.06 * random() + work_seconds, min(sync_seconds, 0.3) * probe.forces_sync
        )
        send_report = self.node.core.speeds.send_report
        speed = Speed(work_seconds, sync_seconds, self.core_wait_seconds, self.cores_id)
        self.schedule(delay_seconds, send_report, probe, speed)

    def _apply_entries(self):
        node = self.node
        backlog_count = node.core.commit_index - node.applied_index
        if not backlog_count:
            return False
        for _ in range(self._simulation.random.randint(1, backlog_count)):
            self.pass_crash_point("before an apply")
            node.apply_next_entry()
            self._group.checker.observe_apply(self)
        if node.applied_index - self.disk.snapshot.position.index >= self._group.snapshot_interval:
            self.write_checkpoint()
        return True

    def _write_batch(self, batch):
        self.pass_crash_point("before a write")
        self.disk.unsynced_batch = batch
        delay_seconds = self.sync_seconds * (0.5 + self._simulation.random.random())
        self.schedule(delay_seconds, self._sync_batch, batch)

    def _sync_batch(self, batch):
        self.pass_crash_point("before a sync")
        self.disk.sync()
        self.pass_crash_point("before the witness")
        self.witness = batch
        if batch.hard_state.disk_status is DiskStatus.ACTIVE and self.has_lost_disk:
            self.has_lost_disk = False
            self._group.checker.observe_recovery(self)
        self.pass_crash_point("after the witness")
        self.node.core.handle_synced()

    def flush_state(self):
        if isinstance(self.state_machine, WriteBackState):
            self.state_machine.flush()

    def dump_database(self):
        """Return every row as a line of text, with blobs in upper-case hexadecimal."""
        query = "SELECT name FROM sqlite_schema WHERE type = 'table'"
        lines = [
            f"{name} {[item.hex().upper() if isinstance(item, bytes) else item for item in row]}"
            for (name,) in self.database.execute(query).fetchall()
            for row in self.database.execute(f"SELECT * FROM {name}")
        ]
        return "\n".join(sorted(lines))

    def write_checkpoint(self):
        node = self.node
        self.disk.snapshot = node.describe_snapshot()
        self.flush_state()
        self.disk.database_image = self.database.serialize("main")
        self.pass_crash_point("before a compaction", 20)
        if not node.can_compact_log():
            return
        last_index = self.disk.compact(node.get_needed_index(node.applied_index))
        if last_index > node.core.log.base.index:
            node.core.log.compact(last_index)
            self._simulation.path_counts["compaction"] += 1

    def _fetch_snapshot(self, source_name):
        self._is_fetching = False
        source = self._group.replicas[source_name]
        is_blocked = (source_name, self.name) in self._simulation.network.blocked_links
        snapshot = source.disk.snapshot
        if is_blocked or not source.node or snapshot.position.index <= self.node.applied_index:
            return
        self.disk.snapshot, self.disk.database_image = snapshot, source.disk.database_image
        self.pass_crash_point("during a snapshot install", 30)
        self._open_database()
        self.node.restore_snapshot(snapshot)
        self._simulation.path_counts["snapshot install"] += 1
        self._notify("on_restored")
