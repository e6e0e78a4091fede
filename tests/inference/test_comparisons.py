"""A [comparison] equals statsmodels on the pooled rows, and its intervals cover under noise."""

import math

import numpy as np
import pytest
import statsmodels.api as sm
from msgspec.structs import replace
from scipy.special import expit, logit

from benchmarks.comparisons import (
    COHORT_SQL,
    COMPARISON,
    ComparisonSums,
    compile_comparison,
    generate_patients,
    run_trials,
)
from benchmarks.models import build_covariates
from riverbend.client.model_checks import describe_model
from riverbend.client.request_text import format_revised_request
from riverbend.engine.executor import prepare_statistic
from riverbend.inference.balance import tabulate_balance, tabulate_group_sizes
from riverbend.inference.comparisons import (
    check_overlap,
    compare_outcomes,
    estimate_hospital_balance,
)
from riverbend.inference.newton import plan_round
from riverbend.inference.rounds import build_round
from riverbend.inference.simulation import simulate_rounds
from riverbend.model.design import FIT_ROUND, TERM_UNITS, build_design, validate_model
from riverbend.model.epsilon import parse_epsilon
from riverbend.model.request_file import load_request_draft, parse_request_text
from riverbend.model.statistic import decode_parameters, encode_parameters
from riverbend.system.errors import InvalidRequestError
from riverbend.views.requests import list_declarations
from tests.aggregator.simulation import assert_coverage
from tests.inference.test_regression import HUGE_EPSILON, REQUEST


@pytest.fixture(scope="module")
def compiled():
    return compile_comparison()


@pytest.fixture(scope="module")
def execute_round(compiled, snapshot):
    statistic, plan = compiled
    prepared = prepare_statistic(plan, snapshot)
    domains = statistic.parameters
    return lambda values: prepared.execute(
        decode_parameters(domains, encode_parameters(domains, {"_fit_id": "0", **values}))
    )


def simulate_comparison(compiled, compute_sums, epsilon=HUGE_EPSILON):
    statistic, plan = compiled
    arguments = parse_epsilon(epsilon), 3, np.random.default_rng(0).bytes
    rounds, estimate = simulate_rounds(statistic, plan.release, compute_sums, *arguments)
    design = build_design(statistic)
    return design, rounds, check_overlap(design, rounds[-1], estimate)


def compute_overlap_weights(design, frame):
    covariates, treated = sm.add_constant(build_covariates(design, frame)), frame.treated * 1.0
    return (treated - sm.Logit(treated, covariates).fit(disp=0).predict()).abs()


def read_interval(table, **keys):
    (row,) = (row for row in table.rows if keys.items() <= row.items())
    return [row["estimate"], row["low"], row["high"]]


def assert_equals_statsmodels(differences, ratios, design, frame):
    weights, groups = compute_overlap_weights(design, frame), sm.add_constant(frame.treated * 1.0)
    for name in ("admitted", "emergencies"):
        fit = sm.WLS(frame[name] * 1.0, groups, weights).fit(cov_type="HC0")
        expected = [fit.params["treated"], *fit.conf_int().loc["treated"]]
        tolerance = 0.005 * fit.bse["treated"]
        assert read_interval(differences, outcome=name) == pytest.approx(expected, abs=tolerance)
    model = sm.GLM(frame.admitted * 1.0, groups, sm.families.Poisson(), var_weights=weights)
    fit = model.fit(cov_type="HC0")
    expected = np.exp([fit.params["treated"], *fit.conf_int().loc["treated"]])
    assert read_interval(ratios, outcome="admitted") == pytest.approx(expected, rel=0.001)


@pytest.mark.parametrize("age_slope", [0, 0.01])
def test_hospitals_with_unequal_treated_shares_have_their_own_ratios(compiled, age_slope):
    generator, design, frames = np.random.default_rng(5), build_design(compiled[0]), []
    for sign, ratio in ((-1, 0.5), (0, 0.8), (1, 1.2)):
        frame = generate_patients(20_000, generator)
        predictors = logit(frame.propensity)
        offsets = sign * (1.2 + age_slope * (frame.age - 58))
        frame["treated"] = generator.random(len(frame)) < expit(predictors + offsets)
        risks = 0.8 * expit(predictors) * ratio**frame.treated
        frames.append(frame.assign(admitted=generator.random(len(frame)) < risks))
    hospital_sums, sent_parameters = [ComparisonSums(design, frame) for frame in frames], []

    def compute_totals(parameters):
        sent_parameters.append(parameters)
        return sum(sums(parameters) for sums in hospital_sums)

    simulate_comparison(compiled, compute_totals)
    variances = [0] * compiled[1].release.value_count
    for frame, sums in zip(frames, hospital_sums, strict=True):
        rounds = [build_round(design, item, sums(item), variances, []) for item in sent_parameters]
        estimate = estimate_hospital_balance(design, rounds)
        assert estimate.failure is None
        ratios = compare_outcomes(design, rounds, estimate, []).ratios
        weights = compute_overlap_weights(design, frame)
        groups = sm.add_constant(frame.treated * 1.0)
        model = sm.GLM(frame.admitted * 1.0, groups, sm.families.Poisson(), var_weights=weights)
        fit = model.fit(cov_type="HC0")
        log_ratio, low, high = np.log(read_interval(ratios, outcome="admitted"))
        assert log_ratio == pytest.approx(fit.params["treated"], abs=fit.bse["treated"])
        # Another slope needs a step, and the interval allows for that step's curvature.
        width_ratio = (high - low) / np.ptp(fit.conf_int().loc["treated"].to_numpy())
        assert 0.9 < width_ratio < (1.5 if age_slope else 1.1)


def test_huge_epsilon_gives_the_pooled_figures(compiled, execute_round, read_frame):
    design, rounds, estimate = simulate_comparison(compiled, execute_round)
    frame, tables = read_frame(COHORT_SQL), compare_outcomes(design, rounds, estimate, [])
    assert_equals_statsmodels(tables.differences, tables.ratios, design, frame)
    assert [row["outcome"] for row in tables.ratios.rows] == ["admitted", "died"]

    treated, control = frame[frame.treated], frame[~frame.treated]
    sizes = [row["estimate"] for row in tabulate_group_sizes(design, rounds).rows]
    assert sizes == [len(treated), len(control)]
    weights, rows = (
        compute_overlap_weights(design, frame),
        tabulate_balance(design, rounds, []).rows,
    )
    deviation = math.sqrt((treated.age.var(ddof=0) + control.age.var(ddof=0)) / 2)
    difference = (treated.age.mean() - control.age.mean()) / deviation
    assert rows[0]["estimate"] == pytest.approx(difference, abs=1e-4) and difference > 0.1
    expected = np.average(treated.age, weights=weights[frame.treated])
    assert (rows[1]["treated"], rows[1]["control"]) == pytest.approx([expected] * 2, abs=0.01)
    assert max(abs(row["estimate"]) for row in rows[1::2]) < 0.001


def test_only_the_last_round_has_outcomes(compiled, execute_round, read_frame):
    design = build_design(compiled[0])
    values = plan_round(design, []) | {"_fit_coefficient_1": "0.7"}
    compute_reference = ComparisonSums(design, read_frame(COHORT_SQL))
    has_outcome = np.array([bool(item.outcome_indexes) for item in design.arm_sums])
    for number in range(1, design.model.round_count + 1):
        sums = execute_round(parameters := values | {FIT_ROUND: str(number)})
        assert sums == pytest.approx(compute_reference(parameters), abs=TERM_UNITS / 10_000)
        arm_sums = sums[len(design.sums) :].reshape(-1, 2)
        assert arm_sums[has_outcome].any() == (number == design.model.round_count)


def test_a_patient_adds_one_bounded_value_to_each_sum(compiled):
    components = [item for table in compiled[1].release.tables for item in table.components]
    assert {item.max_contributions for item in components} == {1}
    assert max(max(-item.lower, item.upper) for item in components) == TERM_UNITS


def shift_last_round(compute_sums, shift):
    """Lower the last round's coefficient of age, as noise in the earlier rounds can."""

    def compute_shifted_sums(parameters):
        if parameters[FIT_ROUND] == "5":
            name = "_fit_coefficient_1"
            parameters[name] = f"{float(parameters[name]) - shift:f}"
        return compute_sums(parameters)

    return compute_shifted_sums


def test_slopes_correct_the_weights_of_the_last_round(compiled):
    design, frame = build_design(compiled[0]), generate_patients(20_000, np.random.default_rng(0))
    compute_sums = ComparisonSums(design, frame)

    exact = simulate_comparison(compiled, compute_sums)
    shifted = simulate_comparison(compiled, shift_last_round(compute_sums, 0.1))
    assert tabulate_balance(*shifted[:2], []).rows[1]["estimate"] > 0.03
    expected, actual = (
        compare_outcomes(*item, []).differences.rows[0] for item in (exact, shifted)
    )
    assert actual["estimate"] == pytest.approx(expected["estimate"], abs=2e-4)


@pytest.mark.parametrize(("shift", "has_estimate"), [(0.8, True), (3, False)])
def test_outcomes_need_less_convergence_than_coefficients(compiled, shift, has_estimate):
    design, frame = build_design(compiled[0]), generate_patients(50_000, np.random.default_rng(0))
    expected = compare_outcomes(*simulate_comparison(compiled, ComparisonSums(design, frame)), [])
    shifted = simulate_comparison(compiled, shift_last_round(ComparisonSums(design, frame), shift))
    assert not shifted[2].terms and bool(shifted[2].failure) != has_estimate
    rows = compare_outcomes(*shifted, []).differences.rows
    assert len(rows) == 3 * has_estimate
    for row, exact in zip(rows, expected.differences.rows, strict=False):
        assert row["estimate"] == pytest.approx(
            exact["estimate"], abs=(row["high"] - row["low"]) / 8
        )


def test_group_without_events_has_a_wide_interval(compiled):
    design, frame = build_design(compiled[0]), generate_patients(3000, np.random.default_rng(0))
    frame["died"] &= ~frame.treated
    tables = compare_outcomes(*simulate_comparison(compiled, ComparisonSums(design, frame)), [])
    _, low, high = read_interval(tables.means, outcome="died", group="treated")
    assert low == 0 and high > 3 / frame.treated.sum()
    _, low, high = read_interval(tables.ratios, outcome="died")
    assert low == 0 and high > 0.2


def test_groups_without_overlap_have_no_estimate(compiled):
    design, frame = build_design(compiled[0]), generate_patients(3000, np.random.default_rng(0))
    frame["treated"] = frame.hypertension
    arguments = simulate_comparison(compiled, ComparisonSums(design, frame), 1000)
    assert arguments[2].failure
    assert not any(table.rows for table in compare_outcomes(*arguments, []))


def test_intervals_cover_under_noise():
    share, outcomes = run_trials(10_000, "gaussian", 1, trial_count=100, seed=0, hospital_count=3)
    assert share == 1
    for name in ("means", "differences", "ratios", "balance"):
        items = [item for key, items in outcomes.items() if key[0] == name for item in items]
        assert_coverage([is_covering for is_covering, _ in items], name, may_overcover=True)


def test_data_owner_sees_the_whole_comparison(compiled):
    statistic, plan = compiled
    assert list_declarations(statistic)[:2] == [
        "comparison with overlap weights of: admitted, died, emergencies",
        "logistic model: treated ~ age + female + hypertension + usage",
    ]
    summary = " ".join(describe_model(statistic, plan.release))
    assert "admitted, died, emergencies between patients with and without treated" in summary
    assert f"releases {plan.release.value_count} sums" in summary


def test_request_text_keeps_the_comparison():
    fields = {name: value for name, value in REQUEST.items() if name != "model"}
    draft = load_request_draft(fields | {"comparison": COMPARISON | {"covariates": "C(age)"}})
    revised = load_request_draft(parse_request_text(format_revised_request(draft)))
    assert revised.statistic == draft.statistic
    with pytest.raises(InvalidRequestError, match="must be logistic"):
        validate_model(replace(draft.statistic.model, family="poisson"))


@pytest.mark.parametrize(
    ("entries", "fields", "message"),
    [
        ({"weighting": "inverse"}, {}, 'expected "overlap"'),
        ({"outcomes": []}, {}, "length of comparison.outcomes"),
        ({"outcomes": list("abcdefg")}, {}, "comparison.outcomes"),
        ({"outcomes": ['a" + "b']}, {}, "comparison.outcomes has"),
        ({"covariates": ["age + female"]}, {}, "comparison.covariates has"),
        ({"outcomes": ["age"]}, {}, r"\[comparison\] lists 'age' more than once"),
        ({"outcomes": ["cost"]}, {}, r"\[comparison\] has cost"),
        ({"outcomes": ["usage"], "covariates": ["age"]}, {}, "usage has the type text"),
        ({"treatment": "emergencies", "outcomes": ["died"]}, {}, "must be a Boolean"),
        ({}, {"bounds": {"emergencies": [0, 5]}}, "can be outside bounds.emergencies"),
        ({}, {"model": REQUEST["model"]}, "only one of"),
    ],
)
def test_invalid_comparison_is_refused(entries, fields, message):
    with pytest.raises(InvalidRequestError, match=message):
        compile_comparison(comparison=COMPARISON | entries, **fields)
