"""SQLite connections that report every storage error, and verify every page that they read.

After a failed read or write SQLite can roll back the whole transaction and continue, and it trusts
whatever a read returns. The standard library's sqlite3 can observe neither, so this uses APSW.
"""

import itertools
from array import array
from collections.abc import Callable
from typing import Any, NoReturn

import apsw

from riverbend.consensus.files import DamagedStorageError
from riverbend.consensus.page_checksum import PAGE_BYTES, WalChecksums, compute_page_checksum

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


class VerifyingVfs(apsw.VFS):
    """The file access of all connections to one database, whose WAL starts empty.

    page_checksums has the verified checksum of each page of the database file, and follows its
    writes. on_failure gets every error before SQLite does, in the thread of the statement.
    """

    def __init__(self, page_checksums: "array[int]", on_failure: FailureHandler) -> None:
        self.name = f"riverbend-{next(_vfs_numbers)}"
        self.page_checksums = page_checksums
        self.wal_checksums = WalChecksums()
        self.on_failure = on_failure
        super().__init__(self.name, base="")

    def open_connection(self, path: str) -> apsw.Connection:
        """Connect to the database at path."""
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
        raise NotImplementedError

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
        checksums = self._vfs.page_checksums
        if compute_page_checksum(page) != (checksums[index] if index < len(checksums) else 0):
            raise DamagedStorageError(f"page {index + 1} of the state database is damaged")
        return page[start : start + byte_count]

    def _record_write(self, data: bytes, offset: int) -> None:
        index, checksums = offset // PAGE_BYTES, self._vfs.page_checksums
        checksums.extend([0] * (index + 1 - len(checksums)))
        checksums[index] = compute_page_checksum(data)


class _WalFile(_VerifiedFile):
    def _read_verified(self, byte_count: int, offset: int) -> bytes:
        data = apsw.VFSFile.xRead(self, byte_count, offset).ljust(byte_count, b"\0")
        self._vfs.wal_checksums.verify_read(data, offset)
        return data

    def _record_write(self, data: bytes, offset: int) -> None:
        self._vfs.wal_checksums.record_write(data, offset)
