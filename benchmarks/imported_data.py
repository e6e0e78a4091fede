"""Exports each hospital's synthetic rows to Parquet files, and imports those as an operator does.

The snapshots are stored where `benchmarks.burst --from-files` looks for them.
"""

import argparse
import secrets
import shutil
import sys
import time
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq

from benchmarks import options
from benchmarks.deployment import create_process_pool, list_missing_jobs, list_snapshot_jobs
from riverbend.deploy.provisioning import ClusterSettings
from riverbend.importing.importer import import_files
from riverbend.model.schema import Schema
from riverbend.synthetic.rows import generate_block, split_blocks

_BLOCKS_PER_FILE = 16
_CONCURRENT_HOSPITAL_COUNT = 6


def _export_blocks(schema: Schema, seed: int, blocks: list[range], directory: Path) -> None:
    batches_by_block = [generate_block(schema, rows, seed, 0) for rows in blocks]
    for table, *batches in zip(schema.list_tables(), *batches_by_block, strict=True):
        (table_directory := directory / table.table).mkdir(parents=True, exist_ok=True)
        path = table_directory / f"{blocks[0].start}.parquet"
        pq.write_table(pa.Table.from_batches(batches), path, store_schema=False)


def import_snapshots(settings: ClusterSettings, data_directory: Path) -> Path:
    """Import the snapshots that are missing, and return the data_directory for run_cluster."""
    data_directory, schema, started_at = data_directory / "imported", settings.schema, time.time()
    jobs = list_missing_jobs(list_snapshot_jobs(settings, data_directory).values())

    def import_hospital(row_count: int, seed: int, output_directory: Path) -> None:
        blocks, export_directory = split_blocks(range(row_count)), output_directory / "export"
        futures = [
            exporters.submit(
                _export_blocks, schema, seed, blocks[start:][:_BLOCKS_PER_FILE], export_directory
            )
            for start in range(0, len(blocks), _BLOCKS_PER_FILE)
        ]
        for future in futures:
            future.result()
        import_files(
            [export_directory], schema, output_directory, threshold_secret=secrets.token_bytes()
        )
        shutil.rmtree(export_directory)

    if jobs:
        row_count = sum(job[0] for job in jobs)
        with (
            create_process_pool(row_count) as exporters,
            ThreadPoolExecutor(_CONCURRENT_HOSPITAL_COUNT) as importers,
        ):
            list(importers.map(lambda job: import_hospital(*job), sorted(jobs, reverse=True)))
        print(f"exported and imported {row_count:,} rows in {time.time() - started_at:.1f} s")
    return data_directory


def main(argument_list: Sequence[str] | None = None) -> int:
    """Import the visits of every hospital, and start no cluster."""
    parser = argparse.ArgumentParser(prog="python -m benchmarks.imported_data", description=__doc__)
    parser.add_argument("data_directory", type=Path)
    options.add_size_options(parser)
    arguments = options.parse_arguments(parser, argument_list)
    import_snapshots(options.build_settings(arguments), arguments.data_directory)
    return 0


if __name__ == "__main__":
    sys.exit(main())
