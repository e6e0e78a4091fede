"""Measure the cost, run count and coverage of RefinementPlan for one count with a 10% target.

The least sufficient epsilon is log-uniform from 1/1,000 of the affordable one to 4 times it.
"""

import math

import numpy as np

from riverbend.client import accuracy_plans

LIMIT, TARGET, Z = 10**9, 0.1, 1.96


def simulate_plan(random, is_refinable):
    """Return whether the target is affordable, met and covered, the run count and two costs."""
    least_epsilon = LIMIT * math.exp(random.uniform(math.log(1e-3), math.log(4)))
    expected = Z / TARGET / least_epsilon
    plan = accuracy_plans.RefinementPlan({"n": TARGET}, LIMIT, is_refinable)
    cost = precision = weighted_sum = run_count = 0
    while not plan.stop_reason:
        if not is_refinable:
            precision = weighted_sum = 0
        increment = plan.epsilon**2 - precision
        weighted_sum += increment * random.normal(expected, increment**-0.5)
        cost, precision, run_count = cost + increment, plan.epsilon**2, run_count + 1
        estimate, margin = weighted_sum / precision, Z / plan.epsilon
        relative_margin = margin / abs(estimate) if abs(estimate) > margin else math.inf
        plan.record_result([plan.epsilon], {"n": relative_margin})
    outcomes = least_epsilon <= LIMIT, plan.stop_reason == "met", abs(estimate - expected) <= margin
    return *outcomes, run_count, cost, min(least_epsilon, LIMIT) ** 2


def print_trials(is_refinable):
    """Print one line for the present constants."""
    random = np.random.default_rng(0)
    trials = np.array([simulate_plan(random, is_refinable) for _ in range(10_000)], float)
    _, met, covered, runs, cost, least_cost = trials[trials[:, 0] == 1].mean(axis=0)
    print(
        f"refinable {is_refinable}, probe 1/{1 / accuracy_plans._PROBE_FRACTION:.0f}, safety "
        f"{accuracy_plans._SAFETY_FACTOR}: met {met:.1%}, coverage {covered:.1%}, {runs:.2f} runs, "
        f"{cost / least_cost:.2f} of the least rho; unaffordable targets take "
        f"{trials[trials[:, 0] == 0, 4].mean() / LIMIT**2:.2f} of the limit"
    )


if __name__ == "__main__":
    for divisor, factor in ((4, 1.15), (16, 1.15), (64, 1.15), (16, 1), (16, 1.07), (16, 1.2)):
        accuracy_plans._PROBE_FRACTION, accuracy_plans._SAFETY_FACTOR = 1 / divisor, factor
        for is_refinable in (True, False):
            print_trials(is_refinable)
