"""Reads the valid rows of one table's files, and stops at or counts the invalid ones."""

import contextlib
import csv
import functools
import lzma
import zipfile
import zlib
import zoneinfo
from collections.abc import Callable, Generator, Iterator
from dataclasses import dataclass, field
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from riverbend.importing.conversion import ColumnConverter
from riverbend.importing.csv_source import CsvSource
from riverbend.importing.distinct_values import match_texts
from riverbend.importing.evidence import Evidence, TableEvidence
from riverbend.importing.files import DataFile, check_equal_files
from riverbend.importing.mapping import Mapping
from riverbend.importing.parquet_source import PARQUET_MAGIC, ParquetSource
from riverbend.importing.sources import (
    MAX_PROBLEM_COUNT,
    RecordError,
    SourceChunk,
    UnreadableFileError,
    format_names,
    list_unused_names,
    normalize_name,
)
from riverbend.importing.texts import group_spellings, is_code, list_restored_numbers
from riverbend.model.schema import Schema
from riverbend.system.errors import InvalidRequestError
from riverbend.system.text import escape_for_terminal, quote_value
from riverbend.system.threads import ThreadPool

_READ_ERRORS = (
    OSError,
    EOFError,
    UnicodeError,
    NotImplementedError,
    csv.Error,
    lzma.LZMAError,
    zlib.error,
    zipfile.BadZipFile,
    zoneinfo.ZoneInfoNotFoundError,
    pa.ArrowException,
)
_TRUNCATION = (
    ". No line break follows this row, so the file may be truncated; export it again, or add the "
    "line break if it is complete."
)

# A position within a chunk, and the text that follows it in a message.
_Problem = tuple[int, str]


@dataclass
class _ConvertedChunk:
    file: "_FileReader"
    byte_count: int
    end_position: int = 0
    rows: pa.RecordBatch = None
    skipped_row_count: int = 0
    has_malformed_records: bool = False
    problems: list[_Problem] = field(default_factory=list)
    # These stop the import even if rows may be skipped.
    fatal_problems: list[_Problem] = field(default_factory=list)
    # The distinct values of each text column.
    texts: dict[str, pa.Array] = field(default_factory=dict)


class TableReader:
    """The files of one table. The header of each is checked before any row is read."""

    def __init__(
        self, files: list[DataFile], schema: Schema, mapping: Mapping, may_skip: bool
    ) -> None:
        self._may_skip = may_skip
        self._evidence = evidence = {
            column.name: TableEvidence(ColumnConverter(column, mapping).read_values)
            for column in schema.columns
        }
        self._files = [_FileReader(file, schema, mapping, evidence) for file in files]
        self._texts: dict[str, set[str]] = {
            column.name: set()
            for column in schema.columns
            if column.type == "text"
            and not (column.values or mapping.is_verbatim(column))
            and (column.import_rules.allows_other_text or not column.pattern)
        }
        self._patterns = {column.name: column.pattern for column in schema.columns}
        self.byte_count = sum(file.byte_count for file in self._files)
        self.row_count = 0
        self.skipped_row_count = 0
        self.problems: list[str] = []
        paths_by_note = {note: f.source.path for f in reversed(self._files) for note in f.notes}
        self.notes = [f"{path}: {note}" for note, path in paths_by_note.items()]
        self.notes += [f"{f.source.path}: {note}" for f in self._files for note in f.source.notes]

    def read_rows(
        self, pool: ThreadPool, on_bytes: Callable[[int], None]
    ) -> Generator[pa.RecordBatch]:
        """Yield the valid rows. on_bytes receives the size of each part of the input."""
        positions = {file: file.source.first_position for file in self._files}
        byte_counts, row_counts = dict.fromkeys(self._files, 0), dict.fromkeys(self._files, 0)
        tasks = (task for file in self._files for task in file.list_tasks(self._has_na_marker))
        chunks, malformed_files = pool.run_tasks(tasks), set[_FileReader]()
        with contextlib.closing(tasks), contextlib.closing(chunks):
            for chunk in chunks:
                self._add_problems(chunk, positions[chunk.file])
                positions[chunk.file] += chunk.end_position
                malformed_files.update([chunk.file] * chunk.has_malformed_records)
                self.row_count += chunk.rows.num_rows
                row_counts[chunk.file] += chunk.rows.num_rows
                for name, texts in self._texts.items():
                    texts.update(chunk.texts[name].to_numpy(zero_copy_only=False))
                yield chunk.rows
                on_bytes(chunk.byte_count - byte_counts[chunk.file])
                byte_counts[chunk.file] = chunk.byte_count
        on_bytes(self.byte_count - sum(byte_counts.values()))
        if self.skipped_row_count and not self.row_count:
            raise InvalidRequestError(f"every row is invalid. The first: {self.problems[0]}")
        # Otherwise one patient's row could make all of such a file's rows valid.
        for file in (file for file in self._files if file in malformed_files):
            if not row_counts[file]:
                raise InvalidRequestError(
                    f"{file.source.path}: no row is valid, and some lack the header's number of "
                    "fields; export the file again, or remove it"
                )
        # Parts without rows are often equal, and so can be two parts of one row.
        check_equal_files(
            [(file.data_file, count) for file, count in row_counts.items() if count > 1]
        )
        self._check_spellings()
        self._note_other_texts()
        converters = [item for file in self._files for item in file.converters.items()]
        if names := sorted({name for name, item in converters if item.has_unconverted_times}):
            self.notes.append(
                f"time_zone did not convert the times without a zone in {format_names(names)}, "
                "which count as local; if they are UTC, list those columns in utc_columns"
            )

    def _has_na_marker(self, marker: str) -> bool:
        return any(file.has_na_marker(marker) for file in self._files if file.source.delimiter)

    def _add_problems(self, chunk: _ConvertedChunk, first_position: int) -> None:
        def describe_problem(problem: _Problem) -> str:
            source, (position, text) = chunk.file.source, problem
            return f"{source.path}, {source.position_name} {first_position + position}{text}"

        if fatal_problems := chunk.fatal_problems + ([] if self._may_skip else chunk.problems):
            raise InvalidRequestError(describe_problem(min(fatal_problems)))
        self.problems += map(describe_problem, sorted(chunk.problems))
        del self.problems[MAX_PROBLEM_COUNT:]
        self.skipped_row_count += chunk.skipped_row_count

    def _check_spellings(self) -> None:
        """Refuse one code in several spellings. In other text, case can matter, as in mm and mM."""
        for name, texts in self._texts.items():
            groups = group_spellings(texts)
            if any(text.isdecimal() for group in groups for text in group):
                groups = group_spellings(texts - list_restored_numbers(self._evidence[name]))
            if codes := next((group for group in groups if any(map(is_code, group))), None):
                raise InvalidRequestError(
                    f"column {name} has the spellings {format_names(codes)}, of which a filter "
                    "would find one. Declare the codes' pattern in the schema; or in a mapping, "
                    f"translate them under [values.{name}] or list the column in verbatim_columns."
                )
            if groups:
                self.notes.append(
                    f"column {name} has texts that differ only in letter case, such as "
                    f"{format_names(groups[0])}; they stay distinct"
                )

    def _note_other_texts(self) -> None:
        """Note the texts that only allows_other_text admits, since filters on codes miss them."""
        for name in filter(self._patterns.get, self._texts):
            texts = pa.array(self._texts[name], pa.string()).drop_null()
            others = texts.filter(pc.invert(match_texts(texts, self._patterns[name])))
            if len(others):
                self.notes.append(
                    f"column {name} has {len(others):,} of {len(texts):,} distinct texts outside "
                    f"its pattern, such as {quote_value(pc.min(others).as_py())}; they stay as "
                    "they are"
                )


class _FileReader:
    """One file, with the converters of its columns."""

    def __init__(
        self, file: DataFile, schema: Schema, mapping: Mapping, evidence: dict[str, TableEvidence]
    ) -> None:
        source_names = mapping.get_source_names(schema)
        partitions = {normalize_name(name): text for name, text in file.partition_values.items()}
        defaults = {
            name: partitions[normalize_name(source_name)]
            for name, candidates in source_names.items()
            for source_name in reversed(candidates)
            if normalize_name(source_name) in partitions
        }
        optional_names = {*defaults, *mapping.constants}
        self._text_names = {column.name for column in schema.columns if column.type == "text"}
        with _translate_read_errors(file.path), file.path.open("rb") as stream:
            self.byte_count = file.path.stat().st_size
            self.source = (
                ParquetSource(
                    file.path,
                    source_names,
                    optional_names,
                    self._text_names,
                    bool(mapping.time_zone),
                )
                if stream.read(len(PARQUET_MAGIC)) == PARQUET_MAGIC
                else CsvSource(
                    file.path, source_names, optional_names, mapping, schema.privacy_unit
                )
            )
        used_values = {
            name: text for name, text in defaults.items() if name not in self.source.column_indexes
        }
        self.data_file = DataFile(file.path, used_values)
        self.converters: dict[str, ColumnConverter] = {}
        self.has_na_marker = functools.cache(self._find_na_marker)
        self._schema = schema
        self._mapping = mapping
        self._constant_texts = {name: str(value) for name, value in mapping.constants.items()}
        self._constant_texts |= used_values
        self._evidence = {
            name: Evidence(table, functools.partial(self._list_column_readers, name))
            for name, table in evidence.items()
        }
        unused_names = list_unused_names(self.source.header, self.source.column_indexes)
        known_names = {normalize_name(name) for names in source_names.values() for name in names}
        unused_names += [n for n in file.partition_values if normalize_name(n) not in known_names]
        self.notes = [f"ignored the columns {format_names(unused_names)}"] if unused_names else []
        if names := [name for name in mapping.constants if name in self.source.column_indexes]:
            self.notes.append(f"read the columns {format_names(names)} in place of their constants")

    def list_tasks(
        self, has_table_na_marker: Callable[[str], bool]
    ) -> Iterator[Callable[[], _ConvertedChunk]]:
        """Yield a function for each chunk, which converts it."""
        constants = {name: self._convert_constant(name) for name in self._constant_texts}
        self.converters = {
            name: ColumnConverter(
                self._schema.get_column(name),
                self._mapping,
                self.source.delimiter,
                self._evidence[name],
                has_table_na_marker,
            )
            for name in self.source.column_indexes
        }
        with _translate_read_errors(self.source.path):
            for chunk in self.source.read_chunks():
                yield functools.partial(self._convert_chunk, constants, chunk)

    def _convert_constant(self, name: str) -> pa.Array:
        column = self._schema.get_column(name)
        converter = ColumnConverter(column, self._mapping, evidence=self._evidence[name])
        constant = converter.convert_column(pa.array([self._constant_texts[name]]))
        if constant.problems:
            raise InvalidRequestError(
                f"{self.source.path}, constant {name}: {constant.problems[0]}"
            )
        return constant.values

    def _find_na_marker(self, marker: str) -> bool:
        return any(
            pc.equal(values.cast(pa.binary()), marker.encode()).true_count
            for columns in self._read_columns()
            for name, values in columns.items()
            if name not in self._text_names
        )

    def _list_column_readers(self, name: str) -> Iterator[Callable[[], pa.Array]]:
        with _translate_read_errors(self.source.path):
            for chunk in self.source.read_chunks():
                yield functools.partial(self._read_column, name, chunk)

    def _read_column(self, name: str, chunk: SourceChunk) -> pa.Array:
        # The task of a faulty chunk reports its RecordError.
        with _translate_read_errors(self.source.path), contextlib.suppress(RecordError):
            batch = chunk.read_batch()
            if name not in batch.columns:
                return pa.repeat(self._constant_texts[name], len(batch.positions))
            return batch.columns[name]
        return pa.array([], pa.string())

    def _read_columns(self) -> Iterator[dict[str, pa.Array]]:
        # The task of the faulty chunk reports its error.
        with contextlib.suppress(RecordError):
            for chunk in self.source.read_chunks():
                yield chunk.read_batch().columns

    def _convert_chunk(self, constants: dict[str, pa.Array], chunk: SourceChunk) -> _ConvertedChunk:
        source, result = self.source, _ConvertedChunk(self, chunk.byte_count)
        with _translate_read_errors(source.path):
            try:
                batch = chunk.read_batch()
            except RecordError as error:
                result.fatal_problems.append((error.position, f": {error}"))
                return result
            columns = {
                name: self.converters[name].convert_column(a) for name, a in batch.columns.items()
            }
        is_valid = np.ones(len(batch.positions), bool)
        problems = {position: f": {cause}" for position, cause in batch.malformed_records}
        for name, column in columns.items():
            is_valid[column.invalid_rows] = False
            source_name = escape_for_terminal(source.header[source.column_indexes[name]].strip())
            for row, cause in column.problems.items():
                problem = int(batch.positions[row]), f", column {source_name}: {cause}"
                problems.setdefault(*problem)
                if row == column.ambiguous_row:
                    result.fatal_problems.append(problem)
        if (position := batch.unterminated_position) is not None and position in problems:
            problems[position] += _TRUNCATION
            result.fatal_problems.append((position, problems[position]))
        arrays = {name: column.values for name, column in columns.items()}
        for name, value in constants.items():
            if name not in arrays:
                arrays[name] = value.take(np.zeros(len(is_valid), np.int8))
        rows = pa.RecordBatch.from_pydict(arrays)
        result.rows = rows if is_valid.all() else rows.filter(is_valid)
        for name in self._text_names:
            texts = result.rows[name]
            is_whole = result.rows is rows and len(rows)
            result.texts[name] = (
                texts.dictionary if is_whole else texts.unique().dictionary_decode().drop_null()
            )
        result.has_malformed_records = bool(batch.malformed_record_count)
        result.end_position = batch.end_position
        result.problems = list(problems.items())
        result.skipped_row_count = len(rows) - len(result.rows) + batch.malformed_record_count
        return result


def has_table_columns(file: DataFile, schema: Schema, mapping: Mapping) -> bool:
    """Return whether file can be opened as a part of the table schema."""
    try:
        _FileReader(file, schema, mapping, {})
    except UnreadableFileError:
        raise
    except InvalidRequestError:
        return False
    return True


@contextlib.contextmanager
def _translate_read_errors(path: Path) -> Iterator[None]:
    try:
        yield
    except _READ_ERRORS as error:
        cause = escape_for_terminal(str(error)[:300])
        is_other_format = isinstance(error, UnicodeError | csv.Error)
        error_type = InvalidRequestError if is_other_format else UnreadableFileError
        raise error_type(f"cannot read {path}: {cause}") from None
