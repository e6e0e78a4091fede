"""Stops a cluster if the process that owns it dies without doing so, even by SIGKILL.

The owner holds the write end of the watchdog's stdin. End of file means that the owner is gone.
"""

import shutil
import subprocess
import sys
from pathlib import Path


class Watchdog:
    """Guards the cluster in directory until it is cancelled."""

    def __init__(self, directory: Path, is_temporary: bool) -> None:
        action = "delete" if is_temporary else "stop"
        self._process = subprocess.Popen(
            [sys.executable, "-P", "-m", __name__, action, str(directory)],
            stdin=subprocess.PIPE,
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
            # Its own session, so that neither Ctrl-C nor a closed terminal ends it.
            start_new_session=True,
        )

    def cancel(self) -> None:
        """End the watchdog without any effect on the cluster."""
        with self._process:
            self._process.kill()


def _guard_cluster(action: str, directory: Path) -> None:
    sys.stdin.buffer.read()
    from riverbend.deploy.local.cluster import LocalCluster

    if LocalCluster.exists(directory):
        LocalCluster(directory).stop_cluster(force=True)
    if action == "delete":
        shutil.rmtree(directory, ignore_errors=True)


if __name__ == "__main__":
    _guard_cluster(sys.argv[1], Path(sys.argv[2]))
