"""A syntax tree to a typed plan."""
