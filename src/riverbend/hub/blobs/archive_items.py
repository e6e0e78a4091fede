"""The compressed items of an archive: run records, bundles of partials, and pages of receipts.

Certificates, field names and ids repeat within each, and are over half of their size.
"""

import zlib
from typing import Any

from riverbend.hub.blobs.format import Item, get_item_length
from riverbend.hub.blobs.store import BlobStore
from riverbend.hub.state.run import Run
from riverbend.protocol.encoding import decode_union, encode

# Larger partials are nearly all ciphertext, and a hospital must be able to read its own alone.
MAX_BUNDLE_BYTES = 2**17


def compress_value(value: object) -> bytes:
    """Return the content of an item that holds value, which must not be bytes."""
    return encode(zlib.compress(encode(value)))


def decode_item(content: bytes, value_type: Any) -> Any:
    """Invert compress_value. Records in the state, and archives before format 6, are plain."""
    value = decode_union(content, value_type | bytes)
    return decode_union(zlib.decompress(value), value_type) if isinstance(value, bytes) else value


def decode_record(content: bytes) -> Run:
    """Return the Run of a FinalAttempt's record."""
    run: Run = decode_item(content, Run)
    return run


def count_partial_bytes(run: Run, items: list[Item | None]) -> int:
    """Return an upper bound on the size of what read_partials returns."""
    return MAX_BUNDLE_BYTES if run.is_bundled and items else sum(map(get_item_length, items))


async def read_partials(store: BlobStore, run: Run, items: list[Item | None]) -> list[bytes | None]:
    """Return the contents of items, which is empty, or run.partials with any replaced by None."""
    if not (run.is_bundled and (bundle := next(filter(None, items), None))):
        return await store.read_items(items)
    contents = decode_item((await store.read_contents([bundle]))[0], list[bytes | None])
    return [content if item else None for item, content in zip(items, contents, strict=True)]
