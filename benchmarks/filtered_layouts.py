"""CPU time of padded scans with and without each plan's filtered layout, and that layout's cost.

    python -m benchmarks.filtered_layouts DIRECTORY... [--rows 30000000]

Both alternate on the same runs, each with cold CPU caches, and their values are compared.
"""

import argparse
import functools
import random
import statistics
import sys
import tempfile
import time
from pathlib import Path

import numpy as np

from benchmarks.engine import Timer, draw_parameters
from benchmarks.machine import describe_hardware
from riverbend.engine.compiled.executor import compile_plan
from riverbend.engine.compiled.filters.choice import choose_layout
from riverbend.engine.compiled.ir.function import UnsupportedPlanError
from riverbend.engine.synthetic import create_synthetic_snapshot
from riverbend.model.request_file import load_request_draft
from riverbend.model.schema import load_schema
from riverbend.model.statistic import Statistic
from riverbend.query.compiler import compile_statistic
from riverbend.storage.array_groups import count_nominal_bytes
from riverbend.storage.snapshot import Snapshot, open_snapshot


def measure_statistic(
    statistic: Statistic, snapshot: Snapshot, timer: Timer, run_count: int
) -> list[float]:
    """Return the columns of main's table."""
    plan, domains = compile_statistic(statistic, snapshot.schema), statistic.parameters
    compiled, generator = compile_plan(plan, domains, snapshot), random.Random(statistic.sql)
    choice, costs = choose_layout(plan, domains, snapshot.schema, compiled.columns), [1.0, 0, 0, 0]
    # A second snapshot frees this layout's tiles when it is dropped.
    sources = [(None, snapshot), (choice, open_snapshot(snapshot.directory))]
    if choice:
        start_time, count = time.process_time(), len(snapshot.segments)
        tile_sets = [sources[1][1].get_tile_set(index, choice.layout) for index in range(count)]
        costs = [
            choice.share,
            (time.process_time() - start_time) / count,
            sum(array.nbytes for item in tile_sets for array in item.arrays.values()) / count / 1e6,
            count_nominal_bytes([choice.layout.create_group(snapshot.schema)]) / 1e6,
        ]
    durations = []
    for _ in range(run_count):
        batch, values = [draw_parameters(statistic, generator)], []
        for compiled.layout_choice, compiled.snapshot in sources:
            execute = functools.partial(compiled.execute_batch, batch, pads_heavy_tiles=True)
            values.append(execute())
            durations.append(1000 * timer.measure_seconds(execute))
        if not np.array_equal(*values):
            raise SystemExit(f"the layouts give different values for {batch}:\n{statistic.sql}")
    return [statistics.mean(durations[::2]), statistics.mean(durations[1::2]), *costs]


def print_tables(snapshot: Snapshot, options: argparse.Namespace) -> None:
    """Print a table for each directory."""
    print(describe_hardware(snapshot.directory), f"{snapshot.row_count:,} rows", sep="\n")
    print("ms without, with; guessed share; for each segment: s to derive, MB, nominal MB")
    timer = Timer()
    for directory in options.directories:
        rows = []
        for path in sorted(directory.rglob("*.toml")):
            draft = load_request_draft(path)
            if not draft.datasets[0].endswith(f"/{snapshot.schema.name}"):
                continue
            try:
                rows.append(measure_statistic(draft.statistic, snapshot, timer, options.runs))
            except UnsupportedPlanError:
                continue
            print(f"{path.stem:36}", *(f"{item:8.2f}" for item in rows[-1]), flush=True)
        for summarize in (statistics.mean, statistics.median, max):
            columns = (f"{summarize(column):8.2f}" for column in zip(*rows, strict=True))
            print(f"{f'{summarize.__name__} of {directory.name}':36}", *columns)


def main() -> int:
    """Run the benchmark from the command line."""
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("directories", type=Path, nargs="+", help="each with request files")
    parser.add_argument("--schema", default="visits", help="a shipped schema or a schema file")
    parser.add_argument("--rows", type=int, default=30_000_000)
    parser.add_argument("--snapshot", type=Path, help="an existing snapshot, instead of new data")
    parser.add_argument("--runs", type=int, default=4, help="timed runs of each statistic")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as name:
        if not (path := options.snapshot):
            schema = load_schema(options.schema)
            path = Path(name) / create_synthetic_snapshot(schema, options.rows, 1, Path(name))
        print_tables(open_snapshot(path), options)
    return 0


if __name__ == "__main__":
    sys.exit(main())
