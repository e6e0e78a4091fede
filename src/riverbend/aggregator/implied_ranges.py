"""Restricts sums and products to what ReleaseSpec.term_ranges implies for them."""

import math
from dataclasses import replace

import numpy as np

from riverbend.aggregator.bounds import Bounds
from riverbend.aggregator.ranges import REDUCTIONS, Floats, Indexes
from riverbend.model.relations import WindowFunction


def clip_enclosures(terms: Bounds, limits: tuple[float, float]) -> Bounds:
    """Return terms with enclosures within limits. Clipped replicates would bias their total."""
    lows, highs = (
        np.hstack([ends[:, :1].clip(*limits), ends[:, 1:]]) for ends in (terms.lows, terms.highs)
    )
    return replace(terms, lows=lows, highs=highs)


def restrict_running_values(
    item: WindowFunction, values: Floats, limits: tuple[float, float], partition_starts: Indexes
) -> Floats:
    """Make the sorted values of item monotonic, if its frame grows by terms within limits.

    Each value is the extreme of those so far, so the noisy end of a curve cannot move its start.
    """
    identity, frame = REDUCTIONS[item.function][1], item.frame
    if limits[0] < identity < limits[1] or None not in (frame.start, frame.end):
        return values
    find_extreme = np.fmin if limits[1] <= identity else np.fmax
    step = 1 if frame.start is None else -1
    partitions = np.split(find_extreme(values, identity), np.unique(partition_starts)[1:])
    results = [find_extreme.accumulate(part[::step])[::step] for part in partitions]
    return np.where(np.isnan(values), math.nan, np.concatenate(results))
