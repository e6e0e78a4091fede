"""What becomes of a debit: no charge on a guess, no refund of a sent envelope, one value."""

import hashlib

import pytest

from riverbend import ConflictError
from riverbend.node.store import StoreRevocations
from riverbend.owner.state import commands
from riverbend.protocol.closures import ClosureDocument, RunRecord
from riverbend.protocol.documents import RunDocument
from riverbend.protocol.hub_calls import Answer, Outcome
from riverbend.transport.identity import RevocationList
from tests.owner.state_harness import DATASET, SENDER, UNIT, OwnerHarness, build_run, wrap_document
from tests.owner.unsigned_audit import check_audit

DEBIT_OUTCOMES = {"held": None, "settled": Outcome.ACCEPTED, "reserved": Outcome.INTERRUPTED}


@pytest.fixture
def owner():
    harness = OwnerHarness()
    harness.integrate()
    return harness


def hold_debit(owner, state="held", run_id="run", run=None):
    """Bring a new debit of UNIT into state, and return its position."""
    assert owner.hold(run_id, UNIT, run=run) == "held"
    position = owner.state.ledger.position
    if DEBIT_OUTCOMES[state]:
        owner.answer_claims(DEBIT_OUTCOMES[state])
    return position


def get_totals(owner):
    budget = owner.get_budget()
    return budget.spent, budget.held, budget.reserved


def test_only_the_sender_gets_the_reserve_back_and_only_once(owner):
    position = hold_debit(owner)
    owner.settle(unsent_envelopes=[(position, SENDER)])
    assert get_totals(owner) == (UNIT, UNIT, 0)
    owner.settle(verdicts={position: False}, unsent_envelopes=[(position, b"other")])
    assert get_totals(owner) == (0, 0, UNIT)
    restarted = owner.copy()
    for _ in range(2):
        restarted.settle(unsent_envelopes=[(position, SENDER)] * 2)
        assert get_totals(restarted) == (0, 0, 0)
    check_audit(restarted)


@pytest.mark.parametrize("state", DEBIT_OUTCOMES)
def test_an_envelope_that_another_leader_took_over_counts_as_sent(owner, state):
    hold_debit(owner, state)
    assert owner.resume("run", b"other") == "held"
    owner.answer_claims(Outcome.REFUSED, is_unsent=True)
    assert get_totals(owner) == ((UNIT, 0, 0) if state == "settled" else (0, 0, UNIT))


def test_an_envelope_that_its_own_sender_resumed_is_still_refunded(owner):
    hold_debit(owner)
    assert owner.resume("run") == "held"
    owner.answer_claims(Outcome.REFUSED, is_unsent=True)
    assert get_totals(owner) == (0, 0, 0)


@pytest.mark.parametrize("state", ["held", "reserved"])
def test_an_envelope_that_a_lost_history_may_have_sent_counts_as_sent(owner, state):
    position = hold_debit(owner, state)
    owner.state.begin_epoch(is_history_lost=False)
    owner = owner.copy()
    owner.start_session()
    owner.settle(verdicts={position: False}, unsent_envelopes=[(position, SENDER)])
    assert get_totals(owner) == (0, 0, UNIT)


def test_the_replies_to_an_earlier_session_are_ignored(owner):
    position, session_id = hold_debit(owner), owner.state.session_id
    owner.start_session()
    assert isinstance(owner.apply(commands.Settle, session_id, [(position, False)]), ConflictError)
    assert owner.get_debit_state("run") == "held"


@pytest.mark.parametrize("state", DEBIT_OUTCOMES)
def test_a_resumed_run_gets_the_stored_partial_under_the_same_debit(owner, state):
    owner.set_policy(budget=UNIT)
    hold_debit(owner, state)
    assert owner.resume("run", b"other", partial=b"second") == "held"
    owner = owner.copy()
    assert owner.list_envelopes(b"other") == {"run": b"p"}
    owner.answer_claims()
    assert get_totals(owner) == (UNIT, 0, 0)
    assert (owner.list_debits(), owner.list_claims()) == ([("run", "settled", b"plaintext-p")], {})
    check_audit(owner)


def test_a_refunded_partial_is_never_sent(owner):
    hold_debit(owner)
    owner.answer_claims(Outcome.REFUSED, is_unsent=True)
    assert owner.resume("run", partial=b"p") == "already_answered"
    assert owner.list_claims() == {}
    assert not owner.state.release.build_run_record(owner.state.debits.find_debit("run")).partials


@pytest.mark.parametrize("state", DEBIT_OUTCOMES)
def test_a_revoked_partial_is_never_sent(owner, state):
    hold_debit(owner, state)
    assert owner.resume("run") == "held"
    owner.decide(owner.request_id, "revoke")
    assert list(owner.list_claims().values()) == [Answer("run", "revoked")]
    assert owner.resume("run") == "revoked"


def test_a_resumed_run_must_be_the_debited_one_and_have_an_unrevoked_signer(owner):
    hold_debit(owner, "reserved")
    assert owner.resume("run", run=build_run("other question")) == "already_answered"
    owner.apply_command(StoreRevocations(RevocationList(1, frozenset(["1"]), b"pem")))
    assert owner.resume("run") == "invalid_run"
    assert owner.list_claims() == {}


@pytest.mark.parametrize("state", DEBIT_OUTCOMES)
def test_only_a_settled_partial_is_returned_to_the_hub(owner, state):
    hold_debit(owner, state)
    record = owner.state.release.build_run_record(owner.state.debits.find_debit("run"))
    assert (record.run, record.partials) == (build_run("run"), [b"p"] * (state == "settled"))


@pytest.mark.parametrize("state", DEBIT_OUTCOMES)
@pytest.mark.parametrize(
    ("answers", "expected"),
    [
        ([("delivered", b"hash-p")], "settled"),
        ([("deadline", b"")], "reserved"),
        ([("delivered", b"hash-other")], "reserved"),
        ([("delivered", b"hash-p"), ("deadline", b"")], "settled"),
        ([("deadline", b""), ("delivered", b"hash-p"), ("deadline", b"")], "settled"),
    ],
)
def test_a_debit_is_charged_exactly_if_a_closure_lists_it(owner, state, answers, expected):
    document = RunDocument(
        researcher="rika",
        request_id=owner.request_id,
        idempotency_key="key",
        parameters={},
        datasets=(DATASET,),
        epsilon=UNIT,
        deadline_milliseconds=1,
        partial_key=bytes(32),
    )
    run, run_id = wrap_document(document), document.compute_id()
    hold_debit(owner, state, run_id, run)
    for answer, commitment in answers:
        closure = ClosureDocument(
            run_id=run_id,
            generation=len(answer),
            run_digest=hashlib.sha256(run.payload).digest(),
            admitted_at=0,
            is_resumed=False,
            answers=[answer],
            commitments=[commitment],
            publication_ids=[""],
        )
        owner.settle(run_records={run_id: RunRecord(run, wrap_document(closure))})
    assert get_totals(owner) == ((UNIT, 0, 0) if expected == "settled" else (0, 0, UNIT))
    assert owner.state.debits.run_records.list_incomplete_ids(0) == []
    check_audit(owner)
