"""What noised totals imply about the noise-free values of a column.

Each row has several ranges, whose ends are the columns of `lows` and `highs`:

    0       the enclosure. With probability 99.5%, all enclosures of a result hold their values
    1       the center: the range that would hold the value if the totals had no noise
    others  replicates: the center under simulated noise. The second half negates the first's noise

A replicate is a single number unless something other than symmetric noise is unknown, such as a
position in a bin, the outcome of a comparison or a bias. An array of width 1 stands for equal
columns. Ends may be infinite, and are NaN for a value that is certainly NULL.
"""

import functools
import math
from collections.abc import Sequence
from dataclasses import dataclass, replace

import numpy as np

from riverbend.aggregator.margins import TAIL_PROBABILITY
from riverbend.aggregator.ranges import Flags, Floats, Indexes, take_or_null

FIRST_REPLICATE = 2
# A parabola whose vertex is within the 95% margin has one side at least 3 times the other.
_MAX_ASYMMETRY = 2.5


@dataclass(frozen=True)
class Bounds:
    """The ranges of each row, and two flags of width 1.

    A row is irregular if it is so far from linear in the noise that its replicates do not show its
    bias. Its own interval is valid, but an aggregate must read its enclosure.
    """

    lows: Floats
    highs: Floats
    may_be_null: Flags
    is_irregular: Flags

    @property
    def is_null(self) -> Flags:
        """Whether each value is certainly NULL."""
        return np.isnan(self.lows[:, :1])

    @property
    def is_certain(self) -> Flags:
        """Whether each row has only one possible value, which may be NULL."""
        return self.is_null | ((self.lows[:, :1] >= self.highs[:, :1]) & ~self.may_be_null)

    @property
    def may_be_true(self) -> Flags:
        """Whether each Boolean can be TRUE."""
        return self.highs[:, :1] > 0

    @property
    def may_be_false(self) -> Flags:
        """Whether each Boolean can be FALSE."""
        return self.lows[:, :1] < 1

    @property
    def is_true(self) -> Flags:
        """Whether each Boolean is certainly TRUE."""
        return ~(self.may_be_false | self.may_be_null)

    def equals_values(self, values: Floats) -> Flags:
        """Return whether each noise-free value is certainly that of values."""
        return self.is_certain & np.where(
            self.is_null, np.isnan(values), self.lows[:, :1] == values
        )

    def take_rows(self, indexes: Indexes) -> "Bounds":
        """Return the rows at indexes, where index -1 gives NULL."""
        return Bounds(
            take_or_null(self.lows, indexes),
            take_or_null(self.highs, indexes),
            np.append(self.may_be_null, True)[indexes, None],
            np.append(self.is_irregular, False)[indexes, None],
        )

    def slice_rows(self, rows: slice) -> "Bounds":
        """Return consecutive rows, without copying them."""
        return Bounds(*(array[rows] for array in vars(self).values()))

    def negate_values(self) -> "Bounds":
        """Return the bounds of the negated values."""
        return replace(self, lows=-self.highs, highs=-self.lows)

    def replace_ranges(self, rows: Flags, lows: Floats | float, highs: Floats | float) -> "Bounds":
        """Return a copy in which the flagged rows have the given ends."""
        if not rows.any():
            return self
        return replace(
            self, lows=np.where(rows, lows, self.lows), highs=np.where(rows, highs, self.highs)
        )

    def widen_to_enclosure(self, rows: Flags) -> "Bounds":
        """Return a copy in which every range of the flagged rows is their enclosure."""
        return self.replace_ranges(rows, self.lows[:, :1], self.highs[:, :1])


def create_bounds(lows: Floats, highs: Floats, may_be_null: Flags | bool = False) -> Bounds:
    """Return bounds without an irregular row."""
    lows, highs = np.broadcast_arrays(
        _round_toward(lows, -math.inf), _round_toward(highs, math.inf)
    )
    is_null = np.isnan(lows[:, :1])
    return Bounds(lows, highs, is_null | may_be_null, np.zeros_like(is_null))


def _round_toward(ends: Floats, limit: float) -> Floats:
    """Convert to doubles, in the direction of limit for an integer that no double equals."""
    if ends.dtype == np.float64:
        return ends
    doubles = ends.astype(np.float64)
    return np.where(doubles == ends, doubles, np.nextafter(doubles, limit))


def create_unbounded(row_count: int) -> Bounds:
    """Return the bounds of values about which nothing is known."""
    highs = np.full((row_count, 1), math.inf)
    return create_bounds(-highs, highs, may_be_null=True)


def select_bounds(condition: Flags, if_true: Bounds, if_false: Bounds) -> Bounds:
    """Return each row from if_true or if_false."""
    pairs = zip(vars(if_true).values(), vars(if_false).values(), strict=True)
    return Bounds(*(np.where(condition, *pair) for pair in pairs))


def concatenate_bounds(parts: Sequence[Bounds]) -> Bounds:
    """Return the rows of all parts."""
    fields = []
    for arrays in zip(*(vars(part).values() for part in parts), strict=True):
        width = max(array.shape[1] for array in arrays)
        fields.append(
            np.concatenate([np.broadcast_to(item, (len(item), width)) for item in arrays])
        )
    return Bounds(*fields)


def merge_alternatives(alternatives: Sequence[tuple[Flags, Bounds]]) -> Bounds:
    """Return bounds that hold each alternative in the rows where it is flagged as possible."""
    parts = [item.replace_ranges(~rows, math.nan, math.nan) for rows, item in alternatives]
    is_contested = functools.reduce(np.add, (~part.is_null + 0 for part in parts)) > 1
    if is_contested.any():
        # Another alternative can hide the curvature from which an interval finds an extremum.
        parts = [
            part.replace_ranges(
                is_contested, extend_to_tangent(part.lows), -extend_to_tangent(-part.highs)
            )
            for part in parts
        ]
    return Bounds(
        functools.reduce(np.fmin, (part.lows for part in parts)),
        functools.reduce(np.fmax, (part.highs for part in parts)),
        np.logical_or.reduce([rows & item.may_be_null for rows, item in alternatives]),
        np.logical_or.reduce([rows & item.is_irregular for rows, item in alternatives]),
    )


def get_centers(ends: Floats) -> Floats:
    """Return the center's column of lows or highs."""
    return ends[:, :FIRST_REPLICATE][:, -1:]


def compute_deviations(ends: Floats) -> Floats:
    """Return each replicate minus the center. It is 0 for the enclosure and for infinite ends."""
    deviations = np.nan_to_num(ends - get_centers(ends), copy=False, posinf=0, neginf=0)
    deviations[:, 0] = 0
    return deviations


def compute_curvatures(ends: Floats) -> Floats:
    """Return the part of each deviation that the opposite noise shares: 0 for a linear function."""
    deviations = compute_deviations(ends)
    first, second = np.hsplit(deviations[:, FIRST_REPLICATE:], 2)
    first[:] = second[:] = (first + second) / 2
    return deviations


def extend_to_tangent(lows: Floats) -> Floats:
    """Lower each replicate to its linear part, which passes a minimum that no replicate attains."""
    return np.asarray(lows - np.maximum(compute_curvatures(lows), 0))


def compute_intervals(bounds: Bounds, is_monotonic: bool = False) -> tuple[Floats, Floats]:
    """Return the ends of each row's 95% interval, with width 1.

    is_monotonic says that the values have no minimum or maximum as functions of the noise.
    """
    lows = _compute_lower_ends(bounds.lows, is_monotonic)
    highs = -_compute_lower_ends(-bounds.highs, is_monotonic)
    enclosure = bounds.lows[:, :1], bounds.highs[:, :1]
    return np.clip(lows, *enclosure), np.clip(highs, *enclosure)


def _compute_lower_ends(lows: Floats, is_monotonic: bool) -> Floats:
    if lows.shape[1] == 1:
        return lows
    ends, opposite_ends = _compute_percentiles(lows)
    if not is_monotonic:
        centers = get_centers(lows)
        rows = np.flatnonzero(opposite_ends - centers > _MAX_ASYMMETRY * (centers - ends))
        ends[rows] = _compute_percentiles(extend_to_tangent(lows[rows]))[0]
    return ends


def _compute_percentiles(ends: Floats) -> tuple[Floats, Floats]:
    replicates = np.sort(ends[:, FIRST_REPLICATE:], axis=1)
    rank = round(ends.shape[1] * TAIL_PROBABILITY)
    return replicates[:, [rank - 1]], replicates[:, [-rank]]
