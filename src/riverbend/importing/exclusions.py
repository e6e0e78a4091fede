"""Turns patients' identifiers into the tokens of an exclusion list, and filters rows by those."""

import re
from collections.abc import Generator, Iterable
from functools import partial

import numpy as np
import pyarrow as pa
from cryptography.hazmat.primitives.ciphers import Cipher, algorithms, modes

from riverbend.importing.conversion import ColumnConverter
from riverbend.importing.mapping import Mapping
from riverbend.importing.texts import normalize_texts
from riverbend.model.schema import Column
from riverbend.protocol.exclusion_calls import ExclusionList
from riverbend.storage.arrow_columns import Array
from riverbend.storage.identifiers import (
    fingerprint_identifiers,
    fold_identifiers,
    strip_uuid_punctuation,
)
from riverbend.system.errors import InvalidRequestError
from riverbend.system.text import quote_value
from riverbend.system.threads import ThreadPool

TOKEN_TYPE = np.dtype("<u8")
_QUOTED_PATTERN = re.compile(r'=?"((?:[^"]|"")*)"')
_DELIMITER_PATTERN = re.compile(r'[,;|\s"]')
_QUOTES = r"['`\u2018-\u201f]"
_AMBIGUOUS_PATTERN = re.compile(rf"^{_QUOTES}|{_QUOTES}$|#|^\+|^-?\d+\.(\d*[1-9]0+)?$")
_COLUMN = Column(name="patient", type="identifier", nullable=True)


def parse_identifiers(lines: Iterable[str | int]) -> pa.Array:
    """Return the identifiers as an import stores them. Each line is empty or has one."""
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
    return pa.concat_arrays(parts)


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


def compute_tokens(identifiers: pa.Array, key: bytes) -> Array:
    """Return a token for each identifier, equal for all spellings that may be one, as 7 and 007.

    Hospitals keep tokens for ever, so a change of this function would readmit excluded patients.
    A token is half of an AES block, which even the key cannot decrypt.
    """
    if not pa.types.is_integer(identifiers.type):
        identifiers = fold_identifiers(strip_uuid_punctuation(identifiers))
    blocks = np.zeros((len(identifiers), 2), TOKEN_TYPE)
    blocks[:, 0] = fingerprint_identifiers(identifiers)
    ciphertext = Cipher(algorithms.AES(key), modes.ECB()).encryptor().update(blocks.tobytes())
    return np.frombuffer(ciphertext, TOKEN_TYPE)[::2]


class ExclusionFilter:
    """Filters the batches of all tables of a dataset, and counts what it has removed."""

    def __init__(self, exclusion_list: ExclusionList, privacy_unit: str) -> None:
        self._key, self._privacy_unit = exclusion_list.key, privacy_unit
        self._tokens = np.sort(np.frombuffer(exclusion_list.tokens, TOKEN_TYPE))
        self._is_matched = np.zeros(len(self._tokens), bool)

    def filter_batches(
        self, batches: Iterable[pa.RecordBatch], pool: ThreadPool
    ) -> Generator[pa.RecordBatch]:
        """Yield batches without the excluded patients' rows."""
        yield from pool.run_tasks(partial(self._filter_batch, batch) for batch in batches)

    def describe_matches(self, removed_row_count: int) -> str:
        """Return the note of a finished import."""
        return (
            f"{removed_row_count:,} rows were left out, which belong to "
            f"{self._is_matched.sum():,} of the {len(self._tokens):,} excluded patients"
        )

    def _filter_batch(self, batch: pa.RecordBatch) -> pa.RecordBatch:
        if not batch.num_rows:
            return batch
        patients = batch[self._privacy_unit].dictionary_encode()
        tokens = compute_tokens(patients.dictionary, self._key)
        # A search for sorted tokens stays in the cache.
        order, indexes = tokens.argsort(), np.empty(len(tokens), np.intp)
        indexes[order] = self._tokens.searchsorted(tokens[order])
        is_excluded = self._tokens.take(indexes, mode="clip") == tokens
        self._is_matched[indexes[is_excluded]] = True
        is_kept = ~is_excluded.take(np.asarray(patients.indices))
        return batch.filter(is_kept) if is_excluded.any() else batch
