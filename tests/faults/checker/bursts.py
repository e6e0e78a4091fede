"""What a history's bursts were like: no rule, but the evidence that its load was Burst's."""

import bisect
import collections
import math
import statistics

from tests.faults import history

_REPAIRS = ("start", "resume", "heal", "set_disk_faults")


def _list_runs(index, burst):
    return [index.runs[run_id] for run_id in burst.run_ids if run_id in index.runs]


def _list_waits(index, burst):
    return sorted(
        run.results[0].completed_at - run.submitted_at if run.results else math.inf
        for run in _list_runs(index, burst)
    )


def count_bursts(index):
    faults = [item for item in index.list_events(history.Fault) if item.action not in _REPAIRS]
    fault_times = sorted(fault.injected_at for fault in faults)
    counts = collections.Counter()
    for burst in index.list_events(history.Burst):
        runs = _list_runs(index, burst)
        results = [run.results[0] for run in runs if run.results]
        exposed_count = sum(
            bisect.bisect(fault_times, run.submitted_at)
            < bisect.bisect(fault_times, run.results[0].completed_at)
            for run in runs
            if run.results
        )
        counts["Burst"] += 1
        counts["Burst with a fault injected while it was open"] += exposed_count > 0
        counts["Burst run"] += len(runs)
        counts["Burst run with a fault injected while it was open"] += exposed_count
        counts["Burst run refused"] += sum(run.is_refused for run in runs)
        counts["Burst partial"] += sum(len(item.view.result.partials) for item in results)
    return counts


def describe_bursts(index):
    """Return lines with the minimum, median and maximum over all bursts."""
    series = collections.defaultdict(list)
    for burst in index.list_events(history.Burst):
        if waits := _list_waits(index, burst):
            last_time = max(run.submitted_at for run in _list_runs(index, burst))
            series["its last submission"].append(last_time - burst.started_at)
            series["its p50 wait"].append(waits[len(waits) // 2])
            series["its p99 wait"].append(waits[math.ceil(0.99 * len(waits)) - 1])
    return [
        f"per burst, {name}: minimum {min(values):.1f} s, "
        f"median {statistics.median(values):.1f} s, maximum {max(values):.1f} s"
        for name, values in series.items()
    ]
