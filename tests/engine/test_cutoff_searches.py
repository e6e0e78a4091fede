"""The patients with a clamped pair are found by search, and counted as if all pairs were listed."""

import re

import pytest
from msgspec.structs import replace

from riverbend.engine.executor import prepare_statistic
from riverbend.engine.operators.ranges import Ranges
from riverbend.protocol.schema import load_default_schema
from riverbend.query import compiler
from riverbend.query.analysis.join_search import list_cutoff_searches
from tests.engine.cases import ROOT, load_case
from tests.engine.test_engine_differential import assert_same_values
from tests.privacy.test_stored_row_limits import write_patients
from tests.query.harness import compile_sql, make_statistic

JOIN_CONDITIONS = [
    "true",
    "b.admit_date - a.admit_date BETWEEN 1 AND 300",
    "b.admit_date <= a.admit_date AND a.age > 30 AND b.visit_type = 'outpatient'",
    "b.visit_type = a.visit_type AND abs(b.admit_date - a.admit_date) <= 400",
    "b.procedure_code = a.procedure_code AND b.admit_date + 30 < a.admit_date",
]
# Each value has bounds that some pairs exceed, and others do not.
SEARCHED_VALUES = [
    ("b.systolic_bp - a.systolic_bp", [-30, 45]),
    ("a.hba1c - b.hba1c", [-0.5, 1]),
    ("a.total_cost + b.total_cost", [300, 20_000]),
    ("b.admit_date - a.admit_date", [-200, 200]),
    ("2 * a.age - b.length_of_stay", [20, 150]),
    ("a.total_cost", [100, 9000]),
    ("b.systolic_bp", [100, 160]),
]
PAIRS = "FROM visits a JOIN visits b USING (patient_id)"


@pytest.fixture(scope="module")
def snapshot(tmp_path_factory):
    row_counts = [*range(1, 30)] * 12 + [300, 1501, 4000]
    return write_patients(tmp_path_factory.mktemp("searches"), row_counts)


def count_clamped_patients(plan, values):
    components = plan.release.cutoff_components
    pairs = zip(components, values[-len(components) :], strict=True)
    return sum(count for item, count in pairs if item.cutoff_cause == "clamping")


@pytest.mark.parametrize("condition", JOIN_CONDITIONS)
def test_clamped_pairs_are_counted_without_listing_pairs(condition, snapshot, monkeypatch):
    monkeypatch.delattr(Ranges, "_filter_pairs")
    for index, (value, bounds) in enumerate(SEARCHED_VALUES):
        columns = re.findall(r"[ab]\.\w+", value)
        tests = " AND ".join([condition, *(f"{name} IS NOT NULL" for name in columns)])
        sql = f"SELECT a.sex, avg({value}) AS x {PAIRS} WHERE {tests} GROUP BY 1"
        plan = compile_sql(sql, 1 + 6 * (index % 2), bounds={"x": bounds})
        assert plan.patient_seconds < 0.012, sql
        assert count_clamped_patients(plan, assert_same_values(plan, snapshot, {}, sql)), sql


@pytest.mark.parametrize(
    ("value", "condition", "is_searched"),
    [
        ("b.total_cost", "b.admit_date <> a.admit_date", True),
        ("b.admit_date - a.admit_date", "b.admit_date <> a.admit_date", True),
        ("b.age - a.systolic_bp", "b.admit_date <> a.admit_date", False),
        ("b.age * a.length_of_stay", "b.admit_date > a.admit_date", False),
        ("b.age - a.length_of_stay", "b.total_cost > a.total_cost", False),
    ],
)
def test_padding_is_short_only_if_each_test_is_searched(
    value, condition, is_searched, snapshot, monkeypatch
):
    if is_searched:
        monkeypatch.delattr(Ranges, "_filter_pairs")
    plan = compile_sql(f"SELECT sum({value}) AS x {PAIRS} WHERE {condition}", bounds={"x": [0, 60]})
    assert (plan.patient_seconds < 0.012) == is_searched
    assert count_clamped_patients(plan, assert_same_values(plan, snapshot, {}))


def test_each_value_of_a_subquery_has_its_own_count_in_a_batch(snapshot):
    sql = f"""SELECT sum(change) AS x, sum(cost) AS y FROM (
        SELECT b.age - a.length_of_stay AS change, b.total_cost AS cost {PAIRS}
        WHERE b.admit_date - a.admit_date BETWEEN 1 AND $days)"""
    parameters = {"days": {"type": "int", "min": 1, "max": 900}}
    plan = compile_sql(sql, 3, bounds={"x": [10, 70], "y": [0, 5000]}, parameters=parameters)
    assert len(list_cutoff_searches(plan.aggregations[0])) == 3
    batch = [{"days": days} for days in (5, 90, 900)]
    expected = [assert_same_values(plan, snapshot, item).tolist() for item in batch]
    values = prepare_statistic(plan, snapshot).execute_batch(batch)
    assert [item.tolist() for item in values] == expected


def test_searches_change_neither_the_release_nor_the_row_limits(monkeypatch):
    statistic = make_statistic(
        f"SELECT avg(b.age - a.length_of_stay) AS x {PAIRS}", bounds={"x": [0, 60]}
    )
    plan = compiler.compile_statistic(statistic, load_default_schema())
    monkeypatch.setattr(compiler, "add_cutoff_searches", lambda aggregation, _: aggregation)
    listing_plan = compiler.compile_statistic(statistic, load_default_schema())
    assert plan.release == listing_plan.release
    assert replace(plan.aggregations[0], samples=()) == replace(
        listing_plan.aggregations[0], samples=()
    )
    assert plan.vector_bytes < listing_plan.vector_bytes / 10


def test_change_between_two_visits_is_not_padded_for_seconds():
    [path] = ROOT.glob("benchmarks/acceptance/*/pressure_change_across_infection.toml")
    assert load_case(path)[0].patient_seconds < 0.012
