"""A database with a sector that the disk can no longer read."""

import errno
import os

import pytest

from riverbend.consensus import state_storage
from tests.consensus import test_consensus_storage
from tests.consensus.test_consensus_storage import load_state

root = test_consensus_storage.root


@pytest.mark.xfail(strict=True, raises=OSError, reason="EIO at start does not count as damage")
def test_unreadable_database_is_set_aside(root, monkeypatch):
    [path] = (item for item in root.glob("consensus/state-*") if "-" not in item.suffix)
    unreadable_status = path.stat()

    def read_or_fail(descriptor, read=state_storage.read_page_checksums):
        if os.path.samestat(os.fstat(descriptor), unreadable_status):
            raise OSError(errno.EIO, os.strerror(errno.EIO))
        return read(descriptor)

    monkeypatch.setattr(state_storage, "read_page_checksums", read_or_fail)
    assert load_state(root).is_damaged
    assert (path.parent / "damaged" / path.name).exists()
