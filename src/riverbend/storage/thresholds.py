"""Secret factors for the thresholds that decide how rows are stored.

One patient then changes the stored form, and so the time of every scan, only with a small
probability, whatever the other rows are. A factor follows from the hospital's secret and the name
of its threshold, so a repeated import gives the same snapshot and reveals no further draw.
"""

import hmac
from dataclasses import dataclass, field

# Up to this many rows, the stored form changes a scan's time by less than padding covers.
_MAX_COVERED_ROW_COUNT = 1 << 19


@dataclass(frozen=True)
class ThresholdKey:
    """The key of a threshold or of a group of them. Without a secret, its factors are public."""

    secret: bytes = field(default=b"", repr=False)

    def derive_key(self, name: str) -> "ThresholdKey":
        """Return an independent key for name."""
        return ThresholdKey(hmac.digest(self.secret, name.encode(), "sha256"))

    def derive_seed(self, name: str) -> int:
        """Return 64 uniform bits for name."""
        return int.from_bytes(self.derive_key(name).secret[:8], "little")

    def derive_factor(self, name: str, row_count: int) -> float:
        """Return a factor from 1 to 1.25 for the threshold name, over row_count rows."""
        return 1 + self.derive_seed(name) / 2**66 if row_count > _MAX_COVERED_ROW_COUNT else 1.0
