"""The rules on which envelopes leave a hospital, and on what the escrow allowance pays for."""

import collections

from riverbend.protocol.documents import PartialDocument
from riverbend.protocol.encoding import Signed, decode


class EnvelopeChecker:
    """An envelope counts as sent once a session has passed it to its hub client."""

    def __init__(self, simulation):
        self._simulation = simulation
        self._path_counts = simulation.path_counts
        # By (run digest, owner), over all restores.
        self._commitments = {}
        # Run ids by owner, since its last restore.
        self._sent_ids = collections.defaultdict(set)
        self._unsent_ids = collections.defaultdict(set)

    def observe_restore(self, owner):
        self._sent_ids[owner].clear()
        self._unsent_ids[owner].clear()

    def observe_answer(self, owner, answer, latest_time):
        """latest_time is when the answer's run must have closed, if it carries an envelope."""
        self._path_counts["query"] += answer.is_query
        if not answer.partial:
            return
        assert self._simulation.now < latest_time, "an envelope left after its run had closed"
        assert answer.run_id not in self._unsent_ids[owner], "a refunded envelope was sent"
        partial = decode(decode(answer.partial, Signed).payload, PartialDocument)
        key = (partial.run_digest, owner)
        if key in self._commitments and answer.run_id not in self._sent_ids[owner]:
            self._path_counts["envelope repeated after a restore"] += 1
        first_commitment = self._commitments.setdefault(key, partial.commitment)
        assert first_commitment == partial.commitment, "two values of one run left the hospital"
        self._sent_ids[owner].add(answer.run_id)

    def observe_refund(self, owner, hold):
        assert hold.run_id not in self._sent_ids[owner], "a refunded envelope was sent"
        self._unsent_ids[owner].add(hold.run_id)
        self._path_counts[f"unsent {'escrow' if hold.is_escrow else 'strict'} envelope"] += 1

    def has_unpaid_refund(self, owner, node):
        """Tell whether a running node has yet to answer for an envelope that it never sent."""
        debits = node.state.debits
        return any(
            sender == node.debit_queue.sender.id
            and debits.read_debit(position).entry.run_id not in self._sent_ids[owner]
            for position, sender in debits.refused_senders.items()
        )
