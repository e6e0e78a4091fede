"""A fit whose first round shows far too few events pays for no other round."""

from decimal import Decimal

import numpy as np
import pytest

from benchmarks.models import WEIBULL_SQL, ReferenceSums, compile_model, generate_weibull_patients
from riverbend import UnavailableError
from riverbend.inference.regression import estimate_cohort_size
from riverbend.inference.simulation import simulate_fit
from riverbend.model.design import build_design
from riverbend.model.epsilon import parse_epsilon
from riverbend.protocol.hub_calls import GetRunStatus
from tests.cli.test_interrupted_spending import fail_calls
from tests.console.studies import approve_study, submit_study

SQL = """SELECT count_if(visit_type = 'inpatient') AS stays, max(sex) = 'F' AS female
    FROM visits GROUP BY patient_id"""
MODEL = {"family": "poisson", "formula": "stays ~ female"}


@pytest.mark.parametrize(
    ("family", "formula"),
    [("cox", "Surv(days, readmitted) ~ female"), ("logistic", "readmitted ~ female")],
)
def test_only_a_cohort_far_below_the_stated_minimum_stops(family, formula):
    statistic, plan = compile_model(family, formula, WEIBULL_SQL)
    units, random = parse_epsilon(5), np.random.default_rng(0)
    minimum = estimate_cohort_size(statistic, plan.release, units, 3).minimum

    def count_stopped_fits(event_count):
        frame = generate_weibull_patients(event_count * 4, 1, 1, random)
        frame["readmitted"] = np.arange(len(frame)) < event_count
        sums = ReferenceSums(build_design(statistic), frame)
        fits = (
            simulate_fit(statistic, plan.release, sums, units, 3, random.bytes) for _ in range(20)
        )
        return sum("the first round shows" in (fit.failure or "") for fit in fits)

    assert count_stopped_fits(minimum // 50) >= (19 if family == "cox" else 10)
    assert count_stopped_fits(minimum) == 0


def test_a_hopeless_fit_is_charged_one_round(create_cluster):
    cluster = create_cluster(keeps_results=True)
    fields = {"sql": SQL, "bounds": {"stays": [0, 5]}, "max_rows_per_patient": 1, "max_runs": 9}
    request, unstopped = (
        approve_study(cluster, submit_study(cluster, model=model, **fields))
        for model in (MODEL, MODEL | {"stop_early": False})
    )
    with cluster.connect("rika") as rika:
        # Noise passes the threshold in under 1 of 100 fits.
        fits = (rika.fit_model(request.id) for _ in range(6))
        fit = next(item for item in fits if len(item.run_ids) == 1)
        assert fit.is_finished and "stop_early = false" in fit.failure
        assert set(fit.charges.values()) == {Decimal("0.01")}
        assert rika.get_fit(fit.run_ids[0]).failure == fit.failure
        assert rika.fit_model(request.id, fit_id=fit.id).run_ids == fit.run_ids
        assert len(rika.fit_model(unstopped.id).run_ids) == 5
    with cluster.connect("rika") as rika:
        assert rika.choose_fit_id(request.id)[1]


def test_an_interrupted_hopeless_fit_resumes_without_another_charge(create_cluster, monkeypatch):
    cluster = create_cluster(keeps_results=True)
    fields = {"sql": SQL, "bounds": {"stays": [0, 5]}, "max_rows_per_patient": 1, "max_runs": 9}
    request = approve_study(cluster, submit_study(cluster, model=MODEL, **fields))

    def resume_fit(fit_id):
        with cluster.connect("rika") as rika, monkeypatch.context() as patch:
            fail_calls(patch, lambda call: isinstance(call, GetRunStatus), UnavailableError("down"))
            with pytest.raises(UnavailableError):
                rika.fit_model(request.id, fit_id=fit_id)
        with cluster.connect("rika") as rika:
            earlier_ids = {run.id for run in rika.list_runs(request_id=request.id)}
            fit = rika.fit_model(request.id, fit_id=fit_id)
            return fit, earlier_ids, {run.id for run in rika.list_runs(request_id=request.id)}

    # Noise passes the threshold in under 1 of 100 fits.
    outcomes = (resume_fit(f"fit-{index}") for index in range(6))
    fit, earlier_ids, later_ids = next(item for item in outcomes if len(item[0].run_ids) == 1)
    assert fit.is_finished and "stop_early = false" in fit.failure
    assert fit.run_ids[0] in earlier_ids and later_ids == earlier_ids
    assert set(fit.charges.values()) == {Decimal("0.01")}
