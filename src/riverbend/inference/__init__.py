"""Estimators, tests and models on released values. See docs/studies.md."""
