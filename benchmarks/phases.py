"""Print where the time of each recorded burst went. See docs/performance.md.

DIRECTORY is the output of `benchmarks.burst --trace`, a cluster's directory, or has a subdirectory
per machine with that machine's trace/ and bursts/. Without steps, only the waits and the
stolen time are printed.
"""

import argparse
import collections
import itertools
import math
import statistics
import sys
from collections.abc import Iterable, Iterator, Sequence
from pathlib import Path

from benchmarks.latency import compute_percentile, describe_durations
from benchmarks.load import Outcome
from benchmarks.recording import MachineRecording
from benchmarks.rounds import describe_rounds, list_round_lines
from benchmarks.traces import Job, Trace, load_trace, measure_increase
from riverbend.protocol.documents import get_owner
from riverbend.system.configuration import HUB_GROUP

# The steps of a run in their order, each with the name of the interval that it ends.
_INTERVAL_NAMES = {
    "received": "connection",
    "pulled": "admission",
    "started": "queue",
    "scanned": "scan",
    "computed": "padding",
    "proposed": "window",
    "held": "commit",
    "sent": "receipt",
    "closed": "closure",
    "answered": "result",
}
_PHASES = ("pulled", "scanned", "computed", "held", "accepted")
# The limit: TCP, TLS, submission and pull, receipt, envelope and result; and a sync each for the
# admission, the debit, the receipt and the closure. journal/time-table-0.5.md has the CPU times.
_ROUND_TRIP_COUNT, _SYNC_COUNT = 5, 4
_MIN_ROW_SECONDS, _MIN_PARTIAL_SECONDS = 0.065e-9, 0.6e-3
_LAST_HOSPITAL_COUNT = 3


def _list_intervals(times: dict[str, float]) -> Iterator[tuple[str, float, float]]:
    """Yield each interval's name, start and end. A step that was not recorded takes no time."""
    start_time = times["submitted"]
    for step, name in _INTERVAL_NAMES.items():
        end_time = max(start_time, times.get(step, start_time))
        yield name, start_time, end_time
        start_time = end_time


def _describe_shares(seconds: dict[str, float]) -> str:
    total_seconds = sum(seconds.values())
    shares = ((name, value / total_seconds) for name, value in seconds.items() if value > 0)
    return ", ".join(f"{name} {share:.0%}" for name, share in shares if share >= 0.005)


def _list_hospitals(outcome: Outcome) -> list[str]:
    return [name for name in map(get_owner, outcome.run.datasets) if name not in outcome.excluded]


class BurstTable:
    """The lines of one burst's table. Phases count from its first scheduled submission."""

    def __init__(self, trace: Trace, outcomes: Sequence[Outcome]) -> None:
        self._trace = trace
        self._outcomes = [item for item in outcomes if not item.error and _list_hospitals(item)]
        self._start_time = min(item.submitted_at - item.run.offset_seconds for item in outcomes)
        # The step times of each partial, by hospital.
        self._partials = collections.defaultdict[str, list[dict[str, float]]](list)
        for outcome in self._outcomes:
            for hospital in _list_hospitals(outcome):
                self._partials[hospital].append(trace.get_times(outcome, hospital))
        self._finish_times = self._find_phase_ends("accepted")
        # When 90% of the hospitals had finished.
        self._end_time = compute_percentile(self._finish_times.values(), 90)
        self._recordings = [item.get_recording(self._end_time) for item in trace.machines]

    def list_lines(self) -> list[str]:
        """Return the table, which is empty unless steps and machines were recorded."""
        if not (self._finish_times and self._trace.client_machines):
            return []
        worker_seconds = self._sum_worker_seconds(self._partials, self._end_time)
        return [
            self._describe_limit(),
            *self._describe_phases(),
            *self._describe_runs(),
            f"up to the 90%, at {self._end_time - self._start_time:.2f} s:",
            *self._describe_machines(),
            f"  workers: {_describe_shares(worker_seconds)}",
            f"  partials wait in: {self._describe_waits()}",
            self._describe_costs(),
            *describe_rounds(
                "rounds", [j for name in self._partials for j in self.list_jobs(name)]
            ),
            *self._describe_last_hospitals(),
        ]

    def _find_phase_ends(self, step: str) -> dict[str, float]:
        return {
            hospital: max(step_times)
            for hospital, partials in self._partials.items()
            if (step_times := [times[step] for times in partials if step in times])
        }

    def _count_rows(self, hospital: str) -> int:
        row_counts = self._recordings[0].row_counts.items()
        row_count = sum(count for dataset, count in row_counts if get_owner(dataset) == hospital)
        return row_count * len(self._partials.get(hospital, ()))

    def _describe_limit(self) -> str:
        """A hospital's least CPU time is spread evenly over the machines of its nodes."""
        clients = self._trace.client_machines[0].get_recording(self._end_time)
        sync_seconds = statistics.median(item.sync_seconds for item in self._recordings)
        path_seconds = _ROUND_TRIP_COUNT * clients.round_trip_seconds + _SYNC_COUNT * sync_seconds
        groups = [group for item in self._recordings for group in item.node_groups.values()]

        def compute_node_seconds(group: str) -> float:
            seconds = len(self._partials.get(group, ())) * _MIN_PARTIAL_SECONDS
            return (seconds + self._count_rows(group) * _MIN_ROW_SECONDS) / groups.count(group)

        core_seconds = max(
            sum(map(compute_node_seconds, item.node_groups.values())) / item.core_count
            for item in self._recordings
        )
        arrival_seconds = max(item.run.offset_seconds for item in self._outcomes)
        return (
            f"limit {path_seconds + max(core_seconds - arrival_seconds, 0):.3f} s: "
            f"{_ROUND_TRIP_COUNT} round trips of {clients.round_trip_seconds * 1000:.1f} ms, "
            f"{_SYNC_COUNT} syncs of {sync_seconds * 1000:.1f} ms, and any excess of "
            f"{core_seconds:.2f} CPU s per core over {arrival_seconds:.2f} s of arrivals"
        )

    def _describe_phases(self) -> Iterator[str]:
        yield f"{'hospitals, s':12} half   90%  last"
        for step in _PHASES:
            seconds = [time - self._start_time for time in self._find_phase_ends(step).values()]
            cells = (f"{compute_percentile(seconds, percent):6.2f}" for percent in (50, 90, 100))
            yield f"  {step:9}{''.join(cells)}"

    def _describe_runs(self) -> Iterator[str]:
        """A run's intervals are those at the hospital whose envelope left last."""
        outcomes = sorted(self._outcomes, key=lambda item: item.latency_seconds)
        typical = outcomes[len(outcomes) * 2 // 5 : len(outcomes) * 3 // 5 + 1]
        columns = []
        for selected in (typical, outcomes[-math.ceil(len(outcomes) / 100) :]):
            columns.append(milliseconds := collections.defaultdict[str, float](float))
            for outcome in selected:
                partials = (
                    self._trace.get_times(outcome, name) for name in _list_hospitals(outcome)
                )
                last = max(partials, key=lambda times: times.get("sent", 0))
                for name, start_time, end_time in _list_intervals(last):
                    milliseconds[name] += (end_time - start_time) * 1000 / len(selected)
        yield "one run, ms typical slowest 1%"
        for name in _INTERVAL_NAMES.values():
            yield f"  {name:10}{columns[0][name]:7.0f}{columns[1][name]:7.0f}"

    def _describe_machines(self) -> Iterator[str]:
        kinds = collections.defaultdict[str, list[MachineRecording]](list)
        for item in self._recordings:
            groups = item.node_groups.values()
            roles = {"hub" if group == HUB_GROUP else "hospital" for group in groups}
            kinds[" and ".join(sorted(roles)) or "client"].append(item)
        seconds = self._end_time - self._start_time
        for kind, recordings in sorted(kinds.items()):
            used = {
                name: [
                    measure_increase(r, name, self._start_time, self._end_time) for r in recordings
                ]
                for name in ("/children", "/replica", "network", "stolen", "busy", "disk", "sent")
            }
            children, replicas, network, stolen, busy, disk, _ = map(sum, used.values())
            core_count = sum(item.core_count for item in recordings)
            cpu_seconds = {
                "workers or gateways": children,
                "replicas": replicas,
                "other": max(busy - children - replicas, 0),
                "stolen": stolen,
                "idle": core_count * seconds - max(busy, children + replicas) - stolen,
            }
            yield (
                f"  {kind} machines, {core_count} cores: {_describe_shares(cpu_seconds)}; "
                f"network interrupts {network / core_count / seconds:.0%}, "
                f"at most {max(used['sent']) * 8e-6 / seconds:.0f} Mbit/s; "
                f"disk busy {disk / len(recordings) / seconds:.0%}"
            )

    def _sum_worker_seconds(self, hospitals: Iterable[str], end_time: float) -> dict[str, float]:
        """Return the workers' time up to end_time. A job that passes it counts in proportion."""
        totals = dict.fromkeys(("scans", "off core in scans", "messages", "padding", "free"), 0.0)
        for hospital in hospitals:
            # The leader records the hospital's workers with a job, and a node its own with a round.
            worker_counts: dict[str, float] = {}
            for job in self._trace.jobs[hospital]:
                if len(job.times) < 3 or not self._start_time <= job.times["started"] < end_time:
                    continue
                started, scanned, freed = (job.times[s] for s in ("started", "scanned", "freed"))
                count = job.measurements.get("held_worker_count", 1)
                cpu_seconds, seconds = (
                    job.measurements[n] for n in ("cpu_seconds", "scan_seconds")
                )
                parts = cpu_seconds, seconds - cpu_seconds, (scanned - started) * count - seconds
                share = 1 if freed <= end_time else (end_time - started) / (freed - started)
                for name, value in zip(
                    totals,
                    (*parts, (freed - scanned) * count, (started - freed) * count),
                    strict=True,
                ):
                    totals[name] += value * share
                if "worker_count" in job.measurements:
                    count = max(worker_counts.get("", 0), job.measurements["worker_count"])
                    worker_counts[""] = count
                else:
                    worker_counts[job.node] = job.measurements["node_worker_count"]
            totals["free"] += sum(worker_counts.values()) * (end_time - self._start_time)
        return totals

    def _describe_waits(self) -> str:
        """Return the shares of the time from the pull to the envelope, up to the 90%."""
        seconds = collections.defaultdict[str, float](float)
        for times in itertools.chain(*self._partials.values()):
            for name, start_time, end_time in list(_list_intervals(times))[2:-2]:
                seconds[name] += max(min(end_time, self._end_time) - start_time, 0)
        return _describe_shares(seconds)

    def list_jobs(self, hospital: str) -> list[Job]:
        """Return the rounds that a hospital started during the burst, in that order."""
        jobs, end_time = self._trace.jobs[hospital], self._finish_times.get(hospital, 0)
        jobs = [job for job in jobs if self._start_time <= job.times["started"] <= end_time]
        return sorted(jobs, key=lambda job: job.times["started"])

    def _sum_scan_seconds(self, hospital: str) -> float:
        return sum(job.measurements.get("cpu_seconds", 0) for job in self.list_jobs(hospital))

    def _measure_counter(self, name_suffix: str, end_time: float) -> float:
        interval = self._start_time, end_time
        return sum(measure_increase(item, name_suffix, *interval) for item in self._recordings)

    def _describe_costs(self) -> str:
        partials = list(itertools.chain(*self._partials.values()))
        end_time = max(times["answered"] for times in partials)
        scan_seconds = sum(map(self._sum_scan_seconds, self._partials))
        node_seconds = sum(self._measure_counter(n, end_time) for n in ("/replica", "/children"))
        verdicts = [times["accepted"] - times["sent"] for times in partials if "accepted" in times]
        return (
            f"{len(partials)} partials, CPU ms each: "
            f"scan {scan_seconds * 1000 / len(partials):.2f}, "
            f"rest of nodes {(node_seconds - scan_seconds) * 1000 / len(partials):.2f}; "
            f"envelope to verdict: {describe_durations(verdicts, 'ms')}"
        )

    def _describe_last_hospitals(self) -> Iterator[str]:
        """More work shows in the runs, a slower machine in ns per row, and a fault in leaders."""
        hospitals = sorted(self._finish_times, key=self._finish_times.__getitem__, reverse=True)
        yield "last hospitals, and the median one:"
        for hospital in dict.fromkeys(
            [*hospitals[:_LAST_HOSPITAL_COUNT], hospitals[len(hospitals) // 2]]
        ):
            end_time, partials = self._finish_times[hospital], self._partials[hospital]
            seconds, pulls = end_time - self._start_time, self._trace.pulls[hospital]
            leaders = {node for time, node in pulls if self._start_time <= time <= end_time}
            busy, runnable = (
                sum(self._measure_counter(f"{node}/{name}", end_time) for node in leaders) / seconds
                for name in ("thread", "runnable")
            )
            last = max(partials, key=lambda times: times.get("accepted", 0))
            name, *interval = max(
                list(_list_intervals(last))[:-2], key=lambda item: item[2] - item[1]
            )
            row_seconds = self._sum_scan_seconds(hospital) / self._count_rows(hospital)
            yield (
                f"  {hospital} {seconds:.2f} s: {len(partials)} runs, "
                f"{row_seconds * 1e9:.2f} ns/row, "
                f"{len(leaders)} leader {busy:.0%} busy {runnable:.0%} runnable, "
                f"{name} {interval[1] - interval[0]:.2f} s"
            )
            yield f"    workers: {_describe_shares(self._sum_worker_seconds([hospital], end_time))}"
            jobs = self.list_jobs(hospital)
            for node in sorted({job.node for job in jobs}):
                name = f"    {node.rpartition('-')[2]}{' leader' * (node in leaders)}"
                yield from describe_rounds(name, [job for job in jobs if job.node == node])


def _describe_stolen_time(trace: Trace, outcomes: Sequence[Outcome]) -> str:
    """Return the share of CPU time that the machines' hosts withheld during a burst."""
    start_time = min(item.submitted_at for item in outcomes)
    end_time = max(item.submitted_at + item.latency_seconds for item in outcomes)
    shares = []
    for machine in trace.machines:
        recording = machine.get_recording(end_time)
        seconds = measure_increase(recording, "stolen", start_time, end_time)
        share = seconds / recording.core_count / (end_time - start_time)
        shares.append((share, min(recording.node_groups, default="a client")))
    return (
        f"stolen: {statistics.median(share for share, _ in shares):.0%} of the median machine, "
        f"and at most {max(shares)[0]:.0%}, at {max(shares)[1]}"
    )


def print_tables(
    directory: Path, omitted_statistics: Sequence[str] = (), hospitals: Sequence[str] = ()
) -> None:
    """Print the waits and table of each burst below directory, and each round of hospitals."""
    trace = load_trace(directory)
    if not trace.bursts:
        sys.exit(f"{directory} has no bursts/ directory with a burst")
    for number, outcomes in sorted(trace.bursts.items()):
        waits = [
            item.latency_seconds if item.state == "complete" else math.inf
            for item in outcomes
            if item.run.is_ordinary and item.run.statistic not in omitted_statistics
        ]
        print(f"burst {number}: {len(waits)} runs, {describe_durations(waits)}")
        if 0 < len(complete_waits := list(filter(math.isfinite, waits))) < len(waits):
            print(f"{len(complete_waits)} complete runs, {describe_durations(complete_waits)}")
        if trace.machines:
            print(_describe_stolen_time(trace, outcomes))
        table = BurstTable(trace, outcomes)
        rounds = (list_round_lines(table.list_jobs(hospital)) for hospital in hospitals)
        for line in itertools.chain(table.list_lines(), *rounds):
            print(line)


def main(argument_list: Sequence[str] | None = None) -> None:
    """Print the tables."""
    parser = argparse.ArgumentParser(prog="python -m benchmarks.phases", description=__doc__)
    parser.add_argument("directory", type=Path, metavar="DIRECTORY")
    parser.add_argument(
        "--omit", nargs="+", default=[], metavar="STATISTIC", help="do not count these runs' waits"
    )
    parser.add_argument(
        "--rounds", nargs="+", default=[], metavar="HOSPITAL", help="also list each of their rounds"
    )
    arguments = parser.parse_args(argument_list)
    print_tables(arguments.directory, arguments.omit, arguments.rounds)


if __name__ == "__main__":
    main()
