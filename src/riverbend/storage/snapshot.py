"""Opens a snapshot as read-only memory mappings, and decodes its rows."""

import contextlib
import functools
import hashlib
import os
from collections.abc import Callable, Collection, Iterator
from pathlib import Path
from typing import TYPE_CHECKING, Any

import msgspec
import numpy as np
from numpy.typing import NDArray

from riverbend.model.schema import Column
from riverbend.storage.array_groups import ArrayGroup, locate_group
from riverbend.storage.checksums import verify_segment_hashes
from riverbend.storage.format import (
    MANIFEST_NAME,
    Manifest,
    SnapshotError,
    StoredColumn,
    parse_manifest,
)
from riverbend.storage.mapped_segment import MappedSegment, compute_ordinals, map_file
from riverbend.storage.tiles.builder import Layout, build_tile_set
from riverbend.storage.tiles.filtered_layouts import DESCRIPTION_NAME, FilteredLayout
from riverbend.storage.tiles.layouts import list_tile_layouts
from riverbend.storage.tiles.sources import StoredTable, TileSource
from riverbend.storage.tiles.tile_set import TileSet, decode_arrays
from riverbend.storage.validation import validate_arrays, validate_manifest, validate_row_totals

if TYPE_CHECKING:
    import pyarrow

# Linux 5.14 and later. Python 3.11 has no name for it.
_MADV_POPULATE_READ = 22


class Snapshot:
    """An immutable version of one dataset, or one of its tables. It starts with no arrays."""

    def __init__(self, directory: Path, snapshot_id: str, manifest: Manifest) -> None:
        self.directory = directory
        self.id = snapshot_id
        self.reads_files = False
        self.manifest = manifest
        self.schema = manifest.schema
        self.columns = {column.name: column for column in manifest.columns}
        self.segments = [MappedSegment(directory, segment) for segment in manifest.segments]
        self.row_count = sum(segment.row_count for segment in manifest.segments)
        self.patient_count = sum(segment.patient_count for segment in manifest.segments)
        self._tables = {
            table.schema.table: Snapshot(directory, snapshot_id, table) for table in manifest.tables
        }
        self._tile_sets: dict[tuple[int, Layout], TileSet] = {}

    def attach_chunk(
        self, segment_index: int, group: ArrayGroup, chunk: memoryview
    ) -> Callable[[], None]:
        """Read the arrays of group from chunk. Return the function that detaches them."""
        if group.layout_number is not None:
            layout = list_tile_layouts(self.schema)[group.layout_number]
            return self.get_tile_set(segment_index, layout).attach_arrays(decode_arrays(chunk))
        table = self
        if group.table_index is not None:
            table = self.get_table(self.schema.list_tables()[group.table_index].table)
        offsets = locate_group(self.manifest, segment_index, group).array_offsets
        buffers = {name: (chunk, offset) for name, offset in offsets.items()}
        return _add_items(table.segments[segment_index].buffers, buffers)

    def attach_filtered_chunk(
        self, segment_index: int, chunk: memoryview
    ) -> tuple[FilteredLayout, Callable[[], None]]:
        """Read a filtered layout from chunk. Return it, and the function that detaches it."""
        tile_set = TileSet(decode_arrays(chunk))
        layout = msgspec.msgpack.decode(tile_set.arrays[DESCRIPTION_NAME].data, type=FilteredLayout)
        return layout, _add_items(self._tile_sets, {(segment_index, layout): tile_set})

    def has_tile_set(self, segment_index: int, layout: Layout) -> bool:
        """Tell whether get_tile_set can return the tiles of a filtered layout."""
        return self.reads_files or (segment_index, layout) in self._tile_sets

    def get_tile_set(self, segment_index: int, layout: Layout) -> TileSet:
        """Return the tiles of the attached chunks or, after map_files, all tiles of layout."""
        if (key := (segment_index, layout)) not in self._tile_sets:
            self._tile_sets[key] = (
                build_tile_set(self.tile_source, *key) if self.reads_files else TileSet()
            )
        return self._tile_sets[key]

    @functools.cached_property
    def tile_source(self) -> TileSource:
        """The stored arrays from which tiles are derived."""
        tables = self._tables.values() or (self,)
        arrays = {item.schema.table: StoredTable(item.columns, item.segments) for item in tables}
        return TileSource(self.manifest, self.row_digest, arrays)

    def map_files(self) -> None:
        """Read all arrays from the files themselves, which a worker never does."""
        self.reads_files = True
        for index, segment in enumerate(self.segments):
            mapping = map_file(segment.path)
            for table in (self, *self._tables.values()):
                table.segments[index].use_file(mapping)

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
        self, column_names: Collection[str] | None = None
    ) -> Iterator["pyarrow.RecordBatch"]:
        """Yield the rows of each segment, as create_row_reader does."""
        for index, segment in enumerate(self.manifest.segments):
            yield self.create_row_reader(index, column_names)(np.arange(segment.patient_count))

    def create_row_reader(
        self, segment_index: int, column_names: Collection[str] | None = None
    ) -> Callable[[NDArray[np.intp]], "pyarrow.RecordBatch"]:
        """Return a function that decodes the rows of a segment's patients with the given indexes.

        The rows have the privacy unit, column_names or else all columns, `_ordinal` and `_seed`.
        Identifiers are ranks: the privacy unit's in the snapshot, any other's within its patient.
        """
        import pyarrow

        segment, unit = self.segments[segment_index], self.schema.privacy_unit
        first_patient = sum(item.patient_count for item in self.manifest.segments[:segment_index])
        names = [item.name for item in self.schema.columns if item.name != unit]
        names = [name for name in names if column_names is None or name in column_names]
        codes = {name: segment.read_unsigned_codes(self.columns[name]) for name in names}
        decoders = {x: _create_decoder(self.columns[x], self.schema.get_column(x)) for x in names}
        offsets, seeds = segment.read_array("offsets"), segment.read_array("seeds")

        def read_rows(indexes: NDArray[np.intp]) -> "pyarrow.RecordBatch":
            starts = offsets[indexes].astype(np.int64)
            row_counts = offsets[indexes + 1].astype(np.int64) - starts
            ordinals = compute_ordinals(np.concatenate([[0], np.cumsum(row_counts)]))
            rows = np.repeat(starts, row_counts) + ordinals.astype(np.int64)
            patients, arrays = np.repeat(indexes, row_counts), {}
            for column in self.schema.columns:
                if column.name == unit:
                    arrays[unit] = pyarrow.array(patients + first_patient)
                elif column.name in codes:
                    values = codes[column.name][rows].astype(np.int64)
                    arrays[column.name] = decoders[column.name](values)
            arrays["_ordinal"] = pyarrow.array(ordinals.astype(np.int64))
            arrays["_seed"] = pyarrow.array(seeds[patients].astype(np.int64))
            return pyarrow.RecordBatch.from_pydict(arrays)

        return read_rows


def _add_items(target: dict[Any, Any], items: dict[Any, Any]) -> Callable[[], None]:
    """Add items to target, and return the function that removes them."""

    def remove_items() -> None:
        for name in items:
            del target[name]

    target.update(items)
    return remove_items


def _create_decoder(stored: StoredColumn, column: Column) -> Callable[[NDArray[np.int64]], Any]:
    import pyarrow

    from riverbend.storage.arrow_columns import build_arrow_array

    count = stored.value_count
    if column.type == "text":
        dictionary = pyarrow.array(stored.dictionary, pyarrow.string())
        return lambda codes: dictionary.take(pyarrow.array(codes, mask=codes >= count))
    return lambda codes: build_arrow_array(column, codes + stored.minimum, codes >= count)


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
    snapshot = Snapshot(Path(path), *read_manifest(path))
    snapshot.map_files()
    return snapshot
