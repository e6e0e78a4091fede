"""Pooling with random effects equals statsmodels, and its intervals cover."""

import math

import numpy as np
import pytest
from scipy.stats import t
from statsmodels.stats.meta_analysis import combine_effects

from riverbend.inference import Estimates, estimate_heterogeneity
from riverbend.inference.cells import Noised
from riverbend.inference.estimates import Z_95
from riverbend.inference.intervals import bound_proportion, divide_intervals
from riverbend.system.errors import InvalidRequestError
from tests.aggregator.simulation import assert_coverage

VALUES, ERRORS = np.array([0.1, 0.5, -0.2, 0.35, 0.9]), np.array([0.1, 0.2, 0.15, 0.05, 0.3])


def build_table(values=VALUES, errors=ERRORS, style="linear", other_rows=()):
    convert = math.exp if style == "ratio" else float
    rows = [
        {"hospital": f"hospital-{index}", "estimate": convert(value)}
        | {"low": convert(value - Z_95 * error), "high": convert(value + Z_95 * error)}
        for index, (value, error) in enumerate(zip(values, errors, strict=True))
    ]
    return Estimates("Effect", "A method. ", ["hospital"], [*rows, *other_rows], style=style)


@pytest.mark.parametrize(("style", "convert"), [("linear", np.array), ("ratio", np.exp)])
def test_figures_equal_statsmodels(style, convert):
    expected = combine_effects(VALUES, ERRORS**2, method_re="iterated", atol=1e-12)
    result = estimate_heterogeneity(build_table(style=style))
    *hospitals, pooled = result.rows
    margin = t.ppf(0.975, 4) * expected.sd_eff_w_re_hksj
    ends = convert(expected.mean_effect_re + np.array([0, -margin, margin]))
    assert [pooled["estimate"], pooled["low"], pooled["high"]] == pytest.approx(ends)
    assert [row["weight"] for row in hospitals] == pytest.approx(expected.weights_rel_re)
    tau, share = result.statistics.rows
    assert (tau["estimate"] ** 2, share["estimate"]) == pytest.approx((expected.tau2, expected.i2))
    assert (tau["q"], tau["p_value"]) == pytest.approx(tuple(expected.test_homogeneity()))
    assert len(result.plot().axes[0].get_yticklabels()) == 6
    assert "i_squared" in repr(result)


@pytest.mark.parametrize("hospital_count", [3, 12])
@pytest.mark.parametrize("tau", [0, 0.3])
def test_intervals_cover(hospital_count, tau):
    generator, outcomes = np.random.default_rng(0), []
    for _ in range(400):
        errors = generator.uniform(0.05, 0.4, hospital_count)
        result = estimate_heterogeneity(
            build_table(generator.normal(1, np.hypot(errors, tau)), errors)
        )
        pairs = (result.rows[-1], 1), (result.statistics.rows[0], tau)
        outcomes.append([row["low"] <= value <= row["high"] for row, value in pairs])
    for name, items in zip(("mean", "tau"), zip(*outcomes, strict=True), strict=True):
        assert_coverage(items, name, may_overcover=True)


@pytest.mark.parametrize(
    ("style", "size", "noise", "expected"), [("linear", 100, 0.1, 0.05), ("ratio", 2000, 40, 0.5)]
)
def test_mean_of_many_hospitals_with_few_visible_events_covers(style, size, noise, expected):
    """Their weights, and whether they have a finite ratio, depend on their estimates."""
    generator, outcomes = np.random.default_rng(0), []

    def draw_proportion(count, risk):
        values = generator.normal([generator.binomial(count, risk), count], noise)
        return bound_proportion(*(Noised(value, noise**2) for value in values), Z_95)

    for _ in range(60):
        rows = []
        for index, count in enumerate(generator.choice([size // 2, size, 2 * size], 100)):
            interval = draw_proportion(count, 0.05)
            if style == "ratio":
                interval = divide_intervals(interval, draw_proportion(count, 0.1))
            rows.append({"hospital": str(index)} | interval.to_row())
        pooled = estimate_heterogeneity(Estimates("", "", ["hospital"], rows, style=style)).rows[-1]
        outcomes.append(pooled["low"] <= expected <= pooled["high"])
    assert_coverage(outcomes, style, may_overcover=True)


def test_hospital_without_an_estimate_is_named_and_not_pooled():
    hidden = {"hospital": "small", "estimate": None, "low": 0, "high": math.inf}
    result = estimate_heterogeneity(build_table(style="ratio", other_rows=[hidden]))
    pooled, others = result.rows[-1], estimate_heterogeneity(build_table(style="ratio")).rows[-1]
    assert pooled["estimate"] == others["estimate"] and pooled["high"] > others["high"]
    assert result.notices == ["Not pooled, for lack of a finite interval: small."]


def test_pooling_keeps_the_allowance_for_cutoffs():
    total = {"hospital": "all", "estimate": 0.3, "low": 0.2, "high": 0.8}
    total |= {"low_within_limits": 0.25, "high_within_limits": 0.35}
    narrow = estimate_heterogeneity(build_table()).rows[-1]
    wide = estimate_heterogeneity(build_table(other_rows=[total])).rows[-1]
    assert (narrow["low"] - wide["low"], wide["high"] - narrow["high"]) == pytest.approx(
        (0.05, 0.45)
    )


def test_table_without_two_hospitals_is_refused():
    with pytest.raises(InvalidRequestError, match="fewer than two hospitals"):
        estimate_heterogeneity(build_table(VALUES[:1], ERRORS[:1]))
    with pytest.raises(InvalidRequestError, match="by_hospital=True"):
        estimate_heterogeneity(Estimates("Effect", "", ["sex"], []))
