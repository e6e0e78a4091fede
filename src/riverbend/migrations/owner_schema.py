"""The tables of an owner's state in the current format, besides `settings`."""

TABLES = """
CREATE TABLE ledger (position INTEGER PRIMARY KEY, is_reported INTEGER, record BLOB);
CREATE TABLE budgets (
    dataset TEXT, year INTEGER, budget BLOB, PRIMARY KEY (dataset, year)
) WITHOUT ROWID;
CREATE TABLE spending (
    dataset TEXT, year INTEGER, scope TEXT, key TEXT, cost INTEGER,
    PRIMARY KEY (dataset, year, scope, key)
) WITHOUT ROWID;
CREATE TABLE data_owners (name TEXT PRIMARY KEY, entry BLOB);
CREATE TABLE datasets (name TEXT PRIMARY KEY, position INTEGER);
CREATE TABLE replaced_snapshots (id TEXT PRIMARY KEY);
CREATE TABLE requests (
    id TEXT, dataset TEXT, approval_position INTEGER DEFAULT 0, block_position INTEGER DEFAULT 0,
    integration_position INTEGER DEFAULT 0, epsilon INTEGER DEFAULT 0, max_runs INTEGER DEFAULT 0,
    debit_count INTEGER DEFAULT 0, PRIMARY KEY (id, dataset)
) WITHOUT ROWID;
CREATE INDEX requests_by_integration ON requests (integration_position);
CREATE TABLE debits (
    position INTEGER PRIMARY KEY, run_id TEXT NOT NULL UNIQUE, dataset TEXT, request_id TEXT,
    researcher TEXT, is_escrow INTEGER, state TEXT
);
CREATE TABLE plaintexts (position INTEGER PRIMARY KEY, plaintext BLOB);
CREATE TABLE outbox (
    position INTEGER PRIMARY KEY, partial BLOB, sender BLOB DEFAULT x'', inputs_id TEXT DEFAULT ''
);
CREATE TABLE nonces (nonce BLOB PRIMARY KEY, position INTEGER, refusal TEXT) WITHOUT ROWID;
CREATE TABLE recovered_receipts (id BLOB PRIMARY KEY, resume_position INTEGER);
CREATE TABLE recovered_records (record_hash BLOB PRIMARY KEY) WITHOUT ROWID;
CREATE TABLE refused_envelopes (position INTEGER PRIMARY KEY, sender BLOB);
CREATE TABLE earlier_runs (run_id TEXT PRIMARY KEY, inputs_ids TEXT) WITHOUT ROWID;
CREATE TABLE slots (
    year INTEGER, dataset TEXT, code_digest BLOB, microseconds INTEGER, overrun_count INTEGER,
    PRIMARY KEY (year, dataset, code_digest)
) WITHOUT ROWID;
CREATE TABLE outdated_datasets (name TEXT PRIMARY KEY, publication_id TEXT) WITHOUT ROWID;
CREATE TABLE charges (position INTEGER PRIMARY KEY, epsilon INTEGER, rho INTEGER);
CREATE TABLE sealed_partials (position INTEGER PRIMARY KEY, verdict_position INTEGER, record BLOB);
CREATE INDEX released_partials ON sealed_partials (verdict_position);
CREATE TABLE missing_partials (position INTEGER PRIMARY KEY, run_id TEXT);
CREATE TABLE certificates (nonce BLOB PRIMARY KEY, caller BLOB) WITHOUT ROWID;
CREATE INDEX nonces_by_position ON nonces (position);
CREATE TABLE decided_requests (
    id TEXT PRIMARY KEY, position INTEGER, decided_at INTEGER, request BLOB
);
"""
