"""Lowers an Aggregation of query/plan.py: row limits, cells, the bound and the cut-off counts."""

import functools
from collections.abc import Mapping, Sequence
from dataclasses import replace
from functools import partial

import numpy as np
from numpy.typing import NDArray

from riverbend.engine.compiled.ir.control import ZERO, Scalar, branch_if, open_preheader
from riverbend.engine.compiled.ir.function import get_function
from riverbend.engine.compiled.ir.masks import FALSE, TRUE, Mask
from riverbend.engine.compiled.ir.memory import MaskRegister, Register, create_integer_register
from riverbend.engine.compiled.ir.values import (
    Value,
    apply_bits,
    compute_maximum,
    compute_minimum,
    select_value,
    to_boolean,
    to_double,
    to_value,
    truncate_double,
)
from riverbend.engine.compiled.operators.accumulators import MAX_SET_SIZE, compute_set_bit
from riverbend.engine.compiled.operators.components import CELL, ComponentTotals
from riverbend.engine.compiled.operators.groups import compute_aggregates, group_rows
from riverbend.engine.compiled.operators.kept_pairs import PairBound
from riverbend.engine.compiled.operators.relations import RelationCompiler
from riverbend.engine.compiled.operators.rows import (
    RANK,
    Needed,
    Rows,
    RowWriter,
    compact_rows,
    list_columns,
)
from riverbend.engine.compiled.operators.scans import TileReader
from riverbend.engine.compiled.operators.sorting import order_rows
from riverbend.engine.compiled.operators.tallies import Tally
from riverbend.engine.compiled.scalars.doubles import compute_square_root
from riverbend.engine.compiled.scalars.expressions import (
    Row,
    evaluate,
    find_expression,
    test_condition,
)
from riverbend.engine.compiled.scalars.lookups import derive_constant, look_up
from riverbend.engine.compiled.scalars.text_tests import match_prefix
from riverbend.model.expressions import BOOLEAN, INTEGER, Column, Expression
from riverbend.model.relations import Aggregate, Definition, list_scans
from riverbend.model.release import CLIPPING_UNIT, Key
from riverbend.query.plan import Aggregation, Contribution, Sample
from riverbend.query.rewriting import list_expressions

_COUNT, _POSITION = Column("#count", INTEGER), Column("#position", INTEGER)
_SQUARE = Column("#square", INTEGER)


def _find_key_index(key: Key, node: Expression, row: Row) -> Value:
    """Return the index of the value of node among those of key, or NULL."""
    items = tuple(item for item in key.values if item is not None)
    index = find_expression(node, row, derive_constant(items), len(items))
    if len(items) == len(key.values):
        return index
    value = evaluate(match_prefix(node)[0], row)
    indexes = tuple(number for number, item in enumerate(key.values) if item is not None)
    has_cell = index.valid | ~value.valid
    index = look_up(index, derive_constant(indexes))
    return select_value(value.valid, index, key.values.index(None)).with_validity(has_cell)


def _count_rows(rows: Rows) -> Value:
    return compute_aggregates(rows, [Aggregate(_COUNT, "count")])[_COUNT]


class AggregationCompiler:
    """Emits one aggregation for the tile of reader, and reads its results after a scan."""

    def __init__(self, aggregation: Aggregation, reader: TileReader, max_step_count: int) -> None:
        self._aggregation, self._reader = aggregation, reader
        self._totals: list[tuple[Sequence[int], ComponentTotals]] = []
        self._cutoff_tallies: list[Tally] = []
        admitted = self._admit_patients(max_step_count)
        parts = aggregation.keys, aggregation.contributions, aggregation.samples
        needed = [*list_columns(*list_expressions(parts)), RANK]
        join = aggregation.find_bounded_join()
        self._pair_bound = PairBound(join, aggregation.max_rows, self._find_start) if join else None
        compiler = self._create_compiler(admitted, len(aggregation.row_limits))
        compiler = replace(compiler, pair_bound=self._pair_bound)
        rows = compiler.lower_relation(aggregation.input, needed)
        with open_preheader():
            self._lacks_cell = MaskRegister()
        rows = rows.map_rows(self._select_cell).select_rows(lambda _: TRUE)
        components = aggregation.table.components
        loops = {
            (sample_index, components[index].kind == "patient_count")
            for sample_index, sample in enumerate(aggregation.samples)
            for index in sample.component_indexes
        }
        # Loops over a fixed number of steps add less to the time of one patient.
        if len(loops) > 1 and not rows.step_count.is_fixed:
            rows = compact_rows(rows, [CELL])
        for sample in aggregation.samples:
            self._lower_sample(rows, sample)
        if aggregation.counts_without_cell:
            self._count_patients(self._lacks_cell.read_mask())
        if aggregation.counts_left_out:
            self._count_patients(~admitted)
        if self._pair_bound and self._pair_bound.pair_count:
            function = get_function()
            function.kept_pair_cycles += function.count_cycles() - self._pair_bound.start_cycles

    def _create_compiler(self, admitted: Mask, limit_count: int) -> RelationCompiler:
        """The patients in admitted are within the first limit_count row limits."""
        limits = list(self._aggregation.resolve_row_limits())[:limit_count]
        pair_limits = self._aggregation.resolve_pair_counts()
        for key, limit in (((id(x[0]), id(x[1])), limit) for x, limit in limits if x[1:]):
            pair_limits[key] = min(limit, pair_limits.get(key, limit))
        row_limits = {id(inputs[0]): limit for inputs, limit in limits if not inputs[1:]}
        return RelationCompiler(partial(self._reader.scan_rows, admitted, row_limits), pair_limits)

    def _admit_patients(self, max_step_count: int) -> Mask:
        """Return the lanes of the patients who are within all row limits."""
        aggregation = self._aggregation
        tables = sorted({scan.table_index for scan in list_scans(aggregation.input)})
        if (
            not aggregation.row_limits
            or len(tables) * max_step_count <= aggregation.max_unchecked_rows
        ):
            return TRUE
        with open_preheader():
            left_out = MaskRegister()
        step_count = functools.reduce(Scalar.__add__, map(self._reader.count_steps, tables))
        with branch_if(step_count > aggregation.max_unchecked_rows):
            for index, (inputs, limit) in enumerate(aggregation.resolve_row_limits()):
                compiler = self._create_compiler(~left_out.read_mask(), index)
                counts = (_count_rows(compiler.lower_relation(item, [])) for item in inputs)
                left_out.set_lanes(functools.reduce(Value.__mul__, counts) > limit)
        return ~left_out.read_mask()

    def _count_patients(self, mask: Mask) -> None:
        self._cutoff_tallies.append(Tally(mask, to_value(0), 1, [], 1))

    def _select_cell(self, row: Row) -> Row:
        """Return row with its CELL. Like the next, it sets flags that a repetition leaves equal."""
        aggregation, cell = self._aggregation, to_value(0)
        for expression, key in zip(aggregation.keys, aggregation.table.keys, strict=True):
            cell = cell * len(key.values) + _find_key_index(key, expression, row)
        if aggregation.counts_without_cell:
            self._lacks_cell.set_lanes(row.mask & ~cell.valid)
        number = replace(cell.with_validity(TRUE), dictionary=None, is_uniform=False)
        return row.select_lanes(cell.valid).add_values({CELL: number})

    def _select_sample(self, sample: Sample, flags: Mapping[int, MaskRegister], row: Row) -> Row:
        selected = row.select_lanes(test_condition(sample.condition, row))
        for index, flag in flags.items():
            flag.set_lanes(
                selected.mask & test_condition(sample.cutoff_tests[index].condition, row)
            )
        return selected

    def _lower_sample(self, rows: Rows, sample: Sample) -> None:
        aggregation, components = self._aggregation, self._aggregation.table.components
        with open_preheader():
            flags = {
                index: MaskRegister()
                for index, test in enumerate(sample.cutoff_tests)
                if test.cause in ("clamping", "rounding")
            }
        rows = rows.map_rows(partial(self._select_sample, sample, flags)).select_rows(
            lambda _: TRUE
        )
        exceeded = {"rows": FALSE, "groups": FALSE}
        has_cells = not rows.is_single or aggregation.max_norm
        distinct = [
            index
            for index in sample.component_indexes
            if components[index].kind == "patient_count" and has_cells
        ]
        if others := [index for index in sample.component_indexes if index not in distinct]:
            contributions = [aggregation.contributions[index] for index in others]
            exceeded["rows"] = self._add_rows(rows, others, contributions, False)
        if distinct:
            conditions = [aggregation.contributions[index].condition for index in distinct]
            columns = {x: Column(f"#has {i}", BOOLEAN) for i, x in enumerate(conditions) if x}
            cells = self._list_cells(rows, columns)
            contributions = [Contribution(x and columns[x], None) for x in conditions]
            exceeded["groups"] = self._add_rows(cells, distinct, contributions, True)
        for index, test in enumerate(sample.cutoff_tests):
            self._count_patients(
                flags[index].read_mask() if index in flags else exceeded[test.cause]
            )

    def _list_cells(self, rows: Rows, columns: Mapping[Expression, Column]) -> Rows:
        """Return each patient's distinct cells. A column tells whether a row has its condition."""
        cell_count = self._aggregation.table.cell_count
        is_bounded = self._aggregation.max_cells < cell_count
        if cell_count == 1 or cell_count > MAX_SET_SIZE or rows.is_single:
            aggregates = [Aggregate(column, "max", item) for item, column in columns.items()]
            if cell_count == 1:
                return group_rows(rows, (), aggregates).define_columns(
                    {CELL: lambda _: to_value(0)}
                )
            cell = Column("#distinct cell", INTEGER)
            cells = group_rows(rows, [Definition(cell, CELL)], aggregates, [RANK] * is_bounded)
            return cells.define_columns({CELL: partial(evaluate, cell)})
        rows = order_rows(rows, [CELL, *columns]) if is_bounded else rows
        writer = RowWriter(rows.max_step_count)
        with rows.iterate_rows() as (_, row):
            cell_value = evaluate(CELL, row)
            bit = compute_set_bit(cell_value)
            sets = [Register(bit) for _ in range(1 + len(columns))]
            writer.append_step(row.mask & ~_test_bit(sets[0].read_value(), bit), {CELL: cell_value})
            for register, condition in zip(sets, (None, *columns), strict=True):
                united = apply_bits("or", register.read_value(), bit, bit.high)
                register.write_value(united, row.mask & test_condition(condition, row))

        def read_flag(cell_set: Value, row: Row) -> Value:
            return to_boolean(_test_bit(cell_set, compute_set_bit(evaluate(CELL, row))))

        readers = (partial(read_flag, register.read_value()) for register in sets[1:])
        return writer.finish_rows().define_columns(
            dict(zip(columns.values(), readers, strict=True))
        )

    def _add_rows(
        self,
        rows: Rows,
        indexes: Sequence[int],
        contributions: Sequence[Contribution],
        is_distinct: bool,
    ) -> Mask:
        """Add the kept rows to the components at indexes. Return the patients who lose some."""
        aggregation, table = self._aggregation, self._aggregation.table
        limit = aggregation.max_cells if is_distinct else aggregation.max_rows
        is_clipped = bool(aggregation.max_norm) and not is_distinct
        items = list(zip((table.components[i] for i in indexes), contributions, strict=True))
        totals = ComponentTotals(table.cell_count, items, is_clipped)
        self._totals.append((indexes, totals))
        rows, exceeded = (
            rows.map_rows(lambda row: row.add_values(totals.compute_inputs(row))),
            FALSE,
        )
        if limit < (
            min(rows.max_step_count, table.cell_count) if is_distinct else rows.max_step_count
        ):
            needed = [*rows.probe_row(totals.compute_inputs), *[CELL] * is_clipped]
            rows, exceeded = self._bound_rows(order_rows(rows, needed), needed, limit)
        if self._pair_bound and self._pair_bound.pair_count:
            exceeded = self._pair_bound.pair_count > limit
        weight = _compute_clipping_factor(rows, aggregation.max_norm) if is_clipped else None
        with rows.iterate_rows() as (_, row):
            totals.add_row(row, weight, min(limit, rows.max_step_count))
        return exceeded | (weight < CLIPPING_UNIT) if weight else exceeded

    def _find_start(self, count: Value) -> Value:
        """Return the rank of the first of the rows that each patient keeps of count."""
        return self._reader.read_seeds() * count // 2**16

    def _bound_rows(self, rows: Rows, needed: Needed, limit: int) -> tuple[Rows, Mask]:
        """Keep a cyclic window of limit rows, and return the patients who lose some."""
        writer, max_count = RowWriter(rows.max_step_count), rows.max_step_count
        with rows.iterate_rows() as (_, row):
            counter = create_integer_register(0, max_count)
            values = {node: evaluate(node, row) for node in needed}
            writer.append_step(row.mask, {**values, _POSITION: counter.read_value()})
            counter.add_value(to_value(1), row.mask)
        count = counter.read_value()
        start = self._find_start(count)

        def test_kept(row: Row) -> Mask:
            # Before the start, the difference wraps around, and adding the count undoes that.
            all_ones = 2 ** (16 if max_count < 2**15 else 32) - 1
            distance = apply_bits("sub", evaluate(_POSITION, row), start, all_ones)
            return compute_minimum(distance, apply_bits("add", distance, count, all_ones)) < limit

        return writer.finish_rows().select_rows(test_kept), count > limit

    def list_tallies(self) -> list[Tally]:
        """Return the tallies whose queues the caller flushes after each tile."""
        return [tally for _, totals in self._totals for tally in totals.list_tallies()]

    def read_values(self, totals: NDArray[np.int64]) -> tuple[list[NDArray[np.int64]], list[int]]:
        """Return the values of each component and the cut-off counts, after a scan."""
        values: dict[int, NDArray[np.int64]] = {}
        for indexes, components in self._totals:
            values.update(zip(indexes, components.read_components(totals), strict=True))
        counts = [int(tally.read_totals(totals)[0, 0]) for tally in self._cutoff_tallies]
        return [values[index] for index in sorted(values)], counts


def _test_bit(bits: Value, bit: Value) -> Mask:
    return ~apply_bits("and", bits, bit, bit.high).equals(0)


def _compute_clipping_factor(rows: Rows, max_norm: int) -> Value:
    """Return each patient's factor, as model/release.py defines it. So small a root is exact."""
    keys = [Definition(Column("#clipped cell", INTEGER), CELL)]
    cells = group_rows(rows, keys, [Aggregate(_COUNT, "count")])
    cells = cells.define_columns(
        {_SQUARE: lambda row: evaluate(_COUNT, row) * evaluate(_COUNT, row)}
    )
    norms = group_rows(cells, (), [Aggregate(_SQUARE, "sum", _SQUARE)]).read_row(ZERO)
    square = compute_maximum(evaluate(_SQUARE, norms).with_validity(TRUE), 1)
    quotient = compute_minimum(to_value(max_norm**2) // square, CLIPPING_UNIT**2)
    factor = truncate_double(compute_square_root(to_double(quotient)), 0, CLIPPING_UNIT)
    return select_value(norms.mask, factor.with_validity(TRUE), CLIPPING_UNIT)
