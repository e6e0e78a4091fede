"""Keeps verified arrays in memory, and decides which replica holds which. See docs/memory.md."""
