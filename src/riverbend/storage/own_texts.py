"""Refuses a patient with many texts that no other patient has. See docs/privacy.md#answer-time.

Each such text adds an entry to every lookup table over its column, and padding hides the time of
MAX_OWN_TEXT_COUNT of them.
"""

import contextlib
from functools import partial

import numpy as np

from riverbend.query.limits import MAX_OWN_TEXT_COUNT
from riverbend.storage.arrow_columns import Array
from riverbend.storage.identifiers import hash_identifiers
from riverbend.storage.spill import BUCKET_COUNT, RowSpill, read_spilled_rows
from riverbend.system.errors import InvalidRequestError
from riverbend.system.text import quote_value
from riverbend.system.threads import ThreadPool

# The rows that are read at once.
_CHUNK_ROW_COUNT = 1 << 18
# In place of the hash of a text's only patient.
_NO_PATIENT, _SEVERAL_PATIENTS = np.uint64(0), np.uint64(1)


def check_own_texts(spill: RowSpill, pool: ThreadPool) -> None:
    """Raise InvalidRequestError if one patient alone has too many texts of a column."""
    schema, numbers = spill.encoder.schema, spill.encoder.value_numbers
    owners = {
        column.name: np.full(len(numbers[column.name]) + 1, _NO_PATIENT)
        for column in schema.columns
        if column.type == "text" and not column.values
        if min(len(numbers[column.name]), spill.slot_row_counts.max()) > MAX_OWN_TEXT_COUNT
    }
    if not owners:
        return
    step = max(BUCKET_COUNT * _CHUNK_ROW_COUNT // int(spill.bucket_row_counts.sum()), 1)
    chunks = (range(BUCKET_COUNT)[start : start + step] for start in range(0, BUCKET_COUNT, step))
    results = pool.run_tasks(partial(_find_owners, spill, [*owners], chunk) for chunk in chunks)
    with contextlib.closing(results):
        for chunk_owners in results:
            for known, found in zip(owners.values(), chunk_owners, strict=True):
                # All rows of a patient are in one chunk.
                found[(found != _NO_PATIENT) & (known != _NO_PATIENT)] = _SEVERAL_PATIENTS
                np.copyto(known, found, where=found != _NO_PATIENT)
            if all(len(_list_own_numbers(item)) <= MAX_OWN_TEXT_COUNT for item in owners.values()):
                return
    for name, known in owners.items():
        own_numbers = _list_own_numbers(known)
        _, indexes, counts = np.unique(known[own_numbers], return_index=True, return_counts=True)
        if counts.max(initial=0) > MAX_OWN_TEXT_COUNT:
            example = [*numbers[name]][own_numbers[indexes[counts.argmax()]] - 1]
            raise InvalidRequestError(
                f"one patient has {counts.max()} values of {name} in {schema.table} that no other "
                f"patient has, such as {quote_value(example)}, and the limit is "
                f"{MAX_OWN_TEXT_COUNT}, since answer times could reveal her; list the column's "
                "values in the schema, declare it as an identifier, or leave it out"
            )


def _find_owners(spill: RowSpill, column_names: list[str], buckets: range) -> list[Array]:
    """Return, by column and number of a text, the hash of its only patient in buckets."""
    schema, arrays = spill.encoder.schema, []
    rows = read_spilled_rows(spill.locate_buckets(buckets), schema)
    # The set bit keeps a hash apart from the two markers.
    hashes = hash_identifiers(rows.identifiers[schema.privacy_unit]) | np.uint64(2)
    for name in column_names:
        numbers = rows.codes[name]
        owners = np.full(len(spill.encoder.value_numbers[name]) + 1, _NO_PATIENT)
        owners[numbers] = hashes
        owners[numbers[owners[numbers] != hashes]] = _SEVERAL_PATIENTS
        arrays.append(owners)
    return arrays


def _list_own_numbers(owners: Array) -> Array:
    """Return the numbers of the texts that at most one patient has. Number 0 is NULL."""
    return np.flatnonzero(owners[1:] != _SEVERAL_PATIENTS) + 1
