"""What the CSV and Parquet readers share: their batches, and the matching of column names."""

import re
from collections.abc import Callable
from dataclasses import dataclass, field
from pathlib import Path

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from riverbend.importing.texts import fold_text
from riverbend.system.errors import InvalidRequestError
from riverbend.system.text import quote_value

MAX_PROBLEM_COUNT = 20
_MAX_LISTED_NAME_COUNT = 30


class UnreadableFileError(InvalidRequestError):
    """A file or directory is damaged or cannot be opened, so its columns are unknown."""


class RecordError(Exception):
    """A fault after which no row of the file can be trusted."""

    def __init__(self, position: int, cause: str) -> None:
        super().__init__(cause)
        self.position = position


@dataclass(frozen=True)
class SourceBatch:
    """Unconverted rows. A position is a CSV line or a Parquet row, from the batch's first as 0."""

    # By schema column.
    columns: dict[str, pa.Array]
    positions: NDArray[np.int64]
    # The position at which the next batch starts.
    end_position: int
    malformed_record_count: int = 0
    # The position and cause of the first records that are not rows of the table, and of the last.
    malformed_records: list[tuple[int, str]] = field(default_factory=list)
    # The position of the file's last record, if no line break follows it.
    unterminated_position: int | None = None


@dataclass(frozen=True)
class SourceChunk:
    """A part of a file, which any thread may decode."""

    read_batch: Callable[[], SourceBatch]
    # How much of the file has been read with it, for progress.
    byte_count: int


def normalize_name(name: str) -> str:
    """Return a column name without case, spaces or punctuation, so PatientID is patient_id."""
    return re.sub(r"[\W_]+", "", fold_text(name))


def match_columns(
    path: Path, header: list[str], source_names: dict[str, list[str]], optional_names: set[str]
) -> dict[str, int]:
    """Return the index in header of each schema column, given the possible names of its source."""
    normalized_header = [normalize_name(name) for name in header]
    indexes, missing_names = {}, []
    for column_name, candidates in source_names.items():
        source_name = max(candidates, key=lambda name: normalize_name(name) in normalized_header)
        normalized_name = normalize_name(source_name)
        matches = [index for index, name in enumerate(normalized_header) if name == normalized_name]
        exact_matches = [index for index in matches if header[index] == source_name]
        if len(matches) > 1 and len(exact_matches) != 1:
            raise InvalidRequestError(
                f"{path}: columns {matches[0] + 1} and {matches[1] + 1} both match the name "
                f"{quote_value(source_name)}; rename one"
            )
        if matches:
            indexes[column_name] = (exact_matches or matches)[0]
        elif column_name not in optional_names:
            missing_names.append(source_name)
    if missing_names:
        unused_names = list_unused_names(header, indexes)
        raise InvalidRequestError(
            f"{path} lacks the column {format_names(missing_names)}. In a mapping file, name its "
            "source under [columns] or its value under [constants]."
            + (f" Unused columns of the file: {format_names(unused_names)}" if unused_names else "")
        )
    return indexes


def list_unused_names(header: list[str], column_indexes: dict[str, int]) -> list[str]:
    """Return the non-empty names in header that no schema column reads."""
    used_indexes = set(column_indexes.values())
    return [name for index, name in enumerate(header) if name.strip() and index not in used_indexes]


def format_names(names: list[str]) -> str:
    """Return names as a list of bounded length that is safe to print."""
    text = ", ".join(quote_value(name) for name in names[:_MAX_LISTED_NAME_COUNT])
    return text + (", ..." if len(names) > _MAX_LISTED_NAME_COUNT else "")
