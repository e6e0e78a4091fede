"""How long an envelope needs to reach the hub. One that is late reserves budget."""

import math

# The hub syncs a blob and its log for an envelope, and only its log for other reports.
_ROUND_TRIP_COUNT = 2
_TRANSFER_FACTOR = 1.5
# A smaller report measures only the latency.
_MIN_MEASURED_BYTES = 2**15
# Padding takes at most one part in this many of the link's time.
_PADDING_INTERVAL_FACTOR = 10


class DeliveryTimer:
    """Measures the reports of one session. Times are on the event loop's clock."""

    def __init__(self) -> None:
        # Of the envelopes and the padding in outstanding reports.
        self.outstanding_byte_count = 0
        self._round_trip_seconds = self._seconds_per_byte = 0.0
        self._padding_time = -math.inf

    def estimate_seconds(self, byte_count: int) -> float:
        """Return the time that a report needs if byte_count bytes must be transferred first."""
        transfer_seconds = _TRANSFER_FACTOR * self._seconds_per_byte * byte_count
        return _ROUND_TRIP_COUNT * self._round_trip_seconds + transfer_seconds

    def record_duration(self, seconds: float, byte_count: int) -> None:
        """Note a reply. byte_count is what was outstanding, with its report, when that was sent."""
        if byte_count < _MIN_MEASURED_BYTES:
            self._round_trip_seconds = seconds
            if byte_count:
                self._seconds_per_byte = min(self._seconds_per_byte, seconds / byte_count)
        else:
            self._round_trip_seconds = min(self._round_trip_seconds, seconds)
            self._seconds_per_byte = seconds / byte_count

    def may_send_padding(self, now: float) -> bool:
        """A pause may have inflated the estimate. Padding measures it again, and risks nothing."""
        # A stream of small envelopes never leaves the link empty, and measures only its latency.
        is_idle = self.outstanding_byte_count < _MIN_MEASURED_BYTES and now >= self._padding_time
        return is_idle and self._seconds_per_byte > 0

    def record_padding(self, seconds: float, now: float) -> None:
        """Note the reply to a report with padding."""
        self._padding_time = now + _PADDING_INTERVAL_FACTOR * seconds
