"""A known loss of both copies of a ledger is a refusal, and never a fresh budget."""

import random

import pytest

from riverbend import ConflictError, PermissionDeniedError
from riverbend.owner.state import commands, recovery
from riverbend.owner.state.release import ReleaseRule
from riverbend.privacy.pacing import MILLISECONDS_PER_DAY, get_year_start
from riverbend.protocol.ledger import LossEntry
from tests.owner.restore_harness import RestoreHarness
from tests.owner.state_harness import (
    DATA_OWNER,
    DATASET,
    SENDER,
    UNIT,
    OwnerHarness,
    build_identity,
)
from tests.owner.test_repeated_restores import check_restore, run_interrupted_session
from tests.owner.test_zcdp_move import PATIENT_COUNT, count_admitted_runs
from tests.owner.unsigned_audit import check_audit


@pytest.fixture
def harness():
    return RestoreHarness()


def lose_both_copies(harness, is_history_lost=True, copy_state="lost"):
    """Release UNIT, restore both sides to the time before, and list DATA_OWNER again."""
    backup, hub_backup = harness.owner.copy(), list(harness.receipts)
    harness.release_partial("released", UNIT)
    harness.restore_hub(hub_backup, copy_state)
    harness.restore_hospital(backup, is_history_lost)
    harness.run_session()
    harness.owner.set_data_owner(*DATA_OWNER)


@pytest.mark.parametrize(
    ("is_history_lost", "copy_state"),
    [
        (True, "lost"),
        (True, "rebooted"),
        (False, "lost"),
        pytest.param(
            False,
            "rebooted",
            marks=pytest.mark.xfail(
                strict=True, raises=AssertionError, reason="every disk is as after a power loss"
            ),
        ),
    ],
)
def test_restores_of_both_groups_at_once_free_no_budget(harness, is_history_lost, copy_state):
    lose_both_copies(harness, is_history_lost, copy_state)
    owner = harness.owner
    owner.set_policy(budget=10 * UNIT)
    owner.publish_dataset("b")
    assert owner.hold("run") == "budget_unconfirmed"
    assert isinstance(owner.confirm_budget(9 * UNIT, ("op", b"key")), PermissionDeniedError)
    assert isinstance(owner.confirm_budget(10 * UNIT + 1), ConflictError)
    assert owner.confirm_budget(9 * UNIT) is None
    assert isinstance(owner.confirm_budget(UNIT), ConflictError)
    assert owner.hold("run") == "needs_approval"
    owner.decide(owner.request_id, "approve")
    assert [owner.hold(str(index), UNIT) for index in range(10)].count("held") == 9
    check_audit(owner)


@pytest.mark.parametrize(
    "is_known_to_hub",
    [
        True,
        pytest.param(
            False,
            marks=pytest.mark.xfail(
                strict=True, raises=AssertionError, reason="no disk has a trace of the run"
            ),
        ),
    ],
)
def test_a_run_whose_debit_both_copies_lost_gets_no_second_partial(harness, is_known_to_hub):
    backup = harness.owner.copy()
    harness.open_run_ids = [*map(str, range(2000)), "released"] * is_known_to_hub
    lose_both_copies(harness)
    harness.owner.confirm_budget(9 * UNIT)
    harness.owner.decide(harness.owner.request_id, "approve")
    harness.open_run_ids = ["new"]
    check_restore(harness, backup)
    harness.owner.publish_dataset("b")
    assert harness.owner.hold("new") == "held"
    assert harness.owner.hold("released", partial=b"other") == "restored"


def test_a_data_owner_whose_removal_both_copies_lost_grants_nothing(harness):
    deputy = ("deputy", b"deputy-key")
    harness.owner.set_data_owner(*deputy)
    lose_both_copies(harness)
    owner = harness.owner
    for result in (
        owner.confirm_budget(UNIT, deputy),
        owner.set_policy(data_owner=deputy, budget=99 * UNIT),
        owner.decide(owner.request_id, "approve", deputy),
    ):
        assert isinstance(result, PermissionDeniedError)
    owner.decide(owner.request_id, "revoke", deputy)
    assert owner.hold("run") == "revoked"
    check_audit(owner)


def test_a_power_loss_of_both_groups_stops_nothing(harness):
    harness.owner.hold("run")
    harness.restore_hub(harness.receipts, "rebooted")
    harness.reboot_hospital()
    harness.run_session()
    assert (harness.owner.list_envelopes(), harness.owner.hold("next")) == ({"run": b"p"}, "held")


@pytest.mark.parametrize("rolled_back_side", ["hospital", "hub"])
def test_a_rollback_that_the_other_side_can_see_after_its_reboot_is_a_loss(
    harness, rolled_back_side
):
    backup, hub_backup = harness.owner.copy(), list(harness.receipts)
    harness.release_partial("released", UNIT)
    harness.restore_hub(hub_backup if rolled_back_side == "hub" else harness.receipts, "rebooted")
    harness.restore_hospital(harness.owner if rolled_back_side == "hub" else backup, False)
    harness.run_session()
    assert harness.owner.get_budget().spent == UNIT
    assert harness.owner.hold("run") == "budget_unconfirmed"


@pytest.mark.parametrize("own_debit_count", [1, 9], ids=["hub is longer", "hospital is longer"])
@pytest.mark.parametrize("revoking_side", ["hospital", "hub"])
def test_the_debits_and_blocks_of_both_copies_are_kept(harness, own_debit_count, revoking_side):
    backup = harness.owner.copy()
    for index in range(own_debit_count):
        backup.hold(f"own-{index}")
    backup.settle(receipted_position=backup.state.ledger.position)
    for index in range(3):
        harness.release_partial(f"other-{index}")
    (backup if revoking_side == "hospital" else harness.owner).decide("revoked", "revoke")
    harness.send_receipts()
    harness.restore_hub(harness.receipts)
    harness.restore_hospital(backup)
    harness.run_session()
    owner = harness.owner
    assert owner.get_budget().spent == (own_debit_count + 3) * UNIT // 10
    assert owner.state.governance.requests["revoked", DATASET].block_position
    assert owner.list_envelopes() == {}
    check_restore(harness, backup)


def test_a_hub_cannot_take_debits_back_with_a_discarded_history(harness):
    backup, hub_backup = harness.owner.copy(), list(harness.receipts)
    for _ in range(9):
        harness.run_session()
    discarded_receipts = harness.receipts
    harness.restore_hub(hub_backup, "confirmed")
    harness.restore_hospital(backup)
    harness.run_session()
    harness.release_partial("released", UNIT)
    harness.restore_hub(discarded_receipts, "confirmed")
    harness.run_session()
    assert harness.owner.get_budget().spent == UNIT


def test_two_groups_that_run_as_one_hospital_share_its_budget(harness):
    harness.owner.set_policy(budget=UNIT)
    harness.send_receipts()
    first_group = harness.owner
    harness.reboot_hospital()
    harness.run_session()
    harness.release_partial("released", UNIT)
    harness.owner = first_group
    harness.run_session()
    assert harness.owner.hold("other", UNIT) == "budget_exhausted"


@pytest.mark.parametrize("evidence", [None, "own disks", "hub", "roster"])
def test_empty_disks_on_both_sides_get_a_budget_only_without_evidence_of_a_loss(harness, evidence):
    harness.restore_hub([], "lost" if evidence == "hub" else "new")
    harness.origins = [harness.owner.state.ledger.find_origin()] * (evidence == "roster")
    harness.restore_hospital(OwnerHarness.create_empty(), evidence == "own disks")
    harness.run_session()
    owner = harness.owner
    owner.apply(commands.OpenYear, 2027)
    owner.set_data_owner(*DATA_OWNER)
    owner.publish_dataset("a")
    owner.integrate()
    if evidence:
        assert owner.hold("run") == "budget_unconfirmed"
        owner.confirm_budget(UNIT)
    harness.run_session()
    assert owner.hold("run") == "held"
    check_audit(owner)


def test_a_statement_about_the_year_of_the_backup_frees_no_later_year(harness):
    harness.year = 2028
    lose_both_copies(harness)
    owner = harness.owner
    owner.decide(owner.request_id, "approve")
    for _ in (2027, 2028):
        assert owner.hold("run") == "budget_unconfirmed"
        assert owner.confirm_budget(0) is None
        owner.open_next_year()
    assert owner.hold("run") == "held"
    check_audit(owner)


@pytest.mark.parametrize(
    ("loss_day", "opening_day", "is_manual", "expected"),
    [
        (-17, 9, True, "budget_unconfirmed"),
        (-3, 9, False, "budget_unconfirmed"),
        (-17, 0, False, "held"),
        (-17, 9, False, "held"),
    ],
)
def test_a_year_needs_confirmation_unless_the_uptime_shows_that_the_loss_preceded_it(
    harness, loss_day, opening_day, is_manual, expected
):
    """The clocks show 2027 at the loss. Only the last two cases have 17 days of uptime after it."""
    year_start = get_year_start(2028)
    harness.owner.apply(commands.AdvanceClock, year_start + loss_day * MILLISECONDS_PER_DAY)
    lose_both_copies(harness)
    owner = harness.owner
    owner.decide(owner.request_id, "approve")
    owner.confirm_budget(UNIT)
    if expected == "held":
        owner.apply(commands.AdvanceClock, year_start)
    owner.clock = year_start + opening_day * MILLISECONDS_PER_DAY
    if is_manual:
        owner.make_change(commands.OpenYearManually, build_identity(*DATA_OWNER), None, 2028)
    else:
        owner.apply(commands.OpenYear, 2028)
    assert (owner.state.budgets.year, owner.hold("run")) == (2028, expected)
    check_audit(owner)


def test_the_slow_clock_that_opens_a_year_manually_does_not_date_a_loss(harness):
    year_start, hour = get_year_start(2028), MILLISECONDS_PER_DAY // 24
    harness.owner.apply(commands.AdvanceClock, year_start - 17 * MILLISECONDS_PER_DAY)
    lose_both_copies(harness)
    owner = harness.owner
    owner.decide(owner.request_id, "approve")
    owner.confirm_budget(UNIT)
    owner.apply(commands.AdvanceClock, owner.state.budgets.elapsed_until + 2 * hour)
    owner.clock = year_start + hour // 6
    owner.make_change(commands.OpenYearManually, build_identity(*DATA_OWNER), None, 2028)
    assert (owner.state.budgets.year, owner.hold("run")) == (2028, "budget_unconfirmed")
    assert owner.confirm_budget(UNIT) is None
    assert owner.hold("run") == "held"
    check_audit(owner)


def test_the_opening_of_the_first_year_is_no_uptime_since_a_loss():
    owner = OwnerHarness.create_empty()
    owner.apply(commands.StartSession, b"first", bytes(32), LossEntry(2027))
    owner.start_session()
    owner.clock = get_year_start(2028) - 4 * MILLISECONDS_PER_DAY
    owner.apply(commands.OpenYear, 2027)
    owner.set_data_owner(*DATA_OWNER)
    owner.publish_dataset("a")
    assert owner.confirm_budget(UNIT) is None
    owner.clock = get_year_start(2028) + 4 * MILLISECONDS_PER_DAY
    owner.apply(commands.OpenYear, 2028)
    assert (owner.state.budgets.year, owner.state.budgets.needs_confirmation(DATASET)) == (
        2028,
        True,
    )


@pytest.mark.parametrize(("own_state", "expected"), [("rebooted", False), ("lost", True)])
def test_a_power_loss_gives_up_no_receipted_record_for_a_longer_backup(own_state, expected):
    copies = recovery.Copies(own_state, 5, 5, "lost", hub_position=9, common_position=2)
    assert recovery.is_double_loss(copies)
    assert recovery.should_adopt(copies) == expected


@pytest.mark.parametrize(("hub_position", "expected"), [(5, True), (2, False)])
def test_a_longer_backup_replaces_no_record_of_a_rebooted_hub(hub_position, expected):
    copies = recovery.Copies("lost", 9, 9, "rebooted", hub_position, common_position=2)
    assert recovery.is_double_loss(copies)
    assert recovery.should_adopt(copies) == expected


@pytest.mark.parametrize(("own_position", "hub_position"), [(9, 5), (5, 9)])
@pytest.mark.parametrize("is_hub_later", [False, True])
def test_of_two_backups_the_one_that_follows_a_loss_wins(own_position, hub_position, is_hub_later):
    copies = recovery.Copies(
        "lost", own_position, own_position, "lost", hub_position, 2, not is_hub_later, is_hub_later
    )
    assert recovery.should_adopt(copies) == is_hub_later


def test_a_statement_under_zcdp_reserves_the_same_share_of_rho(harness):
    harness.owner.integrate(max_runs=1000, sql=PATIENT_COUNT)
    harness.owner.set_policy(accountant="zcdp")
    lose_both_copies(harness)
    harness.owner.confirm_budget(5 * UNIT)
    assert "may have lost a debit" in str(harness.owner.set_policy(accountant="basic"))
    harness.owner.decide(harness.owner.request_id, "approve")
    assert count_admitted_runs(harness.owner) == 218 // 2
    check_audit(harness.owner)


def check_random_history(seed):
    """Send every envelope that the release rule allows, while both sides fail in any order."""
    rng, harness, envelopes = random.Random(seed), RestoreHarness(), {}
    backups, hub_backups = [harness.owner.copy()], [list(harness.receipts)]
    for step in range(30):
        owner, state = harness.owner, harness.owner.state
        owner.hold(str(rng.randrange(8)), partial=b"%d" % step)
        if rng.random() < 0.6:
            run_interrupted_session(harness, rng)
        backups.append(owner.copy())
        for debit in state.debits.outbox.values() if rng.random() < 0.5 else ():
            claim = state.release.build_claim(debit, state.ledger.receipted_position, SENDER)
            if claim.partial:
                assert envelopes.setdefault(claim.run_id, claim.partial) == claim.partial
        if state.ledger.is_confirmed:
            if state.budgets.needs_confirmation(DATASET):
                assert owner.list_envelopes() == {}
                return
            for run_id, partial in envelopes.items():
                debit = state.debits.find_debit(run_id)
                assert debit and debit.entry.commitment == b"hash-" + partial
        hub_backups.append(list(harness.receipts))
        if rng.random() < 0.1:
            harness.restore_hub(rng.choice(hub_backups))
        if rng.random() < 0.2:
            harness.restore_hospital(rng.choice(backups), rng.random() < 0.5)


@pytest.mark.parametrize("seed", range(60))
def test_every_sent_envelope_has_its_debit_or_the_hospital_refuses(seed):
    check_random_history(seed)


@pytest.mark.parametrize(
    ("target", "name", "result"),
    [
        (recovery, "is_double_loss", False),
        (recovery, "is_hub_current", True),
        (recovery, "should_adopt", False),
        (ReleaseRule, "is_receipted", True),
        (ReleaseRule, "find_prohibition", None),
    ],
)
def test_the_random_histories_catch_a_deliberate_bug(monkeypatch, target, name, result):
    monkeypatch.setattr(target, name, lambda *_: result)
    with pytest.raises(AssertionError):
        list(map(check_random_history, range(60)))


def test_a_deposed_leader_does_not_declare_a_loss_again():
    owner = OwnerHarness()
    loss, previous_id = LossEntry(owner.state.budgets.year), owner.state.session_id
    owner.apply(commands.StartSession, b"new", bytes(32), loss, [], previous_id)
    position = owner.state.ledger.position
    refusal = owner.apply(commands.StartSession, b"deposed", bytes(32), loss, [], previous_id)
    assert isinstance(refusal, ConflictError)
    assert (owner.state.session_id, owner.state.ledger.position) == (b"new", position)


@pytest.mark.parametrize("is_hub_later", [False, True])
def test_a_backup_that_follows_a_loss_wins_over_an_earlier_image(is_hub_later):
    own_state, hub_state = ("rebooted", "lost") if is_hub_later else ("lost", "rebooted")
    copies = recovery.Copies(own_state, 9, 9, hub_state, 9, 2, not is_hub_later, is_hub_later)
    assert recovery.should_adopt(copies) == is_hub_later


def test_a_backup_of_an_abandoned_history_needs_no_second_confirmation(harness):
    backup, hub_backup = harness.owner.copy(), list(harness.receipts)
    harness.release_partial("abandoned", UNIT)
    abandoned_backup = harness.owner.copy()
    harness.restore_hub(hub_backup)
    harness.restore_hospital(backup)
    harness.run_session()
    harness.owner.set_data_owner(*DATA_OWNER)
    harness.owner.confirm_budget(9 * UNIT)
    harness.owner.decide(harness.owner.request_id, "approve")
    harness.release_partial("later", UNIT)
    check_restore(harness, abandoned_backup)
    harness.owner.publish_dataset("b")
    assert [harness.owner.hold(str(index), UNIT) for index in range(9)].count("held") == 8


@pytest.mark.parametrize("hub_state", ["confirmed", "rebooted"])
@pytest.mark.parametrize(
    ("own_state", "has_own_loss", "expected"),
    [("lost", False, False), ("lost", True, True), ("confirmed", False, True)],
)
def test_only_a_backup_from_before_a_loss_entry_proves_no_rollback_of_the_hub(
    own_state, hub_state, has_own_loss, expected
):
    copies = recovery.Copies(own_state, 9, 9, hub_state, 5, 2, has_own_loss, has_hub_loss=True)
    assert copies.lacks_receipts() == expected


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="either branch may be the later one")
def test_a_backup_of_an_abandoned_history_with_a_loss_needs_no_further_confirmation(harness):
    def confirm_budget():
        harness.owner.confirm_budget(9 * UNIT)
        harness.owner.decide(harness.owner.request_id, "approve")

    backup, hub_backup = harness.owner.copy(), list(harness.receipts)
    lose_both_copies(harness)
    confirm_budget()
    harness.run_session()
    abandoned_backup = harness.owner.copy()
    harness.restore_hub(hub_backup)
    harness.restore_hospital(backup)
    harness.run_session()
    harness.owner.set_data_owner(*DATA_OWNER)
    confirm_budget()
    harness.release_partial("later", UNIT)
    harness.restore_hospital(abandoned_backup)
    harness.run_session()
    harness.owner.publish_dataset("b")
    assert harness.owner.hold("run") == "held"
