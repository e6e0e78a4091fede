"""Sorts the rows of each lane with a network, whose comparisons depend only on the step count."""

from collections.abc import Sequence
from functools import partial

from riverbend.engine.compiled.ir.control import (
    ONE,
    ZERO,
    Counter,
    Scalar,
    branch_if,
    loop_over,
    loop_until_exit,
    open_preheader,
    scale_frequency,
)
from riverbend.engine.compiled.ir.function import (
    add_cycles,
    count_registers,
    discard_lines,
    get_function,
)
from riverbend.engine.compiled.ir.masks import TRUE, Mask, unite_masks
from riverbend.engine.compiled.ir.memory import (
    Group,
    IndexArray,
    MaskRegister,
    Register,
    ValueArray,
    create_integer_register,
)
from riverbend.engine.compiled.ir.packing import Codec, Packing, select_words, test_words_less
from riverbend.engine.compiled.ir.values import (
    Value,
    broadcast_scalar,
    compute_maximum,
    compute_minimum,
    read_only_lane,
    reduce_maximum,
    select_value,
    to_value,
)
from riverbend.engine.compiled.operators.rows import RANK, Needed, Rows, list_variables
from riverbend.engine.compiled.scalars.expressions import Row, evaluate
from riverbend.model.expressions import Expression
from riverbend.model.relations import SortKey

# If no lane has more records, insertion is faster. It keeps one operand in registers, and passes
# only that many records. From the second step count on, it never costs more than a network can.
_MAX_INSERTION_STEP_COUNT, _MIN_COSTLIER_STEP_COUNT = 16, 128
# With at most this many registers for a record, a network's group has 8 records, and otherwise 4.
_MAX_RECORD_REGISTER_COUNT = 2
# The groups that pass the last record add at most the work of this many passes.
_INCOMPLETE_PASS_COUNT = 5
# Of a radix sort: the width of a digit, and the wait for the previous record with an equal one.
_DIGIT_BITS, _DIGIT_CYCLES = 8, 4


class WordArrays:
    """One packed record for each step. Its first key_word_count words order it."""

    def __init__(self, word_count: int, key_word_count: int, max_step_count: int) -> None:
        self._arrays = [ValueArray(max_step_count) for _ in range(word_count)]
        self._key_word_count, self._max_step_count = key_word_count, max_step_count

    def store_words(self, step: Scalar, words: Sequence[Value]) -> None:
        """Store the record of step."""
        for array, word in zip(self._arrays, words, strict=True):
            array.store_value(step, word)

    def load_word(self, step: Scalar, word_index: int) -> Value:
        """Return one word of the record of step."""
        return self._arrays[word_index].load_value(step)

    def load_words(self, step: Scalar, group: Group = (0, 1)) -> list[Value]:
        """Return the record of step."""
        return [array.load_value(step, group) for array in self._arrays]

    def gather_words(self, steps: Value) -> list[Value]:
        """Return each lane's record at that lane's step."""
        return [array.gather_value(steps) for array in self._arrays]

    def order_words(
        self, first: Sequence[Value], second: Sequence[Value]
    ) -> tuple[list[Value], list[Value]]:
        """Return the lesser and the greater of two records."""
        if len(first) == 1:
            return [compute_minimum(first[0], second[0])], [compute_maximum(first[0], second[0])]
        count = self._key_word_count
        is_swapped = test_words_less(second[:count], first[:count])
        return select_words(is_swapped, second, first), select_words(is_swapped, first, second)

    def sort_records(self, length: Scalar, count: Scalar) -> None:
        """Sort length records, of which a lane has at most count. Only those are kept."""
        is_short = count < _MAX_INSERTION_STEP_COUNT + 1
        has_network = self._max_step_count > _MAX_INSERTION_STEP_COUNT
        with scale_frequency(self._max_step_count < _MIN_COSTLIER_STEP_COUNT), branch_if(is_short):
            self._sort_by_insertion(length, count)
        if has_network:
            with branch_if(is_short ^ 1):
                has_lanes = get_function().lane_count > 1
                (self._sort_by_network if has_lanes else self._sort_by_digits)(length)

    def _sort_by_insertion(self, length: Scalar, count: Scalar) -> None:
        with loop_over(length, self._max_step_count) as last:
            words = self.load_words(last)
            with open_preheader():
                carried = [Register(word) for word in words]
            for register, word in zip(carried, words, strict=True):
                register.write_value(word)
            with loop_over(
                last.limit(count), min(self._max_step_count, _MAX_INSERTION_STEP_COUNT)
            ) as step:
                pair = self.load_words(step), [register.read_value() for register in carried]
                lesser, greater = self.order_words(*pair)
                self.store_words(step, lesser)
                for register, word in zip(carried, greater, strict=True):
                    register.write_value(word)
            self.store_words(last, [register.read_value() for register in carried])

    def _sort_by_digits(self, length: Scalar) -> None:
        """A radix sort of the only lane, from the last digit of the last word of the key."""
        other = WordArrays(len(self._arrays), self._key_word_count, self._max_step_count)
        for index in reversed(range(self._key_word_count)):
            with discard_lines():
                bit_count = self.load_word(ZERO, index).high.bit_length()
            count = -(-bit_count // (2 * _DIGIT_BITS))
            with loop_over(Scalar(str(count)), count) as pair:
                self._distribute_records(other, length, index, pair * (2 * _DIGIT_BITS))
                other._distribute_records(self, length, index, (pair * 2 + 1) * _DIGIT_BITS)

    def _distribute_records(
        self, target: "WordArrays", length: Scalar, word_index: int, shift: Scalar
    ) -> None:
        """Copy the records to target, in a stable order of one digit."""
        digit_count, total = 1 << _DIGIT_BITS, Counter()
        digits, positions = Scalar(str(digit_count)), IndexArray(digit_count)

        def take_position(word: Value) -> Scalar:
            digit = (read_only_lane(word) >> shift) & digit_count - 1
            positions.store_index(digit, (position := positions.load_index(digit)) + 1)
            add_cycles(_DIGIT_CYCLES)
            return position

        with loop_over(digits, digit_count) as digit:
            positions.store_index(digit, ZERO)
        with loop_over(length, self._max_step_count) as step:
            take_position(self.load_word(step, word_index))
        with loop_over(digits, digit_count) as digit:
            count = positions.load_index(digit)
            positions.store_index(digit, total.read_count())
            total.write_count(total.read_count() + count)
        with loop_over(length, self._max_step_count) as step:
            words = self.load_words(step)
            target.store_words(take_position(words[word_index]), words)

    def _merge_records(self, records: Sequence[list[Value]]) -> list[list[Value]]:
        """Return a bitonic sequence in ascending order. Its length is a power of 2."""
        if not (half := len(records) // 2):
            return list(records)
        lesser, greater = zip(*map(self.order_words, records[:half], records[half:]), strict=True)
        return self._merge_records(lesser) + self._merge_records(greater)

    def _order_records(self, records: Sequence[list[Value]]) -> list[list[Value]]:
        if not (half := len(records) // 2):
            return list(records)
        first, second = self._order_records(records[:half]), self._order_records(records[half:])
        return self._merge_records(first + second[::-1])

    def _sort_by_network(self, length: Scalar) -> None:
        """A bitonic sort, of which each pass applies several stages to a group in registers.

        All steps from length on are one record that exceeds the others.
        """
        with discard_lines():
            template = self.load_words(ZERO)
        register_count = sum(count_registers(word.element) for word in template)
        bit_count = 3 if register_count <= _MAX_RECORD_REGISTER_COUNT else 2
        size, max_length = 1 << bit_count, self._max_step_count
        self.store_words(length, [to_value(word.high) for word in template])
        with loop_over((length + (size - 1)) >> bit_count, -(-max_length // size)) as group:
            steps = [(group * size + index).limit(length) for index in range(size)]
            records = self._order_records(list(map(self.load_words, steps)))
            for step, words in zip(steps, records, strict=True):
                self.store_words(step, words)
        max_levels = range(bit_count + 1, max((max_length - 1).bit_length(), bit_count + 1) + 1)
        max_pass_count = sum(-(-level // bit_count) for level in max_levels)
        max_group_count = max_length / size * (1 + _INCOMPLETE_PASS_COUNT / max_pass_count)
        level_count = ((length - 1) >> bit_count).limit(max_length).compute_bit_length()
        with loop_over(level_count, len(max_levels)) as level:
            pass_count = (level + 2 * bit_count) // bit_count
            with loop_over(pass_count, max_pass_count / len(max_levels)) as number:
                # The last pass of a level may repeat stages, which then change nothing.
                shift = level + 1 - (number * bit_count).limit(level + 1)
                mirror = number.equals(0).choose((ONE << shift + bit_count) - 1, 0)
                self._merge_groups(length, size, ONE << shift, mirror, max_group_count)

    def _merge_groups(
        self, length: Scalar, size: int, distance: Scalar, mirror: Scalar, max_count: float
    ) -> None:
        """Merge each group of size steps that are distance apart.

        Unless mirror is 0, a group's second half is at the steps of its first, xor mirror.
        """
        cursor, half, group_bits = Counter(), size // 2, distance * (size - 1)
        offsets = [distance * index for index in range(size)]
        # Each of the second half is the xor of the group's first step and one of these.
        sources = [
            mirror.choose(x ^ mirror, y) for x, y in zip(offsets, offsets[half:], strict=False)
        ]
        targets = [mirror.choose(x, y) for x, y in zip(sources[::-1], sources, strict=True)]
        with loop_until_exit(max_count) as loop:
            loop.exit_unless((first := cursor.read_count()) < length)
            steps = [(first ^ x).limit(length) for x in (*offsets[:half], *sources, *targets)]
            records = self._merge_records(list(map(self.load_words, steps[:size])))
            for step, words in zip(steps[:half] + steps[size:], records, strict=True):
                self.store_words(step, words)
            cursor.write_count(((first | group_bits) + 1) & (group_bits ^ -1))


class Record:
    """Packs sort keys and other values. A lane without a record sorts after all that have one."""

    def __init__(self, keys: Sequence[Codec], others: Sequence[Codec]) -> None:
        self._codecs = [*keys, *others]
        first_code = keys[0].max_code if keys else 0
        # If the first key can have all its bits set, one more bit marks the absent records.
        self._flag_count = int(first_code & first_code + 1 == 0)
        self._packing = Packing([1] * self._flag_count + [item.max_code for item in self._codecs])
        self._key_word_count = self._packing.word_indexes[self._flag_count + len(keys) - 1] + 1

    def create_arrays(self, max_step_count: int) -> WordArrays:
        """Return arrays for such records."""
        return WordArrays(self._packing.word_indexes[-1] + 1, self._key_word_count, max_step_count)

    def pack_values(self, values: Sequence[Value], mask: Mask) -> list[Value]:
        """Return the words of the keys and the other values, which are absent outside mask."""
        codes = [codec.encode_value(item) for codec, item in zip(self._codecs, values, strict=True)]
        first, *others = self._packing.pack_codes([to_value(0)] * self._flag_count + codes)
        return [select_value(mask, first, first.high), *others]

    def test_present(self, words: Sequence[Value]) -> Mask:
        """Return the lanes that have a record."""
        return ~words[0].equals(words[0].high)

    def get_word_index(self, index: int) -> int:
        """Return which word holds the value at index."""
        return self._packing.word_indexes[self._flag_count + index]

    def unpack_value(self, word: Value, index: int) -> Value:
        """Return the value at index, from its word."""
        code = self._packing.unpack_code(word, self._flag_count + index)
        return self._codecs[index].decode_value(code)


def create_codecs(keys: Sequence[SortKey], row: Row) -> list[Codec]:
    """Return codecs whose codes ascend in the order of keys."""
    return [Codec(evaluate(key.expression, row), key.descending, key.nulls_first) for key in keys]


def sort_rows(rows: Rows, keys: Sequence[SortKey], needed: Needed) -> Rows:
    """Return dense rows in the order of keys, with only the columns needed and those of keys.

    Ties have any order, unless the last key is RANK.
    """
    distinct_keys: dict[Expression, SortKey] = {}
    for key in keys:
        distinct_keys.setdefault(key.expression, key)
    invariants = rows.find_invariants(list_variables(*distinct_keys, *needed))
    key_nodes = [node for node in list_variables(*distinct_keys) if node not in invariants]
    nodes = [node for node in list_variables(*key_nodes, *needed) if node not in invariants]
    length = Counter()
    with rows.iterate_rows() as (_, row):
        values = [evaluate(node, row) for node in nodes]
        codecs = create_codecs([distinct_keys[node] for node in key_nodes], row)
        record = Record(codecs, [Codec(value) for value in values[len(codecs) :]])
        arrays, step = record.create_arrays(rows.max_step_count), length.read_count()
        arrays.store_words(step, record.pack_values(values, row.mask))
        length.write_count(step + row.mask.test_needed())
        counter = create_integer_register(0, rows.max_step_count)
        counter.add_value(to_value(1), row.mask)
    counts = counter.read_value()
    step_count = reduce_maximum(counts) if get_function().skips_steps else length.read_count()
    step_count = step_count.limit(rows.max_step_count)
    arrays.sort_records(length.read_count(), step_count)

    def read_column(step: Scalar, index: int) -> Value:
        return record.unpack_value(arrays.load_word(step, record.get_word_index(index)), index)

    def read_row(step: Scalar) -> Row:
        mask = broadcast_scalar(step, 0, rows.max_step_count) < counts
        readers = {node: partial(read_column, step, index) for index, node in enumerate(nodes)}
        return Row(mask, {**invariants, **readers})

    is_ordered = tuple(keys) == (SortKey(RANK),)
    flags = {"is_ordered": is_ordered, "is_compact": True, "is_dense": True}
    return Rows(step_count, rows.max_step_count, read_row, sorted_by=tuple(keys), **flags)


def order_rows(rows: Rows, needed: Needed) -> Rows:
    """Return rows with their steps in row order."""
    return rows if rows.is_ordered else sort_rows(rows, [SortKey(RANK)], needed)


def follows_row_order(keys: Sequence[SortKey], row: Row) -> bool:
    """Tell whether sorting by keys, and then by row order, gives the row order."""
    stored_count = 0
    for key in keys:
        if key == SortKey(RANK):
            return True
        if (value := evaluate(key.expression, row)).is_uniform:
            continue
        if key.descending or (key.nulls_first and value.valid != TRUE):
            return False
        if value.order_rank == stored_count + 1:
            stored_count += 1
        elif not (value.is_sorted and value.valid == TRUE):
            return False
    return True


def is_sorted_by(rows: Rows, keys: Sequence[SortKey]) -> bool:
    """Tell whether the steps of rows are in the order of keys."""
    if rows.is_single or tuple(keys) == rows.sorted_by[: len(keys)]:
        return True
    invariants = rows.find_invariants(key.expression for key in keys)
    keys = [key for key in keys if key.expression not in invariants]
    return not keys or (rows.is_ordered and rows.probe_row(partial(follows_row_order, keys)))


class ChangeDetector:
    """Within a loop, finds the rows whose keys differ from those of their lane's previous row."""

    def __init__(self, keys: Sequence[Value], mask: Mask) -> None:
        codecs = [Codec(key) for key in keys]
        codes = [codec.encode_value(key) for codec, key in zip(codecs, keys, strict=True)]
        self._codecs, self._registers = codecs, [Register(code) for code in codes]
        self._previous_codes = [register.read_value() for register in self._registers]
        self._has_rows = MaskRegister()
        self.had_rows = self._has_rows.read_mask()
        pairs = zip(codes, self._previous_codes, strict=True)
        # A lane's first row may or may not be among them.
        self.changes = mask & unite_masks(~code.equals(previous) for code, previous in pairs)
        for register, code in zip(self._registers, codes, strict=True):
            register.write_value(code, mask)
        self._has_rows.set_lanes(mask)

    def read_previous_keys(self) -> list[Value]:
        """Return the keys of the previous row."""
        return list(map(Codec.decode_value, self._codecs, self._previous_codes))

    def read_last_keys(self) -> tuple[Mask, list[Value]]:
        """After the loop, return the lanes with a row, and the keys of their last one."""
        codes = (register.read_value() for register in self._registers)
        return self._has_rows.read_mask(), list(map(Codec.decode_value, self._codecs, codes))
