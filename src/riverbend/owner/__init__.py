"""The hospital node."""
