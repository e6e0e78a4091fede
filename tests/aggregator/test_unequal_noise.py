"""Intervals and detections under both mechanisms, also if the partials have different epsilons."""

import random

import numpy as np
import pytest
from msgspec import UNSET
from msgspec.structs import replace

from riverbend.aggregator.combine import combine_partials
from riverbend.aggregator.cutoffs import combine_cutoff_counts, list_omission_notices
from riverbend.privacy.noise import add_noise
from riverbend.privacy.sensitivity import compute_noise_variances
from tests.aggregator.coverage import is_covered, prepare_query
from tests.aggregator.simulation import assert_coverage
from tests.privacy.releases import build_release
from tests.privacy.test_gaussian_noise import build_gaussian_release

UNEQUAL_EPSILONS = [10**8, 10**9, 10**9, 3 * 10**9]


def draw_partials(release, exact_values, epsilons, generator):
    """Return partials whose exact values add up to exact_values."""
    values = [exact_values, *[[0] * len(exact_values)] * (len(epsilons) - 1)]
    pairs = zip(values, epsilons, strict=True)
    return [add_noise(release, *pair, generator.randbytes(32)) for pair in pairs]


@pytest.mark.parametrize("noise", ["gaussian", UNSET])
@pytest.mark.parametrize(
    "epsilons",
    [[10**7], [10**7] * 12, UNEQUAL_EPSILONS, [10**7, 11 * 10**6], [10**7] + [3 * 10**7] * 11],
)
def test_a_count_has_a_95_percent_interval(noise, epsilons):
    release = replace(build_release(cell_count=40_000), noise=noise)
    partials = draw_partials(release, [0] * 40_000, epsilons, random.Random(0))
    table = combine_partials(release, partials, epsilons, {})
    assert 0.945 < np.mean([is_covered(row["n"], 0) for row in table.intervals]) < 0.962
    expected = sum(compute_noise_variances(release, epsilon)[0][0] for epsilon in epsilons)
    assert np.var([row["n"] for row in table.rows]) == pytest.approx(expected, rel=0.06)


@pytest.mark.parametrize("sigma", [0.1, 0.25, 0.4, 0.6, 0.76, 1.25])
@pytest.mark.parametrize("owner_count", [1, 3])
def test_small_gaussian_noise_is_covered(sigma, owner_count):
    release, epsilons = build_gaussian_release(cell_count=20_000), [int(1e9 / sigma)] * owner_count
    partials = draw_partials(release, [0] * 20_000, epsilons, random.Random(0))
    table = combine_partials(release, partials, epsilons, {})
    assert np.mean([is_covered(row["n"], 0) for row in table.intervals]) > 0.945


@pytest.mark.parametrize("noise", ["gaussian", UNSET])
def test_simulated_intervals_cover(noise):
    query = "SELECT k, m, q, v, s / n AS ratio, n / sum(n) OVER () AS share FROM cells ORDER BY k"
    release, totals, expected_rows = prepare_query(query, "large")
    release, generator = replace(release, noise=noise), random.Random(0)
    hits = {name: [] for name in ("m", "q", "v", "ratio", "share")}
    for _ in range(120):
        partials = draw_partials(release, totals, UNEQUAL_EPSILONS, generator)
        table = combine_partials(release, partials, UNEQUAL_EPSILONS, {})
        for intervals, expected in zip(table.intervals, expected_rows, strict=True):
            for name, outcomes in hits.items():
                outcomes.append(is_covered(intervals[name], expected[name]))
    for name, outcomes in hits.items():
        assert_coverage(outcomes, name, may_overcover=name == "q")


def test_a_cutoff_count_is_judged_by_the_noise_of_all_partials():
    release, epsilons = build_gaussian_release(cutoff_count=1), [10**8, 10**12]
    # The count has 2% of rho, so its sigma is 70.7 in the first partial.
    [count] = combine_cutoff_counts(release, [[0, 0], [0, 255]], epsilons)
    assert (count.low, count.high, count.is_detected) == (116, 394, False)
    assert combine_cutoff_counts(release, [[0, 0], [0, 270]], epsilons)[0].is_detected


def test_an_omitted_count_is_judged_by_its_own_hospitals_noise():
    release, epsilons = build_gaussian_release(), [10**7, 10**9]
    assert list_omission_notices(release, {"a": 550, "b": 5}, epsilons) == []
    [notice] = list_omission_notices(release, {"a": 300, "b": 8}, epsilons)
    assert "about 8 patients, above all of b." in notice
