"""An ordering that the import guarantees needs no sort, and any other is still sorted."""

import random

import pytest
from msgspec.structs import replace

from riverbend.engine.compiled.operators import sorting
from riverbend.engine.synthetic import generate_batches
from riverbend.protocol.schema import load_default_schema
from riverbend.storage.snapshot import open_snapshot
from riverbend.storage.writer import write_snapshot
from tests.engine.test_engine_operators import assert_same_columns

SCHEMA = load_default_schema()


def write_tied_rows(directory, schema=SCHEMA):
    """Return a snapshot with three distinct dates, and visit identifiers in random order."""
    (batch,), generator = generate_batches(SCHEMA, 3000, 3), random.Random(0)
    columns = batch.to_pydict()
    columns["admit_date"] = generator.choices(sorted(set(columns["admit_date"]))[:3], k=len(batch))
    generator.shuffle(columns["visit_id"])
    batches = [type(batch).from_pydict(columns, schema=batch.schema)]
    return open_snapshot(directory / write_snapshot(batches, schema, directory))


def assert_same_order(snapshot, order):
    window = f"OVER (PARTITION BY patient_id ORDER BY {order})"
    columns = [f"{item} {window}" for item in ("lag(total_cost)", "rank()", "sum(total_cost)")]
    assert_same_columns(snapshot, columns, "FROM visits WHERE age > 20")
    assert_same_first_row(snapshot, order)


def assert_same_first_row(snapshot, order):
    clauses = (
        f"FROM visits QUALIFY row_number() OVER (PARTITION BY patient_id ORDER BY {order}) = 1"
    )
    assert_same_columns(snapshot, ["total_cost"], clauses)


def test_the_stored_order_is_not_sorted(tmp_path, monkeypatch):
    snapshot = write_tied_rows(tmp_path)
    monkeypatch.setattr(sorting.WordArrays, "sort_records", None)
    assert_same_order(snapshot, "admit_date, visit_id")
    assert_same_first_row(snapshot, "admit_date DESC, visit_id DESC")


@pytest.mark.parametrize("tie_order", [(), ("visit_type",)])
def test_other_orders_equal_duckdb(tie_order, tmp_path):
    snapshot = write_tied_rows(tmp_path, replace(SCHEMA, tie_order=tie_order))
    for order in (
        "admit_date, visit_id",
        "admit_date DESC, visit_id",
        "admit_date, visit_id DESC",
        "year(admit_date), visit_id",
        "visit_id",
        "admit_date, visit_type, visit_id",
        "visit_type DESC, admit_date DESC, visit_id DESC",
        "admit_date DESC, visit_type DESC",
    ):
        assert_same_order(snapshot, order)


def test_a_snapshot_without_an_importer_version_is_sorted(tmp_path):
    snapshot = write_tied_rows(tmp_path, replace(SCHEMA, tie_order=("visit_type",)))
    snapshot.manifest = replace(snapshot.manifest, importer_version=0, schema=SCHEMA)
    snapshot.schema = SCHEMA
    assert_same_order(snapshot, "admit_date, visit_id")
