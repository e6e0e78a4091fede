"""Ballots: hospitals vote on a run that may not fit their budgets, before it is admitted.

A vote has no scan and no debit, and binds no hospital. See journal/ballots.md.
"""

from typing import Annotated

import msgspec

from riverbend.protocol.calls import Call
from riverbend.protocol.encoding import Count, Name, Signed
from riverbend.system.errors import InvalidRequestError
from riverbend.system.text import quote_value

# The argument of users: a number or its text, "all", or None for the default.
MinContributors = int | str | None
# SubmitRun.min_contributors is a positive number, or one of these. With the first, a run is refused
# if a responsive hospital cannot pay. With the second, also if one is silent or declines otherwise.
DEFAULT_CONTRIBUTORS, ALL_CONTRIBUTORS = 0, -1
EncodedMinContributors = Annotated[int, msgspec.Meta(ge=ALL_CONTRIBUTORS, le=2**31)]

# An owner's answer to a ballot is one of these, PENDING, or its reason to decline.
AGREED, SILENT = "agreed", "silent"
# Earlier runs that could leave too little for this one have outlasted the ballot.
CONTESTED = "contested"
# The reasons of a hospital that cannot pay.
LIMIT_REASONS = (
    *("budget_exhausted", "budget_unconfirmed", "year_not_open", "pace_limit"),
    *("request_cap", "researcher_cap", "library_cap"),
)
# A fit's unpaid rounds, or an interrupted run, count for this long without a running run.
HOLD_SECONDS = 15.0


def encode_min_contributors(value: object) -> int:
    """Return the SubmitRun.min_contributors of a user's MinContributors, or of its text."""
    if value is None:
        return DEFAULT_CONTRIBUTORS
    if (text := str(value).strip().lower()) == "all":
        return ALL_CONTRIBUTORS
    if not (text.isascii() and text.isdigit() and len(text) < 10 and int(text)):
        raise InvalidRequestError(
            f'min_contributors must be a positive integer or "all", got {quote_value(value)}'
        )
    return int(text)


class VoteRequest(msgspec.Struct, frozen=True, array_like=True):
    """Asks an owner whether it would debit a run now. number is unique within a generation."""

    number: Count
    run: Signed


class Vote(msgspec.Struct, frozen=True, array_like=True):
    """The reply to a VoteRequest. Its report has the budget from which it was computed."""

    number: Count
    # Empty if the owner would debit the run.
    decline_reason: Annotated[str, msgspec.Meta(pattern=r"^[a-z0-9_]{0,40}\Z")] = ""
    # What that debit would take from the budget. Reuse can make it less than the full price.
    charge: Count = 0
    # The exact amounts of the run's request and researcher, by scope of BudgetStatus.cap_usage.
    cap_usage: Annotated[dict[Name, Count], msgspec.Meta(max_length=8)] = {}


class BallotStatus(msgspec.Struct, frozen=True, array_like=True):
    """A ballot that has not admitted its run. answers is parallel to the run's datasets."""

    number: Count
    is_refused: bool
    answers: list[str]


class ReleaseRounds(Call[None], frozen=True):
    """Stop counting the unpaid rounds of the caller's fit, which has ended before its last."""

    request_id: Name
    idempotency_keys: Annotated[list[Name], msgspec.Meta(max_length=100)]
