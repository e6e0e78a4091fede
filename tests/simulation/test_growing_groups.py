"""Random histories of a group that grows during outages, and loses as many disks as it then may."""

import pytest

from riverbend.consensus.raft_state import RaftState
from tests.consensus.key_value import KeyValueStore
from tests.simulation.bug_search import count_paths
from tests.simulation.consensus_campaign import Workload, report_seed
from tests.simulation.faults import FaultInjector, randomize_network
from tests.simulation.group import SimulatedGroup
from tests.simulation.injection import inject_bug, replace_result
from tests.simulation.scheduler import Simulation

SEEDS = range(100)


class GrowthInjector(FaultInjector):
    """Only adds voters, so the bound on lost disks is that of the current size."""

    def _apply_random_fault(self, replica):
        self._update_bound()
        super()._apply_random_fault(replica)

    def request_addition(self):
        if len(self._group.replicas) < 5:
            joiner, member = self._group.create_joining_replica()
            joiner.start()
            for replica in self._group.get_members():
                replica.change_membership(member.name, member, lambda *_: None)

    def lose_two_disks(self):
        self._simulation.network.blocked_links.clear()
        self._update_bound()
        self._replace_disk(None)

    def _update_bound(self):
        self._min_member_count = sum(not item.is_learner for item in self._group.checker.members)

    def _back_up_disks(self, replica):
        # Older backups are outside the guarantee while a voter has missed the growth.
        if len(self._group.checker.members) >= 5:
            for item in self._get_replicas():
                if item.disk.snapshot.membership.index:
                    self._backups.setdefault(item.name, []).append(item.disk.copy())

    def _replace_disk(self, _):
        replicas = self._get_replicas()
        for replica in self._random.sample(replicas[:3], 2):
            super()._replace_disk(replica)
        if sum(replica.has_lost_disk for replica in replicas) == 2:
            self._simulation.path_counts["two lost disks"] += 1
            self._cut_group_power(None)
            names = list(self._group.replicas)
            self._block_links(names[3:], names[:3])


def run_seed(seed):
    simulation = Simulation(seed)
    with report_seed(seed):
        choose = simulation.random.choice
        group = SimulatedGroup(
            simulation, "node", choose([3, 3, 4]), lambda _: KeyValueStore(), choose([3, 20, 1000])
        )
        group.start()
        group.wait_until_converged()
        randomize_network(simulation)
        faults, workload = GrowthInjector(group, choose([0.15, 0.4]), True), Workload(group, 0.2)
        simulation.network.partition([choose(list(group.replicas)[:3])], list(group.replicas))
        workload.send_requests()
        for _ in range(choose([0, 1, 2, 2])):
            faults.request_addition()
            simulation.run_for(3)
        simulation.schedule(choose([0, 2, 8]), faults.lose_two_disks)
        simulation.schedule(choose([0.01, 2]), faults.start)
        simulation.run_for(15)
        faults.stop()
        simulation.network.heal()
        workload.is_running = False
        workload.check_final_state()
    return simulation.path_counts


def test_growing_groups_lose_no_write():
    assert count_paths(run_seed, SEEDS)["two lost disks"]


def test_seeds_catch_empty_disks_that_complete_an_earlier_membership():
    bug = replace_result(RaftState, "_check_new_disk")
    with inject_bug(bug), pytest.raises(AssertionError, match="lacks committed entry"):
        for seed in SEEDS:
            run_seed(seed)
