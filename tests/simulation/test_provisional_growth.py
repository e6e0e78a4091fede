"""A group of three has grown only once each of its voters has stored that, or has been removed."""

import pytest

from riverbend.consensus import messages
from riverbend.consensus.leadership import Leadership
from riverbend.system.errors import ConflictError
from tests.consensus.key_value import KeyValueStore
from tests.simulation.bug_search import SEARCH_SEEDS, count_paths
from tests.simulation.consensus_campaign import Workload, report_seed
from tests.simulation.faults import FaultInjector, randomize_network
from tests.simulation.group import SimulatedGroup
from tests.simulation.injection import inject_bug, limit_to_caller, replace_result
from tests.simulation.scenario import Scenario
from tests.simulation.scheduler import Simulation
from tests.simulation.test_lost_histories import (
    add_voter,
    change_membership,
    copy_disks,
    restore_disks,
)

SEEDS = range(60)


def request_addition(scenario, is_learner=False):
    joiner, member = scenario.group.create_joining_replica(is_learner)
    joiner.start()
    return change_membership(scenario, member.name, member)


def check_refused_addition(scenario, uninformed):
    error = request_addition(scenario)
    assert isinstance(error, ConflictError)
    assert f"start or remove {uninformed.name}" in str(error)


@pytest.mark.parametrize("empty_count", [0, 1])
def test_fifth_voter_waits_for_the_founder_that_missed_the_fourth(empty_count):
    scenario = Scenario(3)
    first, second, third = scenario.replicas
    disks = copy_disks([first, second]) | dict.fromkeys(scenario.replicas[:empty_count])
    third.lose_power()
    add_voter(scenario)
    check_refused_addition(scenario, third)
    third.start()
    scenario.group.wait_until_converged()
    third.lose_power()
    add_voter(scenario)
    scenario.commit_write(first)
    for replica in scenario.group.replicas.values():
        replica.lose_power()
    restore_disks(disks, is_rebooted=True)
    third.start()
    scenario.run_for(10)
    assert scenario.group.find_leader() is None
    scenario.finish()


@pytest.mark.parametrize("snapshot_interval", [1, 1000])
def test_refusal_outlasts_restarts_and_a_learner(snapshot_interval):
    scenario = Scenario(3, snapshot_interval)
    first, second, third = scenario.replicas
    third.crash()
    running = [first, second, add_voter(scenario)]
    assert request_addition(scenario, is_learner=True) is None
    scenario.commit_write(first)
    scenario.run_for(1)
    for replica in running:
        replica.crash()
        replica.start()
    scenario.wait_until(scenario.group.find_leader)
    check_refused_addition(scenario, third)


def test_voter_that_answers_but_stores_nothing_can_be_replaced():
    scenario = Scenario(3)
    third = scenario.replicas[2]
    scenario.hold_messages(messages.Append, receiver=third)
    add_voter(scenario)
    check_refused_addition(scenario, third)
    assert change_membership(scenario, third.name, None) is None
    add_voter(scenario)
    add_voter(scenario)


def test_no_other_founder_is_removed_while_one_has_missed_the_fourth():
    scenario = Scenario(3)
    _, second, third = scenario.replicas
    third.lose_power()
    fourth = add_voter(scenario)
    assert f"start or remove {third.name}" in str(change_membership(scenario, second.name, None))
    third.start()
    scenario.group.wait_until_converged()
    assert change_membership(scenario, second.name, None) is None
    assert fourth.is_active


def test_dead_voter_of_a_group_that_has_just_grown_to_four_can_be_replaced():
    scenario = Scenario(3, is_subscribed=False)
    first = scenario.replicas[0]
    add_voter(scenario)
    first.crash()
    scenario.wait_until(scenario.group.find_leader)
    add_voter(scenario)
    assert change_membership(scenario, first.name, None) is None


class OutageInjector(FaultInjector):
    def _replace_disk(self, replica):
        self._cut_power(replica)


def has_grown(group):
    """Return whether the group promises to survive the loss of two disks."""
    changes = [entry for entry, _ in group.checker.committed if entry.members]
    return bool(changes) and (len(changes[-1].members) == 5 or not changes[-1].is_provisional)


def run_seed(seed):
    """Grow under faults, return two machines to images of any age, and start any subset first."""
    simulation = Simulation(seed)
    random = simulation.random
    with report_seed(seed):
        group = SimulatedGroup(
            simulation, "node", 3, lambda _: KeyValueStore(), random.choice([3, 1000])
        )
        group.start()
        group.wait_until_converged()
        randomize_network(simulation)
        founders = group.get_members()
        joiners = dict(group.create_joining_replica() for _ in range(2))
        replicas = list(group.replicas.values())
        faults, workload = OutageInjector(group, random.choice([0.4, 3])), Workload(group, 0.2)
        workload.send_requests()
        faults.start()
        group.start()
        images, outage = [], range(random.choice([0, 0, 1, 4]), random.choice([4, 10, 20]))
        for step in range(20):
            images.append(copy_disks(replicas))
            if step in outage:
                simulation.network.partition([founders[2].name], list(group.replicas))
            elif step == outage.stop:
                simulation.network.heal()
            member = random.choice(list(joiners.values()))
            random.choice(founders).change_membership(member.name, member, lambda *_: None, 1)
            simulation.run_for(0.5)
        faults.stop()
        if has_grown(group):
            simulation.path_counts[f"rollback of {len(group.checker.members)} voters"] += 1
            simulation.network.heal()
            late_names = [item.name for item in joiners if simulation.draw_chance(0.8)]
            simulation.network.partition(late_names, list(group.replicas))
            for replica in replicas:
                replica.lose_power()
            for replica in random.choice([founders[:2], random.sample(replicas, 2)]):
                image = random.choice([{}, images[0], random.choice(images)])
                replica.replace_disk(image.get(replica))
            for replica in replicas:
                replica.start()
            simulation.run_for(8)
        simulation.network.heal()
        workload.is_running = False
        workload.check_final_state()
    return simulation.path_counts


def test_grown_groups_survive_two_images_of_any_age():
    counts = count_paths(run_seed, SEEDS)
    assert counts["rollback of 4 voters"]
    assert counts["rollback of 5 voters"]


@pytest.mark.parametrize(
    ("caller", "name", "result"),
    [
        ("_get_membership_outcome", "describe_incomplete_growth", ""),
        ("_complete_growth", "list_uninformed_voters", []),
    ],
)
def test_seeds_catch_a_growth_that_a_voter_has_missed(caller, name, result):
    bug = limit_to_caller(Leadership, caller, replace_result(Leadership, name, result))
    with inject_bug(bug), pytest.raises(AssertionError, match="lacks committed"):
        for seed in SEARCH_SEEDS:
            run_seed(seed)
