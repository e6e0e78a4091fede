"""The identity of all software that decides a partial's exact values or its noise."""

_PART_BYTES = 16


def get_software_version(engine_version: bytes) -> bytes:
    """Return the part of engine_version that is equal on all machines with one installation."""
    return engine_version[:_PART_BYTES]
