"""Connects the RoundScheduler to the event loop, to every replica's gate, and to the log."""

import asyncio
import calendar
import functools
import weakref
from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass

from riverbend.node.base import get_unix_milliseconds
from riverbend.owner.compute import tasks
from riverbend.owner.compute.arrays.cache import LOAD_SECONDS_PER_BYTE, count_load_bytes
from riverbend.owner.compute.dispatcher import Dispatcher, StatisticKey, read_outcome
from riverbend.owner.compute.jobs import Work, WorkerId
from riverbend.owner.compute.padding.evidence import MAX_POOL_EVIDENCE
from riverbend.owner.compute.rounds import evidence
from riverbend.owner.compute.rounds.calls import RoundResult
from riverbend.owner.compute.rounds.costs import ScanCost
from riverbend.owner.compute.rounds.evidence import EvidenceAccount
from riverbend.owner.compute.rounds.gate import RoundGate
from riverbend.owner.compute.rounds.queue import Round, Statistic
from riverbend.owner.compute.rounds.quotes import estimate_delay_seconds
from riverbend.owner.compute.rounds.scheduler import RoundScheduler
from riverbend.owner.compute.rounds.side_tasks import SideAttempt
from riverbend.protocol.encoding import encode
from riverbend.system.errors import RiverbendError, UnavailableError

_DAY_SECONDS = 86_400
# A round that waits for its stake's commit checks the log at this interval.
_COMMIT_POLL_SECONDS = 0.02


class _StoredTotal:
    """The log only raises values, so a total that can fall is the difference of two."""

    def __init__(
        self, name: str, read: Callable[[str], float], store: Callable[[str, float], None]
    ) -> None:
        self._name, self._returned_name, self._store = name, f"{name}/returned", store
        self._read = read
        self._staked_evidence, self._returned_evidence = read(name), read(self._returned_name)

    def get_evidence(self) -> float:
        return self._staked_evidence - self._returned_evidence

    def is_committed(self) -> bool:
        return self._read(self._name) >= self._staked_evidence * (1 - 1e-12)

    def store_evidence(self, evidence: float) -> None:
        if (change := evidence - self.get_evidence()) > 0:
            self._staked_evidence += change
            self._store(self._name, self._staked_evidence)
        elif change < 0:
            self._returned_evidence -= change
            self._store(self._returned_name, self._returned_evidence)


@dataclass
class RoundDispatcher(Dispatcher[Statistic]):
    """Sends one message for each round."""

    _gate: RoundGate

    def __post_init__(self) -> None:
        super().__post_init__()
        self._scheduler = RoundScheduler()
        # By year, dataset and name. An account lasts as long as a statistic that uses it.
        self._accounts = weakref.WeakValueDictionary[tuple[int, str, str], EvidenceAccount]()
        self._returning_totals = weakref.WeakKeyDictionary[EvidenceAccount, _StoredTotal]()

    def set_workers(
        self, workers: Mapping[WorkerId, frozenset[str]], memory_shares: Mapping[str, Sequence[int]]
    ) -> None:
        """See Dispatcher."""
        self._scheduler.set_workers(workers, memory_shares)
        self._timer.schedule_soon()

    def create_statistic(self, key: StatisticKey, limits: tasks.PlanLimits) -> Statistic:
        """See Dispatcher."""
        name = evidence.choose_account_name(limits.patient_seconds)
        terms, digest = evidence.ACCOUNT_TERMS[name], key.code_digest.hex()
        pool_names = [f"{pool}/" for pool in MAX_POOL_EVIDENCE]
        account, measurement_account = (
            self._get_account(
                key, item, evidence.ACCOUNT_TERMS[item], pool_names, sum(MAX_POOL_EVIDENCE.values())
            )
            for item in (name, evidence.MEASUREMENT_ACCOUNT_NAME)
        )
        terms = evidence.derive_statistic_terms(terms)
        own_account = self._get_account(
            key, f"rounds/{digest}", terms, [digest], terms.yearly_evidence
        )
        byte_count = limits.segment_count * count_load_bytes(limits.array_groups.values())
        return Statistic(
            limits,
            account,
            own_account,
            measurement_account,
            ScanCost.create_prior(limits.segment_count, limits.segment_seconds),
            byte_count * LOAD_SECONDS_PER_BYTE,
            # A replaced snapshot gets no placement, so its rounds load one segment each.
            min_part_count=max(limits.segment_count, 1),
        )

    def _get_account(
        self,
        key: StatisticKey,
        name: str,
        terms: evidence.AccountTerms,
        padding_names: list[str],
        max_padding_evidence: float,
    ) -> EvidenceAccount:
        """Its limit lacks the share of max_padding_evidence that padding_names have spent."""
        year, dataset = key.year, key.dataset
        if account := self._accounts.get((year, dataset, name)):
            return account
        read_evidence = functools.partial(self._read_evidence, year, dataset)
        share = 1 - sum(map(read_evidence, padding_names)) / max_padding_evidence
        start_time = calendar.timegm((year, 1, 1, 0, 0, 0))
        store_evidence = functools.partial(self._store_evidence, year, dataset)
        # An entry that commits just after the year has ended must not count in the next.
        total = _StoredTotal(f"{name}/{year}", read_evidence, store_evidence)
        account = self._accounts[year, dataset, name] = EvidenceAccount(
            terms._replace(yearly_evidence=terms.yearly_evidence * max(share, 1e-9)),
            lambda: (get_unix_milliseconds() / 1000 - start_time) / _DAY_SECONDS,
            total.store_evidence,
            total.get_evidence(),
        )
        if terms.returns_stakes:
            self._returning_totals[account] = total
        return account

    def clear_accounts(self) -> None:
        """See Dispatcher."""
        self._accounts = weakref.WeakValueDictionary()

    def add_work(self, work: Work, statistic: Statistic | None) -> None:
        """See Dispatcher."""
        self._scheduler.add_work(work, statistic)
        # Runs that arrive together are all queued before the first starts, so they share a round.
        self._timer.schedule_soon()

    def cancel_work(self, work: Work) -> None:
        """See Dispatcher."""
        self._scheduler.cancel_work(work)
        self._timer.schedule_soon()

    def get_queue_age_seconds(self) -> float:
        """See Dispatcher."""
        return self._scheduler.get_queue_age_seconds(self._loop.time())

    def estimate_run_seconds(self, statistic: Statistic) -> float:
        """See Dispatcher."""
        worker_count = self._scheduler.queue.count_workers()
        return (
            estimate_delay_seconds(statistic, is_urgent=True)
            + statistic.cost.seconds / worker_count
        )

    def estimate_worker_seconds(self, statistic: Statistic) -> float:
        """See Dispatcher."""
        return self._scheduler.estimate_worker_seconds(statistic)

    def get_stall_seconds(self) -> float:
        """See Dispatcher."""
        return self._scheduler.get_stall_seconds(self._loop.time())

    def drain_long_works(self) -> list[Work]:
        """See Dispatcher."""
        self._scheduler.queue.is_draining = True
        return self._scheduler.list_long_works()

    def _advance_scheduler(self) -> None:
        for effect in self._scheduler.advance(self._loop.time()):
            if isinstance(effect, Round):
                self._start_when_committed(effect)
            elif isinstance(effect, SideAttempt):
                reply = self._send_task(effect.worker, effect.task)
                reply.add_done_callback(functools.partial(self._finish_attempt, effect))
            else:
                self._on_release(*effect)
        self._schedule_wakeup(self._scheduler.queue.wake_time)

    def _start_when_committed(self, started: Round, has_waited: bool = False) -> None:
        """Hold back a round that will return its stakes until this leader has committed them.

        The log would otherwise merge them with the next leader's, and the return would erase those.
        """
        # A leader that loses its role cancels all runs before it applies another leader's entries.
        if has_waited and all(work.has_ended for work in started.list_works()):
            started.replica.round = None
            self._return_when_committed(started, self._accounts)
            self._timer.schedule_soon()
        elif self._is_committed(started):
            self._start_round(started)
        else:
            self._loop.call_later(_COMMIT_POLL_SECONDS, self._start_when_committed, started, True)

    def _return_when_committed(self, unsent: Round, accounts: object) -> None:
        """Return the stakes of a round that was never sent, unless this leadership ends first."""
        if not self._peers.is_leader() or accounts is not self._accounts:
            return
        if not self._is_committed(unsent):
            self._loop.call_later(
                _COMMIT_POLL_SECONDS, self._return_when_committed, unsent, accounts
            )
            return
        for account, stake in unsent.stakes.items():
            account.close_stake(stake, None)

    def _is_committed(self, started: Round) -> bool:
        totals = (self._returning_totals.get(account) for account in started.stakes)
        return all(total.is_committed() for total in totals if total)

    def _start_round(self, started: Round) -> None:
        if not (name := started.replica.name):
            result = self._gate.start_round(started.call)
            result.add_done_callback(functools.partial(self._finish_local_round, started))
            return
        try:
            reply = self._peers.send_call(name, encode(started.call))
        except RiverbendError as error:
            self._loop.call_soon(self._finish_round, started, error)
        else:
            reply.add_done_callback(
                lambda _: self._finish_round(
                    started, read_outcome(started.call.decode_reply, reply)
                )
            )

    def _finish_local_round(self, ended: Round, result: "asyncio.Future[RoundResult]") -> None:
        is_lost = result.cancelled()
        self._finish_round(ended, UnavailableError("cancelled") if is_lost else result.result())

    def _finish_round(self, ended: Round, outcome: object) -> None:
        self._scheduler.finish_round(ended, outcome, self._loop.time())
        self._follow_outcome(ended.replica.name, outcome)

    def _finish_attempt(self, attempt: SideAttempt, reply: "asyncio.Future[bytes]") -> None:
        outcome = read_outcome(attempt.task.decode_reply, reply)
        self._scheduler.finish_attempt(attempt, outcome, self._loop.time())
        self._follow_outcome(attempt.worker.replica, outcome)

    def _follow_outcome(self, replica: str, outcome: object) -> None:
        if isinstance(outcome, UnavailableError):
            self._on_loss(replica)
        self._timer.schedule_soon()
