"""Splits a round's scans into parts, and assigns those to workers before the round starts.

A patient is in one segment. She changes the time of each part that reads it by at most its runs'
patient_seconds. The sensitivity is the largest sum of those for one segment on one worker, so
splitting adds nothing to it if each scan has that segment on another worker.
A worker that took the next part when it became free would lose that bound.
"""

import heapq
import itertools
import math
from collections.abc import Sequence
from dataclasses import dataclass
from typing import NamedTuple

from riverbend.owner.compute.rounds.costs import weigh_runs
from riverbend.owner.compute.rounds.queue import Batch
from riverbend.owner.compute.rounds.quotes import Demand, quote_round

# The time of a part outside its scan, and the least that its scan should take.
PART_OVERHEAD_SECONDS, _MIN_PART_SECONDS = 0.0005, 0.0012
# That least time for the only scan of a round, and from this slowdown on, where cores are scarce.
_COARSE_PART_SECONDS, _CONTENDED_SLOWDOWN = 0.004, 3
# Each part adds to the noise of a CPU time, so an only scan that needs a measurement has this.
_MEASURED_PART_SECONDS = 0.008
# Parts are balanced as if each took this many deviations longer than its estimate.
_DEVIATION_COUNT = 0.5
# The last of several workers with equal loads is about this many deviations late, since the errors
# of estimates have a long tail.
_LAST_DEVIATION_COUNT = 3
# A part is not split if it takes this share of a worker's load: a coarse and a fine choice.
_COARSE_SHARE, _FINE_SHARE = 1 / 3, 1 / 25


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

    def list_part_segments(self, part_count: int) -> list[range]:
        """Return the segments of each part, if it has part_count parts of whole segments."""
        total, first = self.batch.part_count, self.part_indexes.start
        if not total:
            total, first = self.round_count * part_count, self.round_index * part_count
        segment_count = self.batch.statistic.limits.max_part_count
        starts = (-(-i * segment_count // total) for i in range(first, first + part_count + 1))
        return list(itertools.starmap(range, itertools.pairwise(starts)))


class Assignment(NamedTuple):
    """The worker of each part, for each request."""

    worker_indexes: list[list[int]]
    sensitivity_seconds: float
    # Of the worker that is likely to be the last.
    load_seconds: float
    deviation_seconds: float

    def estimate_seconds(self, delay_ratio: float) -> float:
        """Return the round's time, if its noise takes delay_ratio times its sensitivity."""
        seconds = self.load_seconds + _LAST_DEVIATION_COUNT * self.deviation_seconds
        return seconds + delay_ratio * self.sensitivity_seconds


def _split_requests(
    requests: Sequence[ScanRequest], durations: list[float], max_total: int, min_seconds: float
) -> list[int]:
    """Return each request's part count, from splitting the longest part up to max_total parts."""
    counts = [len(item.part_indexes) or 1 for item in requests]
    heap = [(-durations[i], i) for i, item in enumerate(requests) if not item.part_indexes]
    heapq.heapify(heap)
    setup_seconds = [item.get_setup_seconds() for item in requests]
    shares = [item.get_part_share(count) for item, count in zip(requests, counts, strict=True)]
    spare_count = max_total - sum(counts)
    while heap and -heap[0][0] > min_seconds:
        negated_seconds, index = heapq.heappop(heap)
        request, count = requests[index], counts[index]
        if -negated_seconds < setup_seconds[index]:
            continue
        for new_count in range(count + 1, min(request.max_part_count, count + spare_count) + 1):
            if (new_share := request.get_part_share(new_count)) < shares[index]:
                shares[index] = new_share
                counts[index], spare_count = new_count, spare_count - (new_count - count)
                heapq.heappush(heap, (-durations[index] * new_share, index))
                break
    return counts


def _describe_parts(
    request: ScanRequest, part_count: int, segment_count: int
) -> list[tuple[float, range]]:
    """Return each part's share of the request's time, and the segments whose patients change it."""
    if request.batch.statistic.limits.max_part_count != segment_count:
        return [(1 / part_count, range(segment_count))] * part_count
    parts = request.list_part_segments(part_count)
    total = sum(map(len, parts))
    return [(len(item) / total if total else 0.0, item) for item in parts]


def _assign_parts(
    requests: Sequence[ScanRequest], durations: list[float], counts: list[int], delay_ratio: float
) -> Assignment:
    """Give the longest parts first to the workers on which they prolong the round least.

    A round takes the largest load plus delay_ratio times the sensitivity.
    """
    loads: dict[int, float] = {index: 0.0 for item in requests for index in item.worker_indexes}
    means, variances = loads.copy(), loads.copy()
    segment_count = max(1, *(item.batch.statistic.limits.max_part_count for item in requests))
    # By worker and segment, the time that one patient can add.
    shifts = {index: [0.0] * segment_count for index in loads}
    patient_seconds = [item.get_patient_seconds() for item in requests]
    max_load = sum(durations) / len(loads)
    max_shift = max(*patient_seconds, sum(patient_seconds) / len(loads))
    assigned: list[list[int]] = [[] for _ in requests]
    for index in sorted(
        range(len(requests)),
        key=lambda i: -durations[i] / counts[i] - delay_ratio * patient_seconds[i],
    ):
        request, shift = requests[index], patient_seconds[index]
        setup_seconds = request.get_setup_seconds()
        mean_seconds, deviation = request.estimate_seconds(), request.get_deviation_seconds()
        # Its parts on one worker have the same error.
        shares = dict.fromkeys(request.worker_indexes, 0.0)
        for share, segments in _describe_parts(request, counts[index], segment_count):
            seconds, best = durations[index] * share + setup_seconds, (math.inf, 0.0, 0, 0.0)
            start, stop = segments.start, segments.stop
            min_delay, own_delay = delay_ratio * max_shift, delay_ratio * shift
            for i in sorted(request.worker_indexes, key=loads.__getitem__):
                load = loads[i] + seconds
                end = load if load > max_load else max_load
                # This lower bound rises with the load, so no later worker is better either.
                if (end + min_delay, load + own_delay) > best:
                    break
                total = shift + max(shifts[i][start:stop] or [0.0])
                cost = end + (delay_ratio * total if total > max_shift else min_delay)
                if (choice := (cost, load + delay_ratio * total, i, total)) < best:
                    best = choice
            _, _, worker, total = best
            assigned[index].append(worker)
            for segment in segments:
                shifts[worker][segment] += shift
            loads[worker] += seconds
            means[worker] += mean_seconds * share + setup_seconds
            shares[worker] += share
            max_load, max_shift = max(max_load, loads[worker]), max(max_shift, total)
        for worker, share in shares.items():
            variances[worker] += (deviation * share) ** 2
    last = max(loads, key=lambda i: means[i] + math.sqrt(variances[i]))
    sensitivity_seconds = max(*patient_seconds, *map(max, shifts.values()))
    return Assignment(assigned, sensitivity_seconds, means[last], math.sqrt(variances[last]))


def choose_assignment(
    requests: Sequence[ScanRequest], deposit_count: float, slowdown: float
) -> Assignment:
    """More parts balance the workers, and each has an overhead. Return the fastest of a few."""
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
    is_coarse = len(requests) == 1 or slowdown >= _CONTENDED_SLOWDOWN
    min_seconds = slowdown * (_COARSE_PART_SECONDS if is_coarse else _MIN_PART_SECONDS)
    if len(requests) == 1 and requests[0].batch.statistic.cost.needs_measurement():
        min_seconds = max(min_seconds, _MEASURED_PART_SECONDS)
    load_seconds = sum(durations) / worker_count
    depth = math.ceil(len(requests) / worker_count)
    choices = [(depth, _COARSE_SHARE), (depth + 1, _COARSE_SHARE), (len(requests), _FINE_SHARE)]
    candidates = {
        tuple(
            _split_requests(
                requests, durations, count * worker_count, max(min_seconds, share * load_seconds)
            )
        )
        for count, share in choices
    }
    return min(
        (_assign_parts(requests, durations, [*item], delay_ratio) for item in sorted(candidates)),
        key=lambda item: item.estimate_seconds(delay_ratio),
    )
