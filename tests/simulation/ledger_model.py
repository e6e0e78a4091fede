"""An independent replay of one hospital's ledger, which checks each record against earlier ones."""

import hashlib
import math
from dataclasses import dataclass
from fractions import Fraction
from typing import NamedTuple

from msgspec.structs import replace

from riverbend.privacy.accountant import compute_cap
from riverbend.privacy.sensitivity import compute_cost_shares
from riverbend.protocol import ledger
from riverbend.protocol.budgets import Policy, ZcdpMove
from riverbend.protocol.documents import DecisionDocument, RequestDocument
from riverbend.protocol.encoding import decode
from tests.simulation.pace_model import PaceModel

SPENT_STATES = ("held", "settled")
_UNREFUNDED_STATES = (*SPENT_STATES, "reserved")
_REPLACED_IMPORT_MESSAGE = "a value is reused after an import"
_PREVIOUS_STATES = {
    "settled": ("held", "reserved"),
    "reserved": ("held", "settled"),
    "refunded": ("reserved",),
}


@dataclass
class Debit:
    entry: ledger.DebitEntry
    record_hash: bytes
    # The largest escrow window of any policy since the debit.
    max_window: int
    # The committed day at the debit.
    day: int
    state: str = "held"


class _Reserve(NamedTuple):
    """What a data owner's confirmation takes from a budget."""

    year: int
    charge: int
    rho: int


def compute_rho_cap(epsilon):
    return compute_cap(Policy(max(epsilon, 0), "zcdp"))


def compute_expected_rho(policy, epsilon, release):
    if policy.accountant == "basic":
        return 0
    shares = [share for shares in compute_cost_shares(release) for share in shares]
    shares = [1] if release.is_gaussian else shares
    rho = sum(Fraction(epsilon * share, sum(shares)) ** 2 for share in shares) / 10**6
    move = policy.zcdp_move
    rate = Fraction(compute_rho_cap(move.remaining), move.remaining) if move else 1
    return math.ceil(math.ceil(rho / rate) * rate)


def sum_charges(entries):
    return sum(entry.charge for entry in entries)


def are_covered(entries, budget):
    """Tell whether the charges of entries, and their privacy loss, are within budget."""
    epsilon = sum_charges(entry for entry in entries if not entry.rho)
    rho = sum(entry.rho for entry in entries)
    return sum_charges(entries) <= budget and (not rho or rho <= compute_rho_cap(budget - epsilon))


def _get_window(policy):
    allowance = policy.escrow_allowance
    return policy.budget // 20 if allowance is None else max(allowance, policy.budget // 100)


class LedgerModel:
    """One chain of a hospital with one dataset. A restore or an adoption starts a new model."""

    def __init__(self):
        self.position = self.year = 0
        self.record_hash = ledger.GENESIS_HASH
        self.record_hashes = set()
        self.debits = {}
        self.listed_names, self.blocked_ids = set(), set()
        # By request id: whether the first decision approves it.
        self.votes = {}
        # That of the last LossEntry.
        self.loss_hash = None
        # The session id of each LossEntry, and the runs that LostRunsEntry records list.
        self.loss_session_ids, self.lost_run_ids = [], set()
        self._session_id = self._previous_entry = None
        # The runs whose debit is unresolved while it is reserved.
        self._lost_verdict_ids = set()
        self._loss_year, self._confirmed_year = 0, 0
        self._policies, self._reserves = {}, []
        self._change_ids, self._approved_ids, self._valid_approval_ids = set(), set(), set()
        self._integrated_requests = {}
        # The run ids whose charge a later debit has taken over.
        self.transferred_ids = set()
        self.pace, self._publication_id = PaceModel(), None
        self._publication_ids_since_exclusion = set()

    def find_policy(self, year=None):
        year = year or self.year
        if not (years := [item for item in self._policies if item <= year]):
            return None
        return self._policies[year] if year in years else self._policies[max(years)].clear_move()

    def list_entries(self, year, states):
        """Return what counts in the given states of a year's budget."""
        entries = [debit.entry for debit in self.debits.values() if debit.state in states]
        entries = [entry for entry in entries if entry.run_id not in self.transferred_ids]
        entries += self._reserves if "reserved" in states else []
        return [entry for entry in entries if entry.year == year]

    def is_unresolved(self, run_id):
        return self.debits[run_id].state == "reserved" and run_id in self._lost_verdict_ids

    def list_unresolved_entries(self, year):
        entries = self.list_entries(year, ["reserved"])
        return [e for e in entries if isinstance(e, _Reserve) or self.is_unresolved(e.run_id)]

    def list_paced_entries(self):
        entries = self.list_entries(self.year, _UNREFUNDED_STATES)
        return [e for e in entries if isinstance(e, ledger.DebitEntry) and e.options.is_paced]

    def list_run_ids(self, state):
        return [run_id for run_id, debit in self.debits.items() if debit.state == state]

    def check_release(self, request_id):
        """Require what a data owner must state after a LossEntry."""
        is_confirmed = self._confirmed_year >= min(self.year, self._loss_year)
        is_new = not self.find_policy(self._loss_year)
        assert is_confirmed or is_new, "a release precedes the confirmation of the budget"
        assert request_id in self._valid_approval_ids, "a release precedes the renewed approval"

    def append_record(self, encoded_record, is_checked=True):
        """Apply the next record, and return it decoded."""
        record = decode(encoded_record, ledger.LedgerRecord)
        is_linked = (record.position - 1, record.previous_hash) == (self.position, self.record_hash)
        assert is_linked or (record.starts_chain() and not self.position), "the chain is broken"
        self.position, self.record_hash = record.position, hashlib.sha256(encoded_record).digest()
        self.record_hashes.add(self.record_hash)
        if isinstance(record.entry, ledger.ChangeEntry):
            assert record.entry.change_id not in self._change_ids, "a change was applied twice"
            self._change_ids.add(record.entry.change_id)
        if is_checked and not record.is_recovered:
            self._check_entry(record.get_content())
        entry = record.get_content()
        is_change = isinstance(entry, ledger.PolicyEntry | ledger.BudgetConfirmationEntry)
        remaining = self._compute_remaining() if is_change else 0
        self._apply_entry(entry)
        self._previous_entry = entry
        self.pace.apply_time(entry, record.recorded_at)
        if is_change and self.find_policy():
            used = sum_charges(self.list_paced_entries())
            amounts = used, remaining, self._compute_remaining()
            is_new_policy = isinstance(entry, ledger.PolicyEntry)
            self.pace.change_budget(self.find_policy(), *amounts, is_new_policy)
        elif isinstance(entry, ledger.YearEntry) and self.find_policy():
            self.pace.start_year(self.find_policy())
        elif isinstance(entry, ledger.DebitEntry) and not record.is_recovered:
            self.transferred_ids.add(entry.options.reserved_run_id)
            if entry.options.reserved_run_id in self._lost_verdict_ids:
                self._lost_verdict_ids.add(entry.run_id)
        return record

    def _compute_remaining(self):
        return max(self._compute_remainders()[0], 0) if self.find_policy() else 0

    def _check_entry(self, entry):
        match entry:
            case ledger.DebitEntry():
                self._check_approval(entry)
                self._check_sources(entry)
                self._check_budget(entry)
                self._check_pace(entry)
                is_fixed = bool(entry.commitment) != bool(entry.options.inputs_id)
                assert is_fixed, "a debit needs either a commitment or pinned inputs"
            case ledger.CommitmentEntry():
                request_id = self.debits[entry.run_id].entry.request_id
                assert request_id not in self.blocked_ids, "a value follows a committed revocation"
                self.check_release(request_id)
            case ledger.IntegrationEntry():
                request_id = hashlib.sha256(entry.request.payload).hexdigest()
                assert request_id in self._approved_ids, "an integration lacks the own approval"
            case ledger.PolicyEntry():
                self._check_accountant(entry)
                is_lower = entry.policy.budget < (self.find_policy() or entry.policy).budget
                spent = self.list_entries(
                    entry.year, _UNREFUNDED_STATES if is_lower else SPENT_STATES
                )
                assert are_covered(spent, entry.policy.budget), "a budget is below what is spent"
            case ledger.VetoEntry():
                # The hub reopens an approval once every undecided hospital is removed.
                is_final = self.votes.get(entry.request_id) is False
                is_final |= entry.request_id in self._integrated_requests
                assert not is_final, "a veto follows a final vote"
            case ledger.LostRunsEntry():
                is_next = isinstance(self._previous_entry, ledger.LossEntry | ledger.LostRunsEntry)
                assert is_next, "runs are given up without a new double loss"
            case ledger.ManualYearEntry():
                assert entry.year > self.year, f"{entry.year} opened after {self.year}"
            case ledger.YearEntry():
                assert self.year in (0, entry.year - 1), f"{entry.year} opened after {self.year}"

    def _apply_entry(self, entry):
        match entry:
            case ledger.DebitEntry():
                assert entry.run_id not in self.debits, "a run has two debits"
                window = _get_window(self.find_policy(entry.year))
                self.debits[entry.run_id] = Debit(
                    entry, self.record_hash, window, self.pace.get_unix_day()
                )
            case ledger.CommitmentEntry():
                debit = self.debits[entry.run_id]
                assert not debit.entry.commitment, "a debit has two commitments"
                assert debit.state != "refunded", "a refunded debit gets a value"
                debit.entry = replace(debit.entry, commitment=entry.commitment)
            case ledger.VerdictEntry():
                for state, previous_states in _PREVIOUS_STATES.items():
                    for debit in map(self.debits.get, getattr(entry, state)):
                        assert debit.state in previous_states, f"a {debit.state} debit is {state}"
                        if state != "reserved":
                            self._lost_verdict_ids.discard(debit.entry.run_id)
                        elif debit.state == "settled":
                            self._lost_verdict_ids.add(debit.entry.run_id)
                        debit.state = state
                for run_id in entry.refunded:
                    is_takeover = self.debits[run_id].entry.options.reserved_run_id
                    is_takeover = is_takeover or run_id in self.transferred_ids
                    assert not is_takeover, "a value that may have left is refunded"
            case ledger.PublicationEntry():
                self._publication_id = entry.publication_id
                self._publication_ids_since_exclusion.add(entry.publication_id)
            case ledger.ExclusionListEntry():
                self._publication_ids_since_exclusion.clear()
            case ledger.DecisionEntry():
                decision = decode(entry.decision.payload, DecisionDocument)
                self._apply_decision(decision.request_id, decision.kind == "approve")
            case ledger.VetoEntry():
                # A checkpoint restates the end of a request as a veto, also after an approval.
                self.votes.pop(entry.request_id, None)
                self._apply_decision(entry.request_id, is_approval=False)
            case ledger.IntegrationEntry():
                request = decode(payload := entry.request.payload, RequestDocument)
                self._integrated_requests[hashlib.sha256(payload).hexdigest()] = request
            case ledger.PolicyEntry():
                self._policies[entry.year] = entry.policy
                for debit in self.debits.values():
                    debit.max_window = max(debit.max_window, _get_window(entry.policy))
            case ledger.DataOwnerEntry():
                self.listed_names.discard(entry.name)
                if entry.public_key:
                    self.listed_names.add(entry.name)
            case ledger.YearEntry():
                self.year = entry.year
            case ledger.LeaderEntry():
                self._session_id = entry.session_id
            case ledger.LostRunsEntry():
                self.lost_run_ids.update(entry.run_ids)
            case ledger.LostVerdictsEntry():
                self._lost_verdict_ids.update(entry.run_ids)
            case ledger.LossEntry():
                self.loss_session_ids.append(self._session_id)
                self.loss_hash, self._confirmed_year = self.record_hash, 0
                self._loss_year = max(self._loss_year, entry.year)
                self._valid_approval_ids.clear()
            case ledger.BudgetConfirmationEntry():
                self._apply_confirmation(entry.remaining)

    def has_approved(self, request_id):
        return request_id in self._approved_ids

    def _apply_decision(self, request_id, is_approval):
        self.votes.setdefault(request_id, is_approval)
        if is_approval:
            self._approved_ids.add(request_id)
            self._valid_approval_ids.add(request_id)
        else:
            self.blocked_ids.add(request_id)

    def _apply_confirmation(self, stated_remaining):
        remaining, remaining_rho = (max(item, 0) for item in self._compute_remainders())
        assert stated_remaining <= remaining, "a confirmation freed budget"
        if charge := remaining - stated_remaining:
            is_zcdp = self.find_policy().accountant == "zcdp"
            rho = math.ceil(Fraction(remaining_rho * charge, remaining)) if is_zcdp else 0
            self._reserves.append(_Reserve(self.year, charge, rho))
        self._confirmed_year = self.year

    def _check_accountant(self, entry):
        if all(debit.entry.year != entry.year for debit in self.debits.values()):
            return
        previous, policy = self.find_policy(entry.year), entry.policy
        expected = previous.accountant, previous.zcdp_move
        if (previous.accountant, policy.accountant) == ("basic", "zcdp"):
            spent = sum_charges(self.list_entries(entry.year, SPENT_STATES))
            held = sum_charges(self.list_entries(entry.year, ["held"]))
            expected = "zcdp", ZcdpMove(spent, policy.budget - spent, held)
        assert (policy.accountant, policy.zcdp_move) == expected, "the accountant changed wrongly"

    def _check_approval(self, entry):
        request = self._integrated_requests.get(entry.request_id)
        assert request, "a debit precedes its integration"
        assert entry.request_id not in self.blocked_ids, "a debit follows a committed revocation"
        self.check_release(entry.request_id)
        epsilon = max(entry.epsilon, entry.options.run_epsilon)
        assert 0 < epsilon <= request.draft.epsilon, "a debit exceeds the request's epsilon"
        count = sum(item.entry.request_id == entry.request_id for item in self.debits.values())
        assert count < request.draft.max_runs, "a debit exceeds max_runs"

    def _check_sources(self, entry):
        options, request = entry.options, self._integrated_requests[entry.request_id]
        for run_id in filter(None, (*options.reused_run_ids, options.reserved_run_id)):
            source, is_reused = self.debits[run_id].entry, run_id != options.reserved_run_id
            expected = "settled" if is_reused else "reserved"
            assert self.debits[run_id].state == expected, f"a source debit is not {expected}"
            assert run_id not in self.transferred_ids, "a source debit has been taken over"
            assert source.request_id not in self.blocked_ids, "a revoked value is reused"
            assert source.publication_id == entry.publication_id, _REPLACED_IMPORT_MESSAGE
            if entry.publication_id != self._publication_id:
                self._check_reuse_days(entry, self.debits[run_id], request.draft.reuse_days)
            draft = self._integrated_requests[source.request_id].draft
            question = (request.draft.statistic, entry.parameters)
            assert (draft.statistic, source.parameters) == question, "another question is reused"
            is_own = (source.request_id, source.researcher) == (entry.request_id, entry.researcher)
            assert is_own or (draft.shared and request.draft.shared), "an unshared value is reused"
        epsilons = [
            entry.epsilon,
            *(self.debits[key].entry.epsilon for key in options.reused_run_ids),
        ]
        squares = [epsilon**2 for epsilon in epsilons if epsilon]
        assert request.release.is_gaussian or len(squares) == 1, "Laplace draws are combined"
        assert sum(squares) >= options.run_epsilon**2, "a partial is less precise than its run"

    def _check_reuse_days(self, entry, source, reuse_days):
        is_free = not (entry.epsilon or entry.options.reserved_run_id)
        assert reuse_days and is_free, _REPLACED_IMPORT_MESSAGE
        assert self.pace.get_unix_day() - source.day < reuse_days, "a value outlasts reuse_days"
        is_allowed = entry.publication_id in self._publication_ids_since_exclusion
        assert is_allowed, "a value is reused after an exclusion"

    def _check_pace(self, entry):
        share, policy = self.pace.share, self.find_policy()
        is_paced = bool(share.fraction and self._integrated_requests[entry.request_id].draft.paced)
        assert entry.options.is_paced == is_paced, "a debit is charged to the wrong share"
        daily_total = self.pace.add_daily_charge(entry) if is_paced else 0
        if entry.options.reserved_run_id or not (share.fraction and entry.charge):
            return
        used = sum_charges(entries := self.list_paced_entries())
        if not is_paced:
            remaining = self._compute_remaining() - max(share.total - used, 0)
            assert entry.charge <= remaining, "an unpaced debit takes from the paced share"
            return
        assert 300 * entry.charge <= self.pace.compute_balance(used), "a debit exceeds the pace"
        assert daily_total <= self.pace.compute_daily_cap(used), "a debit exceeds the daily cap"
        if policy.researcher_cap is not None:
            total = sum_charges(e for e in [*entries, entry] if e.researcher == entry.researcher)
            limit = policy.researcher_cap * self.pace.get_unlocked_fraction()
            assert total <= limit, "a researcher exceeds the pace"

    def _compute_remainders(self):
        """Return the epsilon and the rho of the open year that are neither spent nor reserved."""
        policy, entries = self.find_policy(), self.list_entries(self.year, _UNREFUNDED_STATES)
        epsilon = sum_charges(entry for entry in entries if not entry.rho)
        if (move := policy.zcdp_move) and policy.budget < move.spent + move.remaining:
            epsilon = max(epsilon, move.spent)
        rho = compute_rho_cap(policy.budget - epsilon) - sum(entry.rho for entry in entries)
        return policy.budget - sum_charges(entries), rho

    def _check_budget(self, entry):
        assert entry.year == self.year, f"a debit charges {entry.year} in {self.year}"
        policy, release = self.find_policy(), self._integrated_requests[entry.request_id].release
        if source := self.debits.get(entry.options.reserved_run_id):
            terms = {(e.year, e.epsilon, e.charge, e.rho) for e in (entry, source.entry)}
            assert len(terms) == 1, "a takeover changes the charge"
            return
        if not entry.epsilon:
            assert (entry.charge, entry.rho) == (0, 0), "a debit without a draw is charged"
            return
        expected_rho = compute_expected_rho(policy, entry.epsilon, release)
        assert entry.rho == expected_rho, "a debit has a wrong rho"
        entries = [*self.list_entries(entry.year, _UNREFUNDED_STATES), entry]
        assert are_covered(entries, policy.budget), "the debits and the reserve exceed the budget"
        # Under zcdp, a run's share of the remaining rho is its share of the remaining budget.
        charge = entry.rho and math.ceil(entry.rho * Fraction(*self._compute_remainders()))
        assert entry.charge == (charge or entry.epsilon), "a debit has a wrong charge"
        caps = {"request_id": policy.request_cap, "researcher": policy.researcher_cap}
        for field, cap in caps.items():
            key = getattr(entry, field)
            total = sum_charges(item for item in entries if getattr(item, field, None) == key)
            assert cap is None or total <= cap, f"a {field} exceeds its cap"
