"""The tables of an owner's state in the current format, besides `settings`."""

# Functions of the ledger, which only OwnerState.apply_record changes.
_DERIVED_TABLES = """
CREATE TABLE derived_values (name TEXT PRIMARY KEY, value INTEGER) WITHOUT ROWID;
CREATE TABLE budgets (
    dataset TEXT, year INTEGER, budget BLOB, PRIMARY KEY (dataset, year)
) WITHOUT ROWID;
CREATE TABLE spending (
    dataset TEXT, year INTEGER, scope TEXT, key TEXT, cost INTEGER,
    PRIMARY KEY (dataset, year, scope, key)
) WITHOUT ROWID;
CREATE TABLE data_owners (name TEXT PRIMARY KEY, entry BLOB) WITHOUT ROWID;
CREATE TABLE publications (name TEXT PRIMARY KEY, entry BLOB) WITHOUT ROWID;
CREATE TABLE requests (
    id TEXT, dataset TEXT, approval_position INTEGER DEFAULT 0, block_position INTEGER DEFAULT 0,
    integration_position INTEGER DEFAULT 0, epsilon INTEGER DEFAULT 0, max_runs INTEGER DEFAULT 0,
    debit_count INTEGER DEFAULT 0, is_paced INTEGER DEFAULT 0, expiry_day INTEGER,
    is_library INTEGER DEFAULT 0, is_shared INTEGER DEFAULT 0, is_gaussian INTEGER DEFAULT 0,
    code_digest BLOB DEFAULT x'', reuse_days INTEGER DEFAULT 0, PRIMARY KEY (id, dataset)
) WITHOUT ROWID;
CREATE TABLE library_debit_counts (
    id TEXT, dataset TEXT, researcher TEXT, debit_count INTEGER,
    PRIMARY KEY (id, dataset, researcher)
) WITHOUT ROWID;
CREATE INDEX requests_by_integration ON requests (integration_position);
CREATE TABLE debits (
    position INTEGER PRIMARY KEY, run_id TEXT NOT NULL UNIQUE, dataset TEXT, request_id TEXT,
    researcher TEXT, state TEXT, verdict_position INTEGER DEFAULT 0, was_settled INTEGER DEFAULT 0,
    is_transferred INTEGER DEFAULT 0, commitment BLOB, commitment_position INTEGER
);
CREATE TABLE incomplete_runs (run_id TEXT PRIMARY KEY, verdict_position INTEGER) WITHOUT ROWID;
CREATE TABLE changes (id BLOB PRIMARY KEY, position INTEGER) WITHOUT ROWID;
"""
# What the ledger cannot hold, because the hub has a copy of it, or need not hold.
_SIDE_TABLES = """
CREATE TABLE outbox (position INTEGER PRIMARY KEY, sender BLOB);
CREATE TABLE refused_envelopes (position INTEGER PRIMARY KEY, sender BLOB);
CREATE TABLE partials (
    run_id TEXT PRIMARY KEY, commitment BLOB, question BLOB, epsilon INTEGER, run BLOB,
    plaintext BLOB, partial BLOB
);
CREATE INDEX draws ON partials (question, epsilon DESC) WHERE question NOT NULL;
CREATE TABLE earlier_plaintexts (position INTEGER PRIMARY KEY, plaintext BLOB);
CREATE TABLE closures (run_id TEXT PRIMARY KEY, position INTEGER, closure BLOB);
CREATE TABLE certificates (digest BLOB PRIMARY KEY, certificate BLOB) WITHOUT ROWID;
CREATE TABLE decided_requests (id TEXT PRIMARY KEY, position INTEGER, request BLOB);
CREATE TABLE replaced_snapshots (id TEXT PRIMARY KEY);
CREATE TABLE attempts (id BLOB PRIMARY KEY, caller BLOB, refusal TEXT) WITHOUT ROWID;
CREATE TABLE discarded_records (record BLOB UNIQUE);
CREATE TABLE adopted_ranges (first_position INTEGER PRIMARY KEY, last_position INTEGER);
CREATE TABLE slots (
    year INTEGER, dataset TEXT, code_digest BLOB, microseconds INTEGER, overrun_count INTEGER,
    PRIMARY KEY (year, dataset, code_digest)
) WITHOUT ROWID;
"""
EXCLUSION_TABLES = """
CREATE TABLE exclusion_lists (
    dataset TEXT PRIMARY KEY, key BLOB, may_be_incomplete INTEGER
) WITHOUT ROWID;
CREATE TABLE exclusion_parts (dataset TEXT, id TEXT, tokens BLOB, PRIMARY KEY (dataset, id));
"""
COMMENT_TABLES = """
-- record is a CommentRecord. sequence and head are those of the CopyPage that brought it.
CREATE TABLE comment_copies (
    row_id INTEGER PRIMARY KEY, id TEXT NOT NULL UNIQUE, sequence INTEGER, head BLOB, kind TEXT,
    record BLOB
);
"""
TABLES = (
    "CREATE TABLE ledger (position INTEGER PRIMARY KEY, record BLOB);"
    + _DERIVED_TABLES
    + _SIDE_TABLES
    + EXCLUSION_TABLES
    + COMMENT_TABLES
)
