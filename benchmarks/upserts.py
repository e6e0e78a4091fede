"""Times an upsert of 0.1% beside a full import of the same rows, without uploads."""

import argparse
import shutil
import tempfile
import time
from pathlib import Path

import numpy as np
import pyarrow.parquet as pq

from riverbend.engine.synthetic import generate_batches
from riverbend.importing.importer import import_files
from riverbend.protocol.schema import load_default_schema
from riverbend.storage.merge_tasks import MergeTask
from riverbend.storage.merging import merge_snapshots
from riverbend.storage.snapshot import read_manifest


def write_exports(directory: Path, row_count: int) -> None:
    """Write all rows to directory/all, and every thousandth to directory/increment."""
    batches = generate_batches(load_default_schema(), row_count=row_count, seed=1, variant=0)
    for index, batch in enumerate(batches):
        for name, step in (("all", 1), ("increment", 1000)):
            (directory / name).mkdir(exist_ok=True)
            with pq.ParquetWriter(directory / name / f"{index}.parquet", batch.schema) as writer:
                writer.write_batch(batch.take(np.arange(0, len(batch), step)))


def compare_loads(directory: Path, row_count: int) -> None:
    """Print the size of the identifier map, and three alternating timings."""
    write_exports(directory, row_count)
    schema, imported, merged = load_default_schema(), directory / "imported", directory / "merged"
    for _ in range(3):
        start_time = time.monotonic()
        current = imported / str(import_files([directory / "all"], schema, imported).snapshot_id)
        import_seconds = time.monotonic() - start_time
        report = import_files([directory / "increment"], schema, merged, is_increment=True)
        task = MergeTask(str(current), str(merged), f"{merged}/{report.snapshot_id}")
        if merge_snapshots(task).snapshot_id != current.name:
            raise SystemExit("the upsert and the full import gave different snapshots")
        upsert_seconds = time.monotonic() - start_time - import_seconds
        segments = read_manifest(current)[1].segments
        map_bytes = sum(array.length for s in segments for array in s.identifier_map.values())
        print(
            f"import {import_seconds:.1f} s, upsert {upsert_seconds:.1f} s, "
            f"{sum(segment.size for segment in segments) / row_count:.2f} bytes per row, "
            f"of which the identifier map has {map_bytes / row_count:.2f}",
            flush=True,
        )
        shutil.rmtree(imported)
        shutil.rmtree(merged)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rows", type=int, default=30_000_000)
    with tempfile.TemporaryDirectory() as work_directory:
        compare_loads(Path(work_directory), parser.parse_args().rows)
