"""Opens a snapshot as read-only memory mappings, and decodes its rows."""

import contextlib
import functools
import hashlib
import itertools
import mmap
import os
from collections.abc import Collection, Iterator, Sequence
from pathlib import Path
from typing import TYPE_CHECKING, Any

import msgspec
import numpy as np
from numpy.typing import NDArray

from riverbend.model.schema import Column
from riverbend.storage.format import (
    FILE_PADDING,
    MANIFEST_NAME,
    NARROW_SUFFIXES,
    SPARSE_SUFFIXES,
    Manifest,
    Segment,
    SnapshotError,
    StoredColumn,
    parse_manifest,
    verify_segment_hashes,
)
from riverbend.storage.validation import validate_arrays, validate_manifest, validate_row_totals

if TYPE_CHECKING:
    import pyarrow

# Linux 5.14 and later. Python 3.11 has no name for it.
_MADV_POPULATE_READ = 22


def compute_ordinals(offsets: NDArray[Any]) -> NDArray[np.int32]:
    """Return each row's rank within its patient, from the patients' offsets."""
    starts = offsets.astype(np.int32)
    return np.arange(starts[-1], dtype=np.int32) - np.repeat(starts[:-1], np.diff(starts))


def _map_file(path: Path) -> mmap.mmap:
    try:
        with path.open("rb") as file:
            return mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ)
    except (OSError, ValueError) as error:
        raise SnapshotError(f"cannot map {path}: {error}") from None


class MappedSegment:
    """One segment's file, mapped into memory."""

    def __init__(
        self, directory: Path, description: Segment, mapping: mmap.mmap | None = None
    ) -> None:
        self.description = description
        self.path = directory / description.file_name
        self.mapping = _map_file(self.path) if mapping is None else mapping
        if len(self.mapping) != description.size:
            raise SnapshotError(
                f"{self.path} has {len(self.mapping)} bytes, expected {description.size}"
            )
        for name, array in description.arrays.items():
            end = array.byte_offset + (array.length * array.bit_width + 7) // 8
            if min(array.byte_offset, array.length) < 0 or end + FILE_PADDING > description.size:
                raise SnapshotError(f"the array {name} does not fit in {self.path}")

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
            base, differences = (self.read_array(name + suffix) for suffix in NARROW_SUFFIXES)
            # The kernels may add the base in wider lanes, where the sum would not wrap.
            if int(base[0]) + int(differences.max(initial=0)) > np.iinfo(base.dtype).max:
                raise SnapshotError(f"{name} in {self.path} has a code that overflows its width")
            return np.asarray(base + differences)
        if array is None:
            return compute_ordinals(self.read_array("offsets"))
        if array.bit_width == 1:
            packed = np.frombuffer(self.mapping, np.uint8, -(-array.length // 8), array.byte_offset)
            return np.unpackbits(packed, count=array.length, bitorder="little")
        dtype = f"<u{array.bit_width // 8}"
        return np.frombuffer(self.mapping, dtype, array.length, array.byte_offset)

    def read_codes(self, column: StoredColumn) -> NDArray[np.int64]:
        """Return the code of column for each row."""
        if not column.plane_count:
            return self.read_array(column.name).astype(np.int64)
        codes = np.zeros(self.description.row_count, np.int64)
        for bit in range(column.plane_count):
            codes |= self.read_array(f"{column.name}#{bit}") << bit
        return codes


class Snapshot:
    """An immutable version of one dataset, or one of its several tables."""

    def __init__(
        self,
        directory: Path,
        snapshot_id: str,
        manifest: Manifest,
        mappings: Sequence[mmap.mmap] = (),
    ) -> None:
        self.directory = directory
        self.id = snapshot_id
        self.manifest = manifest
        self.schema = manifest.schema
        self.columns = {column.name: column for column in manifest.columns}
        self.segments = [
            MappedSegment(directory, *pair)
            for pair in itertools.zip_longest(manifest.segments, mappings)
        ]
        self.row_count = sum(segment.row_count for segment in manifest.segments)
        self.patient_count = sum(segment.patient_count for segment in manifest.segments)
        mappings = [segment.mapping for segment in self.segments]
        self._tables = {
            table.schema.table: Snapshot(directory, snapshot_id, table, mappings)
            for table in manifest.tables
        }

    def get_table(self, name: str) -> "Snapshot":
        """Return the table called name. The only table of a dataset is the dataset itself."""
        return self._tables.get(self.schema.get_table(name).table, self)

    @functools.cached_property
    def row_digest(self) -> bytes:
        """A digest of all rows, for deriving noise. The id does not reveal it; never store it."""
        content = msgspec.json.encode(self.manifest, order="deterministic")
        return hashlib.sha256(b"riverbend/2/rows\0" + content).digest()

    def verify(self) -> None:
        """Raise SnapshotError unless every file has its SHA-256 and is consistent with itself."""
        verify_segment_hashes(self.directory, self.manifest)
        for table in (self, *self._tables.values()):
            for segment in table.segments:
                validate_arrays(table.manifest, segment)
        for index, segment in enumerate(self.segments if self._tables else ()):
            validate_row_totals(segment, [table.segments[index] for table in self._tables.values()])

    def prefault(self) -> None:
        """Map every page now, so that the first execution takes no page faults.

        Page tables of file mappings are not inherited, so call it after a fork.
        """
        for segment in self.segments:
            with contextlib.suppress(OSError):
                segment.mapping.madvise(_MADV_POPULATE_READ)

    def read_batches(
        self, column_names: Collection[str] | None = None, patient_range: range | None = None
    ) -> Iterator["pyarrow.RecordBatch"]:
        """Yield the decoded rows of each segment, with the columns `_ordinal` and `_seed`.

        Identifiers are ranks: the privacy unit's in the snapshot, any other's within its patient.
        The arguments skip other columns than the privacy unit, and segments without such a patient.
        """
        import pyarrow

        end_patient = 0
        for segment in self.segments:
            first_patient, end_patient = (
                end_patient,
                end_patient + segment.description.patient_count,
            )
            if patient_range is not None and max(first_patient, patient_range.start) >= min(
                end_patient, patient_range.stop
            ):
                continue
            offsets = segment.read_array("offsets").astype(np.int64)
            patients = np.repeat(np.arange(len(offsets) - 1), np.diff(offsets))
            arrays = {}
            for column in self.schema.columns:
                if column.name == self.schema.privacy_unit:
                    arrays[column.name] = pyarrow.array(patients + first_patient)
                elif column_names is None or column.name in column_names:
                    stored = self.columns[column.name]
                    arrays[column.name] = _decode_codes(segment.read_codes(stored), stored, column)
            arrays["_ordinal"] = pyarrow.array(compute_ordinals(offsets).astype(np.int64))
            arrays["_seed"] = pyarrow.array(segment.read_array("seeds").astype(np.int64)[patients])
            yield pyarrow.RecordBatch.from_pydict(arrays)


def _decode_codes(codes: NDArray[np.int64], stored: StoredColumn, column: Column) -> Any:
    import pyarrow

    from riverbend.storage.arrow_columns import build_arrow_array

    nulls = codes >= stored.value_count
    if column.type == "text":
        dictionary = pyarrow.array(stored.dictionary, pyarrow.string())
        return dictionary.take(pyarrow.array(codes, mask=nulls))
    return build_arrow_array(column, codes + stored.minimum, nulls)


def read_manifest(path: str | os.PathLike[str]) -> tuple[str, Manifest]:
    """Return the id and the manifest of the snapshot at path, whose last component is that id."""
    manifest_path = Path(path) / MANIFEST_NAME
    try:
        snapshot_id = Path(path).resolve().name
        manifest = parse_manifest(manifest_path.read_bytes(), snapshot_id)
    except (OSError, ValueError) as error:
        raise SnapshotError(f"cannot read {manifest_path}: {error}") from None
    validate_manifest(manifest)
    return snapshot_id, manifest


def open_snapshot(path: str | os.PathLike[str]) -> Snapshot:
    """Map the snapshot at path. It checks the manifest and file sizes; `verify` checks content."""
    return Snapshot(Path(path), *read_manifest(path))
