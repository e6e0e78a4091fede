"""The hub's state, which is applied from its log."""
