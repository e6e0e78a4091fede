"""CPU time of compiled scans, with and without padded heavy tiles, and their p.

    python -m benchmarks.compiled_scans DIRECTORY... [--rows 30000000] [--instruction-set avx2]

Each run starts with cold CPU caches. DuckDB checks the first --checks runs of each statistic.
A burst draws --burst runs from one directory, in passes of --pass-size runs of any statistics.
"""

import argparse
import contextlib
import fnmatch
import functools
import random
import statistics
import sys
import tempfile
import time
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np

from benchmarks.engine import Timer, draw_parameters
from benchmarks.machine import describe_hardware
from riverbend.engine.compiled.executor import CompiledStatistic, compile_plan
from riverbend.engine.compiled.ir.function import UnsupportedPlanError
from riverbend.engine.compiled.morsels import list_morsels
from riverbend.engine.compiled.passes import BoundRun, scan_morsels
from riverbend.engine.compiled.toolchain import list_instruction_sets
from riverbend.engine.reference.executor import ReferenceStatistic
from riverbend.engine.synthetic import create_synthetic_snapshot
from riverbend.model.request_file import load_request_draft
from riverbend.model.schema import load_schema
from riverbend.model.statistic import Statistic
from riverbend.query.compiler import compile_statistic
from riverbend.query.render.expression_sql import Parameters
from riverbend.storage.snapshot import Snapshot, open_snapshot


class Case(NamedTuple):
    """One statistic in both executors."""

    name: str
    statistic: Statistic
    oracle: ReferenceStatistic
    compiled: CompiledStatistic
    compile_seconds: float


def load_cases(directory: Path, snapshot: Snapshot, options: argparse.Namespace) -> Iterator[Case]:
    """Yield the statistics in directory that compile, and print the others."""
    for path in sorted(directory.rglob("*.toml")):
        draft = load_request_draft(path)
        is_selected = any(fnmatch.fnmatch(path.stem, item) for item in options.only.split(","))
        if not is_selected or not draft.datasets[0].endswith(f"/{snapshot.schema.name}"):
            continue
        plan, started_at = compile_statistic(draft.statistic, snapshot.schema), time.monotonic()
        arguments = draft.statistic.parameters, snapshot, options.cache, options.instruction_set
        try:
            compiled = compile_plan(plan, *arguments)
        except UnsupportedPlanError as error:
            print(f"{path.stem:36} does not compile: {error}")
            continue
        seconds = time.monotonic() - started_at
        yield Case(
            path.stem, draft.statistic, ReferenceStatistic(plan, snapshot), compiled, seconds
        )


def measure_case(case: Case, timer: Timer, options: argparse.Namespace) -> list[float]:
    """Return the mean CPU seconds of a lone run: without and with padding."""
    generator, durations = random.Random(f"{options.seed} {case.name}"), []
    for index in range(options.runs):
        parameters = draw_parameters(case.statistic, generator)
        # This also derives the tiles that the run reads.
        values = case.compiled.execute(parameters)
        if index < options.checks and not np.array_equal(values, case.oracle.execute(parameters)):
            raise SystemExit(f"{case.name} has different values with {parameters}")
        functions = [functools.partial(case.compiled.execute, parameters)]
        functions.append(functools.partial(case.compiled.execute_batch, [parameters], 0, 1, True))
        durations.append(list(map(timer.measure_seconds, functions)))
    return list(np.mean(durations, 0))


def _scan_runs(runs: Sequence[tuple[Case, Parameters]], pass_size: int) -> list[Any]:
    """A pass has runs of few statistics, and equal runs once."""
    keys = [(case.name, *sorted(parameters.items())) for case, parameters in runs]
    order, values = sorted(range(len(runs)), key=lambda index: keys[index][0]), {}
    morsels = list_morsels(len(runs[0][0].compiled.snapshot.segments))
    for first in range(0, len(runs), pass_size):
        distinct = {keys[index]: runs[index] for index in order[first:][:pass_size]}
        bound_runs = {key: BoundRun(case.compiled, run) for key, (case, run) in distinct.items()}
        scan_morsels(list(bound_runs.values()), morsels)
        values |= {key: run.read_values() for key, run in bound_runs.items()}
    return [values[key] for key in keys]


def measure_burst(cases: Sequence[Case], timer: Timer, options: argparse.Namespace) -> None:
    """Print the CPU time per run of some bursts."""
    for seed in range(options.seed, options.seed + 3):
        generator = random.Random(seed)
        drawn = generator.choices(cases, k=options.burst)
        runs = [(case, draw_parameters(case.statistic, generator)) for case in drawn]
        expected = [case.compiled.execute(parameters) for case, parameters in runs]
        if not all(map(np.array_equal, _scan_runs(runs, options.pass_size), expected)):
            raise SystemExit("a shared pass has different values")
        scans = (functools.partial(_scan_runs, runs, size) for size in (4, options.pass_size))
        lone, shared = (timer.measure_seconds(scan) * 1000 / len(runs) for scan in scans)
        print(
            f"burst {seed}, ms per run: passes of 4 {lone:.2f}, of {options.pass_size} {shared:.2f}"
        )


def run_benchmark(snapshot: Snapshot, options: argparse.Namespace) -> None:
    """Print a table for each directory."""
    snapshot.prefault()
    timer = Timer()
    print(describe_hardware(snapshot.directory))
    print(f"{snapshot.row_count:,} rows, {options.instruction_set}")
    for directory in options.directories:
        print(f"{directory!s:36} ms: unpadded, padded; compiler s; p in us")
        cases, rows = list(load_cases(directory, snapshot, options)), []
        for case in cases:
            durations = [seconds * 1e3 for seconds in measure_case(case, timer, options)]
            rows.append(
                [*durations, case.compile_seconds, case.compiled.count_scan_seconds() * 1e6]
            )
            print(f"{case.name:36}", *(f"{item:9.2f}" for item in rows[-1]), flush=True)
        for summarize in (statistics.mean, statistics.median, max):
            columns = (summarize(column) for column in zip(*rows, strict=True))
            print(f"{summarize.__name__ + f' of {len(rows)}':36}", *(f"{x:9.2f}" for x in columns))
        if options.burst:
            measure_burst(cases, timer, options)


def add_common_options(parser: argparse.ArgumentParser) -> None:
    """Add the options that load_cases reads, and the directories."""
    parser.add_argument("directories", type=Path, nargs="+", help="each with request files")
    parser.add_argument("--only", default="*", help="shell-style patterns, separated by commas")
    parser.add_argument("--cache", type=Path, help="a directory that keeps object code")
    names = list_instruction_sets()
    parser.add_argument("--instruction-set", choices=names, default=names[0])


def main() -> int:
    """Run the benchmark from the command line."""
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--schema", default="visits", help="a shipped schema or a schema file")
    parser.add_argument("--rows", type=int, default=30_000_000)
    parser.add_argument("--seed", type=int, default=1, help="of the data and the parameters")
    parser.add_argument("--snapshot", type=Path, help="an existing snapshot, instead of new data")
    parser.add_argument("--runs", type=int, default=3, help="timed runs of each statistic")
    parser.add_argument("--checks", type=int, default=1, help="runs that DuckDB repeats")
    parser.add_argument("--burst", type=int, default=150, help="the runs of a burst, or 0")
    parser.add_argument("--pass-size", type=int, default=32)
    add_common_options(parser)
    options = parser.parse_args()
    with contextlib.ExitStack() as stack:
        if not (path := options.snapshot):
            directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
            schema = load_schema(options.schema)
            path = directory / create_synthetic_snapshot(
                schema, options.rows, options.seed, directory
            )
        run_benchmark(open_snapshot(path), options)
    return 0


if __name__ == "__main__":
    sys.exit(main())
