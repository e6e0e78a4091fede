"""Without noise the estimators equal statsmodels and lifelines. With it they stay in range."""

import math
import subprocess
import sys

import lifelines
import numpy as np
import pytest
from lifelines.statistics import multivariate_logrank_test
from statsmodels.stats import proportion, rates

from riverbend import InvalidRequestError, inference
from tests.inference.results import (
    PATIENTS,
    draw_patients,
    estimate_stated_survival,
    release_values,
    run_statistic,
)
from tests.query.harness import compile_sql

COUNTS, RATES = ("deaths", "patients"), ("deaths", "months")


def run_exactly(name, size=2000):
    patients = draw_patients(name, size, np.random.default_rng(1))
    return patients, run_statistic(name, patients)


def run_sql(sql, values=None, **options):
    release = compile_sql(sql, 3).release
    padded = [*(values or ()), *[0] * release.value_count][: release.value_count]
    return release_values(release, padded, **options)


def get_limits(row):
    return row["low"], row["high"]


def test_proportions_equal_statsmodels():
    _, result = run_exactly("counts")
    second, first = ((row["deaths"], row["patients"]) for row in result.rows)
    overall = inference.estimate_proportion(result, *COUNTS)
    expected = proportion.proportion_confint(*np.add(first, second), method="wilson")
    assert get_limits(overall) == pytest.approx(expected)
    for function, compare, method, tolerance in (
        (inference.estimate_risk_difference, "diff", "newcomb", 1e-9),
        (inference.estimate_risk_ratio, "ratio", "score", 0.005),
        (inference.estimate_odds_ratio, "odds-ratio", "logit", 0.005),
    ):
        expected = proportion.confint_proportions_2indep(*first, *second, method, compare)
        row = function(result, *COUNTS, "treated")
        assert get_limits(row) == pytest.approx(expected, rel=tolerance)
    inverse = inference.estimate_odds_ratio(result, *COUNTS, "treated", reference=True)
    assert (inverse["high"], inverse["p_value"]) == pytest.approx((1 / row["low"], row["p_value"]))


def test_rates_equal_statsmodels():
    _, result = run_exactly("rates")
    cells = [(row["deaths"], row["months"]) for row in result.rows]
    rows = inference.estimate_rate(result, *RATES, per=1000, by=["treated", "band"]).rows
    expected = np.multiply(rates.confint_poisson(*cells[0], method="score"), 1000)
    assert get_limits(rows[0]) == pytest.approx(expected)
    ratio = inference.estimate_rate_ratio(result, *RATES, "treated", by="band").rows[2]
    expected = rates.confint_poisson_2indep(*cells[5], *cells[2], method="mover")
    assert get_limits(ratio) == pytest.approx(expected)
    weights = {"0": 1, "1": 0, "2": 3}
    standard = inference.estimate_standardized_rate(
        result, *RATES, "band", weights, per=1000, by="treated"
    )
    assert standard.rows[0]["estimate"] == pytest.approx(
        rows[0]["estimate"] / 4 + rows[2]["estimate"] * 3 / 4
    )


def test_survival_equals_lifelines():
    patients, result = run_exactly("life_table")
    curve = estimate_stated_survival(result, "month", *COUNTS)
    fit = lifelines.KaplanMeierFitter().fit(patients["month"], patients["died"], range(60))
    frame = curve.to_pandas()
    assert frame.estimate.values == pytest.approx(fit.survival_function_.values[:, 0])
    assert frame[["low", "high"]].values == pytest.approx(
        fit.confidence_interval_.values, abs=0.001
    )
    assert list(frame.at_risk) == list(fit.event_table.at_risk)
    expected = multivariate_logrank_test(patients["month"], patients["treated"], patients["died"])
    test = inference.compute_log_rank(result, "month", *COUNTS, "treated")
    assert (test["chi_square"], test["p_value"]) == pytest.approx(
        (expected.test_statistic, expected.p_value)
    )
    figure = estimate_stated_survival(result, "month", *COUNTS, by="treated").plot()
    assert [text.get_text() for text in figure.axes[0].get_legend().texts] == ["false", "true"]


@pytest.mark.parametrize(("size", "epsilon"), [(0, 10**6), (3, 10**6), (0, 1), (150, 1)])
@pytest.mark.filterwarnings("error")
def test_tiny_cohorts_stay_in_range(size, epsilon):
    random = np.random.default_rng(0)

    def run_noised(name):
        return run_statistic(name, draw_patients(name, size, random), epsilon, 1, random)

    for _ in range(40):
        counts, strata, life_table = map(run_noised, ("counts", "rates", "life_table"))
        for estimates, maximum in (
            (inference.estimate_proportion(counts, *COUNTS, by="treated"), 1),
            (inference.estimate_odds_ratio(counts, *COUNTS, "treated"), math.inf),
            (inference.estimate_rate(strata, *RATES, by="band"), math.inf),
            (inference.estimate_rate_ratio(strata, *RATES, "treated"), math.inf),
            (
                inference.estimate_standardized_rate(strata, *RATES, "band", {0: 1, 1: 1, 2: 0}),
                math.inf,
            ),
            (estimate_stated_survival(life_table, "month", *COUNTS), 1),
        ):
            for row in estimates.rows:
                estimate = row["low"] if row["estimate"] is None else row["estimate"]
                assert 0 <= row["low"] <= estimate <= row["high"] <= maximum, row
            assert estimates.title in repr(estimates)
        assert (
            0 <= inference.compute_log_rank(life_table, "month", *COUNTS, "treated")["p_value"] <= 1
        )


def test_table_one():
    patients, result = run_exactly("means")
    means = {"mean_age": "age_deviation"}
    rows = inference.build_table_one(result, "patients", group="treated", means=means).rows
    ages = [patients["age"][patients["treated"] == value] for value in (False, True)]
    deviations = np.array([item.std(ddof=1) for item in ages])
    assert [row["estimate"] for row in rows] == pytest.approx(
        [*map(len, ages), *map(np.mean, ages)]
    )
    assert [row["deviation"] for row in rows[2:]] == pytest.approx(deviations)
    expected = (ages[1].mean() - ages[0].mean()) / np.sqrt(np.mean(deviations**2))
    assert [row["standardized_difference"] for row in rows] == [
        None,
        None,
        None,
        pytest.approx(expected),
    ]
    patients, result = run_exactly("counts")
    rows = inference.build_table_one(result, "patients", proportions="deaths").rows
    assert [row["estimate"] for row in rows] == [2000, patients["died"].mean()]


def test_attrition_never_rises():
    sql = f"SELECT count(*) AS a, count_if(age > 17) AS b, count_if(age > 18) AS c FROM {PATIENTS}"
    random = np.random.default_rng(0)
    for _ in range(50):
        result = run_sql(sql, [500, 499, 0], epsilon=1, random=random)
        rows = inference.build_attrition(result, ["a", "b", "c"]).rows
        assert rows[0]["estimate"] >= rows[1]["estimate"] > 450 > rows[2]["estimate"] >= 0
        assert rows[1]["removed"] == rows[0]["estimate"] - rows[1]["estimate"]
        assert 450 < rows[2]["removed_low"] <= rows[2]["removed"] <= rows[2]["removed_high"] < 550
    with pytest.raises(InvalidRequestError, match="subset"):
        inference.build_attrition(result, ["c", "a"])
    step = "SELECT '{}' AS name, count(DISTINCT patient_id) AS n FROM visits WHERE age >= {}"
    result = run_sql(f"{step.format('all', 0)} UNION ALL {step.format('adults', 18)}", [9, 7])
    rows = inference.build_attrition(result, "n", step="name").rows
    assert [(row["step"], row["removed"]) for row in rows] == [("all", None), ("adults", 2)]


@pytest.mark.parametrize(
    ("sql", "message"),
    [
        ("SELECT count_if(age > 9) AS a, count(*) AS b FROM visits", "at most once"),
        (f"SELECT count_if(died) AS a, sum(count(*)) OVER () AS b FROM {PATIENTS}", "at most once"),
        (f"SELECT sum(age) AS a, count(*) AS b FROM {PATIENTS}", "at most once"),
        (f"SELECT count(*) AS b FROM {PATIENTS}", "no column 'a'"),
        (
            "SELECT visit_type, count(DISTINCT patient_id) FILTER (age > 9) AS a, "
            "count(DISTINCT patient_id) AS b FROM visits GROUP BY 1",
            "cannot be added up",
        ),
    ],
)
def test_dependent_counts_are_refused(sql, message):
    with pytest.raises(InvalidRequestError, match=message):
        inference.estimate_proportion(run_sql(sql), "a", "b")


def test_nodes_and_plain_clients_load_no_estimator():
    code = (
        "import sys, riverbend.client.synchronous, riverbend.cli.run, riverbend.hub.node, "
        "riverbend.owner.node, riverbend.owner.compute.worker\n"
        "assert not {'scipy', 'matplotlib', 'riverbend.inference'} & sys.modules.keys()\n"
        "import riverbend.inference\n"
        "assert not {'scipy', 'matplotlib'} & sys.modules.keys()"
    )
    subprocess.run([sys.executable, "-c", code], check=True)


@pytest.mark.parametrize(
    ("time", "last_key", "outer", "message"),
    [
        ("month", 35, "SELECT * FROM ({})", "keys.period can drop"),
        ("month", 35, "SELECT * REPLACE (period * 30 AS period) FROM ({})", "keys.period can drop"),
        ("month", 59, "SELECT * FROM ({}) WHERE period < 36", "selects cells by period"),
        ("month", 59, "SELECT * FROM ({})", None),
        ("least(month, 35)", 35, "SELECT * FROM ({})", None),
    ],
)
def test_life_table_must_keep_long_follow_up(time, last_key, outer, message):
    sql = f"""SELECT treated, {time} AS period, count_if(died) AS deaths, count(*) AS patients
        FROM {PATIENTS} GROUP BY ALL"""
    keys = {"period": {"min": 0, "max": last_key}}
    release = compile_sql(outer.format(sql), 1, keys=keys).release
    result = release_values(release, np.repeat([1, 10], release.value_count // 2))
    if not message:
        curve = estimate_stated_survival(result, "period", *COUNTS)
        assert curve.rows[0]["at_risk"] == 20 * (last_key + 1)
        return
    if "keys.period" in message:
        assert estimate_stated_survival(result, "period", *COUNTS).rows
    else:
        with pytest.raises(InvalidRequestError, match=message):
            estimate_stated_survival(result, "period", *COUNTS)
    with pytest.raises(InvalidRequestError, match=message):
        inference.compute_log_rank(result, "period", *COUNTS, "treated")
