"""The secret factor for the row counts at which a snapshot gets another segment.

One patient then changes the segments, and so the time of every scan, only with a small probability,
whatever the other rows are. The factor follows from the hospital's secret, so a repeated import
gives the same snapshot and reveals no further draw.
"""

import hmac
from dataclasses import dataclass, field

from riverbend.storage.format import Manifest

# Up to this many rows, a snapshot has one segment under any factor.
_MAX_COVERED_ROW_COUNT = 1 << 19
# This threshold's range is wider than that of the first segment, and ends before any other begins.
SMALL_ROW_COUNT = 7 << 18


@dataclass(frozen=True)
class ThresholdKey:
    """Without a secret, the factors are public."""

    secret: bytes = field(default=b"", repr=False)

    def derive_factor(self, name: str, row_count: int) -> float:
        """Return a factor from 1 to 1.25 for the threshold name, over row_count rows."""
        seed = int.from_bytes(hmac.digest(self.secret, name.encode(), "sha256")[:8], "little")
        return 1 + seed / 2**66 if row_count > _MAX_COVERED_ROW_COUNT else 1.0

    def derive_seed(self) -> str:
        """Return Manifest.threshold_seed, which reveals no factor."""
        return hmac.digest(self.secret, b"seed", "sha256").hex() if self.secret else ""


def derive_threshold_secret(manifest: Manifest) -> bytes:
    """Return the secret of the thresholds that nodes apply. Before 0.6, each import has its own."""
    hashes = "".join(segment.sha256 for segment in manifest.segments)
    return (manifest.threshold_seed or manifest.salt + hashes).encode()


def count_passed_thresholds(count: int, distance: int, secret: bytes) -> int:
    """Return how many thresholds count has reached, so that it is below (result + 1) * distance.

    They are distance apart, and the first is at a secret point from 1 to distance. So adding n to
    count changes the result with a probability of at most n / distance.
    """
    return (count + int.from_bytes(hmac.digest(secret, b"offset", "sha256")) % distance) // distance


def is_small_snapshot(manifest: Manifest) -> bool:
    """Tell whether manifest has fewer rows than a secret threshold of up to SMALL_ROW_COUNT."""
    row_count = sum(segment.row_count for segment in manifest.segments) - _MAX_COVERED_ROW_COUNT
    arguments = (
        SMALL_ROW_COUNT - _MAX_COVERED_ROW_COUNT,
        b"small" + derive_threshold_secret(manifest),
    )
    return not count_passed_thresholds(max(row_count, 0), *arguments)
