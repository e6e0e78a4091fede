"""A network that went back to an earlier release has lost what the later one recorded."""

import shutil
import tarfile

import pytest

from riverbend.deploy.local.cluster import LocalCluster
from tests.deploy.waiting import wait_until
from tests.formats.fixture import ARCHIVE_DIRECTORY, DATA_OWNER, DATASET
from tests.formats.old_states import MemoryReplica
from tests.formats.test_owner_conversion import LOGS
from tests.formats.test_stored_releases import replace_addresses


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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="an upgrade ignores old restores")
def test_a_ledger_that_release_0_2_restored_needs_a_confirmation():
    """That release sent an envelope before its receipt, so the restore may have lost its debit."""
    query = "SELECT 1 FROM ledger WHERE instr(record, CAST('RecoveryEntry' AS BLOB))"
    replicas = (MemoryReplica("owner").apply_log(log).migrate() for log in LOGS["0.2.0"])
    state = next(item.state for item in replicas if item.database.execute(query).fetchall())
    assert all(map(state.budgets.needs_confirmation, state.governance.list_dataset_names()))
