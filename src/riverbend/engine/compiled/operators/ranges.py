"""Searches in sorted rows, and aggregates over ranges of steps, in n log n time for n rows.

A frame of a window and the matches of a searched join are both such a range.
"""

from collections.abc import Callable, Sequence

from riverbend.engine.compiled.ir.control import ONE, ZERO, Scalar, loop_over
from riverbend.engine.compiled.ir.function import (
    apply_operation,
    call_intrinsic,
    count_registers,
    format_type,
    get_function,
)
from riverbend.engine.compiled.ir.masks import TRUE, Mask
from riverbend.engine.compiled.ir.memory import ValueArray, create_integer_register
from riverbend.engine.compiled.ir.packing import Codec, Packing, test_words_less
from riverbend.engine.compiled.ir.values import (
    Value,
    apply_bits,
    broadcast_scalar,
    clamp_value,
    compute_minimum,
    select_value,
    to_value,
)
from riverbend.engine.compiled.operators.accumulators import (
    create_sum_register,
    join_sums,
    split_addend,
)
from riverbend.engine.compiled.operators.rows import Rows
from riverbend.engine.compiled.operators.sorting import Record, WordArrays, create_codecs
from riverbend.engine.compiled.scalars.expressions import Row, evaluate, test_condition
from riverbend.model.expressions import Expression
from riverbend.model.relations import Aggregate, SortKey

# A search first compares with up to this many evenly spaced steps, which needs no gather.
_MAX_PIVOT_COUNT = 64
# Codes like those of a row, and the lanes in which the rows with equal codes precede them.
Target = tuple[Sequence[Value], Mask]
# Gives the aggregate over the steps from a start to an end, which is not below the start.
RangeQuery = Callable[[Value, Value], Value]


class SearchTable:
    """The codes of dense rows, which ascend lexicographically."""

    def __init__(self, rows: Rows, compute_codes: Callable[[Row], Sequence[Value]]) -> None:
        self._length, self._max_length = rows.step_count, rows.max_step_count
        with rows.iterate_rows() as (step, row):
            codes = compute_codes(row)
            # A last bit, which is 0 in each row, places a target before or after its equals.
            self._packing = Packing([*(code.high for code in codes), 1])
            words = self._packing.pack_codes(codes)
            self._arrays = WordArrays(len(words), len(words), self._max_length)
            self._arrays.store_words(step, [select_value(row.mask, x, x.high) for x in words])
        self._arrays.store_words(self._length, [to_value(word.high) for word in words])
        self._pivots, self._pivot_count, self._level_count = self._arrays, self._length, ZERO
        if self._max_length > _MAX_PIVOT_COUNT:
            self._level_count = (
                (self._length - (self._length > 0)) // _MAX_PIVOT_COUNT
            ).compute_bit_length()
            self._pivots = WordArrays(len(words), len(words), _MAX_PIVOT_COUNT)
            self._pivot_count = (self._length >> self._level_count).limit(_MAX_PIVOT_COUNT)
            with loop_over(self._pivot_count, _MAX_PIVOT_COUNT) as index:
                step = ((index + 1) << self._level_count) - 1
                self._pivots.store_words(index, self._arrays.load_words(step))

    def count_rows(self, *targets: Target) -> list[Value]:
        """Return the number of rows before each of targets."""
        max_length, max_pivot_count = self._max_length, min(self._max_length, _MAX_PIVOT_COUNT)
        packed = [self._packing.pack_codes([*codes, select_value(x, 1, 0)]) for codes, x in targets]
        with loop_over(self._pivot_count, max_pivot_count) as index:
            words = self._pivots.load_words(index)
            counts = [create_integer_register(0, 2 * max_length) for _ in targets]
            for count, target in zip(counts, packed, strict=True):
                count.add_value(to_value(1), test_words_less(words, target))
        if max_length > _MAX_PIVOT_COUNT:
            stride, length = (
                broadcast_scalar(x, 0, max_length) for x in (ONE << self._level_count, self._length)
            )
            for count in counts:
                count.write_value(apply_bits("mul", count.read_value(), stride, 2 * max_length))
            max_level_count = ((max_length - 1) // _MAX_PIVOT_COUNT).bit_length()
            with loop_over(self._level_count, max_level_count, is_reversed=True) as level:
                distance = broadcast_scalar(ONE << level, 1, max_length)
                for count, target in zip(counts, packed, strict=True):
                    steps = compute_minimum(count.read_value() + (distance - 1), length)
                    count.add_value(
                        distance, test_words_less(self._arrays.gather_words(steps), target)
                    )
        return [count.read_value().with_range(0, max_length) for count in counts]


def encode_bound(codec: Codec, bound: Value, includes_equal: bool) -> tuple[Value, Mask]:
    """Return the last code and the mask of a Target, for any integer and an integer key."""
    low, high = codec.template.low, codec.template.high
    is_before, is_after = (bound < low, bound > high)[:: -1 if codec.is_descending else 1]
    code = codec.encode_value(clamp_value(bound, low, high).with_validity(TRUE))
    return code, ~is_before if includes_equal else is_after


def create_picker(rows: Rows, node: Expression) -> Callable[[Value], Value]:
    """Return a function that gives the value of node at each lane's step."""
    codes = ValueArray(rows.max_step_count)
    with rows.iterate_rows() as (step, row):
        codec = Codec(evaluate(node, row).forget_order())
        codes.store_value(step, codec.encode_value(codec.template))
    return lambda steps: codec.decode_value(codes.gather_value(steps))


def create_prefix_sums(
    rows: Rows, compute_addend: Callable[[Row], Value]
) -> Callable[[Value, Value], Value]:
    """Return the query for the sum of an integer. NULL adds nothing."""
    with rows.iterate_rows() as (step, row):
        value = compute_addend(row)
        addends = split_addend(value, rows.max_step_count)
        totals = [create_sum_register(addend, rows.max_step_count) for addend in addends]
        arrays = [ValueArray(rows.max_step_count) for _ in addends]
        for total, addend, array in zip(totals, addends, arrays, strict=True):
            total.add_value(addend, row.mask & value.valid)
            array.store_value(step + 1, total.read_value())
    for array in arrays:
        array.store_value(ZERO, to_value(0))

    def subtract_sums(array: ValueArray, start: Value, end: Value) -> Value:
        total = array.gather_value(end)
        if not start.high:
            return total
        # The difference is itself a sum of those addends, so it has their range.
        operands = total.operand, array.gather_value(start).operand
        return total.with_operand(apply_operation("sub", total.element, *operands))

    return lambda start, end: join_sums([subtract_sums(array, start, end) for array in arrays])


def _compute_level(length: Value) -> Value:
    vector, name = format_type("i32"), f"llvm.ctlz.v{get_function().lane_count}i32"
    arguments = (vector, apply_bits("or", length, 1, 2**31).operand), ("i1", "false")
    zeros = Value(
        call_intrinsic(name, vector, 4 * count_registers("i32"), *arguments), "i32", 0, 31
    )
    return to_value(31) - zeros


def _create_sparse_table(rows: Rows, aggregate: Aggregate) -> RangeQuery:
    """Level k holds the least record of the 2**k steps from each step on."""
    assert aggregate.argument
    length, max_length = rows.step_count, rows.max_step_count
    keys = aggregate.order_by or (SortKey(aggregate.argument, aggregate.function == "max"),)
    with rows.iterate_rows() as (step, row):
        value = evaluate(aggregate.argument, row).forget_order()
        mask = row.mask & test_condition(aggregate.condition, row)
        if aggregate.order_by:
            codecs, others = create_codecs(keys, row), [Codec(value)]
        else:
            mask, others = mask & value.valid, []
            codecs = [Codec(value.with_validity(TRUE), keys[0].descending)]
        record, values = Record(codecs, others), [item.template for item in (*codecs, *others)]
        arrays = record.create_arrays(max_length * max_length.bit_length())
        arrays.store_words(step, record.pack_values(values, mask))
    with loop_over((length >> 1).compute_bit_length(), max_length.bit_length() - 1) as level:
        distance, base = Scalar("1") << level, level * length
        with loop_over(length + 1 - distance * 2, max_length) as step:
            pair = arrays.load_words(base + step), arrays.load_words(base + step + distance)
            arrays.store_words(base + length + step, arrays.order_words(*pair)[0])

    def find_least(start: Value, end: Value) -> Value:
        level = _compute_level((end - start).with_range(0, max_length))
        base = level * broadcast_scalar(length, 0, max_length)
        last = end - apply_bits("shl", to_value(1), level, 2**31)
        words = arrays.order_words(*(arrays.gather_words(base + item) for item in (start, last)))[0]
        index = len(values) - 1
        result = record.unpack_value(words[record.get_word_index(index)], index)
        return result.mask_lanes((start < end) & record.test_present(words))

    return find_least


def _find_edge(aggregate: Aggregate, ascending: Sequence[Expression]) -> int | None:
    """Return 0 or 1 if the aggregate is the argument of a range's first or last row."""
    if aggregate.condition:
        return None
    if aggregate.function != "first":
        return int(aggregate.function == "max") if aggregate.argument in ascending[:1] else None
    directions = {key.descending for key in aggregate.order_by}
    nodes = [key.expression for key in aggregate.order_by]
    return int(directions.pop()) if len(directions) == 1 and nodes == list(ascending) else None


def create_range_query(
    rows: Rows, aggregate: Aggregate, ascending: Sequence[Expression]
) -> RangeQuery:
    """Return the query for a count, sum, min, max or first over dense rows.

    The order_by of `first` has no ties. Within a range, the steps ascend in the lexicographic
    order of `ascending`, which are never NULL.
    """
    argument, condition = aggregate.argument, aggregate.condition

    def read_addend(row: Row) -> Value:
        value = evaluate(argument, row) if argument else to_value(1)
        return value.mask_lanes(test_condition(condition, row))

    if aggregate.function not in ("count", "sum"):
        assert argument
        if (edge := _find_edge(aggregate, ascending)) is None:
            return _create_sparse_table(rows, aggregate)
        pick = create_picker(rows, argument)
        return lambda start, end: pick(end - 1 if edge else start).mask_lanes(start < end)

    def count_rows(start: Value, end: Value) -> Value:
        return (end - start).with_range(0, rows.max_step_count)

    count: RangeQuery = count_rows
    if rows.probe_row(read_addend).valid != TRUE:
        count = create_prefix_sums(rows, lambda row: to_value(1).mask_lanes(read_addend(row).valid))
    if aggregate.function == "count":
        return count
    compute_sum = create_prefix_sums(rows, read_addend)
    return lambda start, end: compute_sum(start, end).mask_lanes(count(start, end) > 0)
