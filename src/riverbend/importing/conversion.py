"""Conversion of one source column to its schema type, with a cause for each invalid value.

Plain values are cast. Otherwise, only a batch's distinct values are converted, as text: Arrow does
the work that every value needs, and Python parses the rest.
"""

from collections.abc import Callable
from dataclasses import dataclass, field
from decimal import Decimal

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from riverbend.importing.date_keys import DateKeys, parse_iso_days
from riverbend.importing.dates import DateParser
from riverbend.importing.distinct_values import DistinctValues, Problems, has_match, match_texts
from riverbend.importing.evidence import Evidence, TableEvidence
from riverbend.importing.mapping import Mapping
from riverbend.importing.numbers import NumberParser, parse_boolean, remove_trailing_zeros
from riverbend.importing.plain_values import convert_plain_values
from riverbend.importing.replacements import Replacements
from riverbend.importing.sources import MAX_PROBLEM_COUNT
from riverbend.importing.texts import (
    TextParser,
    compose_texts,
    fold_text,
    normalize_texts,
    parse_identifiers,
)
from riverbend.model.codes import FLOAT_INTEGER_PATTERN, list_code_spellings
from riverbend.model.schema import MAX_TEXT_BYTES, Column
from riverbend.storage.arrow_columns import Array, get_text_buffers, view_stored_values
from riverbend.system.text import quote_value

# A CSV reader keeps the quotes after a space, and those of Excel's ="007".
_LITERAL_QUOTES_PATTERN = r'^( +|=)"([^"]*)" *$'
# These are NULL in any case, also in open text.
_CASELESS_NULL_MARKERS = ("null", "(null)", "[null]", "<null>", "n/a", "#n/a", "<na>")
_NULL_MARKERS = (
    *("NULL", "Null", "null", "(null)", "[NULL]", "<null>", "\\N", "."),
    *("N/A", "n/a", "#N/A", "<NA>", "NaN", "nan", "NaT"),
)
# Programs write these for NULL, so null_values may have omitted them by mistake.
_PROGRAM_NULL_MARKERS = tuple(item for item in _NULL_MARKERS if item.upper() not in (".", "N/A"))
# In another case, these may be codes or names in open text, but are NULL in other columns.
_LOWERCASE_MARKER_WORDS = ("na", "none", "nan", "nat")
# R and Python write these for NULL, but open text can also mean sodium, or "no symptoms".
_AMBIGUOUS_NULL_MARKERS = ("NA", "None")
# What a spreadsheet shows in any language for a failed formula, a missing value or a narrow column,
# the special missing values of SAS and Stata, \N with its backslash escaped, and empty bytes.
_ERROR_VALUE_PATTERN = (
    r"#[¡¿]?\pL[\pL\d/._ ]*[!?]|#(NV|\pL/\pL|GETTING_DATA)|#{3,}|Err:\d{3}|\.[A-Za-z_]|\\\\N|b''"
)
# Python's repr of bytes, or a code within quotes or after a spreadsheet's apostrophe.
_WRAPPED_TEXT_PATTERN = r"""b'.*'|b".*"|['"][[:alnum:].,-]*\d[[:alnum:].,-]*['"]?"""
_NOT_NULLABLE_CAUSE = "is missing, and the column is not nullable"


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
        evidence: Evidence | None = None,
        has_table_na_marker: Callable[[str], bool] = lambda _: False,
    ) -> None:
        """delimiter is empty unless the file is CSV. Without evidence, no value proves another.

        has_table_na_marker returns whether any file of the table writes the given marker in a
        column where it cannot be text.
        """
        self._has_table_na_marker = has_table_na_marker
        self._column = column
        self._mapping = mapping
        self._is_csv = bool(delimiter)
        self._is_verbatim = mapping.is_verbatim(column)
        # Only the hospital knows that its program writes no marker of its own into the column.
        self._is_literal = column.name in mapping.verbatim_columns
        self._may_round = mapping.round_decimals or column.import_rules.round_decimals
        self._evidence = evidence = evidence or Evidence(TableEvidence(self.read_values), tuple)
        self._dates = DateParser(column, evidence, mapping)
        separator = mapping.decimal_separator or ""
        self._numbers = NumberParser(column, evidence, separator, delimiter, self._may_round)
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
        # A schema's verbatim says nothing on how one hospital's program writes NULL.
        self._may_have_na_marker = (
            self._is_verbatim
            and not self._is_literal
            and column.nullable
            and self._is_open_text
            and self._is_csv
            and mapping.null_values is None
        )
        self._has_exact_markers = self._is_open_text and mapping.null_values is None
        # Parquet has its own NULL, but Python's str turns a missing value into this text first.
        self._may_have_none_marker = (
            self._has_exact_markers and column.nullable and not (self._is_csv or self._is_verbatim)
        )
        declared_values = set(map(fold_text, column.values))
        # None may be Python's NULL, or the declared value none.
        similar_markers = [
            marker
            for marker in markers
            if column.nullable
            and marker not in column.values
            and fold_text(marker) in declared_values
        ]
        is_default = mapping.null_values is None
        self._ambiguous_declared_values = similar_markers if delimiter and is_default else []
        markers = tuple(marker for marker in markers if fold_text(marker) not in declared_values)
        self._exact_markers = pa.array(["", *markers, *([] if is_default else similar_markers)])
        replacements = {key: str(text) for key, text in mapping.values.get(column.name, {}).items()}
        keys = [key for key in (*markers, *replacements) if any(map(str.isdigit, key))]
        self._date_keys = DateKeys(keys, self._dates) if keys and column.type == "date" else None
        date_keys = self._date_keys.spellings_by_key if self._date_keys else {}
        self._null_days = parse_iso_days(date_keys.get(marker, "") for marker in markers)
        self._null_markers = Replacements(dict.fromkeys(["", *markers], ""), separator, date_keys)
        self._replacements = (
            Replacements(replacements, separator, date_keys) if replacements else None
        )
        # A marker such as -1 or 9999-12-31 has the form of a plain value.
        self._may_cast = not any(map(str.isdigit, "".join(markers))) and not replacements
        self._has_text_format = (
            bool(mapping.date_format) if column.type == "date" else mapping.decimal_separator == ","
        )

    @property
    def has_unconverted_times(self) -> bool:
        """Whether the mapping's time_zone did not apply to a time, because that has no zone."""
        return self._dates.has_unconverted_times

    def convert_column(self, source: pa.Array) -> ConvertedColumn:
        """Convert source, which holds bytes or values of any type that Arrow can print."""
        if self._column.type == "date" and pa.types.is_timestamp(source.type):
            key_days = self._date_keys.days if self._date_keys else []
            source = self._dates.truncate_timestamps(source, key_days)
        if self._may_cast and not (self._has_text_format and _is_text(source)):
            values = convert_plain_values(self._column, source)
            if values is not None:
                return ConvertedColumn(values)
        distinct_values, indexes = _encode_values(source)
        problems = Problems()
        source_texts = _print_values(distinct_values)
        chunk = DistinctValues(source_texts, _get_source_type(distinct_values), indexes)
        texts = self._clean_texts(chunk, problems)
        if pa.types.is_floating(distinct_values.type):
            texts = self._reject_imprecise_floats(texts, distinct_values, problems)
        values = self._parse_texts(chunk._replace(texts=texts), problems)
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

    def read_values(self, source: pa.Array) -> DistinctValues:
        """Return the values that count as evidence: replaced, and without NULL markers."""
        distinct_values, indexes = _encode_values(source)
        chunk = DistinctValues(
            _print_values(distinct_values), _get_source_type(distinct_values), indexes
        )
        texts, is_missing = self._replace_texts(chunk, Problems())
        return chunk._replace(texts=pc.if_else(is_missing, None, texts))

    def _replace_texts(
        self, chunk: DistinctValues, problems: Problems
    ) -> tuple[pa.Array, pa.Array]:
        """Return the texts trimmed and replaced, and whether each is a NULL marker."""
        texts = chunk.texts
        if (get_text_buffers(texts)[1] == ord('"')).any():
            texts = pc.replace_substring_regex(texts, _LITERAL_QUOTES_PATTERN, r"\2")
        texts = unreplaced_texts = normalize_texts(texts.fill_null(""))
        numbers = None
        if self._null_markers.has_numbers or (
            self._replacements and self._replacements.has_numbers
        ):
            numbers = self._normalize_numbers(chunk._replace(texts=texts))
        dates = None
        if self._date_keys:
            dates = self._date_keys.normalize_values(chunk._replace(texts=texts))
        is_literal = None
        if self._is_open_text:
            is_literal = pc.or_(pc.is_in(texts, self._exact_markers), self._is_literal)
        if self._replacements:
            replacements = self._replacements.find_replacements(
                texts, numbers, dates, problems, is_literal
            )
            if is_literal is not None:
                is_literal = pc.or_(is_literal, replacements.is_valid())
            unreplaced_texts = pc.if_else(replacements.is_valid(), None, texts)
            texts = pc.coalesce(compose_texts(replacements), texts)
            if numbers is not None:
                numbers = pc.if_else(replacements.is_valid(), None, numbers)
            if dates is not None:
                dates = pc.if_else(replacements.is_valid(), None, dates)
        if self._ambiguous_declared_values:
            problems.reject_texts(
                texts,
                pc.is_in(unreplaced_texts, pa.array(self._ambiguous_declared_values)),
                "may be a declared value or a missing one; in a mapping, translate it under "
                f"[values.{self._column.name}], or list it in null_values",
                is_ambiguous=True,
            )
        is_missing = pc.is_in(texts, self._exact_markers)
        if self._has_exact_markers:
            is_marker = pc.is_in(pc.ascii_lower(texts), pa.array(_CASELESS_NULL_MARKERS))
            is_missing = pc.or_(is_missing, is_marker)
        else:
            markers = self._null_markers.find_replacements(
                texts, numbers, dates, problems, is_literal
            )
            is_missing = pc.or_(is_missing, markers.is_valid())
        return texts, is_missing

    def _normalize_numbers(self, chunk: DistinctValues) -> pa.Array | None:
        """Return the shortest spelling of each text that the column reads as a number."""
        texts = chunk.texts
        if chunk.source_type != pa.string():
            return texts
        if self._column.type in ("integer", "decimal"):
            return self._numbers.normalize_numbers(chunk)
        if self._is_verbatim:
            return None
        if self._is_open_text:
            numbers = self._texts.restore_numeric_codes(texts, Problems())
        else:
            numbers = pc.replace_substring_regex(texts, f"^{FLOAT_INTEGER_PATTERN}$", r"\1")
            is_declared = pc.is_in(texts, pa.array(self._column.values, pa.string()))
            may_have_thousands = match_texts(texts, r"-?[1-9]\d{0,2}[.,]000")
            numbers = pc.if_else(pc.or_(is_declared, may_have_thousands), None, numbers)
        return pc.if_else(pc.equal(numbers, texts), None, numbers)

    def _clean_texts(self, chunk: DistinctValues, problems: Problems) -> pa.Array:
        """Return texts trimmed and replaced, with NULL for missing and for invalid values."""
        texts, is_missing = self._replace_texts(chunk, problems)
        if pc.ascii_is_printable(texts).false_count:
            cause = (
                f"is not {self._mapping.get_encoding()} text; set encoding, for example to cp1252"
            )
            if not self._is_csv:
                cause = (
                    "is binary data or is not UTF-8; export the column as UTF-8 text, or a binary "
                    "UUID with Parquet's UUID type"
                )
            is_undecodable = pc.match_substring(texts, "\ufffd")
            texts = problems.reject_texts(texts, is_undecodable, cause, is_ambiguous=True)
            is_unprintable = pc.match_substring_regex(texts, r"\p{Cc}")
            texts = problems.reject_texts(texts, is_unprintable, "contains a control character")
        ambiguous_markers = self._list_ambiguous_markers(texts, is_missing)
        if ambiguous_markers := ambiguous_markers + self._list_marker_variants(texts):
            texts = problems.reject_texts(
                texts,
                pc.is_in(texts, pa.array(ambiguous_markers)),
                "may be a text or a missing value; in a mapping, list the column in "
                "verbatim_columns, or the value in null_values",
                is_ambiguous=True,
            )
        if not self._column.nullable:
            problems.reject_texts(texts, is_missing, _NOT_NULLABLE_CAUSE)
        texts = pc.if_else(is_missing, None, texts)
        if (self._is_open_text or self._column.type == "identifier") and not self._is_literal:
            cause = (
                "is a spreadsheet's error value or a program's mark for a missing value; correct "
                "the export, or in a mapping, list the value in null_values or the column in "
                "verbatim_columns"
            )
            is_error = match_texts(texts, _ERROR_VALUE_PATTERN)
            texts = problems.reject_texts(texts, is_error, cause, is_ambiguous=True)
        if self._is_open_text and not self._is_literal:
            texts = self._reject_wrapped_texts(texts, problems)
        is_too_long = pc.greater(pc.binary_length(texts), MAX_TEXT_BYTES)
        return problems.reject_texts(texts, is_too_long, f"is longer than {MAX_TEXT_BYTES} bytes")

    def _reject_wrapped_texts(self, texts: pa.Array, problems: Problems) -> pa.Array:
        """Refuse a text such as b'E11.9' or '00100, which no filter for its code would match."""
        is_wrapped = match_texts(texts, _WRAPPED_TEXT_PATTERN)
        if is_wrapped.true_count and (pattern := self._column.pattern):
            is_wrapped = pc.and_not(is_wrapped, match_texts(texts, pattern))
        cause = (
            "has quotes or an apostrophe that the exporting program may have added; export the "
            "plain text, or in a mapping, list the column in verbatim_columns"
        )
        return problems.reject_texts(texts, is_wrapped, cause, is_ambiguous=True)

    def _list_ambiguous_markers(self, texts: pa.Array, is_missing: pa.Array) -> tuple[str, ...]:
        if self._has_ambiguous_markers:
            is_na_null = pc.equal(texts, "NA").true_count and self._is_na_null()
            return ("None",) if is_na_null else _AMBIGUOUS_NULL_MARKERS
        if self._mapping.null_values and self._is_open_text and not self._is_literal:
            is_kept = pc.and_not(pc.is_in(texts, pa.array(_PROGRAM_NULL_MARKERS)), is_missing)
            return tuple(texts.filter(is_kept).unique().to_pylist())
        if self._may_have_none_marker:
            return ("None",)
        has_na = self._may_have_na_marker and pc.equal(texts, "NA").true_count
        return ("NA",) if has_na and self._has_table_na_marker("NA") else ()

    def _list_marker_variants(self, texts: pa.Array) -> tuple[str, ...]:
        """Return the texts, such as NAN, that the table's columns of other types have for NULL."""
        is_exempt = not self._column.nullable or self._is_literal
        if is_exempt or not (self._has_exact_markers and self._is_csv):
            return ()
        is_word = pc.is_in(pc.ascii_lower(texts), pa.array(_LOWERCASE_MARKER_WORDS))
        words = set(texts.filter(is_word).unique().to_pylist())
        words -= {*_NULL_MARKERS, *_AMBIGUOUS_NULL_MARKERS}
        return tuple(filter(self._has_table_na_marker, words))

    def _is_na_null(self) -> bool:
        """Return whether the schema excludes the code NA. No other column of a file can."""
        column = self._column
        if not column.nullable or not column.pattern or column.import_rules.allows_other_text:
            return False
        return not has_match(pa.array(list_code_spellings("NA")), column.pattern)

    def _reject_imprecise_floats(
        self, texts: pa.Array, floats: pa.Array, problems: Problems
    ) -> pa.Array:
        """Refuse a float that is the nearest one to several values of the column."""
        is_decimal = self._column.type == "decimal"
        if is_decimal and self._may_round:
            return texts
        with np.errstate(invalid="ignore", over="ignore"):
            spacings = np.spacing(np.abs(floats.fill_null(0).to_numpy())).astype(float)
        return problems.reject_texts(
            texts,
            pc.and_(pa.array(spacings > 10.0**-self._column.scale), texts.is_valid()),
            f"is a {floats.type.bit_width}-bit float, which has lost its last digits; export it as "
            + ("a decimal, or set round_decimals" if is_decimal else "an integer or as text"),
            is_ambiguous=True,
        )

    def _parse_texts(self, chunk: DistinctValues, problems: Problems) -> pa.Array:
        column, texts = self._column, chunk.texts
        if column.type == "identifier":
            return (
                texts if self._is_verbatim else parse_identifiers(texts, self._evidence, problems)
            )
        if column.type == "text":
            return self._texts.parse_values(texts, chunk.source_type, problems)
        if column.type == "boolean":
            values = problems.parse_texts(texts, parse_boolean, pa.int64())
        else:
            parser = self._dates if column.type == "date" else self._numbers
            values = parser.parse_values(chunk, problems)
        if self._null_days:
            # time_zone may have moved a timestamp to the date of a marker.
            is_missing = pc.is_in(values, pa.array(self._null_days))
            if not column.nullable:
                problems.reject_texts(values, is_missing, _NOT_NULLABLE_CAUSE)
            values = pc.if_else(is_missing, None, values)
        is_outside = pc.or_(pc.less(values, column.minimum), pc.greater(values, column.maximum))
        cause = f"is outside the range {column.describe_domain()}"
        return view_stored_values(column, problems.reject_texts(values, is_outside, cause))


def _get_source_type(values: pa.Array) -> pa.DataType:
    return pa.string() if _is_text(values) else values.type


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
        return remove_trailing_zeros(texts)
    return texts
