"""SQLite connections that report every storage error, and verify every page that they read.

After a failed read or write SQLite can roll back the whole transaction and continue, and it trusts
whatever a read returns. The standard library's sqlite3 can observe neither, so this uses APSW.
"""

import itertools
import os
from array import array
from collections.abc import Callable
from typing import Any, NoReturn

import apsw

from riverbend.consensus.page_checksum import PAGE_BYTES, PageVerifier, compute_page_checksum

FailureHandler = Callable[[Exception], NoReturn]
_vfs_numbers = itertools.count()


class _Cursor(apsw.Cursor):
    """Adds the attributes of a DB-API cursor. They describe the connection's last statement."""

    @property
    def rowcount(self) -> int:
        return self.connection.changes()

    @property
    def lastrowid(self) -> int:
        return self.connection.last_insert_rowid()


def open_memory_database(image: bytes = b"") -> apsw.Connection:
    """Return a database in memory that is empty, or a copy of image from serialize("main")."""
    connection = apsw.Connection(":memory:")
    connection.cursor_factory = _Cursor
    if image:
        connection.deserialize("main", image)
    connection.execute("PRAGMA secure_delete = ON").fetchall()
    return connection


class VerifyingVfs(apsw.VFS):
    """The file access of the only connection that changes a database, whose WAL starts empty.

    page_checksums are those of the verified file. on_failure gets every error before SQLite does.
    """

    def __init__(self, page_checksums: "array[int]", on_failure: FailureHandler) -> None:
        self.name = f"riverbend-{next(_vfs_numbers)}"
        self.verifier = PageVerifier(page_checksums)
        self.on_failure = on_failure
        super().__init__(self.name, base="")

    def open_connection(self, path: str) -> apsw.Connection:
        """Connect to the database at path."""
        # APSW takes SQLITE_OK_SYMLINK, which the base VFS returns for a link, as an error.
        path = os.path.realpath(path)
        connection = apsw.Connection(path, apsw.SQLITE_OPEN_READWRITE, self.name, 256)
        connection.cursor_factory = _Cursor
        return connection

    def xOpen(self, name: str | apsw.URIFilename | None, flags: list[int]) -> apsw.VFSFile:  # noqa: N802
        """Open one of the database's files for SQLite."""
        if flags[0] & apsw.SQLITE_OPEN_MAIN_DB:
            return _DatabaseFile(self, name, flags)
        if flags[0] & apsw.SQLITE_OPEN_WAL:
            return _WalFile(self, name, flags)
        return apsw.VFSFile("", name, flags)


class _VerifiedFile(apsw.VFSFile):
    def __init__(self, vfs: VerifyingVfs, name: Any, flags: list[int]) -> None:
        self._vfs = vfs
        super().__init__("", name, flags)

    def _read_verified(self, byte_count: int, offset: int) -> bytes:
        raise NotImplementedError

    def _record_write(self, data: bytes, offset: int) -> None:
        pass

    def xRead(self, amount: int, offset: int) -> bytes:  # noqa: N802
        try:
            return self._read_verified(amount, offset)
        except Exception as error:
            self._vfs.on_failure(error)

    def xWrite(self, data: Any, offset: int) -> None:  # noqa: N802
        try:
            super().xWrite(data, offset)
            self._record_write(data, offset)
        except Exception as error:
            self._vfs.on_failure(error)


class _DatabaseFile(_VerifiedFile):
    def _read_verified(self, byte_count: int, offset: int) -> bytes:
        # SQLite reads whole pages, and parts of the first.
        index, start = divmod(offset, PAGE_BYTES)
        page = apsw.VFSFile.xRead(self, PAGE_BYTES, offset - start).ljust(PAGE_BYTES, b"\0")
        self._vfs.verifier.verify_page(index + 1, compute_page_checksum(page))
        return page[start : start + byte_count]


class _WalFile(_VerifiedFile):
    def _read_verified(self, byte_count: int, offset: int) -> bytes:
        data = apsw.VFSFile.xRead(self, byte_count, offset).ljust(byte_count, b"\0")
        if byte_count >= PAGE_BYTES:
            frame = self._vfs.verifier.verify_frame(data, offset)
            # SQLite reads a page with its frame's header only to compute the frame's checksum.
            if byte_count == PAGE_BYTES:
                self._vfs.verifier.verify_page(*frame)
        return data

    def _record_write(self, data: bytes, offset: int) -> None:
        self._vfs.verifier.record_wal_write(data, offset)
