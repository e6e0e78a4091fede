"""A plan's cost class follows from its SQL and the schema."""

import pytest

from tests.query.harness import compile_sql

PAIRS = "visits a JOIN visits b USING (patient_id)"
OTHER_VISITS = "FROM visits b WHERE b.patient_id = a.patient_id"
WINDOW = "OVER (PARTITION BY patient_id ORDER BY admit_date RANGE INTERVAL 9 DAY PRECEDING)"
COST_CLASSES = {
    "visits WHERE age > 9": "single_pass",
    "visits WHERE year(admit_date) || sex > '2020' AND lower(diagnosis_code) > 'e'": "single_pass",
    "(SELECT total_cost + 1 AS cost FROM visits) WHERE left(cost::VARCHAR, 1) = '1'": "duckdb",
    "visits WHERE contains(diagnosis_code, procedure_code)": "duckdb",
    "(SELECT median(age) AS m FROM visits GROUP BY patient_id) WHERE m > 9": "linear",
    f"visits a WHERE EXISTS ({OTHER_VISITS} AND b.admit_date > a.admit_date + 9)": "linear",
    f"visits a WHERE EXISTS ({OTHER_VISITS} AND b.age * a.age = 900)": "enumerated_pairs",
    f"{PAIRS} WHERE a.age < b.age": "enumerated_pairs",
    f"(SELECT median(a.age - b.age) AS m FROM {PAIRS} GROUP BY patient_id) WHERE m > 0": (
        "sorted_pairs"
    ),
    f"(FROM visits QUALIFY sum(age) {WINDOW} > 9)": "linear",
    f"(FROM visits QUALIFY count(DISTINCT age) {WINDOW} > 1)": "linear",
}


@pytest.mark.parametrize(("source", "expected"), COST_CLASSES.items())
def test_cost_class(source, expected):
    assert compile_sql(f"SELECT count(*) FROM {source}").cost_class == expected
