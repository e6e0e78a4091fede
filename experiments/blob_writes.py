"""Times three ways to store a batch of partials durably. See journal/appended-blobs.md.

Usage: python experiments/blob_writes.py DIRECTORY
"""

import os
import sys
import tempfile
import time

BLOB_COUNT = 500
CONTENT = os.urandom(20_000)


def write_and_link(directory: int, index: int) -> None:
    descriptor = os.open("new", os.O_WRONLY | os.O_CREAT | os.O_EXCL, dir_fd=directory)
    os.write(descriptor, CONTENT)
    os.fsync(descriptor)
    os.close(descriptor)
    os.link("new", str(index), src_dir_fd=directory, dst_dir_fd=directory)
    os.unlink("new", dir_fd=directory)
    os.fsync(directory)


def write_under_final_name(directory: int, index: int) -> None:
    descriptor = os.open(str(index), os.O_WRONLY | os.O_CREAT | os.O_EXCL, dir_fd=directory)
    os.write(descriptor, CONTENT)
    os.fsync(descriptor)
    os.close(descriptor)
    os.fsync(directory)


def append_to_segment(directory: int, _index: int) -> None:
    descriptor = os.open("segment", os.O_WRONLY | os.O_CREAT | os.O_APPEND, dir_fd=directory)
    os.write(descriptor, CONTENT)
    os.fdatasync(descriptor)
    os.close(descriptor)


def main() -> None:
    for write_blob in (write_and_link, write_under_final_name, append_to_segment) * 3:
        with tempfile.TemporaryDirectory(dir=sys.argv[1]) as path:
            directory = os.open(path, os.O_RDONLY)
            start_time, start_cpu_time = time.perf_counter(), time.process_time()
            for index in range(BLOB_COUNT):
                write_blob(directory, index)
            microseconds = (time.perf_counter() - start_time) * 1e6 / BLOB_COUNT
            cpu_microseconds = (time.process_time() - start_cpu_time) * 1e6 / BLOB_COUNT
            os.close(directory)
        print(f"{write_blob.__name__}: {microseconds:.0f} µs, {cpu_microseconds:.0f} µs of CPU")


if __name__ == "__main__":
    main()
