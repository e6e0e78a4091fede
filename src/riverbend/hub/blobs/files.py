"""One machine's blob directory, which all of the node's processes share."""

import contextlib
import errno
import fcntl
import os
import tempfile
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import BinaryIO

from riverbend.hub.blobs.format import HEADER, ITEM_HEADER, Extent, unpack_item
from riverbend.node.disk_space import check_free_space, is_nearly_full
from riverbend.system.errors import ConflictError
from riverbend.system.files import sync_path, try_lock_file

_SUFFIX, _TEMPORARY_SUFFIX = ".blob", ".tmp"


class BlobFiles:
    """Every method blocks. A file has its final name only once its first chunk is durable."""

    def __init__(self, directory: Path) -> None:
        self._directory = directory

    def _get_path(self, blob_id: int) -> str:
        return f"{self._directory}/{blob_id:016x}{_SUFFIX}"

    def prepare_directory(self) -> None:
        """Create the directory, and delete the files of interrupted writes."""
        self._directory.mkdir(mode=0o700, exist_ok=True)
        self.finish_interrupted_writes()
        for path in self._directory.glob(f"*{_TEMPORARY_SUFFIX}"):
            path.unlink(missing_ok=True)
        sync_path(self._directory)
        sync_path(self._directory.parent)

    def finish_interrupted_writes(self) -> None:
        """Sync the blobs that killed processes were writing, and delete their temporary files."""
        for path in self._directory.glob(f"*{_TEMPORARY_SUFFIX}"):
            with contextlib.suppress(FileNotFoundError), path.open("r+b") as file:
                # The writer of an empty file may be about to lock it.
                if file.read(1) and try_lock_file(file.fileno()):
                    with contextlib.suppress(FileNotFoundError):
                        sync_path(path.with_name(path.name.partition(".")[0] + _SUFFIX))
                    sync_path(self._directory)
                    path.unlink()

    def has_space(self, byte_count: int) -> bool:
        """Return whether byte_count more bytes would leave the reserve for the log."""
        try:
            check_free_space(self._directory, byte_count)
        except ConflictError:
            return False
        return True

    def can_repair(self, byte_count: int) -> bool:
        """Return whether a fetch of byte_count bytes would leave a healthy disk."""
        return not is_nearly_full(self._directory, byte_count)

    def list_sizes(self) -> dict[int, int]:
        """Return the byte count of each stored blob, by id."""
        sizes = {}
        with os.scandir(self._directory) as entries:
            for entry in entries:
                if entry.name.endswith(_SUFFIX):
                    with contextlib.suppress(FileNotFoundError):
                        sizes[int(entry.name.removesuffix(_SUFFIX), 16)] = entry.stat().st_size
        return sizes

    @contextlib.contextmanager
    def _change_blob(self, blob_id: int) -> Iterator[BinaryIO]:
        """Yield a locked file, positioned at its end, and sync it afterwards."""
        with open(self._get_path(blob_id), "r+b") as file:
            fcntl.flock(file, fcntl.LOCK_EX)
            file.seek(0, os.SEEK_END)
            yield file
            file.flush()
            fcntl.flock(file, fcntl.LOCK_UN)
            os.fsync(file.fileno())

    def write_chunk(self, blob_id: int, offset: int, content: bytes) -> bool:
        """Store a chunk durably. Return False if offset is neither 0 nor the size of the blob."""
        if not offset:
            self._create_blob(blob_id, content)
            return True
        with contextlib.suppress(FileNotFoundError), self._change_blob(blob_id) as file:
            if file.tell() == offset:
                file.write(content)
                return True
        return False

    def repair_blob(self, blob_id: int, content: bytes) -> None:
        """Durably make content the start of a blob. Chunks that were appended meanwhile stay."""
        try:
            self.read_blob(blob_id)
        except OSError as error:
            if error.errno != errno.EIO:
                raise
            # The kernel reads a block before it overwrites part of it.
            self.delete_blobs([blob_id])
        if not os.path.exists(self._get_path(blob_id)) and self._create_blob(blob_id, content):
            return
        # If this process is killed before the sync, only the temporary file shows that one is due.
        with self._write_temporary_file(blob_id, HEADER), self._change_blob(blob_id) as file:
            file.seek(0)
            file.write(content)

    def truncate_blob(self, blob_id: int, byte_count: int) -> None:
        """Durably remove what a blob has after byte_count."""
        with self._change_blob(blob_id) as file:
            file.truncate(min(file.tell(), byte_count))

    @contextlib.contextmanager
    def _write_temporary_file(self, blob_id: int, content: bytes) -> Iterator[tuple[int, str]]:
        """Yield the descriptor and path of a locked, unsynced file, and delete it afterwards."""
        descriptor, path = tempfile.mkstemp(_TEMPORARY_SUFFIX, f"{blob_id:016x}.", self._directory)
        with open(descriptor, "wb") as file:
            try:
                fcntl.flock(file, fcntl.LOCK_EX)
                file.write(content)
                file.flush()
                yield descriptor, path
            finally:
                Path(path).unlink(missing_ok=True)

    def _create_blob(self, blob_id: int, content: bytes) -> bool:
        """Return False if a copy exists, which then stays with its erasures."""
        is_created = False
        with self._write_temporary_file(blob_id, content) as (descriptor, temporary_path):
            os.fsync(descriptor)
            with contextlib.suppress(FileExistsError):
                os.link(temporary_path, self._get_path(blob_id))
                is_created = True
            sync_path(self._directory)
        return is_created

    def read_blob(self, blob_id: int) -> bytes | None:
        """Return a whole blob without verifying it, or None if it is not stored here."""
        try:
            with open(self._get_path(blob_id), "rb") as file:
                if hasattr(os, "posix_fadvise"):
                    # After a failed sync, Linux caches pages that it never writes.
                    os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
                return file.read()
        except FileNotFoundError:
            return None

    def read_item(self, extent: Extent) -> bytes | None:
        """Return an item's content, or None if it is missing, unreadable, damaged or erased."""
        try:
            descriptor = os.open(self._get_path(extent.blob_id), os.O_RDONLY)
            try:
                # pread allocates the whole length before it reads.
                if extent.end_offset > os.lseek(descriptor, 0, os.SEEK_END):
                    return None
                data = os.pread(descriptor, ITEM_HEADER.size + extent.length, extent.offset)
            finally:
                os.close(descriptor)
        except OSError:
            return None
        return unpack_item(extent, data)

    def erase_items(self, blob_id: int, extents: Iterable[Extent]) -> None:
        """Durably overwrite the content of some of a blob's items with zeros."""
        with self._change_blob(blob_id) as file:
            for extent in extents:
                file.seek(extent.offset + ITEM_HEADER.size)
                file.write(bytes(extent.length))

    def delete_blobs(self, blob_ids: Iterable[int]) -> None:
        """Delete blobs. One that returns after a power loss is collected again."""
        for blob_id in blob_ids:
            Path(self._get_path(blob_id)).unlink(missing_ok=True)
