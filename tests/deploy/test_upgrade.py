"""Installs a release with pip, and upgrades it under load. It needs --install-releases."""

import os
import shutil
import subprocess

import pytest

from riverbend.protocol.version import SOFTWARE_VERSION
from tests.deploy.machines import DOCS_DIRECTORY
from tests.deploy.network import OPERATOR, Network, deploy_network

NEW_VERSION = "99.0.0"
RELEASE_FILES = ("README.md", "pyproject.toml", "requirements.lock")


class InstallingNetwork(Network):
    """The machines in `installed_names` get an installation of their own, from `clone`."""

    installed_names = ("hub-1", "hospital-01-1")
    clone = None

    def run_as_root(self, commands):
        # The other commands create an account and a systemd unit.
        lines = [line for line in commands.splitlines() if "venv" in line or "pip " in line]
        environment = {name: value for name, value in os.environ.items() if name != "PYTHONPATH"}
        for name in self.installed_names:
            script = "\n".join(lines).replace("/opt/riverbend", str(self.root / name / "opt"))
            subprocess.run(["bash", "-ec", script], cwd=self.clone, env=environment, check=True)


def create_clone(directory, version):
    root = DOCS_DIRECTORY.parent
    ignore = shutil.ignore_patterns("__pycache__", "*.egg-info")
    shutil.copytree(root / "src", directory / "src", ignore=ignore)
    for name in RELEASE_FILES:
        shutil.copy(root / name, directory)
    for path in (directory / "pyproject.toml", directory / "src/riverbend/protocol/version.py"):
        path.write_text(path.read_text().replace(f'"{SOFTWARE_VERSION}"', f'"{version}"'))
    return directory


def test_a_rolling_upgrade_fails_no_run(request, tmp_path):
    if not request.config.getoption("--install-releases"):
        pytest.skip("it installs every dependency twice; pass --install-releases")
    network = InstallingNetwork(tmp_path / "machines")
    network.clone = create_clone(tmp_path / "old", SOFTWARE_VERSION)
    with deploy_network(network), network.expect_no_failed_run():
        network.clone = create_clone(tmp_path / "new", NEW_VERSION)
        for name, operator in (("hub-1", "admin"), ("hospital-01-1", OPERATOR)):
            network.installed_names = (name,)
            replacements = {OPERATOR: operator, "hospital-01-1": name}
            network.run_operation("Restart or upgrade a replica", replacements)
            versions = [row["version"] for row in network.get_group(operator).values()]
            assert versions == [NEW_VERSION, SOFTWARE_VERSION, SOFTWARE_VERSION]
