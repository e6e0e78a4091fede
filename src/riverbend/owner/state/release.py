"""The release rule. No value leaves a hospital except through list_claims.

    hold_debit     one log entry checks the run, debits it and stores its only partial
    list_claims    the stored bytes go to the hub, again and again until it answers
    settle_debits  the hub's committed verdict settles the debit or voids it

In escrow release the sealed partial travels with the claim. In strict release it travels only
after the settlement is committed. Everything here runs when a committed entry is applied.
"""

from collections.abc import Container
from typing import Literal

from riverbend.owner.state.budgets import Budgets, compute_share
from riverbend.owner.state.commands import Hold, RunTerms, Settle
from riverbend.owner.state.debits import Debits
from riverbend.owner.state.governance import Governance
from riverbend.owner.state.ledger import Ledger
from riverbend.privacy.accountant import compute_cap, compute_cost
from riverbend.protocol.hub_calls import RESTORED_REASON, Answer, BudgetStatus, Outcome
from riverbend.protocol.ledger import HoldEntry, SettlementEntry

# Results of hold_debit. Any other result is the reason for declining the run.
HELD = "held"
ESCROW_FULL = "escrow_full"
NOT_INTEGRATED = "not_integrated"
NOT_READY = "not_ready"


def choose_mode(
    budget: BudgetStatus, cost: int, proposed_cost: int = 0
) -> Literal["escrow", "wait", "strict"]:
    """Tell whether cost fits in the escrow allowance now, once earlier holds settle, or never."""
    policy = budget.policy
    room = compute_share(policy, policy.get_escrow_allowance()) - budget.escrow_voided
    if cost > room:
        return "strict"
    return "escrow" if budget.escrow_held + proposed_cost + cost <= room else "wait"


class ReleaseRule:
    """Decides which runs are debited, and what is sent for them."""

    def __init__(
        self, ledger: Ledger, governance: Governance, budgets: Budgets, debits: Debits
    ) -> None:
        self._ledger = ledger
        self._governance = governance
        self._budgets = budgets
        self._debits = debits

    def find_obstacle(self, run: RunTerms) -> str | None:
        """Return why the run cannot be debited now, or None if it can."""
        if state := self._debits.find_state(run.run_id):
            return HELD if state == "held" else "already_answered"
        request = self._governance.get_request_record(run.request_id, run.dataset)
        if request.block_position:
            return "revoked"
        if not request.integration_position:
            return NOT_INTEGRATED
        if not 0 < run.epsilon <= request.epsilon:
            return "invalid_run"
        if request.debit_count >= request.max_runs:
            return "max_runs"
        if self._budgets.year == 0:
            return NOT_READY
        budget = self._budgets.get_budget(run.dataset)
        policy = budget.policy
        cost = compute_cost(policy.accountant, run.epsilon)
        if budget.spent + cost > compute_cap(policy.accountant, policy.budget):
            return "budget_exhausted"
        for scope, key, cap in (
            ("request", run.request_id, policy.request_cap),
            ("researcher", run.researcher, policy.get_researcher_cap(run.researcher)),
        ):
            if cap is not None:
                spent = self._budgets.get_spending(budget, scope, key)
                if spent + cost > compute_share(policy, cap):
                    return f"{scope}_cap"
        return None

    def hold_debit(self, hold: Hold, revoked_serial_numbers: Container[str]) -> str:
        """Debit a run and store its partial. A refused candidate is dropped unseen."""
        run = hold.terms
        if obstacle := self.find_obstacle(run):
            return obstacle
        if hold.candidate.signer_serial_number in revoked_serial_numbers:
            return "invalid_run"
        budget = self._budgets.get_budget(run.dataset)
        cost = compute_cost(budget.policy.accountant, run.epsilon)
        mode = choose_mode(budget, cost)
        if mode == "wait" and not hold.allows_strict:
            return ESCROW_FULL
        entry = HoldEntry(
            run_id=run.run_id,
            request_id=run.request_id,
            dataset=run.dataset,
            researcher=run.researcher,
            parameters=hold.parameters,
            year=budget.year,
            epsilon=run.epsilon,
            cost=cost,
            is_escrow=mode == "escrow",
            snapshot_id=hold.snapshot_id,
            commitment=hold.candidate.commitment,
        )
        self._debits.add_debit(entry, hold.candidate.plaintext, hold.candidate.partial)
        return HELD

    def list_claims(
        self, last_position: int, skipped_positions: Container[int], max_bytes: int
    ) -> dict[int, Answer]:
        """Return what to send for each debit up to last_position that awaits the hub."""
        claims: dict[int, Answer] = {}
        for position, run_id, state, is_escrow in self._debits.list_outbox(last_position):
            if position in skipped_positions:
                continue
            partial = self._debits.read_partial(position)
            if not partial:
                # A debit recovered from a receipt has no value. This only asks for the verdict.
                claims[position] = Answer(run_id, decline_reason=RESTORED_REASON)
            elif is_escrow or state == "settled":
                claims[position] = Answer(run_id, partial=partial)
                max_bytes -= len(partial)
            else:
                claims[position] = Answer(run_id)
            if max_bytes <= 0:
                break
        return claims

    def settle_debits(self, settle: Settle) -> None:
        """Apply the hub's verdicts. Only a refusal voids: a run unknown to the hub is charged."""
        settled_ids, voided_ids = [], []
        for position, outcome, is_last_message in settle.outcomes:
            if hold := self._debits.find_held_debit(position):
                if outcome == Outcome.REFUSED:
                    self._debits.void_debit(hold)
                    voided_ids.append(hold.entry.run_id)
                else:
                    self._debits.settle_debit(hold)
                    settled_ids.append(hold.entry.run_id)
            if is_last_message or outcome != Outcome.ACCEPTED:
                self._debits.remove_from_outbox(position)
        if settled_ids or voided_ids:
            self._ledger.append_entry(SettlementEntry(settled_ids, voided_ids))
