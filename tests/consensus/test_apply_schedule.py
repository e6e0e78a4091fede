from types import SimpleNamespace

import pytest

from riverbend.consensus.apply_schedule import ApplySchedule
from riverbend.consensus.log import RaftLog
from riverbend.consensus.records import Entry
from riverbend.owner.state import commands
from riverbend.protocol.encoding import encode


class Follower:
    """The part of a ConsensusNode that the schedule reads."""

    def __init__(self):
        self.core = SimpleNamespace(name="b", leader="a", commit_index=0, log=RaftLog(None))
        self.clock = SimpleNamespace(monotonic_time=100.0)
        self.applied_index = 0
        self.is_active = True
        self.request_count = 0
        self.schedule = ApplySchedule(self, lambda command: command != b"urgent")

    def has_requests(self):
        return self.request_count > 0

    def commit_entries(self, command=b"", count=1):
        for _ in range(count):
            self.core.commit_index += 1
            self.core.log.append(Entry(self.core.commit_index, 1, command))

    def run_tick(self):
        """Let 0.25 s pass, apply what is due one entry at a time, and return the backlog."""
        self.clock.monotonic_time += 0.25
        while self.applied_index < self.core.commit_index and self.schedule.is_apply_due():
            self.applied_index += 1
        return self.core.commit_index - self.applied_index


def test_entries_are_applied_after_a_quiet_interval():
    follower = Follower()
    for _ in range(2):
        follower.commit_entries(count=3)
        assert [follower.run_tick() for _ in range(5)] == [3, 3, 3, 0, 0]


def test_steady_commits_are_applied_every_five_seconds():
    follower = Follower()
    backlogs = []
    for _ in range(42):
        follower.commit_entries()
        backlogs.append(follower.run_tick())
    assert backlogs == 2 * [*range(1, 21), 0]


@pytest.mark.parametrize(
    "change_state",
    [
        lambda follower: follower.commit_entries(b"urgent"),
        lambda follower: follower.commit_entries(None),
        lambda follower: follower.commit_entries(count=1000),
        lambda follower: follower.commit_entries(bytes(4 * 2**20)),
        lambda follower: setattr(follower, "request_count", 1),
        lambda follower: setattr(follower, "is_active", False),
        lambda follower: setattr(follower.core, "leader", None),
        lambda follower: setattr(follower.core, "leader", "b"),
    ],
)
def test_the_whole_backlog_is_applied_once_anything_needs_it(change_state):
    follower = Follower()
    follower.commit_entries(count=3)
    assert follower.run_tick() == 3
    change_state(follower)
    assert follower.run_tick() == 0


def test_an_owner_defers_only_holds_and_settlements():
    terms = commands.RunTerms("run", "request", "dataset", "rika", 1)
    hold = commands.Hold(0, terms, {}, "snapshot", commands.Candidate("1", b"", b"", b""))
    assert commands.is_debit_command(encode(hold))
    assert commands.is_debit_command(encode(commands.Settle(0, [], 0)))
    assert not commands.is_debit_command(encode(commands.OpenYear(0, 2027)))
    assert not commands.is_debit_command(b"")
