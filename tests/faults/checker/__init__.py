"""Checks a recorded history against the promises in docs/guarantees.md."""
