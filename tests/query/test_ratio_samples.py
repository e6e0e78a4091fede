"""A ratio of two aggregations is computed from the same rows of each patient, or is refused."""

import pytest

from riverbend.system.errors import InvalidRequestError
from tests.query.generator import generate_rows, write_rows
from tests.query.harness import compile_sql
from tests.query.test_sql_cutoffs import DIED, run_statistic, write_patients
from tests.query.test_sql_shapes import assert_equals_duckdb

DEATHS, STAYS = f"SELECT count(*) AS n FROM visits WHERE {DIED}", "SELECT count(*) AS n FROM visits"
PATIENTS = "SELECT count(DISTINCT patient_id) AS n FROM visits"
RATIOS = [
    f"SELECT n / ({STAYS}) AS x FROM ({DEATHS} GROUP BY discharge_status)",
    f"SELECT count(*) / ({STAYS}) AS x FROM (SELECT {DIED} AS died FROM visits) WHERE died",
    f"SELECT ({DEATHS}) / ({STAYS}) AS x",
    f"SELECT a.n / (a.n + b.n) AS x FROM ({DEATHS}) a, ({STAYS} WHERE NOT {DIED}) b",
    f"SELECT sum(n) / ({STAYS}) AS x FROM ({DEATHS} GROUP BY sex)",
    f"SELECT sum(age) / (SELECT sum(age) FROM visits) AS x, count(hba1c) FROM visits WHERE {DIED}",
    f"SELECT exp(ln(({DEATHS})) - ln(({STAYS}))) AS x",
    f"SELECT ({DEATHS}) * (1.0 / ({STAYS})) AS x",
    f"SELECT sum(a.n * b.w) AS x FROM ({DEATHS}) a, (SELECT pow(n, -1) AS w FROM ({STAYS})) b",
    f"""WITH steps AS (SELECT 1 AS step, * FROM ({DEATHS}) UNION ALL SELECT 2, * FROM ({STAYS}))
        SELECT a.n / b.n AS x FROM steps a JOIN steps b ON b.step = a.step + 1""",
    f"SELECT min(n) / max(n) AS x FROM ({DEATHS} UNION ALL {STAYS})",
    f"""WITH numbered AS (SELECT *, count(*) OVER (PARTITION BY patient_id) AS total FROM visits)
        SELECT count(*) / (SELECT count(*) FROM numbered WHERE total > 1) AS x
        FROM numbered WHERE total > 1 AND {DIED}""",
    f"""SELECT count(*) / ({STAYS}) AS x FROM visits v
        WHERE EXISTS (SELECT 1 FROM visits WHERE visit_id = v.visit_id AND {DIED})""",
    f"""SELECT count(*) / ({STAYS}) AS x FROM visits v
        LEFT JOIN visits a ON a.visit_id = v.visit_id AND NOT a.{DIED}
        WHERE a.patient_id IS NULL AND v.age > 1""",
]


@pytest.fixture(scope="module")
def snapshot(tmp_path_factory):
    """1,000 patients with 30 visits, of which 3 have a death."""
    visits = [{"discharge_status": "died", "age": 50}] * 3 + [{"age": 50}] * 27
    return write_patients([visits] * 1_000, tmp_path_factory.mktemp("ratios"))


@pytest.mark.parametrize("sql", RATIOS)
def test_both_sides_keep_the_same_rows(sql, snapshot):
    (row,) = run_statistic(snapshot, sql, 3)[0].rows
    assert row["x"] == pytest.approx(0.1, abs=0.015)


@pytest.mark.parametrize("sql", RATIOS)
def test_a_shared_sample_adds_no_row_to_an_aggregate(sql, tmp_path):
    assert_equals_duckdb(sql, compile_sql(sql, 1000), write_rows(generate_rows(3), tmp_path))


@pytest.mark.parametrize(
    "sql",
    [
        f"SELECT ({DEATHS}) AS x, ({STAYS})",
        f"""WITH counts AS (SELECT count_if({DIED}) AS deaths, count(*) AS stays FROM visits)
            SELECT n + 0 AS x
            FROM (SELECT deaths n FROM counts UNION ALL SELECT stays FROM counts)""",
        f"""SELECT n AS x, total / n FROM (
            SELECT count(*) AS n, sum(age) AS total FROM visits WHERE {DIED}
            UNION ALL SELECT count(*), sum(age) FROM visits)""",
    ],
)
def test_aggregations_that_meet_in_no_ratio_keep_their_own_rows(sql, snapshot):
    assert run_statistic(snapshot, sql, 3)[0].rows[0]["x"] == 3_000


def test_a_row_outside_the_declared_keys_stays_in_the_sample(snapshot):
    sql = f"SELECT discharge_status, count(*) / ({STAYS}) AS x FROM visits GROUP BY 1"
    (row,) = run_statistic(snapshot, sql, 3, keys={"discharge_status": ["died"]})[0].rows
    assert row["x"] == pytest.approx(0.1, abs=0.015)


@pytest.mark.parametrize(
    "sql",
    [
        f"SELECT count(*) / ({STAYS}) FROM visits JOIN visits b USING (patient_id)",
        f"SELECT a.n / b.n FROM ({PATIENTS} GROUP BY age) a, ({PATIENTS} GROUP BY age // 10) b",
    ],
)
def test_a_ratio_without_common_rows_is_refused(sql):
    with pytest.raises(InvalidRequestError, match=r"max_rows_per_patient .* in one SELECT"):
        compile_sql(sql, 3)
