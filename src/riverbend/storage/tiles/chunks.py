"""Derives sealed chunks of tiles from verified stored arrays, in a process of its own.

That keeps NumPy, its temporary arrays and its interpreter lock out of the node.
"""

import contextlib
import threading
from collections.abc import Iterable, Sequence
from pathlib import Path

import msgspec

from riverbend.storage.array_groups import ArrayGroup
from riverbend.storage.checksums import CheckedRange
from riverbend.storage.sealed_chunks import SealedChunk
from riverbend.system.errors import UnavailableError
from riverbend.system.task_processes import TaskProcess

# A full segment takes a few seconds.
_TIMEOUT_SECONDS = 300.0


class TileTask(msgspec.Struct, frozen=True):
    """Each group comes with its chunk's descriptor. The chunks of the targets are empty."""

    snapshot_directory: str
    segment_index: int
    sources: list[tuple[ArrayGroup, int]]
    targets: list[tuple[ArrayGroup, int]]


class DerivedChunks(msgspec.Struct, frozen=True):
    """The checksums are those of the arrays in the process's own memory."""

    ranges: list[CheckedRange]
    cpu_seconds: float


def derive_chunks(
    snapshot_directory: Path,
    segment_index: int,
    sources: Iterable[tuple[ArrayGroup, SealedChunk]],
    groups: Sequence[ArrayGroup],
) -> tuple[list[SealedChunk], float]:
    """Return the chunk of each of groups, and the CPU seconds of the other process."""
    targets = [(group, SealedChunk()) for group in groups]
    lists = ([(group, chunk.descriptor) for group, chunk in items] for items in (sources, targets))
    task = TileTask(str(snapshot_directory), segment_index, *lists)
    descriptors = [descriptor for _, descriptor in (*task.sources, *task.targets)]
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
    for (_, chunk), checked_range in zip(targets, result.ranges, strict=True):
        chunk.seal([checked_range])
    return [chunk for _, chunk in targets], result.cpu_seconds
