"""A leader's decision to hand over to a follower whose processor or disk is clearly faster.

In each round every voter times the same fixed work and one sync of its log. Rounds are rare until
one favours a follower. Then a sequential test on further rounds decides, so that noise, which
favours each replica equally often, moves no leader. See journal/slow-leaders.md.
"""

import itertools
import math
import statistics
from collections.abc import Callable
from dataclasses import dataclass, field

from riverbend.consensus import messages
from riverbend.consensus.raft_state import RaftState

_SCREENING_INTERVAL_SECONDS, _CONTEST_INTERVAL_SECONDS = 1.5, 0.08
_ROUND_TIMEOUT_SECONDS = 1.5
# A group compares nothing once it has appended no entry for this long.
_IDLE_SECONDS = 30.0
# A replica is faster by a factor only if it also saves the margin.
_MARGINS_SECONDS = {"processor": 0.006, "disk": 0.004}
# A follower that is faster by the first factor starts a contest, and by the second wins a round.
# A successor is slower by less than the first in the other part, which prevents cycles.
_SCREENING_FACTOR, _CLEAR_FACTOR = 1.5, 2.0
# A win adds 1 to a follower's score, a tie subtracts this, and a defeat ends its contest.
_TIE_PENALTY = 0.5
_TRANSFER_SCORE, _MIN_CONTEST_SECONDS, _MAX_CONTEST_SECONDS = 15, 2.0, 20.0
# A handover repeats the work in progress. So a group that has work, or has appended an entry within
# the first time, needs this ratio of the mean durations, and a contest that outlasts a burst.
_QUIET_SECONDS, _BUSY_FACTOR, _MIN_BUSY_CONTEST_SECONDS = 0.5, 2.4, 3.0
# A replica that has handed over is no successor for the first time, doubling up to the second.
_MIN_BACKOFF_SECONDS, _MAX_BACKOFF_SECONDS = 30.0, 3600.0
# Seconds by part.
_Durations = dict[str, float]


def _extract_durations(speed: messages.Speed, other: messages.Speed) -> _Durations:
    """Waits count only if both are known, and if other would not meet the same ones as leader."""
    has_waits = speed.cores_id != other.cores_id and other.wait_seconds is not None
    wait_seconds = has_waits * (speed.wait_seconds or 0.0)
    return {"processor": speed.work_seconds + wait_seconds, "disk": speed.sync_seconds}


def _is_faster(one: _Durations, other: _Durations, part: str, factor: float) -> bool:
    return other[part] >= max(factor * one[part], one[part] + _MARGINS_SECONDS[part])


def _compute_medians(rounds: list[_Durations]) -> _Durations:
    return {part: statistics.median(item[part] for item in rounds) for part in _MARGINS_SECONDS}


@dataclass
class _Contest:
    """The evidence that one follower is faster than the leader in one part."""

    part: str
    start_time: float
    score: float = 1.0
    has_won_round: bool = False
    leader_rounds: list[_Durations] = field(default_factory=list)
    follower_rounds: list[_Durations] = field(default_factory=list)

    def add_round(self, leader: _Durations, follower: _Durations) -> None:
        self.leader_rounds.append(leader)
        self.follower_rounds.append(follower)
        self.has_won_round = _is_faster(follower, leader, self.part, _CLEAR_FACTOR)
        self.score = min(self.score + (1 if self.has_won_round else -_TIE_PENALTY), _TRANSFER_SCORE)
        if _is_faster(leader, follower, self.part, _CLEAR_FACTOR):
            self.score = 0

    def is_decided(self, now: float, is_busy: bool) -> bool:
        min_seconds = _MIN_BUSY_CONTEST_SECONDS if is_busy else _MIN_CONTEST_SECONDS
        if now < self.start_time + min_seconds:
            return False
        leader_seconds, follower_seconds = (
            sum(item[self.part] for item in rounds)
            for rounds in (self.leader_rounds, self.follower_rounds)
        )
        is_worthwhile = not is_busy or leader_seconds >= _BUSY_FACTOR * follower_seconds
        return is_worthwhile and self.has_won_round and self.score >= _TRANSFER_SCORE

    def is_postponed(self, now: float) -> bool:
        """Tell whether only the group's work has kept the contest open, for a further while."""
        return self.is_decided(now - _MIN_BUSY_CONTEST_SECONDS, is_busy=False)

    def is_follower_slower_otherwise(self) -> bool:
        medians = _compute_medians(self.leader_rounds), _compute_medians(self.follower_rounds)
        return any(_is_faster(*medians, part, _SCREENING_FACTOR) for part in _MARGINS_SECONDS)


class SpeedComparison:
    """One replica's part in the rounds, over all of its terms."""

    def __init__(self, core: RaftState) -> None:
        # The driver sets this if it measures.
        self.is_enabled = False
        # Tells whether the leader has work that no entry shows yet.
        self.has_work: Callable[[], bool] = lambda: False
        # What the driver should measure, and pass to send_report. ConsensusNode clears it.
        self.probe: messages.SpeedProbe | None = None
        # The last successor and what it was faster in. The driver logs and clears it.
        self.outcome: dict[str, str] | None = None
        self._core = core
        self._term = self._round_number = self._last_index = 0
        self._round_time = self._append_time = self._transfer_time = -math.inf
        self._backoff_seconds = 0.0
        # No contest starts before this time.
        self._start_time = -math.inf
        # The voters of the open round, and the reports that have arrived.
        self._asked_names: list[str] = []
        self._reports: dict[str, messages.Speed | None] = {}
        # By follower and part.
        self._contests: dict[tuple[str, str], _Contest] = {}

    def handle_probe(self, leader: str, probe: messages.SpeedProbe) -> None:
        """Have the driver measure, unless this replica has recently handed over."""
        if self.is_enabled and self._core.clock.now >= self._transfer_time + self._backoff_seconds:
            self.probe = probe
        else:
            self._core.send(leader, messages.SpeedReport(probe.round_number, None))

    def send_report(self, probe: messages.SpeedProbe, speed: messages.Speed) -> None:
        """Pass the driver's measurements to the leader that asked for them."""
        core = self._core
        if core.leader and core.term == probe.term:
            core.send(core.leader, messages.SpeedReport(probe.round_number, speed))

    def handle_report(self, sender: str, report: messages.SpeedReport) -> None:
        """Record a report at the leader."""
        if report.round_number == self._round_number and sender in self._asked_names:
            self._reports[sender] = report.speed

    def choose_successor(self, follower_names: list[str]) -> str | None:
        """Advance a leader's rounds. Return one of follower_names once it should take over."""
        core, now = self._core, self._core.clock.now
        if self._term != core.term:
            self._term, self._round_time = core.term, now
            self._asked_names, self._contests = [], {}
        if self._last_index != core.log.last_index:
            self._last_index, self._append_time = core.log.last_index, now
        age_seconds = now - self._round_time
        if self._asked_names:
            if len(self._reports) < len(self._asked_names) and age_seconds < _ROUND_TIMEOUT_SECONDS:
                return None
            if successor := self._finish_round(follower_names):
                return successor
        is_urgent = not all(contest.is_postponed(now) for contest in self._contests.values())
        interval = _CONTEST_INTERVAL_SECONDS if is_urgent else _SCREENING_INTERVAL_SECONDS
        if follower_names and age_seconds >= interval and now < self._append_time + _IDLE_SECONDS:
            self._start_round(follower_names)
        return None

    def _start_round(self, follower_names: list[str]) -> None:
        core = self._core
        self._round_number += 1
        self._round_time, self._reports = core.clock.now, {}
        self._asked_names = [core.name, *follower_names]
        self.probe = messages.SpeedProbe(self._round_number, bool(self._contests), term=core.term)
        for name in follower_names:
            core.send(name, self.probe)

    def _finish_round(self, follower_names: list[str]) -> str | None:
        core, now = self._core, self._core.clock.now
        earlier, self._contests, self._asked_names = self._contests, {}, []
        own_speed = self._reports.get(core.name)
        # Noise would otherwise keep one contest or another going.
        may_start = now >= self._start_time
        is_busy = now < self._append_time + _QUIET_SECONDS or self.has_work()
        for name, part in itertools.product(follower_names, _MARGINS_SECONDS):
            if not own_speed or not (speed := self._reports.get(name)):
                continue
            own, follower = (
                _extract_durations(own_speed, speed),
                _extract_durations(speed, own_speed),
            )
            if contest := earlier.get((name, part)):
                contest.add_round(own, follower)
            elif may_start and _is_faster(follower, own, part, _SCREENING_FACTOR):
                contest = _Contest(part, now)
            if not contest or contest.score <= 0:
                continue
            is_decided = contest.is_decided(now, is_busy)
            if not is_decided and now < contest.start_time + _MAX_CONTEST_SECONDS:
                self._contests[name, part] = contest
            elif is_decided and not contest.is_follower_slower_otherwise():
                self.outcome = {"successor": name, "slow_part": part}
                self.start_backoff()
                return name
            else:
                self._start_time = now + _MAX_CONTEST_SECONDS
        if self._contests.keys() - earlier.keys():
            self._start_time = max(self._start_time, now + _SCREENING_INTERVAL_SECONDS / 2)
        return None

    def start_backoff(self) -> None:
        """Be no successor for a while, since the reason for this replica's transfer may last.

        If leading is what slows a machine, every successor would soon hand over in its turn.
        """
        now = self._core.clock.now
        is_repeated = now < self._transfer_time + 2 * _MAX_BACKOFF_SECONDS
        backoff_seconds = 2 * self._backoff_seconds if is_repeated else _MIN_BACKOFF_SECONDS
        self._backoff_seconds = min(backoff_seconds, _MAX_BACKOFF_SECONDS)
        self._transfer_time, self._contests = now, {}
