"""Conversion of one source column to its schema type, with a cause for each invalid value.

Only a batch's distinct values are converted. Arrow does the work that every value needs, and
Python parses the rest.
"""

from collections.abc import Callable
from dataclasses import dataclass, field
from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from riverbend.importing import scalars
from riverbend.importing.mapping import Mapping
from riverbend.model.schema import MAX_PRECISION, MAX_TEXT_BYTES, Column
from riverbend.storage.arrow_columns import build_arrow_array
from riverbend.system.text import quote_value

# Spaces, and the invisible characters that copying leaves around a value.
_PADDING = " \t\r\n\u00a0\u202f\u200b\u200e\u200f\ufeff"
_TIME_OF_DAY_PATTERN = (
    r"(?i)(T|,? +|:)([01]?\d|2[0-3]):[0-5]\d(:[0-6]\d([.,]\d+)?)? ?([AP]M)? ?"
    r"(Z|UTC|GMT|[+-]\d\d(:?\d\d)?)?$"
)
# A CSV reader keeps the quotes after a space, and those of Excel's ="007".
_LITERAL_QUOTES_PATTERN = r'^( +|=)"([^"]*)" *$'
_FLOAT_INTEGER_PATTERN = r"^(-?\d+)\.0$"
_MIN_FLOAT_CODE_COUNT = 10
# Arrow prints the values of any other type, so the mapping's formats do not apply to them.
_TEXT_TYPES = (pa.binary(), pa.large_binary(), pa.string())
_NULL_TEXT = pa.scalar(None, pa.string())


@dataclass
class ConvertedColumn:
    """A column's values, which are arbitrary in the invalid rows."""

    values: pa.Array
    is_invalid: np.typing.NDArray[np.bool_]
    describe_problem: Callable[[int], str]
    # The first row whose value has two readings. It stops the import even if rows may be skipped.
    ambiguous_row: int | None


@dataclass
class _Problems:
    """Causes by index of the distinct value. The first cause recorded for a value is kept."""

    causes: dict[int, str] = field(default_factory=dict)
    ambiguous_indexes: list[int] = field(default_factory=list)

    def reject_texts(self, texts: pa.Array, is_invalid: pa.Array, cause: str) -> pa.Array:
        """Record cause where is_invalid is true, and return texts with NULL there."""
        indexes = pc.indices_nonzero(is_invalid).to_pylist()
        for index in indexes:
            self.causes.setdefault(index, cause)
        return pc.if_else(is_invalid, _NULL_TEXT, texts) if indexes else texts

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
                    if isinstance(errors[code], scalars.AmbiguousValueError):
                        self.ambiguous_indexes.append(index)
        return pa.array(values, value_type).take(encoded.indices)


class ColumnConverter:
    """Converts the batches of one column of one file."""

    def __init__(self, column: Column, mapping: Mapping, delimiter: str) -> None:
        self._column = column
        self._mapping = mapping
        # Semicolons suggest a locale in which 1.000 is a thousand.
        self._ambiguous_separators = ".," if delimiter == ";" else ","
        self._is_day_first: bool | None = None
        self._has_float_codes: bool | None = None
        self._declared_values = scalars.index_spellings(column.values)
        null_values = {"", *(value.lower() for value in mapping.null_values)}
        self._null_values = pa.array(null_values - self._declared_values.keys(), pa.string())
        replacements = mapping.values.get(column.name, {})
        self._replaced_values = pa.array([key.strip().lower() for key in replacements], pa.string())
        self._replacements = pa.array(map(str, replacements.values()), pa.string())

    def convert_column(self, source: pa.Array) -> ConvertedColumn:
        """Convert source, which holds bytes or values of any type that Arrow can print."""
        encoded = source.dictionary_encode(null_encoding="encode")
        problems = _Problems()
        source_texts = _decode_texts(encoded.dictionary)
        values = self._convert_texts(
            self._clean_texts(source_texts, problems), source.type, problems
        )
        codes = encoded.indices.to_numpy()
        is_invalid = np.zeros(len(values), bool)
        is_invalid[list(problems.causes)] = True
        ambiguous_rows = np.flatnonzero(np.isin(codes, problems.ambiguous_indexes))

        def describe_problem(row: int) -> str:
            text = source_texts[codes[row]].as_py()
            return f"{quote_value(text) if text else 'the value'} {problems.causes[codes[row]]}"

        return ConvertedColumn(
            values.take(encoded.indices),
            is_invalid[codes],
            describe_problem,
            int(ambiguous_rows[0]) if len(ambiguous_rows) else None,
        )

    def _clean_texts(self, texts: pa.Array, problems: _Problems) -> pa.Array:
        """Return texts trimmed and replaced, with NULL for missing and for invalid values."""
        if pc.any(pc.match_substring(texts, '"')).as_py():
            texts = pc.replace_substring_regex(texts, _LITERAL_QUOTES_PATTERN, r"\2")
        texts = pc.utf8_trim(texts.fill_null(""), _PADDING)
        if len(self._replacements):
            positions = pc.index_in(pc.utf8_lower(texts), self._replaced_values)
            texts = pc.coalesce(self._replacements.take(positions), texts)
        is_undecodable = pc.match_substring(texts, "\ufffd")
        problems.ambiguous_indexes += pc.indices_nonzero(is_undecodable).to_pylist()
        cause = f"is not {self._mapping.encoding} text; set encoding, for example to cp1252"
        texts = problems.reject_texts(texts, is_undecodable, cause)
        is_missing = pc.is_in(pc.utf8_lower(texts), self._null_values)
        if not self._column.nullable:
            problems.reject_texts(texts, is_missing, "is missing, and the column is not nullable")
        texts = pc.if_else(is_missing, _NULL_TEXT, texts)
        is_too_long = pc.greater(pc.binary_length(texts), MAX_TEXT_BYTES)
        return problems.reject_texts(texts, is_too_long, f"is longer than {MAX_TEXT_BYTES} bytes")

    def _convert_texts(
        self, texts: pa.Array, source_type: pa.DataType, problems: _Problems
    ) -> pa.Array:
        column = self._column
        if column.type == "identifier":
            return _convert_identifiers(_reject_unprintable(texts, problems), problems)
        if column.type == "text":
            texts = self._restore_numeric_codes(texts)
            return problems.parse_texts(
                _reject_unprintable(texts, problems),
                lambda text: scalars.parse_text(text, column, self._declared_values),
                pa.string(),
            )
        if column.type == "boolean":
            stored_values = problems.parse_texts(texts, scalars.parse_boolean, pa.int64())
        elif column.type == "date":
            stored_values = self._parse_dates(texts, source_type, problems)
        else:
            stored_values = self._parse_numbers(texts, source_type, problems)
        is_outside = pc.or_(
            pc.less(stored_values, column.minimum), pc.greater(stored_values, column.maximum)
        )
        problems.reject_texts(texts, is_outside, f"is outside the range {column.describe_domain()}")
        return build_arrow_array(
            column,
            stored_values.fill_null(0).to_numpy().clip(column.minimum, column.maximum),
            stored_values.is_null().to_numpy(zero_copy_only=False),
        )

    def _restore_numeric_codes(self, texts: pa.Array) -> pa.Array:
        """Read 99213.0 as 99213, if the file's first values show that floats were exported.

        Real codes such as 250.0 exist, but they are short and come among codes such as 250.1.
        """
        if self._has_float_codes is None and texts.null_count < len(texts):
            is_float = pc.all(pc.match_substring_regex(texts, _FLOAT_INTEGER_PATTERN)).as_py()
            is_long = pc.max(pc.binary_length(texts)).as_py() > len("250.0")
            is_conclusive = is_long or len(texts) >= _MIN_FLOAT_CODE_COUNT
            self._has_float_codes = is_float and is_conclusive and not self._column.values
        if not self._has_float_codes:
            return texts
        return pc.replace_substring_regex(texts, _FLOAT_INTEGER_PATTERN, r"\1")

    def _parse_dates(
        self, texts: pa.Array, source_type: pa.DataType, problems: _Problems
    ) -> pa.Array:
        date_format = self._mapping.date_format if source_type in _TEXT_TYPES else ""
        if "%H" not in date_format and "%I" not in date_format:
            texts = pc.replace_substring_regex(texts, _TIME_OF_DAY_PATTERN, "")
        if self._is_day_first is None:
            self._is_day_first = scalars.infer_day_first(texts.unique().drop_null().to_pylist())
        return problems.parse_texts(
            texts,
            lambda text: scalars.parse_date(text, date_format, self._is_day_first),
            pa.int64(),
        )

    def _parse_numbers(
        self, texts: pa.Array, source_type: pa.DataType, problems: _Problems
    ) -> pa.Array:
        column, mapping = self._column, self._mapping
        separator = mapping.decimal_separator if source_type in _TEXT_TYPES else "."
        # Arrow parses the plain form, in which no reading but one is possible.
        may_be_grouping = not separator and "." in self._ambiguous_separators
        decimal_count = min(column.scale, 2) if may_be_grouping else column.scale
        pattern = rf"^-?\d{{1,{MAX_PRECISION - column.scale}}}"
        if decimal_count and separator != ",":
            pattern += rf"(\.\d{{1,{decimal_count}}})?"
        is_plain = pc.match_substring_regex(texts, pattern + "$")
        plain_values = pc.if_else(is_plain, texts, _NULL_TEXT).cast(
            pa.decimal64(MAX_PRECISION, column.scale)
        )
        other_values = problems.parse_texts(
            pc.if_else(is_plain, _NULL_TEXT, texts),
            lambda text: scalars.parse_number(
                text,
                column,
                separator,
                self._ambiguous_separators,
                mapping.round_decimals,
                pa.types.is_floating(source_type),
            ),
            pa.int64(),
        )
        return pc.coalesce(plain_values.view(pa.int64()), other_values)


def _decode_texts(values: pa.Array) -> pa.Array:
    try:
        texts = values.cast(pa.string())
        texts.validate(full=True)
        return texts
    except pa.ArrowInvalid:
        contents = values.cast(pa.binary()).fill_null(b"").to_pylist()
        return pa.array([content.decode(errors="replace") for content in contents], pa.string())


def _reject_unprintable(texts: pa.Array, problems: _Problems) -> pa.Array:
    has_control_character = pc.match_substring_regex(texts, r"\p{Cc}")
    return problems.reject_texts(texts, has_control_character, "contains a control character")


def _convert_identifiers(texts: pa.Array, problems: _Problems) -> pa.Array:
    """Undo the formatting of a numeric identifier as a float, where no digit was lost."""
    if not pc.any(pc.match_substring_regex(texts, r"[.,+]")).as_py():
        return texts
    texts = problems.reject_texts(
        texts,
        pc.match_substring_regex(texts, r"^-?\d([.,]\d+)?[eE]\+\d+$"),
        "is in scientific notation, which drops digits and merges identifiers; export it as text",
    )
    return pc.replace_substring_regex(texts, _FLOAT_INTEGER_PATTERN, r"\1")
