"""When each group may have started an epoch, and when each hospital has synced with the hub."""

import bisect
import collections
import re

from tests.faults import history

_DEFAULT_REPLICA_COUNT = 3


def _get_event_time(event):
    return event.injected_at if isinstance(event, history.Fault) else event.invoked_at


def _list_groups(event):
    if isinstance(event, history.GroupRecovery):
        return {event.group}
    return {re.sub(r"-\d$", "", name) for name in event.targets}


class GroupLog:
    """A group starts an epoch only if it elects a leader while no majority is active.

    That election follows the fault by seconds, and precedes the group's next recovery.
    """

    def __init__(self):
        # The times of the disk losses that left no active majority, and of the next recoveries.
        self.loss_times, self.recovery_times = [], []
        self._replica_count = _DEFAULT_REPLICA_COUNT
        # The replicas that may be inactive, and those that will be at their next start.
        self._inactive_names, self._unstarted_names = set(), set()
        self._is_restored = False

    def _lacks_active_majority(self):
        return self._is_restored or 2 * len(self._inactive_names) >= self._replica_count

    def add_fault(self, fault, names):
        if fault.action == "start":
            self._unstarted_names -= names
        elif fault.is_disk_loss():
            if fault.action == "restore_group":
                self._is_restored = True
            else:
                self._inactive_names |= names
                self._unstarted_names |= names
            if self._lacks_active_majority():
                self.loss_times.append(fault.injected_at)

    def add_recovery(self, recovery):
        self._inactive_names, self._is_restored = set(self._unstarted_names), False
        self._replica_count = recovery.replica_count
        if not self._lacks_active_majority():
            count = len(self.loss_times) - len(self.recovery_times)
            self.recovery_times += [recovery.completed_at] * count

    def may_have_epoch(self, start_time, end_time):
        count = bisect.bisect(self.loss_times, end_time)
        is_recovered = 0 < count <= len(self.recovery_times)
        return bool(count) and not (is_recovered and self.recovery_times[count - 1] < start_time)


def build_group_logs(events):
    """Return the GroupLog of each group."""
    logs = collections.defaultdict(GroupLog)
    events = [item for item in events if isinstance(item, history.Fault | history.GroupRecovery)]
    for event in sorted(events, key=_get_event_time):
        for group in _list_groups(event):
            if isinstance(event, history.GroupRecovery):
                logs[group].add_recovery(event)
            else:
                names = {name for name in event.targets if name.startswith(f"{group}-")}
                logs[group].add_fault(event, names)
    return logs
