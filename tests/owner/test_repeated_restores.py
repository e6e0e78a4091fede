"""Every acknowledged fact survives restores of the hospital and the hub, in any sequence."""

import contextlib
import random
import sqlite3
from unittest import mock

import pytest

from riverbend import ConflictError, UnavailableError
from riverbend.client.models import build_budget
from riverbend.owner.leader.hub_copies import list_fetch_problems, list_fetch_warnings
from riverbend.owner.state import commands
from riverbend.protocol.encoding import Signed, encode
from riverbend.protocol.hub_calls import Outcome, ReturnedPartial
from riverbend.protocol.ledger import PolicyEntry
from riverbend.protocol.owner_calls import DatasetSchema
from tests.owner.restore_harness import NARROW_SCHEMA, RestoreHarness
from tests.owner.state_harness import DATASET, UNIT, OwnerHarness
from tests.owner.unsigned_audit import check_audit

LABS = "hospital-01/labs"


@pytest.fixture
def harness():
    return RestoreHarness()


def check_restore(harness, backup):
    """Require that a restore of the hospital changes nothing that its users can see."""
    harness.run_session()
    expected = harness.read_facts()
    harness.restore_hospital(backup)
    harness.run_session()
    assert harness.read_facts() == expected
    check_audit(harness.owner)


@pytest.mark.parametrize("is_upgraded", [True, False], ids=["current", "receipts of 0.2"])
def test_an_import_before_a_recovery_resets_no_policy_in_the_next(is_upgraded):
    harness = RestoreHarness(is_upgraded)
    backup = harness.owner.copy()
    harness.import_snapshot("labs", LABS)
    harness.set_policy(LABS, budget=2 * UNIT)
    harness.run_session()
    harness.restore_hospital(backup)
    harness.import_snapshot("labs", LABS)
    harness.run_session()
    harness.restore_hospital(backup)
    harness.owner.apply(commands.UpgradeRules)
    harness.run_session()
    assert harness.owner.state.budgets.get_budget(LABS).policy.budget == 2 * UNIT


def test_a_restored_hub_gets_the_recovered_changes_again(harness):
    harness.owner.set_data_owner("deputy", b"key")
    harness.run_session()
    backup, hub_backup = harness.owner.copy(), list(harness.receipts)
    harness.owner.set_policy(budget=UNIT)
    harness.owner.set_data_owner("deputy", b"")
    check_restore(harness, backup)
    harness.receipts = hub_backup
    check_restore(harness, backup)


@pytest.mark.parametrize("later_budget", [None, 2 * UNIT])
def test_the_upgrade_sends_the_changes_that_0_2_withheld_from_a_restored_hub(later_budget):
    harness = RestoreHarness(is_upgraded=False)
    harness.owner.set_data_owner("deputy", b"key")
    harness.run_session()
    backup, hub_backup = harness.owner.copy(), list(harness.receipts)
    harness.owner.set_policy(budget=5 * UNIT)
    harness.owner.set_data_owner("deputy", b"")
    check_restore(harness, backup)
    harness.receipts = hub_backup
    harness.owner.hold("run")
    harness.answer_claim("run", Outcome.ACCEPTED)
    harness.run_session()
    for index, owner in enumerate((harness.owner, backup, backup)):
        harness.restore_hospital(owner)
        for command_type in (commands.UpgradeRules, commands.RepublishDatasets):
            harness.owner.apply(command_type)
            harness.run_session()
        if later_budget and not index:
            harness.owner.set_policy(budget=later_budget)
            harness.run_session()
        assert harness.owner.get_budget().policy.budget == (later_budget or 5 * UNIT)
        assert not harness.owner.state.governance.data_owners["deputy"].public_key
        check_audit(harness.owner)


def test_a_debit_whose_policy_release_0_2_lost_is_recovered_under_a_budget_of_0():
    harness = RestoreHarness(is_upgraded=False)
    first_policy = harness.owner.state.ledger.list_records((PolicyEntry,), 0)[0]
    harness.owner.state.ledger.exclude_from_receipts(first_policy.position)
    harness.owner.hold("run", UNIT)
    harness.run_session()
    harness.restore_hospital(OwnerHarness(sqlite3.connect(":memory:")))
    harness.owner.apply(commands.UpgradeRules)
    harness.run_session()
    budget = harness.owner.get_budget()
    assert (budget.policy.budget, budget.spent) == (0, UNIT)


def test_a_restore_of_the_hub_alone_costs_no_escrow_allowance(harness):
    backup = harness.owner.copy()
    for budget in (5 * UNIT, 6 * UNIT):
        harness.owner.set_policy(budget=budget)
    check_restore(harness, backup)
    hub_backup = harness.receipts[:-1]
    harness.owner.apply(commands.OpenYear, 2028)
    harness.receipts = hub_backup
    harness.run_session()
    assert harness.owner.get_budget().escrow_voided == 0


def test_a_refunded_strict_debit_is_not_charged_again(harness):
    harness.owner.set_policy(escrow_allowance=0)
    harness.owner.hold("unsent", UNIT)
    harness.answer_claim("unsent", Outcome.ACCEPTED)
    backup = harness.owner.copy()
    harness.answer_claim("unsent", Outcome.REFUSED, is_unsent=True)
    for run_id in ("first", "second"):
        assert harness.owner.hold(run_id, 5 * UNIT) == "held"
        harness.answer_claim(run_id, Outcome.ACCEPTED)
    check_restore(harness, backup)
    assert harness.owner.get_budget().spent == 10 * UNIT


def test_a_strict_debit_whose_envelope_left_is_not_refunded(harness):
    harness.owner.set_policy(escrow_allowance=0)
    backup = harness.owner.copy()
    harness.owner.hold("sent", UNIT)
    for outcome in (Outcome.ACCEPTED, Outcome.REFUSED):
        harness.answer_claim("sent", outcome)
    check_restore(harness, backup)
    assert harness.owner.get_budget().spent == UNIT


def test_an_import_survives_a_restore_and_the_hub_cannot_read_its_snapshot_id(harness):
    backup = harness.owner.copy()
    harness.import_snapshot("hash-of-the-new-rows")
    check_restore(harness, backup)
    assert b"hash-of-the-new-rows" not in encode(harness.receipts)


@pytest.mark.parametrize("release", ["0.1", "0.2"])
def test_an_import_from_before_the_upgrade_survives_a_restore(release):
    harness = RestoreHarness(is_upgraded=False)
    backup = harness.owner.copy()
    (harness.owner.publish_dataset if release == "0.1" else harness.import_snapshot)("new")
    for owner in (harness.owner, backup):
        harness.restore_hospital(owner)
        harness.owner.apply(commands.UpgradeRules)
        harness.run_session()
        harness.owner.apply(commands.RepublishDatasets)
        harness.run_session()
        assert harness.owner.state.governance.datasets[DATASET].snapshot_id == "new"
        assert harness.owner.state.governance.list_unreported_datasets() == []


def test_replaced_rows_are_not_used_if_the_new_snapshot_id_is_unknown():
    harness = RestoreHarness(noise_secret=b"")
    backup = harness.owner.copy()
    harness.import_snapshot("new")
    harness.run_session()
    harness.restore_hospital(backup)
    harness.run_session()
    assert harness.owner.hold("first") == "restored"
    harness.import_snapshot("new")
    assert harness.owner.hold("second") == "held"


@pytest.mark.parametrize("budget", [1, 10])
@pytest.mark.parametrize("backup_run_id", [None, "released", "other"])
@pytest.mark.parametrize("accountants", [("basic", "zcdp"), ("zcdp", "basic")])
def test_no_amount_is_left_in_the_units_of_the_backup(harness, accountants, backup_run_id, budget):
    harness.owner.set_policy(accountant=accountants[0], budget=budget * UNIT)
    backup = harness.owner.copy()
    if backup_run_id:
        backup.request_id = harness.owner.request_id
        assert backup.hold(backup_run_id, UNIT // 100) == "held"
        harness.verdicts[backup_run_id] = Outcome.REFUSED
    harness.owner.set_policy(accountant=accountants[1])
    harness.owner.hold("released", UNIT // 100)
    harness.answer_claim("released", Outcome.ACCEPTED)
    harness.run_session()
    expected = harness.owner.get_budget()
    for item in (backup, harness.owner.copy()):
        harness.restore_hospital(item)
        harness.run_session()
        actual = harness.owner.get_budget()
        assert (actual.policy, actual.spent) == (expected.policy, expected.spent)
        assert actual.debit_count == 1 + (backup_run_id == "other")
        assert build_budget(actual).escrow_used * 100 <= budget * 10 + 1
        check_audit(harness.owner)


@pytest.mark.parametrize("accountant", ["basic", "zcdp"])
def test_the_upgrade_reserves_refused_envelopes_but_no_forfeited_allowance(accountant):
    harness = RestoreHarness(is_upgraded=False)
    backup = harness.owner.copy()
    harness.owner.set_policy(accountant=accountant, escrow_allowance=20 * UNIT)
    check_restore(harness, backup)
    for run_id in ("unsent", "sent"):
        harness.owner.hold(run_id)
        charge = build_budget(harness.owner.get_budget()).held
        harness.answer_claim(run_id, Outcome.REFUSED, is_unsent=run_id == "unsent")
    assert build_budget(harness.owner.get_budget()).escrow_used > 10
    harness.owner.apply(commands.UpgradeRules)
    assert float(build_budget(harness.owner.get_budget()).reserved) == pytest.approx(float(charge))
    assert harness.owner.hold("run") == "held"
    check_audit(harness.owner)


@pytest.mark.parametrize(
    ("accountant", "changes"), [("basic", {"budget": UNIT // 2}), ("zcdp", {"accountant": "basic"})]
)
def test_a_change_that_the_recovered_debits_contradict_is_refused(harness, accountant, changes):
    harness.owner.set_policy(accountant=accountant)
    backup, expected = harness.owner.copy(), harness.owner.get_budget().policy
    harness.owner.hold("run", UNIT)
    harness.run_session()
    harness.restore_hospital(backup)
    nonce = harness.owner.start_change()
    assert harness.owner.set_policy(nonce, researcher_cap=1, **changes) is None
    harness.run_session()
    assert harness.owner.get_budget().policy == expected
    with pytest.raises(ConflictError):
        harness.owner.state.changes.find_position(nonce)


def make_random_change(harness, rng):
    dataset = rng.choice([DATASET, DATASET, LABS])
    match rng.randrange(5):
        case 0:
            harness.import_snapshot(str(rng.random()), dataset)
        case 1:
            harness.owner.set_data_owner("deputy", rng.choice([b"", b"key"]))
        case 2:
            harness.owner.decide(rng.choice("abc"), rng.choice(["approve", "revoke"]))
        case _:
            changes = {
                "budget": rng.choice([2, 10, 20]) * UNIT,
                "accountant": rng.choice(["basic", "zcdp"]),
                "escrow_allowance": rng.choice([0, 20 * UNIT]),
                "named_caps.other": rng.choice([None, UNIT]),
            }
            harness.set_policy(dataset, **dict(rng.sample(sorted(changes.items()), 2)))


def make_random_debit(harness, rng, backups):
    run_id = str(rng.random())
    if harness.owner.hold(run_id, rng.choice([1, 10]) * UNIT // 10) == "held":
        while harness.owner.state.debits.outbox:
            backups.append(harness.owner.copy())
            outcome = rng.choice([Outcome.ACCEPTED, Outcome.ACCEPTED, Outcome.REFUSED])
            harness.answer_claim(run_id, outcome, is_unsent=rng.random() < 0.5)


def run_interrupted_session(harness, rng):
    """End a session after any command of its recovery, or after any of its receipts."""
    receipt_count, propose = len(harness.receipts), harness.propose

    async def propose_or_fail(command):
        if rng.random() < 0.15:
            raise UnavailableError("the leader crashed")
        return await propose(command)

    with (
        mock.patch.object(harness, "propose", propose_or_fail),
        contextlib.suppress(UnavailableError),
    ):
        harness.run_session()
    del harness.receipts[rng.randint(receipt_count, len(harness.receipts)) :]


@pytest.mark.parametrize("seed", range(100))
def test_random_restores_of_either_group_lose_no_fact(harness, seed, monkeypatch):
    monkeypatch.setattr("riverbend.owner.leader.recovery._BATCH_BYTES", 400)
    monkeypatch.setattr("riverbend.owner.leader.receipts._MAX_RECORDS", 3)
    rng, backups, hub_backups = random.Random(seed), [], []
    for _ in range(40):
        backups.append(harness.owner.copy())
        harness.run_session()
        hub_backups.append(list(harness.receipts))
        match rng.choices(range(6), [8, 6, 3, 2, 2, 0.5])[0]:
            case 0:
                make_random_change(harness, rng)
            case 1:
                make_random_debit(harness, rng, backups)
            case 2 | 3:
                expected, is_hub_restored = harness.read_facts(), rng.random() < 0.4
                for _ in range(rng.randint(1, 3)):
                    if is_hub_restored:
                        harness.receipts = list(rng.choice(hub_backups))
                    else:
                        harness.restore_hospital(rng.choice(backups))
                    run_interrupted_session(harness, rng)
                    backups.append(harness.owner.copy())
                    hub_backups.append(list(harness.receipts))
                harness.run_session()
                assert harness.read_facts() == expected
                check_audit(harness.owner)
            case 4:
                harness.restore_hospital(rng.choice(backups))
                make_random_change(harness, rng)
            case 5:
                harness.owner.apply(commands.OpenYear, harness.owner.state.budgets.year + 1)
    check_restore(harness, backups[0])


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="0.2 sent it before its receipt")
def test_an_envelope_of_0_2_that_was_in_flight_at_a_restore_is_reserved():
    harness = RestoreHarness(is_upgraded=False)
    harness.run_session()
    backup = harness.owner.copy()
    harness.owner.hold("in flight", UNIT // 2)
    if not any(claim.partial for claim in harness.owner.list_claims().values()):
        pytest.fail("the claim has no envelope")
    harness.restore_hospital(backup)
    harness.owner.apply(commands.UpgradeRules)
    harness.run_session()
    budget = harness.owner.get_budget()
    assert budget.spent + budget.escrow_voided >= UNIT // 2


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no copy of the debit is left")
def test_a_debit_survives_restores_of_both_groups_at_once(harness):
    harness.run_session()
    backup, hub_backup = harness.owner.copy(), list(harness.receipts)
    harness.owner.hold("released", UNIT)
    harness.answer_claim("released", Outcome.ACCEPTED)
    harness.run_session()
    harness.receipts = hub_backup
    harness.restore_hospital(backup)
    harness.run_session()
    assert harness.owner.get_budget().spent == UNIT


@pytest.mark.parametrize("colleague_time", [None, "before the restore", "after the restore"])
def test_a_removed_data_owner_revokes_nothing_before_the_recovery(harness, colleague_time):
    harness.owner.set_data_owner("deputy", b"key")
    backup = harness.owner.copy()
    harness.owner.set_data_owner("deputy", b"")
    if colleague_time == "before the restore":
        harness.owner.decide(harness.owner.request_id, "revoke")
    harness.run_session()
    harness.restore_hospital(backup)
    harness.owner.decide(harness.owner.request_id, "revoke", ("deputy", b"key"))
    if colleague_time == "after the restore":
        harness.owner.decide(harness.owner.request_id, "revoke")
    harness.run_session()
    assert harness.owner.hold("run") == ("revoked" if colleague_time else "held")
    check_audit(harness.owner)
    check_restore(harness, backup)


def test_a_backup_of_an_abandoned_history_undoes_no_acknowledged_change(harness):
    harness.run_session()
    older_backup = harness.owner.copy()
    harness.owner.set_policy(budget=20 * UNIT)
    harness.owner.set_data_owner("deputy", b"key")
    harness.import_snapshot("abandoned")
    newer_backup = harness.owner.copy()
    harness.restore_hospital(older_backup)
    harness.owner.set_policy(budget=2 * UNIT)
    harness.owner.set_data_owner("deputy", b"")
    harness.import_snapshot("acknowledged")
    harness.run_session()
    expected = harness.read_facts()
    harness.restore_hospital(newer_backup)
    harness.owner.epoch += 1
    harness.run_session()
    assert harness.read_facts() == expected
    check_restore(harness, older_backup)


@pytest.mark.parametrize(
    ("is_restore_known", "budget", "expected"),
    [(True, 1, 1), (True, 20, 10), (False, 1, 1), (False, 20, 10)],
)
def test_a_reboot_before_the_recovery_undoes_no_restriction(
    harness, is_restore_known, budget, expected
):
    harness.run_session()
    backup = harness.owner.copy()
    harness.owner.set_policy(request_cap=UNIT)
    harness.owner.set_data_owner("deputy", b"key")
    harness.run_session()
    harness.restore_hospital(backup)
    harness.owner.state.begin_epoch(is_restore_known)
    harness.owner.set_policy(budget=budget * UNIT)
    harness.owner.set_data_owner("deputy", b"")
    harness.owner.epoch += 1
    harness.run_session()
    assert harness.owner.get_budget().policy.budget == expected * UNIT
    assert not harness.owner.state.governance.data_owners["deputy"].public_key


@pytest.mark.parametrize("has_backup", [True, False])
def test_a_recovery_without_the_noise_secret_keeps_the_receipted_schema(has_backup):
    harness = RestoreHarness(noise_secret=b"")
    backup = harness.owner.copy() if has_backup else OwnerHarness(sqlite3.connect(":memory:"))
    harness.import_snapshot("new", schema=NARROW_SCHEMA)
    harness.run_session()
    harness.restore_hospital(backup)
    harness.owner.apply(commands.UpgradeRules)
    assert harness.read_schema().may_be_stale
    harness.run_session()
    assert harness.read_schema() == DatasetSchema(NARROW_SCHEMA, may_be_stale=False)


def test_lost_zcdp_envelopes_fix_the_accountant(harness):
    harness.owner.set_policy(accountant="zcdp")
    harness.run_session()
    backup = harness.owner.copy()
    backup.request_id = harness.owner.request_id
    backup.apply(commands.OpenYear, 2028)
    assert backup.hold("run", partial=b"uncommitted") == harness.owner.hold("run") == "held"
    harness.answer_claim("run", Outcome.ACCEPTED)
    harness.run_session()
    harness.restore_hospital(backup)
    harness.run_session()
    assert harness.owner.get_budget().debit_count == 0
    assert "may have lost a debit" in str(harness.owner.set_policy(accountant="basic"))


def test_an_image_from_before_a_recovery_undoes_no_acknowledged_change(harness):
    harness.run_session()
    backup, image = harness.owner.copy(), harness.owner.copy()
    image.state.begin_epoch(is_history_lost=True)
    image.clock += 10_000
    image.set_policy(budget=20 * UNIT)
    harness.restore_hospital(backup)
    harness.owner.set_policy(budget=UNIT)
    harness.run_session()
    harness.restore_hospital(image)
    harness.owner.epoch += 1
    harness.run_session()
    assert harness.owner.get_budget().policy.budget == UNIT


@pytest.mark.parametrize("is_strict", [False, True])
def test_the_partial_of_a_debit_that_was_settled_before_the_upgrade_is_kept(is_strict):
    owner = RestoreHarness(is_upgraded=False).owner
    owner.set_policy(escrow_allowance=0 if is_strict else None)
    owner.hold("run")
    position, released = owner.state.ledger.position, owner.state.debits.released_partials
    while owner.state.debits.outbox:
        owner.answer_claims()
    owner.hold("voided")
    later_position = owner.state.ledger.position
    owner.answer_claims(Outcome.REFUSED)
    owner.apply(commands.UpgradeRules)
    assert released.list_missing(10) == [(position, "run")]
    assert list_fetch_warnings(owner.state)
    assert not list_fetch_problems(owner.state, epoch=0)
    partial = ReturnedPartial(Signed(b"run", b"", b""), 1, b"partial")
    owner.state.apply(0, encode(commands.KeepPartials(((position, partial),))))
    assert not list_fetch_warnings(owner.state)
    assert released.list_positions(position) == [position]
    # No record has the time of a strict delivery.
    assert released.list_positions(later_position) == [position] * is_strict


def test_keeping_an_earlier_partial_takes_no_longer_with_a_distant_settlement():
    def count_steps(debit_count):
        owner, steps = RestoreHarness(is_upgraded=False).owner, []
        position = owner.state.ledger.position + 1
        for index in range(debit_count):
            assert owner.hold(str(index), 1) == "held"
        owner.answer_claims()
        owner.apply(commands.UpgradeRules)
        partial = ReturnedPartial(Signed(b"run", b"", b""), 1, b"partial")
        database = owner.state.store.execute("SELECT 1").connection
        database.set_progress_handler(lambda: steps.append(1), 100)
        owner.state.apply(0, encode(commands.KeepPartials(((position, partial),))))
        assert owner.state.debits.released_partials.list_positions(position) == [position]
        return len(steps)

    assert count_steps(4000) < 1.5 * count_steps(1200)


def test_the_partial_of_a_debit_that_is_open_at_the_upgrade_is_kept():
    owner = RestoreHarness(is_upgraded=False).owner
    owner.hold("run")
    position, released = owner.state.ledger.position, owner.state.debits.released_partials
    owner.apply(commands.UpgradeRules)
    owner.answer_claims()
    assert released.list_missing(10) == [(position, "run")]
    partial = ReturnedPartial(Signed(b"run", b"", b""), 1, b"partial")
    owner.state.apply(0, encode(commands.KeepPartials(((position, partial),))))
    assert released.list_positions(position) == [position]


@pytest.mark.parametrize("is_receipted", [True, False])
def test_the_partial_of_a_debit_that_is_held_in_the_backup_is_fetched(harness, is_receipted):
    harness.run_session()
    owner = harness.owner
    owner.hold("run")
    backup, position = owner.copy(), owner.state.ledger.position
    if is_receipted:
        # A void puts the whole batch of verdicts in a receipt.
        owner.hold("voided")
        verdicts = [(position, Outcome.ACCEPTED, True), (position + 1, Outcome.REFUSED, True)]
        owner.apply(commands.Settle, verdicts, 0)
    else:
        owner.state.ledger.exclude_from_receipts(position)
        owner.set_policy(budget=5 * UNIT)
    harness.run_session()
    harness.restore_hospital(backup)
    harness.verdicts["run"] = Outcome.ACCEPTED
    harness.run_session()
    debits = harness.owner.state.debits
    assert debits.find_state("run") == "settled"
    assert (position, "run") in debits.released_partials.list_missing(10)


def test_a_recovered_policy_from_after_the_upgrade_rescales_no_charge():
    harness = RestoreHarness(is_upgraded=False)
    harness.owner.set_policy(accountant="zcdp")
    harness.owner.hold("run", UNIT)
    harness.answer_claim("run", Outcome.ACCEPTED)
    backup = harness.owner.copy()
    harness.owner.set_policy(budget=5 * UNIT)
    harness.owner.apply(commands.UpgradeRules)
    expected = harness.owner.get_budget().spent
    harness.owner.set_policy(budget=20 * UNIT)
    harness.owner.apply(commands.RepublishDatasets)
    harness.owner.set_policy(budget=30 * UNIT)
    for _ in range(3):
        harness.run_session()
        harness.restore_hospital(backup)
        for command_type in (commands.UpgradeRules, commands.RepublishDatasets):
            harness.owner.apply(command_type)
            harness.run_session()
        assert harness.owner.get_budget().spent == expected
        check_audit(harness.owner)


NO_RECEIPT = pytest.mark.xfail(strict=True, raises=AssertionError, reason="0.2 sent no receipt")


@pytest.mark.parametrize(
    ("subject", "has_reached_hub"),
    [
        *((subject, True) for subject in ("refund", "sent envelope", "unsent escrow", "charge")),
        ("charge", False),
        pytest.param("refund", False, marks=NO_RECEIPT),
    ],
)
def test_a_backup_from_before_the_upgrade_restores_the_amount_spent(subject, has_reached_hub):
    harness = RestoreHarness(is_upgraded=False)
    harness.owner.set_policy(accountant="zcdp", escrow_allowance=0)
    harness.owner.hold("run", UNIT)
    harness.answer_claim("run", Outcome.ACCEPTED)
    backup, amounts = harness.owner.copy(), set()
    if subject == "charge":
        harness.owner.set_policy(budget=20 * UNIT)
    elif subject == "unsent escrow":
        harness.owner.set_policy(escrow_allowance=None)
        harness.owner.hold("escrow")
        harness.answer_claim("escrow", Outcome.REFUSED, is_unsent=True)
    else:
        harness.owner.hold("later")
        harness.answer_claim("later", Outcome.ACCEPTED)
        for run_id in ("run", "later"):
            harness.answer_claim(run_id, Outcome.REFUSED, is_unsent=subject == "refund")
    harness.owner.hold("held")
    harness.run_session()
    for index, owner in enumerate((harness.owner, backup, backup)):
        harness.restore_hospital(owner)
        harness.owner.apply(commands.UpgradeRules)
        if index or has_reached_hub:
            harness.run_session()
            harness.owner.apply(commands.RepublishDatasets)
            harness.run_session()
        budget = harness.owner.get_budget()
        spending = harness.owner.state.budgets.list_spending(budget, "researcher")
        amounts.add((budget.spent, budget.escrow_voided, spending.get("rika")))
        check_audit(harness.owner)
    assert len(amounts) == 1


@pytest.mark.parametrize(("is_upgraded", "expected"), [(True, "voided"), (False, "settled")])
def test_a_recovered_strict_debit_is_refundable_unless_0_2_made_it(is_upgraded, expected):
    harness = RestoreHarness(is_upgraded)
    harness.owner.set_policy(escrow_allowance=0)
    harness.run_session()
    backup = harness.owner.copy()
    harness.owner.hold("run", UNIT)
    harness.run_session()
    harness.restore_hospital(backup)
    harness.owner.apply(commands.UpgradeRules)
    harness.run_session()
    position, sender = harness.owner.state.debits.find_position("run"), b"new leader"
    harness.owner.apply(
        commands.Settle, [(position, Outcome.ACCEPTED, False)], 0, [], None, [], sender
    )
    harness.owner.apply(
        commands.Settle, [(position, Outcome.REFUSED, True)], 0, [(position, sender)]
    )
    assert harness.owner.state.debits.find_state("run") == expected
    check_audit(harness.owner)
