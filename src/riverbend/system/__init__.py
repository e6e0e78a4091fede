"""Errors, files, cores, configuration and monitoring."""
