"""Upgrades a hub of release 0.1 while power fails between the steps, for each seed.

The replicas start from checkpoints at different entries of one of 0.1's recorded logs. One of them
may lose its disk, or be down until the others have compacted their logs.

Usage: python -m tests.simulation.hub_upgrade_campaign --first-seed 0 --seed-count 1000
"""

from functools import partial

from riverbend.consensus.records import (
    DiskStatus,
    Entry,
    HardState,
    Membership,
    Position,
    SnapshotInfo,
    WriteBatch,
)
from riverbend.hub.state.machine import HubState
from riverbend.migrations.hub_conversion import HUB_MIGRATION
from riverbend.migrations.machine import MigratingState
from riverbend.protocol.encoding import decode_union, encode
from tests.formats.test_hub_conversion import HISTORIES, assert_history_is_kept
from tests.simulation.campaign import run_campaign
from tests.simulation.consensus_campaign import report_seed
from tests.simulation.disk import Disk
from tests.simulation.faults import randomize_network
from tests.simulation.group import CONVERGENCE_TIMEOUT_SECONDS, SimulatedGroup
from tests.simulation.scheduler import Simulation

UPGRADE_STEPS = (
    "opening",
    "checkpoint of the opening",
    "old entry",
    "checkpoint of old entry",
    "conversion",
    "checkpoint of the conversion",
)
_POWER_LOSS_PATHS = tuple(f"power loss after an upgrade's {step}" for step in UPGRADE_STEPS)
_EMPTY_DISK_PATHS = (
    "old log on an empty disk",
    "old snapshot on an empty disk",
    "new snapshot on an empty disk",
)
RARE_PATHS = (*_POWER_LOSS_PATHS, *_EMPTY_DISK_PATHS, "new snapshot on an old disk")
_POWER_LOSS_COUNT = 12


class _RecordedState(MigratingState):
    """Applies each command under its recorded index, which 0.1 used as a session's number."""

    def __init__(self, path_counts, _name):
        self.state, self._path_counts, self._is_open = HubState(), path_counts, False
        super().__init__(self.state, HUB_MIGRATION)

    def open(self, database):
        is_snapshot = self._is_open and database is not self._database
        was_old, was_pending = self.old_state, self.get_migration_problem()
        super().open(database)
        self._is_open = True
        if is_snapshot and was_pending:
            snapshot, disk = "old" if self.old_state else "new", "old" if was_old else "empty"
            self._path_counts[f"{snapshot} snapshot on an {disk} disk"] += 1

    def apply(self, index, command):
        self._path_counts["old log on an empty disk"] += not self.old_state
        return super().apply(*decode_union(command, tuple[int, bytes]))


def _install_history(group, log, checkpoints):
    entries = [Entry(index, 1, item) for index, item in enumerate([None, *map(encode, log)], 1)]
    group.checker.committed = [(entry, 1) for entry in entries]
    for nonce, replica in enumerate(group.replicas.values(), 1):
        entry_count, image = group.simulation.random.choice(checkpoints)
        position = Position(entry_count + 1, 1) if entry_count else Position()
        hard_state = HardState(1, "", nonce, DiskStatus.ACTIVE)
        first_index = group.simulation.random.choice([0, entry_count])
        replica.disk = Disk(
            batches=[WriteBatch(hard_state, None, entries[first_index:])],
            snapshot=SnapshotInfo(position, Membership(0, group.checker.members), 1),
            database_image=image,
        )


def _cut_power(simulation, replica, last_old_index):
    """Cut the power of one replica, perhaps just after a checkpoint, and start it again."""
    applied_index = replica.node.applied_index
    has_replayed = applied_index > replica.disk.snapshot.position.index
    is_unfinished = replica.disk.snapshot.position.index <= last_old_index
    if has_checkpoint := simulation.draw_chance(0.5):
        replica.write_checkpoint()
    if is_unfinished:
        step = has_replayed if replica.state_machine.get_migration_problem() else 2
        simulation.path_counts[_POWER_LOSS_PATHS[2 * step + has_checkpoint]] += 1
    replica.lose_power()
    replica.start()


def _has_applied(replica, index):
    return replica.node.applied_index >= index


def _isolate_replica(group, replica):
    """Let the others convert, and perhaps compact their logs, before replica gets any entry."""
    simulation = group.simulation
    others = [item for item in group.replicas.values() if item is not replica]
    simulation.run_until(lambda: all(item.is_active for item in others), 30)
    if not all(item.is_active for item in others):
        return
    if simulation.draw_chance(0.6):
        replica.replace_disk()
    else:
        replica.crash()
    for _ in range(simulation.random.choice([0, 3])):
        simulation.run_until(group.find_leader, 30)
        for item in others:
            item.write_checkpoint()
            item.disk.compact(item.disk.snapshot.position.index)
            item.crash()
            item.start()
    replica.start()


def run_seed(seed):
    """Run one simulation, and return its path counts."""
    simulation = Simulation(seed)
    choose = simulation.random.choice
    with report_seed(seed):
        history = log, checkpoints, *_ = choose(HISTORIES)
        group = SimulatedGroup(
            simulation,
            "hub",
            3,
            partial(_RecordedState, simulation.path_counts),
            choose([10, 1000]),
        )
        replicas, last_old_index = list(group.replicas.values()), len(log) + 1
        _install_history(group, log, checkpoints)
        randomize_network(simulation)
        group.start()
        for _ in range(_POWER_LOSS_COUNT):
            replica = choose(replicas)
            index = min(replica.node.applied_index + choose([0, 1]), last_old_index)
            simulation.run_until(partial(_has_applied, replica, index), 10)
            for item in choose([[replica], replicas]):
                _cut_power(simulation, item, last_old_index)
        simulation.network.heal()
        _isolate_replica(group, choose(replicas))
        simulation.run_until(group.is_converged, CONVERGENCE_TIMEOUT_SECONDS)
        _cut_power(simulation, choose(replicas), last_old_index)
        group.wait_until_converged()
        for replica in replicas:
            assert_history_is_kept(replica.state_machine.state, history)
    return simulation.path_counts


if __name__ == "__main__":
    run_campaign(__doc__, run_seed, RARE_PATHS)
