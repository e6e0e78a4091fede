"""What a replica keeps of its contact with the hub from one session to the next."""

import collections
import functools
import math
from collections.abc import Callable
from dataclasses import dataclass

from riverbend.owner.leader.settlements import Settlements
from riverbend.protocol.calls import Call, Reply
from riverbend.system.retries import retry_while_unavailable
from riverbend.transport.group import GroupClient

CALL_TIMEOUT_SECONDS = 10.0


@dataclass
class HubLink:
    """The current session updates answered_at and run_results, and sets on_ledger_change."""

    client: GroupClient
    settlements: Settlements
    run_results: collections.Counter[str]
    # On the event loop's clock.
    answered_at: float = -math.inf
    on_ledger_change: Callable[[], None] = lambda: None

    def is_connected(self) -> bool:
        """Tell whether some hub replica is connected and answers pings."""
        return any(endpoint.is_responsive for endpoint in self.client.endpoints)

    async def call_hub(self, call: Call[Reply]) -> Reply:
        """Call the hub until it answers."""
        attempt = functools.partial(self.client.call, call, CALL_TIMEOUT_SECONDS)
        return await retry_while_unavailable(attempt)
