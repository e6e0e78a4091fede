"""reuse_days lets released values outlast an import, on a state machine without a network."""

import os
from unittest import mock

import pytest
from msgspec.structs import replace

from riverbend.owner.state import commands
from riverbend.owner.state.reuse import ReuseRule
from riverbend.privacy.pacing import MILLISECONDS_PER_DAY, get_year_start
from riverbend.protocol.exclusion_calls import compute_list_version
from riverbend.system.errors import RiverbendError
from tests.owner.state_harness import DATASET, OPERATOR, OwnerHarness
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


def get_list_version(owner):
    return compute_list_version(owner.state.exclusions.find_index(DATASET).part_ids)


def publish_with_list(owner, snapshot_id, exclusion_version):
    current = owner.state.governance.datasets[DATASET]
    publication = current._replace(publication_id=os.urandom(8).hex(), snapshot_id=snapshot_id)
    fields = (publication, 0, exclusion_version)
    return owner.make_change(commands.PublishDataset, OPERATOR, None, *fields)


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
    publish_with_list(owner, "c", get_list_version(owner))
    deliver_run(owner, "later")
    publish_with_list(owner, "d", get_list_version(owner))
    assert plan_earlier_hold(owner.copy(), "run").terms.plan.reused_run_ids == ("later",)
    owner.decide(owner.request_id, "revoke")
    assert not plan_earlier_hold(owner, "run")


def test_a_republication_does_not_undo_an_exclusion():
    owner, _ = create_owner(reuse_days=3)
    exclude_patient(owner, 1)
    assert owner.publish_dataset("b") is None
    deliver_run(owner, "republished")
    assert publish_with_list(owner, "c", get_list_version(owner)) is None
    assert not plan_earlier_hold(owner, "run")
    check_audit(owner)


def test_the_log_refuses_a_publication_that_an_exclusion_has_overtaken():
    owner, _ = create_owner(reuse_days=3)
    exclude_patient(owner, 1)
    version = get_list_version(owner)
    exclude_patient(owner, 2)
    assert "not written with the current list" in str(publish_with_list(owner, "c", version))
    assert owner.state.governance.datasets[DATASET].snapshot_id == "b"


@pytest.mark.parametrize("day", [4, 100, 201])
def test_a_leader_clock_that_is_ahead_does_not_extend_reuse_days(day):
    owner = OwnerHarness()
    owner.integrate(reuse_days=3)
    start_day(owner, 1)
    owner.clock += 200 * MILLISECONDS_PER_DAY
    deliver_run(owner, "source")
    owner.publish_dataset("b")
    start_day(owner, 3)
    hold = plan_earlier_hold(owner, "run")
    assert hold
    start_day(owner, day)
    assert not plan_earlier_hold(owner, "run")
    assert owner.apply_command(hold) == "not_ready"
    with mock.patch.object(ReuseRule, "may_outlast_import", lambda *_: True):
        assert owner.apply_command(hold) == "held"
    with pytest.raises(RiverbendError, match="beyond the request's reuse_days"):
        check_audit(owner)
