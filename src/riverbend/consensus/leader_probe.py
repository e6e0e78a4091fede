"""A follower's detection of a leader whose process or machine has stopped.

The leader answers probes in a thread of its own. So they tell a stopped leader from a busy one,
and their timeout can be far shorter than that of heartbeats.
"""

import math

from riverbend.consensus.timing import PROBE_INTERVAL_SECONDS, PROBE_TIMEOUT_SECONDS, Clock


class LeaderProbe:
    """The state since the leader's last message or probe response."""

    def __init__(self, clock: Clock) -> None:
        self.is_overdue = False
        self.sent_time: float | None = None
        self._clock = clock
        self._contact_time = 0.0

    def record_contact(self) -> None:
        """Start a new interval, because the leader has been heard."""
        self.is_overdue, self.sent_time, self._contact_time = False, None, self._clock.now

    def get_due_time(self) -> float:
        """Return when to send a probe or, if one has been sent, when it is overdue."""
        if self.is_overdue:
            return math.inf
        if self.sent_time is None:
            return self._contact_time + PROBE_INTERVAL_SECONDS
        return self.sent_time + PROBE_TIMEOUT_SECONDS + self._clock.extension_seconds
