"""The calls between the blob stores of the hub's machines."""

from riverbend.hub.blobs.format import Extent
from riverbend.protocol.calls import Call
from riverbend.protocol.encoding import Count


class WriteBlob(Call[Count], frozen=True):
    """Store a chunk durably. The reply is the store's incarnation from before the blob's first.

    It is 0 if the chunk cannot be appended, so that the caller must start another blob.
    """

    blob_id: Count
    offset: Count
    content: bytes


class ReadBlob(Call[bytes | None], frozen=True):
    """Fetch a whole blob. The reply is None if the store lacks it."""

    blob_id: Count


class ReadItems(Call[list[bytes | None]], frozen=True):
    """Fetch the content of each item that the store has intact."""

    extents: list[Extent]


class ListMissingBlobs(Call[list[Count]], frozen=True):
    """Return the ids of the blobs of which the store has less than their size intact."""

    sizes: list[tuple[Count, Count]]
    erasures: list[Extent] = []


class HasSpace(Call[bool], frozen=True):
    """Tell whether the store's disk can hold blobs of byte_count in all, with those that it has."""

    byte_count: Count
