"""The release rule. No value first leaves a hospital except through build_claim.

    hold_debit     one log entry checks the run, debits it and stores its only partial
    build_claim    the stored bytes go to the hub while the run is open, until the hub answers
    settle_debits  the hub's committed verdict settles the debit or voids it

In escrow release the sealed partial travels with the claim, once the hub has the debit's receipt.
In strict release it travels only after the hub has the settlement's receipt. Everything here
reads or changes committed state alone. lost_records.py returns charged partials to a restored hub.
"""

import functools
from collections.abc import Sequence
from dataclasses import dataclass
from fractions import Fraction
from typing import Literal

import msgspec

from riverbend.migrations.format3 import accountant, charges, hub_calls, ledger
from riverbend.migrations.format3.documents import RequestDocument
from riverbend.migrations.format3.hub_calls import BudgetStatus, Outcome
from riverbend.migrations.format3.identity import RevocationList
from riverbend.migrations.format3.owner.budgets import Budgets
from riverbend.migrations.format3.owner.commands import Hold, RecordOutcomes, RunTerms, Settle
from riverbend.migrations.format3.owner.debits import ANY_SENDER, Debits
from riverbend.migrations.format3.owner.earlier_runs import EarlierRuns
from riverbend.migrations.format3.owner.governance import Governance
from riverbend.migrations.format3.owner.ledger import Ledger
from riverbend.protocol.encoding import decode

# Results of hold_debit. Any other result is the reason for declining the run.
HELD = "held"
ESCROW_FULL = "escrow_full"
NOT_INTEGRATED = "not_integrated"
NOT_READY = "not_ready"


def choose_mode(budget: BudgetStatus, charge: int) -> Literal["escrow", "wait", "strict"]:
    """Tell whether charge fits in the escrow allowance now, once earlier holds settle, or never."""
    room = charges.compute_allowance(budget) - budget.escrow_voided
    if budget.escrow_held + charge <= room:
        return "escrow"
    # Under the default allowance, a run has already waited for the escrow window.
    is_default = budget.privacy_loss and budget.policy.escrow_allowance is None
    return "strict" if charge > room or is_default else "wait"


@dataclass
class ReleaseRule:
    """Decides which runs are debited, and what becomes of each debit."""

    _ledger: Ledger
    _governance: Governance
    _budgets: Budgets
    _debits: Debits
    _earlier_runs: EarlierRuns

    def __post_init__(self) -> None:
        self._get_squared_shares = functools.lru_cache(8192)(self._sum_squared_shares)

    def compute_cost(self, policy: ledger.Policy, run: RunTerms) -> int:
        """Return the cost of a run of an integrated request, by the shares in its integration."""
        is_itemized = policy.accountant == "zcdp" and run.is_itemized
        squared_shares = self._get_squared_shares(run.request_id, run.dataset) if is_itemized else 1
        return accountant.compute_cost(policy, run.epsilon, squared_shares)

    def compute_charge(self, budget: BudgetStatus, run: RunTerms) -> charges.Charge:
        """Return what a debit of the run would take from budget now."""
        return charges.compute_charge(budget, self.compute_cost(budget.policy, run))

    def _sum_squared_shares(self, request_id: str, dataset: str) -> Fraction:
        payload = self._governance.read_integrated_request(request_id, dataset)
        return accountant.sum_squared_shares(decode(payload, RequestDocument).release)

    def find_obstacle(self, run: RunTerms) -> str | None:
        """Return why the run cannot be debited now, or None if it can."""
        if state := self._debits.find_state(run.run_id):
            return HELD if state == "held" else hub_calls.ANSWERED_REASON
        request = self._governance.requests[run.request_id, run.dataset]
        if request.block_position:
            return "revoked"
        if not request.integration_position:
            return NOT_INTEGRATED
        if not 0 < run.epsilon <= request.epsilon:
            return "invalid_run"
        if request.debit_count >= request.max_runs:
            return "max_runs"
        if run.dataset in self._governance.outdated_datasets:
            return hub_calls.RESTORED_REASON
        if self._budgets.year == 0:
            return NOT_READY
        limit = self._find_exceeded_limit(run)
        # The verdicts on recovered debits may still refund some of them.
        return NOT_READY if limit and self._debits.has_valueless_debit() else limit

    def _find_exceeded_limit(
        self, run: RunTerms, earlier: Sequence[BudgetStatus] = ()
    ) -> str | None:
        """earlier are further years whose spending counts against the open year's limits."""
        budget = self._budgets.get_budget(run.dataset)
        policy, charge = budget.policy, self.compute_charge(budget, run)
        total = charges.add_earlier_years(charges.add_charge(budget, charge, spent=1), earlier)
        if not charges.is_within_budget(charges.add_reserve(total)):
            return "budget_exhausted"
        for scope, key, cap in (
            ("request", run.request_id, policy.request_cap),
            ("researcher", run.researcher, policy.get_researcher_cap(run.researcher)),
        ):
            if cap is not None:
                spending = self._budgets.spending
                spent = sum(
                    spending[run.dataset, item.year, name, key]
                    for item in (budget, *earlier)
                    for name in (scope, f"reserved_{scope}")
                )
                if spent + charge.epsilon > charges.convert_limit(budget, cap):
                    return f"{scope}_cap"
        return None

    def _list_unfinished_years(self, dataset: str, clock_year: int) -> list[BudgetStatus]:
        """A year that a clock jump has opened early renews nothing until the clocks reach it."""
        if not (self._ledger.is_upgraded and 0 < clock_year < self._budgets.year):
            return []
        return [
            budget
            for (name, year), budget in self._budgets.statuses.items()
            if name == dataset and clock_year <= year < self._budgets.year
        ]

    def hold_debit(self, hold: Hold, revocations: RevocationList) -> str:
        """Debit a run and store its partial. A refused candidate is dropped unseen."""
        run = hold.terms
        if obstacle := self.find_obstacle(run):
            return obstacle
        earlier = self._list_unfinished_years(run.dataset, hold.clock_year)
        if earlier and (limit := self._find_exceeded_limit(run, earlier)):
            return limit
        if hold.candidate.signer_serial_number in revocations.serial_numbers:
            return "invalid_run"
        if hold.candidate.signer and revocations.is_revoked(hold.candidate.signer):
            return "invalid_run"
        if not self._earlier_runs.allows_inputs(run.run_id, hold.inputs_id):
            return hub_calls.RESTORED_REASON
        budget = self._budgets.get_budget(run.dataset)
        cost = self.compute_cost(budget.policy, run)
        charge = charges.compute_charge(budget, cost).epsilon
        mode = choose_mode(charges.add_earlier_years(budget, earlier), charge)
        if mode == "wait" and not hold.allows_strict:
            return ESCROW_FULL
        entry = ledger.HoldEntry(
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
        if budget.policy.accountant == "zcdp" and run.is_itemized:
            move = budget.policy.zcdp_move or None
            entry = ledger.ZcdpHoldEntry(**msgspec.structs.asdict(entry), zcdp_move=move)
        if budget.policy.accountant == "zcdp" and budget.privacy_loss:
            fields = msgspec.structs.asdict(entry)
            fields["zcdp_move"] = budget.policy.zcdp_move or None
            entry = ledger.ChargedZcdpHoldEntry(**fields, charge=charge)
        debit = self._debits.add_debit(entry, hold.candidate.plaintext)
        debit.partial = hold.candidate.partial
        if hold.run:
            kept = hub_calls.ReturnedPartial(
                hold.run, debit.held_at, debit.partial, hold.exclusions
            )
            self._debits.released_partials.add_partial(debit.position, kept)
        debit.sender, debit.inputs_id = hold.sender, hold.inputs_id
        return HELD

    def settle_debits(self, settle: Settle) -> None:
        """Apply the hub's verdicts. Only a refusal voids: a run unknown to the hub is charged."""
        debits, settled_ids, voided_ids = self._debits, [], []
        has_strict_debit = False
        for position, outcome, is_last_message in settle.outcomes:
            debit = debits.outbox.get(position)
            if debit is None or outcome == Outcome.UNDECIDED:
                continue
            if outcome == Outcome.OPEN:
                # Every leader may now send the envelope, so it counts as sent.
                debit.sender = ANY_SENDER
                continue
            is_refused = outcome == Outcome.REFUSED
            could_leave = debit.entry.is_escrow or debit.is_settled
            if is_refused and could_leave and debit.sender != ANY_SENDER:
                debits.refused_senders[position] = debit.sender
            if is_refused and not debit.is_settled:
                debits.void_debit(debit)
                voided_ids.append(debit.entry.run_id)
            elif not debit.is_settled:
                debits.settle_debit(debit)
                settled_ids.append(debit.entry.run_id)
                has_strict_debit |= not debit.entry.is_escrow
                if debit.is_recovered and debits.needs_settlement_receipt(debit):
                    # No receipt had its settlement, so its envelope has not left.
                    debit.sender = settle.sender
            if is_last_message or outcome != Outcome.ACCEPTED:
                del debits.outbox[position]
                is_delivered = outcome == Outcome.ACCEPTED and bool(debit.partial)
                released = debits.released_partials
                released.record_verdict(position, is_delivered, self._ledger.position)
        if settled_ids or voided_ids:
            entry = ledger.SettlementEntry(settled_ids, voided_ids)
            needs_receipt = self._ledger.is_upgraded and (has_strict_debit or bool(voided_ids))
            self._ledger.append_entry(entry, needs_receipt)
        self._refund_unsent_envelopes(settle)

    def _refund_unsent_envelopes(self, settle: Settle) -> None:
        debits, run_ids = self._debits, []
        for position, sender in settle.unsent_envelopes:
            if debits.refused_senders.get(position) == sender:
                run_ids.append(debits.refund_unsent_envelope(position))
        for position, sender in settle.sent_envelopes:
            if debits.refused_senders.get(position) == sender:
                del debits.refused_senders[position]
        if run_ids:
            self._ledger.append_entry(ledger.UnsentEntry(run_ids), self._ledger.is_upgraded)

    def record_outcomes(self, command: RecordOutcomes) -> None:
        """Append outcomes and declines, which this ledger keeps for a hub that may lose them."""
        for entry in command.entries:
            # A restored hub would refuse a released claim for a decline that followed its debit.
            if not (
                isinstance(entry, ledger.DeclineEntry)
                and entry.reason != hub_calls.ANSWERED_REASON
                and self._debits.find_state(entry.run_id)
            ):
                self._ledger.append_entry(entry)
