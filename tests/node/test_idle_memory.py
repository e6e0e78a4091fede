import asyncio
import collections
import gc
import weakref
from types import SimpleNamespace

import pytest

from riverbend.node import memory
from riverbend.node.counts import decrement_count


class Cycle:
    def __init__(self):
        self.reference = self


def list_release_intervals(monkeypatch, cpu_seconds_by_interval, function="release_memory"):
    """Return the indexes of the intervals after which function was called."""
    cpu_seconds, released_indexes = [], []

    async def run_interval(_):
        if len(cpu_seconds) == len(cpu_seconds_by_interval):
            raise asyncio.CancelledError
        cpu_seconds.append(cpu_seconds_by_interval[len(cpu_seconds)])

    def record_release(*_):
        released_indexes.append(len(cpu_seconds) - 1)

    monkeypatch.setattr(memory, "asyncio", SimpleNamespace(sleep=run_interval))
    monkeypatch.setattr(memory, "time", SimpleNamespace(process_time=lambda: sum(cpu_seconds)))
    monkeypatch.setattr(memory, function, record_release)
    with pytest.raises(asyncio.CancelledError):
        memory.release_memory_when_idle().send(None)
    return released_indexes


def test_memory_is_released_once_after_a_burst_and_never_during_it(monkeypatch):
    assert list_release_intervals(monkeypatch, [1, 2, 0.5, 0, 0, 0, 1, 0]) == [3, 7]


def test_light_work_adds_up_to_a_release(monkeypatch):
    assert list_release_intervals(monkeypatch, [0.04] * 6) == [2, 5]


def test_the_heap_is_trimmed_in_every_idle_interval(monkeypatch):
    assert list_release_intervals(monkeypatch, [1, 0, 0, 1, 0], "_trim_heap") == [1, 2, 4]


def test_a_count_of_zero_leaves_no_key():
    counts = collections.Counter(rika=2)
    decrement_count(counts, "rika")
    assert dict(counts) == {"rika": 1}
    decrement_count(counts, "rika")
    assert dict(counts) == {}


def test_release_collects_cycles(monkeypatch):
    cycle = Cycle()
    gc.collect()
    reference = weakref.ref(cycle)
    del cycle
    list_release_intervals(monkeypatch, [1, 0], "_trim_heap")
    assert reference() is None
