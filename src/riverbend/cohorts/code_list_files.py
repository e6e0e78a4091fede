"""Reads a code list: a table with a column of codes, or a concept set that ATLAS exported."""

import csv
import io
import re
from pathlib import Path
from typing import TypeVar

import msgspec

from riverbend.cohorts.concept_sets import Concept, ConceptSetExpression, ConceptSetItem
from riverbend.system.errors import InvalidRequestError
from riverbend.system.text import escape_for_terminal, quote_value
from riverbend.system.toml_files import read_text

Document = TypeVar("Document")

MAX_FILE_LENGTH = 32 * 2**20
# In order of precedence, without case and punctuation. Athena's search results have `Id`.
_CONCEPT_COLUMNS = ("conceptid", "id")
_FLAG_COLUMNS = {
    "exclude": "is_excluded",
    "isexcluded": "is_excluded",
    "descendants": "include_descendants",
    "includedescendants": "include_descendants",
    "mapped": "include_mapped",
    "includemapped": "include_mapped",
}
_FLAGS = dict.fromkeys(("true", "yes", "1"), True) | dict.fromkeys(("false", "no", "0", ""), False)
_SEPARATOR_RULE = "commas must separate the columns (tabs in a .tsv file)"
_CONCEPT_ID_PATTERN = re.compile(r"0|[1-9][0-9]{0,9}")


def read_file(path: Path) -> str:
    """Return the text of a code list or a cohort definition."""
    text = read_text(path, MAX_FILE_LENGTH)
    if len(text) > MAX_FILE_LENGTH:
        raise InvalidRequestError(f"the file has more than {MAX_FILE_LENGTH:,} characters")
    return text


def decode_json(text: str, document_type: type[Document]) -> Document:
    """Return the JSON text as document_type."""
    try:
        return msgspec.json.decode(text, type=document_type, strict=False)
    except (msgspec.DecodeError, RecursionError) as error:
        cause = escape_for_terminal(str(error)[:500])
        raise InvalidRequestError(f"it is not an expression in ATLAS's JSON: {cause}") from None


def read_code_list(path: Path) -> ConceptSetExpression | tuple[str, ...]:
    """Return the concepts of the file, or its text codes if it has no concept ids."""
    text = read_file(path)
    if path.suffix.lower() == ".json":
        return decode_json(text, ConceptSetExpression)
    rows = _parse_rows(text, "\t" if path.suffix.lower() == ".tsv" else ",")
    columns = rows[min(rows)].keys()
    # Beside a column of codes, `id` may be a row number unless the file is Athena's.
    has_row_numbers = "code" in columns and "vocab" not in columns
    for name in _CONCEPT_COLUMNS[: 1 if has_row_numbers else None]:
        if name in columns:
            return ConceptSetExpression(tuple(_parse_item(*row, name) for row in rows.items()))
    if "code" not in columns:
        raise InvalidRequestError(
            "its first line must name a column concept_id, or code for text codes, and "
            + _SEPARATOR_RULE
        )
    for line_number, row in rows.items():
        if not row["code"] or any(_parse_flags(line_number, row).values()):
            raise InvalidRequestError(
                f"line {line_number} needs a code, and only a concept_id can have flags"
            )
    return tuple(row["code"] for row in rows.values())


def _parse_rows(text: str, delimiter: str) -> dict[int, dict[str, str]]:
    """Return each row by its line number, with its fields by normalized column name."""
    reader = csv.reader(io.StringIO(text), delimiter=delimiter, skipinitialspace=True, strict=True)
    try:
        lines = [(reader.line_num, [field.strip() for field in row]) for row in reader]
    except csv.Error as error:
        raise InvalidRequestError(f"line {reader.line_num}: {error}") from None
    records = {number: fields for number, fields in lines if any(fields)}
    header = [_CONCEPT_COLUMNS[0]]
    if records and not delimiter.join(records[min(records)]).isdigit():
        header = [re.sub(r"[\W_]+", "", name.lower()) for name in records.pop(min(records))]
    if not records:
        raise InvalidRequestError("it has no code below its header")
    for name in (*_CONCEPT_COLUMNS, "code", *_FLAG_COLUMNS):
        if header.count(name) > 1:
            raise InvalidRequestError(f"its header has the column {name} more than once")
    for line_number, fields in records.items():
        if len(fields) != len(header):
            raise InvalidRequestError(
                f"line {line_number} has {len(fields)} fields, expected {len(header)} as in the "
                f"header; {_SEPARATOR_RULE}, and a field that contains one needs quotes"
            )
    return {number: dict(zip(header, fields, strict=True)) for number, fields in records.items()}


def _parse_flags(line_number: int, row: dict[str, str]) -> dict[str, bool]:
    texts = {field: row[name].lower() for name, field in _FLAG_COLUMNS.items() if name in row}
    for field, text in texts.items():
        if text not in _FLAGS:
            raise InvalidRequestError(
                f"line {line_number}: {field} is {quote_value(text)}, expected true or false"
            )
    return {field: _FLAGS[text] for field, text in texts.items()}


def _parse_item(line_number: int, row: dict[str, str], column_name: str) -> ConceptSetItem:
    if not _CONCEPT_ID_PATTERN.fullmatch(text := row[column_name]):
        raise InvalidRequestError(
            f"line {line_number}: {quote_value(text)} is not a concept_id; "
            "for text codes, name the column code"
        )
    return ConceptSetItem(Concept(int(text)), **_parse_flags(line_number, row))
