"""Batches of generated statistics that use the indexes equal separate executions."""

import random

import numpy as np
import pytest

from riverbend.engine import executor
from riverbend.engine.reference.executor import ReferenceStatistic
from tests.engine.cases import write_synthetic_rows
from tests.query.harness import compile_sql

INDEXED_CONDITIONS = (
    "left(diagnosis_code, 3) IN ('I50', 'J44', 'N18')",
    "left(diagnosis_code, 3) IN ('C18', 'C34')",
    "left(diagnosis_code, 3) IN ('I50', $code)",
    "diagnosis_code LIKE 'E11%'",
    "diagnosis_code LIKE 'J%'",
    "diagnosis_code LIKE $code || '%'",
    "visit_type = 'inpatient'",
    "true",
)
STATIC_CONDITIONS = ("true", "true", "sex = 'F'", "hba1c IS NOT NULL", "total_cost > 100")
VARYING_CONDITIONS = ("true", "age >= $age", "length_of_stay >= $days", "total_cost >= $age * 5")
KEYS = ("sex", "year(admit_date)", "visit_type", "discharge_status")
TEMPLATES = """
SELECT {key}, count(*), avg(age), count(hba1c) FROM visits WHERE {a} GROUP BY 1;
SELECT {key}, count(DISTINCT patient_id), count(DISTINCT patient_id) FILTER ({b})
  FROM visits WHERE {a} GROUP BY 1;
SELECT count(DISTINCT patient_id), count(DISTINCT patient_id) FILTER ({b}) FROM visits WHERE {a};
SELECT {key}, count(*), sum(length_of_stay) FROM visits
  WHERE {a} AND patient_id {negation} IN (SELECT patient_id FROM visits WHERE {b}) GROUP BY 1;
SELECT count(*), sum(m) FROM (
  SELECT max(age) FILTER ({a}) m, count(*) FILTER ({b}) n FROM visits GROUP BY patient_id)
  WHERE n > 0;
SELECT count(*), sum(m) FROM (
  SELECT max(age) m FROM visits WHERE {a} GROUP BY patient_id HAVING bool_or({b}));
SELECT count(*), sum(x.age) FROM (FROM visits WHERE {a}) x JOIN (FROM visits WHERE {b}) y
  ON x.patient_id = y.patient_id AND y.admit_date BETWEEN x.admit_date AND x.admit_date + 200;
SELECT {key}, count(*) FROM (FROM visits WHERE {a} QUALIFY
  row_number() OVER (PARTITION BY patient_id ORDER BY admit_date) = 1) WHERE {b} GROUP BY 1;
SELECT {key}, count(*), sum(previous) FROM (SELECT *, lag(age) OVER (
  PARTITION BY patient_id ORDER BY total_cost) AS previous FROM visits) WHERE {a} GROUP BY 1;
SELECT count(*), sum(m) FROM (SELECT patient_id, max(age) m FROM visits GROUP BY 1 HAVING m > $age)
  WHERE patient_id {negation} IN (SELECT patient_id FROM visits WHERE {b});
SELECT {key}, sum(age) FROM (FROM visits WHERE {a} UNION ALL FROM visits WHERE {b}) GROUP BY 1;
SELECT count(*) FROM visits v WHERE {a} AND {negation} EXISTS (
  FROM (FROM visits WHERE {b}) w WHERE w.patient_id = v.patient_id AND w.admit_date > v.admit_date)
""".split(";")  # noqa: SIM905
VALUES = {"age": [0, 0, 50, 70, 110], "days": [0, 0, 2], "code": ["J44", "C18", "E11", "I50"]}
DOMAINS = {
    "age": {"type": "int", "min": 0, "max": 110},
    "days": {"type": "int", "min": 0, "max": 30},
    "code": {"type": "text", "values": VALUES["code"]},
}


@pytest.fixture(scope="module")
def snapshot(tmp_path_factory):
    return write_synthetic_rows(tmp_path_factory.mktemp("batches"), 60_000, 40_000)


def generate_sql(template, source):
    choose = source.choice
    first_index = choose(INDEXED_CONDITIONS)
    a, b = (
        f"{index} AND {choose(STATIC_CONDITIONS)} AND {choose(VARYING_CONDITIONS)}"
        for index in (first_index, choose([first_index, choose(INDEXED_CONDITIONS)]))
    )
    return template.format(a=a, b=b, key=choose(KEYS), negation=choose(["", "NOT"]))


@pytest.mark.parametrize("template_index", range(len(TEMPLATES)))
def test_a_run_does_not_depend_on_the_others_of_its_batch(template_index, snapshot):
    source, nonzero_count = random.Random(template_index), 0
    for _ in range(10):
        sql = generate_sql(TEMPLATES[template_index], source)
        domains = {name: domain for name, domain in DOMAINS.items() if f"${name}" in sql}
        plan = compile_sql(sql, source.choice([1, 2, 5]), parameters=domains)
        batch = [{name: source.choice(VALUES[name]) for name in domains} for _ in range(6)]
        prepared = executor.prepare_statistic(plan, snapshot)
        expected = [prepared.execute(parameters) for parameters in batch]
        np.testing.assert_array_equal(
            ReferenceStatistic(plan, snapshot).execute(batch[0]), expected[0]
        )
        np.testing.assert_array_equal(prepared.execute_batch(batch), expected, f"{sql}\n{batch}")
        nonzero_count += np.any(expected)
    assert nonzero_count >= 5


@pytest.mark.parametrize("run_count", [2, 7, 20])
@pytest.mark.parametrize(
    "outputs",
    [
        "sex, age // 10, avg(systolic_bp)",
        "year(admit_date), visit_type, count(*), count(*) FILTER (discharge_status = 'died')",
        "discharge_status, stddev(length_of_stay), sum(total_cost)",
        "date_trunc('week', admit_date), sex, count(*)",
    ],
)
def test_the_runs_of_a_batch_share_passes_over_stored_rows(outputs, run_count, snapshot):
    sql = f"SELECT {outputs} FROM visits WHERE age BETWEEN $age AND $age + 40 GROUP BY ALL"
    plan = compile_sql(sql, 3, parameters={"age": DOMAINS["age"]})
    prepared = executor.prepare_statistic(plan, snapshot)
    batch = [{"age": 37 * index % 100} for index in range(run_count)]
    expected = [prepared.execute(parameters) for parameters in batch]
    np.testing.assert_array_equal(prepared.execute_batch(batch), expected)
