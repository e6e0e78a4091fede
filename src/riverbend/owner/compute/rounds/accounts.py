"""A leader's evidence accounts, which it reads from the log and stores there."""

import calendar
import functools
import math
import weakref
from collections.abc import Callable, Iterable
from typing import NamedTuple

from riverbend.node.base import get_unix_milliseconds
from riverbend.owner.compute.rounds import evidence
from riverbend.owner.compute.rounds.evidence import EvidenceAccount
from riverbend.owner.state.commands import RaiseSlot
from riverbend.owner.state.machine import OwnerState
from riverbend.owner.state.slots import EVIDENCE_KEY_PREFIX

_DAY_SECONDS = 86_400
# The log holds multiples of 1e-12, which the state returns as millionths.
_EVIDENCE_FACTOR = 1e6
# The accounts of releases before 0.6, and the sum of their limits.
_EARLIER_ACCOUNT_NAMES, _MAX_EARLIER_EVIDENCE = ("idle/", "busy/", "long/"), 0.97


class StatisticKey(NamedTuple):
    """A statistic's code on one import of a dataset, in one budget year."""

    year: int
    dataset: str
    code_digest: bytes
    snapshot_id: str
    # "" for a snapshot that has been replaced.
    publication_id: str

    @property
    def cache_id(self) -> str:
        """The CacheId of the import."""
        return self.snapshot_id + self.publication_id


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


class Accounts:
    """Create one for each leadership, since another leader may have spent evidence meanwhile."""

    def __init__(self, state: OwnerState, defer_command: Callable[[RaiseSlot], None]) -> None:
        self._state, self._defer_command = state, defer_command
        # By year, dataset and name. An account lasts as long as a statistic that uses it.
        self._accounts = weakref.WeakValueDictionary[tuple[int, str, str], EvidenceAccount]()
        self._returning_totals = weakref.WeakKeyDictionary[EvidenceAccount, _StoredTotal]()

    def get_dataset_account(self, key: StatisticKey, name: str) -> EvidenceAccount:
        """Return one of ACCOUNT_TERMS. It shrinks by the share that an earlier release spent."""
        spent_evidence = sum(self._read_evidence(key, item) for item in _EARLIER_ACCOUNT_NAMES)
        terms = evidence.ACCOUNT_TERMS[name]
        return self._get_account(key, name, terms, spent_evidence / _MAX_EARLIER_EVIDENCE)

    def get_statistic_account(self, key: StatisticKey, patient_seconds: float) -> EvidenceAccount:
        """Return the account of key's code alone, which shrinks in the same way."""
        name, digest = evidence.choose_account_name(patient_seconds), key.code_digest.hex()
        terms = evidence.derive_statistic_terms(evidence.ACCOUNT_TERMS[name])
        # Release 0.3 stored only a count of overruns. A plan of over 0.3 ms had narrower noise.
        _, count = self._state.slots.get_slot(key.year, key.dataset, key.code_digest + b"/3")
        share = 1 - 1 / (1 + (3 if patient_seconds > 0.0003 else 0.3) * count)
        share = max(share, self._read_evidence(key, digest) / terms.yearly_evidence)
        return self._get_account(key, f"rounds/{digest}", terms, share)

    def are_committed(self, accounts: Iterable[EvidenceAccount]) -> bool:
        """Tell whether the log has the open stakes of those of accounts that return theirs."""
        totals = map(self._returning_totals.get, accounts)
        return all(total.is_committed() for total in totals if total)

    def _get_account(
        self, key: StatisticKey, name: str, terms: evidence.AccountTerms, earlier_share: float
    ) -> EvidenceAccount:
        if account := self._accounts.get((key.year, key.dataset, name)):
            return account
        start_time = calendar.timegm((key.year, 1, 1, 0, 0, 0))
        # An entry that commits just after the year has ended must not count in the next.
        total = _StoredTotal(
            f"{name}/{key.year}",
            functools.partial(self._read_evidence, key),
            functools.partial(self._store_evidence, key),
        )
        account = self._accounts[key.year, key.dataset, name] = EvidenceAccount(
            terms._replace(yearly_evidence=terms.yearly_evidence * max(1 - earlier_share, 1e-9)),
            lambda: (get_unix_milliseconds() / 1000 - start_time) / _DAY_SECONDS,
            total.store_evidence,
            total.get_evidence(),
        )
        if terms.returns_stakes:
            self._returning_totals[account] = total
        return account

    def _read_evidence(self, key: StatisticKey, name: str) -> float:
        slot_key = EVIDENCE_KEY_PREFIX + name.encode()
        return self._state.slots.get_slot(key.year, key.dataset, slot_key)[0] / _EVIDENCE_FACTOR

    def _store_evidence(self, key: StatisticKey, name: str, total: float) -> None:
        # The log applies each value to the open year.
        if key.year == self._state.budgets.year:
            fields = EVIDENCE_KEY_PREFIX + name.encode(), math.ceil(total * _EVIDENCE_FACTOR * 1e6)
            self._defer_command(RaiseSlot(get_unix_milliseconds(), key.dataset, *fields))
