"""The index of the last committed membership change, kept outside the data directory.

Disks from before a growth know only the earlier members, which could elect a leader by themselves.
Unlike the witness, this file outlasts a reboot, and so shows that such a disk is old.
"""

import logging
from pathlib import Path

from riverbend.consensus.files import DamagedStorageError, pack_header, unpack_header
from riverbend.system.files import replace_file

_MAGIC = b"RBMEMBER"
_logger = logging.getLogger(__name__)


def read_membership_index(path: Path) -> int:
    """Return the recorded index, or 0 if there is no valid record."""
    try:
        return int.from_bytes(unpack_header(_MAGIC, path.read_bytes(), path))
    except (FileNotFoundError, DamagedStorageError):
        return 0


def write_membership_index(path: Path, index: int) -> None:
    """Record index durably. A node whose directory is read-only runs without the record."""
    try:
        replace_file(path, pack_header(_MAGIC, index.to_bytes(8)))
    except OSError as error:
        _logger.warning("cannot store %s: %s", path, error.strerror)
