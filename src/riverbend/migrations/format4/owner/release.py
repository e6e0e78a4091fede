"""The release rule. No value leaves a hospital except through build_claim and build_run_record."""

from riverbend.migrations.format4.owner.reuse import ReuseRule
from riverbend.migrations.format5 import charges, pacing
from riverbend.migrations.format5.budgets import BudgetStatus
from riverbend.migrations.format5.hub_calls import RESTORED_REASON
from riverbend.migrations.format5.identity import RevocationList
from riverbend.migrations.format5.ledger import DebitEntry
from riverbend.migrations.format5.owner import release as format5
from riverbend.migrations.format5.owner.commands import Hold, RunTerms
from riverbend.migrations.format5.owner.debits import Debit
from riverbend.migrations.format5.owner.release import (
    ANSWERED,
    NOT_INTEGRATED,
    NOT_READY,
    is_debited_run,
)
from riverbend.protocol.encoding import Signed


class ReleaseRule(format5.ReleaseRule):
    """The methods that format 5 changed."""

    def __post_init__(self) -> None:
        super().__post_init__()
        self.reuse = ReuseRule(self._governance, self._debits)

    def _find_reserved_entry(self, run: RunTerms) -> DebitEntry | None:
        run_id = run.plan and run.plan.reserved_run_id
        debit = self._debits.find_debit(run_id) if run_id else None
        return debit.entry if debit else None

    def _find_run_prohibition(self, run: RunTerms | DebitEntry) -> str | None:
        """Return why no partial of run may leave, whether or not it has its debit."""
        request = self._governance.requests[run.request_id, run.dataset]
        if request.block_position or self._has_revoked_source(run):
            return "revoked"
        # Lost records may have spent the budget, also that of a debit which this ledger has.
        if self._budgets.needs_confirmation(run.dataset):
            return "budget_unconfirmed"
        return "needs_approval" if self._governance.needs_approval(request) else None

    def _has_revoked_source(self, run: RunTerms | DebitEntry) -> bool:
        """A takeover sends the values of an earlier debit, which may never have left."""
        while isinstance(run, DebitEntry) and (source_id := run.options.reserved_run_id):
            if not (source := self._debits.find_debit(source_id)) or not source.is_transferred:
                break
            run = source.entry
            if self._governance.requests[run.request_id, run.dataset].block_position:
                return True
        return False

    def find_obstacle(self, run: RunTerms) -> str | None:
        """Return why run cannot be debited now, or None if it can."""
        # An unconfirmed ledger may lack debits and revocations.
        if not self._ledger.is_confirmed or self._budgets.year == 0:
            return NOT_READY
        # Two values of one run could be averaged. resume_debit serves the run instead.
        if self.has_debit(run):
            return NOT_READY
        if prohibition := self._find_run_prohibition(run):
            return prohibition
        request = self._governance.requests[run.request_id, run.dataset]
        if self._governance.needs_import(run.dataset):
            return RESTORED_REASON
        if not request.integration_position:
            return NOT_INTEGRATED
        if request.expiry_day is not None and self._budgets.day >= request.expiry_day:
            return "expired"
        if not 0 < run.epsilon <= request.epsilon:
            return "invalid_run"
        debit_count = self._governance.get_debit_count(run.request_id, run.dataset, run.researcher)
        if run.previous_run_id and not self._debits.find_debit(run.previous_run_id):
            return "invalid_run"
        if debit_count >= request.max_runs and not run.previous_run_id:
            return "max_runs"
        if (
            request.is_gaussian
            and self._budgets.get_budget(run.dataset).policy.accountant != "zcdp"
        ):
            return "needs_zcdp"
        return self.find_exceeded_limit(run)

    def find_exceeded_limit(self, run: RunTerms) -> str | None:
        """The reserve counts too, since a colluding hub may have opened its envelopes."""
        budget = self._budgets.get_budget(run.dataset)
        policy, charge = budget.policy, self.compute_charge(budget, run)
        # A takeover adds nothing to the totals that already count its reserved debit.
        source = self._find_reserved_entry(run)
        is_added = bool(charge.epsilon and not source)
        total = charges.add_reserve(charges.add_charge(budget, charge, spent=1))
        # A limit of 0 is how a data owner stops all runs, so it stops the free ones too.
        if not policy.budget or (is_added and not charges.is_within_budget(total)):
            return "budget_exhausted"
        counted_caps = self._list_caps(policy, source) if source else []
        for scope, key, cap in self._list_caps(policy, run):
            if cap and (not charge.epsilon or (scope, key, cap) in counted_caps):
                continue
            keys = ((run.dataset, budget.year, name, key) for name in (scope, f"reserved_{scope}"))
            amounts = (self._budgets.spending[item] for item in keys)
            if not cap or sum(amounts) + charge.epsilon > cap:
                return f"{scope}_cap"
        is_limited = is_added and policy.paced_share
        return self.find_exceeded_pace(budget, run, charge.epsilon) if is_limited else None

    def find_exceeded_pace(self, budget: BudgetStatus, run: RunTerms, charge: int) -> str | None:
        """Paced runs and the others each have their own part of a budget with a paced share."""
        if not self.is_paced(budget, run):
            remaining = charges.compute_remaining(budget) - pacing.compute_paced_remaining(budget)
            return "budget_exhausted" if charge > remaining else None
        if (cap := budget.policy.get_researcher_cap(run.researcher)) is not None:
            key = (run.dataset, budget.year, "paced_researcher", run.researcher)
            if self._budgets.spending[key] + charge > pacing.compute_unlocked_cap(budget, cap):
                return "pace_limit"
        key = (run.dataset, budget.year, pacing.get_daily_scope(budget), run.researcher)
        is_within = pacing.is_within_pace(budget, charge, self._budgets.spending[key])
        return None if is_within else "pace_limit"

    def hold_debit(self, hold: Hold, revocations: RevocationList) -> str:
        """Debit a run and store its partial. A refused candidate is dropped unseen."""
        run, candidate = hold.terms, hold.candidate
        early_debit = self._debits.find_early_debit(run.run_id) if candidate.commitment else None
        if not early_debit and (obstacle := self.find_obstacle(run)):
            return obstacle
        if candidate.signer_serial_number in revocations.serial_numbers:
            return "invalid_run"
        if candidate.signer and revocations.is_revoked(candidate.signer):
            return "invalid_run"
        return self._attach_partial(early_debit, hold) if early_debit else self._append_debit(hold)

    def find_resumption_obstacle(self, debit: Debit, run: Signed, terms: RunTerms) -> str | None:
        """Return why run cannot get the partial of debit, even if that is computed again."""
        if not self._ledger.is_confirmed:
            return NOT_READY
        if prohibition := self._find_run_prohibition(debit.entry):
            return prohibition
        # The budget of a refunded debit is free again, so its value must never leave.
        is_other_run = debit.entry.run_digest and not is_debited_run(debit.entry, run)
        return ANSWERED if debit.state == "refunded" or is_other_run else None
