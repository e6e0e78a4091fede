"""No exception that depends on the data fails a run or changes its values."""

from unittest.mock import Mock

import numpy as np
import pytest

from riverbend.engine.executor import prepare_statistic
from riverbend.engine.recovery import execute_with_recovery
from riverbend.engine.reference.executor import ReferenceStatistic
from riverbend.query import limits
from riverbend.storage.format import SnapshotError
from riverbend.system.errors import InvalidRequestError
from tests.engine.test_engine_differential import assert_same_values
from tests.query.generator import generate_rows, write_rows
from tests.query.harness import compile_sql

PARAMETERS = {"age": 0}
FAILING_PATIENTS = (3, 4, 17, 38)


@pytest.fixture(scope="module")
def snapshot(tmp_path_factory):
    directory = tmp_path_factory.mktemp("recovery")
    return write_rows(generate_rows(2, 40), directory, segment_row_count=150)


@pytest.fixture
def statistic(snapshot):
    sql = """SELECT a.sex, sum(b.age) FROM visits a JOIN visits b USING (patient_id)
        WHERE a.age >= $age GROUP BY 1"""
    plan = compile_sql(sql, 5, parameters={"age": {"type": "int", "min": 0, "max": 110}})
    return ReferenceStatistic(plan, snapshot)


def inject_error(monkeypatch, error):
    """Have DuckDB raise error for each statement with one of FAILING_PATIENTS."""

    def execute_or_raise(self, parameters, patients, execute=ReferenceStatistic.execute_patients):
        if set(patients) & set(FAILING_PATIENTS):
            raise error
        return execute(self, parameters, patients)

    monkeypatch.setattr(ReferenceStatistic, "execute_patients", execute_or_raise)


@pytest.mark.parametrize("part_count", [1, 3])
def test_only_the_patients_who_raise_are_left_out(part_count, statistic, monkeypatch, caplog):
    assert statistic.plan.release.cutoff_components[-1].cutoff_cause == "join"
    expected = statistic.execute(PARAMETERS)
    expected -= statistic.execute_patients(PARAMETERS, FAILING_PATIENTS)
    expected[-1] += len(FAILING_PATIENTS)
    inject_error(monkeypatch, RecursionError("a private value"))
    parts = [execute_with_recovery(statistic, PARAMETERS, i, part_count) for i in range(part_count)]
    np.testing.assert_array_equal(np.sum(parts, 0), [*expected, len(FAILING_PATIENTS)])
    assert caplog.records[0].error_type == "RecursionError"
    assert "private" not in caplog.text


@pytest.mark.parametrize("error", [SnapshotError("damaged"), OSError(), MemoryError()])
def test_an_error_of_the_machine_is_raised(error, statistic, monkeypatch):
    inject_error(monkeypatch, error)
    with pytest.raises(type(error)):
        execute_with_recovery(statistic, PARAMETERS)


def test_an_interrupt_ends_the_recovery(statistic, monkeypatch):
    inject_error(monkeypatch, RuntimeError("Query interrupted"))
    check_interrupt = Mock(side_effect=[None, None, TimeoutError])
    with pytest.raises(TimeoutError):
        execute_with_recovery(statistic, PARAMETERS, 0, 1, check_interrupt)


def test_an_error_of_duckdb_on_no_rows_is_raised(statistic, monkeypatch):
    monkeypatch.setattr(ReferenceStatistic, "_execute_statements", Mock(side_effect=ValueError))
    with pytest.raises(ValueError):
        execute_with_recovery(statistic, PARAMETERS)


@pytest.mark.parametrize("text", ["total_cost::VARCHAR", "diagnosis_code"])
@pytest.mark.parametrize(
    "call",
    [
        "regexp_replace({}, '0', '', CASE WHEN $flag THEN 'g' END)",
        "regexp_matches({}, 'a', CASE WHEN $flag THEN 'i' END)",
        "regexp_full_match({}, if($flag, 'a', 'b'), NULL)",
        "regexp_extract({}, NULL, if($flag, 98, 99))",
        "regexp_matches({}, NULL, if($flag, 'z', 'y'))",
    ],
)
def test_a_null_argument_of_a_regular_expression_gives_null(call, text, snapshot):
    sql = f"SELECT count(*) FROM visits WHERE age >= 0 AND {call.format(text)} IS NULL"
    plan = compile_sql(sql, 100, parameters={"flag": {"type": "boolean"}})
    assert assert_same_values(plan, snapshot, {"flag": False})[0] == snapshot.row_count
    assert_same_values(plan, snapshot, {"flag": True})


@pytest.mark.parametrize(
    "keys",
    [
        "trim(diagnosis_code) IS NULL, diagnosis_code LIKE 'E11%'",
        "diagnosis_code LIKE 'E11%', upper(diagnosis_code) IS NOT NULL",
        "trim(diagnosis_code) IS NULL",
    ],
)
def test_a_null_test_beside_another_key_of_one_text(keys, snapshot):
    plan = compile_sql(f"SELECT {keys}, count(*) FROM visits GROUP BY ALL", 100)
    assert assert_same_values(plan, snapshot, {}).sum() == snapshot.row_count


def create_chain(step, step_count):
    steps = "".join(
        f", t{index + 1} AS (SELECT patient_id, age, {step} AS x FROM t{index})"
        for index in range(step_count)
    )
    return f"""WITH t0 AS (SELECT patient_id, age, total_cost::INT AS x FROM visits){steps}
        SELECT sum(age) FROM
        (SELECT first(age ORDER BY x) AS age FROM t{step_count} GROUP BY patient_id)"""


@pytest.mark.parametrize("operation", [" % 99991", " // (age + 1)"])
def test_the_deepest_accepted_chain_executes(operation, snapshot):
    step, step_count = "x" + operation * 98, limits.MAX_PLAN_DEPTH // 98
    plan = compile_sql(create_chain(step, step_count))
    assert prepare_statistic(plan, snapshot).execute({})[0] > 0
    with pytest.raises(InvalidRequestError, match="depends on a chain"):
        compile_sql(create_chain(step, step_count + 1))


def test_a_left_out_patient_is_counted_for_the_flag_without_a_join_count(snapshot, monkeypatch):
    plan = compile_sql("SELECT count(DISTINCT patient_id) FROM visits")
    inject_error(monkeypatch, ValueError())
    values = execute_with_recovery(ReferenceStatistic(plan, snapshot), {})
    assert values.tolist() == [snapshot.patient_count - 4, 4]


@pytest.mark.parametrize(
    "pattern",
    [
        r"\pL{400}",
        r"(a\p{L}{9}){9}",
        r"[]\pL)]{1,99}",
        r"\pL(?i)\Q\E{99}",
        r"[[:alpha:]\PN]{99,}",
        r"(\pL\)\Q)\E){99}",
    ],
)
def test_a_pattern_that_is_slow_to_compile_is_refused(pattern):
    sql = "SELECT count(*) FROM visits WHERE regexp_matches(diagnosis_code, '{}')"
    assert compile_sql(sql.format("|".join(rf"E{index}\.[0-9]{{1,3}}" for index in range(200))))
    with pytest.raises(InvalidRequestError, match="repetitions expanded"):
        compile_sql(sql.format(pattern))
