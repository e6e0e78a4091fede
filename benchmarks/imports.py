"""The time and memory of an import, beside DuckDB's sorted load of the same file.

Each step is a whole process. The input is generated beforehand, and is in the page cache if it
fits. Its rows are in date order within each 8 million, so a patient's rows are far apart.
The step postgresql replaces the table benchmark_visits of the database in RIVERBEND_SOURCE.
"""

import argparse
import contextlib
import itertools
import mmap
import multiprocessing
import os
import statistics
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Sequence
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path
from typing import NamedTuple

import duckdb
import numpy as np
import pyarrow as pa
import pyarrow.csv
import pyarrow.parquet as pq

from benchmarks import options
from benchmarks.machine import describe_hardware
from riverbend.deploy.local.cluster import create_temporary_cluster
from riverbend.deploy.provisioning import ClusterSettings
from riverbend.engine.synthetic import generate_batches
from riverbend.protocol.schema import load_default_schema
from riverbend.storage.snapshot import open_snapshot
from riverbend.system.cores import count_cores

_PART_ROW_COUNT = 8_000_000
_SNAPSHOT_SCRIPT = """
import sys
from riverbend.importing.importer import import_files
from riverbend.protocol.schema import load_default_schema
import_files(sys.argv[1:2], load_default_schema(), sys.argv[2])
"""
_POSTGRESQL_SCRIPT = """
import os, sys
from riverbend.importing.importer import import_files
from riverbend.importing.postgresql import DatabaseSource
from riverbend.protocol.schema import load_default_schema
source = DatabaseSource(os.environ["RIVERBEND_SOURCE"], {"visits": "benchmark_visits"})
import_files(source, load_default_schema(), sys.argv[2])
"""
_DUCKDB_SCRIPT = """
import os, sys, duckdb
config = {"threads": len(os.sched_getaffinity(0))}
with duckdb.connect(sys.argv[2] + "/visits.duckdb", config=config) as connection:
    connection.execute(
        f"CREATE TABLE visits AS FROM '{sys.argv[1]}/*.{sys.argv[3]}' "
        "ORDER BY patient_id, admit_date"
    )
"""
_CHECK_SQL = """
SELECT count(*), sum(row_count), sum(hash(row_hashes)) FROM (
    SELECT count(*) AS row_count, sum(hash(
        admit_date, visit_type, length_of_stay, age, sex, diagnosis_code, procedure_code::TEXT,
        systolic_bp, (hba1c * 10)::INT, (total_cost * 100)::BIGINT, discharge_status
    )) AS row_hashes
    FROM rows GROUP BY patient_id
)
"""


class Usage(NamedTuple):
    """What one process took."""

    seconds: float
    cpu_seconds: float
    peak_megabytes: float


def compute_checksums(rows: pa.Table | pa.RecordBatch) -> tuple[int, ...]:
    """Return the patient count, the row count and a sum of hashes of the patients' histories."""
    with duckdb.connect(config={"threads": 1}) as connection:
        return connection.register("rows", rows).execute(_CHECK_SQL).fetchall()[0]


def write_part(directory: Path, file_format: str, row_count: int, seed: int) -> tuple[int, ...]:
    """Write one input file, and return its checksums."""
    rows = pa.Table.from_batches(generate_batches(load_default_schema(), row_count, seed))
    write_rows = pq.write_table if file_format == "parquet" else pyarrow.csv.write_csv
    order = np.argsort(rows["admit_date"].to_numpy().astype(np.int16), kind="stable")
    write_rows(rows.combine_chunks().take(order), directory / f"{seed}.{file_format}")
    return compute_checksums(rows)


def load_database(directory: Path, file_format: str) -> None:
    """Put the rows of the input files into PostgreSQL, with numeric columns for decimals."""
    from adbc_driver_postgresql import dbapi

    types = next(iter(generate_batches(load_default_schema(), 1, 0))).schema
    query = ", ".join(
        f"{item.name}::DECIMAL({item.type.precision}, {item.type.scale}) AS {item.name}"
        if pa.types.is_decimal(item.type)
        else item.name
        for item in types
    )
    with dbapi.connect(os.environ["RIVERBEND_SOURCE"], autocommit=True) as connection:
        rows = duckdb.sql(f"SELECT {query} FROM '{directory}/*.{file_format}'").to_arrow_reader()
        with connection.cursor() as cursor:
            cursor.adbc_ingest("benchmark_visits", rows, mode="replace")
            cursor.executescript("VACUUM ANALYZE benchmark_visits")


def check_segment(path: Path, index: int) -> tuple[int, ...]:
    """Return the checksums of one segment of the snapshot at path."""
    snapshot = open_snapshot(path)
    patients = np.arange(snapshot.manifest.segments[index].patient_count)
    batch = snapshot.create_row_reader(index)(patients)
    return compute_checksums(batch)


def sum_checksums(function: Callable[..., tuple[int, ...]], *arguments: Sequence[int]) -> list[int]:
    """Call function on each of arguments in other processes, and add up its results."""
    with ProcessPoolExecutor(min(count_cores(), 16), multiprocessing.get_context("spawn")) as pool:
        return list(map(sum, zip(*pool.map(function, *arguments), strict=True)))


def read_resident_kilobytes(pid: int) -> int:
    """Return the resident memory of a process and its children."""
    total = 0
    with contextlib.suppress(OSError):
        total = int(Path(f"/proc/{pid}/statm").read_text().split()[1]) * mmap.PAGESIZE // 1000
        for path in Path(f"/proc/{pid}/task").glob("*/children"):
            total += sum(read_resident_kilobytes(int(child)) for child in path.read_text().split())
    return total


def measure_process(arguments: Sequence[object]) -> Usage:
    """Run Python with arguments."""
    start = time.perf_counter()
    process = subprocess.Popen([sys.executable, *map(str, arguments)], stdout=subprocess.DEVNULL)
    peak_kilobytes = 0
    while not (result := os.wait4(process.pid, os.WNOHANG))[0]:
        peak_kilobytes = max(peak_kilobytes, read_resident_kilobytes(process.pid))
        time.sleep(0.05)
    _, process.returncode, usage = result
    if process.returncode:
        raise SystemExit(f"{arguments} failed")
    return Usage(time.perf_counter() - start, usage.ru_utime + usage.ru_stime, peak_kilobytes / 1e3)


def measure_publication(input_directory: Path, work_directory: Path) -> Usage:
    """Time `riverbend dataset import` into three replicas. CPU and memory are the command's."""
    settings = ClusterSettings(hospital_count=1, researcher_count=0, total_rows=100)
    with create_temporary_cluster(settings) as cluster, cluster.run():
        profile = cluster.get_profile_path("hospital-01-operator")
        command = ["-m", "riverbend", "dataset", "import", input_directory, "--profile", profile]
        return measure_process([*command, "--work-directory", work_directory])


def measure_format(arguments: argparse.Namespace, file_format: str, directory: Path) -> bool:
    """Print the figures of one input format, and return whether the snapshot has the right rows."""
    sizes = [
        len(range(arguments.rows)[start:][:_PART_ROW_COUNT])
        for start in range(0, arguments.rows, _PART_ROW_COUNT)
    ]
    seeds = range(arguments.seed, arguments.seed + len(sizes))
    checksums = expected = sum_checksums(partial(write_part, directory, file_format), sizes, seeds)
    if "postgresql" in arguments.steps:
        load_database(directory, file_format)
    all_cores = os.sched_getaffinity(0)
    usages: dict[str, list[Usage]] = {step: [] for step in arguments.steps}
    for repetition, step in itertools.product(range(arguments.repeats), arguments.steps):
        with tempfile.TemporaryDirectory() as output:
            os.sched_setaffinity(0, sorted(all_cores)[: arguments.cores])
            scripts = {"duckdb": _DUCKDB_SCRIPT, "postgresql": _POSTGRESQL_SCRIPT}
            script = scripts.get(step, _SNAPSHOT_SCRIPT)
            usages[step].append(
                measure_publication(directory, Path(output))
                if step == "replicas"
                else measure_process(["-c", script, directory, output, file_format])
            )
            os.sched_setaffinity(0, all_cores)
            if step in ("snapshot", "postgresql") and not repetition and checksums == expected:
                (path,) = Path(output).iterdir()
                indexes = range(len(open_snapshot(path).segments))
                checksums = sum_checksums(partial(check_segment, path), indexes)
    medians = {step: statistics.median(item.seconds for item in usages[step]) for step in usages}
    for step, items in usages.items():
        seconds, cpu_seconds, peaks = zip(*items, strict=True)
        ratio = f", {medians[step] / medians['duckdb']:.2f}x DuckDB" if "duckdb" in medians else ""
        print(
            f"{file_format} {step}: {medians[step]:.1f} s "
            f"({min(seconds):.1f} to {max(seconds):.1f})"
            f", {statistics.median(cpu_seconds):.0f} CPU s, {max(peaks):,.0f} MB{ratio}",
            flush=True,
        )
    return checksums == expected


def main(argument_list: Sequence[str] | None = None) -> int:
    """Run the benchmark, and return 1 if a snapshot differs from its input."""
    parser = argparse.ArgumentParser(description=__doc__)
    formats, steps = ["parquet", "csv"], ["duckdb", "snapshot", "replicas"]
    parser.add_argument("--rows", type=options.parse_count, default=114_000_000)
    parser.add_argument("--cores", type=options.parse_count, default=8)
    parser.add_argument("--repeats", type=options.parse_count, default=3)
    parser.add_argument("--formats", nargs="+", choices=formats, default=formats)
    parser.add_argument("--steps", nargs="+", choices=[*steps, "postgresql"], default=steps)
    parser.add_argument("--seed", type=int, default=0)
    arguments = parser.parse_args(argument_list)
    print(describe_hardware(Path(tempfile.gettempdir())))
    print(f"{arguments.rows:,} rows on {min(arguments.cores, count_cores())} cores", flush=True)
    for file_format in arguments.formats:
        with tempfile.TemporaryDirectory() as directory:
            if not measure_format(arguments, file_format, Path(directory)):
                print(f"The snapshot differs from the {file_format} input.")
                return 1
    return 0


if __name__ == "__main__":
    sys.exit(main())
