"""The other replicas of a hospital, as seen through their API addresses."""

import asyncio
import contextlib
import time
from collections.abc import Callable
from dataclasses import dataclass

from riverbend.consensus.replica import Replica
from riverbend.node.waiters import Waiters
from riverbend.owner import tasks
from riverbend.protocol.config import NodeConfig
from riverbend.protocol.errors import RiverbendError
from riverbend.transport.group import Endpoint
from riverbend.transport.identity import Credentials

_STATUS_INTERVAL_SECONDS = 0.3
_IDLE_INTERVAL_SECONDS = 5.0
_STATUS_TIMEOUT_SECONDS = 1.0


@dataclass(slots=True, eq=False)
class Peer:
    """status is None while the peer does not answer."""

    endpoint: Endpoint
    status: tasks.PeerStatus | None = None


class Peers:
    """Follows the group's membership."""

    def __init__(self, config: NodeConfig, credentials: Credentials, replica: Replica) -> None:
        self._config = config
        self._credentials = credentials
        self._replica = replica
        self._peers: dict[str, Peer] = {}
        self._waiters = Waiters()

    def list_peers(self) -> list[Peer]:
        """Return the current members other than this replica."""
        config = self._config
        addresses = [m.address for m in self._replica.members if m.name != config.name]
        for address in self._peers.keys() - set(addresses):
            self._peers.pop(address).endpoint.close()
        for address in set(addresses) - self._peers.keys():
            endpoint = Endpoint(address, self._credentials, config.group, config.peer_proxy)
            self._peers[address] = Peer(endpoint)
        return list(self._peers.values())

    def list_live_peers(self) -> list[Peer]:
        """Return the peers that answered the last status call."""
        return [peer for peer in self._peers.values() if peer.status]

    def list_clocks(self) -> list[float]:
        """Return this replica's Unix time, and the last that each live peer reported."""
        return [time.time(), *(peer.status.clock for peer in self._peers.values() if peer.status)]

    async def refresh_statuses(self) -> None:
        """Ask every peer for its status."""
        await asyncio.gather(*map(self._refresh_status, self.list_peers()))

    def are_ready(self, snapshot_ids: set[str]) -> bool:
        """Tell whether every peer has reported that it can compute on snapshot_ids."""
        statuses = [peer.status for peer in self._peers.values()]
        return all(s and s.worker_count and snapshot_ids <= s.snapshot_ids for s in statuses)

    def resume_polling(self) -> None:
        """End the idle interval of watch_peers."""
        self._waiters.notify_key("activity")

    async def watch_peers(
        self, on_refresh: Callable[[], None], is_idle: Callable[[], bool]
    ) -> None:
        """Keep the statuses current, until cancelled. While is_idle holds, poll rarely."""
        try:
            while True:
                await self.refresh_statuses()
                on_refresh()
                if is_idle():
                    await self._waiters.wait_for_key("activity", _IDLE_INTERVAL_SECONDS)
                await asyncio.sleep(_STATUS_INTERVAL_SECONDS)
        finally:
            for peer in self._peers.values():
                peer.status = None

    async def _refresh_status(self, peer: Peer) -> None:
        status = None
        with contextlib.suppress(RiverbendError):
            status = await peer.endpoint.call(tasks.GetPeerStatus(), _STATUS_TIMEOUT_SECONDS)
        if peer.status and not status:
            # Closing fails the tasks that a paused peer holds, so they are computed elsewhere.
            peer.endpoint.close()
        peer.status = status
