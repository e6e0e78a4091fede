"""Assigns a round's parts to workers, and builds its call.

The assignment is fixed before the round starts. A patient changes each part's time by at most its
runs' patient_seconds, so she changes the round's by at most the largest sum of those on one worker:
the sensitivity. A worker that took the next part when it became free would lose that bound.
"""

import heapq
import math
from collections.abc import Sequence
from dataclasses import dataclass
from typing import NamedTuple

from msgspec.structs import replace

from riverbend.owner.compute.jobs import WorkerId
from riverbend.owner.compute.rounds.calls import ExecuteRound, Scan
from riverbend.owner.compute.rounds.costs import weigh_runs
from riverbend.owner.compute.rounds.evidence import EvidenceAccount, Stake
from riverbend.owner.compute.rounds.noise import LEVEL_FACTOR, MEAN_SCALE_COUNT, compute_noise_scale
from riverbend.owner.compute.rounds.queue import Batch, Replica, Round, Statistic
from riverbend.owner.compute.rounds.quotes import Quote, quote_round
from riverbend.owner.compute.tasks import ComputePartials

# The time of a part outside its scan, and the least that its scan should take.
PART_OVERHEAD_SECONDS, _MIN_PART_SECONDS = 0.001, 0.002
# A load counts as this many deviations above its estimate.
_DEVIATION_COUNT = 0.5
# A round measures its statistics only if that delays it by at most this many times its estimate.
_MAX_MEASURING_DELAY_FACTOR = 3
# A scan is interrupted this long after its padded duration, plus this many times its estimate, plus
# this many scales of noise, which noise alone exceeds once in 200,000 draws.
_CPU_LIMIT_SECONDS, _CPU_LIMIT_FACTOR, _CPU_LIMIT_SCALE_COUNT = 0.5, 4, 16
# A round is hedged this long, and this many scales, after its expected time plus its load. A plan
# that is new to a worker adds the last value.
_HEDGE_SECONDS, _HEDGE_SCALE_COUNT, _PLANNING_SECONDS = 0.04, 2, 0.5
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
        """Return the CPU time of its parts together."""
        return self.batch.statistic.cost.seconds * self._get_weight()

    def get_deviation_seconds(self) -> float:
        """Return the uncertainty of estimate_seconds."""
        return math.sqrt(self.batch.statistic.cost.variance) * self._get_weight()

    def _get_weight(self) -> float:
        batch = self.batch
        share = len(self.part_indexes) / batch.part_count if batch.part_count else 0.0
        return weigh_runs(batch.run_count) * (share or 1 / self.round_count)

    def get_patient_seconds(self) -> float:
        """Return the most by which one patient changes any one of its parts, or their sum."""
        return self.batch.run_count * self.batch.statistic.limits.patient_seconds


class _Assignment(NamedTuple):
    # The worker of each part, for each request.
    worker_indexes: list[list[int]]
    load_seconds: float
    sensitivity_seconds: float


def _split_requests(
    requests: Sequence[ScanRequest], durations: list[float], max_total: int, min_seconds: float
) -> list[int]:
    """Return each request's part count, from splitting the longest part up to max_total parts."""
    counts = [len(item.part_indexes) or 1 for item in requests]
    heap = [(-durations[i], i) for i, item in enumerate(requests) if not item.part_indexes]
    heapq.heapify(heap)
    spare_count = max_total - sum(counts)
    while heap and spare_count > 0 and -heap[0][0] > min_seconds:
        _, index = heapq.heappop(heap)
        if counts[index] < requests[index].max_part_count:
            counts[index], spare_count = counts[index] + 1, spare_count - 1
            heapq.heappush(heap, (-durations[index] / counts[index], index))
    return counts


def _assign_parts(
    requests: Sequence[ScanRequest], durations: list[float], counts: list[int], delay_ratio: float
) -> _Assignment:
    """Give the longest parts first to the workers with the least load and sensitivity.

    A worker gets at most one part of a statistic. After an interrupt it would plan the statistic
    again for a second, which would lengthen the round by far more than patient_seconds.
    """
    loads: dict[int, float] = {index: 0.0 for item in requests for index in item.worker_indexes}
    shifts, variances, costs = loads.copy(), loads.copy(), loads.copy()
    used_indexes: dict[Statistic, set[int]] = {}
    assigned: list[list[int]] = [[] for _ in requests]
    for index in sorted(range(len(requests)), key=lambda i: -durations[i] / counts[i]):
        request = requests[index]
        used = used_indexes.setdefault(request.batch.statistic, set())
        unused = [item for item in request.worker_indexes if item not in used]
        assigned[index] = sorted(unused, key=costs.__getitem__)[: counts[index]]
        assert len(assigned[index]) == counts[index], "a statistic has more parts than workers"
        used.update(assigned[index])
        for worker in assigned[index]:
            loads[worker] += request.estimate_seconds() / counts[index] + PART_OVERHEAD_SECONDS
            variances[worker] += (request.get_deviation_seconds() / counts[index]) ** 2
            shifts[worker] += request.get_patient_seconds()
            costs[worker] += durations[index] / counts[index] + PART_OVERHEAD_SECONDS
            costs[worker] += delay_ratio * request.get_patient_seconds()
    load_seconds = max(loads[i] + _DEVIATION_COUNT * math.sqrt(variances[i]) for i in loads)
    return _Assignment(assigned, load_seconds, max(shifts.values()))


def _choose_assignment(
    requests: Sequence[ScanRequest], run_count: int, slowdown: float
) -> _Assignment:
    """More parts balance the workers, and fewer need less noise. Return the fastest of a few."""
    durations = [
        item.estimate_seconds() + _DEVIATION_COUNT * item.get_deviation_seconds()
        for item in requests
    ]
    worker_count = max(len(item.worker_indexes) for item in requests)
    mean_seconds = sum(durations) / worker_count
    shift = max(item.get_patient_seconds() for item in requests)
    quote = quote_round([requests[0].batch.statistic], run_count, shift, PART_OVERHEAD_SECONDS)
    delay_ratio = quote.expected_seconds / shift
    # On contended cores, each further part may wait for a core and so delay the round.
    min_seconds = max(2 * _MIN_PART_SECONDS * slowdown, mean_seconds / 3)
    depth = math.ceil(len(requests) / worker_count)
    candidates = {
        tuple(_split_requests(requests, durations, item * worker_count, min_seconds))
        for item in {depth, depth + 1, 2 * depth + 1}
    }
    assignments = (
        _assign_parts(requests, durations, [*c], delay_ratio) for c in sorted(candidates)
    )
    return min(assignments, key=lambda a: a.load_seconds + delay_ratio * a.sensitivity_seconds)


def build_round(
    requests: Sequence[ScanRequest], replica: Replica, now: float, min_slowdown: float
) -> Round:
    """Return the round, and give each new batch its parts. Its stake is not yet open.

    min_slowdown is that of the fastest replica, by which the round counts as overdue.
    """
    run_count = sum(item.batch.run_count for item in requests)
    assigned, load_seconds, sensitivity_seconds = _choose_assignment(
        requests, run_count, replica.slowdown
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
    fields = run_count, sensitivity_seconds, load_seconds + other_seconds, replica.slowdown
    quote = quote_round(statistics, *fields)
    if any(item.cost.needs_measurement() for item in statistics):
        measuring = quote_round(statistics, *fields, is_measuring=True)
        # A lower estimate could save at most load_seconds.
        if MEAN_SCALE_COUNT * measuring.noise_scale < _MAX_MEASURING_DELAY_FACTOR * load_seconds:
            quote = measuring
    scans = []
    for request, worker_indexes in zip(requests, assigned, strict=True):
        # Each of its parts is slowed for as long as the patient prolongs any other worker.
        shift = len(worker_indexes) * sensitivity_seconds
        shift += request.get_patient_seconds() * (len(requests) > 1)
        scale = compute_noise_scale(shift, quote.cpu_evidence / len(requests))
        scans.append(Scan(_build_task(request, quote, scale, now), worker_indexes, scale))
    failures = requests[0].batch.failures
    compilation_seconds = failures.compilation_seconds * failures.has_slow_compilation()
    expected_seconds = quote.expected_seconds + compilation_seconds
    hedge_seconds = expected_seconds + load_seconds * min(
        2 * min_slowdown - replica.slowdown, min_slowdown
    )
    hedge_seconds += _HEDGE_SECONDS + _HEDGE_SCALE_COUNT * quote.noise_scale + other_seconds
    hedge_seconds += 3 * quote.noise_scale * (not quote.min_seconds)
    if all(item.batch.is_hedged for item in requests):
        # The runs may be the cause, and would then hold every replica until their CPU limit.
        hedge_seconds += max(scan.task.max_cpu_seconds for scan in scans)
    is_known = not needs_planning and all(item.cost.scan_count for item in statistics)
    is_predictable = not needs_planning and all(item.cost.measurement_count for item in statistics)
    return Round(
        replica,
        ExecuteRound(scans, quote.noise_scale, quote.list_thresholds()),
        [item.batch for item in requests],
        _divide_stake(requests, quote.stake, sensitivity_seconds),
        {index for indexes in assigned for index in indexes},
        now,
        load_seconds,
        expected_seconds,
        is_predictable and not other_seconds,
        now + hedge_seconds + _PLANNING_SECONDS * (not is_known),
    )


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
    request: ScanRequest, quote: Quote, cpu_noise_scale: float, now: float
) -> ComputePartials:
    batch = request.batch
    max_cpu_seconds = _CPU_LIMIT_SECONDS + _CPU_LIMIT_FACTOR * (
        request.estimate_seconds() + request.get_deviation_seconds()
    )
    max_scale = cpu_noise_scale * LEVEL_FACTOR ** (len(quote.list_thresholds()) - 1)
    max_cpu_seconds += quote.min_seconds + _CPU_LIMIT_SCALE_COUNT * max_scale
    timeout_seconds = max(work.deadline for work in batch.works) - now
    return replace(
        batch.build_task(),
        part_index=request.part_indexes.start,
        part_count=batch.part_count,
        max_cpu_seconds=min(max_cpu_seconds, _MAX_TASK_SECONDS),
        timeout_seconds=min(max(timeout_seconds, 0.0), _MAX_TASK_SECONDS),
        max_compilation_seconds=batch.failures.compilation_seconds,
    )
