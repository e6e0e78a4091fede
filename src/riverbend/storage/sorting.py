"""Sorts rows by packing their keys and row number into a word, which NumPy sorts with SIMD."""

from __future__ import annotations

from collections.abc import Sequence
from typing import TYPE_CHECKING

import numpy as np

# The process that derives tiles needs no Arrow.
if TYPE_CHECKING:
    from riverbend.storage.arrow_columns import Array


def sort_rows(keys: Sequence[Array]) -> Array:
    """Return the row numbers in stable order of the non-negative keys, most significant first.

    One sort on as many leading bits as fit the word orders most rows. Only ties see the others.
    """
    row_count = len(keys[0])
    row_bit_count, shift = row_count.bit_length(), 64
    words = np.arange(row_count, dtype=np.uint64)
    remaining_keys: list[Array] = []
    for index, key in enumerate(keys):
        bit_count = int(key.max(initial=0)).bit_length()
        shifted = key.astype(np.uint64)
        if (excess_count := bit_count - (shift - row_bit_count)) > 0:
            remaining_keys = [shifted & np.uint64((1 << excess_count) - 1), *keys[index + 1 :]]
            shifted >>= np.uint64(excess_count)
        shift = max(shift - bit_count, row_bit_count)
        shifted <<= np.uint64(shift)
        words |= shifted
        if remaining_keys:
            break
    words.sort()
    is_first = mark_changes(words >> np.uint64(row_bit_count)) if remaining_keys else None
    words &= np.uint64((1 << row_bit_count) - 1)
    order = words.view(np.int64)
    if is_first is not None and not is_first.all():
        positions = np.flatnonzero(~(is_first & np.append(is_first[1:], True)))
        rows = order.take(positions)
        tie_keys = [is_first.take(positions).cumsum(), *(key.take(rows) for key in remaining_keys)]
        order[positions] = rows.take(sort_rows(tie_keys))
    return order


def rank_integers(values: Array) -> Array:
    """Return the dense rank of each int64."""
    order = sort_rows([(values - values.min(initial=2**63 - 1)).view(np.uint64)])
    ranks = np.empty(len(values), np.int64)
    ranks[order] = mark_changes(values.take(order)).cumsum() - 1
    return ranks


def mark_changes(values: Array) -> Array:
    """Return where a value differs from the one before it, or is the first."""
    is_changed = np.ones(len(values), bool)
    np.not_equal(values[1:], values[:-1], out=is_changed[1:])
    return is_changed
