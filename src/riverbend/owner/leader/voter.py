"""Answers the hub's VoteRequests from committed state, without a scan, a debit or a commit."""

import asyncio
from collections.abc import Callable
from dataclasses import dataclass, field

from msgspec.structs import replace

from riverbend.owner.leader.debit_queue import DebitQueue
from riverbend.owner.leader.hub_link import HubLink
from riverbend.owner.leader.integrations import Integrator
from riverbend.owner.leader.reuse import DrawReuser
from riverbend.owner.state import release
from riverbend.owner.state.commands import ReusePlan, RunTerms
from riverbend.owner.state.machine import OwnerState
from riverbend.protocol.ballots import Vote, VoteRequest
from riverbend.protocol.documents import RunDocument, get_owner
from riverbend.protocol.encoding import decode
from riverbend.protocol.hub_calls import REPORT_INTERVAL_SECONDS, Work
from riverbend.system.errors import RiverbendError, UnavailableError
from riverbend.system.timers import Timer

_RETRY_SECONDS = 0.1


class BlockedRuns:
    """The runs that were admitted while this hospital was silent, and may displace earlier ones."""

    def __init__(self) -> None:
        self._events: dict[int, asyncio.Event] = {}

    def apply_work(self, work: Work) -> None:
        """A reply that precedes a run says nothing about it."""
        if self._events or work.blocked_sequences:
            for sequence in sorted(self._events.keys() - work.blocked_sequences):
                if sequence <= work.previous_sequence:
                    self._events.pop(sequence).set()
            for sequence in work.blocked_sequences:
                self._events.setdefault(sequence, asyncio.Event())

    async def wait_until_unblocked(self, sequence: int) -> None:
        """Return once the run with an OpenRun.sequence may be debited."""
        if event := self._events.get(sequence):
            await event.wait()


@dataclass
class Voter:
    """A vote follows from the ledger and the signed run alone, and so from no patient."""

    _hospital: str
    _state: OwnerState
    _link: HubLink
    _integrator: Integrator
    _queue: DebitQueue
    _reuser: DrawReuser
    _on_vote: Callable[[Vote], None]
    _request_heartbeat: Callable[[], None]
    # RunServer.explain_result.
    _explain_result: Callable[[RunTerms, str], str]
    # RunServer.find_unconfirmed_reason.
    _find_unconfirmed_reason: Callable[[RunTerms], str]
    # Returns RunTerms.day.
    _get_latest_day: Callable[[], int]
    # The numbers of the requests in the hub's last reply, which repeats each until its vote.
    _listed_numbers: set[int] = field(default_factory=set)

    def __post_init__(self) -> None:
        self._heartbeat_timer = Timer(self._send_heartbeat)
        self._open_count = 0

    def _send_heartbeat(self) -> None:
        """A vote can await an integration, and the hub must not take that for silence."""
        if self._open_count:
            self._request_heartbeat()
            self._heartbeat_timer.schedule_after(REPORT_INTERVAL_SECONDS)

    def set_requests(self, requests: list[VoteRequest]) -> None:
        """Start voting on the new ones among the requests that the hub awaits."""
        for request in requests:
            if request.number not in self._listed_numbers:
                self._open_count += 1
                self._heartbeat_timer.schedule_after(REPORT_INTERVAL_SECONDS)
                task = self._link.tasks.create_task(self._send_vote(request))
                task.add_done_callback(self._finish_vote)
        self._listed_numbers = {request.number for request in requests}

    def _finish_vote(self, _task: object) -> None:
        self._open_count -= 1

    async def _send_vote(self, request: VoteRequest) -> None:
        # A refund among them can make room for the run.
        await self._queue.commit_deferred_commands()
        while request.number in self._listed_numbers:
            try:
                vote = await self._compute_vote(request)
            except UnavailableError:
                await asyncio.sleep(_RETRY_SECONDS)
                continue
            except RiverbendError:
                vote = Vote(request.number, "invalid_run")
            self._on_vote(vote)
            return

    async def _compute_vote(self, request: VoteRequest) -> Vote:
        state, rule = self._state, self._state.release
        run = decode(request.run.payload, RunDocument)
        names = [name for name in run.datasets if get_owner(name) == self._hospital]
        if len(names) != 1 or names[0] not in state.governance.datasets:
            return Vote(request.number, "unknown_dataset")
        terms = replace(RunTerms.from_document(run, names[0]), day=self._get_latest_day())
        if rule.has_debit(terms):
            # The hub has lost the run. It gets the value of that debit, or none.
            return Vote(request.number)
        if rule.find_obstacle(terms) == release.NOT_INTEGRATED:
            arguments = terms.request_id, terms.dataset, terms.researcher
            if await self._integrator.integrate_request(*arguments) is None:
                raise UnavailableError(f"the integration of {terms.request_id} was interrupted")
        record = state.governance.requests[terms.request_id, terms.dataset]
        if record.integration_position:
            self._reuser.check_run(request.run, terms.dataset)
        obstacle = rule.find_obstacle(replace(terms, plan=ReusePlan()))
        if not obstacle and run.allows_reuse(record.reuses_by_default):
            terms = await self._plan_reuse(terms, run)
        obstacle = obstacle or rule.find_obstacle(terms)
        if obstacle == release.NOT_READY:
            raise UnavailableError(f"run {terms.run_id} cannot be debited yet")
        if obstacle:
            return Vote(request.number, self._explain_result(terms, obstacle))
        if state.governance.datasets[terms.dataset].may_be_misread:
            return Vote(request.number, self._find_unconfirmed_reason(terms))
        budget = state.budgets.get_budget(terms.dataset)
        usage = state.budgets.get_cap_usage(budget, terms.request_id, terms.researcher)
        return Vote(request.number, "", rule.compute_charge(budget, terms).epsilon, usage)

    async def _plan_reuse(self, terms: RunTerms, run: RunDocument) -> RunTerms:
        """As the run itself would, wait for the equal runs that have no verdict yet."""
        reuser = self._reuser
        if epsilon := reuser.plan_run(terms, run).get_new_epsilon():
            deadline = self._link.get_time() + run.deadline_milliseconds / 1000
            async with reuser.lock_question(reuser.compute_question(terms, run), epsilon, deadline):
                pass
        return reuser.plan_run(terms, run)
