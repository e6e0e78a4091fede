"""reuse_days lets released values outlast an import, on a state machine without a network."""

from unittest import mock

import pytest
from msgspec.structs import replace

from riverbend.owner.state import commands
from riverbend.owner.state.reuse import ReuseRule
from riverbend.privacy.pacing import MILLISECONDS_PER_DAY, get_year_start
from riverbend.system.errors import RiverbendError
from tests.owner.state_harness import OwnerHarness
from tests.owner.test_exclusion_rollbacks import exclude_patient
from tests.owner.test_reuse import EPSILON, deliver_run
from tests.owner.unsigned_audit import check_audit


def start_day(owner, day_of_year):
    owner.clock = get_year_start(2027) + day_of_year * MILLISECONDS_PER_DAY
    owner.apply(commands.SetDay, owner.state.budgets.day, owner.clock // MILLISECONDS_PER_DAY)


def create_owner(**fields):
    """Return a hospital that has released a value on day 1, and has imported since."""
    owner = OwnerHarness()
    owner.integrate(collaborators=("other",), **fields)
    start_day(owner, 1)
    source = deliver_run(owner, "source")
    owner.publish_dataset("b")
    return owner, source


def plan_earlier_hold(owner, run_id, epsilon=EPSILON, **fields):
    hold, rule = owner.build_hold(run_id, epsilon, **fields), owner.state.release
    plan = rule.reuse.plan_from_earlier_import(hold.terms, {}, b"", rule.get_day(hold.terms), 8)
    terms = replace(hold.terms, plan=plan)
    return plan and replace(hold, terms=terms, publication_id=plan.publication_id)


def test_a_value_is_free_until_its_last_day():
    owner, source = create_owner(reuse_days=3)
    for day, run_id in enumerate("abc", 1):
        start_day(owner, day)
        owner.publish_dataset("c")
        assert owner.apply_command(plan_earlier_hold(owner, run_id)) == "held"
        owner.answer_claims(run_id=run_id)
        entry = owner.state.debits.find_debit(run_id).entry
        assert (entry.charge, entry.options.reused_run_ids) == (0, ("source",))
        assert entry.publication_id == source.publication_id
    assert not plan_earlier_hold(owner, "precise", 2 * EPSILON)
    assert not plan_earlier_hold(owner, "foreign", researcher="other")
    start_day(owner, 4)
    assert not plan_earlier_hold(owner, "late")
    assert owner.get_budget().spent == source.charge
    check_audit(owner)


@pytest.mark.parametrize(
    ("event", "audit_message"),
    [
        ("no reuse_days", "beyond the request's reuse_days"),
        ("expiry", "beyond the request's reuse_days"),
        ("new draw", "beyond the request's reuse_days"),
        ("exclusion", "precedes an exclusion"),
    ],
)
def test_the_log_and_the_audit_refuse_any_other_use_of_a_replaced_import(event, audit_message):
    owner, source = create_owner(**{} if event == "no reuse_days" else {"reuse_days": 3})
    plan = commands.ReusePlan(EPSILON * (event == "new draw"), ("source",))
    if event == "expiry":
        start_day(owner, 4)
    elif event == "exclusion":
        exclude_patient(owner, 1)
    assert bool(plan_earlier_hold(owner, "run")) == (event == "new draw")
    hold = owner.build_hold("run")
    hold = replace(hold, terms=replace(hold.terms, plan=plan), publication_id=source.publication_id)
    assert owner.apply_command(hold) == "not_ready"
    with mock.patch.object(ReuseRule, "may_outlast_import", lambda *_: True):
        assert owner.apply_command(hold) == "held"
    with pytest.raises(RiverbendError, match=audit_message):
        check_audit(owner)


def test_a_value_of_an_import_after_the_exclusion_is_reused():
    owner, _ = create_owner(reuse_days=3)
    exclude_patient(owner, 1)
    owner.publish_dataset("c")
    deliver_run(owner, "later")
    owner.publish_dataset("d")
    assert plan_earlier_hold(owner.copy(), "run").terms.plan.reused_run_ids == ("later",)
    owner.decide(owner.request_id, "revoke")
    assert not plan_earlier_hold(owner, "run")
