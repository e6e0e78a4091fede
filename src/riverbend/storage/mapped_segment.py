"""Maps one segment's file into memory, and decodes its arrays."""

import mmap
import sys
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

    def read_array(self, name: str) -> NDArray[Any]:
        """Return the array called name. A bitmap is unpacked to one byte per bit.

        A sparse or narrow array is decoded, and that of an identifier is computed if left out.
        """
        array = self.description.arrays.get(name)
        if array is None and name + SPARSE_SUFFIXES[0] in self.description.arrays:
            present, _, values = (self.read_array(name + suffix) for suffix in SPARSE_SUFFIXES)
            indexes = np.flatnonzero(present.view(np.bool_))
            if len(indexes) != len(values) - 1:
                raise SnapshotError(f"{name} in {self.path} has the wrong number of values")
            codes: NDArray[Any] = np.full(len(present), values[-1])
            codes[indexes] = values[:-1]
            return codes
        if array is None and name + NARROW_SUFFIXES[0] in self.description.arrays:
            return self._read_narrow_array(name)
        if array is None:
            return compute_ordinals(self.read_array("offsets"))
        if name not in self.buffers:
            raise SnapshotError(f"{name} of {self.path} is not in memory")
        mapping, offset = self.buffers[name]
        if array.bit_width == 1:
            packed = np.frombuffer(mapping, np.uint8, -(-array.length // 8), offset)
            return np.unpackbits(packed, count=array.length, bitorder="little")
        dtype = f"<u{array.bit_width // 8}"
        return np.frombuffer(mapping, dtype, array.length, offset)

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
        if not column.plane_count:
            return self.read_array(column.name).astype(np.int64)
        codes = np.zeros(self.description.row_count, np.int64)
        for bit in range(column.plane_count):
            codes |= self.read_array(f"{column.name}#{bit}") << bit
        return codes
