"""One patient changes her own contribution, and no error, executor or method of computation."""

import itertools

import numpy as np
import pytest

from riverbend.engine import executor
from riverbend.engine.reference import executor as reference
from riverbend.system.errors import InvalidRequestError
from tests.engine.neighbours import check_seed, observe_run
from tests.query.generator import generate_rows, write_rows
from tests.query.harness import compile_sql

ROWS = generate_rows(0, patient_count=60)
RARE_PATIENT = ROWS[0] | {"patient_id": 10**6, "diagnosis_code": "A81.0", "procedure_code": "A81.0"}
CODE_DOMAIN = {"code": {"type": "text", "values": ["A81.0"]}}
BY_PATIENT = "FROM visits GROUP BY patient_id"
OTHER_VISITS = "FROM visits b WHERE b.patient_id = a.patient_id"


@pytest.fixture(scope="module")
def snapshots(tmp_path_factory):
    datasets = (ROWS, [*ROWS, RARE_PATIENT])
    return [write_rows(rows, tmp_path_factory.mktemp("neighbours")) for rows in datasets]


def execute_checked(plan, snapshot, parameters=None):
    """Return the first component, after comparing all with DuckDB's."""
    values = executor.prepare_statistic(plan, snapshot).execute(parameters or {})
    np.testing.assert_array_equal(
        values, reference.prepare_statistic(plan, snapshot).execute(parameters or {})
    )
    return values[0]


@pytest.mark.parametrize(
    ("seed", "statistic_count"), [(0, 40), *((seed, 8) for seed in (1, 2, 3, 7))]
)
@pytest.mark.timeout(1800)
def test_generated_neighbours(seed, statistic_count, tmp_path):
    outcomes = list(check_seed(seed, tmp_path, statistic_count))
    assert [description for _, description in outcomes if description] == []
    assert ("nonzero", "") in outcomes


def test_the_sign_of_zero_does_not_depend_on_the_dictionary(snapshots):
    plan = compile_sql(
        f"""SELECT count(*) FROM (SELECT max(round(CASE WHEN diagnosis_code = $code THEN -1
          WHEN diagnosis_code >= 'B' THEN 1 END / 10)) AS score {BY_PATIENT})
        WHERE score::VARCHAR = '0.0'""",
        parameters=CODE_DOMAIN,
    )
    expected = len({row["patient_id"] for row in ROWS if row["diagnosis_code"] >= "B"})
    counts = [execute_checked(plan, snapshot, {"code": "A81.0"}) for snapshot in snapshots]
    assert counts == [expected, expected + 1]


@pytest.mark.parametrize("operator", ["LIKE", "NOT ILIKE"])
def test_a_pattern_that_ends_with_its_escape_is_refused(operator, snapshots):
    def compile_pattern(pattern):
        sql = f"SELECT count(*) FROM visits WHERE diagnosis_code {operator} $pattern ESCAPE '\\'"
        return compile_sql(sql, parameters={"pattern": {"type": "text", "values": ["E%", pattern]}})

    with pytest.raises(InvalidRequestError, match="ends with its escape character"):
        compile_pattern("A81.0\\")
    count = execute_checked(compile_pattern("A81.0\\\\"), snapshots[1], {"pattern": "A81.0\\\\"})
    assert (count == 0) == (operator == "LIKE")


def test_a_column_without_any_text_is_null(tmp_path):
    rows = [row | {"procedure_code": None} for row in ROWS]
    plan = compile_sql(
        f"SELECT count(*) FROM visits a WHERE EXISTS ({OTHER_VISITS} "
        "AND a.procedure_code >= b.procedure_code)"
    )
    assert execute_checked(plan, write_rows(rows, tmp_path)) == 0


@pytest.mark.parametrize(
    "source",
    [
        "visits WHERE diagnosis_code = $code",
        "visits WHERE procedure_code = $code",
        "visits WHERE diagnosis_code IN ('I10', $code)",
        "visits WHERE diagnosis_code LIKE 'A81%' AND diagnosis_code <> $code",
        f"(SELECT mode(diagnosis_code) AS m {BY_PATIENT}) WHERE m = $code",
        f"(SELECT sum((diagnosis_code = $code)::INT * age) AS s {BY_PATIENT}) WHERE s > 0",
        "visits JOIN (VALUES ('A', 1), ($code, 2)) t(p, n) ON starts_with(diagnosis_code, p)",
    ],
)
def test_a_rare_code_changes_no_instruction(source, snapshots):
    plan = compile_sql(f"SELECT count(*) FROM {source}", parameters=CODE_DOMAIN)
    first, second = (observe_run(plan, {"code": "A81.0"}, item) for item in snapshots)
    assert first.shape == second.shape is not None


@pytest.mark.parametrize(
    "source",
    [
        "visits WHERE total_cost::VARCHAR LIKE '%7'",
        f"(SELECT min(total_cost::VARCHAR) AS m {BY_PATIENT}) WHERE m < '3'",
        "(SELECT patient_id, sex FROM visits "
        "UNION SELECT patient_id, total_cost::VARCHAR FROM visits)",
        "visits WHERE abs(sign(-1e0) - 9223372036854775807) IS NULL",
        "visits WHERE (-9223372036854775807 - length_of_stay) IS NULL",
        "visits WHERE (length_of_stay * -9223372036854775808e0)::BIGINT IS NULL",
        f"(SELECT sum((age - 50) * {10**17}) AS s {BY_PATIENT}) WHERE s IS NULL OR s % 7 = 1",
        *(
            f"""(FROM visits QUALIFY count(*) OVER (PARTITION BY patient_id
              ORDER BY (systolic_bp - 150) * 61489146912365172 + age % 15 - 7 {order}
              RANGE BETWEEN {frame}) % 3 = 1)"""
            for order, frame in itertools.product(
                ["", "NULLS FIRST", "DESC"],
                ["1000000 PRECEDING AND 7 FOLLOWING", "1 FOLLOWING AND 9 FOLLOWING"],
            )
        ),
    ],
)
def test_the_kernels_have_no_limit_on_values(source, snapshots):
    assert execute_checked(compile_sql(f"SELECT count(*) FROM {source}"), snapshots[0]) > 0


@pytest.mark.parametrize(
    "source",
    [
        "visits a JOIN visits b USING (patient_id) WHERE a.age * b.age % 5 = 1",
        f"visits a WHERE (SELECT sum(a.age * b.age) {OTHER_VISITS} AND a.hba1c <> b.hba1c) % 2 = 1",
    ],
)
def test_listed_pairs_equal_duckdb(source, snapshots):
    assert execute_checked(compile_sql(f"SELECT count(*) FROM {source}"), snapshots[0]) > 0


def test_a_union_of_computed_texts_executes(snapshots):
    plan = compile_sql("""SELECT count(*) FROM (SELECT patient_id, total_cost::VARCHAR FROM visits
        UNION SELECT patient_id, '5' || (total_cost * age)::VARCHAR FROM visits)""")
    assert execute_checked(plan, snapshots[0]) > 0


@pytest.mark.parametrize("bit_count", [8, 16, 32])
@pytest.mark.parametrize("code", ["diagnosis_code", "if(total_cost > 9, diagnosis_code, sex)"])
def test_no_parameter_lets_a_rare_code_widen_a_sort_key(code, bit_count, snapshots):
    plan = compile_sql(
        f"""SELECT count(*) FROM (FROM visits QUALIFY rank() OVER (PARTITION BY patient_id
          ORDER BY {code}, least(total_cost::BIGINT * {10**8}, $limit)) % 3 = 2)""",
        parameters={"limit": {"type": "int", "min": 0, "max": 10**15 - 1}},
    )
    first, second = (observe_run(plan, {"limit": 2**bit_count // 60}, item) for item in snapshots)
    assert first.shape == second.shape is not None
    execute_checked(plan, snapshots[1], {"limit": 2**bit_count // 60})


def test_the_range_of_an_identifier_hides_the_row_count(tmp_path_factory):
    rows = [ROWS[0] | {"patient_id": index} for index in range(70_001)]
    snapshots = [write_rows(rows[first:], tmp_path_factory.mktemp("rows")) for first in (0, 1)]
    assert snapshots[0].columns["visit_id"] == snapshots[1].columns["visit_id"]
