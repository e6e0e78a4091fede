"""Discrete Gaussian noise and its scale. False-alarm rates are 1e-8 or less."""

import math
import os
import random
from fractions import Fraction

import numpy as np
import pytest
from msgspec.structs import replace
from opendp import prelude as opendp
from scipy import stats

from riverbend.model.epsilon import parse_epsilon
from riverbend.model.release import MAX_SENSITIVITY, CellTable, Component
from riverbend.model.statistic import MAX_WEIGHT
from riverbend.privacy import sampler
from riverbend.privacy.accountant import compute_cost, sum_squared_shares
from riverbend.privacy.noise import add_noise
from riverbend.privacy.sensitivity import compute_noise_scales, compute_omission_scale
from riverbend.protocol.budgets import Policy
from tests.privacy.omitted_counts import noise_omitted_count
from tests.privacy.releases import COUNT, build_release

FALSE_ALARM_RATE = 1e-9
CUTOFF = Component("patient_count", "too many rows", 1, cutoff_cause="join")


def build_gaussian_release(components=(COUNT,), cutoff_count=0, cell_count=1):
    release = build_release(components, cell_count=cell_count)
    cutoff_tables = (CellTable((), (CUTOFF,) * cutoff_count, ()),) if cutoff_count else ()
    return replace(release, tables=release.tables + cutoff_tables, noise="gaussian")


def compute_gaussian_p_value(samples, sigma, tail=0.01):
    """Return the p-value of samples against the discrete Gaussian, with end bins of about tail."""
    edges = np.unique(np.floor(np.linspace(-1, 1, 41) * stats.norm.isf(tail) * sigma))
    cumulative = stats.norm.cdf(edges + 0.5, scale=sigma)
    if sigma < 1_000:
        support = np.arange(-20_000, 20_001)
        weights = np.exp(-((support / sigma) ** 2) / 2)
        cumulative = (weights.cumsum() / weights.sum())[np.searchsorted(support, edges)]
    expected = np.diff([0, *cumulative, 1]) * len(samples)
    observed = np.bincount(np.searchsorted(edges, np.float64(samples)), minlength=len(expected))
    return stats.power_divergence(observed, expected, lambda_=0).pvalue


def build_opendp_gaussian(sigma):
    opendp.enable_features("contrib")
    space = opendp.vector_domain(opendp.atom_domain(T="i64")), opendp.l2_distance(T="f64")
    return opendp.m.make_gaussian(*space, sigma)


def test_each_word_size_gives_a_discrete_gaussian():
    sigmas = [0.5, 2.0**22, 0.99, 1.0, 2.0**53, 3.7, 2.0**54, 500.5, 2.0**21.4, 2.0**85]
    all_samples = sampler.sample_gaussian(os.urandom(32), sigmas, [60_000] * len(sigmas))
    rows = np.float64(all_samples).reshape(len(sigmas), -1)
    for samples, sigma in zip(rows, sigmas, strict=True):
        assert compute_gaussian_p_value(samples, sigma) > FALSE_ALARM_RATE
        assert compute_gaussian_p_value(samples, sigma * 0.94) < FALSE_ALARM_RATE
    correlations = np.corrcoef([*rows[:, 1:], *rows[:, :-1]]) - np.eye(2 * len(rows))
    assert np.abs(correlations).max() < 7 / math.sqrt(60_000)


def test_short_partials_have_the_same_distribution():
    samples = np.ravel([sampler.sample_gaussian(os.urandom(32), [1.3], [3]) for _ in range(8_000)])
    assert compute_gaussian_p_value(samples, 1.3) > FALSE_ALARM_RATE
    assert compute_gaussian_p_value(samples, 1.2) < FALSE_ALARM_RATE


def test_tails_are_exact_to_one_in_a_million():
    samples = sampler.sample_gaussian(os.urandom(32), [2.5], [5_000_000])
    assert compute_gaussian_p_value(samples, 2.5, tail=1e-6) > FALSE_ALARM_RATE


def test_distribution_test_detects_rounded_continuous_noise():
    samples = np.rint(np.random.default_rng(0).normal(size=60_000))
    assert compute_gaussian_p_value(samples, 1) < FALSE_ALARM_RATE


@pytest.mark.parametrize("sigma", [2.0**21, 2.0**40, 2.0**70])
def test_the_low_bits_of_wide_noise_are_uniform(sigma):
    samples = sampler.sample_gaussian(os.urandom(32), [sigma], [30_000])
    counts = np.bincount((samples % 64).astype(np.int64), minlength=64)
    assert stats.chisquare(counts).pvalue > FALSE_ALARM_RATE


@pytest.mark.parametrize("sigma", [0.7, 33.3, 2.0**45])
def test_samples_have_the_distribution_of_opendp(sigma):
    expected = np.abs(build_opendp_gaussian(sigma)([0] * 40_000))

    def compute_p_value(sampled_sigma):
        samples = sampler.sample_gaussian(os.urandom(32), [sampled_sigma], [40_000])
        return stats.ks_2samp(np.abs(samples), expected).pvalue

    assert compute_p_value(sigma) > FALSE_ALARM_RATE > compute_p_value(sigma * 0.88)


@pytest.mark.parametrize("bits", [64, 128, 192])
def test_the_sampled_sigma_is_at_least_the_requested_one(bits):
    source, generator = sampler._Sampler(bytes(32), bits), random.Random(0)
    for exponent in [0, *(generator.uniform(-25, 0) for _ in range(500))]:
        sigma = sampler._MAX_SIGMAS[bits] * 2**exponent
        coefficient, divisor, center = sampler._choose_gaussian_parameters(source, sigma)
        assert divisor == coefficient * (2 * center + 1) <= source.max_divisor
        assert 1 <= Fraction(source.base_scale - 1, 2 * coefficient) / Fraction(sigma) ** 2 < 1.001


def test_sensitivities_and_shares():
    components = [
        Component("patient_count", "patients", 9),
        Component("count", "rows", 9),
        Component("sum", "x", 3, lower=-7, upper=2, weight=47),
    ]
    release = build_gaussian_release(components, cutoff_count=2, cell_count=10_000)
    scales = compute_noise_scales(release, parse_epsilon("0.5"))
    expected = [6 / math.sqrt(0.02), 18 / math.sqrt(0.02), 42 / math.sqrt(0.94)]
    assert scales == [pytest.approx(expected), pytest.approx([20, 20])]
    values = add_noise(release, [0] * 30_002, parse_epsilon("0.5"), os.urandom(32))
    for samples, sigma in zip(np.reshape(values[:-2], (3, -1)), expected, strict=True):
        assert compute_gaussian_p_value(samples, sigma) > FALSE_ALARM_RATE
    pairs = zip([*scales[0], *scales[1]], [3.0, 9.0, 21.0, 1.0, 1.0], strict=True)
    assert sum(build_opendp_gaussian(sigma).map(l2) for sigma, l2 in pairs) == pytest.approx(0.125)


def test_neither_a_counted_nor_an_omitted_patient_loses_more_than_the_charged_rho():
    generator = random.Random(0)
    for _ in range(1_000):
        components = [
            Component("count", "n", generator.randint(1, MAX_SENSITIVITY), weight=weight)
            for weight in generator.choices([1, 7, MAX_WEIGHT], k=generator.randint(1, 7))
        ]
        release = build_gaussian_release(components, generator.randint(0, 3))
        epsilon = generator.randint(1, 10 ** generator.randint(1, 12))
        sigmas, *cutoff_sigmas = compute_noise_scales(release, epsilon)
        cutoff_loss = sum(Fraction(sigma) ** -2 for items in cutoff_sigmas for sigma in items)
        pairs = zip(components, sigmas, strict=True)
        counted_loss = sum((item.max_contributions / Fraction(sigma)) ** 2 for item, sigma in pairs)
        omitted_loss = Fraction(compute_omission_scale(release, epsilon)) ** -2
        cost = compute_cost(Policy(accountant="zcdp"), epsilon, sum_squared_shares(release))
        for loss in (counted_loss + cutoff_loss, omitted_loss + cutoff_loss):
            assert 1 - 1e-14 < loss / Fraction(epsilon, 10**9) ** 2 <= 1
            assert loss <= Fraction(cost, 10**12)


def test_the_omitted_count_has_gaussian_noise():
    release, epsilon = build_gaussian_release(cutoff_count=1), parse_epsilon("0.1")
    samples = [noise_omitted_count(release, 7, epsilon, os.urandom(32)) - 7 for _ in range(4_000)]
    assert compute_gaussian_p_value(samples, 10 / math.sqrt(0.98)) > FALSE_ALARM_RATE


def test_extreme_scales_saturate_or_add_nothing():
    components = [Component("count", "n", MAX_SENSITIVITY)] + [
        replace(COUNT, weight=MAX_WEIGHT)
    ] * 127
    release = build_gaussian_release(components, cutoff_count=1)
    outputs = {add_noise(release, [12_345] * 129, 1, os.urandom(32))[0] for _ in range(40)}
    assert {-(2**63), 2**63 - 1} <= outputs
    assert add_noise(build_gaussian_release(), [5], 10**18, os.urandom(32)) == [5]
