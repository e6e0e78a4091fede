"""The outcomes of requests, which follow from the hospitals' ledgers and not from their order."""

from riverbend.migrations.format5.documents import get_owner
from riverbend.migrations.format5.hub import votes as format5
from riverbend.migrations.format5.hub.votes import DecisionRecord, derive_outcome, derive_vote
from riverbend.migrations.format5.hub_calls import CancellationCause


class VoteTable(format5.VoteTable):
    """The methods that format 5 changed."""

    def _update_decision(
        self, request_id: str, dataset: str, sequence: int, request_state: str
    ) -> None:
        query = (
            "SELECT * FROM decision_records WHERE request_id = ? AND dataset = ?"
            " AND kind != 'renewal' ORDER BY rowid"
        )
        rows = [DecisionRecord(*row) for _, *row in self._execute(query, (request_id, dataset))]
        records: dict[str, DecisionRecord] = {record.kind: record for record in rows}
        vote, is_integrated = derive_vote(records), request_state == "integrated"
        state = "approved" if is_integrated or "approval" in records else "pending"
        if "block" in records:
            state = "revoked" if is_integrated else "rejected"
        shown = records.get("block") or records.get("approval")
        details = (shown.data_owner, shown.reason) if shown else ("", "")
        is_named = self._execute(
            "UPDATE decisions SET state = ?, data_owner = ?, reason = ?, vote = ?"
            " WHERE request = ? AND owner = ? AND dataset = ? RETURNING 1",
            (state, *details, vote, sequence, get_owner(dataset), dataset),
        ).fetchall()
        if is_named and (vote, state) == ("approved", "rejected"):
            self.cancel_request(request_id, "rejected")

    def cancel_request(self, request_id: str, cause: CancellationCause) -> None:
        """Ask the undecided hospitals of a pending request for a veto. The first cause stays."""
        if (
            request_id not in self.tentative_outcomes
            and self._execute(
                "UPDATE requests SET cancellation = ?"
                " WHERE id = ? AND state = 'pending' AND cancellation IS NULL RETURNING 1",
                (cause, request_id),
            ).fetchall()
        ):
            self._notify_owners(request_id)

    def is_vote_counted(self, owner: str) -> bool:
        """Return False while owner's own ledger may replace the hub's copy of its votes."""
        return self._owners.is_synced(owner)

    def may_hide_withdrawal(self, owner: str, cancellation: str | None) -> bool:
        """Return whether owner, whose vote is not known, may have vetoed for a withdrawal."""
        owners = self._owners
        if owner in owners.removed_names:
            return False
        if cancellation == "withdrawn" or owner not in owners.records:
            return True
        # Otherwise the hub would have to have lost the withdrawal.
        is_early = owner in owners.unsynced_names and self._store.get_setting("is_sync_window_open")
        return bool(is_early) or owners.records[owner].copy_state == "lost"

    def _count_votes(self, request_id: str) -> None:
        query = "SELECT state, cancellation FROM requests WHERE id = ?"
        state, cancellation = self._execute(query, (request_id,)).fetchone()
        votes = {
            owner: vote if self.is_vote_counted(owner) else None
            for owner, vote in self.get_votes(request_id).items()
        }
        if cancellation:
            self._notify_owners(request_id)
            if all(votes.values()):
                self._execute("UPDATE requests SET cancellation = NULL WHERE id = ?", (request_id,))
        outcome = derive_outcome(votes.values()) if state == "pending" else None
        # A later hub that reads all the votes must find the same outcome.
        if outcome == "rejected" and any(
            self.may_hide_withdrawal(owner, cancellation) for owner in votes if not votes[owner]
        ):
            return
        if outcome:
            self.tentative_outcomes.setdefault(request_id, outcome)

    def set_outcome(self, request_id: str, outcome: str) -> None:
        """Make outcome the state of a request, unless it has one already."""
        # Each veto of a withdrawal keeps its hospital from voting "rejected" later.
        needs_vetoes = outcome == "withdrawn" and not all(self.get_votes(request_id).values())
        for (sequence,) in self._execute(
            "UPDATE requests SET state = ?, cancellation = ? WHERE id = ? AND state = 'pending'"
            " RETURNING sequence",
            (outcome, outcome if needs_vetoes else None, request_id),
        ).fetchall():
            self.tentative_outcomes.pop(request_id, None)
            if outcome == "integrated":
                self._execute("INSERT INTO integrations VALUES (NULL, ?)", (sequence,))
                self._execute(
                    "UPDATE decisions SET state = iif(state = 'pending', 'approved', 'revoked')"
                    " WHERE request = ? AND state IN ('pending', 'rejected')",
                    (sequence,),
                )
            self._notify_owners(request_id)
            self._on_request_change(request_id)
