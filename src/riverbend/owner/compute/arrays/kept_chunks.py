"""Keeps a node's chunks of tiles in memory while it restarts, since deriving them takes seconds."""

import hashlib
import os
from collections.abc import Iterable
from pathlib import Path
from typing import NamedTuple

from riverbend.owner.compute.tasks import ChunkKey
from riverbend.storage.checksums import CheckedRange
from riverbend.storage.sealed_chunks import SealedChunk
from riverbend.storage.tiles.version import TILE_VERSION
from riverbend.system.descriptor_store import DescriptorStore

# The FileDescriptorStoreMax of the shipped unit. Filtered layouts are kept only within it.
MAX_KEPT_COUNT = 2900


def _hash_key(key: ChunkKey) -> str:
    # systemd passes all names in one environment variable, of at most 128 KiB.
    return hashlib.sha256(repr((TILE_VERSION, *key)).encode()).hexdigest()[:24]


class RecoveredChunk(NamedTuple):
    """A chunk of an earlier process. Its name ends with its checksum and size."""

    name: str
    descriptor: int

    def get_range(self) -> CheckedRange:
        """Return what the chunk has to be sealed with."""
        _, checksum, size = (int(item, 16) for item in self.name.split("-"))
        return CheckedRange(0, size, 0, checksum)


class KeptChunks:
    """Chunks are kept from the padded end of their load, so a crash shows no real duration."""

    def __init__(self, directory: Path) -> None:
        self._store = DescriptorStore(directory)
        chunks = (RecoveredChunk(*item) for item in self._store.recover_descriptors().items())
        # By the hash of a key: the chunks that have not been claimed.
        self._recovered = {chunk.name.partition("-")[0]: chunk for chunk in chunks}
        self._names: dict[ChunkKey, str] = {}

    def has_unclaimed_chunk(self, key: ChunkKey) -> bool:
        """Tell whether claim_chunks would return a chunk for key."""
        return _hash_key(key) in self._recovered

    def claim_chunks(self, keys: Iterable[ChunkKey]) -> dict[ChunkKey, RecoveredChunk]:
        """Return the chunks of keys that an earlier process has left, each only once."""
        pairs = ((key, self._recovered.pop(_hash_key(key), None)) for key in keys)
        chunks = {key: chunk for key, chunk in pairs if chunk}
        self._names |= {key: chunk.name for key, chunk in chunks.items()}
        return chunks

    def discard_unclaimed(self, kept_keys: Iterable[ChunkKey] = ()) -> None:
        """Free the chunks of earlier processes, other than those of kept_keys."""
        for digest in self._recovered.keys() - set(map(_hash_key, kept_keys)):
            name, descriptor = self._recovered.pop(digest)
            # In this order, the store frees the memory, which would block the event loop.
            os.close(descriptor)
            self._store.remove_descriptor(name)

    def add_chunk(self, key: ChunkKey, chunk: SealedChunk) -> None:
        """Keep a chunk of tiles, unless it is kept already."""
        if key not in self._names:
            [content] = chunk.ranges
            self._names[key] = f"{_hash_key(key)}-{content.last_checksum:x}-{content.end:x}"
            self._store.add_descriptor(self._names[key], chunk.descriptor)

    def remove_chunk(self, key: ChunkKey) -> None:
        """Stop keeping the chunk of key, if it is kept."""
        if name := self._names.pop(key, ""):
            self._store.remove_descriptor(name)
