"""Compilation of SQL to a checked, patient-local plan."""
