"""The Laplace scale of each component of a release.

A run's epsilon is split among the components of all tables. One patient moves a component's vector,
over all its cells and bins, by at most its sensitivity in L1 norm, so noise of scale
sensitivity / e makes that vector e-DP, and the partial is DP at the sum of the components' e.
"""

import math

from riverbend.model.epsilon import UNITS_PER_EPSILON, validate_epsilon
from riverbend.model.release import Component, ReleaseSpec
from riverbend.system.errors import InvalidRequestError

# The aggregates together get this many times the epsilon of the cut-off counts together.
_AGGREGATE_WEIGHT = 9


def compute_sensitivity(component: Component) -> int:
    """Return the largest L1 change in component that adding or removing one patient can cause."""
    if component.max_contributions < 1 or component.max_magnitude < 1:
        raise InvalidRequestError(
            f"component {component.label!r} has no positive sensitivity and would get no noise"
        )
    return component.max_contributions * component.max_magnitude


def compute_epsilon_shares(release: ReleaseSpec) -> list[list[int]]:
    """Return each component's share, by table. It spends epsilon * share / the sum of all shares.

    The cut-off counts split a tenth of epsilon equally, and the other components the remainder.
    """
    tables, cutoff_count = release.aggregate_tables, len(release.cutoff_components)
    shares = [[_AGGREGATE_WEIGHT * cutoff_count or 1] * len(table.components) for table in tables]
    return [*shares, [sum(map(len, shares))] * cutoff_count] if cutoff_count else shares


def compute_noise_scales(release: ReleaseSpec, epsilon: int) -> list[list[float]]:
    """Return the scale of each component, by table. epsilon is in units of 1e-9."""
    validate_epsilon(epsilon)
    shares = compute_epsilon_shares(release)
    multiplier = UNITS_PER_EPSILON * sum(map(sum, shares))
    return [
        [
            _divide_rounding_up(compute_sensitivity(component) * multiplier, epsilon * share)
            for component, share in zip(table.components, table_shares, strict=True)
        ]
        for table, table_shares in zip(release.tables, shares, strict=True)
    ]


def _divide_rounding_up(dividend: int, divisor: int) -> float:
    """Return the least float that is not below dividend / divisor."""
    quotient = dividend / divisor
    numerator, denominator = quotient.as_integer_ratio()
    if numerator * divisor < dividend * denominator:
        return math.nextafter(quotient, math.inf)
    return quotient


def compute_omission_scale(release: ReleaseSpec, epsilon: int) -> float:
    """Return the noise scale of the number of omitted patients. See privacy/omissions.py."""
    sensitivity = compute_sensitivity(release.tables[0].components[0])
    # The rounding of the quotient must not narrow the noise.
    return compute_noise_scales(release, epsilon)[0][0] / sensitivity * (1 + 1e-9)
