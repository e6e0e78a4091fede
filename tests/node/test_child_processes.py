"""What the processes of a running node share."""

import asyncio
import contextlib
import os
import signal
import subprocess
from pathlib import Path

import pytest

from riverbend.deploy.authority import CertificateAuthority, write_certificate
from riverbend.system.files import try_lock_file
from riverbend.transport.identity import Credentials, load_certificate, read_identity
from riverbend.transport.sockets import dial
from tests.deploy.waiting import wait_until

NODE_NAMES = ["hub-1", "hospital-01-1"]


def list_child_pids(node_pid):
    pids = []
    for pid in (int(path.name) for path in Path("/proc").glob("[0-9]*")):
        with contextlib.suppress(ProcessLookupError, FileNotFoundError):
            is_in_group = pid != node_pid and os.getpgid(pid) == node_pid
            # A zombie has no command line.
            if is_in_group and Path(f"/proc/{pid}/cmdline").read_bytes():
                pids.append(pid)
    return pids


def renew_certificate(cluster, name):
    """Replace a node's certificate file, and return the new identity."""
    path = Path(cluster.load_node_config(name).certificate)
    authority = CertificateAuthority(cluster.directory / "authority")
    write_certificate(path, authority.renew_certificate(load_certificate(path), 100))
    return read_identity(load_certificate(path))


def test_gateway_presents_a_renewed_certificate_after_sighup(cluster):
    config, node_pid = cluster.load_node_config("hub-2"), cluster.get_pid("hub-2")

    async def fetch_identity():
        connection = await dial(config.get_own_member().address, Credentials(config), "hub")
        connection.close()
        return connection.peer

    child_pids, expected = list_child_pids(node_pid), renew_certificate(cluster, "hub-2")
    assert asyncio.run(fetch_identity()) != expected
    os.kill(node_pid, signal.SIGHUP)
    wait_until(lambda: asyncio.run(fetch_identity()) == expected)
    assert list_child_pids(node_pid) == child_pids


@pytest.mark.parametrize("name", NODE_NAMES)
def test_no_child_keeps_a_lock_of_its_node(cluster, name):
    def count_locks():
        pid_path = cluster.get_config_path(name).with_name("node.pid")
        with pid_path.open() as pid_file, cluster.load_node_config(name).lock_path.open() as file:
            return sum(not try_lock_file(item.fileno()) for item in (pid_file, file))

    node_pid = cluster.get_pid(name)
    child_pids = list_child_pids(node_pid)
    assert child_pids and count_locks() == 2
    # Without this member the group would be orphaned, and the kernel would resume the children.
    with subprocess.Popen(["cat"], stdin=subprocess.PIPE, process_group=node_pid):
        os.killpg(node_pid, signal.SIGSTOP)
        try:
            os.kill(node_pid, signal.SIGKILL)
            wait_until(lambda: not count_locks())
            assert set(child_pids) < set(list_child_pids(node_pid))
        finally:
            os.killpg(node_pid, signal.SIGKILL)
    cluster.start(name)
    cluster.wait_until_ready([name])


@pytest.mark.parametrize("name", NODE_NAMES)
def test_every_child_exits_when_its_replica_is_killed(cluster, name):
    node_pid = cluster.get_pid(name)
    assert list_child_pids(node_pid)
    os.kill(node_pid, signal.SIGKILL)
    wait_until(lambda: not list_child_pids(node_pid) and not cluster.get_pid(name))
    cluster.start(name)
    cluster.wait_until_ready([name])
