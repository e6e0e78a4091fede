"""Dropping one node's packets. This needs root and nft.

Nodes may share an address, so nftables tells their connections apart by the gid of the process.
"""

import os
import re
import socket
import subprocess
from collections.abc import Sequence
from pathlib import Path

from riverbend.deploy.local.cluster import LocalCluster
from riverbend.system.configuration import split_address
from riverbend.system.errors import InvalidRequestError

# Above the range that systems give to groups. The gid is also the mark of the node's connections.
_FIRST_GID = 1_000_000
_HOOKS = ("input", "output")


def start_node(cluster: LocalCluster, name: str, has_own_gid: bool) -> None:
    """Start a node. Only one with has_own_gid can be partitioned."""
    gid = os.getgid()
    if has_own_gid:
        os.setgid(_compute_gid(cluster, name))
    try:
        cluster.start(name)
    finally:
        os.setgid(gid)


def is_gid_exclusive(cluster: LocalCluster, name: str) -> bool:
    """Return whether a running node was started with has_own_gid."""
    return Path(f"/proc/{cluster.get_pid(name)}").stat().st_gid == _compute_gid(cluster, name)


def _compute_gid(cluster: LocalCluster, name: str) -> int:
    return _FIRST_GID + cluster.get_node_names().index(name)


class Partition:
    """Separates a node from addresses that it dials or, without any, from everyone.

    A connection is marked by the next packet that the node sends on it.
    """

    def __init__(self, cluster: LocalCluster, name: str, addresses: Sequence[str]) -> None:
        if not is_gid_exclusive(cluster, name):
            raise InvalidRequestError(f"{name} was started without its own gid; see --own-gids")
        self._gid = _compute_gid(cluster, name)
        self._table = f"ip riverbend_benchmark_{self._gid}"
        member = cluster.load_node_config(name).get_own_member()
        mark = f"ct mark {self._gid}"
        if addresses:
            self._conditions = [f"{mark} {item}" for item in _match_listeners(addresses)]
        else:
            self._conditions = [mark, *_match_listeners([member.address, member.peer_address])]
        _run_nft(
            f"add table {self._table}",
            f"flush table {self._table}",
            *(
                f"add chain {self._table} {hook} {{ type filter hook {hook} priority 0; }}"
                for hook in _HOOKS
            ),
            f"add rule {self._table} output meta skgid {self._gid} ct mark set {self._gid}",
        )

    def drop_packets(self) -> None:
        """Drop the packets in both directions, without an error to either side."""
        rules = (
            f"{hook} {condition} counter drop" for hook in _HOOKS for condition in self._conditions
        )
        _run_nft(*(f"add rule {self._table} {rule}" for rule in rules))

    def count_dropped_packets(self) -> int:
        """Return how many packets were dropped so far."""
        return sum(map(int, re.findall(r"packets (\d+)", _run_nft(f"list table {self._table}"))))

    def remove_rules(self) -> None:
        """End the partition."""
        _run_nft(f"delete table {self._table}")


def _match_listeners(addresses: Sequence[str]) -> list[str]:
    """Return a condition for each direction of the connections to addresses."""
    pairs = ", ".join(
        f"{socket.gethostbyname(host)} . {port}" for host, port in map(split_address, addresses)
    )
    return [f"ip {side}addr . tcp {side}port {{ {pairs} }}" for side in "sd"]


def _run_nft(*commands: str) -> str:
    return subprocess.check_output(["nft", "-f", "-"], input="\n".join(commands), text=True)
