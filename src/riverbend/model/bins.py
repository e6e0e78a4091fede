"""Histogram bins whose width grows with the magnitude of their values.

Costs, stays and laboratory results are skewed, and their public ranges are far wider than their
usual values, so equal bins would put nearly every row in the first one.
"""

import bisect
import functools
import itertools
from collections.abc import Iterator

MAX_BIN_COUNT = 512


def _generate_bin_starts(lower: int, upper: int, min_width: int, octave_bins: int) -> Iterator[int]:
    start = lower
    while start <= upper:
        yield start
        magnitude = start if start >= 0 else -start - 1
        width = 1 << max(magnitude // octave_bins, min_width).bit_length() - 1
        start += width - start % width


@functools.lru_cache(maxsize=256)
def list_bin_starts(lower: int, upper: int, min_width: int, octave_bins: int) -> tuple[int, ...]:
    """Return the least value of each bin, or of the first MAX_BIN_COUNT + 1 if there are more.

    The width at x is max(|x| // octave_bins, min_width), rounded down to a power of two. A bin
    other than the first starts at a multiple of its width.
    """
    starts = _generate_bin_starts(lower, upper, min_width, octave_bins)
    return tuple(itertools.islice(starts, MAX_BIN_COUNT + 1))


@functools.lru_cache(maxsize=256)
def choose_octave_bins(lower: int, upper: int, min_width: int, max_bin_count: int) -> int:
    """Return the largest octave_bins that gives at most max_bin_count bins, which is over 64."""

    def has_excess_bins(octave_bins: int) -> bool:
        starts = _generate_bin_starts(lower, upper, min_width, octave_bins)
        return next(itertools.islice(starts, max_bin_count, None), None) is not None

    return bisect.bisect_left(range(1, max(-lower, upper) + 1), True, key=has_excess_bins)
