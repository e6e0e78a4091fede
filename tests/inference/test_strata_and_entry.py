"""Cox models with strata(hospital) and with delayed entry."""

import numpy as np
import pytest

from benchmarks import strata
from benchmarks.models import COHORT_SQL, ReferenceSums, compile_model, fit_pooled
from riverbend.model.design import TERM_UNITS, build_design
from riverbend.system.errors import InvalidRequestError
from tests.inference.test_regression import assert_equals_pooled, bind_engine, run_fit


@pytest.mark.parametrize("name", strata.CASES)
def test_huge_epsilon_gives_the_fit_of_lifelines(name):
    statistic, plan = strata.compile_case(name)
    design = build_design(statistic)
    frame = strata.generate_patients(name, 4000, 4, np.random.default_rng(0))
    estimate = run_fit(statistic, plan, strata.bind_hospitals(design, frame, 4), hospital_count=4)
    expected, errors = fit_pooled(design, frame)
    assert np.abs((estimate.coefficients - expected) / errors).max() < 0.1
    assert np.sqrt(np.diag(estimate.covariance)) == pytest.approx(errors, rel=0.04)
    plain, _ = compile_model("cox", f"Surv(days, readmitted) ~ {strata.TERMS}", strata.SQL)
    assert abs(fit_pooled(build_design(plain), frame)[0][1] - expected[1]) > errors[1]


@pytest.mark.parametrize("entry", ["age * 4 - 100", "age * 3.7 - 100", "if(female, NULL, age)"])
def test_the_engine_subtracts_the_time_before_entry(entry, snapshot, read_frame):
    """Some entries are before the time's lower bound, fractional, NULL, or not before the end."""
    sql = f"SELECT *, {entry} AS entry FROM ({COHORT_SQL})"
    formula = "Surv(entry, days, readmitted) ~ age + diabetes"
    statistic, plan = compile_model("cox", formula, sql, bounds={"age": [20, 99]})
    design, rows = build_design(statistic), read_frame(sql).astype({"entry": float})
    frame = rows[rows.entry < rows.days]
    execute, reference = bind_engine(plan, snapshot), ReferenceSums(design, frame)
    incomplete_index = [item.kind for item in design.sums].index("incomplete")

    def compute_sums(values):
        sums, expected = execute(values), reference(values) / TERM_UNITS
        expected[incomplete_index] = len(rows) - len(frame)
        assert sums / TERM_UNITS == pytest.approx(expected, abs=1e-4)
        return sums

    assert len(frame) < len(rows)
    # lifelines takes no negative entry.
    shifted = frame.assign(entry=frame.entry + 100, days=frame.days + 100)
    assert_equals_pooled(run_fit(statistic, plan, compute_sums), design, shifted)


@pytest.mark.parametrize("name", ["strata", "entry"])
def test_intervals_cover_under_noise(name):
    share, coverages, (stated, actual, _) = strata.measure_case(name, "gaussian", 8000, 20, 0, "1")
    assert share >= 0.8 and coverages.min() >= 0.9 and (stated < 3 * actual).all()


@pytest.mark.parametrize(
    ("family", "formula", "bounds", "message"),
    [
        ("cox", "Surv(days, readmitted) ~ age + strata(female)", {}, "only strata are"),
        ("logistic", "admitted ~ age + strata(hospital)", {}, "in a cox model"),
        ("cox", "Surv(days, readmitted) ~ strata(hospital)", {}, "needs a term"),
        ("cox", "Surv(usage, days, readmitted) ~ female", {}, "convert it to a number"),
        ("cox", "Surv(age, days, readmitted) ~ female", {"age": [0, 9]}, "those of days apply"),
    ],
)
def test_an_invalid_formula_is_refused(family, formula, bounds, message):
    with pytest.raises(InvalidRequestError, match=message):
        compile_model(family, formula, bounds=bounds)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="each stratum has a wide prior")
def test_stated_errors_with_strata_are_near_the_actual_errors():
    _, _, (stated_errors, actual_errors, _) = strata.measure_case(
        "strata", "gaussian", 50_000, 12, 1
    )
    assert (stated_errors / actual_errors).mean() < 1.25
