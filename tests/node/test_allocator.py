"""Each check runs in a process of its own, because the allocator cannot be uninstalled."""

import ctypes
import os
import random
import resource
import subprocess
import sys
from pathlib import Path

import pytest

from riverbend.node._allocator import install_allocator, release_empty_slabs


def measure_resident_bytes():
    return int(Path("/proc/self/statm").read_text().split()[1]) * resource.getpagesize()


def load_functions(prefix):
    size, pointer = ctypes.c_size_t, ctypes.c_void_p
    signatures = {
        "Malloc": (pointer, size),
        "Calloc": (pointer, size, size),
        "Realloc": (pointer, pointer, size),
        "Free": (None, pointer),
    }
    return [
        ctypes.PYFUNCTYPE(*types)((prefix + name, ctypes.pythonapi))
        for name, types in signatures.items()
    ]


def run_random_operations(prefix):
    malloc, calloc, realloc, free = load_functions(prefix)
    generator, blocks = random.Random(0), []

    def fill_block(address, byte_count):
        assert address % 16 == 0
        content = generator.randbytes(byte_count)
        ctypes.memmove(address, content, byte_count)
        blocks.append((address, content))

    for step in range(300_000):
        # The wrapped allocator still owns the blocks of the first steps.
        if step == 5000:
            install_allocator()
        if step % 1000 == 0:
            release_empty_slabs()
        byte_count = generator.choice([0, 1, 16, 17, 512, 513, generator.randrange(700)])
        # Phases of growth and of shrinkage alternate, so that slabs change their block size.
        is_growing = step // 20_000 % 2 == 0
        if not blocks or generator.random() < (0.7 if is_growing else 0.1):
            if step % 2:
                address = malloc(byte_count) if step % 3 else realloc(None, byte_count)
            else:
                address = calloc(byte_count, 1)
                assert ctypes.string_at(address, byte_count) == bytes(byte_count)
            fill_block(address, byte_count)
            continue
        address, content = blocks.pop(generator.randrange(len(blocks)))
        assert ctypes.string_at(address, len(content)) == content
        if generator.random() < 0.3:
            address = realloc(address, byte_count)
            assert ctypes.string_at(address, min(byte_count, len(content))) == content[:byte_count]
            fill_block(address, byte_count)
        else:
            free(address)
    assert all(ctypes.string_at(address, len(data)) == data for address, data in blocks)


def check_objects():
    run_random_operations("PyObject_")


def check_buffers():
    run_random_operations("PyMem_")


def check_release_around_survivors():
    install_allocator()
    install_allocator()
    initial_bytes = measure_resident_bytes()
    for _ in range(3):
        values = [b"%0200d" % number for number in range(200_000)]
        assert measure_resident_bytes() - initial_bytes > 40e6
        # Each of CPython's arenas would hold two of these.
        survivors = values[::2000]
        del values
        release_empty_slabs()
        assert measure_resident_bytes() - initial_bytes < 5e6
        assert survivors == [b"%0200d" % number for number in range(0, 200_000, 2000)]


def check_full_range():
    install_allocator()
    # The range has room for 524,288 of these.
    values = [b"%0470d" % number for number in range(600_000)]
    assert all(int(value) == number for number, value in enumerate(values))


def check_data_limit():
    install_allocator()
    data_bytes = int(Path("/proc/self/statm").read_text().split()[5]) * resource.getpagesize()
    resource.setrlimit(resource.RLIMIT_DATA, (data_bytes + 2**24, resource.RLIM_INFINITY))
    with pytest.raises(MemoryError):
        [b"%0470d" % number for number in range(100_000)]


def check_address_space_limit():
    size_bytes = int(Path("/proc/self/statm").read_text().split()[0]) * resource.getpagesize()
    resource.setrlimit(resource.RLIMIT_AS, (size_bytes + 2**26, resource.RLIM_INFINITY))
    install_allocator()
    values = [str(number) for number in range(100_000)]
    release_empty_slabs()
    assert list(map(int, values)) == list(range(100_000))


CHECKS = [name for name in dir() if name.startswith("check_")]


@pytest.mark.parametrize("name", CHECKS)
def test_allocator(name):
    # A fixed threshold keeps glibc from holding on to the freed lists.
    environment = os.environ | {"MALLOC_MMAP_THRESHOLD_": "131072"}
    subprocess.run([sys.executable, __file__, name], env=environment, check=True)


if __name__ == "__main__":
    globals()[sys.argv[1]]()
