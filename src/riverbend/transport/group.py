"""Calls to a replicated group, with failover.

Any replica answers any call, and every call is idempotent. A call that fails moves on to the next
address at once. A call to a silent replica stays outstanding while it is repeated at the next
address, so a paused replica costs one hedge delay. A busy replica sends progress notices, which
postpone the repetition: it would multiply the load of a group that is already saturated.
"""

import asyncio
import math
import random
from collections.abc import Sequence

from riverbend.protocol.calls import Call, Reply
from riverbend.protocol.encoding import encode
from riverbend.system.errors import InvalidRequestError, OverloadedError, UnavailableError
from riverbend.transport.identity import Credentials
from riverbend.transport.rpc import Connection
from riverbend.transport.sockets import dial

DEFAULT_HEDGE_SECONDS = 1.0
_RETRY_DELAY_SECONDS = 0.05
_MAX_RETRY_DELAY_SECONDS = 0.25
# A connection that leaves a call unanswered for this long is replaced.
_SILENCE_SECONDS = 10.0
# For this long after a connected address has been silent, prefer_address ignores it.
_AVOIDANCE_SECONDS = 10.0
# A dial and a call take about this many iterations of the event loop, each as long as its lag.
_LAG_FACTOR = 10
_MAX_NORMAL_LAG_SECONDS = 0.02
_MAX_LAG_EXTENSION_SECONDS = 4.0
_PREFERRED_DIAL_INTERVAL_SECONDS = 2.0


class Endpoint:
    """One address, with a connection that is opened on demand."""

    def __init__(self, address: str, credentials: Credentials, group: str, proxy: str = "") -> None:
        self.address = address
        self._dial_arguments = (address, credentials, group, proxy)
        self._connection: Connection | None = None
        self._dialing: asyncio.Task[Connection] | None = None
        self._dial_waiter_count = 0
        self._is_dial_abandoned = False

    @property
    def is_connected(self) -> bool:
        """Whether a call would be sent without a handshake."""
        return self._connection is not None and not self._connection.is_closed

    def get_progress_notice_time(self) -> float:
        """Return the event loop's time at the replica's last progress notice."""
        return self._connection.progress_notice_time if self._connection else -math.inf

    def get_silence_seconds(self) -> float:
        """Return how long calls have been outstanding without any byte from the replica."""
        return self._connection.get_silence_seconds() if self._connection else 0.0

    def abandon_dial(self) -> None:
        """Cancel the dial in progress when its last call is cancelled, to save a handshake."""
        self._is_dial_abandoned = True

    def start_dial(self) -> "asyncio.Task[Connection]":
        """Open a connection in the background, unless that is in progress."""
        self._is_dial_abandoned = False
        if not self._dialing or self._dialing.done() or self._dialing.cancelling():
            self._dialing = asyncio.create_task(self._dial())
            self._dialing.add_done_callback(discard_outcome)
        return self._dialing

    def send_call(self, body: bytes) -> "asyncio.Future[bytes]":
        """Return the future of the encoded reply. A link failure gives UnavailableError."""
        connection = self._connection
        if connection and connection.get_silence_seconds() > _SILENCE_SECONDS:
            connection.close(UnavailableError(f"{self.address} does not answer"))
        if connection and not connection.is_closed:
            return connection.call(body)
        return asyncio.ensure_future(self._dial_and_call(body))

    async def call(self, call: Call[Reply], timeout_seconds: float) -> Reply:
        """Make one attempt at a call."""
        try:
            async with asyncio.timeout(timeout_seconds):
                return call.decode_reply(await self.send_call(encode(call)))
        except TimeoutError:
            raise UnavailableError(
                f"{self.address} did not answer within {timeout_seconds:g} s"
            ) from None

    def close(self) -> None:
        """Close the connection. A later call opens a new one."""
        if self._dialing:
            self._dialing.cancel()
        if self._connection:
            self._connection.close()

    async def _dial_and_call(self, body: bytes) -> bytes:
        if not self._connection or self._connection.is_closed:
            dialing = self.start_dial()
            self._dial_waiter_count += 1
            try:
                await asyncio.wait([dialing])
            finally:
                self._dial_waiter_count -= 1
                if self._is_dial_abandoned and not self._dial_waiter_count:
                    dialing.cancel()
            if dialing.cancelled():
                raise UnavailableError(f"the connection to {self.address} was closed")
            return await dialing.result().call(body)
        return await self._connection.call(body)

    async def _dial(self) -> Connection:
        self._connection = await dial(*self._dial_arguments)
        # A slow handshake does not count against the first call's hedge delay.
        self._connection.progress_notice_time = asyncio.get_running_loop().time()
        return self._connection


def discard_outcome(future: "asyncio.Future[Reply]") -> None:
    """Mark a future's exception as retrieved. For use as a done callback."""
    if not future.cancelled():
        future.exception()


class GroupClient:
    """Calls whichever replica of a group answers."""

    def __init__(
        self, addresses: Sequence[str], credentials: Credentials, group: str, proxy: str = ""
    ) -> None:
        if not addresses:
            raise InvalidRequestError(f"no address of {group} is configured")
        self.endpoints = [Endpoint(address, credentials, group, proxy) for address in addresses]
        self._group = group
        self._current_index = random.randrange(len(addresses))
        self._indexes = {address: index for index, address in enumerate(addresses)}
        # By endpoint: when it last left a call unanswered, and when prefer_address last dialed it.
        self._silence_times = [-math.inf] * len(addresses)
        self._dial_times = [-math.inf] * len(addresses)

    def prefer_address(self, address: str) -> None:
        """Move later calls to address once it is connected, if it is a configured, healthy one."""
        index = self._indexes.get(address, self._current_index)
        if index == self._current_index:
            return
        now = asyncio.get_running_loop().time()
        if now - self._silence_times[index] < _AVOIDANCE_SECONDS:
            return
        if self.endpoints[index].is_connected:
            self._current_index = index
        elif now - self._dial_times[index] >= _PREFERRED_DIAL_INTERVAL_SECONDS:
            self._dial_times[index] = now
            self.endpoints[index].start_dial()

    async def call(
        self,
        call: Call[Reply],
        timeout_seconds: float,
        hedge_seconds: float = DEFAULT_HEDGE_SECONDS,
    ) -> Reply:
        """Return the first reply, or raise UnavailableError after timeout_seconds."""
        loop = asyncio.get_running_loop()
        expires_at = loop.time() + timeout_seconds
        body = encode(call)
        attempts: dict[asyncio.Future[bytes], int] = {}
        index = self._current_index
        failure_count = refusal_count = 0
        is_refused = False
        cause = "no reply"
        try:
            while loop.time() < expires_at:
                # After a refusal, the outstanding attempts get the chance to be refused too.
                if index not in attempts.values() and not (is_refused and attempts):
                    attempts[self.endpoints[index].send_call(body)] = index
                done = await self._wait_for_attempts(attempts, hedge_seconds, expires_at)
                is_refused = False
                for attempt in done:
                    attempt_index = attempts.pop(attempt)
                    error = attempt.exception()
                    # OverloadedError promises no effect, which another attempt could still have.
                    is_refused = isinstance(error, OverloadedError)
                    is_refused &= refusal_count == failure_count
                    if (is_refused and not attempts) or not isinstance(error, UnavailableError):
                        self._current_index = attempt_index
                        for other_index in attempts.values():
                            self.endpoints[other_index].abandon_dial()
                        return call.decode_reply(attempt.result())
                    cause = str(error)
                    failure_count += 1
                    refusal_count += is_refused
                if not done and self.endpoints[index].is_connected:
                    self._silence_times[index] = loop.time()
                if index == self._current_index:
                    self._current_index = (index + 1) % len(self.endpoints)
                index = (index + 1) % len(self.endpoints)
                if done and failure_count >= len(self.endpoints):
                    delay_seconds = _RETRY_DELAY_SECONDS * failure_count / len(self.endpoints)
                    await asyncio.sleep(min(delay_seconds, _MAX_RETRY_DELAY_SECONDS))
        finally:
            for attempt in attempts:
                if not attempt.cancel():
                    discard_outcome(attempt)
        raise UnavailableError(
            f"{self._group} is unavailable after {timeout_seconds:g} s ({cause}); "
            "the call may still apply, and repeating it is safe"
        )

    async def _wait_for_attempts(
        self, attempts: "dict[asyncio.Future[bytes], int]", hedge_seconds: float, expires_at: float
    ) -> "set[asyncio.Future[bytes]]":
        """Return the finished attempts, or none after hedge_seconds without a progress notice."""
        loop = asyncio.get_running_loop()
        hedge_time, is_extended = loop.time() + hedge_seconds, False
        while True:
            timeout_seconds = min(hedge_time, expires_at) - loop.time()
            done, _ = await asyncio.wait(
                attempts, timeout=timeout_seconds, return_when=asyncio.FIRST_COMPLETED
            )
            now = loop.time()
            if done or now >= expires_at:
                return done
            endpoints = (self.endpoints[index] for index in attempts.values())
            notice_time = max(endpoint.get_progress_notice_time() for endpoint in endpoints)
            lag_seconds = now - hedge_time
            if notice_time + hedge_seconds > hedge_time:
                hedge_time = notice_time + hedge_seconds
            elif lag_seconds > _MAX_NORMAL_LAG_SECONDS and not is_extended:
                # This process is overloaded, so the delay is probably its own.
                hedge_time = now + min(_LAG_FACTOR * lag_seconds, _MAX_LAG_EXTENSION_SECONDS)
                is_extended = True
            else:
                return done

    def close(self) -> None:
        """Close every connection."""
        for endpoint in self.endpoints:
            endpoint.close()
