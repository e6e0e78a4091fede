"""The two limits on what one fault can reserve. See journal/escrow-window.md.

A pause or a partition can reserve the envelopes that were sent and have no verdict. A power loss or
a restore can also reserve the debits whose envelope has not left. Each kind may fill one window.
"""

import collections
import math
from collections.abc import Callable

from riverbend.owner.state.machine import OwnerState
from riverbend.privacy.charges import compute_window

# After an acceptance, the window is for this long a multiple of what was then in flight.
_GROWTH_SECONDS, _GROWTH_FACTOR = 0.25, 2


class EscrowWindow:
    """Half of an allowance is always usable, and the rest while the hub accepts as much."""

    def __init__(self, state: OwnerState, get_time: Callable[[], float]) -> None:
        self._state = state
        self._get_time = get_time
        # The charges of the first envelopes in outstanding reports, by dataset.
        self.sent_charges = collections.Counter[str]()
        # By dataset: the size that recent acceptances justify, and until when.
        self._growths: dict[str, tuple[int, float]] = {}

    def compute_size(self, dataset: str) -> int:
        """Return the most charges that may be in flight now, which also bounds the unsent ones."""
        max_size = compute_window(self._state.budgets.get_budget(dataset))
        return min(max(self._get_grown_size(dataset), max_size // 2), max_size)

    def _get_grown_size(self, dataset: str) -> int:
        size, expiry_time = self._growths.get(dataset, (0, -math.inf))
        return size if self._get_time() < expiry_time else 0

    def record_acceptance(self, dataset: str, sent_charge: int) -> None:
        """Note the acceptance of a report with which sent_charge of dataset was in flight."""
        if (size := _GROWTH_FACTOR * sent_charge) >= self._get_grown_size(dataset):
            self._growths[dataset] = size, self._get_time() + _GROWTH_SECONDS

    def may_send(self, dataset: str, charge: int) -> bool:
        """Tell whether an envelope fits beside those in flight. One above the window goes alone."""
        sent_charge = self.sent_charges[dataset]
        return not sent_charge or sent_charge + charge <= self.compute_size(dataset)

    def may_hold(self, dataset: str, held_charge: int, charge: int) -> bool:
        """Tell whether a debit fits beside those of held_charge whose envelope has not left."""
        unsent_charge = max(held_charge - self.sent_charges[dataset], 0)
        return not held_charge or unsent_charge + charge <= self.compute_size(dataset)

    def is_half_full(self) -> bool:
        """Tell whether the envelopes in flight fill over half of some dataset's window."""
        items = self.sent_charges.items()
        return any(2 * charge > self.compute_size(dataset) for dataset, charge in items)
