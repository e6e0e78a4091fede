"""Cohorts on which an approximation of a fit can bias it. Intervals must cover all the same."""

import numpy as np
import pandas
import pytest

from benchmarks.models import ReferenceSums, compile_model, fit_pooled
from riverbend.inference.variances import share_factors
from riverbend.model.design import build_design
from tests.inference.test_regression import HUGE_EPSILON, run_fit

SQL = """SELECT max(age) AS age, bool_or(sex = 'F') AS exposed, bool_or(sex = 'M') AS dialysis,
    bool_or(sex = 'U') AS event, avg(systolic_bp) AS marker, avg(age) AS amount,
    max(length_of_stay) AS stays, min(length_of_stay) AS days FROM visits GROUP BY patient_id"""
SIZE = 10_000


@pytest.fixture
def random():
    return np.random.default_rng(7)


def repeat_fit(family, formula, columns, copy_count, fit_count, epsilon=1, **fields):
    """Return the fits with an estimate, and the pooled fit. Copies of the patients save time."""
    statistic, plan = compile_model(family, formula, SQL, **fields)
    design, frame = build_design(statistic), pandas.DataFrame(columns)
    sums = ReferenceSums(design, frame)
    estimates = (
        run_fit(statistic, plan, lambda values: copy_count * sums(values), epsilon, 12, seed)
        for seed in range(fit_count)
    )
    return [item for item in estimates if not item.failure], fit_pooled(design, frame)[0]


def measure_least_coverage(estimates, expected):
    lows, highs = np.stack([item.compute_limits() for item in estimates], 1)
    return ((lows <= expected) & (expected <= highs)).mean(0).min()


def test_poisson_model_of_a_capped_count(random):
    age, exposed = random.integers(20, 91, SIZE), random.random(SIZE) < 0.1
    days = np.ceil(random.exponential(730, SIZE).clip(1, 3650))
    stays = random.poisson(0.4 * 3.0**exposed * np.exp(0.03 * (age - 55)) * days / 365)
    columns = {"age": age, "exposed": exposed, "days": days, "stays": stays.clip(0, 10)}
    formula = "stays ~ exposed + age + offset(log(days))"
    bounds = {"age": [20, 90], "days": [0, 3650], "stays": [0, 10]}
    estimates, expected = repeat_fit("poisson", formula, columns, 25, 40, bounds=bounds)
    assert len(estimates) >= 38 and measure_least_coverage(estimates, expected) >= 0.9


def test_dispersion_of_a_rare_poisson_count_is_1(random):
    exposed = random.random(SIZE) < 0.3
    columns = {"exposed": exposed, "stays": random.poisson(0.02 * 1.3**exposed)}
    fields = {"noise": "gaussian", "bounds": {"stays": [0, 50]}}
    estimates, _ = repeat_fit("poisson", "stays ~ exposed", columns, 100, 10, 1, **fields)
    assert len(estimates) >= 5 and np.median([item.dispersion for item in estimates]) < 2


def test_poisson_variance_follows_the_dispersion_of_each_group(random):
    groups = random.choice(3, SIZE, p=[0.45, 0.45, 0.1])
    means = np.where(groups == 2, 12, 0.3 * random.gamma(0.075, 1 / 0.075, SIZE))
    stays = random.poisson(means).clip(0, 60)
    columns = {"stays": stays, "exposed": groups == 1, "dialysis": groups == 2}
    fields = {"bounds": {"stays": [0, 60]}, "model": {"rounds": 10}}
    formula = "stays ~ exposed + dialysis"
    [estimate], _ = repeat_fit("poisson", formula, columns, 1, 1, HUGE_EPSILON, **fields)
    parts = stays[groups == 0], stays[groups == 1]
    expected = sum(part.var() / part.mean() ** 2 / part.size for part in parts)
    assert estimate.covariance[1, 1] == pytest.approx(expected, 0.02)


@pytest.mark.parametrize(
    ("noise", "epsilon", "copy_count"),
    [("laplace", HUGE_EPSILON, 1), ("laplace", 1, 200), ("gaussian", 0.3, 50)],
)
def test_linear_variance_follows_the_variance_of_each_group(random, noise, epsilon, copy_count):
    exposed = random.random(SIZE) < 0.1
    amount = (random.gamma(1.2, 4000, SIZE) * 2.5**exposed).clip(0, 50_000)
    columns = {"amount": amount, "exposed": exposed}
    fields = {"noise": noise, "bounds": {"amount": [0, 50_000]}}
    arguments = columns, copy_count, 20, epsilon
    estimates, _ = repeat_fit("linear", "amount ~ exposed", *arguments, **fields)
    variances = [(item.covariance - item.noise_covariance)[1, 1] for item in estimates]
    expected = sum(part.var() / part.size for part in (amount[exposed], amount[~exposed]))
    assert len(variances) == 20
    assert np.median(variances) == pytest.approx(expected / copy_count, 0.1)


@pytest.fixture(scope="module")
def weak_linear_fits():
    random = np.random.default_rng(7)
    marker = random.normal(6.5, 1.2, SIZE).clip(3, 10)
    amount = 60 + 15 * marker + random.normal(0, 12, SIZE)
    columns = {"marker": marker, "amount": amount, "exposed": random.random(SIZE) < 0.5}
    fields = {"noise": "gaussian", "bounds": {"marker": [0, 25], "amount": [0, 300]}}
    formula = "amount ~ marker + exposed"
    return repeat_fit("linear", formula, columns, 2, 1500, 0.1476, **fields)


def test_linear_model_whose_information_is_near_its_noise(weak_linear_fits):
    estimates, expected = weak_linear_fits
    assert len(estimates) >= 110 and measure_least_coverage(estimates, expected) >= 0.9


def measure_bias(estimates, expected):
    """Return the largest mean error of a term, in standard errors of that mean."""
    errors = np.array([item.coefficients for item in estimates]) - expected
    return np.abs(errors.mean(0) / errors.std(0) * np.sqrt(len(errors))).max()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only inflated information passes")
def test_linear_model_near_its_noise_has_no_bias(weak_linear_fits):
    assert measure_bias(*weak_linear_fits) < 3


@pytest.fixture(scope="module")
def correlated_term_coverage():
    """Age has no effect, and a correlation of 0.8 with the marker. Few fits give an estimate."""
    random = np.random.default_rng(3)
    age = random.integers(18, 91, 500)
    marker = (0.8 * (age - 54) / 21 + 0.6 * random.normal(size=500)).clip(-3, 3)
    event = random.logistic(size=500) < 2 + 1.5 * marker
    columns, bounds = {"age": age, "marker": marker, "event": event}, {"age": [18, 90]}
    arguments = "logistic", "event ~ age + marker", columns, 35, 600
    estimates, expected = repeat_fit(*arguments, bounds=bounds | {"marker": [-3, 3]})
    assert len(estimates) >= 50
    return measure_least_coverage(estimates, expected)


def test_terms_that_correlate_with_one_near_its_noise(correlated_term_coverage):
    assert correlated_term_coverage >= 0.9


def test_only_a_correlated_term_gets_the_full_factor_of_one_near_its_noise():
    inverse = np.array([[1, -0.8, 0], [-0.8, 1, 0], [0, 0, 1]])
    assert share_factors(np.array([6.0, 1, 1]), inverse).tolist() == [6, 6, 1]


def test_cox_model_of_one_year_in_years(random):
    exposed = random.random(SIZE) < 0.25
    years = np.sqrt(random.exponential(size=SIZE) / (0.08 * 6.0**exposed))
    columns = {"exposed": exposed, "event": years <= 1, "amount": np.minimum(years, 1)}
    formula, bounds = "Surv(amount, event) ~ exposed", {"amount": [0, 1]}
    estimates, expected = repeat_fit("cox", formula, columns, 5, 30, bounds=bounds)
    assert len(estimates) >= 27 and measure_least_coverage(estimates, expected) >= 0.9


@pytest.fixture(scope="module")
def common_event_fits():
    random = np.random.default_rng(7)
    exposed = random.random(SIZE) < 0.3
    days = np.ceil(2 * (random.exponential(size=SIZE) / 0.5**exposed) ** (1 / 1.5))
    columns = {"exposed": exposed, "event": True, "days": days}
    formula, bounds = "Surv(days, event) ~ exposed", {"days": [0, 30]}
    return repeat_fit("cox", formula, columns, 6, 30, bounds=bounds)


def test_cox_model_in_which_every_patient_has_the_event(common_event_fits):
    estimates, expected = common_event_fits
    assert len(estimates) >= 24 and measure_least_coverage(estimates, expected) >= 0.9


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="noise hides the last risk sets")
def test_cox_model_with_a_common_event_has_no_bias(common_event_fits):
    assert measure_bias(*common_event_fits) < 3
