"""Taking each pulled run to a hold or a decline before its deadline."""

import asyncio
import contextlib
import functools
import logging
from collections.abc import Callable

from riverbend.node.base import get_unix_milliseconds
from riverbend.owner.compute import tasks
from riverbend.owner.compute.driver import ComputeDriver
from riverbend.owner.compute.scheduler import DeadlineError
from riverbend.owner.leader.holds import HoldQueue
from riverbend.owner.leader.integrations import Integrator
from riverbend.owner.state import commands, release
from riverbend.owner.state.machine import OwnerState
from riverbend.protocol.documents import RunDocument, get_owner
from riverbend.protocol.encoding import Signed, decode
from riverbend.system.errors import InvalidRequestError, RiverbendError, UnavailableError
from riverbend.system.retries import retry_while_unavailable

_logger = logging.getLogger(__name__)
_RETRY_SECONDS = 0.1
# A recovery waits this long for the partials that it has lost. New runs wait too.
_RECOMPUTATION_TIMEOUT_SECONDS = 15.0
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


def _require_ready(result: str) -> str:
    if result == release.NOT_READY:
        raise UnavailableError("the budget is not known yet")
    return result


class RunServer:
    """One task per run. Its checks only save work: the state machine's are the ones that count."""

    def __init__(
        self,
        hospital: str,
        state: OwnerState,
        compute: ComputeDriver,
        integrator: Integrator,
        holds: HoldQueue,
        on_result: Callable[[str, str], None],
        task_group: asyncio.TaskGroup,
    ) -> None:
        self._hospital = hospital
        self._state = state
        self._compute = compute
        self._integrator = integrator
        self._holds = holds
        # Called with a run's id and one of RUN_RESULTS.
        self._on_result = on_result
        self._task_group = task_group
        self._loop = asyncio.get_running_loop()
        # When each run without a result was pulled, oldest first.
        self._pull_times: dict[str, float] = {}

    def add_run(self, signed: Signed, deadline: float) -> str | None:
        """Start serving a run, and return its id. deadline is on the event loop's clock."""
        try:
            run = decode(signed.payload, RunDocument)
        except InvalidRequestError:
            _logger.error("the hub sent a malformed run")
            return None
        datasets = [dataset for dataset in run.datasets if get_owner(dataset) == self._hospital]
        run_id = run.compute_id()
        deadline -= min(_DEADLINE_MARGIN_SECONDS, run.deadline_milliseconds / 10_000)
        if len(datasets) == 1 and run_id not in self._pull_times and deadline > self._loop.time():
            self._pull_times[run_id] = self._loop.time()
            terms = commands.RunTerms(
                run_id, run.request_id, datasets[0], run.researcher, run.epsilon, is_itemized=True
            )
            self._task_group.create_task(self._serve_run(signed, run, terms, deadline))
        return run_id

    def get_backlog_seconds(self) -> float:
        """Return how long the oldest run without a result has been here."""
        now = self._loop.time()
        return now - next(iter(self._pull_times.values()), now)

    async def recompute_partial(self, signed: Signed, dataset: str) -> commands.Candidate | None:
        """Compute a run that already has its debit. Return None if that is not possible soon."""
        run, governance = decode(signed.payload, RunDocument), self._state.governance
        is_revoked = governance.get_request_record(run.request_id, dataset).block_position
        if is_revoked or dataset not in governance.datasets:
            return None
        deadline = self._loop.time() + _RECOMPUTATION_TIMEOUT_SECONDS
        snapshot_id = governance.datasets[dataset].snapshot_id
        task = tasks.ComputePartials(dataset, snapshot_id, [signed], self._state.noise_secret)
        with contextlib.suppress(TimeoutError, RiverbendError):
            async with asyncio.timeout_at(deadline):
                if await self._integrator.integrate_request(
                    run.request_id, dataset, run.researcher
                ):
                    attempt = functools.partial(self._compute.compute_partial, task, run, deadline)
                    return await retry_while_unavailable(attempt, _RETRY_SECONDS)
        return None

    async def _serve_run(
        self, signed: Signed, run: RunDocument, terms: commands.RunTerms, deadline: float
    ) -> None:
        attempt = functools.partial(self._try_run, signed, run, terms, deadline)
        try:
            async with asyncio.timeout_at(deadline):
                result = await retry_while_unavailable(attempt, _RETRY_SECONDS)
        except TimeoutError:
            result = "deadline"
        except RiverbendError as error:
            _logger.warning("refused a run", extra={"run_id": terms.run_id, "reason": str(error)})
            result = _REASONS.get(type(error), "invalid_run")
        finally:
            del self._pull_times[terms.run_id]
        self._on_result(terms.run_id, result)

    async def _try_run(
        self, signed: Signed, run: RunDocument, terms: commands.RunTerms, deadline: float
    ) -> str:
        """Return HELD or a reason to decline. Raise UnavailableError to be called again."""
        state = self._state
        dataset = state.governance.datasets.get(terms.dataset)
        if dataset is None:
            return "unknown_dataset"
        obstacle = state.release.find_obstacle(terms)
        if obstacle == release.NOT_INTEGRATED:
            arguments = (terms.request_id, terms.dataset, run.researcher)
            if await self._integrator.integrate_request(*arguments) is None:
                raise UnavailableError(f"the integration of {terms.request_id} was interrupted")
            obstacle = state.release.find_obstacle(terms)
        if obstacle:
            return _require_ready(obstacle)
        secret = state.noise_secret
        task = tasks.ComputePartials(terms.dataset, dataset.snapshot_id, [signed], secret)
        candidate = await self._compute.compute_partial(task, run, deadline)
        hold = commands.Hold(
            get_unix_milliseconds(),
            terms,
            run.parameters,
            dataset.compute_publication_id(),
            candidate,
        )
        return _require_ready(await self._holds.submit_hold(hold, deadline))
