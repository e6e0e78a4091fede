"""The other replicas of a hospital, as seen through their API addresses."""

import asyncio
import contextlib
import time
from collections.abc import Callable
from dataclasses import dataclass, field

from riverbend.consensus.replica import Replica
from riverbend.owner.compute import tasks
from riverbend.owner.leader.years import get_utc_day
from riverbend.system.configuration import Member, NodeConfig
from riverbend.system.errors import RiverbendError, UnavailableError
from riverbend.transport.endpoint import Endpoint
from riverbend.transport.identity import Credentials

# How often a peer that is not ready is asked, and how often the others are checked for silence.
_STATUS_INTERVAL_SECONDS, _CHECK_INTERVAL_SECONDS = 0.1, 0.25
# A peer that is ready is asked this rarely, unless it has left a task unanswered for the second.
_MAX_STATUS_AGE_SECONDS, _MAX_SILENCE_SECONDS = 5.0, 0.1
_STATUS_TIMEOUT_SECONDS = 1.0


@dataclass(slots=True, eq=False)
class Peer:
    """status is None while the peer does not answer."""

    endpoint: Endpoint
    status: tasks.PeerStatus | None = None
    # When status arrived, on the monotonic clock.
    status_time: float = 0.0

    def get_status_age(self) -> float:
        """Return the seconds since status arrived."""
        return time.monotonic() - self.status_time

    def is_past_midnight(self) -> bool:
        """Tell whether a UTC day should have begun on the peer's clock since its status."""
        clock = self.status.clock if self.status else 0
        return get_utc_day(clock + self.get_status_age()) > get_utc_day(clock)

    def is_ready(self, snapshot_ids: set[str]) -> bool:
        """Tell whether the peer has reported that it can compute on snapshot_ids."""
        status = self.status
        return bool(status and status.worker_count and snapshot_ids <= status.snapshot_ids)


@dataclass
class Peers:
    """Follows the group's membership."""

    _config: NodeConfig
    _credentials: Credentials
    _replica: Replica
    # Called when a peer has answered a status call, or failed to.
    on_status: Callable[[], None] = lambda: None
    _peers: dict[str, Peer] = field(default_factory=dict)
    # The members that _peers reflects.
    _members: list[Member] = field(default_factory=list)

    def is_leader(self) -> bool:
        """Tell whether this replica leads the group."""
        return self._replica.is_leader

    def list_peers(self) -> list[Peer]:
        """Return the current members other than this replica."""
        if (members := self._replica.members) != self._members:
            self._follow_members(members)
        return list(self._peers.values())

    def _follow_members(self, members: list[Member]) -> None:
        self._members, own_name = members, self._config.name
        # This replica may have the address of the dead member that it replaces.
        own_addresses = [m.address for m in members if m.name == own_name]
        addresses = [m.address for m in members if m.address not in own_addresses]
        for address in self._peers.keys() - set(addresses):
            self._peers.pop(address).endpoint.close()
        for address in set(addresses) - self._peers.keys():
            self._peers[address] = Peer(self.create_endpoint(address))

    def list_replicas(self) -> list[str]:
        """Return each member's address, or "" for this replica, in the order of their names."""
        members = sorted(self._replica.members, key=lambda member: member.name)
        return ["" if item.name == self._config.name else item.address for item in members]

    def create_endpoint(self, address: str) -> Endpoint:
        """Return an endpoint for a node of this hospital, which need not be a member."""
        return Endpoint(address, self._credentials, self._config.group, self._config.peer_proxy)

    def send_call(self, address: str, body: bytes) -> "asyncio.Future[bytes]":
        """Return the future of a peer's encoded reply."""
        return self.get_endpoint(address).send_call(body)

    def get_endpoint(self, address: str) -> Endpoint:
        """Return a peer's endpoint, or raise UnavailableError if address is not a member."""
        if address not in self._peers:
            raise UnavailableError(f"{address} is no longer a member")
        return self._peers[address].endpoint

    def discard_status(self, address: str) -> None:
        """Count a peer as down until it answers the next status call."""
        if peer := self._peers.get(address):
            peer.status = None

    def list_clocks(self, is_extrapolated: bool = False) -> list[float]:
        """Return this replica's Unix time, and the last that each live peer reported.

        is_extrapolated adds each status's age, although that clock may have been set back since.
        """
        peers = self._peers.values()
        clocks = (p.status.clock + is_extrapolated * p.get_status_age() for p in peers if p.status)
        return [time.time(), *clocks]

    async def refresh_statuses(self, pinned_snapshot_id: str | None = None) -> None:
        """Ask every peer for its status. pinned_snapshot_id is as in GetPeerStatus."""
        peers = self.list_peers()
        await asyncio.gather(*(self._refresh_status(peer, pinned_snapshot_id) for peer in peers))

    async def watch_peers(self, list_snapshot_ids: Callable[[], set[str]]) -> None:
        """Keep the statuses current, until cancelled."""
        loop, expiry_time = asyncio.get_running_loop(), 0.0
        # An import through a follower leaves statuses, and one may be that of the failed leader.
        self._discard_statuses()
        try:
            while True:
                if is_expired := loop.time() >= expiry_time:
                    expiry_time = loop.time() + _MAX_STATUS_AGE_SECONDS
                peers = [
                    peer
                    for peer in self.list_peers()
                    if is_expired
                    or peer.is_past_midnight()
                    or not peer.is_ready(list_snapshot_ids())
                    or peer.endpoint.get_silence_seconds() > _MAX_SILENCE_SECONDS
                ]
                await asyncio.gather(*map(self._refresh_status, peers))
                await asyncio.sleep(_STATUS_INTERVAL_SECONDS if peers else _CHECK_INTERVAL_SECONDS)
        finally:
            self._discard_statuses()

    def _discard_statuses(self) -> None:
        for peer in self._peers.values():
            peer.status = None

    async def _refresh_status(self, peer: Peer, pinned_snapshot_id: str | None = None) -> None:
        status, call = None, tasks.GetPeerStatus(pinned_snapshot_id)
        with contextlib.suppress(RiverbendError):
            status = await peer.endpoint.call(call, _STATUS_TIMEOUT_SECONDS)
        if peer.status and not status:
            # Closing fails the tasks that a paused peer holds, so they are computed elsewhere.
            peer.endpoint.close()
        peer.status, peer.status_time = status, time.monotonic()
        self.on_status()
