"""The call that orders the checks of runs against one budget, across all clients."""

from typing import Annotated

import msgspec

from riverbend.protocol.calls import Call
from riverbend.protocol.encoding import Count, Name
from riverbend.protocol.hub_calls import HUB_RESTORED_REASON, DatasetStatus

# A reservation expires this long after its last renewal, so a crashed client blocks nobody.
RESERVATION_LEASE_SECONDS = 15.0
# The answers to a later round of a fit for which a hospital is asked once more. The last is also
# that of a refunded debit. A hospital declines the retry of a debit that was not refunded.
RETRIED_REASONS = ("deadline", "failed", HUB_RESTORED_REASON, "already_answered")
# In place of AFFORDABLE, the answer to a check whose run would need no new draw.
FREE = "free"
# That of the ConflictError after which a client reserves a plain run.
NEEDS_RESERVATION_MESSAGE = (
    "an earlier fit could need the budget that this run would take; submit the run again once the "
    "fit has ended"
)


class EpsilonTotals(msgspec.Struct, frozen=True, array_like=True):
    """A sum of epsilons over all researchers, and its part that is of a fit's own researcher."""

    total: Count = 0
    same_researcher: Count = 0


class OpenDebits(msgspec.Struct, frozen=True, array_like=True):
    """The total of some runs whose debits a dataset's reported budget may not show yet."""

    dataset: Name
    is_same_request: bool
    is_same_researcher: bool
    is_paced: bool
    run_count: Count
    epsilon_sum: Count
    # The square root of the sum of their squared epsilons, rounded up.
    epsilon_norm: Count
    # The most that the caps of their requests and researchers allow. None is no limit.
    max_charge: Count | None = None
    # Whether the hospital has stopped reporting.
    is_stalled: bool = False
    # The largest full price of one paced run among them that is within the present limit of a run.
    max_paced_charge: Count = 0


class Reservation(msgspec.Struct, frozen=True, array_like=True):
    """The datasets as reported, and the open or reserved runs that precede the caller's."""

    datasets: list[DatasetStatus]
    open_debits: list[OpenDebits]
    # The log index at which the caller's reservation began, or 0 without one.
    rank: Count = 0


class ReserveDebits(Call[Reservation], frozen=True):
    """Make later reservations count the caller's runs until their admission, or renew that.

    epsilons is by idempotency key: that of one run, or those of the unpaid rounds of a fit.
    """

    request_id: Name
    epsilons: Annotated[dict[Name, Count], msgspec.Meta(min_length=1, max_length=100)]
    # Empty ends the reservation.
    datasets: list[Name]
    # That of an earlier reply, which finds the retry of a round. A reservation that has expired,
    # or that a restore has lost, gets a new rank.
    rank: Count = 0
    # The hospitals that the check has awaited for a whole deadline. The admission excludes them.
    silent_owners: tuple[Name, ...] = ()
    # For a fit: what later runs may spend without taking its budget. Beyond that, the hub admits
    # only runs with a reservation.
    spare_epsilons: EpsilonTotals = EpsilonTotals()
    # Random for each of the concurrent calls with one key. Their reservation ends with the last
    # release, or with one whose caller_id is 0.
    caller_id: Count = 0
