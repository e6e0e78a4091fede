"""Mean CPU time of a run while every core scans, for any release (journal/engine-scan-cost.md).

    python PATH/all_cores.py SNAPSHOT REQUEST_DIRECTORY... [--batch-size N] [--set NAME=INTEGER]

Run it in the checkout that is to be measured. --set changes a constant of engine/executor.py.
"""

import argparse
import gc
import importlib
import multiprocessing
import os
import random
import statistics
import sys
import time
from pathlib import Path

sys.path.insert(0, os.getcwd())
# It imports the same names in every release, from different modules.
engine = importlib.import_module("benchmarks.engine")

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("snapshot", type=Path)
parser.add_argument("directories", type=Path, nargs="+")
parser.add_argument("--batch-size", type=int, default=1)
parser.add_argument("--set", action="append", default=[])
options = parser.parse_args()
for setting in options.set:
    name, value = setting.split("=")
    setattr(engine.executor, name, int(value))
snapshot = engine.open_snapshot(options.snapshot)


def prepare_case(directory, path):
    statistic = engine.load_request_draft(path).statistic
    plan = engine.compile_statistic(statistic, snapshot.schema)
    return directory, statistic, engine.executor.prepare_statistic(plan, snapshot)


cases = [
    prepare_case(directory, path)
    for directory in options.directories
    for category in engine.CATEGORY_SHARES
    for path in sorted((directory / category).glob("*.toml"))
]


def execute_cases(generator, batch_size, count):
    """Yield the directory and the CPU seconds per run of `count` cases, in random order."""
    for directory, statistic, prepared in generator.sample(cases, count):
        batch = [engine.draw_parameters(statistic, generator) for _ in range(batch_size)]
        started_at = time.thread_time()
        prepared.execute_batch(batch)
        yield directory, (time.thread_time() - started_at) / batch_size


def measure_core(core):
    os.sched_setaffinity(0, {core})
    snapshot.prefault()
    generator = random.Random(core)
    list(execute_cases(generator, 1, len(cases)))
    times = list(execute_cases(generator, options.batch_size, len(cases)))
    # This keeps the core busy while slower ones are still timed.
    list(execute_cases(generator, options.batch_size, len(cases) // 5))
    return times


gc.freeze()
cores = sorted(os.sched_getaffinity(0))
with multiprocessing.get_context("fork").Pool(len(cores)) as pool:
    results = [pair for times in pool.map(measure_core, cores, 1) for pair in times]
means = (
    f"{directory.name} {1000 * statistics.mean(t for d, t in results if d == directory):.2f} ms"
    for directory in options.directories
)
print(f"batches of {options.batch_size}", *options.set, *means, sep=", ")
