"""Measuring bursts against a running cluster, and reporting them."""

import asyncio
import collections
import contextlib
import math
import statistics
import time
from collections.abc import Callable, Sequence

import msgspec

from benchmarks.barrier import ShardBarrier
from benchmarks.deployment import get_row_counts
from benchmarks.faults import Fault, FaultPlan, find_busiest_hospital
from benchmarks.latency import compute_percentile, describe_durations
from benchmarks.ledgers import reconcile_ledgers, renew_budgets
from benchmarks.load import LoadGenerator, Outcome
from benchmarks.machine import describe_cpu, sample_processes, subtract_samples
from benchmarks.recording import is_traced, record_machine
from benchmarks.workload import ALL_RESEARCHERS, CATEGORY_SHARES, COSTLY, PlannedRun
from riverbend.client.models import Debit
from riverbend.deploy.local.cluster import LocalCluster
from riverbend.protocol.documents import get_owner
from riverbend.system.errors import UnavailableError

_START_DELAY_SECONDS, _MAX_LATE_SECONDS = 0.1, 1.0
_MAX_PRINTED_PROBLEMS = 8


class BurstRecord(msgspec.Struct, kw_only=True):
    """One burst. debits holds the settled ones, by hospital."""

    outcomes: list[Outcome]
    debits: dict[str, list[Debit]]
    ledger_problems: list[str]
    started_at: float = 0.0
    cpu_seconds: dict[str, list[float]] = {}
    unhealthy_hospital: str | None = None
    allows_refusals: bool = False

    def get_latency(self, outcome: Outcome) -> float:
        """Return a run's latency, which is infinite if it failed or omits a healthy hospital."""
        missing = set(map(get_owner, outcome.run.datasets)) - outcome.partials.keys()
        is_answered = not outcome.error and missing <= {self.unhealthy_hospital}
        return outcome.latency_seconds if is_answered else math.inf

    def list_counted_outcomes(self) -> list[Outcome]:
        """Return all runs but those that the hub may refuse under overload."""
        return [
            outcome
            for outcome in self.outcomes
            if not (self.allows_refusals and outcome.state == "refused")
        ]

    def list_latencies(self) -> list[float]:
        """Return the latencies of the counted ordinary runs."""
        outcomes = self.list_counted_outcomes()
        return [self.get_latency(outcome) for outcome in outcomes if outcome.run.is_ordinary]

    def list_problems(self) -> list[str]:
        """Return the ledgers' discrepancies, and then the runs that are infinitely late.

        A costly run may miss its deadline, since its padded time can exceed it.
        """
        return self.ledger_problems + [
            f"run {outcome.run_id} of {outcome.run.statistic}: {outcome.error or outcome.excluded}"
            for outcome in self.list_counted_outcomes()
            if math.isinf(self.get_latency(outcome))
            and (outcome.run.category, {*outcome.excluded.values()}) != (COSTLY, {"deadline"})
        ]


def measure_burst(
    cluster: LocalCluster,
    generator: LoadGenerator,
    runs: Sequence[PlannedRun],
    fault_plan: FaultPlan | None = None,
    allows_refusals: bool = False,
    start_time: float | None = None,
    outage_hospital: str | None = None,
    barrier: ShardBarrier | None = None,
    run_other_traffic: Callable[[float], None] | None = None,
    lead_seconds: float = 0,
) -> BurstRecord:
    """Renew the budgets, submit the runs on schedule, and reconcile the ledgers.

    Without start_time, the burst starts lead_seconds after every machine is ready.
    """
    shard = barrier.shard if barrier else ALL_RESEARCHERS
    marks = asyncio.run(renew_budgets(cluster, runs))
    generator.prepare_runs([run for run in runs if shard.has_researcher(run.researcher)])
    fault = fault_plan and Fault(cluster, fault_plan, find_busiest_hospital(runs))
    before = sample_processes(cluster)
    with record_machine(cluster) if is_traced(cluster) else contextlib.nullcontext():
        lead_seconds += _START_DELAY_SECONDS + (max(-fault.plan.offset_seconds, 0) if fault else 0)
        if barrier:
            start_time = barrier.wait_for_shards(lead_seconds, start_time)
        start_time = start_time or time.time() + lead_seconds
        if (late_seconds := time.time() - start_time) > _MAX_LATE_SECONDS:
            raise TimeoutError(f"the burst was ready {late_seconds:.1f} s after its start time")
        generator.start_runs(start_time)
        faulted_processes = fault.inject_fault(start_time) if fault else {}
        if run_other_traffic:
            run_other_traffic(start_time)
        client_seconds = generator.wait_for_runs()
    cpu_seconds = subtract_samples(faulted_processes | sample_processes(cluster), before)
    if barrier:
        barrier.wait_for_shards()
    outcomes = generator.get_outcomes()
    if fault:
        fault.restore_cluster()
    while outage_hospital:
        with contextlib.suppress(UnavailableError):
            cluster.wait_until_ready(cluster.get_node_names(outage_hospital), are_local=False)
            break
    debits, problems = asyncio.run(reconcile_ledgers(cluster, marks, outcomes, shard))
    return BurstRecord(
        outcomes=outcomes,
        debits=debits,
        ledger_problems=problems,
        started_at=start_time,
        cpu_seconds=cpu_seconds | {"clients": client_seconds},
        unhealthy_hospital=fault.unhealthy_hospital if fault else outage_hospital,
        allows_refusals=allows_refusals,
    )


def print_burst(label: str, cluster: LocalCluster, record: BurstRecord) -> None:
    """Print a burst's latencies, its traffic and its CPU time."""
    outcomes = record.list_counted_outcomes()
    runs = [outcome.run for outcome in outcomes]
    row_counts = get_row_counts(cluster)
    partial_rows = [row_counts[dataset] for run in runs for dataset in run.datasets]
    states = collections.Counter(outcome.state for outcome in record.outcomes)
    print(f"{label}: {describe_durations(record.list_latencies())}")
    print(
        f"  {', '.join(f'{count} {state}' for state, count in states.items())}; "
        f"{len({run.statistic for run in runs})} statistics, "
        f"{len({run.researcher for run in runs})} researchers, {len(partial_rows)} partials of "
        f"{sum(partial_rows) / max(1, len(partial_rows)):,.0f} rows on average"
    )
    durations = {
        category: [record.get_latency(item) for item in outcomes if item.run.category == category]
        for category in CATEGORY_SHARES
    }
    durations["admitted"] = [outcome.admission_seconds for outcome in outcomes]
    durations["generator lag"] = [outcome.lag_seconds for outcome in outcomes]
    parts = [
        f"{name} {compute_percentile(values, 50):.3f}/{compute_percentile(values, 99):.3f}"
        for name, values in durations.items()
        if values
    ]
    print(f"  p50/p99 s: {', '.join(parts)}")
    for name, group in _group_affected_outcomes(record).items():
        latencies = [outcome.latency_seconds for outcome in group]
        print(f"  {len(group)} runs {name}: {describe_durations(latencies)}")
    print(f"  {describe_cpu(record.cpu_seconds)}; started at Unix time {record.started_at:.2f}")


def _group_affected_outcomes(record: BurstRecord) -> dict[str, list[Outcome]]:
    groups: dict[str, list[Outcome]] = {}
    hospital = record.unhealthy_hospital
    for outcome in record.outcomes:
        if outcome.state == "refused":
            name = "were refused"
        elif not outcome.run.is_ordinary:
            name = f"are {outcome.run.category} and {outcome.state}"
        elif hospital is None:
            continue
        elif hospital in outcome.excluded:
            name = f"excluded {hospital} ({outcome.excluded[hospital]})"
        else:
            name = f"{'include' if hospital in outcome.partials else 'did not read'} {hospital}"
        groups.setdefault(name, []).append(outcome)
    return groups


def summarize_bursts(records: Sequence[BurstRecord]) -> str:
    """Return the first burst's p99, and the median p50 and p99 of the later ones if any."""
    first_p99 = compute_percentile(records[0].list_latencies(), 99)
    later_records = records[1:] or records
    p50s, p99s, maxima = (
        [compute_percentile(record.list_latencies(), percent) for record in later_records]
        for percent in (50, 99, 100)
    )
    return (
        f"bursts={len(records)} first_p99_s={first_p99:.3f} "
        f"p50_s={statistics.median(p50s):.3f} worst_p99_s={max(p99s):.3f} "
        f"max_s={max(maxima):.3f} median_p99_s={statistics.median(p99s):.3f}"
    )


def describe_completion(records: Sequence[BurstRecord]) -> str:
    """Return each burst's incomplete runs, and the debits and discrepancies of all ledgers."""
    counts = (sum(map(math.isinf, record.list_latencies())) for record in records)
    return (
        f"incomplete_runs={','.join(map(str, counts))} "
        f"settled_debits={sum(map(len, merge_debits(records).values()))} "
        f"ledger_problems={sum(len(record.ledger_problems) for record in records)}"
    )


def merge_debits(records: Sequence[BurstRecord]) -> dict[str, list[Debit]]:
    """Return the settled debits of all the bursts, by hospital."""
    return {
        hospital: [debit for record in records for debit in record.debits[hospital]]
        for hospital in records[0].debits
    }


def print_result(summary: str, problems: Sequence[str]) -> int:
    """Print the problems and the last line, and return the exit code."""
    for problem in problems[:_MAX_PRINTED_PROBLEMS]:
        print(f"problem: {problem}")
    print(f"RESULT problems={len(problems)} {summary}")
    return 1 if problems else 0
