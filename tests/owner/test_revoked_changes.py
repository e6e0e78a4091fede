"""What a revoked certificate granted under a backup's list is undone. Its restrictions stand."""

import os

import pytest
from msgspec.structs import replace

from riverbend import PermissionDeniedError
from riverbend.node.store import StoreRevocations
from riverbend.owner.leader.receipts import ReceiptBuilder
from riverbend.owner.state import commands
from riverbend.protocol.documents import DecisionDocument
from riverbend.protocol.encoding import encode
from riverbend.protocol.ledger import DataOwnerEntry, Policy, SaltedDatasetEntry
from riverbend.protocol.owner_calls import DatasetSchema
from riverbend.protocol.schema import load_default_schema
from riverbend.transport.identity import Identity, RevocationList
from tests.owner.restore_harness import NARROW_SCHEMA, RestoreHarness
from tests.owner.state_harness import DATA_OWNER, DATASET, UNIT, wrap_document
from tests.owner.unsigned_audit import check_audit

INTRUDER = ("intruder", b"intruder-key")
REVOKED_IMPORT = SaltedDatasetEntry("op", DATASET, "other", load_default_schema(), bytes(16))


def store_revocation(owner):
    owner.state.apply(0, encode(StoreRevocations(RevocationList(1, frozenset(["stolen"]), b"pem"))))


def set_policy(owner, serial_number, changes, dataset=DATASET, data_owner=DATA_OWNER):
    fields = (*data_owner, dataset, changes, True, None, serial_number)
    assert owner.apply(commands.SetPolicy, owner.start_change(), *fields) is None


def set_listing_as_revoked(owner, name, public_key):
    entry = DataOwnerEntry("op", name, public_key, ())
    assert owner.apply(commands.SetDataOwner, owner.start_change(), entry, "stolen") is None


@pytest.fixture(params=["recovery", "reboot"])
def harness(request):
    """Return a hospital that has not reached the hub since it started from harness.backup."""
    harness = RestoreHarness()
    harness.backup = harness.owner.copy()
    if request.param == "recovery":
        harness.owner.set_data_owner("deputy", b"key")
    harness.run_session()
    harness.restore_hospital(harness.backup)
    return harness


def check_policy_after_undo(harness, expected, dataset=DATASET):
    """Check the policy after the undo, and after a recovery from the undo's receipts."""
    for _ in range(2):
        store_revocation(harness.owner)
        harness.run_session()
        assert harness.owner.state.budgets.get_budget(dataset).policy == expected
        check_audit(harness.owner)
        harness.restore_hospital(harness.backup)


def make_changes(owner):
    fields = (*DATA_OWNER, DATASET, {"budget": 1000 * UNIT, "named_caps.rika": 0}, True, None)
    for command_type, *values in (
        (commands.SetPolicy, *fields),
        (commands.SetDataOwner, DataOwnerEntry("op", *INTRUDER, ())),
        (commands.SetDataOwner, DataOwnerEntry("op", "deputy", b"", ())),
        (commands.PublishDataset, REVOKED_IMPORT, UNIT),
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
    set_policy(harness.owner, "valid", {"request_cap": UNIT, "named_caps.rika": 0})
    harness.owner.set_data_owner("deputy", b"")
    expected = harness.read_facts()
    for is_first in (True, False):
        harness.restore_hospital(backup)
        if is_first:
            make_changes(harness.owner)
            harness.owner.set_policy(request_cap=UNIT)
        store_revocation(harness.owner)
        harness.run_session()
        actual = harness.read_facts()
        actual["requests"] = [row for row in actual["requests"] if any(row[1:])]
        # The revoked import stays in the ledger that has it, but runs on it are declined.
        datasets = {DATASET: REVOKED_IMPORT} if is_first else expected["datasets"]
        assert actual == expected | {"datasets": datasets}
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


@pytest.mark.parametrize(
    ("changes", "expected_budget"),
    [
        ([("stolen", 999)], 10),
        ([("stolen", 5)], 5),
        ([("valid", 1000)], 1000),
        ([("valid", 50), ("stolen", 40)], 40),
    ],
)
def test_changes_of_a_revoked_first_budget_apply_to_the_default(harness, changes, expected_budget):
    owner, dataset = harness.owner, "hospital-01/labs"
    entry = SaltedDatasetEntry("op", dataset, "rows", load_default_schema(), bytes(16))
    owner.apply(commands.PublishDataset, owner.start_change(), entry, 1000 * UNIT, "stolen")
    set_policy(owner, "stolen", {"escrow_allowance": 99 * UNIT}, dataset)
    set_policy(owner, "valid", {"request_cap": UNIT}, dataset)
    for serial_number, budget in changes:
        set_policy(owner, serial_number, {"budget": budget * UNIT}, dataset)
    check_policy_after_undo(harness, Policy(expected_budget * UNIT, request_cap=UNIT), dataset)


@pytest.mark.parametrize("field", ["named_caps.rika", "escrow_allowance"])
@pytest.mark.parametrize(
    ("previous", "value", "expected"), [(None, 5, None), (None, 0, 0), (7, 5, 5), (3, 5, 3)]
)
def test_a_revoked_certificate_leaves_no_override_of_a_later_limit(
    harness, field, previous, value, expected
):
    set_policy(harness.owner, "valid", {field: previous})
    set_policy(harness.owner, "stolen", {field: value})
    check_policy_after_undo(harness, Policy().apply_changes({field: expected}))


@pytest.mark.parametrize("data_owner", [(DATA_OWNER[0], b"other-key"), INTRUDER])
def test_only_restrictions_stand_after_a_revoked_listing_of_their_author(harness, data_owner):
    set_listing_as_revoked(harness.owner, *data_owner)
    for changes in ({"budget": UNIT}, {"budget": 2 * UNIT, "named_caps.rika": 1000 * UNIT}):
        set_policy(harness.owner, "valid", changes, data_owner=data_owner)
    check_policy_after_undo(harness, Policy(UNIT))


def test_a_restriction_stands_after_a_revoked_removal_of_its_author(harness):
    set_policy(harness.owner, "valid", {"budget": UNIT})
    set_listing_as_revoked(harness.owner, DATA_OWNER[0], b"")
    check_policy_after_undo(harness, Policy(UNIT))


def test_a_valid_new_named_cap_stands_after_a_revoked_listing_of_its_author(harness):
    set_listing_as_revoked(harness.owner, *DATA_OWNER)
    set_policy(harness.owner, "valid", {"named_caps.rika": UNIT})
    check_policy_after_undo(harness, Policy(named_caps={"rika": UNIT}))


def test_a_repeated_listing_by_a_revoked_operator_lists_no_intruder(harness):
    for _ in range(2):
        set_listing_as_revoked(harness.owner, *INTRUDER)
    store_revocation(harness.owner)
    harness.run_session()
    assert not harness.owner.state.governance.data_owners[INTRUDER[0]].public_key


def test_the_hub_is_not_told_the_schema_of_a_revoked_import(harness):
    owner = harness.owner
    owner.apply(commands.PublishDataset, owner.start_change(), REVOKED_IMPORT, UNIT, "stolen")
    store_revocation(owner)
    harness.run_session()
    builder = ReceiptBuilder(owner.state, None, owner.state.ledger.position, [])
    assert not builder.build_report(session=1, number=1).schemas
    harness.import_snapshot("valid", schema=NARROW_SCHEMA)
    builder.position = owner.state.ledger.position
    assert builder.build_report(session=1, number=2).schemas == {DATASET: NARROW_SCHEMA}


def test_the_undo_repeats_no_change_that_a_revoked_one_replaced(harness):
    owner = harness.owner
    harness.import_snapshot("replaced")
    owner.apply(commands.PublishDataset, owner.start_change(), REVOKED_IMPORT, UNIT, "stolen")
    owner.set_data_owner("removed", b"key")
    set_listing_as_revoked(owner, "removed", b"")
    store_revocation(owner)
    harness.run_session()
    assert owner.hold("run") == "restored"
    assert not owner.state.governance.data_owners["removed"].public_key


@pytest.mark.parametrize("adds_column", [True, False])
def test_the_schema_after_an_undone_import_has_no_withheld_column(harness, adds_column):
    owner, schemas = harness.owner, [NARROW_SCHEMA, load_default_schema()]
    for index, serial_number in enumerate(("valid", "stolen")):
        entry = replace(REVOKED_IMPORT, schema=schemas[index == adds_column], salt=os.urandom(16))
        owner.apply(commands.PublishDataset, owner.start_change(), entry, UNIT, serial_number)
    store_revocation(owner)
    harness.run_session()
    assert harness.read_schema() == DatasetSchema(NARROW_SCHEMA, may_be_stale=not adds_column)


@pytest.mark.parametrize(
    "fields", [{"public_keys": frozenset([b"key"])}, {"issue_limits": {"O=group": 2**62}}]
)
def test_a_revoked_key_or_group_makes_no_debit_and_no_change(fields):
    owner = RestoreHarness().owner
    owner.state.apply(0, encode(StoreRevocations(RevocationList(1, frozenset(["1"]), **fields))))
    signer = Identity("rika", "researcher", "group", b"key", "2", 0)
    terms = commands.RunTerms("run", owner.request_id, DATASET, "rika", UNIT)
    candidate = commands.Candidate("2", b"value", b"hash", b"partial", signer=signer)
    assert owner.apply(commands.Hold, terms, {}, "a", candidate) == "invalid_run"
    values = (owner.start_change(), DataOwnerEntry("op", *INTRUDER, ()), "2", b"key", "group")
    assert isinstance(owner.apply(commands.SetDataOwner, *values), PermissionDeniedError)


def test_a_backup_from_before_the_undo_revives_no_change():
    harness = RestoreHarness()
    unconfirmed = harness.owner.copy()
    harness.run_session()
    harness.restore_hospital(unconfirmed)
    set_policy(harness.owner, "stolen", {"budget": 1000 * UNIT})
    decision = wrap_document(DecisionDocument(request_id="a", dataset=DATASET, kind="approve"))
    harness.owner.apply(commands.Decide, *DATA_OWNER, decision, bytes(16), "stolen")
    harness.owner.start_change()
    harness.backup = harness.owner.copy()
    check_policy_after_undo(harness, Policy())
    store_revocation(harness.owner)
    harness.run_session()
    assert not harness.owner.state.governance.requests["a", DATASET].approval_position


@pytest.mark.parametrize(("researcher_cap", "expected"), [(1, None), (9, 8), (None, 8)])
def test_the_removal_of_a_named_cap_stands_if_it_restricts(harness, researcher_cap, expected):
    set_policy(harness.owner, "valid", {"researcher_cap": researcher_cap, "named_caps.rika": 8})
    set_policy(harness.owner, "stolen", {"named_caps.rika": None})
    policy = Policy(researcher_cap=researcher_cap).apply_changes({"named_caps.rika": expected})
    check_policy_after_undo(harness, policy)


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


@pytest.mark.parametrize("subject", ["name", "key"])
def test_a_replayed_change_of_release_0_2_is_not_judged_by_a_later_revocation(subject):
    """Replicas whose checkpoint has the change do not know its author's certificate."""
    harness = RestoreHarness(is_upgraded=False)
    harness.owner.set_policy(budget=50 * UNIT)
    harness.owner.apply(commands.UpgradeRules)
    revocations = RevocationList(1, frozenset(["stolen"]), b"pem")
    if subject == "name":
        revocations = replace(revocations, issue_limits={"CN=op": 1})
    else:
        revocations = replace(revocations, public_keys=frozenset([DATA_OWNER[1]]))
    harness.owner.state.apply(0, encode(StoreRevocations(revocations)))
    harness.run_session()
    assert harness.owner.get_budget().policy.budget == 50 * UNIT
