"""CPU time of one partial for each statistic, against DuckDB.

    python -m benchmarks.engine [--requests DIRECTORY] [--rows 30000000] [--seed 1] [--variant 0]

Each execution has fresh parameters and starts with cold CPU caches. Heavy tiles are not padded.
"""

import argparse
import fnmatch
import functools
import operator
import random
import statistics
import sys
import tempfile
import time
from collections.abc import Callable
from pathlib import Path
from typing import NamedTuple

import numpy as np

from benchmarks.duckdb_cache import create_cache_file
from benchmarks.machine import describe_hardware
from benchmarks.rows_read import find_scanned_tables
from benchmarks.workload import CATEGORY_SHARES, EXAMPLES_DIRECTORY, _draw_parameter
from riverbend.engine import executor
from riverbend.engine.compiled.toolchain import list_instruction_sets
from riverbend.engine.reference import executor as reference
from riverbend.engine.synthetic import create_synthetic_snapshot
from riverbend.model.request_file import load_request_draft
from riverbend.model.schema import load_schema
from riverbend.model.statistic import Statistic, decode_parameters
from riverbend.query.compiler import compile_statistic
from riverbend.query.render.expression_sql import Parameters
from riverbend.storage.snapshot import Snapshot, open_snapshot

_EVICTION_BYTES = 128 << 20


class Result(NamedTuple):
    """The measurements of one statistic. Times are CPU seconds."""

    category: str
    mean_seconds: float
    max_seconds: float
    duckdb_seconds: float
    is_correct: bool
    # Of all tables that the plan scans.
    row_count: int


class Timer:
    """Measures CPU time after evicting the CPU's caches."""

    def __init__(self) -> None:
        self._filler = np.ones(_EVICTION_BYTES // 8, np.uint64)

    def measure_seconds(self, function: Callable[[], object]) -> float:
        """Return the CPU time of one call."""
        self._filler.sum()
        started_at = time.process_time()
        function()
        return time.process_time() - started_at


def draw_parameters(statistic: Statistic, generator: random.Random) -> Parameters:
    """Return random values from the domains of the statistic's parameters."""
    domains = statistic.parameters
    return decode_parameters(
        domains, {name: _draw_parameter(domain, generator) for name, domain in domains.items()}
    )


def measure_statistic(
    path: Path, snapshot: Snapshot, timer: Timer, options: argparse.Namespace
) -> Result:
    """Time one request file, and compare its first answers with DuckDB's."""
    statistic = load_request_draft(path).statistic
    plan = compile_statistic(statistic, snapshot.schema)
    generator = random.Random(f"{options.seed} {path.stem}")
    batches = [
        [draw_parameters(statistic, generator) for _ in range(options.batch_size)]
        for _ in range(options.runs)
    ]
    runs = [batch[0] for batch in batches]
    prepared = executor.prepare_statistic(plan, snapshot, options.instruction_set)
    # This derives the tiles, which a worker gets from its node.
    for batch in batches:
        prepared.execute_batch(batch)
    times = [
        timer.measure_seconds(functools.partial(prepared.execute_batch, batch)) / len(batch)
        for batch in batches
    ]
    oracle, duckdb_times, is_correct = reference.prepare_statistic(plan, snapshot), [], True
    for run in runs[: options.checks]:
        started_at = time.process_time()
        expected = oracle.execute(run)
        duckdb_times.append(time.process_time() - started_at)
        is_correct &= np.array_equal(prepared.execute(run), expected)
    duckdb_seconds = statistics.mean(duckdb_times or [float("nan")])
    table_names = find_scanned_tables(statistic, snapshot.schema)
    return Result(
        path.parent.name,
        statistics.mean(times),
        max(times),
        duckdb_seconds,
        is_correct,
        sum(snapshot.get_table(name).row_count for name in table_names),
    )


def compute_mix_mean(results: list[Result], get_value: Callable[[Result], float]) -> float:
    """Return the mean under Burst's category shares or, for other directories, the plain mean."""
    categories = {result.category for result in results}
    if categories != set(CATEGORY_SHARES):
        return statistics.mean(map(get_value, results))
    return sum(
        share * statistics.mean(get_value(item) for item in results if item.category == category)
        for category, share in CATEGORY_SHARES.items()
    )


def run_benchmark(snapshot: Snapshot, options: argparse.Namespace) -> bool:
    """Print the table, and return whether every checked answer was right."""
    paths = sorted(options.requests.glob("*/*.toml")) or sorted(options.requests.glob("*.toml"))
    paths = [
        path
        for path in paths
        if fnmatch.fnmatch(path.stem, options.only)
        and load_request_draft(path).datasets[0].endswith(f"/{snapshot.schema.name}")
    ]
    if options.checks:
        create_cache_file(snapshot)
    snapshot.prefault()
    timer = Timer()
    print(f"{snapshot.row_count:,} rows, {options.instruction_set}")
    print(f"{'CPU ms':32}{'mean':>8}{'max':>8}{'DuckDB':>8}")

    def print_row(name: str, get_value: Callable[[str], float], remark: str = "") -> None:
        values = (get_value(f"{key}_seconds") * 1000 for key in ("mean", "max", "duckdb"))
        print(f"{name:32}" + "{:8.2f}{:8.2f}{:8.0f}".format(*values) + remark, flush=True)

    results = []
    for path in paths:
        results.append(result := measure_statistic(path, snapshot, timer, options))
        print_row(
            path.stem, result._asdict().__getitem__, "" if result.is_correct else "  WRONG ANSWER"
        )
    print_row("mean of the mix", lambda key: compute_mix_mean(results, operator.attrgetter(key)))
    print_row("plain mean", lambda key: statistics.mean(getattr(item, key) for item in results))
    print_row("maximum", lambda key: max(getattr(item, key) for item in results))
    row_seconds = sum(item.mean_seconds for item in results) / sum(
        item.row_count for item in results
    )
    print(f"{row_seconds * 1e9:.3f} CPU ns per row read")
    return all(result.is_correct for result in results)


def main() -> int:
    """Run the benchmark from the command line."""
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument(
        "--requests",
        type=Path,
        default=EXAMPLES_DIRECTORY,
        help="a directory of request files, or of such directories",
    )
    parser.add_argument("--only", default="*", help="a shell-style pattern for the files' names")
    parser.add_argument("--schema", default="visits", help="a shipped schema or a schema file")
    parser.add_argument("--rows", type=int, default=30_000_000)
    parser.add_argument("--seed", type=int, default=1, help="of the data and the parameters")
    parser.add_argument(
        "--variant", type=int, default=0, help="of the synthetic data's distributions"
    )
    parser.add_argument("--snapshot", type=Path, help="an existing snapshot, instead of new data")
    parser.add_argument("--runs", type=int, default=10, help="timed executions of each statistic")
    parser.add_argument(
        "--batch-size", type=int, default=1, help="runs in an execution; times are for one run"
    )
    parser.add_argument("--checks", type=int, default=2, help="executions that DuckDB repeats")
    names = list_instruction_sets()
    parser.add_argument("--instruction-set", choices=names, default=names[0])
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as name:
        print(describe_hardware(Path(name)))
        path = options.snapshot or Path(name) / create_synthetic_snapshot(
            load_schema(options.schema),
            options.rows,
            options.seed,
            Path(name),
            max_worker_count=4,
            variant=options.variant,
        )
        return 0 if run_benchmark(open_snapshot(path), options) else 1


if __name__ == "__main__":
    sys.exit(main())
