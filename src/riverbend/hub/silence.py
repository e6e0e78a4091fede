"""Finds the runs that await only silent owners, and so have a provisional result.

An owner that has a run keeps reporting, and every replica applies those reports. So each replica
times their absence on its own clock, and nothing here is committed.
"""

import asyncio
from collections.abc import Callable

from riverbend.hub.state.machine import HubState
from riverbend.hub.state.run import Phase, Run
from riverbend.protocol.closures import DELIVERED, PENDING
from riverbend.protocol.hub_calls import OWNER_SILENCE_SECONDS
from riverbend.system.timers import Timer

# The interval grows with the owners and inbox items that the last check has read. A backlog of the
# hub makes many owners silent, and their checks would otherwise take a quarter of the thread.
_CHECK_INTERVAL_SECONDS, _INTERVAL_SECONDS_PER_ITEM = 0.05, 50e-6


class SilenceMonitor:
    """Calls on_stall with each run for which is_stalled has become true."""

    def __init__(self, state: HubState, on_stall: Callable[[Run], None]) -> None:
        self._state = state
        self._on_stall = on_stall
        self._get_time = asyncio.get_running_loop().time
        self._timer = Timer(self._check_owners)
        # An owner stays silent until its next report, also while it has no run.
        self.silent_owners: set[str] = set()
        # Since when each owner has had a run and sent no report.
        self._waiting_times: dict[str, float] = {}
        self._stalled_sequences: set[int] = set()
        self._item_count = 0

    def is_stalled(self, run: Run) -> bool:
        """Tell whether run has a partial, and awaits only silent owners."""
        if not self.silent_owners or run.phase != Phase.RUNNING or DELIVERED not in run.answers:
            return False
        return self.silent_owners.issuperset(run.list_owners(PENDING))

    def record_report(self, owner: str) -> None:
        """Note that a report of owner was applied."""
        self._waiting_times.pop(owner, None)
        if owner in self.silent_owners:
            self.silent_owners.remove(owner)
            runs = self._state.runs.inboxes[owner].values()
            self._stalled_sequences.difference_update(run.sequence for run in runs)

    def schedule_check(self) -> None:
        """Keep checking for as long as a run is open."""
        if self._state.runs.running:
            scan_seconds = self._item_count * _INTERVAL_SECONDS_PER_ITEM
            self._timer.schedule_after(_CHECK_INTERVAL_SECONDS + scan_seconds)

    def _check_owners(self) -> None:
        now, inboxes = self._get_time(), self._state.runs.inboxes
        self._waiting_times = {
            owner: self._waiting_times.get(owner, now) for owner, inbox in inboxes.items() if inbox
        }
        for owner, waiting_time in self._waiting_times.items():
            if now - waiting_time < OWNER_SILENCE_SECONDS:
                continue
            # A run must reach the owner before its report can start.
            link_seconds = 2 * self._state.owner_loads[owner].report_milliseconds / 1000
            if now - waiting_time >= OWNER_SILENCE_SECONDS + link_seconds:
                self.silent_owners.add(owner)
        known_sequences, self._stalled_sequences = self._stalled_sequences, set()
        runs = {
            run.sequence: run
            for owner in sorted(self.silent_owners)
            for run in inboxes[owner].values()
        }
        self._item_count = len(inboxes) + sum(len(inboxes[owner]) for owner in self.silent_owners)
        for sequence, run in runs.items():
            if sequence in known_sequences or self.is_stalled(run):
                self._stalled_sequences.add(sequence)
                if sequence not in known_sequences:
                    self._on_stall(run)
        self.schedule_check()
