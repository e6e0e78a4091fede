"""One patient changes only her own contribution, and by at most the sensitivity."""

import datetime
import itertools

import numpy as np
import pyarrow as pa
import pytest

from riverbend.engine import executor
from riverbend.model.schema import Column, Schema
from riverbend.query.analysis.inference import DomainInference
from riverbend.query.compiler import compile_statistic
from riverbend.storage.snapshot import open_snapshot
from riverbend.storage.writer import write_snapshot
from tests.engine.neighbours import observe_run
from tests.engine.test_engine_differential import assert_same_values
from tests.query.generator import generate_rows, write_rows
from tests.query.harness import compile_sql, load_plain_database, make_statistic
from tests.query.test_sql_properties import measure_changes

LATEST_MATCH = """SELECT count(*) FROM visits a WHERE 'inpatient' = (
    SELECT b.visit_type FROM visits b WHERE b.patient_id = a.patient_id AND {} AND {}
    ORDER BY {} LIMIT 1)"""


def list_increasing_rows():
    """Return rows with distinct dates, whose visit_id increases with the date."""
    first_day = datetime.date(2016, 1, 1)
    return [
        row | {"visit_id": index, "admit_date": first_day + datetime.timedelta(2 * index)}
        for index, row in enumerate(generate_rows(3, 60))
    ]


@pytest.fixture(scope="module")
def neighbours(tmp_path_factory):
    """Snapshots without a patient whose visit_id decreases and repeats, of her alone, with her."""
    rows, directory = list_increasing_rows(), tmp_path_factory.mktemp("isolation")
    added_rows = [
        row | {"patient_id": -1, "visit_id": visit_id}
        for row, visit_id in zip(rows, (9, 8, 8), strict=False)
    ]
    return [write_rows(items, directory) for items in (rows, added_rows, rows + added_rows)]


@pytest.mark.parametrize(
    "order", ["b.visit_id DESC", "b.admit_date DESC", "year(b.admit_date) DESC, b.visit_id"]
)
def test_the_latest_match_of_a_search_on_another_key(order, neighbours):
    ranges = ["b.total_cost >= a.total_cost", "b.admit_date + b.length_of_stay <= a.admit_date"]
    others = ["true", "b.visit_id <> a.visit_id", "(b.age + a.age) % 3 > 0"]
    with load_plain_database(neighbours[0]) as database:
        for conditions in itertools.product(ranges, others):
            sql = LATEST_MATCH.format(*conditions, order)
            plan = compile_sql(sql, 100)
            without, alone, both = (assert_same_values(plan, item, {}, sql) for item in neighbours)
            assert without[0] == database.execute(sql).fetchone()[0] > 0
            np.testing.assert_array_equal(without + alone, both)


@pytest.mark.parametrize(
    "sql",
    [
        LATEST_MATCH.format("b.age >= a.age", "b.visit_id <> a.visit_id", "b.visit_id DESC"),
        "SELECT count(*) FROM (SELECT 1 FROM visits GROUP BY patient_id, visit_id, sex, age)",
        """SELECT count(*) FROM (SELECT 1 FROM visits
            QUALIFY age > lag(age) OVER (PARTITION BY patient_id ORDER BY admit_date, visit_id))""",
    ],
)
def test_the_order_of_one_patients_identifiers_selects_no_code(sql, neighbours):
    without, _, both = (observe_run(compile_sql(sql), {}, item) for item in neighbours)
    assert without.shape == both.shape


def assert_within_sensitivity(plan, snapshot):
    """snapshot has one patient."""
    values = executor.prepare_statistic(plan, snapshot).execute({})
    for component, distance in measure_changes(plan.release, values, 0 * values):
        assert distance <= component.max_contributions * component.max_magnitude, component


# The date overflows, so the value is NULL.
NULL_VALUE = """SELECT {}(month(end_date) // 12) AS share FROM
    (SELECT DATE '9999-12-31' + count(*) AS end_date FROM visits GROUP BY patient_id)"""


@pytest.mark.parametrize("function", ["sum", "avg", "var_pop", "median"])
def test_a_null_that_inference_excludes_adds_nothing(function, neighbours, monkeypatch):
    infer_domain = DomainInference.infer_domain
    monkeypatch.setattr(
        DomainInference, "infer_domain", lambda *items: infer_domain(*items).allow_null(False)
    )
    plan = compile_sql(NULL_VALUE.format(function), 1, bounds={"share": [0, 1]})
    assert_same_values(plan, neighbours[1], {})
    assert_within_sensitivity(plan, neighbours[1])


@pytest.mark.parametrize("aggregate", ["count(*)", "sum(age)", "count(DISTINCT patient_id)"])
def test_the_bound_holds_across_cells(aggregate, neighbours):
    sql = f"SELECT day(admit_date), {aggregate} FROM visits GROUP BY 1"
    plan = compile_sql(sql, 1, bounds={"age": [0, 1]} if "age" in aggregate else {})
    assert_within_sensitivity(plan, neighbours[1])


def test_the_range_of_an_identifier_covers_the_rows_of_all_tables(tmp_path):
    names, row_count = ("visits", "labs"), 60_000
    columns = (Column("patient_id", "identifier"), Column("event_id", "identifier"))
    tables = tuple(Schema(name, "patient_id", columns) for name in names)
    schema = Schema("clinic", "patient_id", (), tables=tables)
    batches = {
        name: [pa.record_batch({"patient_id": [1] * row_count, "event_id": event_ids})]
        for name, event_ids in zip(names, np.arange(2 * row_count).reshape(2, -1), strict=True)
    }
    snapshot = open_snapshot(tmp_path / write_snapshot(batches, schema, tmp_path))
    sql = f"""SELECT count(*) FROM (SELECT patient_id FROM labs GROUP BY patient_id
        HAVING count(DISTINCT event_id) = {row_count})"""
    plan = compile_statistic(make_statistic(sql), schema)
    assert assert_same_values(plan, snapshot, {}, sql)[0] == 1
