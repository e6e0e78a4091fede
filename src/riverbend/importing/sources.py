"""What the CSV and Parquet readers share: their batches, and the matching of column names."""

import re
from dataclasses import dataclass, field
from pathlib import Path

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from riverbend.importing.scalars import fold_text
from riverbend.system.errors import InvalidRequestError
from riverbend.system.text import quote_value

_MAX_LISTED_NAME_COUNT = 30


@dataclass(frozen=True)
class SourceBatch:
    """Unconverted rows of one file."""

    # By schema column.
    columns: dict[str, pa.Array]
    # Each row's line in a CSV file, or its number in a Parquet file, from 1.
    positions: NDArray[np.int64]
    # How much of the file has been read, for progress.
    byte_count: int
    # The position and cause of each record that is not a row of the table.
    malformed_records: list[tuple[int, str]] = field(default_factory=list)


def normalize_name(name: str) -> str:
    """Return a column name without case, spaces or punctuation, so PatientID is patient_id."""
    return re.sub(r"[\W_]+", "", fold_text(name))


def match_columns(path: Path, header: list[str], source_names: dict[str, str]) -> dict[str, int]:
    """Return the index in header of each schema column, given the names of their sources."""
    normalized_header = [normalize_name(name) for name in header]
    indexes, missing_names = {}, []
    for column_name, source_name in source_names.items():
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
        else:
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
