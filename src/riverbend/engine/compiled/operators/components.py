"""Turns the contributions of a row into slots and addends of tallies, and their totals back.

A slot is a cell followed by one bit for each of the first few conditions. So most counts, and the
sums of values that are 0 or 1, need no addend.
"""

import bisect
from collections.abc import Hashable, Sequence
from dataclasses import dataclass, field
from typing import Any, TypeVar

import numpy as np
from numpy.typing import NDArray

from riverbend.engine.compiled.ir.derived import Derived
from riverbend.engine.compiled.ir.function import cast_vector
from riverbend.engine.compiled.ir.masks import TRUE, Mask
from riverbend.engine.compiled.ir.values import (
    Value,
    apply_bits,
    clamp_value,
    compute_maximum,
    select_value,
    to_double,
    to_value,
)
from riverbend.engine.compiled.operators.tallies import Tally
from riverbend.engine.compiled.scalars.expressions import Row, evaluate, test_condition
from riverbend.engine.compiled.scalars.lookups import look_up
from riverbend.model.expressions import INTEGER, Column, Expression
from riverbend.model.release import Component
from riverbend.query.plan import Contribution

# The index of a row's cell.
CELL = Column("#cell", INTEGER)
_SLOT = Column("#slot", INTEGER)
_MAX_SLOT_COUNT = 256
_Number = TypeVar("_Number", int, Value)


def _compute_term(component: Component, value: _Number) -> _Number:
    """Return what a clamped value adds to a component that is no histogram."""
    lower, upper, divisor = component.lower, component.upper, component.divisor
    if not component.kind.startswith("centered"):
        return value
    centered = value * 2 - (lower + upper)
    if component.kind == "centered_sum":
        return centered
    square = centered * centered
    if isinstance(square, Value):
        square = square.with_range(0, square.high)
    return square // divisor - (upper - lower) ** 2 // divisor // 2


def _compute_magnitude_key(magnitude: Value, bit_count: int) -> Value:
    """Return the exponent and the leading bit_count bits of magnitude as a double, or 0."""
    bits = cast_vector("bitcast", to_double(magnitude).operand, "double", "i64")
    key = apply_bits("lshr", Value(bits, "i64", 0, 2**63), 52 - bit_count, 2048 << bit_count)
    key = compute_maximum(key, (1023 << bit_count) - 1) - ((1023 << bit_count) - 1)
    return key.with_range(0, magnitude.high.bit_length() << bit_count)


def _list_bins(starts: Sequence[int], bit_count: int, max_key: int, is_negative: bool) -> list[int]:
    """Return the bin of the least magnitude with each result of _compute_magnitude_key."""
    fields = (divmod(key, 1 << bit_count) for key in range(max_key))
    magnitudes = [0, *(((1 << bit_count) + low << high) >> bit_count for high, low in fields)]
    values = (-1 - magnitude if is_negative else magnitude for magnitude in magnitudes)
    return [max(bisect.bisect_right(starts, value) - 1, 0) for value in values]


def _join_bins(
    starts: Sequence[int], bit_count: int, max_key: int, has_negatives: bool
) -> list[int]:
    signs = (False, True)[: 1 + has_negatives]
    return [item for sign in signs for item in _list_bins(starts, bit_count, max_key, sign)]


def _list_dense_bins(starts: Sequence[int], low: int, high: int) -> NDArray[Any]:
    return np.searchsorted(starts, np.arange(low, high + 1), "right") - 1


def _find_bin(component: Component, value: Value) -> Value:
    if not component.octave_bins:
        return (value - component.lower) // component.divisor
    starts, bit_count = tuple(component.bin_starts), component.octave_bins.bit_length() + 1
    if value.high - value.low < max(2**14, 32 << bit_count):
        return look_up(value - value.low, Derived(_list_dense_bins, starts, value.low, value.high))
    # A bin is at least 1 / (2 * octave_bins) as wide as its magnitude, and starts at a multiple of
    # its width. So the leading bits of the magnitude decide it.
    magnitude = compute_maximum(value, to_value(-1) - value)
    key = _compute_magnitude_key(magnitude.with_range(0, magnitude.high), bit_count)
    bins = Derived(_join_bins, starts, bit_count, key.high, value.low < 0)
    return look_up(key + select_value(value < 0, key.high + 1, 0), bins)


@dataclass
class _Formula:
    """A component is the sum of factor * column, over the slots whose bits include `bits`."""

    terms: list[tuple[int, int, int]] = field(default_factory=list)
    # For a histogram, the column with its slot.
    bin_column: Column | None = None


class ComponentTotals:
    """The totals of components that share their rows. is_weighted says that each has a weight."""

    def __init__(
        self, cell_count: int, items: Sequence[tuple[Component, Contribution]], is_weighted: bool
    ) -> None:
        self._cell_count, self._items, self._is_weighted = cell_count, items, is_weighted
        self._tallies: dict[Expression, Tally] = {}

    def compute_inputs(self, row: Row) -> dict[Expression, Value]:
        """Return the columns that add_row reads. Every call returns the same columns."""
        self._bits: dict[Hashable, tuple[int, Mask]] = {}
        self._addends: dict[Hashable, tuple[int, Value]] = {}
        self._formulas: list[_Formula] = []
        cell, inputs = evaluate(CELL, row), dict[Expression, Value]()
        for index, (component, contribution) in enumerate(self._items):
            value, mask = to_value(1), test_condition(contribution.condition, row)
            if contribution.value is not None:
                value = evaluate(contribution.value, row)
                mask &= value.valid
                value = clamp_value(value.with_validity(TRUE), component.lower, component.upper)
            if component.kind == "histogram":
                column = Column(f"#bin {index}", INTEGER)
                slot = cell * component.bin_count + _find_bin(component, value)
                inputs[column] = slot.mask_lanes(mask)
                self._formulas.append(_Formula(bin_column=column))
            else:
                self._formulas.append(self._plan_sum(component, value, mask))
        if not all(formula.bin_column for formula in self._formulas):
            slot = cell * (1 << len(self._bits))
            for bit, mask in self._bits.values():
                high = (self._cell_count << len(self._bits)) - 1
                slot = select_value(mask, apply_bits("or", slot, bit, high), slot)
            inputs[_SLOT] = slot
        for column_index, addend in self._addends.values():
            inputs[Column(f"#addend {column_index}", INTEGER)] = addend
        return inputs

    def _find_bit(self, mask: Mask) -> int | None:
        """Return the bit of the slots that stands for mask, or 0 for TRUE, if there is room."""
        has_room = self._cell_count << len(self._bits) + 1 <= _MAX_SLOT_COUNT
        # With one cell, masked additions are faster than a queue.
        if mask not in (TRUE, *self._bits) and has_room and self._cell_count > 1:
            self._bits[mask] = 1 << len(self._bits), mask
        return 0 if mask == TRUE else self._bits[mask][0] if mask in self._bits else None

    def _find_column(self, addend: Value) -> int:
        key = addend.operand, addend.element
        return self._addends.setdefault(key, (len(self._addends) + 1, addend))[0]

    def _count_rows(self, mask: Mask, factor: int) -> tuple[int, int, int]:
        if (bits := self._find_bit(mask)) is not None:
            return factor, 0, bits
        return factor, self._find_column(select_value(mask, 1, 0)), 0

    def _plan_sum(self, component: Component, value: Value, mask: Mask) -> _Formula:
        if value.high - value.low <= 1:
            first, second = (_compute_term(component, item) for item in (value.low, value.high))
            masks = ((mask, first), (mask & (value > value.low), second - first))
            return _Formula([self._count_rows(*item) for item in masks if item[1]])
        # Sums of one value share an addend, since all but the squares are linear in it.
        is_square = component.kind == "centered_square"
        term = _compute_term(component, value) if is_square else value
        base = term.low if is_square else _compute_term(component, value.low)
        factor, addend = 1 + (component.kind == "centered_sum"), term - term.low
        if (bits := self._find_bit(mask) if base else self._bits.get(mask, (None,))[0]) is None:
            addend, bits = select_value(mask, addend, 0), 0
        terms = [(factor, self._find_column(addend), bits)]
        return _Formula([*terms, self._count_rows(mask, base)] if base else terms)

    def add_row(self, row: Row, weight: Value | None, max_row_count: int) -> None:
        """Add a row with the columns of compute_inputs. One patient has up to max_row_count."""
        self._shifts: dict[Expression, list[list[int]]] = {}
        sums = [Column(f"#addend {index}", INTEGER) for index, _ in self._addends.values()]
        tables = {
            formula.bin_column or _SLOT: component.bin_count
            for formula, (component, _) in zip(self._formulas, self._items, strict=True)
        }
        for column, bin_count in tables.items():
            addends = [evaluate(item, row) for item in sums if column == _SLOT]
            if weight:
                addends = [weight, *(addend * weight for addend in addends)]
            parts = [_split_addend(addend) for addend in addends]
            self._shifts[column] = [[32 * index for index in range(len(item))] for item in parts]
            slot = evaluate(column, row)
            slot_count = self._cell_count * (1 << len(self._bits) if column == _SLOT else bin_count)
            arguments = slot, slot_count, [part for item in parts for part in item], max_row_count
            self._tallies[column] = Tally(row.mask & slot.valid, *arguments)

    def list_tallies(self) -> list[Tally]:
        """Return the tallies of add_row."""
        return list(self._tallies.values())

    def read_components(self, totals: NDArray[np.int64]) -> list[NDArray[np.int64]]:
        """Return the values of each component, by cell and bin, after a scan."""
        columns = {}
        for column, tally in self._tallies.items():
            parts = iter(tally.read_totals(totals).T)
            counts = next(parts)
            sums = [sum(next(parts) << shift for shift in item) for item in self._shifts[column]]
            columns[column] = sums if self._is_weighted else [counts, *sums]
        patterns, results = np.arange(1 << len(self._bits)), []
        for formula in self._formulas:
            values = np.zeros(self._cell_count, np.int64)
            for factor, index, bits in formula.terms:
                table = np.reshape(columns[_SLOT][index], (self._cell_count, -1))
                values += factor * (table[:, patterns & bits == bits] if bits else table).sum(1)
            results.append(
                np.asarray(columns[formula.bin_column][0]) if formula.bin_column else values
            )
        return results


def _split_addend(addend: Value) -> list[Value]:
    if addend.high < 2**32:
        return [addend]
    return [
        apply_bits("and", addend, 2**32 - 1, 2**32 - 1),
        apply_bits("lshr", addend, 32, addend.high >> 32),
    ]
