"""A round of a Cox model in which each hospital has its own baseline hazard.

All hospitals get the same parameters, but each releases its own sums. So the level of a hospital's
hazard is removed by scaling its expected events, and its shape by a profile of its own periods.
See journal/strata-and-entry.md.
"""

import dataclasses
from collections.abc import Mapping, Sequence

import numpy as np

from riverbend.inference.periods import Array
from riverbend.inference.rounds import Round, build_information_basis, build_round
from riverbend.model.design import Design

# A hospital's level tends to the common one once its expected events are within this many
# deviations of their noise.
_MIN_DEVIATIONS = 2


def combine_round(
    design: Design,
    parameters: Mapping[str, object],
    partials: Sequence[Sequence[float]],
    noise_variances: Sequence[float],
    earlier_rounds: Sequence[Round],
    data_version: object = None,
) -> Round:
    """Return a round from each hospital's partial. noise_variances are those of their total."""
    totals = list(map(sum, zip(*partials, strict=True)))
    pooled = build_round(design, parameters, totals, noise_variances, earlier_rounds, data_version)
    if not design.formula.is_stratified or len(partials) == 1:
        return pooled
    variances = [variance / len(partials) for variance in noise_variances]
    strata = [build_round(design, parameters, item, variances, []) for item in partials]
    return _stratify_round(design, pooled, strata)


def _stratify_round(design: Design, pooled: Round, strata: Sequence[Round]) -> Round:
    """Return pooled with the score and the information within strata. Its periods stay common."""
    size, basis = design.feature_count, build_information_basis(design)
    is_information = basis.any(axis=(1, 2))
    # The first row of the information has the expected events times each feature.
    first_row = slice(size, 2 * size)
    total = max(pooled.sums[size], np.sqrt(pooled.variances[size]))
    common_means = np.clip(pooled.sums[first_row][1:] / total, -1, 1)
    level = max(pooled.sums[0] + total, np.sqrt(pooled.variances[0])) / total
    sums, variances = pooled.sums.copy(), pooled.variances.copy()
    sums[:size] = variances[:size] = sums[is_information] = variances[is_information] = 0
    offsets: Array = np.zeros((size - 1, size - 1))
    resolution_errors: Array = np.zeros(size - 1)
    score_variances: Array = np.zeros(size - 1)
    for item in strata:
        assert item.profile
        expected, noise = item.sums[first_row], item.variances[first_row]
        divisor = max(expected[0], 0) ** 2 + _MIN_DEVIATIONS**2 * noise[0]
        gain = max(expected[0], 0) / divisor
        excess = (item.sums[0] + expected[0]) / level - expected[0]
        ratio = max(1 + gain * excess, 0)
        differences = gain * (expected[1:] - common_means * expected[0])
        differences = np.clip(differences, -1 - common_means, 1 - common_means)
        difference_variances = (noise[1:] + common_means**2 * noise[0]) / divisor
        # The events that the ratio leaves unexplained, by noise or by its shrinkage.
        remainder = (level * (excess - (ratio - 1) * expected[0])) ** 2
        remainder += item.variances[0] + (level * ratio - 1) ** 2 * noise[0]
        level_variances = remainder * (differences**2 + difference_variances)

        sums[:size] += item.sums[:size] - (ratio - 1) * expected
        variances[:size] += item.variances[:size] + (ratio - 1) ** 2 * noise
        variances[1:size] += level_variances
        sums[is_information] += ratio * item.sums[is_information]
        variances[is_information] += ratio**2 * item.variances[is_information]
        between = max(expected[0], 0) * np.outer(differences, differences)
        offsets += ratio * (item.profile.information_offsets + between)
        resolution_errors += item.profile.resolution_errors
        score_variances += item.profile.score_variances + level_variances
    assert pooled.profile
    profile = pooled.profile._replace(
        information_offsets=offsets,
        resolution_errors=resolution_errors,
        score_variances=score_variances,
    )
    return dataclasses.replace(pooled, sums=sums, variances=variances, profile=profile)
