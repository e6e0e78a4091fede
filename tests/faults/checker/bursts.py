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
        if not run.is_refused
    )


def _list_deadline_overruns(index):
    """Return how late each run ended that met its deadline while the hub had no fault."""
    overruns = []
    for run in index.runs.values():
        if not run.result or "deadline" not in run.result.excluded.values():
            continue
        ended_at = run.results[0].completed_at
        if index.is_hub_undisturbed(run.submitted_at, ended_at):
            overruns.append(ended_at - run.first_seen_at - run.submission.deadline_seconds)
    return overruns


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
        partial_count = sum(len(item.view.result.partials) for item in results)
        counts["Burst partial"] += partial_count
        counts["Burst without a partial"] += not partial_count
    return counts


def describe_bursts(index):
    """Return lines with the minimum, median and maximum over all bursts."""
    series = collections.defaultdict(list)
    for burst in index.list_events(history.Burst):
        if waits := _list_waits(index, burst):
            last_time = max(run.submitted_at for run in _list_runs(index, burst))
            series["a burst's last submission"].append(last_time - burst.started_at)
            series["a burst's p50 wait"].append(waits[len(waits) // 2])
            series["a burst's p99 wait"].append(waits[math.ceil(0.99 * len(waits)) - 1])
    if series and (overruns := _list_deadline_overruns(index)):
        series[f"past the deadline, {len(overruns)} runs without a hub fault"] = overruns
    return [
        f"{name}: minimum {min(values):.1f} s, "
        f"median {statistics.median(values):.1f} s, maximum {max(values):.1f} s"
        for name, values in series.items()
    ]
