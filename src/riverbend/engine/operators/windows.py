"""Binds window functions. partitions.py computes them."""

from collections.abc import Callable, Sequence
from functools import partial

import numpy as np

from riverbend.engine._kernels import Vector
from riverbend.engine.operators.base import Operator
from riverbend.engine.operators.blocks import Block
from riverbend.engine.operators.partitions import MAX_INDEX, Ordering, Partitions, PartitionSummary
from riverbend.engine.operators.reductions import (
    Reduction,
    ReductionBinder,
)
from riverbend.engine.operators.rows import (
    Extended,
    Rows,
    filter_rows,
    find_mask,
)
from riverbend.engine.scalars.binder import Binder
from riverbend.engine.scalars.encodings import BIT, get_integer_encoding
from riverbend.engine.scalars.operands import (
    Operand,
    PartitionToken,
    Predicate,
    create_column,
    merge_tokens,
    to_predicate,
)
from riverbend.engine.scalars.tables import Term, match_table
from riverbend.model import relations


class Window(Operator):
    """The rows of source, and a column for each window function."""

    def __init__(self, binder: Binder, window: relations.Window, source: Operator) -> None:
        self.inherit_facts(source)
        self._source = source
        self._ordering = Ordering(binder, window, source)
        # Bitmaps that hold for one row of each patient.
        self._first_row_markers: list[Operand] = []
        self._loaders: dict[Operand, Callable[[Partitions], Vector]] = {}
        # The columns of the aggregates over whole partitions, and their one token.
        self._reductions: dict[Operand, Reduction] = {}
        self._partition_token = PartitionToken()
        # The key of any RANGE frame.
        self._searched_key: Operand | None = None
        for function in window.functions:
            binder.define_column(function.output, self._bind_function(binder, function))
        self._own_tokens = merge_tokens([*self._loaders, *self._reductions])
        self.tokens |= self._own_tokens

    def execute(self, block: Block, candidates: Vector | None) -> Rows:
        return self.execute_filtered(block, candidates, ())

    def execute_filtered(
        self, block: Block, candidates: Vector | None, conjuncts: Sequence[Predicate]
    ) -> Rows:
        """Test the input's columns first, and compute the functions for the remaining rows."""
        rows = self._source.execute(block, candidates)
        early = [item for item in conjuncts if item.tokens.isdisjoint(self._own_tokens)]
        for item in early:
            if item.source and item.source is self._searched_key:
                # The frames read it for all rows, so the test need not read the stored column too.
                rows.get_vector(item.source)
        output = filter_rows(rows, early)
        mask = find_mask(output, rows) if early else None
        partitions = Partitions(rows, mask, self._ordering, self._source.tokens)
        summary = PartitionSummary(partitions, self._reductions)

        def load_column(column: Operand) -> Vector:
            if load := self._loaders.get(column):
                return load(partitions)
            return partitions.repeat_values(summary.get_vector(column))

        late = [item for item in conjuncts if item not in early]
        return filter_rows(Extended(output, self._own_tokens, load_column), late)

    def _add_loader(self, column: Operand, compute: Callable[[Partitions], Vector]) -> Operand:
        self._loaders[column] = lambda rows: rows.select_output(rows.restore_order(compute(rows)))
        return column

    def _add_sorted_column(self, column: Operand) -> None:
        """Record that column never decreases within a partition, in the window's order."""
        if not (self._ordering.partition_keys or self._ordering.order_keys):
            self.sorted_operands |= {column}

    def _bind_function(self, binder: Binder, function: relations.WindowFunction) -> Term:
        if function.function in _RANKINGS:
            return self._bind_ranking(function.function)
        if function.function == "shift":
            assert function.argument is not None and function.offset is not None
            offset = min(max(binder.evaluate_constant(function.offset), -MAX_INDEX), MAX_INDEX)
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
        token = self._partition_token if start is None and end is None else None
        may_be_empty = (start or 0) > 0 or (end or 0) < 0
        aggregates = ReductionBinder(binder, sorted_source, may_be_empty, token)
        term = aggregates.bind_aggregate(function)
        if token:
            self._reductions |= aggregates.reductions
            return term
        frame = function.frame.unit, start, end
        if function.frame.unit == "range" and self._ordering.terms:
            self._searched_key = self._ordering.terms[0].operand
        for column, reduction in aggregates.reductions.items():
            if start is None and reduction.is_nondecreasing:
                self._add_sorted_column(column)
            self._loaders[column] = partial(
                Partitions.compute_aggregate, reduction=reduction, frame=frame
            )
        return term

    def _bind_ranking(self, name: str) -> Operand:
        encoding = get_integer_encoding(1, self.max_row_count, False)
        column = self._add_loader(
            create_column(encoding),
            lambda partitions: _RANKINGS[name](partitions, encoding.bit_width),
        )
        self._add_sorted_column(column)
        is_first, is_row_number = create_column(BIT, is_bitmap=True), name == "row_number"
        mark_rows = Partitions.mark_first_rows if is_row_number else Partitions.mark_first_peers
        self._loaders[is_first] = lambda partitions: partitions.select_output(mark_rows(partitions))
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
        self._loaders[column] = partial(Partitions.shift_values, argument=argument, offset=offset)
        return column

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
