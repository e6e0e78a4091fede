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

from riverbend.storage.format import TREE_SUFFIXES

RANK_WORD_COUNT = 16


def build_tree(codes: NDArray[Any]) -> dict[str, NDArray[Any]]:
    """Return the arrays of the tree by suffix. codes has at most 16 bits."""
    row_counts = np.bincount(codes)
    leaves = np.flatnonzero(row_counts)
    offsets = np.append(0, row_counts[leaves].cumsum()).tolist()
    parts, nodes, word_count = [np.zeros(0, np.uint8)], [], 0
    padding = np.zeros(8, np.uint8)
    pending = [(codes, 0, len(leaves))] if len(leaves) > 1 else []
    while pending:
        values, first, end = pending.pop()
        split = _find_split(offsets, first, end)
        is_upper = values >= int(leaves[split])
        bits = np.packbits(is_upper, bitorder="little")
        nodes.append((split, word_count, 0))
        parts += bits, padding[: -len(bits) % 8]
        word_count += -(-len(bits) // 8)
        if end - split > 1:
            pending.append((values.compress(is_upper), split, end))
        if split - first > 1:
            pending.append((values.compress(~is_upper), first, split))
    words = np.concatenate(parts).view("<u8")
    ranks = np.append(0, np.bitwise_count(words).cumsum(dtype=np.int64)).astype("<u4")
    node_table = np.array([*nodes, (0, word_count, 0)], "<u4")
    node_table[:, 2] = ranks[node_table[:, 1]]
    arrays = words, ranks[::RANK_WORD_COUNT].copy(), node_table.ravel(), leaves.astype("<u4")
    return dict(zip(TREE_SUFFIXES, arrays, strict=True))


def compute_ranks(indexes: NDArray[Any], length: int) -> NDArray[Any]:
    """Return how many of the ascending indexes precede each word of a bitmap of `length` bits."""
    return np.searchsorted(indexes, np.arange(0, length, 64)).astype("<u4")


def find_coarse_leaves(codes: NDArray[Any], coarse_codes: NDArray[Any]) -> NDArray[Any]:
    """Return the coarse code of each leaf, given both codes of each row."""
    table = np.full(int(codes.max(initial=0)) + 1, -1, np.int32)
    table[codes] = coarse_codes
    return table[table >= 0].astype("<u4")


def _find_split(offsets: list[int], first: int, end: int) -> int:
    """Return the leaf between first and end that divides their rows most evenly."""
    middle = (offsets[first] + offsets[end]) // 2
    split = bisect.bisect_left(offsets, middle, first + 1, end - 1)
    is_previous_closer = middle - offsets[split - 1] < offsets[split] - middle
    return split - (is_previous_closer and split > first + 1)
