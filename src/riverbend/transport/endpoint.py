"""One address: its connection, and the pings that detect silence and fetch the revocation list."""

import asyncio
import functools
import math
from collections.abc import Callable, Sequence
from typing import Any

from riverbend.protocol.calls import Call, Reply
from riverbend.protocol.encoding import encode
from riverbend.system.errors import RiverbendError, UnavailableError
from riverbend.system.futures import discard_outcome
from riverbend.system.timers import Timer
from riverbend.transport.identity import Credentials
from riverbend.transport.rpc import Connection, InterimHandler, ReplyCallback
from riverbend.transport.sockets import dial
from riverbend.transport.tls import HandshakeDeclinedError

# A call is preceded by a ping, for a newer revocation list, if the last ping is older than this.
REVOCATION_REFRESH_SECONDS = 1.0
# Outstanding calls cause a ping after a silence of _DELAY_FACTOR times the last call's age or the
# round trip, within these bounds. So a slow or overloaded group gets few pings. A call whose reply
# is not due soon raises the lower bound.
DEFAULT_PING_DELAY_SECONDS, _MAX_PING_DELAY_SECONDS = 0.1, 1.0
# A ping times out after this long, plus _DELAY_FACTOR round trips, plus the time for queued calls.
PING_TIMEOUT_SECONDS = 0.1
_DELAY_FACTOR = 2
_MIN_BYTES_PER_SECOND = 2**21
_TRANSFER_TIMEOUT_SECONDS, _MAX_TRANSFER_ATTEMPT_COUNT = 1.0, 3
# A firewall may have dropped a connection whose calls get no byte. It is pinged after this long,
# and after as long again a second connection is dialed, which replaces it if it is still silent.
_REPLACEMENT_STEP_SECONDS = 1.25
# After this long it is closed in any case.
_MAX_SILENCE_SECONDS = 10.0
# A dial and a call take about this many iterations of the event loop, each as long as its lag.
_LAG_FACTOR = 10
_MAX_NORMAL_LAG_SECONDS = 0.02
_MAX_LAG_EXTENSION_SECONDS = 4.0


def compute_lag_extension(lag_seconds: float) -> float:
    """Return the seconds to add to a timeout whose timer fired lag_seconds late.

    This process is then overloaded, so the missing reply is probably its own delay.
    """
    if lag_seconds <= _MAX_NORMAL_LAG_SECONDS:
        return 0.0
    return min(_LAG_FACTOR * lag_seconds, _MAX_LAG_EXTENSION_SECONDS)


class Endpoint:
    """One address, with a connection that is opened on demand.

    With expected_name, another node of the group at that address counts as no answer.
    """

    def __init__(
        self,
        address: str,
        credentials: Credentials,
        group: str,
        proxy: str = "",
        expected_name: str = "",
    ) -> None:
        self.address = address
        # The node of the last connection. A replacement may have the address of a dead member.
        self.peer_name = ""
        self._expected_name = expected_name
        # When the replica last sent its revocation list, or said that it has no newer one.
        self.list_check_time = -math.inf
        # When the last dial got its socket connected.
        self.socket_time = -math.inf
        self.has_declined = False
        self._credentials = credentials
        self._dial_arguments = (address, credentials, group, proxy)
        self._connection: Connection | None = None
        self._dialing: asyncio.Task[Connection | None] | None = None
        self._is_dial_optional: Callable[[Endpoint], bool] | None = None
        self._dial_waiter_count = 0
        self._is_dial_abandoned = False
        self._ping: asyncio.Future[bytes] | None = None
        self._ping_time = self._call_time = -math.inf
        self.round_trip_seconds = 0.0
        self._ping_delay_seconds = DEFAULT_PING_DELAY_SECONDS
        # When a link of _MIN_BYTES_PER_SECOND would have carried all calls, and the last ping.
        self._drain_time = self._ping_drain_time = -math.inf
        self._silence: asyncio.Future[None] | None = None
        self._silence_timer = Timer(self._check_silence)
        # When the silence check is due, or infinity once its timeout has been extended.
        self._check_time = -math.inf
        self._replacement_timer = Timer(self._replace_if_silent)
        self._replacement_ping: asyncio.Future[bytes] | None = None

    @property
    def is_connected(self) -> bool:
        """Whether a call would be sent without a handshake."""
        return self._connection is not None and not self._connection.is_closed

    @property
    def is_dialing(self) -> bool:
        """Whether a dial is in progress."""
        return self._dialing is not None and not self._dialing.done()

    @property
    def is_responsive(self) -> bool:
        """Whether the endpoint is connected, and no ping is overdue."""
        connection, silence = self._connection, self._silence
        return not (connection is None or connection.is_closed or (silence and silence.done()))

    def get_progress_notice_time(self) -> float:
        """Return the event loop's time at the replica's last progress notice."""
        return self._connection.progress_notice_time if self._connection else -math.inf

    def get_transfer_expiry_time(self) -> float:
        """Return when a slow transfer of a call or reply counts as stalled, unless it continues."""
        connection = self._connection
        return connection.transfer_time + _TRANSFER_TIMEOUT_SECONDS if connection else -math.inf

    def estimate_queue_seconds(self) -> float:
        """Return the round trip of a ping behind the queued bytes, or 0 for a silent replica."""
        if not self.is_responsive:
            return 0.0
        ping_seconds = asyncio.get_running_loop().time() - self._ping_time if self._ping else 0.0
        return max(self.round_trip_seconds, ping_seconds - self.get_silence_seconds())

    def get_silence_seconds(self) -> float:
        """Return how long calls have been outstanding without any byte from the replica."""
        return self._connection.get_silence_seconds() if self._connection else 0.0

    def enforce_revocations(self) -> UnavailableError | None:
        """If the replica's certificate is revoked, close the connection and return the error."""
        connection, revocations = self._connection, self._credentials.revocations
        if not connection or not revocations.is_revoked(connection.peer):
            return None
        error = UnavailableError(f"the certificate of {connection.peer.name} is revoked")
        connection.close(error)
        return error

    def abandon_dial(self) -> None:
        """Cancel the dial in progress once no call waits for it, to save a handshake."""
        self._is_dial_abandoned = True
        if self._dialing and not self._dial_waiter_count:
            self._dialing.cancel()

    def start_dial(
        self, is_optional: "Callable[[Endpoint], bool] | None" = None
    ) -> "asyncio.Task[Connection | None]":
        """Open a connection in the background, unless that is in progress.

        If is_optional(self) holds once the socket is connected, a replica without a newer
        revocation list declines the handshake, and the task returns None.
        """
        self._is_dial_abandoned = False
        if is_optional is None:
            self._is_dial_optional = None
        if not self._dialing or self._dialing.done() or self._dialing.cancelling():
            self._is_dial_optional, self.has_declined = is_optional, False
            self._dialing = asyncio.create_task(self._dial())
            self._dialing.add_done_callback(discard_outcome)
        return self._dialing

    def refresh_connection(self) -> None:
        """Close a revoked connection. Ask another for its revocation list if that is due."""
        connection = self._connection
        if not connection or connection.is_closed or self.enforce_revocations():
            return
        self._replacement_timer.schedule_after(_REPLACEMENT_STEP_SECONDS)
        if asyncio.get_running_loop().time() - self._ping_time >= REVOCATION_REFRESH_SECONDS:
            self._send_ping(connection)

    def get_pending_list_check(self) -> "asyncio.Future[Any] | None":
        """Return the dial or the ping in progress, after which the replica's list may be known."""
        return next(
            (item for item in (self._dialing, self._ping) if item and not item.done()), None
        )

    def send_call(
        self, body: bytes, on_interim: InterimHandler | None = None
    ) -> "asyncio.Future[bytes]":
        """Return the future of the encoded reply. A link failure gives UnavailableError."""
        now = self._call_time = asyncio.get_running_loop().time()
        self._drain_time = max(self._drain_time, now) + len(body) / _MIN_BYTES_PER_SECOND
        # Its ping shares a TLS record with the call, so the ping's timeout must count the call.
        self.refresh_connection()
        if self._connection and not self._connection.is_closed:
            return self._connection.call(body, on_interim)
        return asyncio.ensure_future(self._dial_and_call(body, on_interim))

    def send_urgent_call(self, body: bytes, callback: ReplyCallback) -> None:
        """Like send_call, but neither the write nor callback waits for an event loop iteration."""
        reply = self.send_call(body)
        if self._connection and not self._connection.is_closed:
            self._connection.set_reply_callback(reply, callback)
            self._connection.flush()
        else:
            reply.add_done_callback(callback)

    async def call(self, call: Call[Reply], timeout_seconds: float) -> Reply:
        """Make one attempt at a call."""
        try:
            async with asyncio.timeout(timeout_seconds):
                return call.decode_reply(await self.send_call(encode(call)))
        except TimeoutError:
            raise self._build_timeout_error(timeout_seconds) from None

    async def transfer(self, call: Call[Reply], timeout_seconds: float) -> Reply:
        """Make a call of a long upload, which the loss of a connection should not end.

        The call is repeated on a new connection, and does not time out while its bytes move.
        """
        loop, body = asyncio.get_running_loop(), encode(call)
        for remaining_count in reversed(range(_MAX_TRANSFER_ATTEMPT_COUNT)):
            attempt, deadline = self.send_call(body), loop.time() + timeout_seconds
            connection = self._connection if self.is_connected else None
            try:
                while not attempt.done() and loop.time() < deadline:
                    await asyncio.wait([attempt], timeout=deadline - loop.time())
                    deadline = max(deadline, self.get_transfer_expiry_time())
            finally:
                is_late = attempt.cancel()
            if is_late:
                raise self._build_timeout_error(timeout_seconds)
            is_lost = attempt.exception() and connection and connection.is_closed
            if not (is_lost and remaining_count):
                break
        return call.decode_reply(attempt.result())

    def _build_timeout_error(self, timeout_seconds: float) -> UnavailableError:
        problem = "did not answer" if self.is_connected else "accepted no connection"
        return UnavailableError(f"{self.address} {problem} within {timeout_seconds:g} s")

    def watch_silence(
        self, ping_delay_seconds: float = DEFAULT_PING_DELAY_SECONDS
    ) -> "asyncio.Future[None]":
        """Ping while calls are outstanding. Return a future that an overdue ping resolves."""
        loop = asyncio.get_running_loop()
        if not self._silence or (self._silence.done() and not self.is_connected):
            self._silence = loop.create_future()
        # Concurrent calls get the shortest of their delays.
        if self._get_call_count() > 1 + bool(self._ping):
            ping_delay_seconds = min(ping_delay_seconds, self._ping_delay_seconds)
        delay_seconds = self._ping_delay_seconds = min(ping_delay_seconds, _MAX_PING_DELAY_SECONDS)
        if self._silence_timer.due_time > loop.time() + 2 * delay_seconds:
            self._schedule_silence_check(delay_seconds)
        elif self._silence_timer.due_time < loop.time() + delay_seconds / 2:
            self._postpone_silence_check()
        return self._silence

    def close(self) -> None:
        """Close the connection. A later call opens a new one."""
        if self._dialing:
            self._dialing.cancel()
        if self._connection:
            self._connection.close()
        self._silence_timer.cancel()
        self._replacement_timer.cancel()
        self._silence = None

    def _replace_if_silent(self) -> None:
        """Runs while calls are outstanding, also if their callers have given up."""
        connection = self._connection
        if not connection or not connection.get_call_count():
            return
        step_seconds = _REPLACEMENT_STEP_SECONDS + self._compute_ping_timeout()
        silence_seconds = connection.get_silence_seconds()
        is_pinged = self._replacement_ping and not self._replacement_ping.done()
        if silence_seconds < step_seconds:
            step_seconds -= silence_seconds
        elif not is_pinged:
            # A health check proves nothing here, since a running replica may withhold its reply.
            self._replacement_ping = connection.ping(b"", False)
            self._replacement_ping.add_done_callback(discard_outcome)
        elif silence_seconds > _MAX_SILENCE_SECONDS:
            connection.close(UnavailableError(f"{self.address} does not answer"))
        else:
            self.start_dial()
        self._replacement_timer.reschedule_after(step_seconds)

    async def _dial_and_call(self, body: bytes, on_interim: InterimHandler | None) -> bytes:
        connection = self._connection
        if not connection or connection.is_closed:
            dialing = self.start_dial()
            self._dial_waiter_count += 1
            try:
                await asyncio.wait([dialing])
            finally:
                self._dial_waiter_count -= 1
                if self._is_dial_abandoned and not self._dial_waiter_count:
                    dialing.cancel()
            if dialing.cancelled() or not (connection := dialing.result()):
                raise UnavailableError(f"the connection to {self.address} was closed")
        reply = await connection.call(body, on_interim)
        if error := self.enforce_revocations():
            raise error
        return reply

    def _choose_condition(self) -> int | None:
        self.socket_time = asyncio.get_running_loop().time()
        is_optional = self._is_dial_optional and self._is_dial_optional(self)
        return self._credentials.revocations.compute_digest() if is_optional else None

    async def _dial(self) -> Connection | None:
        loop = asyncio.get_running_loop()
        start_time = loop.time()
        try:
            connection = await dial(*self._dial_arguments, self._choose_condition)
        except HandshakeDeclinedError:
            self.list_check_time = loop.time()
            self.has_declined = self._is_dial_optional is not None
            # A call may have come to need the connection meanwhile.
            return None if self.has_declined else await self._dial()
        self.peer_name = name = connection.peer.name
        if self._expected_name not in ("", name):
            connection.close()
            raise UnavailableError(f"{self.address} is {name}, expected {self._expected_name}")
        if (previous := self._connection) and not previous.is_closed:
            if previous.get_silence_seconds() < loop.time() - start_time:
                connection.close()
                return previous
            previous.close(UnavailableError(f"the connection to {self.address} was dropped"))
        self._connection = connection
        self._replacement_timer.schedule_after(_REPLACEMENT_STEP_SECONDS)
        # A slow handshake does not count against the first call's hedge delay.
        connection.progress_notice_time = self._call_time = loop.time()
        self.round_trip_seconds = (loop.time() - start_time) / 2
        self._clear_ping()
        self._send_ping(connection)
        if self._silence:
            self.watch_silence()
        return connection

    def _send_ping(self, connection: Connection, checks_health: bool = False) -> None:
        if not self._ping:
            self._ping_time = asyncio.get_running_loop().time()
            self._ping_drain_time = max(self._ping_time, self._drain_time)
            self._ping = connection.ping(
                encode(self._credentials.revocations.compute_digest()), checks_health
            )
            self._ping.add_done_callback(functools.partial(self._finish_ping, connection))

    def _clear_ping(self) -> None:
        self._ping = None
        if self._silence and self._silence.done():
            self._silence = None

    def _finish_ping(self, connection: Connection, ping: "asyncio.Future[bytes]") -> None:
        if ping.exception() or ping is not self._ping:
            return
        now = ping.get_loop().time()
        sample_seconds = now - self._ping_time
        if self._silence and self._silence.done():
            # An overdue ping may have waited through a cut or a pause, which says nothing about
            # the link. So only repeated ones raise the estimate beyond the first one's timeout.
            sample_seconds = min(sample_seconds, self._compute_ping_timeout())
        self._clear_ping()
        self.round_trip_seconds = max(sample_seconds, self.round_trip_seconds / 2)
        self._drain_time = min(self._drain_time, now + _MAX_PING_DELAY_SECONDS)
        credentials = self._credentials
        # The hub's own log is the source of the list.
        if ping.result() and credentials.identity.role != "hub":
            try:
                revocations = credentials.verifier.load_revocation_list(ping.result())
            except RiverbendError as error:
                connection.close(UnavailableError(f"{self.address}: {error}"))
                return
            credentials.adopt_revocations(revocations)
            self.enforce_revocations()
        self.list_check_time = now
        self._postpone_silence_check()

    def _compute_ping_timeout(self) -> float:
        return PING_TIMEOUT_SECONDS + _DELAY_FACTOR * self.round_trip_seconds

    def _postpone_silence_check(self) -> None:
        """Check now, which saves a wake-up if the replica has answered since the timer was set."""
        if self._silence_timer.due_time < math.inf and not self._ping and self._get_call_count():
            self._silence_timer.cancel()
            self._check_silence()

    def _get_call_count(self) -> int:
        return self._connection.get_call_count() if self._connection else 0

    def _schedule_silence_check(self, delay_seconds: float) -> None:
        self._silence_timer.reschedule_after(delay_seconds)
        self._check_time = self._silence_timer.due_time

    def _check_silence(self) -> None:
        connection, silence = self._connection, self._silence
        if not connection or not connection.get_call_count() or not silence or silence.done():
            return
        now = asyncio.get_running_loop().time()
        silence_start_time = now - connection.get_silence_seconds()
        if not self._ping:
            age_seconds = max(silence_start_time - self._call_time, self.round_trip_seconds)
            delay_seconds = min(_DELAY_FACTOR * age_seconds, _MAX_PING_DELAY_SECONDS)
            ping_time = silence_start_time + max(delay_seconds, self._ping_delay_seconds)
            if now < ping_time:
                self._schedule_silence_check(ping_time - now)
                return
            self._send_ping(connection, checks_health=True)
        deadline = max(self._ping_drain_time, silence_start_time) + self._compute_ping_timeout()
        deadline = max(deadline, self.get_transfer_expiry_time())
        if now < deadline:
            self._schedule_silence_check(deadline - now)
        elif extension_seconds := compute_lag_extension(now - self._check_time):
            self._silence_timer.reschedule_after(extension_seconds)
            self._check_time = math.inf
        else:
            silence.set_result(None)


async def find_first_responder(
    endpoints: Sequence[Endpoint], call: Call[Any], timeout_seconds: float
) -> Endpoint | None:
    """Send call to all endpoints at once, and return the first at which it succeeds in time."""
    loop, body = asyncio.get_running_loop(), encode(call)
    attempts = {endpoint.send_call(body): endpoint for endpoint in endpoints}
    deadline, is_extended = loop.time() + timeout_seconds, False
    try:
        while pending := [attempt for attempt in attempts if not attempt.done()]:
            done, _ = await asyncio.wait(
                pending, timeout=deadline - loop.time(), return_when=asyncio.FIRST_COMPLETED
            )
            for attempt in pending:
                if attempt.done() and not attempt.exception():
                    return attempts[attempt]
            if not done and is_extended:
                break
            if not done:
                deadline = loop.time() + compute_lag_extension(loop.time() - deadline)
                is_extended = True
        return None
    finally:
        for attempt in attempts:
            if not attempt.cancel():
                discard_outcome(attempt)
