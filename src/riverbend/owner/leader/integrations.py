"""Fetching, verifying and committing the requests that the hub has integrated."""

import asyncio
import logging
from dataclasses import dataclass, field

from riverbend.consensus.replica import Replica
from riverbend.node.base import record_command
from riverbend.owner.compute.driver import BACKGROUND_RESEARCHER, ComputeDriver
from riverbend.owner.compute.tasks import VerifyIntegration
from riverbend.owner.leader.hub_link import HubLink
from riverbend.owner.state.commands import Integrate
from riverbend.owner.state.machine import OwnerState
from riverbend.protocol.documents import compute_request_id
from riverbend.protocol.hub_calls import GetIntegration
from riverbend.protocol.ledger import IntegrationEntry
from riverbend.system.errors import InvalidRequestError, RiverbendError, UnavailableError

_logger = logging.getLogger(__name__)


@dataclass
class Integrator:
    """Concurrent callers share one integration of a request."""

    _state: OwnerState
    _replica: Replica
    _link: HubLink
    _compute: ComputeDriver
    _tasks: dict[tuple[str, str], asyncio.Task[bool | None]] = field(default_factory=dict)
    _prefetch_lock: asyncio.Lock = field(default_factory=asyncio.Lock)

    async def integrate_request(
        self, request_id: str, dataset: str, researcher: str
    ) -> bool | None:
        """Return whether the request is now integrated here, or None if that is unknown."""
        key = (request_id, dataset)
        if key not in self._tasks:
            self._tasks[key] = self._link.tasks.create_task(self._try_integration(*key, researcher))
            self._tasks[key].add_done_callback(lambda _: self._tasks.pop(key))
        return await asyncio.shield(self._tasks[key])

    async def prefetch_integrations(self, request_ids: list[str]) -> None:
        """Integrate requests ahead of their first run, one at a time, while no run waits."""
        for request_id in request_ids:
            async with self._prefetch_lock:
                await self._compute.wait_until_idle()
                for dataset in list(self._state.governance.datasets):
                    record = self._state.governance.requests[request_id, dataset]
                    if record.approval_position and not record.integration_position:
                        await self.integrate_request(request_id, dataset, BACKGROUND_RESEARCHER)

    async def _try_integration(self, request_id: str, dataset: str, researcher: str) -> bool | None:
        if not self._state.governance.requests[request_id, dataset].approval_position:
            return False
        try:
            integration = await self._link.call_hub(GetIntegration(request_id))
            if compute_request_id(integration.request.payload) != request_id:
                raise InvalidRequestError("the request's hash is not its id")
            entry = IntegrationEntry(integration.request, integration.endorsements)
            schema = self._state.governance.datasets[dataset].schema
            await self._compute.verify_integration(VerifyIntegration(entry, schema), researcher)
            await record_command(self._replica, Integrate, entry, dataset)
        except UnavailableError:
            return None
        except RiverbendError as error:
            _logger.error("refused an integration", extra={"id": request_id, "reason": str(error)})
            return False
        self._compute.needs_planning.set()
        return True
