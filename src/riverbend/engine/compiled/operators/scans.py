"""Reads the stored columns of one tile. storage/tiles/tile_set.py describes the arrays."""

from collections.abc import Callable, Hashable, Mapping
from dataclasses import replace
from functools import partial
from typing import Literal, NamedTuple

from riverbend.engine.compiled.ir.control import (
    ONE,
    ZERO,
    Counter,
    Scalar,
    compute_address,
    load_scalar,
    loop_over,
)
from riverbend.engine.compiled.ir.derived import Dictionary, derive_stored_texts
from riverbend.engine.compiled.ir.function import (
    Anchor,
    Element,
    add_cycles,
    append_line,
    cast_vector,
    format_call,
    get_function,
    memoize,
)
from riverbend.engine.compiled.ir.inputs import pass_array, pass_array_length
from riverbend.engine.compiled.ir.masks import TRUE, Mask, unpack_bits
from riverbend.engine.compiled.ir.memory import load_vector
from riverbend.engine.compiled.ir.values import (
    Value,
    apply_bits,
    broadcast_scalar,
    select_value,
    to_boolean,
    to_value,
)
from riverbend.engine.compiled.operators.rows import ORDINAL, Rows, create_single_rows
from riverbend.engine.compiled.scalars.expressions import ColumnReader, Row
from riverbend.engine.compiled.scalars.lookups import derive_constant
from riverbend.model.expressions import Expression
from riverbend.model.relations import Scan
from riverbend.model.tie_order import list_sort_columns
from riverbend.query.functions import NOMINAL_DICTIONARY_SIZE
from riverbend.storage.format import StoredColumn, get_bit_width
from riverbend.storage.snapshot import Snapshot
from riverbend.storage.tiles.tile_set import (
    LANE_COUNT,
    SEEDS_NAME,
    get_heavy_steps_name,
    get_offsets_name,
    get_presence_name,
    list_column_array_names,
)

_PREFETCH_BYTES, _CACHE_LINE_BYTES, _HEAVY_STEP_BYTES = 2048, 64, 8
# One core's share of the bandwidth of main memory, and of the last cache.
_BYTES_PER_CYCLE, _CACHED_BYTES_PER_CYCLE = 4, 12
# All columns of a tile up to this high stay in the second-level cache.
_MAX_CACHED_STEP_COUNT = 512
# All smaller dictionaries share one class of sizes.
_MIN_DICTIONARY_BITS = 11
_ELEMENTS: dict[int, Element] = {8: "i8", 16: "i16", 32: "i32", 64: "i64"}


class StoredArray(NamedTuple):
    """An array with an entry for each slot. column is empty for the bitmap of present rows."""

    table: str
    column: str
    name: str
    step_bytes: int


class StepCount(NamedTuple):
    """Stands for the number of whole steps that all of a table's arrays have in a segment."""

    table: str


class HeavyStepBound(NamedTuple):
    """Stands for the first of a table's heavy steps in a segment, or for their number."""

    table: str
    kind: Literal["first", "count"]


class NullCode(NamedTuple):
    """Stands for the value_count of a column, which depends on the rows."""

    table: str
    column: str


def _bound_value_count(stored: StoredColumn, is_text: bool) -> int:
    """Return a bound of a private value_count, which changes only where that is a power of 2."""
    if stored.plane_count:
        return 1 << stored.plane_count
    bit_count = get_bit_width(stored.value_count)
    if is_text:
        bit_count = min(bit_count, max(stored.value_count.bit_length(), _MIN_DICTIONARY_BITS))
    return (1 << min(bit_count, 31)) - 1


def _count_own_steps(count: Scalar, max_count: int, read_row: Callable[[Scalar], Row]) -> Scalar:
    """Return the rows of the only lane, by bisection. No other patient then affects her time."""
    own_count = Counter()
    with loop_over(count.compute_bit_length(), max_count.bit_length(), is_reversed=True) as level:
        candidate = own_count.read_count() + (ONE << level)
        has_row = (candidate < count + 1) & read_row(candidate - 1).mask.test_any()
        own_count.write_count(has_row.choose(candidate, own_count.read_count()))
    return own_count.read_count()


class TileReader:
    """Reads one tile, of which a function with one lane reads only the patient in `lane`.

    No table has more than max_step_count steps in a tile that is read. A heavy tile has a
    min_step_count, to which empty steps extend each table.
    """

    def __init__(
        self, snapshot: Snapshot, tile: Scalar, max_step_count: int, min_step_count: Scalar | None
    ) -> None:
        self._snapshot, self._tile, self._max_step_count = snapshot, tile, max_step_count
        self._min_step_count, self._is_heavy = min_step_count or ZERO, min_step_count is not None
        self._tables = [snapshot.get_table(item.table) for item in snapshot.schema.list_tables()]
        self.lane, self._read_keys = ZERO, set[Hashable]()
        # By table: a position in the first loop over all its steps, and the step there.
        self._streams: dict[str, tuple[Anchor, Scalar]] = {}

    def count_steps(self, table_index: int) -> Scalar:
        """Return the number of steps of a table, with those that extend it."""
        count, minimum = self._locate_steps(table_index)[1], self._min_step_count
        return (count < minimum).choose(minimum, count) if self._is_heavy else count

    def _locate_steps(self, table_index: int) -> tuple[Scalar, Scalar]:
        """Return the first step and the number of stored ones. Heavy steps count from 0."""
        name = self._tables[table_index].schema.table

        def load_offsets() -> tuple[Scalar, Scalar]:
            array = pass_array(get_offsets_name(name))
            steps = [load_scalar(compute_address(array, self._tile + x, 4), "i32") for x in (0, 1)]
            if self._is_heavy:
                steps = [x - pass_array_length(HeavyStepBound(name, "first")) for x in steps]
            key = HeavyStepBound(name, "count") if self._is_heavy else StepCount(name)
            total = pass_array_length(key)
            first, end = (step.limit(total) for step in steps)
            return first, (end - first).limit(total - first)

        return memoize((self, name), load_offsets)

    def _read_heavy_step(self, table: str, step: Scalar, is_stored: Scalar) -> tuple[Scalar, Mask]:
        """Return a step's first slot, and its lanes with a row. The others have any codes."""
        entry = compute_address(pass_array(get_heavy_steps_name(table)), step, _HEAVY_STEP_BYTES)
        self._count_read(table, _HEAVY_STEP_BYTES)
        slot, bits = (load_scalar(compute_address(entry, x, 4), "i32") for x in (0, 1))
        slot = slot.limit(pass_array_length(StepCount(table)) * LANE_COUNT)
        return slot, unpack_bits(is_stored.choose(bits, 0) >> self.lane)

    def read_seeds(self) -> Value:
        """Return each patient's seed."""
        add_cycles(2 * LANE_COUNT / _BYTES_PER_CYCLE)
        address = compute_address(pass_array(SEEDS_NAME), self._tile, 2 * LANE_COUNT)
        return self._load_codes(address, 16, 2**16 - 1)

    def scan_rows(self, admitted: Mask, row_limits: Mapping[int, int], scan: Scan) -> Rows:
        """Return the rows of the patients in admitted, who are within row_limits by a scan's id."""
        table = self._tables[scan.table_index]
        name, (first, count) = table.schema.table, self._locate_steps(scan.table_index)
        max_count = min(self._max_step_count, table.schema.get_patient_row_limit())
        if get_function().lane_count == 1:
            max_count = min(max_count, max(row_limits.get(id(scan), max_count), 2))

        def read_row(index: Scalar) -> Row:
            # The arrays are padded, so the step after the last one is readable.
            step = first + index.limit(count)
            if self._is_heavy:
                step, mask = self._read_heavy_step(name, step, index < count)
            else:
                self._start_stream(name, step, max_count)
                mask = self._load_plane(name, "", get_presence_name(name), step)
            readers: dict[Expression, ColumnReader] = {
                column: partial(self._load_column, table, table.columns[source], step)
                for column, source in zip(scan.columns, scan.sources, strict=True)
            }
            readers[ORDINAL] = partial(broadcast_scalar, index, 0, max_count - 1)
            return Row(mask & admitted, readers)

        if max_count == 1:
            row = read_row(ZERO)
            return create_single_rows(row.select_lanes(broadcast_scalar(count, 0, 1) > 0))
        step_count = self.count_steps(scan.table_index).limit(max_count)
        if get_function().lane_count == 1:
            step_count = _count_own_steps(step_count, max_count, read_row)
        return Rows(replace(step_count, is_fixed=True), max_count, read_row, is_dense=True)

    def _start_stream(self, table: str, step: Scalar, max_step_count: int) -> None:
        function = get_function()
        is_whole = function.frequency == max_step_count and not function.depends_on_values
        is_whole &= function.lane_count > 1
        if is_whole and max_step_count <= _MAX_CACHED_STEP_COUNT and table not in self._streams:
            self._streams[table] = Anchor(), step

    def _locate_step(self, array: StoredArray, step: Scalar) -> str:
        """Return the address of a light step, or of the byte with a heavy step's first slot."""
        base, slot_bytes = pass_array(array), array.step_bytes // LANE_COUNT
        if not self._is_heavy:
            return compute_address(base, step, array.step_bytes)
        return compute_address(base, step if slot_bytes else step >> 3, slot_bytes or 1)

    def _fetch_step(self, array: StoredArray, step: Scalar) -> None:
        """Have the table's first loop prefetch array, so that no loop that skips steps waits."""

        def prefetch_lines(step: Scalar) -> None:
            self._count_read(array, array.step_bytes)
            address = self._locate_step(array, step)
            # The processor's own prefetcher suffices for bitmaps.
            is_wide = array.step_bytes > LANE_COUNT // 8 and get_function().lane_count > 1
            for offset in range(0, array.step_bytes * is_wide, _CACHE_LINE_BYTES):
                target = "ptr", compute_address(address, _PREFETCH_BYTES + offset, 1)
                options = (("i32", item) for item in "031")
                append_line(format_call("llvm.prefetch.p0", "void", target, *options), 0.5)

        if stream := self._streams.get(array.table):
            stream[0].emit_here((self, array), partial(prefetch_lines, stream[1]))
        else:
            memoize((self, array, step), partial(prefetch_lines, step))

    def _count_read(self, key: Hashable, byte_count: int) -> None:
        """Each step of an array comes from main memory once, and then from a cache."""
        function, max_count = get_function(), self._max_step_count
        share = (key not in self._read_keys) * max_count / max(function.frequency, max_count)
        if function.frequency >= max_count:
            self._read_keys.add(key)
        cycles = byte_count * (share / _BYTES_PER_CYCLE + (1 - share) / _CACHED_BYTES_PER_CYCLE)
        add_cycles(cycles)
        # A heavy step has its whole entry, however few its rows are.
        function.read_cycles += cycles * function.frequency * isinstance(key, StoredArray)

    def _load_plane(self, table: str, column: str, name: str, step: Scalar) -> Mask:
        array = StoredArray(table, column, name, LANE_COUNT // 8)
        address = self._locate_step(array, step)
        self._fetch_step(array, step)
        if self._is_heavy:
            return unpack_bits(load_scalar(address) >> (step & 7) >> self.lane)
        return unpack_bits(load_scalar(address, f"i{LANE_COUNT}") >> self.lane)

    def _load_codes(self, address: str, bit_width: int, max_code: int) -> Value:
        stored = _ELEMENTS[bit_width]
        if get_function().lane_count == 1:
            address = compute_address(address, self.lane, bit_width // 8)
        element = "i16" if bit_width == 8 else stored
        operand = cast_vector("zext", load_vector(address, stored), stored, element)
        return Value(operand, element, 0, max_code).with_range(0, max_code)

    def _load_column(self, table: Snapshot, stored: StoredColumn, step: Scalar) -> Value:
        schema, bit_width = table.schema, get_bit_width(stored.value_count)
        column, value_count = schema.get_column(stored.name), stored.value_count
        names = list_column_array_names(schema.table, stored)
        dictionary, null_code = None, to_value(value_count)
        if column.values:
            dictionary = Dictionary.create(derive_constant(stored.dictionary), 0, 0)
        elif column.type in ("text", "identifier"):
            value_count = _bound_value_count(stored, column.type == "text")
            code = pass_array_length(NullCode(schema.table, stored.name))
            null_code = broadcast_scalar(code, 0, value_count)
            if column.type == "text":
                texts = derive_stored_texts(schema.table, stored.name, value_count)
                dictionary = Dictionary(texts, value_count, NOMINAL_DICTIONARY_SIZE)
        planes = tuple(
            self._load_plane(schema.table, stored.name, x, step)
            for x in names
            if stored.plane_count
        )
        if planes:
            codes = to_value(0)
            for bit, plane in enumerate(planes):
                codes = select_value(plane, apply_bits("or", codes, 1 << bit, 7), codes)
        else:
            array = StoredArray(schema.table, stored.name, names[0], LANE_COUNT * bit_width // 8)
            self._fetch_step(array, step)
            codes = self._load_codes(self._locate_step(array, step), bit_width, value_count)
        valid = ~codes.equals(null_code) if stored.has_nulls else TRUE
        value = replace(codes.with_range(0, value_count - 1), valid=valid, planes=planes)
        if column.type == "boolean":
            value = to_boolean(~(value + stored.minimum).equals(0), valid)
        elif stored.minimum:
            value += stored.minimum
        sort_columns = [schema.order_column] if schema.order_column else []
        # The importers that recorded no version ordered ties in several ways.
        if sort_columns and self._snapshot.manifest.importer_version:
            sort_columns = list_sort_columns(schema)
        rank = sort_columns.index(stored.name) + 1 if stored.name in sort_columns else 0
        return replace(
            value, dictionary=dictionary, is_uniform=False, is_sorted=rank == 1, order_rank=rank
        )
