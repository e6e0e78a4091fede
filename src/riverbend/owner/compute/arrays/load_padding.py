"""Pads the loading or mapping of arrays, whose real duration shows their private size."""

import math
import random

# A load is late after a secret share of its padded duration, which is at least this.
_MIN_THRESHOLD_SHARE = 0.6
_GROWTH_FACTOR = 1.5


class LoadPadding:
    """Only a late load reveals anything, and it lengthens all later ones of about its size.

    So few loads are ever late. The threshold is drawn again after each, so that an observer who can
    slow the machine cannot bring a load within one patient of it.
    """

    def __init__(self, fixed_seconds: float, seconds_per_byte: float) -> None:
        self._fixed_seconds, self._seconds_per_byte = fixed_seconds, seconds_per_byte
        self._generator = random.SystemRandom()
        # By size class: the factor of the padded duration, and the threshold's share of it.
        self._levels: dict[int, tuple[float, float]] = {}

    def pad_duration(self, nominal_bytes: int, measured_seconds: float) -> float:
        """Return how long a load has to appear to take, which is at least measured_seconds."""
        size_class = nominal_bytes.bit_length() // 3
        if size_class not in self._levels:
            self._levels[size_class] = 1.0, self._generator.uniform(_MIN_THRESHOLD_SHARE, 1)
        factor, share = self._levels[size_class]
        seconds = factor * (self._fixed_seconds + self._seconds_per_byte * nominal_bytes)
        if measured_seconds <= share * seconds:
            return seconds
        next_share = self._generator.uniform(_MIN_THRESHOLD_SHARE, 1)
        self._levels[size_class] = factor * _GROWTH_FACTOR, next_share
        return seconds * math.ceil(measured_seconds / (share * seconds))
