"""Chooses the queued runs and parts that make up a replica's next round."""

import collections
import functools
import math
from dataclasses import dataclass, field

from riverbend.owner.compute.deadlines import DeadlineError
from riverbend.owner.compute.rounds.assignment import ScanRequest
from riverbend.owner.compute.rounds.costs import weigh_runs
from riverbend.owner.compute.rounds.queue import (
    LONG_ROUND_SECONDS,
    Batch,
    Replica,
    RunQueue,
    Statistic,
    Window,
)
from riverbend.owner.compute.rounds.quotes import Demand, estimate_delay_seconds, quote_round

# Rounds that take over LONG_ROUND_SECONDS leave one replica to shorter ones, and these leave two
# unless a deadline needs the second.
_VERY_LONG_ROUND_SECONDS = 4.0
# It needs the second unless one replica has time for this many times the backlog.
_SPARE_FACTOR = 1.5
# A round grows to this many times the wait since its first batch's turn, within these bounds.
_WAIT_FACTOR, _MIN_ROUND_SECONDS, _MAX_ROUND_SECONDS = 2, 0.08, 0.35
# It grows up to this many times the duration of its first batch while a further run adds at most
# this share of the round's time per run.
_MAX_ROUND_FACTOR, _MAX_MARGINAL_SHARE = 3, 0.75
# A run joins no round whose first batch takes this many times as long as its own round would,
# unless that is within the round's limit, or the run has already waited as long.
_MAX_DELAY_FACTOR = 4
# A run is scanned in so many rounds that each worker has this long, or this many times the delay.
_SCAN_SECONDS, _SCAN_DELAY_FACTOR = 0.04, 2
# The worker time of a typical run's share of the noise.
_RUN_DELAY_SECONDS = 0.01
# A selection ends when it has skipped more statistics than this.
_MAX_SKIPPED_COUNT = 8
# A part waits for the replica that holds its segments until a round there takes this much longer
# than moving them would.
_PLACEMENT_SECONDS = 1.0
# A round that is only late may be on a saturated machine. There a load and a reload are each padded
# about ten times longer, and a round loads the arrays of several statistics.
_LATE_LOAD_FACTOR = 40
# A snapshot's windows together admit new batches for this long, a third of the default deadline.
_SWEEP_SECONDS = 10.0


def check_deadline(batch: Batch, now: float, queue: RunQueue) -> None:
    """Raise DeadlineError if a run that started now could not be in time."""
    work, statistic, cost, scan_seconds = batch.works[0], batch.statistic, batch.statistic.cost, 0.0
    # Only a scan can lower an estimate, so one that needs a measurement refuses nothing.
    if cost.measurement_count and not cost.needs_measurement():
        # Long rounds leave one replica to others.
        share = max(1 - 1 / max(queue.count_replicas(), 1), 1 / 2)
        scan_seconds = statistic.estimate_min_scan_seconds(max(share * queue.count_workers(), 1))
    seconds = scan_seconds + estimate_delay_seconds(
        statistic, batch.get_max_seconds(now) < math.inf
    )
    if (remaining_seconds := work.deadline - now) < seconds:
        cost.count_runs(1)
        message = f"the run is padded to {seconds:.3f} s, and {remaining_seconds:.3f} s remain"
        raise DeadlineError(message, scan_seconds + estimate_delay_seconds(statistic))


@dataclass(slots=True)
class _Group:
    """A statistic's share of a round: some parts of one batch, or runs that have not started."""

    request: ScanRequest
    # By parameters, the batches of one run each. It is empty if request's batch accepts no runs.
    runs: dict[bytes, list[Batch]] = field(default_factory=dict)
    run_count: int = 0

    def count_max_batches(self) -> int:
        return len(self.request.worker_indexes) if self.request.round_count == 1 else 1


class RoundSelector:
    """Create one for each round."""

    def __init__(self, queue: RunQueue, replica: Replica) -> None:
        self._queue, self._replica = queue, replica
        self._worker_indexes = queue.list_round_workers(replica)
        self._worker_count = len(self._worker_indexes)
        self._pending_count = queue.count_pending_runs()
        # A slower replica gets a smaller round.
        self._slowdown = replica.slowdown / queue.get_min_slowdown()
        self._max_batch_count = _divide_queue(queue, replica)
        self._round_seconds = _MIN_ROUND_SECONDS
        # The queue, with the time at which each batch's turn comes.
        self._start_times = queue.order_batches()
        self._groups: dict[Statistic, _Group] = {}
        self._first: ScanRequest | None = None
        # The only window that the round may read.
        self._window: Window | None = None
        # Of the selection so far: its batches, its distinct runs, the sums of their CPU times and
        # patient_seconds, the largest of those, and its expected duration.
        self._batch_count = self._run_count = 0
        self._cpu_seconds = self._patient_seconds = self._max_shift = self._seconds = 0.0
        self._first_seconds = 0.0

    def select_requests(self, may_take_wide_plan: bool) -> list[ScanRequest]:
        """Return the scans of the next round, if any. The runs of a new batch leave the queue."""
        batches, replica = list(self._start_times), self._replica
        # All queued batches read the loaded window before the replica loads another.
        if window := replica.window:
            self._window, is_open = window, self._queue.now < window.closing_time
            streamed = (item for item in batches if item.statistic.min_part_count > 1)
            self._add_batches([b for b in streamed if b.part_count or is_open], may_take_wide_plan)
        if not self._first:
            self._window = None
            self._add_batches([b for b in batches if b in self._queue.batches], may_take_wide_plan)
        replica.window = self._window or replica.window
        return [item for group in self._groups.values() for item in self._form_batches(group)]

    def _add_batches(self, batches: list[Batch], may_take_wide_plan: bool) -> None:
        queue, skipped = self._queue, set[Statistic]()
        for batch in batches:
            statistic = batch.statistic
            is_skipped = statistic in skipped and not batch.part_count
            # Other replicas may not be free to take long rounds.
            has_share = self._batch_count >= self._max_batch_count
            if has_share and self._seconds <= LONG_ROUND_SECONDS and not self._has_equal_run(batch):
                break
            if is_skipped or (statistic.is_wide and not may_take_wide_plan):
                continue
            if not self._add_batch(batch):
                if batch.accepts_runs and not batch.part_count and batch in queue.batches:
                    skipped.add(statistic)
                is_full = self._seconds > self._round_seconds * _MAX_MARGINAL_SHARE
                if is_full and len(skipped) > _MAX_SKIPPED_COUNT:
                    break

    def _has_equal_run(self, batch: Batch) -> bool:
        group = self._groups.get(batch.statistic)
        return bool(group and batch.works[0].parameters in group.runs)

    def _may_take(self, batch: Batch, seconds: float) -> bool:
        """Tell whether a round of seconds leaves enough replicas to shorter ones."""
        queue = self._queue
        if seconds <= LONG_ROUND_SECONDS:
            return True
        rounds = queue.list_rounds()
        waits = [item.replica.get_wait_seconds(queue.now) for item in rounds]
        if queue.is_draining:
            return bool(batch.part_count) or seconds <= max(waits, default=0)
        durations = [item.get_seconds(queue.now) for item in rounds]
        # Side tasks that have all of a replica's workers keep it from short rounds too.
        replicas = (
            item for item in queue.replicas.values() if item.worker_count and not item.round
        )
        durations += [_VERY_LONG_ROUND_SECONDS for item in replicas if not item.list_idle_workers()]
        limits = [LONG_ROUND_SECONDS]
        backlog_seconds = self._estimate_backlog_seconds(batch, seconds)
        remaining_seconds = batch.works[0].deadline - queue.now - max(waits, default=0)
        # A second replica is lent only if the backlog needs it, and can then be in time.
        is_hopeless = backlog_seconds > 2 * remaining_seconds + max(waits, default=0)
        if _SPARE_FACTOR * backlog_seconds < remaining_seconds or (
            is_hopeless and not batch.part_count
        ):
            limits.append(_VERY_LONG_ROUND_SECONDS)
        return all(
            seconds <= limit
            or sum(item > limit for item in durations) < max(queue.count_replicas() - count, 1)
            for count, limit in enumerate(limits, 1)
        )

    def _estimate_backlog_seconds(self, batch: Batch, seconds: float) -> float:
        """Return how long one replica needs for the queued runs of batch's statistic."""
        if seconds <= _VERY_LONG_ROUND_SECONDS:
            return seconds
        if batch.part_count:
            return seconds * math.ceil(len(batch.pending_parts) / batch.scan_part_count)
        run_count = self._queued_counts[batch.statistic]
        return seconds * math.ceil(run_count / self._worker_count)

    @functools.cached_property
    def _queued_counts(self) -> collections.Counter[Statistic]:
        return collections.Counter(batch.statistic for batch in self._start_times)

    def _add_batch(self, batch: Batch) -> bool:
        """Add a queued batch to the selection if it may join, and tell whether it has."""
        work, group = batch.works[0], self._groups.get(batch.statistic)
        is_open = batch.accepts_runs and not batch.part_count
        if group and not (is_open and group.runs and self._has_capacity(group)):
            return False
        if not (request := group.request if group else self._build_request(batch)):
            return False
        if not batch.part_count:
            try:
                check_deadline(batch, self._queue.now, self._queue)
            except DeadlineError as error:
                del self._queue.batches[batch]
                self._queue.release_works([work], [error])
                return False
        if not (group and work.parameters in group.runs) and not self._extend_round(
            request, len(group.runs) if group else 0
        ):
            return False
        group = self._groups.setdefault(batch.statistic, group or _Group(request))
        is_distinct = work.parameters not in group.runs
        self._batch_count += is_distinct and not batch.statistic.placement
        if is_open:
            group.runs.setdefault(work.parameters, []).append(batch)
            group.run_count += 1
        if not self._window and batch.statistic.min_part_count > 1:
            closing_time = self._queue.now + _SWEEP_SECONDS / batch.statistic.count_windows()
            self._window = Window(work.snapshot_id, _find_window(request), closing_time)
        return True

    def _has_capacity(self, group: _Group) -> bool:
        max_run_count = group.request.batch.statistic.limits.max_run_count
        return group.run_count < max_run_count * group.count_max_batches()

    def _extend_round(self, request: ScanRequest, earlier_count: int) -> bool:
        """Count one more of request into the round's duration, unless that gets too long.

        earlier_count distinct runs of its statistic are in the round already.
        """
        batch, first = request.batch, self._first or request
        run_count = self._run_count + batch.run_count
        # A statistic has up to one batch on each worker before its runs share scans.
        shared_count = earlier_count // self._worker_count
        share = weigh_runs(shared_count + 1) - weigh_runs(shared_count)
        part_seconds = request.get_setup_seconds() * share
        part_seconds += batch.statistic.get_sealing_seconds() * len(batch.works)
        own_seconds = request.estimate_seconds() * share + part_seconds
        cpu_seconds = self._cpu_seconds + own_seconds
        patient_seconds = self._patient_seconds + request.get_patient_seconds()
        max_shift = max(self._max_shift, request.get_patient_seconds())
        shift = patient_seconds / run_count * math.ceil(run_count / self._worker_count)
        part_seconds += request.estimate_seconds() * request.get_part_share(request.max_part_count)
        demand = Demand(
            run_count * batch.statistic.account.count_run_deposits(self._pending_count),
            max(shift, max_shift),
            self._slowdown * max(cpu_seconds / self._worker_count, part_seconds),
            max_seconds=first.batch.get_max_seconds(self._queue.now),
        )
        seconds = max(quote_round([first.batch.statistic], demand).expected_seconds, self._seconds)
        seconds += batch.failures.get_extra_seconds()
        if self._first and not self._may_join(request, self._first.batch, seconds):
            return False
        if not self._may_take(first.batch, seconds):
            return False
        if not self._first:
            self._first, self._first_seconds = first, seconds
            is_shared = self._queue.count_researchers() > 1
            start_time = self._start_times[batch] if is_shared else batch.queue_time
            waited_seconds = _WAIT_FACTOR * (self._queue.now - start_time)
            self._round_seconds = min(max(waited_seconds, _MIN_ROUND_SECONDS), _MAX_ROUND_SECONDS)
        self._run_count, self._cpu_seconds = run_count, cpu_seconds
        self._patient_seconds, self._seconds, self._max_shift = patient_seconds, seconds, max_shift
        return True

    def _may_join(self, request: ScanRequest, first: Batch, seconds: float) -> bool:
        """Tell whether request may extend the round of first to seconds."""
        batch, now = request.batch, self._queue.now
        max_seconds = self._round_seconds
        # A researcher's backlog does not lengthen the round of a run whose turn has come.
        is_other = first.works[0].researcher != batch.works[0].researcher
        if is_other and self._start_times[first] <= now < self._start_times[batch]:
            max_seconds = _MIN_ROUND_SECONDS
        # Runs that share the load of a window may take longer, since a load does too.
        max_seconds = max(max_seconds, 4 * first.statistic.get_window_load_seconds())
        if self._first_seconds > max(max_seconds, now - batch.queue_time):
            own_seconds = request.estimate_seconds() / self._worker_count
            own_seconds += request.get_setup_seconds() + batch.statistic.get_sealing_seconds()
            own_seconds += estimate_delay_seconds(batch.statistic)
            if self._first_seconds > _MAX_DELAY_FACTOR * own_seconds:
                return False
        mean_seconds = self._seconds / self._run_count * batch.run_count
        if seconds - self._seconds <= _MAX_MARGINAL_SHARE * mean_seconds:
            max_seconds = max(max_seconds, _MAX_ROUND_FACTOR * self._first_seconds)
        deadline = min(batch.works[0].deadline, first.works[0].deadline)
        return seconds <= min(max_seconds, max(deadline - now, self._seconds))

    def _build_request(self, batch: Batch) -> ScanRequest | None:
        """Return what the round would scan of batch, or None if this replica cannot or need not."""
        replica, statistic, work = self._replica, batch.statistic, batch.works[0]
        if not replica.can_read(work) or (self._first and not _are_compatible(self._first, batch)):
            return None
        min_bytes = statistic.limits.min_memory_bytes
        indexes = [i for i in replica.list_workers(min_bytes) if i in self._worker_indexes]
        indexes = [index for index in indexes if not (index and batch.failures.needs_first_worker)]
        readers = [item.name for item in self._queue.list_readers(work, min_bytes)]
        if not indexes or not batch.failures.allows_replica(replica.name, readers):
            return None
        request = ScanRequest(batch, indexes, len(indexes))
        if not batch.part_count:
            request.round_count = _count_rounds(batch, len(indexes), self._queue)
            count = request.round_count
            index = next((i for i in range(count) if self._may_scan(batch, i, count)), None)
            request.round_index = index or 0
            return None if index is None else request
        count, pending = batch.part_count, batch.pending_parts
        start = next((i for i in sorted(pending) if self._may_scan(batch, i, count)), None)
        if start is None:
            return None
        # A scan stays within one of the rounds for which the parts were counted.
        end, max_end = start + 1, (start // batch.scan_part_count + 1) * batch.scan_part_count
        while end < min(max_end, start + len(indexes)) and end in pending:
            end += 1
        request.part_indexes = range(start, end)
        return request

    def _may_scan(self, batch: Batch, index: int, count: int) -> bool:
        """Tell whether this round may have one of count equal shares of batch's patients."""
        statistic, queue = batch.statistic, self._queue
        if (window := self._window) and statistic.min_part_count > 1:
            number = index * statistic.count_windows() // count
            if (batch.works[0].snapshot_id, number) != (window.snapshot_id, window.number):
                return False
        if not (placement := statistic.placement) or count < len(placement.replicas):
            return True
        holder = queue.replicas.get(placement.find_replica(index, count))
        if holder is self._replica or not holder or holder.name in batch.failures.failed_replicas:
            return True
        if holder not in queue.list_readers(batch.works[0], statistic.limits.min_memory_bytes):
            return True
        # Contended cores make a load as slow as a round.
        work, slowdown = batch.works[0], self._replica.slowdown
        load_seconds = slowdown * statistic.load_seconds / len(placement.replicas)
        if load_seconds > work.deadline - queue.now:
            return False
        # This replica later has to load the segments that it evicts for these.
        max_seconds = (work.deadline - work.arrival_time) / 2
        seconds = min(slowdown * _PLACEMENT_SECONDS + 2 * load_seconds, max_seconds)
        if estimate_delay_seconds(statistic) > seconds or batch.failures.loss_count > 1:
            return True
        if not (running := holder.round):
            return False
        late_seconds = min(seconds + _LATE_LOAD_FACTOR * load_seconds, max_seconds)
        is_long = running.expected_seconds > seconds
        return is_long or queue.has_passed(running.start_time + late_seconds)

    def _form_batches(self, group: _Group) -> list[ScanRequest]:
        """Merge a group's runs into batches, as few as leave each worker an equal share."""
        request, statistic = group.request, group.request.batch.statistic
        if not group.runs:
            return [request]
        distinct_count, max_run_count = len(group.runs), statistic.limits.max_run_count
        shares = (
            distinct_count * request.get_patient_seconds() / self._patient_seconds,
            request.batch.estimate_seconds()
            * weigh_runs(distinct_count)
            / request.round_count
            / self._cpu_seconds
            / max(statistic.limits.max_part_count, 1),
        )
        count = min(math.ceil(max(shares) * self._worker_count - 1e-9), distinct_count)
        count = min(
            max(count, math.ceil(group.run_count / max_run_count)), group.count_max_batches()
        )
        members = [batch for batches in group.runs.values() for batch in batches]
        # Equal runs stay together unless they fill a batch.
        chunks: list[list[Batch]] = [[] for _ in range(count)]
        if len(members) == distinct_count or len(members) > max_run_count:
            chunks = [members[index::count] for index in range(count)]
        else:
            for index, batches in enumerate(group.runs.values()):
                chunks[index % count] += batches
        requests = []
        for batch, *others in chunks:
            for other in others:
                batch.works += other.works
                del self._queue.batches[other]
            batch.run_count = len({work.parameters for work in batch.works})
            max_part_count = len(request.worker_indexes)
            if not statistic.limits.max_part_count:
                max_part_count //= count
            fields = (
                request.worker_indexes,
                max_part_count,
                request.round_count,
                request.round_index,
            )
            requests.append(ScanRequest(batch, *fields))
        return requests


def _divide_queue(queue: RunQueue, replica: Replica) -> int:
    """Return how many batches replica should take so that all replicas end together.

    The batches of a snapshot that the replicas divide need every replica, and do not count.
    """
    seconds = sum(batch.estimate_seconds() + _RUN_DELAY_SECONDS for batch in queue.batches)
    waits = sorted(
        (item.get_wait_seconds(queue.now), item.worker_count / item.slowdown)
        for item in queue.replicas.values()
        if item.worker_count and item is not replica
    )
    total_seconds, total_speed = seconds, (speed := replica.worker_count / replica.slowdown)
    for wait_seconds, other_speed in waits:
        if wait_seconds < total_seconds / total_speed:
            total_seconds += wait_seconds * other_speed
            total_speed += other_speed
    return math.ceil(len(queue.batches) * speed * total_seconds / total_speed / seconds)


def _find_window(request: ScanRequest) -> int:
    """Return the number of the window that request reads."""
    batch = request.batch
    index, count = request.round_index, request.round_count
    if batch.part_count:
        index, count = request.part_indexes.start, batch.part_count
    return index * batch.statistic.count_windows() // count


def _are_compatible(first: ScanRequest, batch: Batch) -> bool:
    """Tell whether batch may join the round of first. Each would wait for the other's noise."""
    statistic, other = first.batch.statistic, batch.statistic
    return (
        statistic.account is other.account
        and first.batch.works[0].snapshot_id == batch.works[0].snapshot_id
        and not first.batch.failures.get_extra_seconds()
        and not batch.failures.get_extra_seconds()
    )


def _count_rounds(batch: Batch, worker_count: int, queue: RunQueue) -> int:
    """Return in how many rounds a new batch is scanned."""
    statistic, cost, ratio = batch.statistic, batch.statistic.cost, 1.0
    if (seconds := cost.get_scan_seconds() / worker_count) > _SCAN_SECONDS:
        delay_seconds = estimate_delay_seconds(statistic) + cost.setup_seconds
        # In a backlog, more rounds would only repeat the delay.
        waited_seconds = min(queue.now - batch.queue_time, _MAX_ROUND_SECONDS / 2)
        ratio = seconds / max(_SCAN_SECONDS, _SCAN_DELAY_FACTOR * delay_seconds, waited_seconds)
        spare_seconds = batch.works[0].deadline - queue.now - delay_seconds
        if min(seconds, delay_seconds) > _VERY_LONG_ROUND_SECONDS:
            # Such rounds gain only if they run at the same time.
            ratio = queue.count_replicas() - 1 if seconds > spare_seconds else 1
        ratio = min(ratio, statistic.get_max_part_count() / worker_count, cost.max_round_count)
    # Each window has a round of its own.
    step = statistic.count_windows()
    return step * math.ceil(max(math.ceil(ratio - 1 / 4), 1) / step)
