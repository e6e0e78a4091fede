"""Assigns patients to buckets, each of which DuckDB executes in statements of its own.

One patient can decide whether DuckDB skips work on all other rows of a statement. So she must
change only one small bucket, whose whole time is part of p. See journal/duckdb-buckets.md.
"""

from collections.abc import Iterator

import numpy as np
from numpy.typing import NDArray

from riverbend.engine.reference.aggregation import SEED_BITS
from riverbend.query.analysis.duckdb_time import MAX_SHARED_WEIGHT


def split_by_seed(
    seeds: NDArray[np.integer], weights: NDArray[np.float64]
) -> Iterator[NDArray[np.intp]]:
    """Yield the ascending indexes of each bucket's patients.

    A patient with a weight above MAX_SHARED_WEIGHT has her own bucket. Any other bucket is the
    shortest prefix of seeds whose patients have a total weight of at most 1.
    """
    yield from np.flatnonzero(weights > MAX_SHARED_WEIGHT)[:, None]
    order = np.flatnonzero(weights <= MAX_SHARED_WEIGHT)
    order = order[np.argsort(seeds[order], kind="stable")]
    sorted_seeds = seeds[order].astype(np.int64)
    # Sums of integers are exact, so no patient changes the rounding of another prefix's weight.
    totals = np.concatenate([[0], np.cumsum(np.ceil(weights[order] * 2**32).astype(np.int64))])

    def split_prefix(first_seed: int, seed_count: int) -> Iterator[NDArray[np.intp]]:
        first, end = sorted_seeds.searchsorted([first_seed, first_seed + seed_count])
        if totals[end] - totals[first] <= 2**32:
            if first < end:
                yield np.sort(order[first:end])
        elif half := seed_count // 2:
            yield from split_prefix(first_seed, half)
            yield from split_prefix(first_seed + half, half)
        else:
            yield from (order[first + x] for x in split_by_index(weights[order[first:end]]))

    yield from split_prefix(0, 2**SEED_BITS)


def split_by_index(weights: NDArray[np.float64]) -> Iterator[NDArray[np.intp]]:
    """Yield consecutive indexes with a total weight of at most 1, or else a single index."""
    totals, first = np.concatenate([[0], np.cumsum(weights)]), 0
    while first < len(weights):
        end = max(int(np.searchsorted(totals, totals[first] + 1, "right")) - 1, first + 1)
        yield np.arange(first, end)
        first = end
