"""Taking each pulled run to a hold or a decline before its deadline."""

import asyncio
import collections
import contextlib
import logging
from typing import TYPE_CHECKING

from riverbend.node.base import get_unix_milliseconds
from riverbend.owner.compute import tasks
from riverbend.owner.compute.driver import BACKGROUND_RESEARCHER
from riverbend.owner.compute.scheduler import DeadlineError
from riverbend.owner.state import commands, release
from riverbend.protocol import hub_calls
from riverbend.protocol.documents import RunDocument, compute_request_id, get_owner
from riverbend.protocol.encoding import Signed, decode
from riverbend.protocol.ledger import IntegrationEntry
from riverbend.system.errors import InvalidRequestError, RiverbendError, UnavailableError

if TYPE_CHECKING:
    from riverbend.owner.leader.session import HubSession

_logger = logging.getLogger(__name__)
_RETRY_SECONDS = 0.1
# No hold is made this close to the deadline, or within the last tenth of a shorter one.
_DEADLINE_MARGIN_SECONDS = 0.25
# Metrics list each from the start, since a rate over a series misses its first sample.
RUN_RESULTS = (
    release.HELD,
    release.NOT_INTEGRATED,
    *("already_answered", "budget_exhausted", "deadline", "failed", "invalid_run", "max_runs"),
    *("request_cap", "researcher_cap", "restored", "revoked", "unknown_dataset"),
)
_REASONS: dict[type, str] = {tasks.ExecutionError: "failed", DeadlineError: "deadline"}


class Scheduler:
    """One task per run. Its checks only save work: the state machine's are the ones that count."""

    def __init__(self, session: "HubSession") -> None:
        self._session = session
        self._node = session.node
        self._loop = asyncio.get_running_loop()
        # When each run was pulled, oldest first.
        self._pull_times: dict[str, float] = {}
        self._integrations: dict[str, asyncio.Task[bool | None]] = {}
        self._prefetched_ids: collections.deque[str] = collections.deque()

    def add_run(self, signed: Signed, deadline: float) -> str | None:
        """Start serving a run, and return its id. deadline is on the event loop's clock."""
        try:
            run = decode(signed.payload, RunDocument)
        except InvalidRequestError:
            _logger.error("the hub sent a malformed run")
            return None
        group = self._node.config.group
        datasets = [dataset for dataset in run.datasets if get_owner(dataset) == group]
        run_id = run.compute_id()
        deadline -= min(_DEADLINE_MARGIN_SECONDS, run.deadline_milliseconds / 10_000)
        if len(datasets) == 1 and run_id not in self._pull_times and deadline > self._loop.time():
            self._pull_times[run_id] = self._loop.time()
            terms = commands.RunTerms(
                run_id, run.request_id, datasets[0], run.researcher, run.epsilon, is_itemized=True
            )
            self._session.start_task(self._serve_run(signed, run, terms, deadline))
        return run_id

    def get_oldest_age_seconds(self) -> float:
        """Return how long the oldest run without a hold has been here."""
        now = self._loop.time()
        return now - next(iter(self._pull_times.values()), now)

    def prefetch_integrations(self, request_ids: list[str]) -> None:
        """Integrate requests ahead of their first run, one at a time, while no run waits."""
        if request_ids and not self._prefetched_ids:
            self._session.start_task(self._integrate_in_background())
        self._prefetched_ids += request_ids

    async def _integrate_in_background(self) -> None:
        state = self._node.state
        while self._prefetched_ids:
            request_id = self._prefetched_ids[0]
            await self._node.compute.wait_until_idle()
            for dataset in list(state.governance.datasets):
                record = state.governance.get_request_record(request_id, dataset)
                if record.approval_position and not record.integration_position:
                    await self._start_integration(request_id, dataset, BACKGROUND_RESEARCHER)
            self._prefetched_ids.popleft()

    async def _serve_run(
        self, signed: Signed, run: RunDocument, terms: commands.RunTerms, deadline: float
    ) -> None:
        result = None
        try:
            async with asyncio.timeout_at(deadline):
                while result is None:
                    with contextlib.suppress(UnavailableError):
                        result = await self._try_run(signed, run, terms, deadline)
                    if result is None:
                        await asyncio.sleep(_RETRY_SECONDS)
        except TimeoutError:
            result = "deadline"
        except RiverbendError as error:
            _logger.warning("refused a run", extra={"run_id": terms.run_id, "reason": str(error)})
            result = _REASONS.get(type(error), "invalid_run")
        finally:
            del self._pull_times[terms.run_id]
        self._node.run_results[result] += 1
        # At the deadline the hub excludes this owner by itself, unless a last hold still arrives.
        if result not in (release.HELD, "deadline"):
            self._session.decline_run(terms.run_id, result)

    async def _try_run(
        self, signed: Signed, run: RunDocument, terms: commands.RunTerms, deadline: float
    ) -> str | None:
        """Return HELD, a reason to decline, or None to try again."""
        node = self._node
        dataset = node.state.governance.datasets.get(terms.dataset)
        if dataset is None:
            return "unknown_dataset"
        obstacle = node.state.release.find_obstacle(terms)
        if obstacle == release.NOT_INTEGRATED:
            integration = self._start_integration(terms.request_id, terms.dataset, run.researcher)
            if (is_integrated := await asyncio.shield(integration)) is not True:
                return None if is_integrated is None else release.NOT_INTEGRATED
            obstacle = node.state.release.find_obstacle(terms)
        if obstacle:
            return None if obstacle == release.NOT_READY else obstacle
        secret = node.state.noise_secret
        task = tasks.ComputePartials(terms.dataset, dataset.snapshot_id, [signed], secret)
        candidate = await node.compute.compute_partial(task, run, deadline)
        hold = commands.Hold(
            get_unix_milliseconds(),
            terms,
            run.parameters,
            dataset.compute_publication_id(),
            candidate,
        )
        result = await self._session.holds.submit_hold(hold, deadline)
        return None if result == release.NOT_READY else result

    def _start_integration(
        self, request_id: str, dataset: str, researcher: str
    ) -> "asyncio.Task[bool | None]":
        key = f"{request_id}/{dataset}"
        if key not in self._integrations:
            task = self._session.start_task(
                self._integrate_request(request_id, dataset, researcher)
            )
            task.add_done_callback(lambda _: self._integrations.pop(key))
            self._integrations[key] = task
        return self._integrations[key]

    async def _integrate_request(
        self, request_id: str, dataset: str, researcher: str
    ) -> bool | None:
        """Return whether the request is now integrated here, or None if that is unknown."""
        node = self._node
        governance = node.state.governance
        if not governance.get_request_record(request_id, dataset).approval_position:
            return False
        try:
            integration = await self._session.call_hub(hub_calls.GetIntegration(request_id))
            if compute_request_id(integration.request.payload) != request_id:
                raise InvalidRequestError("the request's hash is not its id")
            entry = IntegrationEntry(integration.request, integration.endorsements)
            schema = governance.datasets[dataset].schema
            await node.compute.verify_integration(
                tasks.VerifyIntegration(entry, schema), researcher
            )
            await node.commit_command(commands.Integrate(get_unix_milliseconds(), entry, dataset))
        except UnavailableError:
            return None
        except RiverbendError as error:
            _logger.error("refused an integration", extra={"id": request_id, "reason": str(error)})
            return False
        node.compute.needs_planning.set()
        return True
