"""The byte encoding of a partial's noised integers.

Every value takes eight bytes. A variable-length encoding would be smaller, but the length of a
sealed partial would then tell the hub the magnitude of values that may never be charged for.
"""

import struct
from collections.abc import Sequence

from riverbend.system.errors import InvalidRequestError

# Version 2 ends with the noised number of omitted patients. See privacy/omissions.py.
_VERSION_1, _VERSION_2 = 1, 2
_VALUE_BYTES = 8


def pack_values(values: Sequence[int], omitted_count: int | None = None) -> bytes:
    """Return a version byte followed by each number as a little-endian signed 64-bit integer."""
    if omitted_count is None:
        return struct.pack(f"<B{len(values)}q", _VERSION_1, *values)
    return struct.pack(f"<B{len(values) + 1}q", _VERSION_2, *values, omitted_count)


def unpack_values(data: bytes) -> list[int]:
    """Return the values that pack_values encoded."""
    has_count = unpack_omitted_count(data) is not None
    return list(struct.unpack_from(f"<{len(data) // _VALUE_BYTES - has_count}q", data, 1))


def unpack_omitted_count(data: bytes) -> int | None:
    """Return the omitted_count that pack_values encoded."""
    if len(data) % _VALUE_BYTES == 1 and data[0] == _VERSION_1:
        return None
    if len(data) % _VALUE_BYTES == 1 and data[0] == _VERSION_2 and len(data) > 1:
        return int.from_bytes(data[-_VALUE_BYTES:], "little", signed=True)
    raise InvalidRequestError(
        f"a partial of {len(data)} bytes is not in value format {_VERSION_1} or {_VERSION_2}"
    )
