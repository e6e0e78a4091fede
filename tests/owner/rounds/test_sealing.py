"""The division of a round's sealing among its workers."""

import collections

from riverbend.owner.compute import tasks
from riverbend.owner.compute.rounds.calls import Scan, ScanResult
from riverbend.owner.compute.rounds.sealing import divide_sealing


def build_scan(runs, worker_indexes):
    """Return a scan of all parts, and its result. A run's values are its part index and itself."""
    task = tasks.ComputePartials("h/visits", "5" * 64, runs, b"", 0, len(worker_indexes))
    parts = [bytes(n for run in runs for n in (index, run)) for index in range(task.part_count)]
    return Scan(task, worker_indexes, 0.001), ScanResult([], parts, [b"1"] * len(parts))


def test_large_batch_is_sealed_by_all_workers_and_each_run_from_its_own_values():
    scans, results = zip(build_scan([20], [2]), build_scan([*range(10)], [0, 1]), strict=True)
    run_counts, runs = collections.Counter(), collections.defaultdict(list)
    for scan_index, worker_index, task in divide_sealing(scans, results):
        run_counts[worker_index] += len(task.runs)
        runs[scan_index] += task.runs
        expected = build_scan(task.runs, scans[scan_index].worker_indexes)[1]
        assert (task.exact_parts, task.part_count) == (expected.exact_parts, 1)
    assert runs == {0: [20], 1: [*range(10)]}
    assert run_counts == {0: 4, 1: 4, 2: 3}


def test_worker_of_a_failed_scan_seals_nothing():
    (failed, _), (scan, result) = build_scan([20], [1]), build_scan([*range(10)], [0])
    items = divide_sealing([failed, scan], [ScanResult(error=b"lost"), result])
    assert [(item.scan_index, item.worker_index) for item in items] == [(1, 0)]
