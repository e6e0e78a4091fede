"""A block's rows in a window's order. They are sorted only if the stored order is another."""

from functools import reduce

import numpy as np

from riverbend.engine import _kernels as kernels
from riverbend.engine._kernels import Vector
from riverbend.engine.lazy import cached_property
from riverbend.engine.operators.base import Operator
from riverbend.engine.operators.groups import find_varying_keys
from riverbend.engine.operators.ordering import (
    OrderTerm,
    create_sort_key,
    create_sort_keys,
    mark_key_changes,
    pack_keys,
    select_distinct,
    select_least,
    select_least_ties,
    sort_rows,
)
from riverbend.engine.operators.ranges import Ranges
from riverbend.engine.operators.reductions import (
    RUNNING_FUNCTIONS,
    SCAN_OPERATORS,
    Reducer,
    Reduction,
    bind_order,
    read_addends,
)
from riverbend.engine.operators.rows import (
    Permuted,
    Regrouped,
    Rows,
    Subset,
    find_mask,
    select_rows,
)
from riverbend.engine.scalars.arithmetic import add_constant
from riverbend.engine.scalars.binder import Binder
from riverbend.engine.scalars.operands import (
    Operand,
    Tokens,
    get_validity,
    match_all,
)
from riverbend.engine.vectors import (
    AND,
    AND_NOT,
    SCAN_MIN,
    SCAN_SUM,
    add_vectors,
    broadcast_vector,
    convert_vector,
    create_ones,
    create_sequence,
    find_bits,
    from_numpy,
    invert_bits,
    is_full,
    match_equal,
    match_less,
    scatter_vector,
    to_numpy,
)
from riverbend.model import relations

MAX_INDEX = 2**31 - 1
# Up to this offset, shifts of a bitmap find the rows that have a LAG or LEAD faster than counting.
_MAX_BIT_SHIFT_COUNT = 12
_SUBTRACTED_FUNCTIONS = ("exists", "count", "sum")
# A frame's unit, and the offsets of its ends.
Frame = tuple[str, int | None, int | None]


class Ordering:
    """The bound PARTITION BY and ORDER BY of a window."""

    def __init__(self, binder: Binder, window: relations.Window, source: Operator) -> None:
        self.partition_keys = find_varying_keys(
            [binder.bind_operand(item) for item in window.partition_by], source
        )
        self.terms = bind_order(binder, window.order_by)
        self.term_keys = list(map(create_sort_key, self.terms))
        self.order_keys = create_sort_keys(self.terms, source)
        self.sort_keys = pack_keys(
            create_sort_keys([*map(OrderTerm, self.partition_keys), *self.terms], source)
        )
        self.packed_partition_keys = pack_keys(self.partition_keys)
        self.has_adjacent_partitions = all(map(source.is_sorted, self.partition_keys))


class Partitions:
    """One block's rows in the order of a window.

    The output is those rows of source that are in mask, or all if it is None. A method returns
    a vector of all rows in the window's order, unless it mentions the output.
    """

    def __init__(
        self, source: Rows, mask: Vector | None, ordering: Ordering, tokens: Tokens
    ) -> None:
        self._source = source
        self._mask = mask
        self._ordering = ordering
        self._tokens = tokens
        self._frames: dict[Frame, Ranges] = {}
        self._shifted_masks: dict[int, Vector] = {}

    @cached_property
    def _sorted(self) -> Permuted | None:
        return sort_rows(self._source, self._ordering.sort_keys)

    @cached_property
    def rows(self) -> Rows:
        """The sorted rows, with each partition as a span."""
        rows = self._sorted or self._source
        return Regrouped(rows, mark_key_changes(rows, self._ordering.partition_keys, rows.starts))

    @cached_property
    def _peers(self) -> Rows:
        keys = [term.operand for term in self._ordering.terms]
        return Regrouped(self.rows, mark_key_changes(self.rows, keys, self.rows.starts))

    @cached_property
    def reducer(self) -> Reducer:
        return Reducer(self.rows)

    @cached_property
    def _framed(self) -> Rows:
        """The rows that need a frame: the output or, after a sort, all rows."""
        return self.rows if self._sorted or not self._mask else Subset(self.rows, self._mask)

    @cached_property
    def _positions(self) -> Vector:
        if self._sorted or not self._mask:
            return create_sequence(0, self.rows.length)
        return find_bits(self._mask)

    @cached_property
    def _firsts(self) -> Vector:
        return self._repeat_on_framed(self.rows.offsets)

    @cached_property
    def _limits(self) -> Vector:
        return self._repeat_on_framed(self.rows.limits)

    def _repeat_on_framed(self, values: Vector) -> Vector:
        framed = self._framed
        return broadcast_vector(kernels.compress_vector(values, framed.groups), framed.starts)

    def _select_framed(self, vector: Vector) -> Vector:
        return vector if self._sorted else self.select_output(vector)

    def _output_framed(self, vector: Vector) -> Vector:
        return self.select_output(self.restore_order(vector)) if self._sorted else vector

    def restore_order(self, vector: Vector) -> Vector:
        """Return a vector in the order of the input."""
        return scatter_vector(vector, self._sorted.permutation) if self._sorted else vector

    def select_output(self, vector: Vector) -> Vector:
        """Return the output's elements of a vector in the order of the input."""
        return kernels.compress_vector(vector, self._mask) if self._mask else vector

    def repeat_values(self, values: Vector) -> Vector:
        """Return for each row of the output the element of values for its partition."""
        return self._output_framed(self._repeat_on_framed(values))

    def mark_first_rows(self) -> Vector:
        """Return each partition's first row, in the order of the input."""
        ordering, source = self._ordering, self._source
        if not ordering.partition_keys:
            return find_mask(select_least(source, ordering.order_keys), source)
        if ordering.has_adjacent_partitions:
            starts = mark_key_changes(source, ordering.partition_keys, source.starts)
            spans = Regrouped(source, starts)
            return find_mask(select_least(spans, ordering.order_keys), spans)
        if ordering.sort_keys and not ordering.order_keys:
            return find_mask(select_distinct(source, ordering.packed_partition_keys, False), source)
        return self.restore_order(self.rows.starts)

    def mark_first_peers(self) -> Vector:
        """Return each partition's first row and its peers, in the order of the input."""
        if self._ordering.partition_keys or not self._ordering.order_keys:
            return self.restore_order(match_equal(self.compute_dense_ranks(32), 0))
        keys = self._ordering.term_keys
        return find_mask(reduce(select_least_ties, keys, self._source), self._source)

    def count_preceding(self, bit_width: int = 32) -> Vector:
        """Return the number of rows before each row in its partition."""
        if bit_width < 32:
            return self._accumulate_values(invert_bits(self.rows.starts), bit_width)
        firsts = kernels.broadcast_spans(self.rows.offsets, self.rows.starts)
        return kernels.combine_values(32, firsts, -1, 0, 0, 0, 1)

    def _accumulate_values(self, values: Vector, bit_width: int) -> Vector:
        """Return the sum of values up to each row of a partition."""
        return kernels.scan_spans(SCAN_SUM, convert_vector(values, bit_width), self.rows.starts)

    def _count_remaining(self) -> Vector:
        return add_vectors(kernels.broadcast_spans(self.rows.limits, self.rows.starts), 0, step=-1)

    def compute_ranks(self, bit_width: int) -> Vector:
        """Return the number of rows before each row's peers."""
        starts = self._peers.starts
        return kernels.broadcast_spans(
            kernels.compress_vector(self.count_preceding(bit_width), starts), starts
        )

    def compute_dense_ranks(self, bit_width: int) -> Vector:
        """Return the number of peer groups before each row's."""
        later_peers = kernels.combine_bits(AND_NOT, self._peers.starts, self.rows.starts)
        return self._accumulate_values(later_peers, bit_width)

    def mark_shifted(self, offset: int) -> Vector:
        """Return the rows whose partition has a row `offset` rows later."""
        if offset not in self._shifted_masks:
            self._shifted_masks[offset] = self._compute_shifted_mask(offset)
        return self._shifted_masks[offset]

    def _compute_shifted_mask(self, offset: int) -> Vector:
        starts = self.rows.starts
        if not offset:
            return create_ones(starts.length)
        if abs(offset) <= _MAX_BIT_SHIFT_COUNT:
            # No row up to that one may start a partition.
            nearer = self.mark_shifted(offset - 1 if offset > 0 else offset + 1)
            shifted = kernels.slice_vector(starts, offset + (offset < 0), starts.length, 1)
            return kernels.combine_bits(AND_NOT, nearer, shifted)
        if offset < 0:
            return kernels.match_range(32, self.count_preceding(), 0, -offset, 2**32 - 1, 0)
        return kernels.match_range(32, self._count_remaining(), 0, offset + 1, 2**32 - 1, 0)

    def shift_values(self, argument: Operand, offset: int) -> Vector:
        """Return for each row of the output the argument `offset` rows later, or NULL."""
        width, null_code = argument.encoding.bit_width, argument.encoding.count
        if self._sorted or not self._mask:
            codes = self.rows.get_vector(argument)
            return self._output_framed(self._shift_vector(codes, offset, width, null_code))
        has_row = kernels.combine_bits(AND, self.mark_shifted(offset), self._mask)
        shifted = Subset(self._source, kernels.slice_vector(has_row, -offset, has_row.length, 0))
        codes = convert_vector(shifted.get_vector(argument), width)
        return kernels.expand_vector(codes, self.select_output(has_row), null_code)

    def _shift_vector(self, vector: Vector, offset: int, bit_width: int, fill: int) -> Vector:
        if not offset:
            return convert_vector(vector, bit_width)
        shifted = kernels.slice_vector(vector, offset, vector.length, 0)
        return kernels.blend_values(bit_width, self.mark_shifted(offset), shifted, fill)

    def compute_aggregate(self, reduction: Reduction, frame: Frame) -> Vector:
        """Return reduction over the frame of each row of the output."""
        unit, start, end = frame
        if start is None and (end is None or (end >= 0 and reduction.is_first_row)):
            return self.repeat_values(self.reducer.compute_result(reduction))
        # A running result serves a frame from the partition's start, and a difference any other.
        # The extreme of a few rows is found by shifts.
        is_short = start is None or start >= -_MAX_BIT_SHIFT_COUNT
        if reduction.function in (RUNNING_FUNCTIONS if is_short else _SUBTRACTED_FUNCTIONS):
            if unit == "rows" and end is not None and end <= 0 and (start is None or start <= end):
                totals = self._reduce_trailing(reduction, start, end)
                return self.select_output(self.restore_order(totals))
            if start is None and end == 0:
                totals = self._reduce_trailing(reduction, None, 0)
                peers = self._peers
                totals = broadcast_vector(kernels.compress_vector(totals, peers.ends), peers.starts)
                return self.select_output(self.restore_order(totals))
        if frame not in self._frames:
            lows = self._firsts if start is None else self._find_frame_end(unit, start, False)
            highs = self._limits if end is None else self._find_frame_end(unit, end, True)
            if start is not None and end is not None and start > end:
                highs = kernels.blend_values(32, match_less(highs, lows), lows, highs)
            self._frames[frame] = Ranges(self._framed, self.rows, self._tokens, lows, highs)
        return self._output_framed(self._frames[frame].compute_result(reduction, start is None))

    def _reduce_trailing(self, reduction: Reduction, start: int | None, end: int) -> Vector:
        """Return reduction over frames of rows that end at the current row or before it."""
        function, encoding = reduction.function, reduction.encoding
        width, mask = encoding.bit_width, self.rows.get_vector(match_all(reduction.conjuncts))
        if function == "exists":
            return self._mark_nonempty(mask, start, end)
        if reduction.argument is None:
            return self._scan_trailing(SCAN_SUM, convert_vector(mask, width), start, end)
        rows, operator = select_rows(self.rows, mask), SCAN_OPERATORS[function]
        is_sum = function == "sum"
        values = read_addends(reduction, rows) if is_sum else rows.get_vector(reduction.argument)
        identity = 2**width - 1 if operator == SCAN_MIN else 0
        values = kernels.expand_vector(convert_vector(values, width), mask, identity)
        result = self._scan_trailing(operator, values, start, end)
        if is_sum:
            result = add_constant(result, -encoding.base, width)
        if not (reduction.conjuncts or end):
            return result
        has_row = self._mark_nonempty(mask, start, end)
        return kernels.blend_values(width, has_row, result, reduction.empty_code)

    def _scan_trailing(self, operator: int, values: Vector, start: int | None, end: int) -> Vector:
        if start is not None and operator != SCAN_SUM:
            return self._find_trailing_extremes(operator, values, start, end)
        totals, width = kernels.scan_spans(operator, values, self.rows.starts), values.bit_width
        result = self._shift_vector(totals, max(end, -MAX_INDEX), width, 0)
        if start is None:
            return result
        before = self._shift_vector(totals, max(start - 1, -MAX_INDEX), width, 0)
        return kernels.combine_values(width, result, 1, before, -1, 0, 0)

    def _find_trailing_extremes(
        self, operator: int, values: Vector, start: int, end: int
    ) -> Vector:
        """Combine frames with their predecessors, which at most doubles their length each time."""
        width, length = values.bit_width, 1
        choose, identity = (np.minimum, 2**width - 1) if operator == SCAN_MIN else (np.maximum, 0)
        while step := min(length, end - start + 1 - length):
            earlier = self._shift_vector(values, -step, width, identity)
            values, length = from_numpy(choose(to_numpy(values), to_numpy(earlier))), length + step
        return self._shift_vector(values, end, width, 0)

    def _mark_nonempty(self, mask: Vector, start: int | None, end: int) -> Vector:
        """Return the rows whose trailing frame has a row in mask."""
        if start is not None and not is_full(mask):
            counts = self._scan_trailing(SCAN_SUM, convert_vector(mask, 32), start, end)
            return invert_bits(match_equal(counts, 0))
        offset = max(end, -MAX_INDEX)
        has_row = kernels.scan_bits(mask, self.rows.starts, False)
        shifted = kernels.slice_vector(has_row, offset, mask.length, 0)
        return kernels.combine_bits(AND, shifted, self.mark_shifted(offset))

    def _find_frame_end(self, unit: str, offset: int, is_upper: bool) -> Vector:
        """Return the index of each frame's first row or, if is_upper, the index past its last."""
        if unit == "rows":
            distance = min(abs(offset + is_upper), MAX_INDEX)
            if offset + is_upper <= 0:
                counts = add_vectors(self._positions, self._firsts, -1)
                steps = kernels.clamp_values(32, counts, distance, MAX_INDEX, -distance)
                return add_vectors(self._firsts, steps)
            counts = add_vectors(self._limits, self._positions, -1)
            steps = kernels.clamp_values(32, counts, distance, MAX_INDEX, -distance)
            return add_vectors(self._limits, steps, -1)
        if not offset:
            peers = self._peers
            ends = peers.limits if is_upper else peers.offsets
            return self._select_framed(kernels.broadcast_spans(ends, peers.starts))
        return self._search_frame_end(offset, is_upper)

    def _search_frame_end(self, offset: int, is_upper: bool) -> Vector:
        term = self._ordering.terms[0]
        encoding = term.operand.encoding
        width, first = encoding.bit_width, int(term.nulls_first and encoding.nullable)
        last, distance = first + encoding.count - 1, offset + is_upper
        keys = convert_vector(self.rows.get_vector(self._ordering.term_keys[0]), width)
        own_keys, lows, highs = self._select_framed(keys), self._firsts, self._limits
        if encoding.nullable and not first:
            null_codes = kernels.fill_vector(own_keys.length, width, last + 1)
            highs = kernels.search_ranges(keys, null_codes, lows, highs)
        # The keys are clamped before the distance is added, so that no target wraps around.
        step = min(max(distance, first - last), last - first)
        min_key, max_key = first - min(step, 0), last - max(step, 0)
        targets = kernels.clamp_values(width, own_keys, min_key, max_key, step)
        ends = highs
        if distance <= step:
            is_reachable = kernels.match_range(width, own_keys, 0, first, max_key, 0)
            found = kernels.search_ranges(keys, targets, lows, highs)
            ends = kernels.blend_values(32, is_reachable, found, highs)
        if not encoding.nullable:
            return ends
        is_valid = self._framed.get_vector(match_all(get_validity(term.operand)))
        return kernels.blend_values(32, is_valid, ends, self._find_frame_end("range", 0, is_upper))


class PartitionSummary(Rows):
    """One row for each partition, with the columns that have its window's PartitionToken."""

    def __init__(self, partitions: Partitions, reductions: dict[Operand, Reduction]) -> None:
        super().__init__()
        self._partitions = partitions
        self._reductions = reductions

    @cached_property
    def starts(self) -> Vector:
        return create_ones(self._partitions.rows.count_spans())

    def load_column(self, column: Operand) -> Vector:
        if column.partition_form:
            return self.get_vector(column.partition_form)
        return self._partitions.reducer.compute_result(self._reductions[column])
