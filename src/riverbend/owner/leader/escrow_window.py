"""The two limits on what one fault can reserve. See journal/escrow-window.md.

A pause or a partition can reserve the envelopes that were sent and have no verdict. A power loss or
a restore can also reserve the debits whose envelope has not left. Each kind may fill one window.
"""

import collections

from riverbend.owner.state.machine import OwnerState
from riverbend.privacy.charges import compute_window


class EscrowWindow:
    """What one session has in flight."""

    def __init__(self, state: OwnerState) -> None:
        self._state = state
        # The charges of the first envelopes in outstanding reports, by dataset.
        self.sent_charges = collections.Counter[str]()

    def compute_size(self, dataset: str) -> int:
        """Return the most charges that may be in flight, which also bounds the unsent ones."""
        return compute_window(self._state.budgets.get_budget(dataset))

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
