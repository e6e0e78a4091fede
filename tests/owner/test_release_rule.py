import pytest

from riverbend import ConflictError, InvalidRequestError, PermissionDeniedError
from riverbend.owner.state import commands
from riverbend.protocol.hub_calls import Answer, Outcome
from riverbend.protocol.ledger import Policy, ReceiptDocument, ZcdpMove
from riverbend.protocol.owner_calls import ListDebits
from tests.owner.state_harness import DATASET, UNIT, OwnerHarness, wrap_document


@pytest.fixture
def owner():
    harness = OwnerHarness()
    harness.integrate()
    return harness


def list_debits(owner):
    rows = owner.state.debits.list_debits(ListDebits(DATASET, None, None, None, 100))
    return [(row.hold.run_id, row.state, row.plaintext) for row in rows]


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
    assert owner.hold("run", partial=b"second") == "held"
    assert list(owner.list_claims().values()) == [Answer("run", partial=b"first")]
    assert owner.get_budget().spent == UNIT // 10


@pytest.mark.parametrize("outcome", [Outcome.ACCEPTED, Outcome.REFUSED, Outcome.UNKNOWN_RUN])
def test_an_answered_run_is_never_debited_again(owner, outcome):
    owner.hold("run")
    owner.answer_claims(outcome)
    assert owner.hold("run") == "already_answered"
    assert owner.list_claims() == {}
    assert owner.get_budget().spent == (0 if outcome == Outcome.REFUSED else UNIT // 10)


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


def test_strict_release_sends_the_partial_only_after_settlement(owner):
    owner.set_policy(escrow_allowance=0)
    assert owner.hold("run", allows_strict=False) == "held"
    assert list(owner.list_claims().values()) == [Answer("run")]
    owner.answer_claims()
    assert list(owner.list_claims().values()) == [Answer("run", partial=b"p")]
    owner.answer_claims(Outcome.REFUSED)
    assert owner.list_claims() == {}
    assert list_debits(owner) == [("run", "settled", None)]
    owner.apply(commands.Settle, [], 0, [], None, [*owner.state.debits.refused_senders.items()])
    assert list_debits(owner) == [("run", "settled", b"plaintext-p")]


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


def test_voided_escrow_stays_in_the_allowance(owner):
    owner.set_policy(escrow_allowance=UNIT)
    assert owner.hold("first", 6 * UNIT // 10, allows_strict=False) == "held"
    assert owner.hold("second", 6 * UNIT // 10, allows_strict=False) == "escrow_full"
    owner.answer_claims(Outcome.REFUSED)
    assert owner.hold("second", 6 * UNIT // 10, allows_strict=False) == "held"
    assert list(owner.list_claims().values()) == [Answer("second")]


def test_only_a_settled_value_is_readable(owner):
    owner.hold("voided")
    owner.answer_claims(Outcome.REFUSED)
    owner.hold("held")
    assert list_debits(owner) == [("held", "held", None), ("voided", "voided", None)]
    assert not any(plaintext for _, plaintext in owner.state.debits.read_ledger(1, 100))
    assert owner.database.execute("SELECT COUNT(*) FROM plaintexts").fetchone() == (1,)


def test_caps_apply_per_researcher_and_request(owner):
    owner.set_policy(researcher_cap=UNIT, request_cap=2 * UNIT, escrow_allowance=0)
    results = [
        owner.hold(f"run-{index}", UNIT, researcher=name) for index, name in enumerate("aabc")
    ]
    assert results == ["held", "researcher_cap", "held", "request_cap"]
    owner.answer_claims(Outcome.REFUSED)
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
    owner.apply(commands.OpenYear, 2028)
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
    assert isinstance(owner.set_policy(nonce=delayed_nonce, budget=20 * UNIT), ConflictError)
    assert owner.get_budget().policy.budget == 5 * UNIT


def test_recovery_restores_debits_blocks_and_policy_once(owner):
    restored = owner.copy()
    restored.request_id = owner.request_id
    position = owner.state.ledger.position
    owner.hold("run", UNIT)
    owner.set_policy(budget=2 * UNIT)
    owner.decide(owner.request_id, "revoke")
    records = [record for _, record in owner.state.ledger.list_reported_records(position, 100)]
    for _ in range(2):
        restored.apply(commands.RecoverRecords, records)
    assert (restored.get_budget().spent, restored.get_budget().policy.budget) == (UNIT, 2 * UNIT)
    assert list(restored.list_claims().values()) == [Answer("run", decline_reason="restored")]
    assert restored.hold("other") == "revoked"


def test_changes_since_a_restore_apply_on_top_of_the_recovered_policy(owner):
    restored = owner.copy()
    position = owner.state.ledger.position
    owner.clock = 5
    owner.hold("run", UNIT)
    owner.set_policy(budget=2 * UNIT, researcher_cap=UNIT)
    records = [record for _, record in owner.state.ledger.list_reported_records(position, 100)]
    receipt = ReceiptDocument(
        position=owner.state.ledger.position,
        record_hash=owner.state.ledger.record_hash,
        records=records,
    )
    moved = Policy(2 * UNIT, "zcdp", None, 3, UNIT, zcdp_move=ZcdpMove(UNIT, UNIT, UNIT))
    # A change applies as a whole, or else not at all: the recovered debit exceeds a budget of 1.
    for changes, expected_policy in [({}, moved), ({"budget": 1}, owner.get_budget().policy)]:
        copy = restored.copy()
        assert copy.set_policy(request_cap=3, accountant="zcdp", **changes) is None
        for _ in range(2):
            copy.apply(commands.RecoverRecords, records)
            copy.apply(commands.FinishRecovery, wrap_document(receipt), position)
        assert copy.get_budget().policy == expected_policy
        assert copy.get_budget().spent == UNIT


@pytest.mark.parametrize("epsilon", [UNIT // 10, 2 * UNIT], ids=["escrow", "strict"])
def test_receipted_debit_supersedes_a_restored_debit_with_another_value(owner, epsilon):
    restored = owner.copy()
    restored.request_id = owner.request_id
    position = owner.state.ledger.position
    owner.hold("run", epsilon, partial=b"released")
    restored.hold("run", epsilon, partial=b"uncommitted")
    records = [record for _, record in owner.state.ledger.list_reported_records(position, 100)]
    for _ in range(2):
        restored.apply(commands.RecoverRecords, records)
    assert list(restored.list_claims().values()) == [Answer("run", decline_reason="restored")]
    restored.answer_claims()
    assert list_debits(restored) == [("run", "settled", None)]
    assert (restored.get_budget().spent, restored.get_budget().held) == (epsilon, 0)
    assert restored.state.governance.requests[owner.request_id, DATASET].debit_count == 1
    restored.state.flush()
    assert b"plaintext-uncommitted".hex().upper() not in "".join(restored.database.iterdump())
    # A second restore, to the first branch, replays these records and must keep the released value.
    records = [record for _, record in restored.state.ledger.list_reported_records(position, 100)]
    assert [b"HoldEntry" in record for record in records].count(True) == 1
    owner.apply(commands.RecoverRecords, records[:1])
    assert list_debits(owner) == [("run", "held", None)]
    owner.answer_claims()
    assert list_debits(owner) == [("run", "settled", b"plaintext-released")]


@pytest.mark.parametrize("accountants", [("basic", "zcdp"), ("zcdp", "basic")])
def test_receipted_debit_supersedes_an_equal_value_under_another_accountant(owner, accountants):
    owner.set_policy(accountant=accountants[0])
    restored = owner.copy()
    restored.request_id = owner.request_id
    position = owner.state.ledger.position
    owner.set_policy(accountant=accountants[1])
    assert restored.hold("run") == owner.hold("run") == "held"
    records = [record for _, record in owner.state.ledger.list_reported_records(position, 100)]
    restored.apply(commands.RecoverRecords, records)
    restored.answer_claims()
    budget, expected = restored.get_budget(), owner.get_budget()
    assert (budget.policy, budget.spent) == (expected.policy, expected.spent)


@pytest.mark.parametrize("epsilon", [UNIT // 10, 2 * UNIT], ids=["escrow", "strict"])
def test_restored_debit_without_a_receipt_is_not_released_beyond_the_budget(owner, epsilon):
    owner.set_policy(budget=epsilon, escrow_allowance=UNIT // 10)
    restored = owner.copy()
    restored.request_id = owner.request_id
    position = owner.state.ledger.position
    # The backup has an uncommitted hold. The lost history spent the budget on another run.
    assert restored.hold("uncommitted", epsilon) == owner.hold("released", epsilon) == "held"
    records = [record for _, record in owner.state.ledger.list_reported_records(position, 100)]
    receipt = ReceiptDocument(
        position=owner.state.ledger.position,
        record_hash=owner.state.ledger.record_hash,
        records=records,
    )
    restored.apply(commands.RecoverRecords, records)
    restored.apply(commands.FinishRecovery, wrap_document(receipt), position)
    assert list(restored.list_claims().values()) == [
        Answer(run_id, decline_reason="restored") for run_id in ("uncommitted", "released")
    ]
