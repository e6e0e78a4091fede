"""The estimate of a patient's time follows the sorts and tables that the kernels really use."""

from unittest.mock import Mock

import pytest

from riverbend.engine import _kernels as kernels
from riverbend.engine.executor import prepare_statistic
from riverbend.engine.scalars import row_functions
from riverbend.query.compiler import compile_statistic
from tests.engine.cases import load_case
from tests.examples import EXAMPLES_DIRECTORY
from tests.privacy.test_large_patients import SCHEMA
from tests.privacy.test_stored_row_limits import write_patients
from tests.query.harness import make_statistic
from tests.simulation.hospital_model import HospitalModel, create_unmeasured_statistic

GROUP = "(SELECT {} AS n FROM visits GROUP BY patient_id) WHERE n = 1"
WINDOW = "(SELECT {} OVER (PARTITION BY patient_id {}) AS n FROM visits) WHERE n = 1"
FIRST_ROW = WINDOW.format("row_number()", "ORDER BY total_cost, age")


@pytest.fixture(scope="module")
def snapshot(tmp_path_factory):
    return write_patients(tmp_path_factory.mktemp("sorts"), [3000])


def compile_without_row_limit(source):
    statistic = make_statistic(f"SELECT count(*) FROM {source}")
    return compile_statistic(statistic, SCHEMA, limits_time=False)


@pytest.mark.parametrize(
    "source",
    [
        GROUP.format(" + ".join(f"count(DISTINCT total_cost * age + {n})" for n in range(3))),
        GROUP.format(" + ".join(f"median(total_cost * {n} + age)" for n in range(1, 6))),
        GROUP.format("count(DISTINCT diagnosis_code)"),
        WINDOW.format("rank()", "ORDER BY sex, total_cost, hba1c") + " OR n = 3",
        WINDOW.format(
            "lag(age)", "ORDER BY sex" + "".join(f", total_cost * {n}01" for n in range(9))
        ),
        WINDOW.format("count(*)", ", total_cost, diagnosis_code"),
        WINDOW.format("lag(age)", "ORDER BY admit_date"),
        WINDOW.format("lag(age)", "ORDER BY visit_id"),
        FIRST_ROW,
        FIRST_ROW + " OR n = 3",
    ],
)
def test_estimate_follows_the_number_of_wide_sorts(source, snapshot, monkeypatch):
    plan = compile_without_row_limit(source)
    monkeypatch.setattr(kernels, "sort_spans", sort_spans := Mock(wraps=kernels.sort_spans))
    prepare_statistic(plan, snapshot).execute({})
    # One such sort of 100,000 rows was measured to take 8 to 9 ms.
    assert (
        0.008 * sort_spans.call_count < plan.patient_seconds < 0.016 * sort_spans.call_count + 0.001
    )


@pytest.mark.parametrize(
    "condition",
    [
        " OR ".join(f"coalesce(procedure_code, diagnosis_code) LIKE 'E{n}%'" for n in range(20)),
        "upper(if(age > 9, procedure_code, diagnosis_code)) LIKE '%1'",
        "dayname(admit_date + length_of_stay) = 'Friday'",
        "dayname(admit_date + total_cost::INT) = 'Friday'",
        "procedure_code || diagnosis_code LIKE '%1'",
    ],
    ids=range(5),
)
def test_text_function_is_costly_only_without_a_table(condition, snapshot, monkeypatch):
    plan, evaluate = (
        compile_without_row_limit(f"visits WHERE {condition}"),
        Mock(wraps=row_functions._evaluate_rows),
    )
    monkeypatch.setattr(row_functions, "_evaluate_rows", evaluate)
    prepare_statistic(plan, snapshot).execute({})
    assert (plan.patient_seconds > 0.002) == evaluate.called


@pytest.mark.parametrize(
    "name", ["temporal/hba1c_change", "diabetes", "temporal/emergency_revisits"]
)
def test_three_workers_finish_a_burst_of_an_example(name):
    plan, _ = load_case(EXAMPLES_DIRECTORY / f"{name}.toml")
    hospital, statistic = HospitalModel(), create_unmeasured_statistic(plan.patient_seconds)
    works = [hospital.submit_run(statistic, 0.002) for _ in range(500)]
    hospital.run_for(30)
    assert max(map(hospital.get_wait, works)) < 30


def test_sort_by_a_column_that_is_always_null_has_an_estimate():
    plan = compile_without_row_limit("""(SELECT DISTINCT patient_id, coalesce(z, n) FROM (
        SELECT patient_id, sex, count(*) AS n, min(TRY_CAST(sex AS INTEGER)) AS z
        FROM visits GROUP BY ALL))""")
    assert 0 < plan.patient_seconds < 0.1


def test_sort_by_a_count_that_no_row_passes_has_an_estimate():
    plan = compile_without_row_limit("""(SELECT DISTINCT patient_id, m FROM (
        SELECT patient_id, sex, max(n) AS m
        FROM (SELECT patient_id, sex, age, count(*) AS n FROM visits GROUP BY ALL)
        WHERE n >= NULL::INTEGER GROUP BY ALL))""")
    assert 0 < plan.patient_seconds < 0.1
