"""Derives sealed chunks of tiles from verified stored arrays, in a process of its own.

That keeps NumPy, its temporary arrays and its interpreter lock out of the node.
"""

import socket
from collections.abc import Sequence

import msgspec

from riverbend.storage.array_groups import ArrayGroup
from riverbend.storage.checksums import CheckedRange
from riverbend.storage.format import SnapshotError
from riverbend.storage.sealed_chunks import SealedChunk
from riverbend.storage.tiles.filtered_layouts import FilteredLayout
from riverbend.system.errors import UnavailableError
from riverbend.system.processes import send_descriptors

# A full segment takes about a second.
TIMEOUT_SECONDS = 300
COUNT_BYTES = 4


class TileTask(msgspec.Struct, frozen=True):
    """It follows the number of groups, and the descriptor of an empty chunk for each."""

    snapshot_directory: str
    checksum_path: str
    segment_index: int
    groups: Sequence[ArrayGroup]
    # If there are any, each group has all arrays of one of these.
    filtered_layouts: Sequence[FilteredLayout] = ()


class DerivedChunks(msgspec.Struct, frozen=True):
    """The checksums are those of the arrays in the process's own memory."""

    ranges: list[CheckedRange] = []
    cpu_seconds: float = 0
    # If not empty, the process could not read or verify the snapshot.
    damage: str = ""


def derive_chunks(stream: socket.socket, task: TileTask) -> tuple[list[SealedChunk], float]:
    """Like fill_chunks, but return sealed chunks, and the CPU seconds of the process at stream."""
    chunks, result = fill_chunks(stream, task)
    for chunk, checked_range in zip(chunks, result.ranges, strict=True):
        chunk.seal([checked_range])
    return chunks, result.cpu_seconds


def fill_chunks(stream: socket.socket, task: TileTask) -> tuple[list[SealedChunk], DerivedChunks]:
    """Return the chunk of each group before its seal, and the reply of the process at stream.

    That process runs serve_tile_task. Call this in a thread.
    """
    with stream:
        chunks = [SealedChunk() for _ in task.groups]
        try:
            stream.settimeout(TIMEOUT_SECONDS)
            stream.sendall(len(chunks).to_bytes(COUNT_BYTES))
            send_descriptors(stream, [chunk.descriptor for chunk in chunks])
            stream.sendall(msgspec.json.encode(task))
            stream.shutdown(socket.SHUT_WR)
            with stream.makefile("rb") as file:
                result = msgspec.json.decode(file.readline(), type=DerivedChunks)
        except (OSError, msgspec.DecodeError) as error:
            # Unlike an OSError, this casts no doubt on the snapshot's files.
            raise UnavailableError(f"cannot derive tiles: {error}") from None
    if result.damage:
        raise SnapshotError(result.damage)
    return chunks, result
