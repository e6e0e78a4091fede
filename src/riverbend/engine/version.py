"""The identity of all software that decides a partial's exact values or its noise."""

import hashlib
import importlib.metadata
import math
import os
import platform
from array import array
from collections.abc import Sequence
from pathlib import Path

_PACKAGES = ("model", "privacy", "query", "storage", "engine")
_DISTRIBUTIONS = ("riverbend", "duckdb", "numpy", "sqlglot")
_PART_BYTES = 16


def _compute_engine_version() -> bytes:
    """Hash the sources themselves: a version number can be forgotten when semantics change."""
    root = Path(__file__).parents[1]
    versions = [importlib.metadata.version(name) for name in _DISTRIBUTIONS]
    software_digest = hashlib.sha256(repr(versions).encode())
    for package in _PACKAGES:
        for path in sorted((root / package).rglob("*.py")):
            software_digest.update(hashlib.sha256(path.read_bytes()).digest())
    # The C library rounds exp, ln and pow, and Python defines letter case.
    system = (platform.machine(), platform.libc_ver(), platform.python_version_tuple()[:2])
    system_digest = hashlib.sha256(repr(system).encode())
    # One C library rounds differently on processors with and without fused multiply-add.
    for function in (math.exp, math.log, lambda value: math.pow(value, 1.3)):
        system_digest.update(array("d", [function(index / 997) for index in range(1, 4000)]))
    return software_digest.digest()[:_PART_BYTES] + system_digest.digest()[:_PART_BYTES]


def get_software_version(engine_version: bytes) -> bytes:
    """Return the part of engine_version that is equal on all machines with one installation."""
    return engine_version[:_PART_BYTES]


def combine_engine_versions(part_versions: Sequence[bytes]) -> bytes:
    """Return the version under which this process noises the sum of parts with part_versions.

    Another division among unequal machines may give other exact values, which need other noise. So
    each half of the version is random unless it and the half before it equal those of all parts.
    """
    if set(part_versions) <= {ENGINE_VERSION}:
        return ENGINE_VERSION
    software_version = get_software_version(ENGINE_VERSION)
    if set(map(get_software_version, part_versions)) != {software_version}:
        software_version = os.urandom(_PART_BYTES)
    return software_version + os.urandom(_PART_BYTES)


# Computed on import, so that it describes the loaded code even if an upgrade replaces the files.
ENGINE_VERSION = _compute_engine_version()
