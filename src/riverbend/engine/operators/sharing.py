"""Lets the runs of a batch compute once, within one block, the rows that no parameter affects."""

from collections.abc import Callable, Sequence
from functools import partial
from typing import Any

from riverbend.engine import _kernels as kernels
from riverbend.engine._kernels import Vector
from riverbend.engine.operators.rows import Rows, Subset, Work, apply_predicates, find_mask
from riverbend.engine.scalars.operands import Predicate
from riverbend.engine.vectors import AND


class _Entry:
    """Shared rows, and the subsets between them and the shared rows from which they derive."""

    def __init__(self, rows: Rows, sharing: "SharedRows") -> None:
        self.rows = rows
        # For the result of a filter: its rows as a mask of the filter's input, once it is needed.
        self.mask: Vector | None = None
        self.members = []
        while rows.sharing is None:
            rows.sharing = sharing
            self.members.append(rows)
            rows = rows.parent if isinstance(rows, Subset) else rows


class SharedRows:
    """The rows that one block's runs share. Rows that the next run does not read are freed."""

    def __init__(self, block: Rows, min_serial_number: int) -> None:
        """No parameter affects an operand whose serial number is below min_serial_number."""
        self._min_serial_number = min_serial_number
        self._block = block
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

    def reuse_rows(self, key: object, create: Callable[[], Rows]) -> Rows:
        """Return create(), which depends only on key and the block."""
        return self._get_entry(key, create).rows

    def _get_entry(self, key: object, create: Callable[[], Rows]) -> _Entry:
        entry = self._entries.get(key)
        if entry is None:
            entry = self._previous_entries.pop(key, None) or _Entry(create(), self)
            self._entries[key] = entry
        return entry

    def filter_rows(self, rows: Rows, predicates: Sequence[Predicate], mask: Vector | None) -> Rows:
        """Implement filter_rows for shared rows. Static predicates are tested first, and once."""
        limit = self._min_serial_number
        static = [item for item in predicates if item.serial_number < limit]
        if mask is not None or len(static) < len(predicates):
            # A computed predicate could cost more on all rows than on each run's few.
            static = [item for item in static if rows.is_stored(item.source)]
        if not static:
            return apply_predicates(rows, predicates, mask)
        entry = self._get_entry((rows, *static), partial(apply_predicates, rows, static, None))
        if mask is None and len(static) == len(predicates):
            return entry.rows
        if entry.rows is not rows:
            entry.mask = entry.mask or find_mask(entry.rows, rows)
            mask = entry.mask if mask is None else kernels.combine_bits(AND, mask, entry.mask)
        return apply_predicates(rows, [item for item in predicates if item not in static], mask)

    def end_run(self) -> None:
        """Free the vectors that only the current run could use."""
        self._block.forget_operands(self._min_serial_number)
        for entry in self._entries.values():
            for rows in entry.members:
                rows.forget_operands(self._min_serial_number)
        self._previous_entries, self._entries = self._entries, {}

    def close(self) -> None:
        """Flush the deferred work, and break the reference cycles that keep the block's vectors."""
        while self._deferred_work:
            self._deferred_work.popitem()[1].flush()
        del self._block
        self._previous_entries.clear()
