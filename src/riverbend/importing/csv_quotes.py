"""Finds where quoted CSV values end, and tells a value of several lines from merged rows."""

import re

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from riverbend.importing.distinct_values import match_texts
from riverbend.storage.arrow_columns import Array

UNCLOSED_QUOTE = (
    "a quote is not closed on this line, and the value takes in the rows that follow; export the "
    'file with quotes around each value that contains one, and with that one doubled ("")'
)
MERGED_ROWS = (
    f"{UNCLOSED_QUOTE}. If the value does have several lines, set multiline_values = true in a "
    "mapping."
)
ESCAPED_QUOTE = 'a quote is escaped with a backslash; export the file with such quotes doubled ("")'
NUMBERED_IDENTIFIER_PATTERN = r" *[^ ]*\d[^ ]* *"
_LAST_LINE_SEARCH_BYTES = 1 << 14


class QuoteChecker:
    """Checks the blocks of one file, on any thread. Each block starts with a record."""

    def __init__(
        self, delimiter: str, field_count: int, patient_index: int | None, trusts_quotes: bool
    ) -> None:
        """trusts_quotes accepts each value that RFC 4180 allows, even if it resembles rows."""
        self._delimiter = separator = f"\\x{ord(delimiter):02x}"
        self._field_count = field_count
        self._patient_index = patient_index
        self._trusts_quotes = trusts_quotes
        self._may_precede_quote = np.isin(np.arange(256), list(f'{delimiter}\r\n"'.encode()))
        self._character = character = rf"[^{separator}\r\n]"
        # Each possessively repeated group is atomic, since Python before 3.11.5 otherwise keeps
        # the characters that a failed repetition has consumed.
        multiline_value = r'"[^"]*+(?>""[^"]*+)*+"'
        single_line_value = r'"[^"\r\n]*+(?>""[^"\r\n]*+)*+"'
        unescaped_value = rf'{multiline_value}(?:(?<!\\")|(?!{character}))'
        # A quote opens a value only at the start of a field.
        any_record, single_line_record, unescaped_record = (
            rf'(?>[^"\r\n]++|(?<!{character}){value}|(?<={character})")*+'
            for value in (multiline_value, single_line_value, unescaped_value)
        )
        unquoted = rf'[^"{separator}\r\n]*+'
        padding = "" if delimiter == " " else " *+"
        field = rf'(?>(?:{multiline_value}|(?:=|{padding})"{unquoted}"){padding}|{unquoted})'
        strict_record = f"{field}(?>{separator}{field})*+"
        self._records_pattern, self._valid_records_pattern, self._unescaped_records_pattern = (
            re.compile(rf"(?:(?:{record})(?:\r?\n|\r(?!\Z)))*".encode())
            for record in (any_record, f"{single_line_record}|{strict_record}", unescaped_record)
        )
        self._later_row_pattern = re.compile(
            rf"[\r\n](?:{character}*+{separator}){{{field_count - 1}}}"
        )

    def find_last_record_end(self, block: Array) -> int:
        """Return the offset after the last whole record of block, or 0."""
        tail = block[-_LAST_LINE_SEARCH_BYTES:].tobytes()
        end = len(block) - len(tail) + tail.rfind(b"\n") + 1
        quotes = np.flatnonzero(block[:end] == ord('"'))
        # The parity of the count is valid only if no quote is a literal one within a field.
        opening_quotes = quotes[2::2] if block[0] == ord('"') else quotes[::2]
        has_literal_quote = not self._may_precede_quote[block[opening_quotes - 1]].all()
        if b"\n" in tail and len(quotes) % 2 == 0 and not has_literal_quote:
            return end
        return _find_match_end(self._records_pattern, block)

    def find_valid_end(self, block: Array) -> int:
        """Return the offset of the first multiline record that violates RFC 4180, or len(block)."""
        return _find_match_end(self._valid_records_pattern, block)

    def find_unescaped_end(self, block: Array) -> int:
        """Return the offset of the first record with a backslash-escaped quote, or len(block)."""
        return _find_match_end(self._unescaped_records_pattern, block)

    def has_later_row(self, record: str) -> bool:
        """Return whether a line of record after the first has enough fields for a row."""
        return bool(self._later_row_pattern.search(record))

    def match_merged_rows(self, batch: pa.RecordBatch, index: int) -> Array:
        """Mark the values of column index that are rows if their quotes are literal, as in 5".

        Such a value has the delimiters of those rows, and an identifier in the patient's field.
        """
        if self._trusts_quotes:
            return np.zeros(batch.num_rows, bool)
        is_merged = match_texts(batch[index], self._build_pattern(index, f"{self._character}*"))
        if is_merged.true_count and self._patient_index not in (None, index):
            token = rf"[^ {self._delimiter}\r\n]*"
            pattern = self._build_pattern(index, rf" *({token}\d{token})? *")
            is_numbered = match_texts(batch[self._patient_index], NUMBERED_IDENTIFIER_PATTERN)
            is_merged = pc.if_else(is_numbered, match_texts(batch[index], pattern), is_merged)
        return np.asarray(is_merged)

    def _build_pattern(self, index: int, patient_pattern: str) -> str:
        """Match a value with a whole row, or with the end of one and the start of another."""
        fields = [f"{self._character}*"] * self._field_count
        if self._patient_index is not None:
            fields[self._patient_index] = patient_pattern
        fields[index] = r"[^\r\n]*"
        row, row_end, row_start = map(
            self._delimiter.join, (fields, fields[index:], fields[: index + 1])
        )
        return rf"(?s).*[\r\n]{row}[\r\n].*|{row_end}[\r\n](.*[\r\n])?{row_start}"


def _find_match_end(pattern: re.Pattern[bytes], block: Array) -> int:
    match = pattern.match(block.data)
    return match.end() if match else 0
