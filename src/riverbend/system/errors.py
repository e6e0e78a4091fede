"""The errors that callers handle. Each crosses the wire under its class name."""

import contextlib
from collections.abc import Iterator


class RiverbendError(Exception):
    """Base class of every error that Riverbend raises for a caller."""


class InvalidRequestError(RiverbendError):
    """The input is malformed, unsupported or past a limit. Nothing was spent."""


class UnaffordableMarginError(InvalidRequestError):
    """A margin costs more than a run may spend now. Only a client raises it."""

    def __init__(self, message: str, best_margins: dict[str, float]) -> None:
        super().__init__(message)
        # By column. best_margin is the least number that is affordable as the margin of all.
        self.best_margins = best_margins
        self.best_margin = max(best_margins.values())


class NotFoundError(RiverbendError):
    """No request, run or dataset has the given identifier."""


class PermissionDeniedError(RiverbendError):
    """The caller's certificate or signature does not authorize the operation."""

    def __init__(self, message: str, is_certificate_invalid: bool = False) -> None:
        super().__init__(message)
        # True if it is revoked or has expired, so that an earlier copy of the call may have passed.
        self.is_certificate_invalid = is_certificate_invalid


class ConflictError(RiverbendError):
    """The operation contradicts committed state, such as a decision that lost a race."""


class NeedsRevisionError(RiverbendError):
    """A request has the SQL rules of an earlier release. Nothing was spent."""


class NeedsImportError(RiverbendError):
    """A statistic relies on what an earlier release's import did not verify."""


class UnavailableError(RiverbendError):
    """The outcome is unknown. Repeating the call is safe."""


class OverloadedError(UnavailableError):
    """The call was refused without effect. Repeat it after retry_after_seconds."""

    def __init__(self, message: str, retry_after_seconds: float = 1.0) -> None:
        super().__init__(message)
        self.retry_after_seconds = retry_after_seconds


@contextlib.contextmanager
def prefix_errors(prefix: str, *other_types: type[Exception]) -> Iterator[None]:
    """Raise the block's InvalidRequestError, or one of other_types, as the former with prefix."""
    error_types: tuple[type[Exception], ...] = (InvalidRequestError, *other_types)
    try:
        yield
    except error_types as error:
        raise InvalidRequestError(f"{prefix}: {error}") from None
