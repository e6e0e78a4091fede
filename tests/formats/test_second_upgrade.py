"""A network that went back to an earlier release has lost what the later one recorded."""

import shutil
import tarfile

import pytest

from riverbend.deploy.local.cluster import LocalCluster
from tests.deploy.waiting import wait_until
from tests.formats.archives import replace_addresses
from tests.formats.fixture import ARCHIVE_DIRECTORY, DATA_OWNER, DATASET
from tests.formats.old_states import MemoryReplica
from tests.formats.test_owner_conversion import LOGS
from tests.owner.restore_harness import RestoreHarness


def test_only_a_second_upgrade_needs_a_confirmation(tmp_path):
    original, directory = tmp_path / "original", tmp_path / "network"
    with tarfile.open(ARCHIVE_DIRECTORY / "0.3.0.tar.xz") as archive:
        archive.extraction_filter = getattr(tarfile, "data_filter", None)
        archive.extractall(original)
    replace_addresses(shutil.copytree(original, directory))
    for expected in (False, True):
        cluster = LocalCluster(directory)
        with cluster.run(), cluster.connect(DATA_OWNER) as data_owner:
            assert data_owner.get_budget(DATASET).needs_confirmation == expected
            wait_until(lambda: len(list(directory.glob("data/hospital-*/receipted"))) == 3)
        # `node restore` of release 0.3 replaces these, and its next sync leaves no other trace.
        for path in (*directory.glob("data/*/consensus"), *directory.glob("data/*/blobs")):
            shutil.rmtree(path)
            shutil.copytree(original / path.relative_to(directory), path)


def sync_converted_ledger(replica):
    """Return whether the ledger needs a confirmation after its first two sessions."""
    harness = RestoreHarness()
    harness.owner.state = state = replica.state
    # The recorded logs have no sessions with a hub.
    state.ledger.set_copy_state("confirmed")
    harness.restore_hub([], "new")
    for _ in range(2):
        harness.run_session()
    query = "SELECT count(*) FROM ledger WHERE instr(record, CAST('LossEntry' AS BLOB))"
    assert state.store.fetch_value(query) <= 1
    return all(map(state.budgets.needs_confirmation, state.governance.list_dataset_names()))


def convert_ledger(last_entry_name):
    """Convert a ledger of 0.2 in which that entry is the last year's opening or a recovery."""
    query = (
        "SELECT instr(record, CAST(? AS BLOB)) FROM ledger WHERE instr(record, CAST('YearEntry' AS"
        " BLOB)) OR instr(record, CAST('RecoveryEntry' AS BLOB)) ORDER BY position DESC LIMIT 1"
    )
    replicas = (MemoryReplica("owner").apply_log(log) for log in LOGS["0.2.0"])
    return next(
        item for item in replicas if item.database.execute(query, (last_entry_name,)).get
    ).migrate()


def test_a_ledger_that_release_0_2_restored_needs_a_confirmation():
    """That release sent an envelope before its receipt, so the restore may have lost its debit."""
    assert sync_converted_ledger(convert_ledger("RecoveryEntry"))


@pytest.mark.parametrize(
    "has_lost_debit",
    [
        False,
        pytest.param(
            True,
            marks=pytest.mark.xfail(
                strict=True, raises=AssertionError, reason="such a restore leaves no trace"
            ),
        ),
    ],
)
def test_a_ledger_without_a_recovery_needs_a_confirmation_only_after_a_loss(has_lost_debit):
    """A restore to a backup with every receipted record gives the ledger that never lost any."""
    assert sync_converted_ledger(convert_ledger("YearEntry")) == has_lost_debit
