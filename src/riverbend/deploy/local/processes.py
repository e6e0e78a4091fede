"""Node processes that outlive the command that started them.

A node inherits a lock on its pid file. The kernel drops the lock when the node ends, so a zombie
or a reused pid is never mistaken for a running node, and no node can be started twice.
"""

import contextlib
import os
import signal
import subprocess
import sys
from collections.abc import Callable, Iterable, Mapping
from pathlib import Path

from riverbend.system.configuration import get_node_role
from riverbend.system.errors import ConflictError, UnavailableError
from riverbend.system.files import try_lock_file
from riverbend.system.retries import iterate_attempts

_POLL_SECONDS = 0.02
# A hospital's leader first finishes its long jobs, for up to a minute.
_TERMINATE_TIMEOUT_SECONDS = 70.0
_KILL_TIMEOUT_SECONDS = 60.0
# A node that was just killed, or a concurrent get_pid, holds the lock for a moment.
_LOCK_TIMEOUT_SECONDS = 2.0
_PID_TIMEOUT_SECONDS = 30.0
# The child writes its own pid, because its parent can be interrupted right after the fork.
_WRITE_PID_SCRIPT = 'echo $$ > "$0" && exec "$@"'


def get_node_command(config_path: Path, group: str) -> list[str]:
    """Return the command that runs one node of group in the foreground."""
    module = f"riverbend.{get_node_role(group)}"
    # -P keeps the working directory off sys.path.
    return [sys.executable, "-P", "-m", module, str(config_path)]


class NodeProcess:
    """The process, running or not, whose pid file and log are in directory."""

    def __init__(self, directory: Path) -> None:
        self.log_path = directory / "node.log"
        self._pid_path = directory / "node.pid"
        self._child: subprocess.Popen[bytes] | None = None

    def start(self, command: list[str], environment: Mapping[str, str]) -> int:
        """Run command as the leader of a new process group, and return its pid."""
        with self._pid_path.open("a") as pid_file, self.log_path.open("ab") as log_file:
            if not _wait_until(lambda: try_lock_file(pid_file.fileno()), _LOCK_TIMEOUT_SECONDS):
                raise ConflictError(
                    f"{self._pid_path.parent.name} is already running, with pid {self.get_pid()}"
                )
            pid_file.truncate(0)
            self._reap_child()
            # Not a new session: Linux schedules sessions as equals (autogroup), so the niceness of
            # one node's workers would no longer protect another node's heartbeats.
            self._child = subprocess.Popen(
                ["/bin/sh", "-c", _WRITE_PID_SCRIPT, str(self._pid_path), *command],
                stdin=subprocess.DEVNULL,
                stdout=log_file,
                stderr=log_file,
                env={**os.environ, **environment},
                pass_fds=[pid_file.fileno()],
                process_group=0,
            )
        return self._child.pid

    def get_pid(self) -> int | None:
        """Return the pid, which is also the process group id, or None if the node is down."""
        try:
            pid_file = self._pid_path.open()
        except FileNotFoundError:
            return None
        with pid_file:
            for _ in iterate_attempts(_PID_TIMEOUT_SECONDS, _POLL_SECONDS):
                if try_lock_file(pid_file.fileno(), is_shared=True):
                    break
                # The file is empty while the node starts.
                if content := pid_file.read():
                    return int(content)
            else:
                raise UnavailableError(
                    f"a process has locked {self._pid_path}, but has not written its pid "
                    f"within {_PID_TIMEOUT_SECONDS:g} s"
                )
        self._reap_child()
        return None

    def read_last_log_line(self) -> str:
        """Return the end of the log, which names the cause of a failed start."""
        lines = self.log_path.read_text(errors="replace").strip().splitlines()
        return lines[-1] if lines else "its log is empty"

    def _reap_child(self) -> None:
        if self._child is not None:
            with contextlib.suppress(subprocess.TimeoutExpired):
                self._child.wait(_LOCK_TIMEOUT_SECONDS)
            self._child = None


def stop_processes(processes: Iterable[NodeProcess], force: bool = False) -> None:
    """End the nodes, paused or not, with their workers. force sends SIGKILL at once."""
    running = {process: pid for process in processes if (pid := process.get_pid()) is not None}

    def have_ended() -> bool:
        return all(process.get_pid() != pid for process, pid in running.items())

    if not force:
        _signal_groups(running.values(), signal.SIGTERM)
        _signal_groups(running.values(), signal.SIGCONT)
        _wait_until(have_ended, _TERMINATE_TIMEOUT_SECONDS)
    _signal_groups(running.values(), signal.SIGKILL)
    if not _wait_until(have_ended, _KILL_TIMEOUT_SECONDS):
        pids = [pid for process, pid in running.items() if process.get_pid() == pid]
        raise UnavailableError(f"processes {pids} are still running after SIGKILL")
    # Workers have a low priority, so on a busy machine they exit well after their node.
    _wait_until(lambda: not _has_live_member(set(running.values())), _KILL_TIMEOUT_SECONDS)


def _has_live_member(process_group_ids: set[int]) -> bool:
    """Return whether any of the process groups has a process that is not a zombie."""
    for path in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):
            if os.getpgid(int(path.name)) in process_group_ids:
                state = (path / "stat").read_bytes().rpartition(b")")[2].split()[0]
                if state != b"Z":
                    return True
    return False


def _signal_groups(process_group_ids: Iterable[int], signal_number: int) -> None:
    for process_group_id in process_group_ids:
        # macOS reports a group of zombies as a permission error.
        with contextlib.suppress(ProcessLookupError, PermissionError):
            os.killpg(process_group_id, signal_number)


def _wait_until(condition: Callable[[], bool], timeout_seconds: float) -> bool:
    return any(condition() for _ in iterate_attempts(timeout_seconds, _POLL_SECONDS))
