"""The secret factor for the row counts at which a snapshot gets another segment.

One patient then changes the segments, and so the time of every scan, only with a small probability,
whatever the other rows are. The factor follows from the hospital's secret, so a repeated import
gives the same snapshot and reveals no further draw.
"""

import hmac
from dataclasses import dataclass, field

# Up to this many rows, a snapshot has one segment under any factor.
_MAX_COVERED_ROW_COUNT = 1 << 19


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
