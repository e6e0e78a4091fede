"""A revoked certificate achieves nothing, also under the revocation list of a backup."""

import pytest
from msgspec.structs import replace

from riverbend import PermissionDeniedError
from riverbend.node.store import StoreRevocations
from riverbend.owner.state import commands
from riverbend.protocol.ledger import DataOwnerEntry
from riverbend.transport.identity import Identity, RevocationList
from tests.owner.restore_harness import RestoreHarness
from tests.owner.state_harness import (
    DATA_OWNER,
    DATASET,
    OPERATOR,
    UNIT,
    OwnerHarness,
    build_identity,
)
from tests.owner.unsigned_audit import check_audit

INTRUDER = ("intruder", b"intruder-key")
STOLEN_DATA_OWNER = (*DATA_OWNER, "data_owner", "stolen")
STOLEN_OPERATOR = replace(OPERATOR, serial_number="stolen")


def store_revocation(owner):
    owner.apply_command(StoreRevocations(RevocationList(1, frozenset(["stolen"]), b"pem")))


def make_changes(owner):
    """Use stolen certificates for every kind of change, and for approvals."""
    owner.set_policy(data_owner=STOLEN_DATA_OWNER, budget=1000 * UNIT, **{"named_caps.rika": UNIT})
    owner.set_data_owner(*INTRUDER, operator=STOLEN_OPERATOR)
    owner.publish_dataset("other", operator=STOLEN_OPERATOR)
    owner.publish_dataset("rows", 1000 * UNIT, "hospital-01/labs", operator=STOLEN_OPERATOR)
    owner.set_policy(data_owner=INTRUDER, escrow_allowance=50 * UNIT)
    owner.decide("by-intruder", "approve", INTRUDER)
    owner.decide("by-thief", "approve", STOLEN_DATA_OWNER)
    owner.set_data_owner(DATA_OWNER[0], b"", operator=STOLEN_OPERATOR)


@pytest.mark.parametrize("is_restored", [True, False], ids=["restore", "reboot"])
def test_a_revoked_certificate_changes_nothing_before_or_after_the_sync(is_restored):
    harness = RestoreHarness()
    backup = harness.owner.copy()
    if is_restored:
        harness.owner.set_policy(researcher_cap=UNIT)
        harness.run_session()
    expected = harness.read_facts()
    harness.restore_hospital(backup, is_restored)
    make_changes(harness.owner)
    unconfirmed_backup = harness.owner.copy()
    for _ in range(2):
        store_revocation(harness.owner)
        harness.run_session()
        make_changes(harness.owner)
        harness.owner.decide(harness.owner.request_id, "revoke", STOLEN_DATA_OWNER)
        assert harness.read_facts() == expected
        check_audit(harness.owner)
        harness.restore_hospital(unconfirmed_backup)


def test_the_revocation_list_is_in_force_before_the_ledger_is_confirmed():
    harness = RestoreHarness()
    harness.reboot_hospital()
    harness.revocation_list = b"stolen"
    harness.interrupt = lambda: make_changes(harness.owner)
    expected = harness.read_facts()
    harness.run_session()
    make_changes(harness.owner)
    assert harness.read_facts() == expected


@pytest.mark.parametrize(
    "fields", [{"public_keys": frozenset([b"key"])}, {"issue_limits": {"O=group": 2**62}}]
)
def test_a_revoked_key_or_group_makes_no_debit_and_no_change(fields):
    owner = RestoreHarness().owner
    owner.apply_command(StoreRevocations(RevocationList(1, frozenset(["3"]), **fields)))
    signer, hold = Identity("rika", "researcher", "group", b"key", "2", 0), owner.build_hold("run")
    hold = replace(hold, candidate=replace(hold.candidate, signer=signer))
    assert owner.apply_command(hold) == "invalid_run"
    assert isinstance(owner.set_data_owner(*INTRUDER, operator=signer), PermissionDeniedError)


@pytest.mark.parametrize("fault", [None, "hub", "hospital"])
def test_an_acknowledged_change_stands_after_a_later_revocation(fault):
    harness = RestoreHarness()
    backup, earlier_facts = harness.owner.copy(), harness.read_facts()
    harness.owner.decide(harness.owner.request_id, "revoke", STOLEN_DATA_OWNER)
    make_changes(harness.owner)
    harness.send_receipts()
    expected = harness.read_facts()
    names = ("budgets", "datasets", "data_owners", "requests")
    assert all(expected[name] != earlier_facts[name] for name in names)
    if fault == "hub":
        harness.restore_hub([])
    elif fault == "hospital":
        harness.restore_hospital(backup)
    store_revocation(harness.owner)
    harness.run_session()
    assert harness.read_facts() == expected


@pytest.mark.parametrize("is_restored", [True, False], ids=["restore", "reboot"])
def test_a_deferred_revocation_stands_after_the_replacement_of_its_key(is_restored):
    harness = RestoreHarness()
    harness.restore_hospital(harness.owner, is_restored)
    harness.owner.decide(harness.owner.request_id, "revoke", (*DATA_OWNER, "data_owner", "old"))
    harness.revocation_list = b"old"
    harness.run_session()
    assert harness.owner.hold("run") == "revoked"
    check_audit(harness.owner)


@pytest.mark.parametrize("is_restored", [True, False], ids=["restore", "reboot"])
def test_a_certificate_that_is_known_as_revoked_defers_no_revocation(is_restored):
    harness = RestoreHarness()
    store_revocation(harness.owner)
    harness.restore_hospital(harness.owner, is_restored)
    harness.owner.decide(harness.owner.request_id, "revoke", STOLEN_DATA_OWNER)
    harness.run_session()
    assert harness.owner.hold("run") == "held"


def test_a_key_that_was_replaced_before_a_restore_revokes_nothing():
    harness = RestoreHarness()
    backup = harness.owner.copy()
    harness.owner.set_data_owner(DATA_OWNER[0], b"new-key")
    harness.send_receipts()
    harness.restore_hospital(backup)
    harness.owner.decide(harness.owner.request_id, "revoke", STOLEN_DATA_OWNER)
    harness.run_session()
    assert harness.owner.hold("run") == "held"


@pytest.mark.parametrize(
    ("serial_number", "dataset", "cause"),
    [("stolen", DATASET, "was revoked"), ("1", "hospital-01/vists", "has no dataset")],
)
def test_a_mistaken_listing_is_refused_and_leaves_the_earlier_one(serial_number, dataset, cause):
    owner = OwnerHarness()
    store_revocation(owner)
    expected = owner.state.governance.list_data_owners()
    member = build_identity(DATA_OWNER[0], b"other-key", serial_number=serial_number)
    entry = DataOwnerEntry("op", member.name, member.public_key, (dataset,))
    assert cause in str(owner.make_change(commands.SetDataOwner, OPERATOR, None, entry, member))
    assert owner.state.governance.list_data_owners() == expected
