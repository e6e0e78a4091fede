"""The padded duration of one batch, its noise level, and what its overruns change."""

import math
from dataclasses import dataclass
from typing import Literal, NamedTuple

from riverbend.owner.compute.padding.estimates import PaddedStatistic, weigh_runs
from riverbend.owner.compute.padding.evidence import (
    MAX_SHORT_PATIENT_SECONDS,
    NoiseLevel,
    choose_level,
)
from riverbend.owner.compute.padding.noise import MAX_CHARGE_FACTOR, TimeNoise

# A scan is interrupted after this much CPU time plus this many times its expected duration.
_CPU_LIMIT_SECONDS, _CPU_LIMIT_FACTOR = 0.5, 3
# On contended cores no duration covers a scan's waits, so a batch is padded to its margin alone and
# is expected to overrun. Its noise is this many times wider, which makes each overrun cheap.
# See journal/bugs/burst-spends-timing-evidence.md.
_CONTENDED_NOISE_FACTOR = 4
# Such noise passes the margin however wide that is, and each overrun widens both. So this ends once
# the margin of one run is this long, when it covers most waits.
_MAX_CONTENDED_MARGIN_SECONDS = 0.08
# A part that takes this many times its expected duration also gets a noised CPU time, which tells
# its cost from its waits. On contended cores, this factor and the CPU limit are doubled.
_CPU_NOISE_THRESHOLD_FACTOR = 3
# The noise of a CPU time is this many times wider than usual, and at least this wide.
_CPU_NOISE_FACTOR, _MIN_CPU_NOISE_SECONDS = 8, 0.03
# Noise passes the first number of scales in 10% of draws, and the second in 0.2%.
_LIKELY_NOISE_SCALES, _MAX_NOISE_SCALES = 5, 9
# A worker that has waited this long for a core outside its scan has probably also waited in it.
_MIN_OUTSIDE_WAIT_SECONDS = 0.01

# scan         is padded to its share of the statistic's estimate, plus a margin
# calibration  reads only a few rows, to measure the setup time; its runs are then queued again
# measurement  is a scan that is padded to a margin alone, so it shows whether the estimate is high
BatchKind = Literal["scan", "calibration", "measurement"]


class NoisedTimes(NamedTuple):
    """All that the scheduler may know of the duration of one scan."""

    # The padded duration, or the noised counted time if that is longer.
    padded_seconds: float
    # The noised CPU time, or math.inf if none was drawn.
    cpu_seconds: float = math.inf
    # The waits for a core before and after the scan, which do not depend on its rows.
    outside_wait_seconds: float = 0.0

    @property
    def max_cpu_seconds(self) -> float:
        """Noise is never negative, so each of the noised times is at least the CPU time."""
        return min(self.padded_seconds, self.cpu_seconds)


@dataclass(eq=False)
class BatchPadding:
    """A patient is in only one part, so a batch is charged for its costliest overrun alone."""

    statistic: PaddedStatistic
    kind: BatchKind = "scan"
    # The runs with distinct parameters.
    run_count: int = 1
    part_count: int = 1
    # The share of PaddedStatistic.get_optional_seconds by which the margin is reduced.
    margin_reduction: float = 0.0
    # Whether it is one of several concurrent first runs, each of which awaits and uses the
    # estimate from an earlier one.
    awaits_estimate: bool = False
    # Its first run's researcher, and whether most workers were idle. These choose its accounts.
    researcher: str = ""
    is_idle: bool = False
    # Whether its counted time is likely to include waits for a core.
    is_contended: bool = False

    def __post_init__(self) -> None:
        statistic, weight = self.statistic, weigh_runs(self.run_count)
        self.is_contended &= statistic.get_margin_seconds(1) <= _MAX_CONTENDED_MARGIN_SECONDS
        self._pads_estimate = self.kind != "measurement" and not self.is_contended
        if self.kind != "calibration":
            self.part_count = statistic.round_part_count(self.part_count)
        # Whether an overrun would be unexpected, and so may describe the worker.
        is_known = statistic.is_measured or statistic.scan_seconds > 0
        self.has_estimate = self.kind == "scan" and is_known and not self.is_contended
        self._scan_seconds = statistic.scan_seconds * weight * (self.kind != "calibration")
        self._setup_seconds = statistic.setup_seconds * weight
        self.accounts = statistic.list_accounts(self.researcher, self.is_idle)
        self._first_level = statistic.get_level(self.researcher, self.is_idle)
        self._charged_evidence = 0.0
        self._was_measured = statistic.is_measured
        self._reduction_seconds = self.margin_reduction * statistic.get_optional_seconds()
        self._finished_part_count = 0
        # How much time the parts that overran seem to need beyond their padded duration.
        self._added_seconds = 0.0
        # An upper bound on the CPU time of the finished parts.
        self._max_cpu_sum_seconds = 0.0
        self.has_overrun = self._has_waited = False
        # 0 until a part is due, which is when its duration has passed.
        self.noise_scale = 0.0
        # The seconds of each part unless it overruns. It is final once noise_scale is set.
        self.padded_duration = self.compute_due_seconds()
        self.max_cpu_seconds = _CPU_LIMIT_SECONDS + _CPU_LIMIT_FACTOR * self.get_expected_seconds()
        self.max_cpu_seconds *= 1 + self.is_contended
        # The scale of its parts' noised CPU times, which is set with noise_scale.
        self.cpu_noise_scale = 0.0
        self._has_charged_cpu_time = False

    def get_expected_seconds(self) -> float:
        """Return how long each part takes if the statistic's estimate is right."""
        return self.padded_duration + self._get_part_seconds() * (not self._pads_estimate)

    def get_mean_overrun_seconds(self) -> float:
        """Return how much longer than its padded duration the next part is likely to take."""
        return self._added_seconds / max(self._finished_part_count, 1)

    def compute_due_seconds(self) -> float:
        """Return the padded duration of each part, if the batch took its noise level now."""
        statistic = self.statistic
        if self.awaits_estimate:
            self._scan_seconds = statistic.scan_seconds * weigh_runs(self.run_count)
        level = self.get_due_level()
        seconds = level.margin_ratio * statistic.patient_seconds * self.run_count
        seconds -= self._reduction_seconds * (level == self._first_level)
        return seconds + self._get_part_seconds() * self._pads_estimate

    def get_due_level(self) -> NoiseLevel:
        """Return the level if the batch were due now. Each other due batch may still overrun."""
        statistic = self.statistic
        level = choose_level(statistic.patient_seconds, self.accounts, counts_reservations=True)
        # Such a batch is then not due before the earlier one has ended.
        factor = 2 if self.awaits_estimate and statistic.account.reservations else 1
        return NoiseLevel(level.scale_ratio * factor, level.margin_ratio * factor)

    def reserve_level(self) -> None:
        """Set noise_scale and padded_duration, and reserve the most evidence of an overrun."""
        scale_ratio = self.get_due_level().scale_ratio
        self.padded_duration = self.compute_due_seconds()
        usual_scale = scale_ratio * self.statistic.patient_seconds * self.run_count
        self.noise_scale = usual_scale * (_CONTENDED_NOISE_FACTOR if self.is_contended else 1)
        self.cpu_noise_scale = max(_CPU_NOISE_FACTOR * usual_scale, _MIN_CPU_NOISE_SECONDS)
        evidence = MAX_CHARGE_FACTOR * self.compute_evidence(self.noise_scale)
        for account in self.accounts:
            account.reservations[self] = evidence + self.compute_evidence(self.cpu_noise_scale)

    def compute_evidence(self, noise_scale: float) -> float:
        """Return the evidence of one time of the batch, with noise of that scale."""
        return (self.statistic.patient_seconds * self.run_count / noise_scale) ** 2

    def needs_cpu_time(self, padded_seconds: float) -> bool:
        """Tell whether a part has taken so long that its noised CPU time is worth its evidence."""
        factor = _CPU_NOISE_THRESHOLD_FACTOR * (1 + self.is_contended)
        is_short = self.statistic.patient_seconds <= MAX_SHORT_PATIENT_SECONDS
        return is_short and padded_seconds > factor * self.get_expected_seconds()

    def charge_cpu_time(self) -> bool:
        """Charge for the noised CPU times of all parts, and tell whether that was still due."""
        if self._has_charged_cpu_time:
            return False
        self._has_charged_cpu_time = True
        self._spend_evidence(self.compute_evidence(self.cpu_noise_scale))
        return True

    def compute_min_wait_seconds(self, times: NoisedTimes) -> float:
        """Return how long a part has almost certainly waited, as for a core or in a pause."""
        seconds = self._get_noise().shift_seconds(times.padded_seconds, -_MAX_NOISE_SCALES)
        return max(seconds - times.cpu_seconds, 0.0)

    def _spend_evidence(self, evidence: float) -> None:
        for account in self.accounts:
            account.reservations[self] -= evidence
        self.statistic.dataset.charge_accounts(self.accounts, evidence)

    def release_level(self) -> None:
        """End the reservations, once no part can overrun any more."""
        for account in self.accounts:
            del account.reservations[self]

    def charge_overrun(self, padded_seconds: float) -> bool:
        """Raise the batch's charge to the evidence of one part, and tell whether it rose."""
        evidence = self.compute_evidence(self.noise_scale)
        evidence *= self._get_noise().compute_charge_factor(padded_seconds)
        added_evidence = max(evidence - self._charged_evidence, 0.0)
        self._charged_evidence += added_evidence
        self._spend_evidence(added_evidence)
        self.statistic.overrun_count += not self.has_overrun
        self.has_overrun = True
        return added_evidence > 0

    def record_part(self, times: NoisedTimes, may_be_interrupted: bool) -> None:
        """Adjust the statistic's estimate to the noised times of one part."""
        statistic, padded_seconds = self.statistic, times.padded_seconds
        self._finished_part_count += 1
        self._max_cpu_sum_seconds += times.max_cpu_seconds
        has_waited = times.outside_wait_seconds > _MIN_OUTSIDE_WAIT_SECONDS
        has_waited &= times.cpu_seconds < math.inf
        if self.is_contended or has_waited or self.compute_min_wait_seconds(times):
            self._has_waited = True
            self._follow_cpu_time(times)
        elif padded_seconds > self.padded_duration and self.kind == "calibration":
            statistic.raise_setup_seconds(padded_seconds)
        elif padded_seconds > self.padded_duration:
            self._raise_estimate(padded_seconds)
        if self.kind == "calibration":
            statistic.calibrated_seconds = statistic.scan_seconds * (not may_be_interrupted)
        statistic.is_measured = times.max_cpu_seconds <= self.max_cpu_seconds
        if self._finished_part_count < self.part_count or may_be_interrupted:
            return
        if self._has_waited and self.kind != "calibration":
            seconds = self._max_cpu_sum_seconds / weigh_runs(self.run_count)
            statistic.scan_seconds = min(statistic.scan_seconds, seconds)
        else:
            if self.kind == "measurement":
                expected_seconds = self._get_part_seconds() * self.part_count
                statistic.finish_measurement(self._added_seconds / expected_seconds)
            statistic.punctual_batch_count += 1
            statistic.punctual_batch_count *= not self.has_overrun

    def _get_noise(self) -> TimeNoise:
        return TimeNoise(self.padded_duration, self.noise_scale)

    def _get_part_seconds(self) -> float:
        return self._scan_seconds / self.part_count + self._setup_seconds

    def _follow_cpu_time(self, times: NoisedTimes) -> None:
        """Raise the estimate only to what a part has probably computed. Waits are not its cost."""
        statistic = self.statistic
        if times.cpu_seconds == math.inf:
            return
        seconds = times.cpu_seconds - _LIKELY_NOISE_SCALES * self.cpu_noise_scale
        if self.kind == "calibration":
            statistic.raise_setup_seconds(seconds)
        else:
            seconds = (seconds - self._setup_seconds) * self.part_count / weigh_runs(self.run_count)
            if seconds > statistic.scan_seconds:
                statistic.raise_scan_seconds(seconds, self.part_count)

    def _raise_estimate(self, padded_seconds: float) -> None:
        statistic = self.statistic
        seconds = self._get_noise().estimate_excess_seconds(padded_seconds)
        is_within_limit = padded_seconds <= self.max_cpu_seconds
        if statistic.patient_seconds <= MAX_SHORT_PATIENT_SECONDS:
            # A long overrun shows that real time has also used up the margin, so the next scan
            # would overrun too. A margin of seconds has to hold real time, to meet deadlines.
            seconds += min(2 * seconds, statistic.get_margin_seconds(self.run_count) / 2)
        self._added_seconds += seconds
        if not is_within_limit:
            # The batch ends here, so this part stands for all of them.
            self._added_seconds = max(self._added_seconds, seconds * self.part_count)
        seconds = self._added_seconds
        if is_within_limit and statistic.punctual_batch_count:
            # A lone overrun may be a wait for a core, which is unlikely to repeat.
            seconds = min(seconds, self.padded_duration * self.part_count) / 2
        if self.kind == "scan":
            seconds = (self._scan_seconds + seconds) / weigh_runs(self.run_count)
            statistic.has_jumped |= self._was_measured and seconds > 2 * statistic.scan_seconds
            statistic.raise_scan_seconds(seconds, self.part_count)
