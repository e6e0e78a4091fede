"""What noised times have shown about one statistic's cost. No choice here affects privacy."""

import math
from dataclasses import dataclass, field

from riverbend.owner.compute.arrays.placement import Placement
from riverbend.owner.compute.padding.evidence import (
    MAX_SHORT_PATIENT_SECONDS,
    DatasetEvidence,
    EvidenceAccount,
    NoiseLevel,
    choose_level,
)

# Runs of a batch share reads and average out their parameters, so n of them cost n to this power,
# but at least this share of n.
_BATCH_EXPONENT, _MIN_RUN_SHARE = 0.65, 0.35
# A scan is split over idle workers down to this duration.
_MIN_PART_SECONDS, _MAX_PART_COUNT = 0.005, 64
# To meet a deadline, a margin may lose this many scales, down to this many. Noise alone then causes
# an overrun in at most 1 of 500 scans.
_MAX_OPTIONAL_SCALES, _MIN_REDUCED_SCALES = 3, 9
# The setup time is measured once a scan takes this long and this many margins, and again whenever
# the scan's time has grown by this factor.
_MIN_CALIBRATED_SECONDS, _MIN_CALIBRATED_MARGINS, _CALIBRATION_FACTOR = 0.4, 8, 3
# An estimate of over this many margins is measured again after this many batches without an
# overrun. Each measurement that confirms the estimate multiplies the count by itself.
_MIN_REMEASURED_MARGINS, _REMEASUREMENT_BATCH_COUNT = 4, 16
# After such a measurement, no deadline causes another for this long, which grows by this factor.
_BACKOFF_SECONDS, _BACKOFF_FACTOR = 600.0, 16
# A scan on an idle hospital gets one more part for each such share that its pool has spent.
_SPENT_SHARE_PER_PART = 1 / 30


def weigh_runs(run_count: int) -> float:
    """Return how many times longer a scan for run_count distinct runs takes than for one."""
    return max(math.pow(run_count, _BATCH_EXPONENT), _MIN_RUN_SHARE * run_count)


@dataclass(slots=True, eq=False, weakref_slot=True)
class PaddedStatistic:
    """What the scheduler knows of one statistic. run_count counts distinct parameters."""

    # The CPU time that one patient can add to a run. It follows from the plan and the schema.
    patient_seconds: float
    max_run_count: int
    dataset: DatasetEvidence
    account: EvidenceAccount
    # The estimated time of one run that its parts divide among them.
    scan_seconds: float = 0.0
    # The estimated time that each part of a run takes however few its rows, as for lookup tables.
    setup_seconds: float = 0.0
    # The batches that have overrun under this leader.
    overrun_count: int = 0
    # False until a scan has finished within its CPU limit.
    is_measured: bool = False
    # Counts the scans that may have been interrupted, by their padded time. Every worker then
    # rebuilds its lookup tables, so that a rebuild does not reveal an interrupt.
    plan_generation: int = 0
    # The workers that have built the statistic's lookup tables, and so scan faster.
    used_workers: set[tuple[str, int]] = field(default_factory=set)
    # The memory that a worker needs for the plan, whatever the data.
    min_memory_bytes: int = 0
    # Set while the replicas divide the snapshot's segments among them.
    placement: Placement | None = None
    # Above 1 while scans have to load their arrays, with the padded time of loading all of them.
    min_part_count: int = 1
    load_seconds: float = 0.0
    # The value of scan_seconds when setup_seconds was last measured.
    calibrated_seconds: float = 0.0
    # How many parts the batch had that last raised scan_seconds, each with its setup time.
    raised_part_count: int = 1
    # The batches without an overrun since the last overrun or measurement.
    punctual_batch_count: int = 0
    # The consecutive measurements that confirmed the estimate, each at the cost of an overrun.
    confirmation_count: int = 0
    # Whether one batch has doubled a measured estimate, as during an overload.
    has_jumped: bool = False
    # When its last batch started.
    last_start_time: float = -math.inf
    # No deadline causes a measurement before this time.
    min_measurement_time: float = -math.inf
    # The results of get_level, and the state of the accounts for which they hold.
    _levels: dict[tuple[str, bool], NoiseLevel] = field(default_factory=dict)
    _level_version: tuple[int, int] = (0, 0)

    def list_accounts(self, researcher: str = "", is_idle: bool = False) -> list[EvidenceAccount]:
        """Return the accounts of a batch, with its pool first."""
        name = "idle" if is_idle else "busy"
        name = "long" if self.patient_seconds > MAX_SHORT_PATIENT_SECONDS else name
        accounts = [self.dataset.get_pool(name), self.account]
        return [*accounts, self.dataset.get_pool(name, researcher)] if researcher else accounts

    def get_level(self, researcher: str = "", is_idle: bool = False) -> NoiseLevel:
        """Return the level of the next batch, if none of the due batches overruns."""
        if self._level_version != (version := (id(self.dataset), self.dataset.charge_count)):
            self._levels, self._level_version = {}, version
        if (key := (researcher, is_idle)) not in self._levels:
            self._levels[key] = choose_level(self.patient_seconds, self.list_accounts(*key), False)
        return self._levels[key]

    def get_margin_seconds(self, run_count: int, researcher: str = "") -> float:
        """Return the margin of each part of a batch. One part holds all of a patient's rows."""
        return self.get_level(researcher).margin_ratio * self.patient_seconds * run_count

    def get_researcher_seconds(self, researcher: str) -> float:
        """Return by how much her own overruns lengthen the margin of a researcher's run."""
        return self.get_margin_seconds(1, researcher) - self.get_margin_seconds(1)

    def get_optional_seconds(self) -> float:
        """Return the most by which a deadline may reduce the margin of one run."""
        scale_ratio, margin_ratio = self.get_level()
        spare_ratio = max(margin_ratio - _MIN_REDUCED_SCALES * scale_ratio, 0.0)
        return min(spare_ratio, _MAX_OPTIONAL_SCALES * scale_ratio) * self.patient_seconds

    def get_padded_duration(self, run_count: int, part_count: int) -> float:
        """Return the seconds of each part of a batch, with its setup time and margin."""
        seconds = (self.scan_seconds / part_count + self.setup_seconds) * weigh_runs(run_count)
        return seconds + self.get_margin_seconds(run_count)

    def split_scan(self, run_count: int, max_seconds: float, idle_count: int) -> tuple[int, float]:
        """Return the part count of a batch, and the padded duration of each part."""
        weight = weigh_runs(run_count)
        seconds = self.scan_seconds * weight
        repeated_seconds = self.setup_seconds * weight + self.get_margin_seconds(run_count)
        useful_count = min(idle_count, int(seconds / max(_MIN_PART_SECONDS, repeated_seconds / 2)))
        needed_count = min(math.ceil(seconds / max_seconds), round(seconds / repeated_seconds / 2))
        part_count = self.round_part_count(min(max(useful_count, needed_count), _MAX_PART_COUNT))
        return part_count, seconds / part_count + repeated_seconds

    def round_part_count(self, part_count: int) -> int:
        """Return a count near part_count, with which each part fits one replica's memory."""
        step = self.placement.count_ranges() if self.placement else 1
        return step * max(part_count // step, -(-self.min_part_count // step))

    def count_idle_parts(self, spare_count: int) -> int:
        """Return over how many of spare_count workers to spread a scan, to fit its margin."""
        if self.patient_seconds > MAX_SHORT_PATIENT_SECONDS:
            # Its first overrun would already spend a third of the pool.
            return max(spare_count // 2, 1)
        spent_share = 1 - self.dataset.get_pool("idle").get_remaining_share()
        return min(1 + int(spent_share / _SPENT_SHARE_PER_PART), spare_count)

    def needs_calibration(self) -> bool:
        """Tell whether scan_seconds may consist of setup time, which more parts would multiply."""
        return self.scan_seconds > max(
            _MIN_CALIBRATED_SECONDS,
            _MIN_CALIBRATED_MARGINS * self.get_margin_seconds(1),
            _CALIBRATION_FACTOR * self.calibrated_seconds,
        )

    def raise_scan_seconds(self, seconds: float, part_count: int) -> None:
        """Take the estimate for one run from a batch of part_count parts that overran."""
        if seconds > 2 * self.scan_seconds:
            # No measurement has confirmed an estimate of this size.
            self.confirmation_count, self.min_measurement_time = 0, -math.inf
        self.scan_seconds, self.raised_part_count = max(self.scan_seconds, seconds), part_count

    def raise_setup_seconds(self, padded_seconds: float) -> None:
        """Take the time of a calibration that overran, and remove it from scan_seconds."""
        added_seconds = max(padded_seconds - self.setup_seconds, 0.0)
        self.setup_seconds += added_seconds
        self.scan_seconds = max(self.scan_seconds - added_seconds * self.raised_part_count, 0.0)

    def needs_measurement(self, arrival_time: float) -> bool:
        """Tell whether the estimate may be too high for a run that arrived at arrival_time."""
        min_count: int = _REMEASUREMENT_BATCH_COUNT ** (self.confirmation_count + 1)
        is_stable = self.punctual_batch_count >= min_count
        is_suspect = self.has_jumped and arrival_time > self.last_start_time
        return (is_stable or is_suspect) and self._count_margins() > _MIN_REMEASURED_MARGINS

    def allows_measurement(self, now: float) -> bool:
        """Tell whether runs that would be late may risk an overrun to lower the estimate."""
        return now >= self.min_measurement_time and self._count_margins() > 1

    def start_measurement(self, now: float) -> None:
        """Count a measurement as a confirmation, since it may not finish by its deadline."""
        backoff_seconds = _BACKOFF_SECONDS * _BACKOFF_FACTOR**self.confirmation_count
        self.min_measurement_time, self.punctual_batch_count = now + backoff_seconds, 0
        self.confirmation_count += 1
        self.has_jumped = False

    def finish_measurement(self, measured_share: float) -> None:
        """Lower the estimate to measured_share of itself, unless that is within its variation."""
        if measured_share < 1 / 2:
            self.scan_seconds *= measured_share
            self.setup_seconds *= measured_share
            self.calibrated_seconds = min(self.calibrated_seconds, self.scan_seconds)
            self.confirmation_count, self.min_measurement_time = 0, -math.inf

    def _count_margins(self) -> float:
        return (self.scan_seconds + self.setup_seconds) / self.get_margin_seconds(1)
