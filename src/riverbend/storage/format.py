"""The stored form of a snapshot: `manifest.json` and one file of arrays per segment.

A segment holds whole patients in ascending order of their row count, and all row and
patient numbers are local to it. A patient's rows are adjacent, in
`_ordinal` order: by the schema's order_column (NULL last), then by the other identifiers (first
those that belong to a patient), then by the remaining columns.
Every value is stored as an order-preserving code.

Arrays are little-endian. Each starts at a multiple of ARRAY_ALIGNMENT, and each file ends with
FILE_PADDING zero bytes, so that kernels can load whole registers. Bit i of a bitmap is bit i % 8 of
byte i // 8. A segment's arrays are:

    offsets       32 bits, per patient and one more: the patient's first row
    seeds         16 bits, per patient: a hash of that patient's own data (see `_seed`)
    ranks         32 bits, per 64 rows: the number of patients that start before those rows
    starts        bitmap, per row: set on each patient's first row
    NAME          8 to 64 bits, per row: the codes of a column whose plane_count is 0
    NAME#B        bitmap, per row: bit B of the codes of any other column
    NAME#valid    bitmap, per row: set where the code is not NULL, if the column has_validity

If an identifier has no array, each code equals the row's `_ordinal`. The writer always stores it,
since one patient would otherwise decide how long every scan of her segment takes.
An array NAME can be stored sparsely instead. The writer does that if the column has_validity, with
NULL as the default code. Releases up to 0.4 did it for any frequent code:

    NAME#present  bitmap, per row: set where the code is not the default. If that is NULL, it shares
                  the bytes of NAME#valid.
    NAME#ranks    32 bits, per 64 rows: the number of bits that are set before those rows
    NAME#values   8 to 64 bits: the codes of the rows in NAME#present, and then the default

Those releases also stored it at half of its width, if the range of nearly all its codes fitted:

    NAME#base             16 to 64 bits, once: the start of that range
    NAME#differences      8 to 32 bits, per row: the code less NAME#base, or all ones for an outlier
    NAME#outlier_indexes  32 bits, ascending: the rows whose code is outside that range
    NAME#outlier_codes    16 to 64 bits: their codes. Before version 4, there are no outliers.

Releases up to 0.4 also stored wavelet trees (TREE_SUFFIXES), and releases up to 0.5 a projection
for each index. Nothing reads either. The projection on column P has these arrays:

    P/offsets     32 bits, per partition and one more: the partition's first entry
    P/rows        32 bits, per entry: its row number
    P/starts      bitmap, per entry: set on a patient's first entry within the partition
    P/NAME        and P/NAME#..., per entry: as above, for each of the projection's columns
    P/patients#N  bitmap, per patient: who has an entry in partition N; only for the largest

In a dataset of several tables, each table has a manifest within the dataset's. Its segment has the
file, the patients and the seeds of the dataset's segment, which has no columns and counts the rows
of all tables. So a table's row counts do not ascend, and may be 0. Its starts and ranks cover only
the patients that have rows, for whom there are two more arrays:

    #patients         bitmap, per patient: who has a row in the table
    #patient_numbers  32 bits, per patient with a row: the patient's number
"""

import hashlib
from pathlib import Path

import msgspec

from riverbend.model.schema import Schema

FORMAT_VERSION = 4
# Each version only adds to the previous one.
_READABLE_VERSIONS = (1, 2, 3, 4)
# Increment this with each correction after which an accepted file gives other stored values.
IMPORTER_VERSION = 5
MANIFEST_NAME = "manifest.json"
SEGMENT_ROW_COUNT = 8_000_000
ARRAY_ALIGNMENT = 64
FILE_PADDING = 512
MAX_PLANE_COUNT = 3
# The name suffix of the derived column that holds order_column as months since January 1970.
MONTH_SUFFIX = ".month"
PATIENTS_NAME = "#patients"
PATIENT_NUMBERS_NAME = "#patient_numbers"
VALIDITY_SUFFIX = "#valid"
SPARSE_SUFFIXES = ("#present", "#ranks", "#values")
NARROW_SUFFIXES = ("#base", "#differences")
OUTLIER_SUFFIXES = ("#outlier_indexes", "#outlier_codes")
LEAVES_SUFFIX = "#leaves"
TREE_SUFFIXES = ("#tree", "#tree_ranks", "#nodes", LEAVES_SUFFIX)


class SnapshotError(Exception):
    """A snapshot is missing, damaged or of an unknown format version."""


class StoredColumn(msgspec.Struct, frozen=True, omit_defaults=True):
    """The encoding of one column, which is the same in all segments and projections.

    Codes from 0 to value_count - 1 are values, and the code value_count is NULL. A text's code is
    its index in dictionary. An identifier's is its dense rank among its patient's identifiers in
    all tables. Any other value's is its stored value less minimum. The privacy unit is not stored.
    """

    name: str
    value_count: int
    has_nulls: bool
    minimum: int = 0
    # Sorted by code point.
    dictionary: tuple[str, ...] = ()
    # The number of bitmaps that hold the codes, or 0 for an array of get_bit_width(value_count).
    plane_count: int = 0
    has_validity: bool = False
    # Identifiers only: never NULL, and strictly increasing over each patient's rows.
    is_increasing: bool = False
    # Identifiers only: never NULL, and never repeated within a patient.
    is_unique: bool = False


class Projection(msgspec.Struct, frozen=True):
    """A copy of some rows and columns, partitioned by the codes of one text or integer column."""

    column: str
    # Ascending, disjoint and half-open ranges of codes. Rows with any other code are left out.
    partitions: tuple[tuple[int, int], ...]
    # Other columns are read through the row numbers. With none, this is a posting list.
    columns: tuple[str, ...]


class StoredArray(msgspec.Struct, frozen=True, array_like=True):
    """Where an array lies in its segment's file."""

    byte_offset: int
    length: int
    bit_width: int


class Segment(msgspec.Struct, frozen=True):
    """One file of whole patients. It has at least one patient."""

    file_name: str
    size: int
    sha256: str
    row_count: int
    patient_count: int
    arrays: dict[str, StoredArray]


class Manifest(msgspec.Struct, frozen=True, omit_defaults=True):
    """The content of `manifest.json`, whose SHA-256 is the snapshot's id."""

    format_version: int
    schema: Schema
    max_patient_row_count: int
    columns: tuple[StoredColumn, ...]
    projections: tuple[Projection, ...]
    segments: tuple[Segment, ...]
    tables: "tuple[Manifest, ...]" = ()
    # The IMPORTER_VERSION that wrote it, or 0 before format version 3.
    importer_version: int = 0
    # Random, so that the id does not show whether two imports have equal rows.
    salt: str = ""
    # That of the list of excluded patients which the import applied.
    exclusion_version: str = ""
    # From the hospital's secret, so that every import has the same thresholds for heavy tiles.
    threshold_seed: str = ""
    # By table, with the excluded patients' rows. Empty if the import applied no list.
    source_row_counts: dict[str, int] = {}


def count_table_rows(manifest: Manifest) -> dict[str, int]:
    """Return the row count of each table."""
    return {
        table.schema.table: sum(segment.row_count for segment in table.segments)
        for table in manifest.tables or (manifest,)
    }


def count_source_rows(manifest: Manifest) -> dict[str, int]:
    """Return each table's row count before exclusions, which no listed patient changes."""
    return count_table_rows(manifest) | manifest.source_row_counts


def get_bit_width(value_count: int) -> int:
    """Return the least of 8, 16, 32 and 64 bits that holds value_count values and the NULL code."""
    if value_count < 1 << 16:
        return 8 if value_count < 1 << 8 else 16
    return 32 if value_count < 1 << 32 else 64


def get_plane_count(value_count: int, nullable: bool) -> int:
    """Return how many bitmaps store a column, or 0 if it is stored as an array."""
    plane_count = max(1, (value_count - 1 + nullable).bit_length())
    return plane_count if plane_count <= MAX_PLANE_COUNT else 0


class _Version(msgspec.Struct):
    format_version: int


def parse_manifest(content: bytes, snapshot_id: str) -> Manifest:
    """Return the manifest of snapshot_id, or raise ValueError if content is not that."""
    if hashlib.sha256(content).hexdigest() != snapshot_id:
        raise ValueError("the manifest's SHA-256 is not the snapshot id, its directory's name")
    try:
        version = msgspec.json.decode(content, type=_Version).format_version
        if version not in _READABLE_VERSIONS:
            raise ValueError(
                f"the manifest has format version {version}, expected {FORMAT_VERSION}"
            )
        return msgspec.json.decode(content, type=Manifest)
    except (RecursionError, msgspec.MsgspecError) as error:
        raise ValueError(str(error)) from None


def list_file_versions(directory: Path, manifest: Manifest) -> list[tuple[int, int, int]]:
    """Return the device, inode and change time of each of a snapshot's files."""
    names = [MANIFEST_NAME, *(segment.file_name for segment in manifest.segments)]
    statuses = [(directory / name).stat() for name in names]
    return [(item.st_dev, item.st_ino, item.st_ctime_ns) for item in statuses]
