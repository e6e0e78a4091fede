"""A blob is an append-only file of items, each with its own checksum so that it can be erased."""

import struct

import msgspec

from riverbend.protocol.encoding import Count

MAX_OFFSET = 2**62
# The length of an item's content, and its checksum.
ITEM_HEADER = struct.Struct("!II")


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


def is_in_tail(item: Item | None, blob_id: int, offset: int, end_offset: int = MAX_OFFSET) -> bool:
    """Return whether item is in the given blob, at or after offset and before end_offset."""
    return (
        isinstance(item, Extent) and item.blob_id == blob_id and offset <= item.offset < end_offset
    )
