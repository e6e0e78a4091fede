"""A group of replicas in separate processes, on loopback sockets and real files."""

import contextlib
import json
import shutil
import signal
import subprocess
import sys
import time
from pathlib import Path

import msgspec

from riverbend.deploy.addresses import choose_addresses
from riverbend.deploy.authority import CertificateAuthority
from riverbend.system import errors
from riverbend.system.configuration import Member, NodeConfig

REPOSITORY_ROOT = Path(__file__).parents[2]


class ProcessExitedError(Exception):
    """The replica's process ended before it replied."""


def wait_until(get_result, timeout_seconds=30):
    """Return the first true result of get_result."""
    deadline = time.monotonic() + timeout_seconds
    while not (result := get_result()):
        assert time.monotonic() < deadline, f"no result within {timeout_seconds} seconds"
        time.sleep(0.01)
    return result


class ReplicaProcess:
    """One replica. call runs a method of replica_process.Commands in it."""

    def __init__(self, config):
        self.config = config
        self.name = config.name
        self.consensus_directory = Path(config.data_directory) / "consensus"
        self.witness_directory = Path(config.witness_directory)
        self.log_path = Path(config.data_directory).with_suffix(".log")
        self.process = None

    @property
    def is_running(self):
        return self.process is not None and self.process.poll() is None

    def start(self):
        config_text = msgspec.json.encode(self.config).decode()
        with self.log_path.open("ab") as log:
            self.process = subprocess.Popen(
                [sys.executable, "-m", "tests.consensus.replica_process", config_text],
                cwd=REPOSITORY_ROOT,
                stdin=subprocess.PIPE,
                stdout=subprocess.PIPE,
                stderr=log,
            )

    def send_command(self, name, *arguments):
        self.process.stdin.write(json.dumps([name, arguments]).encode() + b"\n")
        self.process.stdin.flush()

    def read_reply(self):
        line = self.process.stdout.readline()
        if not line:
            raise ProcessExitedError(self.log_path.read_text()[-3000:])
        reply = json.loads(line)
        if "error" in reply:
            raise getattr(errors, reply["error"])(reply["message"])
        return reply["result"]

    def call(self, name, *arguments):
        self.send_command(name, *arguments)
        return self.read_reply()

    def get_role(self):
        return self.call("get_status")["role"]

    def get_addresses(self):
        return {item["name"]: item["address"] for item in self.call("get_status")["members"]}

    def wait_until_active(self):
        wait_until(lambda: self.get_role() in ("leader", "follower"))

    def stop(self, signal_number=signal.SIGKILL):
        """End the process, and return its exit code."""
        self.process.send_signal(signal_number)
        exit_code = self.process.wait(30)
        self.process.stdout.close()
        with contextlib.suppress(BrokenPipeError):
            self.process.stdin.close()
        return exit_code

    def delete_witness(self):
        shutil.rmtree(self.witness_directory)

    def back_up_disk(self):
        backup_directory = Path(self.config.data_directory).with_suffix(".backup")
        return shutil.copytree(self.consensus_directory, backup_directory)

    def replace_disk(self, backup_directory=None):
        shutil.rmtree(self.consensus_directory)
        if backup_directory:
            shutil.copytree(backup_directory, self.consensus_directory)


class ProcessGroup:
    """The replicas of the group "hub", with spare addresses for joining ones."""

    def __init__(self, directory, member_count):
        self.directory = directory
        self.authority = CertificateAuthority.create(directory / "authority")
        self._addresses = choose_addresses(member_count + 2)
        self.members = [self._create_member(number) for number in range(1, member_count + 1)]
        self.replicas = [self._create_replica(member.name, self.members) for member in self.members]

    def _create_member(self, number):
        address = self._addresses[number - 1]
        return Member(f"hub-{number}", address, address)

    def _create_replica(self, name, members, joining=False):
        identity = self.authority.issue_identity(name, "hub", "hub", self.directory / "keys")
        config = NodeConfig(
            **msgspec.structs.asdict(identity),
            name=name,
            group="hub",
            members=members,
            joining=joining,
            data_directory=str(self.directory / name),
            witness_directory=str(self.directory / f"{name}.witness"),
        )
        return ReplicaProcess(config)

    def start_joining_replica(self):
        """Return a new running replica, and its member as add_member expects it."""
        member = self._create_member(len(self.replicas) + 1)
        replica = self._create_replica(member.name, [*self.members, member], joining=True)
        self.replicas.append(replica)
        replica.start()
        return replica, msgspec.to_builtins(member)

    def start(self):
        for replica in self.replicas:
            replica.start()
        for replica in self.replicas:
            replica.wait_until_active()

    def get_running_replicas(self):
        return [replica for replica in self.replicas if replica.is_running]

    def call_all(self, name, *arguments):
        return [replica.call(name, *arguments) for replica in self.get_running_replicas()]

    def get_terms(self):
        return {status["term"] for status in self.call_all("get_status")}

    def sort_by_role(self):
        """Return the leader, followed by the other running replicas."""
        replicas = self.get_running_replicas()
        [leader] = wait_until(lambda: [item for item in replicas if item.get_role() == "leader"])
        return [leader, *(replica for replica in replicas if replica is not leader)]

    def stop(self):
        for replica in self.replicas:
            if replica.process:
                replica.stop()
