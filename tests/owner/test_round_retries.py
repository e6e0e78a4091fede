"""A round of a fit and its retry have at most one value at a hospital, in either order."""

import pytest
from msgspec.structs import replace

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
