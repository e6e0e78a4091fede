"""Fits in one process, on the real compiler and engine."""

import contextlib
import functools
from decimal import Decimal

import numpy as np
import pandas
import pytest
from msgspec.structs import replace

from benchmarks import models
from benchmarks.models import COHORT_SQL, RESPONSES, ReferenceSums, compile_model, fit_pooled
from riverbend.client.estimates import check_draft, dry_run_draft
from riverbend.client.model_checks import complete_draft
from riverbend.client.request_text import format_revised_request
from riverbend.engine.executor import prepare_statistic
from riverbend.inference.coefficients import exponentiate_coefficients, tabulate_coefficients
from riverbend.inference.regression import estimate_model
from riverbend.inference.rounds import build_round
from riverbend.inference.simulation import simulate_fit
from riverbend.model.design import (
    FIT_ROUND,
    MAX_COEFFICIENT_COUNT,
    TERM_UNITS,
    build_design,
    split_epsilon,
)
from riverbend.model.epsilon import parse_epsilon
from riverbend.model.release import validate_release
from riverbend.model.request_file import load_request_draft, parse_request_text
from riverbend.model.scalars import parse_decimal
from riverbend.protocol.schema import load_default_schema
from riverbend.query.compiler import compile_statistic
from riverbend.query.release_equality import compile_approved_plan
from riverbend.system.errors import InvalidRequestError, NeedsRevisionError

TERMS = "age + female + diabetes + usage"
HUGE_EPSILON = 10**7
REQUEST = {
    "title": "Admissions",
    "purpose": "Test",
    "datasets": [f"hospital-{index:02}/visits" for index in range(12)],
    "epsilon": 1,
    "max_runs": 2,
    "sql": COHORT_SQL,
    "model": {"family": "logistic", "formula": f"admitted ~ {TERMS}"},
    "bounds": {"age": [20, 99]},
}


def run_fit(statistic, plan, compute_sums, epsilon=HUGE_EPSILON, hospital_count=3, seed=0):
    arguments = parse_epsilon(epsilon), hospital_count, np.random.default_rng(seed).bytes
    return simulate_fit(statistic, plan.release, compute_sums, *arguments)


def bind_engine(plan, snapshot):
    prepared = prepare_statistic(plan, snapshot)
    return lambda values: prepared.execute({k: parse_decimal(v, k) for k, v in values.items()})


def assert_equals_pooled(estimate, design, frame):
    expected, errors = fit_pooled(design, frame)
    tolerance = 0.1 if design.model.family == "cox" else 0.002
    assert estimate.failure is None
    assert np.abs((estimate.coefficients - expected) / errors).max() < tolerance
    # A sandwich has at least the Poisson variance in each direction, and `errors` in each term.
    tolerance = 0.02 if design.has_sandwich else 0.01
    assert np.sqrt(np.diag(estimate.covariance)) == pytest.approx(errors, rel=tolerance)


@pytest.mark.parametrize("family", RESPONSES)
def test_huge_epsilon_gives_the_pooled_fit(snapshot, read_frame, family):
    statistic, plan = compile_model(family, f"{RESPONSES[family]} {TERMS}")
    design, frame = build_design(statistic), read_frame(COHORT_SQL)
    execute, reference = bind_engine(plan, snapshot), ReferenceSums(design, frame)

    def compute_sums(values):
        sums = execute(values)
        assert sums / TERM_UNITS == pytest.approx(reference(values) / TERM_UNITS, abs=1e-4)
        return sums

    estimate = run_fit(statistic, plan, compute_sums)
    assert estimate.terms[-3:] == ["diabetes", "usage[mid]", "usage[top]"]
    assert ("intercept" in estimate.terms) == (family != "cox")
    assert not plan.release.cutoff_components
    assert_equals_pooled(estimate, design, frame)


def test_missing_clamped_and_late_values(snapshot, read_frame):
    sql = """SELECT max(age) AS age, max(sex) AS sex, avg(systolic_bp) AS pressure,
        max(admit_date) - min(admit_date) AS days, bool_or(visit_type = 'emergency') AS event,
        least(count(*) // 8, 2) AS usage FROM visits GROUP BY patient_id"""
    sections = {
        "bounds": {"days": [0, 1500], "age": [10, 80], "pressure": [60, 220]},
        "keys": {"sex": ["M", "F"]},
    }
    formula = "Surv(days, event) ~ age + sex + pressure + C(usage)"
    statistic, plan = compile_model("cox", formula, sql, **sections)
    estimate, rows = run_fit(statistic, plan, bind_engine(plan, snapshot)), read_frame(sql)
    frame = rows[rows.sex != "U"].dropna()
    counts = {name: round(count.value) for name, count in estimate.counts.items()}
    assert counts == {
        "patients": len(frame),
        "incomplete": len(rows) - len(frame),
        "clamped": (~frame.age.between(10, 80)).sum(),
        "limited": 0,
    }
    assert estimate.terms == ["age", "sex[F]", "pressure", "usage[1]", "usage[2]"]
    frame = frame.assign(event=frame.event & (frame.days <= 1500), age=frame.age.clip(10, 80))
    assert_equals_pooled(estimate, build_design(statistic), frame)


@pytest.mark.parametrize("shape", [0.5, 2.5])
def test_cox_model_follows_a_changing_baseline(shape):
    """Strong effects and unequal censoring make the covariates drift among those at risk."""
    statistic, plan = compile_model("cox", models.WEIBULL_FORMULA, models.WEIBULL_SQL)
    frame = models.generate_weibull_patients(20_000, shape, 0.4, np.random.default_rng(0))
    design = build_design(statistic)
    assert_equals_pooled(run_fit(statistic, plan, ReferenceSums(design, frame)), design, frame)


def test_cox_model_with_most_events_at_the_start():
    statistic, plan = compile_model("cox", models.WEIBULL_FORMULA, models.WEIBULL_SQL)
    frame = models.generate_weibull_patients(5000, 0.6, 4, np.random.default_rng(0))
    design = build_design(statistic)
    assert_equals_pooled(run_fit(statistic, plan, ReferenceSums(design, frame)), design, frame)


@pytest.mark.parametrize(
    "pattern",
    ["wide_bound", "wide_bound_whole", "one_cluster", "two_clusters", "early_whole", "6_days"],
)
def test_cox_periods_adapt_to_the_events(pattern):
    statistic, plan, frame = models.generate_time_pattern(pattern, 20_000, np.random.default_rng(1))
    design = build_design(statistic)
    assert_equals_pooled(run_fit(statistic, plan, ReferenceSums(design, frame)), design, frame)


def test_cox_model_of_whole_times_with_a_fractional_lower_bound():
    statistic, plan = compile_model(
        "cox", models.WEIBULL_FORMULA, models.WEIBULL_SQL, bounds={"days": [-0.5, 6]}
    )
    frame = models.generate_weibull_patients(20_000, 1, 1, np.random.default_rng(1))
    design, frame = build_design(statistic), frame.assign(days=frame.days // 200)
    assert_equals_pooled(run_fit(statistic, plan, ReferenceSums(design, frame)), design, frame)


def test_cox_model_with_unresolved_ties_has_no_estimate():
    arguments = "multiples_of_90", 250_000, np.random.default_rng(1)
    statistic, plan, frame = models.generate_time_pattern(*arguments)
    design = build_design(statistic)
    assert "too coarse" in run_fit(statistic, plan, ReferenceSums(design, frame)).failure
    sums = ReferenceSums(design, frame.assign(days=frame.days // 90))
    assert run_fit(statistic, plan, sums).failure is None


def measure_coverage(statistic, plan, frame, epsilon):
    """Return how many of 20 fits have an estimate, and how often they cover the pooled fit."""
    design = build_design(statistic)
    expected, sums = fit_pooled(design, frame)[0], ReferenceSums(design, frame)
    estimates = [run_fit(statistic, plan, sums, epsilon, seed=seed) for seed in range(20)]
    coverages = [
        np.abs(item.coefficients - expected) <= 1.96 * np.sqrt(np.diag(item.covariance))
        for item in estimates
        if not item.failure
    ]
    return len(coverages), np.mean(coverages or np.nan)


def test_noise_does_not_bias_a_cox_model_with_early_events_toward_zero():
    statistic, plan, frame = models.generate_time_pattern("early", 25_000, np.random.default_rng(1))
    design = build_design(statistic)
    expected, sums = fit_pooled(design, frame)[0], ReferenceSums(design, frame)
    # Ten copies of each patient give the noise of 250,000 patients in a tenth of the time.
    estimates = [
        run_fit(statistic, plan, lambda values: 10 * sums(values), 1, 12, seed)
        for seed in range(60)
    ]
    z_scores = [
        (item.coefficients - expected) / np.sqrt(np.diag(item.covariance))
        for item in estimates
        if not item.failure
    ]
    assert len(z_scores) >= 50 and abs(np.mean(z_scores)) < 0.4
    assert np.mean(np.abs(z_scores) <= 1.96) >= 0.93


def test_mean_limit_does_not_move_a_misspecified_cox_model():
    """A tenth of the diabetics never have the event, however many are expected of them."""
    random = np.random.default_rng(0)
    frame = models.generate_weibull_patients(50_000, 1, 1, random)
    is_immune = frame.diabetes & (random.random(len(frame)) < 0.1)
    frame = frame.assign(
        days=np.where(is_immune, 1095, frame.days // 1), readmitted=frame.readmitted & ~is_immune
    )
    statistic, plan = compile_model(
        "cox", models.WEIBULL_FORMULA, models.WEIBULL_SQL, noise="gaussian"
    )
    estimate_count, coverage = measure_coverage(statistic, plan, frame, 0.4)
    assert estimate_count >= 15 and coverage >= 0.93


def test_mean_limit_does_not_move_a_misspecified_poisson_model():
    random = np.random.default_rng(0)
    frame = pandas.DataFrame({"age": random.integers(20, 100, 50_000)})
    frame["emergencies"] = np.minimum(random.poisson(np.exp(frame.age / 12 - 4.5)), 5)
    statistic, plan = compile_model("poisson", "emergencies ~ age")
    estimate_count, coverage = measure_coverage(statistic, plan, frame, 3)
    assert estimate_count >= 15 and coverage >= 0.93


@pytest.mark.parametrize("family", ["linear", "poisson"])
def test_clamped_outcome_has_no_estimate(snapshot, family):
    statistic, plan = compile_model(family, "emergencies ~ age", bounds={"emergencies": [0, 1]})
    for epsilon in (HUGE_EPSILON, 10):
        failure = run_fit(statistic, plan, bind_engine(plan, snapshot), epsilon).failure
        assert "widen bounds.emergencies" in failure


@pytest.mark.parametrize(
    ("family", "level_risk", "other_risk", "is_reference"),
    [
        ("logistic", 0, 0.1, False),
        ("logistic", 0.002, 0.1, False),
        ("logistic", 0.002, 0.1, True),
        ("logistic", 1, 0.9, False),
        ("poisson", 0, 0.1, False),
    ],
)
@pytest.mark.parametrize("column", ["diabetes", "diabetes::INTEGER::DOUBLE"])
def test_level_with_hidden_events_has_an_infinite_limit(
    family, level_risk, other_risk, is_reference, column
):
    indexes = np.arange(25_000)
    is_in_level = indexes < 2500
    frame = pandas.DataFrame({"diabetes": is_in_level != is_reference})
    frame["admitted"] = indexes % 500 < 500 * np.where(is_in_level, level_risk, other_risk)
    sql = f"SELECT admitted, {column} AS diabetes FROM ({COHORT_SQL})"
    statistic, plan = compile_model(family, "admitted ~ diabetes", sql)
    with np.errstate(divide="ignore"):
        risks = np.array([other_risk, level_risk])
        predictors = np.log(risks / (1 - risks) if family == "logistic" else risks)
    expected = np.exp(np.diff(predictors)[0] * (-1 if is_reference else 1))
    sums, coverages = ReferenceSums(build_design(statistic), frame), []
    for seed in range(60):
        estimate = run_fit(statistic, plan, sums, 1, seed=seed)
        if not estimate.failure:
            table = tabulate_coefficients(statistic.model, estimate, [])
            ratios = exponentiate_coefficients(statistic.model, table)
            coverages.append(ratios["low"] <= expected <= ratios["high"])
            assert ("Noise hides how few" in repr(ratios)) == bool(estimate.unbounded_ends)
            last_ratios = ratios
    assert len(coverages) >= 10 and np.mean(coverages) >= 0.9
    assert last_ratios.plot().axes


def test_rare_outcome_with_a_strong_effect_converges():
    random = np.random.default_rng(0)
    frame = pandas.DataFrame({"age": random.integers(20, 99, 50_000)})
    frame["diabetes"] = random.random(len(frame)) < 0.02
    frame["admitted"] = random.random(len(frame)) < np.exp(frame.age / 25 - 9) * 20**frame.diabetes
    statistic, plan = compile_model("logistic", "admitted ~ age + diabetes")
    design = build_design(statistic)
    assert_equals_pooled(run_fit(statistic, plan, ReferenceSums(design, frame)), design, frame)


@pytest.mark.parametrize("family", RESPONSES)
def test_intervals_cover_the_population(read_frame, family):
    noise = "gaussian" if family in ("linear", "cox") else "laplace"
    epsilon = models.COSTS[noise] * (24 if family == "poisson" else 6)
    arguments = read_frame(COHORT_SQL), family, noise, 5000, 200, 10, 0, round(epsilon, 3), 3
    converged_share, error, coverage = models.measure_accuracy(*arguments)
    assert converged_share > 0.95 and error < 1.5
    # The intervals of a Cox model are conservative here: six seeds gave 0.956 to 0.976.
    assert 0.93 <= coverage <= (0.98 if family == "cox" else 0.97)


@pytest.mark.parametrize(
    ("column", "epsilon", "message"),
    [
        ("diabetes", 0.01, "noise hides"),
        ("NOT female", HUGE_EPSILON, "noise hides the information on female, extra"),
        ("admitted AND age > 60", HUGE_EPSILON, "still moved"),
        ("age > 98 AND diabetes", HUGE_EPSILON, "noise hides the information on extra"),
    ],
)
def test_unconverged_fit_has_no_estimate(snapshot, column, epsilon, message):
    sql = f"SELECT *, {column} AS extra FROM ({COHORT_SQL})"
    formula = "admitted ~ age + female + extra"
    statistic, plan = compile_model("logistic", formula, sql, model={"stop_early": False})
    for seed in range(5):
        estimate = run_fit(statistic, plan, bind_engine(plan, snapshot), epsilon, seed=seed)
        assert message in estimate.failure and not estimate.coefficients.size


@pytest.mark.parametrize("family", RESPONSES)
@pytest.mark.filterwarnings("error")
def test_empty_cohort_has_no_estimate(family):
    statistic, plan = compile_model(family, f"{RESPONSES[family]} female")
    zeros = np.zeros(plan.release.value_count, np.int64)
    for seed in range(120):
        epsilon = ("0.000001", 1, 10**9)[seed % 3]
        assert run_fit(statistic, plan, lambda _: zeros, epsilon, seed=seed).failure


def test_check_states_a_cohort_size_that_suffices(read_frame):
    check = check_draft(load_request_draft(REQUEST), load_default_schema())
    summary, size = " ".join(check.summary), check.cohort_size
    assert "how the odds of admitted depend on age, female, diabetes, usage (low, mid" in summary
    assert "_fit_" not in summary and "min(age) [step 2] >= 20" in summary
    assert size.unit == "patients with the rarer outcome" and not check.errors
    statistic, plan = compile_model(
        "logistic", "admitted ~ age + female + diabetes + infection + hypertension"
    )
    population = read_frame(COHORT_SQL)

    def count_estimates(event_count):
        frame = population.sample(
            round(event_count / population.admitted.mean()), replace=True, random_state=0
        )
        sums = ReferenceSums(build_design(statistic), frame)
        return sum(not run_fit(statistic, plan, sums, 1, 12, seed).failure for seed in range(20))

    assert count_estimates(size.minimum) >= 15
    assert count_estimates(size.minimum / 10) <= 2


@pytest.mark.parametrize("risk", [0.5, 0.95])
def test_stated_cohort_size_suffices_for_a_common_outcome(risk):
    request = REQUEST | {"model": {"family": "logistic", "formula": "admitted ~ age + female"}}
    size = check_draft(load_request_draft(request), load_default_schema()).cohort_size
    share = min(risk, 1 - risk) if "rarer outcome" in size.describe_need() else risk
    random, count = np.random.default_rng(0), round(size.minimum / share)
    frame = pandas.DataFrame({"age": random.integers(20, 100, count)})
    frame = frame.assign(female=random.random(count) < 0.3, admitted=random.random(count) < risk)
    statistic, plan = compile_model("logistic", "admitted ~ age + female", bounds=REQUEST["bounds"])
    sums = ReferenceSums(build_design(statistic), frame)
    assert sum(not run_fit(statistic, plan, sums, 1, 12, seed).failure for seed in range(40)) > 20


def test_dry_run_fits_the_model():
    draft = load_request_draft(REQUEST | {"epsilon": 100})
    dry_run = dry_run_draft(draft, load_default_schema(), row_count=20_000)
    assert [row["term"] for row in dry_run.rows[:2]] == ["intercept", "age"]
    assert all(row["low"] < row["estimate"] < row["high"] for row in dry_run.rows)


def test_completed_request_can_be_edited_as_a_file():
    schema = load_default_schema()
    draft = complete_draft(load_request_draft(REQUEST), schema)
    reopened = load_request_draft(parse_request_text(format_revised_request(draft)))
    assert complete_draft(reopened, schema) == replace(draft, revision=1)


@pytest.mark.parametrize("rounds", [4, 5, 20])
@pytest.mark.parametrize(("noise", "power"), [("laplace", 1), ("gaussian", 2)])
def test_rounds_spend_the_epsilon_of_one_fit(noise, power, rounds):
    model = REQUEST["model"] | {"rounds": rounds}
    statistic = load_request_draft(REQUEST | {"noise": noise, "model": model}).statistic
    for epsilon in (10**9, 147_600_001, 10**18):
        epsilons = split_epsilon(statistic, epsilon)
        assert len(epsilons) == rounds
        assert 0.999999 * epsilon**power <= sum(item**power for item in epsilons) <= epsilon**power


@pytest.mark.parametrize(
    ("model", "fields", "message"),
    [
        ({"family": "probit"}, {}, "expected one of linear"),
        ({"formula": "admitted"}, {}, "needs one like"),
        ({"family": "cox"}, {}, r"Surv\(days, died\)"),
        ({"formula": "admitted ~ age * female"}, {}, "products, in sql"),
        ({"formula": 'admitted ~ age" OR 1'}, {}, "has the term"),
        ({"formula": "admitted ~ age + AGE"}, {}, "more than once"),
        ({"formula": "admitted ~ age + weight"}, {}, "the columns of sql are"),
        ({"formula": "admitted ~ age + patient_id"}, {}, "has the type identifier"),
        ({"formula": "admitted ~ age + offset(log(days))"}, {}, "only a poisson"),
        ({"formula": "emergencies ~ age"}, {}, "must be a Boolean"),
        ({"formula": "admitted ~ age + C(days)"}, {}, "number of levels of days"),
        ({"formula": "admitted ~ female"}, {}, "the formula does not use"),
        ({"rounds": 1}, {}, "from 4 to 20"),
        ({}, {"keys": {"usage": [1, 2]}}, "values of the type text"),
        ({}, {"epsilon": "0.000000001"}, "each round's epsilon"),
        ({}, {"shared": True}, "a model cannot have"),
        ({}, {"sql": "SELECT count(*) AS admitted FROM visits"}, "one row per patient"),
        ({}, {"sql": "SELECT age > 9 AS admitted, * FROM visits"}, "one row per patient"),
        ({}, {"sql": f"SELECT *, age - 55 AS Age FROM ({COHORT_SQL})"}, "several columns"),
        ({}, {"sql": "SELECT * FROM visits", "max_rows_per_patient": 2}, "one row per patient"),
        ({}, {"sql": f"{COHORT_SQL}), other AS (SELECT 1"}, "syntax error"),
        ({}, {"sql": f"{COHORT_SQL} AND $_fit_coefficient_0 > 0"}, "declare it under"),
    ],
)
def test_invalid_model_is_refused(model, fields, message):
    request = REQUEST | fields | {"model": REQUEST["model"] | model}
    with pytest.raises(InvalidRequestError, match=message):
        check_draft(load_request_draft(request), load_default_schema())


@pytest.mark.parametrize(
    ("family", "sql", "is_running"),
    [
        ("poisson", COHORT_SQL, False),
        ("logistic", f"SELECT *, age - 55 AS age FROM ({COHORT_SQL})", False),
        ("logistic", COHORT_SQL.replace("BY patient_id", "BY patient_id, sex"), False),
        ("logistic", COHORT_SQL, True),
    ],
)
def test_model_of_an_earlier_release_is_right_or_needs_revision(family, sql, is_running):
    statistic, plan = compile_model(family, "admitted ~ age")
    statistic = replace(statistic, version=4, sql=sql)
    compile_plan = functools.partial(compile_statistic, statistic, load_default_schema())
    with contextlib.nullcontext() if is_running else pytest.raises(NeedsRevisionError):
        compile_approved_plan(statistic, plan.release, plan.columns_read, compile_plan)


def test_cox_model_of_an_earlier_release_with_a_fractional_start_needs_revision():
    statistic, plan = compile_model("cox", models.WEIBULL_FORMULA)
    bounds = statistic.bounds | {"days": replace(statistic.bounds["days"], low=Decimal("-0.5"))}
    statistic = replace(statistic, version=4, bounds=bounds)
    compile_plan = functools.partial(compile_statistic, statistic, load_default_schema())
    with pytest.raises(NeedsRevisionError, match="whole number"):
        compile_approved_plan(statistic, plan.release, plan.columns_read, compile_plan)


def test_stored_poisson_round_of_an_earlier_release_is_read():
    """The totals are those of 1,000 patients in two equal groups, whose mean counts are 1."""
    statistic, _ = compile_model("poisson", "admitted ~ female")
    design = build_design(replace(statistic, version=4))
    parameters = dict.fromkeys(design.list_numeric_parameters(), 1)
    parameters |= dict.fromkeys(design.list_coefficient_parameters(), 0)
    totals = np.multiply([0, 0, 1000, 0, 2000, 0, 0, 1000, 0, 0], TERM_UNITS)
    estimate = estimate_model(design, [build_round(design, parameters, totals, [0] * 10, [])])
    table = tabulate_coefficients(statistic.model, estimate, [])
    assert table.rows[1]["standard_error"] == pytest.approx((2 * 4 / 1000) ** 0.5, 1e-3)
    assert "assumes one dispersion" in table.notices[0] and "sandwich" not in table.method


def test_linear_model_of_an_earlier_release_is_read_but_needs_revision():
    """The totals are those of 1,000 patients in two equal groups, half of each with the outcome."""
    statistic, plan = compile_model("linear", "admitted ~ female")
    statistic = replace(statistic, version=4, model=replace(statistic.model, round_count=1))
    design = build_design(statistic)
    statistic = replace(statistic, parameters=design.build_parameter_domains())
    totals = np.multiply([0, 0, 1000, 0, 1000, 0, 1000, 0, 0], TERM_UNITS)
    estimate = estimate_model(design, [build_round(design, {}, totals, [0] * 9, [])])
    table = tabulate_coefficients(statistic.model, estimate, [])
    assert table.rows[1]["standard_error"] == pytest.approx((1 / 998) ** 0.5, 1e-3)
    assert "assumes one dispersion" in table.notices[0] and "sandwich" not in table.method
    compile_plan = functools.partial(compile_statistic, statistic, load_default_schema())
    with pytest.raises(NeedsRevisionError, match="no longer run"):
        compile_approved_plan(statistic, plan.release, plan.columns_read, compile_plan)
    draft = replace(load_request_draft(REQUEST), statistic=statistic)
    revised = load_request_draft(parse_request_text(format_revised_request(draft)))
    assert build_design(complete_draft(revised, load_default_schema()).statistic).has_sandwich


@pytest.mark.parametrize("family", ["linear", "poisson"])
def test_largest_model_with_a_sandwich_compiles(family):
    names = [f"x{index}" for index in range(MAX_COEFFICIENT_COUNT)]
    items = ", ".join(f"(age + days) % {index + 3} AS {name}" for index, name in enumerate(names))
    sql = f"SELECT emergencies, {items} FROM ({COHORT_SQL})"
    _, plan = compile_model(family, f"emergencies ~ {' + '.join(names)}", sql)
    validate_release(plan.release)


def test_only_a_model_has_rounds():
    """Either request would have runs that do not count toward max_runs."""
    statistic, _ = compile_model("logistic", "admitted ~ age")
    rounds = {FIT_ROUND: replace(statistic.parameters[FIT_ROUND], maximum="99")}
    with pytest.raises(InvalidRequestError, match="parameters of its rounds"):
        compile_statistic(
            replace(statistic, parameters=statistic.parameters | rounds), load_default_schema()
        )
    request = {**REQUEST, "model": None, "max_rows_per_patient": 1}
    with pytest.raises(InvalidRequestError, match="cannot start with _fit_"):
        load_request_draft(request | {"parameters": {FIT_ROUND: {"type": "int", "values": [2]}}})


def test_a_cox_fit_raises_a_limit_that_only_its_last_round_would_detect():
    """The count of patients who outlast the limit is near the noise of the earlier rounds."""
    frame = models.generate_weibull_patients(5_000, 1, 0.2, np.random.default_rng(0))
    statistic, plan = compile_model("cox", models.WEIBULL_FORMULA, models.WEIBULL_SQL)
    sums = ReferenceSums(build_design(statistic), frame)
    failures = [run_fit(statistic, plan, sums, 15, 1, seed).failure or "" for seed in range(40)]
    assert failures == [""] * 40


@pytest.mark.parametrize(
    ("expression", "levels"),
    [
        ("(min(age) % 3 + 1) / 1 * 0.1", [0.1, 0.2, 0.3]),
        ("(min(age) % 3 + 1) / 1 * 0.1 * 10", [1, 2, 3]),
        ("(min(age) % 3 + 1) * 0.1", [0.1, 0.2, 0.3]),
        ("min(age) % 3", [0.0, 1.0, 2.0]),
    ],
)
def test_a_level_matches_a_double_as_a_group_key_does(snapshot, expression, levels):
    """As doubles, 3 * 0.1 is not 0.3, and ten times that is not 3."""
    sql = f"SELECT min(age) % 2 = 0 AS even, {expression} AS band FROM visits GROUP BY patient_id"
    model = {"family": "logistic", "formula": "even ~ band"}
    source = REQUEST | {"sql": sql, "model": model, "bounds": {}, "keys": {"band": levels}}
    schema = load_default_schema()
    statistic = complete_draft(load_request_draft(source), schema).statistic
    plan = compile_statistic(statistic, schema)
    estimate = run_fit(statistic, plan, bind_engine(plan, snapshot))
    assert estimate.failure is None
    assert estimate.counts["incomplete"].value == pytest.approx(0, abs=0.5)
