"""The refusal of a run whose padding would pass its deadline."""

import math

from riverbend.system.errors import RiverbendError

# The time that a run needs outside the scheduler: for admission, its debit and its delivery.
_RELEASE_SECONDS = 2


class DeadlineError(RiverbendError):
    """A run's padded time would end after its deadline, so it is not started."""

    def __init__(self, message: str, padded_seconds: float = 0.0) -> None:
        super().__init__(message)
        # How long the run usually takes at an idle hospital.
        self.padded_seconds = padded_seconds


def compute_deadline_seconds(padded_seconds: float) -> int:
    """Return the deadline that a researcher should give a run that is padded to padded_seconds."""
    return math.ceil(padded_seconds + _RELEASE_SECONDS)
