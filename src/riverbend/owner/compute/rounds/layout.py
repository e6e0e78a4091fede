"""Assigns a round's parts to workers, and builds its call.

The assignment is fixed before the round starts. A patient changes each part's time by at most its
runs' patient_seconds, so she changes the round's by at most the largest sum of those on one worker:
the sensitivity. A worker that took the next part when it became free would lose that bound.
"""

import collections
import heapq
import math
import operator
from collections.abc import Sequence
from dataclasses import dataclass
from typing import NamedTuple

from msgspec.structs import replace

from riverbend.owner.compute.rounds.calls import ExecuteRound, Scan
from riverbend.owner.compute.rounds.costs import weigh_runs
from riverbend.owner.compute.rounds.evidence import EvidenceAccount, Stake
from riverbend.owner.compute.rounds.noise import (
    DEVIATION_SCALE_COUNT,
    compute_draw_evidence,
    compute_noise_scale,
)
from riverbend.owner.compute.rounds.queue import (
    LONG_ROUND_SECONDS,
    Batch,
    Replica,
    Round,
    RunQueue,
    Statistic,
)
from riverbend.owner.compute.rounds.quotes import Demand, Quote, quote_round
from riverbend.owner.compute.tasks import ComputePartials
from riverbend.owner.compute.work import WorkerId

# The time of a part outside its scan, and the least that its scan should take.
PART_OVERHEAD_SECONDS, _MIN_PART_SECONDS = 0.0005, 0.004
# Parts are balanced as if each took this many deviations longer than its estimate.
_DEVIATION_COUNT = 0.5
# Each part adds to the noise of a measurement, so a scan that needs one has parts of this length.
_MEASURED_PART_SECONDS = 0.008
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


@dataclass(slots=True)
class ScanRequest:
    """A batch in the next round. A batch with parts already has its part indexes."""

    batch: Batch
    # The workers that may scan it, and the most parts that it may have.
    worker_indexes: list[int]
    max_part_count: int
    # A new batch is scanned in this many rounds, of which this one has that index.
    round_count: int = 1
    round_index: int = 0
    part_indexes: range = range(0)

    def estimate_seconds(self) -> float:
        """Return the CPU time that its parts divide."""
        return self.batch.statistic.cost.get_scan_seconds() * self.get_weight()

    def get_setup_seconds(self) -> float:
        """Return the CPU time that each of its parts takes in addition."""
        seconds = self.batch.statistic.cost.setup_seconds * weigh_runs(self.batch.run_count)
        return PART_OVERHEAD_SECONDS + seconds

    def get_deviation_seconds(self) -> float:
        """Return the uncertainty of estimate_seconds."""
        return self.batch.statistic.cost.get_run_deviation_seconds() * self.get_weight()

    def get_weight(self) -> float:
        """Return its CPU time as a multiple of that of one run over all patients."""
        batch = self.batch
        share = len(self.part_indexes) / batch.part_count if batch.part_count else 0.0
        return weigh_runs(batch.run_count) * (share or 1 / self.round_count)

    def get_patient_seconds(self) -> float:
        """Return the most by which one patient changes any one of its parts, or their sum."""
        return self.batch.run_count * self.batch.statistic.limits.patient_seconds

    def get_part_share(self, part_count: int) -> float:
        """Return the share of its time that the longest of part_count parts takes."""
        round_count = self.round_count if not self.batch.part_count else math.inf
        segment_count = self.batch.statistic.get_max_part_count() / round_count
        if not 1 <= segment_count < math.inf:
            return 1 / part_count
        return min(math.ceil(segment_count / part_count) / segment_count, 1)


class _Assignment(NamedTuple):
    # The worker of each part, for each request.
    worker_indexes: list[list[int]]
    sensitivity_seconds: float
    # Of the worker that is likely to be the last.
    load_seconds: float
    deviation_seconds: float


def _split_requests(
    requests: Sequence[ScanRequest], durations: list[float], max_total: int, min_seconds: float
) -> list[int]:
    """Return each request's part count, from splitting the longest part up to max_total parts."""
    counts = [len(item.part_indexes) or 1 for item in requests]
    heap = [(-durations[i], i) for i, item in enumerate(requests) if not item.part_indexes]
    heapq.heapify(heap)
    spare_count = max_total - sum(counts)
    while heap and -heap[0][0] > min_seconds:
        negated_seconds, index = heapq.heappop(heap)
        request, count = requests[index], counts[index]
        seconds = _MEASURED_PART_SECONDS * request.batch.statistic.cost.needs_measurement()
        if -negated_seconds < max(seconds, request.get_setup_seconds()):
            continue
        share = request.get_part_share(count)
        for new_count in range(count + 1, min(request.max_part_count, count + spare_count) + 1):
            if (new_share := request.get_part_share(new_count)) < share:
                counts[index], spare_count = new_count, spare_count - (new_count - count)
                heapq.heappush(heap, (-durations[index] * new_share, index))
                break
    return counts


def _assign_parts(
    requests: Sequence[ScanRequest], durations: list[float], counts: list[int], delay_ratio: float
) -> _Assignment:
    """Give the longest parts first to the workers on which they prolong the round least.

    A round takes the largest load plus delay_ratio times the largest shift, of any two workers.
    A worker gets at most one part of a statistic. After an interrupt it would plan the statistic
    again for a second, which would lengthen the round by far more than patient_seconds.
    """
    loads: dict[int, float] = {index: 0.0 for item in requests for index in item.worker_indexes}
    delays, means, variances = loads.copy(), loads.copy(), loads.copy()
    shares = [item.get_part_share(count) for item, count in zip(requests, counts, strict=True)]
    part_delays = [delay_ratio * item.get_patient_seconds() for item in requests]
    max_load = sum(durations) / len(loads)
    max_delay = max(*part_delays, sum(map(operator.mul, part_delays, counts)) / len(loads))
    used_indexes: dict[Statistic, set[int]] = {}
    assigned: list[list[int]] = [[] for _ in requests]
    for index in sorted(
        range(len(requests)), key=lambda i: -durations[i] * shares[i] - part_delays[i]
    ):
        request, share, delay = requests[index], shares[index], part_delays[index]
        seconds = durations[index] * share + request.get_setup_seconds()
        used = used_indexes.setdefault(request.batch.statistic, set())
        costs = sorted(
            (
                max(loads[i] + seconds, max_load) + max(delays[i] + delay, max_delay),
                loads[i] + delays[i],
                i,
            )
            for i in request.worker_indexes
            if i not in used
        )
        assigned[index] = [item[-1] for item in costs[: counts[index]]]
        assert len(assigned[index]) == counts[index], "a statistic has more parts than workers"
        used.update(assigned[index])
        mean_seconds = request.estimate_seconds() * share + request.get_setup_seconds()
        variance = (request.get_deviation_seconds() * share) ** 2
        for worker in assigned[index]:
            loads[worker], delays[worker] = loads[worker] + seconds, delays[worker] + delay
            means[worker], variances[worker] = (
                means[worker] + mean_seconds,
                variances[worker] + variance,
            )
            max_load, max_delay = max(max_load, loads[worker]), max(max_delay, delays[worker])
    shifts = collections.Counter[int]()
    for request, indexes in zip(requests, assigned, strict=True):
        shifts.update(dict.fromkeys(indexes, request.get_patient_seconds()))
    last = max(loads, key=lambda i: means[i] + math.sqrt(variances[i]))
    return _Assignment(assigned, max(shifts.values()), means[last], math.sqrt(variances[last]))


def _choose_assignment(
    requests: Sequence[ScanRequest], deposit_count: float, slowdown: float
) -> _Assignment:
    """More parts balance the workers, and fewer need less noise. Return the fastest of a few."""
    durations = [
        item.estimate_seconds() + _DEVIATION_COUNT * item.get_deviation_seconds()
        for item in requests
    ]
    worker_count = max(len(item.worker_indexes) for item in requests)
    shifts = [item.get_patient_seconds() for item in requests]
    shift = max(*shifts, sum(shifts) / worker_count)
    demand = Demand(deposit_count, shift, PART_OVERHEAD_SECONDS)
    quote = quote_round([requests[0].batch.statistic], demand)
    delay_ratio = quote.expected_seconds / shift / slowdown
    # On contended cores, each further part may wait for a core and so delay the round.
    min_seconds = max(_MIN_PART_SECONDS * slowdown, sum(durations) / worker_count / 3)
    depth = math.ceil(len(requests) / worker_count)
    candidates = {
        tuple(_split_requests(requests, durations, item * worker_count, min_seconds))
        for item in {depth, depth + 1, 2 * depth + 1}
    }
    return min(
        (_assign_parts(requests, durations, [*item], delay_ratio) for item in sorted(candidates)),
        key=lambda a: a.load_seconds + a.deviation_seconds + delay_ratio * a.sensitivity_seconds,
    )


def build_round(requests: Sequence[ScanRequest], replica: Replica, queue: RunQueue) -> Round:
    """Return the round, and give each new batch its parts. Nothing is staked or charged yet."""
    now, min_slowdown = queue.now, queue.get_min_slowdown()
    deposit_count = queue.count_run_deposits() * sum(item.batch.run_count for item in requests)
    assigned, sensitivity_seconds, load_seconds, deviation_seconds = _choose_assignment(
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
        if all(account is not statistic.own_account for account, _ in charges) and (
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
    seconds = collections.defaultdict[int, float](float)
    for request, scan in zip(requests, scans, strict=True):
        if scan.is_sealed:
            run_seconds = request.batch.statistic.get_sealing_seconds()
            seconds[scan.worker_indexes[0]] += run_seconds * len(scan.task.runs)
    return max(seconds.values(), default=0.0)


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
        shifts[account] = max(shifts.get(account, 0.0), request.get_patient_seconds())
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
