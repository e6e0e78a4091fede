"""The leader's delivery of the queued events, at least once and in order for each subscription."""

import asyncio
import collections
import concurrent.futures
import contextlib
import functools
import logging
import threading
from collections.abc import Awaitable, Callable
from typing import Any

from riverbend.consensus.replica import Replica
from riverbend.hub.notifications.targets import check_subscription
from riverbend.hub.state.commands import ExtendSubscriptions, RecordDelivery
from riverbend.hub.state.machine import HubState
from riverbend.hub.state.notifications import Queue, QueuedEvent
from riverbend.node.base import get_unix_milliseconds
from riverbend.node.store import Command
from riverbend.system.configuration import NotificationConfig
from riverbend.system.errors import InvalidRequestError, RiverbendError, UnavailableError
from riverbend.transport.delegation import get_issuer_name
from riverbend.transport.identity import Identity

_logger = logging.getLogger(__name__)
_POLL_SECONDS = 0.5
_MIN_RETRY_SECONDS, _MAX_RETRY_SECONDS = 1.0, 300.0
_MAX_CONNECTIONS_PER_SERVER = 4
# A longer digest is sent as several messages.
_MAX_DIGEST_EVENT_COUNT = 500


async def _run_in_thread(function: Callable[[], None]) -> None:
    """A daemon thread of its own delays neither the replica's disk threads nor its exit."""
    future = concurrent.futures.Future[None]()
    future.set_running_or_notify_cancel()

    def run_function() -> None:
        try:
            function()
            future.set_result(None)
        except Exception as error:
            future.set_exception(error)

    threading.Thread(target=run_function, name="notification", daemon=True).start()
    await asyncio.wrap_future(future)


class NotificationDispatcher:
    """Each server has its own connections, so one that fails delays only its own messages."""

    def __init__(
        self,
        replica: Replica,
        replica_name: str,
        state: HubState,
        config: NotificationConfig,
        commit_command: Callable[[Command], Awaitable[Any]],
    ) -> None:
        self._replica = replica
        self._replica_name = replica_name
        self._state = state
        self._config = config
        self._commit_command = commit_command
        self._semaphores: dict[str, asyncio.Semaphore] = collections.defaultdict(
            lambda: asyncio.Semaphore(_MAX_CONNECTIONS_PER_SERVER)
        )
        self._active_queue_ids: set[int] = set()
        # By queue id: the delay after its last attempt, if that failed.
        self._retry_seconds: dict[int, float] = {}
        # The members who have called since the last poll.
        self._callers: set[Identity] = set()

    def record_caller(self, caller: Identity) -> None:
        """Note a call with a valid certificate, which extends the subscriptions of caller."""
        if caller.role in ("researcher", "data_owner"):
            self._callers.add(caller)

    def list_warnings(self) -> list[str]:
        """Return a warning with the most common error of undelivered email, if there is any."""
        errors = [
            queue.error
            for queue in self._state.notifications.list_queues()
            if queue.error and queue.subscription.channel == "email"
        ]
        if not errors:
            return []
        ((error, count),) = collections.Counter(errors).most_common(1)
        return [f"the email of {count} subscriptions is undelivered: {error}"]

    async def deliver_notifications(self) -> None:
        """Serve each queue that is due while this replica leads, until cancelled."""
        async with asyncio.TaskGroup() as tasks:
            while True:
                await asyncio.sleep(_POLL_SECONDS)
                # Followers answer calls too.
                if self._callers:
                    tasks.create_task(self._extend_subscriptions())
                is_serving = self._replica.is_leader and self._replica.is_active
                for queue in self._state.notifications.list_queues() if is_serving else ():
                    if queue.id not in self._active_queue_ids and self._is_due(queue):
                        self._active_queue_ids.add(queue.id)
                        tasks.create_task(self._serve_queue(queue))

    async def _extend_subscriptions(self) -> None:
        callers, self._callers = self._callers, set()
        if not self._replica.is_active:
            return
        # After a failure, each member's next call repeats this.
        with contextlib.suppress(RiverbendError):
            if members := list(filter(self._state.notifications.needs_extension, callers)):
                await self._commit_command(ExtendSubscriptions(members))

    def _is_due(self, queue: Queue) -> bool:
        # With abs, a time from a clock that was far ahead postpones no digest for good.
        elapsed_seconds = abs(get_unix_milliseconds() - queue.digest_sent_at) / 1000
        return elapsed_seconds >= queue.subscription.digest_seconds and self._is_current(queue)

    def _is_current(self, queue: Queue) -> bool:
        """Return False while the subscription or its membership may have ended unnoticed."""
        generations, member = self._state.generations, queue.member
        grace_days = self._config.login_grace_days if get_issuer_name(member.name) else 0
        if queue.certified_until + grace_days * 86_400 < get_unix_milliseconds() / 1000:
            return False
        if member.role == "data_owner":
            error = generations.find_absence_error([member.group])
        else:
            error = generations.find_omission_error()
        return not (error or generations.find_access_error())

    async def _serve_queue(self, queue: Queue) -> None:
        """Send until queue is empty, or an attempt fails. The next poll then continues."""
        # A lost leadership leaves the queue to the next leader.
        with contextlib.suppress(RiverbendError):
            while command := await self._attempt_delivery(queue):
                if not command.error or command.error != queue.error:
                    await self._commit_command(command)
                    queue = queue._replace(error=command.error)
                if command.error:
                    delay_seconds = 2 * self._retry_seconds.get(queue.id, _MIN_RETRY_SECONDS / 2)
                    self._retry_seconds[queue.id] = min(delay_seconds, _MAX_RETRY_SECONDS)
                    await asyncio.sleep(self._retry_seconds[queue.id])
                    break
                self._retry_seconds.pop(queue.id, None)
                if command.digest_sent_at:
                    break
        self._active_queue_ids.remove(queue.id)

    async def _attempt_delivery(self, queue: Queue) -> RecordDelivery | None:
        """Send the next message of queue. Return its outcome, or None if there is none to send."""
        try:
            server = check_subscription(queue.subscription, self._config, self._replica_name)
        except InvalidRequestError as error:
            return RecordDelivery(queue.id, error=str(error))
        async with self._semaphores[server]:
            # The state must include every removal that was acknowledged before the message leaves.
            await self._replica.read_barrier()
            state, is_digest = self._state, bool(queue.subscription.digest_seconds)
            limit = _MAX_DIGEST_EVENT_COUNT if is_digest else 1
            items = state.notifications.list_events(queue, limit)
            if not (items and self._replica.is_leader and self._is_current(queue)):
                return None
            allowed_items = [
                item
                for item in items
                if not state.data_owners.find_member_error(queue.member, item.request_sequence)
            ]
            if allowed_items and (message := await self._send_events(queue, allowed_items)):
                return RecordDelivery(queue.id, error=message)
        last_number = items[-1].number
        is_digest_complete = is_digest and last_number >= queue.last_number
        sent_at = get_unix_milliseconds() if is_digest_complete else None
        return RecordDelivery(queue.id, last_number, sent_at)

    async def _send_events(self, queue: Queue, items: list[QueuedEvent]) -> str:
        """Return the error of one attempt, or "" if the server has accepted the message."""
        # A hub that sends nothing does not load the mail libraries.
        from riverbend.hub.notifications.senders import send_message

        try:
            arguments = (queue.subscription, items, self._config)
            await _run_in_thread(functools.partial(send_message, *arguments))
        except UnavailableError as error:
            if str(error) != queue.error:
                fields = {"member": queue.member.name, "reason": repr(error.__cause__ or error)}
                _logger.warning("a notification was not delivered", extra=fields)
            return str(error)
        except Exception:
            # Each leader would meet the same event, so an exit would stop the whole hub.
            _logger.exception("a notification could not be sent")
            return "internal error; see the log of the hub's leader"
        return ""
