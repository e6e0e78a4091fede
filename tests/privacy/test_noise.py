"""The noise and its scale. False-alarm rates are 1e-8 or less."""

import collections
import itertools
import math
import os
import random
from fractions import Fraction

import msgspec
import numpy as np
import pytest
from opendp import prelude as opendp
from scipy import stats

from riverbend.model.epsilon import parse_epsilon
from riverbend.model.release import MAX_PATIENT_COUNT, MAX_SENSITIVITY, Component
from riverbend.privacy import noise, sampler
from riverbend.privacy.sensitivity import compute_noise_scales, compute_sensitivity
from riverbend.system.errors import InvalidRequestError
from tests.privacy.releases import COUNT, build_release

FALSE_ALARM_RATE = 1e-9


def add_noise(release, exact_values, epsilon):
    return noise.add_noise(release, exact_values, epsilon, os.urandom(32))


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


@pytest.mark.parametrize("scale", [2**43, 2**45], ids=["64-bit words", "128-bit words"])
def test_wide_noise_is_discrete_laplace(scale):
    release = build_release([Component("count", "wide", scale // 2**20)], cell_count=10_000)
    units = parse_epsilon("0.000000954")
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


@pytest.mark.parametrize("scale", [0.7, 33.3, 2.0**50])
def test_samples_have_the_distribution_of_opendp(scale):
    opendp.enable_features("contrib")
    space = opendp.vector_domain(opendp.atom_domain(T="i64")), opendp.l1_distance(T="i64")
    expected = np.abs(opendp.m.make_laplace(*space, scale)([0] * 60_000))

    def compute_p_value(sampled_scale):
        samples = sampler.sample_laplace(os.urandom(32), [sampled_scale], [60_000])
        return stats.ks_2samp(np.abs(samples.astype(np.int64)), expected).pvalue

    assert compute_p_value(scale) > FALSE_ALARM_RATE > compute_p_value(scale * 0.85)


def test_tails_are_exact_to_one_in_a_million():
    samples = sampler.sample_laplace(os.urandom(32), [1.0], [10_000_000])
    edges = np.arange(-14, 14)
    probabilities = np.diff([0, *stats.dlaplace(1).cdf(edges), 1])
    observed = np.bincount(np.searchsorted(edges, samples), minlength=len(probabilities))
    assert stats.power_divergence(observed, probabilities * len(samples), lambda_=0).pvalue > 1e-9


def list_accepted_trials(words):
    """Follow the sampler's definition one word at a time."""
    accepted, trial, rejected_count = [], [], 0
    for word in words:
        if not trial or word < trial[-1]:
            trial.append(word)
        elif len(trial) % 2:
            accepted.append((trial[0], rejected_count))
            trial, rejected_count = [], 0
        else:
            trial, rejected_count = [], rejected_count + 1
    return accepted


@pytest.mark.parametrize("bound", [1, 2, 5, 2**54, 2**118])
def test_vectorized_trials_equal_sequential_ones(bound):
    generator = random.Random(bound)
    for length in range(1, 300):
        words = [generator.randrange(bound) for _ in range(length)]
        array = np.array(words, np.uint64 if bound < 2**64 else object)
        trials = list(zip(*sampler._find_accepted_trials(array), strict=True))
        assert trials == list_accepted_trials(words)


def test_wide_words_compare_as_integers():
    limbs = np.random.default_rng(0).choice(np.uint64([0, 1, 2**63, 2**64 - 1]), (2_000, 3))
    words = list(map(tuple, limbs.tolist()))
    assert sampler._mark_descents(limbs).tolist() == [b < a for a, b in itertools.pairwise(words)]


def test_all_sequences_of_small_words_give_exactly_a_geometric_distribution():
    # With words below 4, a rejected trial takes at most 5 words and an accepted one 4.
    bound, length, counts = 4, 9, collections.Counter()
    for words in itertools.product(range(bound), repeat=length):
        for remainder, quotient in list_accepted_trials(words)[:1]:
            counts[remainder + bound * quotient] += 1
    for value in range(2 * bound):
        assert Fraction(counts[value], bound**length) == (1 - Fraction(1, bound)) ** value / bound


def test_a_trial_continues_in_the_words_that_are_drawn_next(monkeypatch):
    words = iter([[5, 3, 4, 9], [8], [7, 7]])
    monkeypatch.setattr(sampler._Sampler, "_draw_words", lambda *_: np.uint64(next(words)))
    assert sampler._Sampler(bytes(32), 64).draw_geometric(1).tolist() == [9 + 2**54]


@pytest.mark.parametrize("scale", [0.25, 1.0, 33.3, 2.0**44, 2.0**45])
def test_the_sampled_scale_is_at_least_the_requested_one(scale, monkeypatch):
    def draw_geometric(self, count):
        return np.array([(self.base_scale - 1) // Fraction(scale), 0], object)

    # The sample is 1 only if the divisor is at most (T - 1) / scale.
    monkeypatch.setattr(sampler._Sampler, "draw_geometric", draw_geometric)
    assert sampler.sample_laplace(bytes(32), [scale], [1]).tolist() == [1]


def test_no_two_values_of_a_partial_share_a_sample():
    samples = sampler.sample_laplace(bytes(32), [2.0**44] * 3, [5_000] * 3)
    assert len(set(np.abs(samples))) == 15_000


def test_noise_repeats_only_while_every_input_is_unchanged():
    inputs = [bytes(32), b"rows", b"engine", b"run"]

    def draw_partial(arguments, mechanism="laplace", epsilon=1):
        key, salt = noise.derive_randomness(*arguments, mechanism, epsilon)
        return salt, noise.add_noise(build_release(cell_count=20), [0] * 20, 1, key)

    salt, values = draw_partial(inputs)
    assert draw_partial(inputs) == (salt, values)
    for index in range(len(inputs)):
        other_salt, other_values = draw_partial([*inputs[:index], b"x" * 32, *inputs[index + 1 :]])
        assert other_salt != salt
        assert not set(other_values) & set(values)
    assert draw_partial([bytes(32), b"row", b"sengine", b"run"])[0] != salt
    for other_salt, other_values in (
        draw_partial(inputs, "gaussian"),
        draw_partial(inputs, epsilon=2),
    ):
        assert other_salt != salt
        assert not set(other_values) & set(values)


def test_noise_does_not_depend_on_the_exact_values():
    first, second = (noise.add_noise(build_release(), [n], 10**6, bytes(32)) for n in (0, 77))
    assert second[0] - first[0] == 77


def test_a_missing_secret_is_refused():
    with pytest.raises(ValueError, match="noise_secret has 0 bytes"):
        noise.derive_randomness(b"", b"rows", b"engine", b"run", "laplace", 1)
