"""The versions that peers exchange when they connect."""

SOFTWARE_VERSION = "0.5.0"
WIRE_VERSION = 5
