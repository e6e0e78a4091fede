"""Sends runs, after a check that no hospital would decline what the others pay for."""

import collections
import contextlib
import itertools
import time
from collections.abc import AsyncIterator, Sequence
from typing import TYPE_CHECKING

from msgspec.structs import replace

from riverbend.client.affordability import Decline
from riverbend.client.base import WAIT_HEDGE_SECONDS
from riverbend.client.open_runs import OpenRun, add_open_debits, sum_debits
from riverbend.client.run_reader import RunReader, read_run
from riverbend.model.request_file import (
    parse_dataset_names,
)
from riverbend.protocol import documents, hub_calls
from riverbend.protocol.budgets import BudgetStatus
from riverbend.protocol.documents import RunDocument
from riverbend.system.errors import (
    NotFoundError,
)

if TYPE_CHECKING:
    from riverbend.client.accuracy_plans import MarginQuote

_MAX_OWN_RUN_COUNT = 1000
# A hospital that is silent for this long must not delay the run that the check precedes.
_CHECK_DEADLINE_MILLISECONDS = 5000
_LIMIT_REASONS = ("budget_exhausted", "pace_limit", "request_cap", "researcher_cap", "library_cap")
_BLOCKED_STATES = ("rejected", "revoked")


class RunSender(RunReader):
    """The part of a researcher's client between a run's document and the hub."""

    async def _send_run(
        self,
        run: RunDocument,
        started_at: float,
        is_key_new: bool,
        non_text_names: Sequence[str] = (),
        is_unchecked: bool = False,
    ) -> hub_calls.RunStatus:
        signed = self.credentials.sign("run", run.encode_for_signature())
        waited_milliseconds = int((time.monotonic() - started_at) * 1000)
        call = hub_calls.SubmitRun(
            signed,
            waited_milliseconds,
            non_text_parameters=list(non_text_names),
            is_key_new=is_key_new,
            omits_partials=True,
            is_unchecked=is_unchecked,
        )
        status = await self._submitter.send_submission(call)
        if len(self._own_runs) >= _MAX_OWN_RUN_COUNT:
            del self._own_runs[next(iter(self._own_runs))]
        self._own_run_ids.add(run.compute_id())
        self._own_runs[run.compute_id()] = signed
        return status

    async def _is_run_admitted(self, run: RunDocument) -> bool:
        """After False, the hub admits no earlier submission of run, so a refusal is final."""
        if self._store.load_record(run.compute_id()):
            return True
        refusal = hub_calls.RefuseAttempts(run.request_id, run.idempotency_key)
        return await self.call_hub(refusal) is None

    async def _send_checked_run(
        self, run: RunDocument, started_at: float, is_key_new: bool, quote: "MarginQuote | None"
    ) -> hub_calls.RunStatus:
        """Raise an error if a hospital would decline a run that the others would pay for."""
        reservation = self._reserve_debits(run, [run.epsilon], run.compute_id())
        async with reservation as (budgets, wait_end_time):
            if declines := await self._list_declines(run, [run.epsilon], budgets, is_key_new):
                if quote and not quote.is_affordable:
                    raise quote.build_error()
                pricing = await self._load_pricing(run.request_id)
                raise pricing.build_refusal(declines, len(run.datasets))
            return await self._send_run(run, wait_end_time or started_at, is_key_new)

    @contextlib.asynccontextmanager
    async def _reserve_debits(
        self, run: RunDocument, epsilons: Sequence[int], last_run_id: str
    ) -> AsyncIterator[tuple[list[BudgetStatus], float | None]]:
        """Count the debits of epsilons as open: those of run and of any later rounds.

        First wait for each open run that could leave too little for them. Yield the budgets, and
        the monotonic time at which such a wait ended.
        """
        pricing, wait_end_time = await self._load_pricing(run.request_id), None
        async with contextlib.AsyncExitStack() as stack:
            for attempt_index in itertools.count():
                read_time = time.monotonic()
                budgets = await self._list_budgets(run.datasets)
                payers = [item for item in budgets if not pricing.find_decline(item, epsilons)]
                open_runs = self._open_runs.list_runs(read_time)
                open_runs.pop(last_run_id, None)
                contested = [
                    budget.dataset
                    for budget in payers
                    if (rest := add_open_debits(pricing, budget, open_runs, read_time))
                    is not budget
                    and pricing.find_decline(rest, epsilons)
                ]
                if not contested:
                    break
                if not attempt_index:
                    await stack.enter_async_context(self._open_runs.wait_lock)
                # Only the reports after those runs tell whether this one fits too.
                for other_id, other in open_runs.items():
                    await self._wait_for_answers(other_id, other, contested)
                wait_end_time = time.monotonic()
        debits = {
            budget.dataset: sum_debits([pricing.compute_debit(budget, item) for item in epsilons])
            for budget in payers
        }
        run_seconds = run.deadline_milliseconds / 1000 + self._timeout_seconds
        with self._open_runs.add_run(last_run_id, pricing, debits, len(epsilons) * run_seconds):
            yield budgets, wait_end_time

    async def _wait_for_answers(self, run_id: str, run: OpenRun, datasets: list[str]) -> None:
        await run.is_sent.wait()
        call = hub_calls.GetRunStatus(run_id, wait=True, omits_partials=True)
        while any(run.is_unreported(name, time.monotonic()) for name in datasets):
            awaited_owners = []
            with contextlib.suppress(NotFoundError):
                status = await self.call_hub(call, WAIT_HEDGE_SECONDS)
                if status.state == "running":
                    awaited_owners = read_run(run_id, status).list_awaited_owners()
            run.record_answers(
                [name for name in run.debits if documents.get_owner(name) not in awaited_owners]
            )

    async def _list_active_datasets(
        self, request_id: str, datasets: Sequence[str] | None
    ) -> list[str]:
        """Return datasets, by default the request's, less those whose approval was revoked."""
        decisions = (await self.get_request(request_id)).decisions
        names = decisions if datasets is None else parse_dataset_names(datasets)
        revoked = {name for name, item in decisions.items() if item.state in _BLOCKED_STATES}
        return [name for name in names if name not in revoked]

    async def _list_declines(
        self,
        run: RunDocument,
        epsilons: Sequence[int],
        budgets: Sequence[BudgetStatus],
        is_key_new: bool,
    ) -> list[Decline]:
        """Return why hospitals cannot pay for epsilons: those of run and of any later rounds."""
        pricing = await self._load_pricing(run.request_id)
        declines = [pricing.find_decline(item, epsilons, is_worst_case=True) for item in budgets]
        if not any(declines):
            return []
        names = await self._list_active_datasets(run.request_id, run.datasets)
        possible = [item for item in declines if item and item.budget.dataset in names]
        # A used idempotency key still returns its run.
        if not possible or (not is_key_new and await self._is_run_admitted(run)):
            return []
        budgets_by_name = {budget.dataset: budget for budget in budgets}
        budgets = [budgets_by_name[item.budget.dataset] for item in possible]
        reasons = {
            budget.dataset: decline.reason
            for budget in budgets
            if (decline := pricing.find_decline(budget, epsilons))
        }
        # Only a hospital knows what it can reuse, and the use of a cap that its report omits.
        if not reasons or run.allows_reuse(bool(pricing.request.draft.shared)):
            groups = collections.defaultdict(list)
            for budget in budgets:
                groups[pricing.find_equivalent_epsilon(budget, epsilons)].append(budget.dataset)
            for epsilon, datasets in groups.items():
                reasons |= await self._execute_check(replace(run, epsilon=epsilon), datasets)
            if len(epsilons) > 1:
                # The paced limit of one run does not apply to the total of a fit.
                reasons = {name: text for name, text in reasons.items() if text != "pace_limit"}
        return [
            item._replace(reason=reason)
            for item in possible
            if (reason := reasons.get(item.budget.dataset, "")) in _LIMIT_REASONS
        ]

    async def _execute_check(self, run: RunDocument, datasets: list[str]) -> dict[str, str]:
        """Return AFFORDABLE or the exceeded limit, by dataset, if its hospital states either."""
        check = replace(
            run,
            idempotency_key=documents.generate_idempotency_key(),
            datasets=tuple(sorted(datasets)),
            deadline_milliseconds=min(run.deadline_milliseconds, _CHECK_DEADLINE_MILLISECONDS),
            defaults=(),
            is_check=True,
        )
        await self._send_run(check, time.monotonic(), is_key_new=True)
        excluded = (await self.wait_for_result(check.compute_id())).excluded
        reasons = {name: excluded.get(documents.get_owner(name), "") for name in datasets}
        known_reasons = (documents.AFFORDABLE, *_LIMIT_REASONS)
        return {name: reason for name, reason in reasons.items() if reason in known_reasons}
