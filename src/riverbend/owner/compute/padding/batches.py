"""The padded duration of one batch, its noise level, and what its overruns change."""

from dataclasses import dataclass
from typing import Literal

from riverbend.owner.compute.padding.estimates import PaddedStatistic, weigh_runs
from riverbend.owner.compute.padding.evidence import (
    MAX_SHORT_PATIENT_SECONDS,
    NoiseLevel,
    choose_level,
)
from riverbend.owner.compute.padding.noise import MAX_CHARGE_FACTOR, TimeNoise

# A scan is interrupted after this much CPU time plus this many times its expected duration.
_CPU_LIMIT_SECONDS, _CPU_LIMIT_FACTOR = 0.5, 3

# scan         is padded to its share of the statistic's estimate, plus a margin
# calibration  reads only a few rows, to measure the setup time; its runs are then queued again
# measurement  is a scan that is padded to a margin alone, so it shows whether the estimate is high
BatchKind = Literal["scan", "calibration", "measurement"]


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

    def __post_init__(self) -> None:
        statistic, weight = self.statistic, weigh_runs(self.run_count)
        if self.kind != "calibration":
            self.part_count = statistic.round_part_count(self.part_count)
        # Whether an overrun would be unexpected, and so may describe the worker.
        self.has_estimate = self.kind == "scan" and (
            statistic.is_measured or statistic.scan_seconds > 0
        )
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
        self.has_overrun = False
        # 0 until a part is due, which is when its duration has passed.
        self.noise_scale = 0.0
        # The seconds of each part unless it overruns. It is final once noise_scale is set.
        self.padded_duration = self.compute_due_seconds()
        self.max_cpu_seconds = _CPU_LIMIT_SECONDS + _CPU_LIMIT_FACTOR * self.get_expected_seconds()

    def get_expected_seconds(self) -> float:
        """Return how long each part takes if the statistic's estimate is right."""
        return self.padded_duration + self._get_part_seconds() * (self.kind == "measurement")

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
        return seconds + self._get_part_seconds() * (self.kind != "measurement")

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
        self.noise_scale = scale_ratio * self.statistic.patient_seconds * self.run_count
        for account in self.accounts:
            account.reservations[self] = MAX_CHARGE_FACTOR / scale_ratio**2

    def release_level(self) -> None:
        """End the reservations, once no part can overrun any more."""
        for account in self.accounts:
            del account.reservations[self]

    def charge_overrun(self, padded_seconds: float) -> bool:
        """Raise the batch's charge to the evidence of one part, and tell whether it rose."""
        evidence = (self.statistic.patient_seconds * self.run_count / self.noise_scale) ** 2
        evidence *= self._get_noise().compute_charge_factor(padded_seconds)
        added_evidence = max(evidence - self._charged_evidence, 0.0)
        self._charged_evidence += added_evidence
        for account in self.accounts:
            account.reservations[self] -= added_evidence
        self.statistic.dataset.charge_accounts(self.accounts, added_evidence)
        self.statistic.overrun_count += not self.has_overrun
        self.has_overrun = True
        return added_evidence > 0

    def record_part(self, padded_seconds: float, may_be_interrupted: bool) -> None:
        """Adjust the statistic's estimate to the noised time of one part."""
        statistic = self.statistic
        self._finished_part_count += 1
        if self.kind == "calibration":
            if padded_seconds > self.padded_duration:
                statistic.raise_setup_seconds(padded_seconds)
            statistic.calibrated_seconds = statistic.scan_seconds * (not may_be_interrupted)
        elif padded_seconds > self.padded_duration:
            self._raise_estimate(padded_seconds)
        statistic.is_measured = padded_seconds <= self.max_cpu_seconds
        if self._finished_part_count == self.part_count and not may_be_interrupted:
            if self.kind == "measurement":
                expected_seconds = self._get_part_seconds() * self.part_count
                statistic.finish_measurement(self._added_seconds / expected_seconds)
            statistic.punctual_batch_count += 1
            statistic.punctual_batch_count *= not self.has_overrun

    def _get_noise(self) -> TimeNoise:
        return TimeNoise(self.padded_duration, self.noise_scale)

    def _get_part_seconds(self) -> float:
        return self._scan_seconds / self.part_count + self._setup_seconds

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
