"""Finds the rows that a plan can need with any parameters, and so its filtered layout."""
