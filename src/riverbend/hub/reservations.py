"""Orders the checked runs of all clients, so that each check counts the runs that precede it.

Every replica applies the same reservations in the order of the log, and keeps them only in memory.
They decide nothing that is committed: a client reads them, and each hospital checks its own budget.
See journal/bugs/steps-pass-a-limit.md.
"""

import asyncio
import collections
import functools
import heapq
import itertools
import math
from collections.abc import Awaitable, Callable, Iterator
from typing import Any, NamedTuple

from riverbend.consensus.replica import Replica
from riverbend.hub.listings import Listings
from riverbend.hub.proposals import BatchProposer
from riverbend.hub.state.commands import ReserveRuns
from riverbend.hub.state.machine import HubState
from riverbend.hub.state.run import Phase, Run
from riverbend.hub.sync_window import wait_for_access
from riverbend.model.design import FIT_ROUND, split_epsilon
from riverbend.node.store import Command
from riverbend.protocol.budgets import BudgetStatus
from riverbend.protocol.documents import RequestDocument, RunDocument, compute_run_id, get_owner
from riverbend.protocol.encoding import Signed, decode
from riverbend.protocol.fits import format_round_key, list_round_keys
from riverbend.protocol.reservations import (
    RESERVATION_LEASE_SECONDS,
    RETRIED_REASONS,
    OpenDebits,
    ReserveDebits,
)
from riverbend.system.errors import InvalidRequestError
from riverbend.transport.identity import Identity

_POLL_SECONDS = 0.1


class _Debit(NamedTuple):
    researcher: str
    request_id: str
    epsilon: int
    datasets: frozenset[str]
    # Whether its run is known to have been admitted without a reservation.
    is_plain: bool = False


class _RequestTerms(NamedTuple):
    # The epsilon of each round, or of the one run.
    epsilons: list[int]
    datasets: frozenset[str]
    is_paced: bool
    is_library: bool


class _ReservedRun(NamedTuple):
    rank: int
    expiry_time: float
    debit: _Debit
    # The hub adds the retry of a round, so a renewal does not name it.
    is_retry: bool = False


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
    """Lower ranks come first. That of a reservation is the log index of its first command.

    A run has the rank of its reservation, or else follows the last one before its admission.
    """

    def __init__(
        self,
        replica: Replica,
        state: HubState,
        proposer: BatchProposer,
        commit_command: Callable[[Command], Awaitable[Any]],
        is_silent: Callable[[str], bool],
    ) -> None:
        self._replica = replica
        self._state = state
        self._proposer = proposer
        self._commit_command = commit_command
        self._is_silent = is_silent
        self._listings = Listings(state)
        self._get_time = asyncio.get_running_loop().time
        self._last_index = 0
        # When this process first applied a command that was not replayed, or that followed an
        # outage in which leases expired, and when it applied the last one.
        self._start_time = self._last_command_time = 0.0
        # Each is by run id. A running run that came with a snapshot or was replayed has rank 0.
        self._reserved_runs: dict[str, _ReservedRun] = {}
        self._running_ranks: dict[str, int] = {}
        self._running_debits: dict[str, _Debit] = {}
        self._plain_run_ids: set[str] = set()
        self._load_terms = functools.lru_cache(8192)(self._read_terms)

    def _read_terms(self, request_id: str) -> _RequestTerms:
        draft = decode(self._listings.load_document(request_id).payload, RequestDocument).draft
        flags = bool(draft.paced), bool(draft.all_researchers)
        epsilons = split_epsilon(draft.statistic, draft.epsilon)
        return _RequestTerms(epsilons, frozenset(draft.datasets), *flags)

    def record_run_change(self, run: Run) -> None:
        """Note that run has entered a phase."""
        if run.phase == Phase.RUNNING:
            reserved = self._reserved_runs.pop(run.id, None)
            is_replayed = not self._proposer.get_incarnation()
            # The reservation of a replayed admission is unknown, and may precede any other.
            default_rank = 0 if is_replayed else self._last_index + 1
            self._running_ranks[run.id] = reserved.rank if reserved else default_rank
            if not (reserved or run.is_resumed or is_replayed):
                self._plain_run_ids.add(run.id)
        else:
            self._plain_run_ids.discard(run.id)
            rank = self._running_ranks.pop(run.id, None)
            self._running_debits.pop(run.id, None)
            is_closed = rank is not None and run.phase == Phase.CLOSED
            if is_closed and set(run.answers) & set(RETRIED_REASONS):
                self._reserve_retry(run, rank or self._last_index + 1)

    def _reserve_retry(self, run: Run, rank: int) -> None:
        """If run is a later round of a fit, let its retry keep rank for those who missed it."""
        document = decode(decode(run.signed, Signed).payload, RunDocument)
        keys = list_round_keys(document.parameters)
        if keys[:1] == [document.idempotency_key] and self._proposer.get_incarnation():
            names = (
                n for n in document.datasets if run.get_answer(get_owner(n)) in RETRIED_REASONS
            )
            debit = _Debit(run.researcher, document.request_id, document.epsilon, frozenset(names))
            run_id = compute_run_id(run.researcher, document.request_id, keys[1])
            expiry_time = self._get_time() + RESERVATION_LEASE_SECONDS
            self._reserved_runs[run_id] = _ReservedRun(rank, expiry_time, debit, is_retry=True)

    def handle_command(self, index: int, command: ReserveRuns) -> None:
        """Add, renew or end a reservation."""
        self._last_index = index
        if not self._proposer.get_incarnation():
            # It may be replayed long after its proposal. A live reservation is renewed.
            return
        now, datasets = self._get_time(), frozenset(command.datasets)
        self._start_time = self._start_time or now
        runs = {key: item for key, item in self._reserved_runs.items() if item.expiry_time > now}
        may_follow_outage = now - self._last_command_time > RESERVATION_LEASE_SECONDS / 2
        if may_follow_outage and len(runs) < len(self._reserved_runs):
            self._start_time = now
        self._last_command_time = now
        ranks = {runs[run_id].rank for run_id in command.epsilons if run_id in runs}
        ranks |= {command.rank} - {0}
        # A renewal replaces the whole reservation, which so stays within one run or one fit.
        runs = {
            key: item
            for key, item in runs.items()
            if item.rank not in ranks
            or item.debit[:2] != (command.researcher, command.request_id)
            or (item.is_retry and datasets)
        }
        rank = min([*ranks, index])
        for run_id, epsilon in command.epsilons.items():
            if datasets and not self._state.runs.find_entry(run_id):
                debit = _Debit(command.researcher, command.request_id, epsilon, datasets)
                runs[run_id] = _ReservedRun(rank, now + RESERVATION_LEASE_SECONDS, debit)
        self._reserved_runs = runs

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
        command = ReserveRuns(caller.name, call.request_id, epsilons, names, call.rank)
        # Otherwise the submission is refused, with its precise cause.
        if state.requests.find_state(call.request_id) == "integrated":
            self._listings.find_request(caller, call.request_id)
            terms = self._load_terms(call.request_id)
            first_key = _check_reservation(call, terms)
            # Later rounds are not counted toward max_runs, so they need the first.
            has_first_run = first_key in call.epsilons or state.runs.find_entry(
                compute_run_id(caller.name, call.request_id, first_key)
            )
            if has_first_run and self._needs_commit(command):
                await self._proposer.open_store()
                await self._commit_command(command)
        while self._find_reserved_run(command) and self._may_lack_fit():
            await asyncio.sleep(_POLL_SECONDS)
        datasets = self._listings.list_datasets(call.datasets, True, caller)
        reserved = self._find_reserved_run(command)
        return datasets, self._sum_open_debits(command), reserved.rank if reserved else 0

    def _may_lack_fit(self) -> bool:
        """Tell whether a fit with an open round may not have renewed since _start_time."""
        if self._get_time() > self._start_time + RESERVATION_LEASE_SECONDS / 2:
            return False
        known_keys = {item.debit[:2] for item in self._reserved_runs.values()}
        runs = self._state.runs.running.values()
        debits = (self._running_debits.get(run.id) or self._read_debit(run) for run in runs)
        # Only the rounds before the last leave a reservation to renew.
        return any(
            debit.epsilon in self._load_terms(debit.request_id).epsilons[:-1]
            for debit in debits
            if debit.datasets and debit[:2] not in known_keys
        )

    def _find_reserved_run(self, command: ReserveRuns) -> _ReservedRun | None:
        return next(filter(None, map(self._reserved_runs.get, command.epsilons)), None)

    def _needs_commit(self, command: ReserveRuns) -> bool:
        """A client that waits repeats its call far more often than the lease requires."""
        if not (command.datasets and (reserved := self._find_reserved_run(command))):
            return True
        is_due = reserved.expiry_time - self._get_time() < RESERVATION_LEASE_SECONDS * 0.8
        return is_due or reserved.debit.datasets != frozenset(command.datasets)

    def _iterate_reserved_debits(self, rank: int) -> Iterator[_Debit]:
        """Yield the debits reserved before rank, less those that max_runs or a revocation bars."""
        now = self._get_time()
        # By request and the researcher for whom max_runs counts, and then by reservation.
        groups = collections.defaultdict[tuple[str, str], dict[int, list[_Debit]]](dict)
        for other in self._reserved_runs.values():
            if other.rank < rank and other.expiry_time > now:
                debit = other.debit
                is_library = self._load_terms(debit.request_id).is_library
                group = groups[debit.request_id, debit.researcher if is_library else ""]
                group.setdefault(other.rank, []).append(debit)
        for (request_id, researcher), reservations in groups.items():
            quota = self._state.requests.load_quota(request_id)
            round_count = len(self._load_terms(request_id).epsilons)
            started = [debits for debits in reservations.values() if len(debits) < round_count]
            unstarted = [debits for debits in reservations.values() if len(debits) == round_count]
            unused_count = quota.max_runs - quota.get_run_count(researcher)
            largest = heapq.nlargest(unused_count, unstarted, key=_sum_epsilons)
            for debit in itertools.chain(*started, *largest):
                names = [n for n in debit.datasets if get_owner(n) not in quota.revoked_owners]
                yield debit._replace(datasets=frozenset(names))

    def _iterate_debits(self, rank: int, datasets: frozenset[str]) -> Iterator[tuple[str, _Debit]]:
        """A hospital's report of a debit precedes its answer, so an answered run is omitted."""
        for debit in self._iterate_reserved_debits(rank):
            yield from ((name, debit) for name in debit.datasets & datasets)
        for dataset in datasets:
            for run in self._state.runs.inboxes.get(get_owner(dataset), {}).values():
                if self._running_ranks.get(run.id, 0) < rank:
                    debit = self._running_debits.get(run.id) or self._read_debit(run)
                    if dataset in debit.datasets:
                        yield dataset, debit

    def _read_debit(self, run: Run) -> _Debit:
        document = decode(decode(run.signed, Signed).payload, RunDocument)
        datasets = frozenset(() if document.is_check else document.datasets)
        is_plain = run.id in self._plain_run_ids and FIT_ROUND not in document.parameters
        debit = _Debit(run.researcher, document.request_id, document.epsilon, datasets, is_plain)
        self._running_debits[run.id] = debit
        return debit

    def _sum_open_debits(self, command: ReserveRuns) -> list[OpenDebits]:
        """A run that was admitted earlier has no reservation, and waits for no other."""
        if not (reserved := self._find_reserved_run(command)):
            return []
        groups = collections.defaultdict[tuple[str, bool, bool, bool, bool], list[_Debit]](list)
        for dataset, debit in self._iterate_debits(reserved.rank, reserved.debit.datasets):
            is_same_request = debit.request_id == command.request_id
            is_same_researcher = debit.researcher == command.researcher
            terms = self._load_terms(debit.request_id)
            is_stalled = debit.is_plain and self._is_silent(get_owner(dataset))
            key = dataset, is_same_request, is_same_researcher, terms.is_paced, is_stalled
            groups[key].append(debit)
        return [
            OpenDebits(
                *key[:4],
                run_count=len(debits),
                epsilon_sum=_sum_epsilons(debits),
                epsilon_norm=math.isqrt(sum(debit.epsilon**2 for debit in debits) - 1) + 1,
                max_charge=self._sum_caps(key[0], debits),
                is_stalled=key[4],
            )
            for key, debits in sorted(groups.items())
        ]

    def _sum_caps(self, dataset: str, debits: list[_Debit]) -> int | None:
        """Return the most that the reported caps let debits take from dataset, if they limit it."""
        query = "SELECT budget FROM budgets WHERE dataset = ?"
        if not (encoded := self._state.store.fetch_value(query, dataset)):
            return None
        policy, total = decode(encoded, BudgetStatus).policy, 0
        for researcher, request_id in {(debit.researcher, debit.request_id) for debit in debits}:
            caps = [policy.request_cap, policy.get_researcher_cap(researcher)]
            if self._load_terms(request_id).is_library:
                caps.append(policy.get_library_cap())
            if not (amounts := [cap for cap in caps if cap is not None]):
                return None
            total += min(amounts)
        return min(total, policy.budget)
