"""Compiles plans to SIMD loops over tiles, with one patient in each lane. See docs/engine.md."""
