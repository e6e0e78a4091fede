"""The reservation for a searched join covers the largest patient, and does not count her pairs."""

import pyarrow as pa
import pytest
from msgspec.structs import replace

from riverbend.engine import _kernels as kernels
from riverbend.engine.executor import prepare_statistic
from riverbend.engine.synthetic import generate_batches
from riverbend.protocol.schema import load_default_schema
from riverbend.storage.snapshot import open_snapshot
from riverbend.storage.writer import write_snapshot
from tests.query.harness import compile_sql

SCHEMA = load_default_schema()


@pytest.fixture(scope="module")
def snapshot(tmp_path_factory):
    directory, row_count = tmp_path_factory.mktemp("reserved"), SCHEMA.get_patient_row_limit()
    table = pa.Table.from_batches(generate_batches(SCHEMA, row_count, 0))
    patients = pa.array([0] * row_count, pa.int64())
    table = table.set_column(table.column_names.index("patient_id"), "patient_id", patients)
    return open_snapshot(directory / write_snapshot(table.to_batches(), SCHEMA, directory))


@pytest.mark.parametrize(
    "condition",
    [
        "b.age > 3",
        "b.admit_date - a.admit_date BETWEEN 1 AND 3000",
        "b.sex = a.sex AND b.total_cost > a.total_cost AND b.visit_id <> a.visit_id",
    ],
)
@pytest.mark.parametrize(
    "subquery",
    ["EXISTS (SELECT 1 {})", "(SELECT count(*) {}) > 1", "(SELECT avg(b.total_cost) {}) > 1"],
)
def test_a_searched_join_fits_its_reservation(subquery, condition, snapshot, monkeypatch):
    clauses = f"FROM visits b WHERE b.patient_id = a.patient_id AND {condition}"
    sql = f"SELECT count(*) FROM visits a WHERE {subquery.format(clauses)}"
    assert_reservation_suffices(sql, 5, snapshot, monkeypatch)


@pytest.mark.parametrize("condition", ["true", "b.sex = a.sex AND b.admit_date <> a.admit_date"])
def test_a_join_with_ranked_pairs_fits_its_reservation(condition, snapshot, monkeypatch):
    sql = f"""SELECT count(*) FROM visits a JOIN visits b ON b.patient_id = a.patient_id
        AND b.admit_date - a.admit_date BETWEEN 1 AND 3000 AND {condition}"""
    assert_reservation_suffices(sql, 5000, snapshot, monkeypatch)


def assert_reservation_suffices(sql, max_row_count, snapshot, monkeypatch):
    plan = compile_sql(sql, max_row_count)
    # Without the limit on pairs, the largest patient is evaluated and not left out.
    plan = replace(plan, aggregations=(replace(plan.aggregations[0], row_limits=()),))
    reset_peak_bytes, peaks = kernels.reset_peak_bytes, []

    def record_peak_bytes():
        peaks.append(reset_peak_bytes())
        return peaks[-1]

    reset_peak_bytes()
    monkeypatch.setattr(kernels, "reset_peak_bytes", record_peak_bytes)
    assert prepare_statistic(plan, snapshot).execute({})[0] == max_row_count
    assert max(peaks) <= plan.vector_bytes <= 12 << 20
