"""What noised times have shown about statistics and replicas. Estimates rise and fall alike."""

import math
from dataclasses import dataclass

# The first estimate of a run's CPU time for each segment, and its deviation as a multiple of that.
_PRIOR_SEGMENT_SECONDS, _PRIOR_DEVIATION_FACTOR = 0.003, 2
# That multiple for a plan that states its own first estimate.
_PLAN_DEVIATION_FACTOR = 0.5
# The deviation among a statistic's runs, as a share of their mean.
_RUN_DEVIATION_SHARE = 0.25
# A measurement that is this many deviations from the estimate replaces it. This share of the
# difference may be setup time, until a scan with another part count tells.
_OUTLIER_DEVIATION_COUNT, _SETUP_SHARE = 8, 0.1
# Each run or refusal adds this share of the estimate to its deviation. The share starts at the
# second value after an outlier, and halves with each later run that is measured.
_MIN_AGING_SHARE, _MAX_AGING_SHARE = 0.03, 0.25
# A measurement aims at a deviation of this share of the estimate, plus this time.
_TARGET_SHARE, _TARGET_SECONDS = 0.1, 0.001
# A batch has at most this many rounds, or twice as many as an earlier one.
_FIRST_ROUND_COUNT = 6
# Runs of a batch share reads, so n of them cost n to this power.
_BATCH_EXPONENT = 0.85
# A round moves a replica's slowdown by at most this share of the way to at most this factor.
_SLOWDOWN_GAIN, _MAX_SLOWDOWN_FACTOR = 0.25, 2.5
# A round that does not overrun counts as this much faster than expected.
_PUNCTUAL_FACTOR = 0.95
# A replica's least noise widens by the first factor with each overrun of a padded round, and
# narrows by the second with each other round. So at most 8% of its rounds overrun.
_WIDENING_FACTOR, _NARROWING_FACTOR = 1.25, 0.98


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
    _is_lower_bound: bool = False
    _setup_variance: float = 0.0
    _covariance: float = 0.0
    _aging_share: float = _MIN_AGING_SHARE

    @classmethod
    def create_prior(cls, segment_count: int, segment_seconds: float = 0.0) -> "ScanCost":
        """Return the estimate of a statistic that has never run. It reads only public values."""
        seconds = (segment_seconds or _PRIOR_SEGMENT_SECONDS) * max(segment_count, 1)
        factor = _PLAN_DEVIATION_FACTOR if segment_seconds else _PRIOR_DEVIATION_FACTOR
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

    def get_run_deviation_seconds(self) -> float:
        """Return by how much the next run may differ from the estimate."""
        return math.sqrt(self.variance + (_RUN_DEVIATION_SHARE * self.seconds) ** 2)

    def get_target_seconds(self) -> float:
        """Return the deviation below which a measurement would be a waste of evidence."""
        return _TARGET_SHARE * self.seconds + _TARGET_SECONDS

    def needs_measurement(self) -> bool:
        """Tell whether the estimate is far less certain than its target."""
        return self.variance > (2 * self.get_target_seconds()) ** 2

    def add_measurement(self, seconds: float, deviation_seconds: float, part_count: int) -> None:
        """Take an unbiased, noised CPU time of all part_count parts of one run."""
        count = part_count - 1
        expected_seconds = self.seconds + count * self.setup_seconds
        error = seconds - expected_seconds
        run_seconds = _RUN_DEVIATION_SHARE * min(expected_seconds, max(seconds, 0))
        noise_variance = deviation_seconds**2 + run_seconds**2
        max_error = _OUTLIER_DEVIATION_COUNT * math.sqrt(self._project(count)[2] + noise_variance)
        if abs(error) > max_error or self._is_lower_bound:
            self._is_lower_bound, error_seconds = False, max(abs(error), seconds)
            self._setup_variance = (_SETUP_SHARE * error_seconds / part_count) ** 2
            self._setup_variance += self.setup_seconds**2
            self._covariance = self._setup_variance
            self.variance = error_seconds**2 + self._setup_variance
            self._aging_share = _MAX_AGING_SHARE
        covariance, setup_covariance, variance = self._project(count)
        variance += noise_variance
        self.seconds = max(self.seconds + error * covariance / variance, 0.0)
        self.setup_seconds += error * setup_covariance / variance
        self.setup_seconds = min(max(self.setup_seconds, 0.0), self.seconds)
        self.variance = max(self.variance - covariance**2 / variance, 0.0)
        self._setup_variance = max(self._setup_variance - setup_covariance**2 / variance, 0.0)
        self._covariance -= covariance * setup_covariance / variance
        self.measurement_count += 1

    def add_lower_bound(self, seconds: float, part_count: int) -> None:
        """Take a time that all part_count parts of one run would have exceeded."""
        if (seconds := seconds - (part_count - 1) * self.setup_seconds) > self.seconds:
            self.seconds, self.variance = seconds, max(self.variance, seconds**2)
            self._is_lower_bound = True

    def _project(self, count: int) -> tuple[float, float, float]:
        """Return the covariances of seconds + count * setup_seconds with both, and its variance."""
        covariance = self.variance + count * self._covariance
        setup_covariance = self._covariance + count * self._setup_variance
        return covariance, setup_covariance, max(covariance + count * setup_covariance, 0.0)


def update_scale_factor(factor: float, has_overrun: bool) -> float:
    """Return a replica's scale_factor after a round."""
    return max(factor * (_WIDENING_FACTOR if has_overrun else _NARROWING_FACTOR), 1.0)


def update_slowdown(
    slowdown: float, load_seconds: float, seconds: float | None, noise_deviation_seconds: float
) -> float:
    """Return a replica's elapsed time per estimated second, after a round of load_seconds.

    seconds is the round's unbiased, noised duration, or None if it has not overrun.
    """
    expected_seconds = slowdown * load_seconds
    seconds = _PUNCTUAL_FACTOR * expected_seconds if seconds is None else seconds
    signal_variance = max(expected_seconds, seconds - 4 * noise_deviation_seconds) ** 2
    gain = _SLOWDOWN_GAIN * signal_variance / (signal_variance + 4 * noise_deviation_seconds**2)
    factor = min(max(seconds / expected_seconds, -1), _MAX_SLOWDOWN_FACTOR)
    return max(slowdown * (1 + gain * (factor - 1)), 1.0)
