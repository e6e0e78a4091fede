"""A relation within one tile, as a sequence of steps with at most one row in each lane."""

import contextlib
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from dataclasses import dataclass, replace
from functools import partial
from typing import TypeVar

from riverbend.engine.compiled.ir.control import (
    ONE,
    ZERO,
    Counter,
    Scalar,
    loop_over,
    open_preheader,
)
from riverbend.engine.compiled.ir.function import Anchor, discard_lines, get_function
from riverbend.engine.compiled.ir.masks import Mask, intersect_masks
from riverbend.engine.compiled.ir.memory import IndexArray, ValueArray, VectorArray
from riverbend.engine.compiled.ir.values import Value, broadcast_scalar, reduce_maximum, to_value
from riverbend.engine.compiled.scalars.expressions import (
    ColumnReader,
    InvariantReader,
    Row,
    create_reader,
    evaluate,
    test_condition,
)
from riverbend.engine.compiled.scalars.uniforms import find_leaves
from riverbend.model.expressions import INTEGER, Column, Expression
from riverbend.model.relations import SortKey

_Result = TypeVar("_Result")
# Ascends in row order, and is unique within a patient. An operator whose needed columns lack it
# may return its rows in any order.
RANK = Column("#rank", INTEGER)
# The first element of the order key that model/relations.py defines. Only a union reads it.
ORDINAL = Column("#ordinal", INTEGER)
# The index of the row's step.
STEP = Column("#step", INTEGER)
# The expressions that the consumer of some rows evaluates, in a deterministic order.
Needed = Sequence[Expression]


@dataclass(frozen=True, eq=False)
class _SelectingReader:
    """Reads the rows of source in the lanes that test returns. Both have the same columns."""

    source: Callable[[Scalar], Row]
    test: Callable[[Row], Mask]

    def __call__(self, step: Scalar) -> Row:
        row = self.source(step)
        return row.select_lanes(self.test(row))


@dataclass(frozen=True)
class Rows:
    """read_row emits the code that reads one step. It is safe, but meaningless, past the last."""

    step_count: Scalar
    # A public bound of step_count.
    max_step_count: int
    read_row: Callable[[Scalar], Row]
    # Whether there is one step, which needs no loop.
    is_single: bool = False
    # Whether the steps are in row order. If not, the rows have the column RANK if it is needed.
    is_ordered: bool = True
    # Whether every step has a row, and whether each lane's rows are in its first steps.
    is_compact: bool = False
    is_dense: bool = False
    # The keys by which a sort has ordered the steps.
    sorted_by: tuple[SortKey, ...] = ()

    def map_rows(self, transform: Callable[[Row], Row]) -> "Rows":
        """Return the same rows with other columns."""
        return replace(self, read_row=lambda step: transform(self.read_row(step)))

    def select_rows(self, test: Callable[[Row], Mask]) -> "Rows":
        """Return the rows in the lanes that test returns."""
        read_row = _SelectingReader(self.read_row, test)
        return replace(self, read_row=read_row, is_compact=False, is_dense=self.is_single)

    def filter_rows(self, conditions: Sequence[Expression]) -> "Rows":
        """Return the rows for which all conditions are TRUE."""
        if not conditions:
            return self
        return self.select_rows(lambda row: test_conditions(conditions, row))

    def define_columns(self, definitions: Mapping[Expression, Callable[[Row], Value]]) -> "Rows":
        """Return the rows with more columns, each of which is computed where it is read."""
        return self.map_rows(
            lambda row: row.add_readers({x: partial(item, row) for x, item in definitions.items()})
        )

    def read_numbered_row(self, step: Scalar) -> Row:
        """Return a step's row, with the columns STEP and, if the rows are ordered, RANK."""
        last_step = max(self.max_step_count - 1, 0)

        def read_step() -> Value:
            return broadcast_scalar(step, 0, last_step) if last_step else to_value(0)

        columns = (STEP, RANK) if self.is_ordered else (STEP,)
        return self.read_row(step).add_readers(dict.fromkeys(columns, read_step))

    @contextlib.contextmanager
    def iterate_rows(self, is_reversed: bool = False) -> Iterator[tuple[Scalar, Row]]:
        """Yield each step and its row, within a loop."""
        if self.is_single:
            with open_preheader():
                yield ZERO, self.read_numbered_row(ZERO)
            return
        with loop_over(self.step_count, self.max_step_count, is_reversed) as step:
            yield step, self.read_numbered_row(step)

    def probe_row(self, inspect: Callable[[Row], _Result]) -> _Result:
        """Return inspect(row) for a row whose code is discarded."""
        with discard_lines():
            return inspect(self.read_numbered_row(ZERO))

    def find_invariants(self, nodes: Iterable[Expression]) -> dict[Expression, ColumnReader]:
        """Return the readers of those of nodes that have one value for all rows of a lane."""
        first_number = get_function().create_number()
        readers = self.probe_row(lambda row: {node: create_reader(node, row) for node in nodes})
        # A later anchor is within the code that reads one step.
        return {
            node: reader
            for node, reader in readers.items()
            if isinstance(reader, InvariantReader) and reader.anchor.number < first_number
        }

    def probe_values(self, nodes: Iterable[Expression]) -> list[Value]:
        """Return values that have only the types, ranges and flags of nodes."""
        return self.probe_row(lambda row: [evaluate(node, row) for node in nodes])


def _read_unordered(node: Expression, row: Row) -> Value:
    return evaluate(node, row).forget_order()


def create_single_rows(row: Row) -> Rows:
    """Return the relation that has only row. Its columns are computed here, once they are read."""
    anchor, nodes = Anchor(), (node for node in row.columns if node not in (RANK, STEP))
    readers = {
        x: InvariantReader(partial(_read_unordered, x, row), anchor, row.mask) for x in nodes
    }
    return Rows(ONE, 1, lambda _: Row(row.mask, readers), is_single=True, is_dense=True)


def count_needed_steps(row_counts: Value, max_count: int) -> Scalar:
    """Return enough steps for each lane's row count, which is at most max_count."""
    is_variable = get_function().skips_steps
    return reduce_maximum(row_counts).limit(max_count) if is_variable else Scalar(str(max_count))


def test_conditions(conditions: Iterable[Expression], row: Row) -> Mask:
    """Return the lanes in which all conditions are TRUE."""
    return intersect_masks(test_condition(item, row) for item in conditions)


def list_variables(*nodes: Expression | None) -> list[Expression]:
    """Return the distinct nodes that read a column."""
    return [node for node in dict.fromkeys(nodes) if node and find_leaves(node).columns]


def list_columns(*nodes: Expression | None) -> list[Expression]:
    """Return the distinct columns that nodes read."""
    return list(dict.fromkeys(item for node in nodes if node for item in find_leaves(node).columns))


class StepValues:
    """Columns that a loop stores, by step."""

    def __init__(self, max_step_count: int) -> None:
        self._max_step_count = max_step_count
        self._arrays: dict[Expression, ValueArray] = {}

    def store_values(self, step: Scalar, values: Mapping[Expression, Value]) -> None:
        """Store some columns of step."""
        for node, value in values.items():
            if node not in self._arrays:
                self._arrays[node] = ValueArray(self._max_step_count)
            self._arrays[node].store_value(step, value)

    def list_readers(self, step: Scalar) -> dict[Expression, ColumnReader]:
        """Return the columns of step."""
        return {node: partial(array.load_value, step) for node, array in self._arrays.items()}


def compute_columns(
    rows: Rows, compute: Callable[[Row], Mapping[Expression, Value]], is_reversed: bool = False
) -> Rows:
    """Return rows with the columns that compute returns, in one pass that may carry registers."""
    results = StepValues(rows.max_step_count)
    with rows.iterate_rows(is_reversed) as (step, row):
        values = compute(row)
        if rows.is_single:
            return create_single_rows(row.add_values(values))
        results.store_values(step, values)
    return replace(
        rows, read_row=lambda step: rows.read_row(step).add_readers(results.list_readers(step))
    )


class RowWriter:
    """Appends steps to a new relation. It may drop those without rows, but has no branch."""

    def __init__(self, max_step_count: int) -> None:
        self._max_step_count, self._count = max_step_count, Counter()
        self._masks, self._values = VectorArray("i1", max_step_count), StepValues(max_step_count)

    def get_next_step(self) -> Scalar:
        """Return the step that append_step writes next."""
        return self._count.read_count()

    def append_step(self, mask: Mask, values: Mapping[Expression, Value]) -> Scalar:
        """Append the rows in the lanes of mask, and return the step that was written."""
        step = self.get_next_step()
        self._masks.store_operand(step, mask.operand)
        self._values.store_values(step, values)
        self._count.write_count(step + mask.test_needed())
        return step

    def limit_steps(self, count: Scalar) -> None:
        """Drop the steps from count on, which have no rows, in a function that skips none."""
        if not get_function().skips_steps:
            self._count.write_count(self.get_next_step().limit(count))

    def finish_rows(self) -> Rows:
        """Return the steps in the order in which they were appended."""

        def read_row(step: Scalar) -> Row:
            return Row(Mask(self._masks.load_operand(step)), self._values.list_readers(step))

        count = self._count.read_count().limit(self._max_step_count)
        return Rows(count, self._max_step_count, read_row, is_compact=True)


def compact_rows(rows: Rows, stored: Needed = ()) -> Rows:
    """Return rows without the steps that have none, if the function skips steps.

    The columns stored are computed only once.
    """
    keeps_steps = rows.is_compact or rows.is_dense or not get_function().skips_steps
    if rows.is_single or (keeps_steps and not stored):
        return rows
    writer, steps = RowWriter(rows.max_step_count), IndexArray(rows.max_step_count)
    with rows.iterate_rows() as (step, row):
        values = {node: evaluate(node, row) for node in stored}
        steps.store_index(writer.append_step(row.mask, values), step)
    masks, read_columns = writer.finish_rows(), rows.read_row
    # The masks are stored. LLVM would drop a repeated test, but its cycles would be counted.
    while isinstance(read_columns, _SelectingReader):
        read_columns = read_columns.source

    def read_row(step: Scalar) -> Row:
        row = masks.read_row(step)
        return Row(row.mask, {**read_columns(steps.load_index(step)).columns, **row.columns})

    return replace(rows, step_count=masks.step_count, read_row=read_row, is_compact=True)
