"""The parts of an owner's calls that log commands contain."""

from typing import Annotated

import msgspec

from riverbend.protocol.encoding import Count

Nonce = Annotated[bytes, msgspec.Meta(min_length=16, max_length=16)]
PolicyChanges = dict[str, str | Count | None]

STALE_CHANGE_MESSAGE = "another change was made at the same time; repeat this one"


def build_nonce(position: int, record_hash: bytes) -> bytes:
    """Return the nonce of the change that starts with the ledger record at position."""
    return position.to_bytes(8) + record_hash[:8]


def get_nonce_position(nonce: bytes) -> int:
    """Return the ledger position at which a change began."""
    return int.from_bytes(nonce[:8])
