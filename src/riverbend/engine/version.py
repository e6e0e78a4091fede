"""The identity of all software that decides a partial's exact values or its noise."""

import hashlib
import importlib.metadata
import math
import platform
from array import array
from pathlib import Path

_PACKAGES = ("model", "privacy", "query", "storage", "engine")
_SUFFIXES = (".py", ".c", ".h")
_DISTRIBUTIONS = ("riverbend", "duckdb", "numpy", "sqlglot")


def _compute_engine_version() -> bytes:
    """Hash the sources themselves: a version number can be forgotten when semantics change."""
    root = Path(__file__).parents[1]
    versions = [importlib.metadata.version(name) for name in _DISTRIBUTIONS]
    # The C library rounds exp, ln and pow, and the interpreter defines letter case.
    system = (platform.machine(), platform.libc_ver(), platform.python_version_tuple()[:2])
    digest = hashlib.sha256(repr((versions, system)).encode())
    # One C library rounds differently on processors with and without fused multiply-add.
    for function in (math.exp, math.log, lambda value: math.pow(value, 1.3)):
        digest.update(array("d", [function(index / 997) for index in range(1, 4000)]))
    for package in _PACKAGES:
        for path in sorted((root / package).rglob("*")):
            if path.suffix in _SUFFIXES:
                digest.update(hashlib.sha256(path.read_bytes()).digest())
    return digest.digest()


# Computed on import, so that it describes the loaded code even if an upgrade replaces the files.
ENGINE_VERSION = _compute_engine_version()
