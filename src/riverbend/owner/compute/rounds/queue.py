"""The leader's state: replicas, statistics, running rounds, and the queue in fair-share order."""

import math
import operator
from collections.abc import Iterable, Sequence
from dataclasses import dataclass, field
from typing import NamedTuple

from msgspec.structs import replace

from riverbend.owner.compute import tasks
from riverbend.owner.compute.arrays.placement import Placement
from riverbend.owner.compute.rounds.calls import ExecuteRound
from riverbend.owner.compute.rounds.costs import ScanCost, weigh_runs
from riverbend.owner.compute.rounds.evidence import ACCOUNT_TERMS, EvidenceAccount, Stake
from riverbend.owner.compute.rounds.failures import Failures
from riverbend.owner.compute.work import Release, Work, WorkerId

# A researcher's runs start in arrival order while she uses less than this share of the workers.
_FAIR_SHARE = 3 / 4
# For this long after an ordinary run, rounds of wide plans leave one replica to ordinary ones.
_ORDINARY_MEMORY_SECONDS = 3600.0
# A round that takes longer leaves a replica to shorter ones, and equal runs join it.
LONG_ROUND_SECONDS = 0.4
# Rounds avoid a lost worker for this long, and four times longer after each further loss.
_FIRST_AVOIDANCE_SECONDS, _MAX_AVOIDANCE_SECONDS = 1.0, 600.0
# A shortened margin leaves the first share of the time until the deadline to the run's release.
# Only a run that has waited for less than the second gets one, so a backlog risks no evidence.
_RELEASE_SHARE, _MAX_URGENT_WAIT_SHARE = 0.05, 0.2
# The time for noising and sealing a run, and each of its values.
_RUN_SEALING_SECONDS, _VALUE_SEALING_SECONDS = 0.0005, 3e-6
# A busy leader takes a third of one worker's core, and a round waits for its last worker. From this
# many workers on, a round is shorter without that one.
_MIN_SPARING_WORKER_COUNT = 5


@dataclass(slots=True, eq=False)
class Statistic:
    """What the scheduler knows of one statistic. All of it is public or noised."""

    limits: tasks.PlanLimits
    # That of the dataset's plans with a similar patient_seconds, and that of its code alone.
    account: EvidenceAccount
    own_account: EvidenceAccount
    # That of the dataset's measurements.
    measurement_account: EvidenceAccount
    cost: ScanCost
    # The padded time of loading all its arrays.
    load_seconds: float = 0.0
    # Set while the replicas divide the snapshot's segments among them.
    placement: Placement | None = None
    # Above 1 while scans have to load their arrays. It is equal for all plans of a snapshot.
    min_part_count: int = 1
    # The workers that have scanned it, and so have its plan.
    used_workers: set[WorkerId] = field(default_factory=set)
    # The results of estimate_delay_seconds, each after the account's change_count at that time.
    delays: dict[bool, tuple[int, float]] = field(default_factory=dict)
    # The started batches that no node seals, by the parameters of each of their runs.
    long_batches: dict[bytes, "Batch"] = field(default_factory=dict)

    def count_windows(self) -> int:
        """Return the least number of rounds in which each reads one replica's loaded arrays."""
        step = self.placement.count_ranges() if self.placement else 1
        return step * math.ceil(self.min_part_count / step)

    def get_window_load_seconds(self) -> float:
        """Return the padded time for which one of those rounds may load arrays."""
        return self.load_seconds / self.count_windows() * (self.min_part_count > 1)

    def get_max_part_count(self) -> float:
        """Return how many parts can have rows. Those of a compiled plan are whole segments."""
        return self.limits.max_part_count or math.inf

    def estimate_min_scan_seconds(self, worker_count: float) -> float:
        """Return how long a run's scan takes if worker_count workers divide it."""
        part_count = min(worker_count, self.get_max_part_count())
        return self.cost.setup_seconds + self.cost.get_scan_seconds() / part_count

    def get_sealing_seconds(self) -> float:
        """Return the time for noising and sealing one run."""
        return _RUN_SEALING_SECONDS + _VALUE_SEALING_SECONDS * self.limits.value_count

    @property
    def is_measurable(self) -> bool:
        """Whether its noised CPU times can be narrow enough to say anything."""
        return self.limits.patient_seconds <= ACCOUNT_TERMS["rounds/wide"].max_patient_seconds

    @property
    def is_wide(self) -> bool:
        """Whether one patient can add so much time that its rounds are mostly padding."""
        return self.limits.patient_seconds > ACCOUNT_TERMS["rounds/ordinary"].max_patient_seconds


@dataclass(slots=True, eq=False)
class Batch:
    """A run is queued as a batch of its own. Its first round adds other runs and sets the rest."""

    works: list[Work]
    statistic: Statistic
    # Its position in the queue: its arrival, or the time at which a part became overdue.
    queue_time: float
    # False after an error, of which one run may be the cause.
    accepts_runs: bool = True
    failures: Failures = field(default_factory=Failures)
    # Whether one of its rounds has been overdue.
    is_hedged: bool = False
    # The number of distinct parameters among its runs.
    run_count: int = 1
    # Its parts, and the most that one round takes. Both are 0 until its first round.
    part_count: int = 0
    scan_part_count: int = 0
    # The indexes of the parts that need a round.
    pending_parts: set[int] = field(default_factory=set)
    # By the index of each finished part, its exact values and their engine's version.
    exact_parts: dict[int, tuple[bytes, bytes]] = field(default_factory=dict)
    # If False, its exact values come to the leader, and equal runs that arrive later use them.
    is_sealed_by_node: bool = True
    late_works: list[Work] = field(default_factory=list)

    def is_needed(self) -> bool:
        """Tell whether any caller still waits for the batch."""
        return not all(work.has_ended for works in (self.works, self.late_works) for work in works)

    def estimate_seconds(self) -> float:
        """Return the CPU time of all its parts, and of sealing its runs."""
        seconds = self.statistic.cost.seconds * weigh_runs(self.run_count)
        return seconds + self.statistic.get_sealing_seconds() * len(self.works)

    def get_max_seconds(self, now: float) -> float:
        """Return the time to which its margin is shortened, or math.inf if it has waited long."""
        work = self.works[0]
        if now - work.arrival_time > _MAX_URGENT_WAIT_SHARE * (work.deadline - work.arrival_time):
            return math.inf
        return (1 - _RELEASE_SHARE) * (work.deadline - now)

    def build_task(self) -> tasks.ComputePartials:
        """Return a task with all its runs."""
        items = [work.task for work in self.works if isinstance(work.task, tasks.ComputePartials)]
        return replace(
            items[0],
            runs=[item.runs[0] for item in items],
            draw_epsilons=dict(pair for item in items for pair in item.draw_epsilons.items()),
        )


@dataclass(slots=True, eq=False)
class Round:
    """An effect: send call to replica, and pass the outcome to RoundScheduler.finish_round."""

    replica: "Replica"
    call: ExecuteRound
    # The batch of each of call.scans.
    batches: list[Batch]
    # By account, with that of the dataset first.
    stakes: dict[EvidenceAccount, Stake]
    # The evidence of its measurements, by account.
    charges: list[tuple[EvidenceAccount, float]]
    worker_indexes: set[int]
    start_time: float
    # The estimated CPU time of its busiest worker, and the expected time until its reply.
    load_seconds: float
    expected_seconds: float
    # The uncertainty of load_seconds.
    deviation_seconds: float
    # Whether the estimate omits no planning and no loading.
    is_predictable: bool
    # When its parts are queued again, or math.inf once they have been.
    hedge_time: float

    def list_works(self) -> list[Work]:
        """Return its runs."""
        return [work for batch in self.batches for work in (*batch.works, *batch.late_works)]

    def get_seconds(self, now: float) -> float:
        """Return how long it is expected to take, or has taken if that is longer."""
        return max(self.expected_seconds, now - self.start_time)


class Window(NamedTuple):
    """One of Statistic.count_windows equal shares of a snapshot that exceeds a replica's memory."""

    snapshot_id: str
    number: int
    # From then on it admits no new batch. Otherwise every run of an overload would start.
    closing_time: float


@dataclass(slots=True, eq=False)
class Replica:
    """name is a peer's address, or "" for the leader. A replica that is down has no workers."""

    name: str
    worker_count: int = 0
    snapshot_ids: frozenset[str] = frozenset()
    memory_shares: Sequence[int] = ()
    round: Round | None = None
    # The window that it has loaded last.
    window: Window | None = None
    # The indexes of the workers that have a side task.
    side_task_workers: set[int] = field(default_factory=set)
    # Its elapsed time per estimated second, which includes waits for a core.
    slowdown: float = 1.0
    # Widens the least noise of its rounds while many of them overrun.
    scale_factor: float = 1.0
    # It gets no work before this time, after it has lost some.
    ready_time: float = -math.inf
    # By the index of each worker that has lost its last part: when it was lost, and for how long
    # rounds avoid it.
    lost_workers: dict[int, tuple[float, float]] = field(default_factory=dict)
    # Its next round waits for its sealing tasks until this time, so that it has all workers.
    sealing_time: float = -math.inf

    def can_read(self, work: Work) -> bool:
        """Tell whether it runs and has the snapshot of work."""
        has_snapshot = not work.snapshot_id or work.snapshot_id in self.snapshot_ids
        return has_snapshot and self.worker_count > 0

    def get_wait_seconds(self, now: float) -> float:
        """Return in how long it will be free. A late round is likely to take as much longer."""
        if not self.round:
            return max(self.ready_time - now, 0.0)
        return abs(self.round.start_time + self.round.expected_seconds - now)

    def list_workers(self, min_memory_bytes: int = 0) -> list[int]:
        """Return the indexes of the workers with that much memory."""
        shares = self.memory_shares
        return [i for i in range(self.worker_count) if not shares or shares[i] >= min_memory_bytes]

    def list_usable_workers(self, now: float) -> list[int]:
        """Return the idle workers, without those that have recently been lost unless all have."""
        indexes = self.list_idle_workers()
        return [
            i for i in indexes if sum(self.lost_workers.get(i, (0, -math.inf))) <= now
        ] or indexes

    def record_losses(self, used_indexes: set[int], lost_indexes: set[int], now: float) -> None:
        """Avoid each worker for longer with each consecutive loss."""
        for index in used_indexes:
            _, seconds = self.lost_workers.pop(index, (0, _FIRST_AVOIDANCE_SECONDS / 4))
            if index in lost_indexes:
                self.lost_workers[index] = now, min(4 * seconds, _MAX_AVOIDANCE_SECONDS)

    def list_idle_workers(self, min_memory_bytes: int = 0) -> list[int]:
        """Return those of list_workers that have neither a side task nor a part."""
        busy = self.side_task_workers | (self.round.worker_indexes if self.round else set())
        return [index for index in self.list_workers(min_memory_bytes) if index not in busy]


class RunQueue:
    """A researcher's clock is the time at which her share of the workers would finish her scans."""

    def __init__(self, leader_name: str = "") -> None:
        self._leader_name = leader_name
        self.now = 0.0
        self.wake_time = math.inf
        # Once this is set, no long round starts for a new batch.
        self.is_draining = False
        # In order of preference.
        self.replicas: dict[str, Replica] = {}
        # Those that have not started, or have pending parts.
        self.batches: dict[Batch, None] = {}
        # When the last run arrived whose plan is not wide.
        self.ordinary_run_time = -math.inf
        self.releases: list[Release] = []
        self._virtual_clocks: dict[str, float] = {}

    def has_passed(self, time: float) -> bool:
        """Tell whether time has come, and otherwise lower wake_time to it."""
        if time > self.now:
            self.wake_time = min(self.wake_time, time)
        return time <= self.now

    def count_workers(self) -> int:
        """Return the number of the hospital's workers, but at least 1."""
        return max(sum(replica.worker_count for replica in self.replicas.values()), 1)

    def has_ordinary_runs(self) -> bool:
        """Tell whether a replica should stay free for runs whose plans are not wide."""
        return self.now < self.ordinary_run_time + _ORDINARY_MEMORY_SECONDS

    def count_replicas(self) -> int:
        """Return the number of running replicas."""
        return sum(replica.worker_count > 0 for replica in self.replicas.values())

    def get_min_slowdown(self) -> float:
        """Return the slowdown of the fastest running replica."""
        replicas = self.replicas.values()
        return min((item.slowdown for item in replicas if item.worker_count), default=1.0)

    def count_pending_runs(self) -> int:
        """Return the number of queued and running batches."""
        return len(self.batches) + sum(len(item.batches) for item in self.list_rounds())

    def list_round_workers(self, replica: Replica) -> list[int]:
        """Return the workers of replica's next round. A busy leader keeps one core for itself."""
        indexes = replica.list_usable_workers(self.now)
        is_busy = replica.name == self._leader_name and (
            len(self.batches) > 1 or self.list_rounds()
        )
        if is_busy and len(indexes) == replica.worker_count >= _MIN_SPARING_WORKER_COUNT:
            return indexes[:-1]
        return indexes

    def list_rounds(self) -> list[Round]:
        """Return the running rounds."""
        return [replica.round for replica in self.replicas.values() if replica.round]

    def list_readers(self, work: Work, min_memory_bytes: int = 0) -> list[Replica]:
        """Return the replicas that have the snapshot and the memory for work."""
        replicas = (replica for replica in self.replicas.values() if replica.can_read(work))
        return [replica for replica in replicas if replica.list_workers(min_memory_bytes)]

    def order_batches(self) -> dict[Batch, float]:
        """Return the queue by virtual start time, so that a backlog delays only its researcher."""
        clocks, start_times = self._virtual_clocks.copy(), {}
        share = _FAIR_SHARE * self.count_workers()
        first_times: dict[Statistic, float] = {}
        for batch in sorted(self.batches, key=lambda item: item.queue_time):
            researcher = batch.works[0].researcher
            start_time = max(batch.queue_time, clocks.get(researcher, -math.inf))
            clocks[researcher] = start_time + batch.estimate_seconds() / share
            if start_time <= self.now and not batch.part_count:
                # A run whose turn has come moves up to the first of its statistic, to share a scan.
                start_time = min(first_times.setdefault(batch.statistic, start_time), start_time)
            start_times[batch] = start_time
        return dict(sorted(start_times.items(), key=operator.itemgetter(1)))

    def charge_researchers(self, started: Round, seconds: float) -> None:
        """Divide seconds for which a round holds its node among its runs, by their estimates."""
        seconds *= started.replica.worker_count / (_FAIR_SHARE * self.count_workers())
        weights = [
            1e-3 + batch.estimate_seconds() * len(scan.worker_indexes) / batch.part_count
            for batch, scan in zip(started.batches, started.call.scans, strict=True)
        ]
        # Time in which nobody else waited earns no credit.
        min_time = min((batch.queue_time for batch in self.batches), default=self.now)
        seconds /= sum(weights)
        for batch, weight in zip(started.batches, weights, strict=True):
            for work in batch.works:
                clock = max(self._virtual_clocks.get(work.researcher, -math.inf), min_time)
                self._virtual_clocks[work.researcher] = clock + seconds * weight / len(batch.works)

    def count_researchers(self) -> int:
        """Return how many researchers have had rounds since no run was pending."""
        return len(self._virtual_clocks)

    def clear_clocks(self) -> None:
        """Discard all charges. Call this when no run is pending."""
        self._virtual_clocks.clear()

    def release_works(self, works: Iterable[Work], outcomes: Iterable[object]) -> None:
        """Give each work that has not ended its outcome."""
        for work, outcome in zip(works, outcomes, strict=False):
            if not work.has_ended:
                work.has_ended = True
                self.releases.append(Release(work, outcome))
