"""Verifies belongs_to_patient: that no value of such an identifier occurs for two patients.

A schema is public, so no one patient may decide what it says. An identifier loses the key only if
it would still be shared without any one patient. If it is shared because of one patient, the input
is refused. Thus two accepted inputs that differ in one patient get the same schema.
The same rule applies to the schema's compares_identifiers.
"""

import functools
import os
import threading
from collections.abc import Callable, Iterable
from typing import IO

import numpy as np
import pyarrow as pa
from msgspec.structs import replace

from riverbend.model.schema import Schema
from riverbend.storage.arrow_columns import Array
from riverbend.storage.declarations import clear_declarations
from riverbend.storage.identifiers import fingerprint_identifiers
from riverbend.storage.sorting import mark_changes, sort_rows
from riverbend.storage.values import EncodedRows
from riverbend.system.errors import InvalidRequestError
from riverbend.system.text import quote_value
from riverbend.system.threads import ThreadPool

_PARTITION_BITS = 8
_PARTITION_COUNT = 1 << _PARTITION_BITS
# A pair is the fingerprint of an identifier's value, and that of its patient.
_PAIR_BYTES = 16
# Small partitions are read together, up to about this size.
_TASK_BYTES = 4 << 20
_ORDER_CONFLICT = (
    "two values, such as 9 and 10, that an identifier column of integers and one with text order "
    "differently"
)


class SharedIdentifierCheck:
    """Partitions pairs by value through a temporary file, for input that is larger than memory."""

    def __init__(self, file: IO[bytes], schema: Schema) -> None:
        self._file = file
        self._schema = schema
        self._lock = threading.Lock()
        # By column name, for each run the file position of each partition and of its end.
        self._byte_offsets: dict[str, list[Array]] = {}

    def add_rows(self, table: Schema, rows: EncodedRows) -> None:
        """Record rows of table, on any thread. Columns of one name are checked together."""
        for name in table.list_patient_identifiers():
            values, patients = map(fingerprint_identifiers, _select_pairs(table, rows, name))
            partitions = (values >> np.uint64(64 - _PARTITION_BITS)).astype(np.uint8)
            pairs = np.stack([values, patients], 1).take(partitions.argsort(kind="stable"), 0)
            offsets = np.append(0, np.bincount(partitions, minlength=_PARTITION_COUNT).cumsum())
            with self._lock:
                runs = self._byte_offsets.setdefault(name, [])
                runs.append(self._file.tell() + offsets * _PAIR_BYTES)
                self._file.write(pairs.ravel().data)

    def verify_schema(
        self, read_rows: Callable[[Schema], Iterable[EncodedRows]], pool: ThreadPool
    ) -> Schema:
        """Return the schema, with belongs_to_patient only where it is true of the recorded rows.

        read_rows returns the rows of a table again, for the message of a refusal.
        """
        self._file.flush()
        shared_names = set()
        for name, runs in sorted(self._byte_offsets.items()):
            values = self._find_values_of_one_patient(np.array(runs), pool)
            if values is None:
                shared_names.add(name)
            elif len(values):
                self._refuse_shared_values(name, values, read_rows)
        return clear_declarations(self._schema, shared_names)

    def _find_values_of_one_patient(self, byte_offsets: Array, pool: ThreadPool) -> Array | None:
        """Return the shared fingerprints, or None if some stay shared without any one patient."""
        byte_count = int((byte_offsets[:, -1] - byte_offsets[:, 0]).sum())
        step = max(_PARTITION_COUNT * _TASK_BYTES // max(byte_count, 1), 1)
        tasks = (
            functools.partial(
                self._read_shared_pairs,
                byte_offsets[:, [start, min(start + step, _PARTITION_COUNT)]],
            )
            for start in range(0, _PARTITION_COUNT, step)
        )
        pairs, is_one_patient = np.empty((0, 2), np.uint64), True
        for new_pairs in pool.run_tasks(tasks):
            if is_one_patient and len(new_pairs):
                pairs = np.concatenate([pairs, new_pairs])
                # Each value has at least two patients, so this holds only if each has her and one.
                _, counts = np.unique(pairs[:, 1], return_counts=True)
                is_one_patient = 2 * counts.max() == len(pairs)
        return pairs[:, 0] if is_one_patient else None

    def _read_shared_pairs(self, extents: Array) -> Array:
        """Return the distinct pairs in extents whose value has several patients."""
        chunks = (os.pread(self._file.fileno(), end - start, start) for start, end in extents)
        pairs = np.frombuffer(b"".join(chunks), np.uint64).reshape(-1, 2)
        if mark_changes(np.sort(pairs[:, 0])).all():
            return pairs[:0].copy()
        pairs = pairs.take(sort_rows([pairs[:, 0], pairs[:, 1]]), 0)
        pairs = pairs[mark_changes(pairs[:, 0]) | mark_changes(pairs[:, 1])]
        is_first = mark_changes(pairs[:, 0])
        shared_pairs: Array = pairs[~(is_first & np.append(is_first[1:], True))]
        return shared_pairs

    def _refuse_shared_values(
        self, name: str, fingerprints: Array, read_rows: Callable[[Schema], Iterable[EncodedRows]]
    ) -> None:
        """Raise InvalidRequestError, unless fingerprints are only collisions of distinct values."""
        patients_by_value: dict[str, str] = {}
        for table in self._schema.list_tables():
            for rows in read_rows(table) if name in table.list_patient_identifiers() else ():
                values, patients = _select_pairs(table, rows, name)
                for row in np.flatnonzero(np.isin(fingerprint_identifiers(values), fingerprints)):
                    value, patient = str(values[row]), str(patients[row])
                    if (other := patients_by_value.setdefault(value, patient)) != patient:
                        raise InvalidRequestError(
                            f"{name} {quote_value(value)} occurs for {table.privacy_unit} "
                            f"{' and '.join(map(quote_value, sorted((other, patient))))}, but the "
                            "schema declares belongs_to_patient. Correct those rows or, if "
                            f"patients can share a {name}, remove that key from the schema."
                        )


def verify_comparisons(schema: Schema, conflicting_patients: list[str]) -> Schema:
    """Return schema, without compares_identifiers if compute_sort_keys has found conflicts."""
    if schema.compares_identifiers and len(conflicting_patients) == 1:
        raise InvalidRequestError(
            f"{schema.privacy_unit} {quote_value(conflicting_patients[0])} has {_ORDER_CONFLICT}. "
            "Set compares_identifiers = false in the schema."
        )
    return replace(schema, compares_identifiers=False) if conflicting_patients else schema


def describe_shared_identifiers(declared: Schema, verified: Schema) -> list[str]:
    """Return a note on each key that the checks of this module have changed."""
    declared_names, verified_names = (
        {name for table in schema.list_tables() for name in table.list_patient_identifiers()}
        for schema in (declared, verified)
    )
    notes = [
        f"different patients have the same {name}, so the dataset's schema has no "
        f"belongs_to_patient for it: SQL must join, group and count it with {declared.privacy_unit}"
        for name in sorted(declared_names - verified_names)
    ]
    if declared.compares_identifiers != verified.compares_identifiers:
        notes.append(
            f"patients have {_ORDER_CONFLICT}, so the dataset's schema has compares_identifiers = "
            "false: SQL cannot compare identifiers of different names"
        )
    return notes


def _select_pairs(table: Schema, rows: EncodedRows, name: str) -> tuple[pa.Array, pa.Array]:
    """Return the values of the column name that are not NULL, and their patients."""
    values, patients = rows.identifiers[name], rows.identifiers[table.privacy_unit]
    if values.null_count:
        return values.drop_null(), patients.filter(values.is_valid())
    return values, patients
