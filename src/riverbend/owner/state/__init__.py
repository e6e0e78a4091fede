"""An owner's state, which is applied from its log."""
