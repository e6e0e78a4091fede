"""Splits a block of whole CSV records into fields, and finds the line of each record."""

import re
from typing import Any, NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.csv

from riverbend.importing.distinct_values import match_texts
from riverbend.importing.sources import MAX_PROBLEM_COUNT, RecordError, SourceBatch
from riverbend.storage.arrow_columns import Array, get_text_buffers, join_chunks

LINE_BREAK_PATTERN = r"\r\n|\r|\n"
# Each one costs a call from Arrow into Python, and its memory.
_MAX_MALFORMED_RECORD_COUNT = 500_000
# Spaces, the end-of-file character of DOS, and the byte-order mark of a concatenated file.
_BLANK_CHARACTERS = " \t\x1a\ufeff"
# What sqlcmd, psql and SQL*Plus print around the rows: an underline, and a row count.
_DECORATION_PATTERN = (
    r"[-+=]*|\(\d+ rows?(\(s\))?( affected)?\)|\d+ rows? selected\.?|Completion time: .*"
)
_UNCLOSED_QUOTE = (
    "a quote is not closed on this line, and the value takes in the rows that follow; export the "
    "file with quotes around each value that contains one"
)


class _MalformedRecord(NamedTuple):
    record_index: int
    field_count: int
    text: str


class RecordParser:
    """Parses the blocks of one file, on any thread."""

    def __init__(
        self, header: list[str], field_count: int, delimiter: str, column_indexes: dict[str, int]
    ) -> None:
        self._header = header
        self._field_count = field_count
        self._delimiter = delimiter
        self._column_indexes = column_indexes
        # A blank row that ends each block. An unclosed quote takes it in.
        self.terminator = np.frombuffer(f" {delimiter * (field_count - 1)}\n".encode(), np.uint8)

    def parse_block(self, block: Array) -> SourceBatch:
        """Return the rows of block, which ends with terminator, without those that hold no data."""
        batch, malformed_records = self._split_fields(block)
        is_row = np.ones(batch.num_rows + len(malformed_records), bool)
        line_counts = np.ones(len(is_row), np.int64)
        for record in malformed_records:
            is_row[record.record_index] = False
            line_counts[record.record_index] += len(re.findall(LINE_BREAK_PATTERN, record.text))
        has_stray_quote = np.zeros(len(is_row), bool)
        for index, column in enumerate(batch.columns):
            if get_text_buffers(column)[1].min(initial=255) <= ord("\r"):
                break_counts = pc.count_substring_regex(column, LINE_BREAK_PATTERN)
                line_counts[is_row] += break_counts.to_numpy()
                has_stray_quote[is_row] |= self._match_merged_rows(column, index)
        row_pattern = re.compile(rf"[\r\n]{self._build_line_pattern(self._field_count)}([\r\n]|$)")
        for record in malformed_records:
            has_stray_quote[record.record_index] = bool(row_pattern.search(record.text))
        has_stray_quote[-1] |= line_counts[-1] > 1
        lines = line_counts.cumsum() - line_counts
        if has_stray_quote.any():
            raise RecordError(int(lines[has_stray_quote.argmax()]), _UNCLOSED_QUOTE)
        padding = f'{_BLANK_CHARACTERS}{self._delimiter}"'
        problems = [
            (int(lines[record.record_index]), self._field_count, record.field_count)
            for record in malformed_records
            if record.text.strip(padding + "-")
            and not re.fullmatch(_DECORATION_PATTERN, record.text.strip(padding))
        ]
        positions = lines[is_row]
        has_data = self._find_data_rows(batch)
        if self._field_count > len(self._header):
            has_excess = np.asarray(pc.not_equal(pc.utf8_trim(batch.columns[-1], padding), ""))
            counts = len(self._header), self._field_count
            problems += [(line, *counts) for line in positions[has_excess & has_data].tolist()]
            has_data &= ~has_excess
        if has_data[: (row_count := np.count_nonzero(has_data))].all():
            batch = batch.slice(0, row_count)
        else:
            batch = batch.filter(has_data)
        return SourceBatch(
            {name: batch[index] for name, index in self._column_indexes.items()},
            positions[has_data],
            int(lines[-1]),
            len(problems),
            [
                (line, f"expected {expected_count} fields, found {count}")
                for line, expected_count, count in sorted(problems)[:MAX_PROBLEM_COUNT]
            ],
        )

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

    def _build_line_pattern(self, field_count: int) -> str:
        delimiter = f"\\x{ord(self._delimiter):02x}"
        return delimiter.join([rf"[^\r\n{delimiter}]*"] * field_count)

    def _match_merged_rows(self, column: pa.Array, index: int) -> Array:
        """Find the values that hold a whole row, or the end of one and the start of another."""
        row, row_end, row_start = map(
            self._build_line_pattern, (self._field_count, self._field_count - index, index + 1)
        )
        pattern = rf"(?s)[\r\n]{row}([\r\n]|$)|^{row_end}[\r\n](.*[\r\n])?{row_start}$"
        return np.asarray(pc.match_substring_regex(column, pattern))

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
