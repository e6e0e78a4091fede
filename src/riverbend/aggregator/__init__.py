"""Verification and combination of partials."""
