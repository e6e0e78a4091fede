"""Epsilon as an integer count of 1e-9, so that accounting never rounds."""

from decimal import Decimal

from riverbend.model.scalars import format_scalar, parse_decimal
from riverbend.system.errors import InvalidRequestError

UNITS_PER_EPSILON = 10**9
# An epsilon or a budget of 1e9. The sum of two such values fits in a signed 64-bit integer.
MAX_EPSILON_UNITS = 10**18


def parse_epsilon(
    value: str | Decimal | int | float, name: str = "epsilon", *, allow_zero: bool = False
) -> int:
    """Return value in units of 1e-9. A float is read as its shortest decimal text.

    name labels the value in error messages. allow_zero admits 0, as for an allowance.
    """
    numerator, denominator = parse_decimal(value, name).as_integer_ratio()
    units = numerator * UNITS_PER_EPSILON // denominator
    validate_epsilon(units, name, allow_zero=allow_zero)
    return units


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


def to_decimal(units: int) -> Decimal:
    """Return units as an exact Decimal, such as Decimal("0.1") for 100_000_000."""
    return Decimal(format_epsilon(units))
