"""Moves leadership to a replica that reaches the hub, if the leader alone does not.

One hub replica that answers pings may itself be cut off, so each probe passes a read barrier.
"""

import asyncio
from dataclasses import dataclass

from riverbend.consensus.replica import Replica
from riverbend.owner.compute.tasks import ProbeHub
from riverbend.owner.peers import Peers
from riverbend.protocol.hub_calls import FetchRunRecords
from riverbend.system.errors import UnavailableError
from riverbend.transport.endpoint import find_first_responder
from riverbend.transport.group import GroupClient
from riverbend.transport.identity import Identity

_PROBE = FetchRunRecords([])
_PEER_TIMEOUT_SECONDS = 1.0
# The leader's own probes get this long, plus the round trips of a dial and a call.
_PROBE_SECONDS, _ROUND_TRIP_COUNT = 0.05, 3
_RETRY_SECONDS = 0.5
# After an outage of the hub, a follower may only have reconnected sooner than its leader. So the
# leader gets as long as the outage lasted, up to this.
_MAX_RECONNECTION_SECONDS = 3.0


@dataclass
class HubFailover:
    """Costs nothing while the hub answers the leader's calls."""

    _hub: GroupClient
    _peers: Peers
    _replica: Replica

    async def answer_probe(self, _caller: Identity, _call: ProbeHub) -> None:
        """Answer ProbeHub."""
        if not await self._probe_connections(self._compute_peer_timeout()):
            raise UnavailableError("the hub does not answer this replica")

    async def transfer_when_cut_off(self) -> None:
        """Until cancelled, compare with the peers whenever an attempt at a call has failed."""
        while True:
            self._hub.has_failed_attempt.clear()
            await self._hub.has_failed_attempt.wait()
            if address := await self._find_successor():
                for member in self._replica.members:
                    if member.address == address:
                        await self._replica.transfer_leadership(member.name)
            await asyncio.sleep(_PROBE_SECONDS)

    async def _find_successor(self) -> str | None:
        """Return the address of a peer that reaches the hub, or None once this replica does."""
        get_time, hub = asyncio.get_running_loop().time, self._hub
        started_at = get_time()
        # A reply to any call clears the event.
        while hub.has_failed_attempt.is_set():
            if await self._probe_connections(_PROBE_SECONDS + self._get_round_trip_seconds()):
                return None
            endpoints = [peer.endpoint for peer in self._peers.list_peers()]
            asked_at = get_time()
            peer = await find_first_responder(endpoints, ProbeHub(), self._compute_peer_timeout())
            if peer is None:
                await asyncio.sleep(_RETRY_SECONDS)
                continue
            outage_seconds = max(asked_at - started_at - _RETRY_SECONDS, 0)
            seconds = _PROBE_SECONDS + _ROUND_TRIP_COUNT * (get_time() - asked_at)
            seconds += min(outage_seconds, _MAX_RECONNECTION_SECONDS)
            is_reachable = await find_first_responder(hub.endpoints, _PROBE, seconds)
            return None if is_reachable or not hub.has_failed_attempt.is_set() else peer.address
        return None

    async def _probe_connections(self, timeout_seconds: float) -> bool:
        """Dial nothing, since handshakes would add to the load of a hub that is only slow."""
        endpoints = [endpoint for endpoint in self._hub.endpoints if endpoint.is_connected]
        return bool(await find_first_responder(endpoints, _PROBE, timeout_seconds))

    def _get_round_trip_seconds(self) -> float:
        durations = (item.round_trip_seconds for item in self._hub.endpoints if item.is_connected)
        return min(durations, default=0.0)

    def _compute_peer_timeout(self) -> float:
        return _PEER_TIMEOUT_SECONDS + 2 * self._get_round_trip_seconds()
