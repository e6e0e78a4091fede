"""Pads the loading or mapping of arrays, whose real duration shows their private size."""

import contextlib
import math
import os
import random
import time
from pathlib import Path

from riverbend.storage.huge_pages import probe_huge_pages
from riverbend.system.configuration import NodeConfig

# Mapping a full segment takes about half of its padded duration.
_MAPPING_SECONDS, _MAPPING_SECONDS_PER_BYTE = 0.004, 0.15e-9
# With huge pages, only the small chunks take time.
_HUGE_PAGE_SHARE = 1 / 3
# A load is late after a secret share of its padded duration, which is at least this.
_MIN_THRESHOLD_SHARE = 0.6
_GROWTH_FACTOR = 1.5
# Late loads at this many of the lowest levels lengthen later ones until the year ends.
_PERMANENT_LEVEL_COUNT = 3
# One at a higher level does so for this long, times the factor for each earlier one at that level.
_MIN_LIFETIME_SECONDS, _LIFETIME_FACTOR = 60.0, 4


def _get_expiry_time(level: int, earlier_count: int, late_time: float) -> float:
    if level < _PERMANENT_LEVEL_COUNT:
        return math.inf
    return float(late_time + _MIN_LIFETIME_SECONDS * _LIFETIME_FACTOR**earlier_count)


class LoadPadding:
    """Only a late load reveals anything, and it lengthens later ones of about its size.

    So few loads are ever late. The threshold is drawn again after each, so that an observer who can
    slow the machine cannot bring a load within one patient of it. A high level expires, so that a
    disk's slow period does not delay the year's runs. Its lifetime grows with each repetition,
    which bounds the late loads of a year. Each late load leaves an empty file in directory, from
    which later processes continue.
    """

    def __init__(self, fixed_seconds: float, seconds_per_byte: float, directory: Path) -> None:
        self._fixed_seconds, self._seconds_per_byte = fixed_seconds, seconds_per_byte
        self._directory = directory
        self._generator = random.SystemRandom()
        # By year and size class, then by level: the count of late loads, and the Unix expiry time.
        self._levels: dict[str, dict[int, tuple[int, float]]] = {}
        # By year and size class: the threshold's share.
        self._shares: dict[str, float] = {}

    def pad_duration(self, nominal_bytes: int, measured_seconds: float) -> float:
        """Return how long a load has to appear to take, which is at least measured_seconds."""
        now = time.time()
        key = f"{time.gmtime(now).tm_year}-{nominal_bytes.bit_length() // 3}"
        if key not in self._levels:
            self._levels[key], self._shares[key] = self._read_levels(key), self._draw_share()
        levels, share = self._levels[key], self._shares[key]
        level = max((item + 1 for item in levels if now < levels[item][1]), default=0)
        seconds = self._fixed_seconds + self._seconds_per_byte * nominal_bytes
        seconds *= _GROWTH_FACTOR**level
        if measured_seconds <= share * seconds:
            return seconds
        late_count, _ = levels.get(level, (0, 0.0))
        levels[level] = late_count + 1, _get_expiry_time(level, late_count, now)
        self._shares[key] = self._draw_share()
        # A full disk must not fail the load. Workers that are late at one level share its file.
        with contextlib.suppress(OSError):
            self._directory.mkdir(parents=True, exist_ok=True)
            (path := self._directory / f"{key}-{level}-{late_count}").touch()
            os.utime(path, (now, now))
        return seconds * math.ceil(measured_seconds / (share * seconds))

    def _read_levels(self, key: str) -> dict[int, tuple[int, float]]:
        levels: dict[int, tuple[int, float]] = {}
        for path in self._directory.glob(f"{key}-*-*"):
            with contextlib.suppress(OSError, ValueError):
                level, earlier_count = map(int, path.name.split("-")[2:])
                expiry_time = _get_expiry_time(level, earlier_count, path.stat().st_mtime)
                levels[level] = max(levels.get(level, (0, 0.0)), (earlier_count + 1, expiry_time))
        return levels

    def _draw_share(self) -> float:
        return self._generator.uniform(_MIN_THRESHOLD_SHARE, 1)


def create_mapping_padding(config: NodeConfig) -> LoadPadding:
    """Return the padding for mapping, unmapping and freeing chunks."""
    directory = config.padding_directory / "mappings"
    seconds_per_byte = _MAPPING_SECONDS_PER_BYTE * (_HUGE_PAGE_SHARE if probe_huge_pages() else 1)
    return LoadPadding(_MAPPING_SECONDS, seconds_per_byte, directory)
