"""Conversion of one source column to its schema type, with a cause for each invalid value.

Plain values are cast. Otherwise, only a batch's distinct values are converted, as text: Arrow does
the work that every value needs, and Python parses the rest.
"""

from collections.abc import Callable, Iterable
from dataclasses import dataclass, field
from decimal import Decimal

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from riverbend.importing.dates import DateParser
from riverbend.importing.distinct_values import Evidence, Problems, has_match
from riverbend.importing.mapping import Mapping
from riverbend.importing.numbers import NumberParser, parse_boolean
from riverbend.importing.plain_values import convert_plain_values
from riverbend.importing.sources import MAX_PROBLEM_COUNT
from riverbend.importing.texts import TextParser, fold_text, parse_identifiers
from riverbend.model.schema import MAX_TEXT_BYTES, Column
from riverbend.storage.arrow_columns import Array, get_text_buffers, view_stored_values
from riverbend.system.text import quote_value

# Spaces, and the invisible characters that copying leaves around a value.
_PADDING = " \t\r\n\u00a0\u202f\u200b\u200e\u200f\ufeff"
# A CSV reader keeps the quotes after a space, and those of Excel's ="007".
_LITERAL_QUOTES_PATTERN = r'^( +|=)"([^"]*)" *$'
_NULL_MARKERS = (
    *("NULL", "Null", "null", "(null)", "[NULL]", "\\N", "."),
    *("N/A", "n/a", "#N/A", "<NA>", "NaN", "nan", "NaT"),
)
# R and Python write these for NULL, but open text can also mean sodium, or "no symptoms".
_AMBIGUOUS_NULL_MARKERS = ("NA", "None")


@dataclass
class ConvertedColumn:
    """A column's values, which are arbitrary in the invalid rows."""

    values: pa.Array
    invalid_rows: Array = field(default_factory=lambda: np.zeros(0, np.intp))
    # The first row whose value has two readings. It stops the import even if rows may be skipped.
    ambiguous_row: int | None = None
    # By row, for ambiguous_row, the first MAX_PROBLEM_COUNT invalid rows and the last one.
    problems: dict[int, str] = field(default_factory=dict)


class ColumnConverter:
    """Converts the batches of one column of one file, on any thread."""

    def __init__(
        self,
        column: Column,
        mapping: Mapping,
        delimiter: str = "",
        read_column: Callable[[], Iterable[pa.Array]] = tuple,
        has_na_marker: Callable[[], bool] = bool,
    ) -> None:
        """delimiter is empty unless the file is CSV. read_column reads the whole column again.

        has_na_marker returns whether the file writes NA in a column where it cannot be text.
        """
        self._has_na_marker = has_na_marker
        self._column = column
        self._mapping = mapping
        self._is_csv = bool(delimiter)
        self._is_verbatim = column.name in mapping.verbatim_columns
        self._may_round = mapping.round_decimals or column.import_rules.round_decimals
        evidence = Evidence(
            lambda: (self._trim_texts(_print_values(_encode_values(a)[0])) for a in read_column())
        )
        self._dates = DateParser(evidence, mapping.date_format, mapping.time_zone)
        self._numbers = NumberParser(
            column, evidence, mapping.decimal_separator, delimiter, self._may_round
        )
        has_numeric_codes = column.name in mapping.integer_code_columns
        self._texts = TextParser(column, evidence, self._is_verbatim, has_numeric_codes)
        self._is_open_text = column.type == "text" and not column.values
        self._has_ambiguous_markers = False
        markers = mapping.null_values
        if markers is None:
            markers = _NULL_MARKERS
            if not self._is_verbatim and (delimiter or not self._is_open_text):
                markers += _AMBIGUOUS_NULL_MARKERS
                self._has_ambiguous_markers = self._is_open_text
        self._has_exact_markers = self._is_open_text and mapping.null_values is None
        if not self._has_exact_markers:
            markers = tuple(set(map(str.lower, markers)) - set(map(fold_text, column.values)))
        self._null_markers = pa.array(["", *markers])
        replacements = mapping.values.get(column.name, {})
        self._replaced_values = pa.array([key.strip().lower() for key in replacements], pa.string())
        self._replacements = pa.array(map(str, replacements.values()), pa.string())
        # A marker such as -1 or 9999-12-31 has the form of a plain value.
        self._may_cast = not any(map(str.isdigit, "".join(markers))) and not replacements
        self._has_text_format = (
            bool(mapping.date_format) if column.type == "date" else mapping.decimal_separator == ","
        )

    def convert_column(self, source: pa.Array) -> ConvertedColumn:
        """Convert source, which holds bytes or values of any type that Arrow can print."""
        if self._column.type == "date" and pa.types.is_timestamp(source.type):
            source = self._dates.truncate_timestamps(source)
        if self._may_cast and not (self._has_text_format and _is_text(source)):
            values = convert_plain_values(self._column, source)
            if values is not None:
                return ConvertedColumn(values)
        distinct_values, indexes = _encode_values(source)
        problems = Problems()
        source_texts = _print_values(distinct_values)
        texts = self._clean_texts(source_texts, problems)
        if pa.types.is_floating(distinct_values.type):
            texts = self._reject_imprecise_floats(texts, distinct_values, problems)
        source_type = pa.string() if _is_text(distinct_values) else distinct_values.type
        values = self._parse_texts(texts, source_type, problems)
        if self._column.type == "text":
            values = values.dictionary_encode()
        converted = ConvertedColumn(values.take(indexes))
        if problems.causes:
            codes = indexes.to_numpy()
            converted.invalid_rows = np.flatnonzero(np.isin(codes, list(problems.causes)))
            ambiguous_rows = np.flatnonzero(np.isin(codes, problems.ambiguous_indexes))[:1].tolist()
            converted.ambiguous_row = min(ambiguous_rows, default=None)
            rows = converted.invalid_rows
            for row in rows[:MAX_PROBLEM_COUNT].tolist() + rows[-1:].tolist() + ambiguous_rows:
                text = source_texts[codes[row]].as_py()
                subject = quote_value(text) if text else "the value"
                converted.problems[row] = f"{subject} {problems.causes[codes[row]]}"
        return converted

    def _trim_texts(self, texts: pa.Array) -> pa.Array:
        if (get_text_buffers(texts)[1] == ord('"')).any():
            texts = pc.replace_substring_regex(texts, _LITERAL_QUOTES_PATTERN, r"\2")
        texts = pc.utf8_trim(texts.fill_null(""), _PADDING)
        if len(self._replacements):
            positions = pc.index_in(pc.utf8_lower(texts), self._replaced_values)
            texts = pc.coalesce(self._replacements.take(positions), texts)
        return texts

    def _clean_texts(self, texts: pa.Array, problems: Problems) -> pa.Array:
        """Return texts trimmed and replaced, with NULL for missing and for invalid values."""
        texts = self._trim_texts(texts)
        if pc.ascii_is_printable(texts).false_count:
            cause = f"is not {self._mapping.encoding} text; set encoding, for example to cp1252"
            if not self._is_csv:
                cause = (
                    "is binary data or is not UTF-8; export the column as UTF-8 text, or a binary "
                    "UUID with Parquet's UUID type"
                )
            is_undecodable = pc.match_substring(texts, "\ufffd")
            texts = problems.reject_texts(texts, is_undecodable, cause, is_ambiguous=True)
            is_unprintable = pc.match_substring_regex(texts, r"\p{Cc}")
            texts = problems.reject_texts(texts, is_unprintable, "contains a control character")
        if self._has_ambiguous_markers:
            is_na_null = pc.equal(texts, "NA").true_count and self._is_na_null(texts)
            texts = problems.reject_texts(
                texts,
                pc.is_in(texts, pa.array(["None"] if is_na_null else _AMBIGUOUS_NULL_MARKERS)),
                "may be a text or a missing value; in a mapping, list the column in "
                "verbatim_columns, or the value in null_values",
                is_ambiguous=True,
            )
        spellings = texts if self._has_exact_markers else pc.utf8_lower(texts)
        is_missing = pc.is_in(spellings, self._null_markers)
        if not self._column.nullable:
            problems.reject_texts(texts, is_missing, "is missing, and the column is not nullable")
        texts = pc.if_else(is_missing, None, texts)
        is_too_long = pc.greater(pc.binary_length(texts), MAX_TEXT_BYTES)
        return problems.reject_texts(texts, is_too_long, f"is longer than {MAX_TEXT_BYTES} bytes")

    def _is_na_null(self, texts: pa.Array) -> bool:
        """Return whether the pattern or the file's other columns show that NA means NULL."""
        column = self._column
        if not column.nullable:
            return False
        if column.pattern and not column.import_rules.allows_other_text:
            return not has_match(pa.array(["NA"]), column.pattern)
        # Among K and CL, it may be a code even in a file that writes NA for NULL.
        others = texts.filter(pc.not_equal(texts, "NA"))
        return not has_match(others, "[A-Z]{1,3}") and self._has_na_marker()

    def _reject_imprecise_floats(
        self, texts: pa.Array, floats: pa.Array, problems: Problems
    ) -> pa.Array:
        """Refuse a float that is the nearest one to several values of the column."""
        is_number = self._column.type in ("integer", "decimal")
        if is_number and self._may_round:
            return texts
        with np.errstate(invalid="ignore", over="ignore"):
            spacings = np.spacing(np.abs(floats.fill_null(0).to_numpy())).astype(float)
        return problems.reject_texts(
            texts,
            pc.and_(pa.array(spacings > 10.0**-self._column.scale), texts.is_valid()),
            f"is a {floats.type.bit_width}-bit float, which has lost its last digits; export it as "
            + ("a decimal, or set round_decimals" if is_number else "an integer or as text"),
            is_ambiguous=True,
        )

    def _parse_texts(
        self, texts: pa.Array, source_type: pa.DataType, problems: Problems
    ) -> pa.Array:
        column = self._column
        if column.type == "identifier":
            return texts if self._is_verbatim else parse_identifiers(texts, problems)
        if column.type == "text":
            return self._texts.parse_values(texts, source_type, problems)
        if column.type == "boolean":
            values = problems.parse_texts(texts, parse_boolean, pa.int64())
        else:
            parser = self._dates if column.type == "date" else self._numbers
            values = parser.parse_values(texts, source_type, problems)
        is_outside = pc.or_(pc.less(values, column.minimum), pc.greater(values, column.maximum))
        cause = f"is outside the range {column.describe_domain()}"
        return view_stored_values(column, problems.reject_texts(values, is_outside, cause))


def _is_text(values: pa.Array) -> bool:
    return values.type in (pa.binary(), pa.string())


def _encode_values(source: pa.Array) -> tuple[pa.Array, pa.Array]:
    """Return the distinct values that occur in source, NULL among them, and each row's index."""
    if pa.types.is_dictionary(source.type):
        used_indexes, indexes = _encode_values(source.indices)
        return source.dictionary.take(used_indexes), indexes
    encoded = source.dictionary_encode(null_encoding="encode")
    return encoded.dictionary, encoded.indices


def _print_values(values: pa.Array) -> pa.Array:
    """Return values as text. A number has no exponent and no trailing zeros, whatever its type."""
    try:
        texts = values.cast(pa.string())
        texts.validate(full=True)
    except pa.ArrowInvalid:
        contents = values.cast(pa.binary()).fill_null(b"").to_pylist()
        return pa.array([content.decode(errors="replace") for content in contents], pa.string())
    if pa.types.is_floating(values.type) or pa.types.is_decimal(values.type):
        has_exponent = pc.match_substring(texts, "e", ignore_case=True).fill_null(False)
        expanded = [f"{Decimal(text):f}" for text in texts.filter(has_exponent).to_pylist()]
        texts = pc.replace_with_mask(texts, has_exponent, pa.array(expanded, pa.string()))
        return pc.replace_substring_regex(texts, r"\.0*$|(\.\d*[1-9])0+$", r"\1")
    return texts
