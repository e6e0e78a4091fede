"""Lets the runs of a batch compute once, within one block, what they have in common."""

from collections.abc import Callable, Sequence
from functools import partial
from operator import attrgetter
from typing import Any, NamedTuple

from riverbend.engine import _kernels as kernels
from riverbend.engine._kernels import Vector
from riverbend.engine.operators.rows import (
    Result,
    Rows,
    Subset,
    Work,
    Wrapper,
    apply_predicates,
)
from riverbend.engine.scalars.operands import Predicate
from riverbend.engine.vectors import AND

# Shared rows keep vectors for several values of a parameter, which a plan's memory bound does not
# count. Above this size, the next run computes them again.
MAX_KEPT_BYTES = 128 << 20
# The runs of a batch that have read each key, in any of its blocks.
Readers = dict[object, set[int]]


class _Entry(NamedTuple):
    """A shared result, and the rows that became shared with it."""

    result: Any
    members: list[Rows]


class SharedRows:
    """What one block's runs share. A result that the next run does not read is freed."""

    def __init__(self, block: Rows, readers: Readers) -> None:
        self._readers = readers
        self._block = block
        self._min_serial_number = 0
        self._shared_serial_numbers: set[int] = set()
        # The entries that the current run has read, and the others that the previous run read.
        self._entries: dict[object, _Entry] = {}
        self._previous_entries: dict[object, _Entry] = {}
        self._deferred_work: dict[object, Any] = {}
        block.sharing = self

    def get_deferred_work(self, key: object, create: Callable[[], Work]) -> Work:
        """Return the block's one create() for key, which close flushes."""
        work: Work | None = self._deferred_work.get(key)
        if work is None:
            work = self._deferred_work[key] = create()
        return work

    def start_run(self, min_serial_number: int) -> None:
        """No later run has an operand whose serial number is at least min_serial_number."""
        self._min_serial_number = min_serial_number

    def is_shared(self, serial_number: int) -> bool:
        """Return whether another run may have the operand or operator with serial_number."""
        if serial_number < self._min_serial_number:
            self._shared_serial_numbers.add(serial_number)
        return serial_number in self._shared_serial_numbers

    def count_readers(self, key: object) -> int:
        """Return how many runs have passed key, in this block or an earlier one."""
        readers = self._readers.setdefault(key, set())
        readers.add(self._min_serial_number)
        return len(readers)

    def has_groups(self, groups: Vector | None) -> bool:
        """Return whether groups is None, or the attribute of rows that this run has shared."""
        members = (rows for entry in self._entries.values() for rows in entry.members)
        return groups is None or any(rows.__dict__.get("groups") is groups for rows in members)

    def reuse_result(self, key: object, compute: Callable[[], Result]) -> Result:
        """Return compute(), which depends only on key and the block.

        If that is rows, or a tuple that starts with rows, they become shared.
        """
        entry = self._entries.get(key) or self._previous_entries.pop(key, None)
        if entry is None:
            entry = _Entry(compute(), [])
            rows = entry.result[0] if isinstance(entry.result, tuple) else entry.result
            while isinstance(rows, Rows) and rows is not self._block:
                rows.sharing = self
                entry.members.append(rows)
                rows = _get_input(rows)
        self._entries[key] = entry
        result: Result = entry.result
        return result

    def filter_rows(self, rows: Rows, predicates: Sequence[Predicate], mask: Vector | None) -> Rows:
        """Implement filter_rows for shared rows. Shared predicates are tested first, and once."""
        shared = [item for item in predicates if self.is_shared(item.serial_number)]
        select = partial(self._select_rows, rows, predicates, shared, mask)
        if mask is None and len(shared) == len(predicates):
            return self.reuse_result((rows, *shared), select)
        return select()

    def _select_rows(
        self,
        rows: Rows,
        predicates: Sequence[Predicate],
        shared: Sequence[Predicate],
        mask: Vector | None,
    ) -> Rows:
        # A computed predicate could cost more on all rows than on each run's few.
        stored = [item for item in shared if rows.is_stored(item.source)]
        if stored:
            # More runs have an older predicate.
            first, *others = sorted(stored, key=attrgetter("serial_number"))
            bits = rows.get_vector(first)
            for item in others:
                bits = self.reuse_result((item, rows, bits), partial(item.narrow, rows, bits))
            mask = bits if mask is None else kernels.combine_bits(AND, mask, bits)
        return apply_predicates(rows, [item for item in predicates if item not in stored], mask)

    def end_run(self) -> None:
        """Free the vectors that only the current run could use."""
        members = {rows for entry in self._entries.values() for rows in entry.members}
        for rows in (self._block, *members):
            rows.forget_operands(self._min_serial_number)
            bit_count = sum([item.length * item.bit_width for item in rows.vectors.values()])
            if bit_count > 8 * MAX_KEPT_BYTES:
                rows.forget_operands(0)
        self._previous_entries, self._entries = self._entries, {}

    def close(self) -> None:
        """Flush the deferred work, and break the reference cycles that keep the block's vectors."""
        while self._deferred_work:
            self._deferred_work.popitem()[1].flush()
        del self._block
        self._previous_entries.clear()


def _get_input(rows: Rows) -> Rows | None:
    if isinstance(rows, Subset):
        return rows.parent
    return rows.inner if isinstance(rows, Wrapper) else None
