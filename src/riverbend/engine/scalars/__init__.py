"""Binds scalar expressions to kernel calls over order-preserving codes."""
