"""Budgets by dataset and year: their policy, and what has been spent against them."""

import bisect
import collections
import datetime
import functools
from collections.abc import Mapping

from msgspec.structs import replace

from riverbend.model.epsilon import format_epsilon, validate_epsilon
from riverbend.node.store import Store
from riverbend.owner.state.cap_usage import LargestAmounts
from riverbend.owner.state.ledger import Ledger
from riverbend.privacy import accountant, charges, pacing
from riverbend.privacy.pacing import MILLISECONDS_PER_DAY, get_year_start
from riverbend.protocol import ledger as entries
from riverbend.protocol.budgets import BudgetStatus
from riverbend.system.errors import ConflictError, InvalidRequestError, NotFoundError

MAX_NAMED_CAP_COUNT = 200
MAX_DOWNTIME_MILLISECONDS = pacing.MAX_DOWNTIME_DAY_COUNT * MILLISECONDS_PER_DAY
# In Ledger.values, with a record's position: the day that the record has committed.
_DAY_PREFIX = "day_at/"


@functools.lru_cache(maxsize=16)
def _format_day(unix_day: int) -> str:
    return (datetime.date(1970, 1, 1) + datetime.timedelta(min(unix_day, 10**6))).isoformat()


def _list_usage_scopes(budget: BudgetStatus) -> dict[str, tuple[str, ...]]:
    """Return the scopes of Budgets.spending that count toward each cap which budget has."""
    policy = budget.policy
    scopes: dict[str, tuple[str, ...]] = {"library": ("library", "reserved_library")}
    if policy.request_cap is not None:
        scopes["request"] = ("request", "reserved_request")
    if policy.researcher_cap is not None or policy.named_caps:
        scopes["researcher"] = ("researcher", "reserved_researcher")
        scopes["paced_researcher"] = ("paced_researcher",)
    if policy.paced_share:
        scopes["paced_today"] = (pacing.get_daily_scope(budget),)
    return scopes


def _describe_minimum(budget: BudgetStatus) -> str:
    total = charges.add_reserve(budget)

    def is_sufficient(limit: int) -> bool:
        return charges.is_within_budget(replace(total, policy=replace(total.policy, budget=limit)))

    minimum = bisect.bisect_left(range(budget.policy.budget), True, key=is_sufficient)
    return f"the least budget is {format_epsilon(minimum)}"


class Budgets:
    """The methods that build an entry check it, and apply_record puts it in force unchecked."""

    def __init__(self, store: Store, ledger: Ledger) -> None:
        self._store = store
        self._values = ledger.values
        day_keys = (key for key in self._values if key.startswith(_DAY_PREFIX))
        self._day_positions = sorted(int(key.removeprefix(_DAY_PREFIX)) for key in day_keys)
        # By dataset and year.
        self.statuses = store.open_table("budgets", BudgetStatus)
        # Charges by dataset, year, scope ("day", "request" or "researcher") and the key in it.
        # The scopes "reserved_request" and "reserved_researcher" have the reserves; see charges.py.
        # "library" and "reserved_library" have each researcher's charges for library requests.
        # "paced_researcher" has what is spent or reserved of the paced share.
        # "paced_day" has the part of "day" that was paced.
        # "reuse" has the "saved_charge" and the "debit_count" of the debits that use stored draws.
        # pacing.get_daily_scope names each researcher's paced charges on one day.
        self.spending = store.open_table("spending", int, is_lazy=True)
        # A cache for summarize_cap_usage, by dataset and by the scope of _list_usage_scopes.
        self._cap_usage: dict[tuple[str, str], tuple[object, LargestAmounts]] = {}

    @property
    def year(self) -> int:
        """The open budget year, or 0 before the first has opened."""
        return self._values.get("year", 0)

    @property
    def elapsed_until(self) -> int:
        """The Unix time in milliseconds that monotonic clocks have counted to."""
        return self._values.get("elapsed_until", 0)

    @property
    def day(self) -> int:
        """The committed UTC day, counted from 1 January 1970. It falls if clocks are corrected."""
        return self._values.get("day", 0)

    def apply_record(self, record: entries.LedgerRecord, entry: entries.LedgerEntry) -> None:
        """Apply entry, the content of record, if it concerns budgets."""
        values = self._values
        match entry:
            case entries.YearEntry():
                self._open_year(record, entry)
            case entries.ClockEntry():
                self._set_clock(entry.elapsed_until)
            case entries.DayEntry():
                self._set_day(entry.day, record.position)
                self._advance_paces()
            case entries.PolicyEntry():
                budget = self.find_budget(entry.dataset, entry.year)
                budget = budget or BudgetStatus(entry.dataset, entry.year, entry.policy)
                self._change_budget(budget, replace(budget, policy=entry.policy))
                self.mark_changed(entry.dataset, record.position)
            case entries.TotalsEntry():
                self.store_budget(BudgetStatus.convert_totals(entry.totals))
                values["restated_position"] = record.position
            case entries.LossEntry():
                loss_year = max(entry.year, values.get("loss_year", 0))
                values.update(loss_position=record.position, loss_year=loss_year)
                values["uptime_since_loss"] = 0
                values.update({f"origin/{origin.hex()}": 1 for origin in entry.origins})
                for name in [name for name in values if name.startswith("confirmed_year/")]:
                    del values[name]
            case entries.BudgetConfirmationEntry():
                budget = self.get_budget(entry.dataset)
                self._change_budget(budget, charges.reduce_remaining(budget, entry.remaining))
                values[f"confirmed_year/{entry.dataset}"] = self.year
                self.mark_changed(entry.dataset, record.position)

    def _set_clock(self, elapsed_until: int) -> None:
        """Only these advances are uptime. The opening of a year moves elapsed_until too."""
        values, difference = self._values, elapsed_until - self.elapsed_until
        if difference < 0:
            values["rewound_time"] = values.get("rewound_time", 0) - difference
        elif "loss_year" in values:
            values["uptime_since_loss"] = values.get("uptime_since_loss", 0) + difference
        values["elapsed_until"] = elapsed_until
        self._advance_paces()

    def _open_year(self, record: entries.LedgerRecord, entry: entries.YearEntry) -> None:
        values = self._values
        start, end = get_year_start(entry.year), get_year_start(entry.year + 1)
        is_manual = isinstance(entry, entries.ManualYearEntry)
        is_counted = self.year and not is_manual
        # The clocks at a loss may have been slow. It preceded the year only if the uptime since
        # then is longer than the year has lasted. A manual opening has the time of one clock.
        max_year_age = (end if is_manual else max(record.recorded_at, start)) - start
        if "loss_year" in values and values.get("uptime_since_loss", 0) <= max_year_age:
            values["loss_year"] = max(values["loss_year"], entry.year)
        # A wall clock that is wrong by a year must not also advance the next opening.
        time = self.elapsed_until if is_counted else min(record.recorded_at, end)
        values.update(year=entry.year, elapsed_until=max(time, start))
        values["counted_year"] = entry.year if is_counted else 0
        values["year_position"] = record.position
        values.pop("rewound_time", None)
        self._set_day(max(self.day, self.elapsed_until // MILLISECONDS_PER_DAY), record.position)
        self._advance_paces()

    def _set_day(self, day: int, position: int) -> None:
        self._values["day"] = self._values[f"{_DAY_PREFIX}{position}"] = day
        self._day_positions.append(position)

    def get_day_at(self, position: int) -> int:
        """Return the committed day at a ledger position, or 0 if none was recorded by then."""
        index = bisect.bisect(self._day_positions, position)
        return self._values[f"{_DAY_PREFIX}{self._day_positions[index - 1]}"] if index else 0

    def _compute_day_index(self) -> int:
        """The clocks of a rewind may be the wrong ones, so it delays only the next year."""
        elapsed_until = self.elapsed_until + self._values.get("rewound_time", 0)
        return pacing.compute_day_index(self.year, self.day, elapsed_until)

    def _change_budget(self, previous: BudgetStatus, budget: BudgetStatus) -> None:
        self._cap_usage.clear()
        self.store_budget(pacing.adjust_pace(previous, budget, self._compute_day_index()))

    def _advance_paces(self) -> None:
        for dataset in sorted({dataset for dataset, _ in self.statuses}):
            if (budget := self.find_budget(dataset, self.year)) and budget.pace:
                self.store_budget(pacing.set_day(budget, self._compute_day_index()))

    def store_budget(self, budget: BudgetStatus) -> None:
        """Replace the budget of its dataset and year."""
        self.statuses[budget.dataset, budget.year] = budget

    def mark_changed(self, dataset: str, position: int) -> None:
        """Note that the record at position changes the policy, spending or reserve of dataset."""
        self._values[f"budget_position/{dataset}"] = position

    def get_last_position(self, dataset: str) -> int:
        """Return the position whose receipt makes the budget of dataset survive any restore."""
        position = self._values.get(f"budget_position/{dataset}", 0)
        return max(position, self._values.get("year_position", 0))

    def may_open_year(self, year: int) -> bool:
        """Tell whether year may open without a data owner. Wall clocks alone renew no budget."""
        has_elapsed = self.elapsed_until + MAX_DOWNTIME_MILLISECONDS >= get_year_start(year)
        return year > self.year and (self.year == 0 or (year == self.year + 1 and has_elapsed))

    def may_rewind_clock(self, unix_milliseconds: int) -> bool:
        """Tell whether agreed clocks show that the wall clock which opened the year was fast.

        The uptime of a year that the previous year's uptime has opened depends on no wall clock.
        """
        if self._values.get("counted_year", 0) == self.year:
            return False
        limit = self.elapsed_until - MILLISECONDS_PER_DAY
        return get_year_start(self.year) <= unix_milliseconds < limit

    def needs_confirmation(self, dataset: str) -> bool:
        """Tell whether lost records may have spent or limited the open year's budget of dataset.

        A statement about a year before that of the loss says nothing about the later ones.
        """
        loss_year = self._values.get("loss_year", 0)
        if not loss_year or not self.find_budget(dataset, loss_year):
            return False
        return self._values.get(f"confirmed_year/{dataset}", -1) < min(self.year, loss_year)

    def find_budget(self, dataset: str, year: int) -> BudgetStatus | None:
        """Return a dataset's budget. A year without a row continues the previous policy."""
        if budget := self.statuses.get((dataset, year)):
            return budget
        if years := [other for name, other in self.statuses if name == dataset and other < year]:
            return pacing.create_budget(dataset, year, self.statuses[dataset, max(years)].policy)
        return None

    def get_budget(self, dataset: str, year: int | None = None) -> BudgetStatus:
        """Return a dataset's budget in year, by default the open one."""
        year = year or self._values.get("year", 0)
        budget = self.statuses.get((dataset, year)) or self.find_budget(dataset, year)
        if budget is None:
            raise NotFoundError(f"dataset {dataset!r} has no budget in {year}")
        return budget

    def build_policy_entry(
        self, author: str, dataset: str, changes: Mapping[str, object]
    ) -> entries.PolicyEntry:
        """Return the entry that changes the named fields of a dataset's policy."""
        budget = self.get_budget(dataset)
        policy = budget.policy.apply_changes(changes)
        if len(policy.named_caps or ()) > MAX_NAMED_CAP_COUNT:
            raise InvalidRequestError(f"a policy may have at most {MAX_NAMED_CAP_COUNT} named caps")
        for name, value in changes.items():
            if isinstance(value, int):
                validate_epsilon(value, name, allow_zero=True)
        if policy.accountant != budget.policy.accountant and budget.debit_count:
            if policy.accountant == "basic":
                raise ConflictError(f"the accountant is fixed for {budget.year}, which has a debit")
            policy = accountant.move_to_zcdp(policy, budget.spent, budget.held)
            if accountant.compute_cap(policy) == budget.spent:
                raise ConflictError("too little of the budget remains to move to zcdp")
        is_return = (budget.policy.accountant, policy.accountant) == ("zcdp", "basic")
        if is_return and budget.privacy_loss.voided_rho:
            raise ConflictError(
                f"the accountant is fixed for {budget.year}, since a restore may have lost a debit"
            )
        if not charges.is_within_budget(replace(budget, policy=policy)):
            spent = f"{format_epsilon(budget.spent)} of {format_epsilon(budget.policy.budget)}"
            cause = f"is below what is already spent, {spent}"
            if budget.spent <= policy.budget:
                cause = f"has less rho than the debits have taken under zcdp, which charged {spent}"
            raise ConflictError(
                f"budget {format_epsilon(policy.budget)} {cause}; {_describe_minimum(budget)}"
            )
        # A reserved debit is spent if its run is resumed, or if a closure that lists it returns.
        total = charges.add_reserve(replace(budget, policy=policy))
        if policy.budget < budget.policy.budget and not charges.is_within_budget(total):
            raise ConflictError(
                f"budget {format_epsilon(policy.budget)} does not cover what is already spent or "
                f"reserved, {format_epsilon(total.spent)} of {format_epsilon(budget.policy.budget)}"
                f"; {_describe_minimum(budget)}"
            )
        policy = pacing.add_pace_offset(budget, policy)
        return entries.PolicyEntry(author, dataset, self.year, policy, tuple(sorted(changes)))

    def build_confirmation(
        self, author: str, dataset: str, remaining: int
    ) -> entries.BudgetConfirmationEntry:
        """Return the entry that states what remains of a dataset's budget."""
        limit = charges.compute_remaining(self.get_budget(dataset))
        if not self.needs_confirmation(dataset):
            raise ConflictError(f"the budget of {dataset} needs no confirmation")
        if remaining > limit:
            raise ConflictError(
                f"remaining must be at most the {format_epsilon(limit)} that the ledger shows, "
                f"got {format_epsilon(remaining)}"
            )
        return entries.BudgetConfirmationEntry(author, dataset, remaining)

    def list_spending(self, budget: BudgetStatus, scope: str) -> dict[str, int]:
        """Return the amount spent of a budget, by "day", "request" or "researcher"."""
        self._store.flush_tables()
        query = "SELECT key, cost FROM spending WHERE (dataset, year, scope) = (?, ?, ?) AND cost"
        return dict(self._store.execute(query, (budget.dataset, budget.year, scope)))

    def summarize_cap_usage(self, budget: BudgetStatus) -> dict[str, dict[str, int]] | None:
        """Return BudgetStatus.cap_usage."""
        usage, version = {}, self._get_usage_version(budget)
        for name, scopes in _list_usage_scopes(budget).items():
            cached = self._cap_usage.get((budget.dataset, name))
            if not cached or cached[0] != version:
                totals = collections.Counter[str]()
                for scope in scopes:
                    totals.update(self.list_spending(budget, scope))
                cached = self._cap_usage[budget.dataset, name] = version, LargestAmounts(totals)
            if amounts := cached[1].list_amounts():
                usage[name] = amounts
        return usage or None

    def get_cap_usage(
        self, budget: BudgetStatus, request_id: str, researcher: str
    ) -> dict[str, int]:
        """Return Vote.cap_usage."""
        usage = {}
        for name, scopes in _list_usage_scopes(budget).items():
            key = request_id if name == "request" else researcher
            usage[name] = sum(
                self.spending[budget.dataset, budget.year, item, key] for item in scopes
            )
        return usage

    @staticmethod
    def _get_usage_version(budget: BudgetStatus) -> object:
        return budget.year, pacing.get_daily_scope(budget)

    def _update_cap_usage(self, debit: entries.DebitEntry, is_library: bool) -> None:
        if not self._cap_usage:
            return
        budget = self.get_budget(debit.dataset, debit.year)
        for name, scopes in _list_usage_scopes(budget).items():
            cached = self._cap_usage.get((debit.dataset, name))
            is_changed = is_library == (name == "library")
            if is_changed and cached and cached[0] == self._get_usage_version(budget):
                key = debit.request_id if name == "request" else debit.researcher
                items = ((debit.dataset, debit.year, scope, key) for scope in scopes)
                cached[1].set_amount(key, sum(self.spending[item] for item in items))

    def count_debit(self, debit: entries.DebitEntry) -> None:
        """Count a new debit in its budget."""
        budget = self.get_budget(debit.dataset, debit.year)
        self.store_budget(replace(budget, debit_count=budget.debit_count + 1))

    def add_charge(
        self, debit: entries.DebitEntry, held_at: int, spent: int, held: int, reserved: int
    ) -> None:
        """Add multiples of a debit's charge to its budget, day, request and researcher."""
        budget = self.get_budget(debit.dataset, debit.year)
        if not (spent or reserved):
            self.store_budget(replace(budget, held=budget.held + held * debit.charge))
            return
        charge = charges.Charge(debit.charge, debit.rho)
        budget = charges.add_charge(budget, charge, spent=spent, held=held, reserved=reserved)
        if debit.options.is_paced and (amount := (spent + reserved) * debit.charge):
            budget = pacing.add_paced_charge(budget, amount)
            self.spending[debit.dataset, debit.year, "paced_researcher", debit.researcher] += amount
            item = (debit.dataset, debit.year, pacing.get_daily_scope(budget), debit.researcher)
            self.spending[item] += max(amount, 0)
        self.store_budget(budget)
        if spent and debit.options.run_epsilon:
            for name, amount in (("saved_charge", debit.options.saved_charge), ("debit_count", 1)):
                item = (debit.dataset, debit.year, "reuse", name)
                # No budget bounds the savings, and SQLite stores 63 bits.
                self.spending[item] = min(max(self.spending[item] + spent * amount, 0), 2**62)
        for scope, key, multiple in (
            ("day", day := _format_day(held_at // MILLISECONDS_PER_DAY), spent),
            ("paced_day", day, spent * debit.options.is_paced),
            ("request", debit.request_id, spent),
            ("researcher", debit.researcher, spent),
            ("reserved_request", debit.request_id, reserved),
            ("reserved_researcher", debit.researcher, reserved),
        ):
            if multiple:
                self.spending[debit.dataset, debit.year, scope, key] += multiple * debit.charge
        self._update_cap_usage(debit, is_library=False)

    def add_unresolved_charge(self, debit: entries.DebitEntry, multiple: int) -> None:
        """Add a multiple of a reserved debit's charge to the unresolved part of the reserve."""
        budget = self.get_budget(debit.dataset, debit.year)
        self.store_budget(charges.add_unresolved(budget, multiple * debit.charge))

    def add_library_charge(self, debit: entries.DebitEntry, spent: int, reserved: int) -> None:
        """Add multiples of a debit's charge to what its researcher has used of the library cap."""
        for scope, multiple in (("library", spent), ("reserved_library", reserved)):
            key = (debit.dataset, debit.year, scope, debit.researcher)
            self.spending[key] += multiple * debit.charge
        self._update_cap_usage(debit, is_library=True)
