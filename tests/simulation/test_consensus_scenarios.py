"""Scripted histories, most of them from bugs in other systems.

The safety checker runs throughout. docs/consensus.md lists the scenarios that need real files.
"""

from unittest import mock

import pytest

from riverbend.consensus import leadership, messages
from riverbend.consensus.raft_state import DivergedError
from riverbend.consensus.records import DiskStatus
from riverbend.consensus.status import describe_problem
from riverbend.consensus.timing import (
    CONTACT_TIMEOUT_SECONDS,
    DEFERRED_APPEND_SECONDS,
    HEARTBEAT_SECONDS,
    SUBSCRIPTION_SECONDS,
)
from riverbend.system.errors import ConflictError
from tests.simulation.consensus_bugs import CONSENSUS_BUGS
from tests.simulation.injection import inject_bug
from tests.simulation.scenario import Scenario


@pytest.mark.parametrize("replica_index", [0, 1])
def test_crash_between_any_two_effects_applies_each_entry_once(replica_index):
    for effect_count in range(60):
        scenario = Scenario(3, snapshot_interval=3)
        replica = scenario.replicas[replica_index]
        replica.arm_crash(effect_count, replica.lose_power)
        scenario.workload.send_requests()
        scenario.wait_until(lambda replica=replica: not replica.is_running)
        scenario.finish()


@pytest.mark.parametrize("member_count", [1, 3, 4, 5])
def test_write_survives_power_loss_right_after_its_reply(member_count):
    scenario = Scenario(member_count)
    scenario.commit_write(scenario.replicas[0])
    for replica in scenario.replicas:
        replica.lose_power()
        replica.disk.unsynced_batch = None
    scenario.finish()


def test_old_confirmations_release_no_stale_read():
    scenario = Scenario(3)
    leader, second, third = scenario.replicas
    scenario.hold_messages(messages.HeartbeatResponse, receiver=leader)
    scenario.send_read(leader)
    scenario.run_for(0.05)
    leader.pause()
    scenario.split_network([second, third])
    scenario.commit_write(second)
    leader.resume()
    outcomes = scenario.send_read(leader)
    scenario.run_for(0.01)
    scenario.network.release_messages(lambda _, __, message: message.term == leader.node.core.term)
    scenario.run_for(0.5)
    assert outcomes == []
    scenario.finish()
    scenario.wait_until(lambda: outcomes == [None])


def test_follower_behind_the_compacted_log_needs_one_snapshot_under_load():
    scenario = Scenario(3, snapshot_interval=3)
    leader, _, third = scenario.replicas
    third.crash()
    scenario.workload.send_requests()
    scenario.run_for(3)
    assert leader.node.core.log.base.index > third.disk.snapshot.position.index + 50
    third.start()
    scenario.run_for(3)
    assert scenario.simulation.path_counts["snapshot install"] == 1
    assert third.node.applied_index > leader.node.applied_index - 10
    scenario.finish()


def _commit_without_telling_second(scenario):
    leader, second, third = scenario.replicas
    scenario.network.should_hold = lambda _, receiver, message: (
        receiver == second.name and not getattr(message, "entries", None)
    )
    scenario.commit_write(third)
    leader.crash()
    scenario.run_for(0.01)
    scenario.network.held_messages.clear()
    scenario.stop_holding()
    assert second.node.core.commit_index < third.node.core.commit_index
    scenario.hold_messages(messages.AppendAccepted)
    scenario.elect_leader(second)


def test_commit_index_does_not_follow_a_trailing_leader_back():
    scenario = Scenario(3)
    _, second, third = scenario.replicas
    _commit_without_telling_second(scenario)
    scenario.run_for(0.5)
    assert third.node.core.leader == second.name
    assert second.node.core.commit_index < third.node.core.commit_index
    scenario.finish()


def test_read_from_a_new_leader_waits_for_its_first_commit():
    scenario = Scenario(3)
    _commit_without_telling_second(scenario)
    outcomes = scenario.send_read(scenario.replicas[1])
    scenario.run_for(0.5)
    assert outcomes == []
    scenario.finish()
    assert outcomes == [None]


def test_reordered_responses_do_not_lower_the_match_index():
    scenario = Scenario(3)
    leader, second, _ = scenario.replicas
    scenario.hold_messages(messages.AppendAccepted, sender=second)
    for _ in range(5):
        scenario.commit_write(leader)
    scenario.run_for(0.02)
    scenario.network.held_messages.reverse()
    scenario.network.release_messages()
    scenario.run_for(0.001)
    core = leader.node.core
    assert core.leadership.followers[second.name].match_index == core.log.last_index
    scenario.finish()


def test_rejection_hint_of_a_divergent_log_commits_nothing():
    scenario = Scenario(3)
    first, second, third = scenario.replicas
    scenario.split_network([second, third])
    for _ in range(5):
        scenario.send_write(first)
    scenario.elect_leader(second)
    scenario.commit_write(second)
    scenario.split_network([first, second])
    scenario.hold_messages(messages.AppendAccepted)
    key = scenario.send_write(second)
    scenario.run_for(0.9)
    assert scenario.simulation.path_counts["append rejected"]
    assert not scenario.is_acknowledged(key)
    scenario.finish()


def test_membership_change_waits_for_a_commit():
    scenario = Scenario(4)
    first, second, third, fourth = scenario.replicas
    scenario.split_network([second, third, fourth])
    first.change_membership(fourth.name, None, lambda *_: None, timeout_seconds=0.1)
    scenario.wait_until(lambda: len(first.node.core.members) == 3)
    scenario.hold_messages(messages.AppendAccepted)
    scenario.elect_leader(second)
    second.change_membership(third.name, None, lambda *_: None)
    scenario.run_for(0.5)
    assert len(second.node.core.members) == 4
    scenario.stop_holding()
    scenario.wait_until(lambda: len(scenario.group.get_members()) == 3)
    scenario.finish()
    assert third not in scenario.group.get_members()


def test_forgotten_vote_loses_no_entry():
    scenario = Scenario(5)
    leader, voter, bystander, late_voter, candidate = scenario.replicas
    scenario.split_network([leader, bystander, late_voter], [voter, candidate])
    scenario.hold_messages(messages.VoteRequest, receiver=late_voter)
    scenario.hold_messages(messages.VoteResponse, sender=voter)
    scenario.start_election(candidate)
    scenario.run_for(0.05)
    candidate.pause()
    voter.replace_disk()
    voter.start()
    # The leader and the bystander alone cannot commit the rejoin entry.
    scenario.split_network([leader, bystander, voter])
    key = scenario.send_write(leader)
    scenario.run_for(0.9)
    assert not voter.is_active
    assert not scenario.is_acknowledged(key)
    scenario.split_network([leader, bystander, voter], [late_voter, candidate])
    candidate.resume()
    scenario.network.release_messages()
    scenario.wait_until(lambda: candidate.node.core.leadership)
    scenario.finish()


def test_voter_that_restarts_mid_election_does_not_count():
    scenario = Scenario(3)
    first, second, candidate = scenario.replicas
    scenario.split_network()
    first.crash()
    second.crash()
    candidate.lose_power()
    # Only the candidate's requests get through, except for its real request to second.
    scenario.network.should_hold = lambda sender, receiver, message: (
        isinstance(message, messages.VoteRequest)
        and (sender != candidate.name or (receiver == second.name and not message.is_pre_vote))
    )
    scenario.network.blocked_links.clear()
    for replica in scenario.replicas:
        replica.start()
    scenario.wait_until(lambda: getattr(candidate.node.core.election, "prior_nonces", None))
    scenario.wait_until(lambda: first.name in candidate.node.core.election.grants)
    candidate.pause()
    scenario.stop_holding()
    scenario.split_network([first, second])
    scenario.elect_leader(first)
    scenario.commit_write(first)
    scenario.split_network([second, candidate])
    scenario.run_for(0.05)
    second.replace_disk()
    second.start()
    candidate.resume()
    scenario.network.release_messages(lambda sender, *_: sender == candidate.name)
    scenario.run_for(0.3)
    assert not candidate.node.core.leadership
    scenario.finish()


def test_vote_is_not_sent_before_it_is_durable():
    scenario = Scenario(3)
    first, voter, third = scenario.replicas
    scenario.hold_messages(messages.VoteRequest, sender=third)
    scenario.hold_messages(messages.Append | messages.Heartbeat)
    scenario.split_network([first, voter], [voter, third])
    first.crash()
    first.start()
    scenario.start_election(third)
    voter.sync_seconds = 0.1
    scenario.start_election(first)
    scenario.run_for(0.02)
    voter.crash()
    voter.disk.unsynced_batch = None
    voter.start()
    scenario.network.release_messages(lambda sender, *_: sender == third.name)
    scenario.wait_until(lambda: third.node.core.leadership)
    scenario.run_for(0.01)
    scenario.finish()


def test_entry_of_an_earlier_term_is_not_committed_by_count():
    """Figure 8 of the Raft paper."""
    scenario = Scenario(3)
    first, second, third = scenario.replicas
    scenario.split_network([second, third])
    key = scenario.send_write(first)
    scenario.elect_leader(third)
    scenario.split_network([first, second])
    scenario.run_for(0.01)
    old_index = first.node.core.log.last_index
    scenario.network.should_hold = lambda _, __, message: any(
        entry.index > old_index for entry in getattr(message, "entries", ())
    )
    with mock.patch.object(leadership, "MAX_APPEND_BYTES", 1):
        scenario.elect_leader(first)
        scenario.wait_until(lambda: second.node.core.synced_index == old_index)
        scenario.run_for(0.05)
    assert not scenario.is_acknowledged(key)
    first.crash()
    scenario.network.held_messages.clear()
    scenario.stop_holding()
    scenario.split_network([second, third])
    scenario.elect_leader(third)
    scenario.commit_write(third)
    scenario.finish()


def test_cut_off_follower_does_not_depose_the_leader_on_return():
    scenario = Scenario(3)
    leader, second, _ = scenario.replicas
    term = leader.node.core.term
    scenario.split_network([leader, second])
    scenario.run_for(10)
    scenario.finish()
    assert leader.is_leader
    assert leader.node.core.term == term


def test_leader_that_can_only_send_steps_down():
    scenario = Scenario(3)
    leader, second, third = scenario.replicas
    scenario.network.partition([second.name, third.name], [leader.name], is_one_way=True)
    key = scenario.send_write(second)
    scenario.run_for(CONTACT_TIMEOUT_SECONDS + HEARTBEAT_SECONDS)
    assert scenario.is_acknowledged(key)
    assert not leader.is_leader


def test_pause_of_the_whole_group_causes_no_election():
    scenario = Scenario(3)
    term = scenario.replicas[0].node.core.term
    for replica in scenario.replicas:
        replica.pause()
    scenario.run_for(180)
    scenario.finish()
    assert {replica.node.core.term for replica in scenario.replicas} == {term}


def test_dead_member_is_replaced_while_it_is_down():
    scenario = Scenario(3)
    _, second, dead = scenario.replicas
    dead.crash()
    joiner, member = scenario.group.create_joining_replica()
    joiner.start()
    errors = []
    second.change_membership(member.name, member, lambda _, error: errors.append(error))
    scenario.wait_until(lambda: errors == [None])
    second.change_membership(dead.name, None, lambda _, error: errors.append(error))
    scenario.wait_until(lambda: errors == [None, None])
    scenario.commit_write(joiner)
    scenario.finish()
    scenario.wait_until(lambda: "removed" in describe_problem(dead.node.core))


def test_removal_that_would_leave_no_majority_is_refused():
    scenario = Scenario(3)
    leader, second, third = scenario.replicas
    third.crash()
    scenario.run_for(2)
    errors = []
    leader.change_membership(second.name, None, lambda _, error: errors.append(error))
    scenario.wait_until(lambda: errors)
    assert isinstance(errors[0], ConflictError)
    scenario.commit_write(second)


def test_vouching_for_old_disks_stops_the_replica_with_newer_commits():
    scenario = Scenario(3, snapshot_interval=1)
    first, second, third = scenario.replicas
    backups = {replica: replica.disk.copy() for replica in (second, third)}
    for _ in range(5):
        scenario.commit_write(first)
    scenario.split_network([second, third])
    for replica, backup in backups.items():
        replica.replace_disk(backup)
        replica.start()
    scenario.run_for(5)
    assert {replica.node.core.disk_status for replica in backups} == {DiskStatus.STALE}
    # The loss is deliberate, so the checker must not look for the lost entries.
    with mock.patch.object(scenario.group.checker, "observe_flush"):
        for replica in backups:
            replica.has_lost_disk = False
            replica.run_event(replica.node.core.vouch)
        scenario.wait_until(lambda: second.is_leader or third.is_leader)
        scenario.network.heal()
        with pytest.raises(DivergedError):
            scenario.run_for(5)


def test_old_disk_and_a_lagging_replica_elect_nobody():
    scenario = Scenario(3)
    leader, holder, laggard = scenario.replicas
    backup = holder.disk.copy()
    laggard.crash()
    scenario.commit_write(leader)
    leader.crash()
    holder.replace_disk(backup)
    holder.lose_power()
    holder.start()
    laggard.start()
    scenario.run_for(10)
    assert scenario.group.find_leader() is None
    scenario.finish()


def test_two_candidates_of_one_term_share_no_vote():
    scenario = Scenario(3)
    voter, second, third = scenario.replicas
    scenario.split_network([voter, second], [voter, third])
    scenario.hold_messages(messages.Append)
    scenario.start_election(second)
    scenario.start_election(third)
    scenario.run_for(0.05)
    assert bool(second.node.core.leadership) != bool(third.node.core.leadership)
    scenario.finish()


@pytest.mark.parametrize("is_subscribed", [True, False])
def test_follower_requests_never_wait_for_a_heartbeat(is_subscribed):
    scenario = Scenario(3, is_subscribed=is_subscribed)
    leader, second, third = scenario.replicas
    core = leader.node.core
    core.leadership.heartbeat_time = core.clock.now + 0.5
    scenario.commit_write(leader)
    outcomes = scenario.send_read(second)
    scenario.run_for(0.05)
    assert outcomes == [None]
    key = scenario.send_write(second)
    scenario.run_for(DEFERRED_APPEND_SECONDS / 2)
    assert scenario.is_acknowledged(key)
    assert (third.node.applied_index == core.commit_index) == is_subscribed


def test_spare_follower_replaces_a_stalled_one_after_one_deferral():
    scenario = Scenario(3, is_subscribed=False)
    leader, *followers = scenario.replicas
    core = leader.node.core
    core.leadership.heartbeat_time = core.clock.now + 1
    scenario.commit_write(leader)
    spare, needed = sorted(followers, key=lambda replica: replica.node.core.log.last_index)
    assert spare.node.core.log.last_index < needed.node.core.log.last_index
    needed.pause()
    for expected_seconds in (DEFERRED_APPEND_SECONDS + 0.015, 0.015, 0.015):
        key = scenario.send_write(leader)
        scenario.run_for(expected_seconds)
        assert scenario.is_acknowledged(key)


def test_followers_get_and_apply_unawaited_entries_with_the_next_heartbeat():
    scenario = Scenario(3, is_subscribed=False)
    leader, *followers = scenario.replicas
    core = leader.node.core
    core.leadership.heartbeat_time = core.clock.now + HEARTBEAT_SECONDS
    start_index = core.commit_index
    for _ in range(3):
        scenario.commit_write(leader)
    scenario.run_for(2 * DEFERRED_APPEND_SECONDS)
    last_indexes = sorted(replica.node.core.log.last_index for replica in followers)
    assert last_indexes == [start_index, start_index + 3]
    assert [replica.node.applied_index for replica in followers] == [start_index] * 2
    scenario.run_for(HEARTBEAT_SECONDS)
    assert [replica.node.applied_index for replica in followers] == [start_index + 3] * 2


def test_a_commit_cancels_the_tick_for_deferred_appends():
    scenario = Scenario(3, is_subscribed=False)
    leader = scenario.replicas[0]
    heartbeat_time = leader.node.core.leadership.heartbeat_time
    scenario.wait_until(lambda: leader.node.core.leadership.heartbeat_time > heartbeat_time)
    regular_tick_time = leader.node.tick_time
    key = scenario.send_write(leader)
    scenario.wait_until(lambda: leader.node.tick_time < regular_tick_time)
    scenario.wait_until(lambda: scenario.is_acknowledged(key))
    assert leader.node.tick_time == pytest.approx(regular_tick_time)


def test_a_subscription_starts_at_once_survives_an_election_and_expires():
    scenario = Scenario(3, is_subscribed=False)
    first, second, subscriber = scenario.replicas

    def is_commit_announced(leader):
        core = leader.node.core
        core.leadership.heartbeat_time = core.clock.now + HEARTBEAT_SECONDS
        scenario.commit_write(leader)
        scenario.run_for(DEFERRED_APPEND_SECONDS / 2)
        return subscriber.node.applied_index == core.commit_index

    assert not is_commit_announced(first)
    with subscriber.subscribe_to_commits():
        scenario.run_for(DEFERRED_APPEND_SECONDS / 2)
        assert subscriber.node.applied_index == first.node.core.commit_index
        scenario.run_for(10 * SUBSCRIPTION_SECONDS)
        assert is_commit_announced(first)
        scenario.run_for(HEARTBEAT_SECONDS)
        scenario.elect_leader(second)
        assert is_commit_announced(second)
        assert is_commit_announced(second)
    scenario.run_for(SUBSCRIPTION_SECONDS)
    assert not is_commit_announced(second)


def test_idle_followers_answer_every_other_heartbeat_and_keep_their_leader():
    scenario = Scenario(3, is_subscribed=False)
    leader = scenario.replicas[0]
    term = leader.node.core.term
    message_types = []
    scenario.network.should_hold = lambda _, __, message: message_types.append(type(message))
    scenario.run_for(40 * HEARTBEAT_SECONDS)
    assert message_types.count(messages.Heartbeat) == pytest.approx(80, abs=2)
    assert message_types.count(messages.HeartbeatResponse) == pytest.approx(40, abs=2)
    assert leader.is_leader
    assert leader.node.core.term == term


def test_compaction_keeps_the_record_that_the_witness_names():
    scenario = Scenario(3, snapshot_interval=1)
    leader, second, _ = scenario.replicas
    second.sync_seconds = 1
    scenario.commit_write(leader)
    scenario.wait_until(lambda: second.disk.unsynced_batch)
    second.crash()
    second.start()
    second.schedule(0, second.write_checkpoint)
    scenario.run_for(0.1)
    second.crash()
    second.start()
    assert second.is_active


SCENARIOS_BY_BUG = {
    "compacting the witnessed record": test_compaction_keeps_the_record_that_the_witness_names,
    "read without confirming leadership": test_old_confirmations_release_no_stale_read,
    "read before the first commit": test_read_from_a_new_leader_waits_for_its_first_commit,
    "counting a rejection's hint": test_rejection_hint_of_a_divergent_log_commits_nothing,
    "changing membership before the first commit": test_membership_change_waits_for_a_commit,
    "activating before the rejoin commits": test_forgotten_vote_loses_no_entry,
    "recovering replicas committing": test_forgotten_vote_loses_no_entry,
    "counting a voter that restarted": test_voter_that_restarts_mid_election_does_not_count,
    "voting before sync": test_vote_is_not_sent_before_it_is_durable,
    "voting twice in a term": test_two_candidates_of_one_term_share_no_vote,
    "committing an earlier term by count": test_entry_of_an_earlier_term_is_not_committed_by_count,
    "trusting an old disk": test_old_disk_and_a_lagging_replica_elect_nobody,
    "trusting a disk without a witness": test_old_disk_and_a_lagging_replica_elect_nobody,
}


@pytest.mark.parametrize("bug", SCENARIOS_BY_BUG)
def test_scenario_catches_deliberate_bug(bug):
    with inject_bug(CONSENSUS_BUGS[bug]), pytest.raises(AssertionError) as caught:
        SCENARIOS_BY_BUG[bug]()
    assert "no progress" not in str(caught.value)
