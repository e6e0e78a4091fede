"""A replica's consensus directory and witness, and what they say about the disk at start."""

import datetime
import errno
import logging
import os
import shutil
from pathlib import Path

import apsw
import msgspec

from riverbend.consensus import files
from riverbend.consensus.files import DamagedStorageError
from riverbend.consensus.log import RaftLog
from riverbend.consensus.log_storage import LogStorage, RecordLocation
from riverbend.consensus.raft_state import StoredState
from riverbend.consensus.records import DiskStatus, HardState, Position, WriteBatch
from riverbend.consensus.state_storage import StateStorage
from riverbend.consensus.witness import Witness
from riverbend.system.errors import InvalidRequestError
from riverbend.system.files import replace_file, sync_path, try_lock_file

# An empty file that marks a restored directory, until a log record has that fact.
RESTORE_MARKER_NAME = "restored"
_FILE_PATTERNS = ("manifest", "state-*", "log-*")
_READ_ATTEMPT_COUNT = 2
_logger = logging.getLogger(__name__)


def _list_files(directory: Path) -> list[Path]:
    return [path for pattern in _FILE_PATTERNS for path in directory.glob(pattern)]


def _link_files(source: Path, destination: Path) -> None:
    for path in _list_files(source):
        (destination / path.name).hardlink_to(path)
    sync_path(destination)


class Storage:
    """All the files of one replica. Every method blocks."""

    def __init__(self, directory: Path, witness: Witness) -> None:
        self.witness = witness
        self.log = LogStorage(directory)
        self.state = StateStorage(directory)
        self._directory = directory
        self._lock_descriptor: int | None = None
        self._damaged_directory = directory / "damaged"
        # Exists while the files in "damaged" were only unreadable, until the replica is active.
        self._unreadable_marker_path = directory / "unreadable"
        self._is_restored = self._is_unreadable = False
        # After the witness's deletion its digest can still prove the disk old, but not current.
        self._required_digest: bytes | None = None

    def load(self) -> StoredState:
        """Lock, verify and read the directory. Damaged files are set aside, leaving it empty."""
        self._directory.mkdir(mode=0o700, parents=True, exist_ok=True)
        self._lock_descriptor = os.open(self._directory, os.O_RDONLY)
        if not try_lock_file(self._lock_descriptor):
            raise InvalidRequestError(f"another process is using {self._directory}")
        if self._unreadable_marker_path.exists():
            self._reinstate_files()
        for attempt_number in range(1, _READ_ATTEMPT_COUNT + 1):
            try:
                return self._read_files(is_damaged=False)
            except DamagedStorageError as error:
                reason = str(error)
                break
            except (OSError, apsw.IOError) as error:
                if isinstance(error, OSError) and error.errno != errno.EIO:
                    raise
                # SQLite's result when a full disk has no space for the WAL index.
                if getattr(error, "extendedresult", None) == apsw.SQLITE_IOERR_SHMSIZE:
                    raise
                # The error may be that of a sync.
                self.witness.delete()
                reason, self._is_unreadable = str(error), attempt_number == _READ_ATTEMPT_COUNT
        _logger.error("storage is damaged and counts as empty", extra={"reason": reason})
        self._set_files_aside()
        return self._read_files(is_damaged=True)

    def _read_files(self, is_damaged: bool) -> StoredState:
        self.log.close()
        self.log, self.state = LogStorage(self._directory), StateStorage(self._directory)
        witness_digest = self.witness.read_digest()
        self._required_digest = witness_digest or self._required_digest
        if self.state.has_manifest():
            self.state.recover_database()
        elif any(self._directory.glob("log-*.segment")):
            raise DamagedStorageError(f"the manifest of {self._directory} is missing")
        else:
            sync_path(self._directory.parent)
            sync_path(self._directory.parent.parent)
            self.state.create_database()
        snapshot = self.state.snapshot
        matches_witness = None if self._required_digest is None else False
        hard_state = None
        log = RaftLog(self.log.read_entry)
        for digest, batch in self.log.load_batches(witness_digest):
            log.replay_batch(batch, snapshot)
            hard_state = batch.hard_state
            if digest == self._required_digest:
                matches_witness = True if witness_digest else None
        if log.base.index > snapshot.position.index:
            raise DamagedStorageError(f"entries before index {log.base.index} are missing")
        if hard_state is None and snapshot.position != Position():
            raise DamagedStorageError(f"the log in {self._directory} is missing")
        self._is_restored = (self._directory / RESTORE_MARKER_NAME).exists()
        return StoredState(
            hard_state or HardState(), log, snapshot, matches_witness, is_damaged, self._is_restored
        )

    def _set_files_aside(self) -> None:
        """Move the files into the subdirectory "damaged", replacing an earlier set."""
        shutil.rmtree(self._damaged_directory, ignore_errors=True)
        self._damaged_directory.mkdir()
        _link_files(self._directory, self._damaged_directory)
        if self._is_unreadable:
            self._unreadable_marker_path.touch()
        sync_path(self._directory)
        for path in _list_files(self._directory):
            path.unlink()

    def _reinstate_files(self) -> None:
        """Try the unreadable files again, so that a transient error cannot empty a majority."""
        self.witness.delete()
        if (self._damaged_directory / "manifest").exists():
            for path in _list_files(self._directory):
                path.unlink()
            _link_files(self._damaged_directory, self._directory)
        self._delete_marker(self._unreadable_marker_path)
        shutil.rmtree(self._damaged_directory, ignore_errors=True)

    def _delete_marker(self, path: Path) -> None:
        path.unlink(missing_ok=True)
        sync_path(self._directory)

    def write_batch(self, batch: WriteBatch) -> RecordLocation:
        """Sync a batch, and then record it in the witness."""
        location = self.log.write_batch(batch)
        self.witness.write_digest(location.digest)
        if self._is_unreadable and batch.hard_state.disk_status is DiskStatus.ACTIVE:
            self._is_unreadable = False
            self._delete_marker(self._unreadable_marker_path)
        # Unreadable files may return, and no record in them says that they were restored.
        if self._is_restored and not self._is_unreadable:
            self._is_restored = False
            self._delete_marker(self._directory / RESTORE_MARKER_NAME)
        return location

    def record_vouch(self, operator_name: str, last_position: Position) -> None:
        """Append a durable line to vouch.log."""
        record = {
            "format_version": files.FORMAT_VERSION,
            "time": datetime.datetime.now(datetime.UTC).isoformat(timespec="seconds"),
            "operator": operator_name,
            "last_index": last_position.index,
            "last_term": last_position.term,
        }
        path = self._directory / "vouch.log"
        earlier_lines = path.read_bytes() if path.exists() else b""
        replace_file(path, earlier_lines + msgspec.json.encode(record) + b"\n")

    def close(self) -> None:
        """Close every file, and release the directory."""
        self.log.close()
        self.state.close()
        self.witness.close()
        if self._lock_descriptor is not None:
            os.close(self._lock_descriptor)
            self._lock_descriptor = None
