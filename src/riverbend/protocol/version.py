"""The versions that peers exchange when they connect."""

SOFTWARE_VERSION = "0.6.0"
WIRE_VERSION = 6
