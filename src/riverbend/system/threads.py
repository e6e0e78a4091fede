"""A thread pool for work that releases the interpreter lock, as NumPy and Arrow do."""

import contextlib
from collections import deque
from collections.abc import Callable, Generator, Iterable, Iterator
from concurrent.futures import Executor, Future, ThreadPoolExecutor
from typing import TypeVar

Result = TypeVar("Result")


class ThreadPool:
    """Runs tasks on an executor or, without one, on the calling thread.

    A task must not wait for another task of its own pool.
    """

    def __init__(self, executor: Executor | None = None, max_pending_count: int = 1) -> None:
        self._executor = executor
        self._max_pending_count = max_pending_count

    def limit_pending(self, max_pending_count: int) -> "ThreadPool":
        """Return the same threads, for a caller that may have only so many tasks pending."""
        return ThreadPool(self._executor, min(max_pending_count, self._max_pending_count))

    def run_tasks(self, tasks: Iterable[Callable[[], Result]]) -> Generator[Result]:
        """Yield the tasks' results in order, with a bounded number of them in memory.

        No task is still running once the generator has ended or been closed.
        """
        if self._executor is None:
            yield from (task() for task in tasks)
            return
        pending: deque[Future[Result]] = deque()
        try:
            for task in tasks:
                pending.append(self._executor.submit(task))
                while pending and (len(pending) >= self._max_pending_count or pending[0].done()):
                    yield _pop_result(pending)
            while pending:
                yield _pop_result(pending)
        finally:
            for future in [future for future in pending if not future.cancel()]:
                future.exception()

    def cancel_tasks(self) -> None:
        """Cancel the tasks that have not started, and refuse new ones."""
        if self._executor:
            self._executor.shutdown(wait=False, cancel_futures=True)


def _pop_result(pending: deque[Future[Result]]) -> Result:
    # If the wait is interrupted, the task remains pending.
    pending[0].exception()
    return pending.popleft().result()


@contextlib.contextmanager
def open_thread_pool(thread_count: int) -> Iterator[ThreadPool]:
    """Yield a pool of thread_count threads."""
    with ThreadPoolExecutor(thread_count) as executor:
        pool = ThreadPool(executor, thread_count + thread_count // 2 + 1)
        try:
            yield pool
        finally:
            pool.cancel_tasks()
