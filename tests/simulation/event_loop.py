"""An asyncio event loop on simulated time, so that production coroutines run unchanged."""

import asyncio
import collections
import itertools

# The probability that other events of the process run between two loop iterations.
_INTERLEAVING_PROBABILITY = 0.05


class _Future(asyncio.Future):
    """Hashed by creation order, so that a set of futures iterates deterministically."""

    def __hash__(self):
        return self.sequence


class _Task(asyncio.Task):
    def __init__(self, coroutine, sequence, **options):
        self.sequence = sequence
        super().__init__(coroutine, **options)

    def __hash__(self):
        return self.sequence


class _Handle:
    __slots__ = ("arguments", "callback")

    def __init__(self, callback, arguments):
        self.callback, self.arguments = callback, arguments

    def cancel(self):
        self.callback = None


class SimulatedLoop(asyncio.AbstractEventLoop):
    """The loop of one process. An exception from a callback ends the simulation.

    schedule(delay_seconds, callback) runs a callback in the process, and so observes its pauses.
    """

    def __init__(self, simulation, schedule):
        self._simulation = simulation
        self._schedule = schedule
        self._ready = collections.deque()
        self._tasks = {}
        self._sequence = itertools.count()
        self._is_scheduled = self._is_closed = False

    def activate(self):
        """Make this the loop that asyncio.get_running_loop returns."""
        asyncio._set_running_loop(self)

    def close(self):
        """Unwind every task now. Garbage collection would do it at an arbitrary time."""
        self._is_closed = True
        self.activate()
        while pending_tasks := [task for task in self._tasks if not task.done()]:
            for task in pending_tasks:
                task.cancel()
            while self._ready:
                self._run_iteration()

    def is_closed(self):
        return self._is_closed

    def time(self):
        return self._simulation.now

    def get_debug(self):
        return False

    def call_exception_handler(self, context):
        """Ignore unretrieved exceptions, which only garbage collection reports."""

    def create_future(self):
        future = _Future(loop=self)
        future.sequence = next(self._sequence)
        return future

    def create_task(self, coroutine, *, name=None, context=None):
        task = _Task(coroutine, next(self._sequence), loop=self, name=name, context=context)
        self._tasks[task] = None
        return task

    def call_soon(self, callback, *arguments, context=None):
        handle = _Handle(callback, arguments)
        self._enqueue_handle(handle)
        return handle

    def call_later(self, delay, callback, *arguments, context=None):
        handle = _Handle(callback, arguments)
        if not self._is_closed:
            # The extra microsecond keeps rounding from firing a timer before its time.
            self._simulation.schedule(max(delay, 0) + 1e-6, self._fire_timer, handle)
        return handle

    def call_at(self, when, callback, *arguments, context=None):
        return self.call_later(when - self._simulation.now, callback, *arguments)

    def _fire_timer(self, handle):
        if handle.callback and not self._is_closed:
            self._enqueue_handle(handle)

    def _enqueue_handle(self, handle):
        self._ready.append(handle)
        if not self._is_scheduled and not self._is_closed:
            self._is_scheduled = True
            self._schedule(0, self._run_ready_handles)

    def _run_ready_handles(self):
        self.activate()
        random = self._simulation.random.random
        while self._ready and not self._is_closed:
            self._run_iteration()
            if self._ready and random() < _INTERLEAVING_PROBABILITY:
                self._schedule(random() * 0.001, self._run_ready_handles)
                return
        self._is_scheduled = False

    def _run_iteration(self):
        for _ in range(len(self._ready)):
            handle = self._ready.popleft()
            if handle.callback:
                handle.callback(*handle.arguments)
