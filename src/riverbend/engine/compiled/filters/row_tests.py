"""Combines sets of values and tests of rows. Each result has at least the rows of the exact one."""

import bisect
import collections
import itertools
import math
import sys
from collections.abc import Iterable, Sequence
from typing import Any

from riverbend.model.schema import Column, Schema
from riverbend.storage.tiles.filtered_layouts import RowTest, ValueSet

# A row passes if it passes any of them.
Tests = tuple[RowTest, ...]
_MAX_TEST_COUNT, _MAX_BOUND_COUNT = 8, 1024
# No stored value of any type but text is below this.
MIN_INTEGER = -(2**63)
# The guessed shares of the rows: with NULL in a nullable column, with one first letter of a text,
# and with one code of a large vocabulary.
_NULL_SHARE, _LETTER_SHARE, _CODE_SHARE = 0.6, 0.08, 0.01
_MAX_UNIFORM_VALUE_COUNT = 1 << 16


def create_set(intervals: Iterable[tuple[Any, Any]], has_null: bool = False) -> ValueSet:
    """Return the union of intervals. Each excludes its end, which is None if it has none."""
    bounds: list[Any] = []
    for start, end in sorted(intervals, key=lambda item: item[0]):
        if end is not None and start >= end:
            continue
        if not bounds or (bounds[-1] is not None and bounds[-1] < start):
            bounds += start, end
        elif bounds[-1] is not None and (end is None or bounds[-1] < end):
            bounds[-1] = end
    return ValueSet(tuple(bound for bound in bounds if bound is not None), has_null)


def list_intervals(values: ValueSet) -> list[tuple[Any, Any]]:
    """Return the arguments of create_set that give values."""
    return list(itertools.zip_longest(values.bounds[::2], values.bounds[1::2]))


def get_successor(value: Any) -> Any:
    """Return the least text or integer that is above value."""
    return value + ("\0" if isinstance(value, str) else 1)


def get_prefix_end(prefix: str) -> str | None:
    """Return the least text that is above all texts with prefix, or None if there is none."""
    if not (stem := prefix.rstrip(chr(sys.maxunicode))):
        return None
    # No text has a surrogate.
    return stem[:-1] + ("\ue000" if stem[-1] == "\ud7ff" else chr(ord(stem[-1]) + 1))


def has_value(values: ValueSet, value: Any) -> bool:
    """Tell whether value, which is not NULL, is in values."""
    return bisect.bisect_right(values.bounds, value) % 2 == 1


def unite_sets(sets: Sequence[ValueSet]) -> ValueSet:
    """Return the union of sets."""
    intervals = (interval for item in sets for interval in list_intervals(item))
    return create_set(intervals, any(item.has_null for item in sets))


def intersect_sets(left: ValueSet, right: ValueSet) -> ValueSet:
    """Return the intersection of both sets."""
    bounds: list[Any] = []
    for bound in sorted({*left.bounds, *right.bounds}):
        if (has_value(left, bound) and has_value(right, bound)) != len(bounds) % 2:
            bounds.append(bound)
    return ValueSet(tuple(bounds), left.has_null and right.has_null)


def create_test(table: str, sets: dict[str, ValueSet]) -> Tests:
    """Return the test for sets, which are by column, or no test if one of them is empty."""
    if not all(item.bounds or item.has_null for item in sets.values()):
        return ()
    # Without a long list of codes, a description stays small.
    items = ((name, x) for name, x in sorted(sets.items()) if len(x.bounds) <= _MAX_BOUND_COUNT)
    return (RowTest(table, tuple(items)),)


def merge_tests(tests: Sequence[RowTest]) -> RowTest:
    """Return one test for tests, which are of one table."""
    columns = [dict(test.columns) for test in tests]
    names = set(columns[0]).intersection(*columns)
    return create_test(tests[0].table, {x: unite_sets([y[x] for y in columns]) for x in names})[0]


def implies_test(test: RowTest, other: RowTest) -> bool:
    """Tell whether each set of other contains that of test."""
    sets = dict(test.columns)
    return test.table == other.table and all(
        name in sets and intersect_sets(sets[name], item) == sets[name]
        for name, item in other.columns
    )


def unite_tests(alternatives: Iterable[Tests]) -> Tests:
    """Return the tests for the rows that pass any of alternatives."""
    groups = collections.defaultdict[object, list[RowTest]](list)
    for test in dict.fromkeys(test for tests in alternatives for test in tests):
        # Tests of one and the same column merge without any loss.
        groups[(test.table, test.columns[0][0]) if len(test.columns) == 1 else test].append(test)
    tests = [merge_tests(items) if items[1:] else items[0] for items in groups.values()]
    if len(tests) > _MAX_TEST_COUNT:
        tables = dict.fromkeys(test.table for test in tests)
        return tuple(merge_tests([x for x in tests if x.table == table]) for table in tables)
    kept: list[RowTest] = []
    for test in tests:
        if not any(implies_test(test, other) for other in kept):
            kept = [*(other for other in kept if not implies_test(other, test)), test]
    return tuple(kept)


def intersect_tests(left: Tests, right: Tests) -> Tests:
    """Return the tests for the rows that pass both left and right, which are of one table."""

    def intersect_pair(first: RowTest, second: RowTest) -> Tests:
        sets = dict(first.columns)
        for name, item in second.columns:
            sets[name] = intersect_sets(sets[name], item) if name in sets else item
        return create_test(first.table, sets)

    return unite_tests(itertools.starmap(intersect_pair, itertools.product(left, right)))


def count_copies(partitions: Sequence[Tests]) -> int:
    """Return a bound on the number of partitions whose tests one row passes."""
    counts = [1]
    for table in {test.table for tests in partitions for test in tests}:
        groups = ([test for test in tests if test.table == table] for tests in partitions)
        merged = [dict(merge_tests(tests).columns) for tests in groups if tests]
        overlaps = [len(merged)]
        for name in set(merged[0]).intersection(*merged):
            sets = [columns[name] for columns in merged]
            changes = sorted((x, 1 - i % 2 * 2) for item in sets for i, x in enumerate(item.bounds))
            depths = itertools.accumulate(change for _, change in changes)
            overlaps.append(max([sum(item.has_null for item in sets), *depths]))
        counts.append(min(overlaps))
    return max(counts)


def _guess_set_share(values: ValueSet, column: Column) -> float:
    intervals, share = list_intervals(values), 0.0
    value_count = column.maximum - column.minimum + 1
    if column.values:
        share = sum(has_value(values, item) for item in column.values) / len(column.values)
    elif column.type == "text":
        for start, end in intervals:
            is_letter = len(start) == 1 or start[:1] != (end or "")[:1]
            share += 1 if not (start and end) else _LETTER_SHARE if is_letter else _CODE_SHARE
    else:
        limit = column.maximum + 1
        for start, end in intervals:
            count = min(limit if end is None else end, limit) - max(start, column.minimum)
            min_share = _CODE_SHARE * (value_count > _MAX_UNIFORM_VALUE_COUNT and count > 0)
            share += max(count / value_count, min_share)
    null_share = _NULL_SHARE * column.nullable
    return min(share, 1) * (1 - null_share) + null_share * values.has_null


def guess_share(tests: Tests, schema: Schema) -> float:
    """Return a guess of the share of the rows of the tests' tables that pass, from schema alone."""
    shares = collections.defaultdict[str, float](float)
    for test in tests:
        get_column = schema.get_table(test.table).get_column
        share = math.prod(_guess_set_share(item, get_column(name)) for name, item in test.columns)
        shares[test.table] += share * (1 - shares[test.table])
    return sum(shares.values()) / max(len(shares), 1)
