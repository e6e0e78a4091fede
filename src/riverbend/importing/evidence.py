"""Settles an ambiguous value, such as 01/02/2024, by the other values of its column.

Facts are summed over whole files, so the order of rows and the chunk boundaries change no decision.
A proof holds only in its own file, since another program may have written the next one. A decision
from the absence or the frequency of values considers all files of the table, so that a division
into files cannot reverse it.

One patient's rows must not change how another's are read. So a further fact may turn a refusal into
a reading or a reading into a refusal, but never one reading into another.
"""

import functools
import threading
from collections import Counter
from collections.abc import Callable, Iterable
from typing import Any

import pyarrow as pa

from riverbend.importing.distinct_values import DistinctValues
from riverbend.system.cores import count_cores
from riverbend.system.threads import open_thread_pool

# Returns the facts that one chunk shows, or their counts. Only a bounded number may exist.
FactFinder = Callable[[DistinctValues], Iterable[Any]]
# A scan needs its own threads, because those of the import wait for it, each with a chunk.
_MAX_SCAN_THREAD_COUNT = 4


class _FactCounter:
    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._counts_by_name: dict[str, Counter[Any]] = {}

    def count_facts(self, find_facts: FactFinder) -> Counter[Any]:
        """Return the sum of find_facts over all chunks, cached by the name of find_facts."""
        with self._lock:
            if find_facts.__qualname__ not in self._counts_by_name:
                counts: Counter[Any] = Counter()
                for facts in self._list_facts(find_facts):
                    counts.update(facts)
                self._counts_by_name[find_facts.__qualname__] = counts
            return self._counts_by_name[find_facts.__qualname__]

    def _list_facts(self, find_facts: FactFinder) -> Iterable[Iterable[Any]]:
        raise NotImplementedError


class TableEvidence(_FactCounter):
    """One column in all files of a table."""

    def __init__(self, read_values: Callable[[pa.Array], DistinctValues]) -> None:
        """read_values must not use this evidence, or it would wait for the scan that calls it."""
        super().__init__()
        self.read_values = read_values
        self.files: list[Evidence] = []

    def _list_facts(self, find_facts: FactFinder) -> Iterable[Iterable[Any]]:
        return (file.count_facts(find_facts) for file in self.files)


class Evidence(_FactCounter):
    """One column of one file. It adds itself to table."""

    def __init__(
        self,
        table: TableEvidence,
        list_readers: Callable[[], Iterable[Callable[[], pa.Array]]],
    ) -> None:
        super().__init__()
        self._list_readers = list_readers
        self.table = table
        table.files.append(self)

    def _list_facts(self, find_facts: FactFinder) -> Iterable[Iterable[Any]]:
        def scan_chunk(read_chunk: Callable[[], pa.Array]) -> Iterable[Any]:
            return find_facts(self.table.read_values(read_chunk()))

        tasks = (functools.partial(scan_chunk, read_chunk) for read_chunk in self._list_readers())
        with open_thread_pool(min(count_cores(), _MAX_SCAN_THREAD_COUNT)) as pool:
            yield from pool.run_tasks(tasks)
