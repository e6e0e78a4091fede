"""Blobs that are intact only in the page cache, or that have an unreadable sector."""

import errno
import os
from unittest import mock

import pytest

from riverbend.hub.blobs.files import BlobFiles
from tests.hub import test_blob_faults
from tests.hub.test_blob_faults import BLOB_ID, CONTENT, EXTENTS, OFFSETS, append_chunks

machines = test_blob_faults.machines


def test_verification_reads_the_disk_and_not_the_cache(tmp_path, monkeypatch):
    files = BlobFiles(tmp_path)
    files.write_chunk(1, 0, b"synced")
    files.write_chunk(1, 6, b"failed")
    [path], durable_content = tmp_path.iterdir(), b"synced" + bytes(6)

    def drop_cache(descriptor, offset, byte_count, advice):
        assert os.path.samestat(os.fstat(descriptor), path.stat())
        if (offset, byte_count, advice) == (0, 0, os.POSIX_FADV_DONTNEED):
            path.write_bytes(durable_content)

    monkeypatch.setattr(os, "posix_fadvise", drop_cache)
    assert files.read_blob(1) == durable_content


@pytest.mark.parametrize("change", ["erasure", "truncation"])
async def test_unreadable_copy_with_a_pending_change_is_replaced(machines, change):
    machine = machines[0]
    await append_chunks(machines, 0, 1, 2)
    unreadable_content = bytes(len(CONTENT) + (change == "truncation"))
    await machine.run_passes()
    machine.path.write_bytes(unreadable_content)
    if change == "erasure":
        machine.table.erase_range(BLOB_ID, OFFSETS[1], OFFSETS[2])

    def fail_until_replaced(_blob_id):
        if machine.path.exists() and machine.path.read_bytes() == unreadable_content:
            raise OSError(errno.EIO, "Input/output error")
        return mock.DEFAULT

    for name in ("read_blob", "_change_blob"):
        method = mock.Mock(wraps=getattr(machine.files, name), side_effect=fail_until_replaced)
        setattr(machine.files, name, method)
    await machine.run_passes(4)
    assert machine.files.read_item(EXTENTS[2]) == b"third"
