"""Compares compiled scans with DuckDB on generated statistics, under guard pages.

    python -m tests.engine.compiled.campaign FIRST_SEED END_SEED [INSTRUCTION_SET ...]

A seed decides the statistic, the dataset, and which kernels take its patients. Without an
instruction set, it decides that too.
"""

import collections
import contextlib
import faulthandler
import functools
import random
import sys
import tempfile
import traceback
from decimal import Decimal
from pathlib import Path

import numpy as np
from msgspec.structs import replace

from riverbend.engine.compiled.ir.function import UnsupportedPlanError
from riverbend.engine.compiled.toolchain import list_instruction_sets
from riverbend.engine.reference.executor import ReferenceStatistic
from riverbend.query.compiler import compile_statistic
from riverbend.query.limits import raise_recursion_limit
from riverbend.query.refusals import RefusalError
from riverbend.storage.tiles.layouts import list_tile_layouts
from tests.engine.compiled.guards import guard_memory
from tests.engine.compiled.harness import (
    compile_here,
    lower_limits,
    omit_binding_padding,
    omit_heavy_kernels,
)
from tests.engine.neighbour_statistics import NeighbourQueryGenerator, generate_statistic
from tests.query import clinic
from tests.query.generator import QueryGenerator, generate_case, generate_rows, write_rows
from tests.query.harness import allow_overflow
from tests.query.test_searched_joins import JoinConsumerGenerator

SEEDS_PER_DATASET = 10
FAMILIES = "plain", "tables", "functions", "plain", "joins", "clipped", "plain"
# The light row limit, and the scratch memory of a kernel with all lanes.
LIMITS = None, (8, 128 << 20), None, (6, 1 << 20), None


def generate_clipped_case(seed):
    statistic, plan, parameters = generate_case(seed)
    fields = {"max_row_norm": 1 + Decimal(seed % 7) / 4, "max_rows_per_patient": 3 + seed % 9}
    with contextlib.suppress(RefusalError), allow_overflow():
        plan = compile_statistic(
            replace(statistic, noise="gaussian", **fields), QueryGenerator.schema
        )
    return statistic, plan, parameters


def generate_batch(seed, family):
    """Return a statistic, its plan, and the parameters of some runs."""
    if family == "functions":
        return generate_statistic(seed, NeighbourQueryGenerator)
    generators = {"tables": clinic.ClinicGenerator, "joins": JoinConsumerGenerator}
    generate = functools.partial(
        generate_case, generator_type=generators.get(family, QueryGenerator)
    )
    statistic, plan, parameters = (generate_clipped_case if family == "clipped" else generate)(seed)
    drawn = QueryGenerator(f"batch {seed}", False).generate_parameters()
    other = {name: drawn[name] for name in parameters}
    return statistic, plan, [parameters, other][: 1 + (other != parameters)]


def write_dataset(number, family, directory):
    if family == "tables":
        return clinic.write_tables(clinic.generate_tables(number, 60), directory)
    rows, source = generate_rows(number, 60), random.Random(number)
    if number % 3 == 0:
        # Sorts and searches take other paths for a patient with over 64 rows.
        patient = rows[0]["patient_id"]
        rows += [
            row | {"patient_id": patient} for row in source.sample(rows, source.randint(60, 140))
        ]
    return write_rows(rows, directory, segment_row_count=300 if number % 4 == 0 else 10**6)


def has_heavy_patient(snapshot):
    layout = list_tile_layouts(snapshot.schema)[0]
    tile_sets = (snapshot.get_tile_set(index, layout) for index in range(len(snapshot.segments)))
    return any(tile_set.get_heavy_heights().any() for tile_set in tile_sets)


def compare_dataset(number, directory, instruction_sets=(), seeds=None):
    """Yield each seed of a dataset with its outcome, or with the exception of its comparison."""
    family, limits = FAMILIES[number % len(FAMILIES)], LIMITS[number % len(LIMITS)]
    available = list_instruction_sets()
    snapshot = write_dataset(number, family, directory)
    with contextlib.ExitStack() as stack:
        stack.enter_context(omit_binding_padding())
        if limits:
            stack.enter_context(lower_limits(*limits))
        elif not has_heavy_patient(snapshot):
            stack.enter_context(omit_heavy_kernels())
        for seed in range(number * SEEDS_PER_DATASET, (number + 1) * SEEDS_PER_DATASET):
            if seeds and seed not in seeds:
                continue
            try:
                statistic, plan, batch = generate_batch(seed, family)
            except AssertionError:
                yield seed, "not compared, since the generated SQL is refused"
                continue
            context = f"{statistic.sql}\n{batch}"
            try:
                names = instruction_sets or [available[seed % len(available)]]
                compiled = [compile_here(plan, statistic.parameters, snapshot, x) for x in names]
                values = np.array(ReferenceStatistic(plan, snapshot).execute_batch(batch))
                for name, item in zip(names, compiled, strict=True):
                    with guard_memory():
                        parts = [item.execute_batch(batch, index, 3) for index in range(3)]
                    message = f"seed {seed}, {name}:\n{context}"
                    np.testing.assert_array_equal(np.sum(parts, 0), values, message)
                yield seed, "equal, with a nonzero value" if values[0].any() else "equal, all zero"
            except UnsupportedPlanError as error:
                yield seed, f"unsupported ({family}, {plan.cost_class}): {error}"
            except Exception as error:
                yield seed, error


def main(first_seed, end_seed, *instruction_sets):
    faulthandler.enable()
    raise_recursion_limit()
    seeds, outcomes = range(int(first_seed), int(end_seed)), collections.Counter()
    for number in range(seeds[0] // SEEDS_PER_DATASET, seeds[-1] // SEEDS_PER_DATASET + 1):
        with tempfile.TemporaryDirectory() as directory:
            for seed, outcome in compare_dataset(number, Path(directory), instruction_sets, seeds):
                if isinstance(outcome, Exception):
                    print(f"seed {seed}: {type(outcome).__name__}", flush=True)
                    if len(seeds) == 1:
                        traceback.print_exception(outcome, limit=-25)
                    outcome = "FAILED"
                outcomes[outcome] += 1
        if number % 10 == 0:
            equal_count = sum(count for x, count in outcomes.items() if x.startswith("equal"))
            print(f"up to seed {seed}: {equal_count} of {outcomes.total()} equal", flush=True)
    print(*(f"{count} {name}" for name, count in outcomes.most_common()), sep="\n")
    return int("FAILED" in outcomes)


if __name__ == "__main__":
    sys.exit(main(*sys.argv[1:]))
