import pytest

from riverbend import ConflictError, InvalidRequestError, PermissionDeniedError
from riverbend.owner.state import commands, listings
from riverbend.protocol.hub_calls import Outcome
from tests.owner.state_harness import OVERTAKEN, SENDER, UNIT, OwnerHarness


@pytest.fixture
def owner():
    harness = OwnerHarness()
    harness.integrate()
    return harness


def test_integration_needs_an_approval_in_the_own_ledger():
    owner = OwnerHarness()
    assert isinstance(owner.integrate(is_approved=False), ConflictError)
    assert owner.hold("run") == "not_integrated"
    assert owner.list_claims() == {}


def test_an_unlisted_key_cannot_decide(owner):
    result = owner.decide(owner.request_id, "revoke", ("hospital-01-owner-1", b"other key"))
    assert isinstance(result, PermissionDeniedError)
    assert owner.hold("run") == "held"


def test_a_second_candidate_never_replaces_the_first(owner):
    assert owner.hold("run", partial=b"first") == "held"
    assert owner.hold("run", partial=b"second") == "not_ready"
    assert owner.resume("run", partial=b"second") == "held"
    assert owner.list_envelopes() == {"run": b"first"}
    assert owner.get_budget().spent == UNIT // 10


@pytest.mark.parametrize("outcome", [Outcome.ACCEPTED, Outcome.REFUSED, Outcome.INTERRUPTED])
def test_an_answered_run_is_never_debited_again(owner, outcome):
    owner.hold("run")
    owner.answer_claims(outcome)
    assert owner.hold("run") == "not_ready"
    assert owner.list_claims() == {}
    budget, spent = owner.get_budget(), UNIT // 10 if outcome == Outcome.ACCEPTED else 0
    assert (budget.spent, budget.reserved, budget.debit_count) == (spent, UNIT // 10 - spent, 1)


def test_held_debits_count_against_the_budget(owner):
    results = [owner.hold(f"run-{index}", 3 * UNIT) for index in range(4)]
    assert results == ["held", "held", "held", "budget_exhausted"]
    assert owner.hold("last", UNIT) == "held"
    assert owner.hold("smallest", 1) == "budget_exhausted"


@pytest.mark.parametrize("kind", ["reject", "revoke"])
def test_a_block_stops_new_holds_for_good(owner, kind):
    owner.decide(owner.request_id, kind)
    owner.decide(owner.request_id, "approve")
    assert owner.hold("run") == "revoked"


def test_the_owner_enforces_the_limits_of_the_request():
    owner = OwnerHarness()
    owner.integrate(max_runs=1)
    assert owner.hold("large", 5 * UNIT + 1) == "invalid_run"
    assert owner.hold("free", 0) == "invalid_run"
    assert [owner.hold("first"), owner.hold("second")] == ["held", "max_runs"]


@pytest.mark.parametrize("accountant", ["basic", "zcdp"])
@pytest.mark.parametrize("limit", ["budget", "request_cap", "researcher_cap"])
def test_a_hub_gets_no_more_envelopes_by_refusing_them(accountant, limit):
    counts = []
    for outcome in (Outcome.ACCEPTED, Outcome.REFUSED):
        owner, count = OwnerHarness(), 0
        owner.integrate()
        owner.set_policy(accountant=accountant, escrow_allowance=10 * UNIT, **{limit: 5 * UNIT})
        while owner.hold(str(count), UNIT // 4) == "held":
            assert all(claim.partial for claim in owner.list_claims().values())
            owner.answer_claims(outcome)
            count += 1
        counts.append(count)
    assert 1 < counts[0] == counts[1] < 25
    assert owner.get_budget().spent == 0


def test_only_a_settled_value_is_readable(owner):
    owner.hold("voided")
    owner.answer_claims(Outcome.REFUSED)
    owner.hold("refunded", partial=b"erased")
    owner.answer_claims(Outcome.REFUSED, is_unsent=True)
    owner.hold("held")
    assert owner.list_debits() == [
        ("held", "held", None),
        ("refunded", "voided", None),
        ("voided", "voided", None),
    ]
    assert not any(plaintext for _, plaintext in listings.iterate_ledger(owner.state, 1, 100))
    assert "erased" not in str(
        list(owner.database.execute("SELECT plaintext, partial FROM partials"))
    )


def test_caps_apply_per_researcher_and_request(owner):
    owner.set_policy(researcher_cap=UNIT, request_cap=2 * UNIT)
    results = [
        owner.hold(f"run-{index}", UNIT, researcher=name) for index, name in enumerate("aabc")
    ]
    assert results == ["held", "researcher_cap", "held", "request_cap"]
    owner.answer_claims(Outcome.REFUSED, is_unsent=True)
    assert owner.hold("again", UNIT, researcher="a") == "held"


def test_named_cap_replaces_the_cap_per_researcher(owner):
    owner.set_policy(researcher_cap=UNIT, **{"named_caps.a": 2 * UNIT})
    owner.set_policy(**{"named_caps.b": 0})
    results = [
        owner.hold(f"run-{index}", UNIT, researcher=name) for index, name in enumerate("aaabcc")
    ]
    assert results == ["held", "held", "researcher_cap", "researcher_cap", "held", "researcher_cap"]
    owner.set_policy(**{"named_caps.b": None})
    assert owner.get_budget().policy.named_caps == {"a": 2 * UNIT}
    assert owner.hold("again", UNIT, researcher="b") == "held"


def test_a_hold_voids_in_its_own_year(owner):
    owner.hold("old", 4 * UNIT)
    owner.apply(commands.OpenYear, 2029)
    assert owner.state.budgets.year == 2027
    owner.open_next_year()
    assert (owner.get_budget().year, owner.get_budget().spent) == (2028, 0)
    owner.answer_claims(Outcome.REFUSED)
    assert (owner.get_budget(2027).spent, owner.get_budget(2028).spent) == (0, 0)


def test_a_new_snapshot_resets_nothing(owner):
    owner.hold("run", UNIT)
    owner.publish_dataset("b", budget=99 * UNIT)
    assert (owner.get_budget().spent, owner.get_budget().policy.budget) == (UNIT, 10 * UNIT)


def test_a_policy_cannot_undercut_what_is_spent(owner):
    owner.hold("run", UNIT)
    assert isinstance(owner.set_policy(budget=UNIT - 1), ConflictError)
    assert isinstance(owner.set_policy(accountant="other"), InvalidRequestError)
    assert isinstance(owner.set_policy(budget=None), InvalidRequestError)
    assert owner.set_policy(budget=UNIT) is None


def test_a_repeated_policy_change_does_not_undo_a_later_one(owner):
    nonce = owner.start_change()
    owner.set_policy(nonce=nonce, budget=20 * UNIT)
    owner.set_policy(budget=5 * UNIT)
    owner.set_policy(nonce=nonce, budget=20 * UNIT)
    assert owner.get_budget().policy.budget == 5 * UNIT


def test_a_delayed_copy_of_a_refused_policy_change_is_refused(owner):
    nonce = owner.start_change()
    owner.hold("run", UNIT)
    assert isinstance(owner.set_policy(nonce=nonce, budget=1), ConflictError)
    owner.answer_claims(Outcome.REFUSED)
    assert isinstance(owner.set_policy(nonce=nonce, budget=1), ConflictError)


def test_a_delayed_policy_change_does_not_undo_a_later_one(owner):
    delayed_nonce = owner.start_change()
    later_nonce = owner.start_change()
    assert owner.set_policy(nonce=later_nonce, budget=5 * UNIT) is None
    assert owner.set_policy(nonce=delayed_nonce, budget=20 * UNIT) == OVERTAKEN
    assert owner.get_budget().policy.budget == 5 * UNIT


def test_only_a_data_owner_gives_a_further_dataset_a_budget(owner):
    labs = "hospital-01/visits_2"
    assert owner.publish_dataset("a", 1000 * UNIT, labs) is None
    assert owner.state.budgets.get_budget(labs).policy.budget == 0
    owner.publish_dataset("b", 1000 * UNIT, labs)
    owner.open_next_year()
    assert owner.state.budgets.get_budget(labs).policy.budget == 0
    assert owner.set_policy(dataset=labs, budget=UNIT) is None
    assert owner.state.budgets.get_budget(labs).policy.budget == UNIT


def test_an_envelope_waits_for_the_receipts_of_its_debit_and_of_the_leader(owner):
    owner.hold("run")
    state = owner.state
    (debit,) = state.debits.outbox.values()

    def list_sendable_positions():
        positions = range(state.ledger.position + 1)
        return [key for key in positions if state.release.build_claim(debit, key, SENDER).partial]

    assert list_sendable_positions() == [debit.position]
    owner.start_session()
    assert list_sendable_positions() == [debit.position + 1]
    assert owner.list_envelopes(b"other process") == {}
    state.begin_epoch(is_history_lost=False)
    assert list_sendable_positions() == []
    assert owner.hold("later") == "not_ready"
