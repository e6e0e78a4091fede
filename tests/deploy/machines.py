"""Executes the shell blocks of a manual page, with a directory and a loopback host per machine."""

import os
import re
import shlex
import shutil
import signal
import subprocess
import sys
from pathlib import Path

from riverbend.deploy.addresses import choose_addresses
from riverbend.deploy.local.processes import NodeProcess, stop_processes
from riverbend.system.configuration import NodeConfig, load_config

DOCS_DIRECTORY = Path(__file__).parents[2] / "docs"
BIN_DIRECTORY = Path(sys.executable).parent
SCP_FUNCTION = """
scp() {
    local target="$MACHINES/${!#}"
    mkdir -p "${target%%:*}/home"
    cp "${@:1:$#-1}" "${target%%:*}/home/${target#*:}"
}
"""


def read_sections(page):
    """Return the text of each section's shell blocks, by heading."""
    sections = {}
    for section in (DOCS_DIRECTORY / page).read_text().split("\n## ")[1:]:
        if blocks := re.findall(r"^```sh\n(.*?)^```", section, re.DOTALL | re.MULTILINE):
            sections[section.partition("\n")[0]] = "\n".join(blocks)
    return sections


class Machines:
    """systemctl and scp act on the machines' directories. Every other command runs as written."""

    def __init__(self, root):
        self.root = root
        self.request_id = "REQUEST_ID"
        self._network = choose_addresses(1)[0].rpartition(".")[0]
        self._hosts = {}
        self._exports = {}
        self._services = {}
        # Other sites know the hub by hosts on which nothing listens. Only the proxy routes them.
        self.proxy_routes = {
            self.get_host(f"public-{name}"): self.get_host(name)
            for name in ("hub-1", "hub-2", "hub-3", "hub-4")
        }

    def get_host(self, name):
        return self._hosts.setdefault(name, f"{self._network}.{len(self._hosts) + 1}")

    def get_home(self, machine):
        home = self.root / machine / "home"
        home.mkdir(parents=True, exist_ok=True)
        return home

    def get_data_directory(self, machine):
        return self.root / machine / "data"

    def get_bin_directory(self, machine):
        """Return the directory of the machine's own installation, or else of this one."""
        directory = self.root / machine / "opt" / "bin"
        return directory if directory.exists() else BIN_DIRECTORY

    def get_import_path(self, machine):
        """Return the environment that makes a machine without an installation run this source."""
        is_installed = self.get_bin_directory(machine) != BIN_DIRECTORY
        return {"PYTHONPATH": "" if is_installed else str(DOCS_DIRECTORY.parent / "src")}

    def run_script(self, script, replacements=None):
        """Run each part on the machines that its comment names. Return all of the output."""
        for old, new in (replacements or {}).items():
            script = script.replace(old, new)
        output = ""
        for part in re.split(r"^(?=# (?:On|As root,) )", script, flags=re.MULTILINE)[1:]:
            comment, _, commands = part.partition("\n")
            if comment.startswith("# On "):
                for machine in comment.removeprefix("# On ").split(", "):
                    output += self.run_commands(machine, commands)
            else:
                self.run_as_root(commands)
        return output

    def run_as_root(self, commands):
        """Skip commands that install software. test_upgrade.py runs them."""

    def run_commands(self, machine, commands):
        output = ""
        for index, text in enumerate(
            re.split(r"^systemctl (\w+) riverbend$", commands, flags=re.M)
        ):
            if index % 2:
                self.control_service(machine, text)
            elif text.strip():
                result = self.run_shell(machine, text)
                assert result.returncode == 0, f"on {machine}: {text}{result.stdout}{result.stderr}"
                output += result.stdout
        if match := re.search(r"Request ([0-9a-f]{64})", output):
            self.request_id = match[1]
        return output

    def run_shell(self, machine, text):
        def replace_host(match):
            is_public = match[1].startswith("hub-") and not re.match("hub-|admin", machine)
            return self.get_host(f"public-{match[1]}" if is_public else match[1])

        text = text.replace("$NAME", machine).replace("REQUEST_ID", self.request_id)
        text = text.replace("/var/lib/riverbend", str(self.get_data_directory(machine)))
        text = re.sub(r"([\w-]+)\.example\.org", replace_host, text)
        # The default of one worker per core is meant for a machine that a node has to itself.
        text = text.replace("riverbend node init", "riverbend node init --workers 1")
        exports = self._exports.setdefault(machine, [])
        script = "\n".join(["set -euo pipefail", SCP_FUNCTION, *exports, text])
        exports += re.findall(r"^export .*", text, re.MULTILINE)
        search_path = f"{self.get_bin_directory(machine)}:{os.environ['PATH']}"
        return subprocess.run(
            ["bash", "-c", script],
            cwd=self.get_home(machine),
            env={"PATH": search_path, "MACHINES": str(self.root), **self.get_import_path(machine)},
            stdin=subprocess.DEVNULL,
            capture_output=True,
            text=True,
        )

    def control_service(self, machine, action):
        service = self._services.setdefault(machine, NodeProcess(self.root / machine))
        if action == "reload":
            os.kill(service.get_pid(), signal.SIGHUP)
        if action in ("stop", "restart"):
            stop_processes([service])
        if action in ("start", "restart"):
            unit = self.run_shell(machine, "riverbend node unit").stdout
            command = re.search(r"^ExecStart=(.*)", unit, re.MULTILINE)[1]
            command = command.replace("/opt/riverbend/bin", str(self.get_bin_directory(machine)))
            command = command.replace("/etc/riverbend", str(self.get_home(machine)))
            # The node dies with pytest.
            service.start(
                ["setpriv", "--pdeathsig", "KILL", *shlex.split(command)],
                self.get_import_path(machine),
            )

    def get_pid(self, machine):
        return self._services[machine].get_pid()

    def shut_down(self):
        stop_processes(self._services.values(), force=True)
        for machine in self._services:
            self.delete_witness(machine)

    def delete_witness(self, machine):
        config = load_config(self.get_home(machine) / "node.toml", NodeConfig)
        shutil.rmtree(config.witness_directory, ignore_errors=True)
