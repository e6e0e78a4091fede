"""The noise and its scale. False-alarm rates are 5e-6 for duplicates, and else 1e-8 or less."""

import inspect
import itertools
import math
import multiprocessing
import random
import sys
from concurrent.futures import ThreadPoolExecutor
from fractions import Fraction

import msgspec
import numpy as np
import pytest
from scipy import stats

from riverbend.model.epsilon import parse_epsilon
from riverbend.model.release import MAX_PATIENT_COUNT, MAX_SENSITIVITY, Component
from riverbend.privacy import noise
from riverbend.privacy.noise import add_noise
from riverbend.privacy.sensitivity import compute_noise_scales, compute_sensitivity
from riverbend.system.errors import InvalidRequestError
from tests.privacy.releases import COUNT, build_release

FALSE_ALARM_RATE = 1e-9
# Scale 2e11 at the least epsilon, so it uses the reserve. Two magnitudes are equal once in 4e11.
WIDE_RELEASE = build_release([Component("count", "wide", max_contributions=200)])


def compute_laplace_p_value(samples, scale):
    """Return the chi-square p-value of samples against the discrete Laplace distribution."""
    distribution = stats.dlaplace(1 / scale)
    edges = np.unique(np.floor(stats.laplace.ppf(np.linspace(0.01, 0.99, 21), scale=scale)))
    probabilities = np.diff([0, *distribution.cdf(edges), 1])
    observed = np.bincount(np.searchsorted(edges, samples), minlength=len(probabilities))
    return stats.chisquare(observed, probabilities * len(samples)).pvalue


@pytest.mark.parametrize("cell_count", [5, 10_000], ids=["short", "long"])
@pytest.mark.parametrize("epsilon", ["1.5", "1", "0.3", "0.007", "0.000000013"])
def test_noise_is_discrete_laplace(epsilon, cell_count):
    release = build_release(cell_count=cell_count)
    exact_values = np.arange(cell_count) * 1_000
    units, scale = parse_epsilon(epsilon), 1 / float(epsilon)
    draws = [add_noise(release, exact_values, units) for _ in range(80_000 // cell_count)]
    samples = (np.array(draws) - exact_values).ravel()
    assert compute_laplace_p_value(samples, scale) > FALSE_ALARM_RATE
    assert compute_laplace_p_value(samples, scale * 0.9) < FALSE_ALARM_RATE
    correlation = np.corrcoef(np.sign(samples[1:]), np.sign(samples[:-1]))[0, 1]
    assert abs(correlation) < stats.norm.isf(FALSE_ALARM_RATE) / math.sqrt(len(samples))


@pytest.mark.parametrize("scale", [2**37, 2**39], ids=["reduced", "direct"])
def test_wide_noise_is_discrete_laplace(scale):
    release = build_release([Component("count", "wide", scale // 2**10)], cell_count=10_000)
    units = parse_epsilon("0.000976562")
    samples = np.ravel([add_noise(release, [0] * 10_000, units) for _ in range(8)])
    assert compute_laplace_p_value(samples, scale) > FALSE_ALARM_RATE
    assert compute_laplace_p_value(samples, scale * 0.9) < FALSE_ALARM_RATE


def test_distribution_test_detects_rounded_continuous_noise():
    samples = np.rint(np.random.default_rng(0).laplace(size=80_000))
    assert compute_laplace_p_value(samples, 1) < FALSE_ALARM_RATE


def test_epsilon_is_split_over_the_components_of_all_tables_and_not_over_cells():
    total = Component("sum", "x", max_contributions=3, lower=-7, upper=2)
    release = build_release([COUNT, total], cell_count=10_000)
    release = msgspec.structs.replace(release, tables=release.tables * 2)
    assert compute_noise_scales(release, parse_epsilon("0.5")) == [[8, 168], [8, 168]]
    noised_values = add_noise(release, [0] * 40_000, parse_epsilon("0.5"))
    for samples, scale in zip(np.reshape(noised_values, (4, -1)), [8, 168] * 2, strict=True):
        assert compute_laplace_p_value(samples, scale) > FALSE_ALARM_RATE


def test_privacy_loss_never_exceeds_epsilon_through_rounding():
    generator = random.Random(0)
    for _ in range(2_000):
        components = [
            Component("count", "n", generator.randint(1, MAX_SENSITIVITY))
            for _ in range(generator.randint(1, 7))
        ]
        epsilon = generator.randint(1, 10 ** generator.randint(1, 18))
        (scales,) = compute_noise_scales(build_release(components), epsilon)
        loss = sum(
            item.max_contributions / Fraction(scale)
            for item, scale in zip(components, scales, strict=True)
        )
        assert 1 - 1e-15 < loss / Fraction(epsilon, 10**9) <= 1


@pytest.mark.parametrize("divisor", [1, 2, 7])
@pytest.mark.parametrize(("lower", "upper"), [(0, 30), (-9, 4), (-8, -3), (5, 12), (-3, 20)])
def test_sensitivity_is_the_largest_contribution(lower, upper, divisor):
    squared_width = (upper - lower) ** 2
    contributions = {
        "sum": lambda x: x,
        "centered_sum": lambda x: 2 * x - lower - upper,
        "centered_square": lambda x: (
            (2 * x - lower - upper) ** 2 // divisor - squared_width // divisor // 2
        ),
    }
    for kind, contribute in contributions.items():
        component = Component(kind, "x", 3, lower, upper, divisor=divisor)
        expected = 3 * max(abs(contribute(x)) for x in range(lower, upper + 1))
        assert compute_sensitivity(component) == expected


@pytest.mark.parametrize(
    "component", [Component("count", "n", 0), Component("sum", "x", 1, lower=0, upper=0)]
)
def test_zero_sensitivity_is_refused_rather_than_released_exactly(component):
    with pytest.raises(InvalidRequestError, match="no noise"):
        add_noise(build_release([component]), [1], parse_epsilon(1))


@pytest.mark.parametrize("epsilon", [0, -1])
def test_invalid_epsilon_is_refused(epsilon):
    with pytest.raises(InvalidRequestError, match="epsilon"):
        add_noise(build_release(), [1], epsilon)


def test_wrong_value_count_is_refused():
    with pytest.raises(ValueError, match="expected 1 exact values"):
        add_noise(build_release(), [1, 2], 1)


def test_exact_sums_cannot_overflow():
    assert MAX_SENSITIVITY * MAX_PATIENT_COUNT < 2**63


def test_saturated_noise_does_not_reveal_the_exact_value():
    release = build_release([Component("count", "n", MAX_SENSITIVITY)])
    outputs = {add_noise(release, [12_345], 1)[0] for _ in range(200)}
    assert {-(2**63), 2**63 - 1} <= outputs
    assert -(2**63) + 12_345 not in outputs


def test_output_is_integers_within_64_bits():
    outputs = [add_noise(build_release(), [2**63 - 1], 10**6)[0] for _ in range(100)]
    assert {type(value) for value in outputs} == {int}
    assert max(outputs) == 2**63 - 1


def draw_wide_samples(sample_count):
    """Return magnitudes, so that a sample that is reused with the other sign is also equal."""
    return [abs(add_noise(WIDE_RELEASE, [0], 1)[0]) for _ in range(sample_count)]


def test_no_sample_is_used_twice_across_threads():
    with ThreadPoolExecutor(4) as pool:
        samples = [value for part in pool.map(draw_wide_samples, [500] * 4) for value in part]
    assert len(set(samples)) == 2_000


def test_each_drawn_sample_perturbs_exactly_one_value(monkeypatch):
    """Number the samples, so that reuse shows whatever the cell, component, scale or thread."""
    numbers = itertools.count(1)

    def build_measurement(scale):
        assert scale == 2**54
        return lambda zeros: [(-1) ** n * (n * 2**34 + 1) for n in [next(numbers) for _ in zeros]]

    monkeypatch.setattr(noise, "_build_measurement", build_measurement)
    monkeypatch.setattr(noise, "_reserve", noise._reserve[:0])
    components = [Component("count", "a", 2**19), Component("count", "b", 2**20)]

    def recover_numbers(cell_count):
        # At epsilon 1 or 1/2, each scale is 2**20 times a factor, and so is each sample's number.
        release, recovered = build_release(components, cell_count=cell_count), []
        for units, factor in [(10**9, 1), (10**9 // 2, 2)] * (5_000 // cell_count):
            noise.refill_reserve(100)
            values = np.abs(add_noise(release, [0] * 2 * cell_count, units))
            recovered += (values // np.repeat([factor, 2 * factor], cell_count)).tolist()
        return recovered

    interval_seconds = sys.getswitchinterval()
    sys.setswitchinterval(1e-6)
    try:
        with ThreadPoolExecutor(4) as pool:
            used = list(itertools.chain(*pool.map(recover_numbers, [1, 1, 7, 500])))
    finally:
        sys.setswitchinterval(interval_seconds)
    unused = [abs(sample) // 2**34 for sample in noise._reserve]
    assert sorted(used + unused) == list(range(1, next(numbers)))


@pytest.mark.filterwarnings("ignore:.*fork.*:DeprecationWarning")
def test_forked_children_share_no_samples_with_their_parent():
    samples = []
    for _ in range(2):
        while noise.refill_reserve(100):
            pass
        reserve_count = len(noise._reserve)
        samples += draw_wide_samples(1)
        assert len(noise._reserve) == reserve_count - 1
        with multiprocessing.get_context("fork").Pool(1) as pool:
            samples += pool.apply(draw_wide_samples, [40])
    samples += draw_wide_samples(40)
    assert len(set(samples)) == len(samples)


def test_noise_has_no_seed():
    assert list(inspect.signature(add_noise).parameters) == ["release", "exact_values", "epsilon"]
    draws = []
    for _ in range(2):
        random.seed(0)
        np.random.seed(0)
        draws.append(add_noise(build_release(cell_count=100), [0] * 100, 1))
    assert draws[0] != draws[1]
