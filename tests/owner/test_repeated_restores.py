"""Every acknowledged fact survives restores of the hospital and the hub, in any sequence."""

import contextlib
import random
from unittest import mock

import pytest

from riverbend import ConflictError, UnavailableError
from riverbend.owner.state import commands, recovery
from riverbend.protocol.encoding import encode
from riverbend.protocol.hub_calls import Outcome
from riverbend.protocol.owner_calls import DatasetSchema
from tests.owner.restore_harness import NARROW_SCHEMA, RestoreHarness
from tests.owner.state_harness import DATASET, UNIT, OwnerHarness, build_run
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


def test_a_recovery_restores_debits_blocks_and_policies_once(harness):
    backup = harness.owner.copy()
    harness.owner.hold("run", UNIT)
    harness.owner.set_policy(budget=2 * UNIT)
    harness.owner.decide(harness.owner.request_id, "revoke")
    for _ in range(2):
        check_restore(harness, backup)
    budget = harness.owner.get_budget()
    assert (budget.spent, budget.policy.budget) == (UNIT, 2 * UNIT)
    assert (harness.owner.list_envelopes(), harness.owner.hold("other")) == ({}, "revoked")


def test_a_repeated_import_resets_no_recovered_policy(harness):
    backup = harness.owner.copy()
    harness.owner.publish_dataset("labs", dataset=LABS)
    harness.owner.set_policy(dataset=LABS, budget=2 * UNIT)
    harness.run_session()
    harness.restore_hospital(backup)
    assert isinstance(harness.owner.publish_dataset("labs", dataset=LABS), UnavailableError)
    harness.run_session()
    assert harness.owner.publish_dataset("labs", dataset=LABS) is None
    check_restore(harness, backup)
    assert harness.owner.state.budgets.get_budget(LABS).policy.budget == 2 * UNIT


def test_a_restored_hub_gets_the_recovered_changes_again(harness):
    harness.owner.set_data_owner("deputy", b"key")
    harness.run_session()
    backup, hub_backup = harness.owner.copy(), list(harness.receipts)
    harness.owner.set_policy(budget=UNIT)
    harness.owner.set_data_owner("deputy", b"")
    check_restore(harness, backup)
    harness.restore_hub(hub_backup)
    check_restore(harness, backup)


@pytest.mark.parametrize("copy_state", ["lost", "rebooted", "new", "confirmed"])
def test_a_restore_of_the_hub_alone_changes_nothing_and_gets_the_runs_back(harness, copy_state):
    harness.release_partial("earlier")
    harness.run_session()
    hub_backup = [] if copy_state == "new" else list(harness.receipts)
    harness.release_partial("settled")
    harness.owner.hold("held")
    expected, harness.returned_records = harness.read_facts(), []
    harness.restore_hub(hub_backup, copy_state)
    harness.run_session()
    assert harness.read_facts() == expected
    runs = [(item.run, item.partials) for call in harness.returned_records for item in call.runs]
    earlier_runs = [(build_run("earlier"), [b"p"])] * (copy_state == "new")
    assert runs == [*earlier_runs, (build_run("settled"), [b"p"]), (build_run("held"), [])]
    harness.owner.answer_claims(Outcome.REFUSED, is_unsent=True)
    assert harness.owner.get_budget().reserved == 0


@pytest.mark.parametrize("is_unsent", [True, False])
@pytest.mark.parametrize("backup_has_debit", [True, False])
def test_a_recovery_keeps_a_refund_and_counts_a_reserve_once(harness, is_unsent, backup_has_debit):
    backup = harness.owner.copy()
    harness.owner.hold("refused", 5 * UNIT)
    backup = harness.owner.copy() if backup_has_debit else backup
    harness.owner.answer_claims(Outcome.REFUSED, is_unsent)
    harness.release_partial("first", 5 * UNIT)
    check_restore(harness, backup)
    budget = harness.owner.get_budget()
    assert (budget.spent, budget.reserved) == (5 * UNIT, 0 if is_unsent else 5 * UNIT)
    assert harness.owner.hold("second", 5 * UNIT) == ("held" if is_unsent else "budget_exhausted")


def test_an_import_survives_a_restore_and_the_hub_cannot_read_its_snapshot_id(harness):
    backup = harness.owner.copy()
    harness.owner.publish_dataset("hash-of-the-new-rows")
    check_restore(harness, backup)
    assert b"hash-of-the-new-rows" not in encode(harness.receipts)


def test_replaced_rows_are_not_used_if_the_new_snapshot_id_is_unknown(harness):
    backup = harness.owner.copy()
    # Empty disks draw another noise secret, which the backup lacks.
    harness.restore_hospital(OwnerHarness.create_empty())
    harness.run_session()
    harness.owner.publish_dataset("new", schema=NARROW_SCHEMA)
    harness.run_session()
    for item in (OwnerHarness.create_empty(), backup):
        harness.restore_hospital(item)
        assert harness.read_schema().may_be_stale
        harness.run_session()
        assert harness.read_schema() == DatasetSchema(NARROW_SCHEMA, may_be_stale=False)
        assert harness.owner.hold("first") == "restored"
    harness.owner.publish_dataset("new")
    assert harness.owner.hold("second") == "held"


def test_a_recovered_debit_gets_only_the_value_of_its_commitment(harness):
    backup = harness.owner.copy()
    backup.hold("run", UNIT, partial=b"uncommitted")
    harness.owner.hold("run", UNIT, partial=b"released")
    check_restore(harness, backup)
    owner = harness.owner
    assert owner.list_envelopes() == {}
    assert owner.resume("run") == owner.resume("run", partial=b"uncommitted") == "restored"
    settled = owner.copy()
    settled.answer_claims()
    assert settled.list_debits() == [("run", "settled", None)]
    check_audit(settled)
    assert owner.resume("run", partial=b"released") == "held"
    assert owner.list_envelopes() == {"run": b"released"}
    owner.answer_claims()
    assert owner.list_debits() == [("run", "settled", b"plaintext-released")]


def test_a_fork_keeps_the_values_and_envelopes_of_the_common_debits(harness):
    harness.release_partial("settled")
    harness.owner.hold("held")
    backup = harness.owner.copy()
    backup.hold("uncommitted")
    check_restore(harness, backup)
    assert harness.owner.list_envelopes() == {"held": b"p"}
    stored_ids = harness.owner.database.execute("SELECT run_id FROM partials ORDER BY 1")
    assert list(stored_ids) == [("held",), ("settled",)]
    assert harness.owner.list_debits()[1:] == [("settled", "settled", b"plaintext-p")]


@pytest.mark.parametrize("is_history_lost", [True, False])
def test_a_debit_without_a_receipt_is_not_released_beyond_the_budget(harness, is_history_lost):
    harness.owner.set_policy(budget=UNIT)
    backup = harness.owner.copy()
    assert backup.hold("uncommitted", UNIT) == "held"
    harness.release_partial("released", UNIT)
    harness.restore_hospital(backup, is_history_lost)
    harness.run_session()
    assert harness.owner.list_envelopes() == {}
    assert harness.owner.hold("uncommitted", UNIT) == "budget_exhausted"


def test_an_uncommitted_refund_in_a_backup_frees_no_sent_envelope(harness):
    harness.owner.hold("run", UNIT)
    image = harness.owner.copy()
    image.answer_claims(Outcome.REFUSED, is_unsent=True)
    # The next leader lacks the refund. It sends the envelope after its own record's receipt.
    harness.run_session()
    harness.restore_hospital(image)
    harness.run_session()
    assert harness.owner.get_budget().spent == UNIT


@pytest.mark.parametrize("backup_run_id", [None, "released", "other"])
@pytest.mark.parametrize("has_earlier_debit", [True, False])
@pytest.mark.parametrize("accountants", [("basic", "zcdp"), ("zcdp", "basic"), ("zcdp", "zcdp")])
def test_no_amount_is_left_from_the_accountant_of_the_backup(
    harness, accountants, has_earlier_debit, backup_run_id
):
    if has_earlier_debit:
        harness.release_partial("first", UNIT)
    backup = harness.owner.copy()
    if has_earlier_debit:
        harness.release_partial("second", 4 * UNIT)
    for owner, accountant in zip((backup, harness.owner), accountants, strict=True):
        assert owner.set_policy(accountant=accountant) is None
    if backup_run_id:
        assert backup.hold(backup_run_id) == "held"
    harness.release_partial("released")
    check_restore(harness, backup)


def test_an_interrupted_return_of_runs_continues_where_the_receipts_end(harness, monkeypatch):
    monkeypatch.setattr("riverbend.owner.leader.hub_link._BATCH_BYTES", 1)
    for index in range(20):
        harness.release_partial(str(index))
    harness.restore_hub([])
    harness.returned_records = []

    def interrupt():
        if len(harness.returned_records) == 12:
            raise UnavailableError("the leader crashed")

    with mock.patch.object(harness, "interrupt", interrupt), pytest.raises(UnavailableError):
        harness.run_session()
    harness.run_session()
    runs = [item.run for call in harness.returned_records for item in call.runs]
    assert len(set(runs)) == 20 and len(runs) <= 22


def test_a_delayed_adoption_cuts_no_confirmed_ledger(harness):
    ledger = harness.owner.state.ledger
    command = commands.AdoptRecords(ledger.record_hash, ledger.list_records(0, 1, 1))
    harness.run_session()
    assert isinstance(harness.owner.apply_command(command), ConflictError)
    assert harness.owner.hold("run") == "held"


def make_random_change(harness, rng):
    dataset = rng.choice([DATASET, DATASET, LABS])
    match rng.randrange(5):
        case 0:
            harness.owner.publish_dataset(str(rng.random()), dataset=dataset)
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
            harness.owner.set_policy(
                dataset=dataset, **dict(rng.sample(sorted(changes.items()), 2))
            )


def make_random_debit(harness, rng, backups):
    run_id = str(rng.random())
    if harness.owner.hold(run_id, rng.choice([1, 10]) * UNIT // 10) == "held":
        while harness.owner.state.debits.outbox:
            backups.append(harness.owner.copy())
            outcome = rng.choice([Outcome.ACCEPTED, Outcome.ACCEPTED, Outcome.REFUSED])
            harness.owner.answer_claims(outcome, is_unsent=rng.random() < 0.5)


def run_interrupted_session(harness, rng):
    """End a session before any of its commands or receipts."""

    def interrupt():
        if rng.random() < 0.15:
            raise UnavailableError("the leader crashed")

    with mock.patch.object(harness, "interrupt", interrupt), contextlib.suppress(UnavailableError):
        harness.run_session()


@pytest.mark.parametrize("seed", range(100))
def test_random_restores_of_either_group_lose_no_fact(harness, seed, monkeypatch):
    monkeypatch.setattr("riverbend.owner.leader.hub_link._BATCH_BYTES", 400)
    monkeypatch.setattr(recovery, "_MAX_RECORD_COUNT", 7)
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
                        harness.restore_hub(
                            rng.choice(hub_backups), rng.choice(["lost", "rebooted"])
                        )
                    else:
                        harness.restore_hospital(rng.choice(backups), rng.random() < 0.5)
                    run_interrupted_session(harness, rng)
                    backups.append(harness.owner.copy())
                    hub_backups.append(list(harness.receipts))
                harness.run_session()
                assert harness.read_facts() == expected
                check_audit(harness.owner)
            case 4:
                harness.restore_hospital(rng.choice(backups), rng.random() < 0.5)
                make_random_change(harness, rng)
            case 5:
                harness.owner.open_next_year()
    check_restore(harness, backups[0])


@pytest.mark.parametrize("partial", [b"released", b"other"], ids=["equal rows", "other rows"])
def test_the_outcome_of_a_recovered_debit_shows_nothing_of_a_later_import(harness, partial):
    backup = harness.owner.copy()
    harness.owner.hold("run", partial=b"released")
    check_restore(harness, backup)
    harness.owner.publish_dataset("a")
    assert harness.owner.resume("run", partial=partial) == "restored"
