"""Partials, receipts and archives, which are stored outside the log."""
