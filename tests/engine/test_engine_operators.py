"""Each method of grouping, each kind of frame, and each ranking equals DuckDB."""

import pytest

from tests.engine.cases import write_synthetic_rows
from tests.engine.test_engine_differential import assert_same_values
from tests.query.harness import compile_sql

ORDER = "PARTITION BY patient_id ORDER BY admit_date, visit_id"
AGGREGATES = (
    "count(*) {}",
    "count(hba1c) {} > 0",
    "count(*) FILTER (age % 2 = 0) {}",
    "sum(age - 50) {}",
    "sum(total_cost) FILTER (visit_type = 'emergency') {}",
    "min(systolic_bp) {}",
    "max(length_of_stay) {}",
)


@pytest.fixture(scope="module")
def snapshot(tmp_path_factory):
    return write_synthetic_rows(tmp_path_factory.mktemp("operators"), 8000, 5000)


def assert_same_columns(snapshot, columns, clauses):
    """Compare a checksum and the NULL count of each column. The bound depends on the row order."""
    names = [f"c{index}" for index in range(len(columns))]
    checks = ", ".join(f"sum(({name}::INT * 100)::BIGINT % 97), count({name})" for name in names)
    outputs = ", ".join(f"{column} AS {name}" for column, name in zip(columns, names, strict=True))
    sql = f"SELECT {checks} FROM (SELECT {outputs} {clauses})"
    assert assert_same_values(compile_sql(sql, 7), snapshot, {}, sql).any()


@pytest.mark.parametrize(
    "keys",
    [
        "sex",
        "visit_type",
        "diagnosis_code",
        "total_cost",
        "visit_id, visit_type",
        "right(total_cost::VARCHAR, 1) || left(procedure_code, 1), sex",
        "year(admit_date), visit_type",
        "procedure_code, year(admit_date)",
        "year(admit_date), diagnosis_code, age, total_cost",
    ],
)
def test_groups_within_a_patient(keys, snapshot):
    clauses = f"FROM visits WHERE age > 20 GROUP BY patient_id, {keys}"
    assert_same_columns(snapshot, [item.format("") for item in AGGREGATES], clauses)
    assert_same_columns(snapshot, ["count(DISTINCT age)", "median(systolic_bp)"], clauses)
    distinct = f"FROM (SELECT DISTINCT patient_id, length_of_stay, {keys} FROM visits)"
    assert_same_columns(snapshot, ["length_of_stay"], distinct)


@pytest.mark.parametrize(
    "frame",
    [
        ORDER,
        "PARTITION BY patient_id ORDER BY year(admit_date)",
        "PARTITION BY patient_id, visit_type ORDER BY admit_date DESC",
        f"{ORDER} ROWS BETWEEN UNBOUNDED PRECEDING AND 1 PRECEDING",
        f"{ORDER} ROWS BETWEEN UNBOUNDED PRECEDING AND 13 PRECEDING",
        f"{ORDER} ROWS BETWEEN UNBOUNDED PRECEDING AND 1 FOLLOWING",
        f"{ORDER} ROWS BETWEEN CURRENT ROW AND CURRENT ROW",
        f"{ORDER} ROWS BETWEEN 2 PRECEDING AND CURRENT ROW",
        f"{ORDER} ROWS BETWEEN 15 PRECEDING AND 2 PRECEDING",
        f"{ORDER} ROWS BETWEEN 1 PRECEDING AND 3 PRECEDING",
    ],
)
def test_frames(frame, snapshot):
    functions = [*AGGREGATES, "first_value(systolic_bp) {}"]
    columns = [item.format(f"OVER ({frame})") for item in functions]
    assert_same_columns(snapshot, columns, "FROM visits WHERE age > 20")


@pytest.mark.parametrize(
    "window",
    [
        ORDER,
        "PARTITION BY patient_id ORDER BY year(admit_date)",
        "PARTITION BY patient_id ORDER BY systolic_bp DESC NULLS FIRST, year(admit_date)",
        "PARTITION BY patient_id, visit_type ORDER BY hba1c",
    ],
)
def test_rankings_and_shifts(window, snapshot):
    columns = [
        f"{name}() OVER ({window}){test}"
        for name in ("row_number", "rank", "dense_rank")
        for test in ("", " = 1")
    ]
    columns += [
        f"{name}(age, {offset}) OVER ({window})"
        for name in ("lag", "lead")
        for offset in (0, 2, 12, 13)
    ]
    assert_same_columns(snapshot, columns, "FROM visits")


@pytest.mark.parametrize("key", ["a.visit_id", "b.visit_id"])
@pytest.mark.parametrize(
    "right", ["visits", f"(FROM visits QUALIFY row_number() OVER ({ORDER}) = 1)"]
)
def test_a_join_repeats_a_unique_column(key, right, snapshot):
    clauses = f"""
        FROM visits a JOIN {right} b
        ON a.patient_id = b.patient_id AND a.admit_date BETWEEN b.admit_date AND b.admit_date + 300
        GROUP BY a.patient_id, {key}"""
    assert_same_columns(snapshot, ["count(*)"], clauses)


@pytest.mark.parametrize(
    "condition",
    [
        "v.admit_date BETWEEN s.admit_date + s.age + 1 AND s.admit_date + s.age + 90",
        "v.admit_date - s.admit_date BETWEEN -30 AND 400 AND v.admit_date >= s.admit_date",
        "v.systolic_bp BETWEEN s.systolic_bp - 10 AND s.systolic_bp + 10",
        "v.systolic_bp + v.age > s.systolic_bp + s.age",
        "v.age > s.age + 1 AND v.age < s.age",
    ],
)
@pytest.mark.parametrize("sides", ["{} s LEFT JOIN visits v", "visits v LEFT JOIN {} s"])
def test_ranges_around_a_patients_single_row(condition, sides, snapshot):
    tables = sides.format(f"(FROM visits QUALIFY row_number() OVER ({ORDER}) = 1)")
    clauses = f"FROM {tables} ON v.patient_id = s.patient_id AND {condition}"
    assert_same_columns(snapshot, ["v.age", "s.age"], clauses)


@pytest.mark.parametrize(
    "template",
    [
        f"{{}} OVER ({ORDER} ROWS BETWEEN 15 PRECEDING AND 2 PRECEDING)",
        f"{{}} OVER ({ORDER} ROWS BETWEEN CURRENT ROW AND UNBOUNDED FOLLOWING)",
        "{} OVER (PARTITION BY patient_id, left(total_cost::VARCHAR, 1) "
        "ORDER BY age RANGE 2 PRECEDING)",
        "(SELECT {} FROM visits WHERE patient_id = a.patient_id AND admit_date < a.admit_date)",
        """(SELECT {} FROM visits WHERE patient_id = a.patient_id
            AND visit_type = a.visit_type AND total_cost > a.total_cost)""",
    ],
)
def test_order_statistics_of_ranges(template, snapshot):
    functions = [
        "count(DISTINCT diagnosis_code)",
        "count(DISTINCT hba1c > 6)",
        "count(DISTINCT right(total_cost::VARCHAR, 1) || left(procedure_code, 1))",
    ]
    if "SELECT" in template:
        functions += ["median(total_cost)", "quantile_disc(systolic_bp, 0.9)"]
    assert_same_columns(snapshot, list(map(template.format, functions)), "FROM visits a")
