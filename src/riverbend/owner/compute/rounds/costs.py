"""What noised times have shown about statistics and replicas. Estimates rise and fall alike."""

import math
from dataclasses import dataclass

from riverbend.owner.compute.tasks import PlanLimits

# The first estimate of a run's CPU time for each segment, and its deviation as a multiple of that.
_PRIOR_SEGMENT_SECONDS, _PRIOR_DEVIATION_FACTOR = 0.003, 2
# That multiple for a plan that states its own first estimate.
_PLAN_DEVIATION_FACTOR = 0.8
# In full-size bursts, a scan's median CPU time was this multiple of that estimate.
_PLAN_LOAD_FACTOR = 1.5
# The deviation among a statistic's runs, as a share of their mean.
_RUN_DEVIATION_SHARE = 0.18
# A measurement replaces the estimate if it differs by this many deviations of its noise, plus this
# many of the estimate's.
_OUTLIER_NOISE_COUNT, _OUTLIER_ERROR_COUNT = 8, 3
# This share of that difference may be setup time, until a scan with another part count tells.
_SETUP_SHARE = 0.4
# Each run or refusal adds this share of the estimate to its deviation. The share starts at the
# second value after an outlier, and halves with each later run that is measured.
_MIN_AGING_SHARE, _MAX_AGING_SHARE = 0.03, 0.25
# A measurement aims at a deviation of this share of the estimate, plus this time.
_TARGET_SHARE, _TARGET_SECONDS = 0.1, 0.001
# A batch has at most this many rounds, or twice as many as an earlier one.
_FIRST_ROUND_COUNT = 4
# Runs of a batch share reads, so n of them cost n to this power.
_BATCH_EXPONENT = 0.85
# A round moves a replica's slowdown by at most this share of the way to at most this factor.
_SLOWDOWN_GAIN, _MAX_SLOWDOWN_FACTOR = 0.25, 2.5
# A round that does not overrun multiplies it by this, however wide its noise was.
_PUNCTUAL_FACTOR = 0.97
# A replica's least noise widens by the first factor with each overrun of a padded round, and
# narrows by the second with each other round. So at most 8% of its rounds overrun.
_WIDENING_FACTOR, _NARROWING_FACTOR, _MAX_SCALE_FACTOR = 1.25, 0.98, 16


def weigh_runs(run_count: int) -> float:
    """Return how many times longer a scan for run_count distinct runs takes than for one."""
    return math.pow(run_count, _BATCH_EXPONENT)


@dataclass(slots=True)
class ScanCost:
    """A Kalman filter of the CPU time of one run over all patients, in one part."""

    seconds: float
    variance: float
    # The share of seconds that every further part repeats, such as that of lookup tables.
    setup_seconds: float = 0.0
    scan_count: int = 0
    measurement_count: int = 0
    # The runs and refusals since the last measurement that was paid for.
    unmeasured_count: int = 0
    # Limits the next batch, since more parts would multiply a setup time that is not yet known.
    max_round_count: int = _FIRST_ROUND_COUNT
    _part_count: int = 1
    _is_lower_bound: bool = False
    _setup_variance: float = 0.0
    _covariance: float = 0.0
    _aging_share: float = _MIN_AGING_SHARE

    @classmethod
    def create_prior(cls, limits: PlanLimits) -> "ScanCost":
        """Return the estimate of a statistic that has never run. It reads only public values."""
        seconds = _PLAN_LOAD_FACTOR * limits.segment_seconds
        seconds = seconds or max(_PRIOR_SEGMENT_SECONDS, limits.patient_seconds)
        seconds *= max(limits.segment_count, 1)
        factor = _PLAN_DEVIATION_FACTOR if limits.segment_seconds else _PRIOR_DEVIATION_FACTOR
        return cls(seconds, (factor * seconds) ** 2)

    def count_runs(self, run_count: int) -> None:
        """Note runs or refusals. No padded round would show that the estimate is too high."""
        self.unmeasured_count += run_count
        setup_variance = run_count * (self._aging_share * self.setup_seconds) ** 2
        self.variance += run_count * (self._aging_share * self.seconds) ** 2
        self._setup_variance += setup_variance
        self._covariance += setup_variance

    def count_measured_run(self) -> None:
        """Note that a run's measurement has been paid for. Call this before add_measurement."""
        self.unmeasured_count = 0
        self._aging_share = max(self._aging_share / 2, _MIN_AGING_SHARE)

    def get_scan_seconds(self) -> float:
        """Return the time that parts divide."""
        return self.seconds - self.setup_seconds

    def estimate_seconds(self, part_count: int) -> float:
        """Return the CPU time of all part_count parts of one run."""
        return self.seconds + (part_count - 1) * self.setup_seconds

    def get_deviation_seconds(self) -> float:
        """Return the uncertainty of the estimate, for as many parts as were measured last."""
        return math.sqrt(self._project(self._part_count)[2])

    def get_run_deviation_seconds(self) -> float:
        """Return by how much the next run may differ from the estimate."""
        return math.hypot(self.get_deviation_seconds(), _RUN_DEVIATION_SHARE * self.seconds)

    def get_target_seconds(self) -> float:
        """Return the deviation below which a measurement would be a waste of evidence."""
        return _TARGET_SHARE * self.estimate_seconds(self._part_count) + _TARGET_SECONDS

    def needs_measurement(self) -> bool:
        """Tell whether the estimate is far less certain than its target, or rests on one run."""
        is_uncertain = self.get_deviation_seconds() > 2 * self.get_target_seconds()
        return is_uncertain or self._aging_share == _MAX_AGING_SHARE

    def reset_variances(self, seconds: float, part_count: int) -> None:
        """Allow for an error of seconds in the time of all part_count parts."""
        self._setup_variance = (_SETUP_SHARE * seconds / part_count) ** 2 + self.setup_seconds**2
        self._covariance = self._setup_variance
        self.variance = seconds**2 + self._setup_variance
        self._aging_share, self._part_count = _MAX_AGING_SHARE, part_count

    def add_measurement(self, seconds: float, deviation_seconds: float, part_count: int) -> None:
        """Take an unbiased, noised CPU time of all part_count parts of one run."""
        error = seconds - (expected_seconds := self.estimate_seconds(part_count))
        run_variance = (_RUN_DEVIATION_SHARE * min(expected_seconds, max(seconds, 0))) ** 2
        max_error = _OUTLIER_NOISE_COUNT * deviation_seconds
        max_error += _OUTLIER_ERROR_COUNT * math.sqrt(self._project(part_count)[2] + run_variance)
        if abs(error) > max_error or self._is_lower_bound:
            self.reset_variances(max(abs(error), seconds), part_count)
        covariance, setup_covariance, own_variance = self._project(part_count)
        variance = own_variance + deviation_seconds**2 + run_variance
        seconds = max(expected_seconds + error * own_variance / variance, 0.0)
        self.setup_seconds += error * setup_covariance / variance
        self.setup_seconds = min(max(self.setup_seconds, 0.0), seconds / part_count)
        self.seconds = seconds - (part_count - 1) * self.setup_seconds
        self.variance = max(self.variance - covariance**2 / variance, 0.0)
        self._setup_variance = max(self._setup_variance - setup_covariance**2 / variance, 0.0)
        self._covariance -= covariance * setup_covariance / variance
        self._is_lower_bound, self._part_count = False, part_count
        self.measurement_count += 1

    def add_lower_bound(self, seconds: float, part_count: int) -> None:
        """Take a time that all part_count parts of one run would have exceeded."""
        if (excess_seconds := seconds - self.estimate_seconds(part_count)) > 0:
            self.seconds += excess_seconds
            self._is_lower_bound, self._aging_share = True, _MAX_AGING_SHARE
            self.measurement_count += 1

    def limit_estimate(self, max_share: float) -> None:
        """Take a scan that has needed at most max_share of its estimate."""
        if max_share < 1:
            self.seconds, self.setup_seconds = (
                max_share * self.seconds,
                max_share * self.setup_seconds,
            )
            self.variance, self._setup_variance, self._covariance = (
                (self.seconds / 8) ** 2,
                0.0,
                0.0,
            )

    def _project(self, part_count: int) -> tuple[float, float, float]:
        """Return the covariances of estimate_seconds with both unknowns, and its variance."""
        count = part_count - 1
        covariance = self.variance + count * self._covariance
        setup_covariance = self._covariance + count * self._setup_variance
        return covariance, setup_covariance, max(covariance + count * setup_covariance, 0.0)


def update_scale_factor(factor: float, has_overrun: bool) -> float:
    """Return a replica's scale_factor after a round."""
    factor *= _WIDENING_FACTOR if has_overrun else _NARROWING_FACTOR
    return min(max(factor, 1.0), _MAX_SCALE_FACTOR)


def update_slowdown(
    slowdown: float, load_seconds: float, seconds: float | None, noise_deviation_seconds: float
) -> float:
    """Return a replica's elapsed time per estimated second, after a round of load_seconds.

    seconds is the round's unbiased, noised duration, or None if it has not overrun.
    """
    if seconds is None:
        return max(slowdown * _PUNCTUAL_FACTOR, 1.0)
    expected_seconds = slowdown * load_seconds
    signal_variance = max(expected_seconds, seconds - 4 * noise_deviation_seconds) ** 2
    gain = _SLOWDOWN_GAIN * signal_variance / (signal_variance + 4 * noise_deviation_seconds**2)
    factor = min(max(seconds / expected_seconds, -1), _MAX_SLOWDOWN_FACTOR)
    return max(slowdown * (1 + gain * (factor - 1)), 1.0)
