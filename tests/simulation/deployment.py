"""A hub and hospitals: the production HubNode and OwnerNode, each on a SimulatedReplica."""

import collections
import datetime
from functools import partial
from typing import NamedTuple

from riverbend.hub.node import HubNode
from riverbend.owner.node import OwnerNode
from riverbend.protocol.hub_calls import Report
from riverbend.system.configuration import HUB_GROUP, NodeConfig
from riverbend.system.errors import UnavailableError
from tests.simulation.connection import SimulatedConnection
from tests.simulation.event_loop import SimulatedLoop
from tests.simulation.group import SimulatedGroup
from tests.simulation.hub_children import GatewayEnd
from tests.simulation.promise_checker import PromiseChecker

_NEW_YEAR_TIME = datetime.datetime(2031, 1, 1, tzinfo=datetime.UTC).timestamp()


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
        self.first_command, self.has_external_copy = (
            machine.first_command,
            machine.has_external_copy,
        )
        self.get_migration_problem = machine.get_migration_problem
        if group.name != HUB_GROUP:
            self.node.hub.call = partial(self._call_hub, self.node.hub.call)
        self.replica.on_start, self.replica.on_crash = self._start_serving, self._handle_crash
        for callback_name in ("on_applied", "on_role_change", "on_restored"):
            setattr(self.replica, callback_name, partial(self._notify, callback_name))

    def open(self, database):
        self._machine.open(database)
        self._observe_state()

    def apply_first_command(self, command, epoch):
        self.activate()
        is_pending = self.get_migration_problem()
        self._machine.apply_first_command(command, epoch)
        if is_pending:
            self._observe_state()

    def _observe_state(self):
        if self._group_name != HUB_GROUP:
            self._checker.observe_owner_state(self._group_name, self.node.state)

    def apply(self, index, command):
        self.activate()
        state = self.node.state
        result = self._machine.apply(index, command)
        if self._group_name == HUB_GROUP:
            self._checker.observe_hub_apply(index, command, result, state)
        else:
            self._checker.observe_owner_apply(self._group_name, index, command, result, state)
        return result

    def flush(self):
        self._machine.flush()

    def observe_membership(self, index):
        if self._group_name == HUB_GROUP:
            self.node.state.observe_membership(index)

    def begin_epoch(self, is_history_lost):
        self.activate()
        self._machine.begin_epoch(is_history_lost)

    def accept_connection(self, connection, identity):
        """Return the end of connection at one of the gateways, or None if there are none."""
        if not self.gateways:
            return None
        end = GatewayEnd(connection, identity)
        self.simulation.random.choice(self.gateways)(end)
        return end

    def observe_call(self, body):
        self.pass_crash_point("before a call")
        self._checker.observe_owner_call(self._group_name, self.replica, body)

    def _call_hub(self, call_hub, call, *arguments):
        if isinstance(call, Report) and not self.is_closed():
            self._checker.observe_report(self._group_name, call)
        return call_hub(call, *arguments)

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


class Deployment:
    """Draws its shape from the simulation's seed."""

    def __init__(self, simulation, create_checker=PromiseChecker):
        choose = simulation.random.choice
        self.simulation = simulation
        self.owners = [f"hospital-{number + 1}" for number in range(choose([1, 2, 2, 2, 3]))]
        self.compute_seconds = choose([0.003, 0.03, 0.2])
        self.max_open_run_count = choose([4, 1000, 1000])
        self.archive_run_count = choose([1, 5, 1000])
        # Until then, no disk of the hub can read an item.
        self.blob_outage_end_time = 0.0
        self.collected_blob_ids = set()
        # Called with each of ARCHIVE_STEPS, and with a replica whose CommitReports is delayed.
        self.on_archive_step = self.on_reference_delayed = lambda _: None
        self._learner_count = choose([0, 0, 0, 2])
        self.clock_offsets = collections.defaultdict(float)
        self._start_time = _NEW_YEAR_TIME - choose([simulation.random.uniform(3, 8), 10**7, 10**7])
        self.checker = create_checker(self)
        self.client_process = Process(self, "clients", simulation.schedule)
        self.groups = {}
        self._processes = {}
        for name in (HUB_GROUP, *self.owners):
            self._create_group(name, choose([3, 3, 3, 3, 3, 3, 4, 5]), choose([10, 40, 1000]))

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

    def get_unix_time(self, name):
        return self._start_time + self.simulation.now + self.clock_offsets[name]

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

    def create_backup(self, owner):
        group = self.groups[owner]
        return Backup(
            {name: replica.disk.copy() for name, replica in group.replicas.items()},
            {name for name, replica in group.replicas.items() if replica.has_lost_disk},
            list(group.checker.committed),
        )

    def restore_backup(self, owner, backup, is_marked=True):
        """Replace every machine of a group with one that has its disk from backup.

        is_marked is False for machine images, which `node restore` has not marked as restored.
        """
        old_group = self.groups[owner]
        for replica in old_group.replicas.values():
            replica.lose_power()
        if owner == HUB_GROUP:
            self.checker.observe_hub_loss()
        else:
            self.checker.observe_restore(owner)
        voter_count = sum(not member.is_learner for member in old_group.checker.members)
        group = self._create_group(owner, voter_count, old_group.snapshot_interval)
        group.checker.committed = list(backup.committed)
        for name, replica in group.replicas.items():
            replica.disk = backup.disks[name].copy()
            replica.disk.sync()
            replica.disk.is_restored = is_marked
            replica.has_lost_disk = name in backup.lost_disk_names
            replica.has_lost_blobs = owner == HUB_GROUP
        group.start()
