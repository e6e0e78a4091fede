"""Pads the loading or mapping of arrays, whose real duration shows their private size."""

import contextlib
import math
import random
import time
from pathlib import Path

# A load is late after a secret share of its padded duration, which is at least this.
_MIN_THRESHOLD_SHARE = 0.6
_GROWTH_FACTOR = 1.5


class LoadPadding:
    """Only a late load reveals anything, and it lengthens the year's later ones of about its size.

    So few loads are ever late. The threshold is drawn again after each, so that an observer who can
    slow the machine cannot bring a load within one patient of it. Each late load leaves an empty
    file in directory, from which later processes continue.
    """

    def __init__(self, fixed_seconds: float, seconds_per_byte: float, directory: Path) -> None:
        self._fixed_seconds, self._seconds_per_byte = fixed_seconds, seconds_per_byte
        self._directory = directory
        self._generator = random.SystemRandom()
        # By year and size class: the count of late loads, and the threshold's share.
        self._levels: dict[str, tuple[int, float]] = {}

    def pad_duration(self, nominal_bytes: int, measured_seconds: float) -> float:
        """Return how long a load has to appear to take, which is at least measured_seconds."""
        key = f"{time.gmtime(time.time()).tm_year}-{nominal_bytes.bit_length() // 3}"
        if key not in self._levels:
            self._levels[key] = len(list(self._directory.glob(f"{key}-*"))), self._draw_share()
        late_count, share = self._levels[key]
        seconds = self._fixed_seconds + self._seconds_per_byte * nominal_bytes
        seconds *= _GROWTH_FACTOR**late_count
        if measured_seconds <= share * seconds:
            return seconds
        self._levels[key] = late_count + 1, self._draw_share()
        # A full disk must not fail the load. Workers that are late at one level share its file.
        with contextlib.suppress(OSError):
            self._directory.mkdir(parents=True, exist_ok=True)
            (self._directory / f"{key}-{late_count}").touch()
        return seconds * math.ceil(measured_seconds / (share * seconds))

    def _draw_share(self) -> float:
        return self._generator.uniform(_MIN_THRESHOLD_SHARE, 1)
