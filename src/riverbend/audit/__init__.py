"""Exports of ledgers and results, and their offline verification."""
