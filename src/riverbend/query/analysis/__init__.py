"""Domains, bounds and checks of a plan."""
