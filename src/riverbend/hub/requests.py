"""The life cycle of requests: pending, then integrated, rejected or withdrawn for good."""

from riverbend.hub.commands import AddRequest
from riverbend.node.store import Store
from riverbend.protocol.documents import (
    DecisionDocument,
    EndorsementDocument,
    RequestDocument,
    RunDocument,
    compute_request_id,
    get_owner,
)
from riverbend.protocol.encoding import Signed, decode, encode
from riverbend.system.errors import ConflictError, InvalidRequestError, NotFoundError

TABLES = """
CREATE TABLE requests (
    sequence INTEGER PRIMARY KEY, id TEXT NOT NULL UNIQUE, title TEXT, author TEXT, state TEXT,
    epsilon INTEGER, max_runs INTEGER, run_count INTEGER, dataset_count INTEGER,
    approval_count INTEGER, submitted_at INTEGER
);
CREATE TABLE request_documents (sequence INTEGER PRIMARY KEY, document BLOB);
CREATE TABLE request_runners (
    name TEXT, request INTEGER, PRIMARY KEY (name, request)
) WITHOUT ROWID;
CREATE TABLE decisions (
    request INTEGER, owner TEXT, dataset TEXT, state TEXT, data_owner TEXT, reason TEXT,
    PRIMARY KEY (request, owner)
) WITHOUT ROWID;
CREATE INDEX decisions_by_owner ON decisions (owner, request);
CREATE INDEX revoked_decisions ON decisions (request) WHERE state = 'revoked';
CREATE TABLE endorsements (request INTEGER, owner TEXT, endorsement BLOB, UNIQUE (request, owner));
CREATE TABLE integrations (sequence INTEGER PRIMARY KEY, owner TEXT, request_id TEXT);
CREATE INDEX integrations_by_owner ON integrations (owner, sequence);
"""


def add_request(store: Store, command: AddRequest) -> None:
    """Store a request unless it exists."""
    request_id = compute_request_id(command.request.payload)
    if store.execute("SELECT 1 FROM requests WHERE id = ?", (request_id,)).fetchone():
        return
    request = decode(command.request.payload, RequestDocument)
    draft = request.draft
    for dataset in draft.datasets:
        query = "SELECT 1 FROM datasets WHERE name = ? AND owner NOT IN removed_owners"
        if not store.execute(query, (dataset,)).fetchone():
            raise InvalidRequestError(f"unknown dataset {dataset!r}")
    row = (request_id, draft.title, request.author, draft.epsilon, draft.max_runs)
    sequence = store.execute(
        "INSERT INTO requests VALUES (NULL, ?, ?, ?, 'pending', ?, ?, 0, ?, 0, ?)",
        (*row, len(draft.datasets), command.submitted_at),
    ).lastrowid
    store.execute(
        "INSERT INTO request_documents VALUES (?, ?)", (sequence, encode(command.request))
    )
    store.execute_many(
        "INSERT OR IGNORE INTO request_runners VALUES (?, ?)",
        [(name, sequence) for name in (request.author, *draft.collaborators)],
    )
    store.execute_many(
        "INSERT OR IGNORE INTO decisions VALUES (?, ?, ?, 'pending', '', '')",
        [(sequence, get_owner(dataset), dataset) for dataset in draft.datasets],
    )


def withdraw_request(store: Store, request_id: str) -> None:
    """Withdraw a pending request."""
    row = store.execute("SELECT state FROM requests WHERE id = ?", (request_id,)).fetchone()
    if row and row[0] not in ("pending", "withdrawn"):
        raise ConflictError(f"the request is already {row[0]}, so it cannot be withdrawn")
    store.execute("UPDATE requests SET state = 'withdrawn' WHERE id = ?", (request_id,))


def decode_endorsement(signed: Signed) -> tuple[EndorsementDocument, DecisionDocument]:
    """Return an endorsement and the decision within it."""
    endorsement = decode(signed.payload, EndorsementDocument)
    return endorsement, decode(endorsement.decision.payload, DecisionDocument)


def apply_decision(store: Store, owner: str, signed: Signed) -> str:
    """Apply one of an owner's decisions, and return the id of its request."""
    endorsement, decision = decode_endorsement(signed)
    row = store.execute(
        "SELECT sequence, requests.state, decisions.state, dataset_count - approval_count"
        " FROM requests JOIN decisions ON request = sequence"
        " WHERE id = ? AND owner = ? AND dataset = ?",
        (decision.request_id, owner, decision.dataset),
    ).fetchone()
    if row is None:
        return decision.request_id
    sequence, request_state, decision_state, missing_approval_count = row
    if decision.kind == "approve":
        if (request_state, decision_state) != ("pending", "pending"):
            return decision.request_id
        decision_state = "approved"
        store.execute(
            "INSERT INTO endorsements VALUES (?, ?, ?)", (sequence, owner, encode(signed))
        )
        if missing_approval_count == 1:
            request_state = "integrated"
            store.execute(
                "INSERT INTO integrations SELECT NULL, owner, ? FROM decisions WHERE request = ?",
                (decision.request_id, sequence),
            )
    elif decision_state in ("rejected", "revoked"):
        return decision.request_id
    else:
        decision_state = "revoked" if request_state == "integrated" else "rejected"
        request_state = "rejected" if request_state == "pending" else request_state
    store.execute(
        "UPDATE decisions SET state = ?, data_owner = ?, reason = ?"
        " WHERE request = ? AND owner = ?",
        (decision_state, endorsement.data_owner, decision.reason, sequence, owner),
    )
    store.execute(
        "UPDATE requests SET state = ?, approval_count = approval_count + ? WHERE sequence = ?",
        (request_state, decision_state == "approved", sequence),
    )
    return decision.request_id


def count_run(store: Store, run: RunDocument) -> set[str]:
    """Count a new run against its request's max_runs, and return the owners that have revoked."""
    row = store.execute(
        "SELECT sequence, state, run_count, max_runs FROM requests WHERE id = ?", (run.request_id,)
    ).fetchone()
    if row is None:
        raise NotFoundError(f"no request has the id {run.request_id!r}")
    sequence, state, run_count, max_runs = row
    if state != "integrated":
        raise ConflictError(f"the request is {state}, and only an integrated request can run")
    if run_count >= max_runs:
        raise ConflictError(f"the request has used all of its max_runs, {max_runs}")
    store.execute("UPDATE requests SET run_count = run_count + 1 WHERE sequence = ?", (sequence,))
    rows = store.execute(
        "SELECT owner FROM decisions INDEXED BY revoked_decisions"
        " WHERE request = ? AND state = 'revoked'",
        (sequence,),
    )
    return {owner for (owner,) in rows}
