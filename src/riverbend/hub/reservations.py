"""Orders the checked runs of all clients, so that each check counts the runs that precede it.

Every replica applies the same reservations in the order of the log, and keeps them only in memory.
They decide nothing that is committed: a client reads them, and each hospital checks its own budget.
See journal/bugs/steps-pass-a-limit.md.
"""

import asyncio
import collections
import functools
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
from riverbend.node.store import Command
from riverbend.protocol.documents import RequestDocument, RunDocument, compute_run_id, get_owner
from riverbend.protocol.encoding import Signed, decode
from riverbend.protocol.reservations import RESERVATION_LEASE_SECONDS, OpenDebits, ReserveDebits
from riverbend.system.errors import InvalidRequestError
from riverbend.transport.identity import Identity


class _Debit(NamedTuple):
    researcher: str
    request_id: str
    epsilon: int
    datasets: frozenset[str]


class _RequestTerms(NamedTuple):
    epsilon: int
    datasets: frozenset[str]
    is_paced: bool


class _ReservedRun(NamedTuple):
    rank: int
    expiry_time: float
    debit: _Debit


class ReservationTable:
    """A run has the rank of its reservation, or else of its admission. Lower ranks come first."""

    def __init__(
        self,
        replica: Replica,
        state: HubState,
        proposer: BatchProposer,
        commit_command: Callable[[Command], Awaitable[Any]],
    ) -> None:
        self._replica = replica
        self._state = state
        self._proposer = proposer
        self._commit_command = commit_command
        self._listings = Listings(state)
        self._get_time = asyncio.get_running_loop().time
        self._rank_counter = itertools.count(1)
        # Each is by run id. A running run that came with a snapshot has rank 0.
        self._reserved_runs: dict[str, _ReservedRun] = {}
        self._running_ranks: dict[str, int] = {}
        self._running_debits: dict[str, _Debit] = {}
        self._load_terms = functools.lru_cache(8192)(self._read_terms)

    def _read_terms(self, request_id: str) -> _RequestTerms:
        draft = decode(self._listings.load_document(request_id).payload, RequestDocument).draft
        return _RequestTerms(draft.epsilon, frozenset(draft.datasets), bool(draft.paced))

    def record_run_change(self, run: Run) -> None:
        """Note that run has entered a phase."""
        if run.phase == Phase.RUNNING:
            reserved = self._reserved_runs.pop(run.id, None)
            self._running_ranks[run.id] = reserved.rank if reserved else next(self._rank_counter)
        else:
            self._running_ranks.pop(run.id, None)
            self._running_debits.pop(run.id, None)

    def handle_command(self, command: ReserveRuns) -> None:
        """Add, renew or end a reservation."""
        if not self._proposer.get_incarnation():
            # It may be replayed long after its proposal. A live reservation is renewed.
            return
        now, datasets = self._get_time(), frozenset(command.datasets)
        runs = {key: item for key, item in self._reserved_runs.items() if item.expiry_time > now}
        ranks = [runs.pop(run_id).rank for run_id in command.epsilons if run_id in runs]
        rank = min(ranks, default=next(self._rank_counter))
        for run_id, epsilon in command.epsilons.items():
            if datasets and epsilon and not self._state.runs.find_entry(run_id):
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
        command = ReserveRuns(caller.name, call.request_id, epsilons, sorted(set(call.datasets)))
        # Otherwise the submission is refused, with its precise cause.
        if state.requests.find_state(call.request_id) == "integrated":
            self._listings.find_request(caller, call.request_id)
            terms = self._load_terms(call.request_id)
            if max(epsilons.values()) > terms.epsilon or set(call.datasets) - terms.datasets:
                raise InvalidRequestError("epsilons and datasets must be within the request's")
            if self._needs_commit(command):
                await self._proposer.open_store()
                await self._commit_command(command)
        datasets = self._listings.list_datasets(call.datasets, True, caller)
        return datasets, self._sum_open_debits(command)

    def _find_reserved_run(self, command: ReserveRuns) -> _ReservedRun | None:
        return next(filter(None, map(self._reserved_runs.get, command.epsilons)), None)

    def _needs_commit(self, command: ReserveRuns) -> bool:
        """A client that waits repeats its call far more often than the lease requires."""
        if not (command.datasets and (reserved := self._find_reserved_run(command))):
            return True
        is_due = reserved.expiry_time - self._get_time() < RESERVATION_LEASE_SECONDS * 0.8
        return is_due or reserved.debit.datasets != frozenset(command.datasets)

    def _iterate_debits(self, rank: int, datasets: frozenset[str]) -> Iterator[tuple[str, _Debit]]:
        """A hospital's report of a debit precedes its answer, so an answered run is omitted."""
        now = self._get_time()
        for other in self._reserved_runs.values():
            if other.rank < rank and other.expiry_time > now:
                yield from ((name, other.debit) for name in other.debit.datasets & datasets)
        for dataset in datasets:
            for run in self._state.runs.inboxes.get(get_owner(dataset), {}).values():
                if self._running_ranks.get(run.id, 0) < rank:
                    debit = self._running_debits.get(run.id) or self._read_debit(run)
                    if dataset in debit.datasets:
                        yield dataset, debit

    def _read_debit(self, run: Run) -> _Debit:
        document = decode(decode(run.signed, Signed).payload, RunDocument)
        datasets = frozenset(() if document.is_check else document.datasets)
        debit = _Debit(run.researcher, document.request_id, document.epsilon, datasets)
        self._running_debits[run.id] = debit
        return debit

    def _sum_open_debits(self, command: ReserveRuns) -> list[OpenDebits]:
        """A run that was admitted earlier has no reservation, and waits for no other."""
        if not (reserved := self._find_reserved_run(command)):
            return []
        groups = collections.defaultdict[tuple[str, bool, bool, bool], list[int]](list)
        for dataset, debit in self._iterate_debits(reserved.rank, reserved.debit.datasets):
            is_same_request = debit.request_id == command.request_id
            is_paced = self._load_terms(debit.request_id).is_paced
            key = dataset, is_same_request, debit.researcher == command.researcher, is_paced
            groups[key].append(debit.epsilon)
        return [
            OpenDebits(*key, len(items), sum(items), math.isqrt(sum(n * n for n in items) - 1) + 1)
            for key, items in sorted(groups.items())
        ]
