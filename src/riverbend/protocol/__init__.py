"""Signed documents, calls and ledger records."""
