"""Lowers relations and aggregations to loops over the steps of one tile."""
