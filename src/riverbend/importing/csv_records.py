"""Splits a block of whole CSV records into fields, and finds the line of each record."""

import csv
import re
from typing import Any, NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.csv

from riverbend.importing.csv_quotes import ESCAPED_QUOTE, MERGED_ROWS, UNCLOSED_QUOTE, QuoteChecker
from riverbend.importing.distinct_values import match_texts
from riverbend.importing.sources import MAX_PROBLEM_COUNT, RecordError, SourceBatch, normalize_name
from riverbend.storage.arrow_columns import Array, get_text_buffers, join_chunks

LINE_BREAK_PATTERN = r"\r\n|\r|\n"
# Each one costs a call from Arrow into Python, and its memory.
_MAX_MALFORMED_RECORD_COUNT = 500_000
# Below the longest field that the csv module accepts.
MAX_SAMPLE_BYTES = 120 << 10
# Spaces, the end-of-file character of DOS, and the byte-order mark of a concatenated file.
_BLANK_CHARACTERS = " \t\x1a\ufeff"
# What sqlcmd, psql and SQL*Plus print around the rows: an underline, and a row count.
_DECORATION_PATTERN = (
    r"[-+=]*|\(\d+ rows?(\(s\))?( affected)?\)|\d+ rows? selected\.?|Completion time: .*"
)
_REORDERED_HEADER = (
    "the header is repeated with its columns in another order; import each part as its own file"
)
_MIXED_ENDINGS = (
    "only some rows end with a delimiter, or this row has one field too many or too few; correct "
    "or remove it, or export the file again"
)


class _MalformedRecord(NamedTuple):
    record_index: int
    field_count: int
    text: str


class RecordParser:
    """Parses the blocks of one file, on any thread."""

    def __init__(
        self,
        header: list[str],
        field_count: int,
        delimiter: str,
        column_indexes: dict[str, int],
        quotes: QuoteChecker,
    ) -> None:
        self._quotes = quotes
        self._header = header
        self._field_count = field_count
        self._delimiter = delimiter
        self._column_indexes = column_indexes
        # A blank row that ends each block. An unclosed quote takes it in.
        self.terminator = np.frombuffer(f" {delimiter * (field_count - 1)}\n".encode(), np.uint8)

    def parse_block(self, block: Array, lacks_line_break: bool) -> SourceBatch:
        """Return the rows of block, which ends with terminator, without those that hold no data."""
        batch, malformed_records = self._split_fields(block)
        is_row = np.ones(batch.num_rows + len(malformed_records), bool)
        line_counts = np.ones(len(is_row), np.int64)
        for record in malformed_records:
            is_row[record.record_index] = False
            line_counts[record.record_index] += len(re.findall(LINE_BREAK_PATTERN, record.text))
        has_merged_rows = np.zeros(len(is_row), bool)
        for index, column in enumerate(batch.columns):
            if get_text_buffers(column)[1].min(initial=255) <= ord("\r"):
                break_counts = pc.count_substring_regex(column, LINE_BREAK_PATTERN)
                line_counts[is_row] += break_counts.to_numpy()
                has_merged_rows[is_row] |= self._quotes.match_merged_rows(batch, index)
        lines = line_counts.cumsum() - line_counts
        if line_counts.max() > 1:
            _check_block_end(block, self._quotes.find_valid_end(block), UNCLOSED_QUOTE)
        contents = (get_text_buffers(batch[index])[1] for index in self._column_indexes.values())
        if any(ord("\\") in content for content in contents):
            _check_block_end(block, self._quotes.find_unescaped_end(block), ESCAPED_QUOTE)
        for record in malformed_records:
            if self._quotes.has_later_row(record.text):
                raise RecordError(int(lines[record.record_index]), UNCLOSED_QUOTE)
        if has_merged_rows.any():
            raise RecordError(int(lines[has_merged_rows.argmax()]), MERGED_ROWS)
        padding = f'{_BLANK_CHARACTERS}{self._delimiter}"'
        invalid_records = [
            record
            for record in malformed_records
            if record.text.strip(padding + "-")
            and not re.fullmatch(_DECORATION_PATTERN, record.text.strip(padding))
        ]
        for record in filter(self._has_other_ending, invalid_records):
            raise RecordError(int(lines[record.record_index]), _MIXED_ENDINGS)
        problems = [
            (int(lines[record.record_index]), self._field_count, record.field_count)
            for record in invalid_records
        ]
        positions = lines[is_row]
        has_data = self._find_data_rows(batch)
        if len(header_rows := self._find_header_rows(batch, has_data)):
            raise RecordError(int(positions[header_rows[0]]), _REORDERED_HEADER)
        if self._field_count > len(self._header):
            has_excess = np.asarray(pc.not_equal(pc.utf8_trim(batch.columns[-1], padding), ""))
            counts = len(self._header), self._field_count
            problems += [(line, *counts) for line in positions[has_excess & has_data].tolist()]
            has_data &= ~has_excess
        if has_data[: (row_count := np.count_nonzero(has_data))].all():
            batch = batch.slice(0, row_count)
        else:
            batch = batch.filter(has_data)
        problems.sort()
        return SourceBatch(
            {name: batch[index] for name, index in self._column_indexes.items()},
            positions[has_data],
            int(lines[-1]),
            len(problems),
            [
                (line, f"expected {expected_count} fields, found {count}")
                for line, expected_count, count in problems[:-1][:MAX_PROBLEM_COUNT] + problems[-1:]
            ],
            int(lines[-2]) if lacks_line_break else None,
        )

    def _has_other_ending(self, record: _MalformedRecord) -> bool:
        """Return whether record would be valid in a file that started with records like it.

        If it were skipped, one patient's rows could decide whether all others are.
        """
        header = self._header
        if record.field_count == len(header) + 1:
            fields = next(csv.reader([record.text[:MAX_SAMPLE_BYTES]], delimiter=self._delimiter))
            is_split = has_split_text(header, [fields])
            return (
                record.text.rstrip(_BLANK_CHARACTERS + '"').endswith(self._delimiter)
                and not is_split
            )
        return len(header) - (not header[-1].strip()) <= record.field_count <= len(header)

    def _split_fields(self, block: Array) -> tuple[pa.RecordBatch, list[_MalformedRecord]]:
        records: list[_MalformedRecord] = []

        def add_malformed_record(record: Any) -> str:
            records.append(_MalformedRecord(record.number - 1, record.actual_columns, record.text))
            return "skip" if len(records) <= _MAX_MALFORMED_RECORD_COUNT else "error"

        # An invalid byte becomes U+FFFD, which conversion reports by line.
        is_ascii = block.max() < 128
        content = pa.py_buffer(block if is_ascii else str(block.data, errors="replace").encode())
        schema = pa.schema((str(index), pa.string()) for index in range(self._field_count))
        try:
            table = pyarrow.csv.read_csv(
                content,
                # Arrow numbers malformed records only when it parses on one thread.
                pyarrow.csv.ReadOptions(
                    use_threads=False, block_size=content.size + 1, column_names=schema.names
                ),
                pyarrow.csv.ParseOptions(
                    delimiter=self._delimiter,
                    newlines_in_values=True,
                    ignore_empty_lines=False,
                    invalid_row_handler=add_malformed_record,
                ),
                pyarrow.csv.ConvertOptions(column_types=schema, check_utf8=False),
            )
        except pa.ArrowInvalid:
            if len(records) <= _MAX_MALFORMED_RECORD_COUNT:
                raise
            raise RecordError(
                0,
                f"more than {_MAX_MALFORMED_RECORD_COUNT} nearby lines do not have the header's "
                f"{self._field_count} fields",
            ) from None
        arrays = list(map(join_chunks, table.columns))
        return pa.RecordBatch.from_arrays(arrays, schema=schema), records

    def _find_header_rows(self, batch: pa.RecordBatch, has_data: Array) -> list[int]:
        """Return the data rows that hold the name of every imported column, in any order."""
        indexes = set(self._column_indexes.values())
        names = {normalize_name(self._header[index]) for index in indexes}
        # A permutation of the header has one of its names in every column.
        column = batch[min(indexes, default=0)]
        rows = np.flatnonzero(has_data & ~np.asarray(pc.ascii_is_decimal(column)))
        header = _remove_punctuation(pa.array(list(filter(normalize_name, self._header))))
        is_name = np.asarray(pc.is_in(_remove_punctuation(column.take(rows)), header))
        return [
            row
            for row in rows[is_name].tolist()
            if names <= {normalize_name(fields[row].as_py()) for fields in batch.columns}
        ]

    def _find_data_rows(self, batch: pa.RecordBatch) -> Array:
        """Mark the rows other than blank ones, underlines, footers and repeated headers."""
        first_index = next(iter(self._column_indexes.values()), 0)
        rows = np.flatnonzero(~np.asarray(pc.ascii_is_decimal(batch[first_index])))
        for name, column in zip(self._header, batch.columns, strict=False):
            fields = pc.utf8_trim(column.take(rows), _BLANK_CHARACTERS + '"')
            is_name = pc.equal(pc.utf8_lower(fields), name.strip(_BLANK_CHARACTERS + '"').lower())
            rows = rows[np.asarray(pc.or_(is_name, match_texts(fields, _DECORATION_PATTERN)))]
        has_data = np.ones(batch.num_rows, bool)
        has_data[rows] = False
        return has_data


def has_split_text(header: list[str], records: list[list[str]]) -> bool:
    """Return whether each record seems to have an unquoted delimiter, as in `Smith, Ann`."""
    return not any(name.startswith(" ") for name in header) and all(
        any(re.match(r" [^\W\d]", field) for field in record[1:]) for record in records
    )


def _check_block_end(block: Array, valid_end: int, cause: str) -> None:
    if valid_end < len(block):
        line_breaks = re.findall(LINE_BREAK_PATTERN.encode(), block[:valid_end].data)
        raise RecordError(len(line_breaks), cause)


def _remove_punctuation(names: pa.Array) -> pa.Array:
    names = pc.utf8_lower(pc.utf8_trim(names, _BLANK_CHARACTERS + '"'))
    return pc.replace_substring(pc.replace_substring(names, "_", ""), " ", "")
