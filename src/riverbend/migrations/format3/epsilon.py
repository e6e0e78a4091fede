"""Epsilon as an integer count of 1e-9."""

from decimal import Decimal

from riverbend.system.errors import InvalidRequestError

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
    return f"{Decimal(units).scaleb(-9).normalize():f}"
