"""The events of each level of a categorical term, which limit what a fit can say about its effect.

Noise is symmetric on the scale of events, but a coefficient is their logarithm. So a Wald interval
is too short toward fewer events, and has no valid end if noise could explain all of them.
"""

import itertools
import math
from collections.abc import Iterator
from typing import NamedTuple

import numpy as np

from riverbend.inference.periods import Array
from riverbend.inference.rounds import PooledRounds

# A level's events must exceed this many deviations of their noise for two finite confidence limits.
# That is more than a 95% interval needs, since a fit converges more often if noise adds events.
_MIN_DEVIATIONS = 3
# A level's variance covers a loss of this many deviations, up to that share of its events.
_MARGIN_DEVIATIONS, _MAX_LOST_SHARE = 2.5, 0.75


class Level(NamedTuple):
    """`added_variance` is what the Wald variance of the level's linear predictor lacks."""

    # The change of the features' coefficients that raises that predictor alone by 1.
    direction: Array
    added_variance: float
    # The signs of the infinite ends of that predictor's interval.
    unbounded_signs: tuple[int, ...]


def list_levels(pooled: PooledRounds, information: Array, dispersion: float) -> list[Level]:
    """Return the levels of all categorical terms, with their references, for a log or logit.

    A numeric term has two, in which a patient has the weight of her distance from either bound.
    Its coefficient is infinite too if one of them has no events.
    """
    if pooled.design.model.family == "linear":
        return []
    directions = _list_directions(pooled)
    return [_measure_level(pooled, information, dispersion, item) for item in directions]


def _list_directions(pooled: PooledRounds) -> Iterator[Array]:
    constant, *features = np.eye(pooled.design.feature_count)
    pairs = zip(pooled.design.covariates, features, strict=True)
    indicators = ((item, (constant + feature) / 2) for item, feature in pairs)
    for _, group in itertools.groupby(indicators, lambda pair: pair[0].column):
        directions = [direction for _, direction in group]
        yield from (*directions, constant - sum(directions))


def _measure_level(
    pooled: PooledRounds, information: Array, dispersion: float, direction: Array
) -> Level:
    weight, score = information[0] @ direction, pooled.score @ direction
    if weight <= 0:
        return Level(direction, 0, (-1, 1))
    score_variance = direction @ pooled.score_covariance @ direction
    weight_variance = pooled.compute_step_covariance(direction)[0, 0]
    probability = 0.0
    if pooled.design.model.family == "logistic":
        predictor = direction @ information @ pooled.last.coefficients / weight
        probability = 1 / (1 + math.exp(-np.clip(predictor, -20, 20)))
    # This is the level's events or, if they are the majority, its non-events, times `slope`.
    slope = 1 - probability if probability < 0.5 else -probability
    count = weight + slope * score
    count_deviation = math.sqrt(slope**2 * score_variance + weight_variance)
    signs = () if count > _MIN_DEVIATIONS * count_deviation else (-1 if slope > 0 else 1,)
    count = max(count, weight * (1 - _MAX_LOST_SHARE))
    step_variance = score_variance + weight_variance * (score / weight) ** 2
    share = _MARGIN_DEVIATIONS * abs(slope) * math.sqrt(step_variance) / count
    share = min(share, _MAX_LOST_SHARE)
    variance = step_variance * (math.log1p(-share) / share / count) ** 2 + dispersion / count
    wald_variance = step_variance / weight**2 + dispersion / weight
    return Level(direction, max(variance - wald_variance, 0), signs)
