"""Combines concurrent operations into batches."""

import asyncio
import math
from collections.abc import Callable, Coroutine, Sequence
from typing import Any, Generic, TypeVar

from riverbend.system.errors import RiverbendError

Input = TypeVar("Input")
Output = TypeVar("Output")


class Batcher(Generic[Input, Output]):
    """Starts a batch at once when idle, and otherwise one per period_seconds.

    process_batch returns one output or error per input. An error that it raises fails them all.
    Batches start in order, and at most max_concurrent_count are in progress.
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
        self._batches: dict[asyncio.Task[Any], list[asyncio.Future[Output]]] = {}
        self._start_time = -math.inf
        self._is_scheduled = False

    def submit_input(self, value: Input) -> "asyncio.Future[Output]":
        """Add value to the next batch, and return the future of its output."""
        future: asyncio.Future[Output] = self._loop.create_future()
        self._inputs.append(value)
        self._futures.append(future)
        self._schedule_batch()
        return future

    def _schedule_batch(self) -> None:
        if self._is_scheduled or len(self._batches) >= self._max_concurrent_count:
            return
        self._is_scheduled = True
        delay_seconds = self._start_time + self.period_seconds - self._loop.time()
        if delay_seconds > 0:
            self._loop.call_later(delay_seconds, self._start_batch)
        else:
            self._loop.call_soon(self._start_batch)

    def _start_batch(self) -> None:
        self._is_scheduled = False
        self._start_time = self._loop.time()
        task = self._loop.create_task(self._process_batch(self._inputs))
        task.add_done_callback(self._finish_batch)
        self._batches[task] = self._futures
        self._inputs, self._futures = [], []

    def _finish_batch(self, task: "asyncio.Task[Any]") -> None:
        futures = self._batches.pop(task)
        if task.cancelled():
            for future in futures:
                future.cancel()
            return
        error = task.exception()
        outputs = [error] * len(futures) if error else task.result()
        for future, output in zip(futures, outputs, strict=True):
            if future.done():
                continue
            if isinstance(output, BaseException):
                future.set_exception(output)
                # A caller that has stopped waiting must not cause a "never retrieved" log line.
                future.exception()
            else:
                future.set_result(output)
        if self._inputs:
            self._schedule_batch()
