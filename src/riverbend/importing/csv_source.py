"""Reads a CSV file, compressed or not, in batches that know each row's line number."""

import codecs
import contextlib
import csv
import io
import itertools
import lzma
import re
import zipfile
from collections import deque
from collections.abc import Generator, Iterator
from pathlib import Path
from typing import IO, Any

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.csv
from numpy.typing import NDArray

from riverbend.importing.mapping import Mapping
from riverbend.importing.sources import (
    SourceBatch,
    format_names,
    match_columns,
    normalize_name,
)
from riverbend.system.errors import InvalidRequestError

# Also the limit on the length of one record.
BLOCK_BYTES = 4 << 20
MAX_SOURCE_COLUMN_COUNT = 2_000
# Below the longest field that the csv module accepts.
_HEADER_SEARCH_BYTES = 120 << 10
_HEADER_SEARCH_RECORD_COUNT = 100
# Arrow returns no batch before it finds a well-formed row, so this bounds the memory until then.
_MAX_PENDING_RECORD_COUNT = 500_000
_DELIMITERS = ",;\t|"
_ARROW_CODECS = {".gz": "gzip", ".bz2": "bz2", ".zst": "zstd"}
_LINE_BREAK_PATTERN = r"\r\n|\r|\n"
# Spaces, and the end-of-file character of DOS.
_BLANK_CHARACTERS = " \t\x1a"


class CsvSource:
    """One CSV file whose header has been found and matched to a schema."""

    position_name = "line"

    def __init__(self, path: Path, source_names: dict[str, str], mapping: Mapping) -> None:
        self.path = path
        self._encoding = mapping.encoding
        with path.open("rb") as file, _decompress_file(path, file) as stream:
            content = stream.read(_HEADER_SEARCH_BYTES)
        sample = content.decode(mapping.encoding, errors="replace")
        self.header, self.delimiter, self._header_line = _find_header(
            path, sample, list(source_names.values()), mapping
        )
        self.column_indexes = match_columns(path, self.header, source_names)
        # Arrow cannot skip a header that has no line break.
        self._has_rows = len(re.findall(_LINE_BREAK_PATTERN, sample)) >= self._header_line
        if not self._has_rows and len(content) == _HEADER_SEARCH_BYTES:
            raise InvalidRequestError(f"{path}: the header does not end in {len(content)} bytes")

    def read_batches(self) -> Generator[SourceBatch]:
        """Yield the file's rows as bytes, without the blank ones."""
        lines = _LineCounter(self._header_line, self.delimiter)
        with self.path.open("rb") as file, _decompress_file(self.path, file) as stream:
            for batch in self._parse_stream(_transcode_stream(stream, self._encoding), lines):
                positions, malformed_records = lines.number_rows(_count_line_breaks(batch))
                self._check_quotes(batch, positions)
                rows = _find_nonblank_rows(batch)
                if len(rows) < batch.num_rows:
                    batch, positions = batch.take(rows), positions[rows]
                columns = {name: batch[index] for name, index in self.column_indexes.items()}
                yield SourceBatch(columns, positions, file.tell(), malformed_records)

    def _parse_stream(self, stream: Any, lines: "_LineCounter") -> Iterator[pa.RecordBatch]:
        schema = pa.schema((str(index), pa.binary()) for index in range(len(self.header)))
        read_options = pyarrow.csv.ReadOptions(
            # Arrow numbers malformed records only when it parses on one thread.
            use_threads=False,
            block_size=BLOCK_BYTES,
            skip_rows=self._header_line,
            column_names=schema.names,
        )
        parse_options = pyarrow.csv.ParseOptions(
            delimiter=self.delimiter,
            newlines_in_values=True,
            ignore_empty_lines=False,
            invalid_row_handler=lines.add_malformed_record,
        )
        convert_options = pyarrow.csv.ConvertOptions(column_types=schema)
        failure = None
        try:
            if self._has_rows:
                yield from pyarrow.csv.open_csv(
                    stream, read_options, parse_options, convert_options
                )
        except pa.ArrowInvalid as error:
            failure = error
        # The empty batch reports the malformed records that follow the last row.
        yield pa.RecordBatch.from_pylist([], schema)
        if failure and lines.has_overflowed:
            raise InvalidRequestError(
                f"{self.path}: more than {_MAX_PENDING_RECORD_COUNT} nearby lines do not have the "
                f"header's {len(self.header)} fields"
            )
        if failure and "straddl" in str(failure):
            raise InvalidRequestError(
                f"{self.path}, line {lines.next_line}: a record is longer than "
                f"{BLOCK_BYTES} bytes; is a quote not closed?"
            )
        if failure:
            raise failure

    def _check_quotes(self, batch: pa.RecordBatch, positions: NDArray[np.int64]) -> None:
        """Refuse a value that holds a whole row, since a stray quote would silently drop rows."""
        pattern = _build_row_pattern(self.delimiter, len(self.header))
        for column in filter(_has_line_break, batch.columns):
            row = pc.index(pc.match_substring_regex(column, pattern), True).as_py()
            if row >= 0:
                raise InvalidRequestError(
                    f"{self.path}, line {positions[row]}: a quote is not closed on this line, "
                    "and the value takes in the rows that follow"
                )


class _LineCounter:
    """Converts Arrow's record numbers to line numbers, which also count breaks within values."""

    def __init__(self, header_line: int, delimiter: str) -> None:
        self._next_record = self.next_line = header_line + 1
        self.has_overflowed = False
        self._blank_characters = f'{_BLANK_CHARACTERS}{delimiter}"'
        # Record number, line break count and cause. Arrow may report these batches ahead.
        self._malformed_records: deque[tuple[int, int, str]] = deque()

    def add_malformed_record(self, record: Any) -> str:
        """Remember a record with the wrong number of fields, and tell Arrow to leave it out."""
        if len(self._malformed_records) >= _MAX_PENDING_RECORD_COUNT:
            self.has_overflowed = True
            return "error"
        break_count = len(re.findall(_LINE_BREAK_PATTERN, record.text))
        cause = f"expected {record.expected_columns} fields, found {record.actual_columns}"
        if break_count:
            cause += f"; a quote opened here extends over {break_count + 1} lines"
        is_blank = not record.text.strip(self._blank_characters)
        self._malformed_records.append((record.number, break_count, "" if is_blank else cause))
        return "skip"

    def number_rows(
        self, break_counts: NDArray[np.int64]
    ) -> tuple[NDArray[np.int64], list[tuple[int, str]]]:
        """Return the lines of the next rows, and the malformed records among and after them."""
        records: list[tuple[int, int, str]] = []
        end_record = self._next_record + len(break_counts)
        while self._malformed_records and self._malformed_records[0][0] <= end_record:
            records.append(self._malformed_records.popleft())
            end_record += 1
        line_counts = np.ones(end_record - self._next_record, np.int64)
        is_row = np.ones(len(line_counts), bool)
        for number, break_count, _ in records:
            line_counts[number - self._next_record] += break_count
            is_row[number - self._next_record] = False
        line_counts[is_row] += break_counts
        lines = line_counts.cumsum() - line_counts + self.next_line
        problems = [
            (int(lines[number - self._next_record]), cause) for number, _, cause in records if cause
        ]
        self._next_record = end_record
        self.next_line += int(line_counts.sum())
        return lines[is_row], problems


@contextlib.contextmanager
def _decompress_file(path: Path, file: IO[bytes]) -> Iterator[Any]:
    suffix = path.suffix.lower()
    if suffix == ".zip":
        with zipfile.ZipFile(file) as archive:
            names = [name for name in archive.namelist() if not re.match("__MACOSX/|.*/$", name)]
            if len(names) != 1:
                raise InvalidRequestError(f"{path} must hold one CSV file, but holds {len(names)}")
            yield archive.open(names[0])
    elif suffix == ".xz":
        with lzma.LZMAFile(file) as stream:
            yield stream
    elif suffix in _ARROW_CODECS:
        yield pa.CompressedInputStream(file, _ARROW_CODECS[suffix])
    else:
        yield file


def _transcode_stream(stream: Any, encoding: str) -> pa.NativeFile:
    """Return stream as UTF-8. An invalid byte becomes U+FFFD, which conversion reports by line."""
    decoder = codecs.getincrementaldecoder(encoding)(errors="replace")
    return pa.TransformInputStream(
        pa.input_stream(stream), lambda data: decoder.decode(bytes(data), not data.size).encode()
    )


def _find_header(
    path: Path, sample: str, source_names: list[str], mapping: Mapping
) -> tuple[list[str], str, int]:
    """Return the record that names the most source_names, its delimiter and its last line."""
    expected_names = set(map(normalize_name, source_names))
    candidates = []
    for delimiter in mapping.delimiter or _DELIMITERS:
        text = io.StringIO(sample.removeprefix("\ufeff"), newline="")
        reader = csv.reader(text, delimiter=delimiter)
        for fields in itertools.islice(reader, _HEADER_SEARCH_RECORD_COUNT):
            match_count = len(expected_names.intersection(map(normalize_name, fields)))
            if fields:
                candidates.append((match_count, fields, delimiter, reader.line_num))
    if not candidates:
        raise InvalidRequestError(f"{path} is empty")
    match_count, header, delimiter, line = max(candidates, key=lambda candidate: candidate[0])
    if "\0" in ("".join(header) if match_count else sample):
        raise InvalidRequestError(
            f"{path} is neither Parquet nor {mapping.encoding} text. Save a workbook as CSV, give "
            "a compressed file its extension, or set encoding, for example to utf-16."
        )
    if not match_count:
        raise InvalidRequestError(
            f"{path} has no header line with any of the columns {format_names(source_names)}. "
            "Add a header, set delimiter, or name the file's columns in a mapping file."
        )
    if len(header) > MAX_SOURCE_COLUMN_COUNT:
        raise InvalidRequestError(f"{path} has more than {MAX_SOURCE_COLUMN_COUNT} columns")
    return header, delimiter, line


def _build_row_pattern(delimiter: str, field_count: int) -> str:
    """Return a pattern for a line, other than the first, that has field_count fields."""
    escaped_delimiter = f"\\x{ord(delimiter):02x}"
    field = rf"[^\r\n{escaped_delimiter}]*"
    return r"[\r\n]" + escaped_delimiter.join([field] * field_count) + r"([\r\n]|$)"


def _has_line_break(column: pa.Array) -> bool:
    content = column.buffers()[2].to_pybytes()
    return b"\n" in content or b"\r" in content


def _count_line_breaks(batch: pa.RecordBatch) -> NDArray[np.int64]:
    counts = np.zeros(batch.num_rows, np.int64)
    for column in filter(_has_line_break, batch.columns):
        counts += pc.count_substring_regex(column, _LINE_BREAK_PATTERN).to_numpy()
    return counts


def _find_nonblank_rows(batch: pa.RecordBatch) -> NDArray[np.intp]:
    is_blank = np.ones(batch.num_rows, bool)
    for column in batch.columns:
        if is_blank.any():
            lengths = pc.binary_length(pc.ascii_trim(column.view(pa.string()), _BLANK_CHARACTERS))
            is_blank &= lengths.to_numpy() == 0
    return np.flatnonzero(~is_blank)
