"""After a failed sync, Linux serves the new bytes from its cache but never writes them."""

import contextlib
import errno
import os
from unittest import mock

import pytest

from riverbend.consensus.records import Position, SnapshotInfo
from tests.consensus import test_consensus_storage
from tests.consensus.test_consensus_storage import (
    count_rows,
    get_segment,
    insert_rows,
    load_state,
    open_storage,
    write_entries,
)

root = test_consensus_storage.root


@contextlib.contextmanager
def drop_cache_afterwards(path, durable_content):
    """Leave the file at path with durable_content and what the block writes to that file."""
    content, pwrite = bytearray(durable_content.ljust(path.stat().st_size, b"\0")), os.pwrite
    with path.open("r+b") as stream:

        def record_write(descriptor, data, offset):
            if os.path.sameopenfile(descriptor, stream.fileno()):
                content[offset : offset + len(data)] = data
            return pwrite(descriptor, data, offset)

        with mock.patch.object(os, "pwrite", record_write):
            yield
        stream.write(content)


def test_record_whose_sync_failed_is_written_again(root):
    durable_content = get_segment(root).read_bytes()
    with (
        open_storage(root) as (storage, _),
        mock.patch.object(os, "fdatasync", side_effect=OSError(errno.ENOSPC, "injected")),
        pytest.raises(OSError, match="injected"),
    ):
        write_entries(storage, [5], byte_count=20_000)
    with (
        drop_cache_afterwards(get_segment(root), durable_content),
        open_storage(root) as (storage, _),
    ):
        write_entries(storage, [6])
    assert load_state(root).log.last_index == 6


def test_checkpoint_whose_sync_failed_is_written_again(root):
    [path] = (root / "consensus").glob("state-*.sqlite")
    wal_path, durable_content = path.with_suffix(".sqlite-wal"), path.read_bytes()
    with open_storage(root) as (storage, _):
        insert_rows(storage.state, 100, 1000)
        assert storage.state.commit_transaction(SnapshotInfo(Position(4, 1)))
        storage.state.write_checkpoint(SnapshotInfo(Position(4, 1)))
        wal_content = wal_path.read_bytes()
    wal_path.write_bytes(wal_content)
    with drop_cache_afterwards(path, durable_content):
        load_state(root)
    with open_storage(root) as (storage, stored):
        assert not stored.is_damaged
        assert count_rows(storage.state) == 102
