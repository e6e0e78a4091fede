"""Joins within a patient: with one row, by a search, or else by testing every pair of steps."""

from collections.abc import Sequence
from dataclasses import replace
from functools import partial

from riverbend.engine.compiled.ir.control import ZERO, Scalar, scale_frequency
from riverbend.engine.compiled.ir.function import get_function
from riverbend.engine.compiled.ir.masks import FALSE, Mask
from riverbend.engine.compiled.ir.memory import IndexArray, MaskRegister
from riverbend.engine.compiled.ir.values import Value, to_boolean
from riverbend.engine.compiled.operators.constant_tables import Candidates
from riverbend.engine.compiled.operators.groups import compute_aggregates
from riverbend.engine.compiled.operators.join_conditions import JoinSides
from riverbend.engine.compiled.operators.rows import (
    ORDINAL,
    RANK,
    STEP,
    Rows,
    RowWriter,
    compact_rows,
    compute_columns,
    list_columns,
    test_conditions,
)
from riverbend.engine.compiled.operators.searched_joins import (
    EXISTENCE,
    MATCH_COUNT,
    search_matches,
    split_aggregates,
)
from riverbend.engine.compiled.scalars.expressions import (
    ColumnReader,
    InvariantReader,
    Row,
    evaluate,
)
from riverbend.model.expressions import BOOLEAN, Column, Expression
from riverbend.model.relations import Aggregate, Join
from riverbend.query.limits import MAX_PATIENT_RELATION_ROWS

_IS_MATCHED = Column("#is matched", BOOLEAN)


def _read_unordered(node: Expression, row: Row, mask: Mask | None) -> Value:
    value = evaluate(node, row).forget_order()
    return value if mask is None else value.mask_lanes(mask)


def _detach_columns(row: Row, mask: Mask | None = None) -> Row:
    """Return the row's own columns for another row order. They are NULL outside mask."""
    nodes = (node for node in row.columns if isinstance(node, Column))
    nodes = (node for node in nodes if node not in (RANK, STEP, ORDINAL))
    readers = dict[Expression, ColumnReader]((node, row.columns[node]) for node in nodes)
    for node, reader in readers.items():
        if mask or not isinstance(reader, InvariantReader):
            readers[node] = partial(_read_unordered, node, row, mask)
    return Row(row.mask, readers)


def _pair_rows(left: Row, candidates: Rows, conditions: Sequence[Expression]) -> Rows:
    """Return the matches of one left row, in the row order of the candidates."""
    detached = _detach_columns(left).columns
    ordinal = {node: left.columns[node] for node in left.columns.keys() & {ORDINAL}}

    def merge_row(right: Row) -> Row:
        return Row(left.mask & right.mask, {**detached, **right.columns, **ordinal})

    rows = replace(candidates.map_rows(merge_row), is_compact=False)
    return rows.filter_rows(conditions)


def _match_single_row(
    node: Join, candidates: Candidates, conditions: Sequence[Expression], row: Row
) -> Row:
    """Join row with its only candidate."""
    right = candidates(row).read_row(ZERO)
    pair = row.select_lanes(right.mask).add_readers(_detach_columns(right).columns)
    has_match = right.mask & test_conditions(conditions, pair)
    if node.kind == "inner":
        return pair.select_lanes(has_match)
    if node.kind == "left":
        return row.add_readers(_detach_columns(right, has_match).columns)
    return row.add_values({MATCH_COUNT: to_boolean(has_match).with_range(0, 1)})


def _enumerate_matches(
    left: Rows,
    candidates: Candidates,
    conditions: Sequence[Expression],
    aggregates: Sequence[Aggregate],
    pair_share: float,
) -> Rows:
    def aggregate_pairs(row: Row) -> dict[Expression, Value]:
        # Nested loops grow faster with the height than fixed code may.
        with scale_frequency(pair_share, is_fixed=left.is_single):
            return compute_aggregates(_pair_rows(row, candidates(row), conditions), aggregates)

    return compute_columns(left, aggregate_pairs)


def _aggregate_matches(
    sides: JoinSides,
    conditions: Sequence[Expression],
    aggregates: Sequence[Aggregate],
    pair_share: float,
) -> Rows:
    """Return the left rows with aggregates, if both sides have many rows."""
    left_conditions, right_conditions, links = sides.split_conditions(conditions)
    inputs = list_columns(*(x for item in aggregates for x in _list_inputs(item)))
    right = sides.right.filter_rows(right_conditions)
    if not (left_conditions or links or False in sides.find_sides(*inputs)):
        values = compute_aggregates(right, aggregates)
        return sides.left.map_rows(lambda row: row.add_values(values))
    rows, others = compact_rows(sides.left), []
    for moved, group in split_aggregates(sides, aggregates).items():
        found = search_matches(sides._replace(left=rows), [*conditions, *moved], group)
        others += [] if found else [item.output for item in group]
        rows = found or rows
    if not others:
        return rows
    right, remaining = compact_rows(right), [item for item in aggregates if item.output in others]
    return _enumerate_matches(
        rows, lambda _: right, [*left_conditions, *links], remaining, pair_share
    )


def _list_inputs(aggregate: Aggregate) -> list[Expression | None]:
    keys = (key.expression for key in aggregate.order_by)
    return [aggregate.argument, aggregate.condition, *keys]


def _list_pairs(
    node: Join,
    left: Rows,
    candidates: Candidates,
    conditions: Sequence[Expression],
    max_step_count: int,
    pair_share: float,
) -> Rows:
    """Return the pairs of steps that have a match, and for a left join the unmatched rows."""
    writer = RowWriter(max_step_count)
    left_steps, right_steps = IndexArray(max_step_count), IndexArray(max_step_count)

    def append_pair(mask: Mask, is_matched: Mask, left_step: Scalar, right_step: Scalar) -> None:
        values: dict[Expression, Value] = {_IS_MATCHED: to_boolean(is_matched)}
        step = writer.append_step(mask, values if node.kind == "left" else {})
        left_steps.store_index(step, left_step)
        right_steps.store_index(step, right_step)

    with left.iterate_rows() as (left_step, row):
        pairs = _pair_rows(row, candidates(row), conditions)
        with scale_frequency(pair_share), pairs.iterate_rows() as (right_step, pair):
            has_match = MaskRegister()
            has_match.set_lanes(pair.mask)
            append_pair(pair.mask, pair.mask, left_step, right_step)
        if node.kind == "left":
            append_pair(row.mask & ~has_match.read_mask(), FALSE, left_step, ZERO)
    pairs = writer.finish_rows()

    def read_row(step: Scalar) -> Row:
        pair = pairs.read_row(step)
        row = Row(pair.mask, left.read_row(left_steps.load_index(step)).columns)
        right = candidates(row).read_row(right_steps.load_index(step))
        is_matched = evaluate(_IS_MATCHED, pair).is_true if node.kind == "left" else None
        return row.add_readers(_detach_columns(right, is_matched).columns)

    return replace(pairs, read_row=read_row)


def join_rows(
    node: Join,
    sides: JoinSides,
    conditions: Sequence[Expression],
    aggregates: Sequence[Aggregate],
    candidates: Candidates | None,
    max_pair_count: float,
) -> Rows:
    """Return the rows of a join on conditions. candidates replaces the right rows, if present.

    If the join lists pairs in row order, then so are the steps of its inputs. max_pair_count
    bounds the steps of all its pairs.
    """
    left, is_expanding = sides.left, node.kind in ("inner", "left")
    right = sides.right
    if is_expanding and not candidates and not left.is_single:
        right = compact_rows(right)
    find = candidates or (lambda _: right)
    matches = left.probe_row(find)
    # The share of all pairs of steps that one patient can have.
    pair_share = min(max_pair_count / (left.max_step_count * matches.max_step_count), 1)
    if matches.is_single and node.kind != "aggregate":
        rows = left.map_rows(partial(_match_single_row, node, find, conditions))
        rows = rows.select_rows(lambda row: row.mask) if node.kind == "inner" else rows
    elif node.kind == "inner" and left.is_single:
        row = left.read_row(ZERO)
        rows = replace(_pair_rows(row, find(row), conditions), is_dense=False)
    elif is_expanding:
        count = left.max_step_count * (matches.max_step_count + (node.kind == "left"))
        if get_function().lane_count == 1:
            max_count = min(max_pair_count, MAX_PATIENT_RELATION_ROWS)
            count = int(min(count, max_count + left.max_step_count))
        rows = _list_pairs(node, compact_rows(left), find, conditions, count, pair_share)
    else:
        aggregates = aggregates if node.kind == "aggregate" else [EXISTENCE]
        if candidates or left.is_single or matches.is_single:
            rows = _enumerate_matches(left, find, conditions, aggregates, 1)
        else:
            rows = _aggregate_matches(sides, conditions, aggregates, pair_share)
    return rows if is_expanding or node.kind == "aggregate" else _apply_match(node, rows)


def _apply_match(node: Join, rows: Rows) -> Rows:
    def test_match(row: Row) -> Mask:
        return evaluate(MATCH_COUNT, row) > 0

    if node.mark:
        return rows.define_columns({node.mark: lambda row: to_boolean(test_match(row))})
    return rows.select_rows(test_match if node.kind == "semi" else lambda row: ~test_match(row))
