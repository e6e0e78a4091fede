"""A replica's snapshot files: verification, upload, fetching from peers and removal.

A snapshot is used only after every file has been checked against the manifest, since both its last
change and the machine's boot. That also gives the checksums with which each load is verified. So a
damaged disk costs a download and never a wrong answer.
"""

import asyncio
import contextlib
import itertools
import logging
import os
import shutil
import time
from collections.abc import AsyncIterator, Awaitable, Callable, Iterable, Iterator, Sequence
from pathlib import Path

import msgspec

from riverbend.node.disk_space import check_free_space
from riverbend.owner.compute import tasks
from riverbend.protocol.owner_calls import SNAPSHOT_CHUNK_BYTES, FileName, WriteSnapshotChunk
from riverbend.storage.array_groups import ArrayGroup, locate_group, uses_huge_pages
from riverbend.storage.checksums import get_checksum_path, read_checksums, verify_segment_hashes
from riverbend.storage.format import (
    MANIFEST_NAME,
    Manifest,
    SnapshotError,
    list_file_versions,
    parse_manifest,
)
from riverbend.storage.sealed_chunks import SealedChunk, copy_ranges
from riverbend.storage.tiles.chunks import TileTask
from riverbend.system.configuration import NodeConfig
from riverbend.system.errors import (
    ConflictError,
    InvalidRequestError,
    NotFoundError,
    UnavailableError,
)
from riverbend.system.files import read_boot_id, replace_file, sync_path
from riverbend.transport.endpoint import Endpoint

_logger = logging.getLogger(__name__)
_CHUNK_TIMEOUT_SECONDS = 30.0
# An upload that has written nothing for this long yields its space to another.
_IDLE_UPLOAD_SECONDS = 1.0
# A publication that has counted a copy commits within this time, or never.
_PIN_SECONDS = 600.0
_STAGING_PREFIX = "staging-"
_SNAPSHOT_ID_PATTERN = "[0-9a-f]" * 64
# Each recheck reads this much of a snapshot, for damage that changes no file time.
_RECHECK_BYTES = 4 << 20


def _parse_manifest(content: bytes, snapshot_id: str) -> Manifest:
    manifest = parse_manifest(content, snapshot_id)
    for segment in manifest.segments:
        msgspec.convert(segment.file_name, FileName)
    return manifest


def _discard_copy(staging_path: Path, manifest: Manifest) -> None:
    """Hash and sync a second upload of a snapshot, so that it takes as long as one of new rows.

    Without its manifest it is an unfinished upload, whose later deletion delays no import.
    """
    with contextlib.suppress(OSError, ValueError, SnapshotError):
        verify_segment_hashes(staging_path, manifest)
        for path in (*staging_path.iterdir(), staging_path):
            sync_path(path)
    with contextlib.suppress(OSError):
        (staging_path / MANIFEST_NAME).unlink()


async def _read_chunks(
    snapshot_id: str, file_name: str, peer: Endpoint
) -> AsyncIterator[WriteSnapshotChunk]:
    for offset in itertools.count(0, SNAPSHOT_CHUNK_BYTES):
        call = tasks.ReadSnapshotChunk(snapshot_id, file_name, offset)
        data = await peer.call(call, _CHUNK_TIMEOUT_SECONDS)
        yield WriteSnapshotChunk(snapshot_id, file_name, offset, data)
        if len(data) < SNAPSHOT_CHUNK_BYTES:
            return


async def fetch_manifest(snapshot_id: str, peer: Endpoint) -> tuple[bytes, Manifest | None]:
    """Return the bytes of peer's manifest, and the manifest or None if they are damaged."""
    chunks = _read_chunks(snapshot_id, MANIFEST_NAME, peer)
    content = b"".join([chunk.data async for chunk in chunks])
    try:
        return content, _parse_manifest(content, snapshot_id)
    except (ValueError, msgspec.DecodeError):
        return content, None


class SnapshotStore:
    """File operations run in threads, so they never delay consensus."""

    def __init__(self, config: NodeConfig) -> None:
        # Gets the id of a snapshot that has been deleted.
        self.on_removal: Callable[[str], None] = lambda _: None
        # Called when verify_installed_snapshots has finished.
        self.on_start: Callable[[], None] = lambda: None
        # Awaited once if a chunk lacks space, before its second attempt.
        self.on_full_disk: Callable[[], Awaitable[None]] = lambda: asyncio.sleep(0)
        # The snapshots for whose last fetch the disk had too little space.
        self.oversized_ids: set[str] = set()
        self._directory = config.snapshot_directory
        self._directory.mkdir(exist_ok=True)
        self._verification_directory = config.verification_directory
        self._manifests: dict[str, Manifest] = {}
        # The snapshots that have to be hashed again, whatever their files' times.
        self._suspected_ids: set[str] = set()
        # By snapshot id: the segment index and offset of each block that is still to be rechecked.
        self._unchecked_blocks: dict[str, Iterator[tuple[int, int]]] = {}
        self._installation_lock = asyncio.Lock()
        # By snapshot id, the monotonic time of its last chunk, installation or touch.
        self._use_times: dict[str, float] = {}
        # By the id of an unpublished snapshot, the monotonic time of its last pin_snapshot.
        self._pin_times: dict[str, float] = {}
        self._start_time = time.monotonic()
        for path in self._directory.glob(f"{_STAGING_PREFIX}*"):
            shutil.rmtree(path, ignore_errors=True)

    def has_snapshot(self, snapshot_id: str) -> bool:
        """Tell whether the snapshot is here and verified."""
        return snapshot_id in self._manifests

    def list_snapshot_ids(self) -> frozenset[str]:
        """Return the ids of the verified snapshots."""
        return frozenset(self._manifests)

    def list_stored_ids(self) -> set[str]:
        """Return the ids of the installed snapshots, also of unverified and damaged ones."""
        return {path.name for path in self._directory.glob(_SNAPSHOT_ID_PATTERN)}

    def list_staged_ids(self) -> list[str]:
        """Return the ids of the snapshots whose upload or fetch has not finished."""
        paths = self._directory.glob(f"{_STAGING_PREFIX}*")
        return sorted(path.name.removeprefix(_STAGING_PREFIX) for path in paths)

    def get_manifest(self, snapshot_id: str) -> Manifest:
        """Return the manifest of a verified snapshot."""
        if snapshot_id not in self._manifests:
            raise NotFoundError(f"this replica has no snapshot {snapshot_id}")
        return self._manifests[snapshot_id]

    def load_chunks(
        self, snapshot_id: str, segment_index: int, groups: Iterable[ArrayGroup]
    ) -> list[SealedChunk]:
        """Return a verified copy of each of a segment's stored groups. Call this in a thread."""
        manifest = self.get_manifest(snapshot_id)
        path = self._directory / snapshot_id / manifest.segments[segment_index].file_name
        source = get_checksum_path(self._verification_directory, snapshot_id), manifest
        chunks = []
        for group in groups:
            layout = locate_group(manifest, segment_index, group)
            ranges = read_checksums(*source, segment_index, layout.ranges)
            chunks.append(copy_ranges(path, ranges, uses_huge_pages(manifest, group)))
        return chunks

    def describe_tiles(
        self, snapshot_id: str, segment_index: int, groups: Sequence[ArrayGroup]
    ) -> TileTask:
        """Return the task that derives groups of a segment's tiles."""
        checksum_path = get_checksum_path(self._verification_directory, snapshot_id)
        return TileTask(
            str(self._directory / snapshot_id), str(checksum_path), segment_index, groups
        )

    async def verify_installed_snapshots(self) -> None:
        """Verify what is on disk, newest first, before the replica knows which it needs."""
        for snapshot_id in sorted(self.list_stored_ids(), key=self._read_mtime, reverse=True):
            with contextlib.suppress(UnavailableError):
                await self.install_snapshot(snapshot_id)
        self.on_start()

    def _read_mtime(self, snapshot_id: str) -> float:
        try:
            return (self._directory / snapshot_id).stat().st_mtime
        except OSError:
            return 0.0

    async def install_snapshot(self, snapshot_id: str) -> bool:
        """Verify the installed or else the staged files, and tell whether the snapshot is here."""
        async with self._installation_lock:
            if snapshot_id in self._manifests:
                path = self._directory / f"{_STAGING_PREFIX}{snapshot_id}"
                if (path / MANIFEST_NAME).exists():
                    await asyncio.to_thread(_discard_copy, path, self._manifests[snapshot_id])
            elif manifest := await asyncio.to_thread(self._install_files, snapshot_id):
                self._manifests[snapshot_id] = manifest
                self.touch_snapshot(snapshot_id)
        return snapshot_id in self._manifests

    def withdraw_snapshot(self, snapshot_id: str) -> None:
        """Stop using a snapshot until install_snapshot has hashed it again."""
        if self._manifests.pop(snapshot_id, None):
            self._suspected_ids.add(snapshot_id)

    async def recheck_snapshots(self) -> list[str]:
        """Hash each suspected or changed snapshot, and a block of each. Withdraw what fails."""
        damaged_ids = []
        async with self._installation_lock:
            for snapshot_id, manifest in list(self._manifests.items()):
                try:
                    await asyncio.to_thread(self._recheck_files, snapshot_id, manifest)
                except (OSError, SnapshotError, UnavailableError):
                    self.withdraw_snapshot(snapshot_id)
                    damaged_ids.append(snapshot_id)
        return damaged_ids

    def _recheck_files(self, snapshot_id: str, manifest: Manifest) -> None:
        path, segments = self._directory / snapshot_id, manifest.segments
        self._verify_files(snapshot_id, path, manifest)
        blocks = (
            (index, offset)
            for index, segment in enumerate(segments)
            for offset in range(0, segment.size, _RECHECK_BYTES)
        )
        if not (block := next(self._unchecked_blocks.setdefault(snapshot_id, blocks), None)):
            del self._unchecked_blocks[snapshot_id]
            return
        index, start = block
        end = min(start + _RECHECK_BYTES, segments[index].size)
        checksum_path = get_checksum_path(self._verification_directory, snapshot_id)
        [checked_range] = read_checksums(checksum_path, manifest, index, [(start, end)])
        with (path / segments[index].file_name).open("rb") as file:
            checked_range.verify_content(os.pread(file.fileno(), end - start, start))

    def _install_files(self, snapshot_id: str) -> Manifest | None:
        final_path = self._directory / snapshot_id
        for path in (final_path, self._directory / f"{_STAGING_PREFIX}{snapshot_id}"):
            if not (path / MANIFEST_NAME).exists():
                continue
            try:
                manifest = _parse_manifest((path / MANIFEST_NAME).read_bytes(), snapshot_id)
                self._verify_files(snapshot_id, path, manifest)
            except (OSError, ValueError, SnapshotError, msgspec.DecodeError) as error:
                _logger.error("a snapshot is damaged", extra={"path": path, "reason": str(error)})
                continue
            if path != final_path:
                self._commit_files(path, final_path)
                with contextlib.suppress(OSError):
                    self._get_marker_path(snapshot_id).touch()
            return manifest
        return None

    def _commit_files(self, staging_path: Path, final_path: Path) -> None:
        """Make verified files durable under final_path, or else delete them."""
        try:
            for path in (*staging_path.iterdir(), staging_path):
                sync_path(path)
            shutil.rmtree(final_path, ignore_errors=True)
            staging_path.rename(final_path)
            staging_path = final_path
            sync_path(self._directory)
            sync_path(self._directory.parent)
        except OSError as error:
            # Linux reports a failed write only once, and keeps the pages. So these files would
            # pass both the next verification and the next sync.
            shutil.rmtree(staging_path, ignore_errors=True)
            raise UnavailableError(f"cannot sync the snapshot: {error}") from None

    def _verify_files(self, snapshot_id: str, path: Path, manifest: Manifest) -> None:
        """Hash the files, which takes seconds, unless an earlier process of this boot has."""
        boot_id = read_boot_id()
        record = boot_id + msgspec.json.encode(list_file_versions(path, manifest))
        record_path = self._verification_directory / snapshot_id
        checksum_path = get_checksum_path(self._verification_directory, snapshot_id)
        if boot_id and snapshot_id not in self._suspected_ids and checksum_path.exists():
            with contextlib.suppress(OSError):
                if record_path.read_bytes() == record:
                    return
        record_path.unlink(missing_ok=True)
        self._suspected_ids.discard(snapshot_id)
        checksums = verify_segment_hashes(path, manifest)
        try:
            self._verification_directory.mkdir(exist_ok=True)
            # Checksums derive from the rows, so other users may not read them.
            self._verification_directory.chmod(0o700)
            replace_file(checksum_path, checksums)
            record_path.write_bytes(record)
        except OSError as error:
            raise UnavailableError(f"cannot store the snapshot's checksums: {error}") from None

    async def write_chunk(self, chunk: WriteSnapshotChunk) -> None:
        """Write into the staging directory, or else delete that. The manifest is written last."""
        path = self._directory / f"{_STAGING_PREFIX}{chunk.snapshot_id}" / chunk.file_name

        def write() -> None:
            path.parent.mkdir(parents=True, exist_ok=True)
            with open(os.open(path, os.O_WRONLY | os.O_CREAT, 0o600), "wb") as file:
                # Without holes, verifying a file takes no more time or memory than its upload.
                if chunk.offset > (size := file.seek(0, os.SEEK_END)):
                    raise OSError(
                        f"offset {chunk.offset} is past the {size} bytes of {path.name}. An idle "
                        "upload is deleted if another needs its space, so repeat the import"
                    )
                check_free_space(self._directory, chunk.offset + len(chunk.data) - size)
                file.seek(chunk.offset)
                file.write(chunk.data)

        self.touch_snapshot(chunk.snapshot_id)
        try:
            try:
                await asyncio.to_thread(write)
            except ConflictError:
                # The repetition of an interrupted import has another id, and needs that space.
                for snapshot_id in set(self.list_staged_ids()) - {chunk.snapshot_id}:
                    if self.get_age_seconds(snapshot_id) > _IDLE_UPLOAD_SECONDS:
                        await self.remove_staged_files(snapshot_id)
                await self.on_full_disk()
                await asyncio.to_thread(write)
        except (ConflictError, OSError) as error:
            await self.remove_staged_files(chunk.snapshot_id)
            if isinstance(error, ConflictError):
                raise ConflictError(
                    f"{error}. If `riverbend dataset snapshots` lists the unpublished upload of "
                    "an interrupted import, the Python client's discard_snapshot deletes it"
                ) from None
            # A concurrent upload or fetch may have installed the staging directory.
            if chunk.snapshot_id not in self._manifests:
                raise UnavailableError(f"cannot store the snapshot: {error}") from None

    async def remove_staged_files(self, snapshot_id: str) -> None:
        """Delete an unfinished upload or fetch."""
        path = self._directory / f"{_STAGING_PREFIX}{snapshot_id}"
        async with self._installation_lock:
            await asyncio.to_thread(shutil.rmtree, path, ignore_errors=True)

    async def read_chunk(self, call: tasks.ReadSnapshotChunk) -> bytes:
        """Answer ReadSnapshotChunk."""

        def read() -> bytes:
            with (self._directory / call.snapshot_id / call.file_name).open("rb") as file:
                file.seek(call.offset)
                return file.read(SNAPSHOT_CHUNK_BYTES)

        self.get_manifest(call.snapshot_id)
        try:
            return await asyncio.to_thread(read)
        except OSError as error:
            raise InvalidRequestError(f"cannot read {call.file_name}: {error}") from None

    async def fetch_snapshot(self, snapshot_id: str, peer: Endpoint) -> bool:
        """Copy a snapshot from a peer, and tell whether it is now here."""
        content, manifest = await fetch_manifest(snapshot_id, peer)
        if manifest is None:
            return False
        await asyncio.to_thread(self._check_space, snapshot_id, manifest)
        for segment in manifest.segments:
            async for chunk in _read_chunks(snapshot_id, segment.file_name, peer):
                # No later copy would shorten the staged file.
                if chunk.offset + len(chunk.data) > segment.size:
                    return False
                if snapshot_id in self._manifests:
                    return True
                await self.write_chunk(chunk)
        await self.write_chunk(WriteSnapshotChunk(snapshot_id, MANIFEST_NAME, 0, content))
        is_installed = await self.install_snapshot(snapshot_id)
        # Only a published snapshot is fetched.
        self.forbid_eviction(snapshot_id)
        return is_installed

    def _check_space(self, snapshot_id: str, manifest: Manifest) -> None:
        """Raise ConflictError unless the part of a snapshot that is not yet staged fits.

        write_chunk frees the space of evictable uploads.
        """
        byte_count = sum(segment.size for segment in manifest.segments)
        evictable_ids = filter(self.is_evictable, self.list_stored_ids())
        for name in (f"{_STAGING_PREFIX}{snapshot_id}", *evictable_ids):
            with contextlib.suppress(OSError):
                paths = (self._directory / name).iterdir()
                byte_count -= sum(path.stat().st_size for path in paths)
        try:
            with contextlib.suppress(OSError):
                check_free_space(self._directory, byte_count)
        except ConflictError as error:
            if snapshot_id not in self.oversized_ids:
                _logger.error("cannot fetch a snapshot", extra={"reason": str(error)})
            self.oversized_ids.add(snapshot_id)
            raise
        self.oversized_ids.discard(snapshot_id)

    async def remove_snapshot(self, snapshot_id: str) -> None:
        """Delete a snapshot. A job that has started keeps its chunks."""
        async with self._installation_lock:
            await self._remove_files(snapshot_id)

    async def _remove_files(self, snapshot_id: str) -> None:
        self._manifests.pop(snapshot_id, None)
        self._unchecked_blocks.pop(snapshot_id, None)
        self.on_removal(snapshot_id)
        self.forbid_eviction(snapshot_id)
        (self._verification_directory / snapshot_id).unlink(missing_ok=True)
        get_checksum_path(self._verification_directory, snapshot_id).unlink(missing_ok=True)
        await asyncio.to_thread(shutil.rmtree, self._directory / snapshot_id, ignore_errors=True)

    def _get_marker_path(self, snapshot_id: str) -> Path:
        """The file exists from the installation until a publication counts or names the copy."""
        return self._verification_directory / f"{snapshot_id}.unpublished"

    def forbid_eviction(self, snapshot_id: str) -> None:
        """Keep a published snapshot from evict_snapshot, even if a restore loses that record."""
        self._pin_times.pop(snapshot_id, None)
        with contextlib.suppress(OSError):
            self._get_marker_path(snapshot_id).unlink()

    def pin_snapshot(self, snapshot_id: str) -> None:
        """Forbid eviction for _PIN_SECONDS, or for good if this process ends before then."""
        if snapshot_id in self._pin_times or self._get_marker_path(snapshot_id).exists():
            self.forbid_eviction(snapshot_id)
            self._pin_times[snapshot_id] = time.monotonic()

    def is_evictable(self, snapshot_id: str) -> bool:
        """Tell whether snapshot_id is an idle upload on which no publication can depend."""
        if self.get_age_seconds(snapshot_id) <= _IDLE_UPLOAD_SECONDS:
            return False
        if snapshot_id in self._pin_times:
            return time.monotonic() - self._pin_times[snapshot_id] > _PIN_SECONDS
        return self._get_marker_path(snapshot_id).exists()

    async def evict_snapshot(self, snapshot_id: str) -> None:
        """Delete a snapshot if is_evictable. No pin can come between the test and the removal."""
        async with self._installation_lock:
            if self.is_evictable(snapshot_id):
                await self._remove_files(snapshot_id)

    def get_age_seconds(self, snapshot_id: str) -> float:
        """Return the time since the snapshot was written, installed or touched, or the start."""
        return time.monotonic() - self._use_times.get(snapshot_id, self._start_time)

    def touch_snapshot(self, snapshot_id: str) -> None:
        """Reset a snapshot's age, because it is about to be published."""
        self._use_times[snapshot_id] = time.monotonic()
