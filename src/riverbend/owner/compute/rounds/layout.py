"""Builds a round's call: its parts, its noise, its stakes and its limits."""

from collections.abc import Sequence

from msgspec.structs import replace

from riverbend.owner.compute.rounds.assignment import ScanRequest, choose_assignment
from riverbend.owner.compute.rounds.calls import ExecuteRound, Scan
from riverbend.owner.compute.rounds.evidence import EvidenceAccount, Stake
from riverbend.owner.compute.rounds.noise import (
    DEVIATION_SCALE_COUNT,
    compute_draw_evidence,
    compute_noise_scale,
)
from riverbend.owner.compute.rounds.queue import (
    LONG_ROUND_SECONDS,
    Replica,
    Round,
    RunQueue,
)
from riverbend.owner.compute.rounds.quotes import Demand, Quote, quote_round
from riverbend.owner.compute.tasks import ComputePartials
from riverbend.owner.compute.work import WorkerId

# A measurement is paid for only if its deviation is at most this many times the estimate's.
_MAX_MEASUREMENT_DEVIATION_FACTOR = 1.5
# A scan is interrupted this long after its padded duration, plus this many times its estimate, plus
# this many scales of noise, which noise alone exceeds once in 200,000 draws.
_CPU_LIMIT_SECONDS, _CPU_LIMIT_FACTOR, _CPU_LIMIT_SCALE_COUNT = 0.5, 4, 16
# A round is hedged this long, and this many scales, after its expected time plus its load. A plan
# that is new to a worker adds the last value.
_HEDGE_SECONDS, _HEDGE_SCALE_COUNT, _PLANNING_SECONDS = 0.04, 2, 0.5
# A hedge waits this many times as long for its own hedge.
_REPEATED_HEDGE_FACTOR = 4
# The most that a task can state.
_MAX_TASK_SECONDS = 1e7


def build_round(requests: Sequence[ScanRequest], replica: Replica, queue: RunQueue) -> Round:
    """Return the round, and give each new batch its parts. Nothing is staked or charged yet."""
    now, min_slowdown = queue.now, queue.get_min_slowdown()
    account = requests[0].batch.statistic.account
    deposit_count = account.count_run_deposits(queue.count_pending_runs())
    deposit_count *= sum(item.batch.run_count for item in requests)
    assigned, sensitivity_seconds, load_seconds, deviation_seconds = choose_assignment(
        requests, deposit_count, replica.slowdown
    )
    needs_planning = False
    for request, worker_indexes in zip(requests, assigned, strict=True):
        batch, count = request.batch, len(worker_indexes)
        if not batch.part_count:
            batch.part_count, batch.scan_part_count = request.round_count * count, count
            batch.pending_parts = set(range(batch.part_count))
            request.part_indexes = range(request.round_index * count, batch.part_count)[:count]
        batch.pending_parts.difference_update(request.part_indexes)
        workers = {WorkerId(replica.name, index) for index in worker_indexes}
        needs_planning |= not workers <= batch.statistic.used_workers
    statistics = [item.batch.statistic for item in requests]
    other_seconds = max(item.get_window_load_seconds() for item in statistics)
    fields = load_seconds + other_seconds, deviation_seconds, replica.slowdown, replica.scale_factor
    max_seconds = min(item.batch.get_max_seconds(now) for item in requests)
    quote = quote_round(
        statistics, Demand(deposit_count, sensitivity_seconds, *fields, max_seconds)
    )
    scans, charges = [], list[tuple[EvidenceAccount, float]]()
    for request, worker_indexes in zip(requests, assigned, strict=True):
        # Each of its parts is slowed for as long as the patient prolongs any other worker.
        shift = len(worker_indexes) * sensitivity_seconds
        shift += request.get_patient_seconds() * (len(requests) > 1)
        scale = compute_noise_scale(shift, quote.get_cpu_evidence() / len(requests))
        measurement_scale, statistic = 0.0, request.batch.statistic
        if all(item is not statistic.own_account for item, _ in charges) and (
            evidence := _quote_measurement(request, shift, len(requests))
        ):
            measurement_scale = compute_noise_scale(shift, evidence)
            charges += (statistic.measurement_account, evidence), (statistic.own_account, evidence)
        task = _build_task(request, quote, measurement_scale or scale, now)
        # Equal runs that arrive during a long round need its exact values.
        batch = request.batch
        batch.is_sealed_by_node &= quote.expected_seconds <= LONG_ROUND_SECONDS
        batch.is_sealed_by_node &= len(worker_indexes) == batch.part_count
        scans.append(Scan(task, worker_indexes, scale, measurement_scale, batch.is_sealed_by_node))
    expected_seconds = quote.expected_seconds + requests[0].batch.failures.get_extra_seconds()
    expected_seconds += _estimate_sealing_seconds(requests, scans)
    hedge_seconds = expected_seconds + (load_seconds + deviation_seconds) * min(
        2 * min_slowdown - replica.slowdown, min_slowdown
    )
    hedge_seconds += _HEDGE_SECONDS + _HEDGE_SCALE_COUNT * quote.noise_scale + other_seconds
    hedge_seconds += 3 * quote.noise_scale * (not quote.min_seconds)
    if all(item.batch.is_hedged for item in requests):
        # The runs may be the cause, and would then hold every replica until their CPU limit.
        hedge_seconds *= _REPEATED_HEDGE_FACTOR
    is_known = not needs_planning and all(item.cost.scan_count for item in statistics)
    thresholds = quote.list_thresholds()
    return Round(
        replica,
        ExecuteRound(scans, quote.noise_scale, thresholds, load_seconds, sensitivity_seconds),
        [item.batch for item in requests],
        _divide_stake(requests, quote.stake, sensitivity_seconds),
        charges,
        {index for indexes in assigned for index in indexes},
        now,
        load_seconds,
        expected_seconds,
        deviation_seconds,
        not needs_planning and not other_seconds,
        now + hedge_seconds + _PLANNING_SECONDS * (not is_known),
    )


def _estimate_sealing_seconds(requests: Sequence[ScanRequest], scans: list[Scan]) -> float:
    durations = (
        request.batch.statistic.get_sealing_seconds() * len(scan.task.runs)
        for request, scan in zip(requests, scans, strict=True)
        if scan.is_sealed
    )
    return sum(durations) / len({index for scan in scans for index in scan.worker_indexes})


def _quote_measurement(request: ScanRequest, shift: float, scan_count: int) -> float:
    """Return the evidence for a CPU time with the sensitivity shift, or 0 if it is not worth any.

    Each run since the statistic's last measurement adds a deposit.
    """
    statistic, cost = request.batch.statistic, request.batch.statistic.cost
    if not (cost.needs_measurement() and statistic.is_measurable):
        return 0.0
    unit_seconds = request.get_weight() / DEVIATION_SCALE_COUNT
    account = statistic.measurement_account
    evidence = min(
        compute_draw_evidence(shift, cost.get_target_seconds() * unit_seconds),
        account.quote_deposits(cost.unmeasured_count + request.batch.run_count),
        # All measurements of a round, and its stake, together leave some of either limit.
        account.get_max_stake() / scan_count,
        statistic.own_account.get_max_stake(),
    )
    max_scale = _MAX_MEASUREMENT_DEVIATION_FACTOR * cost.get_run_deviation_seconds() * unit_seconds
    return evidence * (compute_noise_scale(shift, evidence) < max_scale)


def _divide_stake(
    requests: Sequence[ScanRequest], stake: Stake, sensitivity_seconds: float
) -> dict[EvidenceAccount, Stake]:
    """Return the dataset's stake, and each statistic's: that for a patient whom only it selects."""
    shifts: dict[EvidenceAccount, float] = {}
    for request in requests:
        account = request.batch.statistic.own_account
        shift = shifts.get(account, 0.0) + request.get_patient_seconds()
        shifts[account] = min(shift, sensitivity_seconds)
    # Of all the round's draws, she moves her own scan's CPU time by the largest share of its bound.
    stakes = {a: stake.scale((2 * s / (s + sensitivity_seconds)) ** 2) for a, s in shifts.items()}
    return {requests[0].batch.statistic.account: stake} | stakes


def _build_task(
    request: ScanRequest, quote: Quote, cpu_scale: float, now: float
) -> ComputePartials:
    batch = request.batch
    max_cpu_seconds = _CPU_LIMIT_SECONDS + _CPU_LIMIT_FACTOR * (
        request.estimate_seconds()
        + request.get_deviation_seconds()
        + request.get_setup_seconds() * len(request.part_indexes)
    )
    max_cpu_seconds += quote.min_seconds + _CPU_LIMIT_SCALE_COUNT * cpu_scale
    timeout_seconds = max(work.deadline for work in batch.works) - now
    return replace(
        batch.build_task(),
        part_index=request.part_indexes.start,
        part_count=batch.part_count,
        max_cpu_seconds=min(
            max(max_cpu_seconds, batch.failures.min_cpu_seconds), _MAX_TASK_SECONDS
        ),
        timeout_seconds=min(max(timeout_seconds, 0.0), _MAX_TASK_SECONDS),
        max_compilation_seconds=batch.failures.compilation_seconds,
    )
