"""The call that orders the checks of runs against one budget, across all clients."""

import msgspec

from riverbend.migrations.format5.hub_calls import HUB_RESTORED_REASON
from riverbend.protocol.encoding import Count

# The answers to a later round of a fit for which a hospital is asked once more. The last is also
# that of a refunded debit. A hospital declines the retry of a debit that was not refunded.
RETRIED_REASONS = ("deadline", "failed", HUB_RESTORED_REASON, "already_answered")
# That of the ConflictError after which a client reserves a plain run.
NEEDS_RESERVATION_MESSAGE = (
    "an earlier fit could need the budget that this run would take; submit the run again once the "
    "fit has ended"
)


class EpsilonTotals(msgspec.Struct, frozen=True, array_like=True):
    """A sum of epsilons over all researchers, and its part that is of a fit's own researcher."""

    total: Count = 0
    same_researcher: Count = 0
