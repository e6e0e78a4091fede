"""An aggregate across patients lists only the pairs that the per-patient bound keeps."""

import itertools

import pytest

from riverbend.engine.prediction import predict_execution
from riverbend.protocol.schema import load_default_schema
from riverbend.query.compiler import compile_statistic
from tests.engine.cases import ROOT, load_case, write_synthetic_rows
from tests.engine.test_engine_differential import assert_same_values
from tests.privacy.test_stored_row_limits import write_patients
from tests.query.harness import make_statistic

SCHEMA = load_default_schema()
RANKED_CONDITIONS = [
    "true",
    "b.admit_date < a.admit_date + INTERVAL 1 MONTH",
    "b.admit_date > a.admit_date AND a.age > 30",
    "b.admit_date - a.admit_date BETWEEN 1 AND 300",
    "b.admit_date <> a.admit_date AND abs(b.admit_date - a.admit_date) <= 400",
    "b.admit_date <> a.admit_date + 1 AND b.visit_type = a.visit_type",
    "b.procedure_code = a.procedure_code AND b.admit_date + 30 < a.admit_date",
    "b.admit_date >= a.admit_date AND b.diagnosis_code = 'A00.0'",
]
TESTED_CONDITIONS = [
    "b.admit_date + INTERVAL 1 MONTH < a.admit_date",
    "b.total_cost > a.total_cost",
    "b.visit_id <> a.visit_id",
]
SELECTIONS = ["count(*)", "b.admit_date > a.admit_date, count(*)", "a.sex, sum(b.age)"]


@pytest.fixture(scope="module")
def snapshot(tmp_path_factory):
    return write_patients(tmp_path_factory.mktemp("pairs"), [*range(1, 40)] * 3 + [300, 1501])


@pytest.mark.parametrize("condition", RANKED_CONDITIONS + TESTED_CONDITIONS)
def test_kept_pairs_equal_duckdb_and_have_short_padding(condition, snapshot):
    for selection, max_rows in itertools.product(SELECTIONS, (1, 7)):
        sql = f"""SELECT {selection} FROM visits a JOIN visits b USING (patient_id)
            WHERE {condition} GROUP BY ALL"""
        plan = compile_statistic(make_statistic(sql, max_rows_per_patient=max_rows), SCHEMA)
        assert_same_values(plan, snapshot, {})
        if condition in RANKED_CONDITIONS:
            assert predict_execution(plan, SCHEMA).patient_seconds < 0.012, sql


def test_self_controlled_count_is_padded_like_a_linear_plan(tmp_path):
    [path] = ROOT.glob("benchmarks/unseen/*/vascular_events_after_infection.toml")
    (plan, parameters), snapshot = load_case(path), write_synthetic_rows(tmp_path, 100_000, 10**6)
    assert assert_same_values(plan, snapshot, parameters).any()
    assert predict_execution(plan, snapshot.schema).patient_seconds < 0.002
