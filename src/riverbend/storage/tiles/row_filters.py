"""Finds the rows of a segment that pass the filters of a FilteredLayout."""

import bisect
from collections.abc import Iterator, Sequence
from typing import Any

import numpy as np
from numpy.typing import NDArray

from riverbend.storage.format import StoredColumn
from riverbend.storage.tiles.filtered_layouts import FilteredLayout, RowTest, ValueSet
from riverbend.storage.tiles.sources import SourcePatients

# A column with more codes is searched for each row, and any other is looked up in a table.
_MAX_TABLE_SIZE = 1 << 20


def _encode_bounds(values: ValueSet, column: StoredColumn) -> list[int]:
    """Return the bounds of the set of the codes of values."""
    count = column.value_count
    codes = [
        bisect.bisect_left(column.dictionary, bound)
        if isinstance(bound, str)
        else min(max(bound - column.minimum, 0), count)
        for bound in values.bounds
    ]
    return codes + [count] * (len(codes) % 2 != values.has_null)


def _test_rows(patients: SourcePatients, table: str, tests: Sequence[RowTest]) -> NDArray[Any]:
    """Return a word for each row of table, whose bit i is set if the row passes tests[i]."""
    own_tests = {1 << i: dict(test.columns) for i, test in enumerate(tests) if test.table == table}
    dtype = np.min_scalar_type((1 << len(tests)) - 1)
    words = np.full(patients.count_rows(table).sum(), sum(own_tests), dtype)
    for name in sorted({name for sets in own_tests.values() for name in sets}):
        column, codes = patients.get_column(table, name), patients.read_codes(table, name)[:-1]
        bounds = {bit: _encode_bounds(x[name], column) for bit, x in own_tests.items() if name in x}
        # All codes from one start to the next pass the same tests.
        starts = np.array(sorted({0}.union(*bounds.values())))
        results = np.full(len(starts), sum(own_tests), dtype)
        for bit, items in bounds.items():
            results[np.searchsorted(items, starts, "right") % 2 == 0] ^= dtype.type(bit)
        if column.value_count < _MAX_TABLE_SIZE:
            results = np.repeat(results, np.diff(starts, append=column.value_count + 1))
        else:
            # NumPy would compare int64 with uint64 as doubles. No code reaches 2**63.
            codes = starts.searchsorted(codes.astype(np.int64), "right") - 1
        words &= results.take(codes)
    return words


def filter_rows(
    patients: SourcePatients, layout: FilteredLayout
) -> Iterator[dict[str, tuple[NDArray[Any], NDArray[Any]]]]:
    """For each partition, yield by table its rows in ascending order, and the patient of each."""
    tests, patient_count = layout.list_tests(), len(patients.is_selected)
    # By table: the rows that pass any test, with their patients and their words.
    candidates = {}
    for table, _ in layout.tables:
        words = _test_rows(patients, table, tests)
        rows = np.flatnonzero(words != 0)
        owners = np.repeat(np.arange(patient_count, dtype=np.int32), patients.count_rows(table))
        candidates[table] = rows, owners.take(rows), words.take(rows)

    def find_passing(words: NDArray[Any], alternatives: Sequence[RowTest]) -> NDArray[Any]:
        mask = sum(1 << tests.index(test) for test in set(alternatives))
        return np.flatnonzero(words & words.dtype.type(mask) != 0)

    for row_filter in layout.filters:
        is_kept, selected = patients.is_selected, {}
        for alternatives in row_filter.required_tests:
            has_row = np.zeros(patient_count, bool)
            for _, owners, words in candidates.values():
                has_row[owners.take(find_passing(words, alternatives))] = True
            is_kept = is_kept & has_row
        for table, (rows, owners, words) in candidates.items():
            indexes = find_passing(words, row_filter.tests)
            indexes = indexes[is_kept.take(owners.take(indexes))]
            selected[table] = rows.take(indexes), owners.take(indexes)
        yield selected
