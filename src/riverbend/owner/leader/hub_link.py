"""One session's contact with the hub, and its evidence that runs are open."""

import asyncio
import math
from collections.abc import Callable, Iterable, Iterator
from typing import TypeVar

from riverbend.owner.leader.link_estimator import LinkEstimator
from riverbend.protocol.calls import Call, Reply
from riverbend.protocol.documents import DEFAULT_DEADLINE_SECONDS
from riverbend.protocol.encoding import encode
from riverbend.system.retries import retry_while_unavailable
from riverbend.transport.endpoint import DEFAULT_PING_DELAY_SECONDS
from riverbend.transport.group import DEFAULT_HEDGE_SECONDS, Affinity, GroupClient

CALL_TIMEOUT_SECONDS = 10.0
# An answer of the hub is evidence for this long after the hub can have written it, plus the
# transit times of its own pull and of the next.
FRESHNESS_SECONDS = 1.0
# Without an answer for this much longer, the hospital is unhealthy.
_MAX_STALE_SECONDS = 2.0
# A run needs a pull, a receipt, and the margin of two reports for its envelope.
_REPORTS_PER_RUN = 3
# A link that alone takes this share of the default deadline causes a warning.
_WARNING_DEADLINE_SHARE = 0.2
_PURGE_INTERVAL_SECONDS = 10.0
# For this long after a message has arrived slowly, a download's minimum size is this share.
_NARROW_LINK_SECONDS, _NARROW_LINK_SHARE = 10.0, 0.25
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
        self.estimator = LinkEstimator()
        self.get_time = asyncio.get_running_loop().time
        # The session ends when one of these fails.
        self.tasks = asyncio.TaskGroup()
        # How many of the hub's batches fit in a round trip.
        self.window_size = 1
        # Until when each run is expected to accept an envelope, by run id.
        self.expiry_times: dict[str, float] = {}
        self._answered_at = self._purged_at = -math.inf

    async def call_hub(self, call: Call[Reply]) -> Reply:
        """Call the hub until it answers."""
        return await retry_while_unavailable(lambda: self._attempt_call(call))

    async def _attempt_call(self, call: Call[Reply]) -> Reply:
        expected_seconds = self.estimator.report_seconds
        return await self.call_once(call, CALL_TIMEOUT_SECONDS, expected_seconds)

    async def call_once(
        self,
        call: Call[Reply],
        timeout_seconds: float,
        expected_seconds: float,
        hedge_seconds: float = DEFAULT_HEDGE_SECONDS,
        max_timeout_seconds: float = math.inf,
        affinity: Affinity | None = None,
        on_interim: Callable[[Reply], None] | None = None,
    ) -> Reply:
        """Call the hub. timeout_seconds and hedge_seconds grow with expected_seconds."""
        timeout_seconds = min(timeout_seconds + 2 * expected_seconds, max_timeout_seconds)
        durations = timeout_seconds, hedge_seconds + expected_seconds, DEFAULT_PING_DELAY_SECONDS
        return await self.client.call(call, *durations, True, affinity, on_interim)

    def is_narrow(self) -> bool:
        """A process that waits for a core measures a low rate too, but gets each reply at once."""
        transfer_time = max(item.get_transfer_expiry_time() for item in self.client.endpoints)
        return self.get_time() < transfer_time + _NARROW_LINK_SECONDS

    def compute_download_bytes(self, seconds: float, min_byte_count: int) -> float:
        """Return how many bytes to ask for, so that they arrive in about seconds."""
        share = _NARROW_LINK_SHARE if self.is_narrow() else 1
        return max(self.estimator.estimate_download_bytes(seconds), share * min_byte_count)

    def record_answer(self, answered_at: float) -> None:
        """Note a reply that the hub wrote no earlier than answered_at."""
        self._answered_at = max(self._answered_at, answered_at)
        if answered_at > self._purged_at + _PURGE_INTERVAL_SECONDS:
            items = self.expiry_times.items()
            self.expiry_times = {key: time for key, time in items if time > answered_at}
            self._purged_at = answered_at

    def is_hub_fresh(self) -> bool:
        """Tell whether the hub has just answered, and some replica of it still answers pings."""
        is_connected = self.client.has_responsive_endpoint()
        return is_connected and self.get_time() - self._answered_at <= self._freshness_seconds

    @property
    def _freshness_seconds(self) -> float:
        return FRESHNESS_SECONDS + 2 * self.estimator.transit_seconds

    def list_problems(self, silence_seconds: float) -> list[str]:
        """Return why this link cannot serve runs. The hub last answered silence_seconds ago."""
        if silence_seconds > self._freshness_seconds + _MAX_STALE_SECONDS:
            return [f"the hub has not answered for {silence_seconds:.0f} s"]
        return self._describe_slowness(DEFAULT_DEADLINE_SECONDS)

    def list_warnings(self) -> list[str]:
        """Return why this link cannot serve runs with a short deadline."""
        return self._describe_slowness(_WARNING_DEADLINE_SHARE * DEFAULT_DEADLINE_SECONDS)

    def _describe_slowness(self, deadline_seconds: float) -> list[str]:
        transit_seconds, report_seconds = (
            self.estimator.transit_seconds,
            self.estimator.report_seconds,
        )
        run_seconds = transit_seconds + _REPORTS_PER_RUN * report_seconds
        message = (
            f"the round trip to the hub takes {transit_seconds:.1f} s and a report "
            f"{report_seconds:.1f} s, so a run needs a deadline of over {run_seconds:.0f} s"
        )
        return [message] if run_seconds > deadline_seconds else []

    def is_run_open(self, run_id: str, margin_seconds: float = 0.0) -> bool:
        """Tell whether an envelope that is sent now can be expected to be accepted."""
        expiry_time = self.expiry_times.get(run_id, -math.inf)
        return self.get_time() + margin_seconds < expiry_time and self.is_hub_fresh()
