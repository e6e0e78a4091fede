"""SHA-256 Merkle trees, with which one signature covers many documents.

A path is the concatenated siblings from a leaf to the root. Each node hashes its children in sorted
order, so a path needs no directions. The prefixes keep a node from passing for a document.
"""

from collections.abc import Sequence
from hashlib import sha256

from riverbend.system.errors import PermissionDeniedError

_HASH_BYTES, _MAX_DEPTH = 32, 32
_LEAF_PREFIX, _NODE_PREFIX = b"\0", b"\1"


def _hash_node(left: bytes, right: bytes) -> bytes:
    return sha256(_NODE_PREFIX + (left + right if left < right else right + left)).digest()


def build_tree(payloads: Sequence[bytes]) -> tuple[bytes, list[bytes]]:
    """Return the root of one or more payloads, and the path of each."""
    return _build_subtree([sha256(_LEAF_PREFIX + payload).digest() for payload in payloads])


def _build_subtree(hashes: list[bytes]) -> tuple[bytes, list[bytes]]:
    if len(hashes) == 1:
        return hashes[0], [b""]
    # The last of an odd number has no sibling, and moves up unchanged.
    unpaired = hashes[-1:] * (len(hashes) % 2)
    root, paths = _build_subtree([*map(_hash_node, hashes[::2], hashes[1::2]), *unpaired])
    siblings = [*hashes, b""]
    return root, [siblings[index ^ 1] + paths[index >> 1] for index in range(len(hashes))]


def compute_root(payload: bytes, path: bytes) -> bytes:
    """Return the root of the tree in which payload has path, or raise PermissionDeniedError."""
    if len(path) % _HASH_BYTES or len(path) > _MAX_DEPTH * _HASH_BYTES:
        raise PermissionDeniedError(f"a Merkle path of {len(path)} bytes is invalid")
    node = sha256(_LEAF_PREFIX + payload).digest()
    for offset in range(0, len(path), _HASH_BYTES):
        node = _hash_node(node, path[offset : offset + _HASH_BYTES])
    return node
