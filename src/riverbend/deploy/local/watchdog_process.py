"""What a Watchdog's process executes once the owner of its cluster is gone."""

import shutil
import sys
from pathlib import Path


def _guard_cluster(action: str, directory: Path) -> None:
    sys.stdin.buffer.read()
    from riverbend.deploy.local.cluster import LocalCluster

    if LocalCluster.exists(directory):
        LocalCluster(directory).stop_cluster(force=True)
    if action == "delete":
        shutil.rmtree(directory, ignore_errors=True)


if __name__ == "__main__":
    _guard_cluster(sys.argv[1], Path(sys.argv[2]))
