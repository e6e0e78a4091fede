"""What the processes of a running node share."""

import contextlib
import os
import re
from pathlib import Path

import pytest

NODE_NAMES = ["hub-1", "hospital-01-1"]


def list_child_pids(node_pid):
    pids = []
    for pid in (int(path.name) for path in Path("/proc").glob("[0-9]*")):
        with contextlib.suppress(ProcessLookupError):
            if pid != node_pid and os.getpgid(pid) == node_pid:
                pids.append(pid)
    assert pids
    return pids


@pytest.mark.parametrize("name", NODE_NAMES)
def test_a_replica_shares_pages_with_its_children(cluster, name):
    summary = Path(f"/proc/{cluster.get_pid(name)}/smaps_rollup").read_text()
    kibibytes = {key: int(value) for key, value in re.findall(r"(\w+): +(\d+) kB", summary)}
    assert kibibytes["Anonymous"] - kibibytes["Pss_Anon"] > 2000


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
    assert not any(map(list_locked_names, list_child_pids(node_pid)))
