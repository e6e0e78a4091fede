"""Accountants, sensitivity and noise."""
