"""An owner leader's session with the hub."""
