"""The pid file of a node process."""

import fcntl

import pytest

from riverbend.deploy.local import processes
from riverbend.deploy.local.processes import NodeProcess, stop_processes
from riverbend.system.errors import UnavailableError


def test_get_pid_times_out_on_a_locked_empty_pid_file(tmp_path, monkeypatch):
    monkeypatch.setattr(processes, "_PID_TIMEOUT_SECONDS", 0.1)
    with (tmp_path / "node.pid").open("w") as pid_file:
        fcntl.flock(pid_file, fcntl.LOCK_EX)
        with pytest.raises(UnavailableError, match=r"node\.pid, but has not written its pid"):
            NodeProcess(tmp_path).get_pid()


def test_a_stale_pid_is_replaced_at_the_start(tmp_path):
    (tmp_path / "node.pid").write_text("1\n")
    process = NodeProcess(tmp_path)
    assert process.get_pid() is None
    pid = process.start(["sleep", "60"], {})
    try:
        assert NodeProcess(tmp_path).get_pid() == pid
    finally:
        stop_processes([process], force=True)
    assert process.get_pid() is None
