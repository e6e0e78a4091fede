"""Follows docs/upgrade.md on networks that the earlier releases have deployed and used."""

import json
import os
import subprocess
import sys

import pytest

from tests.deploy.machines import DOCS_DIRECTORY, read_sections
from tests.deploy.network import DATASET, OPERATOR, Network, deploy_network

RELEASE_COMMITS = {
    "0.1.0": "867ad61",
    "0.2.0": "ba74bd4",
    "0.3.0": "ba1bc707",
    "0.4.0": "168bdbac",
    "0.5.0": "70aff79d",
}
# Release 0.4 reports the version of its predecessor.
REPORTED_VERSIONS = {"0.4.0": "0.3.0"}
UPGRADE = read_sections("upgrade.md")
SECOND_REQUEST_SCRIPT = """
# On rika
sed 's/max_runs = 1/max_runs = 5/' count.toml > second.toml
riverbend request submit second.toml
# On hospital-01-owner-1
riverbend request approve REQUEST_ID
"""


class UpgradingNetwork(Network):
    """A machine runs old_source, unless its name starts with one of upgraded_prefixes."""

    old_source = None
    upgraded_prefixes = next_prefixes = ()

    def get_import_path(self, machine):
        if machine.startswith(self.upgraded_prefixes):
            return super().get_import_path(machine)
        return {"PYTHONPATH": str(self.old_source)}

    def run_as_root(self, commands):
        self.upgraded_prefixes += self.next_prefixes

    def upgrade_machines(self, heading, *prefixes):
        self.next_prefixes = prefixes
        self.run_script(UPGRADE[heading])


def build_release(directory, commit):
    command = ["git", "archive", commit]
    archive = subprocess.run(command, cwd=DOCS_DIRECTORY.parent, capture_output=True)
    if archive.returncode:
        pytest.skip(f"this checkout lacks commit {commit}")
    directory.mkdir()
    subprocess.run(["tar", "-x"], input=archive.stdout, cwd=directory, check=True)
    command = [sys.executable, "setup.py", "--quiet", "build_ext", "--inplace"]
    subprocess.run(command, cwd=directory, env=os.environ | {"CFLAGS": "-g0"}, check=True)
    return directory / "src"


@pytest.mark.parametrize("version", RELEASE_COMMITS)
def test_a_network_keeps_its_history_and_a_late_hospital_is_not_charged(tmp_path, version):
    if version in ("0.3.0", "0.4.0") and sys.version_info < (3, 11, 5):
        pytest.skip("this release imports no CSV file here; .ci/test-default-python runs it")
    network = UpgradingNetwork(tmp_path / "machines")
    network.old_source = build_release(tmp_path / "old", RELEASE_COMMITS[version])

    def read_json(machine, arguments):
        return json.loads(network.run_commands(machine, f"riverbend {arguments} --format json"))

    with deploy_network(network):
        versions = {row["version"] for row in network.get_group().values()}
        assert versions == {REPORTED_VERSIONS.get(version, version)}
        (old_run,) = read_json("rika", "run list")
        old_rows = read_json("rika", f"run wait {old_run['id']}")["rows"]
        network.run_script(SECOND_REQUEST_SCRIPT)
        old_budget = read_json(OPERATOR, f"dataset budget {DATASET}")

        network.upgrade_machines("Upgrade the hub", "hub-", "admin", "rika")
        with network.connect("rika") as rika:
            earlier = rika.wait_for_result(old_run["id"])
            assert earlier.rows == old_rows
            request_id = network.request_id
            result = rika.wait_for_result(rika.submit_run(request_id, deadline_seconds=2).id)
            assert result.excluded == {"hospital-01": "deadline"}
            assert read_json(OPERATOR, f"dataset budget {DATASET}") == old_budget

            network.upgrade_machines("Upgrade a hospital", "hospital-01")
            assert network.get_spent() == earlier.run.epsilon
            result = rika.wait_for_result(rika.submit_run(request_id, deadline_seconds=120).id)
            if version < "0.3.0":
                assert result.excluded == {"hospital-01": "needs_revision"}
                assert network.get_spent() == earlier.run.epsilon
                network.run_script(UPGRADE["Renew datasets and requests"])
                result = network.run_request(network.request_id)
            assert result.state == "complete"
            assert network.get_spent() == 2 * earlier.run.epsilon
