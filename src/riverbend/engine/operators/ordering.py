"""Sorting within spans, and the cheaper searches that often replace it."""

import math
from collections.abc import Iterator, Sequence
from functools import partial, reduce
from typing import NamedTuple

import numpy as np

from riverbend.engine import _kernels as kernels
from riverbend.engine._kernels import Vector
from riverbend.engine.operators.base import Operator
from riverbend.engine.operators.rows import (
    Permuted,
    Rows,
    select_rows,
)
from riverbend.engine.scalars.encodings import MAX_CODE_COUNT
from riverbend.engine.scalars.operands import Operand, RowSource, get_validity, match_all
from riverbend.engine.scalars.tables import combine_codes
from riverbend.engine.vectors import (
    OR,
    SCAN_MIN,
    SCAN_OR,
    UNSIGNED_TYPES,
    convert_vector,
    find_ends,
    from_numpy,
    match_equal,
    scatter_vector,
    widen_vector,
)

# The most codes for which a table of stamps finds repeated keys.
MAX_STAMP_COUNT = 2**17
# For each width, the vector whose element i is 1 << i.
_SINGLE_BITS = {
    width: from_numpy(np.array([1 << bit for bit in range(width)], dtype))
    for width, dtype in UNSIGNED_TYPES.items()
    if width <= 32
}


class OrderTerm(NamedTuple):
    """One term of an ordering."""

    operand: Operand
    descending: bool = False
    nulls_first: bool = False


def create_sort_key(term: OrderTerm) -> Operand:
    """Return an operand whose codes ascend in the order of term. Only its codes have a meaning."""
    operand, encoding = term.operand, term.operand.encoding
    nulls_first = term.nulls_first and encoding.nullable
    if not term.descending and not nulls_first:
        return operand
    width, count = encoding.bit_width, encoding.count
    factor, constant = (-1, count - 1 + nulls_first) if term.descending else (1, 1)
    is_valid = match_all(get_validity(operand))

    def compute(rows: RowSource) -> Vector:
        codes = kernels.combine_values(width, rows.get_vector(operand), factor, 0, 0, constant, 0)
        if not encoding.nullable:
            return codes
        return kernels.blend_values(
            width, rows.get_vector(is_valid), codes, 0 if nulls_first else count
        )

    return Operand(encoding, operand.tokens, compute)


def pack_keys(keys: Sequence[Operand]) -> list[Operand]:
    """Return as few operands as possible whose codes have the lexicographic order of keys."""
    words: list[list[Operand]] = []
    for key in keys:
        if (
            words
            and math.prod(item.encoding.max_radix for item in [*words[-1], key]) <= MAX_CODE_COUNT
        ):
            words[-1].append(key)
        else:
            words.append([key])
    return [word[0] if len(word) == 1 else combine_codes(word) for word in words]


def create_sort_keys(terms: Sequence[OrderTerm], source: Operator) -> list[Operand]:
    """Return the keys that a stable sort of the rows of source needs, which may be none."""
    keys: list[Operand] = []
    operands: list[Operand] = []
    for term in terms:
        operand = term.operand
        if not source.is_patient_level(operand):
            keys.append(create_sort_key(term))
            is_reversed = term.descending and (term.nulls_first or not operand.encoding.nullable)
            if is_reversed and source.is_sorted_within(operand, operands):
                keys[-1].reversed_operand = operand
            operands.append(operand)
    while keys and source.is_sorted_within(keys[-1], operands[: len(keys) - 1]):
        keys.pop()
    return keys


def sort_rows(rows: Rows, keys: Sequence[Operand]) -> Permuted | None:
    """Return rows with each span stably sorted by keys, or None if there are no keys.

    Rows that happen to be sorted are sorted too, or one patient would add her whole block's sort.
    """
    permutation = None
    for key in reversed(keys):
        codes = widen_vector(rows.get_vector(key))
        if permutation is not None:
            codes = kernels.gather_values(codes, permutation)
        step = kernels.sort_spans(codes, rows.starts)
        permutation = step if permutation is None else kernels.gather_values(permutation, step)
    return None if permutation is None else Permuted(rows, permutation)


def mark_key_changes(rows: Rows, keys: Sequence[Operand], starts: Vector) -> Vector:
    """Return starts, and each row that differs in a key from the row before."""
    for key in keys:
        # Planes are cheaper to select than bytes, but not to permute.
        for part in (not isinstance(rows, Permuted) and key.planes) or [key]:
            starts = kernels.mark_changes(rows.get_vector(part), starts)
    return starts


def reduce_spans(operator: int, values: Vector, rows: Rows, bit_width: int = 0) -> Vector:
    """Return the sum, minimum or maximum of values over each span, by default in their width."""
    width = bit_width or max(values.bit_width, 8)
    return kernels.reduce_spans(operator, width, values, rows.starts, rows.ends)


def select_least(rows: Rows, keys: Sequence[Operand]) -> Rows:
    """Return the row of each span that a stable sort by keys would put first."""
    for index, key in enumerate(keys):
        operands = [item.reversed_operand for item in keys[index:] if item.reversed_operand]
        if len(operands) == len(keys) - index:
            return select_rows(rows, _mark_last_ties(rows, operands))
        if key.reversed_operand:
            first_ties = _mark_last_ties(rows, [key.reversed_operand])
            rows = select_rows(rows, kernels.scan_bits(first_ties, rows.starts, False))
            continue
        rows = select_least_ties(rows, key)
    return select_rows(rows, rows.starts)


def select_least_ties(rows: Rows, key: Operand) -> Rows:
    """Return all rows that have their span's least key."""
    codes = widen_vector(rows.get_vector(key))
    least = kernels.broadcast_spans(reduce_spans(SCAN_MIN, codes, rows), rows.starts)
    return select_rows(rows, match_equal(codes, least))


def _mark_last_ties(rows: Rows, keys: Sequence[Operand]) -> Vector:
    """Return the first of each span's last rows that are equal in keys."""
    changes = mark_key_changes(rows, keys, rows.starts)
    last_changes = find_ends(kernels.compress_vector(rows.starts, changes))
    return kernels.expand_vector(last_changes, changes, 0)


def select_distinct(rows: Rows, keys: Sequence[Operand], is_sorted: bool) -> Rows:
    """Return the first row of each span with each value of keys, which pack_keys has packed."""
    if is_sorted or not keys:
        return select_rows(rows, mark_key_changes(rows, keys, rows.starts))
    if len(keys) == 1 and 0 < len(keys[0].planes) <= 3 and not isinstance(rows, Permuted):
        return select_rows(rows, _mark_first_codes(rows, keys[0].planes))
    return select_rows(rows, _mark_distinct(rows, keys))


def list_code_masks(rows: Rows, planes: Sequence[Operand]) -> Iterator[Vector]:
    """Yield the rows that have each code of up to three planes."""
    bitmaps, code_count = ([*map(rows.get_vector, planes)] * 3)[:3], 2 ** len(planes)
    # The truth table of code 0, repeated over the kernel's three planes.
    truth_table = 255 // (2**code_count - 1)
    return (kernels.match_planes(truth_table << code, 0, *bitmaps) for code in range(code_count))


def _mark_first_codes(rows: Rows, planes: Sequence[Operand]) -> Vector:
    """Return each span's first row with each code of up to three planes."""
    masks = list_code_masks(rows, planes)
    first_rows = (kernels.scan_bits(mask, rows.starts, True) for mask in masks)
    return reduce(partial(kernels.combine_bits, OR), first_rows)


def _mark_distinct(rows: Rows, keys: Sequence[Operand]) -> Vector:
    size = math.prod(key.encoding.size for key in keys)
    if len(keys) == 1 and size <= max(_SINGLE_BITS) and not keys[0].encoding.is_private:
        # A row is new if it adds a bit to the running OR of one bit per code.
        table = _SINGLE_BITS[min(width for width in _SINGLE_BITS if width >= size)]
        bits = kernels.gather_values(table, convert_vector(rows.get_vector(keys[0]), 8))
        return kernels.mark_changes(kernels.scan_spans(SCAN_OR, bits, rows.starts), rows.starts)
    if len(keys) == 1 and keys[0].encoding.public_size <= MAX_STAMP_COUNT:
        return kernels.mark_distinct(
            widen_vector(rows.get_vector(keys[0])), rows.starts, max(size, 1)
        )
    ordered = sort_rows(rows, keys)
    changes = mark_key_changes(ordered or rows, keys, rows.starts)
    return scatter_vector(changes, ordered.permutation) if ordered else changes
