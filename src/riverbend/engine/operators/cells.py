"""Maps a row's group keys to its cell.

Cells are numbered in the order of the keys' codes, which often makes the mapping the identity.
Only the totals are rearranged into the order of the release.
"""

import itertools
import math
from collections.abc import Sequence
from functools import partial, reduce
from typing import NamedTuple

import numpy as np

from riverbend.engine.lazy import cached_property
from riverbend.engine.scalars.arithmetic import clamp_operand
from riverbend.engine.scalars.arrays import Array, Values, create_array
from riverbend.engine.scalars.binder import Binder
from riverbend.engine.scalars.encodings import MAX_DOMAIN_SIZE, get_integer_encoding
from riverbend.engine.scalars.operands import Operand, Predicate, create_plane_operand
from riverbend.engine.scalars.tables import (
    Table,
    Term,
    combine_codes,
    map_codes,
    match_table,
    to_table,
)
from riverbend.engine.vectors import UNSIGNED_TYPES
from riverbend.model.expressions import Expression
from riverbend.model.release import CellTable, Key
from riverbend.storage.format import get_bit_width

_MAX_CELL_PLANE_COUNT = 6
# accumulate_cells takes one more, for the merged planes.
_MAX_KEY_COUNT = 3
# Any sum of indexes that includes this one is negative.
_NO_CELL = -(2**40)


class CellNumber:
    """A row's cell number. Its lowest bits are planes, and its higher digits the codes of keys."""

    def __init__(self, planes: Sequence[Operand], keys: Sequence[Operand]) -> None:
        """Both sequences start with the least significant element."""
        if len(keys) > _MAX_KEY_COUNT:
            others = keys[_MAX_KEY_COUNT - 1 :]
            keys = [*keys[: _MAX_KEY_COUNT - 1], combine_codes(others[::-1])]
        self.planes = planes
        self.keys = keys
        self.size = math.prod([key.encoding.size for key in keys]) << len(planes)

    @cached_property
    def operand(self) -> Operand | None:
        """The operand whose code is the number, or None if there is only one cell."""
        digits = list(self.keys[::-1])
        if self.planes:
            encoding = get_integer_encoding(0, 2 ** len(self.planes) - 1, False)
            digits.append(create_plane_operand(self.planes, encoding))
        return combine_codes(digits) if len(digits) > 1 else next(iter(digits), None)


class Cells(NamedTuple):
    """The cells of an aggregation."""

    # Holds for the rows that have a cell.
    conjuncts: list[Predicate]
    number: CellNumber
    # The index in the release of each cell number, or -1 for a number that no row has.
    indexes: Values


class _Part(NamedTuple):
    """The keys that depend on one source. See _number_cells."""

    source: Operand
    numbers: Values
    shares: Values

    @property
    def bit_count(self) -> int:
        return (len(self.shares) - 1).bit_length()


class KeyIndex:
    """Finds values among the public values of one key."""

    def __init__(self, key: Key, stride: int) -> None:
        pairs = sorted(
            (value, index) for index, value in enumerate(key.values) if value is not None
        )
        self.values = create_array([value for value, _ in pairs], key.type).values
        self.count = len(key.values)
        self.stride = stride
        self._indexes = np.array([index for _, index in pairs], np.int64)
        self._text_indexes = dict(pairs) if key.type.kind == "text" else {}
        self._null_index = key.values.index(None) if None in key.values else -1

    def find_indexes(self, array: Array) -> Array:
        """Return the index of each element among the key's values, or NULL."""
        indexes = np.full(len(array.values), -1)
        if array.values.dtype == object:
            found = map(self._text_indexes.get, array.values.tolist(), itertools.repeat(-1))
            indexes = np.fromiter(found, np.int64, len(indexes))
        elif len(self.values):
            ranks = np.searchsorted(self.values, array.values).clip(0, len(self.values) - 1)
            indexes = np.where(self.values[ranks] == array.values, self._indexes[ranks], -1)
        indexes = np.where(array.nulls, self._null_index, indexes)
        return Array(indexes, indexes < 0)


def create_key_indexes(table: CellTable) -> list[KeyIndex]:
    """Return an index for each key of table."""
    indexes, stride = [], table.cell_count
    for key in table.keys:
        stride //= len(key.values)
        indexes.append(KeyIndex(key, stride))
    return indexes


def bind_cells(
    binder: Binder, keys: Sequence[Expression], key_indexes: Sequence[KeyIndex]
) -> Cells:
    """Return the cells of rows whose group keys are `keys`."""
    keys_by_source: dict[Operand | None, dict[KeyIndex, Array]] = {}
    for key, index in zip(keys, key_indexes, strict=True):
        table = _tabulate_key(binder, binder.bind_term(key), index)
        keys_by_source.setdefault(table.source, {})[index] = table.array
    conjuncts, parts, first_index = [], [], 0
    for source, arrays in keys_by_source.items():
        has_cell, numbers, shares = binder.memoize(
            tuple(arrays),
            list(arrays.values()),
            partial(_number_cells, arrays, bool(source and source.encoding.is_private)),
        )
        conjuncts.append(match_table(source, has_cell))
        if source is None or len(shares) == 1:
            first_index += int(shares[0])
        else:
            parts.append(_Part(source, numbers, shares))
    number, indexes = _combine_parts(parts)
    return Cells(conjuncts, number, np.maximum(indexes + first_index, -1))


def _combine_parts(parts: Sequence[_Part]) -> tuple[CellNumber, Values]:
    """Return the cell number, and the sum of the parts' shares for each of its values.

    A part becomes planes if a predicate for each of its bits takes one pass over bitmaps, or if it
    has only one bit.
    """
    planes: list[Operand] = []
    keys, plane_shares, key_shares = [], [], []
    for part in reversed(parts):
        source, numbers, shares = part
        bit_count = part.bit_count
        if (source.planes or bit_count == 1) and len(planes) + bit_count <= _MAX_CELL_PLANE_COUNT:
            planes += [match_table(source, numbers & (1 << bit) != 0) for bit in range(bit_count)]
            plane_shares.append(np.full(1 << bit_count, _NO_CELL))
            plane_shares[-1][: len(shares)] = shares
        else:
            keys.append(map_codes(source, numbers, get_integer_encoding(0, len(shares) - 1, False)))
            key_shares.append(shares)
    indexes = np.zeros(1, np.int64)
    for shares in (*plane_shares, *key_shares):
        indexes = np.add.outer(shares, indexes).ravel()
    return CellNumber(planes, keys), indexes


def _tabulate_key(binder: Binder, term: Term, index: KeyIndex) -> Table:
    """Return the index of term among the key's values, as a table."""
    if (
        isinstance(term, Operand)
        and not term.encoding.is_small
        and term.encoding.is_integer
        and len(index.values)
    ):
        minimum, maximum = int(index.values[0]) - 1, int(index.values[-1]) + 1
        if maximum - minimum < MAX_DOMAIN_SIZE:
            term = clamp_operand(term, minimum, maximum)
    if table := to_table(term):
        return Table(
            table.source,
            binder.memoize(index, [table.array], partial(index.find_indexes, table.array)),
        )
    assert isinstance(term, Operand)
    encoding, key = get_integer_encoding(0, index.count - 1, True), term
    source = Operand(
        encoding,
        key.tokens,
        lambda rows: encoding.encode_vector(index.find_indexes(key.get_array(rows)), rows.length),
    )
    return Table(source, encoding.get_domain())


def _number_cells(arrays: dict[KeyIndex, Array], is_private: bool) -> tuple[Values, Values, Values]:
    """Return, for each code of one source, whether it has a cell and that cell's number.

    The third result is each number's share of the index in the release.
    """
    indexes = reduce(np.add, [array.values * index.stride for index, array in arrays.items()])
    has_cell = np.ones(len(indexes), np.bool_)
    for array in arrays.values():
        has_cell &= ~array.nulls
    if is_private:
        # Every combination of the keys' values gets a number, whether or not a code has it.
        shares = np.sort(
            reduce(np.add.outer, [np.arange(key.count) * key.stride for key in arrays]), None
        )
        numbers = np.searchsorted(shares, np.where(has_cell, indexes, 0))
        return has_cell, numbers.astype(UNSIGNED_TYPES[get_bit_width(len(shares))]), shares
    if not has_cell.any():
        return has_cell, np.zeros(len(indexes), np.uint16), np.zeros(1, np.int64)
    distinct, first_codes, inverse = np.unique(
        indexes[has_cell], return_index=True, return_inverse=True
    )
    order = np.argsort(first_codes)
    numbers = np.argsort(order).astype(UNSIGNED_TYPES[get_bit_width(len(order))])[inverse]
    # A code without a cell takes the number of the code before, which keeps the table monotonic.
    return has_cell, numbers[(np.cumsum(has_cell) - 1).clip(0)], distinct[order]
