"""Block sizes that follow no earlier block, against the adaptive ones. See validation-burst.md.

python -m experiments.block_sizes fit SNAPSHOT
python -m experiments.block_sizes time SNAPSHOT [BATCH_SIZE]
python -m experiments.block_sizes leak [ROW_COUNT]
"""

import math
import random
import statistics
import sys
import tempfile
import time
from pathlib import Path

import numpy as np
import pyarrow as pa

from benchmarks.engine import draw_parameters
from benchmarks.patient_time import _generate_populations, _measure_added_seconds, _set_identifiers
from riverbend.engine import executor
from riverbend.engine.synthetic import generate_batches
from riverbend.model.relations import list_scans
from riverbend.model.request_file import load_request_draft
from riverbend.protocol.schema import load_default_schema
from riverbend.query.compiler import compile_statistic
from riverbend.query.plan import walk_plan
from riverbend.storage.snapshot import open_snapshot
from riverbend.storage.writer import write_snapshot

# Of list_features, from `fit`, which does not read benchmarks/validation.
WEIGHTS = (23.746, -0.346, -0.16, 0.012, 0.704, -0.256, -0.216)


def load_cases(*patterns):
    for path in (path for pattern in patterns for path in sorted(Path().glob(pattern))):
        statistic = load_request_draft(path).statistic
        plan = compile_statistic(statistic, load_default_schema())
        if not plan.duckdb_reason:
            yield path.stem, statistic, plan


def list_features(plan, index, cost_class):
    """Only cost_class depends on rows: on the share of them that an index selects."""
    names = [type(node).__name__ for node in walk_plan(plan)]
    return (
        1,
        cost_class,
        math.log2(plan.vector_bytes + 1),
        math.log2(len(names)),
        len(list_scans(plan.aggregations[index].input)),
        "Window" in names,
        "Aggregate" in names,
    )


class FixedBlocks(executor.PreparedStatistic):
    """Cuts each range at the multiples of a row count that no block changes."""

    def choose_row_count(self, key):
        return int(executor.FIRST_BLOCK_ROW_COUNT * 2 / 4 ** key[1])

    def _scan_ranges(self, scan, index, cost_class, ranges):
        key = index, cost_class, len(scan.aggregations) > 1
        if key not in self._block_row_counts:
            self._block_row_counts[key] = self.choose_row_count(key)
        step = max(min(self._block_row_counts[key], scan.max_block_row_count), 1)
        aggregation = self.plan.aggregations[index]
        for segment, first, end in ranges:
            if aggregation.limits_stored_rows:
                boundary = segment.count_small_patients(aggregation.max_row_product)
                add_range(scan, segment, max(first, boundary), end, step)
                end = min(end, boundary)
            add_range(scan, segment, first, end, step)


def add_range(scan, segment, first, end, step):
    offsets = segment.integers["offsets"]
    row = offsets[first] if first < end else 0
    while first < end:
        row, last = max(row, offsets[first]) + step, end
        if row < offsets[end]:
            last = segment.find_patient(segment.align_row(row, offsets[first]), first + 1, end)
        executor._add_block(scan, segment, first, last)
        first = last


class PlannedBlocks(FixedBlocks):
    def choose_row_count(self, key):
        return int(2 ** np.dot(WEIGHTS, list_features(self.plan, *key[:2])))


class CalibratedBlocks(FixedBlocks):
    """Takes the adaptive sizes of the same rows, which no public quantity could predict better."""

    source: executor.PreparedStatistic

    def choose_row_count(self, key):
        return self.source._block_row_counts[key]


class CappedBlocks(executor.PreparedStatistic):
    """Keeps the adaptive sizes, up to the size of a first block."""

    def _scan_ranges(self, scan, index, cost_class, ranges):
        row_count = min(
            int(executor.FIRST_BLOCK_ROW_COUNT / 4**cost_class), scan.max_block_row_count
        )
        super()._scan_ranges(
            scan._replace(max_block_row_count=row_count), index, cost_class, ranges
        )


def fit_weights(snapshot):
    features, targets = [], []
    patterns = (f"benchmarks/{name}/*/*.toml" for name in ("holdout", "unseen", "evaluation"))
    for name, statistic, plan in load_cases("examples/[!o]*/*.toml", *patterns):
        prepared, generator = executor.prepare_statistic(plan, snapshot), random.Random(name)
        for _ in range(2):
            prepared.execute(draw_parameters(statistic, generator), 0, 2)
        for (index, cost_class, _), row_count in prepared._block_row_counts.items():
            features.append(list_features(plan, index, cost_class))
            targets.append(math.log2(min(row_count, 1 << 22)))
    weights = np.linalg.lstsq(np.array(features, float), targets, rcond=None)[0]
    print(len(targets), "scans; residual in log2:", np.std(np.dot(features, weights) - targets))
    print(f"WEIGHTS = {tuple(weights.round(3).tolist())}")


def compare_times(snapshot, batch_size):
    classes = executor.PreparedStatistic, CappedBlocks, FixedBlocks, PlannedBlocks, CalibratedBlocks
    rows = []
    for name, statistic, plan in load_cases("benchmarks/validation/*/*.toml"):
        variants, generator = [item(plan, snapshot) for item in classes], random.Random(name)
        variants[-1].source, seconds = variants[0], np.zeros((4, len(classes)))
        for round_index in range(len(seconds)):
            batch = [draw_parameters(statistic, generator) for _ in range(batch_size)]
            expected = variants[0].execute_batch(batch)
            for index in generator.sample(range(len(classes)), len(classes)):
                started_at = time.thread_time()
                values = variants[index].execute_batch(batch)
                seconds[round_index, index] = time.thread_time() - started_at
                assert np.array_equal(values, expected)
        rows.append(seconds[1:])
        print(name, (seconds[1:].mean(0) * 1e3).round(1), flush=True)
    totals, means = np.sum(rows, 0), np.mean(rows, 1)
    ratios = means / means[:, :1]
    print("total of each round", (totals / totals[:, :1]).round(3))
    print("geometric mean", np.exp(np.log(ratios).mean(0)).round(3), "max", ratios.max(0).round(2))


def compare_leaks(row_count):
    """Print the time that a patient of 60 rows adds among patients of one row, in units of p."""
    schema = load_default_schema()
    table = pa.Table.from_batches(generate_batches(schema, row_count, seed=0))
    indexes = np.random.default_rng(0).choice(len(table), 60)
    patient = _set_identifiers(table.take(indexes), np.full(60, 2**40), 2**40)
    population = dict(_generate_populations(table))["one row each"]
    with tempfile.TemporaryDirectory() as directory:
        snapshots = [
            open_snapshot(Path(directory, write_snapshot(item.to_batches(), schema, directory)))
            for item in (population, pa.concat_tables([population, patient]))
        ]
        # The control compares two mappings of the same snapshot.
        control = [snapshots[0], open_snapshot(snapshots[0].directory)]
        for variant, pair in (
            (executor.PreparedStatistic, snapshots),
            (CappedBlocks, snapshots),
            (PlannedBlocks, snapshots),
            (PlannedBlocks, control),
        ):
            sys.modules[_measure_added_seconds.__module__].prepare_statistic = variant
            shares = {}
            for name, statistic, plan in load_cases("benchmarks/validation/*/*.toml"):
                parameters = draw_parameters(statistic, random.Random(0))
                seconds = _measure_added_seconds(plan, parameters, pair)
                shares[name] = round(seconds / plan.patient_seconds, 2)
            highest = sorted(shares.items(), key=lambda item: -item[1])[:4]
            print(variant.__name__, statistics.median(shares.values()), highest, flush=True)


if __name__ == "__main__":
    match sys.argv[1:]:
        case ["fit", path]:
            fit_weights(open_snapshot(Path(path)))
        case ["time", path, *sizes]:
            compare_times(open_snapshot(Path(path)), int(sizes[0]) if sizes else 1)
        case ["leak", *counts]:
            compare_leaks(int(counts[0]) if counts else 700_000)
        case _:
            sys.exit(__doc__)
