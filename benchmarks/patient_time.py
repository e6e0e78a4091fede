"""The CPU time that one patient adds to each statistic, as a share of the plan's patient_seconds.

Three of the four populations are built so that she alone can change the method of her block.
"""

import argparse
import random
import statistics
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path

import numpy as np
import pyarrow as pa

from benchmarks.engine import draw_parameters
from benchmarks.options import parse_count
from riverbend.engine.executor import prepare_statistic
from riverbend.engine.scalars.binder import Parameters
from riverbend.engine.synthetic import generate_batches
from riverbend.model.request_file import load_request_draft
from riverbend.protocol.schema import load_default_schema
from riverbend.query.compiler import compile_statistic
from riverbend.query.plan import Plan
from riverbend.storage.snapshot import Snapshot, open_snapshot
from riverbend.storage.writer import write_snapshot

_REQUEST_PATTERNS = (
    "examples/[!o]*/*.toml",
    "benchmarks/engine_requests/*.toml",
    "benchmarks/holdout/*/*.toml",
    "benchmarks/unseen/*/*.toml",
)
_REPEAT_COUNT = 30


def _set_identifiers(table: pa.Table, patient_ids: np.ndarray, first_visit_id: int) -> pa.Table:
    visit_ids = first_visit_id + np.arange(len(table))
    for name, values in (("patient_id", patient_ids), ("visit_id", visit_ids)):
        table = table.set_column(table.column_names.index(name), name, pa.array(values))
    return table


def _generate_populations(table: pa.Table) -> Iterator[tuple[str, pa.Table]]:
    indexes = np.arange(len(table))
    yield "synthetic", _set_identifiers(table, table["patient_id"].to_numpy(), 0)
    yield "one row each", _set_identifiers(table, indexes, 0)
    complete_rows = table.drop_null()
    repeated_rows = complete_rows.take(indexes // 4 % len(complete_rows))
    yield "equal rows without NULL", _set_identifiers(repeated_rows, indexes // 4, 0)
    yield "one value", _set_identifiers(table.take(indexes * 0), indexes // 4, 0)


def _measure_added_seconds(plan: Plan, parameters: Parameters, snapshots: list[Snapshot]) -> float:
    prepared, differences = [prepare_statistic(plan, item) for item in snapshots], []
    for _ in range(_REPEAT_COUNT):
        times = [time.thread_time()]
        for statistic in prepared:
            statistic.execute(parameters)
            times.append(time.thread_time())
        differences.append(times[2] - 2 * times[1] + times[0])
    return abs(statistics.median(differences))


def main() -> None:
    """Run the benchmark."""
    parser = argparse.ArgumentParser(prog="python -m benchmarks.patient_time", description=__doc__)
    parser.add_argument("--rows", type=parse_count, default=500_000)
    parser.add_argument("--patient-rows", type=parse_count, default=16_384)
    arguments = parser.parse_args()
    schema, root, cases = load_default_schema(), Path(__file__).parents[1], {}
    for path in (path for pattern in _REQUEST_PATTERNS for path in sorted(root.glob(pattern))):
        statistic = load_request_draft(path).statistic
        parameters = draw_parameters(statistic, random.Random(0))
        cases[path] = compile_statistic(statistic, schema), parameters
    table = pa.Table.from_batches(generate_batches(schema, arguments.rows, seed=0))
    indexes = np.random.default_rng(0).choice(len(table), arguments.patient_rows)
    patient = _set_identifiers(table.take(indexes), np.full(len(indexes), 2**40), 2**40)
    for name, population in _generate_populations(table):
        with tempfile.TemporaryDirectory() as directory:
            snapshots = [
                open_snapshot(Path(directory, write_snapshot(item.to_batches(), schema, directory)))
                for item in (population, pa.concat_tables([population, patient]))
            ]
            results = [
                (_measure_added_seconds(plan, parameters, snapshots), plan.patient_seconds, path)
                for path, (plan, parameters) in cases.items()
            ]
        results.sort(key=lambda item: item[0] / item[1], reverse=True)
        print(f"{name}: the six highest shares and the median")
        for seconds, patient_seconds, path in (*results[:6], results[len(results) // 2]):
            share = seconds / patient_seconds
            print(
                f"{share:6.2f} {seconds * 1e3:6.3f} of {patient_seconds * 1e3:.3f} ms {path.stem}"
            )


if __name__ == "__main__":
    main()
