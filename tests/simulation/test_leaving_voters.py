"""The mark of a voter whose removal has begun, and the quorum of files that follows from it."""

import itertools

import pytest

from riverbend.consensus import messages
from riverbend.consensus.election import get_majority
from riverbend.consensus.file_quorum import UNAPPLIED_INDEX, compute_file_quorum
from riverbend.consensus.records import Membership
from riverbend.system.errors import ConflictError
from tests.simulation.scenario import Scenario
from tests.simulation.test_lost_histories import change_membership


def announce_removal(scenario, replica, name=None):
    """Announce through replica the removal of name, which defaults to its own."""
    errors = []
    arguments = (name or replica.name, None, 10, lambda _, error: errors.append(error), None, True)
    replica.run_event(replica.node.change_membership, *arguments)
    scenario.wait_until(lambda: errors)
    return errors[0]


def collect_quorums(scenario):
    scenario.group.wait_until_converged()
    return {replica.node.get_file_quorum() for replica in scenario.group.get_members()}


@pytest.mark.parametrize("voter_count", [4, 5, 6, 7])
def test_a_quorum_is_a_majority_with_and_without_the_leaving_voter(voter_count):
    voter_names, membership = tuple("abcdefg"[:voter_count]), Membership(9, leaving_name="a")
    names, _ = compute_file_quorum(voter_names, membership, 9)
    for holders in itertools.combinations(names, get_majority(len(names))):
        assert len(holders) >= get_majority(voter_count)
        assert len(set(holders) - {"a"}) >= get_majority(voter_count - 1)
    assert compute_file_quorum(voter_names, membership, 8).membership_index == UNAPPLIED_INDEX


@pytest.mark.parametrize("snapshot_interval", [1, 1000])
@pytest.mark.parametrize("leaving_index", [0, 4], ids=["leader", "follower"])
def test_the_mark_outlasts_restarts_until_the_removal(snapshot_interval, leaving_index):
    scenario = Scenario(5, snapshot_interval)
    leaving = scenario.replicas[leaving_index]
    assert announce_removal(scenario, leaving) is None
    scenario.commit_write(leaving)
    for replica in scenario.replicas:
        replica.crash()
        replica.start()
    [quorum] = collect_quorums(scenario)
    assert quorum.names == scenario.group.replicas.keys() - {leaving.name}
    assert change_membership(scenario, leaving.name, None, quorum.membership_index) is None
    [last_quorum] = collect_quorums(scenario)
    assert last_quorum.names == quorum.names
    assert last_quorum.membership_index > quorum.membership_index
    scenario.finish()


def test_an_addition_cancels_the_removal_whose_count_it_outdates():
    scenario = Scenario(5)
    leaving = scenario.replicas[-1]
    announce_removal(scenario, leaving)
    [quorum] = collect_quorums(scenario)
    [member] = [item for item in leaving.node.core.members if item.name == leaving.name]
    assert change_membership(scenario, member.name, member) is None
    assert [len(item.names) for item in collect_quorums(scenario)] == [5]
    error = change_membership(scenario, member.name, None, quorum.membership_index)
    assert isinstance(error, ConflictError)
    scenario.finish()


def test_a_removal_that_would_be_refused_leaves_no_mark():
    scenario = Scenario(3)
    assert "needs 3 voting members" in str(announce_removal(scenario, scenario.replicas[1]))
    assert [item.membership_index for item in collect_quorums(scenario)] == [0]


def test_a_removal_is_refused_if_two_other_voters_have_just_failed():
    scenario = Scenario(5)
    leader, subject, _, *failed = scenario.replicas
    for replica in failed:
        replica.crash()
    scenario.run_for(0.1)
    assert "no majority" in str(announce_removal(scenario, leader, subject.name))
    assert not leader.node.core.log.memberships[-1].leaving_name


def test_a_delayed_duplicate_of_a_refused_removal_has_no_effect():
    scenario = Scenario(5)
    leader, subject, sender, *failed = scenario.replicas
    for replica in failed:
        replica.crash()
    scenario.run_for(3)
    requests = []

    def record_request(_sender, _receiver, message):
        if isinstance(message, messages.MembershipRequest):
            requests.append(message)

    scenario.network.should_hold = record_request
    assert isinstance(announce_removal(scenario, sender, subject.name), ConflictError)
    for replica in failed:
        replica.start()
    scenario.run_for(3)
    leader.receive_message(sender.name, requests[0])
    scenario.run_for(5)
    assert not leader.node.core.log.memberships[-1].leaving_name


def test_an_addition_cancels_a_removal_that_has_not_arrived_yet():
    scenario = Scenario(5)
    core = scenario.replicas[0].node.core
    member, known_index = core.members[-1], core.commit_index
    assert change_membership(scenario, member.name, member, known_index) is None
    assert isinstance(change_membership(scenario, member.name, None, known_index), ConflictError)
    assert member in core.members
