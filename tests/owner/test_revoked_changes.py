"""What a revoked certificate granted under a backup's list is undone. Its restrictions stand."""

import os

import pytest
from msgspec.structs import replace

from riverbend.node.store import StoreRevocations
from riverbend.owner.state import commands
from riverbend.protocol.documents import DecisionDocument
from riverbend.protocol.encoding import encode
from riverbend.protocol.ledger import DataOwnerEntry, SaltedDatasetEntry
from riverbend.protocol.schema import load_default_schema
from riverbend.transport.identity import RevocationList
from tests.owner.restore_harness import RestoreHarness
from tests.owner.state_harness import DATA_OWNER, DATASET, UNIT, wrap_document
from tests.owner.unsigned_audit import check_audit

INTRUDER = ("intruder", b"intruder-key")


def store_revocation(owner):
    owner.state.apply(0, encode(StoreRevocations(RevocationList(1, frozenset(["stolen"]), b"pem"))))


def make_changes(owner):
    fields = (*DATA_OWNER, DATASET, {"budget": 1000 * UNIT, "named_caps.rika": 1}, True, None)
    dataset_entry = SaltedDatasetEntry("op", DATASET, "other", load_default_schema(), bytes(16))
    for command_type, *values in (
        (commands.SetPolicy, *fields),
        (commands.SetDataOwner, DataOwnerEntry("op", *INTRUDER, ())),
        (commands.SetDataOwner, DataOwnerEntry("op", "deputy", b"", ())),
        (commands.PublishDataset, dataset_entry, UNIT),
    ):
        assert owner.apply(command_type, owner.start_change(), *values, "stolen") is None
    assert owner.set_policy(data_owner=INTRUDER, escrow_allowance=50 * UNIT) is None
    owner.decide("by-intruder", "approve", INTRUDER)
    decision = DecisionDocument(request_id="by-thief", dataset=DATASET, kind="approve")
    owner.apply(commands.Decide, *DATA_OWNER, wrap_document(decision), os.urandom(16), "stolen")


@pytest.mark.parametrize("needs_recovery", [True, False])
def test_changes_of_a_revoked_certificate_are_undone(needs_recovery):
    harness = RestoreHarness()
    harness.import_snapshot("own")
    harness.owner.set_data_owner("deputy", b"key")
    backup = harness.owner.copy()
    if needs_recovery:
        harness.owner.set_policy(researcher_cap=UNIT)
    harness.run_session()
    caps = {"request_cap": UNIT, "named_caps": {"rika": 1}}
    expected_policy = replace(harness.owner.get_budget().policy, **caps)
    for is_first in (True, False):
        harness.restore_hospital(backup)
        if is_first:
            make_changes(harness.owner)
            harness.owner.set_policy(request_cap=UNIT)
        store_revocation(harness.owner)
        harness.run_session()
        facts = harness.read_facts()
        assert harness.owner.get_budget().policy == expected_policy
        assert [entry.name for entry in facts["data_owners"]] == [DATA_OWNER[0]]
        assert [row[0] for row in facts["requests"] if row[1]] == [harness.owner.request_id]
        assert harness.owner.hold("run") == "restored"
        check_audit(harness.owner)


def test_a_new_dataset_keeps_no_high_budget_from_a_revoked_key():
    harness, dataset = RestoreHarness(), "hospital-01/labs"
    entry = SaltedDatasetEntry("op", dataset, "rows", load_default_schema(), bytes(16))
    fields = (harness.owner.start_change(), entry, 1000 * UNIT, "renewed", b"stolen-key")
    harness.owner.apply(commands.PublishDataset, *fields)
    revocations = RevocationList(1, frozenset(["first"]), public_keys=frozenset([b"stolen-key"]))
    harness.owner.state.apply(0, encode(StoreRevocations(revocations)))
    harness.run_session()
    assert harness.owner.state.budgets.get_budget(dataset).policy.budget == 10 * UNIT
    check_audit(harness.owner)


def test_a_later_revocation_undoes_nothing_without_a_reboot_or_restore():
    harness = RestoreHarness()
    harness.run_session()
    make_changes(harness.owner)
    expected = harness.read_facts()
    store_revocation(harness.owner)
    harness.run_session()
    assert harness.read_facts() == expected


def test_an_acknowledged_change_stands_after_a_revocation_and_a_restore_of_the_hub():
    harness = RestoreHarness()
    make_changes(harness.owner)
    harness.owner.apply(commands.Settle, [], harness.owner.state.ledger.position)
    expected, harness.receipts = harness.read_facts(), []
    store_revocation(harness.owner)
    harness.run_session()
    assert harness.read_facts() == expected
