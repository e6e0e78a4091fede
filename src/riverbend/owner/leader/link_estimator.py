"""Measures a hospital's link to the hub. Every timeout and batch size of a session follows it.

Pulls give the round trip and the download rate. Reports give the upload rate and the hub's commit
time, which includes its fsyncs. See journal/measured-timeouts.md.
"""

import collections
import math

from riverbend.system.timers import TIMER_RESOLUTION_SECONDS

# The hub syncs a blob and its log for an envelope, and only its log for other reports.
_COMMIT_COUNT = 2
_TRANSFER_FACTOR = 1.5
# A smaller report measures only the latency.
_MIN_MEASURED_BYTES = 2**15
# Until a report shows more, the link is assumed to upload only this much. An envelope that would
# then be late is preceded by padding, which risks no epsilon.
_UNMEASURED_BYTES_PER_SECOND = 8_000
# Padding may have this size, or take this long. A fixed size would measure only TCP's slow start.
_BASE_PADDING_BYTES, _PADDING_SECONDS = 2**17, 2.0
# Padding takes at most one part in this many of the link's time.
_PADDING_INTERVAL_FACTOR = 10
# Queues and scheduling only ever add delay, so the best sample of these periods is the estimate.
_ROUND_TRIP_PERIOD_SECONDS, _RATE_PERIOD_SECONDS = 4.0, 2.0
# A smaller rise of the round trip may be a lack of CPU time, which more calls would worsen.
_MIN_ROUND_TRIP_RISE_SECONDS = 0.15
_MAX_REPORT_AGE_SECONDS = 10.0
# The envelopes in reports may take the first time, and a slice the second, beyond their latency.
_REPORT_SECONDS, _SLICE_SECONDS = 1.0, 0.4
_MIN_SLICE_BYTES, _MAX_SLICE_BYTES = 2**14, 2**21
# A rate is no proof for a far larger message: a traffic shaper passes a burst, and an idle link may
# have narrowed. So a message has at most this size, or a multiple of a recent and timely one's.
_INITIAL_MESSAGE_BYTES, _GROWTH_FACTOR, _PROOF_SECONDS = 2**17, 4, 10.0
_MAX_OVERLAPPING_REPLY_COUNT = 16


class _WindowedMinimum:
    """The least sample within period_seconds of the latest, or 0 without any."""

    def __init__(self, period_seconds: float) -> None:
        self.value = 0.0
        self._period_seconds = period_seconds
        # (time, value), with both increasing.
        self._samples: collections.deque[tuple[float, float]] = collections.deque()

    def add_sample(self, now: float, value: float) -> None:
        samples = self._samples
        while samples and samples[-1][1] >= value:
            samples.pop()
        samples.append((now, value))
        while samples[0][0] < now - self._period_seconds:
            samples.popleft()
        self.value = samples[0][1]


class _SustainedDuration:
    """The shorter of the last two calls that did not overlap. A single pause cannot raise it."""

    def __init__(self) -> None:
        self.seconds = self._last_seconds = 0.0
        self.sample_time = -math.inf

    def add_sample(self, sent_at: float, now: float, seconds: float) -> None:
        if sent_at >= self.sample_time:
            self.seconds = min(self._last_seconds, seconds)
            self._last_seconds, self.sample_time = seconds, now


class LinkEstimator:
    """Measures the calls of one session. Times are on the event loop's clock."""

    def __init__(self) -> None:
        # Of the envelopes and the padding in outstanding reports.
        self.outstanding_byte_count = 0
        # Of the outstanding slice of an upload.
        self.slice_byte_count = 0
        # The (arrival time, byte count) of the latest replies with runs or records.
        self._downloads = collections.deque[tuple[float, int]](maxlen=_MAX_OVERLAPPING_REPLY_COUNT)
        # That of the idle link.
        self.round_trip_seconds = 0.0
        self._min_round_trip_seconds = math.inf
        self._round_trip = _WindowedMinimum(_ROUND_TRIP_PERIOD_SECONDS)
        self._download_seconds_per_byte = _WindowedMinimum(_RATE_PERIOD_SECONDS)
        self._pulls, self._reports = _SustainedDuration(), _SustainedDuration()
        self._commit_seconds = 0.0
        self._upload_seconds_per_byte = 1 / _UNMEASURED_BYTES_PER_SECOND
        # It includes the latency, so that no message is sized by a rate that the link lacks.
        self._message_seconds_per_byte = self._upload_seconds_per_byte
        # The largest recent message that arrived in time, and the time of the pull before it.
        self._proven_byte_count, self._proof_time = 0, -math.inf
        self._padding_time = -math.inf
        # The last result of choose_padding_bytes, before the envelope's length capped it.
        self._padding_limit_bytes = _BASE_PADDING_BYTES

    @property
    def transit_seconds(self) -> float:
        """The round trip of recent pulls, with their transfer and the link's queues."""
        return self._pulls.seconds

    @property
    def report_seconds(self) -> float:
        """The duration of recent reports. An idle hospital forgets it, since it sends none."""
        is_recent = self._pulls.sample_time < self._reports.sample_time + _MAX_REPORT_AGE_SECONDS
        return max(self._reports.seconds * is_recent, self.transit_seconds)

    def count_queued_bytes(self) -> int:
        """Return the most bytes that a call which is sent now must wait for."""
        return self.outstanding_byte_count + self.slice_byte_count

    def record_pull(
        self,
        sent_at: float,
        answered_at: float,
        now: float,
        is_narrow: bool,
        queued_byte_count: int = 0,
    ) -> None:
        """Note a reply that the hub wrote no earlier than answered_at, after its download.

        queued_byte_count is count_queued_bytes at sent_at.
        """
        self._pulls.add_sample(sent_at, now, now - answered_at)
        # The session's own queues must not count as distance, since that would enlarge them.
        is_idle = not (self.outstanding_byte_count or self._count_downloaded_bytes(answered_at))
        seconds = now - answered_at
        if is_idle or not is_narrow or seconds < self.round_trip_seconds:
            queue_seconds = self.estimate_upload_seconds(queued_byte_count)
            self._round_trip.add_sample(now, seconds - queue_seconds)
            min_seconds = self._min_round_trip_seconds = min(self._min_round_trip_seconds, seconds)
            has_risen = self._round_trip.value > min_seconds + _MIN_ROUND_TRIP_RISE_SECONDS
            self.round_trip_seconds = self._round_trip.value if has_risen else min_seconds

    def record_download(self, byte_count: int, started_at: float, now: float) -> None:
        """Note a reply of byte_count bytes, which shared the link with those since started_at."""
        seconds = max(now - started_at, TIMER_RESOLUTION_SECONDS)
        seconds_per_byte = seconds / (byte_count + self._count_downloaded_bytes(started_at))
        self._downloads.append((now, byte_count))
        self._download_seconds_per_byte.add_sample(now, seconds_per_byte)

    def _count_downloaded_bytes(self, start_time: float) -> int:
        return sum(byte_count for time, byte_count in self._downloads if time > start_time)

    def estimate_download_bytes(self, seconds: float) -> float:
        """Return how many bytes the link is known to download in seconds, or 0 before any has."""
        seconds_per_byte = self._download_seconds_per_byte.value
        return seconds / seconds_per_byte if seconds_per_byte else 0.0

    def record_report(self, sent_at: float, now: float, byte_count: int) -> None:
        """Note a report's reply. byte_count is what was outstanding at sent_at, with the report."""
        seconds = now - sent_at
        self._record_proof(byte_count, seconds)
        if byte_count < _MIN_MEASURED_BYTES:
            self._reports.add_sample(sent_at, now, seconds)
            self._commit_seconds = seconds
            if byte_count:
                seconds_per_byte = seconds / byte_count
                self._upload_seconds_per_byte = min(self._upload_seconds_per_byte, seconds_per_byte)
        else:
            self._commit_seconds = min(self._commit_seconds, seconds)
            self._upload_seconds_per_byte = (seconds - self._commit_seconds) / byte_count

    def record_upload(self, byte_count: int, seconds: float, is_full: bool) -> None:
        """Note a slice or a report. Unless is_full, latency or others may have taken the time."""
        seconds_per_byte = max(seconds, TIMER_RESOLUTION_SECONDS) / max(byte_count, 1)
        self._record_proof(byte_count, seconds)
        is_late = byte_count >= _MIN_MEASURED_BYTES and seconds > self._compute_report_seconds()
        if is_full or is_late or seconds_per_byte < self._message_seconds_per_byte:
            self._message_seconds_per_byte = seconds_per_byte

    def _record_proof(self, byte_count: int, seconds: float) -> None:
        if seconds <= self._compute_report_seconds() and byte_count >= self._get_proven_bytes():
            self._proven_byte_count, self._proof_time = byte_count, self._pulls.sample_time

    def _get_proven_bytes(self) -> int:
        is_recent = self._pulls.sample_time <= self._proof_time + _PROOF_SECONDS
        return self._proven_byte_count * is_recent

    def _compute_message_bytes(self, seconds: float) -> int:
        """Return the size of a message that is known to take at most seconds."""
        max_byte_count = max(_GROWTH_FACTOR * self._get_proven_bytes(), _INITIAL_MESSAGE_BYTES)
        return min(int(seconds / self._message_seconds_per_byte), max_byte_count)

    def _compute_report_seconds(self) -> float:
        # A small report may have waited for a slice, which is no latency of the link or the hub.
        return max(_REPORT_SECONDS + 2 * self.round_trip_seconds, 2 * self._commit_seconds)

    def estimate_upload_seconds(self, byte_count: int) -> float:
        """Return the time that slices of byte_count bytes need."""
        return byte_count * self._message_seconds_per_byte

    def compute_slice_bytes(self) -> int:
        """Return the size of the next slice."""
        byte_count = self._compute_message_bytes(_SLICE_SECONDS + 2 * self.round_trip_seconds)
        return min(max(byte_count, _MIN_SLICE_BYTES), _MAX_SLICE_BYTES)

    def compute_report_bytes(self) -> int:
        """Return how many bytes of envelopes may be outstanding in reports."""
        return max(self._compute_message_bytes(self._compute_report_seconds()), _MIN_MEASURED_BYTES)

    def fits_in_report(self, byte_count: int) -> bool:
        """Tell whether byte_count is at most compute_report_bytes."""
        return byte_count <= _MIN_MEASURED_BYTES or byte_count <= self.compute_report_bytes()

    def estimate_delivery_seconds(self, byte_count: int) -> float:
        """Return the time that a report needs if byte_count bytes must be transferred first."""
        transfer_seconds = _TRANSFER_FACTOR * self._upload_seconds_per_byte * byte_count
        return _COMMIT_COUNT * self._commit_seconds + transfer_seconds

    def may_send_padding(self, now: float) -> bool:
        """A pause may have inflated the estimate. Padding measures it again, and risks nothing."""
        # A stream of small envelopes never leaves the link empty, and measures only its latency.
        is_idle = self.outstanding_byte_count < _MIN_MEASURED_BYTES and now >= self._padding_time
        return is_idle and self._upload_seconds_per_byte > 0

    def _compute_padding_limit(self) -> int:
        seconds_per_byte = max(self._upload_seconds_per_byte, 1e-12)
        return max(int(_PADDING_SECONDS / seconds_per_byte), _BASE_PADDING_BYTES)

    def choose_padding_bytes(self, envelope_byte_count: int) -> int:
        """Return the size of the padding that is about to be sent in place of an envelope."""
        self._padding_limit_bytes = self._compute_padding_limit()
        return min(envelope_byte_count, self._padding_limit_bytes)

    def record_padding(self, seconds: float, now: float) -> None:
        """Note the reply to a report with padding. A much larger one may follow at once."""
        has_doubled = self._compute_padding_limit() >= 2 * self._padding_limit_bytes
        self._padding_time = now + _PADDING_INTERVAL_FACTOR * seconds * (not has_doubled)
