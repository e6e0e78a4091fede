"""Fetching, verifying and committing the requests that the hub has integrated."""

import asyncio
import collections
import logging
from collections.abc import Awaitable, Callable

from riverbend.node.base import get_unix_milliseconds
from riverbend.node.store import Command
from riverbend.owner.compute.driver import BACKGROUND_RESEARCHER, ComputeDriver
from riverbend.owner.compute.tasks import VerifyIntegration
from riverbend.owner.state.commands import Integrate
from riverbend.owner.state.machine import OwnerState
from riverbend.protocol.documents import compute_request_id
from riverbend.protocol.hub_calls import GetIntegration, Integration
from riverbend.protocol.ledger import IntegrationEntry
from riverbend.system.errors import InvalidRequestError, RiverbendError, UnavailableError

_logger = logging.getLogger(__name__)


class Integrator:
    """Concurrent callers share one integration of a request, which runs in task_group."""

    def __init__(
        self,
        state: OwnerState,
        compute: ComputeDriver,
        call_hub: Callable[[GetIntegration], Awaitable[Integration]],
        commit_command: Callable[[Command], Awaitable[object]],
        task_group: asyncio.TaskGroup,
    ) -> None:
        self._state = state
        self._compute = compute
        self._call_hub = call_hub
        self._commit_command = commit_command
        self._task_group = task_group
        self._tasks: dict[tuple[str, str], asyncio.Task[bool | None]] = {}
        self._prefetched_ids: collections.deque[str] = collections.deque()

    async def integrate_request(
        self, request_id: str, dataset: str, researcher: str
    ) -> bool | None:
        """Return whether the request is now integrated here, or None if that is unknown."""
        key = (request_id, dataset)
        if key not in self._tasks:
            self._tasks[key] = self._task_group.create_task(self._try_integration(*key, researcher))
            self._tasks[key].add_done_callback(lambda _: self._tasks.pop(key))
        return await asyncio.shield(self._tasks[key])

    def prefetch_integrations(self, request_ids: list[str]) -> None:
        """Integrate requests ahead of their first run, one at a time, while no run waits."""
        if request_ids and not self._prefetched_ids:
            self._task_group.create_task(self._integrate_in_background())
        self._prefetched_ids += request_ids

    async def _integrate_in_background(self) -> None:
        while self._prefetched_ids:
            request_id = self._prefetched_ids[0]
            await self._compute.wait_until_idle()
            for dataset in list(self._state.governance.datasets):
                record = self._state.governance.get_request_record(request_id, dataset)
                if record.approval_position and not record.integration_position:
                    await self.integrate_request(request_id, dataset, BACKGROUND_RESEARCHER)
            self._prefetched_ids.popleft()

    async def _try_integration(self, request_id: str, dataset: str, researcher: str) -> bool | None:
        if not self._state.governance.get_request_record(request_id, dataset).approval_position:
            return False
        try:
            integration = await self._call_hub(GetIntegration(request_id))
            if compute_request_id(integration.request.payload) != request_id:
                raise InvalidRequestError("the request's hash is not its id")
            entry = IntegrationEntry(integration.request, integration.endorsements)
            schema = self._state.governance.datasets[dataset].schema
            await self._compute.verify_integration(VerifyIntegration(entry, schema), researcher)
            await self._commit_command(Integrate(get_unix_milliseconds(), entry, dataset))
        except UnavailableError:
            return None
        except RiverbendError as error:
            _logger.error("refused an integration", extra={"id": request_id, "reason": str(error)})
            return False
        self._compute.needs_planning.set()
        return True
