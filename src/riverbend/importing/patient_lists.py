"""Reads the identifiers of the patients whom an operator excludes."""

import re
from collections.abc import Iterable

import pyarrow as pa

from riverbend.importing.conversion import ColumnConverter
from riverbend.importing.mapping import Mapping
from riverbend.importing.texts import normalize_texts
from riverbend.model.schema import Column
from riverbend.storage.patient_exclusions import build_exclusion_list
from riverbend.system.errors import InvalidRequestError
from riverbend.system.text import quote_value

_QUOTED_PATTERN = re.compile(r'=?"((?:[^"]|"")*)"')
_DELIMITER_PATTERN = re.compile(r'[,;|\s"]')
_QUOTES = r"['`\u2018-\u201f]"
_AMBIGUOUS_PATTERN = re.compile(rf"^{_QUOTES}|{_QUOTES}$|#|^\+|^-?\d+\.(\d*[1-9]0+)?$")
_COLUMN = Column(name="patient", type="identifier", nullable=True)


def parse_patient_list(lines: Iterable[str | int]) -> bytes:
    """Return the exclusion list of lines, each of which is empty or has one identifier."""
    if isinstance(lines, str | bytes):
        raise InvalidRequestError("identifiers is one text, expected a list of identifiers")
    texts = normalize_texts(pa.array(map(str, lines), pa.string())).to_pylist()
    plain_texts, verbatim_texts = [""] * len(texts), [""] * len(texts)
    for index, text in enumerate(texts):
        if match := _QUOTED_PATTERN.fullmatch(text):
            (verbatim_texts if text[0] == "=" else plain_texts)[index] = match[1].replace('""', '"')
        elif _DELIMITER_PATTERN.search(text):
            raise _build_error(index, f"{quote_value(text)} may be several values")
        else:
            plain_texts[index] = text
        if _AMBIGUOUS_PATTERN.search(plain_texts[index].strip()):
            cause = "has a quote, comment, sign or trailing zero that the identifier may lack"
            raise _build_error(index, f"{quote_value(text)} {cause}")
    parts = [_convert_texts(plain_texts, ()), _convert_texts(verbatim_texts, (_COLUMN.name,))]
    return build_exclusion_list(pa.concat_arrays(parts))


def _convert_texts(texts: list[str], verbatim_columns: tuple[str, ...]) -> pa.Array:
    mapping = Mapping(null_values=(), verbatim_columns=verbatim_columns)
    converter = ColumnConverter(_COLUMN, mapping, delimiter=",")
    converted = converter.convert_column(pa.array(texts, pa.string()))
    for index, problem in sorted(converted.problems.items()):
        # The importer's advice follows the last semicolon, and concerns mappings.
        raise _build_error(index, problem.rsplit("; ", 1)[0])
    return converted.values.drop_null().cast(pa.string())


def _build_error(line_index: int, problem: str) -> InvalidRequestError:
    return InvalidRequestError(
        f"excluded patients, line {line_index + 1}: {problem}; write one identifier per line "
        'without a header, and as ="TEXT" if the dataset stores exactly that text'
    )
