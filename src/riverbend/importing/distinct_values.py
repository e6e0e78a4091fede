"""What the parsers of all column types share: a chunk's distinct values and their problems."""

from collections.abc import Callable
from dataclasses import dataclass, field
from typing import Any, NamedTuple

import pyarrow as pa
import pyarrow.compute as pc


class DistinctValues(NamedTuple):
    """One column of one chunk. texts is NULL for a missing value."""

    texts: pa.Array
    # pa.string(), unless Arrow has printed the texts.
    source_type: pa.DataType
    # For each row, its index in texts.
    indexes: pa.Array


class AmbiguousValueError(ValueError):
    """The value has two readings. Skipping such rows would bias the data, so the import stops."""


@dataclass
class Problems:
    """Causes by index of the distinct value. The first cause recorded for a value is kept."""

    causes: dict[int, str] = field(default_factory=dict)
    ambiguous_indexes: list[int] = field(default_factory=list)

    def reject_texts(
        self, texts: pa.Array, is_invalid: pa.Array, cause: str, *, is_ambiguous: bool = False
    ) -> pa.Array:
        """Record cause where is_invalid is true, and return texts with NULL there."""
        indexes = pc.indices_nonzero(is_invalid).to_pylist()
        for index in indexes:
            self.causes.setdefault(index, cause)
        if is_ambiguous:
            self.ambiguous_indexes += indexes
        return pc.if_else(is_invalid, None, texts) if indexes else texts

    def parse_texts(
        self, texts: pa.Array, parse: Callable[[str], Any], value_type: pa.DataType
    ) -> pa.Array:
        """Return parse applied to each text, with NULL where it raises ValueError."""
        encoded = texts.dictionary_encode()
        values, errors = [], {}
        for code, text in enumerate(encoded.dictionary.to_pylist()):
            try:
                values.append(parse(text))
            except ValueError as error:
                values.append(None)
                errors[code] = error
        if errors:
            for index, code in enumerate(encoded.indices.to_pylist()):
                if code in errors:
                    self.causes.setdefault(index, str(errors[code]))
                    if isinstance(errors[code], AmbiguousValueError):
                        self.ambiguous_indexes.append(index)
        return pa.array(values, value_type).take(encoded.indices)


def match_texts(texts: pa.Array, pattern: str) -> pa.Array:
    """Return whether each whole text matches the RE2 pattern."""
    return pc.match_substring_regex(texts, f"^(?:{pattern})$")


def has_match(texts: pa.Array, pattern: str) -> bool:
    """Return whether any whole text matches the RE2 pattern."""
    return bool(match_texts(texts, pattern).true_count)
