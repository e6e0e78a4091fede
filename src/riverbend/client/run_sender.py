"""Sends runs, after a check that no hospital would decline what the others pay for."""

import asyncio
import collections
import contextlib
import functools
import secrets
import time
from collections.abc import AsyncIterator, Callable, Iterator, Sequence
from dataclasses import dataclass
from typing import TYPE_CHECKING

from msgspec.structs import replace

from riverbend.client.affordability import Decline, RunPricing
from riverbend.client.repetition import report_lost_run
from riverbend.client.run_reader import RunReader
from riverbend.model.design import FIT_ROUND
from riverbend.model.request_file import (
    parse_dataset_names,
)
from riverbend.privacy import pacing
from riverbend.protocol import documents, hub_calls
from riverbend.protocol.budgets import BudgetStatus
from riverbend.protocol.documents import RunDocument
from riverbend.protocol.fits import is_counted_run
from riverbend.protocol.reservations import (
    FREE,
    NEEDS_RESERVATION_MESSAGE,
    RESERVATION_LEASE_SECONDS,
    EpsilonTotals,
    OpenDebits,
    Reservation,
    ReserveDebits,
)
from riverbend.system.errors import ConflictError, OverloadedError, RiverbendError, UnavailableError

if TYPE_CHECKING:
    from riverbend.client.accuracy_plans import MarginQuote

_MAX_OWN_RUN_COUNT = 1000
# A hospital that is silent for this long must not delay the run that the check precedes.
_CHECK_DEADLINE_MILLISECONDS = 5000
_LIMIT_REASONS = ("budget_exhausted", "pace_limit", "request_cap", "researcher_cap", "library_cap")
_BLOCKED_STATES = ("rejected", "revoked")
_MIN_POLL_SECONDS, _MAX_POLL_SECONDS = 0.05, 1.0
_RELEASE_TIMEOUT_SECONDS = 1.0
_LIST_TIMEOUT_SECONDS = 5.0
_MAX_SPARE_EPSILON = 2**50


@dataclass
class Lease:
    """The call that renews a reservation, and the reply from which its next check starts."""

    call: ReserveDebits
    reservation: Reservation


def _iterate_remainders(
    pricing: RunPricing, reservation: Reservation
) -> Iterator[tuple[BudgetStatus, BudgetStatus, list[OpenDebits]]]:
    """Yield each reported budget, what its open debits may leave of it, and those."""
    for budget in (status.budget for status in reservation.datasets):
        debits = [item for item in reservation.open_debits if item.dataset == budget.dataset]
        yield budget, functools.reduce(pricing.add_open_debits, debits, budget), debits


def list_contested_datasets(
    pricing: RunPricing, reservation: Reservation, epsilons: Sequence[int]
) -> list[str]:
    """Return the datasets that can pay for epsilons now, but may not beside the earlier runs."""
    names = []
    for budget, remainder, debits in _iterate_remainders(pricing, reservation):
        if not debits or pricing.find_decline(budget, epsilons):
            continue
        # Each paced debit lowers the limit of one run, also for an earlier run that it overtakes.
        paced_charge = pricing.compute_charge(budget, *epsilons) if pricing.is_paced(budget) else 0
        run_limit = pacing.compute_run_limit(pacing.add_paced_charge(remainder, paced_charge))
        displaces_run = paced_charge and any(item.max_paced_charge > run_limit for item in debits)
        if displaces_run or pricing.find_decline(remainder, epsilons):
            names.append(budget.dataset)
    return names


def _list_increment_datasets(
    pricing: RunPricing, reservation: Reservation, run: RunDocument
) -> list[str]:
    """Return the datasets that can pay at most a part of run, from a limit that others lower."""
    request = pricing.request
    if not (request.release.is_gaussian and run.allows_reuse(bool(request.draft.shared))):
        return []
    return [
        budget.dataset
        for budget, remainder, _ in _iterate_remainders(pricing, reservation)
        if pricing.find_limit(remainder).charge < pricing.find_limit(budget).charge
        and pricing.find_decline(budget, [run.epsilon])
        and not request.draft.statistic.model
    ]


def compute_spare_epsilon(
    pricing: RunPricing, reservation: Reservation, epsilons: Sequence[int], is_same_researcher: bool
) -> int:
    """Return over half of the most epsilon that later runs can spend beside epsilons."""
    spare_epsilon = _MAX_SPARE_EPSILON
    for budget, remainder, _ in _iterate_remainders(pricing, reservation):
        # Such a dataset takes no part in the fit.
        if pricing.find_decline(remainder, epsilons):
            continue
        while spare_epsilon:
            fields = (False, is_same_researcher, False, 1, spare_epsilon, spare_epsilon)
            later_budget = pricing.add_open_debits(remainder, OpenDebits(budget.dataset, *fields))
            if not pricing.find_decline(later_budget, epsilons):
                break
            spare_epsilon //= 2
    # The hub takes 0 for a check that has not finished.
    return max(spare_epsilon, 1)


def _compute_spare_totals(
    pricing: RunPricing, reservation: Reservation, epsilons: Sequence[int]
) -> EpsilonTotals:
    return EpsilonTotals(
        total=compute_spare_epsilon(pricing, reservation, epsilons, is_same_researcher=False),
        same_researcher=compute_spare_epsilon(
            pricing, reservation, epsilons, is_same_researcher=True
        ),
    )


def needs_reservation(error: RiverbendError) -> bool:
    """Tell whether the hub admits the refused run only after a check against the earlier ones."""
    return str(error) == NEEDS_RESERVATION_MESSAGE


class RunSender(RunReader):
    """The part of a researcher's client between a run's document and the hub."""

    async def _send_run(
        self,
        run: RunDocument,
        started_at: float,
        is_key_new: bool,
        non_text_names: Sequence[str] = (),
        is_unchecked: bool = False,
        skips_wait: bool = False,
    ) -> hub_calls.RunStatus:
        signed = self.credentials.sign("run", run.encode_for_signature())
        waited_milliseconds = int((time.monotonic() - started_at) * 1000)
        run_id = run.compute_id()
        loss_digest = None if is_key_new else self._store.load_admission(run_id)
        call = hub_calls.SubmitRun(
            signed,
            waited_milliseconds,
            non_text_parameters=list(non_text_names),
            is_key_new=is_key_new,
            omits_partials=True,
            is_unchecked=is_unchecked,
            was_admitted=loss_digest is not None
            or (not is_key_new and run_id in self._own_run_ids),
            loss_digest=loss_digest or b"",
            skips_wait=skips_wait,
        )
        status = await self._submitter.send_submission(call)
        if not run.is_check:
            self._store.save_admission(run_id, status.loss_digest)
        if len(self._own_runs) >= _MAX_OWN_RUN_COUNT:
            del self._own_runs[next(iter(self._own_runs))]
        self._own_run_ids.add(run_id)
        self._own_runs[run_id] = signed
        return status

    async def _is_run_admitted(self, run: RunDocument) -> bool:
        """After False, the hub admits no earlier submission of run, so a refusal is final."""
        if self._store.load_record(run.compute_id()):
            return True
        # A later round goes on without a hospital that cannot pay, so it must not wait for that.
        names = run.datasets if is_counted_run(run.parameters) else ()
        owners = tuple(map(documents.get_owner, names))
        refusal = hub_calls.RefuseAttempts(run.request_id, run.idempotency_key, owners=owners)
        return await self.call_hub(refusal) is None

    async def _send_plain_run(
        self, run: RunDocument, started_at: float, is_key_new: bool
    ) -> hub_calls.RunStatus:
        """Send run without a check of its price, but after any fit whose budget it could take."""
        # A round follows the wait of its fit.
        skips_wait = FIT_ROUND not in run.parameters
        try:
            return await self._send_run(run, started_at, is_key_new, skips_wait=skips_wait)
        except ConflictError as error:
            if not (needs_reservation(error) and skips_wait):
                raise
        async with self._hold_lease(run, {run.idempotency_key: run.epsilon}) as lease:
            _, wait_end_time = await self._check_lease(run, lease)
            return await self._send_run(run, wait_end_time or started_at, is_key_new)

    async def _send_checked_run(
        self, run: RunDocument, started_at: float, is_key_new: bool, quote: "MarginQuote | None"
    ) -> hub_calls.RunStatus:
        """Raise an error if a hospital would decline a run that the others would pay for."""
        async with self._hold_lease(run, {run.idempotency_key: run.epsilon}) as lease:
            budgets, wait_end_time = await self._check_lease(run, lease)
            if declines := await self._list_declines(run, [run.epsilon], budgets, is_key_new):
                if quote and not quote.is_affordable:
                    raise quote.build_error()
                pricing = await self._load_pricing(run.request_id)
                raise pricing.build_refusal(declines, len(run.datasets))
            return await self._send_run(run, wait_end_time or started_at, is_key_new)

    @contextlib.asynccontextmanager
    async def _hold_lease(self, run: RunDocument, epsilons: dict[str, int]) -> AsyncIterator[Lease]:
        """Make later checks count epsilons, by idempotency key: of run and of any later rounds."""
        caller_id = 1 + secrets.randbits(61)
        call = ReserveDebits(run.request_id, epsilons, list(run.datasets), caller_id=caller_id)
        reservation = await self.call_hub(call)
        lease = Lease(replace(call, rank=reservation.rank), reservation)
        renewal = asyncio.create_task(self._renew_reservation(lambda: lease.call))
        # The admission of a run ends its lease, but a fit can end before its last round.
        needs_release = True
        try:
            yield lease
            needs_release = FIT_ROUND in run.parameters
        finally:
            renewal.cancel()
            if needs_release:
                with contextlib.suppress(RiverbendError):
                    await self._hub.call(replace(lease.call, datasets=[]), _RELEASE_TIMEOUT_SECONDS)

    async def _check_lease(
        self, run: RunDocument, lease: Lease, may_repeat: bool = True
    ) -> tuple[list[BudgetStatus], float | None]:
        """Wait for the earlier runs that could leave too little for those of lease.

        Return the budgets, and the monotonic time at which such a wait ended.
        """
        reservation, silent_owners, wait_end_time = await self._wait_for_earlier_runs(
            run, lease.call, lease.reservation
        )
        lease.call = replace(lease.call, rank=reservation.rank, silent_owners=silent_owners)
        if FIT_ROUND in run.parameters:
            pricing = await self._load_pricing(run.request_id)
            epsilons = list(lease.call.epsilons.values())
            spare_epsilons = _compute_spare_totals(pricing, reservation, epsilons)
            lease.call = replace(lease.call, spare_epsilons=spare_epsilons)
            # Only this reply counts the runs that allow reuse and were admitted during the check.
            reservation = lease.reservation = await self.call_hub(lease.call)
            names = list_contested_datasets(pricing, reservation, epsilons)
            if may_repeat and (
                set(map(documents.get_owner, names)).difference(silent_owners)
                or _compute_spare_totals(pricing, reservation, epsilons) != spare_epsilons
            ):
                return await self._check_lease(run, lease, may_repeat=False)
        elif silent_owners:
            await self.call_hub(lease.call)
        return [status.budget for status in reservation.datasets], wait_end_time

    async def _renew_reservation(self, get_call: Callable[[], ReserveDebits]) -> None:
        while True:
            await asyncio.sleep(RESERVATION_LEASE_SECONDS / 4)
            with contextlib.suppress(RiverbendError):
                await self.call_hub(get_call())

    async def _wait_for_earlier_runs(
        self, run: RunDocument, call: ReserveDebits, reservation: Reservation
    ) -> tuple[Reservation, tuple[str, ...], float | None]:
        """Only the reports after those runs tell whether this one fits too.

        Return the last reply, ReserveDebits.silent_owners, and the time at which any wait ended.
        """
        pricing, epsilons = await self._load_pricing(run.request_id), list(call.epsilons.values())
        # An earlier run with the same deadline ends in time, and so does a crashed client's lease.
        deadline_seconds = run.deadline_milliseconds / 1000
        timeout_seconds = deadline_seconds + RESERVATION_LEASE_SECONDS
        wait_end_time, stall_times = None, dict[str, float]()
        progress_time, previous_debits = time.monotonic(), reservation.open_debits
        check_reasons: dict[str, str] = {}
        while names := [
            *list_contested_datasets(pricing, reservation, epsilons),
            *await self._list_contested_increments(run, reservation, check_reasons),
        ]:
            now = time.monotonic()
            stalled_names = (item.dataset for item in reservation.open_debits if item.is_stalled)
            stall_times = {name: stall_times.get(name, now) for name in stalled_names}
            # A hospital that is silent for a whole deadline is excluded from any run. A fit that it
            # has paid a part of is refused instead, and can be continued later.
            is_down = all(now - stall_times.get(name, now) >= deadline_seconds for name in names)
            if is_down and is_counted_run(run.parameters):
                return reservation, tuple(map(documents.get_owner, names)), wait_end_time
            if (idle_seconds := now - progress_time) > timeout_seconds:
                raise OverloadedError(
                    f"earlier runs that {names[0]} has not answered could leave too little budget "
                    "for this one, which was not submitted; submit it again once they have ended, "
                    "or without that dataset"
                )
            await asyncio.sleep(min(_MIN_POLL_SECONDS + idle_seconds / 2, _MAX_POLL_SECONDS))
            previous_rank, reservation = reservation.rank, await self.call_hub(call)
            if reservation.rank not in (0, previous_rank):
                # What ended this lease may have ended the earlier ones, so those renew first.
                await asyncio.sleep(RESERVATION_LEASE_SECONDS)
                await self.call_hub(replace(call, datasets=[], caller_id=0))
                reservation, progress_time = await self.call_hub(call), time.monotonic()
            wait_end_time = time.monotonic()
            if reservation.open_debits != previous_debits:
                progress_time, previous_debits = wait_end_time, reservation.open_debits
        return reservation, (), wait_end_time

    async def _list_contested_increments(
        self, run: RunDocument, reservation: Reservation, check_reasons: dict[str, str]
    ) -> list[str]:
        """Only a hospital knows the price of a refinement, so any earlier run may leave too little.

        check_reasons keeps the answers of _execute_check, so that each hospital is asked once.
        """
        names = _list_increment_datasets(await self._load_pricing(run.request_id), reservation, run)
        if unchecked_names := [name for name in names if name not in check_reasons]:
            check_reasons |= dict.fromkeys(unchecked_names, "")
            check_reasons |= await self._execute_check(run, unchecked_names)
        return [name for name in names if check_reasons[name] == documents.AFFORDABLE]

    async def _list_active_datasets(
        self, request_id: str, datasets: Sequence[str] | None
    ) -> list[str]:
        """Return datasets, by default the request's, less those that are revoked or removed."""
        decisions = (await self.get_request(request_id)).decisions
        names = decisions if datasets is None else parse_dataset_names(datasets)
        revoked = {name for name, item in decisions.items() if item.state in _BLOCKED_STATES}
        approved_names = [name for name in names if name not in revoked]
        call = hub_calls.ListDatasets(approved_names, allows_omissions=True)
        listed_names = {status.budget.dataset for status in await self.call_hub(call)}
        if missing_names := sorted(decisions.keys() & set(approved_names) - listed_names):
            # The hub omits a removed hospital's datasets, and refuses this call for lost ones.
            with contextlib.suppress(UnavailableError):
                await self._hub.call(hub_calls.ListDatasets(missing_names), _LIST_TIMEOUT_SECONDS)
                return [name for name in approved_names if name not in missing_names]
        return approved_names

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
        """Return AFFORDABLE, FREE or the exceeded limit, by dataset, if its hospital states one."""
        check = replace(
            run,
            idempotency_key=documents.generate_idempotency_key(),
            datasets=tuple(sorted(datasets)),
            deadline_milliseconds=min(run.deadline_milliseconds, _CHECK_DEADLINE_MILLISECONDS),
            defaults=(),
            is_check=True,
        )
        await self._send_run(check, time.monotonic(), is_key_new=True)
        with report_lost_run():
            excluded = (await self.wait_for_result(check.compute_id())).excluded
        reasons = {name: excluded.get(documents.get_owner(name), "") for name in datasets}
        known_reasons = (documents.AFFORDABLE, FREE, *_LIMIT_REASONS)
        return {name: reason for name, reason in reasons.items() if reason in known_reasons}
