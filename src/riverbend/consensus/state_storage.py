"""The applied state on disk. The SQLite database file itself is the snapshot.

Commands are applied inside one long transaction, whose pages reach only SQLite's write-ahead log
(WAL). A checkpoint commits that transaction with the applied position, syncs the WAL, stores the
checksum that the file will have in the manifest, and only then copies the changed pages into the
file. So the file either matches the manifest, or does so once the WAL has been recovered.
"""

import contextlib
import errno
import fcntl
import os
import struct
import time
from array import array
from collections.abc import Iterator
from pathlib import Path
from typing import NoReturn

import apsw
import msgspec

from riverbend.consensus import files
from riverbend.consensus.database import FailureHandler, VerifyingVfs
from riverbend.consensus.files import DamagedStorageError
from riverbend.consensus.page_checksum import (
    CHECKSUM_MODULUS,
    PAGE_BYTES,
    WalCommit,
    compute_checksum,
    compute_checksum_change,
    read_last_commit,
    read_page_checksums,
    read_page_numbers,
)
from riverbend.consensus.records import SnapshotInfo
from riverbend.system.files import replace_file, sync_path, try_lock_file
from riverbend.system.retries import iterate_attempts

_MAGIC = b"RBSTATE_"
# The generation, which names the database file, and that file's checksum.
_MANIFEST = struct.Struct("!QQ")
# The kernel caches the files, so a miss costs only a system call.
_CACHE_KIBIBYTES = 2 * 1024
_CHECKPOINT_RETRY_SECONDS = 0.1
# A copy waits this long for a running checkpoint, whose process may be paused.
_CHECKPOINT_TIMEOUT_SECONDS = 30.0


def _read_snapshot_info(database: apsw.Connection) -> SnapshotInfo:
    encoded = database.execute("SELECT info FROM consensus_snapshot").get
    return msgspec.msgpack.decode(encoded, type=SnapshotInfo)


def _raise_error(error: Exception) -> NoReturn:
    raise error


def _copy_wal_into_file(path: Path) -> None:
    """Run SQLite's checkpoint on a connection of the calling thread.

    That connection has no VerifyingVfs, which would wait for the GIL at every page. SQLite alone
    reports a read that fails with EIO as CorruptError, so only a repeated one is raised.
    """
    try:
        _run_checkpoint(path)
    except apsw.CorruptError:
        _run_checkpoint(path)


def _run_checkpoint(path: Path) -> None:
    with contextlib.closing(apsw.Connection(str(path))) as database:
        database.execute("PRAGMA synchronous = FULL")
        while True:
            result = database.execute("PRAGMA wal_checkpoint(PASSIVE)").get
            is_busy, frame_count, copied_frame_count = result
            if not is_busy and frame_count == copied_frame_count:
                return
            time.sleep(_CHECKPOINT_RETRY_SECONDS)


@contextlib.contextmanager
def defer_checkpoints(directory: Path) -> Iterator[None]:
    """Keep the replica that runs on directory from starting a checkpoint, for a copy of its files.

    That is a shared flock on the database. A stop, a fetched snapshot or an oversized log overrides
    it, so the copy must still be verified. Never call this in the replica's own process.
    """
    with contextlib.ExitStack() as stack:
        for path in directory.glob("state-[0-9]*.sqlite"):
            with contextlib.suppress(FileNotFoundError):
                descriptor = stack.enter_context(path.open("rb")).fileno()
                for _ in iterate_attempts(_CHECKPOINT_TIMEOUT_SECONDS, _CHECKPOINT_RETRY_SECONDS):
                    if try_lock_file(descriptor, is_shared=True):
                        break
        yield


class StateStorage:
    """The manifest and the database in one directory.

    The methods marked as blocking may run in another thread, one at a time.
    """

    database: apsw.Connection
    _vfs: VerifyingVfs

    def __init__(self, directory: Path) -> None:
        self.snapshot = SnapshotInfo()
        self.checksum = 0
        self.download_path = directory / "state-download.sqlite"
        self._directory = directory
        self._manifest_path = directory / "manifest"
        self._generation = 0
        # Those of the file that was verified last, which open_database opens next.
        self._page_checksums = array("I")
        self._saved_commit = self._last_commit = WalCommit()
        # These stay open, because closing any descriptor of a file drops SQLite's locks on it.
        self._descriptor: int | None = None
        self._wal_index_descriptor: int | None = None

    def _get_path(self, suffix: str = "") -> Path:
        return self._directory / f"state-{self._generation}.sqlite{suffix}"

    def _compute_file_checksum(self, path: Path) -> int:
        with path.open("rb") as stream:
            self._page_checksums = read_page_checksums(stream.fileno())
        return compute_checksum(self._page_checksums)

    def has_manifest(self) -> bool:
        """Return whether a database has been created."""
        return self._manifest_path.exists()

    def _write_manifest(self, generation: int, checksum: int) -> None:
        body = _MANIFEST.pack(generation, checksum)
        replace_file(self._manifest_path, files.pack_header(_MAGIC, body))
        self._generation, self.checksum = generation, checksum

    def create_database(self) -> None:
        """Create an empty database. Blocking."""
        self.delete_unused_files()
        with contextlib.closing(apsw.Connection(str(self.download_path))) as new:
            new.execute(f"PRAGMA page_size = {PAGE_BYTES}")
            new.execute("PRAGMA synchronous = OFF")
            new.execute("PRAGMA auto_vacuum = NONE")
            new.execute("PRAGMA journal_mode = WAL")
            new.execute("CREATE TABLE consensus_snapshot (info BLOB NOT NULL)")
            encoded = msgspec.msgpack.encode(self.snapshot)
            new.execute("INSERT INTO consensus_snapshot VALUES (?)", (encoded,))
        sync_path(self.download_path)
        self.install_download(self._compute_file_checksum(self.download_path))

    def recover_database(self) -> None:
        """Verify the file, and first complete a checkpoint that a crash interrupted. Blocking."""
        body = files.unpack_header(_MAGIC, self._manifest_path.read_bytes(), self._manifest_path)
        self._generation, self.checksum = _MANIFEST.unpack(body)
        path = self._get_path()
        if not path.exists():
            raise DamagedStorageError(f"{path} is missing")
        self._get_path("-shm").unlink(missing_ok=True)
        if self._compute_file_checksum(path) != self.checksum:
            try:
                _copy_wal_into_file(path)
            except apsw.Error as error:
                if isinstance(error, apsw.IOError | apsw.FullError | apsw.CantOpenError):
                    raise
            if self._compute_file_checksum(path) != self.checksum:
                self._check_wal_is_readable()
                raise DamagedStorageError(f"{path} does not match its checksum")
        self._rewrite_checkpointed_pages()
        # A killed process may have left the file or the manifest's name in the page cache only.
        sync_path(path)
        sync_path(self._directory)
        self._get_path("-wal").unlink(missing_ok=True)
        self.snapshot = self._inspect_file(path)
        self.delete_unused_files()

    def _check_wal_is_readable(self) -> None:
        """Raise the OSError of a read that SQLite has reported as CorruptError."""
        with contextlib.suppress(FileNotFoundError), self._get_path("-wal").open("rb") as wal:
            read_page_checksums(wal.fileno())

    def _rewrite_checkpointed_pages(self) -> None:
        """After a checkpoint's failed sync, Linux caches its pages but never writes them."""
        wal_path = self._get_path("-wal")
        if not wal_path.exists():
            return
        with wal_path.open("rb") as wal, self._get_path().open("r+b") as stream:
            for page_number in sorted(read_page_numbers(wal.fileno()) - {0}):
                offset = (page_number - 1) * PAGE_BYTES
                page = os.pread(stream.fileno(), PAGE_BYTES, offset)
                files.write_fully(stream.fileno(), page, offset)

    @staticmethod
    def _inspect_file(path: Path) -> SnapshotInfo:
        uri = f"{path.absolute().as_uri()}?immutable=1"
        flags = apsw.SQLITE_OPEN_READONLY | apsw.SQLITE_OPEN_URI
        with contextlib.closing(apsw.Connection(uri, flags)) as database:
            try:
                return _read_snapshot_info(database)
            except apsw.CorruptError as error:
                # The file has just matched its checksum, so a read has failed.
                raise OSError(errno.EIO, os.strerror(errno.EIO), str(path)) from error

    def delete_unused_files(self) -> None:
        """Delete earlier generations and an unfinished download. Blocking."""
        for path in self._directory.glob("state-*"):
            if not path.name.startswith(self._get_path().name):
                path.unlink()

    def open_database(self, on_failure: FailureHandler = _raise_error) -> None:
        """Connect to the current generation, in place of any earlier connection.

        on_failure is called within any statement that meets a storage error or a damaged page, or
        that rolls back the transaction. The applied state is then invalid.
        """
        self.close()
        path = self._get_path()
        self._vfs = VerifyingVfs(self._page_checksums, on_failure)
        self.database = self._vfs.open_connection(str(path))
        # Only write_checkpoint may copy the WAL into the file, since the manifest changes first.
        self.database.config(apsw.SQLITE_DBCONFIG_NO_CKPT_ON_CLOSE, 1)
        self.database.set_rollback_hook(
            lambda: on_failure(RuntimeError("SQLite has rolled back the applied state"))
        )
        self._descriptor = os.open(path, os.O_RDONLY)
        self._saved_commit = WalCommit()
        self.database.execute("PRAGMA synchronous = OFF")
        self.database.execute("PRAGMA wal_autocheckpoint = 0")
        self.database.execute("PRAGMA secure_delete = ON")
        self.database.execute("PRAGMA temp_store = MEMORY")
        self.database.execute(f"PRAGMA cache_size = -{_CACHE_KIBIBYTES}")
        self.snapshot = _read_snapshot_info(self.database)
        self._wal_index_descriptor = os.open(self._get_path("-shm"), os.O_RDONLY)
        # The first call defines the function that later calls redefine.
        self._has_open_cursor()

    def _has_open_cursor(self) -> bool:
        """Return whether a half-read cursor would keep a checkpoint from completing."""
        # SQLite refuses to redefine a function while any statement is active.
        try:
            self.database.create_scalar_function("consensus_probe", lambda *_: 0, 0)
        except apsw.BusyError:
            return True
        return False

    def begin_transaction(self) -> None:
        """Open the long transaction, unless it is open."""
        if not self.database.in_transaction:
            self.database.execute("BEGIN IMMEDIATE")

    def get_wal_size(self) -> int:
        """Return the size of the WAL file."""
        return self._get_path("-wal").stat().st_size

    def get_file_size(self) -> int:
        """Return the size of the database file."""
        return self._get_path().stat().st_size

    @contextlib.contextmanager
    def exclude_copies(self) -> Iterator[bool]:
        """Make defer_checkpoints wait during the block. Yield False if one is in effect already."""
        descriptor = self._descriptor
        assert descriptor is not None
        try:
            yield try_lock_file(descriptor)
        finally:
            fcntl.flock(descriptor, fcntl.LOCK_UN)

    def commit_transaction(self, snapshot: SnapshotInfo) -> bool:
        """Commit the applied state for write_checkpoint, or return False if a cursor is open."""
        if self._has_open_cursor():
            return False
        self.begin_transaction()
        encoded = msgspec.msgpack.encode(snapshot)
        self.database.execute("UPDATE consensus_snapshot SET info = ?", (encoded,))
        self.database.execute("COMMIT")
        assert self._wal_index_descriptor is not None
        self._last_commit = read_last_commit(self._wal_index_descriptor)
        return True

    def write_checkpoint(self, snapshot: SnapshotInfo) -> None:
        """Make the committed state durable. Blocking, but the next transaction may proceed."""
        assert self._descriptor is not None
        with self._get_path("-wal").open("rb") as wal:
            change = compute_checksum_change(
                self._descriptor,
                wal.fileno(),
                self._vfs.verifier,
                self._saved_commit,
                self._last_commit,
            )
            os.fsync(wal.fileno())
        self._write_manifest(self._generation, (self.checksum + change) % CHECKSUM_MODULUS)
        try:
            _copy_wal_into_file(self._get_path())
        except (apsw.CorruptError, apsw.NotADBError) as error:
            read_page_checksums(self._descriptor)
            self._check_wal_is_readable()
            raise DamagedStorageError(f"{self._get_path()} or its WAL is damaged") from error
        self._saved_commit = self._last_commit
        self.snapshot = snapshot

    def truncate_wal(self) -> None:
        """Empty the WAL and the cache after a checkpoint, unless a transaction has begun."""
        if not self.database.in_transaction and not self._has_open_cursor():
            self.database.execute("PRAGMA wal_checkpoint(TRUNCATE)").fetchall()
            self.database.execute("PRAGMA shrink_memory")

    def read_file(self, offset: int, byte_count: int) -> bytes:
        """Return part of the database file. Blocking."""
        assert self._descriptor is not None
        return os.pread(self._descriptor, byte_count, offset)

    def verify_file(self) -> None:
        """Raise DamagedStorageError if the open database file has been damaged. Blocking."""
        assert self._descriptor is not None
        if compute_checksum(read_page_checksums(self._descriptor)) != self.checksum:
            raise DamagedStorageError(f"{self._get_path()} does not match its checksum")

    def inspect_download(self, checksum: int) -> SnapshotInfo | None:
        """Sync and describe the downloaded file, or return None if it is damaged. Blocking."""
        if self._compute_file_checksum(self.download_path) != checksum:
            return None
        sync_path(self.download_path)
        return self._inspect_file(self.download_path)

    def install_download(self, checksum: int) -> None:
        """Make the downloaded file the next generation, for open_database. Blocking."""
        generation = self._generation + 1
        self.download_path.replace(self._directory / f"state-{generation}.sqlite")
        sync_path(self._directory)
        self._write_manifest(generation, checksum)

    def close(self) -> None:
        """Close the connection, discarding what was applied since the last checkpoint."""
        if self._descriptor is not None:
            self.database.set_rollback_hook(None)
            with contextlib.suppress(OSError):
                if not Path(self.database.filename_wal).stat().st_size:
                    # The checkpoint has nothing to copy, and deletes the WAL and its index.
                    self.database.config(apsw.SQLITE_DBCONFIG_NO_CKPT_ON_CLOSE, 0)
            self.database.close()
            self._vfs.unregister()
        for descriptor in (self._descriptor, self._wal_index_descriptor):
            if descriptor is not None:
                os.close(descriptor)
        self._descriptor = self._wal_index_descriptor = None
