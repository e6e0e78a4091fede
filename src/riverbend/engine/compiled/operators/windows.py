"""Window functions. Those that a register can follow take one or two passes over the rows.

Any other frame becomes a range of steps, over which operators/ranges.py aggregates.
"""

from collections.abc import Callable, Mapping, Sequence
from dataclasses import replace
from functools import partial, reduce

from riverbend.engine.compiled.ir.control import Scalar
from riverbend.engine.compiled.ir.masks import FALSE, TRUE, Mask, unite_masks
from riverbend.engine.compiled.ir.memory import Register, create_integer_register
from riverbend.engine.compiled.ir.values import Value, select_value, to_value
from riverbend.engine.compiled.operators.accumulators import (
    EdgeAccumulator,
    create_accumulator,
    join_sums,
    split_addend,
)
from riverbend.engine.compiled.operators.frames import PREVIOUS_STEP, aggregate_frames
from riverbend.engine.compiled.operators.rows import (
    RANK,
    STEP,
    Needed,
    Rows,
    compact_rows,
    compute_columns,
    list_variables,
)
from riverbend.engine.compiled.operators.sorting import ChangeDetector, is_sorted_by, sort_rows
from riverbend.engine.compiled.scalars.expressions import (
    Row,
    coalesce_values,
    evaluate,
    skip_nulls,
    test_condition,
)
from riverbend.model.expressions import INTEGER, Column, Constant, Expression
from riverbend.model.relations import Aggregate, SortKey, WindowFunction

_MAX_REGISTER_SHIFT = 8
_COMBINATIONS = ("count", "sum", "min", "max")
_RANKING_FUNCTIONS = ("row_number", "rank", "dense_rank")
# Computes one column within a pass, from the row and a function that detects changes of keys.
_Step = Callable[[Row, Callable[[Sequence[Expression]], Mask]], Value]


def _get_offset(node: Expression | None) -> int | None:
    return node.value if isinstance(node, Constant) and isinstance(node.value, int) else None


def _list_register_offsets(function: WindowFunction) -> range:
    """Return the offsets of a short frame on one side of the current row, or else none."""
    start, end = _get_offset(function.frame.start), _get_offset(function.frame.end)
    if function.frame.unit != "rows" or start is None or end is None or start < 0 < end:
        return range(0)
    is_short = max(-start, end) <= _MAX_REGISTER_SHIFT
    return range(start, end + 1) if is_short and function.function in _COMBINATIONS else range(0)


def _find_direction(function: WindowFunction) -> int:
    """Return 1 or -1 if a pass in that direction computes function, and otherwise 0."""
    if function.function in _RANKING_FUNCTIONS:
        return 1
    if function.function == "shift":
        offset = _get_offset(function.offset) or 0
        return (offset < 0) - (offset > 0) if abs(offset) <= _MAX_REGISTER_SHIFT else 0
    frame = function.frame
    if offsets := _list_register_offsets(function):
        return 1 if offsets[-1] <= 0 else -1
    for direction, near, far in ((1, frame.end, frame.start), (-1, frame.start, frame.end)):
        near_offsets = (0, -direction) if frame.unit == "rows" else (0,)
        if far is None and (near is None or _get_offset(near) in near_offsets):
            return 0 if function.function == "count_distinct" else direction
    return 0


def depends_on_ties(function: WindowFunction) -> bool:
    """Tell whether the order of rows with equal sort keys can change the function's values."""
    if function.function in ("row_number", "shift", "first", "last"):
        return True
    frame = function.frame
    return frame.unit == "rows" and (frame.start, frame.end) != (None, None)


def _run_pass(rows: Rows, steps: Mapping[Expression, _Step], is_reversed: bool) -> Rows:
    def compute_steps(row: Row) -> dict[Expression, Value]:
        changes: dict[tuple[Expression, ...], Mask] = {}

        def detect_changes(keys: Sequence[Expression]) -> Mask:
            if tuple(keys) not in changes:
                detector = ChangeDetector([evaluate(key, row) for key in keys], row.mask)
                changes[tuple(keys)] = detector.changes
            return changes[tuple(keys)]

        return {node: step(row, detect_changes) for node, step in steps.items()}

    return compute_columns(rows, compute_steps, is_reversed) if steps else rows


class _Passes:
    """Computes the functions that have a direction, over rows in the window's order."""

    def __init__(self, rows: Rows, partition: Sequence[Expression], peers: Sequence[Expression]):
        self._rows, self._partition, self._peers = rows, partition, peers
        # A forward pass, a backward pass and another forward pass.
        self._steps: list[dict[Expression, _Step]] = [{}, {}, {}]

    def add_function(self, function: WindowFunction) -> None:
        direction, frame, output = _find_direction(function), function.frame, function.output
        pass_index = int(direction < 0)
        if function.function in _RANKING_FUNCTIONS:
            self._steps[0][output] = partial(self._number_rows, function.function)
        elif function.function == "shift":
            self._steps[pass_index][output] = partial(self._shift_values, function)
        elif _list_register_offsets(function):
            self._steps[pass_index][output] = partial(self._combine_values, function)
        else:
            self._steps[pass_index][output] = partial(self._accumulate_rows, function, direction)
            is_whole = frame.start is frame.end is None
            if is_whole or frame.unit == "range":
                keys = self._partition if is_whole else self._peers
                self._steps[pass_index + 1][output] = partial(_repeat_value, output, keys)

    def run_passes(self) -> Rows:
        rows = self._rows
        for index, steps in enumerate(self._steps):
            rows = _run_pass(rows, steps, index == 1)
        return rows

    def _is_sorted(self) -> bool:
        """Tell whether a running count ascends in row order."""
        return self._rows.is_ordered and not self._partition

    def _number_rows(self, name: str, row: Row, detect: Callable[..., Mask]) -> Value:
        max_count, is_new_partition = self._rows.max_step_count, detect(self._partition)
        count = create_integer_register(0, max_count)
        count.reset_lanes(is_new_partition)
        is_new = row.mask
        if name != "row_number":
            is_new &= detect(self._peers) | count.read_value().equals(0)
        count.add_value(to_value(1), is_new if name == "dense_rank" else row.mask)
        result = count
        if name == "rank":
            result = create_integer_register(0, max_count)
            result.write_value(count.read_value(), is_new)
        return replace(result.read_value().with_range(1, max_count), is_sorted=self._is_sorted())

    def _shift_values(
        self, function: WindowFunction, row: Row, detect: Callable[..., Mask]
    ) -> Value:
        assert function.argument
        count = abs(_get_offset(function.offset) or 0)
        return self._list_earlier_values(evaluate(function.argument, row), count, row, detect)[-1]

    def _list_earlier_values(
        self, value: Value, count: int, row: Row, detect: Callable[..., Mask]
    ) -> list[Value]:
        """Return value, and its values in the previous count rows of the pass's partition."""
        values = [value]
        for _ in range(count):
            register = Register(value.with_validity(FALSE))
            register.reset_lanes(detect(self._partition))
            values.append(register.read_value())
            register.write_value(values[-2], row.mask)
        return values

    def _combine_values(
        self, function: WindowFunction, row: Row, detect: Callable[..., Mask]
    ) -> Value:
        distances = list(map(abs, _list_register_offsets(function)))
        value = evaluate(function.argument, row) if function.argument else to_value(1)
        value = value.mask_lanes(test_condition(function.condition, row))
        earlier = self._list_earlier_values(value, max(distances), row, detect)
        values = [earlier[distance] for distance in distances]
        if function.function in ("min", "max"):
            name = "least" if function.function == "min" else "greatest"
            return reduce(partial(skip_nulls, name), values).forget_order()
        addends = (
            split_addend(select_value(x.valid, x.with_validity(TRUE), 0), len(values))
            for x in values
        )
        total = join_sums([reduce(Value.__add__, parts) for parts in zip(*addends, strict=True)])
        has_value = unite_masks(item.valid for item in values)
        return total.forget_order().mask_lanes(has_value if function.function == "sum" else TRUE)

    def _accumulate_rows(
        self, function: WindowFunction, direction: int, row: Row, detect: Callable[..., Mask]
    ) -> Value:
        frame, name = function.frame, function.function
        is_exclusive = bool(_get_offset(frame.end if direction > 0 else frame.start))
        arguments = to_aggregate(function), self._rows, row, is_exclusive
        if name in ("first", "last"):
            accumulator = edge = EdgeAccumulator(*arguments)
            edge.keeps_first = (name == "first") == (direction > 0)
        else:
            accumulator = create_accumulator(*arguments)  # type: ignore[assignment]
        accumulator.reset_lanes(detect(self._partition))
        if not is_exclusive:
            accumulator.add_row()
        value = accumulator.read_result()
        if is_exclusive:
            accumulator.add_row()
        ascends = name == "max" or (name in ("count", "sum") and value.low >= 0)
        return replace(value, is_sorted=ascends and direction > 0 and self._is_sorted())


def _repeat_value(
    column: Expression, keys: Sequence[Expression], row: Row, detect: Callable[..., Mask]
) -> Value:
    """Give all rows with equal keys the value of the one that the pass reaches first."""
    value, has_rows = evaluate(column, row), create_integer_register(0, 1)
    register = Register(value)
    register.write_value(value, detect(keys) | (row.mask & has_rows.read_value().equals(0)))
    has_rows.write_value(to_value(1), row.mask)
    return replace(register.read_value(), is_sorted=value.is_sorted)


def to_aggregate(function: WindowFunction) -> Aggregate:
    """Return the aggregate that function computes over each frame."""
    name, inputs = function.function, (function.argument, function.condition)
    if name in ("first", "last", "shift"):
        return Aggregate(function.output, "first", *inputs, (SortKey(STEP, name == "last"),))
    return Aggregate(function.output, name, *inputs)  # type: ignore[arg-type]


def _read_counted_value(function: WindowFunction, row: Row) -> Value:
    assert function.argument
    return evaluate(function.argument, row).mask_lanes(test_condition(function.condition, row))


def _link_equal_values(
    rows: Rows, partition: Sequence[Expression], function: WindowFunction
) -> Rows:
    """Return dense rows with the column PREVIOUS_STEP, for the values that function counts."""
    value, position = Column("#counted", INTEGER), Column("#position", INTEGER)
    rows = rows.define_columns({value: partial(_read_counted_value, function)})
    rows = compute_columns(rows, lambda row: {position: evaluate(STEP, row)})
    lag = WindowFunction(PREVIOUS_STEP, "shift", position, offset=Constant(-1, INTEGER))
    links = sort_rows(rows, list(map(SortKey, [*partition, value, position])), [])
    passes = _Passes(links, [*partition, value], [])
    passes.add_function(lag)

    def read_link(row: Row) -> Value:
        step = evaluate(PREVIOUS_STEP, row)
        return coalesce_values(step + 1, to_value(0)).mask_lanes(evaluate(value, row).valid)

    links = passes.run_passes().define_columns({PREVIOUS_STEP: read_link})
    links = sort_rows(links, [SortKey(position)], [PREVIOUS_STEP])

    def read_row(step: Scalar) -> Row:
        reader = links.read_row(step).columns[PREVIOUS_STEP]
        return rows.read_row(step).add_readers({PREVIOUS_STEP: reader})

    return replace(rows, read_row=read_row)


def apply_window(
    rows: Rows,
    partition: Sequence[Expression],
    order_by: Sequence[SortKey],
    functions: Sequence[WindowFunction],
    needed: Needed,
) -> Rows:
    """Return rows with the results of functions. They keep at least the columns needed."""
    framed = [function for function in functions if not _find_direction(function)]
    keys = [*map(SortKey, partition), *order_by]
    keys += [SortKey(RANK)] * any(map(depends_on_ties, functions))
    peers = [*partition, *(key.expression for key in order_by)]
    inputs = [node for item in functions for node in (item.argument, item.condition)]
    carried = list_variables(*needed, *peers, *inputs)
    if not is_sorted_by(rows, keys):
        rows = sort_rows(rows, keys, carried)
    elif framed and not rows.is_dense:
        rows = sort_rows(rows, [SortKey(RANK)] if rows.is_ordered else keys, carried)
    else:
        rows = compact_rows(rows)
    passes = _Passes(rows, partition, peers)
    for function in functions:
        if function not in framed:
            passes.add_function(function)
    rows = passes.run_passes()
    for function in framed:
        if function.function == "count_distinct":
            rows = _link_equal_values(rows, partition, function)
        rows = aggregate_frames(rows, partition, order_by, function, to_aggregate(function))
    return rows
