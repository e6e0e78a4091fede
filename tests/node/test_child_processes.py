"""What the processes of a running node share."""

import contextlib
import os
import signal
from pathlib import Path

import pytest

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


@pytest.mark.parametrize("name", NODE_NAMES)
def test_no_child_keeps_a_lock_of_its_node(cluster, name):
    def list_locked_names(pid):
        names = set()
        for path in Path(f"/proc/{pid}/fdinfo").glob("*"):
            with contextlib.suppress(FileNotFoundError, ProcessLookupError):
                if "FLOCK" in path.read_text():
                    names.add(Path(f"/proc/{pid}/fd/{path.name}").readlink().name)
        return names

    node_pid = cluster.get_pid(name)
    assert {"node.pid", cluster.load_node_config(name).lock_path.name} <= list_locked_names(
        node_pid
    )
    child_pids = list_child_pids(node_pid)
    assert child_pids and not any(map(list_locked_names, child_pids))


@pytest.mark.parametrize("name", NODE_NAMES)
def test_every_child_exits_when_its_replica_is_killed(cluster, name):
    node_pid = cluster.get_pid(name)
    assert list_child_pids(node_pid)
    os.kill(node_pid, signal.SIGKILL)
    wait_until(lambda: not list_child_pids(node_pid) and not cluster.get_pid(name))
    cluster.start(name)
    cluster.wait_until_ready([name])
