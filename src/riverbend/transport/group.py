"""Calls to a replicated group, with failover.

Any replica answers any call, and every call is idempotent. A client dials two replicas, and calls
the one whose socket connects first. The other is a second source of the revocation list, which a
revoked replica would withhold. It completes its handshake only if its list is newer than the
client's. See journal/one-handshake.md.

A call that fails moves on to the next address at once. A call to a replica that leaves a ping
unanswered, or the call itself for hedge_seconds, stays outstanding while it is repeated at the next
address. A busy replica sends progress notices, which postpone the repetition: it would multiply the
load of a group that is already saturated. So does the time that pings spend in the queues of a
slow link, which the repetition would share.

A refusal tells the caller that the call had no effect. So it is raised only if it is final for
every copy of the call, or if every attempt was refused.
"""

import asyncio
import functools
import math
import random
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from typing import Any

from riverbend.protocol.calls import Call, Reply
from riverbend.protocol.encoding import encode
from riverbend.system.errors import (
    InvalidRequestError,
    OverloadedError,
    PermissionDeniedError,
    UnavailableError,
)
from riverbend.system.futures import discard_outcome
from riverbend.transport.endpoint import (
    DEFAULT_PING_DELAY_SECONDS,
    REVOCATION_REFRESH_SECONDS,
    Endpoint,
    compute_lag_extension,
)
from riverbend.transport.identity import Credentials
from riverbend.transport.rpc import Connection
from riverbend.transport.sockets import PROXY_ADVICE, is_external_dial

DEFAULT_HEDGE_SECONDS = 1.0
# The first replies of a new or idle client wait for a second replica's revocation list, until that
# replica has been silent for this long since their calls were sent.
STANDBY_TIMEOUT_SECONDS = 0.1
# A third replica is asked too if the second one's answer is this late.
_LIST_CHECK_MARGIN_SECONDS = 0.03
_IDLE_SECONDS = 10.0
_STANDBY_REFRESH_SECONDS = 5.0
_KEEPALIVE_SECONDS = 4.0
# Two silent replicas of three are overloaded rather than dead, and a third handshake adds load.
_MAJORITY_DIAL_SECONDS = 4.0
# A replica that has declined is dialed again if the other's handshake takes this much longer.
_HANDSHAKE_MARGIN_SECONDS = 0.06
_RETRY_DELAY_SECONDS = 0.05
_MAX_RETRY_DELAY_SECONDS = 0.25
# For this long after a connected address has been silent, prefer_address ignores it.
_AVOIDANCE_SECONDS = 10.0
_BACKGROUND_DIAL_INTERVAL_SECONDS = 2.0
# The time for the largest message at 128 KiB/s.
_MAX_TRANSFER_SECONDS = 1024.0


@dataclass
class Affinity:
    """The endpoint at which a call starts if that is responsive. A reply sets it to its source."""

    endpoint: Endpoint | None = None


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
        self._may_need_proxy = not proxy and is_external_dial(credentials, group)
        # A random order spreads the clients of a failed replica over all the others.
        self._shuffled_endpoints = list(self._endpoints_by_address.values())
        random.shuffle(self._shuffled_endpoints)
        self._current = min(self.endpoints, key=self._shuffled_endpoints.index)
        # When each endpoint last left a call unanswered, and was last dialed in the background.
        self._silence_times = dict.fromkeys(self._shuffled_endpoints, -math.inf)
        self._dial_times = dict.fromkeys(self._shuffled_endpoints, -math.inf)
        self._standby_refresh_time = -math.inf
        # When this client was new or last ended an idle period, and what each endpoint's replies
        # have had to wait for since then.
        self._resume_time = -math.inf
        self._list_checks: dict[Endpoint, asyncio.Task[None]] = {}
        self._keeps_standby = False
        # Set while an attempt has failed or been overdue since the last reply.
        self.has_failed_attempt = asyncio.Event()
        self._connecting: asyncio.Task[None] | None = None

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
        ping_delay_seconds: float = DEFAULT_PING_DELAY_SECONDS,
        awaits_transfer: bool = True,
        affinity: Affinity | None = None,
        on_interim: Callable[[Reply], None] | None = None,
    ) -> Reply:
        """Return the first reply, or raise UnavailableError after timeout_seconds.

        With awaits_transfer, a message that is then still being transferred is awaited. on_interim
        gets the interim replies of every attempt, so they can repeat and overlap.
        """
        loop = asyncio.get_running_loop()
        expires_at = loop.time() + timeout_seconds
        max_extension_seconds = _MAX_TRANSFER_SECONDS if awaits_transfer else 0.0
        body = encode(call)
        if not self._current.is_responsive:
            dials_majority = len(self.endpoints) <= 3
            dial_seconds = _MAJORITY_DIAL_SECONDS if dials_majority else DEFAULT_HEDGE_SECONDS
            await self._connect(min(dial_seconds, timeout_seconds / 2))
        self._refresh_standby()
        attempts: dict[asyncio.Future[bytes], Endpoint] = {}
        tried_endpoints: list[Endpoint] = []
        endpoint = self._current
        if affinity and affinity.endpoint and affinity.endpoint.is_responsive:
            endpoint = affinity.endpoint
        failure_count = refusal_count = 0
        is_refused = False
        definite_refusal: BaseException | None = None
        expiry_sources: set[Endpoint] = set()
        cause = "no reply"
        try:
            while loop.time() < expires_at:
                silence = None
                # After a refusal, the outstanding attempts get the chance to be refused too.
                if endpoint not in attempts.values() and not (is_refused and attempts):
                    handler = on_interim and functools.partial(
                        self._pass_interim_reply, endpoint, call, on_interim
                    )
                    attempts[endpoint.send_call(body, handler)] = endpoint
                    silence = endpoint.watch_silence(ping_delay_seconds)
                    self._start_list_check(endpoint)
                # Two slow replicas mean overload, which a quick third attempt would multiply.
                silence = silence if len(attempts) == 1 else None
                wait_seconds = hedge_seconds * max(len(attempts) - 1, 1)
                done = await _wait_for_attempts(
                    attempts, silence, wait_seconds, expires_at, max_extension_seconds
                )
                for attempt in done:
                    while not (list_check := self._start_list_check(attempts[attempt])).done():
                        await asyncio.wait([list_check])
                is_refused = False
                for attempt in done:
                    source = attempts.pop(attempt)
                    discard_outcome(attempt)
                    error = source.enforce_revocations() or attempt.exception()
                    is_definite = not isinstance(error, UnavailableError)
                    is_final = error is None or (is_definite and call.is_refusal_final(error))
                    if is_definite and _is_expiry(error) and len(self.endpoints) > 1:
                        # One replica's wall clock may be wrong, so a second one must agree.
                        expiry_sources.add(source)
                        if len(expiry_sources) == 1:
                            cause = str(error)
                            failure_count, refusal_count = failure_count + 1, refusal_count + 1
                            continue
                    is_refused = is_definite or isinstance(error, OverloadedError)
                    is_refused &= refusal_count == failure_count
                    if is_final or (is_refused and not attempts):
                        if source is not endpoint or tried_endpoints:
                            self._current = source
                        for other in attempts.values():
                            other.abandon_dial()
                        self.has_failed_attempt.clear()
                        if affinity:
                            affinity.endpoint = source
                        return call.decode_reply(attempt.result())
                    definite_refusal = error if is_definite else definite_refusal
                    cause = str(error)
                    failure_count += 1
                    refusal_count += is_refused
                if definite_refusal and not is_refused:
                    raise UnavailableError(
                        f"{self._group} refused one attempt ({definite_refusal}), but another may "
                        "have applied; repeating the call is safe"
                    ) from definite_refusal
                self.has_failed_attempt.set()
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
        if self._may_need_proxy and not any(item.peer_name for item in self.endpoints):
            cause += f"; {PROXY_ADVICE}"
        raise UnavailableError(
            f"{self._group} is unavailable after {timeout_seconds:g} s ({cause}); "
            "the call may still apply, and repeating it is safe"
        )

    def _pass_interim_reply(
        self, source: Endpoint, call: Call[Reply], on_interim: Callable[[Reply], None], body: bytes
    ) -> None:
        """Like a final reply, body waits for a second replica's revocation list."""
        reply = call.decode_reply(body)

        def pass_reply(list_check: "asyncio.Task[None]") -> None:
            if not (list_check.cancelled() or source.enforce_revocations()):
                on_interim(reply)

        if (list_check := self._start_list_check(source)).done():
            pass_reply(list_check)
        else:
            list_check.add_done_callback(pass_reply)

    async def maintain_connections(self) -> None:
        """Until cancelled, stay connected to two replicas, so that no call needs a handshake."""
        self._keeps_standby = True
        while True:
            self._current.refresh_connection()
            self._current.watch_silence()
            if not self._current.is_responsive:
                await self._connect(DEFAULT_HEDGE_SECONDS)
            self._refresh_standby()
            await asyncio.sleep(_KEEPALIVE_SECONDS)

    def close(self) -> None:
        """Close every connection."""
        for task in filter(None, (*self._list_checks.values(), self._connecting)):
            task.cancel()
        self._connecting = None
        self._standby_refresh_time = -math.inf
        for endpoint in self._shuffled_endpoints:
            endpoint.close()

    def _rank_endpoints(self) -> list[Endpoint]:
        """Sort by responsive, declining, unconnected and silent, then by least recently dialed."""
        return sorted(
            self._shuffled_endpoints,
            key=lambda item: (
                not item.is_responsive,
                item.is_connected,
                not item.has_declined,
                self._dial_times[item],
            ),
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
        """Make a responsive endpoint the current one. Concurrent calls share their dials."""
        if len(self.endpoints) > 1 and not self.has_responsive_endpoint():
            if not self._connecting or self._connecting.done():
                self._connecting = asyncio.create_task(self._race_dials(timeout_seconds))
            await asyncio.wait([self._connecting], timeout=timeout_seconds)
        if not self._current.is_responsive:
            self._current = next(item for item in self._rank_endpoints() if item in self.endpoints)

    def has_responsive_endpoint(self) -> bool:
        """Return whether a replica is connected and answers pings."""
        return self._current.is_responsive or any(item.is_responsive for item in self.endpoints)

    async def _race_dials(self, timeout_seconds: float) -> None:
        """Dial two endpoints at once, until one is responsive or all have failed."""
        loop = asyncio.get_running_loop()
        deadline = loop.time() + timeout_seconds
        undialed = [e for e in self._rank_endpoints() if e in self.endpoints and not e.is_connected]
        dials: dict[asyncio.Task[Connection | None], Endpoint] = {}
        first: Endpoint | None = None

        def is_optional(endpoint: Endpoint) -> bool:
            nonlocal first
            if not first or not (first.is_dialing or first.is_connected):
                first = endpoint
            return endpoint is not first and not self._keeps_standby

        while loop.time() < deadline and not self.has_responsive_endpoint():
            dials = {task: e for task, e in dials.items() if not task.done() or e.has_declined}
            while undialed and len(dials) < 2:
                endpoint = undialed.pop(0)
                dials[self._start_dial(endpoint, is_optional)] = endpoint
            pending = [task for task in dials if not task.done()]
            wake_time = deadline
            if declining := next((e for e in dials.values() if e.has_declined), None):
                wake_time = min(wake_time, self._compute_redial_time(declining))
                if not pending or loop.time() >= wake_time:
                    # The kernel also accepts connections for a paused process.
                    dials[declining.start_dial()] = declining
                    if undialed:
                        self._start_dial(undialed[0], lambda _: True)
                    continue
            if not pending:
                return
            timeout = wake_time - loop.time()
            await asyncio.wait(pending, timeout=timeout, return_when=asyncio.FIRST_COMPLETED)

    def _compute_redial_time(self, declining: Endpoint) -> float:
        """Allow the other replica more time if this one, or this process, was overloaded."""
        connect_seconds = declining.socket_time - self._dial_times[declining]
        queue_seconds = declining.list_check_time - declining.socket_time - connect_seconds
        extension_seconds = compute_lag_extension(queue_seconds)
        return declining.list_check_time + _HANDSHAKE_MARGIN_SECONDS + extension_seconds

    def _start_dial(
        self, endpoint: Endpoint, is_optional: Callable[[Endpoint], bool] | None
    ) -> "asyncio.Task[Connection | None]":
        self._dial_times[endpoint] = asyncio.get_running_loop().time()
        return endpoint.start_dial(is_optional)

    def _dial_in_background(
        self, endpoint: Endpoint, is_optional: Callable[[Endpoint], bool] | None = None
    ) -> None:
        now = asyncio.get_running_loop().time()
        is_due = now - self._dial_times[endpoint] >= _BACKGROUND_DIAL_INTERVAL_SECONDS
        if (is_due or endpoint.has_declined) and not endpoint.is_connected:
            self._start_dial(endpoint, is_optional)

    def _refresh_standby(self) -> None:
        """Ask a second replica for its revocation list."""
        now = asyncio.get_running_loop().time()
        age_seconds = now - self._standby_refresh_time
        if age_seconds < _STANDBY_REFRESH_SECONDS or len(self._shuffled_endpoints) == 1:
            return
        self._standby_refresh_time = now
        if age_seconds > _IDLE_SECONDS:
            self._resume_time, self._list_checks = now, {}
        others = [item for item in self._shuffled_endpoints if item is not self._current]
        if _has_checked_list(others, now):
            return
        # The replicas take turns, so that no single one can keep declining.
        others.sort(key=lambda e: (not e.is_responsive, e.is_connected, self._dial_times[e]))
        standby = others[0]
        standby.refresh_connection()
        if standby.is_connected or self._keeps_standby:
            standby.watch_silence()
        # A dial that _connect has just started needs no third one beside it.
        recent_time = now - _STANDBY_REFRESH_SECONDS
        if not any(item.is_dialing and self._dial_times[item] > recent_time for item in others):
            self._dial_in_background(standby, lambda _: not self._keeps_standby)

    def _start_list_check(self, source: Endpoint) -> "asyncio.Task[None]":
        """Return the task after which source's replies are used. Start it if there is none."""
        if source not in self._list_checks:
            others = [item for item in self._shuffled_endpoints if item is not source]
            others.sort(key=self._dial_times.__getitem__)
            self._list_checks[source] = asyncio.create_task(self._wait_for_list(others))
        return self._list_checks[source]

    async def _wait_for_list(self, others: list[Endpoint]) -> None:
        """Wait until the list of one of others is known, or all have failed or become silent."""
        loop = asyncio.get_running_loop()
        call_time = loop.time()
        unasked = [item for item in others if not (item.is_dialing or item.is_connected)]
        while not _has_checked_list(others, self._resume_time):
            checks = {check: item for item in others if (check := item.get_pending_list_check())}
            dial_time = max((self._dial_times[item] for item in checks.values()), default=-math.inf)
            # Connecting, the handshake and the ping each get the timeout.
            times = [max(e.socket_time, e.get_progress_notice_time()) for e in checks.values()]
            last_time = call_time + 2 * STANDBY_TIMEOUT_SECONDS
            wake_time = min(max(call_time, dial_time, *times), last_time) + STANDBY_TIMEOUT_SECONDS
            if unasked and len(checks) < 2:
                due_time = max(dial_time + 2 * self._current.round_trip_seconds, call_time)
                wake_time = min(wake_time, due_time + _LIST_CHECK_MARGIN_SECONDS)
                if not checks or loop.time() >= wake_time:
                    self._dial_in_background(unasked.pop(0), lambda _: not self._keeps_standby)
                    continue
            timeout_seconds = wake_time - loop.time()
            if not checks or timeout_seconds <= 0:
                return
            await asyncio.wait(checks, timeout=timeout_seconds, return_when=asyncio.FIRST_COMPLETED)


def _is_expiry(error: BaseException | None) -> bool:
    return isinstance(error, PermissionDeniedError) and str(error).endswith(" has expired")


def _has_checked_list(endpoints: list[Endpoint], call_time: float) -> bool:
    return any(item.list_check_time > call_time - REVOCATION_REFRESH_SECONDS for item in endpoints)


async def _wait_for_attempts(
    attempts: "dict[asyncio.Future[bytes], Endpoint]",
    silence: "asyncio.Future[None] | None",
    hedge_seconds: float,
    expires_at: float,
    max_extension_seconds: float,
) -> "list[asyncio.Future[bytes]]":
    """Return the finished attempts: none after silence, or hedge_seconds without progress."""
    loop = asyncio.get_running_loop()
    futures: list[asyncio.Future[Any]] = [*attempts, silence] if silence else [*attempts]
    start_time = loop.time()
    hedge_time, is_extended = start_time + hedge_seconds, False
    max_expiry_time = expires_at + max_extension_seconds
    while True:
        timeout_seconds = min(hedge_time, expires_at) - loop.time()
        done, _ = await asyncio.wait(
            futures, timeout=timeout_seconds, return_when=asyncio.FIRST_COMPLETED
        )
        now = loop.time()
        if not done:
            expires_at = max(expires_at, *(e.get_transfer_expiry_time() for e in attempts.values()))
            expires_at = min(expires_at, max_expiry_time)
        if done or now >= expires_at:
            return [attempt for attempt in attempts if attempt.done()]
        notice_time = max(endpoint.get_progress_notice_time() for endpoint in attempts.values())
        queue_seconds = max(endpoint.estimate_queue_seconds() for endpoint in attempts.values())
        due_time = max(notice_time, start_time + queue_seconds) + hedge_seconds
        if due_time > max(hedge_time, now):
            hedge_time = due_time
        elif not is_extended and (extension_seconds := compute_lag_extension(now - hedge_time)):
            hedge_time, is_extended = now + extension_seconds, True
        else:
            return []
