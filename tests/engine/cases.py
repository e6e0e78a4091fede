"""The request files and snapshots that the engine's tests share."""

import random
from pathlib import Path

from benchmarks.engine import draw_parameters
from riverbend.engine.synthetic import generate_batches
from riverbend.model.request_file import load_request_draft
from riverbend.protocol.schema import load_default_schema
from riverbend.query.compiler import compile_statistic
from riverbend.storage.snapshot import open_snapshot
from riverbend.storage.writer import write_snapshot
from tests.examples import EXAMPLE_PATHS

ROOT = Path(__file__).parents[2]
REQUEST_PATHS = sorted([*EXAMPLE_PATHS, *ROOT.glob("benchmarks/engine_requests/*.toml")])


def load_case(path, seed=0):
    """Return the plan of a request file, and parameters for it."""
    statistic = load_request_draft(path).statistic
    return compile_statistic(statistic, load_default_schema()), draw_parameters(
        statistic, random.Random(seed)
    )


def write_synthetic_rows(directory, row_count, segment_row_count, schema=None, **options):
    schema = schema or load_default_schema()
    batches = generate_batches(schema, row_count, 3, **options)
    return open_snapshot(
        directory / write_snapshot(batches, schema, directory, segment_row_count=segment_row_count)
    )
