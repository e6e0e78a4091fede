"""Loopback addresses for clusters that share a machine."""

import secrets
import socket

from riverbend.system.errors import UnavailableError

# Below the ephemeral range, so that no outgoing connection takes the port of a stopped node.
_PORTS = range(10_000, 32_768)


def choose_addresses(count: int) -> list[str]:
    """Return count unused host:port addresses on the loopback interface.

    A port that is free now may be chosen by another cluster before it is bound, or while its node
    is down. So each call draws its own host from 127.0.0.0/8, where the system routes that range.
    """
    host = "127." + ".".join(str(1 + secrets.randbelow(254)) for _ in range(3))
    if not can_bind(host, 0):
        host = "127.0.0.1"
    first_index = secrets.randbelow(len(_PORTS))
    addresses: list[str] = []
    for offset in range(len(_PORTS)):
        port = _PORTS[(first_index + offset) % len(_PORTS)]
        if can_bind(host, port):
            addresses.append(f"{host}:{port}")
            if len(addresses) == count:
                return addresses
    raise UnavailableError(f"{host} has {len(addresses)} free ports, and {count} are required")


def can_bind(host: str, port: int) -> bool:
    """Return whether a TCP socket can be bound to host and port."""
    with socket.socket() as probe:
        try:
            probe.bind((host, port))
        except OSError:
            return False
    return True
