"""Names the identity of a paid operation in each error that leaves its outcome unknown."""

import contextlib
from collections.abc import Iterator

from riverbend.system.errors import NotFoundError, OverloadedError, UnavailableError

_SAFE_REPETITION = "repeating it is safe"


def add_repetition_advice(error: UnavailableError, argument: str) -> UnavailableError:
    """Return error with the argument that makes a repetition free, in place of any earlier one."""
    cause, advice, _ = str(error).partition(_SAFE_REPETITION)
    return UnavailableError(f"{cause}{advice or f'; {_SAFE_REPETITION}'} with {argument}")


@contextlib.contextmanager
def advise_repetition(argument: str, *, is_atomic: bool = False) -> Iterator[None]:
    """Add argument to an UnavailableError of the block.

    OverloadedError promises that nothing was spent, so it passes only if is_atomic: the block then
    has no effect unless its last call succeeds.
    """
    try:
        yield
    except UnavailableError as error:
        if is_atomic and isinstance(error, OverloadedError):
            raise
        raise add_repetition_advice(error, argument) from None


@contextlib.contextmanager
def report_lost_run() -> Iterator[None]:
    """The block awaits an admitted run, so a NotFoundError means that it needs a new submission."""
    try:
        yield
    except NotFoundError as error:
        raise UnavailableError(f"a restore of the hub has lost the run ({error})") from None
