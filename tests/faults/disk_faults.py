"""Slow, failing and full disks, and the loss of unsynced writes, through disk_faults.c."""

import os
import struct
import subprocess
from pathlib import Path

_CONTROL_FIELDS = (
    "sync_delay_microseconds",
    "fails_next_sync",
    "is_full",
    "failing_call_number",
    "unreadable_inode",
    "injected_error_count",
    "started_sync_count",
)
_CONTROL_FIELD = struct.Struct("i")
_UNDO_HEADER = struct.Struct("qqq")
_SYNC_MARKER = -1


def compile_library(output_directory):
    """Compile disk_faults.c, and return the path of the shared library."""
    library_path = Path(output_directory).resolve() / "disk_faults.so"
    source_path = Path(__file__).with_suffix(".c")
    options = ["-O2", "-Wall", "-shared", "-fPIC", "-pthread"]
    subprocess.run(["cc", *options, "-o", library_path, source_path, "-ldl"], check=True)
    return library_path


def build_slow_sync_environment(library_path, delay_seconds):
    """Return the environment variables that add delay_seconds to every fsync of a process."""
    return {
        "LD_PRELOAD": str(library_path),
        "DISK_FAULTS_SYNC_DELAY_MICROSECONDS": str(round(delay_seconds * 1e6)),
    }


class FaultyDisk:
    """The faults of data_directory, for processes that are started with environment.

    state_directory must be on the file system of data_directory, and outside it.
    """

    def __init__(self, library_path, data_directory, state_directory):
        self._state_directory = Path(state_directory).resolve()
        self._state_directory.mkdir(parents=True)
        self._control_path = self._state_directory / "control"
        self._control_path.write_bytes(bytes(_CONTROL_FIELD.size * len(_CONTROL_FIELDS)))
        self.environment = {
            "LD_PRELOAD": str(library_path),
            "DISK_FAULTS_DATA_DIRECTORY": str(Path(data_directory).resolve()),
            "DISK_FAULTS_STATE_DIRECTORY": str(self._state_directory),
        }

    def set_faults(
        self,
        sync_delay_seconds=0.0,
        fails_next_sync=False,
        is_full=False,
        failing_call_number=0,
        unreadable_inode=0,
    ):
        """Replace the active faults. A full disk fails every write with ENOSPC.

        The disk call with failing_call_number, counted from 1, fails with EIO, and so does every
        read of the file with unreadable_inode.
        """
        values = (round(sync_delay_seconds * 1e6), fails_next_sync, is_full)
        values += (failing_call_number, unreadable_inode % 2**31)
        with self._control_path.open("r+b") as file:
            file.write(b"".join(map(_CONTROL_FIELD.pack, values)))

    def get_injected_error_count(self):
        """Return the number of calls that were made to fail."""
        offset = _CONTROL_FIELD.size * _CONTROL_FIELDS.index("injected_error_count")
        return _CONTROL_FIELD.unpack_from(self._control_path.read_bytes(), offset)[0]

    def drop_unsynced_writes(self, random=None):
        """Undo every file's unsynced writes, or a suffix of them that random chooses.

        The processes must have ended. Returns the number of writes that were undone.
        """
        dropped_count = 0
        for undo_path in self._state_directory.glob("*.undo"):
            records = _read_unsynced_records(undo_path.read_bytes())
            records = records[random.randint(0, len(records)) :] if random else records
            with undo_path.with_suffix(".data").open("r+b") as file:
                for offset, file_size, content in reversed(records):
                    os.pwrite(file.fileno(), content, offset)
                    os.ftruncate(file.fileno(), file_size)
            dropped_count += len(records)
        self.clear_undo_logs()
        return dropped_count

    def clear_undo_logs(self):
        """Treat every write so far as durable."""
        for path in self._state_directory.glob("*.*"):
            path.unlink()


def _read_unsynced_records(undo_log):
    records, position, synced_size = {}, 0, 0
    while position + _UNDO_HEADER.size <= len(undo_log):
        offset, file_size, byte_count = _UNDO_HEADER.unpack_from(undo_log, position)
        end = position + _UNDO_HEADER.size + byte_count
        if offset == _SYNC_MARKER:
            synced_size = max(synced_size, file_size)
        elif end <= len(undo_log):
            records[position] = (offset, file_size, undo_log[end - byte_count : end])
        position = end
    return [record for position, record in records.items() if position >= synced_size]
