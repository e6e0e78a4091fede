"""Budgets by dataset and year: their policy, and what has been spent against them."""

import datetime
import functools
from collections.abc import Mapping

from msgspec.structs import replace

from riverbend.migrations.format3 import accountant, charges
from riverbend.migrations.format3.accountant import compute_cap
from riverbend.migrations.format3.epsilon import format_epsilon, validate_epsilon
from riverbend.migrations.format3.hub_calls import BudgetStatus, PrivacyLoss
from riverbend.migrations.format3.ledger import HoldEntry, Policy, PolicyEntry, YearEntry
from riverbend.migrations.format3.owner.ledger import Ledger
from riverbend.migrations.format3.store import Store
from riverbend.system.errors import ConflictError, InvalidRequestError, NotFoundError

TABLES = """
CREATE TABLE budgets (
    dataset TEXT, year INTEGER, budget BLOB, PRIMARY KEY (dataset, year)
) WITHOUT ROWID;
CREATE TABLE spending (
    dataset TEXT, year INTEGER, scope TEXT, key TEXT, cost INTEGER,
    PRIMARY KEY (dataset, year, scope, key)
) WITHOUT ROWID;
"""
MAX_NAMED_CAP_COUNT = 200
# This keeps escrow_voided within a Count.
_MAX_FORFEITED_COST = 2**61


def _get_forfeiture_key(budget: BudgetStatus) -> str:
    """Name the setting with the part of escrow_voided that no debit explains, in its units."""
    units = f"{budget.policy.accountant}/{bool(budget.policy.zcdp_move)}"
    return f"forfeited/{budget.dataset}/{budget.year}/{units}"


@functools.lru_cache(maxsize=16)
def _format_day(unix_day: int) -> str:
    return (datetime.date(1970, 1, 1) + datetime.timedelta(min(unix_day, 10**6))).isoformat()


class Budgets:
    """year is the open budget year, or 0 before the first has opened."""

    def __init__(self, store: Store, ledger: Ledger) -> None:
        self._store = store
        self._ledger = ledger
        self.year = store.get_setting("year")
        # By dataset and year.
        self.statuses = store.open_table("budgets", BudgetStatus)
        # Charges by dataset, year, scope ("day", "request" or "researcher") and the key in it.
        # The scopes "reserved_request" and "reserved_researcher" have the reserves; see charges.py.
        self.spending = store.open_table("spending", int, is_lazy=True)

    def open_year(self, year: int) -> None:
        """Open year if it is the first or the next."""
        if self.year == 0 or year == self.year + 1:
            self.year = year
            self._store.set_setting("year", year)
            self._ledger.append_entry(YearEntry(year))

    def find_budget(self, dataset: str, year: int) -> BudgetStatus | None:
        """Return a dataset's budget. A year without a row continues the previous policy."""
        if budget := self.statuses.get((dataset, year)):
            return budget
        if years := [other for name, other in self.statuses if name == dataset and other < year]:
            policy = self.statuses[dataset, max(years)].policy
            return self._create_budget(dataset, year, policy.clear_move())
        return None

    def _create_budget(self, dataset: str, year: int, policy: Policy) -> BudgetStatus:
        loss = PrivacyLoss() if self._ledger.is_upgraded else None
        return BudgetStatus(dataset, year, policy, privacy_loss=loss)

    def get_budget(self, dataset: str, year: int | None = None) -> BudgetStatus:
        """Return a dataset's budget in year, by default the open one."""
        budget = self.find_budget(dataset, year or self.year)
        if budget is None:
            raise NotFoundError(f"dataset {dataset!r} has no budget in {year or self.year}")
        return budget

    def record_policy(self, entry: PolicyEntry) -> int:
        """Put a policy in force without the checks of change_policy, and return its position."""
        budget = self.find_budget(entry.dataset, entry.year)
        budget = budget or self._create_budget(entry.dataset, entry.year, entry.policy)
        cost = budget.escrow_voided
        has_new_units = not budget.privacy_loss and not budget.debit_count
        if entry.policy.accountant != budget.policy.accountant and has_new_units:
            # Only a recovery voids escrow before the first debit. Its share of the budget stays.
            old_cap = compute_cap(Policy(accountant=budget.policy.accountant))
            new_cap = compute_cap(Policy(accountant=entry.policy.accountant))
            cost = min(-(-cost * new_cap // old_cap), _MAX_FORFEITED_COST)
        budget = replace(budget, policy=entry.policy, escrow_voided=cost)
        self.statuses[entry.dataset, entry.year] = budget
        return self._ledger.append_entry(entry)

    def change_policy(
        self, author: str, dataset: str, changes: Mapping[str, object], allows_move: bool
    ) -> None:
        """Change the named fields of a dataset's policy."""
        budget = self.get_budget(dataset)
        policy = budget.policy.apply_changes(changes)
        if len(policy.named_caps or ()) > MAX_NAMED_CAP_COUNT:
            raise InvalidRequestError(f"a policy may have at most {MAX_NAMED_CAP_COUNT} named caps")
        for name, value in changes.items():
            if isinstance(value, int):
                validate_epsilon(value, name, allow_zero=True)
        if policy.accountant != budget.policy.accountant and budget.debit_count:
            if policy.accountant == "basic" or not allows_move:
                raise ConflictError(f"the accountant is fixed for {budget.year}, which has a debit")
            policy = accountant.move_to_zcdp(policy, budget.spent, budget.held)
            if compute_cap(policy) == budget.spent:
                raise ConflictError("too little of the budget remains to move to zcdp")
        is_return = (budget.policy.accountant, policy.accountant) == ("zcdp", "basic")
        if is_return and budget.privacy_loss and budget.escrow_voided:
            # The reserve may have the rho of a superseded debit.
            raise ConflictError(
                f"the accountant is fixed for {budget.year}, since a restore may have lost a debit"
            )
        if not charges.is_within_budget(replace(budget, policy=policy)):
            spent = charges.convert_amount(budget, budget.spent)
            remark = "; under zcdp, its rho is less than the debits'" * (spent <= policy.budget)
            raise ConflictError(
                f"budget {format_epsilon(policy.budget)} is below what is already spent, "
                f"{format_epsilon(spent)} of {format_epsilon(budget.policy.budget)}{remark}"
            )
        self.record_policy(PolicyEntry(author, dataset, self.year, policy, tuple(sorted(changes))))

    def repeat_change(self, entry: PolicyEntry) -> int:
        """Apply entry's changed fields unchecked, and return the new position, or 0 if none do."""
        budget = self.get_budget(entry.dataset)
        changes = {name: entry.policy.get_field(name) for name in entry.changed_fields}
        if budget.debit_count:
            changes.pop("accountant", None)
        policy = budget.policy.apply_changes(changes)
        entry = PolicyEntry(entry.author, entry.dataset, self.year, policy, tuple(changes))
        return self.record_policy(entry) if changes else 0

    def forfeit_escrow(self, dataset: str, policy: Policy) -> None:
        """Count the whole allowance of policy as voided, as recoveries did in 0.1 and 0.2."""
        if self._ledger.is_upgraded:
            return
        budget = self.get_budget(dataset)
        # Debits in flight cannot have exceeded the budget, whatever the allowance.
        allowance = min(policy.get_escrow_window(), policy.budget)
        policy = replace(
            budget.policy, budget=policy.budget, escrow_allowance=policy.escrow_allowance
        )
        cost = charges.convert_limit(replace(budget, policy=policy), allowance)
        cost = max(budget.escrow_voided, min(cost, _MAX_FORFEITED_COST))
        self._add_forfeited_cost(budget, cost - budget.escrow_voided)

    def reduce_forfeiture(self, hold: HoldEntry, charge: int) -> None:
        """Stop counting a recovered debit as forfeited, now that it counts as voided."""
        if self._ledger.is_upgraded:
            return
        budget = self.get_budget(hold.dataset, hold.year)
        forfeited_cost = self._store.get_setting(_get_forfeiture_key(budget))
        self._add_forfeited_cost(budget, -min(charge, forfeited_cost, budget.escrow_voided))

    def _add_forfeited_cost(self, budget: BudgetStatus, cost: int) -> None:
        budget = replace(budget, escrow_voided=budget.escrow_voided + cost)
        self.statuses[budget.dataset, budget.year] = budget
        # Commands of release 0.1, which confirmed no epoch, must replay as they first applied.
        if self._store.get_setting("confirmed_epoch"):
            key = _get_forfeiture_key(budget)
            self._store.set_setting(key, self._store.get_setting(key) + cost)

    def add_reserve(self, hold: HoldEntry, charge: int) -> None:
        """Add charge to what is reserved of the caps of a debit's request and researcher."""
        for scope, name in (("request", hold.request_id), ("researcher", hold.researcher)):
            key = (hold.dataset, hold.year, f"reserved_{scope}", name)
            # A refund may follow a void by release 0.2, which reserved nothing of a cap.
            self.spending[key] = max(self.spending[key] + charge, 0)

    def add_spending(self, hold: HoldEntry, held_at: int, cost: int) -> None:
        """Add cost to the totals of a debit's day, request and researcher."""
        self.spending[hold.dataset, hold.year, "day", _format_day(held_at // 86_400_000)] += cost
        self.spending[hold.dataset, hold.year, "request", hold.request_id] += cost
        self.spending[hold.dataset, hold.year, "researcher", hold.researcher] += cost
