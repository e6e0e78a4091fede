"""Taking each pulled run to a hold or a decline before its deadline."""

import asyncio
import logging
from collections.abc import Callable
from dataclasses import dataclass, field
from typing import NamedTuple

from riverbend.node.base import get_unix_milliseconds
from riverbend.owner.compute import tasks
from riverbend.owner.compute.deadlines import DeadlineError, compute_deadline_seconds
from riverbend.owner.compute.driver import ComputeDriver
from riverbend.owner.leader.debit_queue import DebitQueue
from riverbend.owner.leader.hub_link import HubLink
from riverbend.owner.leader.integrations import Integrator
from riverbend.owner.state import release
from riverbend.owner.state.commands import Candidate, Hold, Resume, RunTerms
from riverbend.owner.state.debits import Debit
from riverbend.owner.state.machine import OwnerState
from riverbend.protocol.documents import (
    RequestDocument,
    RunDocument,
    extract_signed_part,
    get_owner,
)
from riverbend.protocol.encoding import Signed, decode
from riverbend.protocol.hub_calls import RESTORED_REASON, OpenRun
from riverbend.system.errors import (
    InvalidRequestError,
    NeedsImportError,
    NeedsRevisionError,
    RiverbendError,
    UnavailableError,
)
from riverbend.system.retries import retry_while_unavailable
from riverbend.transport.identity import Credentials

_logger = logging.getLogger(__name__)
_RETRY_SECONDS = 0.1
# No hold is made this close to the deadline, or within the last tenth of a shorter one.
_HOLD_MARGIN_SECONDS = 0.25
# No envelope leaves this close to the deadline, or within the last twentieth of a shorter time.
_ENVELOPE_MARGIN_SECONDS = 0.05
NEEDS_IMPORT = "needs_import"
# Metrics list each from the start, since a rate over a series misses its first sample.
RUN_RESULTS = (
    release.HELD,
    release.NOT_INTEGRATED,
    *("budget_unconfirmed", "expired", "library_cap", "needs_approval", "pace_limit"),
    NEEDS_IMPORT,
    *("already_answered", "budget_exhausted", "deadline", "failed", "invalid_run", "max_runs"),
    *("needs_revision", "request_cap", "researcher_cap", "restored", "revoked", "unknown_dataset"),
)
_REASONS: dict[type, str] = {
    tasks.ExecutionError: "failed",
    DeadlineError: "deadline",
    NeedsImportError: NEEDS_IMPORT,
    NeedsRevisionError: "needs_revision",
}


class _Offer(NamedTuple):
    signed: Signed
    run: RunDocument
    terms: RunTerms
    # The last times for the hold and for the envelope.
    deadline: float
    expiry_time: float


@dataclass
class RunServer:
    """One task per run. Its checks only save work: the state machine's are the ones that count."""

    _credentials: Credentials
    _state: OwnerState
    _link: HubLink
    _compute: ComputeDriver
    _integrator: Integrator
    _queue: DebitQueue
    # Called with a run's id and one of RUN_RESULTS, or a reason such as "needs_deadline_45s".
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
        expiry_time = deadline - margin_seconds
        deadline -= min(_HOLD_MARGIN_SECONDS, run.deadline_milliseconds / 10_000)
        hospital = self._credentials.identity.group
        datasets = [dataset for dataset in run.datasets if get_owner(dataset) == hospital]
        if len(datasets) == 1 and run_id not in self._run_ids and deadline > self._link.get_time():
            self._run_ids.add(run_id)
            self._queue.expects_holds = True
            terms = RunTerms(run_id, run.request_id, datasets[0], run.researcher, run.epsilon)
            offer = _Offer(open_run.run, run, terms, deadline, expiry_time)
            self._link.tasks.create_task(self._serve_run(offer))

    async def _serve_run(self, offer: _Offer) -> None:
        terms = offer.terms
        try:
            async with asyncio.timeout_at(offer.deadline):
                result = await retry_while_unavailable(lambda: self._try_run(offer), _RETRY_SECONDS)
        except TimeoutError:
            result = "deadline"
        except RiverbendError as error:
            _logger.warning("refused a run", extra={"run_id": terms.run_id, "reason": str(error)})
            result = _REASONS.get(type(error), "invalid_run")
            deadline_seconds = offer.run.deadline_milliseconds / 1000
            # If only its wait made the run late, another leader may still be in time.
            if isinstance(error, DeadlineError) and error.padded_seconds > deadline_seconds:
                result = f"needs_deadline_{compute_deadline_seconds(error.padded_seconds)}s"
        # Until now, the run's id may have had the debit of another question.
        if result == release.HELD:
            self._link.expiry_times[terms.run_id] = offer.expiry_time
            self._queue.needs_report.set()
        self._run_ids.remove(terms.run_id)
        self._queue.expects_holds = bool(self._run_ids)
        self._on_result(terms.run_id, result)

    async def _try_run(self, offer: _Offer) -> str:
        """Return HELD or a reason to decline. Raise UnavailableError to be called again."""
        debit = self._state.debits.find_debit(offer.terms.run_id)
        result = await (self._prepare_resume(offer, debit) if debit else self._prepare_hold(offer))
        if not isinstance(result, str):
            submitted_at = offer.deadline - offer.run.deadline_milliseconds / 1000
            result = await self._queue.submit_hold(result, submitted_at, offer.deadline)
        if result == release.NOT_READY:
            raise UnavailableError(f"run {offer.terms.run_id} cannot be debited yet")
        return result

    async def _prepare_hold(self, offer: _Offer) -> Hold | str:
        """Return the command for a run without a debit, or the obstacle to it."""
        state, terms = self._state, offer.terms
        obstacle = state.release.find_obstacle(terms)
        if obstacle == release.NOT_INTEGRATED:
            if terms.dataset not in state.governance.datasets:
                return "unknown_dataset"
            arguments = (terms.request_id, terms.dataset, terms.researcher)
            if await self._integrator.integrate_request(*arguments) is None:
                raise UnavailableError(f"the integration of {terms.request_id} was interrupted")
            obstacle = state.release.find_obstacle(terms)
        if obstacle:
            return obstacle
        if state.governance.datasets[terms.dataset].may_be_misread:
            return self._find_unconfirmed_reason(terms)
        self._link.expiry_times[terms.run_id] = offer.expiry_time
        publication_id = state.governance.datasets[terms.dataset].publication_id
        fields = (terms, offer.signed, offer.run.parameters, publication_id)
        candidate = await self._compute_candidate(offer)
        return Hold(get_unix_milliseconds(), *fields, candidate, self._queue.sender.id)

    def _find_unconfirmed_reason(self, terms: RunTerms) -> str:
        """A request that can never run again says so, whatever the dataset needs."""
        payload = self._state.governance.read_integrated_request(terms.request_id, terms.dataset)
        statistic = decode(payload, RequestDocument).draft.statistic
        return _REASONS[NeedsRevisionError] if statistic.is_before_version_3 else NEEDS_IMPORT

    async def _prepare_resume(self, offer: _Offer, debit: Debit) -> Resume | str:
        """Return the command for a run that has debit, or the obstacle to it."""
        state, terms, candidate = self._state, offer.terms, None
        if obstacle := state.release.find_resumption_obstacle(debit, offer.signed):
            return obstacle
        signer = self._credentials.verifier.verify("run", extract_signed_part(offer.signed))
        if state.release.needs_recomputation(debit):
            request = state.governance.requests[terms.request_id, terms.dataset]
            if terms.dataset not in state.governance.datasets or not request.integration_position:
                return RESTORED_REASON
            # Noise repeats, so unchanged rows give the debited value again.
            candidate = await self._compute_candidate(offer)
        return Resume(terms, offer.signed, signer, self._queue.sender.id, candidate)

    async def _compute_candidate(self, offer: _Offer) -> Candidate:
        state, dataset = self._state, offer.terms.dataset
        snapshot_id = state.governance.datasets[dataset].snapshot_id
        task = tasks.ComputePartials(dataset, snapshot_id, [offer.signed], state.noise_secret)
        return await self._compute.compute_partial(task, offer.run, offer.deadline)
