"""What noised times have shown about statistics and replicas. Estimates rise and fall alike."""

import math
from dataclasses import dataclass

# The first estimate of a run's CPU time, for each segment, and its deviation as a multiple of that.
_PRIOR_SEGMENT_SECONDS, _PRIOR_DEVIATION_FACTOR = 0.002, 3
# As shares of a statistic's mean: the deviation among its runs, and its drift per measurement.
_RUN_DEVIATION_SHARE, _DRIFT_SHARE = 0.25, 0.05
# A measurement that is this many deviations from the estimate replaces it.
_OUTLIER_DEVIATION_COUNT = 5
# A statistic is measured after this many scans without an overrun. The count grows by this factor
# with each measurement, up to the last value.
_FIRST_INTERVAL_COUNT, _INTERVAL_FACTOR, _MAX_INTERVAL_COUNT = 1, 4, 128
# Runs of a batch share reads, so n of them cost n to this power.
_BATCH_EXPONENT = 0.85
# A round moves a replica's slowdown by at most this share of the way to at most this factor.
_SLOWDOWN_GAIN, _MAX_SLOWDOWN_FACTOR = 0.25, 2.5
# A round that does not overrun counts as this much faster than expected.
_PUNCTUAL_FACTOR = 0.95


def weigh_runs(run_count: int) -> float:
    """Return how many times longer a scan for run_count distinct runs takes than for one."""
    return math.pow(run_count, _BATCH_EXPONENT)


@dataclass(slots=True)
class ScanCost:
    """A Kalman filter of the CPU time of one run over all patients."""

    seconds: float
    variance: float
    scan_count: int = 0
    measurement_count: int = 0
    # The scans and refusals since the last measurement.
    unmeasured_count: int = 0

    @classmethod
    def create_prior(cls, segment_count: int) -> "ScanCost":
        """Return the estimate of a statistic that has never run. It reads only public values."""
        seconds = _PRIOR_SEGMENT_SECONDS * max(segment_count, 1)
        return cls(seconds, (_PRIOR_DEVIATION_FACTOR * seconds) ** 2)

    def needs_measurement(self) -> bool:
        """Tell whether the estimate may be too high, which no padded round would show."""
        count: int = _FIRST_INTERVAL_COUNT * _INTERVAL_FACTOR ** min(self.measurement_count, 8)
        return self.unmeasured_count >= min(count, _MAX_INTERVAL_COUNT)

    def add_measurement(self, seconds: float, noise_deviation_seconds: float) -> None:
        """Take an unbiased, noised CPU time of one run."""
        error = seconds - self.seconds
        run_seconds = _RUN_DEVIATION_SHARE * min(self.seconds, max(seconds, 0))
        noise_variance = noise_deviation_seconds**2 + run_seconds**2
        self.variance += (_DRIFT_SHARE * self.seconds) ** 2
        if error**2 > _OUTLIER_DEVIATION_COUNT**2 * (self.variance + noise_variance):
            self.variance = error**2
        gain = self.variance / (self.variance + noise_variance)
        self.seconds = max(self.seconds + gain * error, 0.0)
        self.variance *= 1 - gain
        self.measurement_count, self.unmeasured_count = self.measurement_count + 1, 0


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
