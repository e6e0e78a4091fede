"""The rules of reuse, refinement and takeover, on a state machine without a network."""

import hashlib
import math

import pytest
from msgspec.structs import replace

from riverbend.engine import version
from riverbend.owner.state import commands
from riverbend.privacy import pacing
from riverbend.privacy.refinement import plan_draws
from riverbend.protocol.closures import ClosureDocument, RunRecord
from riverbend.protocol.documents import RunDocument
from riverbend.protocol.encoding import decode
from riverbend.protocol.hub_calls import Outcome
from riverbend.protocol.values import count_max_draws
from tests.faults.recorder import build_run_document
from tests.owner.state_harness import DATASET, UNIT, OwnerHarness, wrap_document
from tests.owner.unsigned_audit import check_audit

EPSILON = UNIT // 10


@pytest.fixture
def owner():
    owner = OwnerHarness()
    owner.integrate(shared=True, collaborators=("other",))
    yield owner
    check_audit(owner)


def plan_hold(owner, run_id, epsilon=EPSILON, engine_version=b"", parameters=None, **fields):
    """Return the hold that a leader would propose for a run with reuse."""
    hold = replace(owner.build_hold(run_id, epsilon, **fields), parameters=parameters or {})
    hold = replace(hold, candidate=replace(hold.candidate, engine_version=engine_version))
    rule, key = owner.state.release, (hold.parameters, hold.publication_id, engine_version)
    question = rule.reuse.compute_question(hold.terms, *key)
    return replace(hold, terms=rule.plan_reuse(hold.terms, question, 8))


def deliver_run(owner, run_id, *arguments, **fields):
    """Return the settled debit of a run with reuse."""
    assert owner.apply_command(plan_hold(owner, run_id, *arguments, **fields)) == "held"
    owner.answer_claims(run_id=run_id)
    return owner.state.debits.find_debit(run_id).entry


def reserve_run(owner, key, has_closure=True):
    """Return the id of a run with reuse whose envelope has left, and was late."""
    document = build_run_document("rika", owner.request_id, key, [DATASET])
    run, run_id = wrap_document(document), document.compute_id()
    assert owner.apply_command(plan_hold(owner, run_id, run=run)) == "held"
    owner.answer_claims(Outcome.REFUSED)
    if has_closure:
        exclude_run(owner, run)
    return run_id


def exclude_run(owner, run):
    """Store a closure of the signed run that omits the hospital's partial."""
    run_id = decode(run.payload, RunDocument).compute_id()
    closure = ClosureDocument(
        run_id=run_id,
        generation=1,
        run_digest=hashlib.sha256(run.payload).digest(),
        admitted_at=0,
        is_resumed=False,
        answers=["deadline"],
        commitments=[b""],
        publication_ids=[""],
    )
    owner.settle(run_records={run_id: RunRecord(run, wrap_document(closure))})


def get_totals(owner):
    return owner.get_budget().spent, owner.get_budget().reserved


def test_an_equal_run_has_a_zero_debit_that_lists_the_first(owner):
    deliver_run(owner, "first")
    for run_id in ("second", "third"):
        entry = deliver_run(owner, run_id, researcher="other")
        assert (entry.epsilon, entry.charge, entry.options.reused_run_ids) == (0, 0, ("first",))
    assert (owner.get_budget().spent, owner.get_budget().debit_count) == (EPSILON, 3)
    savings = owner.state.budgets.list_spending(owner.get_budget(), "reuse")
    assert savings == {"saved_charge": 2 * EPSILON, "debit_count": 2}


def test_laplace_reuses_a_more_precise_value_and_pays_in_full_for_a_less_precise_one(owner):
    epsilons = {"first": EPSILON, "coarser": EPSILON // 2, "finer": 2 * EPSILON}
    charges = [deliver_run(owner, *item).charge for item in epsilons.items()]
    assert charges == [EPSILON, 0, 2 * EPSILON]
    assert deliver_run(owner, "last").options.reused_run_ids == ("finer",)


def test_a_gaussian_refinement_pays_only_the_difference(owner):
    owner.integrate(noise="gaussian")
    assert owner.hold("basic") == "needs_zcdp"
    owner.set_policy(accountant="zcdp")
    entries = [deliver_run(owner, str(n), n * UNIT // 100) for n in (3, 5, 13, 12)]
    assert [entry.epsilon * 100 // UNIT for entry in entries] == [3, 4, 12, 0]
    assert sorted(entries[-1].options.reused_run_ids) == ["13", "3", "5"]
    assert owner.get_budget().privacy_loss.rho == (13 * UNIT // 100) ** 2 // 10**6


@pytest.mark.parametrize("is_first_shared", [False, True])
@pytest.mark.parametrize("is_second_shared", [False, True])
def test_values_cross_requests_only_if_both_are_shared(owner, is_first_shared, is_second_shared):
    owner.integrate(max_runs=5, shared=is_first_shared)
    deliver_run(owner, "first")
    owner.integrate(max_runs=6, shared=is_second_shared)
    assert (deliver_run(owner, "second").charge == 0) == (is_first_shared and is_second_shared)


def test_a_request_that_is_not_shared_reuses_only_the_researchers_own_values(owner):
    owner.integrate(collaborators=("other",))
    owner.hold("without reuse")
    owner.answer_claims()
    assert deliver_run(owner, "own").charge == 0
    assert deliver_run(owner, "foreign", researcher="other").charge == EPSILON


def test_a_value_from_a_machine_that_rounds_otherwise_is_reused(owner, monkeypatch):
    monkeypatch.setattr(math, "exp", math.expm1)
    deliver_run(owner, "first", engine_version=version._compute_engine_version())
    assert deliver_run(owner, "second", engine_version=version.ENGINE_VERSION).charge == 0


def test_other_parameters_code_or_software_get_no_stored_value():
    owner = OwnerHarness()
    owner.integrate(shared=True)
    deliver_run(owner, "first", parameters=(parameters := {"codes": ["a", "b"]}))
    assert plan_hold(owner, "a", parameters={"codes": ["b", "a", "a"]}).terms.plan
    assert not plan_hold(owner, "b", parameters={"codes": ["a"]}).terms.plan
    assert not plan_hold(owner, "c", parameters=parameters, engine_version=b"new").terms.plan
    owner.integrate(shared=True, sql="SELECT COUNT(*) AS n FROM visits WHERE age > 1")
    assert not plan_hold(owner, "d", parameters=parameters).terms.plan


@pytest.mark.parametrize("state", ["held", "reserved", "refunded", "zero", "unknown"])
def test_the_log_refuses_a_source_that_has_not_paid_for_a_delivered_value(owner, state):
    if state == "zero":
        deliver_run(owner, "paid")
        deliver_run(owner, "source")
    elif state != "unknown":
        owner.hold("source")
    if state in ("reserved", "refunded"):
        owner.answer_claims(Outcome.REFUSED, is_unsent=state == "refunded")
    hold = plan_hold(owner, "second")
    plan = commands.ReusePlan(0, ("source",))
    assert hold.terms.plan != plan
    assert owner.apply_command(replace(hold, terms=replace(hold.terms, plan=plan))) == "not_ready"


def test_an_import_of_the_same_rows_ends_reuse_also_for_a_planned_run(owner):
    deliver_run(owner, "first")
    planned = plan_hold(owner, "second")
    owner.publish_dataset("a")
    assert owner.apply_command(planned) == "not_ready"
    assert deliver_run(owner, "second").charge == EPSILON


def test_a_revocation_stops_zero_debits_and_the_reuse_of_the_requests_values(owner):
    deliver_run(owner, "first")
    revoked_id, own = owner.request_id, plan_hold(owner, "own")
    owner.integrate(shared=True)
    foreign = plan_hold(owner, "foreign")
    owner.decide(revoked_id, "revoke")
    assert [owner.apply_command(hold) for hold in (own, foreign)] == ["revoked", "not_ready"]
    assert deliver_run(owner, "foreign").charge == EPSILON


def test_a_zero_debit_needs_its_own_integration_and_counts_toward_max_runs(owner):
    deliver_run(owner, "first")
    plan = plan_hold(owner, "second").terms.plan
    owner.integrate(shared=True, is_approved=False)
    hold = owner.build_hold("second")
    hold = replace(hold, terms=replace(hold.terms, plan=plan))
    assert owner.apply_command(hold) == "not_integrated"
    owner.integrate(max_runs=1, shared=True)
    assert deliver_run(owner, "second").charge == 0
    assert owner.apply_command(plan_hold(owner, "third")) == "max_runs"


@pytest.mark.parametrize("accountant", ["basic", "zcdp"])
def test_only_a_limit_of_zero_stops_a_free_run(owner, accountant):
    owner.set_policy(accountant=accountant)
    deliver_run(owner, "first")
    owner.set_policy(researcher_cap=1, paced_share=UNIT)
    assert deliver_run(owner, "second").charge == 0
    owner.set_policy(**{"named_caps.rika": 0})
    assert owner.apply_command(plan_hold(owner, "third")) == "researcher_cap"


def test_a_value_of_last_year_costs_nothing_in_the_new_one(owner):
    deliver_run(owner, "first")
    owner.open_next_year()
    assert (deliver_run(owner, "second").year, owner.get_budget().spent) == (2028, 0)


def test_refinements_cannot_pass_the_unlocked_part_of_a_researcher_cap(owner):
    owner.set_policy(accountant="zcdp", paced_share=UNIT, researcher_cap=UNIT // 20)
    owner.integrate(noise="gaussian", paced=True)
    results = []
    for index in range(1, 8):
        # Each adds a charge of 0.00023, which is below the limit per run.
        hold = plan_hold(owner, str(index), round(UNIT / 141 * index**0.5))
        results.append(owner.apply_command(hold))
        owner.answer_claims()
    assert results == ["held"] * 4 + ["pace_limit"] * 3
    assert pacing.compute_run_limit(owner.get_budget()) > owner.get_budget().spent / 2


def test_a_recovered_debit_is_a_miss_and_stays_charged(owner):
    deliver_run(owner, "first")
    deliver_run(owner, "second")
    restored = OwnerHarness.create_empty()
    restored.state.store.set_setting("noise_secret", owner.state.noise_secret)
    records = owner.state.ledger.list_records(0, 1000, 2**20)
    restored.apply_command(commands.AdoptRecords(restored.state.ledger.record_hash, records))
    restored.start_session()
    restored.request_id = owner.request_id
    assert restored.state.debits.find_debit("second").entry.options.reused_run_ids == ("first",)
    assert deliver_run(restored, "third").charge == EPSILON
    assert get_totals(restored) == (2 * EPSILON, 0)
    check_audit(restored)


def test_an_equal_run_moves_a_reserved_charge_to_spent_in_one_entry(owner):
    source_id = reserve_run(owner, "late")
    owner.set_policy(budget=EPSILON, request_cap=EPSILON)
    holds, position = [plan_hold(owner, name) for name in "ab"], owner.state.ledger.position
    assert [owner.apply_command(hold) for hold in holds] == ["held", "not_ready"]
    assert (get_totals(owner), owner.state.ledger.position) == ((EPSILON, 0), position + 1)
    assert owner.state.debits.find_debit("a").entry.options.reserved_run_id == source_id
    owner.answer_claims()
    assert deliver_run(owner, "b").options.reused_run_ids == ("a",)
    assert get_totals(owner.copy()) == (EPSILON, 0)


def test_neither_debit_of_a_takeover_can_be_refunded(owner):
    source = owner.state.debits.find_debit(reserve_run(owner, "late"))
    owner.apply_command(plan_hold(owner, "second"))
    owner.answer_claims(Outcome.REFUSED, is_unsent=True)
    owner.settle(unsent_envelopes=[(source.position, b"sender")])
    assert get_totals(owner) == (0, EPSILON)
    assert {owner.get_debit_state(key) for key in (source.entry.run_id, "second")} == {"reserved"}


def test_a_question_that_is_always_late_reserves_its_charge_once(owner):
    for key in "abc":
        reserve_run(owner, key)
    assert get_totals(owner) == (0, EPSILON)


def test_a_late_acceptance_of_a_transferred_debit_charges_its_value_once(owner):
    source_id = reserve_run(owner, "late")
    deliver_run(owner, "second")
    run = wrap_document(build_run_document("rika", owner.request_id, "late", [DATASET]))
    assert owner.resume(source_id, run=run) == "held"
    owner.answer_claims()
    assert get_totals(owner) == (EPSILON, 0)
    assert deliver_run(owner, "third").options.reused_run_ids == ("second",)


def test_a_takeover_is_not_sent_once_the_request_of_its_source_is_revoked(owner):
    reserve_run(owner, "late")
    source_request_id = owner.request_id
    owner.integrate(shared=True)
    assert owner.apply_command(plan_hold(owner, "second")) == "held"
    (debit,) = owner.state.debits.outbox.values()
    assert debit.entry.options.reserved_run_id and debit.entry.request_id != source_request_id
    owner.decide(source_request_id, "revoke")
    claim = owner.state.release.build_claim(debit, owner.state.ledger.position, debit.sender)
    assert (claim.partial, claim.decline_reason) == (b"", "revoked")


def test_a_takeover_counts_toward_the_cap_of_another_researcher(owner):
    reserve_run(owner, "late")
    owner.set_policy(**{"named_caps.other": EPSILON - 1})
    assert owner.apply_command(plan_hold(owner, "a", researcher="other")) == "researcher_cap"


@pytest.mark.parametrize("cause", ["no closure", "new year", "revocation", "larger epsilon"])
def test_a_reserve_is_taken_over_only_by_an_equal_run_after_its_closure(owner, cause):
    reserve_run(owner, "late", has_closure=cause != "no closure")
    if cause == "new year":
        owner.open_next_year()
    if cause == "revocation":
        owner.decide(owner.request_id, "revoke")
        owner.integrate(shared=True)
    assert not plan_hold(owner, "second", EPSILON + (cause == "larger epsilon")).terms.plan


@pytest.mark.parametrize(("researcher", "expected"), [("rika", (2, 0)), ("other", (1, 2))])
def test_a_more_precise_reserve_goes_to_the_researcher_whose_caps_count_it(
    owner, researcher, expected
):
    reserve_run(owner, "late")
    deliver_run(owner, "second", EPSILON // 2, researcher=researcher)
    assert get_totals(owner) == tuple(count * EPSILON // 2 for count in expected)


def test_the_refinement_of_a_large_table_pays_only_the_difference():
    plan = plan_draws(True, 5, [3], count_max_draws(250_001, dataset_count=1))
    assert plan.fresh_epsilon == 4


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a result has 16 million values")
def test_the_refinement_of_a_large_table_of_many_datasets_pays_only_the_difference():
    plan = plan_draws(True, 5, [3], count_max_draws(250_000, dataset_count=33))
    assert plan.fresh_epsilon == 4
