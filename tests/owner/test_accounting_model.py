"""Compares the ledger with a model of docs/privacy.md, reuse-and-pacing.md and library.md.

The model keeps no running totals: it derives each amount from its list of debits. Epsilon and
charges are in units of 1e-9, and rho is 2 rho in units of 1e-12, as in the ledger.
"""

import bisect
import datetime
import functools
import hashlib
import math
from dataclasses import dataclass
from fractions import Fraction

import pytest
from hypothesis import HealthCheck, Phase, settings
from hypothesis import strategies as st
from hypothesis.stateful import RuleBasedStateMachine, initialize, invariant, rule
from msgspec.structs import replace

from riverbend.owner.state import commands
from riverbend.privacy import accountant, pacing
from riverbend.protocol.budgets import Policy
from riverbend.protocol.closures import DELIVERED, ClosureDocument, RunRecord
from riverbend.protocol.hub_calls import Outcome
from riverbend.query.limits import raise_recursion_limit
from tests.faults.recorder import build_run_document
from tests.owner.state_harness import DATASET, UNIT, OwnerHarness, wrap_document
from tests.owner.unsigned_audit import check_audit

# One component and no cut-off count, so a run costs a rho of epsilon**2 / 2 with either noise.
SQL = "SELECT COUNT(DISTINCT patient_id) AS n FROM visits"
MAX_EPSILON = 5 * UNIT
# Below the product's 8, so that short histories reach it.
MAX_DRAW_COUNT = 3
SPENT_STATES = ("held", "settled")
USED_STATES = (*SPENT_STATES, "reserved")


@dataclass(frozen=True)
class Request:
    noise: str
    is_shared: bool = False
    is_paced: bool = False
    is_library: bool = False
    max_runs: int = 1000


REQUESTS = [
    Request(noise, **keys)
    for noise in ("laplace", "gaussian")
    for keys in (
        {"is_shared": True},
        {"is_shared": True, "is_paced": True, "is_library": True},
        {"is_shared": True, "is_library": True, "max_runs": 2},
        {"is_paced": True},
        {"max_runs": 3},
    )
]


@dataclass
class Debit:
    request: Request
    researcher: str
    run_epsilon: int
    question: tuple
    year: int
    is_paced: bool
    epsilon: int
    charge: int = 0
    rho: int = 0
    reused_debits: tuple = ()
    reserved_debit: "Debit | None" = None
    run_id: str = ""
    state: str = "held"
    has_closure: bool = False
    was_settled: bool = False


@functools.cache
def get_rho_cap(budget):
    """Return the ledger's rounded cap, after comparing it with Canonne, Kamath and Steinke."""
    cap = accountant.compute_cap(Policy(max(budget, 0), "zcdp"))
    orders = (1 + 1.01**exponent for exponent in range(-300, 1700))
    exact_cap = 2e12 * max(
        (budget / UNIT - math.log(1e9 / order) / (order - 1) - math.log(1 - 1 / order)) / order
        for order in orders
    )
    assert 0.98 * exact_cap - 1 <= cap <= max(1.0001 * exact_cap, 0)
    return cap


class AccountingModel:
    """One dataset's policy and debits."""

    def __init__(self):
        self.date, self.debits = datetime.date(2027, 1, 1), []
        self.policy = {"budget": 10 * UNIT, "accountant": "basic", "paced_share": 0}
        self.import_count, self.revoked_requests = 0, set()
        self._start_year()

    def _start_year(self):
        self.budget_at_move = self.spent_at_move = 0
        self._start_pace()

    def _start_pace(self):
        self.pace_date, self.pace_base = self.date, self.sum_charges(is_paced=True)
        self.paced_total = self.pace_base + self._take_share(self.get_remaining())
        self.paced_excess = 0

    def _take_share(self, amount):
        return amount * self.policy["paced_share"] // UNIT

    def set_date(self, date):
        previous_year, self.date = self.date.year, date
        if date.year != previous_year:
            self._start_year()

    def list_debits(self, states=USED_STATES):
        return [d for d in self.debits if d.year == self.date.year and d.state in states]

    def sum_charges(self, states=USED_STATES, **fields):
        return sum(
            debit.charge
            for debit in self.list_debits(states)
            if all(getattr(debit, name) == value for name, value in fields.items())
        )

    def get_remaining(self):
        return self.policy["budget"] - self.sum_charges()

    def get_remaining_rho(self, budget):
        debits = self.list_debits()
        basic_epsilon = sum(debit.charge for debit in debits if not debit.rho)
        if budget < self.budget_at_move:
            basic_epsilon = max(basic_epsilon, self.spent_at_move)
        return get_rho_cap(budget - basic_epsilon) - sum(debit.rho for debit in debits)

    def _unlock_amount(self, amount, start_date):
        day_count = (datetime.date(self.date.year + 1, 1, 1) - start_date).days
        return math.floor(amount * min(1, Fraction((self.date - start_date).days + 7, day_count)))

    def get_balance(self):
        unlocked = self._unlock_amount(self.paced_total - self.pace_base, self.pace_date)
        balance = self.pace_base + unlocked - self.sum_charges(is_paced=True)
        return max(balance, 0) if self.policy["paced_share"] else 0

    def get_paced_remaining(self):
        remaining = self.paced_total - self.sum_charges(is_paced=True)
        return remaining if self.policy["paced_share"] else 0

    def set_policy(self, name, value):
        """Apply a change, and return whether it is allowed."""
        previous = self.policy.get(name)
        if value == previous:
            return True
        if name == "accountant" and any(debit.year == self.date.year for debit in self.debits):
            budget, spent = self.policy["budget"], self.sum_charges(SPENT_STATES)
            if value == "basic" or not get_rho_cap(budget - spent):
                return False
            self.budget_at_move, self.spent_at_move = budget, spent
        if name == "budget" and value < previous:
            has_rho = any(debit.rho for debit in self.list_debits())
            if value < self.sum_charges() or (has_rho and self.get_remaining_rho(value) < 0):
                return False
        self.policy[name] = value
        if name == "paced_share":
            self._start_pace()
        elif name == "budget":
            used = self.sum_charges(is_paced=True)
            unused = self.paced_total - used + self._take_share(value - previous)
            unused += self.paced_excess
            self.paced_total = used + min(max(unused, 0), self.get_remaining())
            self.paced_excess = used + unused - self.paced_total
            self.pace_base = min(self.pace_base, self.paced_total)
        return True

    def plan_debit(self, request, researcher, epsilon, allows_reuse):
        """Return the debit that a run would have."""
        scope = None if request.is_shared else (request, researcher)
        question = (request.noise, self.import_count, scope)
        is_paced = request.is_paced and self.policy["paced_share"] > 0
        debit = Debit(request, researcher, epsilon, question, self.date.year, is_paced, epsilon)
        if allows_reuse:
            self._select_draws(debit)
        if source := debit.reserved_debit:
            debit.charge, debit.rho = source.charge, source.rho
        elif self.policy["accountant"] == "basic":
            debit.charge = debit.epsilon
        elif debit.epsilon:
            debit.rho = self._compute_rho(debit.epsilon)
            remaining, rho = self.get_remaining(), self.get_remaining_rho(self.policy["budget"])
            is_within = remaining > 0 and debit.rho <= rho
            debit.charge = (
                math.ceil(Fraction(debit.rho, rho) * remaining) if is_within else math.inf
            )
        return debit

    def _compute_rho(self, epsilon):
        """After a move to zcdp, rho is rounded up to a unit of the epsilon that remained then."""
        step = 1
        if remaining := self.budget_at_move - self.spent_at_move:
            step = Fraction(get_rho_cap(remaining), remaining)
        return math.ceil(math.ceil(Fraction(epsilon**2, 10**6) / step) * step)

    def _select_draws(self, debit):
        equal_debits = [
            other
            for other in self.debits
            if other.question == debit.question and other.request not in self.revoked_requests
        ]
        draws = [other for other in equal_debits if other.epsilon and other.state == "settled"]
        draws.sort(key=lambda draw: -draw.epsilon)
        max_count = MAX_DRAW_COUNT if debit.request.noise == "gaussian" else 1
        if sum(draw.epsilon**2 for draw in draws[:max_count]) >= debit.epsilon**2:
            debit.reused_debits, debit.epsilon = tuple(draws[:max_count]), 0
            return
        debit.reused_debits = tuple(draws[: max_count - 1])
        missing = debit.epsilon**2 - sum(draw.epsilon**2 for draw in debit.reused_debits)
        debit.epsilon = bisect.bisect_left(range(MAX_EPSILON), missing, key=lambda root: root**2)
        reserves = [
            other
            for other in equal_debits
            if other.state == "reserved"
            and other.has_closure
            and not other.was_settled
            and (other.year, other.is_paced) == (debit.year, debit.is_paced)
            and not self._has_revoked_source(other)
        ]
        usable_reserves = [other for other in reserves if other.epsilon == debit.epsilon][-1:] or [
            other
            for other in reserves
            if other.epsilon > debit.epsilon
            and (other.request, other.researcher) == (debit.request, debit.researcher)
        ]
        if usable_reserves:
            debit.reserved_debit = min(usable_reserves, key=lambda other: other.epsilon)
            debit.epsilon = debit.reserved_debit.epsilon

    def _has_revoked_source(self, debit):
        source = debit.reserved_debit
        return source and (
            source.request in self.revoked_requests or self._has_revoked_source(source)
        )

    def list_obstacles(self, debit):
        """Return every reason to decline debit. The documents do not order them."""
        policy, request = self.policy, debit.request
        run_count = sum(
            other.researcher == debit.researcher or not request.is_library
            for other in self.debits
            if other.request == request
        )
        reasons = {
            "revoked": request in self.revoked_requests,
            "max_runs": run_count >= request.max_runs,
            "needs_zcdp": request.noise == "gaussian" and policy["accountant"] == "basic",
        }
        others = [other for other in self.list_debits() if other is not debit.reserved_debit]
        own_debits = [other for other in others if other.researcher == debit.researcher]
        limits = {
            "budget_exhausted": (policy["budget"], others),
            "request_cap": (policy.get("request_cap"), [d for d in others if d.request == request]),
            "researcher_cap": (policy.get("researcher_cap"), own_debits),
        }
        if request.is_library:
            cap = policy.get("library_cap")
            library_debits = [other for other in own_debits if other.request.is_library]
            limits["library_cap"] = (policy["budget"] // 20 if cap is None else cap, library_debits)
        for reason, (limit, debits) in limits.items():
            total = debit.charge + sum(other.charge for other in debits)
            is_increase = debit.charge and not is_already_counted(debit, reason)
            reasons[reason] = limit == 0 or (limit and is_increase and total > limit)
        if policy["paced_share"] and debit.charge and not debit.reserved_debit:
            if debit.is_paced:
                reasons["pace_limit"] = debit.charge > self._get_paced_limit(debit.researcher)
            elif debit.charge > self.get_remaining() - self.get_paced_remaining():
                reasons["budget_exhausted"] = True
        source = debit.reserved_debit
        if source and debit.is_paced and source.researcher != debit.researcher:
            reasons["pace_limit"] = debit.charge > self._get_unlocked_amount(debit.researcher)
        return [reason for reason, applies in reasons.items() if applies]

    def _get_paced_limit(self, researcher):
        return min(self.get_balance() // 300, self._get_unlocked_amount(researcher))

    def _get_unlocked_amount(self, researcher):
        if (cap := self.policy.get("researcher_cap")) is None:
            return math.inf
        unlocked = self._unlock_amount(cap, datetime.date(self.date.year, 1, 1))
        return unlocked - self.sum_charges(is_paced=True, researcher=researcher)


def is_already_counted(debit, reason):
    """Tell whether debit takes over a reserve that already counts toward the limit of reason."""
    if not (source := debit.reserved_debit):
        return False
    return {
        "budget_exhausted": True,
        "request_cap": source.request == debit.request,
        "researcher_cap": source.researcher == debit.researcher,
        "library_cap": source.researcher == debit.researcher and source.request.is_library,
    }[reason]


requests = st.sampled_from(REQUESTS)
researchers = st.sampled_from(["rika", "other"])
epsilons = st.sampled_from([1, 20_000, 300_001, UNIT // 300, UNIT // 10, UNIT // 3, UNIT, 4 * UNIT])
verdicts = st.sampled_from(["settled", "settled", "late", "late", "held", "reserved", "refunded"])
caps = st.sampled_from([None, None, 0, UNIT // 100, UNIT // 2, 3 * UNIT])
POLICY_VALUES = {
    "accountant": st.sampled_from(["zcdp", "basic"]),
    "paced_share": st.sampled_from([0, 3 * UNIT // 10, 7 * UNIT // 10, UNIT]),
    "budget": st.sampled_from([10 * UNIT, 5 * UNIT, 20 * UNIT + 1, UNIT, 0]),
    **dict.fromkeys(["request_cap", "researcher_cap", "library_cap"], caps),
}


class LedgerComparison(RuleBasedStateMachine):
    """Applies each operation to the model and to a hospital's state machine."""

    def __init__(self):
        super().__init__()
        self.model, self.owner = AccountingModel(), OwnerHarness()
        self.request_ids, self.signed_runs = {}, {}

    def get_request_id(self, request):
        if request not in self.request_ids:
            self.owner.integrate(
                request.max_runs,
                sql=SQL,
                noise=request.noise,
                shared=request.is_shared,
                paced=request.is_paced,
                collaborators="all" if request.is_library else ("other",),
            )
            self.request_ids[request] = self.owner.request_id
        return self.request_ids[request]

    def set_policy(self, name, value):
        refusal = self.owner.set_policy(**{name: value})
        assert (refusal is None) == self.model.set_policy(name, value), refusal

    @initialize(
        accountant_name=POLICY_VALUES["accountant"],
        share=POLICY_VALUES["paced_share"],
        cap=st.sampled_from([None, None, UNIT // 100, 3 * UNIT]),
    )
    def set_first_policy(self, accountant_name, share, cap):
        self.set_policy("accountant", accountant_name)
        self.set_policy("paced_share", share)
        self.set_policy("researcher_cap", cap)

    @rule(name=st.sampled_from(list(POLICY_VALUES)), data=st.data())
    def change_policy(self, name, data):
        self.set_policy(name, data.draw(POLICY_VALUES[name]))

    @rule(
        request=requests,
        researcher=researchers,
        epsilon=epsilons,
        verdict=verdicts,
        allows_reuse=st.booleans(),
    )
    def submit_run(self, request, researcher, epsilon, verdict, allows_reuse=True):
        owner, key = self.owner, str(len(self.signed_runs))
        owner.request_id = self.get_request_id(request)
        document = build_run_document(researcher, owner.request_id, key, [DATASET])
        run_id, release = document.compute_id(), owner.state.release
        self.signed_runs[run_id] = wrap_document(document)
        hold = owner.build_hold(run_id, epsilon, researcher, key.encode(), self.signed_runs[run_id])
        if allows_reuse:
            fields = (hold.parameters, hold.publication_id, hold.candidate.engine_version)
            question = release.reuse.compute_question(hold.terms, *fields)
            hold = replace(hold, terms=release.plan_reuse(hold.terms, question, MAX_DRAW_COUNT))
        debit = self.model.plan_debit(request, researcher, epsilon, allows_reuse)
        obstacles = self.model.list_obstacles(debit)
        assert owner.apply_command(hold) in (obstacles or ["held"])
        if obstacles:
            return
        entry, source = owner.state.debits.find_debit(run_id).entry, debit.reserved_debit
        assert (entry.epsilon, entry.charge, entry.rho) == (debit.epsilon, debit.charge, debit.rho)
        assert sorted(entry.options.reused_run_ids) == sorted(d.run_id for d in debit.reused_debits)
        assert entry.options.reserved_run_id == (source.run_id if source else "")
        if source:
            source.state = "transferred"
        debit.run_id = run_id
        self.model.debits.append(debit)
        self.apply_verdict(debit, verdict)

    def apply_verdict(self, debit, verdict):
        """A late debit is reserved, and has a closure that excludes the hospital."""
        if verdict == "held":
            return
        outcome = Outcome.ACCEPTED if verdict == "settled" else Outcome.REFUSED
        self.owner.answer_claims(outcome, is_unsent=verdict == "refunded", run_id=debit.run_id)
        # The value of a takeover may have left with the earlier run.
        is_reserved = verdict == "late" or (verdict == "refunded" and debit.reserved_debit)
        debit.state = "reserved" if is_reserved else verdict
        debit.was_settled = verdict == "settled"
        if verdict == "late":
            self.apply_closure(debit, is_delivered=False)

    def apply_closure(self, debit, is_delivered):
        run = self.signed_runs[debit.run_id]
        entry = self.owner.state.debits.find_debit(debit.run_id).entry
        closure = ClosureDocument(
            run_id=debit.run_id,
            generation=1,
            run_digest=hashlib.sha256(run.payload).digest(),
            admitted_at=0,
            is_resumed=False,
            answers=[DELIVERED if is_delivered else "deadline"],
            commitments=[entry.commitment if is_delivered else b""],
            publication_ids=[entry.publication_id if is_delivered else ""],
        )
        self.owner.settle(run_records={debit.run_id: RunRecord(run, wrap_document(closure))})
        debit.state, debit.has_closure = "settled" if is_delivered else "reserved", True
        debit.was_settled |= is_delivered

    @rule(request=requests, researcher=researchers, verdict=verdicts, allows_reuse=st.booleans())
    def submit_runs_at_limit(self, request, researcher, verdict, allows_reuse):
        def is_declined(epsilon):
            debit = self.model.plan_debit(request, researcher, epsilon, allows_reuse)
            return bool(self.model.list_obstacles(debit))

        least_declined = bisect.bisect_left(range(MAX_EPSILON), True, lo=2, key=is_declined)
        for epsilon in (least_declined, least_declined - 1):
            self.submit_run(request, researcher, epsilon, verdict, allows_reuse)

    @rule(request=requests, researcher=researchers, count=st.integers(2, MAX_DRAW_COUNT + 2))
    def refine_run(self, request, researcher, count):
        for index in range(count):
            self.submit_run(request, researcher, 20_001 * 2**index, "settled")

    @rule(
        noise=st.sampled_from(["laplace", "gaussian"]),
        researcher=researchers,
        verdict=st.sampled_from(["settled", "late"]),
        name=st.sampled_from(["budget", "request_cap", "researcher_cap", "library_cap"]),
        is_next_year=st.booleans(),
    )
    def repeat_run_under_lower_limit(self, noise, researcher, verdict, name, is_next_year):
        shared_requests = [item for item in REQUESTS if item.noise == noise and item.is_shared]
        self.import_rows_or_restart(is_import=True)
        self.submit_run(shared_requests[0], "rika", UNIT // 100, verdict)
        if is_next_year:
            self.advance_date(day_count=366)
        previous_limit = self.model.policy.get(name)
        for limit in (0, 1, previous_limit):
            self.set_policy(name, limit)
            for request in reversed(shared_requests):
                self.submit_run(request, researcher, UNIT // 100, verdict)

    def draw_debit(self, data, predicate):
        debits = list(filter(predicate, self.model.debits))
        return debits[-data.draw(st.integers(1, len(debits)))] if debits else None

    @rule(data=st.data(), request=st.none() | requests, researcher=researchers, verdict=verdicts)
    def repeat_unsettled_run(self, data, request, researcher, verdict):
        if debit := self.draw_debit(data, lambda item: item.epsilon and item.state != "settled"):
            self.submit_run(request or debit.request, researcher, debit.run_epsilon, verdict)

    @rule(data=st.data(), verdict=verdicts)
    def answer_held_debit(self, data, verdict):
        if debit := self.draw_debit(data, lambda item: item.state == "held"):
            self.apply_verdict(debit, verdict)

    @rule(data=st.data(), is_delivered=st.booleans())
    def close_run(self, data, is_delivered):
        if debit := self.draw_debit(data, lambda d: d.state in USED_STATES and not d.has_closure):
            self.apply_closure(debit, is_delivered)

    @rule(data=st.data())
    def revoke_request(self, data):
        if debit := self.draw_debit(data, lambda item: item.epsilon):
            self.owner.decide(self.get_request_id(debit.request), "revoke")
            self.model.revoked_requests.add(debit.request)
            for request in REQUESTS:
                if request.noise == debit.request.noise:
                    self.submit_run(request, debit.researcher, debit.run_epsilon, "refunded")

    @rule(day_count=st.sampled_from([1, 30, 200, 360, 366]))
    def advance_date(self, day_count):
        new_year = datetime.date(self.model.date.year + 1, 1, 1)
        self.model.set_date(min(self.model.date + datetime.timedelta(day_count), new_year))
        if self.model.date == new_year:
            self.owner.open_next_year()
        unix_day = (self.model.date - datetime.date(1970, 1, 1)).days
        self.owner.apply(commands.AdvanceClock, unix_day * 86_400_000)
        self.owner.apply(commands.SetDay, self.owner.state.budgets.day, unix_day)

    @rule(is_import=st.booleans())
    def import_rows_or_restart(self, is_import):
        if is_import:
            assert self.owner.publish_dataset("a") is None
            self.model.import_count += 1
        else:
            self.owner = self.owner.copy()
            self.owner.start_session()

    @invariant()
    def compare_totals(self):
        model, budget = self.model, self.owner.get_budget()
        assert budget.year == model.date.year
        assert budget.spent == model.sum_charges(SPENT_STATES)
        assert budget.held == model.sum_charges(["held"])
        assert budget.reserved == model.sum_charges(["reserved"])
        assert budget.spent + budget.reserved <= model.policy["budget"]
        assert pacing.compute_balance(budget) == model.get_balance()
        assert pacing.compute_paced_remaining(budget) == model.get_paced_remaining()
        rho = sum(debit.rho for debit in model.list_debits())
        assert budget.privacy_loss.rho + budget.privacy_loss.voided_rho == rho
        assert not rho or model.get_remaining_rho(model.policy["budget"]) >= 0

    def teardown(self):
        if self.request_ids:
            check_audit(self.owner)


# Hypothesis warns if the compiler raises the limit during an example.
raise_recursion_limit()
TestAccountingModel = LedgerComparison.TestCase
TestAccountingModel.settings = settings(
    max_examples=300,
    stateful_step_count=40,
    deadline=None,
    derandomize=True,
    database=None,
    # Shrinking a failure takes about two minutes. Add Phase.shrink to debug one.
    phases=[Phase.generate],
    suppress_health_check=[HealthCheck.too_slow],
)


@pytest.mark.parametrize("name", ["budget", "request_cap", "researcher_cap", "library_cap"])
def test_a_move_to_zcdp_and_a_limit_of_zero_in_the_next_year(name):
    """Generated histories rarely have this order."""
    comparison = LedgerComparison()
    comparison.submit_run(REQUESTS[0], "rika", 4 * UNIT, "settled")
    comparison.set_policy("accountant", "zcdp")
    comparison.repeat_run_under_lower_limit("gaussian", "other", "settled", name, is_next_year=True)
    comparison.submit_runs_at_limit(REQUESTS[0], "rika", "settled", allows_reuse=False)
    comparison.compare_totals()
    check_audit(comparison.owner)
