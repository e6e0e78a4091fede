"""The calls that data owners and operators make to their hospital, and their replies.

A nonce identifies one change, and names the ledger's last record at its start. So neither a
repeated call nor a delayed one can undo a later change. The reply to a change waits until the hub
has its receipt, so that no restore can undo it.
"""

from typing import Annotated

import msgspec

from riverbend.protocol.encoding import Count

Nonce = Annotated[bytes, msgspec.Meta(min_length=32, max_length=32)]
PolicyChanges = dict[str, str | Count | None]


def build_nonce(position: int, record_hash: bytes, salt: bytes) -> bytes:
    """Return the nonce of a change that starts after the record at position. salt is random."""
    return position.to_bytes(8) + record_hash[:8] + salt[-16:]


def get_nonce_position(nonce: bytes) -> int:
    """Return the ledger position at which a change began."""
    return int.from_bytes(nonce[:8])
