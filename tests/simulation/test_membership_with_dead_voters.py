"""Every membership command, with every tolerated set of dead voters, leaves a working group."""

import itertools

import pytest

from riverbend.consensus.election import get_majority
from riverbend.consensus.timing import CONTACT_TIMEOUT_SECONDS
from riverbend.system.errors import ConflictError
from tests.simulation.scenario import Scenario
from tests.simulation.test_leaving_voters import announce_removal
from tests.simulation.test_lost_histories import change_membership

# The members in the order of the log: "v" is a voter and "l" a learner. The first three founded it.
LAYOUTS = ["vvv", "vvvl", "vvvv", "vvvlv", "vvvvl", "vvvvv", "vvvlvv"]


def list_dead_index_sets(layout):
    indexes = [index for index, kind in enumerate(layout) if kind == "v"]
    counts = range(len(indexes) - get_majority(len(indexes)) + 1)
    return [chosen for count in counts for chosen in itertools.combinations(indexes, count)]


CASES = [(layout, indexes) for layout in LAYOUTS for indexes in list_dead_index_sets(layout)]


def add_member(scenario, is_learner):
    joiner, member = scenario.group.create_joining_replica(is_learner)
    joiner.start()
    return change_membership(scenario, member.name, member)


def create_degraded_group(layout, dead_indexes):
    """Return the scenario, its members, and the names of its running voters."""
    scenario = Scenario(3)
    for kind in layout[3:]:
        assert add_member(scenario, is_learner=kind == "l") is None
        scenario.group.wait_until_converged()
    members = scenario.group.find_leader().node.core.members
    for index in dead_indexes:
        scenario.group.replicas[members[index].name].crash()
    scenario.run_for(3 * CONTACT_TIMEOUT_SECONDS)
    running = (item for index, item in enumerate(members) if index not in dead_indexes)
    return scenario, members, {item.name for item in running if not item.is_learner}


def assert_commits(scenario, expected_names):
    scenario.wait_until(scenario.group.find_leader)
    leader = scenario.group.find_leader()
    scenario.commit_write(leader)
    assert {member.name for member in leader.node.core.members} == expected_names


@pytest.mark.parametrize(("layout", "dead_indexes"), CASES)
@pytest.mark.parametrize("is_cancelled", [False, True])
def test_removal_succeeds_if_a_majority_remains(layout, dead_indexes, is_cancelled):
    for index in range(len(layout)):
        scenario, members, running_names = create_degraded_group(layout, dead_indexes)
        member, names = members[index], {item.name for item in members}
        voter_count = layout.count("v") - (not member.is_learner)
        running_count = len(running_names - {member.name})
        error = announce_removal(scenario, scenario.group.find_leader(), member.name)
        assert_commits(scenario, names)
        if voter_count < 3 or running_count < get_majority(voter_count):
            assert isinstance(error, ConflictError)
            continue
        assert error is None
        assert change_membership(scenario, member.name, member if is_cancelled else None) is None
        assert_commits(scenario, names if is_cancelled else names - {member.name})
        assert not scenario.group.find_leader().node.core.log.memberships[-1].leaving_name


@pytest.mark.parametrize(("layout", "dead_indexes"), CASES)
@pytest.mark.parametrize("is_learner", [False, True])
def test_addition_succeeds_and_a_dead_voter_can_then_be_removed(layout, dead_indexes, is_learner):
    scenario, members, _ = create_degraded_group(layout, dead_indexes)
    assert add_member(scenario, is_learner) is None
    names = set(scenario.group.replicas)
    assert_commits(scenario, names)
    for index in dead_indexes[: layout.count("v") + (not is_learner) - 3]:
        name = members[index].name
        assert announce_removal(scenario, scenario.group.find_leader(), name) is None
        assert change_membership(scenario, name, None) is None
        names.remove(name)
        assert_commits(scenario, names)
