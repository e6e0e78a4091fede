"""When a group changes its leader and when it does not, in simulated time."""

import pytest

from riverbend.consensus import messages
from riverbend.consensus.timing import Clock
from tests.simulation.scenario import Scenario


def get_terms(scenario):
    return {replica.node.core.term for replica in scenario.replicas if replica.node}


@pytest.mark.parametrize("member_count", [3, 5])
@pytest.mark.parametrize("is_loaded", [False, True])
@pytest.mark.parametrize("fault", ["pause", "partition"])
def test_silent_leader_is_replaced_within_a_third_of_a_second(member_count, is_loaded, fault):
    for step in range(10):
        scenario = Scenario(member_count, is_subscribed=False)
        leader, *followers = scenario.replicas
        if is_loaded:
            scenario.workload.send_requests()
        scenario.run_for(1 + step * 0.029)
        if fault == "pause":
            leader.pause()
        else:
            scenario.split_network(followers)
        key = scenario.send_write(followers[0])
        scenario.run_for(1 / 3)
        assert scenario.is_acknowledged(key)
        scenario.finish()


@pytest.mark.parametrize("paused_index", [0, 1])
def test_an_earlier_pause_of_a_replica_does_not_delay_the_next_failover(paused_index):
    scenario = Scenario(3, is_subscribed=False)
    scenario.replicas[paused_index].pause()
    scenario.run_for(2)
    scenario.replicas[paused_index].resume()
    scenario.run_for(1)
    leader = scenario.group.find_leader()
    leader.pause()
    key = scenario.send_write(next(item for item in scenario.replicas if item is not leader))
    scenario.run_for(1 / 3)
    assert scenario.is_acknowledged(key)


def test_a_second_long_stall_extends_the_timeouts():
    clock, extensions = Clock(0), []
    for monotonic_time in (2, 4):
        clock.advance(monotonic_time)
        clock.observe_delay(1)
        extensions.append(clock.extension_seconds)
    assert extensions == [0, 3]


def test_leader_with_a_busy_event_loop_is_kept_until_the_election_timeout():
    scenario = Scenario(3)
    leader, second, _ = scenario.replicas
    terms = get_terms(scenario)
    leader.pause(answers_probes=True)
    scenario.run_for(0.5)
    assert get_terms(scenario) == terms
    key = scenario.send_write(second)
    scenario.run_for(0.7)
    assert scenario.is_acknowledged(key)
    scenario.finish()


def test_follower_whose_keepalives_and_probes_are_lost_keeps_its_leader():
    scenario = Scenario(3)
    leader, second, _ = scenario.replicas
    terms = get_terms(scenario)
    scenario.network.should_hold = lambda sender, receiver, message: (
        second.name in (sender, receiver) and isinstance(message, messages.Keepalive | None)
    )
    assert not scenario.simulation.run_until(lambda: second.node.core.leader != leader.name, 10)
    assert any(None in held for held in scenario.network.held_messages)
    assert get_terms(scenario) == terms


@pytest.mark.parametrize("is_loaded", [False, True])
def test_a_leader_that_runs_is_never_probed(is_loaded):
    scenario = Scenario(3, is_subscribed=False)
    if is_loaded:
        scenario.workload.send_requests()
    sent_messages = []
    scenario.network.should_hold = lambda _, __, message: sent_messages.append(message)
    scenario.run_for(5)
    # The appends of a load can replace every keepalive.
    scenario.workload.is_running = False
    scenario.run_for(1)
    assert any(isinstance(message, messages.Keepalive) for message in sent_messages)
    assert None not in sent_messages


@pytest.mark.parametrize("sync_seconds", [(2, 2), (0.002, 2), (2, 0.002), (10, 10)])
def test_election_outlasts_syncs_longer_than_its_timeout(sync_seconds):
    scenario = Scenario(3)
    leader, second, third = scenario.replicas
    [term] = get_terms(scenario)
    second.sync_seconds, third.sync_seconds = sync_seconds
    leader.crash()
    # A vote and the first entry each take one sync, of up to 1.5 times sync_seconds.
    assert scenario.simulation.run_until(scenario.group.find_leader, 1 + 3 * max(sync_seconds))
    scenario.run_for(30)
    assert get_terms(scenario) == {term + 1}


def test_joiner_that_never_answers_blocks_no_other_and_a_removed_learner_stops_serving():
    scenario = Scenario(3)
    leader = scenario.replicas[0]
    _, absent = scenario.group.create_joining_replica()
    learner, member = scenario.group.create_joining_replica(is_learner=True)
    learner.start()
    for joiner in (absent, member):
        leader.change_membership(joiner.name, joiner, lambda *_: None, timeout_seconds=120)
    scenario.run_for(1)
    assert learner.is_active
    scenario.commit_write(learner)
    leader.change_membership(member.name, None, lambda *_: None)
    scenario.wait_until(lambda: not learner.is_active)
