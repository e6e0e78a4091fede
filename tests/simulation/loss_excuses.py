"""Tells when a hospital may declare a loss, and which requests have really lost a vote.

Each excuse begins with faults that the simulation has injected, and ends at the next sync. That of
an undeclared loss ends when every hospital has synced, since any of them can prove the rollback.
"""

from typing import NamedTuple

from riverbend.protocol import ledger
from riverbend.protocol.documents import DecisionDocument
from riverbend.protocol.encoding import decode


class FaultCounts(NamedTuple):
    """The losses and epochs so far of a hospital, and of the hub's copy of its ledger."""

    own_loss_count: int = 0
    hub_loss_count: int = 0
    own_epoch_count: int = 0
    hub_epoch_count: int = 0


class LossExcuses:
    """It follows one hospital's ledger over all of its histories."""

    def __init__(self):
        # The (request id, is_approval) of every history.
        self.votes = set()
        # The FaultCounts at the start of the last session that has synced.
        self._synced_counts = FaultCounts()
        # The same as of the last ConfirmLedger, which ends a sync on the hospital's side.
        self._confirmed_counts = FaultCounts()
        # The hashes of the records that a sync has given up.
        self._ended_hashes = set()
        # The hash of each chain's first record, and the id of each generation with a valid proof.
        self._origins = set()
        self._has_ended_record = False
        # Whether a sync has followed faults of both groups without a new LossEntry.
        self._has_undeclared_loss = self._has_new_loss_entry = False
        self._last_hash = self._loss_entry_hash = None
        self._record_hashes, self._request_ids_by_hash = set(), {}

    def observe_record(self, record_hash, record):
        self._record_hashes.add(record_hash)
        self._last_hash = record_hash
        self._has_ended_record |= record_hash in self._ended_hashes
        if record.starts_chain():
            self._origins.add(record_hash)
        match entry := record.get_content():
            case ledger.DecisionEntry():
                decision = decode(entry.decision.payload, DecisionDocument)
                self._request_ids_by_hash[record_hash] = decision.request_id
            case ledger.VetoEntry():
                self._request_ids_by_hash[record_hash] = entry.request_id

    def _list_new_faults(self, counts):
        """Return whether the hospital has had a fault, whether the hub has, and whether a loss."""
        previous = self._synced_counts._replace(
            own_loss_count=self._confirmed_counts.own_loss_count,
            own_epoch_count=self._confirmed_counts.own_epoch_count,
        )
        own_loss, hub_loss, own_epoch, hub_epoch = (
            count != previous_count for count, previous_count in zip(counts, previous, strict=True)
        )
        return own_loss or own_epoch, hub_loss or hub_epoch, own_loss or hub_loss

    def check_loss_entry(self, entry, counts, known_origins):
        """known_origins are those that the ledger had, or had named, before entry."""
        has_own_fault, has_hub_fault, has_loss = self._list_new_faults(counts)
        self._has_new_loss_entry, self._loss_entry_hash = True, self._last_hash
        if has_own_fault and has_hub_fault and has_loss:
            return
        # Another hospital can return the evidence of an earlier double loss at any time, but once.
        if self._origins.intersection(entry.origins) - known_origins:
            return
        # A backup of a history that has ended is evidence too.
        if not self._has_ended_record:
            assert has_loss, "a power loss has stopped a hospital"
            raise AssertionError("the loss of one copy has stopped a hospital")

    def observe_proof(self, origin, counts):
        """The hub has added origin to the roster, because a hospital has shown its rollback."""
        if self._has_undeclared_loss or all(self._list_new_faults(counts)):
            self._origins.add(origin)

    def observe_network_sync(self):
        """Every hospital has synced with the hub's generation, so none has a further proof."""
        self._has_undeclared_loss = False

    def observe_confirmation(self):
        self._confirmed_counts = self._synced_counts

    def observe_sync(self, model, counts, is_receipted):
        """counts are those at the start of the session."""
        # A rollback before the sync can have removed the new LossEntry.
        is_declared = self._has_new_loss_entry and self._loss_entry_hash in model.record_hashes
        if all(self._list_new_faults(counts)) and not is_declared:
            self._has_undeclared_loss = True
        self._synced_counts, self._has_new_loss_entry, self._has_ended_record = counts, False, False
        missing_hashes = self._record_hashes - model.record_hashes
        self._ended_hashes = set(filter(is_receipted, missing_hashes))

    def find_lost_vote_ids(self, model):
        """Return the ids of the requests with a vote that some history has, and model lacks."""
        missing_hashes = self._request_ids_by_hash.keys() - model.record_hashes
        request_ids = set(map(self._request_ids_by_hash.get, missing_hashes))
        return request_ids | {request_id for request_id, _ in self.votes - model.votes.items()}
