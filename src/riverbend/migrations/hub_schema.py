"""The tables of the hub's state in the current format, besides `settings`."""

BALLOT_TABLES = """
-- record is a Price.
CREATE TABLE prices (run_id TEXT PRIMARY KEY, record BLOB) WITHOUT ROWID;
-- record is a Ballot.
CREATE TABLE ballots (run_id TEXT PRIMARY KEY, record BLOB) WITHOUT ROWID;
"""
COMMENT_TABLES = """
-- record is a CommentRecord. A request's has no author. A hospital's copy sets confirmation_number.
CREATE TABLE comments (
    sequence INTEGER PRIMARY KEY, chain_hash BLOB, id TEXT NOT NULL UNIQUE, request INTEGER,
    author TEXT, received_at INTEGER, confirmation_number INTEGER, record BLOB
);
CREATE INDEX comments_by_request ON comments (request, received_at);
CREATE INDEX comments_by_confirmation ON comments (confirmation_number);
"""
TABLES = (
    """
CREATE TABLE stores (name TEXT PRIMARY KEY, record BLOB) WITHOUT ROWID;
CREATE TABLE blobs (
    id INTEGER PRIMARY KEY, byte_count INTEGER, store_names TEXT, reference_count INTEGER
);
CREATE TABLE erasures (
    blob_id INTEGER, offset INTEGER, length INTEGER, PRIMARY KEY (blob_id, offset)
) WITHOUT ROWID;
-- record is an OwnerRecord.
CREATE TABLE owners (name TEXT PRIMARY KEY, record BLOB) WITHOUT ROWID;
CREATE TABLE removed_owners (name TEXT PRIMARY KEY);
-- document is the Signed MembershipDocument in force. A migrated one has only its payload.
CREATE TABLE memberships (owner TEXT PRIMARY KEY, document BLOB) WITHOUT ROWID;
CREATE TABLE datasets (
    name TEXT PRIMARY KEY, owner TEXT, schema BLOB, publication_id TEXT DEFAULT ''
);
CREATE TABLE budgets (dataset TEXT PRIMARY KEY, budget BLOB);
CREATE TABLE receipts (sequence INTEGER PRIMARY KEY AUTOINCREMENT, owner TEXT, item BLOB);
CREATE INDEX recent_receipts_by_owner ON receipts (owner, sequence);
CREATE TABLE receipt_pages (
    owner TEXT, sequence INTEGER, item BLOB, PRIMARY KEY (owner, sequence)
) WITHOUT ROWID;
CREATE TABLE refused_attempts (id BLOB PRIMARY KEY) WITHOUT ROWID;
-- cancellation is a CancellationCause while undecided hospitals are asked for a veto, or suspended.
CREATE TABLE requests (
    sequence INTEGER PRIMARY KEY, id TEXT NOT NULL UNIQUE, title TEXT, author TEXT, state TEXT,
    epsilon INTEGER, max_runs INTEGER, run_count INTEGER, dataset_count INTEGER,
    submitted_at INTEGER, cancellation TEXT, is_library INTEGER DEFAULT 0,
    is_catalog INTEGER DEFAULT 0, study TEXT DEFAULT '', ethics_reference TEXT DEFAULT ''
);
-- Each researcher's runs of a request with is_library, which has collaborators = "all".
CREATE TABLE library_run_counts (
    request INTEGER, researcher TEXT, run_count INTEGER, PRIMARY KEY (request, researcher)
) WITHOUT ROWID;
-- document is the latest Signed CatalogDocument. It counts only if signer is the request's author.
CREATE TABLE catalogs (
    request_id TEXT, signer TEXT, document BLOB, PRIMARY KEY (request_id, signer)
) WITHOUT ROWID;
CREATE INDEX pending_requests ON requests (sequence) WHERE state = 'pending';
CREATE INDEX cancelled_requests ON requests (sequence) WHERE cancellation NOT NULL;
CREATE TABLE request_documents (sequence INTEGER PRIMARY KEY, document BLOB);
-- The requests that have a model.
CREATE TABLE model_requests (request INTEGER PRIMARY KEY, round_count INTEGER);
CREATE TABLE runners (request INTEGER, name TEXT, PRIMARY KEY (request, name)) WITHOUT ROWID;
-- An owner and a DecisionRecord, in ledger order by rowid. No sync deletes one at position 0.
CREATE TABLE decision_records (
    owner TEXT, request_id TEXT, dataset TEXT, kind TEXT, position INTEGER, data_owner TEXT,
    reason TEXT, endorsement BLOB, UNIQUE (request_id, dataset, kind)
);
CREATE INDEX decision_records_by_owner ON decision_records (owner, position);
-- Derived from decision_records. vote is NULL, approved, rejected or withdrawn.
CREATE TABLE decisions (
    request INTEGER, owner TEXT, dataset TEXT, state TEXT, data_owner TEXT, reason TEXT, vote TEXT,
    PRIMARY KEY (request, owner)
) WITHOUT ROWID;
CREATE INDEX decisions_by_owner ON decisions (owner, request);
CREATE INDEX revoked_decisions ON decisions (request) WHERE state = 'revoked';
CREATE INDEX unapproved_decisions ON decisions (owner, state) WHERE state != 'approved';
CREATE TABLE tentative_outcomes (request_id TEXT PRIMARY KEY, outcome TEXT) WITHOUT ROWID;
-- The order of integrations, by which hospitals fetch recent ones in advance.
CREATE TABLE integrations (number INTEGER PRIMARY KEY, request INTEGER);
-- An attempt is named by its Run.sequence. sequence is that of the first attempt.
CREATE TABLE runs (
    sequence INTEGER PRIMARY KEY, id TEXT NOT NULL UNIQUE, researcher TEXT, request INTEGER,
    fingerprint BLOB, shown_attempt INTEGER
);
CREATE INDEX all_runs_by_researcher ON runs (researcher, sequence);
CREATE INDEX all_runs_by_request ON runs (request, researcher);
-- Each final attempt, for good. run is its runs.sequence, and contributors an encoded list of
-- owners. Its Run is in run_records, or at the location in an archive, or else lost.
CREATE TABLE closures (
    attempt INTEGER PRIMARY KEY, run INTEGER, generation INTEGER, contributors BLOB,
    is_archivable INTEGER, blob_id INTEGER, offset INTEGER, length INTEGER
);
CREATE INDEX closures_by_run ON closures (run);
CREATE INDEX archivable_closures ON closures (attempt) WHERE is_archivable;
CREATE TABLE run_records (attempt INTEGER PRIMARY KEY, record BLOB);
-- The answers since the records of running attempts were written.
CREATE TABLE answer_batches (id INTEGER PRIMARY KEY, answers BLOB);
-- The delivered partials that the hub has lost, and asks their owners for.
CREATE TABLE missing_partials (owner TEXT, run_id TEXT, PRIMARY KEY (owner, run_id)) WITHOUT ROWID;
CREATE INDEX missing_partials_by_run ON missing_partials (run_id);
"""
    + BALLOT_TABLES
    + COMMENT_TABLES
)
