"""The measurements behind a slow leader's handover, on real processes."""

import asyncio
from unittest import mock

import pytest

from riverbend.consensus import speed_meter
from riverbend.consensus.speed_meter import SpeedMeter, SyncTimer, _Timing
from tests.consensus.process_group import wait_until
from tests.consensus.test_replica_processes import group  # noqa: F401


@pytest.mark.parametrize(
    ("fault", "part"), [(("delay_syncs", 0.25), "disk"), (("slow_processor", 8), "processor")]
)
def test_a_slow_leader_hands_over_and_loses_no_write(group, fault, part):  # noqa: F811
    leader, second, _ = group.sort_by_role()
    leader.call(*fault)
    keys = []

    def has_handed_over():
        keys.append(f"key-{len(keys)}")
        second.call("put_value", keys[-1], 1, 60)
        return leader.get_role() == "follower"

    wait_until(has_handed_over, 180)
    wait_until(lambda: f'"slow_part":"{part}"' in leader.log_path.read_text())
    assert [len(rows) for rows in group.call_all("get_rows")] == [len(keys)] * 3


def test_a_transfer_for_another_reason_starts_the_backoff(group):  # noqa: F811
    """A fast replica without a link to the hub would otherwise get the leadership back at once."""
    leader, second, _ = group.sort_by_role()
    second.call("put_value", "key", 1, 60)
    leader.call("transfer_leadership", second.name)
    assert leader.call("get_backoff_seconds") >= 30


def measure_speeds(timings, is_leader, scans):
    """Return the work_seconds and wait_seconds that one meter reports for each timing."""
    has_scanned = iter(scans)
    meter = SpeedMeter(SyncTimer(), pytest.fail, lambda _: next(has_scanned))
    with mock.patch.object(speed_meter, "_time_fixed_work", side_effect=timings):
        speeds = [asyncio.run(meter.measure_speed(is_leader, False)) for _ in timings]
    return [(speed.work_seconds, speed.wait_seconds) for speed in speeds]


@pytest.mark.parametrize("is_leader", [False, True])
def test_a_scan_that_shares_the_core_changes_no_report(is_leader):
    idle, contended, stopped = _Timing(0, 1, 0), _Timing(0, 2, 5), _Timing(4, 2, 5)
    assert measure_speeds([idle, contended, stopped], is_leader, [False, True, True]) == [
        (1, 0),
        (1, None),
        (5, None),
    ]
    assert measure_speeds([idle, contended, stopped], is_leader, [False] * 3) == [
        (1, 0),
        (2, 5),
        (6, 5),
    ]


@pytest.mark.parametrize("is_leader", [False, True])
def test_a_replica_that_has_scanned_since_its_start_reports_the_cpu_time_of_that_start(is_leader):
    with mock.patch.object(speed_meter, "_execute_fixed_work", return_value=3):
        assert measure_speeds([_Timing(4, 2, 5)], is_leader, [True]) == [(7, None)]


def test_a_leader_discounts_the_waits_for_its_own_event_loop():
    timing = _Timing(blocked=3, cpu=1, lock_wait=3)
    assert measure_speeds([timing], True, [False]) == [(1, 0)]
    assert measure_speeds([timing], False, [False]) == [(4, 0)]


@pytest.mark.parametrize(("preemption_count", "expected"), [(0, 0.001), (1, 2.001)])
def test_the_event_loop_holds_the_lock_without_a_core_only_if_preempted(preemption_count, expected):
    counters = speed_meter._Counters(0, 0.001, 2, preemption_count)
    with mock.patch.object(speed_meter, "_read_counters", return_value=counters):
        timing = speed_meter._divide_time(5, 1, speed_meter._Counters(0, 0, 0, 0))
    assert (timing.blocked, timing.lock_wait) == (4, pytest.approx(expected))


def test_a_wait_for_a_core_is_no_part_of_a_sync():
    counters = [speed_meter._Counters(0, 0, 0, 0), speed_meter._Counters(3, 0, 0, 0)]
    timer = SyncTimer()
    timer.is_requested = True
    with (
        mock.patch.object(speed_meter, "_read_counters", side_effect=counters),
        mock.patch.object(speed_meter, "time", mock.Mock(**{"monotonic.side_effect": [10, 14]})),
        timer.time_sync(),
    ):
        pass
    assert (timer.timings[-1].blocked, timer.is_requested) == (1, False)
