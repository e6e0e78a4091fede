"""Outcomes and declines, which this ledger keeps for a hub that may lose them."""

from riverbend.node.store import Store
from riverbend.owner.state.commands import RecordOutcomes
from riverbend.owner.state.debits import Debits
from riverbend.owner.state.ledger import Ledger
from riverbend.protocol.hub_calls import ANSWERED_REASON
from riverbend.protocol.ledger import DeclineEntry
from riverbend.system.errors import ConflictError


class Outcomes:
    """Once a restored hub has been told every outcome, none from its lost history may follow."""

    def __init__(self, store: Store, ledger: Ledger, debits: Debits) -> None:
        self._store = store
        self._ledger = ledger
        self._debits = debits
        self.fence = store.get_setting("outcome_fence")

    def advance_fence(self) -> None:
        """Apply FenceOutcomes."""
        self.fence += 1
        self._store.set_setting("outcome_fence", self.fence)

    def record_outcomes(self, command: RecordOutcomes) -> None:
        """Apply RecordOutcomes."""
        if command.fence != self.fence:
            raise ConflictError("the outcomes are from an earlier hub session")
        for entry in command.entries:
            # A restored hub would refuse a released claim for a decline that followed its debit.
            if not (
                isinstance(entry, DeclineEntry)
                and entry.reason != ANSWERED_REASON
                and self._debits.find_state(entry.run_id)
            ):
                self._ledger.append_entry(entry)
