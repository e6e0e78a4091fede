"""An independent replay of one hospital's ledger, which checks each record against earlier ones."""

import hashlib
import math
from dataclasses import dataclass
from fractions import Fraction

from riverbend.privacy.accountant import compute_cap
from riverbend.privacy.sensitivity import compute_epsilon_shares
from riverbend.protocol import ledger
from riverbend.protocol.documents import DecisionDocument, RequestDocument
from riverbend.protocol.encoding import decode


@dataclass
class Debit:
    hold: ledger.HoldEntry
    is_recovered: bool
    state: str = "held"
    is_unsent: bool = False


def compute_expected_cost(policy, epsilon, release):
    if policy.accountant == "basic":
        return epsilon
    shares = [share for shares in compute_epsilon_shares(release) for share in shares]
    cost = sum(Fraction(epsilon * share, sum(shares)) ** 2 for share in shares) / 10**6
    if move := policy.zcdp_move:
        cost *= Fraction(move.remaining, compute_cap(ledger.Policy(move.remaining, "zcdp")))
    return math.ceil(cost)


def get_charge(hold):
    """Return the epsilon that a debit takes from its budget, its caps and the allowance."""
    return getattr(hold, "charge", hold.cost)


def compute_rho_cap(epsilon):
    return compute_cap(ledger.Policy(max(epsilon, 0), "zcdp"))


def compute_rho(hold):
    if not isinstance(hold, ledger.ZcdpHoldEntry):
        return 0
    move = hold.zcdp_move
    rate = Fraction(compute_rho_cap(move.remaining), move.remaining) if move else 1
    return math.ceil(hold.cost * rate)


def are_covered(holds, budget):
    """Tell whether the charges of holds, and their privacy loss, are within budget."""
    epsilon = sum(hold.epsilon for hold in holds if not compute_rho(hold))
    is_rho_covered = sum(map(compute_rho, holds)) <= compute_rho_cap(budget - epsilon)
    return is_rho_covered and sum(map(get_charge, holds)) <= budget


class LedgerModel:
    """The ledger of a hospital with one dataset. A restore from a backup starts a new model."""

    def __init__(self):
        self.position = self.year = 0
        self.record_hash = ledger.GENESIS_HASH
        self.record_hashes = set()
        self.debits = {}
        self.superseded_holds = []
        self._policies = {}
        self.listed_names = set()
        self.blocked_ids, self._approved_ids = set(), set()
        self._integrated_drafts, self._releases = {}, {}

    def get_policy(self, year):
        policy = self._policies[max(item for item in self._policies if item <= year)]
        return policy if year in self._policies else policy.clear_move()

    def sum_costs(self, year, is_included=lambda debit: debit.state != "voided"):
        debits = filter(is_included, self.debits.values())
        return sum(get_charge(debit.hold) for debit in debits if debit.hold.year == year)

    def is_covered(self, year, budget):
        """Tell whether the year's charges, and its privacy loss, are within budget."""
        debits = [debit for debit in self.debits.values() if debit.state != "voided"]
        return are_covered([debit.hold for debit in debits if debit.hold.year == year], budget)

    def append_record(self, encoded_record):
        """Check and apply the next record, and return it decoded."""
        record = decode(encoded_record, ledger.LedgerRecord)
        link = (record.position, record.previous_hash)
        assert link == (self.position + 1, self.record_hash), "the hash chain is broken"
        self.position, self.record_hash = record.position, hashlib.sha256(encoded_record).digest()
        self.record_hashes.add(self.record_hash)
        match entry := record.entry:
            case ledger.HoldEntry():
                assert entry.run_id not in self.debits, "a run has two debits"
                self.debits[entry.run_id] = Debit(entry, record.is_recovered)
                if not record.is_recovered:
                    self._check_approval(entry)
                    self._check_budget(entry)
            case ledger.SettlementEntry():
                for state, run_ids in (("settled", entry.settled), ("voided", entry.voided)):
                    for run_id in run_ids:
                        assert self.debits[run_id].state == "held", "a debit has two verdicts"
                        self.debits[run_id].state = state
            case ledger.UnsentEntry():
                for debit in (self.debits[run_id] for run_id in entry.run_ids):
                    assert debit.state != "held" and not debit.is_unsent, "a refund is not due"
                    debit.state, debit.is_unsent = "voided", True
            case ledger.SupersessionEntry():
                debit = self.debits.pop(entry.run_id)
                assert debit.state == "held", "a debit with a verdict was superseded"
                self.superseded_holds.append(debit.hold)
            case ledger.DecisionEntry():
                decision = decode(entry.decision.payload, DecisionDocument)
                ids = self._approved_ids if decision.kind == "approve" else self.blocked_ids
                ids.add(decision.request_id)
            case ledger.IntegrationEntry():
                request_id = hashlib.sha256(entry.request.payload).hexdigest()
                assert request_id in self._approved_ids, "an integration lacks the own approval"
                request = decode(entry.request.payload, RequestDocument)
                self._integrated_drafts[request_id] = request.draft
                self._releases[request_id] = request.release
            case ledger.PolicyEntry():
                if not record.is_recovered:
                    self._check_accountant(entry)
                self._policies[entry.year] = policy = entry.policy
                is_covered = self.is_covered(entry.year, policy.budget)
                assert is_covered or record.is_recovered, "a budget was set below what is spent"
            case ledger.DataOwnerEntry():
                self.listed_names.discard(entry.name)
                if entry.public_key:
                    self.listed_names.add(entry.name)
            case ledger.YearEntry():
                assert self.year in (0, entry.year - 1), f"{entry.year} opened after {self.year}"
                self.year = entry.year
        return record

    def _check_accountant(self, entry):
        if not self.sum_costs(entry.year, lambda debit: True):
            return
        previous, policy = self.get_policy(entry.year), entry.policy
        expected = previous.accountant, previous.zcdp_move
        if (previous.accountant, policy.accountant) == ("basic", "zcdp"):
            spent = self.sum_costs(entry.year)
            held = self.sum_costs(entry.year, lambda debit: debit.state == "held")
            expected = "zcdp", ledger.ZcdpMove(spent, policy.budget - spent, held)
        assert (policy.accountant, policy.zcdp_move) == expected, "the accountant changed wrongly"

    def _check_approval(self, hold):
        draft = self._integrated_drafts.get(hold.request_id)
        assert draft, "a hold precedes its integration"
        assert hold.request_id not in self.blocked_ids, "a hold follows a committed revocation"
        assert 0 < hold.epsilon <= draft.epsilon, "a hold exceeds the request's epsilon"
        debit_count = sum(item.hold.request_id == hold.request_id for item in self.debits.values())
        assert debit_count <= draft.max_runs, "a hold exceeds max_runs"

    def _list_reserved_holds(self, year):
        """Return the voided and superseded debits whose envelopes may have left."""
        debits = [item for item in self.debits.values() if item.state == "voided"]
        holds = [debit.hold for debit in debits if not debit.is_unsent] + self.superseded_holds
        return [hold for hold in holds if hold.is_escrow and hold.year == year]

    def _compute_charge(self, hold, policy):
        """Under zcdp, a run's share of the remaining rho is its share of the remaining budget."""
        if policy.accountant == "basic":
            return hold.epsilon
        holds = [debit.hold for debit in self.debits.values() if debit.state != "voided"]
        holds = [item for item in holds if item.year == hold.year and item is not hold]
        reserved = self._list_reserved_holds(hold.year)
        epsilon = sum(item.epsilon for item in holds + reserved if not compute_rho(item))
        if (move := policy.zcdp_move) and policy.budget < move.spent + move.remaining:
            epsilon = max(epsilon, move.spent)
        holds += reserved
        remaining_rho = compute_rho_cap(policy.budget - epsilon) - sum(map(compute_rho, holds))
        remaining = policy.budget - sum(map(get_charge, holds))
        return math.ceil(Fraction(compute_rho(hold) * remaining, remaining_rho))

    def _check_budget(self, hold):
        assert hold.year == self.year, f"a hold charges {hold.year} in {self.year}"
        policy = self.get_policy(hold.year)
        assert hold.cost == compute_expected_cost(
            policy, hold.epsilon, self._releases[hold.request_id]
        ), "a hold has a wrong cost"
        assert self.is_covered(hold.year, policy.budget), "the debits exceed the budget"
        assert get_charge(hold) == self._compute_charge(hold, policy), "a hold has a wrong charge"
        for field, cap in (
            ("request_id", policy.request_cap),
            ("researcher", policy.researcher_cap),
        ):
            cost = self.sum_costs(
                hold.year,
                lambda debit, field=field: (
                    debit.state != "voided" and getattr(debit.hold, field) == getattr(hold, field)
                ),
            )
            assert cap is None or cost <= cap, f"a {field} exceeds its cap"
        if hold.is_escrow:
            allowance = policy.escrow_allowance
            limit = policy.budget // 4 if allowance is None else allowance
            cost = self.sum_costs(
                hold.year, lambda debit: debit.hold.is_escrow and debit.state == "held"
            )
            cost += sum(map(get_charge, self._list_reserved_holds(hold.year)))
            assert cost <= limit, "held and voided escrow exceed the allowance"
