"""A replica's consensus directory and witness, and what they say about the disk at start."""

import datetime
import logging
import os
import shutil
from pathlib import Path

import msgspec

from riverbend.consensus import files
from riverbend.consensus.files import DamagedStorageError
from riverbend.consensus.log import RaftLog
from riverbend.consensus.log_storage import LogStorage, RecordLocation
from riverbend.consensus.raft_state import StoredState
from riverbend.consensus.records import HardState, Position, WriteBatch
from riverbend.consensus.state_storage import StateStorage
from riverbend.consensus.witness import Witness
from riverbend.system.errors import InvalidRequestError
from riverbend.system.files import replace_file, sync_path, try_lock_file

# An empty file that marks a restored directory, until a log record has that fact.
RESTORE_MARKER_NAME = "restored"
_logger = logging.getLogger(__name__)


class Storage:
    """All the files of one replica. Every method blocks."""

    def __init__(self, directory: Path, witness: Witness) -> None:
        self.witness = witness
        self.log = LogStorage(directory)
        self.state = StateStorage(directory)
        self._directory = directory
        self._lock_descriptor: int | None = None
        self._is_restored = False

    def load(self) -> StoredState:
        """Lock, verify and read the directory. Damaged files are set aside, leaving it empty."""
        self._directory.mkdir(mode=0o700, parents=True, exist_ok=True)
        self._lock_descriptor = os.open(self._directory, os.O_RDONLY)
        if not try_lock_file(self._lock_descriptor):
            raise InvalidRequestError(f"another process is using {self._directory}")
        try:
            return self._read_files(is_damaged=False)
        except DamagedStorageError as error:
            _logger.error("storage is damaged and counts as empty", extra={"reason": str(error)})
        self._set_files_aside()
        return self._read_files(is_damaged=True)

    def _read_files(self, is_damaged: bool) -> StoredState:
        if self.state.has_manifest():
            self.state.recover_database()
        elif any(self._directory.glob("log-*.segment")):
            raise DamagedStorageError(f"the manifest of {self._directory} is missing")
        else:
            sync_path(self._directory.parent)
            sync_path(self._directory.parent.parent)
            self.state.create_database()
        snapshot = self.state.snapshot
        witness_digest = self.witness.read_digest()
        matches_witness = None if witness_digest is None else False
        hard_state = None
        log = RaftLog(self.log.read_entry)
        for digest, batch in self.log.load_batches(witness_digest):
            log.replay_batch(batch, snapshot)
            hard_state = batch.hard_state
            if digest == witness_digest:
                matches_witness = True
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
        self.log.close()
        damaged_directory = self._directory / "damaged"
        shutil.rmtree(damaged_directory, ignore_errors=True)
        damaged_directory.mkdir()
        for pattern in ("manifest", "state-*", "log-*"):
            for path in list(self._directory.glob(pattern)):
                path.replace(damaged_directory / path.name)
        self.log = LogStorage(self._directory)
        self.state = StateStorage(self._directory)

    def write_batch(self, batch: WriteBatch) -> RecordLocation:
        """Sync a batch, and then record it in the witness."""
        location = self.log.write_batch(batch)
        self.witness.write_digest(location.digest)
        if self._is_restored:
            self._is_restored = False
            (self._directory / RESTORE_MARKER_NAME).unlink()
            sync_path(self._directory)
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
