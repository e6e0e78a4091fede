"""Upgrades a hub of release 0.1 while power fails between the steps, for each seed.

The replicas start from checkpoints at different entries of one of 0.1's recorded logs.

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
from riverbend.protocol.encoding import decode_union, encode
from tests.formats.test_hub_upgrade import HISTORIES, assert_history_is_kept
from tests.simulation.campaign import run_campaign
from tests.simulation.consensus_campaign import report_seed
from tests.simulation.disk import Disk
from tests.simulation.faults import randomize_network
from tests.simulation.group import CONVERGENCE_TIMEOUT_SECONDS, SimulatedGroup
from tests.simulation.hub_interleavings import UPGRADE_STEPS
from tests.simulation.scheduler import Simulation

RARE_PATHS = tuple(f"power loss after an upgrade's {step}" for step in UPGRADE_STEPS)
_POWER_LOSS_COUNT = 12


class _RecordedHubState(HubState):
    """Applies each command under its recorded index, which 0.1 used as a session's number."""

    def apply(self, index, command):
        return super().apply(*decode_union(command, tuple[int, bytes]))


def _install_history(group, log, checkpoints):
    entries = [Entry(index, 1, encode(record)) for index, record in enumerate(log, 1)]
    group.checker.committed = [(entry, 1) for entry in entries]
    for nonce, replica in enumerate(group.replicas.values(), 1):
        entry_count, image = group.simulation.random.choice(checkpoints)
        position = Position(entry_count, 1) if entry_count else Position()
        replica.disk = Disk(
            batches=[WriteBatch(HardState(1, "", nonce, DiskStatus.ACTIVE), None, entries)],
            snapshot=SnapshotInfo(position, Membership(0, group.checker.members), 1),
            database_image=image,
        )


def _cut_power(simulation, replica, last_old_index):
    """Cut the power of one replica, perhaps just after a checkpoint, and start it again."""
    applied_index = replica.node.applied_index
    has_replayed = applied_index > replica.disk.snapshot.position.index
    if has_checkpoint := simulation.draw_chance(0.5):
        replica.write_checkpoint()
    if applied_index < last_old_index:
        simulation.path_counts[RARE_PATHS[2 * has_replayed + has_checkpoint]] += 1
    replica.lose_power()
    replica.start()


def _has_applied(replica, index):
    return replica.node.applied_index >= index


def run_seed(seed):
    """Run one simulation, and return its path counts."""
    simulation = Simulation(seed)
    choose = simulation.random.choice
    with report_seed(seed):
        history = log, checkpoints, *_ = choose(HISTORIES)
        group = SimulatedGroup(
            simulation, "hub", 3, lambda _: _RecordedHubState(), choose([10, 1000])
        )
        replicas, last_old_index = list(group.replicas.values()), len(log)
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
        is_converged = simulation.run_until(group.is_converged, CONVERGENCE_TIMEOUT_SECONDS)
        assert is_converged, "the upgraded hub did not converge"
        for replica in replicas:
            assert_history_is_kept(replica.state_machine, history)
    return simulation.path_counts


if __name__ == "__main__":
    run_campaign(__doc__, run_seed, RARE_PATHS)
