"""Checks on generated statistics and datasets that one patient changes only her own contribution.

    python -m tests.engine.neighbours FIRST_SEED SEED_COUNT

Each seed has some datasets, as many further patients, and STATISTIC_COUNT statistics. A case is one
statistic on one dataset, on one of the patients, and on both, each in a snapshot of its own. Every
fourth seed has three tables.
"""

import collections
import functools
import itertools
import random
import sys
import tempfile
import traceback
from pathlib import Path
from typing import NamedTuple
from unittest import mock

import numpy as np

from riverbend.engine import executor
from riverbend.engine.compiled.toolchain import list_instruction_sets
from riverbend.engine.reference import executor as reference
from riverbend.storage.format import get_bit_width
from tests.engine.compiled.harness import omit_binding_padding
from tests.engine.neighbour_statistics import (
    RARE_CODES,
    NeighbourClinicGenerator,
    NeighbourQueryGenerator,
    generate_statistic,
)
from tests.query import clinic
from tests.query.generator import generate_rows, write_rows

DATASET_COUNT = 4
STATISTIC_COUNT = 40
# Every internal limit on a dictionary or on a patient's rows is at or next to a power of two.
SIZE_EXPONENTS = (*range(1, 10), *range(1, 13), *range(1, 17), 3, 3, 8, 8)
# A statistic that lists pairs runs only on datasets whose patients are at most this large.
MAX_PAIRED_ROW_COUNT = 300


class Neighbours(NamedTuple):
    """`parts` partition the patients of `smaller`, and `larger` also holds `patient`."""

    parts: list
    smaller: object
    patient: object
    larger: object


class Observation(NamedTuple):
    values: np.ndarray
    uses_duckdb: bool
    # The IR of the plan.
    shape: str | None


class LeakError(AssertionError):
    """Its first argument is the property that failed."""


def draw_size(source):
    return 2 ** source.choice(SIZE_EXPONENTS) - source.randint(0, 1)


def generate_parts(source, column):
    """Return a dataset as lists of rows of distinct patients."""
    rows = generate_rows(source.random(), source.choice([1, 3, 6]))
    parts = [list(group) for _, group in itertools.groupby(rows, lambda row: row["patient_id"])]
    if source.random() < 0.5:
        # Patients of one row fill the dictionary up to a limit, which a rare code then passes.
        missing_count = draw_size(source) - len({row[column] for row in rows} - {None})
        changes = ({"patient_id": 10**6 + i, column: f"K{i}"} for i in range(missing_count))
        parts.append([rows[0] | change for change in changes])
    return list(filter(None, parts))


def generate_rare_patient(source, column):
    rows = generate_rows(source.random(), 1)
    if source.random() < 0.25:
        repeated_rows = itertools.islice(itertools.cycle(rows), draw_size(source) + 1)
        rows = [row | {"visit_id": index} for index, row in enumerate(repeated_rows)]
    for row, code in zip(rows, source.sample(RARE_CODES, source.choice([1, 9])), strict=False):
        row[column] = code
    return [row | {"patient_id": 10**7} for row in rows]


def has_several_tables(seed):
    return seed % 4 == 3


def split_into_tables(rows):
    """Return tables of the clinic in which a patient's rows follow from her own `rows` alone."""
    tables = {"people": [], "visits": [], "drugs": []}
    for patient_id, group in itertools.groupby(rows, lambda row: row["patient_id"]):
        visits = list(group)
        source = random.Random(patient_id + visits[0]["visit_id"])
        drugs = [
            row
            | {
                "start_date": row["admit_date"],
                "route": row["procedure_code"],
                "dose": row["age"] // 9,
            }
            | {
                "concept_id": source.choice([None, 5, *clinic.CONCEPT_IDS]),
                "refills": row["length_of_stay"],
            }
            for row in visits
        ]
        people = [visits[0] | {"death_date": source.choice([None, visits[-1]["admit_date"]])}]
        for name, table_rows in zip(tables, (people, visits, drugs), strict=True):
            tables[name] += table_rows if source.random() < 0.8 else []
    return tables


def write_neighbours(seed, directory):
    """Return each of DATASET_COUNT datasets with each of as many patients."""
    source, numbers = random.Random(f"patients/{seed}"), itertools.count()
    column = source.choice(["diagnosis_code", "diagnosis_code", "procedure_code"])

    def write_snapshot(rows):
        path = directory / str(next(numbers))
        path.mkdir()
        options = {"segment_row_count": max(len(rows) // (1 + seed % 3), 20)}
        if has_several_tables(seed):
            return clinic.write_tables(split_into_tables(rows), path, **options)
        return write_rows(rows, path, **options)

    patients = [generate_rare_patient(source, column) for _ in range(DATASET_COUNT)]
    patient_snapshots, neighbours = list(map(write_snapshot, patients)), []
    for _ in range(DATASET_COUNT):
        parts = generate_parts(source, column)
        rows = list(itertools.chain(*parts))
        snapshots = list(map(write_snapshot, parts)), write_snapshot(rows)
        for patient, snapshot in zip(patients, patient_snapshots, strict=True):
            neighbours.append(Neighbours(*snapshots, snapshot, write_snapshot(rows + patient)))
    return neighbours


def observe_run(plan, parameters, snapshot):
    with mock.patch.object(executor, "_compile_once", wraps=executor._compile_once) as compiler:
        values = executor.prepare_statistic(plan, snapshot).execute(parameters)
    source = compiler.call_args.args[0] if compiler.called else None
    return Observation(values, source is None, source)


def create_observer(plan, parameters):
    """Return observe_run for any snapshot. It emits the IR only once for each describe_layout."""
    programs = {}

    def emit_once(plan, domains, snapshot, name, emit_program=executor.emit_program):
        key = tuple(describe_layout(snapshot))
        programs[key] = programs.get(key) or emit_program(plan, domains, snapshot, name)
        return programs[key]

    @functools.cache
    def observe_snapshot(snapshot):
        with mock.patch.object(executor, "emit_program", emit_once):
            return observe_run(plan, parameters, snapshot)

    return observe_snapshot


def describe_layout(snapshot):
    """Return the thresholds that the IR may depend on. No statistic or parameter can steer them."""
    return [
        (item.plane_count, get_bit_width(item.value_count), max(item.value_count.bit_length(), 11))
        for table in snapshot.schema.list_tables()
        for item in snapshot.get_table(table.table).columns.values()
    ]


def require_equal(name, actual, expected):
    if not np.array_equal(actual, expected):
        raise LeakError(name, actual, expected)


def check_neighbours(observe_snapshot, neighbours):
    """Raise LeakError if the patient changes more than her contribution, or else return that."""
    smaller, patient, larger = map(observe_snapshot, neighbours[1:])
    require_equal("additivity", smaller.values + patient.values, larger.values)
    require_equal("executor", [smaller.uses_duckdb, patient.uses_duckdb], [larger.uses_duckdb] * 2)
    if describe_layout(neighbours.smaller) == describe_layout(neighbours.larger):
        require_equal("shape", smaller.shape == larger.shape, True)
    return patient.values


def check_variants(plan, batch, neighbours, seed, observe_snapshot):
    """Raise LeakError unless every way to compute the larger dataset gives DuckDB's values."""
    expected = reference.prepare_statistic(plan, neighbours.larger).execute(batch[0])
    snapshots = [*neighbours.parts, neighbours.patient]
    parts = (observe_snapshot(item).values for item in snapshots)
    require_equal("reference", sum(parts), expected)
    # Repeatable noise needs the same values from any batch, parts and instruction set.
    names, part_count = list_instruction_sets(), 1 + seed % 4
    prepared = executor.prepare_statistic(plan, neighbours.larger, names[seed % len(names)])
    parts = (prepared.execute_batch(batch[::-1], i, part_count)[1] for i in range(part_count))
    require_equal("repeatability", sum(parts), expected)


def check_seed(seed, directory, statistic_count=STATISTIC_COUNT):
    """Yield the outcome of each case, and a description if it is a failure."""
    datasets = write_neighbours(seed, directory)
    generator_type = (
        NeighbourClinicGenerator if has_several_tables(seed) else NeighbourQueryGenerator
    )
    for number in range(statistic_count):
        statistic, plan, batch = generate_statistic(f"{seed}/{number}", generator_type)
        # The generator calls the second table of a join or a subquery b.
        may_list_pairs = "b." in statistic.sql or " OVER " in statistic.sql
        observe_snapshot = create_observer(plan, batch[0])
        for index, neighbours in enumerate(datasets):
            if may_list_pairs and neighbours.patient.row_count > MAX_PAIRED_ROW_COUNT:
                continue
            try:
                contribution = check_neighbours(observe_snapshot, neighbours)
                if index == number % len(datasets):
                    check_neighbours(functools.partial(observe_run, plan, batch[0]), neighbours)
                    check_variants(plan, batch, neighbours, number, observe_snapshot)
                yield "nonzero" if contribution.any() else "zero", ""
            except Exception as error:
                description = f"case {seed}/{number}/{index}\n{statistic.sql}\n{batch}\n"
                description += traceback.format_exc(-3)
                yield error.args[0] if isinstance(error, LeakError) else "error", description


def run_campaign(first_seed, seed_count):
    counts = collections.Counter()
    for seed in range(first_seed, first_seed + seed_count):
        with tempfile.TemporaryDirectory() as directory, omit_binding_padding():
            for outcome, description in check_seed(seed, Path(directory)):
                counts[outcome] += 1
                if description:
                    print(f"FAILED {outcome}: {description}")
        print(f"seed {seed}: {dict(counts)}", flush=True)
    return counts.keys() <= {"zero", "nonzero"}


if __name__ == "__main__":
    sys.exit(not run_campaign(*map(int, sys.argv[1:])))
