"""Partials of several draws: what is drawn, how it is encoded, and how it is merged."""

import hashlib
import math
import os
import random
from types import SimpleNamespace

import numpy as np
import pytest

from riverbend.aggregator.verification import verify_draws
from riverbend.audit.lines import read_plaintext, write_plaintext
from riverbend.privacy.noise import add_noise
from riverbend.privacy.refinement import plan_draws
from riverbend.protocol.values import (
    MAX_RESULT_VALUE_COUNT,
    Draw,
    count_max_draws,
    merge_draws,
    pack_draws,
    pack_values,
    unpack_draws,
)
from riverbend.system.errors import InvalidRequestError, PermissionDeniedError
from tests.privacy.releases import build_release
from tests.privacy.test_gaussian_noise import build_gaussian_release

DRAWS = [Draw("0a" * 16, 3, [100, -(2**63)], 25), Draw("0b" * 16, 4, [0, -(2**63)], 0)]


@pytest.mark.parametrize(
    ("is_gaussian", "stored_epsilons", "max_draw_count", "expected"),
    [
        (True, [], 8, ([], 13)),
        (True, [5], 8, ([0], 12)),
        (True, [3, 12, 4], 8, ([0, 1, 2], 0)),
        (True, [3, 1, 4], 3, ([0, 2], 12)),
        (True, [12], 1, ([], 13)),
        (False, [12, 12], 8, ([], 13)),
        (False, [13, 20, 5], 8, ([1], 0)),
    ],
)
def test_plan(is_gaussian, stored_epsilons, max_draw_count, expected):
    assert plan_draws(is_gaussian, 13, stored_epsilons, max_draw_count) == expected


def test_a_plan_reaches_its_epsilon_and_never_costs_more_than_a_fresh_run():
    generator = random.Random(0)
    for _ in range(2_000):
        stored = [generator.randint(1, 10**9) for _ in range(generator.randint(0, 12))]
        epsilon, max_count = generator.randint(1, 3 * 10**9), generator.randint(1, 8)
        indexes, fresh_epsilon = plan_draws(True, epsilon, stored, max_count)
        reused = sum(stored[index] ** 2 for index in indexes)
        assert reused + fresh_epsilon**2 >= epsilon**2
        assert not fresh_epsilon or reused + (fresh_epsilon - 1) ** 2 < epsilon**2
        assert len(indexes) + bool(fresh_epsilon) <= max_count


def test_draws_never_take_a_result_past_its_limit():
    assert count_max_draws(10, 12) == 8
    assert count_max_draws(100_000, 160) == 1
    assert count_max_draws(5_000, 1_000) * 5_000_000 <= MAX_RESULT_VALUE_COUNT


def test_encoding():
    header = "0301" + "0a" * 16 + "0300000000000000"
    assert (
        pack_draws([Draw("0a" * 16, 3, [1], -2)]).hex() == header + pack_values([1], -2)[1:].hex()
    )
    assert unpack_draws(pack_draws(DRAWS), "ff" * 16, 9) == DRAWS
    assert unpack_draws(pack_values([1], 2), "ff" * 16, 9) == [Draw("ff" * 16, 9, [1], 2)]
    plaintext = os.urandom(16) + pack_draws(DRAWS)
    assert read_plaintext(write_plaintext(plaintext)) == plaintext


def test_malformed_draws_are_refused():
    data, first = pack_draws(DRAWS), pack_draws(DRAWS[:1])[2:]
    zero_epsilon = b"\3\1" + first[:16] + bytes(8) + first[24:]
    for item in (
        b"\3",
        b"\3\0",
        b"\3\1" + first[:24],
        data[:-1],
        b"\3\2" + first * 2,
        zero_epsilon,
    ):
        with pytest.raises(InvalidRequestError):
            unpack_draws(item)


def test_several_laplace_draws_are_refused():
    plaintext, run = bytes(16) + pack_draws(DRAWS), SimpleNamespace(compute_id=str, epsilon=5)
    partial = SimpleNamespace(owner="hospital-01", commitment=hashlib.sha256(plaintext).digest())
    assert verify_draws(plaintext, partial, build_gaussian_release(cell_count=2), run) == DRAWS
    with pytest.raises(PermissionDeniedError, match="several Laplace draws"):
        verify_draws(plaintext, partial, build_release(cell_count=2), run)


def test_draws_are_weighted_by_rho_in_exact_arithmetic():
    assert merge_draws(DRAWS) == Draw("0b" * 16, 5, [36, -(2**63)], 9)
    ties = [Draw("", 1, [0, 1, -1, -2], 0), Draw("", 1, [1, 2, 0, -1], 0)]
    assert merge_draws(ties).values == [0, 2, 0, -2]


def test_refined_draws_have_the_variance_of_one_draw_at_their_total_rho():
    release, epsilons = build_gaussian_release(cell_count=100_000), []
    for target in (10**6, 3 * 10**6, 5 * 10**6):
        epsilons.append(plan_draws(True, target, epsilons, 8).fresh_epsilon)
    merged = merge_draws(
        [
            Draw("", item, add_noise(release, [7] * 100_000, item, os.urandom(32)), 0)
            for item in epsilons
        ]
    )
    assert merged.epsilon == 5 * 10**6
    assert np.mean(merged.values) == pytest.approx(7, abs=6 * 200 / math.sqrt(100_000))
    assert np.std(merged.values) == pytest.approx(200, rel=6 / math.sqrt(200_000))
