"""Answers the checks of runs with the debits that precede them, and times their leases.

state/reservations.py has the order. See journal/bugs/steps-pass-a-limit.md.
"""

import asyncio
import collections
import contextlib
import functools
import heapq
import itertools
import math
from collections.abc import Awaitable, Callable, Coroutine, Iterator
from fractions import Fraction
from typing import Any, NamedTuple

from msgspec.structs import replace

from riverbend.consensus.replica import Replica
from riverbend.hub.listings import Listings
from riverbend.hub.proposals import BatchProposer
from riverbend.hub.state.commands import ExpireReservations, ReserveRuns
from riverbend.hub.state.machine import HubState
from riverbend.hub.state.reservations import ReservedRun, decode_document
from riverbend.hub.state.run import Run
from riverbend.hub.sync_window import wait_for_access
from riverbend.model.design import split_epsilon
from riverbend.node.store import Command
from riverbend.privacy import accountant, charges, pacing
from riverbend.protocol.budgets import BudgetStatus
from riverbend.protocol.documents import RequestDocument, compute_run_id, get_owner
from riverbend.protocol.encoding import decode
from riverbend.protocol.fits import format_round_key
from riverbend.protocol.reservations import (
    RESERVATION_LEASE_SECONDS,
    OpenDebits,
    ReserveDebits,
)
from riverbend.system.errors import InvalidRequestError, RiverbendError
from riverbend.transport.identity import Identity

_TICK_SECONDS = 1.0
# A client that waits repeats its call far more often than the lease requires.
_RENEWAL_AGE_SECONDS = RESERVATION_LEASE_SECONDS / 5


class _Debit(NamedTuple):
    researcher: str
    request_id: str
    epsilon: int
    datasets: frozenset[str]


class _RequestTerms(NamedTuple):
    # The epsilon of each round, or of the one run.
    epsilons: list[int]
    datasets: frozenset[str]
    is_paced: bool
    is_library: bool
    squared_shares: Fraction


def find_budget(state: HubState, dataset: str) -> BudgetStatus | None:
    """Return what the hospital of dataset has last reported."""
    state.owners.save_changes()
    encoded = state.store.fetch_value("SELECT budget FROM budgets WHERE dataset = ?", dataset)
    return decode(encoded, BudgetStatus) if encoded else None


def _sum_epsilons(debits: list[_Debit]) -> int:
    return sum(debit.epsilon for debit in debits)


def _check_reservation(call: ReserveDebits, terms: _RequestTerms) -> str:
    """Raise unless call is for one run or the last rounds of one fit. Return the first's key."""
    key = next(iter(call.epsilons))
    keys = [key]
    if len(terms.epsilons) > 1:
        fit_id = key.partition("/")[0]
        keys = [format_round_key(fit_id, index + 1) for index in range(len(terms.epsilons))]
    limits = dict([*zip(keys, terms.epsilons, strict=True)][-len(call.epsilons) :])
    is_within = all(0 < epsilon <= limits.get(key, 0) for key, epsilon in call.epsilons.items())
    if not is_within or set(call.datasets) - terms.datasets:
        raise InvalidRequestError(
            "epsilons and datasets must be within those of one run or fit of the request"
        )
    return keys[0]


class ReservationTable:
    """A lease runs only while the hub could commit its renewal, so no outage ends one."""

    def __init__(
        self,
        replica: Replica,
        state: HubState,
        proposer: BatchProposer,
        commit_command: Callable[[Command], Awaitable[Any]],
        is_silent: Callable[[str], bool],
        start_task: Callable[[Coroutine[Any, Any, None]], "asyncio.Task[None]"],
    ) -> None:
        self._replica = replica
        self._state = state
        self._proposer = proposer
        self._commit_command = commit_command
        self._is_silent = is_silent
        self._start_task = start_task
        self._listings = Listings(state)
        # Each is by run id.
        self._lease_ages: dict[str, float] = {}
        self._running_debits: dict[str, _Debit] = {}
        # By caller_id, since the other callers of a reservation renew its lease too.
        self._caller_ages: dict[int, float] = {}
        self._lease_timer: asyncio.Task[None] | None = None
        self._load_terms = functools.lru_cache(8192)(self._read_terms)

    def _read_terms(self, request_id: str) -> _RequestTerms:
        request = decode(self._listings.load_document(request_id).payload, RequestDocument)
        draft, squared_shares = request.draft, accountant.sum_squared_shares(request.release)
        flags = bool(draft.paced), bool(draft.all_researchers)
        epsilons = split_epsilon(draft.statistic, draft.epsilon)
        return _RequestTerms(epsilons, frozenset(draft.datasets), *flags, squared_shares)

    def record_run_change(self, run: Run) -> None:
        """Note that run has entered a phase."""
        self._running_debits.pop(run.id, None)
        self._lease_ages.pop(run.id, None)

    def handle_command(self, command: ReserveRuns) -> None:
        """Renew the leases of a command that has been applied."""
        self._lease_ages |= dict.fromkeys(command.epsilons, 0.0)
        self._caller_ages[command.caller_id] = 0.0

    def schedule_expiries(self) -> None:
        """Keep timing the leases for as long as a run is reserved."""
        is_timed = self._lease_timer and not self._lease_timer.done()
        if (self._state.reservations.rows or self._lease_ages) and not is_timed:
            self._lease_timer = self._start_task(self._time_leases())

    async def _time_leases(self) -> None:
        """Ticks are counted, since the clock also advances while this process is paused."""
        while self._state.reservations.rows:
            await asyncio.sleep(_TICK_SECONDS)
            with contextlib.suppress(RiverbendError):
                await self._replica.read_barrier()
                ages = self._lease_ages = {
                    run_id: self._lease_ages.get(run_id, 0.0) + _TICK_SECONDS
                    for run_id in self._state.reservations.list_leased_ids()
                }
                self._caller_ages = {
                    caller_id: self._caller_ages.get(caller_id, 0.0) + _TICK_SECONDS
                    for row in self._state.reservations.rows.values()
                    for caller_id in row.caller_ids
                }
                run_ids = [key for key, age in ages.items() if age >= RESERVATION_LEASE_SECONDS]
                if run_ids and self._replica.is_leader:
                    await self._commit_command(ExpireReservations(run_ids))
        self._lease_ages.clear()
        self._caller_ages.clear()

    async def reserve_debits(self, caller: Identity, call: ReserveDebits) -> object:
        """Answer ReserveDebits."""
        state = self._state
        await self._replica.read_barrier()
        await wait_for_access(state)
        state.store.revocations.check_identity(caller)
        epsilons = {
            compute_run_id(caller.name, call.request_id, key): epsilon
            for key, epsilon in call.epsilons.items()
        }
        names = sorted(set(call.datasets))
        silent_owners = tuple(sorted(set(map(get_owner, names)).intersection(call.silent_owners)))
        fields = caller.name, call.request_id, epsilons, names, call.rank, silent_owners
        command = ReserveRuns(*fields, caller_id=call.caller_id)
        if not names:
            command = replace(command, expired_caller_ids=self._list_expired_callers(command))
        # Otherwise the submission is refused, with its precise cause.
        if state.requests.find_state(call.request_id) == "integrated":
            self._listings.find_request(caller, call.request_id)
            terms = self._load_terms(call.request_id)
            first_key = _check_reservation(call, terms)
            if len(terms.epsilons) > 1:
                command = replace(command, spare_epsilons=call.spare_epsilons)
            # Later rounds are not counted toward max_runs, so they need the first.
            has_first_run = first_key in call.epsilons or state.runs.find_entry(
                compute_run_id(caller.name, call.request_id, first_key)
            )
            if has_first_run and self._needs_commit(command):
                await self._proposer.open_store()
                await self._commit_command(command)
        datasets = self._listings.list_datasets(call.datasets, True, caller)
        if not (run_ids := self._list_leased_ids(command)):
            # A run that was admitted earlier waits for no other.
            return datasets, [], 0
        reserved = state.reservations.rows[run_ids[0]]
        return datasets, self._sum_open_debits(reserved), reserved.rank

    def _list_leased_ids(self, command: ReserveRuns) -> list[str]:
        rows, running = self._state.reservations.rows, self._state.runs.running
        return [run_id for run_id in command.epsilons if run_id in rows and run_id not in running]

    def _list_expired_callers(self, command: ReserveRuns) -> tuple[int, ...]:
        """A killed caller stays in caller_ids, and must not keep the reservation."""
        rows = self._state.reservations.rows
        caller_ids = {
            key for item in self._list_leased_ids(command) for key in rows[item].caller_ids
        }
        ages = ((key, self._caller_ages.get(key, 0.0)) for key in sorted(caller_ids))
        return tuple(key for key, age in ages if age >= RESERVATION_LEASE_SECONDS)

    def _needs_commit(self, command: ReserveRuns) -> bool:
        if not (run_ids := self._list_leased_ids(command)):
            return True
        row = self._state.reservations.rows[run_ids[-1]]
        if command.caller_id not in row.caller_ids:
            return True
        stored = list(row.datasets), row.silent_owners, row.spare_epsilons
        ages = (
            self._lease_ages.get(run_ids[-1], math.inf),
            self._caller_ages.get(command.caller_id, 0.0),
        )
        is_due = max(ages) >= _RENEWAL_AGE_SECONDS
        return is_due or stored != (command.datasets, command.silent_owners, command.spare_epsilons)

    def _iterate_reserved_debits(self, rank: int) -> Iterator[_Debit]:
        """Yield the debits reserved before rank, less those that max_runs or a revocation bars."""
        table = self._state.reservations
        # By request and the researcher for whom max_runs counts, and then by reservation.
        groups = collections.defaultdict[tuple[str, str], dict[int, list[_Debit]]](dict)
        # An interrupted run has already counted toward max_runs.
        admitted_ranks = set[int]()
        for run_id in table.list_leased_ids():
            if (other := table.rows[run_id]).rank < rank:
                if run_id in self._state.runs.unfinished:
                    admitted_ranks.add(other.rank)
                datasets = frozenset(other.datasets)
                debit = _Debit(other.researcher, other.request_id, other.epsilon, datasets)
                is_library = self._load_terms(debit.request_id).is_library
                group = groups[debit.request_id, debit.researcher if is_library else ""]
                group.setdefault(other.rank, []).append(debit)
        for (request_id, researcher), reservations in groups.items():
            quota = self._state.requests.load_quota(request_id)
            round_count = len(self._load_terms(request_id).epsilons)
            started, unstarted = list[list[_Debit]](), list[list[_Debit]]()
            for key, debits in reservations.items():
                is_started = len(debits) < round_count or key in admitted_ranks
                (started if is_started else unstarted).append(debits)
            unused_count = quota.max_runs - quota.get_run_count(researcher)
            largest = heapq.nlargest(unused_count, unstarted, key=_sum_epsilons)
            for debit in itertools.chain(*started, *largest):
                names = [n for n in debit.datasets if get_owner(n) not in quota.revoked_owners]
                yield debit._replace(datasets=frozenset(names))

    def _iterate_debits(self, reserved: ReservedRun) -> Iterator[tuple[str, _Debit]]:
        """A hospital's report of a debit precedes its answer, so an answered run is omitted."""
        rows = self._state.reservations.rows
        for debit in self._iterate_reserved_debits(reserved.rank):
            yield from ((name, debit) for name in debit.datasets.intersection(reserved.datasets))
        for dataset in reserved.datasets:
            for run in self._state.runs.inboxes.get(get_owner(dataset), {}).values():
                has_lower_rank = run.id in rows and rows[run.id].rank < reserved.rank
                if has_lower_rank or run.sequence <= reserved.last_sequence:
                    debit = self._running_debits.get(run.id) or self._read_debit(run)
                    if dataset in debit.datasets:
                        yield dataset, debit

    def _read_debit(self, run: Run) -> _Debit:
        document = decode_document(run.signed)
        datasets = frozenset(() if document.is_check else document.datasets)
        debit = _Debit(run.researcher, document.request_id, document.epsilon, datasets)
        self._running_debits[run.id] = debit
        return debit

    def _sum_open_debits(self, reserved: ReservedRun) -> list[OpenDebits]:
        groups = collections.defaultdict[tuple[str, bool, bool, bool], list[_Debit]](list)
        for dataset, debit in self._iterate_debits(reserved):
            is_same_request = debit.request_id == reserved.request_id
            is_same_researcher = debit.researcher == reserved.researcher
            is_paced = self._load_terms(debit.request_id).is_paced
            groups[dataset, is_same_request, is_same_researcher, is_paced].append(debit)
        budgets = {name: find_budget(self._state, name) for name in {key[0] for key in groups}}
        return [
            OpenDebits(
                *key,
                run_count=len(debits),
                epsilon_sum=_sum_epsilons(debits),
                epsilon_norm=math.isqrt(sum(debit.epsilon**2 for debit in debits) - 1) + 1,
                max_charge=self._sum_caps(budgets[key[0]], debits),
                is_stalled=self._is_silent(get_owner(key[0])),
                max_paced_charge=self._find_max_paced_charge(budgets[key[0]], debits),
            )
            for key, debits in sorted(groups.items())
        ]

    def _find_max_paced_charge(self, budget: BudgetStatus | None, debits: list[_Debit]) -> int:
        """A run past the limit is declined in any order, unless reuse lowers its price."""
        is_paced = self._load_terms(debits[0].request_id).is_paced
        if not (is_paced and budget and (limit := pacing.compute_run_limit(budget))):
            return 0
        costs = (
            accountant.compute_cost(budget.policy, epsilon, self._load_terms(key).squared_shares)
            for key, epsilon in {(debit.request_id, debit.epsilon) for debit in debits}
        )
        amounts = (charges.compute_charge(budget, cost).epsilon for cost in costs)
        return max((amount for amount in amounts if amount <= limit), default=0)

    def _sum_caps(self, budget: BudgetStatus | None, debits: list[_Debit]) -> int | None:
        """Return the most that the reported caps let debits take from budget, if they limit it."""
        if not budget:
            return None
        policy, total = budget.policy, 0
        for researcher, request_id in {(debit.researcher, debit.request_id) for debit in debits}:
            caps = [policy.request_cap, policy.get_researcher_cap(researcher)]
            if self._load_terms(request_id).is_library:
                caps.append(policy.get_library_cap())
            if not (amounts := [cap for cap in caps if cap is not None]):
                return None
            total += min(amounts)
        return min(total, policy.budget)
