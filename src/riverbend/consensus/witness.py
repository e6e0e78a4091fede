"""The witness: the digest of the last synced log record, kept outside the data directory."""

import os
from pathlib import Path
from urllib.parse import quote

from riverbend.consensus.files import DamagedStorageError, pack_header, unpack_header, write_fully
from riverbend.system.files import read_boot_id

_MAGIC = b"RBWITNES"


class Witness:
    """One replica's witness file.

    It includes the kernel's boot id. Even outside tmpfs it therefore ends with the page cache,
    and cannot come back with a restored disk image.
    """

    def __init__(self, directory: Path, group: str, name: str) -> None:
        self.path = directory / f"{quote(group, safe='')}@{quote(name, safe='')}.witness"
        self._boot_id = read_boot_id()
        self._descriptor: int | None = None
        self._record_size = 0

    def read_digest(self) -> bytes | None:
        """Return the recorded digest, or None if there is no valid witness from this boot."""
        try:
            body = unpack_header(_MAGIC, self.path.read_bytes(), self.path)
        except (FileNotFoundError, DamagedStorageError):
            return None
        return body.removeprefix(self._boot_id) if body.startswith(self._boot_id) else None

    def write_digest(self, digest: bytes) -> None:
        """Record a digest in a way that a killed process cannot leave half done.

        A record of the previous size takes one small write, and any other replaces the file.
        """
        record = pack_header(_MAGIC, self._boot_id + digest)
        if self._descriptor is not None and len(record) == self._record_size:
            write_fully(self._descriptor, record, 0)
            return
        self.close()
        self.path.parent.mkdir(mode=0o700, parents=True, exist_ok=True)
        new_path = self.path.with_suffix(".new")
        flags = os.O_WRONLY | os.O_CREAT | os.O_TRUNC | os.O_NOFOLLOW
        self._descriptor, self._record_size = os.open(new_path, flags, 0o600), 0
        write_fully(self._descriptor, record, 0)
        new_path.replace(self.path)
        self._record_size = len(record)

    def delete(self) -> None:
        """Delete the witness, so that the next start distrusts the disk."""
        self.path.unlink(missing_ok=True)

    def close(self) -> None:
        """Close the file and keep it."""
        if self._descriptor is not None:
            os.close(self._descriptor)
            self._descriptor = None
