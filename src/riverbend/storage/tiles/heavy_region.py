"""The public capacity of a segment's heavy tiles, for which a scan takes a fixed time.

Heavy patients are in ascending order, and only the first tile has empty lanes. So the last tile
has at most patient_row_limit steps, and any other at most the mean row count of the next one.
Together that is at most the limit plus the heavy patients' rows over LANE_COUNT. The capacity is
that sum with those rows rounded up. No region is ever full: more rows give a higher capacity.
"""

import hmac

from riverbend.storage.tiles.tile_set import LANE_COUNT, LIGHT_ROW_LIMIT

# Heavy patients with up to this many rows in a segment pass no threshold under any secret.
# That is a tenth of a full one.
COVERED_ROW_COUNT = 3 << 18
# A patient passes a threshold with a probability of at most her rows over this distance.
THRESHOLD_DISTANCE = 1 << 19


def compute_heavy_capacity(heavy_row_count: int, row_limit: int, secret: bytes) -> int:
    """Return the most steps of heavy tiles, if each counts its highest table.

    row_limit is the highest patient_row_limit. The result shows how many thresholds heavy_row_count
    has passed, but not where they are.
    """
    if row_limit <= LIGHT_ROW_LIMIT:
        return 0
    offset = int.from_bytes(hmac.digest(secret, b"heavy", "sha256")) % THRESHOLD_DISTANCE
    passed_count = max(-((COVERED_ROW_COUNT + offset - heavy_row_count) // THRESHOLD_DISTANCE), 0)
    return row_limit + (COVERED_ROW_COUNT + (passed_count + 1) * THRESHOLD_DISTANCE) // LANE_COUNT
