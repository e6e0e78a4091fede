"""Epsilon as an integer count of 1e-9, so that accounting never rounds."""

from decimal import Decimal

from riverbend.migrations.format5.scalars import format_scalar
from riverbend.system.errors import InvalidRequestError

# An epsilon or a budget of 1e9. The sum of two such values fits in a signed 64-bit integer.
MAX_EPSILON_UNITS = 10**18


def validate_epsilon(units: int, name: str = "epsilon", *, allow_zero: bool = False) -> None:
    """Raise InvalidRequestError unless units is a valid epsilon."""
    if units < (0 if allow_zero else 1):
        requirement = "at least 0" if allow_zero else "greater than 0"
        raise InvalidRequestError(f"{name} must be {requirement}, got {format_epsilon(units)}")
    if units > MAX_EPSILON_UNITS:
        raise InvalidRequestError(
            f"{name} must be at most {format_epsilon(MAX_EPSILON_UNITS)}, "
            f"got {format_epsilon(units)}"
        )


def format_epsilon(units: int) -> str:
    """Return units as decimal text without an exponent or trailing zeros."""
    return format_scalar(Decimal(f"{units}e-9"))
