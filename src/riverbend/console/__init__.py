"""The web console that a user serves for herself on loopback."""
