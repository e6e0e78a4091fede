"""The Laplace scale of each component of a release.

A run's epsilon is split equally among the m components of all tables. One patient moves a
component's vector, over all its cells and bins, by at most its sensitivity in L1 norm, so noise of
scale sensitivity * m / epsilon makes that vector (epsilon / m)-DP and the partial epsilon-DP.
"""

import math

from riverbend.model.epsilon import UNITS_PER_EPSILON, validate_epsilon
from riverbend.model.release import Component, ReleaseSpec
from riverbend.system.errors import InvalidRequestError


def compute_sensitivity(component: Component) -> int:
    """Return the largest L1 change in component that adding or removing one patient can cause."""
    if component.max_contributions < 1 or component.max_magnitude < 1:
        raise InvalidRequestError(
            f"component {component.label!r} has no positive sensitivity and would get no noise"
        )
    return component.max_contributions * component.max_magnitude


def compute_noise_scales(release: ReleaseSpec, epsilon: int) -> list[list[float]]:
    """Return the scale of each component, by table. epsilon is in units of 1e-9."""
    validate_epsilon(epsilon)
    multiplier = UNITS_PER_EPSILON * sum(len(table.components) for table in release.tables)
    return [
        [
            _divide_rounding_up(compute_sensitivity(component) * multiplier, epsilon)
            for component in table.components
        ]
        for table in release.tables
    ]


def _divide_rounding_up(dividend: int, divisor: int) -> float:
    """Return the least float that is not below dividend / divisor."""
    quotient = dividend / divisor
    numerator, denominator = quotient.as_integer_ratio()
    if numerator * divisor < dividend * denominator:
        return math.nextafter(quotient, math.inf)
    return quotient
