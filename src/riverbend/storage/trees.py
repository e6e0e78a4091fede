"""Builds the wavelet trees that releases up to 0.4 stored, in order to verify them.

A search skips the codes that no row has, so its time can show one patient's value.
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
_CHUNK_ROW_COUNT = 1 << 19


def build_tree(codes: NDArray[Any]) -> dict[str, NDArray[Any]]:
    """Return the arrays of the tree by suffix. codes has at most 16 bits.

    It works level by level. Node by node, threads would spend their time on the interpreter lock.
    """
    chunks = np.split(codes, range(_CHUNK_ROW_COUNT, len(codes), _CHUNK_ROW_COUNT))
    code_count = int(codes.max(initial=0)) + 1
    chunk_counts = np.stack(
        [np.bincount(chunk.astype(np.intp), minlength=code_count) for chunk in chunks]
    )
    leaves = np.flatnonzero(chunk_counts.any(axis=0))
    chunk_offsets = np.pad(chunk_counts[:, leaves].cumsum(axis=1), ((0, 0), (1, 0)))
    nodes, leaf_paths = _plan_nodes(chunk_offsets.sum(axis=0).tolist())
    firsts, splits, ends, node_paths = np.array(nodes, np.int64).reshape(-1, 4).T
    paths = np.zeros(code_count, np.min_scalar_type(max(leaf_paths, default=0)))
    paths[leaves] = leaf_paths
    chunk_sizes = chunk_offsets[:, ends] - chunk_offsets[:, firsts]
    first_words = np.append(0, (-(-chunk_sizes.sum(axis=0) // 64)).cumsum())
    words = np.zeros(first_words[-1], "<u8")
    order = np.argsort(node_paths)
    targets = 64 * first_words[order]
    for chunk, sizes in zip(chunks, chunk_sizes[:, order] if nodes else (), strict=False):
        _copy_bit_runs(_list_level_bits(paths.take(chunk)), sizes, words, targets)
        targets += sizes
    ranks = np.append(0, np.bitwise_count(words).cumsum(dtype=np.int64)).astype("<u4")
    node_table = np.stack([np.append(splits, 0), first_words, ranks[first_words]], axis=1)
    arrays = ranks[::RANK_WORD_COUNT], node_table.ravel(), leaves
    return dict(zip(TREE_SUFFIXES, (words, *(item.astype("<u4") for item in arrays)), strict=True))


def _plan_nodes(offsets: list[int]) -> tuple[list[tuple[int, int, int, int]], list[int]]:
    """Return the nodes in preorder as (first leaf, split, end, path), and the leaves' paths.

    A path has the root's choice in its lowest bit, and a set bit above the last choice.
    """
    nodes, leaf_paths = [], []
    pending = [(0, len(offsets) - 1, 1)] if len(offsets) > 1 else []
    while pending:
        first, end, path = pending.pop()
        if end - first == 1:
            leaf_paths.append(path)
            continue
        split, top_bit = _find_split(offsets, first, end), 1 << path.bit_length() - 1
        nodes.append((first, split, end, path))
        pending += (split, end, path + 2 * top_bit), (first, split, path + top_bit)
    return nodes, leaf_paths


def _list_level_bits(paths: NDArray[Any]) -> NDArray[np.bool_]:
    """Return the bits of rows with the given paths, by node in the order of the nodes' paths."""
    levels = []
    while len(paths):
        is_upper = paths & 1 != 0
        levels.append(is_upper)
        paths >>= 1
        is_inner = paths > 1
        paths = np.append(paths.compress(is_inner > is_upper), paths.compress(is_inner & is_upper))
    return np.concatenate(levels)


def _copy_bit_runs(
    bits: NDArray[np.bool_], sizes: NDArray[Any], words: NDArray[Any], targets: NDArray[Any]
) -> None:
    """Set consecutive runs of bits in words, from the positions targets on. None share a word."""
    packed = np.packbits(bits, bitorder="little")
    source = np.pad(packed, (8, 16 - len(packed) % 8)).view("<u8")
    word_counts = np.where(sizes, (targets % 64 + sizes + 63) // 64, 0)
    runs = np.repeat(np.arange(len(sizes)), word_counts)
    indexes = np.arange(len(runs)) + (targets // 64 - word_counts.cumsum() + word_counts).take(runs)
    positions = 64 * indexes + (64 + sizes.cumsum() - sizes - targets).take(runs)
    shifts = (positions & 63).view(np.uint64)
    positions >>= 6
    values = source.take(positions) >> shifts | source[1:].take(positions) << 64 - shifts
    ends, all_bits = word_counts.cumsum()[sizes > 0], ~np.uint64(0)
    values[ends - word_counts[sizes > 0]] &= all_bits << (targets % 64)[sizes > 0].view(np.uint64)
    values[ends - 1] &= all_bits >> (-(targets + sizes) % 64)[sizes > 0].view(np.uint64)
    words[indexes] |= values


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
