"""A hub and hospitals: the production HubNode and OwnerNode, each on a SimulatedReplica."""

import collections
import datetime
from functools import partial
from typing import NamedTuple

from riverbend.hub.node import HubNode
from riverbend.owner.node import OwnerNode
from riverbend.protocol.encoding import encode
from riverbend.protocol.hub_calls import PullWork
from riverbend.system.configuration import HUB_GROUP, NodeConfig
from riverbend.system.errors import UnavailableError
from tests.simulation.connection import SimulatedConnection
from tests.simulation.disk import Disk
from tests.simulation.event_loop import SimulatedLoop
from tests.simulation.fakes import raise_error
from tests.simulation.group import SimulatedGroup
from tests.simulation.hub_children import GatewayEnd
from tests.simulation.promise_checker import PromiseChecker

_NEW_YEAR_TIME = datetime.datetime(2031, 1, 1, tzinfo=datetime.UTC).timestamp()
_PULL_TAG = encode("PullWork")
_MIGRATION_TAGS = encode("Migrate"), encode("ApplyOldCommand")


class Process(SimulatedLoop):
    """The process of all clients, and the base of a node's."""

    def __init__(self, deployment, name, schedule):
        super().__init__(deployment.simulation, schedule)
        self.deployment, self.simulation, self.name = deployment, deployment.simulation, name

    def get_unix_time(self):
        return self.deployment.get_unix_time(self.name)

    def observe_call(self, body):
        pass


class NodeProcess(Process):
    """One start of a node. It is also its replica's StateMachine, which the checker observes."""

    def __init__(self, deployment, group, name):
        self.replica = group.replicas[name]
        super().__init__(deployment, name, self.replica.schedule)
        self.connections = []
        # The on_open callback of each of a hub node's gateways.
        self.gateways = []
        self.is_listening = False
        self.pass_crash_point = self.replica.pass_crash_point
        self._group_name = group.name
        self._checker = deployment.checker
        config = NodeConfig(
            name=name,
            group=group.name,
            members=list(group.checker.members),
            hub_addresses=list(deployment.groups[HUB_GROUP].replicas),
            worker_count=2 if group.name == HUB_GROUP else 1,
            archive_run_count=deployment.archive_run_count,
            max_open_runs_per_researcher=deployment.max_open_run_count,
            **dict.fromkeys(("ca_certificate", "certificate", "private_key"), ""),
            **dict.fromkeys(("data_directory", "witness_directory"), ""),
        )
        self.activate()
        self.node = (HubNode if group.name == HUB_GROUP else OwnerNode)("", config)
        machine = self._machine = self.node.replica.state_machine
        self.first_command = machine.first_command
        self.get_migration_problem = machine.get_migration_problem
        if group.name != HUB_GROUP:
            self.node.hub.call = partial(self._call_hub, self.node.hub.call)
        self.replica.on_start, self.replica.on_crash = self._start_serving, self._handle_crash
        for callback_name in ("on_applied", "on_role_change", "on_restored"):
            setattr(self.replica, callback_name, partial(self._notify, callback_name))

    def open(self, database):
        self._machine.open(database)
        index = self.replica.disk.snapshot.position.index
        self._checker.observe_state(self._group_name, index, self.node.state)

    def apply_first_command(self, command, epoch):
        self.activate()
        self._machine.apply_first_command(command, epoch)
        self._checker.observe_state(self._group_name, self._get_entry_index(), self.node.state)

    def _get_entry_index(self):
        return self.replica.node.applied_index + 1

    def apply(self, index, command):
        self.activate()
        is_old = self.get_migration_problem()
        result = self._machine.apply(index, command)
        # A step of the conversion can be proposed again, and is then refused.
        if is_old or command.startswith(_MIGRATION_TAGS, 1):
            self._checker.observe_state(self._group_name, index, self.node.state)
        else:
            self._checker.observe_apply(self._group_name, index, command, result, self.node.state)
        return result

    def flush(self):
        self._machine.flush()

    def observe_membership(self, index):
        if self._group_name == HUB_GROUP:
            self.node.state.observe_membership(index)

    def begin_epoch(self, is_history_lost):
        self.activate()
        self._machine.begin_epoch(is_history_lost)
        self._checker.observe_epoch(self._group_name, self._get_entry_index(), self.node.state)

    def accept_connection(self, connection, identity):
        """Return the end of connection at one of the gateways, or None if there are none."""
        if not self.gateways:
            return None
        end = GatewayEnd(connection, identity)
        self.simulation.random.choice(self.gateways)(end)
        return end

    def observe_call(self, body):
        self.pass_crash_point("before a call")
        self._checker.envelopes.observe_frame(self.replica, body.startswith(_PULL_TAG, 1))

    async def _call_hub(self, call_hub, call, *arguments):
        owner, envelopes = self._group_name, self._checker.envelopes
        loss_count = self._checker.losses.count_losses(owner)
        self._run_check(envelopes.observe_call, owner, self.replica, call)

        def observe_reply(reply, on_interim=None):
            if reply is not None:
                self._run_check(envelopes.observe_reply, owner, call, reply, loss_count)
            return on_interim(reply) if on_interim else reply

        if isinstance(call, PullWork):
            arguments = *arguments[:-1], partial(observe_reply, on_interim=arguments[-1])
        return observe_reply(await call_hub(call, *arguments))

    def _run_check(self, check, *arguments):
        """Raise a violation outside the node, whose tasks could catch or delay it."""
        try:
            if not self.is_closed():
                check(*arguments)
        except Exception as error:
            self.simulation.schedule(0, raise_error, error)

    def _start_serving(self):
        self.activate()
        self.node.start_task(self.node.start_serving())
        self.is_listening = self._group_name != HUB_GROUP
        self._watch_blob_repair()

    def _watch_blob_repair(self):
        if self.replica.has_lost_blobs:
            self.replica.has_lost_blobs = self.node._maintenance_api.missing_count != 0
            self.call_later(0.02, self._watch_blob_repair)

    def _notify(self, callback_name):
        self.activate()
        if callback := getattr(self.node.replica, callback_name):
            callback()

    def _handle_crash(self):
        self.is_listening = False
        self.close()
        for connection in self.connections:
            connection.reset()


class Backup(NamedTuple):
    """Every disk of a group at one instant, with the group checker's log at that instant."""

    disks: dict
    lost_disk_names: set
    committed: list


class Shape(NamedTuple):
    """What a deployment does not draw from the simulation's seed."""

    seconds_to_new_year: float | None = None
    # By group name, with the hub first.
    voter_counts: dict | None = None
    # That of the hub. It applies only with voter_counts.
    learner_count: int = 0


_DRAWN_SHAPE = Shape()


class Deployment:
    def __init__(self, simulation, shape=_DRAWN_SHAPE):
        choose = simulation.random.choice
        self.simulation = simulation
        self.owners = [f"hospital-{number + 1}" for number in range(choose([1, 2, 2, 2, 3]))]
        self.compute_seconds = choose([0.003, 0.03, 0.2])
        self.max_open_run_count = choose([4, 1000, 1000])
        self.archive_run_count = choose([1, 5, 1000])
        # Until then, no disk of the hub can read an item.
        self.blob_outage_end_time = 0.0
        self.collected_blob_ids = set()
        # What follows the plaintext in each envelope.
        self.envelope_padding = b""
        # Called with each of ARCHIVE_STEPS, and with a replica whose CommitReports is delayed.
        self.on_archive_step = self.on_reference_delayed = lambda _: None
        self._learner_count = choose([0, 0, 0, 2])
        self.clock_offsets = collections.defaultdict(float)
        drawn_seconds = choose([simulation.random.uniform(3, 8), 10**7, 10**7])
        self._start_time = _NEW_YEAR_TIME - (shape.seconds_to_new_year or drawn_seconds)
        if voter_counts := shape.voter_counts or {}:
            self.owners, self._learner_count = list(voter_counts)[1:], shape.learner_count
        self.checker = PromiseChecker(self)
        self.client_process = Process(self, "clients", simulation.schedule)
        self.groups = {}
        self._processes = {}
        # By group name: the (index, term) of each entry in the backup that it was restored from.
        self._restored_positions = collections.defaultdict(set)
        for name in (HUB_GROUP, *self.owners):
            voter_count = voter_counts.get(name, choose([3, 3, 3, 3, 3, 3, 4, 5]))
            self._create_group(name, voter_count, choose([10, 40, 1000]))

    def _create_group(self, name, member_count, snapshot_interval):
        create_process = partial(self._create_process, name)
        group = SimulatedGroup(
            self.simulation,
            name,
            member_count,
            create_process,
            snapshot_interval,
            self._learner_count if name == HUB_GROUP else 0,
        )
        self.groups[name] = group
        return group

    def _create_process(self, group_name, name):
        self._processes[name] = NodeProcess(self, self.groups[group_name], name)
        return self._processes[name]

    def start(self):
        for group in self.groups.values():
            group.start()

    def close(self):
        for process in (self.client_process, *self._processes.values()):
            process.close()

    def get_true_time(self):
        return self._start_time + self.simulation.now

    def get_unix_time(self, name):
        return self.get_true_time() + self.clock_offsets[name]

    def is_healthy(self, owner):
        """Tell whether owner has a leader whose only problem, if any, is a missing import."""
        if not (leader := self.groups[owner].find_leader()):
            return False
        process = self._processes[leader.name]
        process.activate()
        return all("import it again" in problem for problem in process.node.get_problems())

    def is_replayed(self, group_name, index):
        """Tell whether the committed entry at index is from the group's backup."""
        entry, _ = self.groups[group_name].checker.committed[index - 1]
        return (index, entry.term) in self._restored_positions[group_name]

    def get_leader_state(self, group_name):
        return self._processes[self.groups[group_name].find_leader().name].node.state

    def list_nodes(self, group_name):
        return [self._processes[name].node for name in self.groups[group_name].replicas]

    def connect(self, client, name, identity):
        server = self._processes[name]
        if not server.is_listening:
            raise UnavailableError(f"{name} refused the connection")
        connection = SimulatedConnection(client, server, identity)
        server.connections.append(connection)
        return connection

    def create_backup(self, group_name):
        group = self.groups[group_name]
        return Backup(
            {name: replica.disk.copy() for name, replica in group.replicas.items()},
            {name for name, replica in group.replicas.items() if replica.has_lost_disk},
            list(group.checker.committed),
        )

    def restore_backup(self, group_name, backup, is_marked=True):
        """Replace every machine of a group with one that has its disk from backup.

        is_marked is False for machine images, which `node restore` has not marked as restored.
        """
        self._replace_group(group_name, backup, "restore" if is_marked else "rollback")

    def erase_group(self, group_name):
        disks = {name: Disk() for name in self.groups[group_name].replicas}
        self._replace_group(group_name, Backup(disks, set(), []), "erasure")

    def _replace_group(self, group_name, backup, kind):
        old_group = self.groups[group_name]
        for replica in old_group.replicas.values():
            replica.lose_power()
        side = "hub" if group_name == HUB_GROUP else "hospital"
        self.simulation.path_counts[f"{side} {kind}"] += 1
        self.checker.observe_loss(group_name, kind)
        voter_count = sum(not member.is_learner for member in old_group.checker.members)
        group = self._create_group(group_name, voter_count, old_group.snapshot_interval)
        self.install_disks(group_name, backup, is_marked=kind == "restore")
        group.start()

    def install_disks(self, group_name, backup, is_marked=False):
        group = self.groups[group_name]
        group.checker.committed = list(backup.committed)
        positions = self._restored_positions[group_name] = set()
        for name, replica in group.replicas.items():
            disk = replica.disk = backup.disks[name].copy()
            disk.sync()
            disk.is_restored |= is_marked
            replica.has_lost_disk = name in backup.lost_disk_names
            replica.has_lost_blobs = group_name == HUB_GROUP
            entries = (entry for batch in disk.batches for entry in batch.entries)
            positions.update((entry.index, entry.term) for entry in entries)
