"""When a leader hands over to a faster follower and when it does not, in simulated time."""

from unittest import mock

import pytest

from riverbend.consensus import speed_comparison
from tests.simulation.consensus_campaign import run_seed
from tests.simulation.replica import FIXED_WORK_SECONDS
from tests.simulation.scenario import Scenario
from tests.simulation.test_failure_detection import get_terms


def start_scenario(member_count=3, seed=0, sync_seconds=0.01, mean_interval_seconds=1):
    scenario = Scenario(member_count, is_subscribed=False, seed=seed)
    scenario.group.compares_speeds = True
    for replica in scenario.replicas:
        replica.node.core.speeds.is_enabled, replica.sync_seconds = True, sync_seconds

    def send_write():
        if scenario.workload.is_running:
            scenario.send_write(scenario.replicas[-1])
            scenario.simulation.schedule(mean_interval_seconds, send_write)

    scenario.workload.is_running = True
    send_write()
    scenario.run_for(3 + seed * 0.13)
    return scenario


def slow_down(replica, part, factor=3):
    if part == "disk":
        replica.sync_seconds *= factor
    else:
        draw_seconds = replica.draw_work_seconds
        replica.draw_work_seconds = lambda: factor * draw_seconds()


def count_transfers(scenario):
    return scenario.simulation.path_counts["slow leader"]


@pytest.mark.parametrize("member_count", [3, 5])
@pytest.mark.parametrize("part", ["disk", "processor"])
def test_a_leader_that_is_three_times_slower_hands_over_once(member_count, part):
    durations = []
    for seed in range(20):
        scenario = start_scenario(member_count, seed, mean_interval_seconds=0.2)
        leader, start_time = scenario.replicas[0], scenario.simulation.now
        slow_down(leader, part)
        scenario.wait_until(lambda s=scenario, old=leader: s.group.find_leader() not in (old, None))
        durations.append(scenario.simulation.now - start_time)
        terms = get_terms(scenario)
        scenario.run_for(10)
        assert get_terms(scenario) == terms and count_transfers(scenario) == 1
        scenario.finish()
    assert 2 <= min(durations) <= max(durations) <= 5, sorted(durations)


@pytest.mark.parametrize("has_writes", [False, True])
def test_a_leader_that_is_twice_as_slow_hands_over_only_between_runs(has_writes):
    scenario = start_scenario(mean_interval_seconds=0.2 if has_writes else 5)
    leader = scenario.replicas[0]
    leader.node.core.speeds.has_work = lambda: not has_writes
    slow_down(leader, "processor", 2.2)
    draw_seconds = leader.draw_work_seconds = mock.Mock(wraps=leader.draw_work_seconds)
    scenario.run_for(20)
    # A contest measures ten times a second, but not while it only awaits the end of the work.
    assert draw_seconds.call_count < 100
    scenario.run_for(30)
    assert not count_transfers(scenario)
    leader.node.core.speeds.has_work = lambda: False
    scenario.workload.is_running = False
    scenario.run_for(25)
    assert count_transfers(scenario) == 1


def test_a_burst_that_slows_its_leader_for_three_seconds_keeps_it():
    scenario = start_scenario(mean_interval_seconds=0.2)
    terms, leader = get_terms(scenario), scenario.replicas[0]
    for _ in range(20):
        for leader.sync_seconds, seconds in ((0.1, 2.8), (0.01, 7)):
            scenario.run_for(seconds)
    assert get_terms(scenario) == terms


def test_the_successor_is_a_fast_follower():
    scenario = start_scenario(5)
    leader, *slow_followers, fast_follower = scenario.replicas
    for replica in (leader, *slow_followers):
        slow_down(replica, "processor")
    scenario.run_for(6)
    assert fast_follower.is_leader and count_transfers(scenario) == 1


def test_a_leader_whose_disk_hangs_hands_over():
    scenario = start_scenario()
    scenario.replicas[0].sync_seconds = 3600
    scenario.run_for(7)
    assert scenario.group.find_leader() in scenario.replicas[1:]


@pytest.mark.parametrize("sync_seconds", [0.0005, 0.05, 0.5, 2])
def test_uniformly_slow_disks_keep_the_leader(sync_seconds):
    scenario = start_scenario(sync_seconds=sync_seconds)
    terms = get_terms(scenario)
    scenario.run_for(600)
    assert get_terms(scenario) == terms


@pytest.mark.parametrize("member_count", [3, 5])
def test_an_oversubscribed_machine_keeps_the_leader(member_count):
    scenario = start_scenario(member_count)
    terms, random = get_terms(scenario), scenario.simulation.random
    for replica in scenario.replicas:
        replica.draw_work_seconds = lambda: FIXED_WORK_SECONDS * (1 + random.expovariate(1 / 4))
    scenario.run_for(1200)
    assert get_terms(scenario) == terms


def test_a_slowdown_of_a_second_and_a_half_keeps_the_leader():
    scenario = start_scenario()
    terms, leader = get_terms(scenario), scenario.replicas[0]
    for _ in range(20):
        for leader.sync_seconds, seconds in ((0.1, 1.5), (0.01, 7)):
            scenario.run_for(seconds)
    assert get_terms(scenario) == terms


def test_a_follower_that_is_faster_in_one_part_and_slower_in_the_other_is_no_successor():
    scenario = start_scenario()
    leader, *followers = scenario.replicas
    slow_down(leader, "disk", 10)
    for follower in followers:
        slow_down(follower, "processor")
    scenario.run_for(120)
    assert not count_transfers(scenario)


def test_transfers_become_rare_if_leading_is_what_slows_a_machine():
    scenario = start_scenario()
    for replica in scenario.replicas:
        replica.draw_work_seconds = lambda item=replica: (
            FIXED_WORK_SECONDS * (1 + 4 * item.is_leader)
        )
    scenario.run_for(1000)
    # Each replica hands over once per backoff of 30, 60, 120, 240 and 480 s.
    assert 3 <= count_transfers(scenario) <= 3 * 6


@pytest.mark.parametrize(
    ("cores_id", "follower_wait_seconds", "expected_count"),
    [(b"other", 0.0, 1), (b"leader", 0.0, 0), (b"other", None, 0)],
)
def test_waits_for_a_core_count_only_against_other_cores_without_a_scan(
    cores_id, follower_wait_seconds, expected_count
):
    scenario = start_scenario()
    leader, *followers = scenario.replicas
    leader.cores_id, leader.core_wait_seconds = b"leader", 3 * FIXED_WORK_SECONDS
    for follower in followers:
        follower.cores_id, follower.core_wait_seconds = cores_id, follower_wait_seconds
    scenario.run_for(30)
    assert count_transfers(scenario) == expected_count


def test_an_idle_group_stops_measuring():
    scenario = start_scenario()
    scenario.workload.is_running = False
    scenario.run_for(35)
    for replica in scenario.replicas:
        replica.draw_work_seconds = pytest.fail
    scenario.run_for(60)


def test_transfers_during_random_faults_violate_nothing():
    with mock.patch.multiple(
        speed_comparison,
        _TRANSFER_SCORE=2,
        _MIN_CONTEST_SECONDS=0,
        _MIN_BUSY_CONTEST_SECONDS=0,
        _MIN_BACKOFF_SECONDS=0.5,
    ):
        transfer_count = sum(run_seed(seed, True)["slow leader"] for seed in range(40))
    assert transfer_count >= 5
