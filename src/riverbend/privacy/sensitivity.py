"""The noise scale of each component of a release. docs/privacy.md has the arguments.

Laplace: the components split a run's epsilon. One patient moves a component's vector, over all its
cells and bins, by at most its L1 sensitivity, so noise of scale sensitivity / e makes it e-DP.

Gaussian: the components split rho = epsilon**2 / 2. Noise of variance L2 sensitivity**2 / (2 r)
makes a vector r-zCDP.
"""

import math
from fractions import Fraction

from riverbend.model.epsilon import UNITS_PER_EPSILON, validate_epsilon
from riverbend.model.release import Component, ReleaseSpec
from riverbend.system.errors import InvalidRequestError

# The aggregates together get this many times the share of the cut-off counts together.
_AGGREGATE_WEIGHTS = {"laplace": 9, "gaussian": 49}


def compute_sensitivity(component: Component) -> int:
    """Return the largest L1 change in component that adding or removing one patient can cause."""
    if component.max_contributions < 1 or component.max_magnitude < 1:
        raise InvalidRequestError(
            f"component {component.label!r} has no positive sensitivity and would get no noise"
        )
    return component.max_contributions * component.max_magnitude


def compute_squared_sensitivity(component: Component) -> Fraction | int:
    """Return the square of the largest L2 change in component that one patient can cause."""
    sensitivity = compute_sensitivity(component)
    if component.max_norm:
        return Fraction(component.max_norm * component.max_magnitude, component.exact_unit) ** 2
    # She adds at most 1 to each cell of a patient count. Elsewhere all her rows can be in one cell.
    return sensitivity if component.kind == "patient_count" else sensitivity**2


def compute_cost_shares(release: ReleaseSpec) -> list[list[int]]:
    """Return each component's share of epsilon or rho, by table, relative to the sum of all shares.

    The cut-off counts split a tenth of epsilon or 2% of rho equally. The other components split
    the remainder by their weights.
    """
    tables, cutoff_count = release.aggregate_tables, len(release.cutoff_components)
    weights = [[component.weight for component in table.components] for table in tables]
    if not cutoff_count:
        return weights
    factor = _AGGREGATE_WEIGHTS[release.mechanism] * cutoff_count
    shares = [[factor * weight for weight in table_weights] for table_weights in weights]
    return [*shares, [sum(map(sum, weights))] * cutoff_count]


def compute_noise_scales(release: ReleaseSpec, epsilon: int) -> list[list[float]]:
    """Return each component's Laplace scale or Gaussian sigma, by table. epsilon is in 1e-9."""
    validate_epsilon(epsilon)
    shares = compute_cost_shares(release)
    total = sum(map(sum, shares))
    return [
        [
            _compute_sigma(compute_squared_sensitivity(component), epsilon, share, total)
            if release.is_gaussian
            else _compute_laplace_scale(compute_sensitivity(component), epsilon, share, total)
            for component, share in zip(table.components, table_shares, strict=True)
        ]
        for table, table_shares in zip(release.tables, shares, strict=True)
    ]


def compute_noise_variances(release: ReleaseSpec, epsilon: int) -> list[list[float]]:
    """Return the variance of each component's noise in one partial, by table."""
    return [
        [
            scale**2 if release.is_gaussian else 2 * match_continuous_scale(scale) ** 2
            for scale in scales
        ]
        for scales in compute_noise_scales(release, epsilon)
    ]


def match_continuous_scale(scale: float) -> float:
    """Return the continuous Laplace scale whose variance equals that of discrete scale."""
    return math.exp(-0.5 / scale) / -math.expm1(-1 / scale)


def compute_omission_scale(release: ReleaseSpec, epsilon: int) -> float:
    """Return the noise scale of the number of omitted patients. See privacy/omissions.py."""
    validate_epsilon(epsilon)
    shares = compute_cost_shares(release)
    total = sum(map(sum, shares))
    if release.is_gaussian:
        aggregate_share = sum(map(sum, shares[: len(release.aggregate_tables)]))
        return _compute_sigma(1, epsilon, aggregate_share, total)
    return _compute_laplace_scale(1, epsilon, shares[0][0], total)


def _compute_laplace_scale(sensitivity: int, epsilon: int, share: int, total: int) -> float:
    """Return the least float scale that costs at most share / total of epsilon."""
    dividend, divisor = sensitivity * UNITS_PER_EPSILON * total, epsilon * share
    scale = dividend / divisor
    numerator, denominator = scale.as_integer_ratio()
    if numerator * divisor < dividend * denominator:
        return math.nextafter(scale, math.inf)
    return scale


def _compute_sigma(
    squared_sensitivity: Fraction | int, epsilon: int, share: int, total: int
) -> float:
    """Return a float sigma that costs at most share / total of rho, and is least within 2 ulps."""
    variance = Fraction(squared_sensitivity * UNITS_PER_EPSILON**2 * total, epsilon**2 * share)
    sigma = math.sqrt(variance)
    while Fraction(sigma) ** 2 < variance:
        sigma = math.nextafter(sigma, math.inf)
    return sigma
