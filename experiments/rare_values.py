"""Compare estimates of MAX and COUNT(DISTINCT) by declared value. See journal/rare-values.md."""

from unittest import mock

import numpy as np

from riverbend.aggregator.combine import combine_partials
from tests.aggregator.simulation import simulate_partials
from tests.query.harness import compile_sql

SQL = """SELECT max(x) AS high, count(DISTINCT x) AS n
         FROM (SELECT count(*) AS x FROM visits GROUP BY patient_id)"""
TRIAL_COUNT = 200


def compute_unbiased_error(totals, epsilon, hospital_count):
    """Return the standard deviation of the distinct count that inverts discrete Laplace noise."""
    ratio, counts = np.exp(-0.9 * epsilon), np.arange(-2_000, 2_001)
    weight, estimates = ratio / (1 - ratio) ** 2, (counts > 0) * 1.0
    for _ in range(hospital_count):
        estimates[1:-1] -= weight * np.diff(estimates, 2)
    shape = 2, TRIAL_COUNT, len(totals)
    first, second = np.random.default_rng(0).negative_binomial(hospital_count, 1 - ratio, shape)
    return np.interp(totals + first - second, counts, estimates).sum(axis=1).std()


def print_trials(label, values, value_count, epsilon, hospital_count):
    """Print the mean and the root mean squared error, without and with the rare values."""
    release = compile_sql(SQL, keys={"x": {"min": 0, "max": value_count - 1}}).release
    totals = np.bincount(values.astype(int), minlength=release.value_count).tolist()
    expected, units = [int(values.max()), int(np.count_nonzero(totals))], int(epsilon * 1e9)
    cells = [f"{label}, epsilon {epsilon}, {hospital_count} hospitals: {expected}"]
    target = "riverbend.aggregator.output_plan.include_rare_values"
    for context in (mock.patch(target, lambda *arguments: arguments[-1]), mock.MagicMock()):
        generator, rows = np.random.default_rng(0), []
        with context:
            for _ in range(TRIAL_COUNT):
                partials = simulate_partials(release, totals, units, hospital_count, generator)
                rows.append(list(combine_partials(release, partials, units, {}).rows[0].values()))
        for column, value in zip(np.array(rows, float).T, expected, strict=True):
            present = column[~np.isnan(column)]
            errors = f"{present.mean():.0f} ({np.sqrt(np.mean((present - value) ** 2)):.0f})"
            cells.append(f"{errors}, {np.isnan(column).mean():.0%} NULL")
    cells.append(f"unbiased count ({compute_unbiased_error(totals, epsilon, hospital_count):.0f})")
    print(*cells, sep=" | ", flush=True)


if __name__ == "__main__":
    random = np.random.default_rng(0)
    normal = random.normal(130, 19, 1_897)
    print_trials("normal", normal, 301, 1, 1)
    print_trials("normal", normal, 301, 1, 3)
    print_trials("normal", normal, 301, 0.1, 3)
    print_trials("dense", random.integers(0, 90, 50_000), 111, 1, 3)
    print_trials("sparse", random.integers(0, 5, 5_000), 2_000, 1, 3)
