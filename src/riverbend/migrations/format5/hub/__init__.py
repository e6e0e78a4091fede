"""The hub's state machine of release 0.5."""
