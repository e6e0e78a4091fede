"""Derives sealed chunks of tiles from verified stored arrays, in a process of its own.

That keeps NumPy, its temporary arrays and its interpreter lock out of the node.
"""

import contextlib
import threading
from collections.abc import Sequence
from pathlib import Path

import msgspec

from riverbend.storage.array_groups import ArrayGroup
from riverbend.storage.checksums import CheckedRange
from riverbend.storage.format import SnapshotError
from riverbend.storage.sealed_chunks import SealedChunk
from riverbend.system.errors import UnavailableError
from riverbend.system.task_processes import TaskProcess

# A full segment takes a few seconds.
_TIMEOUT_SECONDS = 300.0


class TileTask(msgspec.Struct, frozen=True):
    """Each group comes with the descriptor of its empty chunk."""

    snapshot_directory: str
    checksum_path: str
    segment_index: int
    targets: list[tuple[ArrayGroup, int]]


class DerivedChunks(msgspec.Struct, frozen=True):
    """The checksums are those of the arrays in the process's own memory."""

    ranges: list[CheckedRange]
    cpu_seconds: float
    # If not empty, the process could not read or verify the snapshot.
    damage: str = ""


def derive_chunks(
    snapshot_directory: Path, checksum_path: Path, segment_index: int, groups: Sequence[ArrayGroup]
) -> tuple[list[SealedChunk], float]:
    """Return the chunk of each of groups, and the CPU seconds of the other process."""
    chunks = [SealedChunk() for _ in groups]
    descriptors = [chunk.descriptor for chunk in chunks]
    targets = list(zip(groups, descriptors, strict=True))
    task = TileTask(str(snapshot_directory), str(checksum_path), segment_index, targets)
    with contextlib.closing(TaskProcess("riverbend.storage.tiles.writer", descriptors)) as process:
        (timer := threading.Timer(_TIMEOUT_SECONDS, process.kill)).daemon = True
        timer.start()
        try:
            result = process.execute_task(task, DerivedChunks)
        except OSError as error:
            # Unlike an OSError, this casts no doubt on the snapshot's files.
            raise UnavailableError(f"cannot derive tiles: {error}") from None
        finally:
            timer.cancel()
    if result.damage:
        raise SnapshotError(result.damage)
    for chunk, checked_range in zip(chunks, result.ranges, strict=True):
        chunk.seal([checked_range])
    return chunks, result.cpu_seconds
