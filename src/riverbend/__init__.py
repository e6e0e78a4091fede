"""Approved SQL across many private datasets, with one combined, noised answer."""
