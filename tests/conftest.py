"""Clusters of real processes. Each is stopped after its tests, even if pytest is killed."""

import contextlib
import os
import sys
import tempfile
from pathlib import Path

import pytest
from msgspec.structs import replace

SMALL_CLUSTER = {"hospital_count": 3, "researcher_count": 2, "budget": 1000}
ROWS_PER_HOSPITAL = 2000
# The fault scenarios need real syncs, and `node check` warns of data beside the witness.
DISK_TESTS = (
    "tests/consensus/",
    "tests/deploy/",
    "tests/faults/",
    "tests/promises/",
    "tests/cli/test_provisioning_commands.py",
)

pytest_plugins = ["tests.scheduling"]


def _create_disk_directory(request, prefix):
    """Return a directory for one of DISK_TESTS if CI has pytest's own in memory, or else None."""
    parent = os.environ.get("DISK_TEST_DIRECTORY")
    if parent and request.node.nodeid.startswith(DISK_TESTS):
        return Path(tempfile.mkdtemp(prefix=prefix, dir=parent))
    return None


@pytest.fixture
def tmp_path(tmp_path, request):
    return _create_disk_directory(request, tmp_path.name) or tmp_path


@pytest.fixture(autouse=True)
def unpadded_binding():
    """Spare the spin of each scan in this process. Its nodes pad, and so do the tests of that."""
    if "riverbend.engine.compiled.passes" not in sys.modules:
        yield
        return
    from tests.engine.compiled.harness import omit_binding_padding

    with omit_binding_padding():
        yield


@contextlib.contextmanager
def open_cluster_factory(request, tmp_path_factory):
    from riverbend.deploy.local.cluster import LocalCluster
    from riverbend.deploy.provisioning import ClusterSettings
    from tests.result_copies import disable_result_copies

    def create_cluster(*, environment=None, edit_config=None, keeps_results=False, **fields):
        """Return a running LocalCluster. fields are those of ClusterSettings.

        Without keeps_results, researchers store no copies, so every read of a run tests the hub.
        """
        fields = SMALL_CLUSTER | fields
        if not fields.keys() & {"total_rows", "row_counts", "snapshot_paths", "data_files"}:
            fields["row_counts"] = [ROWS_PER_HOSPITAL] * fields["hospital_count"]

        def configure_node(config):
            # The clusters of concurrent tests overload the machine.
            config = replace(config, shares_cores="data_files" not in fields)
            return edit_config(config) if edit_config else config

        cluster = LocalCluster.provision(
            _create_disk_directory(request, "cluster") or tmp_path_factory.mktemp("cluster"),
            ClusterSettings(**fields),
            environment=environment,
            edit_config=configure_node,
        )
        if not keeps_results:
            disable_result_copies(cluster)
        return stack.enter_context(cluster.run())

    with contextlib.ExitStack() as stack:
        yield create_cluster


@pytest.fixture
def create_cluster(request, tmp_path_factory):
    """A factory of clusters that last for one test."""
    with open_cluster_factory(request, tmp_path_factory) as factory:
        yield factory


@pytest.fixture(scope="module")
def create_module_cluster(request, tmp_path_factory):
    """A factory of clusters that last for one module."""
    with open_cluster_factory(request, tmp_path_factory) as factory:
        yield factory


@pytest.fixture(scope="module")
def cluster(create_module_cluster):
    """Three hospitals of 2,000 rows with a budget of 1,000, shared by a module's tests."""
    return create_module_cluster()
