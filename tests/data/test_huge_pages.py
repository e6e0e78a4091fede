import os
import re
from pathlib import Path

import numpy as np
import pytest

from riverbend.storage.huge_pages import HUGE_PAGE_BYTES, allocate_huge_pages, map_descriptor


@pytest.fixture
def descriptor():
    yield (descriptor := os.memfd_create("riverbend-test"))
    os.close(descriptor)


def count_mappings():
    return Path("/proc/self/maps").read_text().count("memfd:riverbend-test")


@pytest.mark.parametrize("size", [1, 4096, HUGE_PAGE_BYTES, 2 * HUGE_PAGE_BYTES + 5])
def test_mapping_is_aligned_and_lasts_as_long_as_a_view(descriptor, size):
    allocate_huge_pages(descriptor, size)
    os.write(descriptor, content := os.urandom(size))
    array = np.frombuffer(map_descriptor(descriptor, 0), np.uint8)[:size]
    assert array.tobytes() == content and not array.flags.writeable
    assert (array.ctypes.data % HUGE_PAGE_BYTES, count_mappings()) == (0, 1)
    del array
    assert count_mappings() == 0


@pytest.mark.parametrize(("size", "page_count"), [(1, 1), (2 << 20, 1), ((4 << 20) + 1, 3)])
def test_no_size_leaves_a_byte_outside_the_huge_pages(descriptor, size, page_count):
    allocate_huge_pages(descriptor, size)
    assert os.fstat(descriptor).st_size == page_count * HUGE_PAGE_BYTES


def test_failed_mapping_raises_and_leaves_no_address_space_behind(tmp_path):
    def read_address_kibibytes():
        return int(re.search(r"VmSize:\s*(\d+)", Path("/proc/self/status").read_text())[1])

    with (tmp_path / "unreadable").open("wb") as file:
        file.truncate(1 << 30)
        kibibytes = read_address_kibibytes()
        with pytest.raises(PermissionError):
            map_descriptor(file.fileno(), 0)
    assert read_address_kibibytes() < kibibytes + (1 << 19)
