"""Timeouts, and a clock that adapts them to an overloaded machine."""

import math

HEARTBEAT_SECONDS = 0.25
# A leader sends each voter a message at least this often, which costs far less than being probed.
KEEPALIVE_SECONDS = 0.085
# The longest interval between ticks.
MAX_TICK_SECONDS = 0.3
# A follower campaigns after this much silence, plus a random share of the jitter.
ELECTION_TIMEOUT_SECONDS = 0.8
ELECTION_JITTER_SECONDS = 0.2
# A follower probes a leader that has been silent for the first, and campaigns if the response takes
# longer than the second.
PROBE_INTERVAL_SECONDS, PROBE_TIMEOUT_SECONDS = 0.1, 0.11
# A replica that has heard from its leader this recently refuses pre-votes.
LEADER_STICKINESS_SECONDS = 0.6
# A peer that has been silent for this long is unreachable.
CONTACT_TIMEOUT_SECONDS = 1.2
# The first interval between campaigns. It doubles up to ELECTION_TIMEOUT_SECONDS.
CAMPAIGN_RETRY_SECONDS = 0.05
# Without a leader, a peer is unreachable after this. It exceeds the longest interval of campaigns.
UNREACHABLE_SECONDS = 2.0
# The gap between successive members' campaigns after the leader's connection has closed.
CAMPAIGN_STAGGER_SECONDS = 0.02
# A heartbeat asks for a response after this much silence, so an idle follower answers every other.
RESPONSE_INTERVAL_SECONDS = 0.3
# If no entry commits for this long, a leader also appends to the followers that no majority needs.
DEFERRED_APPEND_SECONDS = 0.03
# How long a Subscribe message is valid, and how soon a follower sends the next. The second is
# shorter than HEARTBEAT_SECONDS, so that each heartbeat causes a renewal.
SUBSCRIPTION_SECONDS, SUBSCRIPTION_RENEWAL_SECONDS = 0.5, 0.2

_MAX_STEP_SECONDS = MAX_TICK_SECONDS + 0.01
_DELAY_FACTOR = 3.0
_MAX_EXTENSION_SECONDS = 4.0
_EXTENSION_HALF_LIFE_SECONDS = 5.0
# An isolated step above CONTACT_TIMEOUT_SECONDS plus this many extensions is a suspension of the
# process or machine, not load. The delays that are observed just after it extend no timeout.
_SUSPENSION_FACTOR, _RESUMPTION_SECONDS = 4, 0.1


class Clock:
    """The time during which this process was able to run.

    The driver advances it at least once per MAX_TICK_SECONDS. A longer step is a local stall,
    during which the silence of peers proves nothing, so the excess does not count.
    """

    def __init__(self, monotonic_time: float) -> None:
        self.now = 0.0
        self.monotonic_time = monotonic_time
        # Added to every failure detection timeout.
        self.extension_seconds = 0.0
        self._resume_time = -math.inf

    def advance(self, monotonic_time: float) -> None:
        """Move to the driver's current time."""
        step = monotonic_time - self.monotonic_time
        if step > 0:
            self.monotonic_time = monotonic_time
            self.now += min(step, _MAX_STEP_SECONDS)
            is_long = step > CONTACT_TIMEOUT_SECONDS + _SUSPENSION_FACTOR * self.extension_seconds
            if is_long and self.now > self._resume_time + _EXTENSION_HALF_LIFE_SECONDS:
                self._resume_time = self.now
            self.extension_seconds *= 0.5 ** (step / _EXTENSION_HALF_LIFE_SECONDS)

    def observe_delay(self, delay_seconds: float) -> None:
        """Extend the timeouts because a timer, heartbeat or probe was late by delay_seconds."""
        if self.now < self._resume_time + _RESUMPTION_SECONDS:
            return
        extension_seconds = min(_DELAY_FACTOR * delay_seconds, _MAX_EXTENSION_SECONDS)
        self.extension_seconds = max(self.extension_seconds, extension_seconds)

    def is_recent(self, event_time: float, timeout_seconds: float) -> bool:
        """Return whether less than the extended timeout has passed since event_time."""
        return self.now - event_time < timeout_seconds + self.extension_seconds
