"""Snapshots: their format, writer, reader and validation."""
