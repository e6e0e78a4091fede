"""The noise of a scan's time, and the evidence about a patient that a draw gives.

A scan takes its padded duration, or its elapsed time plus Gumbel noise if that is longer: an
overrun. This is the sparse vector technique, so only overruns give evidence. The noise widens past
the padded duration, so a long overrun gives far less than a short one. journal/timing-evidence.md
has the derivation, and the measurements behind the constants.
"""

import math
import random
from typing import NamedTuple

# The noise is negative with probability exp(-NOISE_SHIFT), and is then replaced with 0.
NOISE_SHIFT = 16
_MEAN_NOISE_SCALES = math.log(NOISE_SHIFT) + 0.5772
# Past the padded duration, the scale grows by this share of the excess, up to this many seconds.
_SCALE_SLOPE, _MAX_WIDENED_SECONDS = 0.125, 0.1
# An overrun is charged for the scale at this many scales before its noised time, times this factor.
# Its expected charge is then at least its Fisher information, whatever the elapsed time.
_CHARGED_NOISE_SCALES, MAX_CHARGE_FACTOR = 5, 1.03


def draw_scale_count(generator: random.Random) -> float:
    """Return a draw of the noise, in units of its scale."""
    return math.log(NOISE_SHIFT / generator.expovariate(1))


class TimeNoise(NamedTuple):
    """Standard Gumbel noise on an axis whose unit is the local scale. All times are in seconds."""

    padded_duration: float
    # The scale up to padded_duration.
    min_scale: float

    def get_scale(self, seconds: float) -> float:
        """Return the scale for an elapsed time of seconds."""
        scale = self.min_scale + _SCALE_SLOPE * (seconds - self.padded_duration)
        return max(min(scale, _MAX_WIDENED_SECONDS), self.min_scale)

    def convert_to_scales(self, seconds: float) -> float:
        """Return the integral of 1 / get_scale from padded_duration to seconds."""
        scale = self.get_scale(seconds)
        linear_seconds = seconds - self.padded_duration - (scale - self.min_scale) / _SCALE_SLOPE
        return math.log(scale / self.min_scale) / _SCALE_SLOPE + linear_seconds / scale

    def convert_to_seconds(self, scale_count: float) -> float:
        """Invert convert_to_scales."""
        max_exponent = math.log(self.get_scale(math.inf) / self.min_scale)
        exponent = min(max(_SCALE_SLOPE * scale_count, 0), max_exponent)
        scale = self.min_scale * math.exp(exponent)
        linear_seconds = (scale_count - exponent / _SCALE_SLOPE) * scale
        return self.padded_duration + (scale - self.min_scale) / _SCALE_SLOPE + linear_seconds

    def add_noise(self, seconds: float, generator: random.Random) -> float:
        """Return the noised form of an elapsed time. It is never shorter."""
        return max(self.shift_seconds(seconds, draw_scale_count(generator)), seconds)

    def compute_charge_factor(self, padded_seconds: float) -> float:
        """Return an overrun's evidence, in units of (the patient's time / min_scale)**2."""
        if self.min_scale >= _MAX_WIDENED_SECONDS:
            return 1
        scale = self.get_scale(self.shift_seconds(padded_seconds, -_CHARGED_NOISE_SCALES))
        return MAX_CHARGE_FACTOR * (self.min_scale / scale) ** 2

    def estimate_excess_seconds(self, padded_seconds: float) -> float:
        """Return by about how much a scan would have overrun if the noise did not widen."""
        seconds = self.shift_seconds(padded_seconds, -_MEAN_NOISE_SCALES)
        return seconds + _MEAN_NOISE_SCALES * self.min_scale - self.padded_duration

    def shift_seconds(self, seconds: float, scale_count: float) -> float:
        """Return the time that lies scale_count local scales after seconds."""
        return self.convert_to_seconds(self.convert_to_scales(seconds) + scale_count)
