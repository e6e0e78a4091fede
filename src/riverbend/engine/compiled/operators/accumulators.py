"""Aggregates that a loop computes in registers, one row of each lane at a time."""

from dataclasses import replace

from riverbend.engine.compiled.ir.function import apply_operation, get_bit_count, memoize
from riverbend.engine.compiled.ir.masks import TRUE, Mask
from riverbend.engine.compiled.ir.memory import MaskRegister, Register, create_integer_register
from riverbend.engine.compiled.ir.packing import Codec, Packing, test_words_less
from riverbend.engine.compiled.ir.values import (
    MAX_INTEGER,
    Value,
    apply_bits,
    choose_element,
    compute_maximum,
    compute_minimum,
    format_constant,
    test_negatable,
    to_value,
)
from riverbend.engine.compiled.operators.rows import RANK, Rows
from riverbend.engine.compiled.operators.sorting import create_codecs, follows_row_order
from riverbend.engine.compiled.scalars.expressions import Row, evaluate, test_condition
from riverbend.model.relations import Aggregate, SortKey

MAX_SET_SIZE = 64


def split_addend(value: Value, max_count: int) -> list[Value]:
    """Return an integer, or its lower and upper half if max_count of them could overflow."""
    if max(-value.low, value.high) * max_count <= MAX_INTEGER:
        return [value.with_validity(TRUE)]
    upper = apply_operation("ashr", "i64", value.convert("i64"), format_constant(32, "i64"))
    return [apply_bits("and", value, 2**32 - 1, 2**32 - 1), Value(upper, "i64", -(2**31), 2**31)]


def create_sum_register(addend: Value, max_count: int) -> Register:
    """Return a Register for the sum of up to max_count integers like addend."""
    return create_integer_register(min(addend.low, 0) * max_count, max(addend.high, 0) * max_count)


def join_sums(sums: list[Value]) -> Value:
    """Return the total of the sums of the results of split_addend, or NULL if it overflows."""
    if len(sums) == 1:
        return sums[0]
    lower, upper = (item.convert("i64") for item in sums)
    shift = format_constant(32, "i64")
    total = apply_operation("add", "i64", apply_operation("shl", "i64", upper, shift), lower)
    exact_upper = apply_operation("add", "i64", upper, apply_operation("lshr", "i64", lower, shift))
    fits = apply_operation(
        "icmp eq", "i64", apply_operation("ashr", "i64", total, shift), exact_upper
    )
    return Value(total, "i64", -MAX_INTEGER, MAX_INTEGER, Mask(fits) & test_negatable(total))


def compute_set_bit(index: Value) -> Value:
    """Return 2**index, for an integer from 0 to below MAX_SET_SIZE."""
    all_ones = 2 ** (index.high + 1) - 1
    last_bit = get_bit_count(choose_element(0, all_ones)) - 1
    return apply_bits("shl", to_value(1), apply_bits("and", index, last_bit, last_bit), all_ones)


def needs_sort(aggregate: Aggregate, rows: Rows, keeps_order: bool) -> bool:
    """Tell whether no Accumulator computes aggregate over rows, which may be sorted before."""
    if aggregate.function != "count_distinct":
        return aggregate.function.startswith("quantile")
    assert aggregate.argument
    (value,) = rows.probe_values([aggregate.argument])
    is_sorted = rows.is_single or (value.is_sorted and rows.is_ordered and keeps_order)
    return not is_sorted and Codec(value.with_validity(TRUE)).max_code >= MAX_SET_SIZE


class Accumulator:
    """It is created within the loop over rows, for the row that add_row adds.

    may_be_empty says that a result may be read before any row has been added.
    """

    def __init__(self, aggregate: Aggregate, rows: Rows, row: Row, may_be_empty: bool) -> None:
        self._aggregate, self._max_count = aggregate, rows.max_step_count
        self._registers: list[Register] = []
        self._mask = row.mask & test_condition(aggregate.condition, row)
        self._value = evaluate(aggregate.argument, row) if aggregate.argument else to_value(1)
        if aggregate.function != "first":
            self._mask &= self._value.valid
            self._value = self._value.with_validity(TRUE)
        self._may_be_empty = may_be_empty or self._mask != row.mask
        self._has_rows = MaskRegister()
        self._create_registers(rows, row)

    def _create_registers(self, rows: Rows, row: Row) -> None:
        raise NotImplementedError

    def _update_registers(self) -> None:
        raise NotImplementedError

    def _read_registers(self) -> Value:
        return self._registers[0].read_value()

    def add_row(self) -> None:
        """Add the row."""
        self._update_registers()
        self._has_rows.set_lanes(self._mask)

    def reset_lanes(self, mask: Mask) -> None:
        """Forget the rows of the lanes in mask."""
        for register in (self._has_rows, *self._registers):
            register.reset_lanes(mask)

    def read_result(self) -> Value:
        """Return the aggregate of the rows so far."""
        value = self._read_registers()
        if self._may_be_empty and not self._aggregate.function.startswith("count"):
            return value.mask_lanes(self._has_rows.read_mask())
        return value


class _Sum(Accumulator):
    def _create_registers(self, rows: Rows, row: Row) -> None:
        self._addends = split_addend(self._value, self._max_count)
        self._registers = [create_sum_register(item, self._max_count) for item in self._addends]

    def _update_registers(self) -> None:
        for register, addend in zip(self._registers, self._addends, strict=True):
            register.add_value(addend, self._mask)

    def _read_registers(self) -> Value:
        return join_sums([register.read_value() for register in self._registers])


class _Extreme(Accumulator):
    def _create_registers(self, rows: Rows, row: Row) -> None:
        is_minimum = self._aggregate.function == "min"
        self._compute = compute_minimum if is_minimum else compute_maximum
        self._registers = [
            Register(self._value, self._value.high if is_minimum else self._value.low)
        ]

    def _update_registers(self) -> None:
        (register,) = self._registers
        register.write_value(self._compute(register.read_value(), self._value), self._mask)


class _First(Accumulator):
    def _create_registers(self, rows: Rows, row: Row) -> None:
        keys, self._words, self._row = self._aggregate.order_by, [], row
        if not (rows.is_ordered and follows_row_order(keys, row)):
            keys = keys if rows.is_ordered else (*keys, SortKey(RANK))
            codecs = create_codecs(keys, row)
            codes = [codec.encode_value(codec.template) for codec in codecs]
            self._words = Packing([codec.max_code for codec in codecs]).pack_codes(codes)
        self._registers = [Register(value) for value in (self._value, *self._words)]

    def _update_registers(self) -> None:
        # All firsts of the same rows in the same order share one comparison.
        key = "first", self._row, self._mask, *(word.operand for word in self._words)
        self._registers[0].write_value(self._value, memoize(key, self._update_words))

    def _update_words(self) -> Mask:
        best_words = [register.read_value() for register in self._registers[1:]]
        is_better = ~self._has_rows.read_mask() | test_words_less(self._words, best_words)
        for register, word in zip(self._registers[1:], self._words, strict=True):
            register.write_value(word, self._mask & is_better)
        return self._mask & is_better


class EdgeAccumulator(Accumulator):
    """The argument of the first row that is added, or else of the last."""

    keeps_first = True

    def _create_registers(self, rows: Rows, row: Row) -> None:
        self._registers = [Register(self._value)]

    def _update_registers(self) -> None:
        is_taken = ~self._has_rows.read_mask() if self.keeps_first else TRUE
        self._registers[0].write_value(self._value, self._mask & is_taken)


class _DistinctCount(Accumulator):
    """Counts the changes of a sorted argument, or else the bits of a set of its codes."""

    def _create_registers(self, rows: Rows, row: Row) -> None:
        code = Codec(self._value).encode_value(self._value)
        self._is_sorted = code.high >= MAX_SET_SIZE
        self._item = code if self._is_sorted else compute_set_bit(code)
        self._registers = [Register(self._item)]
        if self._is_sorted:
            self._registers.append(create_integer_register(0, self._max_count))

    def _update_registers(self) -> None:
        item, old = self._item, self._registers[0].read_value()
        if self._is_sorted:
            is_new = ~self._has_rows.read_mask() | ~item.equals(old)
            self._registers[1].add_value(to_value(1), self._mask & is_new)
        else:
            item = apply_bits("or", old, item, item.high)
        self._registers[0].write_value(item, self._mask)

    def _read_registers(self) -> Value:
        value = self._registers[-1].read_value()
        if self._is_sorted:
            return value
        count = replace(value, operand=apply_operation("llvm.ctpop", value.element, value.operand))
        return count.with_range(0, value.high.bit_length())


_ACCUMULATOR_TYPES: dict[str, type[Accumulator]] = {
    "count": _Sum,
    "sum": _Sum,
    "min": _Extreme,
    "max": _Extreme,
    "first": _First,
    "count_distinct": _DistinctCount,
}


def create_accumulator(
    aggregate: Aggregate, rows: Rows, row: Row, may_be_empty: bool
) -> Accumulator:
    """Return the Accumulator of an aggregate that does not need a sort."""
    return _ACCUMULATOR_TYPES[aggregate.function](aggregate, rows, row, may_be_empty)
