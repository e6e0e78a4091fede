"""The processes that serve the hub's calls."""
