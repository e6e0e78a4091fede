"""Maps one segment's file into memory, and decodes its arrays."""

import mmap
import sys
from collections.abc import Callable
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import NDArray

from riverbend.storage.format import (
    FILE_PADDING,
    NARROW_SUFFIXES,
    OUTLIER_SUFFIXES,
    SPARSE_SUFFIXES,
    Segment,
    SnapshotError,
    StoredColumn,
)


def compute_ordinals(offsets: NDArray[Any]) -> NDArray[np.int32]:
    """Return each row's rank within its patient, from the patients' offsets."""
    starts = offsets.astype(np.int32)
    return np.arange(starts[-1], dtype=np.int32) - np.repeat(starts[:-1], np.diff(starts))


def compute_ranks(indexes: NDArray[Any], length: int) -> NDArray[Any]:
    """Return how many of the ascending indexes precede each word of a bitmap of `length` bits."""
    return np.searchsorted(indexes, np.arange(0, length, 64)).astype("<u4")


def map_file(path: Path) -> mmap.mmap:
    """Return a read-only mapping of the file at path."""
    try:
        with path.open("rb") as file:
            if sys.platform == "win32":
                # Windows cannot delete a mapped file. Its only snapshots are those of dry runs.
                copy = mmap.mmap(-1, path.stat().st_size)
                file.readinto(copy)
                return copy
            return mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ)
    except (OSError, ValueError) as error:
        raise SnapshotError(f"cannot map {path}: {error}") from None


class MappedSegment:
    """One segment, of which only some arrays may be in memory."""

    def __init__(self, directory: Path, description: Segment) -> None:
        self.description = description
        self.path = directory / description.file_name
        # The mapping and the byte offset of each array that is in memory.
        self.buffers: dict[str, tuple[mmap.mmap | memoryview, int]] = {}
        # If set, this returns the file's bytes from a start to an end, in place of buffers.
        self.read_range: Callable[[int, int], NDArray[np.uint8]] | None = None

    def use_file(self, mapping: mmap.mmap) -> None:
        """Read every array from mapping, which has the segment's whole file."""
        description, self.mapping = self.description, mapping
        if len(self.mapping) != description.size:
            raise SnapshotError(
                f"{self.path} has {len(self.mapping)} bytes, expected {description.size}"
            )
        for name, array in description.arrays.items():
            end = array.byte_offset + (array.length * array.bit_width + 7) // 8
            if min(array.byte_offset, array.length) < 0 or end + FILE_PADDING > description.size:
                raise SnapshotError(f"the array {name} does not fit in {self.path}")
            self.buffers[name] = mapping, array.byte_offset

    def read_array(self, name: str, start: int = 0) -> NDArray[Any]:
        """Return the array called name from index start on. A bitmap has one byte per bit.

        A sparse or narrow array is decoded, and that of an identifier is computed if left out.
        """
        array = self.description.arrays.get(name)
        if array is None and name + SPARSE_SUFFIXES[0] in self.description.arrays:
            return self._read_sparse_array(name, start)
        if array is None and name + NARROW_SUFFIXES[0] in self.description.arrays:
            return self._read_narrow_array(name)[start:]
        if array is None:
            return compute_ordinals(self.read_array("offsets"))[start:]
        first_byte, end_byte = start * array.bit_width // 8, -(-array.length * array.bit_width // 8)
        if self.read_range:
            content = self.read_range(array.byte_offset + first_byte, array.byte_offset + end_byte)
        elif name in self.buffers:
            mapping, offset = self.buffers[name]
            content = np.frombuffer(mapping, np.uint8, end_byte - first_byte, offset + first_byte)
        else:
            raise SnapshotError(f"{name} of {self.path} is not in memory")
        if array.bit_width == 1:
            bit_count = array.length - 8 * first_byte
            return np.unpackbits(content, count=bit_count, bitorder="little")[start % 8 :]
        return content.view(f"<u{array.bit_width // 8}")

    def _read_sparse_array(self, name: str, start: int) -> NDArray[Any]:
        present_name, _, values_name = (name + suffix for suffix in SPARSE_SUFFIXES)
        present = self.read_array(present_name, start).view(np.bool_)
        indexes = np.flatnonzero(present)
        first_value = self.description.arrays[values_name].length - 1 - len(indexes)
        if not 0 <= first_value <= start:
            raise SnapshotError(f"{name} in {self.path} has the wrong number of values")
        values = self.read_array(values_name, first_value)
        codes: NDArray[Any] = np.full(len(present), values[-1])
        codes[indexes] = values[:-1]
        return codes

    def _read_narrow_array(self, name: str) -> NDArray[Any]:
        base, differences = (self.read_array(name + suffix) for suffix in NARROW_SUFFIXES)
        # The kernels may add the base in wider lanes, where the sum would not wrap.
        if int(base[0]) + int(differences.max(initial=0)) > np.iinfo(base.dtype).max:
            raise SnapshotError(f"{name} in {self.path} has a code that overflows its width")
        codes = np.asarray(base + differences)
        if name + OUTLIER_SUFFIXES[0] in self.description.arrays:
            indexes, outliers = (self.read_array(name + suffix) for suffix in OUTLIER_SUFFIXES)
            marked_indexes = np.flatnonzero(differences == np.iinfo(differences.dtype).max)
            if not np.array_equal(marked_indexes, indexes):
                raise SnapshotError(f"{name} in {self.path} marks other outliers than it lists")
            codes[indexes] = outliers
        return codes

    def read_codes(self, column: StoredColumn) -> NDArray[np.int64]:
        """Return the code of column for each row."""
        return self.read_unsigned_codes(column).astype(np.int64)

    def read_unsigned_codes(self, column: StoredColumn) -> NDArray[Any]:
        """Like read_codes, in the stored width."""
        if not column.plane_count:
            return self.read_array(column.name)
        codes = np.zeros(self.description.row_count, np.uint8)
        for bit in range(column.plane_count):
            codes |= self.read_array(f"{column.name}#{bit}") << bit
        return codes
