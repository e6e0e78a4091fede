"""The outcomes of requests, which follow from the hospitals' ledgers and not from their order.

A dataset's first decision is its vote, and never changes. A request is integrated if every vote
approves it, and can never be once a vote is against it. So any hub that reads the ledgers finds
the same side. A withdrawal, or a rejection after the same dataset's approval, is no vote: it is a
cancellation, which asks the undecided hospitals for a veto. Only if all of those were removed does
it reopen the members' approvals, whose veto then replaces them.

An outcome is tentative until a second command of its generation confirms it, because a disk image
can hold a vote that was never committed. Likewise a withdrawal asks for vetoes only in the
generation that has checked it, since a lost history may have shown a rejection.
"""

import collections
from collections.abc import Callable, Collection, Mapping
from typing import Literal, NamedTuple

from riverbend.hub.state.owners import OwnerTable
from riverbend.node.store import Store
from riverbend.protocol.documents import DecisionDocument, EndorsementDocument, get_owner
from riverbend.protocol.encoding import Signed, decode, encode
from riverbend.protocol.hub_calls import Cancellation, CancellationCause

# The cancellation of a pending request whose withdrawal is from an earlier generation.
_SUSPENDED = "suspended"


class DecisionRecord(NamedTuple):
    """A record of a ledger. A "block" is a rejection or revocation."""

    request_id: str
    dataset: str
    kind: Literal["approval", "block", "veto"]
    position: int
    data_owner: str
    # For a veto, its CancellationCause.
    reason: str
    # Of an approval: the encoded, signed EndorsementDocument.
    endorsement: bytes | None = None

    @classmethod
    def from_endorsement(cls, signed: Signed) -> "DecisionRecord":
        """Return the record of an endorsed decision."""
        endorsement = decode(signed.payload, EndorsementDocument)
        decision = decode(endorsement.decision.payload, DecisionDocument)
        is_approval = decision.kind == "approve"
        return cls(
            decision.request_id,
            decision.dataset,
            "approval" if is_approval else "block",
            endorsement.position,
            endorsement.data_owner,
            decision.reason,
            encode(signed) if is_approval else None,
        )

    @classmethod
    def from_veto(cls, position: int, veto: Cancellation) -> "DecisionRecord":
        """Return the record of a veto."""
        return cls(veto.request_id, veto.dataset, "veto", position, "", veto.cause)


def derive_vote(records: Mapping[str, DecisionRecord]) -> str | None:
    """Return the vote of one dataset's first record of each kind, in the order of its ledger."""
    # A veto follows an approval that was reopened, or whose request had ended before a migration.
    if "veto" in records:
        return records["veto"].reason
    return {"approval": "approved", "block": "rejected"}.get(next(iter(records), ""))


def derive_outcome(votes: Collection[str | None]) -> str | None:
    """Return the outcome of a request with votes, among which None is one that is not known."""
    # A withdrawal is vetoed only if it found the request pending, while a rejection can be later.
    for outcome in ("withdrawn", "rejected"):
        if outcome in votes:
            return outcome
    return "integrated" if set(votes) == {"approved"} else None


class VoteTable:
    """The callbacks get a request that may have changed, and an owner whose pull would."""

    def __init__(
        self,
        store: Store,
        owners: OwnerTable,
        on_request_change: Callable[[str], None],
        on_owner_change: Callable[[str], None],
    ) -> None:
        self._store = store
        self._execute = store.execute
        self._owners = owners
        self._on_request_change = on_request_change
        self._on_owner_change = on_owner_change
        # By request id.
        self.tentative_outcomes: dict[str, str] = store.open_table("tentative_outcomes", str)

    def get_votes(self, request_id: str) -> dict[str, str | None]:
        """Return the stored vote of each of a request's owners."""
        query = "SELECT owner, vote FROM requests JOIN decisions ON request = sequence WHERE id = ?"
        return dict(self._execute(query, (request_id,)))

    def _list_votes(self, request_id: str) -> list[str | None]:
        rows = self._execute(
            "SELECT vote, count(*) FROM requests JOIN decisions ON request = sequence"
            " WHERE id = ? GROUP BY vote",
            (request_id,),
        )
        return list(collections.Counter(dict(rows)).elements())

    def add_record(self, record: DecisionRecord) -> None:
        """Store a dataset's first record of its kind, also if the request is unknown."""
        self._insert_record(record)
        self.update_decisions(record.request_id, [record.dataset])

    def add_renewal(self, approval: DecisionRecord) -> None:
        """Store the position of an approval that follows a LossEntry in its owner's own report.

        The first approval cannot show that: it may have its position from a lost history.
        """
        self._execute(
            "INSERT OR REPLACE INTO decision_records VALUES (?, ?, ?, 'renewal', ?, '', '', NULL)",
            (get_owner(approval.dataset), approval.request_id, approval.dataset, approval.position),
        )

    def _insert_record(self, record: DecisionRecord) -> bool:
        query = "INSERT OR IGNORE INTO decision_records VALUES (?, ?, ?, ?, ?, ?, ?, ?) RETURNING 1"
        return bool(self._execute(query, (get_owner(record.dataset), *record)).fetchall())

    def adopt_integration(self, request_id: str, approvals: list[DecisionRecord]) -> None:
        """Integrate a request by every dataset's approval, which only a confirmation hands out."""
        self.set_outcome(request_id, "integrated")
        datasets = [record.dataset for record in approvals if self._insert_record(record)]
        self.update_decisions(request_id, datasets)

    def has_record(self, request_id: str, owner: str) -> bool:
        """Return whether owner has reported a decision or veto of the request."""
        query = "SELECT 1 FROM decision_records WHERE request_id = ? AND +owner = ?"
        return bool(self._store.fetch_value(query, request_id, owner))

    def delete_records(self, owner: str, first_position: int) -> None:
        """Forget the records from first_position on, which owner's ledger replaces."""
        for request_id, dataset in self._execute(
            "DELETE FROM decision_records WHERE owner = ? AND position >= max(?, 1)"
            " AND NOT (kind = 'approval' AND EXISTS"
            " (SELECT 1 FROM requests WHERE id = request_id AND state = 'integrated'))"
            " RETURNING request_id, dataset",
            (owner, first_position),
        ).fetchall():
            self.update_decisions(request_id, [dataset])

    def update_decisions(self, request_id: str, datasets: Collection[str]) -> None:
        """Derive the decisions and votes of datasets from their records, and count the votes."""
        query = "SELECT sequence, state FROM requests WHERE id = ?"
        if row := self._execute(query, (request_id,)).fetchone():
            for dataset in datasets:
                self._update_decision(request_id, dataset, *row)
            self._count_votes(request_id)
            self._on_request_change(request_id)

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
        if vote == "approved" and request_id in self._list_reopened_ids(get_owner(dataset)):
            vote = None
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
            if cause == "withdrawn":
                self._exempt_removed_owners(request_id)
            self._notify_owners(request_id)

    def reopen_approvals(self, request_id: str) -> None:
        """Ask the members that have approved for a veto, if every undecided hospital is removed.

        Their approvals do not count meanwhile, so no returning hospital can integrate the request.
        The caller has checked find_vote_error, since a departed hospital's approval can be lost.
        """
        owners, votes = self._owners, self.get_votes(request_id)
        undecided_names = [name for name, vote in votes.items() if not vote]
        if (
            self.is_cancelled(request_id)
            and all(map(self.is_vote_counted, votes))
            and all(map(owners.is_removal_durable, undecided_names))
            and not derive_outcome(votes.values())
        ):
            for name in sorted(votes.keys() - owners.removed_names):
                owners.records[name].reopened_request_ids.append(request_id)
                self._update_reopened_vote(request_id, name)

    def restore_approvals(self, owner: str) -> None:
        """Count the reopened approvals of owner again. Its sync has brought every veto of them."""
        for request_id in list(self._list_reopened_ids(owner)):
            self._restore_approval(request_id, owner)

    def _restore_approval(self, request_id: str, owner: str) -> None:
        if request_id in (request_ids := self._list_reopened_ids(owner)):
            request_ids.remove(request_id)
            self._update_reopened_vote(request_id, owner)

    def _update_reopened_vote(self, request_id: str, owner: str) -> None:
        self._owners.unsaved_names.add(owner)
        query = "SELECT DISTINCT dataset FROM decision_records WHERE request_id = ? AND +owner = ?"
        rows = self._execute(query, (request_id, owner)).fetchall()
        self.update_decisions(request_id, [dataset for (dataset,) in rows])

    def _list_reopened_ids(self, owner: str) -> list[str]:
        record = self._owners.records.get(owner)
        return record.reopened_request_ids if record else []

    def may_have_lost_reopening(self, owner: str, votes: Mapping[str, str | None]) -> bool:
        """Return whether a lost history may have replaced the approval of owner by a veto."""
        owners, names = self._owners, (name for name in votes if votes[name] != "approved")
        return self.may_have_lost_vote(owner) and (
            not owners.has_all_memberships() or all(map(owners.find_membership, names))
        )

    def suspend_withdrawals(self) -> None:
        """Stop asking for the vetoes of withdrawals until the new generation has the votes."""
        self._execute(
            "UPDATE requests INDEXED BY cancelled_requests SET cancellation = ?"
            " WHERE cancellation = 'withdrawn' AND state = 'pending'",
            (_SUSPENDED,),
        )

    def _may_resume_withdrawal(self, votes: Mapping[str, str | None]) -> bool:
        """Return whether the counted votes rule out that any history has shown an outcome."""
        member_names = votes.keys() - self._owners.removed_names
        is_certain = all(map(self.is_vote_counted, member_names)) and not any(
            map(self.may_have_lost_vote, votes)
        )
        return is_certain and not derive_outcome(votes.values())

    def _exempt_removed_owners(self, request_id: str) -> None:
        """Ask no removed hospital while a member can veto, so that no rejection waits for one."""
        owners, votes = self._owners, self.get_votes(request_id)
        for name in sorted(votes.keys() & owners.removed_names & owners.records.keys()):
            if not votes[name]:
                owners.records[name].exempt_request_ids.append(request_id)
                owners.unsaved_names.add(name)
        self._update_exemptions(request_id, votes)

    def _update_exemptions(self, request_id: str, votes: Mapping[str, str | None]) -> None:
        """End the exemptions of admitted hospitals, and all of them if no member is undecided."""
        if not derive_outcome(votes.values()):
            member_names = votes.keys() - self._owners.removed_names
            is_member_undecided = not all(votes[name] for name in member_names)
            self._end_exemptions(request_id, member_names if is_member_undecided else votes)

    def _end_exemptions(self, request_id: str, names: Collection[str]) -> None:
        for name in names:
            if request_id in self._list_exempt_request_ids(name):
                self._owners.records[name].exempt_request_ids.remove(request_id)
                self._owners.unsaved_names.add(name)

    def _list_exempt_request_ids(self, owner: str) -> list[str]:
        record = self._owners.records.get(owner)
        return record.exempt_request_ids if record else []

    def _notify_owners(self, request_id: str) -> None:
        for owner in self.get_votes(request_id):
            self._on_owner_change(owner)

    def is_cancelled(self, request_id: str) -> bool:
        """Return whether a cancellation of the request awaits a veto."""
        query = "SELECT cancellation FROM requests WHERE id = ?"
        return bool(self._store.fetch_value(query, request_id))

    def list_cancelled_ids(self) -> list[str]:
        """Return the pending requests whose cancellation asks for vetoes."""
        rows = self._execute(
            "SELECT id FROM requests INDEXED BY cancelled_requests"
            " WHERE cancellation != ? AND state = 'pending' ORDER BY sequence",
            (_SUSPENDED,),
        )
        return [request_id for (request_id,) in rows]

    def list_cancellations(self, owner: str, limit: int) -> list[Cancellation]:
        """Return up to limit cancellations of requests on which owner has not voted."""
        exempt_ids = self._list_exempt_request_ids(owner)
        rows = self._execute(
            "SELECT id, dataset, cancellation FROM requests INDEXED BY cancelled_requests"
            " CROSS JOIN decisions ON request = sequence"
            " WHERE cancellation != ? AND owner = ? AND vote IS NULL LIMIT ?",
            (_SUSPENDED, owner, limit + len(exempt_ids)),
        )
        reopened_ids = self._list_reopened_ids(owner)
        return [
            Cancellation(request_id, dataset, cause, request_id in reopened_ids)
            for request_id, dataset, cause in rows
            if request_id not in exempt_ids
        ][:limit]

    def list_integrations(
        self, owner: str, after_sequence: int, limit: int
    ) -> list[tuple[int, str]]:
        """Return the (sequence, request id) of those of the last limit that name owner."""
        rows = self._execute(
            "SELECT number, id FROM integrations CROSS JOIN decisions USING (request)"
            " CROSS JOIN requests ON request = sequence WHERE owner = ?"
            " AND number > max(?, (SELECT MAX(number) FROM integrations) - ?) ORDER BY number",
            (owner, after_sequence, limit),
        )
        return list(rows)

    def is_vote_counted(self, owner: str) -> bool:
        """Return False while owner's own ledger may replace the hub's copy of its votes."""
        return self._owners.is_synced(owner) or self._owners.has_departed(owner)

    def may_hide_withdrawal(self, owner: str, cancellation: str | None) -> bool:
        """Return whether owner, whose vote is not known, may have vetoed for a withdrawal."""
        is_unknown = owner not in self._owners.records
        # A sync ends the sessions in which a suspended withdrawal could be vetoed.
        is_asked = cancellation == "withdrawn" or (
            cancellation == _SUSPENDED and not self.is_vote_counted(owner)
        )
        # Otherwise the hub would have to have lost the withdrawal.
        return is_asked or is_unknown or self.may_have_lost_vote(owner)

    def may_have_lost_vote(self, owner: str) -> bool:
        """Return whether the hub knows, or may yet learn, of a loss since owner last synced."""
        owners = self._owners
        if owners.has_departed(owner):
            return False
        is_early = owner in owners.unsynced_names and self._store.get_setting("is_sync_window_open")
        return bool(is_early) or owners.is_copy_lost(owner)

    def _count_votes(self, request_id: str) -> None:
        query = "SELECT state, cancellation FROM requests WHERE id = ?"
        state, cancellation = self._execute(query, (request_id,)).fetchone()
        # Counting fewer votes than are stored cannot add an outcome. A request on 1,000 hospitals
        # gets here once for each, so SQLite does this check.
        if not (
            cancellation or (state == "pending" and derive_outcome(self._list_votes(request_id)))
        ):
            return
        stored_votes = self.get_votes(request_id)
        votes = {
            owner: vote if self.is_vote_counted(owner) else None
            for owner, vote in stored_votes.items()
        }
        if cancellation == _SUSPENDED and self._may_resume_withdrawal(votes):
            self._execute(
                "UPDATE requests SET cancellation = 'withdrawn' WHERE id = ?", (request_id,)
            )
        if cancellation:
            self._update_exemptions(request_id, stored_votes)
            self._notify_owners(request_id)
            if all(votes.values()):
                self._execute("UPDATE requests SET cancellation = NULL WHERE id = ?", (request_id,))
        outcome = derive_outcome(votes.values()) if state == "pending" else None
        # A later hub that reads all the votes must find the same outcome.
        for owner in votes if outcome == "rejected" else ():
            # A removed hospital may never sync, and records no veto after its vote.
            is_removed = owner in self._owners.removed_names
            vote = stored_votes[owner] if is_removed else votes[owner]
            if vote == "approved" and self.may_have_lost_reopening(owner, stored_votes):
                return
            is_exempt = request_id in self._list_exempt_request_ids(owner)
            cause = None if is_exempt or self._owners.has_departed(owner) else cancellation
            if vote in (None, "withdrawn") and self.may_hide_withdrawal(owner, cause):
                return
        if outcome:
            self.tentative_outcomes.setdefault(request_id, outcome)

    def recount_votes(self, owner: str) -> None:
        """Count the votes of every pending request that names owner."""
        for (request_id,) in self._execute(
            "SELECT id FROM requests INDEXED BY pending_requests"
            " CROSS JOIN decisions ON request = sequence"
            " WHERE requests.state = 'pending' AND owner = ?",
            (owner,),
        ).fetchall():
            self._count_votes(request_id)

    def confirm_outcome(self, request_id: str) -> None:
        """Make the tentative outcome of a request final, if it has one."""
        if outcome := self.tentative_outcomes.get(request_id):
            self.set_outcome(request_id, outcome)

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
            self._end_exemptions(request_id, self.get_votes(request_id))
            if outcome == "integrated":
                self._execute("INSERT INTO integrations VALUES (NULL, ?)", (sequence,))
                self._execute(
                    "UPDATE decisions SET state = iif(state = 'pending', 'approved', 'revoked')"
                    " WHERE request = ? AND state IN ('pending', 'rejected')",
                    (sequence,),
                )
            for owner in self.get_votes(request_id):
                self._restore_approval(request_id, owner)
            self._notify_owners(request_id)
            self._on_request_change(request_id)
