"""Window functions. Rows are sorted only if the stored order does not suffice."""

from collections.abc import Callable
from functools import partial, reduce

import numpy as np

from riverbend.engine import _kernels as kernels
from riverbend.engine._kernels import Vector
from riverbend.engine.lazy import cached_property
from riverbend.engine.operators.base import Operator
from riverbend.engine.operators.blocks import Block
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
    ReductionBinder,
    bind_order,
    read_addends,
)
from riverbend.engine.operators.rows import (
    Extended,
    Permuted,
    Regrouped,
    Rows,
    find_mask,
    select_rows,
)
from riverbend.engine.scalars.arithmetic import add_constant
from riverbend.engine.scalars.binder import Binder
from riverbend.engine.scalars.encodings import BIT, get_integer_encoding
from riverbend.engine.scalars.operands import (
    Operand,
    Predicate,
    Tokens,
    create_column,
    get_validity,
    match_all,
    merge_tokens,
    to_predicate,
)
from riverbend.engine.scalars.tables import Term, match_table
from riverbend.engine.vectors import (
    AND,
    AND_NOT,
    SCAN_MIN,
    SCAN_SUM,
    add_vectors,
    broadcast_vector,
    convert_vector,
    create_ones,
    invert_bits,
    is_full,
    match_equal,
    match_less,
    scatter_vector,
)
from riverbend.model import relations

_MAX_INDEX = 2**31 - 1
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


class Partitions:
    """One block's rows in the order of a window. Methods return vectors in that order."""

    def __init__(self, source: Rows, ordering: Ordering, tokens: Tokens) -> None:
        self._source = source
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
    def _reducer(self) -> Reducer:
        return Reducer(self.rows)

    @cached_property
    def _firsts(self) -> Vector:
        return kernels.broadcast_spans(self.rows.offsets, self.rows.starts)

    @cached_property
    def _limits(self) -> Vector:
        return kernels.broadcast_spans(self.rows.limits, self.rows.starts)

    def restore_order(self, vector: Vector) -> Vector:
        """Return a vector in the order of the input."""
        return scatter_vector(vector, self._sorted.permutation) if self._sorted else vector

    def mark_first_rows(self) -> Vector:
        """Return each partition's first row, in the order of the input."""
        ordering, source = self._ordering, self._source
        if not ordering.partition_keys:
            return find_mask(select_least(source, ordering.order_keys), source)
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
        return kernels.combine_values(32, self._firsts, -1, 0, 0, 0, 1)

    def _accumulate_values(self, values: Vector, bit_width: int) -> Vector:
        """Return the sum of values up to each row of a partition."""
        return kernels.scan_spans(SCAN_SUM, convert_vector(values, bit_width), self.rows.starts)

    def _count_remaining(self) -> Vector:
        return add_vectors(self._limits, 0, step=-1)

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
        """Return the argument `offset` rows later, or NULL."""
        codes, encoding = self.rows.get_vector(argument), argument.encoding
        return self._shift_vector(codes, offset, encoding.bit_width, encoding.count)

    def _shift_vector(self, vector: Vector, offset: int, bit_width: int, fill: int) -> Vector:
        if not offset:
            return convert_vector(vector, bit_width)
        shifted = kernels.slice_vector(vector, offset, vector.length, 0)
        return kernels.blend_values(bit_width, self.mark_shifted(offset), shifted, fill)

    def compute_aggregate(self, reduction: Reduction, frame: Frame) -> Vector:
        """Return reduction over each row's frame."""
        unit, start, end = frame
        if start is None and (end is None or (end >= 0 and reduction.is_first_row)):
            return broadcast_vector(self._reducer.compute_result(reduction), self.rows.starts)
        # A running result serves a frame from the partition's start, and a difference any other.
        if reduction.function in (RUNNING_FUNCTIONS if start is None else _SUBTRACTED_FUNCTIONS):
            if unit == "rows" and end is not None and end <= 0 and (start is None or start <= end):
                return self._reduce_trailing(reduction, start, end)
            if start is None and end == 0:
                totals = self._reduce_trailing(reduction, None, 0)
                peers = self._peers
                return broadcast_vector(kernels.compress_vector(totals, peers.ends), peers.starts)
        if frame not in self._frames:
            lows = self._firsts if start is None else self._find_frame_end(unit, start, False)
            highs = self._limits if end is None else self._find_frame_end(unit, end, True)
            if start is not None and end is not None and start > end:
                highs = kernels.blend_values(32, match_less(highs, lows), lows, highs)
            self._frames[frame] = Ranges(self.rows, self.rows, self._tokens, lows, highs)
        return self._frames[frame].compute_result(reduction, is_cumulative=start is None)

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
        totals, width = kernels.scan_spans(operator, values, self.rows.starts), values.bit_width
        result = self._shift_vector(totals, max(end, -_MAX_INDEX), width, 0)
        if start is None:
            return result
        before = self._shift_vector(totals, max(start - 1, -_MAX_INDEX), width, 0)
        return kernels.combine_values(width, result, 1, before, -1, 0, 0)

    def _mark_nonempty(self, mask: Vector, start: int | None, end: int) -> Vector:
        """Return the rows whose trailing frame has a row in mask."""
        if start is not None and not is_full(mask):
            counts = self._scan_trailing(SCAN_SUM, convert_vector(mask, 32), start, end)
            return invert_bits(match_equal(counts, 0))
        offset = max(end, -_MAX_INDEX)
        has_row = kernels.scan_bits(mask, self.rows.starts, False)
        shifted = kernels.slice_vector(has_row, offset, mask.length, 0)
        return kernels.combine_bits(AND, shifted, self.mark_shifted(offset))

    def _find_frame_end(self, unit: str, offset: int, is_upper: bool) -> Vector:
        """Return the index of each frame's first row or, if is_upper, the index past its last."""
        if unit == "rows":
            distance = min(abs(offset + is_upper), _MAX_INDEX)
            if offset + is_upper <= 0:
                steps = kernels.clamp_values(
                    32, self.count_preceding(), distance, _MAX_INDEX, -distance
                )
                return add_vectors(self._firsts, steps)
            steps = kernels.clamp_values(
                32, self._count_remaining(), distance, _MAX_INDEX, -distance
            )
            return add_vectors(self._limits, steps, -1)
        peers = self._peers
        if not offset:
            return kernels.broadcast_spans(
                peers.limits if is_upper else peers.offsets, peers.starts
            )
        return self._search_frame_end(offset, is_upper)

    def _search_frame_end(self, offset: int, is_upper: bool) -> Vector:
        term = self._ordering.terms[0]
        encoding = term.operand.encoding
        width, first = encoding.bit_width, int(term.nulls_first and encoding.nullable)
        last, distance = first + encoding.count - 1, offset + is_upper
        keys = convert_vector(self.rows.get_vector(self._ordering.term_keys[0]), width)
        lows, highs = self._firsts, self._limits
        if encoding.nullable and not first:
            null_codes = kernels.fill_vector(keys.length, width, last + 1)
            highs = kernels.search_ranges(keys, null_codes, lows, highs)
        # The keys are clamped before the distance is added, so that no target wraps around.
        step = min(max(distance, first - last), last - first)
        targets = kernels.clamp_values(width, keys, first - min(step, 0), last - max(step, 0), step)
        ends = highs
        if distance <= step:
            is_reachable = kernels.match_range(width, keys, 0, first, last - max(step, 0), 0)
            found = kernels.search_ranges(keys, targets, lows, highs)
            ends = kernels.blend_values(32, is_reachable, found, highs)
        if not encoding.nullable:
            return ends
        is_valid = self.rows.get_vector(match_all(get_validity(term.operand)))
        return kernels.blend_values(32, is_valid, ends, self._find_frame_end("range", 0, is_upper))


class Window(Operator):
    """The rows of source, and a column for each window function."""

    def __init__(self, binder: Binder, window: relations.Window, source: Operator) -> None:
        self.inherit_facts(source)
        self._source = source
        self._ordering = Ordering(binder, window, source)
        # Bitmaps that hold for one row of each patient.
        self._first_row_markers: list[Operand] = []
        self._loaders: dict[Operand, Callable[[Partitions], Vector]] = {}
        for function in window.functions:
            binder.define_column(function.output, self._bind_function(binder, function))
        self._own_tokens = merge_tokens(self._loaders)
        self.tokens |= self._own_tokens

    def execute(self, block: Block, candidates: Vector | None) -> Rows:
        rows = self._source.execute(block, candidates)
        partitions = Partitions(rows, self._ordering, self._source.tokens)
        return Extended(rows, self._own_tokens, lambda column: self._loaders[column](partitions))

    def _add_loader(self, column: Operand, compute: Callable[[Partitions], Vector]) -> Operand:
        self._loaders[column] = lambda partitions: partitions.restore_order(compute(partitions))
        return column

    def _bind_function(self, binder: Binder, function: relations.WindowFunction) -> Term:
        if function.function in _RANKINGS:
            return self._bind_ranking(function.function)
        if function.function == "shift":
            assert function.argument is not None and function.offset is not None
            offset = min(max(binder.evaluate_constant(function.offset), -_MAX_INDEX), _MAX_INDEX)
            return self._bind_shift(binder.bind_operand(function.argument), offset)
        start, end = (
            None if item is None else binder.evaluate_constant(item)
            for item in (function.frame.start, function.frame.end)
        )
        sorted_source = Operator()
        sorted_source.inherit_facts(self._source)
        if self._ordering.order_keys:
            sorted_source.sorted_operands = frozenset()
        if function.frame.unit == "rows" and start is not None and end is not None:
            # A short frame has narrow counts and sums. A limit of 1 would describe the patient.
            sorted_source.max_row_count = min(self.max_row_count, max(end - start + 1, 2))
        aggregates = ReductionBinder(
            binder, sorted_source, may_be_empty=(start or 0) > 0 or (end or 0) < 0
        )
        term = aggregates.bind_aggregate(function)
        frame = function.frame.unit, start, end
        for column, reduction in aggregates.reductions.items():
            self._add_loader(
                column, partial(Partitions.compute_aggregate, reduction=reduction, frame=frame)
            )
        return term

    def _bind_ranking(self, name: str) -> Operand:
        encoding = get_integer_encoding(1, self.max_row_count, False)
        column = self._add_loader(
            create_column(encoding),
            lambda partitions: _RANKINGS[name](partitions, encoding.bit_width),
        )
        is_first, is_row_number = create_column(BIT, is_bitmap=True), name == "row_number"
        self._loaders[is_first] = (
            Partitions.mark_first_rows if is_row_number else Partitions.mark_first_peers
        )
        column.least_value_tests = [match_table(is_first, np.arange(2) == bit) for bit in (0, 1)]
        if encoding.is_small:
            column.coarse_forms = [
                (lambda: is_first, (np.arange(encoding.count) == 0).astype(np.intp))
            ]
        if is_row_number and not self._ordering.partition_keys:
            self._first_row_markers.append(is_first)
        return column

    def _bind_shift(self, argument: Operand, offset: int) -> Operand:
        column = create_column(argument.encoding.with_nullable(True))
        if not argument.encoding.nullable:
            has_row = self._add_loader(
                create_column(BIT, is_bitmap=True), partial(Partitions.mark_shifted, offset=offset)
            )
            column.validity = [to_predicate(has_row)]
        return self._add_loader(
            column, partial(Partitions.shift_values, argument=argument, offset=offset)
        )

    def apply_conjuncts(self, conjuncts: list[Predicate]) -> Operator:
        result = super().apply_conjuncts(conjuncts)
        if any(
            item.source in self._first_row_markers
            and item.truth_table is not None
            and item.truth_table[1]
            for item in conjuncts
        ):
            result.max_row_count = 1
        return result


_RANKINGS: dict[str, Callable[[Partitions, int], Vector]] = {
    "row_number": Partitions.count_preceding,
    "rank": Partitions.compute_ranks,
    "dense_rank": Partitions.compute_dense_ranks,
}
