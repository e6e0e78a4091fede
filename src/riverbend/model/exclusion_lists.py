"""An exclusion list is the distinct fingerprints of excluded patients, sorted and concatenated."""

import hashlib
from collections.abc import Iterable

FINGERPRINT_BYTES = 8
# How many patients one publication can add to a list. Its ledger entry is padded to that size.
DEFAULT_EXCLUSION_CAPACITY = 1000
MAX_EXCLUSION_CAPACITY = 25_000
# How many patients one command can add, in several publications. They fit one message of a user.
MAX_ADDITION_CAPACITY = 500_000


def split_exclusion_list(exclusion_list: bytes) -> set[bytes]:
    """Return the fingerprints in exclusion_list."""
    starts = range(0, len(exclusion_list), FINGERPRINT_BYTES)
    return {exclusion_list[start : start + FINGERPRINT_BYTES] for start in starts}


def join_fingerprints(fingerprints: Iterable[bytes]) -> bytes:
    """Invert split_exclusion_list."""
    return b"".join(sorted(fingerprints))


def unite_exclusion_lists(*exclusion_lists: bytes) -> bytes:
    """Return the list of the patients in any of exclusion_lists."""
    return join_fingerprints(split_exclusion_list(b"".join(exclusion_lists)))


def hash_exclusion_list(exclusion_list: bytes) -> str:
    """Return the exclusion_digest of a snapshot to which exclusion_list was applied."""
    return hashlib.sha256(exclusion_list).hexdigest() if exclusion_list else ""
