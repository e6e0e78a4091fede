"""What the open runs and the unpaid rounds of fits may still take from each reported budget.

A hospital reports a debit no later than its answer. So a charge counts here from the admission
until that answer, and twice for a moment. See journal/ballots.md.
"""

import collections
import copy
from collections.abc import Container, Iterable

import msgspec
from msgspec.structs import replace

from riverbend.hub.state.owners import OwnerTable
from riverbend.hub.state.requests import RequestTable
from riverbend.hub.state.run import Phase, Run, decode_document
from riverbend.hub.state.runs import RunTable
from riverbend.node.store import Store
from riverbend.privacy.limits import Limits, OpenCharges, PriceTerms, RequestPrices
from riverbend.protocol.budgets import BudgetStatus, Policy
from riverbend.protocol.closures import DELIVERED, PENDING
from riverbend.protocol.documents import get_owner
from riverbend.protocol.hub_calls import RETRIED_REASONS

# For a dataset whose hospital has reported no budget.
_NO_LIMITS = Limits(BudgetStatus("", 0, Policy(2**62)))


class Price(msgspec.Struct, array_like=True, gc=False):
    """The charges of one run by dataset, without those whose hospital has answered.

    It is a hold if the run is not running: an unpaid round, or an interrupted run.
    """

    terms: PriceTerms
    charges: dict[str, int]
    # For an unpaid round: the fit's latest run. The hold does not expire while that is running.
    renewing_id: str = ""


class Account:
    """The totals of one dataset. All but total are caches."""

    __slots__ = ("admitted", "ballot_ids", "counted", "limits", "plain_limit", "total")

    def __init__(self) -> None:
        # The sum of the charges of all prices and ballots.
        self.total = 0
        # None after each report. plain_limit is that of the last budget, or else -1.
        self.limits: Limits | None = None
        self.plain_limit = -1
        # The charges of all prices, and the same with those of all ballots. Both are None until a
        # decision needs more than total.
        self.admitted: OpenCharges | None = None
        self.counted: OpenCharges | None = None
        # The run ids of the open ballots.
        self.ballot_ids: set[str] = set()


class PriceTable:
    """prices is by run id. changed_datasets collects those whose ballots may need a review."""

    def __init__(
        self, store: Store, owners: OwnerTable, requests: RequestTable, runs: RunTable
    ) -> None:
        self._owners = owners
        self._requests = requests
        self._runs = runs
        self.prices: dict[str, Price] = store.open_table("prices", Price)
        self.hold_ids = {run_id for run_id in self.prices if run_id not in runs.running}
        self.accounts = collections.defaultdict[str, Account](Account)
        self.changed_datasets: set[str] = set()
        self._unsaved_ids: set[str] = set()
        for price in self.prices.values():
            for dataset, charge in price.charges.items():
                self.accounts[dataset].total += charge

    def flush(self) -> None:
        """Prepare Store.flush_tables, which writes only the values that have been replaced."""
        for run_id in self._unsaved_ids:
            self.prices[run_id] = copy.copy(self.prices[run_id])
        self._unsaved_ids.clear()

    # Budgets

    def record_budgets(self, plain_limits: dict[str, int]) -> None:
        """Note that the budgets of some datasets have been reported."""
        for dataset, plain_limit in plain_limits.items():
            account = self.accounts[dataset]
            account.limits, account.plain_limit = None, plain_limit
            if account.ballot_ids:
                self.changed_datasets.add(dataset)

    def get_limits(self, dataset: str) -> Limits:
        """Return what the last reported budget of dataset allows."""
        account = self.accounts[dataset]
        if not account.limits:
            budget = self._owners.find_budget(dataset)
            account.limits = Limits(budget) if budget else _NO_LIMITS
            account.plain_limit = account.limits.plain_limit
        return account.limits

    def get_open_charges(self, dataset: str) -> tuple[OpenCharges, OpenCharges]:
        """Return Account.admitted and Account.counted."""
        account = self.accounts[dataset]
        if not (account.admitted and account.counted):
            assert not account.ballot_ids
            account.admitted = OpenCharges()
            for run_id in (*self._runs.inboxes[get_owner(dataset)], *self.hold_ids):
                if price := self.prices.get(run_id):
                    account.admitted.add_charge(price.terms, price.charges.get(dataset, 0))
            account.counted = account.admitted.copy()
        return account.admitted, account.counted

    def list_charges(self, terms: PriceTerms, dataset: str) -> list[int]:
        """Return the full prices at dataset of a run and of its later rounds."""
        compute_charge = self.get_limits(dataset).compute_charge
        epsilons = (terms.epsilon, *(epsilon for _, epsilon in terms.later_rounds))
        return [compute_charge(terms, epsilon) for epsilon in epsilons]

    def is_held(self, run_id: str, dataset: str) -> bool:
        """Tell whether a run that is not admitted is a round whose charge at dataset counts."""
        return run_id in self.hold_ids and dataset in self.prices[run_id].charges

    # Admission

    def fits_plainly(self, run_id: str, terms: PriceTerms) -> bool:
        """The normal path. After True, the run fits everywhere at a charge of its epsilon."""
        if terms.is_paced or terms.is_library or terms.later_rounds or run_id in self.hold_ids:
            return False
        accounts, epsilon = self.accounts, terms.epsilon
        for dataset in terms.datasets:
            account = accounts[dataset]
            total = account.total + epsilon
            if total > account.plain_limit and total > self.get_limits(dataset).plain_limit:
                return False
        return True

    def add_price(self, run_id: str, terms: PriceTerms, charges: dict[str, int]) -> None:
        """Count a run that is about to be running, in place of any hold of it."""
        if run_id in self.prices:
            self._delete_price(run_id)
        self.prices[run_id], accounts = Price(terms, charges), self.accounts
        for dataset, charge in charges.items():
            account = accounts[dataset]
            if account.counted:
                self._count_charge(terms, dataset, charge, 1)
            else:
                account.total += charge

    def add_charges(self, run_id: str, dataset: str, charges: list[int]) -> None:
        """Add a dataset to the price of a run, and hold its later rounds; see list_charges."""
        price, (charge, *later_charges) = self.prices[run_id], charges
        price.charges[dataset] = charge
        self._count_charge(price.terms, dataset, charge, 1)
        self._unsaved_ids.add(run_id)
        for (later_id, epsilon), item in zip(price.terms.later_rounds, later_charges, strict=True):
            terms = replace(price.terms, epsilon=epsilon, later_rounds=(), retry_id="")
            self.hold_charge(later_id, terms, dataset, item, run_id)

    def hold_charge(
        self, run_id: str, terms: PriceTerms, dataset: str, charge: int, renewing_id: str
    ) -> None:
        """Set the charge at dataset of a run that is not running, unless the run has ended."""
        if run_id not in self.prices:
            run = self._runs.unfinished.get(run_id)
            if not (run and run.phase == Phase.INTERRUPTED) and self._runs.find_entry(run_id):
                return
            self.prices[run_id] = Price(terms, {})
            self.hold_ids.add(run_id)
        if run_id in self.hold_ids:
            self._remove_charge(run_id, dataset)
            price = self.prices[run_id]
            price.charges[dataset], price.renewing_id = charge, renewing_id
            self._count_charge(price.terms, dataset, charge, 1)

    def _count_charge(self, terms: PriceTerms, dataset: str, charge: int, sign: int) -> None:
        account = self.accounts[dataset]
        account.total += sign * charge
        if account.admitted and account.counted:
            account.admitted.add_charge(terms, charge, sign)
            account.counted.add_charge(terms, charge, sign)
            if account.ballot_ids:
                self.changed_datasets.add(dataset)
            elif not account.total:
                account.admitted = account.counted = None

    def _remove_charge(self, run_id: str, dataset: str) -> None:
        price = self.prices[run_id]
        self._count_charge(price.terms, dataset, price.charges.pop(dataset, 0), -1)
        self._unsaved_ids.add(run_id)

    def _delete_price(self, run_id: str) -> None:
        price = self.prices.pop(run_id)
        for dataset, charge in price.charges.items():
            self._count_charge(price.terms, dataset, charge, -1)
        self.hold_ids.discard(run_id)
        self._unsaved_ids.discard(run_id)

    # Runs

    def record_answer(self, run: Run, index: int) -> None:
        """Stop counting the charge of the owner at index, which has just answered."""
        if not (price := self.prices.get(run.id)):
            return
        terms = price.terms
        dataset = terms.datasets[index]
        account, charge = self.accounts[dataset], price.charges.pop(dataset, 0)
        if account.counted:
            self._count_charge(terms, dataset, charge, -1)
        else:
            account.total -= charge
        self._unsaved_ids.add(run.id)
        if (terms.retry_id or terms.later_rounds) and run.answers[index] != DELIVERED:
            self._record_missed_round(run, terms, index, charge)

    def _record_missed_round(self, run: Run, terms: PriceTerms, index: int, charge: int) -> None:
        """A fit asks the hospital again, or else goes on without it."""
        dataset = terms.datasets[index]
        if terms.retry_id and run.answers[index] in RETRIED_REASONS:
            retry_terms = replace(terms, later_rounds=(), retry_id="")
            self.hold_charge(terms.retry_id, retry_terms, dataset, charge, run.id)
            return
        for later_id, _ in terms.later_rounds:
            if later_id in self.hold_ids:
                self._remove_charge(later_id, dataset)

    def record_run_change(self, run: Run) -> None:
        """Note that an attempt has entered a phase."""
        if run.phase == Phase.RUNNING:
            if run.is_resumed:
                # BallotTable checks the other datasets.
                hold = self.prices.get(run.id)
                self.count_running_run(run, hold.charges if hold else ())
            if run.id in self.hold_ids:
                # A check has no price, and has taken the id of an unpaid round.
                self._delete_price(run.id)
        elif run.id in self.prices and run.id not in self._runs.running:
            if run.phase == Phase.INTERRUPTED:
                self.hold_ids.add(run.id)
            else:
                self._delete_price(run.id)

    def count_running_run(self, run: Run, datasets: Container[str] | None = None) -> None:
        """Count a resumed or converted run where it is pending: at datasets, by default all."""
        document = decode_document(run.signed)
        prices = RequestPrices(self._requests.load_document(document.request_id))
        if terms := prices.build_terms(document):
            charges = {
                dataset: self.list_charges(terms, dataset)[0]
                for dataset, answer in zip(terms.datasets, run.answers, strict=True)
                if answer == PENDING and (datasets is None or dataset in datasets)
            }
            self.add_price(run.id, terms, charges)

    # Holds

    def list_expiring_holds(self) -> list[tuple[str, str]]:
        """Return the run id and the renewing_id of each hold whose fit has no running round."""
        holds = ((run_id, self.prices[run_id].renewing_id) for run_id in sorted(self.hold_ids))
        return [hold for hold in holds if hold[1] not in self._runs.running]

    def expire_holds(self, holds: Iterable[tuple[str, str]]) -> None:
        """Delete the given items of list_expiring_holds, unless they have been renewed."""
        for run_id, renewing_id in holds:
            if run_id in self.hold_ids and self.prices[run_id].renewing_id == renewing_id:
                self._delete_price(run_id)

    def release_holds(self, run_ids: Iterable[str]) -> None:
        """Delete the holds of rounds that will not be submitted."""
        for run_id in run_ids:
            if run_id in self.hold_ids and run_id not in self._runs.unfinished:
                self._delete_price(run_id)
