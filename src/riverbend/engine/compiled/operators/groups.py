"""Groups within a patient. Rows with equal keys are made adjacent, and then accumulated."""

from collections.abc import Callable, Sequence
from dataclasses import replace
from functools import partial

from riverbend.engine.compiled.ir.control import ZERO
from riverbend.engine.compiled.ir.memory import MaskRegister
from riverbend.engine.compiled.ir.values import Value, compute_maximum, to_double, to_value
from riverbend.engine.compiled.operators.accumulators import create_accumulator, needs_sort
from riverbend.engine.compiled.operators.rows import (
    ORDINAL,
    RANK,
    Needed,
    Rows,
    RowWriter,
    create_single_rows,
    list_variables,
)
from riverbend.engine.compiled.operators.sorting import ChangeDetector, is_sorted_by, sort_rows
from riverbend.engine.compiled.operators.windows import apply_window
from riverbend.engine.compiled.scalars.doubles import round_double
from riverbend.engine.compiled.scalars.expressions import (
    ColumnReader,
    Row,
    coalesce_values,
    evaluate,
    test_condition,
)
from riverbend.model.expressions import INTEGER, Column, Expression
from riverbend.model.relations import Aggregate, Definition, SortKey, WindowFunction
from riverbend.query.builders import make_is_present

_Definitions = dict[Expression, Callable[[Row], Value]]


def list_aggregate_inputs(aggregates: Sequence[Aggregate]) -> list[Expression]:
    """Return the expressions that aggregates evaluate on each row."""
    nodes: list[Expression | None] = []
    for item in aggregates:
        nodes += (item.argument, item.condition, *(key.expression for key in item.order_by))
        nodes += [RANK] * (item.function == "first")
    return list_variables(*nodes)


def _read_selected_argument(aggregate: Aggregate, row: Row) -> Value:
    assert aggregate.argument
    return evaluate(aggregate.argument, row).mask_lanes(test_condition(aggregate.condition, row))


def _compute_quantile_indexes(aggregate: Aggregate, count: Value) -> list[Value]:
    """Return the index of the quantile among count values, or the two around it."""
    size = to_double(count)
    if aggregate.function == "quantile_disc":
        skipped = round_double("floor", size - size * aggregate.fraction)
        return [compute_maximum(size - skipped, 1.0) - 1.0]
    position = (size - 1.0) * aggregate.fraction
    return [round_double(name, position) for name in ("floor", "ceil")]


def _rank_argument(
    rows: Rows, keys: Sequence[Expression], aggregate: Aggregate, needed: Needed
) -> tuple[Rows, list[Aggregate], Callable[[Row], Value]]:
    """Sort rows by the argument of aggregate, so that simple aggregates of its ranks give it.

    Return the rows, those aggregates, and the function that combines their results.
    """

    def create_column(role: str) -> Column:
        return Column(f"{aggregate.output.name}#{role}", INTEGER)

    value, rank, count = map(create_column, ("value", "rank", "count"))
    rows = rows.define_columns({value: partial(_read_selected_argument, aggregate)})
    is_present = make_is_present(value)
    apply = partial(apply_window, rows, keys, [SortKey(value)], needed=[*needed, value])
    if aggregate.function == "count_distinct":
        rows = apply([WindowFunction(rank, "dense_rank")])
        largest_rank = Aggregate(count, "max", rank, is_present)
        return rows, [largest_rank], lambda row: coalesce_values(evaluate(count, row), to_value(0))
    rows = apply([WindowFunction(rank, "rank"), WindowFunction(count, "count", None, is_present)])

    def test_rank(side: int, row: Row) -> Value:
        index = _compute_quantile_indexes(aggregate, evaluate(count, row))[side]
        return evaluate(value, row).mask_lanes(to_double(evaluate(rank, row) - 1) <= index)

    # The value at an index is the greatest one with at most that many smaller values.
    sides = [create_column(f"side {side}") for side in range(1 + ("cont" in aggregate.function))]
    rows = rows.define_columns({item: partial(test_rank, side) for side, item in enumerate(sides)})

    def interpolate(row: Row) -> Value:
        values = [evaluate(item, row) for item in sides]
        if len(values) == 1:
            return values[0]
        position = (to_double(evaluate(count, row)) - 1.0) * aggregate.fraction
        share = replace(position - round_double("floor", position), low=0.0, high=1.0)
        return values[0] * (to_value(1.0) - share) + values[1] * share

    return rows, [Aggregate(item, "max", item) for item in (*sides, count)], interpolate


def group_rows(
    rows: Rows,
    keys: Sequence[Definition],
    aggregates: Sequence[Aggregate],
    needed: Needed = (),
    may_be_empty: bool = False,
) -> Rows:
    """Return one row for each distinct value of keys. Of needed, it reads RANK and ORDINAL.

    With may_be_empty and no keys, the aggregates also hold in the lanes without a row.
    """
    invariants = rows.find_invariants(key.expression for key in keys)
    constants: dict[Expression, ColumnReader] = {
        key.output: invariants[key.expression] for key in keys if key.expression in invariants
    }
    keys = [key for key in keys if key.output not in constants]
    nodes = list(dict.fromkeys(key.expression for key in keys))
    aggregates = [*aggregates, *[Aggregate(ORDINAL, "min", ORDINAL)] * (ORDINAL in needed)]
    needs_rank = bool(keys) and RANK in needed and not rows.is_single
    is_grouped = is_sorted_by(rows, list(map(SortKey, nodes)))
    has_sort = not is_grouped or any(needs_sort(item, rows, True) for item in aggregates)
    # After a sort, the steps of an argument that is sorted in row order are not.
    ranked = [item for item in aggregates if needs_sort(item, rows, not has_sort)]
    simple = [item for item in aggregates if item not in ranked]
    is_ordered = not needs_rank or (rows.is_ordered and not has_sort)
    simple += [Aggregate(RANK, "min", RANK)] * (not is_ordered)
    results: _Definitions = {}
    for index, aggregate in enumerate(ranked):
        inputs = [*nodes, *list_aggregate_inputs([*simple, *ranked[index + 1 :]])]
        rows, parts, results[aggregate.output] = _rank_argument(rows, nodes, aggregate, inputs)
        simple += parts
    if not is_grouped and not ranked:
        rows = sort_rows(rows, list(map(SortKey, nodes)), list_aggregate_inputs(simple))
    if rows.is_single or not keys:
        groups = _reduce_rows(rows, nodes, simple, may_be_empty)
    else:
        groups = replace(_reduce_runs(rows, nodes, simple), is_ordered=is_ordered)
    results |= {key.output: partial(_read_key, key.expression) for key in keys}
    return groups.map_rows(lambda row: row.add_readers(constants)).define_columns(results)


def compute_aggregates(rows: Rows, aggregates: Sequence[Aggregate]) -> dict[Expression, Value]:
    """Return aggregates over all rows of each lane, also of a lane without any."""
    results = group_rows(rows, (), aggregates, may_be_empty=True).read_row(ZERO)
    return {item.output: evaluate(item.output, results) for item in aggregates}


def _read_key(node: Expression, row: Row) -> Value:
    # A key that is sorted in the order of the rows is also sorted in that of their groups.
    return replace(evaluate(node, row), order_rank=0)


def _reduce_rows(
    rows: Rows, keys: Sequence[Expression], aggregates: Sequence[Aggregate], may_be_empty: bool
) -> Rows:
    with rows.iterate_rows() as (_, row):
        has_rows = MaskRegister()
        has_rows.set_lanes(row.mask)
        values = {key: evaluate(key, row) for key in keys}
        accumulators = [create_accumulator(item, rows, row, may_be_empty) for item in aggregates]
        for accumulator in accumulators:
            accumulator.add_row()
    for aggregate, accumulator in zip(aggregates, accumulators, strict=True):
        values[aggregate.output] = accumulator.read_result()
    return create_single_rows(Row(has_rows.read_mask(), {}).add_values(values))


def _reduce_runs(rows: Rows, keys: Sequence[Expression], aggregates: Sequence[Aggregate]) -> Rows:
    """Each step appends the previous group of the lanes whose keys change."""
    writer, outputs = RowWriter(rows.max_step_count + 1), [item.output for item in aggregates]

    def list_values(key_values: Sequence[Value]) -> dict[Expression, Value]:
        values = [*key_values, *(accumulator.read_result() for accumulator in accumulators)]
        return dict(zip([*keys, *outputs], values, strict=True))

    with rows.iterate_rows() as (step, row):
        detector = ChangeDetector([evaluate(key, row) for key in keys], row.mask)
        accumulators = [create_accumulator(item, rows, row, False) for item in aggregates]
        writer.append_step(
            detector.changes & detector.had_rows, list_values(detector.read_previous_keys())
        )
        # The first step ends no group.
        writer.limit_steps(step)
        for accumulator in accumulators:
            accumulator.reset_lanes(detector.changes)
            accumulator.add_row()
    has_rows, last_keys = detector.read_last_keys()
    writer.append_step(has_rows, list_values(last_keys))
    return replace(writer.finish_rows(), max_step_count=rows.max_step_count)
