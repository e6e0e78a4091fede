"""Lowers scalar expressions to vector instructions and lookup tables."""
