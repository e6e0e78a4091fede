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
        self._tasks: set[asyncio.Task[None] | None] = set()
        self._start_time = -math.inf
        self._timer = Timer(self._start_batches)
        self._is_urgent = self._is_split = self._is_starting = False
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

    def _can_start(self) -> bool:
        has_room = len(self._tasks) < self._max_concurrent_count
        return bool(self._inputs) and has_room and not self._is_starting

    def _schedule_batch(self) -> None:
        if not self._can_start():
            return
        period_share = _URGENT_PERIOD_SHARE if self._is_urgent else 1
        due_time = self._start_time + self.period_seconds * period_share
        if due_time > self._loop.time() and not self._is_split:
            self._timer.schedule_at(due_time)
        else:
            self._start_batches()

    def _start_batches(self) -> None:
        for batcher in filter(None, (self, self._partner)):
            batcher._start_time = self._loop.time()
            if batcher._can_start():
                batcher._timer.cancel()
                batcher._is_starting = True
                batcher._tasks.add(self._loop.create_task(batcher._run_batch()))

    async def _run_batch(self) -> None:
        """It takes the inputs when it starts, and completes their futures itself.

        Each further callback would wait for an iteration of the loop, which is long under load.
        """
        self._is_starting = self._is_urgent = False
        totals = list(itertools.accumulate(self._byte_counts))
        count = max(bisect.bisect(totals, MAX_BATCH_BYTES), 1)
        inputs, futures = self._inputs[:count], self._futures[:count]
        del self._inputs[:count], self._futures[:count], self._byte_counts[:count]
        self._is_split = bool(self._inputs)
        self._schedule_batch()
        outputs: Sequence[Output | Exception]
        try:
            outputs = await self._process_batch(inputs)
        except asyncio.CancelledError:
            for future in futures:
                future.cancel()
            self._tasks.discard(asyncio.current_task())
            raise
        except Exception as error:
            outputs = [error] * len(futures)
        self._tasks.discard(asyncio.current_task())
        self._schedule_batch()
        for future, output in zip(futures, outputs, strict=True):
            complete_future(future, output, output if isinstance(output, BaseException) else None)
