"""Runs one group under random load and faults for each seed.

Usage: python -m tests.simulation.consensus_campaign --first-seed 0 --seed-count 20000
"""

import contextlib
from functools import partial
from unittest import mock

from riverbend.consensus import leadership
from tests.consensus.key_value import KeyValueStore, encode_put
from tests.simulation.campaign import run_campaign
from tests.simulation.faults import FaultInjector, randomize_network
from tests.simulation.group import SimulatedGroup
from tests.simulation.scheduler import Simulation

FAULT_DURATION_SECONDS = 15
RARE_PATHS = (
    "activation",
    "append rejected",
    "compaction",
    "crash after the witness",
    "crash before a compaction",
    "crash before a send",
    "crash before a sync",
    "crash before a write",
    "crash before an apply",
    "crash before the witness",
    "crash during a snapshot install",
    "damaged disk",
    "election",
    "election of a recovering replica",
    "empty disk",
    "leadership transfer",
    "learner",
    "log truncation",
    "membership change",
    "old disk",
    "one-way partition",
    "proposal forwarded",
    "read",
    "snapshot install",
    "start as active",
    "start as recovering",
    "start as stale",
    "unsynced write lost",
    "write acknowledged",
)


class Workload:
    """Sends writes of unique keys and reads to random replicas."""

    def __init__(self, group, mean_interval_seconds):
        self.is_running = True
        # The log index with which each write was acknowledged.
        self.acknowledged_indexes = {}
        self._group = group
        self._simulation = group.simulation
        self._mean_interval_seconds = mean_interval_seconds
        self._key_count = 0

    def send_requests(self):
        if not self.is_running:
            return
        random = self._simulation.random
        replica = random.choice(list(self._group.replicas.values()))
        if self._simulation.draw_chance(0.5):
            for _ in range(random.choice([1, 1, 3])):
                self.send_write(replica)
        else:
            replica.read_barrier(lambda result, error: None)
        delay_seconds = random.expovariate(1 / self._mean_interval_seconds)
        self._simulation.schedule(delay_seconds, self.send_requests)

    def send_write(self, replica, timeout_seconds=5.0):
        """Propose a new key, and return it."""
        self._key_count += 1
        key = f"key-{self._key_count}"
        replica.propose(encode_put(key, 0), partial(self._record_result, key), timeout_seconds)
        return key

    def _record_result(self, key, log_index, error):
        if not error:
            self.acknowledged_indexes[key] = log_index
            self._simulation.path_counts["write acknowledged"] += 1

    def check_final_state(self):
        """Require that each member accepts a write, and that no acknowledged write is lost."""
        group = self._group
        group.wait_until_converged()
        replicas_by_key = {self.send_write(item, 30): item for item in group.get_members()}
        has_finished = self._simulation.run_until(
            lambda: all(
                key in self.acknowledged_indexes or replica not in group.get_members()
                for key, replica in replicas_by_key.items()
            ),
            30,
        )
        assert has_finished, "a write failed after the faults had ended"
        group.wait_until_converged()
        rows = set(group.find_leader().state_machine.get_rows())
        assert all(apply_count == 1 for _, _, apply_count in rows), "an entry was applied twice"
        for key, log_index in self.acknowledged_indexes.items():
            assert (key, log_index, 1) in rows, f"the acknowledged write of {key} is lost"


@contextlib.contextmanager
def report_seed(seed):
    """Add the seed to any exception."""
    try:
        yield
    except Exception as error:
        error.add_note(f"simulation seed: {seed}")
        raise


def run_seed(seed, compares_speeds=False):
    """Run one simulation, and return its path counts."""
    simulation = Simulation(seed)
    choose = simulation.random.choice
    limits = {"MAX_APPEND_BYTES": choose([1, 2**20]), "MAX_IN_FLIGHT_BYTES": choose([400, 2**20])}
    with report_seed(seed), mock.patch.multiple(leadership, **limits):
        member_count = choose([1, 3, 3, 3, 3, 3, 4, 4, 5, 5, 5, 5])
        group = SimulatedGroup(
            simulation, "node", member_count, lambda _: KeyValueStore(), choose([3, 20, 1000])
        )
        group.subscribed_names = {name for name in group.replicas if simulation.draw_chance(0.5)}
        group.compares_speeds = compares_speeds
        randomize_network(simulation)
        faults = FaultInjector(group, choose([0.15, 0.4, 1.0]), simulation.draw_chance(0.3))
        workload = Workload(group, choose([0.05, 0.2]))
        group.start()
        faults.start()
        workload.send_requests()
        simulation.run_for(FAULT_DURATION_SECONDS)
        faults.stop()
        simulation.network.heal()
        workload.is_running = False
        workload.check_final_state()
    return simulation.path_counts


if __name__ == "__main__":
    run_campaign(__doc__, run_seed, RARE_PATHS)
