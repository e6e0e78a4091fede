"""Rewrites of a plan that preserve its result."""
