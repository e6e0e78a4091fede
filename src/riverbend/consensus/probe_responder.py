"""The thread in which a leader answers its followers' probes while its event loop is busy."""

import asyncio
import contextlib
import threading
from collections.abc import Awaitable, Callable, Iterable

import uvloop

from riverbend.system.configuration import Member
from riverbend.system.errors import RiverbendError
from riverbend.transport.rpc import Connection

_REDIAL_SECONDS = 0.5
_KEEPALIVE_SECONDS = 5.0


class ProbeResponder:
    """Keeps one connection to each follower. A connection answers pings by itself.

    connect(member) opens one, and runs in the thread.
    """

    def __init__(self, connect: Callable[[Member], Awaitable[Connection]]) -> None:
        self._connect = connect
        self._tasks: dict[Member, asyncio.Task[None]] = {}
        self._loop = uvloop.new_event_loop()
        self._is_stopped = asyncio.Event()
        threading.Thread(target=self._run, name="consensus-probes", daemon=True).start()

    def set_followers(self, followers: Iterable[Member]) -> None:
        """Connect to followers, and close all other connections."""
        self._loop.call_soon_threadsafe(self._update_tasks, frozenset(followers))

    def stop(self) -> None:
        """Close every connection, and end the thread."""
        self._loop.call_soon_threadsafe(self._is_stopped.set)

    def _run(self) -> None:
        with asyncio.Runner(loop_factory=lambda: self._loop) as runner:
            runner.run(self._is_stopped.wait())

    def _update_tasks(self, followers: frozenset[Member]) -> None:
        for member in self._tasks.keys() - followers:
            self._tasks.pop(member).cancel()
        for member in followers - self._tasks.keys():
            self._tasks[member] = self._loop.create_task(self._maintain_connection(member))

    async def _maintain_connection(self, member: Member) -> None:
        while True:
            with (
                contextlib.suppress(RiverbendError, TimeoutError),
                contextlib.closing(await self._connect(member)) as connection,
            ):
                while not connection.is_closed:
                    with contextlib.suppress(TimeoutError):
                        async with asyncio.timeout(_KEEPALIVE_SECONDS):
                            await connection.wait_until_closed()
                    async with asyncio.timeout(_KEEPALIVE_SECONDS):
                        await connection.ping()
            await asyncio.sleep(_REDIAL_SECONDS)
