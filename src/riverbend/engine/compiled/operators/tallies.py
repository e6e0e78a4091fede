"""Adds rows to a table of counts and sums in %totals, which all tiles share.

A table with few entries is updated by masked vector additions. Otherwise the rows are compressed
into a queue, which is added to the table after the tile that fills it.
"""

import functools
from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

from riverbend.engine.compiled.ir.control import (
    ZERO,
    Counter,
    Scalar,
    branch_if,
    compute_address,
    load_scalar,
    loop_over,
    scale_frequency,
    store_scalar,
)
from riverbend.engine.compiled.ir.function import (
    Element,
    add_lane_cycles,
    append_line,
    call_intrinsic,
    count_registers,
    emit,
    emit_effect,
    get_bit_count,
    get_function,
    slice_vector,
)
from riverbend.engine.compiled.ir.masks import Mask
from riverbend.engine.compiled.ir.memory import (
    allocate_scratch,
    create_integer_register,
    load_vector,
)
from riverbend.engine.compiled.ir.values import (
    Value,
    apply_bits,
    broadcast_scalar,
    format_constant,
    select_value,
    to_value,
)

_FLUSH_ROW_COUNT = 2048
# The queued slots are transposed into bit planes of this many rows.
_PLANE_BITS = 512
# Each total has several copies, so that consecutive additions do not wait for each other.
_VECTOR_COPY_COUNT, _SCALAR_COPY_COUNT = _PLANE_BITS // 64, 4
# The most slots that a flush counts by bit planes, or adds in one pass over the queue for each.
_MAX_PLANE_SLOT_COUNTS = {"avx512": 256, "avx2": 64, "portable": 0}
_MAX_PASS_SLOT_COUNTS = {"avx512": 32, "avx2": 8, "portable": 0}
_MAX_DIRECT_COST, _MAX_COPIED_SLOT_COUNT = 8, 256
# The cycles of one addition that waits for the previous one, or that misses the caches.
_ADDITION_CYCLES, _CACHE_MISS_CYCLES, _MAX_CACHED_TOTAL_COUNT = 8, 300, 4096


def _allocate_totals(count: int) -> int:
    function = get_function()
    function.total_count += count
    return function.total_count - count


def _add_scalar(address: str, amount: Scalar | int) -> None:
    store_scalar(load_scalar(address) + amount, address)


def _add_vector(address: str, operand: str, length: int) -> None:
    vector = f"<{length} x i64>"
    old = emit_effect(f"load {vector}, ptr {address}, align 1", 0.5)
    append_line(
        f"store {vector} {emit(f'add {vector} {old}, {operand}', 0.5)}, ptr {address}, align 1", 1
    )


def _add_lanes(address: str, value: Value) -> None:
    """Add an unsigned integer to the _VECTOR_COPY_COUNT totals at address."""
    length = get_function().lane_count
    value = value.with_range(0, value.high * max(length // _VECTOR_COPY_COUNT, 1))
    operand, element = value.operand, value.element
    while length > _VECTOR_COPY_COUNT:
        halves = (range(length // 2), range(length // 2, length))
        first, second = (slice_vector(operand, element, length, half) for half in halves)
        operand, length = emit(f"add <{length // 2} x {element}> {first}, {second}", 1), length // 2
    if element != "i64":
        operand = emit(f"zext <{length} x {element}> {operand} to <{length} x i64>", 1)
    _add_vector(address, operand, length)


class Tally:
    """A count and some sums for each of slot_count slots. Its rows are added at one point.

    One patient adds at most max_row_count rows.
    """

    def __init__(
        self, mask: Mask, slot: Value, slot_count: int, addends: Sequence[Value], max_row_count: int
    ) -> None:
        """Add the rows of mask to their slots. addends are unsigned and have at most 32 bits."""
        function = get_function()
        instruction_set, self._slot_count = function.instruction_set, slot_count
        self._width, self._queues = 1 + len(addends), list[tuple[str, Value]]()
        cost = slot_count * (1 + 3 * len(addends)) * (1 if max_row_count == 1 else 2)
        is_direct = slot_count == 1 or cost <= _MAX_DIRECT_COST
        self._flush, self._copy_count = self._flush_by_row, 1
        is_cached = slot_count * self._width <= _MAX_CACHED_TOTAL_COUNT
        # What a flush spends on each row.
        self._row_cycles = self._width * _ADDITION_CYCLES + (
            0.0 if is_cached else _CACHE_MISS_CYCLES
        )
        if is_direct or (not addends and slot_count <= _MAX_PLANE_SLOT_COUNTS[instruction_set]):
            self._flush, self._copy_count = self._flush_by_planes, _VECTOR_COPY_COUNT
            self._row_cycles = (0.5 + slot_count / 128) * count_registers("i16")
        elif slot_count <= _MAX_PASS_SLOT_COUNTS[instruction_set]:
            self._flush, self._copy_count = self._flush_by_slot, _VECTOR_COPY_COUNT
            self._row_cycles = (
                slot_count * self._width * count_registers("i64") / function.lane_count
            )
        elif slot_count <= _MAX_COPIED_SLOT_COUNT:
            self._copy_count = _SCALAR_COPY_COUNT
        self._total_count = slot_count * self._width * self._copy_count
        self._first_total = _allocate_totals(self._total_count)
        if is_direct:
            self._add_directly(mask, slot, addends)
        else:
            self._append_rows(mask, [slot.with_range(0, slot_count), *addends], max_row_count)

    def _locate_total(self, slot: Scalar | int, column: int) -> str:
        base = compute_address("%totals", self._first_total + column * self._copy_count, 8)
        return compute_address(base, slot, 8 * self._width * self._copy_count)

    def _add_directly(self, mask: Mask, slot: Value, addends: Sequence[Value]) -> None:
        for index in range(self._slot_count):
            lanes = mask & slot.equals(index) if self._slot_count > 1 else mask
            _add_scalar(self._locate_total(index, 0), lanes.pack_bits().count_bits())
            for column, addend in enumerate(addends, 1):
                _add_lanes(self._locate_total(index, column), select_value(lanes, addend, 0))

    def _append_rows(self, mask: Mask, values: Sequence[Value], max_row_count: int) -> None:
        function = get_function()
        self._capacity = _FLUSH_ROW_COUNT + function.lane_count * max_row_count
        self._max_row_count, self._length = max_row_count, Counter(ZERO, function.entry)
        length, bits = self._length.read_count(), mask.pack_bits()
        # A store that spans cache lines is slower. So that one kept row does not slow all later
        # steps without any, those write to whole lines past the queue.
        spare_index = self._capacity + -self._capacity % function.lane_count
        index = bits.choose(length, spare_index)
        for value in values:
            is_narrow = function.instruction_set != "portable" and value.high < 2**16
            element: Element = "i16" if is_narrow else "i32"
            size = get_bit_count(element) // 8
            queue = allocate_scratch((self._capacity + _PLANE_BITS) * size)
            self._queues.append((queue, Value("", element, 0, value.high)))
            _compress_lanes(
                value.convert(element), element, bits, compute_address(queue, index, size)
            )
        self._length.write_count((length + bits.count_bits()).limit(self._capacity))

    def flush_queue(self, is_last_tile: Scalar) -> None:
        """After a tile, add the queued rows if there are many or if the call ends."""
        if not self._queues:
            return
        add_lane_cycles(self._max_row_count * self._row_cycles)
        length = self._length.read_count()
        with scale_frequency(0), branch_if((length > _FLUSH_ROW_COUNT - 1) | is_last_tile):
            self._flush(length)
            self._length.write_count(ZERO)

    def _locate_entry(self, column: int, index: Scalar) -> str:
        queue, template = self._queues[column]
        return compute_address(queue, index, get_bit_count(template.element) // 8)

    def _load_entries(self, column: int, first_index: Scalar) -> Value:
        template = self._queues[column][1]
        operand = load_vector(self._locate_entry(column, first_index), template.element)
        return template.with_operand(operand)

    def _pad_slots(self, length: Scalar, count: int) -> None:
        """Append count entries with the slot slot_count, which is not in the table."""
        element = self._queues[0][1].element
        padding = f"<{count} x {element}> {format_constant(self._slot_count, element)}"
        append_line(f"store {padding}, ptr {self._locate_entry(0, length)}, align 1")

    def _flush_by_row(self, length: Scalar) -> None:
        def add_entry(index: Scalar, copy: int) -> None:
            slot, *addends = (
                load_scalar(self._locate_entry(column, index), template.element)
                for column, (_, template) in enumerate(self._queues)
            )
            for column, amount in enumerate([1, *addends]):
                total = self._locate_total(slot.limit(self._slot_count - 1), column)
                _add_scalar(compute_address(total, copy, 8), amount)  # type: ignore[arg-type]

        with loop_over(length // self._copy_count, 0) as group:
            for copy in range(self._copy_count):
                add_entry(group * self._copy_count + copy, copy)
        if self._copy_count > 1:
            with loop_over(length & self._copy_count - 1, 0) as index:
                add_entry(length - 1 - index, 0)

    def _flush_by_slot(self, length: Scalar) -> None:
        lane_count = get_function().lane_count
        max_count = self._capacity // lane_count + 1
        self._pad_slots(length, lane_count)
        with loop_over(Scalar(str(self._slot_count)), 0) as slot:
            with loop_over((length + lane_count - 1) // lane_count, 0) as index:
                slots, *addends = (
                    self._load_entries(column, index * lane_count) for column in range(self._width)
                )
                lanes, sums = slots.equals(broadcast_scalar(slot, 0, slots.high)), []
                for addend in (to_value(1), *addends):
                    sums.append(create_integer_register(0, addend.high * max_count))
                    sums[-1].add_value(addend, lanes)
            for column, register in enumerate(sums):
                _add_lanes(self._locate_total(slot, column), register.read_value())

    def _flush_by_planes(self, length: Scalar) -> None:
        """Transpose the slots into bit planes, and count each slot's rows by population counts."""
        lane_count, vector = get_function().lane_count, f"<{_VECTOR_COPY_COUNT} x i64>"
        planes = [
            allocate_scratch((self._capacity + _PLANE_BITS) // 8)
            for _ in range(self._slot_count.bit_length())
        ]
        self._pad_slots(length, _PLANE_BITS)
        group_count = (length + _PLANE_BITS - 1) // _PLANE_BITS
        with loop_over(group_count * (_PLANE_BITS // lane_count), 0) as index:
            slots = self._load_entries(0, index * lane_count)
            for bit, plane in enumerate(planes):
                is_set = ~apply_bits(
                    "and", slots, 1 << bit, 2 ** get_bit_count(slots.element) - 1
                ).equals(0)
                address = compute_address(plane, index, lane_count // 8)
                store_scalar(is_set.pack_bits(), address, f"i{lane_count}")

        def count_rows(rows: str, bit: int, first_slot: int) -> None:
            if bit < 0:
                counts = call_intrinsic(
                    f"llvm.ctpop.v{_VECTOR_COPY_COUNT}i64", vector, 0, (vector, rows)
                )
                _add_vector(self._locate_total(first_slot, 0), counts, _VECTOR_COPY_COUNT)
                return
            ones = emit(f"and {vector} {rows}, {words[bit]}", 0)
            count_rows(emit(f"xor {vector} {rows}, {ones}", 0), bit - 1, first_slot)
            if first_slot + (1 << bit) < self._slot_count:
                count_rows(ones, bit - 1, first_slot + (1 << bit))

        with loop_over(group_count, 0) as group:
            addresses = (compute_address(plane, group, _PLANE_BITS // 8) for plane in planes)
            words = [emit_effect(f"load {vector}, ptr {item}, align 1", 0) for item in addresses]
            count_rows("splat (i64 -1)", len(planes) - 1, 0)

    def read_totals(self, totals: NDArray[np.int64]) -> NDArray[np.int64]:
        """Return the table by slot and column, after a scan. Column 0 has the counts."""
        table = totals[self._first_total :][: self._total_count]
        result: NDArray[np.int64] = table.reshape(self._slot_count, self._width, -1).sum(2)
        return result


def _compress_lanes(operand: str, element: Element, bits: Scalar, address: str) -> None:
    """Store the lanes whose bits are set at address, followed by arbitrary ones."""
    function, size = get_function(), get_bit_count(element) // 8
    width = {"avx512": 64 // size, "avx2": 8, "portable": 1}[function.instruction_set]
    piece_type = f"<{width} x {element}>"
    for first in range(0, function.lane_count, width):
        piece = slice_vector(operand, element, function.lane_count, range(first, first + width))
        piece_bits = (bits >> first) & 2**width - 1
        if function.instruction_set == "avx512":
            mask_type = f"<{width} x i1>"
            mask = emit(f"bitcast i{width} {piece_bits.truncate(f'i{width}')} to {mask_type}", 0.5)
            arguments = (piece_type, piece), (piece_type, piece), (mask_type, mask)
            name = f"llvm.x86.avx512.mask.compress.v{width}{element}"
            piece = call_intrinsic(name, piece_type, 2, *arguments)
        elif function.instruction_set == "avx2":
            piece = _compress_piece(piece, element, piece_bits)
        append_line(f"store {piece_type} {piece}, ptr {address}, align 1", 2)
        address = compute_address(address, piece_bits.count_bits(), size)


def _compress_piece(piece: str, element: Element, bits: Scalar) -> str:
    """Return 8 lanes, of which those whose bits are set come first, by an AVX2 permutation."""
    byte_count, vector = 2 if element == "i16" else 1, f"<8 x {element}>"
    name, order_type = f"shuffles{byte_count}", f"<{8 * byte_count} x i8>"
    get_function().declarations[name] = _format_shuffle_table(name, byte_count)
    entry = compute_address(f"@{name}", bits, 8 * byte_count)
    order = emit(f"load {order_type}, ptr {entry}, align 1", 0.5)
    if element == "i32":
        order = emit(f"zext {order_type} {order} to {vector}", 0.5)
        return call_intrinsic("llvm.x86.avx2.permd", vector, 1, (vector, piece), (vector, order))
    source = order_type, emit(f"bitcast {vector} {piece} to {order_type}", 0)
    piece = call_intrinsic("llvm.x86.ssse3.pshuf.b.128", order_type, 1, source, (order_type, order))
    return emit(f"bitcast {order_type} {piece} to {vector}", 0)


@functools.cache
def _format_shuffle_table(name: str, byte_count: int) -> str:
    """For each mask of 8 lanes, the set lanes come first. Each has byte_count indexes."""
    orders = (sorted(range(8), key=lambda lane: ~mask >> lane & 1) for mask in range(256))
    indexes = [
        byte_count * lane + x for order in orders for lane in order for x in range(byte_count)
    ]
    text = "".join(f"\\{index:02x}" for index in indexes)
    return f'@{name} = internal constant [{len(indexes)} x i8] c"{text}"'
