"""The header and the write loop that the consensus files share."""

import os
import struct
import zlib
from pathlib import Path

from riverbend.system.errors import InvalidRequestError

FORMAT_VERSION = 1
_PREFIX = struct.Struct("!8sI")
_CHECKSUM = struct.Struct("!I")
HEADER_OVERHEAD_BYTES = _PREFIX.size + _CHECKSUM.size


class DamagedStorageError(Exception):
    """A stored file is missing or fails its checksum."""


def pack_header(magic: bytes, body: bytes) -> bytes:
    """Return body between the magic number with the format version, and a checksum."""
    data = _PREFIX.pack(magic, FORMAT_VERSION) + body
    return data + _CHECKSUM.pack(zlib.crc32(data))


def unpack_header(magic: bytes, data: bytes, path: Path) -> bytes:
    """Return the body of a header that was read from path."""
    content, checksum = data[: -_CHECKSUM.size], data[-_CHECKSUM.size :]
    if not content.startswith(magic) or checksum != _CHECKSUM.pack(zlib.crc32(content)):
        raise DamagedStorageError(f"the header of {path} is damaged")
    _, version = _PREFIX.unpack_from(content)
    if version != FORMAT_VERSION:
        raise InvalidRequestError(
            f"{path} has format version {version}, and this release reads version {FORMAT_VERSION}"
        )
    return content[_PREFIX.size :]


def write_fully(descriptor: int, data: bytes, offset: int) -> None:
    """Write all of data at offset. On a full disk the first write may be short."""
    view = memoryview(data)
    while view:
        byte_count = os.pwrite(descriptor, view, offset)
        view = view[byte_count:]
        offset += byte_count
