"""Schemas, expressions, relations, statistics and epsilon."""
