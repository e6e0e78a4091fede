"""Combines concurrent operations into batches."""

import asyncio
import bisect
import itertools
import math
from collections.abc import Callable, Coroutine, Sequence
from typing import Any, Generic, TypeVar

from riverbend.system.errors import RiverbendError
from riverbend.system.futures import complete_future
from riverbend.system.timers import Timer

# An urgent input shortens the period to this share.
_URGENT_PERIOD_SHARE = 0.2
# Far below the limit on a log command, and so on the messages that carry a batch to the replica.
MAX_BATCH_BYTES = 4 * 2**20
Input = TypeVar("Input")
Output = TypeVar("Output")


class Batcher(Generic[Input, Output]):
    """Starts a batch at once when idle, and otherwise one per period_seconds.

    process_batch returns one output or error per input. An error that it raises fails them all.
    Batches start in order, and at most max_concurrent_count are in progress. A batch of several
    inputs has at most MAX_BATCH_BYTES, and the inputs past that start the next one without delay.
    """

    def __init__(
        self,
        process_batch: Callable[
            [list[Input]], Coroutine[Any, Any, Sequence[Output | RiverbendError]]
        ],
        period_seconds: float,
        max_concurrent_count: float = math.inf,
    ) -> None:
        self._process_batch = process_batch
        self.period_seconds = period_seconds
        self._max_concurrent_count = max_concurrent_count
        self._loop = asyncio.get_running_loop()
        self._inputs: list[Input] = []
        self._futures: list[asyncio.Future[Output]] = []
        self._byte_counts: list[int] = []
        self._batches: dict[asyncio.Task[Any], list[asyncio.Future[Output]]] = {}
        self._start_time = -math.inf
        self._timer = Timer(self._start_batches)
        self._is_urgent = self._is_split = False
        self._partner: Batcher[Any, Any] | None = None

    def synchronize_batches(self, partner: "Batcher[Any, Any]") -> None:
        """Give both batchers one period, and start their batches in the same loop iteration."""
        self._partner, partner._partner = partner, self

    def submit_input(
        self, value: Input, is_urgent: bool = False, byte_count: int = 0
    ) -> "asyncio.Future[Output]":
        """Add value to the next batch, and return the future of its output."""
        future: asyncio.Future[Output] = self._loop.create_future()
        self._inputs.append(value)
        self._futures.append(future)
        self._byte_counts.append(byte_count)
        self._is_urgent |= is_urgent
        if is_urgent or len(self._inputs) == 1:
            self._schedule_batch()
        return future

    def _schedule_batch(self) -> None:
        if len(self._batches) >= self._max_concurrent_count:
            return
        period_share = _URGENT_PERIOD_SHARE if self._is_urgent else 1
        due_time = self._start_time + self.period_seconds * period_share
        if due_time > self._loop.time() and not self._is_split:
            self._timer.schedule_at(due_time)
        else:
            self._timer.schedule_soon()

    def _start_batches(self) -> None:
        self._start_batch()
        if partner := self._partner:
            if partner._inputs and len(partner._batches) < partner._max_concurrent_count:
                partner._timer.cancel()
                partner._start_batch()
            partner._start_time = self._start_time

    def _start_batch(self) -> None:
        self._is_urgent = False
        self._start_time = self._loop.time()
        totals = list(itertools.accumulate(self._byte_counts))
        count = max(bisect.bisect(totals, MAX_BATCH_BYTES), 1)
        task = self._loop.create_task(self._process_batch(self._inputs[:count]))
        task.add_done_callback(self._finish_batch)
        self._batches[task] = self._futures[:count]
        del self._inputs[:count], self._futures[:count], self._byte_counts[:count]
        self._is_split = bool(self._inputs)
        if self._is_split:
            self._schedule_batch()

    def _finish_batch(self, task: "asyncio.Task[Any]") -> None:
        futures = self._batches.pop(task)
        if self._inputs:
            self._schedule_batch()
        if task.cancelled():
            for future in futures:
                future.cancel()
            return
        error = task.exception()
        outputs = [error] * len(futures) if error else task.result()
        for future, output in zip(futures, outputs, strict=True):
            complete_future(future, output, output if isinstance(output, BaseException) else None)
