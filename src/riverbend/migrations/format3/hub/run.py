"""A run, as the state, the feed and the archives hold it."""

import bisect
import enum
from typing import Final, Literal

import msgspec

from riverbend.migrations.format3.hub_calls import LOST_RESULT_MESSAGE, RunState
from riverbend.migrations.format3.items import Item
from riverbend.system.errors import ConflictError

PENDING, ACCEPTED, DELIVERED = "pending", "accepted", "delivered"
# An accepted claim whose partial can never arrive. It may have left, so it stays charged.
VALUE_LOST = "lost"
CHARGED_ANSWERS = (ACCEPTED, DELIVERED, VALUE_LOST)
# The state of a run that may have had a result, which the hub has lost with its disks.
LOST_STATE: Final = "result_lost"


class Stage(enum.IntEnum):
    """The progress of a running run toward its closure at the deadline."""

    OPEN = 0
    # The deadline has passed. Only a run from an earlier epoch stays in this stage.
    EXPIRED = 1
    # The exclusions have been sent to the witnesses.
    ANNOUNCED = 2
    # The run is "delivering". A removed owner may have contributed to it in a lost history.
    SUSPENDED = 3


class Run(msgspec.Struct, array_like=True, gc=False):
    """answers and partials are parallel to owners. signed is the encoded, signed RunDocument."""

    sequence: int
    id: str
    researcher: str
    signed: bytes
    admitted_at: int
    deadline_milliseconds: int
    # The part of the deadline that had passed at admission.
    waited_milliseconds: int
    owners: list[str]
    answers: list[str]
    partials: list[Item | None]
    state: RunState | Literal["result_lost"] = "running"
    stage: Stage = Stage.OPEN
    # The pending owners whose envelope may have been accepted in a lost history.
    doubtful_owners: list[str] = []

    @property
    def is_final(self) -> bool:
        """Whether no answer can change the run."""
        return self.state not in ("running", "delivering")

    def get_owner_index(self, owner: str) -> int:
        """Return the index of one of the run's owners, which clients usually sort."""
        index = bisect.bisect_right(self.owners, owner) - 1
        return index if index >= 0 and self.owners[index] == owner else self.owners.index(owner)

    def get_answer(self, owner: str) -> str:
        """Return the answer of one of the run's owners."""
        return self.answers[self.get_owner_index(owner)]

    def is_charged(self, owner: str) -> bool:
        """Return whether the claim of one of the run's owners was accepted."""
        return self.get_answer(owner) in CHARGED_ANSWERS

    def list_owners(self, answer: str) -> list[str]:
        """Return the owners that have the given answer."""
        return [
            name for name, item in zip(self.owners, self.answers, strict=True) if item == answer
        ]


def build_loss_error(run_id: str) -> ConflictError:
    """Return the refusal to read or repeat a run whose result the hub has lost."""
    return ConflictError(
        f"{LOST_RESULT_MESSAGE} that run {run_id} may have had, and does not compute it again; "
        "any debits stay charged, and a run with another idempotency_key is charged anew"
    )
