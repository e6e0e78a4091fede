"""The hub node."""
