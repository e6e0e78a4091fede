"""Searches in sorted rows, and aggregates over ranges of steps, in n log n time for n rows.

A frame of a window and the matches of a searched join are both such a range.
"""

import contextlib
import itertools
from collections.abc import Callable, Iterator, Sequence
from functools import reduce

from riverbend.engine.compiled.ir.control import ONE, ZERO, Counter, Scalar, loop_over
from riverbend.engine.compiled.ir.function import (
    apply_operation,
    call_intrinsic,
    count_registers,
    format_type,
    get_bit_count,
    get_function,
)
from riverbend.engine.compiled.ir.masks import TRUE, Mask
from riverbend.engine.compiled.ir.memory import ValueArray, create_integer_register
from riverbend.engine.compiled.ir.packing import Codec, Packing, test_words_less
from riverbend.engine.compiled.ir.values import (
    Value,
    apply_bits,
    broadcast_scalar,
    choose_element,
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
_MAX_PIVOT_COUNT, _GROUP_SIZE = 32, 4
# Each further level gathers one node, which has up to this many rows' words in one integer.
_MAX_NODE_WORD_COUNT, _NODE_BITS = 4, 63
# Up to this many steps, comparing with all of them is cheaper than a search.
MAX_UNORDERED_STEP_COUNT = 128
# Codes like those of a row, and the lanes in which the rows with equal codes precede them.
Target = tuple[Sequence[Value], Mask]
# Gives the aggregate over the steps from a start to an end, which is not below the start.
RangeQuery = Callable[[Value, Value], Value]


def create_packing(codes: Sequence[Value]) -> Packing:
    """Return the words of a search. Their last bit is 0 in a row, and 1 after its equals."""
    return Packing([*(code.high for code in codes), 1])


def pack_target(packing: Packing, target: Target) -> list[Value]:
    """Return words that exceed exactly those of the rows that precede target."""
    codes, follows_equals = target
    return packing.pack_codes([*codes, select_value(follows_equals, 1, 0)])


def _end_records(arrays: WordArrays, length: Scalar, template: Sequence[Value]) -> None:
    """Append the records that complete the last group, which exceed those of all rows."""
    for offset in range(_GROUP_SIZE):
        arrays.store_words(length + offset, [to_value(word.high) for word in template])


@contextlib.contextmanager
def _loop_over_groups(
    arrays: WordArrays, length: Scalar, max_length: int
) -> Iterator[list[list[Value]]]:
    """Yield several records in each iteration, which saves most of the loop's own instructions."""
    counts = (length + (_GROUP_SIZE - 1)) // _GROUP_SIZE, -(-max_length // _GROUP_SIZE)
    with loop_over(*counts) as index:
        groups = ((offset, _GROUP_SIZE) for offset in range(_GROUP_SIZE))
        yield [arrays.load_words(index * _GROUP_SIZE, group) for group in groups]


class UnorderedTable:
    """The codes of a few rows in any order, which fit one word."""

    def __init__(self, rows: Rows, compute_codes: Callable[[Row], Sequence[Value]]) -> None:
        self._max_length, length = rows.max_step_count, Counter()
        self._arrays = WordArrays(1, 1, self._max_length + _GROUP_SIZE)
        with rows.iterate_rows() as (_, row):
            codes, step = compute_codes(row), length.read_count()
            self.packing = create_packing(codes)
            (word,) = self.packing.pack_codes(codes)
            self._arrays.store_words(step, [select_value(row.mask, word, word.high)])
            length.write_count(step + row.mask.test_needed())
        self._length = length.read_count()
        _end_records(self._arrays, self._length, [word])

    def test_interval(self, start: Value, end: Value) -> Mask:
        """Return the lanes with a word that is at least start and below end."""
        all_ones = 2 ** get_bit_count(choose_element(0, self.packing.get_max_word(0))) - 1
        with _loop_over_groups(self._arrays, self._length, self._max_length) as records:
            # Below start, the difference wraps around.
            distances = [apply_bits("sub", word, start, all_ones) for (word,) in records]
            least = create_integer_register(0, all_ones, all_ones)
            least.write_value(
                compute_minimum(least.read_value(), reduce(compute_minimum, distances))
            )
        return (start < end) & (least.read_value() < apply_bits("sub", end, start, all_ones))


class SearchTable:
    """The codes of rows, which ascend lexicographically.

    A step without a row repeats the lane's next row. So count_rows needs dense rows.
    """

    def __init__(self, rows: Rows, compute_codes: Callable[[Row], Sequence[Value]]) -> None:
        self._length, self._max_length = rows.step_count, rows.max_step_count
        # With one lane, a gather is an ordinary load.
        self._max_pivot_count = _MAX_PIVOT_COUNT if get_function().lane_count > 1 else _GROUP_SIZE
        with rows.iterate_rows(is_reversed=not rows.is_dense) as (step, row):
            codes = compute_codes(row)
            self.packing = create_packing(codes)
            words = self.packing.pack_codes(codes)
            self._arrays = WordArrays(len(words), len(words), self._max_length + _GROUP_SIZE)
            if rows.is_dense:
                self._arrays.store_words(step, [select_value(row.mask, x, x.high) for x in words])
            else:
                registers = [create_integer_register(0, word.high, word.high) for word in words]
                for register, word in zip(registers, words, strict=True):
                    register.write_value(word, row.mask)
                self._arrays.store_words(step, [register.read_value() for register in registers])
        _end_records(self._arrays, self._length, words)
        self._pivots, self._pivot_count, self._word_bits = self._arrays, self._length, 0
        self._fanout, self._max_level_count = 2, 0
        if len(words) == 1 and get_function().lane_count > 1:
            self._word_bits = words[0].high.bit_length()
            self._fanout = 1 + min(max(_NODE_BITS // self._word_bits, 1), _MAX_NODE_WORD_COUNT)
        while self._max_length // self._fanout**self._max_level_count > self._max_pivot_count:
            self._max_level_count += 1
        if self._max_level_count:
            self._store_pivots(words)
        if self._max_level_count and self._fanout > 2:
            self._store_nodes()

    def _store_pivots(self, template: Sequence[Value]) -> None:
        """Keep each row that ends a stride, which is a power of the fanout."""
        self._stride, self._level_count = ONE, ZERO
        for _ in range(self._max_level_count):
            is_long = self._pivot_count > self._max_pivot_count
            self._pivot_count = is_long.choose(self._pivot_count // self._fanout, self._pivot_count)
            self._stride = is_long.choose(self._stride * self._fanout, self._stride)
            self._level_count += is_long
        self._pivots = WordArrays(len(template), len(template), self._max_pivot_count + _GROUP_SIZE)
        with loop_over(self._pivot_count, self._max_pivot_count) as index:
            self._pivots.store_words(index, self._arrays.load_words((index + 1) * self._stride - 1))
        _end_records(self._pivots, self._pivot_count, template)

    @contextlib.contextmanager
    def _loop_over_levels(self) -> Iterator[tuple[Scalar, Scalar, Scalar]]:
        """Yield the distance of the rows that a level compares, its first node and their number."""
        counters = Counter(self._stride), Counter(), Counter(self._pivot_count + 1)
        with loop_over(self._level_count, self._max_level_count):
            stride, first, count = (counter.read_count() for counter in counters)
            following = stride // self._fanout, first + count, count * self._fanout
            for counter, value in zip(counters, following, strict=True):
                counter.write_count(value)
            yield following[0], first, count

    def _store_nodes(self) -> None:
        """A node has the rows that divide its range of steps into fanout equal ones."""
        word_count, max_stride = self._fanout - 1, self._fanout**self._max_level_count
        max_count = (self._max_length + max_stride) // word_count
        self._nodes, max_node = ValueArray(max_count), 2 ** (word_count * self._word_bits) - 1
        with (
            self._loop_over_levels() as (distance, first, count),
            loop_over(count, max_count / self._max_level_count) as index,
        ):
            node = to_value(0)
            for number in range(word_count):
                step = ((index * self._fanout + number + 1) * distance - 1).limit(self._length)
                word = self._arrays.load_word(step, 0)
                word = apply_bits("shl", word, number * self._word_bits, max_node)
                node = apply_bits("or", node, word, max_node) if number else word
            self._nodes.store_value(first + index, node)

    def _gather_node(self, index: Value, distance: Scalar, first: Scalar) -> list[list[Value]]:
        """Return the records of the node with index in its level."""
        high = 4 * self._max_length
        if self._fanout == 2:
            factor = broadcast_scalar(distance, 1, high)
            step = apply_bits("sub", apply_bits("mul", index * 2 + 1, factor, high), 1, high)
            step = compute_minimum(step, broadcast_scalar(self._length, 0, high))
            return [self._arrays.gather_words(step)]
        node = self._nodes.gather_value(index + broadcast_scalar(first, 0, self._max_length))
        all_ones, shifts = 2**self._word_bits - 1, range(0, node.high.bit_length(), self._word_bits)
        words = (apply_bits("lshr", node, x, node.high) if x else node for x in shifts)
        return [[apply_bits("and", word, all_ones, all_ones)] for word in words]

    def test_interval(self, start: Value, end: Value) -> Mask:
        """Return the lanes with a word that is at least start and below end. Rows have one."""
        (word,) = self._arrays.gather_words(*self._count_words([[start]]))
        return word < end

    def count_rows(self, *targets: Target) -> list[Value]:
        """Return the number of rows before each of targets."""
        return self._count_words([pack_target(self.packing, target) for target in targets])

    def _count_words(self, packed: Sequence[Sequence[Value]]) -> list[Value]:
        max_length, max_pivot_count = self._max_length, min(self._max_length, self._max_pivot_count)
        with _loop_over_groups(self._pivots, self._pivot_count, max_pivot_count) as records:
            counts = [create_integer_register(0, max_length) for _ in packed]
            for (count, target), words in itertools.product(
                zip(counts, packed, strict=True), records
            ):
                count.add_value(to_value(1), test_words_less(words, target))
        if self._max_level_count:
            with self._loop_over_levels() as (distance, first, _):
                for count, target in zip(counts, packed, strict=True):
                    records = self._gather_node(index := count.read_value(), distance, first)
                    count.write_value(apply_bits("mul", index, self._fanout, max_length))
                    for words in records:
                        count.add_value(to_value(1), test_words_less(words, target))
        return [count.read_value() for count in counts]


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
