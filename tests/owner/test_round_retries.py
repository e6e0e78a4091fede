"""A round of a fit and its retry have at most one value at a hospital, in either order."""

import contextlib
import functools
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from riverbend.audit.lines import ViolationError
from riverbend.audit.rules import LedgerRules
from riverbend.model.design import FIT_ID, FIT_ROUND
from riverbend.owner.state.debits import Debits
from riverbend.protocol.documents import compute_run_id
from riverbend.protocol.hub_calls import Outcome
from tests.owner.state_harness import OwnerHarness


def hold_round(owner, run_id, **fields):
    hold = owner.build_hold(run_id, partial=run_id.encode())
    return owner.apply_command(replace(hold, terms=replace(hold.terms, **fields)))


@pytest.mark.parametrize(("first", "second"), [("2", "2/retry"), ("2/retry", "2")])
@pytest.mark.parametrize(
    ("verdict", "expected"),
    [
        (None, "not_ready"),
        ((Outcome.ACCEPTED, False), "already_answered"),
        ((Outcome.REFUSED, False), "already_answered"),
        ((Outcome.REFUSED, True), "held"),
    ],
)
def test_other_run_of_a_round_is_debited_only_after_a_refund(first, second, verdict, expected):
    owner = OwnerHarness()
    owner.integrate()
    assert owner.hold("1") == "held"
    assert hold_round(owner, first, previous_run_id="1", alternate_run_id=second) == "held"
    if verdict:
        owner.answer_claims(*verdict, run_id=first)
    assert hold_round(owner, second, previous_run_id="1", alternate_run_id=first) == expected


def test_round_follows_the_retry_of_the_previous_one():
    owner, fields = OwnerHarness(), {"previous_run_id": "2", "previous_retry_id": "2/retry"}
    owner.integrate()
    assert owner.hold("1") == "held"
    assert hold_round(owner, "3", **fields) == "invalid_run"
    assert hold_round(owner, "2/retry", previous_run_id="1", alternate_run_id="2") == "held"
    assert hold_round(owner, "3", **fields) == "held"


def test_round_is_declined_if_a_restore_may_have_lost_the_debit_of_its_other_run(monkeypatch):
    owner = OwnerHarness()
    owner.integrate()
    assert owner.hold("1") == "held"
    monkeypatch.setattr(Debits, "may_have_lost_debit", lambda _, run_id: run_id == "2")
    assert hold_round(owner, "2/retry", previous_run_id="1", alternate_run_id="2") == "restored"


@pytest.mark.parametrize(
    ("key", "states", "is_valid"),
    [
        ("fit/2/retry", {"fit/1": "settled"}, True),
        ("fit/2/retry", {"fit/1": "settled", "fit/2": "refunded"}, True),
        ("fit/2/retry", {"fit/1": "settled", "fit/2": "settled"}, False),
        ("fit/2/retry", {"fit/1": "settled", "fit/2": "reserved"}, False),
        ("fit/2", {"fit/1": "settled", "fit/2/retry": "held"}, False),
        ("fit/2", {}, False),
        ("other", {"fit/1": "settled"}, False),
    ],
)
def test_audit_accepts_one_value_of_a_round_after_the_previous_one(key, states, is_valid):
    compute_id = functools.partial(compute_run_id, "rika", "request")
    debits = {compute_id(name): SimpleNamespace(state=state) for name, state in states.items()}
    entry = SimpleNamespace(
        run_id=compute_id(key),
        researcher="rika",
        request_id="request",
        parameters={FIT_ID: "fit", FIT_ROUND: "2"},
        epsilon=2,
    )
    with contextlib.nullcontext() if is_valid else pytest.raises(ViolationError, match="or skips"):
        LedgerRules._check_round(SimpleNamespace(_debits=debits), entry, [1, 2])
