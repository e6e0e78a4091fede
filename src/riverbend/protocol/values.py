"""The byte encoding of a partial's noised integers.

Every value takes eight bytes. A variable-length encoding would be smaller, but the length of a
sealed partial would then tell the hub the magnitude of values that may never be charged for.
"""

import struct
from collections.abc import Sequence

from riverbend.system.errors import InvalidRequestError

_FORMAT_VERSION = 1
# Set in the version byte if engine errors have left out many patients. See privacy/omissions.py.
OMISSION_FLAG = 0x80
_VALUE_BYTES = 8


def pack_values(values: Sequence[int], omits_patients: bool = False) -> bytes:
    """Return a version byte followed by each value as a little-endian signed 64-bit integer."""
    return struct.pack(
        f"<B{len(values)}q", _FORMAT_VERSION | OMISSION_FLAG * omits_patients, *values
    )


def unpack_values(data: bytes) -> list[int]:
    """Return the values that pack_values encoded."""
    if len(data) % _VALUE_BYTES != 1 or data[0] & ~OMISSION_FLAG != _FORMAT_VERSION:
        raise InvalidRequestError(
            f"a partial of {len(data)} bytes is not in value format {_FORMAT_VERSION}"
        )
    return list(struct.unpack_from(f"<{len(data) // _VALUE_BYTES}q", data, 1))
