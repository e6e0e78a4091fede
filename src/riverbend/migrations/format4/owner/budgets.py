"""Budgets by dataset and year: their policy, and what has been spent against them."""

from msgspec.structs import replace

from riverbend.migrations.format5 import charges, pacing
from riverbend.migrations.format5 import ledger as entries
from riverbend.migrations.format5.budgets import BudgetStatus
from riverbend.migrations.format5.owner import budgets as format5
from riverbend.migrations.format5.pacing import MILLISECONDS_PER_DAY, get_year_start


class Budgets(format5.Budgets):
    """The methods that format 5 changed."""

    def apply_record(self, record: entries.LedgerRecord, entry: entries.LedgerEntry) -> None:
        """Apply entry, the content of record, if it concerns budgets."""
        values = self._values
        match entry:
            case entries.YearEntry():
                # A wall clock that is wrong by a year must not also advance the next opening.
                is_counted = self.year and not isinstance(entry, entries.ManualYearEntry)
                start, end = get_year_start(entry.year), get_year_start(entry.year + 1)
                time = self.elapsed_until if is_counted else min(record.recorded_at, end)
                values.update(year=entry.year, elapsed_until=max(time, start))
                values["year_position"] = record.position
                values["day"] = max(self.day, self.elapsed_until // MILLISECONDS_PER_DAY)
                self._advance_paces()
            case entries.ClockEntry():
                values["elapsed_until"] = entry.elapsed_until
                self._advance_paces()
            case entries.DayEntry():
                values["day"] = entry.day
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
                values.update({f"origin/{origin.hex()}": 1 for origin in entry.origins})
                for name in [name for name in values if name.startswith("confirmed_year/")]:
                    del values[name]
            case entries.BudgetConfirmationEntry():
                budget = self.get_budget(entry.dataset)
                self._change_budget(budget, charges.reduce_remaining(budget, entry.remaining))
                values[f"confirmed_year/{entry.dataset}"] = self.year
                self.mark_changed(entry.dataset, record.position)

    def _compute_day_index(self) -> int:
        return pacing.compute_day_index(self.year, self.day, self.elapsed_until)
