"""Raft core, durable storage and driver."""
