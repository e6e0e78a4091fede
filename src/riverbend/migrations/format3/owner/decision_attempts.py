"""The outcome of each call to decide a request, which a delayed copy of the call gets too."""

import hashlib
from dataclasses import dataclass

from riverbend.migrations.format3.owner.changes import Changes
from riverbend.migrations.format3.owner.commands import Decide
from riverbend.migrations.format3.owner.governance import Governance
from riverbend.migrations.format3.owner.ledger import Ledger
from riverbend.protocol.encoding import encode
from riverbend.system import errors


@dataclass
class DecisionAttempts:
    """A refusal is final, although the data owner may be listed, or the dataset imported, later."""

    _ledger: Ledger
    _governance: Governance
    _changes: Changes

    def apply_decision(self, command: Decide) -> int:
        """Apply Decide once, and return the position of the entry that expresses the decision."""
        if not command.attempt_id:
            return self._governance.decide_request(command)
        fields = (command.attempt_id, command.public_key, command.decision.payload)
        nonce = hashlib.sha256(encode(fields)).digest()
        position, refusal = self._changes.find_outcome(nonce)
        if refusal:
            error_type, _, message = refusal.partition(": ")
            raise getattr(errors, error_type)(message)
        # An approval that a recovery has annulled was not acknowledged, and is judged again.
        if not self._ledger.is_reported(position):
            last_position = self._ledger.position
            try:
                position = self._governance.decide_request(command)
            except errors.RiverbendError as error:
                self._changes.save_outcome(nonce, 0, f"{type(error).__name__}: {error}")
                raise
            self._changes.save_outcome(nonce, position)
            if position > last_position:
                self._changes.save_caller(nonce, command)
        return position
