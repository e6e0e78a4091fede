"""Calls to a replicated group, with failover.

Any replica answers any call, and every call is idempotent. A client connects to two replicas. It
calls the first that accepts, and keeps the other as a standby and as a second source of the
revocation list, which a revoked replica would withhold.

A call that fails moves on to the next address at once. A call to a replica that leaves a ping
unanswered, or the call itself for hedge_seconds, stays outstanding while it is repeated at the next
address. A busy replica sends progress notices, which postpone the repetition: it would multiply the
load of a group that is already saturated.
"""

import asyncio
import contextlib
import math
import random
from collections.abc import Sequence
from typing import Any

from riverbend.protocol.calls import Call, Reply
from riverbend.protocol.encoding import encode
from riverbend.system.errors import InvalidRequestError, OverloadedError, UnavailableError
from riverbend.transport.endpoint import (
    Endpoint,
    compute_lag_extension,
    discard_outcome,
)
from riverbend.transport.identity import Credentials
from riverbend.transport.rpc import Connection

DEFAULT_HEDGE_SECONDS = 1.0
# The first replies of a new or idle client wait for the standby's revocation list, until this long
# after their calls were sent.
STANDBY_TIMEOUT_SECONDS = 0.1
_IDLE_SECONDS = 10.0
_STANDBY_REFRESH_SECONDS = 5.0
_KEEPALIVE_SECONDS = 4.0
# Two silent replicas of three are overloaded rather than dead, and a third handshake adds load.
_MAJORITY_DIAL_SECONDS = 4.0
_RETRY_DELAY_SECONDS = 0.05
_MAX_RETRY_DELAY_SECONDS = 0.25
# For this long after a connected address has been silent, prefer_address ignores it.
_AVOIDANCE_SECONDS = 10.0
_BACKGROUND_DIAL_INTERVAL_SECONDS = 2.0


class GroupClient:
    """Calls whichever replica of a group answers.

    standby_addresses are asked for their revocation list only, and get no calls.
    """

    def __init__(
        self,
        addresses: Sequence[str],
        credentials: Credentials,
        group: str,
        proxy: str = "",
        standby_addresses: Sequence[str] = (),
    ) -> None:
        if not addresses:
            raise InvalidRequestError(f"no address of {group} is configured")
        self._endpoints_by_address = {
            address: Endpoint(address, credentials, group, proxy)
            for address in (*addresses, *standby_addresses)
        }
        self.endpoints = [self._endpoints_by_address[address] for address in addresses]
        self._group = group
        # A random order spreads the clients of a failed replica over all the others.
        self._shuffled_endpoints = list(self._endpoints_by_address.values())
        random.shuffle(self._shuffled_endpoints)
        self._current = min(self.endpoints, key=self._shuffled_endpoints.index)
        # When each endpoint last left a call unanswered, and was last dialed in the background.
        self._silence_times = dict.fromkeys(self._shuffled_endpoints, -math.inf)
        self._dial_times = dict.fromkeys(self._shuffled_endpoints, -math.inf)
        self._standby_refresh_time = -math.inf
        self._standby_check: asyncio.Task[None] | None = None

    def prefer_address(self, address: str) -> None:
        """Move later calls to address once it is connected, if it is a configured, healthy one."""
        endpoint = self._endpoints_by_address.get(address, self._current)
        if endpoint is self._current or endpoint not in self.endpoints:
            return
        if asyncio.get_running_loop().time() - self._silence_times[endpoint] < _AVOIDANCE_SECONDS:
            return
        if endpoint.is_responsive:
            self._current = endpoint
        else:
            self._dial_in_background(endpoint)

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
        if not self._current.is_responsive:
            dials_majority = len(self.endpoints) <= 3
            dial_seconds = _MAJORITY_DIAL_SECONDS if dials_majority else DEFAULT_HEDGE_SECONDS
            await self._connect(min(dial_seconds, timeout_seconds / 2))
        self._refresh_standby()
        attempts: dict[asyncio.Future[bytes], Endpoint] = {}
        tried_endpoints: list[Endpoint] = []
        endpoint = self._current
        failure_count = refusal_count = 0
        is_refused = False
        cause = "no reply"
        try:
            while loop.time() < expires_at:
                silence = None
                # After a refusal, the outstanding attempts get the chance to be refused too.
                if endpoint not in attempts.values() and not (is_refused and attempts):
                    attempts[endpoint.send_call(body)] = endpoint
                    silence = endpoint.watch_silence()
                # Two slow replicas mean overload, which a quick third attempt would multiply.
                silence = silence if len(attempts) == 1 else None
                wait_seconds = hedge_seconds * max(len(attempts) - 1, 1)
                done = await _wait_for_attempts(attempts, silence, wait_seconds, expires_at)
                if done and self._standby_check and not self._standby_check.done():
                    await asyncio.wait([self._standby_check])
                is_refused = False
                for attempt in done:
                    source = attempts.pop(attempt)
                    discard_outcome(attempt)
                    error = source.enforce_revocations() or attempt.exception()
                    # OverloadedError promises no effect, which another attempt could still have.
                    is_refused = isinstance(error, OverloadedError)
                    is_refused &= refusal_count == failure_count
                    if (is_refused and not attempts) or not isinstance(error, UnavailableError):
                        if source is not endpoint or tried_endpoints:
                            self._current = source
                        for other in attempts.values():
                            other.abandon_dial()
                        return call.decode_reply(attempt.result())
                    cause = str(error)
                    failure_count += 1
                    refusal_count += is_refused
                if not done and endpoint.is_connected:
                    self._silence_times[endpoint] = loop.time()
                endpoint = self._choose_next_endpoint(endpoint, tried_endpoints)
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

    async def maintain_connections(self) -> None:
        """Until cancelled, stay connected without calls, so a first call needs no handshake."""
        while True:
            self._current.refresh_connection()
            self._current.watch_silence()
            if not self._current.is_responsive:
                await self._connect(DEFAULT_HEDGE_SECONDS)
            self._refresh_standby()
            await asyncio.sleep(_KEEPALIVE_SECONDS)

    def close(self) -> None:
        """Close every connection."""
        if self._standby_check:
            self._standby_check.cancel()
        self._standby_refresh_time = -math.inf
        for endpoint in self._shuffled_endpoints:
            endpoint.close()

    def _rank_endpoints(self) -> list[Endpoint]:
        """Sort by responsive, unconnected and silent, and then by least recently dialed."""
        return sorted(
            self._shuffled_endpoints,
            key=lambda item: (not item.is_responsive, item.is_connected, self._dial_times[item]),
        )

    def _choose_next_endpoint(self, failed: Endpoint, tried_endpoints: list[Endpoint]) -> Endpoint:
        """Add failed to tried_endpoints, and return the best of the least often tried."""
        tried_endpoints.append(failed)
        candidates = [item for item in self._rank_endpoints() if item in self.endpoints]
        endpoint = min(candidates, key=lambda item: (item is failed, tried_endpoints.count(item)))
        if failed is self._current:
            self._current = endpoint
        return endpoint

    async def _connect(self, timeout_seconds: float) -> None:
        """Make a responsive endpoint the current one. If there is none, dial two at once."""
        loop = asyncio.get_running_loop()
        deadline = loop.time() + timeout_seconds
        candidates = [item for item in self._rank_endpoints() if item in self.endpoints]
        undialed = [item for item in candidates if not item.is_connected and len(candidates) > 1]
        dials: list[asyncio.Task[Connection]] = []
        while loop.time() < deadline and not any(item.is_responsive for item in candidates):
            while undialed and len(dials) < 2:
                self._dial_times[undialed[0]] = loop.time()
                dials.append(undialed.pop(0).start_dial())
            if not dials:
                break
            await asyncio.wait(
                dials, timeout=deadline - loop.time(), return_when=asyncio.FIRST_COMPLETED
            )
            dials = [item for item in dials if not item.done()]
        if not self._current.is_responsive:
            self._current = next(item for item in self._rank_endpoints() if item in candidates)

    def _dial_in_background(self, endpoint: Endpoint) -> None:
        now = asyncio.get_running_loop().time()
        is_due = now - self._dial_times[endpoint] >= _BACKGROUND_DIAL_INTERVAL_SECONDS
        if is_due and not endpoint.is_connected:
            self._dial_times[endpoint] = now
            endpoint.start_dial()

    def _refresh_standby(self) -> None:
        """Keep a second replica connected, and ask it for its revocation list."""
        now = asyncio.get_running_loop().time()
        age_seconds = now - self._standby_refresh_time
        if age_seconds < _STANDBY_REFRESH_SECONDS or len(self._shuffled_endpoints) == 1:
            return
        self._standby_refresh_time = now
        others = [item for item in self._rank_endpoints() if item is not self._current]
        # A dial that _connect has just started needs no third handshake beside it.
        recent_time = now - _STANDBY_REFRESH_SECONDS
        dialed = (e for e in others if e.is_dialing and self._dial_times[e] > recent_time)
        standby = others[0] if others[0].is_responsive else next(dialed, others[0])
        standby.refresh_connection()
        standby.watch_silence()
        self._dial_in_background(standby)
        if age_seconds > _IDLE_SECONDS:
            self._standby_check = asyncio.create_task(_wait_for_standby(standby))


async def _wait_for_standby(standby: Endpoint) -> None:
    with contextlib.suppress(TimeoutError):
        async with asyncio.timeout(STANDBY_TIMEOUT_SECONDS):
            await standby.wait_for_revocations()


async def _wait_for_attempts(
    attempts: "dict[asyncio.Future[bytes], Endpoint]",
    silence: "asyncio.Future[None] | None",
    hedge_seconds: float,
    expires_at: float,
) -> "list[asyncio.Future[bytes]]":
    """Return the finished attempts: none after silence, or hedge_seconds without progress."""
    loop = asyncio.get_running_loop()
    futures: list[asyncio.Future[Any]] = [*attempts, silence] if silence else [*attempts]
    hedge_time, is_extended = loop.time() + hedge_seconds, False
    while True:
        timeout_seconds = min(hedge_time, expires_at) - loop.time()
        done, _ = await asyncio.wait(
            futures, timeout=timeout_seconds, return_when=asyncio.FIRST_COMPLETED
        )
        now = loop.time()
        if done or now >= expires_at:
            return [attempt for attempt in attempts if attempt.done()]
        notice_time = max(endpoint.get_progress_notice_time() for endpoint in attempts.values())
        if notice_time + hedge_seconds > hedge_time:
            hedge_time = notice_time + hedge_seconds
        elif not is_extended and (extension_seconds := compute_lag_extension(now - hedge_time)):
            hedge_time, is_extended = now + extension_seconds, True
        else:
            return []
