"""Scripted histories in which a group's disks disagree about its members or its past."""

from unittest import mock

import pytest

from riverbend.consensus import messages
from riverbend.consensus.peers import CONTACT_DELAY_SECONDS
from riverbend.consensus.raft_state import DivergedError
from riverbend.consensus.status import build_status, describe_problem
from riverbend.protocol.replica_status import REPLACEMENT_ADVICE
from riverbend.system.errors import ConflictError
from tests.simulation.scenario import Scenario

YEAR_SECONDS = 365 * 86_400


def change_membership(scenario, name, member, known_index=None):
    """Return the error of the change, or None."""
    errors, leader = [], scenario.group.find_leader()
    arguments = (name, member, 10, lambda _, error: errors.append(error), known_index)
    leader.run_event(leader.node.change_membership, *arguments)
    scenario.wait_until(lambda: errors)
    return errors[0]


def add_voter(scenario):
    joiner, member = scenario.group.create_joining_replica()
    joiner.start()
    assert change_membership(scenario, member.name, member) is None
    return joiner


def copy_disks(replicas):
    return {replica: replica.disk.copy() for replica in replicas}


def restore_disks(disks, is_rebooted):
    for replica, disk in disks.items():
        replica.replace_disk(disk)
        if is_rebooted:
            replica.lose_power()
    for replica in disks:
        replica.start()


def create_unchecked_scenario(member_count=3, snapshot_interval=1000):
    """The checker knows only one history, and these scenarios lose one deliberately."""
    scenario = Scenario(member_count, snapshot_interval)
    scenario.group.checker.observe_flush = scenario.group.checker.observe_recovery = mock.Mock()
    return scenario


def vouch_for(replica):
    replica.node.check_vouch()
    replica.run_event(replica.node.core.vouch)


def has_key(replica, key):
    return replica.state_machine.get_value(key) is not None


def grow_and_restore_founders(empty_count, running_added_count=0, is_removed=True):
    scenario = Scenario(3)
    first, second, third = scenario.replicas
    disks = copy_disks([first, second]) | dict.fromkeys(scenario.replicas[:empty_count])
    third.lose_power()
    added = [add_voter(scenario)]
    if is_removed:
        assert change_membership(scenario, third.name, None) is None
        added += [add_voter(scenario), add_voter(scenario)]
    scenario.commit_write(first)
    for replica in added:
        replica.lose_power()
    restore_disks(disks, is_rebooted=True)
    for replica in added[:running_added_count]:
        replica.start()
    third.start()
    for replica in scenario.replicas:
        replica.node.core.contact_delay_seconds = CONTACT_DELAY_SECONDS
    scenario.run_for(10)
    assert scenario.group.find_leader() is None
    scenario.finish()


@pytest.mark.parametrize("is_removed", [False, True])
def test_empty_disks_do_not_refound_a_grown_group(is_removed):
    grow_and_restore_founders(empty_count=2, is_removed=is_removed)


@pytest.mark.parametrize("empty_count", [0, 1])
def test_old_disks_do_not_refound_a_grown_group_while_a_new_member_runs(empty_count):
    grow_and_restore_founders(empty_count, running_added_count=1)


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="no running replica has a record of the addition, so it looks like a power failure",
)
@pytest.mark.parametrize("empty_count", [0, 1])
@pytest.mark.parametrize("is_removed", [False, True])
def test_old_disks_and_an_uninformed_voter_do_not_refound_a_group(empty_count, is_removed):
    grow_and_restore_founders(empty_count, is_removed=is_removed)


def test_the_same_faults_lose_the_write_without_any_addition():
    """So refusing an addition while a voter is down would not prevent the loss above."""
    scenario = create_unchecked_scenario()
    first, second, third = scenario.replicas
    disks = copy_disks([first, second])
    third.lose_power()
    key = scenario.commit_write(first)
    restore_disks(disks, is_rebooted=True)
    third.start()
    scenario.group.wait_until_converged()
    assert not has_key(scenario.group.find_leader(), key)


@pytest.mark.parametrize("seed", range(30))
def test_empty_founders_found_no_group_while_later_voters_run(seed):
    scenario = Scenario(3, seed=seed)
    added = [add_voter(scenario), add_voter(scenario)]
    scenario.split_network(scenario.replicas, added)
    restore_disks(dict.fromkeys(scenario.replicas), is_rebooted=True)
    for replica in scenario.replicas:
        replica.node.core.contact_delay_seconds = CONTACT_DELAY_SECONDS
    scenario.run_for(1)
    scenario.network.heal()
    for replica in added:
        replica.run_event(replica.node.core.handle_peer_connected)
    scenario.run_for(5)
    assert scenario.group.find_leader() is None


def test_fifth_voter_is_not_committed_without_a_majority_of_the_four():
    scenario = Scenario(4)
    first, _, third, fourth = scenario.replicas
    joiner, member = scenario.group.create_joining_replica()
    joiner.start()
    scenario.network.should_hold = lambda _, receiver, message: (
        receiver in (third.name, fourth.name)
        and any(entry.members for entry in getattr(message, "entries", ()))
    )
    first.change_membership(member.name, member, lambda *_: None)
    scenario.wait_until(lambda: len(first.node.core.members) == 5)
    key = scenario.send_write(first)
    scenario.run_for(1)
    assert not scenario.is_acknowledged(key)
    scenario.finish()


@pytest.mark.parametrize("snapshot_interval", [1, 1000])
@pytest.mark.parametrize("clock_change_seconds", [0, -YEAR_SECONDS])
def test_disk_of_a_lost_history_does_not_rejoin(snapshot_interval, clock_change_seconds):
    scenario, lost_disks, _ = fork_history(snapshot_interval, clock_change_seconds)
    restore_disks(lost_disks, is_rebooted=True)
    with pytest.raises(DivergedError):
        scenario.run_for(10)


@pytest.mark.parametrize("clock_change_seconds", [0, -YEAR_SECONDS])
def test_restores_of_the_same_backups_share_no_term(clock_change_seconds):
    scenario = create_unchecked_scenario()
    backups, terms = copy_disks(scenario.replicas), set()
    for replica in scenario.replicas:
        replica.clock_offset_seconds += clock_change_seconds
    for _ in range(10):
        for replica in scenario.replicas:
            replica.crash()
        # The messages of the lost history would carry its term into the next.
        scenario.run_for(0.1)
        restore_disks(backups, is_rebooted=True)
        scenario.group.wait_until_converged()
        terms.add(scenario.group.find_leader().node.core.term)
    assert len(terms) == 10


def fork_history(snapshot_interval, clock_change_seconds):
    """Return a restored group, one disk of the history that it lost, and a key of the new one."""
    scenario = create_unchecked_scenario(3, snapshot_interval)
    replicas, backups = scenario.replicas, copy_disks(scenario.replicas)
    scenario.run_for(2)
    restore_disks(backups, is_rebooted=True)
    scenario.group.wait_until_converged()
    for _ in range(3):
        scenario.commit_write(replicas[0])
    lost_disks = copy_disks(replicas[:1])
    for replica in replicas:
        replica.crash()
        replica.clock_offset_seconds += clock_change_seconds
    scenario.run_for(2)
    restore_disks(backups, is_rebooted=True)
    scenario.group.wait_until_converged()
    keys = [scenario.commit_write(replicas[1]) for _ in range(10)]
    scenario.run_for(1)
    return scenario, lost_disks, keys[-1]


@pytest.mark.parametrize("snapshot_interval", [1, 1000])
def test_disk_of_a_lost_history_with_a_higher_term_is_not_elected(snapshot_interval):
    scenario, lost_disks, key = fork_history(snapshot_interval, clock_change_seconds=-60)
    first, *others = scenario.replicas
    assert lost_disks[first].batches[-1].hard_state.term > first.node.core.term
    restore_disks(lost_disks | copy_disks(others), is_rebooted=True)
    scenario.run_for(10)
    assert "another history" in describe_problem(first.node.core)
    restore_disks({first: None}, is_rebooted=True)
    scenario.group.wait_until_converged()
    assert has_key(first, key)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no vote of another history counts")
def test_vouches_end_a_restore_from_backups_of_two_histories():
    scenario = create_unchecked_scenario()
    newest, *others = replicas = scenario.replicas
    oldest_backups = copy_disks(replicas)
    for _ in range(3):
        scenario.commit_write(newest)
    scenario.run_for(1)
    earlier_backups = copy_disks(others)
    restore_disks(oldest_backups, is_rebooted=True)
    scenario.group.wait_until_converged()
    for _ in range(10):
        scenario.commit_write(newest)
    scenario.run_for(1)
    later_backups = copy_disks([newest])
    scenario.commit_write(newest)
    scenario.run_for(1)
    restore_disks(earlier_backups | later_backups, is_rebooted=False)
    scenario.run_for(5)
    for replica in replicas:
        vouch_for(replica)
    scenario.run_for(30)
    assert scenario.group.find_leader(), describe_problem(newest.node.core)


@pytest.mark.parametrize(("member_count", "stopped_count"), [(3, 0), (5, 0), (5, 1)])
def test_vouching_for_older_disks_elects_the_newest_running_one(member_count, stopped_count):
    scenario = create_unchecked_scenario(member_count)
    newest, *others = scenario.replicas
    backups = copy_disks(others)
    key = scenario.commit_write(newest)
    scenario.run_for(0.1)
    backups |= copy_disks([newest])
    scenario.commit_write(newest)
    scenario.run_for(0.1)
    restore_disks(backups, is_rebooted=False)
    for replica in others[len(others) - stopped_count :]:
        replica.crash()
    scenario.run_for(5)
    for replica in others[: member_count // 2 + 1]:
        vouch_for(replica)
    newest.pause()
    scenario.run_for(5)
    newest.resume()
    scenario.wait_until(lambda: has_key(others[0], key))


def test_leader_that_restarts_right_after_a_vouch_is_elected_again():
    scenario = create_unchecked_scenario()
    newest, second, third = scenario.replicas
    backups = copy_disks([second]) | {third: None}
    key = scenario.commit_write(newest)
    scenario.run_for(0.1)
    restore_disks(backups, is_rebooted=False)
    restore_disks(copy_disks([newest]), is_rebooted=True)
    scenario.run_for(5)
    scenario.hold_messages(messages.Append | messages.Heartbeat)
    vouch_for(second)
    scenario.wait_until(lambda: newest.node.core.leadership)
    scenario.run_for(0.05)
    restore_disks(copy_disks([newest]), is_rebooted=True)
    scenario.stop_holding()
    scenario.wait_until(lambda: has_key(third, key))


@pytest.mark.parametrize("snapshot_interval", [3, 1000])
def test_vouch_overwrites_no_entry_whose_commit_the_holder_has_not_learned(snapshot_interval):
    scenario = create_unchecked_scenario()
    leader, holder, third = scenario.replicas
    backups = copy_disks([leader, third])
    scenario.hold_messages(messages.Append, receiver=third)
    scenario.commit_write(leader)
    holder.crash()
    scenario.stop_holding()
    restore_disks(backups, is_rebooted=True)
    vouch_for(leader)
    vouch_for(third)
    scenario.group.snapshot_interval = snapshot_interval
    scenario.run_for(3)
    for _ in range(10):
        scenario.commit_write(leader)
    holder.start()
    with pytest.raises(DivergedError):
        scenario.run_for(5)


def test_added_voter_with_an_empty_disk_can_be_vouched_for():
    scenario = Scenario(3)
    survivor, *replaced = scenario.replicas
    added = []
    for replica in replaced:
        added.append(add_voter(scenario))
        assert change_membership(scenario, replica.name, None) is None
        replica.crash()
    key = scenario.commit_write(survivor)
    for replica in added:
        replica.crash()
    scenario.run_for(5)
    restore_disks(dict.fromkeys(added), is_rebooted=False)
    scenario.run_for(5)
    vouch_for(added[0])
    scenario.wait_until(lambda: has_key(added[1], key))


def test_removal_that_would_leave_two_voters_is_refused():
    scenario = Scenario(3)
    assert "add the replacement" in str(
        change_membership(scenario, scenario.replicas[1].name, None)
    )


def test_delayed_addition_does_not_undo_a_later_removal():
    scenario = Scenario(3)
    known_index = scenario.replicas[0].node.core.commit_index
    joiner, member = scenario.group.create_joining_replica()
    joiner.start()
    for _ in range(2):
        assert change_membership(scenario, member.name, member, known_index) is None
    assert change_membership(scenario, member.name, None) is None
    assert isinstance(change_membership(scenario, member.name, member, known_index), ConflictError)


def test_replica_with_a_hung_disk_measures_its_lag():
    scenario = Scenario(3)
    leader, second, stalled = scenario.replicas
    stalled.sync_seconds = 3600
    scenario.workload.send_requests()
    scenario.run_for(6)
    assert stalled.node.measure_lag_seconds() > 5
    assert max(replica.node.measure_lag_seconds() for replica in (leader, second)) < 1


def test_restarted_replica_advises_a_replacement_only_after_its_peers_stay_silent():
    scenario = Scenario(3)
    replica = scenario.replicas[1]
    scenario.split_network()
    replica.crash()
    replica.start()
    scenario.run_for(1)
    assert "contacting" in describe_problem(replica.node.core)
    scenario.run_for(2)
    assert REPLACEMENT_ADVICE in describe_problem(replica.node.core)


def test_new_leader_reports_no_lag_for_a_member_that_has_not_answered():
    scenario = Scenario(3)
    first, second, _ = scenario.replicas
    first.crash()
    scenario.commit_write(second)
    core = scenario.group.find_leader().node.core
    members = build_status(core, "node", 0, core.members).members
    assert [member.name for member in members if member.lag is None] == [first.name]


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="a rebooted disk may be an old one, so a rebooted majority needs the absent replica",
)
def test_rebooted_majority_resumes_without_an_operator_while_one_replica_is_down():
    scenario = Scenario(3)
    for replica in scenario.replicas:
        replica.lose_power()
    for replica in scenario.replicas[:2]:
        replica.start()
    scenario.wait_until(scenario.group.find_leader)
