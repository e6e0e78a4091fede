"""Stops a cluster if the process that owns it dies without doing so, even by SIGKILL.

The owner holds the write end of the watchdog's stdin. End of file means that the owner is gone.
"""

import subprocess
import sys
from pathlib import Path

_MODULE_NAME = "riverbend.deploy.local.watchdog_process"


class Watchdog:
    """Guards the cluster in directory until it is cancelled."""

    def __init__(self, directory: Path, is_temporary: bool) -> None:
        action = "delete" if is_temporary else "stop"
        self._process = subprocess.Popen(
            [sys.executable, "-P", "-m", _MODULE_NAME, action, str(directory)],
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
