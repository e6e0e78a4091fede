"""Checks on generated statistics and datasets that one patient changes only her own contribution.

    python -m tests.engine.neighbours FIRST_SEED SEED_COUNT

Each seed has DATASET_COUNT datasets and STATISTIC_COUNT statistics. A case is one statistic on one
dataset, on one more patient, and on both together, each in a snapshot of its own.
"""

import collections
import contextlib
import itertools
import random
import sys
import tempfile
import traceback
from pathlib import Path
from typing import NamedTuple
from unittest import mock

import numpy as np

from riverbend.engine import _kernels as kernels
from riverbend.engine import executor
from riverbend.engine.operators import ranges
from riverbend.engine.reference import executor as reference
from riverbend.engine.scalars.operands import Operand, Predicate
from riverbend.storage.format import get_bit_width
from tests.engine.neighbour_statistics import RARE_CODES, generate_statistic
from tests.query.generator import generate_rows, write_rows

DATASET_COUNT = 5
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
    # The functions that the plan was bound to.
    shape: list


class LeakError(AssertionError):
    """Its first argument is the property that failed."""


def draw_size(source):
    return 2 ** source.choice(SIZE_EXPONENTS) - source.randint(0, 1)


def generate_patients(seed):
    """Return lists of rows of distinct patients. The last is one patient with rare values."""
    source, rows_by_patient = random.Random(f"patients/{seed}"), collections.defaultdict(list)
    for row in generate_rows(seed, source.choice([2, 4, 7])):
        rows_by_patient[row["patient_id"]].append(row)
    *parts, patient = rows_by_patient.values()
    column = source.choice(["diagnosis_code", "diagnosis_code", "procedure_code"])
    if source.random() < 0.5:
        # Patients of one row fill the dictionary up to a limit, which the rare codes then pass.
        code_count = len({row[column] for rows in parts for row in rows} - {None})
        parts.append(
            [
                parts[0][0] | {"patient_id": 10**6 + index, "visit_id": index, column: f"K{index}"}
                for index in range(draw_size(source) - code_count)
            ]
        )
    elif source.random() < 0.5:
        rows = itertools.islice(itertools.cycle(patient), draw_size(source) + 1)
        patient = [row | {"visit_id": index} for index, row in enumerate(rows)]
    for row, code in zip(patient, source.sample(RARE_CODES, source.choice([1, 9])), strict=False):
        row[column] = code
    return [*filter(None, parts), patient]


def write_neighbours(seed, directory):
    *parts, patient = generate_patients(seed)
    rows, numbers = list(itertools.chain(*parts)), itertools.count()

    def write_snapshot(rows):
        path = directory / f"{seed}-{next(numbers)}"
        path.mkdir()
        return write_rows(rows, path, segment_row_count=max(len(rows) // (1 + seed % 3), 20))

    return Neighbours(
        list(map(write_snapshot, parts)), *map(write_snapshot, (rows, patient, rows + patient))
    )


def observe_run(plan, snapshot, parameters):
    shape, duckdb_calls = [], []

    def record_calls(owner, name, calls):
        method = getattr(owner, name)

        def record_call(*arguments):
            calls.append(getattr(arguments[-1], "__qualname__", None))
            return method(*arguments)

        return mock.patch.object(owner, name, record_call)

    with (
        record_calls(reference.ReferenceStatistic, "__init__", duckdb_calls),
        record_calls(Operand, "__init__", shape),
        record_calls(Predicate, "__init__", shape),
    ):
        values = executor.prepare_statistic(plan, snapshot).execute(parameters)
    return Observation(values, bool(duckdb_calls), shape)


def describe_layout(snapshot):
    """Return the choices of the snapshot's writer, which no statistic or parameter can steer."""
    return [
        (item.plane_count, get_bit_width(item.value_count), item.is_unique, item.is_increasing)
        for item in snapshot.columns.values()
    ]


def require_equal(name, actual, expected):
    if not np.array_equal(actual, expected):
        raise LeakError(name, actual, expected)


def check_neighbours(plan, parameters, neighbours):
    """Raise LeakError if the patient changes more than her contribution, or else return that."""
    smaller, patient, larger = (observe_run(plan, item, parameters) for item in neighbours[1:])
    require_equal("additivity", smaller.values + patient.values, larger.values)
    require_equal("executor", [smaller.uses_duckdb, patient.uses_duckdb], [larger.uses_duckdb] * 2)
    if describe_layout(neighbours.smaller) == describe_layout(neighbours.larger):
        first, second = (collections.Counter(item.shape) for item in (smaller, larger))
        require_equal("shape", first - second, second - first)
    return patient.values


def check_variants(plan, batch, neighbours, seed):
    """Raise LeakError unless every way to compute the larger dataset gives DuckDB's values."""
    expected = reference.prepare_statistic(plan, neighbours.larger).execute(batch[0])
    snapshots = [*neighbours.parts, neighbours.patient]
    parts = (executor.prepare_statistic(plan, item).execute(batch[0]) for item in snapshots)
    require_equal("reference", sum(parts), expected)
    # Repeatable noise needs the same values from any batch, parts, blocks and instruction set.
    names, part_count = kernels.list_instruction_sets(), 1 + seed % 4
    with contextlib.ExitStack() as stack:
        stack.callback(kernels.select_instruction_set, names[0])
        kernels.select_instruction_set(names[seed % len(names)])
        if neighbours.larger.row_count < MAX_PAIRED_ROW_COUNT:
            stack.enter_context(mock.patch.object(ranges, "MAX_LISTED_PAIRS", 500))
        prepared = executor.prepare_statistic(plan, neighbours.larger)
        parts = (prepared.execute_batch(batch[::-1], i, part_count)[1] for i in range(part_count))
        require_equal("repeatability", sum(parts), expected)


def check_seed(seed, directory, statistic_count=STATISTIC_COUNT):
    """Yield the outcome of each case, and a description if it is a failure."""
    datasets = [
        write_neighbours(seed * DATASET_COUNT + index, directory) for index in range(DATASET_COUNT)
    ]
    for number in range(statistic_count):
        statistic, plan, batch = generate_statistic(f"{seed}/{number}")
        # The generator calls the second table of a join or a subquery b.
        may_list_pairs = "b.patient_id" in statistic.sql or " OVER " in statistic.sql
        for index, neighbours in enumerate(datasets):
            if may_list_pairs and neighbours.patient.row_count > MAX_PAIRED_ROW_COUNT:
                continue
            try:
                contribution = check_neighbours(plan, batch[index % 2], neighbours)
                if index == number % DATASET_COUNT:
                    check_variants(plan, batch, neighbours, number)
                yield "nonzero" if contribution.any() else "zero", ""
            except Exception as error:
                description = f"case {seed}/{number}/{index}\n{statistic.sql}\n{batch}\n"
                description += traceback.format_exc(-3)
                yield error.args[0] if isinstance(error, LeakError) else "error", description


def run_campaign(first_seed, seed_count):
    counts = collections.Counter()
    for seed in range(first_seed, first_seed + seed_count):
        with tempfile.TemporaryDirectory() as directory:
            for outcome, description in check_seed(seed, Path(directory)):
                counts[outcome] += 1
                if description:
                    print(f"FAILED {outcome}: {description}")
        print(f"seed {seed}: {dict(counts)}", flush=True)
    return counts.keys() <= {"zero", "nonzero"}


if __name__ == "__main__":
    sys.exit(not run_campaign(*map(int, sys.argv[1:])))
