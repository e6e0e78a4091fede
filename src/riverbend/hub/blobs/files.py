"""One machine's blob directory, which all of the node's processes share."""

import contextlib
import os
import tempfile
from collections.abc import Iterable
from pathlib import Path

from riverbend.hub.blobs.format import ITEM_HEADER, Extent, unpack_item
from riverbend.system.files import sync_path

_SUFFIX, _TEMPORARY_SUFFIX = ".blob", ".tmp"


class BlobFiles:
    """Every method blocks. A file has its final name only once all of it is durable."""

    def __init__(self, directory: Path) -> None:
        self._directory = directory

    def _get_path(self, blob_id: int) -> str:
        return f"{self._directory}/{blob_id:016x}{_SUFFIX}"

    def prepare_directory(self) -> None:
        """Create the directory, and delete the files of interrupted writes."""
        self._directory.mkdir(mode=0o700, exist_ok=True)
        for path in self._directory.glob(f"*{_TEMPORARY_SUFFIX}"):
            path.unlink(missing_ok=True)
        sync_path(self._directory)
        sync_path(self._directory.parent)

    def list_blob_ids(self) -> set[int]:
        """Return the ids of the stored blobs."""
        names = os.listdir(self._directory)
        return {int(name.removesuffix(_SUFFIX), 16) for name in names if name.endswith(_SUFFIX)}

    def write_blob(self, blob_id: int, content: bytes, *, replaces: bool = False) -> None:
        """Store a blob durably. Without replaces, an existing copy and its erasures stay."""
        descriptor, temporary_path = tempfile.mkstemp(_TEMPORARY_SUFFIX, dir=self._directory)
        try:
            with open(descriptor, "wb") as file:
                file.write(content)
                file.flush()
                os.fsync(descriptor)
            with contextlib.suppress(FileExistsError):
                (os.replace if replaces else os.link)(temporary_path, self._get_path(blob_id))
        finally:
            Path(temporary_path).unlink(missing_ok=True)
        sync_path(self._directory)

    def read_blob(self, blob_id: int) -> bytes | None:
        """Return a whole blob without verifying it, or None if it is not stored here."""
        try:
            return Path(self._get_path(blob_id)).read_bytes()
        except FileNotFoundError:
            return None

    def read_item(self, extent: Extent) -> bytes | None:
        """Return an item's content, or None if it is missing, unreadable, damaged or erased."""
        try:
            descriptor = os.open(self._get_path(extent.blob_id), os.O_RDONLY)
            try:
                data = os.pread(descriptor, ITEM_HEADER.size + extent.length, extent.offset)
            finally:
                os.close(descriptor)
        except OSError:
            return None
        return unpack_item(extent, data)

    def erase_items(self, blob_id: int, extents: Iterable[Extent]) -> None:
        """Durably overwrite the content of some of a blob's items with zeros."""
        with open(self._get_path(blob_id), "r+b") as file:
            for extent in extents:
                file.seek(extent.offset + ITEM_HEADER.size)
                file.write(bytes(extent.length))
            file.flush()
            os.fsync(file.fileno())

    def delete_blobs(self, blob_ids: Iterable[int]) -> None:
        """Delete blobs. One that returns after a power loss is collected again."""
        for blob_id in blob_ids:
            Path(self._get_path(blob_id)).unlink(missing_ok=True)
