"""The cost of a margin, the relative margin of a result, and the plan that refines it."""

import math
import random
from decimal import Decimal
from itertools import pairwise

import pytest

from riverbend.aggregator.accuracy import PublicMargins, measure_relative_margins
from riverbend.aggregator.combine import combine_partials
from riverbend.client.accuracy_plans import (
    EpsilonLimit,
    RefinementPlan,
    parse_targets,
    quote_margin,
)
from riverbend.model.epsilon import parse_epsilon
from riverbend.model.request_file import load_request_draft
from riverbend.privacy.noise import add_noise
from riverbend.privacy.refinement import plan_draws
from riverbend.protocol.schema import load_default_schema
from riverbend.protocol.values import Draw, merge_draws
from riverbend.query.compiler import compile_statistic
from riverbend.system.errors import InvalidRequestError
from tests.aggregator.coverage import is_covered
from tests.aggregator.simulation import assert_coverage
from tests.privacy.test_gaussian_noise import build_gaussian_release
from tests.privacy.test_request_file import DIABETES_TABLE

LIMIT = 10**9
CELLS = """WITH cells AS (SELECT sex, age, count(*) AS n, count_if(length_of_stay > 3) AS m
    FROM visits GROUP BY ALL)"""
TOTALS = "SELECT sex, count(*) AS n, sum(total_cost) AS cost, avg(age) AS age FROM visits GROUP BY"


def compile_release(sql, **fields):
    table = DIABETES_TABLE | {"sql": sql, "parameters": {}, "keys": {}, "bounds": {}} | fields
    return compile_statistic(load_request_draft(table).statistic, load_default_schema()).release


def measure_partial(release, values, epsilon):
    table = combine_partials(release, [values], epsilon, {})
    return table, measure_relative_margins(release, [values], epsilon, table.rows, table.intervals)


@pytest.mark.parametrize("noise", ["laplace", "gaussian"])
@pytest.mark.parametrize("grouping", ["sex", "sex ORDER BY n"])
@pytest.mark.parametrize(("name", "margin"), [("n", 500), ("n", 1), ("cost", 12_345_678.5)])
def test_the_quoted_epsilon_is_the_least_that_gives_the_margin(noise, grouping, name, margin):
    release = compile_release(f"{TOTALS} {grouping}", noise=noise)
    epsilon = PublicMargins(release, 3).find_least_epsilon({name: margin})

    def measure_margin(units):
        table = combine_partials(release, [[0] * release.value_count] * 3, units, {})
        return max(row[name][1] for row in table.intervals)

    assert measure_margin(epsilon) <= margin < measure_margin(epsilon - 1)


@pytest.mark.parametrize("noise", ["laplace", "gaussian"])
@pytest.mark.parametrize(
    "query",
    [
        "FROM cells ORDER BY n DESC LIMIT 10",
        "FROM cells WHERE n > 1200",
        "FROM cells WHERE n > 1000 ORDER BY n LIMIT 1",
        "(FROM cells ORDER BY n DESC LIMIT 1) UNION ALL FROM cells",
        "FROM cells UNION ALL SELECT age + 200, n FROM cells",
        "FROM (FROM cells UNION ALL SELECT age + 200, n FROM cells) ORDER BY n DESC LIMIT 1",
        "SELECT age + 1 AS age, n FROM cells ORDER BY n DESC LIMIT 1",
        "SELECT a.* FROM cells a JOIN cells b ON a.age = b.age + 1 AND a.n > b.n + 200",
        "FROM cells WHERE n > (SELECT avg(n) FROM cells)",
        "FROM cells WHERE n = (SELECT max(n) FROM cells)",
        "FROM cells WHERE age IN (SELECT age + 1 FROM cells WHERE n > 1200)",
        "FROM cells JOIN (SELECT age FROM cells ORDER BY n LIMIT 2) USING (age)",
    ],
)
def test_a_quoted_margin_holds_in_every_row_of_a_selection_or_union(query, noise):
    sql = f"WITH cells AS (SELECT age, count(*) AS n FROM visits GROUP BY 1) {query}"
    release = compile_release(sql, noise=noise, max_rows_per_patient=1)
    epsilon = PublicMargins(release, 1).find_least_epsilon({"n": 200})
    generator, margins = random.Random(0), []
    for _ in range(5):
        counts = [generator.randint(900, 1_300) for _ in range(release.value_count)]
        table = combine_partials(release, [counts], epsilon, {})
        pairs = zip(table.rows, table.intervals, strict=True)
        margins += [max(item["n"][1] - row["n"], row["n"] - item["n"][0]) for row, item in pairs]
    # The quote allows for a result that selects only one row.
    assert 200 / 3 < max(margins) <= 200


@pytest.mark.parametrize(
    "query",
    [
        "SELECT n FROM cells WHERE sex = 'F' ORDER BY n DESC LIMIT 1",
        "SELECT sex, n FROM cells QUALIFY row_number() OVER (PARTITION BY sex ORDER BY n) = 1",
        "SELECT sex, age // 10, n FROM cells WHERE n > 700",
        "SELECT n FROM cells WHERE n > 700 ORDER BY age LIMIT 1",
        "FROM (FROM cells UNION ALL SELECT sex, age, m, n FROM cells) ORDER BY n LIMIT 1",
        "SELECT a.sex, a.n FROM cells a JOIN cells b ON a.age = b.age + 1 AND a.n > b.n",
        """SELECT age, n FROM cells
        JOIN (SELECT sex FROM cells GROUP BY 1 ORDER BY sum(n) LIMIT 2) USING (sex)""",
        "SELECT age, n FROM cells WHERE n > (SELECT avg(n) FROM cells)",
        """SELECT sex, age, n FROM cells WHERE n > 700
        UNION ALL SELECT sex, age, m FROM cells WHERE n <= 700""",
        "SELECT sex, age, b.n FROM cells LEFT JOIN (FROM cells WHERE n > 700) b USING (sex, age)",
        """SELECT sex, age, n FROM cells UNION ALL SELECT a.sex, a.age, a.m FROM cells a
        LEFT JOIN cells b ON a.sex = b.sex AND a.age = b.age WHERE b.age IS NULL""",
        "SELECT sex, age, a.n, b.m FROM cells a FULL JOIN cells b USING (sex, age)",
        """SELECT sex, age, n FROM cells WHERE age < 50 UNION ALL SELECT sex, age, m FROM cells
        WHERE age NOT IN (SELECT age FROM cells WHERE age < 50)""",
    ],
)
def test_a_selection_without_its_keys_has_no_public_margin(query):
    with pytest.raises(InvalidRequestError, match="every group key"):
        quote_margin(compile_release(f"{CELLS} {query}"), 3, 500, EpsilonLimit(LIMIT, ""))


@pytest.mark.parametrize(
    "query",
    [
        "SELECT n FROM cells WHERE age > 50",
        "SELECT age, n FROM cells WHERE sex = 'F' AND n > 700",
        "SELECT sex || '!', age, n FROM cells WHERE n > $least ORDER BY n LIMIT 3",
        "SELECT sex, age, age + $least, n FROM cells ORDER BY n LIMIT 3",
        "SELECT sex, age, count(*) AS n FROM visits GROUP BY ROLLUP (sex, age) HAVING n > 9",
    ],
)
def test_a_selection_with_its_keys_has_a_public_margin(query):
    parameters = {"least": {"type": "int", "min": 0, "max": 9}} if "$" in query else {}
    release = compile_release(f"{CELLS} {query}", parameters=parameters)
    assert PublicMargins(release, 3).column_names == ["n"]


def test_a_filter_of_keys_does_not_raise_the_cost_of_a_margin():
    cells = "(SELECT age, count(*) AS n FROM visits GROUP BY 1)"
    first, second = (
        PublicMargins(compile_release(f"FROM {cells} {test}"), 3).find_least_epsilon({"n": 200})
        for test in ("", "WHERE age % 2 = 0")
    )
    assert first == second


def test_a_union_has_the_margin_of_its_noisiest_branch():
    sql = "SELECT count(DISTINCT patient_id) AS n FROM visits UNION ALL SELECT count(*) FROM visits"
    release = compile_release(sql, noise="gaussian", max_rows_per_patient=7)
    expected = round(1.96 * 700 / math.sqrt(0.49))
    assert PublicMargins(release, 1).compute_margins(10**7) == {"n": expected}


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT avg(age) AS n FROM visits",
        "SELECT 100 * n AS n FROM (SELECT count(*) AS n FROM visits)",
        "SELECT sum(n) AS n FROM (SELECT count(*) AS n FROM visits GROUP BY age)",
    ],
)
def test_only_a_cells_count_or_sum_has_a_public_margin(sql):
    with pytest.raises(InvalidRequestError, match="use relative_margin"):
        quote_margin(compile_release(sql), 3, 500, EpsilonLimit(LIMIT, ""))


def test_the_best_margin_of_a_refusal_is_affordable_and_the_next_is_not():
    release, limit = compile_release(f"{TOTALS} sex"), EpsilonLimit(12_345_678, "the budget")
    error = quote_margin(release, 12, {"n": 1, "cost": 1}, limit).build_error()
    assert quote_margin(release, 12, error.best_margins, limit).is_affordable
    assert quote_margin(release, 12, error.best_margin, limit).is_affordable
    assert not quote_margin(release, 12, {"n": error.best_margins["n"] - 1}, limit).is_affordable
    assert f"±{error.best_margins['n']:.0f} for n" in str(error)
    assert quote_margin(release, 12, 9, EpsilonLimit(0, "")).build_error().best_margin == math.inf


@pytest.mark.parametrize(
    ("noise", "expected"), [("laplace", 29 / 75), ("gaussian", math.sqrt(29 / 75))]
)
def test_a_weight_moves_accuracy_to_its_column(noise, expected):
    # The count, which the mean shares, goes from 1 / 3 of the cost to 25 / 29.
    plain, weighted = (
        PublicMargins(compile_release(f"{TOTALS} sex", noise=noise, weights=weights), 12)
        for weights in ({}, {"N": 25, "age": 3})
    )
    margins = plain.compute_margins(10**6), weighted.compute_margins(10**6)
    assert margins[1]["n"] / margins[0]["n"] == pytest.approx(expected, rel=1e-3)
    assert margins[1]["cost"] > 2.8 * margins[0]["cost"]


@pytest.mark.parametrize("weights", [{"sex": 2}, {"x": 2}, {"n": 0}, {"n": 0.5}, {"n": 10_001}, 5])
def test_an_invalid_weight_is_refused(weights):
    with pytest.raises(InvalidRequestError, match="weights"):
        compile_release(f"{TOTALS} sex", weights=weights)


def test_spellings_of_a_target():
    for margin in (0.1, Decimal("0.10"), " 10 %", "a=0.1, b = 10%", {"a": 0.1, "b": "0.1"}):
        assert parse_targets(margin, ["a", "b"], "relative_margin") == {"a": 0.1, "b": 0.1}


@pytest.mark.parametrize("label", ["margin", "relative_margin"])
@pytest.mark.parametrize(
    "margin", [0, -1, math.nan, math.inf, True, "", "1,5", [0.1], {}, "c=0.1", "150%"]
)
def test_an_invalid_target_is_refused(margin, label):
    with pytest.raises(InvalidRequestError, match=label):
        parse_targets(margin, ["a", "b"], label)


@pytest.mark.parametrize(
    ("counts", "expected"),
    [
        ([10_000], 0.02),
        ([-10_000], 0.02),
        ([0], math.inf),
        ([100_000, 20_000, 5_000, 1_000], 0.01),
        ([20_000] * 5 + [0] * 500, 0.01),
        # The noise of so many groups could hide over a tenth of the total.
        ([20_000] * 5 + [0] * 5_000, math.inf),
        ([7_000] + [300] * 10 + [0] * 355, math.inf),
        ([100_000] + [30] * 5_000, math.inf),
    ],
    ids=[
        "one",
        "negative",
        "empty",
        "small groups",
        "empty groups",
        "many empty groups",
        "groups among empty ones",
        "hidden groups",
    ],
)
def test_a_relative_margin_covers_the_groups_with_most_of_the_total(counts, expected):
    release, epsilon = build_gaussian_release(cell_count=len(counts)), parse_epsilon("0.0098")
    _, margins = measure_partial(release, add_noise(release, counts, epsilon, bytes(32)), epsilon)
    assert margins == {"n": pytest.approx(expected, rel=0.05)}


@pytest.mark.parametrize(("small_count", "is_finite"), [(0, True), (150, False)])
def test_means_that_noise_hides_count_by_their_rows(small_count, is_finite):
    sql = "SELECT age, avg(systolic_bp) AS x FROM visits GROUP BY age"
    release = compile_release(sql, noise="gaussian", max_rows_per_patient=1)
    values = [50_000] + [small_count] * (release.tables[0].cell_count - 1)
    values += [0] * (release.value_count - len(values))
    _, margins = measure_partial(release, add_noise(release, values, 10**7, bytes(32)), 10**7)
    assert margins["x"] < 0.01 if is_finite else margins["x"] == math.inf


def refine_count(count, generator, stored_epsilons=()):
    """Follow a plan against one hospital that reuses draws. Return it, its runs, rho and table."""
    release = build_gaussian_release()

    def create_draw(epsilon):
        return Draw("", epsilon, add_noise(release, [count], epsilon, generator.randbytes(32)), 0)

    draws, run_epsilons, cost = list(map(create_draw, stored_epsilons)), [], 0
    plan = RefinementPlan({"n": 0.1}, 10**7, is_refinable=True)
    while not plan.stop_reason:
        run_epsilons.append(plan.epsilon)
        _, fresh_epsilon = plan_draws(True, plan.epsilon, [draw.epsilon for draw in draws], 8)
        draws += [create_draw(fresh_epsilon)] if fresh_epsilon else []
        cost, merged = cost + fresh_epsilon**2, merge_draws(draws)
        table, margins = measure_partial(release, merged.values, merged.epsilon)
        plan.record_result([merged.epsilon], margins)
    return plan, run_epsilons, cost, table


def test_refinement_meets_its_target_near_the_least_cost_and_keeps_its_coverage():
    generator, hits, costs = random.Random(0), [], []
    for _ in range(1_500):
        count = round(2_500 * 10 ** generator.random())
        plan, epsilons, cost, table = refine_count(count, generator)
        (low, high), estimate = table.intervals[0]["n"], table.rows[0]["n"]
        assert plan.stop_reason == "met" and high - estimate <= 0.1 * estimate
        assert all(later**2 >= 2 * earlier**2 for earlier, later in pairwise(epsilons))
        assert cost <= 1.000001 * 10**14
        hits.append(is_covered((low, high), count))
        costs.append(cost / (19.6e9 / count) ** 2)
    assert_coverage(hits, "n")
    assert sum(costs) / len(costs) < 1.6


def test_a_hopeless_target_stops_before_the_limit_is_spent():
    outcomes = [refine_count(0, random.Random(seed)) for seed in range(100)]
    assert {plan.stop_reason for plan, *_ in outcomes} == {"unaffordable"}
    assert sum(cost for _, _, cost, _ in outcomes) / 100 < 0.2 * 10**14


def test_stored_draws_are_free():
    plan, epsilons, cost, _ = refine_count(500, random.Random(0), [10**8])
    assert (plan.stop_reason, len(epsilons), cost) == ("met", 1, 0)
    plan, _, cost, _ = refine_count(1_700, random.Random(0), [9 * 10**6])
    assert (plan.stop_reason, cost) == ("unaffordable", 0)
    assert plan.best_margin == pytest.approx(0.115, rel=0.2)


@pytest.mark.parametrize(("margin", "stop_reason"), [(0.13, None), (0.2, "unaffordable")])
def test_a_stored_draw_at_the_limit_can_be_refined_by_the_limit(margin, stop_reason):
    plan = RefinementPlan({"n": 0.1}, LIMIT, is_refinable=True)
    plan.add_stored_draws([LIMIT], [LIMIT], 10 * LIMIT)
    plan.record_result([LIMIT], {"n": margin})
    assert plan.stop_reason == stop_reason
    assert stop_reason or 1.3 * LIMIT <= plan.epsilon <= math.sqrt(2) * LIMIT


def test_only_the_noisiest_hospitals_are_refined():
    plan = RefinementPlan({"n": 0.1}, LIMIT, is_refinable=True)
    plan.record_result([LIMIT // 16, LIMIT, LIMIT], {"n": 0.2})
    assert LIMIT / 7 < plan.epsilon < LIMIT / 6.25


def test_a_margin_that_noise_does_not_explain_ends_the_plan():
    plan = RefinementPlan({"median": 0.01}, LIMIT, is_refinable=False)
    for _ in range(2):
        assert not plan.stop_reason
        plan.record_result([plan.epsilon], {"median": 0.02})
    assert plan.stop_reason == "no_progress"


@pytest.mark.parametrize(("best_margin", "stop_reason"), [(0.009, None), (0.015, "no_progress")])
def test_a_constant_margin_continues_only_if_the_limit_meets_the_target(best_margin, stop_reason):
    def predict_margins(epsilons):
        assert epsilons == [LIMIT]
        return {"mean": best_margin}

    plan = RefinementPlan({"mean": 0.01}, LIMIT, is_refinable=False)
    for _ in range(2):
        plan.record_result([plan.epsilon], {"mean": 0.02}, False, predict_margins)
    assert plan.stop_reason == stop_reason
