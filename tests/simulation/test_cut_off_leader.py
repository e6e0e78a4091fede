"""A hospital's leader transfers leadership if it alone cannot reach the hub, and only then."""

import pytest

from tests.simulation.network_scenario import OWNER, open_scenario


@pytest.fixture(params=range(2))
def scenario(request):
    with open_scenario(request.param) as scenario:
        yield scenario


def list_names(scenario, group):
    """Return the names of a group's replicas, with the leader first."""
    leader = scenario.deployment.groups[group].find_leader()
    replicas = sorted(scenario.list_replicas(group), key=lambda replica: replica is not leader)
    return [replica.name for replica in replicas]


def is_leader_replaced(scenario, duration_seconds):
    leader = scenario.deployment.groups[OWNER].find_leader()
    return scenario.simulation.run_until(lambda: not leader.is_leader, duration_seconds)


@pytest.mark.parametrize("cut_count", [1, 2])
def test_leadership_moves_within_a_second_to_a_replica_that_reaches_the_hub(scenario, cut_count):
    names = list_names(scenario, OWNER)
    scenario.simulation.network.partition(names[:cut_count], list_names(scenario, "hub"))
    assert is_leader_replaced(scenario, 1)
    assert scenario.wait_for_answer(scenario.submit_run(2)) == "delivered"
    assert list_names(scenario, OWNER)[0] in names[cut_count:]


def test_a_hub_replica_that_is_itself_cut_off_does_not_count(scenario):
    *majority, isolated = list_names(scenario, "hub")
    scenario.simulation.network.partition([list_names(scenario, OWNER)[0], isolated], majority)
    assert is_leader_replaced(scenario, 2)


@pytest.mark.parametrize("first_index", [0, 1], ids=["hub unreachable", "followers cut off"])
def test_leadership_stays_if_no_replica_has_a_better_link(scenario, first_index):
    network, names = scenario.simulation.network, list_names(scenario, OWNER)
    network.partition(names[first_index:], list_names(scenario, "hub"))
    assert not is_leader_replaced(scenario, 6)
    network.heal()
    assert not is_leader_replaced(scenario, 6)


def test_leadership_stays_if_a_follower_only_reconnects_sooner(scenario):
    network, names = scenario.simulation.network, list_names(scenario, OWNER)
    network.partition(names, list_names(scenario, "hub"))
    assert not is_leader_replaced(scenario, 6)
    network.heal()
    network.partition(names[:1], list_names(scenario, "hub"))
    assert not is_leader_replaced(scenario, 2)
    network.heal()
    assert not is_leader_replaced(scenario, 6)
