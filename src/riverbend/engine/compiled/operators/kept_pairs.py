"""Finds, by search, only the pairs of a join that the per-patient bound keeps.

A patient's pairs are numbered in row order. Each left row's matches are a range of the sorted
right rows, from which a `<>` may exclude a shorter range.
"""

from collections.abc import Callable, Sequence
from dataclasses import dataclass, replace

from riverbend.engine.compiled.ir.function import get_function
from riverbend.engine.compiled.ir.masks import TRUE
from riverbend.engine.compiled.ir.memory import create_integer_register
from riverbend.engine.compiled.ir.values import (
    Value,
    clamp_value,
    select_value,
)
from riverbend.engine.compiled.operators.join_conditions import JoinSides, Search, plan_search
from riverbend.engine.compiled.operators.ranges import SearchTable, create_picker
from riverbend.engine.compiled.operators.rows import (
    RANK,
    STEP,
    Needed,
    Rows,
    RowWriter,
    compute_columns,
    count_needed_steps,
    list_variables,
)
from riverbend.engine.compiled.operators.searched_joins import SortedRows
from riverbend.engine.compiled.operators.sorting import sort_rows
from riverbend.engine.compiled.scalars.expressions import Row, evaluate
from riverbend.model.expressions import INTEGER, Column, Expression
from riverbend.model.relations import Join, SortKey

# For each left row: the number after its last pair, what turns a pair's number into its right
# step, and the first step and the length of the excluded range.
_END, _SHIFT = Column("#pair end", INTEGER), Column("#pair shift", INTEGER)
_GAP, _GAP_LENGTH = Column("#gap", INTEGER), Column("#gap length", INTEGER)


@dataclass
class PairBound:
    """Of the pairs of join, each patient keeps `limit` from find_start(her pair count) on."""

    join: Join
    limit: int
    find_start: Callable[[Value], Value]
    # Each patient's number of pairs, once search_kept_pairs has applied the bound.
    pair_count: Value | None = None
    # The function's cycles before the first loop over kept pairs.
    start_cycles: float = 0.0


def _has_ranked_pairs(search: Search, right: Rows) -> bool:
    """Tell whether the matches of each left row ascend in row order, with one gap at most."""
    comparisons = [*search.bounds, *search.others]
    if len(search.others) > 1 or any(item.operator != "not_equal" for item in search.others):
        return False
    if len({(item.key, item.dictionary) for item in comparisons}) > 1:
        return False
    return all(
        right.probe_row(lambda row: [x.evaluate_side(x.key, row).is_sorted for x in comparisons])
    )


def search_kept_pairs(
    sides: JoinSides, conditions: Sequence[Expression], needed: Needed, bound: PairBound
) -> Rows | None:
    """Return the kept pairs of ordered sides with the columns needed, if a search finds them."""
    search = plan_search(sides, conditions)
    if not search or not _has_ranked_pairs(search, sides.right):
        return None
    columns = [column for column in list_variables(*needed) if column != RANK]
    right_columns = [column for column in columns if column in sides.right_columns]
    left_columns = [column for column in columns if column not in right_columns]
    gap_bounds = [
        item._replace(operator=name)
        for item in search.others
        for name in ("greater_equal", "less_equal")
    ]
    keys = search._replace(bounds=[*search.bounds, *gap_bounds])
    right = SortedRows(sides.right, keys, [*right_columns, RANK])
    max_count = sides.left.max_step_count * sides.right.max_step_count
    writer = RowWriter(sides.left.max_step_count)
    with sides.left.iterate_rows() as (_, row):
        start, end = right.find_range(search, row)
        values = {column: evaluate(column, row) for column in left_columns}
        count, mask = end - start, row.mask
        if gap_bounds:
            gap = [
                clamp_value(x, start, end)
                for x in right.find_range(keys._replace(bounds=gap_bounds), row)
            ]
            values[_GAP], values[_GAP_LENGTH] = gap[0], gap[1] - gap[0]
            count -= values[_GAP_LENGTH]
            mask &= gap_bounds[0].evaluate_side(gap_bounds[0].bound, row).valid
        total = create_integer_register(0, max_count)
        values[_SHIFT] = start - total.read_value()
        total.add_value(count.with_range(0, sides.right.max_step_count), mask)
        writer.append_step(mask & (count > 0), {**values, _END: total.read_value()})
    left = sort_rows(writer.finish_rows(), [SortKey(_END)], list(values))
    table = SearchTable(left, lambda row: [evaluate(_END, row)])
    left_pickers = {column: create_picker(left, column) for column in values}
    right_pickers = {column: create_picker(right.rows, column) for column in right_columns}
    pair_count = bound.pair_count = total.read_value()
    kept_count = clamp_value(pair_count, 0, bound.limit)
    # The window is cyclic, and its wrapped part comes first in row order.
    first_number = select_value(pair_count > bound.limit, bound.find_start(pair_count), 0)
    wrapped_count = clamp_value(first_number + kept_count - pair_count, 0, bound.limit)

    def pick_pair(row: Row) -> dict[Expression, Value]:
        step = evaluate(STEP, row)
        number = select_value(step < wrapped_count, step, first_number + step - wrapped_count)
        (left_step,) = table.count_rows(([number.with_range(0, max_count)], TRUE))
        picked = {column: pick(left_step) for column, pick in left_pickers.items()}
        right_step = number + picked.pop(_SHIFT)
        if gap_bounds:
            right_step += select_value(right_step >= picked.pop(_GAP), picked.pop(_GAP_LENGTH), 0)
        picked |= {column: pick(right_step) for column, pick in right_pickers.items()}
        return picked

    bound.start_cycles = get_function().count_cycles()
    max_kept_count = min(bound.limit, max_count)
    steps = Rows(
        count_needed_steps(kept_count, max_kept_count), max_kept_count, lambda _: Row(TRUE, {})
    )
    numbered = replace(steps, read_row=steps.read_numbered_row)
    return compute_columns(
        numbered.select_rows(lambda row: evaluate(STEP, row) < kept_count), pick_pair
    )
