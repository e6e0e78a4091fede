"""Taking each pulled run to a hold or a decline before its deadline."""

import asyncio
import contextlib
import logging
from collections.abc import Callable
from dataclasses import dataclass, field

from riverbend.node.base import get_unix_milliseconds
from riverbend.owner.compute import tasks
from riverbend.owner.compute.driver import ComputeDriver
from riverbend.owner.compute.scheduler import DeadlineError
from riverbend.owner.leader.debit_queue import DebitQueue
from riverbend.owner.leader.hub_link import HubLink
from riverbend.owner.leader.integrations import Integrator
from riverbend.owner.snapshot_origins import NEEDS_IMPORT, needs_confirmation
from riverbend.owner.state import release
from riverbend.owner.state.commands import Candidate, Hold, RunTerms
from riverbend.owner.state.earlier_runs import compute_inputs_id
from riverbend.owner.state.machine import OwnerState
from riverbend.protocol.documents import RequestDocument, RunDocument, get_owner
from riverbend.protocol.encoding import Signed, decode
from riverbend.protocol.hub_calls import OpenRun
from riverbend.system.errors import (
    InvalidRequestError,
    NeedsRevisionError,
    RiverbendError,
    UnavailableError,
)
from riverbend.system.retries import retry_while_unavailable

_logger = logging.getLogger(__name__)
_RETRY_SECONDS = 0.1
# No hold is made this close to the deadline, or within the last tenth of a shorter one.
_HOLD_MARGIN_SECONDS = 0.25
# No envelope leaves this close to the deadline, or within the last twentieth of a shorter time.
_ENVELOPE_MARGIN_SECONDS = 0.05
# Metrics list each from the start, since a rate over a series misses its first sample.
RUN_RESULTS = (
    release.HELD,
    release.NOT_INTEGRATED,
    NEEDS_IMPORT,
    *("already_answered", "budget_exhausted", "deadline", "failed", "invalid_run", "max_runs"),
    *("needs_revision", "request_cap", "researcher_cap", "restored", "revoked", "unknown_dataset"),
)
_REASONS: dict[type, str] = {
    tasks.ExecutionError: "failed",
    DeadlineError: "deadline",
    NeedsRevisionError: "needs_revision",
}


@dataclass
class RunServer:
    """One task per run. Its checks only save work: the state machine's are the ones that count."""

    _hospital: str
    _state: OwnerState
    _link: HubLink
    _compute: ComputeDriver
    _integrator: Integrator
    _queue: DebitQueue
    # Called with a run's id and one of RUN_RESULTS.
    _on_result: Callable[[str, str], None]
    # The runs that have no result yet.
    _run_ids: set[str] = field(default_factory=set)

    def add_run(self, open_run: OpenRun, answered_at: float) -> None:
        """Start serving a run of a reply that the hub wrote no earlier than answered_at."""
        try:
            run = decode(open_run.run.payload, RunDocument)
        except InvalidRequestError:
            _logger.error("the hub sent a malformed run")
            return
        run_id, deadline = run.compute_id(), answered_at + open_run.remaining_seconds
        margin_seconds = min(_ENVELOPE_MARGIN_SECONDS, open_run.remaining_seconds / 20)
        self._link.expiry_times[run_id] = deadline - margin_seconds
        deadline -= min(_HOLD_MARGIN_SECONDS, run.deadline_milliseconds / 10_000)
        datasets = [dataset for dataset in run.datasets if get_owner(dataset) == self._hospital]
        if len(datasets) == 1 and run_id not in self._run_ids and deadline > self._link.get_time():
            self._run_ids.add(run_id)
            self._queue.expects_holds = True
            terms = RunTerms(
                run_id, run.request_id, datasets[0], run.researcher, run.epsilon, is_itemized=True
            )
            self._link.tasks.create_task(self._serve_run(open_run, run, terms, deadline))

    async def recompute_partial(
        self, signed: Signed, dataset: str, timeout_seconds: float
    ) -> Candidate | None:
        """Compute a run that already has its debit, or return None if that is not possible."""
        run, governance = decode(signed.payload, RunDocument), self._state.governance
        key, deadline = (run.request_id, dataset), self._link.get_time() + timeout_seconds

        async def try_computation() -> Candidate | None:
            if governance.requests[key].block_position or dataset not in governance.datasets:
                return None
            is_integrated = await self._integrator.integrate_request(*key, run.researcher)
            if is_integrated is None:
                raise UnavailableError(f"the integration of {run.request_id} was interrupted")
            snapshot_id = governance.datasets[dataset].snapshot_id
            task = tasks.ComputePartials(dataset, snapshot_id, [signed], self._state.noise_secret)
            return (
                await self._compute.compute_partial(task, run, deadline) if is_integrated else None
            )

        with contextlib.suppress(TimeoutError, RiverbendError):
            async with asyncio.timeout_at(deadline):
                return await retry_while_unavailable(try_computation, _RETRY_SECONDS)
        return None

    async def _serve_run(
        self, open_run: OpenRun, run: RunDocument, terms: RunTerms, deadline: float
    ) -> None:
        try:
            async with asyncio.timeout_at(deadline):
                result = await retry_while_unavailable(
                    lambda: self._try_run(open_run, run, terms, deadline), _RETRY_SECONDS
                )
        except TimeoutError:
            result = "deadline"
        except RiverbendError as error:
            _logger.warning("refused a run", extra={"run_id": terms.run_id, "reason": str(error)})
            result = _REASONS.get(type(error), "invalid_run")
        self._run_ids.remove(terms.run_id)
        self._queue.expects_holds = bool(self._run_ids)
        self._on_result(terms.run_id, result)

    def _find_unconfirmed_reason(self, terms: RunTerms) -> str:
        """A request that can never run again says so, whatever the dataset needs."""
        payload = self._state.governance.read_integrated_request(terms.request_id, terms.dataset)
        statistic = decode(payload, RequestDocument).draft.statistic
        return _REASONS[NeedsRevisionError] if statistic.is_before_version_3 else NEEDS_IMPORT

    async def _try_run(
        self, open_run: OpenRun, run: RunDocument, terms: RunTerms, deadline: float
    ) -> str:
        """Return HELD or a reason to decline. Raise UnavailableError to be called again."""
        state, dataset, secret = self._state, terms.dataset, self._state.noise_secret
        entry = state.governance.datasets.get(dataset)
        if entry is None:
            return "unknown_dataset"
        result = state.release.find_obstacle(terms)
        if result == release.NOT_INTEGRATED:
            arguments = (run.request_id, dataset, run.researcher)
            if await self._integrator.integrate_request(*arguments) is None:
                raise UnavailableError(f"the integration of {run.request_id} was interrupted")
            result = state.release.find_obstacle(terms)
        if result is None and needs_confirmation(state.ledger, entry):
            return self._find_unconfirmed_reason(terms)
        if result is None:
            task = tasks.ComputePartials(dataset, entry.snapshot_id, [open_run.run], secret)
            candidate = await self._compute.compute_partial(task, run, deadline)
            publication_id = entry.compute_publication_id()
            inputs_id = compute_inputs_id(secret, candidate.engine_version, dataset, publication_id)
            fields = (get_unix_milliseconds(), terms, run.parameters, publication_id, candidate)
            hold = Hold(
                *fields,
                sender=self._queue.sender.id,
                inputs_id=inputs_id,
                run=open_run.run,
                exclusions=open_run.exclusions,
            )
            submitted_at = deadline - run.deadline_milliseconds / 1000
            result = await self._queue.submit_hold(hold, submitted_at, deadline)
        if result == release.NOT_READY:
            raise UnavailableError(f"run {terms.run_id} cannot be debited yet")
        return result
