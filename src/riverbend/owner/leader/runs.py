"""Taking each pulled run to a hold or a decline before its deadline."""

import asyncio
import functools
import logging
from collections.abc import Callable
from dataclasses import dataclass, field
from typing import NamedTuple

from msgspec.structs import replace

from riverbend.engine.version import ENGINE_VERSION, get_software_version
from riverbend.node.base import get_unix_milliseconds
from riverbend.owner.compute import tasks
from riverbend.owner.compute.deadlines import DeadlineError, compute_deadline_seconds
from riverbend.owner.compute.driver import ComputeDriver
from riverbend.owner.leader.cost_reports import CostReporter
from riverbend.owner.leader.debit_queue import DebitQueue
from riverbend.owner.leader.hub_link import HubLink
from riverbend.owner.leader.integrations import Integrator
from riverbend.owner.leader.reuse import DrawReuser
from riverbend.owner.leader.uploads import EnvelopeUploader
from riverbend.owner.leader.voter import BlockedRuns
from riverbend.owner.state import release
from riverbend.owner.state.commands import Candidate, Hold, Resume, ReusePlan, RunTerms
from riverbend.owner.state.debits import Debit
from riverbend.owner.state.machine import OwnerState
from riverbend.owner.state.publications import Publication
from riverbend.protocol.documents import (
    AFFORDABLE,
    RequestDocument,
    RunDocument,
    extract_signed_part,
    get_owner,
)
from riverbend.protocol.encoding import Signed, decode
from riverbend.protocol.envelope import read_draws
from riverbend.protocol.hub_calls import HUB_RESTORED_REASON, RESTORED_REASON, OpenRun
from riverbend.protocol.values import VALUE_BYTES
from riverbend.system.errors import (
    InvalidRequestError,
    NeedsImportError,
    NeedsRevisionError,
    RiverbendError,
    UnavailableError,
)
from riverbend.system.retries import retry_while_unavailable
from riverbend.system.tracing import record_step
from riverbend.transport.identity import Credentials

_logger = logging.getLogger(__name__)
_RETRY_SECONDS = 0.1
# No hold is made this close to the deadline, or within the last tenth of a shorter one.
_HOLD_MARGIN_SECONDS = 0.25
# No envelope leaves this close to the deadline, or within the last twentieth of a shorter time.
_ENVELOPE_MARGIN_SECONDS = 0.05
# An early debit costs a second record, so it is made only where the hub is at least this far, and
# the run is expected to take at most this long. See journal/early-debits.md.
_MIN_EARLY_ROUND_TRIP_SECONDS, _MAX_EARLY_RUN_SECONDS = 0.008, 0.25
# An early debit reads replaced rows only for this long. Replicas keep them for twice as long.
_MAX_PINNED_MILLISECONDS = 300_000
NEEDS_IMPORT, YEAR_NOT_OPEN = "needs_import", "year_not_open"
# The reasons that a new budget year removes.
_YEARLY_REASONS = ("budget_exhausted", "library_cap", "pace_limit", "request_cap", "researcher_cap")
# Metrics list each from the start, since a rate over a series misses its first sample.
RUN_RESULTS = (
    release.HELD,
    release.NOT_INTEGRATED,
    *("budget_unconfirmed", "expired", "library_cap", "needs_approval", "pace_limit"),
    NEEDS_IMPORT,
    YEAR_NOT_OPEN,
    *("needs_zcdp", AFFORDABLE, HUB_RESTORED_REASON),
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
    # The snapshot to scan, or "" for the dataset's current one.
    snapshot_id: str = ""


@dataclass
class RunServer:
    """One task per run. Its checks only save work: the state machine's are the ones that count."""

    _credentials: Credentials
    _state: OwnerState
    _link: HubLink
    _compute: ComputeDriver
    _integrator: Integrator
    _queue: DebitQueue
    _uploader: EnvelopeUploader
    _costs: CostReporter
    # Called with a run's id and one of RUN_RESULTS, or a reason such as "needs_deadline_45s".
    _on_result: Callable[[str, str], None]
    # Returns RunTerms.day.
    _get_latest_day: Callable[[], int]
    # Tells whether the wall clocks are in a year that only a data owner can open.
    _is_year_blocked: Callable[[], bool]
    # The runs that have no result yet.
    _run_ids: set[str] = field(default_factory=set)

    def __post_init__(self) -> None:
        self.blocked_runs = BlockedRuns()
        self.reuser = DrawReuser(self._credentials, self._state, self._queue)

    def add_run(self, open_run: OpenRun, answered_at: float) -> None:
        """Start serving a run of a reply that the hub wrote no earlier than answered_at."""
        try:
            run = decode(open_run.run.payload, RunDocument)
        except InvalidRequestError:
            _logger.error("the hub sent a malformed run")
            return
        deadline = answered_at + open_run.remaining_seconds
        margin_seconds = min(_ENVELOPE_MARGIN_SECONDS, open_run.remaining_seconds / 20)
        expiry_time = deadline - margin_seconds
        deadline -= min(_HOLD_MARGIN_SECONDS, run.deadline_milliseconds / 10_000)
        hospital = self._credentials.identity.group
        # The first test is far cheaper, and a run can name a thousand hospitals.
        datasets = [
            name for name in run.datasets if hospital in name if get_owner(name) == hospital
        ]
        if len(datasets) != 1 or deadline <= self._link.get_time():
            return
        terms = RunTerms.from_document(run, datasets[0], open_run.follows_loss)
        if terms.run_id not in self._run_ids:
            self._run_ids.add(terms.run_id)
            record_step("pulled", [terms.run_id])
            self._queue.expects_holds = True
            self._costs.record_run(run.request_id, datasets[0])
            offer = _Offer(open_run.run, run, terms, deadline, expiry_time)
            self._link.tasks.create_task(self._serve_run(offer, open_run.sequence))

    async def _serve_run(self, offer: _Offer, sequence: int) -> None:
        terms = offer.terms
        try:
            async with asyncio.timeout_at(offer.deadline):
                await self.blocked_runs.wait_until_unblocked(sequence)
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
        result = self.explain_result(terms, result)
        # Until now, the run's id may have had the debit of another question.
        if result == release.HELD:
            if self._link.expiry_times.get(terms.run_id) != offer.expiry_time:
                self._link.expiry_times[terms.run_id] = offer.expiry_time
                self._queue.needs_report.set()
        elif self._state.debits.find_early_debit(terms.run_id):
            # An early debit that gets no partial must not fill the escrow window.
            self._link.expiry_times.pop(terms.run_id, None)
        if result != release.HELD:
            self._uploader.drop_upload(terms.run_id)
        self._run_ids.remove(terms.run_id)
        self._queue.expects_holds = bool(self._run_ids)
        self._on_result(terms.run_id, result)

    def explain_result(self, terms: RunTerms, result: str) -> str:
        """Return result, or YEAR_NOT_OPEN if opening the new year would remove that obstacle."""
        if result in _YEARLY_REASONS and self._is_year_blocked():
            # A limit of 0 is a prohibition, which the next year continues.
            return self._state.release.find_prohibition(terms) or YEAR_NOT_OPEN
        return result

    async def _try_run(self, offer: _Offer) -> str:
        """Return HELD or a reason to decline. Raise UnavailableError to be called again."""
        offer = offer._replace(terms=replace(offer.terms, day=self._get_latest_day()))
        obstacle = self._state.release.find_obstacle(offer.terms)
        if obstacle == release.NOT_READY and (
            debit := self._state.debits.find_debit(offer.terms.run_id)
        ):
            result = await self._submit_command(offer, await self._prepare_resume(offer, debit))
        else:
            result = await self._debit_run(offer, obstacle)
        if result == release.NOT_READY:
            raise UnavailableError(f"run {offer.terms.run_id} cannot be debited yet")
        return result

    async def _submit_command(self, offer: _Offer, command: Hold | Resume | str) -> str:
        """Return the result of command. A text is an obstacle, and its own result."""
        if isinstance(command, str):
            return command
        # A scan can outlast the last day of its request.
        if (day := self._get_latest_day()) != command.terms.day:
            command = replace(command, terms=replace(command.terms, day=day))
        submitted_at = offer.deadline - offer.run.deadline_milliseconds / 1000
        return await self._queue.submit_hold(command, submitted_at, offer.deadline)

    async def _debit_run(self, offer: _Offer, obstacle: str | None) -> str:
        state, terms = self._state, offer.terms
        if obstacle == release.NOT_INTEGRATED:
            if terms.dataset not in state.governance.datasets:
                return "unknown_dataset"
            arguments = (terms.request_id, terms.dataset, terms.researcher)
            if await self._integrator.integrate_request(*arguments) is None:
                raise UnavailableError(f"the integration of {terms.request_id} was interrupted")
            obstacle = state.release.find_obstacle(terms)
        request = state.governance.requests[terms.request_id, terms.dataset]
        if offer.run.allows_reuse(request.reuses_by_default) and request.integration_position:
            return await self._debit_with_reuse(offer)
        if obstacle:
            return obstacle
        with self.reuser.announce_question(self.reuser.compute_question(terms, offer.run)):
            return await self._submit_command(offer, await self._prepare_hold(offer))

    async def _debit_with_reuse(self, offer: _Offer) -> str:
        rule, reuser = self._state.release, self.reuser
        # What stops even a zero debit.
        if obstacle := rule.find_obstacle(replace(offer.terms, plan=ReusePlan())):
            return obstacle
        reuser.check_run(offer.signed, offer.terms.dataset)
        terms = reuser.plan_run(offer.terms, offer.run)
        if terms.get_new_epsilon():
            question = reuser.compute_question(terms, offer.run)
            async with reuser.lock_question(question, terms.get_new_epsilon(), offer.deadline):
                terms = reuser.plan_run(offer.terms, offer.run)
                if terms.get_new_epsilon():
                    return await self._debit_planned_run(offer._replace(terms=terms))
        return await self._debit_planned_run(offer._replace(terms=terms))

    async def _debit_planned_run(self, offer: _Offer) -> str:
        if obstacle := self._state.release.find_obstacle(offer.terms):
            return obstacle
        hold = await self._prepare_hold(offer)
        if offer.terms.get_new_epsilon():
            # An equal run that did not wait may have been settled during the scan.
            terms = self.reuser.plan_run(offer.terms, offer.run)
            if not terms.get_new_epsilon():
                return await self._debit_planned_run(offer._replace(terms=terms))
        return await self._submit_command(offer, hold)

    async def _prepare_hold(self, offer: _Offer) -> Hold | str:
        """Return the command for a run that the release rule allows, or another obstacle."""
        state, terms = self._state, offer.terms
        if state.governance.datasets[terms.dataset].may_be_misread:
            return self.find_unconfirmed_reason(terms)
        if offer.run.is_check:
            return AFFORDABLE
        self._link.expiry_times[terms.run_id] = offer.expiry_time
        publication_id = state.governance.datasets[terms.dataset].publication_id
        publication_id = (terms.plan and terms.plan.publication_id) or publication_id
        fields = (terms, offer.signed, offer.run.parameters, publication_id)
        if self._should_debit_early(offer):
            signer = self.reuser.check_run(offer.signed, terms.dataset)
            inputs = Candidate(signer.serial_number, b"", b"", b"", ENGINE_VERSION, signer)
            hold = Hold(get_unix_milliseconds(), *fields, inputs, self._queue.sender.id)
            self._queue.add_early_hold(hold)
        try:
            candidate = await self._build_candidate(offer)
        finally:
            self._queue.withdraw_early_hold(terms.run_id)
        if not candidate:
            return await self._prepare_hold(offer._replace(terms=replace(terms, plan=None)))
        # A debit would fill the escrow window during the upload, which may even end too late.
        if self._uploader.needs_upload(len(candidate.partial)):
            find_obstacle = functools.partial(self._find_final_obstacle, terms)
            arguments = terms.run_id, terms.researcher, candidate.partial, find_obstacle
            await self._uploader.start_upload(*arguments).wait()
            if obstacle := find_obstacle():
                return obstacle
        return Hold(get_unix_milliseconds(), *fields, candidate, self._queue.sender.id)

    def _find_final_obstacle(self, terms: RunTerms) -> str | None:
        """Return why a hold of a run would be declined now. A run with a debit has none."""
        obstacle = self._state.release.find_obstacle(replace(terms, day=self._get_latest_day()))
        return None if obstacle == release.NOT_READY else obstacle

    def _is_latency_bound(self) -> bool:
        is_distant = self._link.estimator.round_trip_seconds >= _MIN_EARLY_ROUND_TRIP_SECONDS
        return is_distant and not self._link.is_narrow()

    def _should_debit_early(self, offer: _Offer) -> bool:
        """Every input is public or padded, so the choice shows nothing of a patient."""
        link, compute, terms = self._link, self._compute, offer.terms
        return (
            self._is_latency_bound()
            and not terms.plan
            and not self._uploader.needs_upload(VALUE_BYTES * self.reuser.count_values(terms))
            # A run that has waited this long may be late, or find an equal run's draw.
            and offer.deadline - link.get_time() > offer.run.deadline_milliseconds / 2000
            # During an upgrade, a worker's value could have other inputs than the pinned ones.
            and compute.has_one_engine_version()
            and compute.estimate_run_seconds(terms.request_id, terms.dataset)
            <= _MAX_EARLY_RUN_SECONDS
        )

    def find_unconfirmed_reason(self, terms: RunTerms) -> str:
        """A request that can never run again says so, whatever the dataset needs."""
        payload = self._state.governance.read_integrated_request(terms.request_id, terms.dataset)
        statistic = decode(payload, RequestDocument).draft.statistic
        return _REASONS[NeedsRevisionError] if statistic.is_before_version_3 else NEEDS_IMPORT

    async def _prepare_resume(self, offer: _Offer, debit: Debit) -> Resume | str:
        """Return the command for a run that has debit, or the obstacle to it."""
        state, terms, candidate, publication_id = self._state, offer.terms, None, ""
        if obstacle := state.release.find_resumption_obstacle(debit, offer.signed, terms):
            return obstacle
        signer = self._credentials.verifier.verify("run", extract_signed_part(offer.signed))
        if state.release.needs_recomputation(debit):
            request = state.governance.requests[terms.request_id, terms.dataset]
            if terms.dataset not in state.governance.datasets or not request.integration_position:
                return RESTORED_REASON
            # Noise repeats, so unchanged rows give the debited value again.
            if (options := debit.entry.options).run_epsilon:
                plan = ReusePlan(
                    debit.entry.epsilon, options.reused_run_ids, options.reserved_run_id
                )
                offer = offer._replace(terms=replace(terms, plan=plan))
            if not (publication := self._choose_publication(debit)):
                return (
                    RESTORED_REASON if state.ledger.precedes_restore(debit.position) else "failed"
                )
            offer = offer._replace(snapshot_id=publication.snapshot_id)
            publication_id = publication.publication_id
            candidate = await self._build_candidate(offer)
        return Resume(terms, offer.signed, signer, self._queue.sender.id, candidate, publication_id)

    def _choose_publication(self, debit: Debit) -> Publication | None:
        """Return the import of debit, unless only a later one with equal rows could supply them."""
        state, entry = self._state, debit.entry
        publication = state.governance.datasets[entry.dataset]
        if publication.publication_id != entry.publication_id:
            is_recent = get_unix_milliseconds() < debit.held_at + _MAX_PINNED_MILLISECONDS
            return state.governance.find_debited_publication(entry) if is_recent else None
        # The run must not wait for rows that a restore has lost, since an upload could bring them.
        is_restored = state.ledger.precedes_restore(debit.position)
        is_lost = is_restored and not self._compute.is_snapshot_retained(publication.snapshot_id)
        return None if is_lost else publication

    async def _build_candidate(self, offer: _Offer) -> Candidate | None:
        """Return None if a draw of the run's plan is lost, or stems from other software."""
        terms, reuser = offer.terms, self.reuser
        if not terms.plan:
            return await self._compute_candidate(offer)
        signer = reuser.check_run(offer.signed, terms.dataset)
        if not (draws := await reuser.load_draws(terms.plan, terms.run_id)):
            return None
        if epsilon := terms.get_new_epsilon():
            candidate = await self._compute_candidate(offer)
            if get_software_version(candidate.engine_version) != get_software_version(
                ENGINE_VERSION
            ):
                return None
            draws += read_draws(candidate.plaintext, terms.run_id, epsilon)
        return reuser.seal_candidate(offer.signed, offer.run, signer, draws)

    async def _compute_candidate(self, offer: _Offer) -> Candidate:
        state, dataset = self._state, offer.terms.dataset
        snapshot_id = offer.snapshot_id or state.governance.datasets[dataset].snapshot_id
        task = tasks.ComputePartials(dataset, snapshot_id, [offer.signed], state.noise_secret)
        if plan := offer.terms.plan:
            task = replace(task, draw_epsilons={offer.terms.run_id: plan.epsilon})
        candidate = await self._compute.compute_partial(task, offer.run, offer.deadline)
        record_step("computed", [offer.terms.run_id])
        return candidate
