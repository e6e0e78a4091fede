"""Removes the rows of the patients in an exclusion list, which is a sequence of fingerprints."""

import threading
from collections.abc import Generator, Iterable
from functools import partial

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from riverbend.model.exclusion_lists import FINGERPRINT_BYTES
from riverbend.storage.arrow_columns import Array
from riverbend.storage.identifiers import (
    fingerprint_identifiers,
    fold_identifiers,
    remove_number_formats,
)
from riverbend.system.threads import ThreadPool

_FINGERPRINT_TYPE = f">u{FINGERPRINT_BYTES}"


def build_exclusion_list(identifiers: pa.Array) -> bytes:
    """Return the exclusion list of identifiers."""
    return np.unique(_fingerprint_patients(identifiers)).astype(_FINGERPRINT_TYPE).tobytes()


def _fingerprint_patients(identifiers: pa.Array) -> Array:
    """All spellings that may be one patient, such as 7 and 007, have one fingerprint.

    Hospitals keep these for ever, so a change of this function would readmit excluded patients.
    """
    if pa.types.is_integer(identifiers.type):
        return fingerprint_identifiers(identifiers)
    encoded = identifiers.dictionary_encode()
    texts = fold_identifiers(remove_number_formats(encoded.dictionary))
    # The identifier 0 has only leading zeros.
    texts = pc.if_else(pc.equal(texts, ""), "0", texts)
    return fingerprint_identifiers(texts).take(np.asarray(encoded.indices))


class ExclusionFilter:
    """Filters the batches of all tables of a dataset, and counts what it has removed."""

    def __init__(self, exclusion_list: bytes, privacy_unit: str) -> None:
        self._fingerprints = pa.array(np.frombuffer(exclusion_list, _FINGERPRINT_TYPE).astype("u8"))
        self._privacy_unit = privacy_unit
        self._lock = threading.Lock()
        self.removed_row_count = 0
        self.matched_fingerprints: set[int] = set()

    def filter_batches(
        self, batches: Iterable[pa.RecordBatch], pool: ThreadPool
    ) -> Generator[pa.RecordBatch]:
        """Yield batches without the excluded patients' rows."""
        if len(self._fingerprints):
            yield from pool.run_tasks(partial(self._filter_batch, batch) for batch in batches)
        else:
            yield from batches

    def _filter_batch(self, batch: pa.RecordBatch) -> pa.RecordBatch:
        fingerprints = pa.array(_fingerprint_patients(batch[self._privacy_unit]))
        is_excluded = pc.is_in(fingerprints, self._fingerprints)
        with self._lock:
            self.removed_row_count += is_excluded.true_count
            self.matched_fingerprints.update(fingerprints.filter(is_excluded).unique().to_pylist())
        return batch.filter(pc.invert(is_excluded)) if is_excluded.true_count else batch
