"""The life cycle of requests: pending, then integrated, rejected or withdrawn for good.

The hub's log decides an outcome, but a restore can lose the log. So an outcome is tentative, and
shown to nobody, until one of the request's hospitals reports that its ledger has it. In each epoch
a request is decided only once all of its hospitals are synced, and so have reported any such entry.

Once all of its hospitals are removed, the other members witness its outcome. So after a known loss
of history, every pending request waits for all hospitals.
"""

from collections.abc import Callable
from dataclasses import dataclass

from riverbend.migrations.format3.documents import (
    DecisionDocument,
    EndorsementDocument,
    RequestDocument,
    compute_request_id,
    get_owner,
)
from riverbend.migrations.format3.hub.commands import AddRequest
from riverbend.migrations.format3.hub.notices import NoticeTable
from riverbend.migrations.format3.hub.owners import OwnerTable, build_abandonment_advice
from riverbend.migrations.format3.hub.rules import Rules
from riverbend.migrations.format3.hub_calls import MAX_RUNS_MESSAGE, RequestState
from riverbend.migrations.format3.ledger import OutcomeEntry, RequestOutcome
from riverbend.migrations.format3.store import Store
from riverbend.protocol.encoding import Signed, decode, encode
from riverbend.system.errors import (
    ConflictError,
    InvalidRequestError,
    NotFoundError,
    UnavailableError,
)

# deferred_reports has the endorsements and outcomes of requests that are unknown or in doubt.
# recovered_outcomes tells whether the log had lost an outcome, or an epoch had only forgotten it.
TABLES = """
CREATE TABLE refused_attempts (id BLOB PRIMARY KEY) WITHOUT ROWID;
CREATE TABLE IF NOT EXISTS requests (
    sequence INTEGER PRIMARY KEY, id TEXT NOT NULL UNIQUE, title TEXT, author TEXT, state TEXT,
    epsilon INTEGER, max_runs INTEGER, run_count INTEGER, dataset_count INTEGER,
    approval_count INTEGER, submitted_at INTEGER
);
CREATE INDEX pending_requests ON requests (sequence) WHERE state = 'pending';
CREATE TABLE IF NOT EXISTS request_documents (sequence INTEGER PRIMARY KEY, document BLOB);
CREATE TABLE IF NOT EXISTS request_runners (
    name TEXT, request INTEGER, PRIMARY KEY (name, request)
) WITHOUT ROWID;
CREATE TABLE IF NOT EXISTS decisions (
    request INTEGER, owner TEXT, dataset TEXT, state TEXT, data_owner TEXT, reason TEXT,
    PRIMARY KEY (request, owner)
) WITHOUT ROWID;
CREATE INDEX IF NOT EXISTS decisions_by_owner ON decisions (owner, request);
CREATE INDEX IF NOT EXISTS revoked_decisions ON decisions (request) WHERE state = 'revoked';
CREATE INDEX rejected_decisions ON decisions (request) WHERE state = 'rejected';
CREATE TABLE IF NOT EXISTS endorsements (
    request INTEGER, owner TEXT, endorsement BLOB, UNIQUE (request, owner)
);
CREATE TABLE tentative_outcomes (request_id TEXT PRIMARY KEY, outcome TEXT) WITHOUT ROWID;
CREATE TABLE recovered_outcomes (request_id TEXT PRIMARY KEY, was_lost INTEGER) WITHOUT ROWID;
CREATE TABLE deferred_reports (
    sequence INTEGER PRIMARY KEY, request_id TEXT, owner TEXT, endorsement BLOB, outcome TEXT
);
CREATE INDEX deferred_reports_by_request ON deferred_reports (request_id);
"""
# The key of request_runners starts with the name, so each request would write all of its pages.
_RUNNERS_MIGRATION = (
    "CREATE TABLE runners (request INTEGER, name TEXT, PRIMARY KEY (request, name)) WITHOUT ROWID",
    "INSERT INTO runners SELECT request, name FROM request_runners ORDER BY request, name",
    "DROP TABLE request_runners",
)
# The runs that the hub has lost and a hospital has debited. They count toward max_runs.
_LOST_ADMISSIONS_TABLE = """
CREATE TABLE IF NOT EXISTS lost_admissions (
    request_id TEXT, run_id TEXT, PRIMARY KEY (request_id, run_id)
) WITHOUT ROWID
"""
# The tentative outcomes of earlier epochs. A hospital that is not awaited may have committed one.
_EARLIER_OUTCOMES_TABLE = """
CREATE TABLE IF NOT EXISTS earlier_outcomes (request_id TEXT PRIMARY KEY, outcome TEXT)
"""
# Approvals as another hospital's integration has them. Each hospital verifies them itself.
_RETURNED_ENDORSEMENTS_TABLE = """
CREATE TABLE IF NOT EXISTS returned_endorsements (
    request_id TEXT, owner TEXT, endorsement BLOB, PRIMARY KEY (request_id, owner)
)
"""


def decode_endorsement(signed: Signed) -> tuple[EndorsementDocument, DecisionDocument]:
    """Return an endorsement and the decision within it."""
    endorsement = decode(signed.payload, EndorsementDocument)
    return endorsement, decode(endorsement.decision.payload, DecisionDocument)


@dataclass(slots=True)
class RunQuota:
    """What the admission of runs needs to know of one request."""

    sequence: int
    state: RequestState
    run_count: int
    max_runs: int
    revoked_owners: set[str]

    def count_run(self) -> None:
        """Count a new run against max_runs, or raise ConflictError."""
        if self.state != "integrated":
            raise ConflictError(
                f"the request is {self.state}, and only an integrated request can run"
            )
        if self.run_count >= self.max_runs:
            raise ConflictError(f"{MAX_RUNS_MESSAGE}, {self.max_runs}")
        self.run_count += 1


class RequestTable:
    """on_change is called with the id of a request that may have changed."""

    def __init__(
        self,
        store: Store,
        owners: OwnerTable,
        notices: NoticeTable,
        rules: Rules,
        on_change: Callable[[str], None],
    ) -> None:
        self._store = store
        self._execute = store.execute
        self._owners = owners
        self._notices = notices
        self._rules = rules
        self._on_change = on_change
        store.execute(_LOST_ADMISSIONS_TABLE)
        store.execute(_EARLIER_OUTCOMES_TABLE)
        store.execute(_RETURNED_ENDORSEMENTS_TABLE)
        if store.fetch_value("SELECT 1 FROM sqlite_schema WHERE name = 'request_runners'"):
            for statement in _RUNNERS_MIGRATION:
                store.execute(statement)

    def find_state(self, request_id: str) -> RequestState | None:
        """Return the state of a request without any tentative outcome, or None if it is unknown."""
        row = self._execute("SELECT state FROM requests WHERE id = ?", (request_id,)).fetchone()
        return row[0] if row else None

    def check_attempt(self, attempt_id: bytes, state: str) -> None:
        """Refuse every copy of a submission that has once found its request pending."""
        query = "SELECT 1 FROM refused_attempts WHERE id = ?"
        if state == "pending":
            self._execute("INSERT OR IGNORE INTO refused_attempts VALUES (?)", (attempt_id,))
        elif self._execute(query, (attempt_id,)).fetchone():
            raise ConflictError("the request was pending, and only an integrated request can run")

    def find_tentative_outcome(self, request_id: str) -> RequestOutcome | None:
        """Return the outcome that the log has decided and no hospital has reported yet."""
        query = "SELECT outcome FROM tentative_outcomes WHERE request_id = ?"
        row = self._execute(query, (request_id,)).fetchone()
        return row[0] if row else None

    def _get_decisions(self, request_id: str) -> dict[str, str]:
        return dict(
            self._execute(
                "SELECT owner, decisions.state FROM requests JOIN decisions ON request = sequence"
                " WHERE id = ? ORDER BY owner",
                (request_id,),
            )
        )

    def find_doubt(self, request_id: str) -> UnavailableError | None:
        """Return the refusal to show or decide a pending request that may have an outcome."""
        if self.find_state(request_id) != "pending":
            return None
        if self.find_tentative_outcome(request_id):
            return UnavailableError(
                f"request {request_id[:12]} is decided, and none of its hospitals has recorded "
                "the outcome yet"
            )
        if self._owners.is_recovering:
            return self._owners.find_recovery_error()
        if self._owners.are_all_synced() and not self._owners.removed_names:
            return None
        for owner in filter(self._owners.is_awaited, self._get_decisions(request_id)):
            cause = (
                f"{owner} has not connected since the whole hub restarted, and its ledger may "
                f"hold an outcome of request {request_id[:12]}"
            )
            if self._rules.is_legacy or owner not in self._owners.removed_names:
                return UnavailableError(cause)
            if self._may_reverse_outcome(request_id):
                return UnavailableError(f"{cause}; {build_abandonment_advice(owner)}")
        return None

    def _may_reverse_outcome(self, request_id: str) -> bool:
        """Return whether the decisions imply "integrated" or "rejected", and permit the other."""
        rows = self._execute(
            "SELECT owner FROM requests JOIN endorsements ON request = sequence WHERE id = ?",
            (request_id,),
        )
        unapproved_owners = self._get_decisions(request_id).keys() - {owner for (owner,) in rows}
        may_be_approved = all(map(self._owners.is_awaited, unapproved_owners))
        entry = self.derive_outcome(request_id)
        return may_be_approved and entry is not None and entry.outcome != "withdrawn"

    def _are_all_removed(self, request_id: str) -> bool:
        return self._owners.removed_names.issuperset(self._get_decisions(request_id))

    def add_request(self, command: AddRequest, is_returned: bool = False) -> None:
        """Store a request unless it exists. One that the hub had lost regains its decisions."""
        request_id = compute_request_id(command.request.payload)
        if self.find_state(request_id):
            return
        request = decode(command.request.payload, RequestDocument)
        draft = request.draft
        if is_returned and max(abs(draft.epsilon), abs(draft.max_runs)) > 2**62:
            return
        for dataset in draft.datasets:
            query = "SELECT 1 FROM datasets WHERE name = ? AND owner NOT IN removed_owners"
            if is_returned:
                self._owners.await_owner(get_owner(dataset))
            elif not self._execute(query, (dataset,)).fetchone():
                raise self._owners.find_recovery_error() or InvalidRequestError(
                    f"unknown dataset {dataset!r}"
                )
        row = (request_id, draft.title, request.author, draft.epsilon, draft.max_runs)
        query = "SELECT COUNT(*) FROM lost_admissions WHERE request_id = ?"
        run_count = self._store.fetch_value(query, request_id)
        sequence = self._execute(
            "INSERT INTO requests VALUES (NULL, ?, ?, ?, 'pending', ?, ?, ?, ?, 0, ?)",
            (*row, run_count, len(draft.datasets), command.submitted_at),
        ).lastrowid
        self._execute(
            "INSERT INTO request_documents VALUES (?, ?)", (sequence, encode(command.request))
        )
        self._store.execute_many(
            "INSERT OR IGNORE INTO runners VALUES (?, ?)",
            [(sequence, name) for name in sorted((request.author, *draft.collaborators))],
        )
        self._store.execute_many(
            "INSERT OR IGNORE INTO decisions VALUES (?, ?, ?, 'pending', '', '')",
            [(sequence, get_owner(dataset), dataset) for dataset in draft.datasets],
        )
        self._apply_deferred_reports(request_id)

    def add_returned_endorsement(self, signed: Signed) -> None:
        """Keep an approval for the case that its own hospital never syncs. It decides nothing."""
        decision = decode_endorsement(signed)[1]
        row = (decision.request_id, get_owner(decision.dataset), encode(signed))
        self._execute("INSERT OR IGNORE INTO returned_endorsements VALUES (?, ?, ?)", row)

    def withdraw_request(self, request_id: str) -> None:
        """Apply StartWithdrawal. The caller learns the outcome from a later read."""
        if self.find_state(request_id) == "pending" and not self.find_tentative_outcome(request_id):
            if doubt := self.find_doubt(request_id):
                raise doubt
            self._announce_outcome(OutcomeEntry(request_id, "withdrawn"))

    def apply_decision(self, owner: str, signed: Signed) -> None:
        """Apply one of an owner's endorsed decisions."""
        request_id = decode_endorsement(signed)[1].request_id
        if not self.find_state(request_id) or self.find_doubt(request_id):
            self._defer_report(request_id, owner, encode(signed), None)
        else:
            self.record_decision(owner, signed)
            self._decide_request(request_id)

    def record_decision(self, owner: str, signed: Signed) -> None:
        """Store a decision without deciding its request."""
        endorsement, decision = decode_endorsement(signed)
        row = self._execute(
            "SELECT sequence, requests.state, decisions.state"
            " FROM requests JOIN decisions ON request = sequence"
            " WHERE id = ? AND owner = ? AND dataset = ?",
            (decision.request_id, owner, decision.dataset),
        ).fetchone()
        if row is None:
            return
        sequence, request_state, previous_state = row
        if decision.kind == "approve":
            is_open = request_state in ("pending", "integrated")
            is_timely = is_open or self._may_precede_outcome(owner, decision.request_id)
            if not is_timely or previous_state == "rejected":
                return
            query = "INSERT OR IGNORE INTO endorsements VALUES (?, ?, ?)"
            if not self._execute(query, (sequence, owner, encode(signed))).rowcount:
                return
            state = "approved"
        else:
            state = "revoked" if request_state == "integrated" else "rejected"
        if previous_state in ("rejected", "revoked"):
            return
        self._execute(
            "UPDATE decisions SET state = ?, data_owner = ?, reason = ?"
            " WHERE request = ? AND owner = ?",
            (state, endorsement.data_owner, decision.reason, sequence, owner),
        )
        if (previous_state, state) == ("pending", "approved"):
            query = "UPDATE requests SET approval_count = approval_count + 1 WHERE sequence = ?"
            self._execute(query, (sequence,))
        self._on_change(decision.request_id)

    def _may_precede_outcome(self, owner: str, request_id: str) -> bool:
        """Tell whether a lost history may have acknowledged the decision that owner now reports."""
        query = "SELECT was_lost FROM recovered_outcomes WHERE request_id = ?"
        was_lost = self._store.fetch_value(query, request_id)
        return bool(was_lost) and self._notices.has_notice(owner, request_id)

    def _find_earlier_outcome(self, request_id: str) -> RequestOutcome | None:
        query = "SELECT outcome FROM earlier_outcomes WHERE request_id = ?"
        outcome: RequestOutcome | None = self._store.fetch_value(query, request_id)
        return outcome

    def derive_outcome(self, request_id: str) -> OutcomeEntry | None:
        """Return a pending request's earlier tentative outcome, or what its decisions imply."""
        if outcome := self._find_earlier_outcome(request_id):
            return OutcomeEntry(request_id, outcome)
        row = self._execute(
            "SELECT approval_count = dataset_count, EXISTS (SELECT 1 FROM decisions"
            " INDEXED BY rejected_decisions WHERE request = sequence AND state = 'rejected')"
            " FROM requests WHERE id = ? AND state = 'pending'",
            (request_id,),
        ).fetchone()
        is_approved, is_rejected = row or (False, False)
        if is_rejected:
            return OutcomeEntry(request_id, "rejected")
        return OutcomeEntry(request_id, "integrated") if is_approved else None

    def _decide_request(self, request_id: str) -> None:
        if (entry := self.derive_outcome(request_id)) and not self.find_doubt(request_id):
            self._announce_outcome(entry)

    def decide_requests(self, owner: str) -> None:
        """Decide the requests that have waited for owner to sync, or to record an outcome."""
        for (request_id,) in self._execute(
            "SELECT id FROM requests INDEXED BY pending_requests"
            " CROSS JOIN decisions ON request = sequence"
            " WHERE requests.state = 'pending' AND owner = ? ORDER BY sequence",
            (owner,),
        ).fetchall():
            if self._find_earlier_outcome(request_id):
                # An earlier tentative outcome precedes the reports that it has deferred.
                self._decide_request(request_id)
            if not self.find_doubt(request_id):
                self._apply_deferred_reports(request_id)
            self._replace_witnesses(request_id)

    def _announce_outcome(self, entry: OutcomeEntry) -> None:
        request_id = entry.subject_id
        self._execute("INSERT INTO tentative_outcomes VALUES (?, ?)", (request_id, entry.outcome))
        for owner, state in self._get_decisions(request_id).items():
            is_late = state == "pending" and entry.outcome != "integrated"
            names = (owner,) if is_late and not self._rules.is_legacy else ()
            self._notices.add_notices([owner], OutcomeEntry(request_id, entry.outcome, names))
        self._replace_witnesses(request_id)

    def discard_late_approval(self, owner: str, entry: OutcomeEntry) -> None:
        """Undo a resent approval of owner that reached a lost history only after entry."""
        request_id = entry.subject_id
        is_late = owner in entry.excluded_owners and entry.outcome != "integrated"
        if not is_late or self._rules.is_legacy:
            return
        if self.find_state(request_id) not in (None, entry.outcome):
            return
        for sequence, encoded in self._execute(
            "SELECT sequence, endorsement FROM deferred_reports WHERE request_id = ? AND owner = ?",
            (request_id, owner),
        ).fetchall():
            if encoded and decode_endorsement(decode(encoded, Signed))[1].kind == "approve":
                self._execute("DELETE FROM deferred_reports WHERE sequence = ?", (sequence,))
        for (sequence,) in self._execute(
            "UPDATE decisions SET state = 'pending', data_owner = '', reason = ''"
            " WHERE request = (SELECT sequence FROM requests WHERE id = ?)"
            " AND owner = ? AND state = 'approved' RETURNING request",
            (request_id, owner),
        ).fetchall():
            query = "UPDATE requests SET approval_count = approval_count - 1 WHERE sequence = ?"
            self._execute(query, (sequence,))
            self._on_change(request_id)

    def _replace_witnesses(self, request_id: str) -> None:
        """Announce to all hospitals the outcome of a request whose own have left the network."""
        outcome = self.find_tentative_outcome(request_id)
        if not outcome or not self._are_all_removed(request_id):
            return
        if self._rules.is_legacy:
            self.set_outcome(request_id, outcome)
        else:
            names = sorted(self._owners.records)
            names = [name for name in names if not self._notices.has_notice(name, request_id)]
            self._notices.add_notices(names, OutcomeEntry(request_id, outcome))

    def _may_witness(self, owner: str, request_id: str, outcome: str) -> bool:
        is_open_to_all = not self._rules.is_legacy and (
            outcome != "integrated"
            or self._owners.is_recovering
            or self._are_all_removed(request_id)
        )
        return is_open_to_all or owner in self._get_decisions(request_id)

    def apply_outcome(self, owner: str, request_id: str, outcome: RequestOutcome) -> None:
        """Adopt an outcome that the ledger of owner holds."""
        state = self.find_state(request_id)
        if state is None:
            self._defer_report(request_id, owner, None, outcome)
        elif state == "pending" and self._may_witness(owner, request_id, outcome):
            if outcome == self.find_tentative_outcome(request_id):
                # A restored hub may not ask a removed hospital.
                if self._rules.is_legacy or owner not in self._owners.removed_names:
                    self.set_outcome(request_id, outcome)
            elif not self._owners.has_reported(owner):
                self._recover_outcome(request_id, outcome)
        if self.find_state(request_id) == outcome:
            self._notices.delete_notice(owner, request_id)

    def _recover_outcome(self, request_id: str, outcome: RequestOutcome) -> None:
        """Adopt the outcome of a lost history, which its other hospitals may not have heard of."""
        self._execute("INSERT OR IGNORE INTO recovered_outcomes VALUES (?, 1)", (request_id,))
        entry = OutcomeEntry(request_id, outcome)
        self._notices.add_notices(self._get_decisions(request_id), entry)
        self.set_outcome(request_id, outcome)

    def set_outcome(self, request_id: str, outcome: str) -> None:
        """Make outcome the state of a pending request."""
        self._execute("DELETE FROM tentative_outcomes WHERE request_id = ?", (request_id,))
        self._execute("DELETE FROM earlier_outcomes WHERE request_id = ?", (request_id,))
        self._execute("UPDATE requests SET state = ? WHERE id = ?", (outcome, request_id))
        if outcome == "integrated":
            # After a restore, the decisions that led to this outcome may not have arrived yet.
            query = "UPDATE requests SET approval_count = dataset_count WHERE id = ?"
            self._execute(query, (request_id,))
            self._execute(
                "UPDATE decisions SET state = iif(state = 'pending', 'approved', 'revoked')"
                " WHERE request = (SELECT sequence FROM requests WHERE id = ?)"
                " AND state IN ('pending', 'rejected')",
                (request_id,),
            )
        self._on_change(request_id)
        self._apply_deferred_reports(request_id)

    def forget_tentative_outcomes(self) -> None:
        """Start an epoch. A backup can hold an uncommitted decision that its history replaced."""
        rows = self._execute("SELECT request_id FROM tentative_outcomes ORDER BY 1").fetchall()
        if not self._rules.is_legacy:
            self._execute("INSERT OR IGNORE INTO earlier_outcomes SELECT * FROM tentative_outcomes")
        self._execute("DELETE FROM tentative_outcomes")
        for (request_id,) in rows:
            self._execute("INSERT OR IGNORE INTO recovered_outcomes VALUES (?, 0)", (request_id,))
            self._notices.delete_notices(request_id)

    def _defer_report(
        self, request_id: str, owner: str, endorsement: bytes | None, outcome: str | None
    ) -> None:
        query = "INSERT INTO deferred_reports VALUES (NULL, ?, ?, ?, ?)"
        self._execute(query, (request_id, owner, endorsement, outcome))

    def _apply_deferred_reports(self, request_id: str) -> None:
        rows = self._execute(
            "SELECT owner, endorsement, outcome FROM deferred_reports WHERE request_id = ?"
            " ORDER BY sequence",
            (request_id,),
        ).fetchall()
        self._execute("DELETE FROM deferred_reports WHERE request_id = ?", (request_id,))
        # An approval that follows the request's end in its own ledger has had no effect.
        informed_owners = set()
        for owner, endorsement, outcome in rows:
            if endorsement:
                signed = decode(endorsement, Signed)
                if owner not in informed_owners or decode_endorsement(signed)[1].kind != "approve":
                    self.record_decision(owner, signed)
            elif outcome != "integrated" and not self._rules.is_legacy:
                informed_owners.add(owner)
        reported = [(owner, outcome) for owner, _, outcome in rows if outcome]
        outcomes = [item for owner, item in reported if self._may_witness(owner, request_id, item)]
        if reported and not outcomes and self._is_endorsed(request_id):
            # The recovery, and the removals for which another hospital witnessed, may have ended.
            outcomes = ["integrated"]
        if outcomes and self.find_state(request_id) == "pending":
            self._recover_outcome(request_id, outcomes[0])
        self._decide_request(request_id)

    def _is_endorsed(self, request_id: str) -> bool:
        """Return whether every hospital has approved the request, whatever it decided later."""
        query = (
            "SELECT dataset_count = (SELECT COUNT(*) FROM endorsements WHERE request = sequence)"
            " FROM requests WHERE id = ?"
        )
        return not self._rules.is_legacy and bool(self._store.fetch_value(query, request_id))

    def count_lost_run(self, request_id: str, run_id: str) -> None:
        """Count, once, a run whose admission the hub has lost."""
        query = "INSERT OR IGNORE INTO lost_admissions VALUES (?, ?)"
        if self._execute(query, (request_id, run_id)).rowcount:
            query = "UPDATE requests SET run_count = run_count + 1 WHERE id = ?"
            self._execute(query, (request_id,))

    def release_excess_run(self, request_id: str) -> bool:
        """Subtract one run from a count above max_runs, and return whether it was above."""
        query = "UPDATE requests SET run_count = run_count - 1 WHERE id = ?"
        return bool(self._execute(f"{query} AND run_count > max_runs", (request_id,)).rowcount)

    def load_quota(self, request_id: str) -> RunQuota:
        """Return the quota of a request. save_quota stores the runs that it has counted."""
        query = "SELECT sequence, state, run_count, max_runs FROM requests WHERE id = ?"
        row = self._execute(query, (request_id,)).fetchone()
        if row is None:
            raise NotFoundError(f"no request has the id {request_id!r}")
        sequence, state, run_count, max_runs = row
        rows = self._execute(
            "SELECT owner FROM decisions INDEXED BY revoked_decisions"
            " WHERE request = ? AND state = 'revoked'",
            (sequence,),
        )
        return RunQuota(sequence, state, run_count, max_runs, {owner for (owner,) in rows})

    def save_quota(self, quota: RunQuota) -> None:
        """Store the run count of a request."""
        query = "UPDATE requests SET run_count = ? WHERE sequence = ?"
        self._execute(query, (quota.run_count, quota.sequence))
