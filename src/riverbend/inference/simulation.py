"""A whole fit in one process, for dry runs and for measurements of accuracy."""

import os
from collections.abc import Callable
from typing import Any

import numpy as np
from numpy.typing import NDArray

from riverbend.inference.newton import plan_round
from riverbend.inference.regression import (
    ModelEstimate,
    estimate_cohort_size,
    estimate_model,
    find_early_failure,
)
from riverbend.inference.rounds import Round, list_noise_variances
from riverbend.inference.strata import combine_round
from riverbend.model.design import FIT_ROUND, build_design, split_epsilon
from riverbend.model.release import ReleaseSpec
from riverbend.model.statistic import Statistic
from riverbend.privacy.noise import add_noise
from riverbend.privacy.sampler import KEY_BYTES


def simulate_rounds(
    statistic: Statistic,
    release: ReleaseSpec,
    compute_totals: Callable[[dict[str, str]], NDArray[np.int64]],
    epsilon: int,
    hospital_count: int,
    generate_bytes: Callable[[int], bytes] = os.urandom,
) -> tuple[list[Round], ModelEstimate]:
    """Return a fit's rounds and estimate.

    compute_totals gives a row of exact values for each hospital, or the total of equal hospitals.
    """
    design, zeros = build_design(statistic), [0] * release.value_count
    rounds: list[Round] = []
    size = estimate_cohort_size(statistic, release, epsilon, hospital_count)
    for units in split_epsilon(statistic, epsilon):
        if len(rounds) == 1 and (failure := find_early_failure(design, rounds[0], size)):
            return rounds, ModelEstimate({}, failure)
        parameters = plan_round(design, rounds) | {FIT_ROUND: str(len(rounds) + 1)}
        keys = (generate_bytes(KEY_BYTES) for _ in range(hospital_count))
        partials = np.array([add_noise(release, zeros, units, key) for key in keys], float)
        exact = np.atleast_2d(compute_totals(parameters))
        partials += exact / hospital_count if len(exact) == 1 else exact
        variances = list_noise_variances(release, units, hospital_count)
        rounds.append(combine_round(design, parameters, partials.tolist(), variances, rounds))
    return rounds, estimate_model(design, rounds)


def simulate_fit(*arguments: Any) -> ModelEstimate:
    """Return the estimate of simulate_rounds."""
    return simulate_rounds(*arguments)[1]
