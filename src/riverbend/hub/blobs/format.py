"""A blob is an append-only file of items, each with its own checksum so that it can be erased."""

import re
import struct
import zlib
from collections.abc import Container, Iterable

import msgspec

from riverbend.protocol.encoding import Count

MAX_OFFSET = 2**62
HEADER = b"RBBLOB__" + (2).to_bytes(4)
# The length of an item's content, and its checksum.
ITEM_HEADER = struct.Struct("!II")
# The start of an item header whose length is from 1 to 2**28 - 1.
_LENGTH_PATTERN = re.compile(rb"(?=[\x00-\x0f].{7})(?!\x00{4})", re.DOTALL)


class Extent(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """The location of one item. offset is that of its header, and length that of its content."""

    blob_id: Count
    offset: Count
    length: Count

    @property
    def end_offset(self) -> int:
        """The offset after the item."""
        return self.offset + ITEM_HEADER.size + self.length


# Content that is in the log and the state, or the location of content that is not.
Item = bytes | Extent


def get_item_length(item: Item | None) -> int:
    """Return the byte count of an item's content."""
    return item.length if isinstance(item, Extent) else len(item or b"")


def is_in_tail(item: Item | None, blob_id: int, offset: int, end_offset: int = MAX_OFFSET) -> bool:
    """Return whether item is in the given blob, at or after offset and before end_offset."""
    return (
        isinstance(item, Extent) and item.blob_id == blob_id and offset <= item.offset < end_offset
    )


def _pack_item_header(blob_id: int, offset: int, content: bytes) -> bytes:
    return ITEM_HEADER.pack(len(content), zlib.crc32(content, (blob_id + offset) & 0xFFFFFFFF))


class BlobBuilder:
    """Collects the items of one chunk, which starts a blob or extends it from start_offset."""

    def __init__(self, blob_id: int, start_offset: int = 0) -> None:
        self.blob_id = blob_id
        self.start_offset = start_offset
        self.item_count = 0
        self._parts = [] if start_offset else [HEADER]
        self._offset = start_offset or len(HEADER)

    def add_item(self, content: bytes) -> Extent:
        """Append content, and return its location."""
        extent = Extent(self.blob_id, self._offset, len(content))
        self._parts += (_pack_item_header(self.blob_id, self._offset, content), content)
        self._offset += ITEM_HEADER.size + len(content)
        self.item_count += 1
        return extent

    def build_content(self) -> bytes:
        """Return the bytes of the chunk."""
        return b"".join(self._parts)


def unpack_item(extent: Extent, data: bytes) -> bytes | None:
    """Return the content of the item that data holds, or None if it is damaged or erased."""
    content = data[ITEM_HEADER.size :]
    is_valid = data.startswith(_pack_item_header(extent.blob_id, extent.offset, content))
    return content if is_valid and len(content) == extent.length else None


def find_intact_item(blob_id: int, content: bytes, start_offset: int) -> int:
    """Return the offset of the next intact item, also past damaged headers, or MAX_OFFSET."""
    for match in _LENGTH_PATTERN.finditer(content, start_offset):
        offset = match.start()
        extent = Extent(blob_id, offset, ITEM_HEADER.unpack_from(content, offset)[0])
        end = extent.end_offset
        if end <= len(content) and unpack_item(extent, content[offset:end]) is not None:
            return offset
    return MAX_OFFSET


def restore_headers(content: bytes, erasures: Iterable[Extent]) -> bytes:
    """Return content with the parts that no checksum covers: HEADER and each erasure's length."""
    restored = bytearray(HEADER[: len(content)] + content[len(HEADER) :])
    for extent in erasures:
        if extent.end_offset <= len(content):
            _, checksum = ITEM_HEADER.unpack_from(content, extent.offset)
            ITEM_HEADER.pack_into(restored, extent.offset, extent.length, checksum)
    return bytes(restored)


def measure_intact_prefix(blob_id: int, content: bytes, erased_offsets: Container[int]) -> int:
    """Return where the items end that match their checksums, or are at erased_offsets."""
    if not content.startswith(HEADER):
        return 0
    offset = len(HEADER)
    while offset + ITEM_HEADER.size <= len(content):
        extent = Extent(blob_id, offset, ITEM_HEADER.unpack_from(content, offset)[0])
        end = extent.end_offset
        is_erased = offset in erased_offsets and end <= len(content)
        if not is_erased and unpack_item(extent, content[offset:end]) is None:
            break
        offset = end
    return offset
