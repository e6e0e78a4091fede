"""A whole network as processes of one machine."""
