"""What stops a new debit also stops every other way in which a value can leave."""

import datetime

import pytest
from msgspec.structs import replace

from riverbend.owner.state import commands
from riverbend.privacy import pacing
from riverbend.protocol.hub_calls import Outcome
from tests.owner.state_harness import SENDER, UNIT, OwnerHarness, build_identity
from tests.owner.test_pacing import FIRST_DAY, set_day
from tests.owner.test_reuse import EPSILON, deliver_run, get_totals, plan_hold, reserve_run
from tests.owner.unsigned_audit import check_audit

LIMIT_REASONS = {
    "request_cap": "request_cap",
    "researcher_cap": "researcher_cap",
    "named_caps.rika": "researcher_cap",
    "library_cap": "library_cap",
}
REASONS = LIMIT_REASONS | {"expiry": "expired"}


@pytest.fixture
def owner():
    owner = OwnerHarness()
    owner.integrate(shared=True, collaborators="all", expires_on=datetime.date(2027, 1, 3))
    yield owner
    check_audit(owner)


def prohibit_runs(owner, cause):
    if cause == "expiry":
        set_day(owner, 3)
    else:
        assert owner.set_policy(**{cause: 0}) is None


def list_claim_reasons(owner):
    return [claim.partial or claim.decline_reason for claim in owner.list_claims().values()]


def build_early_hold(hold):
    return replace(hold, candidate=commands.Candidate("1", b"", b"", b""))


@pytest.mark.parametrize(("cause", "reason"), REASONS.items())
def test_no_held_envelope_leaves(owner, cause, reason):
    deliver_run(owner, "paid")
    owner.hold("new")
    owner.apply_command(plan_hold(owner, "free"))
    prohibit_runs(owner, cause)
    assert list_claim_reasons(owner) == [reason] * 2


@pytest.mark.parametrize(("cause", "reason"), REASONS.items())
def test_only_a_settled_debit_is_resumed(owner, cause, reason):
    for run_id, outcome in {"settled": Outcome.ACCEPTED, "reserved": Outcome.REFUSED}.items():
        owner.hold(run_id)
        owner.answer_claims(outcome)
    prohibit_runs(owner, cause)
    assert [owner.resume(run_id) for run_id in ("settled", "reserved")] == ["held", reason]
    assert owner.list_envelopes() == {"settled": b"p"}


def test_a_budget_of_zero_stops_the_resumption_of_a_debit_of_last_year(owner):
    owner.integrate()
    owner.hold("run")
    owner.answer_claims(Outcome.REFUSED)
    owner.open_next_year()
    owner.set_policy(budget=0)
    assert owner.resume("run") == "budget_exhausted"


@pytest.mark.parametrize(("cause", "reason"), REASONS.items())
def test_an_early_debit_gets_no_value(owner, cause, reason):
    hold = owner.build_hold("run")
    assert owner.apply_command(build_early_hold(hold)) == "held"
    prohibit_runs(owner, cause)
    assert owner.apply_command(hold) == reason


@pytest.mark.parametrize(("day_index", "expected"), [(2, "held"), (3, "expired")])
def test_a_request_expires_by_the_day_of_the_leader_before_that_is_committed(
    owner, day_index, expected
):
    first, second = owner.build_hold("first"), owner.build_hold("second")
    owner.apply_command(first)
    terms = [replace(hold.terms, day=FIRST_DAY + day_index) for hold in (first, second)]
    resume = commands.Resume(terms[0], first.run, build_identity("rika", b"key"), SENDER)
    results = map(owner.apply_command, (resume, replace(second, terms=terms[1])))
    assert list(results) == [expected] * 2


def test_a_zero_debit_is_not_sent_once_the_request_of_its_draw_is_revoked(owner):
    deliver_run(owner, "first")
    source_request_id = owner.request_id
    owner.integrate(shared=True)
    assert owner.apply_command(plan_hold(owner, "second")) == "held"
    owner.decide(source_request_id, "revoke")
    assert list_claim_reasons(owner) == ["revoked"]
    owner.answer_claims(Outcome.REFUSED)
    assert owner.resume("second") == "revoked"


def test_no_run_takes_over_a_draw_that_a_revoked_request_has_passed_on(owner):
    reserve_run(owner, "first")
    source_request_id = owner.request_id
    owner.integrate(shared=True)
    reserve_run(owner, "second")
    planned = plan_hold(owner, "third")
    owner.decide(source_request_id, "revoke")
    assert owner.apply_command(planned) == "not_ready"
    assert owner.apply_command(plan_hold(owner, "third", partial=b"new")) == "held"
    assert (list_claim_reasons(owner), get_totals(owner)) == ([b"new"], (EPSILON, EPSILON))


@pytest.mark.parametrize("limit", ["daily", "unlocked"])
def test_a_takeover_stays_within_the_paced_limits_of_its_researcher(owner, limit):
    owner.set_policy(budget=10_000 * UNIT, paced_share=UNIT)
    owner.integrate(max_runs=1000, shared=True, paced=True, collaborators=("other",))
    owner.clock = pacing.get_year_start(2027)
    reserve_run(owner, "late")
    if limit == "unlocked":
        owner.set_policy(researcher_cap=UNIT)
    for researcher in ("rika", "other"):
        index = 0
        while owner.hold(f"{researcher}-{index}", EPSILON - 1, researcher) == "held":
            index += 1
    holds = [plan_hold(owner, name, researcher=name) for name in ("other", "rika")]
    assert all(hold.terms.plan.reserved_run_id for hold in holds)
    assert list(map(owner.apply_command, holds)) == ["pace_limit", "held"]
