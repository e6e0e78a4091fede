"""Maps a value to its bin of a histogram, by table lookups."""

import bisect
import functools
import math
from collections.abc import Sequence

import numpy as np

from riverbend.engine import _kernels as kernels
from riverbend.engine._kernels import Vector
from riverbend.engine.scalars.encodings import get_integer_encoding
from riverbend.engine.scalars.operands import Operand, RowSource, compose_lookup
from riverbend.engine.vectors import UNSIGNED_TYPES, from_numpy, widen_vector

# Values of smaller magnitude index one table. The wide bins of the others are found in a second
# table, by the quotient of the value and the greatest common divisor of those bins' widths.
_MAX_NEAR_MAGNITUDE = 2**17


def bind_bins(value: Operand, bin_starts: Sequence[int]) -> Operand:
    """Return the index of the last of bin_starts that is at most `value`, which is never NULL."""
    base, maximum = value.encoding.base, value.encoding.maximum
    first, last = (bisect.bisect_right(bin_starts, end) - 1 for end in (base, maximum))
    encoding = get_integer_encoding(first, last, False)
    width = encoding.bit_width
    edges = [start - base for start in bin_starts[first + 1 : last + 1]]
    is_narrow = maximum - base < _MAX_NEAR_MAGNITUDE
    near = [edge for edge in edges if is_narrow or abs(base + edge) < _MAX_NEAR_MAGNITUDE]
    far = sorted(set(edges).difference(near))
    low, high = (near[0] - 1, near[-1]) if near else (0, 0)
    near_table = _tabulate_ranks(tuple(edge - low for edge in near), width)
    step = math.gcd(*(edge - far[0] for edge in far)) or 1
    origin = far[0] - step if far else 0
    far_table = _tabulate_ranks(tuple((edge - origin) // step for edge in far), width)

    def compute_bins(rows: RowSource) -> Vector:
        codes = widen_vector(rows.get_vector(value))
        ranks = kernels.gather_values(near_table, kernels.clamp_values(32, codes, low, high, -low))
        if not far:
            return ranks
        offsets = kernels.clamp_values(32, codes, far[0] - 1, far[-1], -origin)
        far_ranks = kernels.gather_values(far_table, kernels.divide_values(32, offsets, step))
        return kernels.combine_values(width, ranks, 1, far_ranks, 1, 0, 0)

    bins = Operand(encoding, value.tokens, compute_bins)
    if value.encoding.is_small:
        bins.lookup = compose_lookup(value, low, high, near_table)
    return bins


@functools.lru_cache(maxsize=16)
def _tabulate_ranks(edges: tuple[int, ...], bit_width: int) -> Vector:
    """Return, for each index up to the last of edges, how many edges are at most that index."""
    ranks = np.arange(len(edges) + 1, dtype=UNSIGNED_TYPES[bit_width])
    return from_numpy(np.repeat(ranks, [*np.diff((0, *edges)), 1]))
