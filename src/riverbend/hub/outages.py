"""Shows the deadlines whether the hub has a quorum, and the owners what an outage has extended."""

import asyncio
import contextlib

from riverbend.consensus.replica import Replica
from riverbend.hub.deadline_exchange import DeadlineExchange
from riverbend.hub.deadlines import Deadlines
from riverbend.hub.state.machine import HubState
from riverbend.protocol.hub_calls import OUTAGE_SECONDS, DeferredRun, ListOpenRuns
from riverbend.system.errors import RiverbendError
from riverbend.transport.identity import Identity

_PROBE_INTERVAL_SECONDS = OUTAGE_SECONDS / 6


class OutageMonitor:
    """One replica's part."""

    def __init__(
        self, replica: Replica, state: HubState, deadlines: Deadlines, exchange: DeadlineExchange
    ) -> None:
        self._replica = replica
        self._state = state
        self._deadlines = deadlines
        self._exchange = exchange
        self._get_time = asyncio.get_running_loop().time

    async def probe_quorum(self) -> None:
        """Until cancelled, pass read barriers while runs are open and no command is applied."""
        deadlines = self._deadlines
        while True:
            await asyncio.sleep(_PROBE_INTERVAL_SECONDS)
            is_idle = self._get_time() >= deadlines.quorum_time + _PROBE_INTERVAL_SECONDS
            if deadlines.expiry_times and is_idle:
                with contextlib.suppress(RiverbendError):
                    await self._replica.read_barrier()
                    deadlines.record_quorum()

    async def list_open_runs(self, caller: Identity, call: ListOpenRuns) -> list[DeferredRun]:
        """Answer ListOpenRuns."""
        await self._replica.read_barrier()
        self._deadlines.record_quorum()
        await self._exchange.wait_until_timed()
        self._state.store.revocations.check_identity(caller)
        self._state.owners.get_session(caller.group, call.session)
        now, expiry_times = self._get_time(), self._deadlines.expiry_times
        return [
            DeferredRun(
                run.sequence, expiry_times[run.id] - now, run.id, run.researcher, run.follows_loss
            )
            for run in self._state.runs.inboxes[caller.group].values()
        ]
