"""A blob is an immutable file of items, each with its own checksum so that it can be erased."""

import struct
import zlib
from collections.abc import Container

import msgspec

from riverbend.protocol.encoding import Count

HEADER = b"RBBLOB__" + (2).to_bytes(4)
# The length of an item's content, and its checksum.
ITEM_HEADER = struct.Struct("!II")


class Extent(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """The location of one item. offset is that of its header, and length that of its content."""

    blob_id: Count
    offset: Count
    length: Count


# Content that is in the log and the state, or the location of content that is not.
Item = bytes | Extent


def get_item_length(item: Item | None) -> int:
    """Return the byte count of an item's content."""
    return item.length if isinstance(item, Extent) else len(item or b"")


def _pack_item_header(blob_id: int, offset: int, content: bytes) -> bytes:
    return ITEM_HEADER.pack(len(content), zlib.crc32(content, (blob_id + offset) & 0xFFFFFFFF))


class BlobBuilder:
    """Collects the items of one blob."""

    def __init__(self, blob_id: int) -> None:
        self.blob_id = blob_id
        self.item_count = 0
        self._parts = [HEADER]
        self._offset = len(HEADER)

    def add_item(self, content: bytes) -> Extent:
        """Append content, and return its location."""
        extent = Extent(self.blob_id, self._offset, len(content))
        self._parts += (_pack_item_header(self.blob_id, self._offset, content), content)
        self._offset += ITEM_HEADER.size + len(content)
        self.item_count += 1
        return extent

    def build_content(self) -> bytes:
        """Return the bytes of the file."""
        return b"".join(self._parts)


def unpack_item(extent: Extent, data: bytes) -> bytes | None:
    """Return the content of the item that data holds, or None if it is damaged or erased."""
    content = data[ITEM_HEADER.size :]
    is_valid = data.startswith(_pack_item_header(extent.blob_id, extent.offset, content))
    return content if is_valid and len(content) == extent.length else None


def is_blob_intact(blob_id: int, content: bytes, erased_offsets: Container[int]) -> bool:
    """Return whether every item matches its checksum, except those at erased_offsets."""
    offset = len(HEADER)
    while offset + ITEM_HEADER.size <= len(content):
        extent = Extent(blob_id, offset, ITEM_HEADER.unpack_from(content, offset)[0])
        end = offset + ITEM_HEADER.size + extent.length
        if offset not in erased_offsets and unpack_item(extent, content[offset:end]) is None:
            return False
        offset = end
    return content.startswith(HEADER) and offset == len(content)
