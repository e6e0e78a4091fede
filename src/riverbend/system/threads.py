"""Thread pools for work that releases the interpreter lock, as NumPy and Arrow do."""

import contextlib
from collections import deque
from collections.abc import Callable, Generator, Iterable, Iterator
from concurrent.futures import Executor, Future, ThreadPoolExecutor, wait
from typing import TypeVar

Result = TypeVar("Result")


@contextlib.contextmanager
def open_thread_pool(thread_count: int) -> Iterator[Executor]:
    """Yield a pool whose exit cancels the tasks that have not started."""
    pool = ThreadPoolExecutor(thread_count)
    try:
        yield pool
    finally:
        pool.shutdown(cancel_futures=True)


def run_tasks(
    pool: Executor, tasks: Iterable[Callable[[], Result]], max_pending_count: int
) -> Generator[Result]:
    """Yield the tasks' results in order, with at most max_pending_count of them in memory.

    No task is still running once the generator has ended or been closed.
    """
    pending: deque[Future[Result]] = deque()
    try:
        for task in tasks:
            pending.append(pool.submit(task))
            while pending and (len(pending) >= max_pending_count or pending[0].done()):
                yield pending[0].result()
                pending.popleft()
        while pending:
            yield pending[0].result()
            pending.popleft()
    finally:
        wait([future for future in pending if not future.cancel()])
