"""The free space that snapshots and copied blobs must leave for a replica's log and state.

A failed write of those ends the process, so one copy that fills every disk would stop the group.
"""

import shutil
import sys
from pathlib import Path

from riverbend.system.errors import ConflictError

# A disk of less than four times this size reserves a quarter.
MAX_RESERVE_BYTES = 256 * 2**20


def _measure_space(directory: Path) -> tuple[int, int]:
    """Return the free and the reserved bytes of the file system of directory."""
    usage = shutil.disk_usage(directory)
    if not usage.total:
        # statvfs reports 0 blocks for ramfs, and for a FUSE file system without statfs.
        return sys.maxsize, 0
    return usage.free, min(MAX_RESERVE_BYTES, usage.total // 4)


def check_free_space(directory: Path, byte_count: int) -> None:
    """Raise ConflictError if writing byte_count bytes to directory would use the reserve."""
    free_bytes, reserve_bytes = _measure_space(directory)
    if free_bytes - byte_count < reserve_bytes:
        raise ConflictError(
            f"{directory} has too little free space, since {reserve_bytes / 2**20:.0f} MiB must "
            "remain for the log and the state; enlarge that disk or delete other files"
        )


def is_nearly_full(directory: Path, byte_count: int = 0) -> bool:
    """Return whether byte_count more bytes would leave less than half of the reserve."""
    free_bytes, reserve_bytes = _measure_space(directory)
    return free_bytes - byte_count < reserve_bytes // 2


def list_space_problems(directory: Path) -> list[str]:
    """Return a health problem if less than half of the reserve is free."""
    try:
        is_low = is_nearly_full(directory)
    except OSError as error:
        return [f"cannot read the free space of data_directory: {error.strerror}"]
    return ["the disk of data_directory is nearly full"] if is_low else []
