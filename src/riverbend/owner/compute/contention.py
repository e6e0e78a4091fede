"""The scheduler's policy for workers that wait for cores, as when many nodes share one machine.

Parallel jobs then add no throughput, and every commit takes a core from a scan. On dedicated cores
none of this applies. See journal/scheduler.md.
"""

import math

from riverbend.owner.compute.jobs import Release

# Runs are batched up to this padded time. Longer jobs are outside this policy.
MAX_CONTENDED_JOB_SECONDS = 0.4
# The hospital runs one job, and one more per this much padded time of its backlog. Other programs
# may never yield the cores, so it also adds one per this much of its oldest run's wait.
_BACKLOG_SECONDS_PER_JOB, _AGE_SECONDS_PER_JOB = 1.2, 1.0
# A replica is contended if its recent jobs have waited for this share of their padded time.
_MIN_WAIT_SHARE = 0.25
# The time constant with which earlier jobs lose weight, and the age at which they are ignored.
_DECAY_SECONDS, _MAX_AGE_SECONDS = 0.2, 1.0
# Results are collected for one commit for this long, or until their slots add up to the second.
_MAX_COLLECTION_SECONDS, _MAX_COLLECTED_SLOT_SECONDS = 0.25, 0.6
# An idle hospital expects no further run this long after the last one arrived.
_ARRIVAL_GAP_SECONDS = 0.1


class ContentionPolicy:
    """Call update_state before reading is_contended."""

    def __init__(self) -> None:
        self.is_contended = False
        self.last_arrival_time = -math.inf
        # By replica: the time of its last job, and a decaying sum of the jobs' excess waits.
        self._samples: dict[str, tuple[float, float]] = {}
        self._releases: list[Release] = []
        self._release_time = math.inf
        self._collected_seconds = 0.0

    def record_job(
        self, replica: str, wait_seconds: float, padded_seconds: float, now: float
    ) -> None:
        """Take how long a job waited for a core."""
        if padded_seconds <= MAX_CONTENDED_JOB_SECONDS:
            time, seconds = self._samples.get(replica, (now, 0.0))
            seconds *= math.exp((time - now) / _DECAY_SECONDS)
            self._samples[replica] = now, seconds + wait_seconds - _MIN_WAIT_SHARE * padded_seconds

    def update_state(self, now: float) -> None:
        """Count the hospital as contended if most of the replicas with recent jobs are."""
        samples = self._samples.values()
        votes = [seconds > 0 for time, seconds in samples if now < time + _MAX_AGE_SECONDS]
        self.is_contended = 2 * sum(votes) > len(votes)

    def collect_release(self, release: Release, slot_seconds: float, now: float) -> None:
        """Keep a run's release until take_releases."""
        self._releases.append(release)
        self._collected_seconds += slot_seconds
        seconds = min(_MAX_COLLECTION_SECONDS, (release.work.deadline - now) / 4)
        if self._collected_seconds >= _MAX_COLLECTED_SLOT_SECONDS:
            seconds = 0.0
        self._release_time = min(self._release_time, now + seconds)

    def get_release_time(self, is_idle: bool) -> float:
        """Return when the collected releases are due. is_idle tells that no other is near."""
        if not self.is_contended or (is_idle and len(self._releases) <= 1):
            return -math.inf
        if is_idle:
            return min(self._release_time, self.last_arrival_time + _ARRIVAL_GAP_SECONDS)
        return self._release_time

    def take_releases(self) -> list[Release]:
        """Return the collected releases."""
        releases, self._releases = self._releases, []
        self._release_time, self._collected_seconds = math.inf, 0.0
        return releases


def compute_max_job_count(running: list[float], queued: list[float], age_seconds: float) -> int:
    """Return the limit for jobs and queue entries of the given padded times.

    Long jobs, and tasks that are not padded, come on top of the limit for short scans.
    """
    other_count = sum(not 0 < seconds <= MAX_CONTENDED_JOB_SECONDS for seconds in running)
    backlog_seconds = sum(item for item in running + queued if item <= MAX_CONTENDED_JOB_SECONDS)
    scan_count = 1 + backlog_seconds / _BACKLOG_SECONDS_PER_JOB + age_seconds / _AGE_SECONDS_PER_JOB
    return other_count + queued.count(0.0) + int(scan_count)
