"""Polls for events, and delivers each at least once.

There is no queue. The hub's state is the source of every event, and a file records the delivered
ones, so an event that was not delivered is derived again.
"""

import asyncio
import contextlib
import datetime
import hashlib
import logging
import math
import os
from collections.abc import Iterator
from pathlib import Path
from typing import TYPE_CHECKING, Literal

import msgspec

from riverbend.client.notifications.events import EventClient, EventPosition
from riverbend.system.errors import (
    ConflictError,
    InvalidRequestError,
    NotFoundError,
    UnavailableError,
)
from riverbend.system.files import lock_path, read_file, replace_file

if TYPE_CHECKING:
    from riverbend.client.notifications.destinations import Mailbox, SmtpServer, Webhook

_logger = logging.getLogger(__name__)
DEFAULT_INTERVAL_SECONDS = 30.0
_MAX_RETRY_SECONDS = 60.0
_MAX_MESSAGE_EVENT_COUNT = 100
# A destination's first poll omits the comments and outcomes that are older than this.
_INITIAL_PERIOD = datetime.timedelta(days=1)


class _DeliveryState(msgspec.Struct):
    format_version: Literal[1] = 1
    # None until the first poll has ended.
    position: EventPosition | None = None
    # The events that were delivered, or omitted by the first poll.
    handled_ids: set[str] = set()


class NotificationClient(EventClient):
    """The hub knows nothing of a user's addresses, and contacts no server for her."""

    async def watch_notifications(
        self,
        *,
        webhook: str | None = None,
        email: str | None = None,
        smtp: "SmtpServer | None" = None,
        interval_seconds: float = DEFAULT_INTERVAL_SECONDS,
        once: bool = False,
        state_directory: str | os.PathLike[str] | None = None,
    ) -> None:
        """Send new events every interval_seconds, until cancelled. With once, poll only once.

        A failure is logged and retried, except with once. state_directory records what was
        delivered. Its default is NAME.notifications, beside the profile's private key.
        """
        from riverbend.client.notifications.destinations import Mailbox, Webhook

        self._require_role("watch notifications", "researcher", "data_owner")
        if not 0.1 <= interval_seconds < math.inf:
            raise InvalidRequestError(
                f"interval_seconds must be at least 0.1, got {interval_seconds}"
            )
        destinations: list[Webhook | Mailbox] = [Webhook(webhook)] if webhook else []
        if email and not smtp:
            raise InvalidRequestError("email needs a mail server: --smtp-server, or smtp in Python")
        if email and smtp:
            destinations.append(Mailbox(email, smtp))
        if not destinations:
            raise InvalidRequestError("give a webhook, an email address, or both")
        default_directory = Path(self.profile.private_key).with_name(f"{self.name}.notifications")
        with contextlib.ExitStack() as stack:
            tasks = []
            for destination in destinations:
                lock = self._lock_state(Path(state_directory or default_directory), destination)
                arguments = destination, stack.enter_context(lock)
                tasks.append(
                    asyncio.create_task(
                        self._deliver_events(*arguments)
                        if once
                        else self._watch_events(*arguments, interval_seconds)
                    )
                )
                stack.callback(tasks[-1].cancel)
            # With once, one destination's failure does not keep the other from its events.
            for error in await asyncio.gather(*tasks, return_exceptions=once):
                if error:
                    raise error

    @contextlib.contextmanager
    def _lock_state(self, parent: Path, destination: "Webhook | Mailbox") -> Iterator[Path]:
        """Yield the path of the state file of this user and destination."""
        key = f"{self.group}\n{self.name}\n{destination.target}"
        directory = parent / hashlib.sha256(key.encode()).hexdigest()[:16]
        directory.mkdir(0o700, parents=True, exist_ok=True)
        with contextlib.ExitStack() as stack:
            try:
                stack.enter_context(lock_path(directory, is_blocking=False))
            except OSError:
                raise ConflictError(
                    f"another process watches for this destination, and has locked {directory}"
                ) from None
            yield directory / "state.json"

    async def _watch_events(
        self, destination: "Webhook | Mailbox", state_path: Path, interval_seconds: float
    ) -> None:
        last_reason = ""
        while True:
            try:
                await self._deliver_events(destination, state_path)
                reason = ""
            # A restored hub can lack a request that it has just listed.
            except (UnavailableError, NotFoundError) as error:
                reason = str(error)
            if reason != last_reason:
                _logger.warning(f"{reason}; retrying" if reason else "delivery has resumed")
            last_reason = reason
            await asyncio.sleep(min(interval_seconds, _MAX_RETRY_SECONDS if reason else math.inf))

    async def _deliver_events(self, destination: "Webhook | Mailbox", state_path: Path) -> None:
        state = _load_state(state_path)
        dated_events, position = await self.list_events(state.position or EventPosition())
        if state.position is None:
            start_time = datetime.datetime.now(datetime.UTC) - _INITIAL_PERIOD
            state.handled_ids = {item.id for item, at in dated_events if at and at < start_time}
            state.position = EventPosition()
            replace_file(state_path, msgspec.json.encode(state))
        events = list({e.id: e for e, _ in dated_events if e.id not in state.handled_ids}.values())
        for start in range(0, len(events), _MAX_MESSAGE_EVENT_COUNT):
            batch = events[start : start + _MAX_MESSAGE_EVENT_COUNT]
            await destination.send_events(batch)
            state.handled_ids.update(event.id for event in batch)
            replace_file(state_path, msgspec.json.encode(state))
        if position != state.position:
            state.position = position
            replace_file(state_path, msgspec.json.encode(state))


def _load_state(path: Path) -> _DeliveryState:
    if not path.exists():
        return _DeliveryState()
    try:
        return msgspec.json.decode(read_file(path), type=_DeliveryState)
    except msgspec.DecodeError as error:
        raise InvalidRequestError(
            f"{path} is damaged ({error}); without it, the last day's events are sent again"
        ) from None
