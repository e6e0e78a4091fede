"""Budgets by dataset and year: their policy, and what has been spent against them."""

import datetime

import msgspec

from riverbend.model.epsilon import format_epsilon, validate_epsilon
from riverbend.node.store import Store
from riverbend.owner.state.ledger import Ledger
from riverbend.privacy.accountant import (
    compute_cap,
    compute_share,
    convert_to_epsilon,
    move_to_zcdp,
)
from riverbend.protocol.encoding import decode, encode
from riverbend.protocol.hub_calls import BudgetStatus
from riverbend.protocol.ledger import HoldEntry, Policy, PolicyEntry, YearEntry
from riverbend.protocol.owner_calls import PolicyChanges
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


class Budgets:
    """year is the open budget year, or 0 before the first has opened."""

    def __init__(self, store: Store, ledger: Ledger) -> None:
        self._store = store
        self._ledger = ledger
        self.year = store.get_setting("year")
        self._saved_budgets: dict[tuple[str, int], BudgetStatus] = {}

    def open_year(self, year: int) -> None:
        """Open year if it is the first or the next."""
        if self.year == 0 or year == self.year + 1:
            self.year = year
            self._store.set_setting("year", year)
            self._ledger.append_entry(YearEntry(year))

    def find_budget(self, dataset: str, year: int) -> BudgetStatus | None:
        """Return a dataset's budget. A year without a row continues the previous policy."""
        if budget := self._saved_budgets.get((dataset, year)):
            return budget
        row = self._store.execute(
            "SELECT budget FROM budgets WHERE dataset = ? AND year <= ? ORDER BY year DESC LIMIT 1",
            (dataset, year),
        ).fetchone()
        if row is None:
            return None
        budget = decode(row[0], BudgetStatus)
        return (
            budget
            if budget.year == year
            else BudgetStatus(dataset, year, budget.policy.clear_move())
        )

    def get_budget(self, dataset: str, year: int | None = None) -> BudgetStatus:
        """Return a dataset's budget in year, by default the open one."""
        budget = self.find_budget(dataset, year or self.year)
        if budget is None:
            raise NotFoundError(f"dataset {dataset!r} has no budget in {year or self.year}")
        return budget

    def save_budget(self, budget: BudgetStatus) -> None:
        """Store a budget."""
        self._saved_budgets[budget.dataset, budget.year] = budget
        self._store.execute(
            "INSERT INTO budgets VALUES (?1, ?2, ?3) ON CONFLICT DO UPDATE SET budget = ?3",
            (budget.dataset, budget.year, encode(budget)),
        )

    def record_policy(self, entry: PolicyEntry) -> None:
        """Put a policy in force, without the checks of change_policy."""
        budget = self.find_budget(entry.dataset, entry.year)
        budget = budget or BudgetStatus(entry.dataset, entry.year, entry.policy)
        cost = budget.escrow_voided
        if entry.policy.accountant != budget.policy.accountant and not budget.debit_count:
            # Only a recovery voids escrow before the first debit. Its share of the budget stays.
            policies = (budget.policy, entry.policy)
            old_cap, new_cap = (
                compute_cap(Policy(accountant=item.accountant)) for item in policies
            )
            cost = min(-(-cost * new_cap // old_cap), _MAX_FORFEITED_COST)
        self.save_budget(msgspec.structs.replace(budget, policy=entry.policy, escrow_voided=cost))
        self._ledger.append_entry(entry)

    def change_policy(
        self, author: str, dataset: str, changes: PolicyChanges, allows_move: bool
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
            policy = move_to_zcdp(policy, budget.spent, budget.held)
            if compute_cap(policy) == budget.spent:
                raise ConflictError("too little of the budget remains to move to zcdp")
        if compute_cap(policy) < budget.spent:
            spent = convert_to_epsilon(budget.policy, budget.spent)
            raise ConflictError(
                f"budget {format_epsilon(policy.budget)} is below what is already spent, "
                f"{format_epsilon(spent)} of {format_epsilon(budget.policy.budget)}"
            )
        self.record_policy(PolicyEntry(author, dataset, self.year, policy, tuple(sorted(changes))))

    def repeat_change(self, entry: PolicyEntry) -> None:
        """Apply an entry's changed fields over a recovered policy. A lowered budget stands."""
        budget = self.get_budget(entry.dataset)
        changes = {name: entry.policy.get_field(name) for name in entry.changed_fields}
        if budget.debit_count:
            changes.pop("accountant", None)
        if changes:
            policy = budget.policy.apply_changes(changes)
            self.record_policy(
                PolicyEntry(entry.author, entry.dataset, self.year, policy, tuple(changes))
            )

    def forfeit_escrow(self, dataset: str, policy: Policy) -> None:
        """Count the whole escrow allowance of policy as voided in the open year."""
        budget = self.get_budget(dataset)
        policy = msgspec.structs.replace(
            budget.policy, budget=policy.budget, escrow_allowance=policy.escrow_allowance
        )
        # Debits in flight cannot have exceeded the budget, whatever the allowance.
        cost = compute_share(policy, min(policy.get_escrow_allowance(), policy.budget))
        cost = max(budget.escrow_voided, min(cost, _MAX_FORFEITED_COST))
        self._add_forfeited_cost(budget, cost - budget.escrow_voided)

    def reduce_forfeiture(self, hold: HoldEntry) -> None:
        """Stop counting a recovered debit as forfeited, now that it counts as voided."""
        budget = self.get_budget(hold.dataset, hold.year)
        forfeited_cost = self._store.get_setting(_get_forfeiture_key(budget))
        self._add_forfeited_cost(budget, -min(hold.cost, forfeited_cost, budget.escrow_voided))

    def _add_forfeited_cost(self, budget: BudgetStatus, cost: int) -> None:
        self.save_budget(msgspec.structs.replace(budget, escrow_voided=budget.escrow_voided + cost))
        # Commands of release 0.1, which confirmed no epoch, must replay as they first applied.
        if self._store.get_setting("confirmed_epoch"):
            key = _get_forfeiture_key(budget)
            self._store.set_setting(key, self._store.get_setting(key) + cost)

    def list_datasets(self) -> list[str]:
        """Return the datasets that have a budget, whether or not they have a snapshot."""
        query = "SELECT DISTINCT dataset FROM budgets WHERE year <= ? ORDER BY dataset"
        return [dataset for (dataset,) in self._store.execute(query, (self.year,))]

    def get_spending(self, budget: BudgetStatus, scope: str, key: str) -> int:
        """Return the cost that one "request" or "researcher" has spent of a budget."""
        row = self._store.execute(
            "SELECT cost FROM spending WHERE dataset = ? AND year = ? AND scope = ? AND key = ?",
            (budget.dataset, budget.year, scope, key),
        ).fetchone()
        return int(row[0]) if row else 0

    def list_spending(self, budget: BudgetStatus, scope: str) -> dict[str, int]:
        """Return the cost spent of a budget, by "day", "request" or "researcher"."""
        rows = self._store.execute(
            "SELECT key, cost FROM spending WHERE dataset = ? AND year = ? AND scope = ? AND cost",
            (budget.dataset, budget.year, scope),
        )
        return dict(rows)

    def add_spending(self, hold: HoldEntry, held_at: int, cost: int) -> None:
        """Add cost to the totals of a debit's day, request and researcher."""
        day = datetime.date(1970, 1, 1) + datetime.timedelta(min(held_at // 86_400_000, 10**6))
        self._store.execute(
            "INSERT INTO spending VALUES (?1, ?2, 'day', ?4, ?3), (?1, ?2, 'request', ?5, ?3),"
            " (?1, ?2, 'researcher', ?6, ?3) ON CONFLICT DO UPDATE SET cost = cost + ?3",
            (hold.dataset, hold.year, cost, day.isoformat(), hold.request_id, hold.researcher),
        )
