"""The hub's recovery from a loss, in release 0.5."""
