"""The CPU time of one large patient in DuckDB, as a share of the plan's duckdb_patient_seconds.

She is alone in her snapshot, so that time includes the planning of all statements. In the second
population all her rows are equal, so every pair of them matches.
"""

import argparse
import random
import tempfile
import time
from pathlib import Path

import numpy as np
import pyarrow as pa
from msgspec.structs import replace

from benchmarks.engine import draw_parameters
from benchmarks.options import parse_count
from riverbend.engine.reference.executor import ReferenceStatistic
from riverbend.engine.synthetic import generate_batches
from riverbend.model.request_file import load_request_draft
from riverbend.model.schema import Schema
from riverbend.protocol.schema import load_default_schema
from riverbend.query.compiler import compile_statistic
from riverbend.query.plan import Plan
from riverbend.query.render.expression_sql import Parameters
from riverbend.storage.snapshot import Snapshot, open_snapshot
from riverbend.storage.writer import write_snapshot

_REQUEST_PATTERNS = (
    "examples/[!o]*/*.toml",
    "benchmarks/engine_requests/*.toml",
    "benchmarks/holdout/*/*.toml",
    "benchmarks/unseen/*/*.toml",
)
_REPEAT_COUNT = 2


def write_patients(schema: Schema, directory: Path) -> dict[str, Snapshot]:
    """Return snapshots of one patient with the most rows that schema admits, by population."""
    row_count, snapshots = schema.get_patient_row_limit(), {}
    table = pa.Table.from_batches(generate_batches(schema, row_count, seed=0))
    equal_rows = table.drop_null().take(np.zeros(row_count, np.int64))
    identifiers = {"patient_id": np.zeros(row_count, np.int64), "visit_id": np.arange(row_count)}
    for name, rows in (("synthetic rows", table), ("equal rows", equal_rows)):
        for column, values in identifiers.items():
            rows = rows.set_column(rows.column_names.index(column), column, pa.array(values))
        snapshot_id = write_snapshot(rows.to_batches(), schema, directory)
        snapshots[name] = open_snapshot(directory / snapshot_id)
    return snapshots


def measure_seconds(plan: Plan, parameters: Parameters, snapshot: Snapshot) -> float:
    """Return the least CPU time of some scans."""
    times = [time.process_time()]
    for _ in range(_REPEAT_COUNT):
        ReferenceStatistic(plan, snapshot).execute(parameters)
        times.append(time.process_time())
    return float(np.diff(times).min())


def main() -> None:
    """Run the benchmark."""
    parser = argparse.ArgumentParser(prog="python -m benchmarks.patient_time", description=__doc__)
    parser.add_argument("--patient-rows", type=parse_count, default=16_384)
    schema = replace(load_default_schema(), patient_row_limit=parser.parse_args().patient_rows)
    root, cases = Path(__file__).parents[1], {}
    for path in (path for pattern in _REQUEST_PATTERNS for path in sorted(root.glob(pattern))):
        statistic = load_request_draft(path).statistic
        parameters = draw_parameters(statistic, random.Random(0))
        cases[path] = compile_statistic(statistic, schema), parameters
    with tempfile.TemporaryDirectory() as directory:
        for name, snapshot in write_patients(schema, Path(directory)).items():
            results = [
                (measure_seconds(plan, parameters, snapshot), plan.duckdb_patient_seconds, path)
                for path, (plan, parameters) in cases.items()
            ]
            results.sort(key=lambda item: item[0] / item[1], reverse=True)
            print(f"{name}: the six highest shares and the median")
            for seconds, limit, path in (*results[:6], results[len(results) // 2]):
                print(f"{seconds / limit:6.2f} {seconds:7.3f} of {limit:.3f} s {path.stem}")


if __name__ == "__main__":
    main()
