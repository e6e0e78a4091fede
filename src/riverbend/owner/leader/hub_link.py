"""One session's contact with the hub, and its evidence that runs are open."""

import asyncio
import math
from collections.abc import Iterable, Iterator
from typing import TypeVar

from riverbend.protocol.calls import Call, Reply
from riverbend.protocol.encoding import encode
from riverbend.system.retries import retry_while_unavailable
from riverbend.transport.group import GroupClient

CALL_TIMEOUT_SECONDS = 10.0
# An answer of the hub is evidence for this long after the hub can have written it.
FRESHNESS_SECONDS = 1.0
_PURGE_INTERVAL_SECONDS = 10.0
_BATCH_BYTES = 2**18
_Item = TypeVar("_Item")


def split_into_batches(items: Iterable[_Item]) -> Iterator[list[_Item]]:
    """Yield items in batches for one call or command, which end once they have _BATCH_BYTES."""
    batch, byte_count = [], 0
    for item in items:
        batch.append(item)
        if (byte_count := byte_count + len(encode(item))) >= _BATCH_BYTES:
            yield batch
            batch, byte_count = [], 0
    if batch:
        yield batch


class HubLink:
    """All times are on the event loop's clock."""

    def __init__(self, client: GroupClient) -> None:
        self.client = client
        self.get_time = asyncio.get_running_loop().time
        # The session ends when one of these fails.
        self.tasks = asyncio.TaskGroup()
        # How many pulls, and how many reports, may be outstanding.
        self.window_size = 1
        # Until when each run is expected to accept an envelope, by run id.
        self.expiry_times: dict[str, float] = {}
        self._answered_at = self._purged_at = -math.inf

    async def call_hub(self, call: Call[Reply]) -> Reply:
        """Call the hub until it answers."""
        return await retry_while_unavailable(lambda: self.client.call(call, CALL_TIMEOUT_SECONDS))

    def record_answer(self, answered_at: float) -> None:
        """Note a reply that the hub wrote no earlier than answered_at."""
        self._answered_at = max(self._answered_at, answered_at)
        if answered_at > self._purged_at + _PURGE_INTERVAL_SECONDS:
            items = self.expiry_times.items()
            self.expiry_times = {key: time for key, time in items if time > answered_at}
            self._purged_at = answered_at

    def is_hub_fresh(self) -> bool:
        """Tell whether the hub has just answered, and some replica of it still answers pings."""
        is_connected = any(endpoint.is_responsive for endpoint in self.client.endpoints)
        return is_connected and self.get_time() - self._answered_at <= FRESHNESS_SECONDS

    def is_run_open(self, run_id: str, margin_seconds: float = 0.0) -> bool:
        """Tell whether an envelope that is sent now can be expected to be accepted."""
        expiry_time = self.expiry_times.get(run_id, -math.inf)
        return self.get_time() + margin_seconds < expiry_time and self.is_hub_fresh()
