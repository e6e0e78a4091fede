"""Turns the frame of each row into a range of steps, and aggregates over it."""

from collections.abc import Callable, Sequence
from functools import partial

from riverbend.engine.compiled.ir.masks import FALSE, TRUE
from riverbend.engine.compiled.ir.memory import create_integer_register
from riverbend.engine.compiled.ir.values import (
    Value,
    clamp_value,
    compute_maximum,
    compute_minimum,
    select_value,
    to_value,
)
from riverbend.engine.compiled.operators.ranges import (
    SearchTable,
    create_prefix_sums,
    create_range_query,
    encode_bound,
)
from riverbend.engine.compiled.operators.rows import STEP, Rows, compute_columns
from riverbend.engine.compiled.operators.sorting import ChangeDetector, create_codecs, sort_rows
from riverbend.engine.compiled.scalars.expressions import Row, evaluate
from riverbend.model.expressions import INTEGER, Column, Constant, Expression
from riverbend.model.relations import Aggregate, Frame, SortKey, WindowFunction

# For a distinct count: NULL if the row is not counted. Otherwise it is one more than the step of
# the previous row with an equal value in the partition, or 0 if there is none.
PREVIOUS_STEP = Column("#previous step", INTEGER)
_START, _END = Column("#frame start", INTEGER), Column("#frame end", INTEGER)
_FIRST_FRAME = Column("#first frame", INTEGER)
# Gives one end of a row's frame.
_Edge = Callable[[Row], Value]


def _find_run_edges(rows: Rows, keys: Sequence[Expression], is_end: bool) -> tuple[Rows, _Edge]:
    """Find the first step, or the step after the last, of each run of rows with equal keys."""
    if not keys and not is_end:
        return rows, lambda _: to_value(0)
    column = Column(f"#run edge {len(keys)} {is_end}", INTEGER)

    def compute_edge(row: Row) -> dict[Expression, Value]:
        detector = ChangeDetector([evaluate(key, row) for key in keys], row.mask)
        edge = create_integer_register(0, rows.max_step_count)
        is_new = detector.changes | (row.mask & ~detector.had_rows)
        edge.write_value(evaluate(STEP, row) + int(is_end), is_new)
        return {column: edge.read_value()}

    return compute_columns(rows, compute_edge, is_end), partial(evaluate, column)


def _encode_keys(keys: Sequence[SortKey], row: Row) -> list[Value]:
    return [codec.encode_value(codec.template) for codec in create_codecs(keys, row)]


def _search_distance(
    table: SearchTable, keys: Sequence[SortKey], offset: Expression, is_end: bool, row: Row
) -> Value:
    *codes, own_code = _encode_keys(keys, row)
    codec, distance = create_codecs(keys[-1:], row)[0], evaluate(offset, row).with_validity(TRUE)
    key, distance = codec.template, distance * -1 if codec.is_descending else distance
    bound = key.with_validity(TRUE) + distance
    code, includes_equal = encode_bound(codec, bound, is_end)
    if bound.valid != TRUE:
        # A bound that overflows is beyond every key.
        is_after = (distance < 0) if codec.is_descending else (distance > 0)
        codes_range = codec.value_codes
        edge_code = select_value(is_after, codes_range.stop - 1, codes_range.start)
        code = select_value(bound.valid, code, edge_code)
        includes_equal = bound.valid.select_mask(includes_equal, is_after)
    # The frame of a NULL key ends with its peers.
    includes_equal = key.valid.select_mask(includes_equal, TRUE if is_end else FALSE)
    return table.count_rows(([*codes, select_value(key.valid, code, own_code)], includes_equal))[0]


def _add_frames(
    rows: Rows, partition: Sequence[Expression], order_by: Sequence[SortKey], frame: Frame
) -> Rows:
    """Return rows with the columns _START and _END. Neither decreases from step to step."""
    keys, edges = [*map(SortKey, partition), *order_by], []
    table, max_count = None, rows.max_step_count
    if frame.unit == "rows":
        rows, first = _find_run_edges(rows, partition, False)
        rows, last = _find_run_edges(rows, partition, True)

    def count_rows(offset: Expression, is_end: bool, row: Row) -> Value:
        distance = clamp_value(evaluate(offset, row).with_validity(TRUE), -max_count - 1, max_count)
        return clamp_value(evaluate(STEP, row) + distance + int(is_end), first(row), last(row))

    edge: _Edge
    for is_end, offset in ((False, frame.start), (True, frame.end)):
        if frame.unit == "rows":
            edge = (first, last)[is_end] if offset is None else partial(count_rows, offset, is_end)
        elif offset is None:
            rows, edge = _find_run_edges(rows, partition, is_end)
        elif offset == Constant(0, INTEGER):
            rows, edge = _find_run_edges(rows, [key.expression for key in keys], is_end)
        else:
            table = table or SearchTable(rows, partial(_encode_keys, keys))
            edge = partial(_search_distance, table, keys, offset, is_end)
        edges.append(edge)

    def compute_frame(row: Row) -> dict[Expression, Value]:
        start, end = (edge(row) for edge in edges)
        start, end = start.with_range(0, max(start.high, 0)), compute_maximum(start, end)
        return {_START: start, _END: end.with_range(0, max_count)}

    return compute_columns(rows, compute_frame)


def _count_distinct(rows: Rows, output: Column) -> Rows:
    """A row counts in the frames that contain it but not the previous row with its value.

    Those frames are consecutive. So a frame's count is the number of rows whose first such frame
    is not later, less the number of rows that precede the frame.
    """

    def create_table(source: Rows, column: Column) -> Callable[[Value, bool], Value]:
        def encode(value: Value) -> list[Value]:
            return [value.with_range(0, rows.max_step_count + 1)]

        table = SearchTable(source, lambda row: encode(evaluate(column, row)))
        return lambda value, includes: table.count_rows(
            (encode(value), TRUE if includes else FALSE)
        )[0]

    count_starts, count_ends = create_table(rows, _START), create_table(rows, _END)

    def find_first_frame(row: Row) -> dict[Expression, Value]:
        step, previous = evaluate(STEP, row), evaluate(PREVIOUS_STEP, row)
        first = compute_maximum(count_ends(step, True), count_starts(previous, False))
        return {_FIRST_FRAME: compute_minimum(first, count_starts(step, True))}

    def read_addend(row: Row) -> Value:
        return to_value(1).mask_lanes(evaluate(PREVIOUS_STEP, row).valid)

    counted = rows.select_rows(lambda row: read_addend(row).valid)
    firsts = sort_rows(compute_columns(counted, find_first_frame), [SortKey(_FIRST_FRAME)], [])
    count_firsts, count_range = (
        create_table(firsts, _FIRST_FRAME),
        create_prefix_sums(rows, read_addend),
    )

    def compute_count(row: Row) -> dict[Expression, Value]:
        earlier_count = count_range(to_value(0), evaluate(_START, row))
        count = count_firsts(evaluate(STEP, row), True) - earlier_count
        return {output: count.with_range(0, rows.max_step_count)}

    return compute_columns(rows, compute_count)


def aggregate_frames(
    rows: Rows,
    partition: Sequence[Expression],
    order_by: Sequence[SortKey],
    function: WindowFunction,
    aggregate: Aggregate,
) -> Rows:
    """Return dense rows in the window's order with the result of function, which is aggregate."""
    is_shift = function.function == "shift"
    frame = Frame("rows", function.offset, function.offset) if is_shift else function.frame
    rows = _add_frames(rows, partition, order_by, frame)
    if function.function == "count_distinct":
        return _count_distinct(rows, function.output)
    query = create_range_query(rows, aggregate, [STEP])
    return compute_columns(
        rows, lambda row: {function.output: query(evaluate(_START, row), evaluate(_END, row))}
    )
