"""The tables of the hub's state in the current format, besides `settings`."""

TABLES = """
CREATE TABLE stores (name TEXT PRIMARY KEY, record BLOB) WITHOUT ROWID;
CREATE TABLE blobs (
    id INTEGER PRIMARY KEY, byte_count INTEGER, store_names TEXT, reference_count INTEGER
);
CREATE TABLE erasures (
    blob_id INTEGER, offset INTEGER, length INTEGER, PRIMARY KEY (blob_id, offset)
) WITHOUT ROWID;
CREATE TABLE owners (name TEXT PRIMARY KEY, record BLOB) WITHOUT ROWID;
CREATE TABLE removed_owners (name TEXT PRIMARY KEY);
CREATE TABLE datasets (name TEXT PRIMARY KEY, owner TEXT, schema BLOB);
CREATE TABLE budgets (dataset TEXT PRIMARY KEY, budget BLOB);
CREATE TABLE receipts (sequence INTEGER PRIMARY KEY AUTOINCREMENT, owner TEXT, item BLOB);
CREATE INDEX recent_receipts_by_owner ON receipts (owner, sequence);
CREATE TABLE receipt_pages (
    owner TEXT, sequence INTEGER, item BLOB, PRIMARY KEY (owner, sequence)
) WITHOUT ROWID;
CREATE TABLE notices (
    sequence INTEGER PRIMARY KEY AUTOINCREMENT, owner TEXT, subject_id TEXT, entry BLOB,
    UNIQUE (subject_id, owner)
);
CREATE INDEX notices_by_owner ON notices (owner, sequence);
CREATE TABLE refused_attempts (id BLOB PRIMARY KEY) WITHOUT ROWID;
CREATE TABLE requests (
    sequence INTEGER PRIMARY KEY, id TEXT NOT NULL UNIQUE, title TEXT, author TEXT, state TEXT,
    epsilon INTEGER, max_runs INTEGER, run_count INTEGER, dataset_count INTEGER,
    approval_count INTEGER, submitted_at INTEGER
);
CREATE INDEX pending_requests ON requests (sequence) WHERE state = 'pending';
CREATE TABLE request_documents (sequence INTEGER PRIMARY KEY, document BLOB);
CREATE TABLE decisions (
    request INTEGER, owner TEXT, dataset TEXT, state TEXT, data_owner TEXT, reason TEXT,
    PRIMARY KEY (request, owner)
) WITHOUT ROWID;
CREATE INDEX decisions_by_owner ON decisions (owner, request);
CREATE INDEX revoked_decisions ON decisions (request) WHERE state = 'revoked';
CREATE INDEX rejected_decisions ON decisions (request) WHERE state = 'rejected';
CREATE TABLE endorsements (
    request INTEGER, owner TEXT, endorsement BLOB, UNIQUE (request, owner)
);
CREATE TABLE tentative_outcomes (request_id TEXT PRIMARY KEY, outcome TEXT) WITHOUT ROWID;
CREATE TABLE recovered_outcomes (request_id TEXT PRIMARY KEY, was_lost INTEGER) WITHOUT ROWID;
CREATE TABLE deferred_reports (
    sequence INTEGER PRIMARY KEY, request_id TEXT, owner TEXT, endorsement BLOB, outcome TEXT
);
CREATE INDEX deferred_reports_by_request ON deferred_reports (request_id);
CREATE TABLE runs (
    sequence INTEGER PRIMARY KEY, id TEXT NOT NULL UNIQUE, researcher TEXT, request INTEGER,
    fingerprint BLOB
);
CREATE INDEX all_runs_by_researcher ON runs (researcher, sequence);
CREATE TABLE final_runs (
    sequence INTEGER PRIMARY KEY, state TEXT, blob_id INTEGER, offset INTEGER, length INTEGER,
    refused_owners BLOB
);
CREATE TABLE run_records (sequence INTEGER PRIMARY KEY, record BLOB);
CREATE TABLE answer_batches (id INTEGER PRIMARY KEY, answers BLOB);
CREATE TABLE lost_runs (id TEXT PRIMARY KEY) WITHOUT ROWID;
CREATE TABLE lost_verdicts (
    run_id TEXT, owner TEXT, is_accepted INTEGER, PRIMARY KEY (run_id, owner)
) WITHOUT ROWID;
CREATE TABLE membership_changes (owner TEXT PRIMARY KEY, record BLOB);
CREATE TABLE recovery_changes (
    owner TEXT, number INTEGER, is_removed INTEGER, admin BLOB, PRIMARY KEY (owner, number)
);
CREATE TABLE lost_admissions (
    request_id TEXT, run_id TEXT, PRIMARY KEY (request_id, run_id)
) WITHOUT ROWID;
CREATE TABLE earlier_outcomes (request_id TEXT PRIMARY KEY, outcome TEXT);
CREATE TABLE returned_endorsements (
    request_id TEXT, owner TEXT, endorsement BLOB, PRIMARY KEY (request_id, owner)
);
CREATE TABLE runners (request INTEGER, name TEXT, PRIMARY KEY (request, name)) WITHOUT ROWID;
CREATE TABLE expiry_stamps (machine TEXT PRIMARY KEY, stamps BLOB);
CREATE TABLE returned_runs (id TEXT PRIMARY KEY, admitted_at INTEGER, admission BLOB);
CREATE TABLE returned_answers (
    run_id TEXT, owner TEXT, certainty INTEGER, answer TEXT, item BLOB, UNIQUE (run_id, owner,
    certainty, answer)
);
CREATE TABLE deferred_declines (
    run_id TEXT, owner TEXT, reason TEXT, PRIMARY KEY (run_id, owner)
) WITHOUT ROWID;
CREATE TABLE deferred_claims (
    run_id TEXT, owner TEXT, PRIMARY KEY (run_id, owner)
) WITHOUT ROWID;
CREATE TABLE unconfirmed_removals (
    owner TEXT, run_id TEXT, PRIMARY KEY (owner, run_id)
) WITHOUT ROWID;
"""
