"""Blobs that grow while they are repaired, collected, backed up and restored."""

import pytest

from riverbend.deploy import backup
from riverbend.hub.blobs.files import BlobFiles
from riverbend.hub.blobs.format import BlobBuilder, Extent, measure_intact_prefix


@pytest.fixture
def files(tmp_path):
    files = BlobFiles(tmp_path / "blobs")
    files.prepare_directory()
    return files


def append_item(files, content):
    builder = BlobBuilder(7, files.list_sizes().get(7, 0))
    extent = builder.add_item(content)
    assert files.write_chunk(7, builder.start_offset, builder.build_content())
    return extent


def test_a_chunk_neither_leaves_a_gap_nor_restores_an_erased_item(files):
    assert not files.write_chunk(7, 12, b"chunk")
    first, second = append_item(files, b"first"), append_item(files, b"second")
    chunk = files.read_blob(7)[second.offset :]
    files.erase_items(7, [second])
    assert not files.write_chunk(7, second.offset, chunk)
    assert not files.write_chunk(7, second.end_offset + 1, chunk)
    assert [files.read_item(first), files.read_item(second)] == [b"first", None]


def test_a_repair_keeps_later_chunks_and_a_truncation_never_extends(files):
    first = append_item(files, b"first")
    intact_copy = files.read_blob(7)
    files.erase_items(7, [first])
    second = append_item(files, b"second")
    files.repair_blob(7, intact_copy)
    assert [files.read_item(first), files.read_item(second)] == [b"first", b"second"]
    assert measure_intact_prefix(7, files.read_blob(7)[:-1], {second.offset}) == first.end_offset
    for extent in (first, second):
        files.truncate_blob(7, extent.end_offset)
        assert files.read_blob(7) == intact_copy


def test_a_backup_gets_the_chunks_of_its_last_pass_and_a_restore_keeps_later_ones(files, tmp_path):
    extents = []
    for content in (b"first", b"second"):
        extents.append(append_item(files, content))
        backup._copy_blobs(tmp_path / "blobs", tmp_path, ())
    files.erase_items(7, extents)
    extents.append(append_item(files, b"third"))
    backup._install_blobs(tmp_path, tmp_path / "blobs", None)
    assert list(map(files.read_item, extents)) == [b"first", b"second", b"third"]


def test_extent_past_the_end_of_a_blob_is_missing(tmp_path):
    files, builder = BlobFiles(tmp_path), BlobBuilder(1)
    extent = builder.add_item(b"content")
    files.write_chunk(1, 0, builder.build_content())
    assert files.read_item(extent) == b"content"
    assert files.read_item(Extent(1, extent.offset, 2**61)) is None
