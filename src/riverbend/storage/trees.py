"""Builds wavelet trees, with which a range test reads about two bits per row.

The leaves are the codes that occur in a segment's column. A node splits its leaves into two ranges
with about equal row counts, and has one bit for each of its rows, in row order, that is set if the
row belongs to the upper range. A test descends only into the nodes that contain an end of its
range, and each of those has about half as many rows as its parent. The arrays of the column NAME:

    NAME#leaves      32 bits, per leaf: its code, ascending
    NAME#tree        64 bits: the bits of all nodes in preorder, each node padded to whole words
    NAME#nodes       32 bits, three per node and for one more: the first leaf of the upper range,
                     the node's first word, and the number of set bits before that word
    NAME#tree_ranks  32 bits, per RANK_WORD_COUNT words and one more: the set bits before them

Counts of set bits are modulo 2**32. The month column shares its date's tree, and has only leaves.
"""

import bisect
from typing import Any

import numpy as np
from numpy.typing import NDArray

from riverbend.engine import _kernels as kernels
from riverbend.engine.vectors import from_numpy, invert_bits
from riverbend.storage.format import TREE_SUFFIXES

RANK_WORD_COUNT = 16


def build_tree(codes: NDArray[Any]) -> dict[str, NDArray[Any]]:
    """Return the arrays of the tree by suffix. codes is not empty, and has at most 16 bits."""
    row_counts = np.bincount(codes)
    leaves = np.flatnonzero(row_counts)
    offsets = np.append(0, row_counts[leaves].cumsum()).tolist()
    content, nodes, rank = bytearray(), [], 0
    pending = [(from_numpy(codes), 0, len(leaves))] if len(leaves) > 1 else []
    while pending:
        values, first, end = pending.pop()
        split = _find_split(offsets, first, end)
        is_lower = kernels.match_range(values.bit_width, values, 0, 0, leaves[split] - 1, 0)
        is_upper = invert_bits(is_lower)
        nodes += [split, len(content) // 8, rank % 2**32]
        content += memoryview(is_upper)
        content += bytes(-len(content) % 8)
        rank += kernels.count_bits(is_upper)
        for mask, child_first, child_end in ((is_upper, split, end), (is_lower, first, split)):
            if child_end - child_first > 1:
                pending.append((kernels.compress_vector(values, mask), child_first, child_end))
    words = np.frombuffer(content, "<u8")
    ranks = np.append(0, np.bitwise_count(words).cumsum(dtype=np.int64))[::RANK_WORD_COUNT]
    nodes += [0, len(words), rank % 2**32]
    arrays = words, ranks.astype("<u4"), np.array(nodes, "<u4"), leaves.astype("<u4")
    return dict(zip(TREE_SUFFIXES, arrays, strict=True))


def compute_ranks(indexes: NDArray[Any], length: int) -> NDArray[Any]:
    """Return how many of the ascending indexes precede each word of a bitmap of `length` bits."""
    return np.searchsorted(indexes, np.arange(0, length, 64)).astype("<u4")


def find_coarse_leaves(codes: NDArray[Any], coarse_codes: NDArray[Any]) -> NDArray[Any]:
    """Return the coarse code of each leaf, given both codes of each row."""
    table = np.full(int(codes.max()) + 1, -1, np.int32)
    table[codes] = coarse_codes
    return table[table >= 0].astype("<u4")


def _find_split(offsets: list[int], first: int, end: int) -> int:
    """Return the leaf between first and end that divides their rows most evenly."""
    middle = (offsets[first] + offsets[end]) // 2
    split = bisect.bisect_left(offsets, middle, first + 1, end - 1)
    is_previous_closer = middle - offsets[split - 1] < offsets[split] - middle
    return split - (is_previous_closer and split > first + 1)
