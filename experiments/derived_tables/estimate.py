"""Measures what derived tables would gain, and what they would cost in CPU time and bytes.

    python -m experiments.derived_tables.estimate SNAPSHOT REQUEST_DIRECTORY OUTPUT.json

A derived table holds the rows of a largest parameter-free part of a plan, with only the vectors
that the rest of the plan reads. See journal/derived-tables.md.
"""

import json
import random
import statistics
import sys
from functools import partial
from pathlib import Path
from unittest import mock

import msgspec
import numpy as np

from benchmarks.engine import Timer, draw_parameters
from riverbend.engine import _kernels as kernels
from riverbend.engine.executor import prepare_statistic
from riverbend.engine.operators import aggregation, planner
from riverbend.engine.operators.base import Operator
from riverbend.engine.operators.blocks import Block
from riverbend.engine.operators.rows import Rows, restrict_rows
from riverbend.engine.scalars.operands import draw_serial_number
from riverbend.engine.vectors import compute_offsets, to_numpy
from riverbend.model import relations
from riverbend.model.expressions import (
    BOOLEAN,
    Operation,
    Parameter,
    get_column_names,
    walk_expression,
)
from riverbend.model.request_file import load_request_draft
from riverbend.query.compiler import compile_statistic
from riverbend.query.rewriting import list_expressions, replace_inputs
from riverbend.storage.snapshot import open_snapshot

BATCH_SIZES = 1, 3
bind_relation = planner.bind_relation


class DerivedRows(Rows):
    """One block's range of a derived table."""

    def __init__(self, table, block):
        super().__init__()
        self._table, self._segment = table, block.segment
        rows, offsets = table.get_segment(block.segment)
        self._first = int(offsets[block.first_patient])
        self.length = int(offsets[block.first_patient + block.patient_count]) - self._first
        self.starts = kernels.slice_vector(rows.starts, self._first, self.length, 0)
        self.groups = kernels.slice_vector(rows.groups, block.first_patient, block.patient_count, 0)

    def compute_vector(self, operand):
        if operand.compute and (operand.planes or not self._table.stores_expression(operand)):
            return operand.compute(self)
        vector = self._table.get_vector(self._segment, operand)
        return kernels.slice_vector(vector, self._first, self.length, 0)

    def is_stored(self, operand):
        return operand is not None and bool(operand.stored_name or not operand.compute)

    def is_read_in_place(self, operand):
        return not operand.compute


class DerivedTable(Operator):
    """Keeps each segment's rows of source, and each vector from its first use on."""

    def __init__(self, source):
        self.inherit_facts(source)
        self.source = source
        self.operands = {}
        # An operand that a later run reads again is free of parameters.
        self.min_serial_number = 0
        self._segments = {}

    def stores_expression(self, operand):
        return operand.serial_number < self.min_serial_number

    def get_segment(self, segment):
        if segment not in self._segments:
            rows = self.source.execute(Block(segment, 0, segment.patient_count), None)
            lengths = kernels.expand_vector(rows.span_lengths, rows.groups, 0)
            self._segments[segment] = rows, to_numpy(compute_offsets(lengths))
        return self._segments[segment]

    def get_vector(self, segment, operand):
        self.operands[operand] = None
        return self._segments[segment][0].get_vector(operand)

    def execute(self, block, candidates):
        return restrict_rows(DerivedRows(self, block), candidates)

    def count_bytes(self):
        return sum(
            vector.length * vector.bit_width // 8
            for rows, _ in self._segments.values()
            for vector in (rows.starts, rows.groups, *map(rows.get_vector, self.operands))
        )

    def write_file(self, file):
        """Do the work of a build, in blocks that fit the CPU's caches."""
        for segment in self._segments:
            ends = [
                segment.find_patient(row, 0, segment.patient_count)
                for row in range(0, segment.row_count, 1 << 20)
            ]
            for first, end in zip(ends, [*ends[1:], segment.patient_count], strict=True):
                rows = self.source.execute(Block(segment, first, end), None)
                for vector in (rows.starts, rows.groups, *map(rows.get_vector, self.operands)):
                    file.write(memoryview(vector))


def has_parameters(*expressions):
    nodes = (node for root in expressions for node in walk_expression(root))
    return any(isinstance(node, Parameter) for node in nodes)


def add_filter(relation, conjuncts):
    if len(conjuncts) > 1:
        conjuncts = [Operation("and", tuple(conjuncts), BOOLEAN)]
    return relations.Filter(relation, conjuncts[0]) if conjuncts else relation


def split_conjuncts(condition):
    if isinstance(condition, Operation) and condition.operator == "and":
        return [part for item in condition.arguments for part in split_conjuncts(item)]
    return [condition]


def lift_parameters(relation, indexed_columns):
    """Return relation without the conjuncts that have parameters and can move up, and those."""
    inputs = [lift_parameters(item, indexed_columns) for item in relations.get_inputs(relation)]
    if isinstance(relation, relations.Filter):
        ((source, lifted),) = inputs
        conjuncts = split_conjuncts(relation.condition)
        lifted = [*lifted, *filter(has_parameters, conjuncts)]
        if isinstance(source, relations.Scan):
            sources = {c.name: s for c, s in zip(source.columns, source.sources, strict=True)}
            if any(sources[name] in indexed_columns for name in get_column_names(*lifted)):
                # The parameter selects a partition of an index, which has fewer rows.
                return relation, []
        return add_filter(source, [item for item in conjuncts if item not in lifted]), lifted
    lifted = []
    is_rowwise = isinstance(relation, relations.Project | relations.Join)
    if is_rowwise and not has_parameters(*list_expressions(relation)):
        inputs[0], lifted = (inputs[0][0], []), inputs[0][1]
    return replace_inputs(relation, [add_filter(*item) for item in inputs]), lifted


def bind_derived(tables, binder, storage, relation):
    if planner._has_parameters(relation) or all(
        isinstance(node, relations.Scan | relations.Project)
        for node in relations.walk_relation(relation)
    ):
        return bind_relation(binder, storage, relation)
    columns = relations.get_columns(relation)

    def bind_table():
        with mock.patch.object(planner, "bind_relation", bind_relation):
            tables.append(DerivedTable(bind_relation(binder, storage, relation)))
        return tables[-1], binder.bind_terms(columns)

    table, terms = binder.reuse_binding((id(relation), "derived"), (), bind_table, lambda x: x[1])
    for column, term in zip(columns, terms, strict=True):
        binder.define_column(column, term)
    return table


def measure_statistic(path, snapshot, timer):
    statistic = load_request_draft(path).statistic
    plan, generator = compile_statistic(statistic, snapshot.schema), random.Random(path.stem)
    indexed_columns = {index.column for index in snapshot.schema.indexes}
    aggregations = [
        item
        if item.row_limits
        else msgspec.structs.replace(
            item, input=add_filter(*lift_parameters(item.input, indexed_columns))
        )
        for item in plan.aggregations
    ]
    plain = prepare_statistic(plan, snapshot)
    derived = prepare_statistic(msgspec.structs.replace(plan, aggregations=aggregations), snapshot)
    tables = []

    def execute_derived(batch):
        for table in tables:
            table.min_serial_number = draw_serial_number()
        planner.bind_relation = aggregation.bind_relation = partial(bind_derived, tables)
        try:
            return derived.execute_batch(batch)
        finally:
            planner.bind_relation = aggregation.bind_relation = bind_relation

    if any(domain.type == "text" for domain in statistic.parameters.values()):
        # The binder also keeps the operands of each value of a text parameter.
        patch = mock.patch.object(DerivedTable, "stores_expression", lambda *_: False)
    else:
        patch = mock.patch.dict({})
    result = {"name": path.stem, "category": path.parent.name}
    with patch:
        for _ in range(3):
            batch = [draw_parameters(statistic, generator)]
            assert np.array_equal(plain.execute_batch(batch), execute_derived(batch))
        for table in tables:
            table.operands.clear()
        for size in BATCH_SIZES:
            times = {"plain": [], "derived": []}
            for _ in range(8):
                batch = [draw_parameters(statistic, generator) for _ in range(size)]
                for name, execute in ("plain", plain.execute_batch), ("derived", execute_derived):
                    times[name].append(timer.measure_seconds(partial(execute, batch)) / size)
            result |= {f"{name}_{size}": 1000 * statistics.mean(times[name]) for name in times}
    with (snapshot.directory.parent / f"{path.stem}.derived").open("wb") as file:
        build_seconds = timer.measure_seconds(lambda: [item.write_file(file) for item in tables])
        Path(file.name).unlink()
    byte_count = sum(table.count_bytes() for table in tables)
    return result | {
        "build": 1000 * build_seconds,
        "bytes_per_row": byte_count / snapshot.row_count,
    }


def main():
    snapshot, timer, results = open_snapshot(sys.argv[1]), Timer(), []
    snapshot.prefault()
    for path in sorted(Path(sys.argv[2]).glob("[!o]*/*.toml")):
        results.append(result := measure_statistic(path, snapshot, timer))
        print(f"{path.stem:32}", *(f"{value:7.2f}" for value in list(result.values())[2:]))
    keys = list(results[0])[2:]
    print({key: round(statistics.mean(item[key] for item in results), 2) for key in keys})
    Path(sys.argv[3]).write_text(json.dumps(results))


if __name__ == "__main__":
    main()
