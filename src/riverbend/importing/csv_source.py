"""Reads a CSV file, compressed or not, in chunks that can be parsed in parallel."""

import codecs
import contextlib
import csv
import functools
import io
import itertools
import re
from collections.abc import Generator, Iterator
from pathlib import Path
from typing import IO, Any, NoReturn

import numpy as np
import pyarrow as pa

from riverbend.importing.compression import decompress_file
from riverbend.importing.csv_quotes import NUMBERED_IDENTIFIER_PATTERN, QuoteChecker
from riverbend.importing.csv_records import (
    LINE_BREAK_PATTERN,
    MAX_SAMPLE_BYTES,
    RecordParser,
    has_split_text,
)
from riverbend.importing.mapping import Mapping
from riverbend.importing.sources import (
    RecordError,
    SourceChunk,
    format_names,
    match_columns,
    normalize_name,
)
from riverbend.model.schema import MAX_TEXT_BYTES
from riverbend.storage.arrow_columns import Array
from riverbend.system.errors import InvalidRequestError

# Also the limit on the length of one record.
BLOCK_BYTES = 32 << 20
MAX_SOURCE_COLUMN_COUNT = 2_000
_HEADER_SEARCH_RECORD_COUNT = 100
_DELIMITERS = ",;\t|"


class CsvSource:
    """One CSV file whose header has been found and matched to a schema."""

    position_name = "line"

    def __init__(
        self,
        path: Path,
        source_names: dict[str, list[str]],
        optional_names: set[str],
        mapping: Mapping,
        privacy_unit: str,
    ) -> None:
        self.path = path
        self._encoding = mapping.get_encoding()
        with self._open_stream() as (_, stream):
            content = stream.read(MAX_SAMPLE_BYTES)
        self.header, self.delimiter, header_line = _find_header(
            path,
            content.decode(errors="replace"),
            [*itertools.chain(*source_names.values())],
            mapping,
        )
        self.column_indexes = match_columns(path, self.header, source_names, optional_names)
        self.first_position = header_line + 1
        line_breaks = re.finditer(LINE_BREAK_PATTERN.encode(), content)
        header_break = next(itertools.islice(line_breaks, header_line - 1, None), None)
        if not header_break and len(content) == MAX_SAMPLE_BYTES:
            raise InvalidRequestError(f"{path}: the header does not end in {len(content)} bytes")
        self._header_byte_count = header_break.end() if header_break else len(content)
        first_rows = content[self._header_byte_count :].decode(errors="replace")
        field_count = _count_fields(self.header, self.delimiter, first_rows)
        patient_index = self.column_indexes.get(privacy_unit)
        self._quotes = QuoteChecker(
            self.delimiter, field_count, patient_index, bool(mapping.multiline_values)
        )
        self._parser = RecordParser(
            self.header, field_count, self.delimiter, self.column_indexes, self._quotes
        )
        self.notes = self._check_preamble(content[: self._header_byte_count], patient_index or 0)

    def _check_preamble(self, content: bytes, patient_index: int) -> list[str]:
        """Refuse a data row above the header, which ends content. Return a note on other rows."""
        content = content.removeprefix(codecs.BOM_UTF8) + b"\n"
        if self._quotes.find_valid_end(np.frombuffer(content, np.uint8)) < len(content):
            raise InvalidRequestError(f"{self.path}: a quote is not closed in or above the header")
        text = io.StringIO(content.decode(errors="replace"), newline="")
        reader = csv.reader(text, delimiter=self.delimiter)
        records = [(reader.line_num, fields) for fields in reader if "".join(fields).strip()][:-1]
        column_count = len(set(self.column_indexes.values()))
        for line, fields in records:
            # A spreadsheet pads a title with empty fields.
            is_title = column_count > 2 and sum(bool(field.strip()) for field in fields) == 1
            if (
                len(fields) >= max(column_count, patient_index + 1)
                and not is_title
                and re.fullmatch(
                    NUMBERED_IDENTIFIER_PATTERN, fields[patient_index][:MAX_TEXT_BYTES]
                )
            ):
                raise InvalidRequestError(
                    f"{self.path}, line {line}: a data row precedes the header on line "
                    f"{self.first_position - 1}; start the file with the header"
                )
        return [f"ignored {len(records)} rows above the header"] if records else []

    def read_chunks(self) -> Generator[SourceChunk]:
        """Yield the file's records, without splitting one."""
        with self._open_stream() as (file, stream):
            stream.read(self._header_byte_count)
            remainder, terminator = np.zeros(0, np.uint8), self._parser.terminator
            is_last = False
            while not is_last:
                block = _allocate_bytes(BLOCK_BYTES + 1 + len(terminator))
                size = len(remainder)
                block[:size] = remainder
                size += stream.readinto(block[size:BLOCK_BYTES].data)
                lacks_line_break = 0 < size < BLOCK_BYTES and int(block[size - 1]) not in b"\r\n"
                if is_last := size < BLOCK_BYTES:
                    block[size], end = ord("\n"), size + 1
                elif not (end := self._quotes.find_last_record_end(block[:size])):
                    cause = f"a record is longer than {BLOCK_BYTES} bytes; is a quote not closed?"
                    yield SourceChunk(functools.partial(_refuse_record, cause), file.tell())
                    return
                remainder = block[end:size].copy()
                block = block[: end + len(terminator)]
                block[end:] = terminator
                read_batch = functools.partial(self._parser.parse_block, block, lacks_line_break)
                yield SourceChunk(read_batch, file.tell())

    @contextlib.contextmanager
    def _open_stream(self) -> Iterator[tuple[IO[bytes], io.BufferedReader]]:
        """Yield the file, and its content in UTF-8."""
        with self.path.open("rb") as file, decompress_file(self.path, file) as stream:
            is_utf8 = codecs.lookup(self._encoding).name == "utf-8"
            content = stream if is_utf8 else _transcode_stream(stream, self._encoding)
            yield file, io.BufferedReader(content)


def _allocate_bytes(count: int) -> Array:
    """Arrow's pool reuses large buffers, so the one reading thread takes few page faults."""
    return np.frombuffer(pa.allocate_buffer(count), np.uint8)


def _refuse_record(cause: str) -> NoReturn:
    raise RecordError(0, cause)


def _count_fields(header: list[str], delimiter: str, first_rows: str) -> int:
    """Return the rows' field count. Either they or the header may end with a delimiter."""
    reader = csv.reader(io.StringIO(first_rows, newline=""), delimiter=delimiter)
    records = list(itertools.islice(reader, _HEADER_SEARCH_RECORD_COUNT))
    field_counts = {len(record) for record in records if "".join(record).strip("- ")}
    if len(header) not in field_counts:
        long_records = [record for record in records if len(record) == len(header) + 1]
        last_fields = {record[-1].strip() for record in long_records}
        if last_fields == {""} and not has_split_text(header, long_records):
            return len(header) + 1
        if len(header) - 1 in field_counts and not header[-1].strip():
            return len(header) - 1
    return len(header)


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
            f"{path} is neither Parquet nor {mapping.get_encoding()} text. Save a workbook as CSV, "
            "give a compressed file its extension, or set encoding, for example to utf-16."
        )
    if not match_count:
        raise InvalidRequestError(
            f"{path} has no header line with any of the columns {format_names(source_names)}. "
            "Add a header, set delimiter, or name the file's columns in a mapping file."
        )
    if len(header) > MAX_SOURCE_COLUMN_COUNT:
        raise InvalidRequestError(f"{path} has more than {MAX_SOURCE_COLUMN_COUNT} columns")
    return header, delimiter, line
