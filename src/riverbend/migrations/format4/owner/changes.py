"""Decisions and changes by users. None applies twice, and no change applies over a later one."""

from riverbend.migrations.format5 import ledger as entries
from riverbend.migrations.format5.owner import changes as format5
from riverbend.migrations.format5.owner import commands
from riverbend.migrations.format5.owner.changes import compute_decision_id
from riverbend.migrations.format5.owner.publications import encrypt_publication
from riverbend.migrations.format5.pacing import get_year_start
from riverbend.system.errors import ConflictError


class Changes(format5.Changes):
    """The methods that format 5 changed."""

    def apply_decision(self, command: commands.Decide) -> int:
        """Apply Decide once, and return the position of the entry that expresses the decision."""
        change_id = compute_decision_id(command)
        if position := self.find_position(change_id):
            return position
        entry = entries.DecisionEntry(command.caller.name, command.decision)
        with self._keep_refusal(change_id):
            if position := self._governance.check_decision(entry, command.caller.public_key):
                return position
        self.save_caller(command)
        return self._ledger.append_entry(entries.ChangeEntry(change_id, entry))

    def _build_entry(self, command: commands.Change) -> entries.Change:
        governance, budgets, caller = self._governance, self._budgets, command.caller
        match command:
            case commands.SetDataOwner():
                return command.entry
            case commands.PublishDataset():
                governance.add_first_policy(command.publication, command.budget)
                return encrypt_publication(command.publication, governance.read_noise_secret())
            case commands.SetPolicy():
                governance.check_grantor(caller.name, caller.public_key, command.dataset)
                self._check_policy_version(command)
                return budgets.build_policy_entry(caller.name, command.dataset, command.changes)
            case commands.ConfirmBudget():
                governance.check_grantor(caller.name, caller.public_key, command.dataset)
                return budgets.build_confirmation(caller.name, command.dataset, command.remaining)
        # A year renews the budget of every dataset.
        for dataset in [None, *governance.list_dataset_names()]:
            governance.check_grantor(caller.name, caller.public_key, dataset)
        if (
            not get_year_start(command.year)
            <= command.recorded_at
            < get_year_start(command.year + 1)
        ):
            raise ConflictError(f"the hospital's clock is not in {command.year}")
        if command.year <= budgets.year:
            raise ConflictError(f"the budget year {budgets.year} is open already")
        return entries.ManualYearEntry(command.year, caller.name)
