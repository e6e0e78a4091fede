"""When each group may have started an epoch, and when each hospital has synced with the hub."""

import bisect
import collections
import itertools
import math
import re
from typing import NamedTuple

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
        self.restores, self.faults = [], []
        self._replica_count = _DEFAULT_REPLICA_COUNT
        # The replicas that may be inactive, and those that will be at their next start.
        self._inactive_names, self._unstarted_names = set(), set()
        self._is_restored = False

    def _lacks_active_majority(self):
        return self._is_restored or 2 * len(self._inactive_names) >= self._replica_count

    def add_fault(self, fault, names):
        self.faults.append(fault)
        if fault.action == "start":
            self._unstarted_names -= names
        elif fault.is_disk_loss():
            if fault.action == "restore_group":
                self._is_restored = True
                self.restores.append(fault)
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


class DoubleLoss(NamedTuple):
    """Both copies of a ledger were restored, from started_at until ended_at, without a sync."""

    started_at: float
    ended_at: float
    # One of the two backups has every record that was complete before this time.
    backup_at: float


class SyncLog:
    """The losses of a hospital and of the hub. A sync ends the effect of all earlier ones.

    syncs are events whose success shows that the hub had the hospital's whole ledger.
    """

    def __init__(self, hub, owner, syncs):
        self._hub, self._owner, self._syncs = hub, owner, syncs
        self.double_losses = []
        for pair in itertools.product(hub.restores, owner.restores):
            times = sorted(fault.injected_at for fault in pair)
            if not self.has_sync(*times):
                backup_at = max(map(self._find_backup_time, (hub, owner), pair))
                self.double_losses.append(DoubleLoss(*times, backup_at))
        # The times of the faults after which the hospital may log a loss, and so stop.
        self.stop_times = []
        for time in sorted(hub.loss_times + owner.loss_times):
            if self.may_stop(time):
                self.stop_times.append(time)

    def has_sync(self, start_time, end_time):
        return self.find_next_sync(start_time) < end_time

    def find_next_sync(self, time):
        """Return when the first sync that started after time was complete, or infinity."""
        return min((s.completed_at for s in self._syncs if time < s.invoked_at), default=math.inf)

    def _is_unsynced(self, loss_time, time):
        return loss_time <= time and not self.has_sync(loss_time, time)

    def _find_backup_time(self, group, restore):
        """A backup from between a restore and the next sync lacks what that restore has lost."""
        time = restore.backup_at or -math.inf
        earlier = (
            item
            for item in group.restores
            if item.injected_at < restore.injected_at and self._is_unsynced(item.injected_at, time)
        )
        return min([time, *(self._find_backup_time(group, item) for item in earlier)])

    def may_lack_verdicts(self, time):
        """Tell whether the hospital can find at time that the hub's copy is not current."""
        return any(self._is_unsynced(t, time) for t in self._hub.loss_times) or self.may_stop(time)

    def may_stop(self, time):
        """Tell whether the hospital can find at time that both copies may have lost records."""
        groups = (self._hub, self._owner)
        hub_restores, own_restores = (
            [item for item in group.restores if self._is_unsynced(item.injected_at, time)]
            for group in groups
        )
        has_epochs = all(any(self._is_unsynced(t, time) for t in g.loss_times) for g in groups)
        # A backup from before an earlier stop can have receipts that the hub has given up since.
        is_forked = any(
            (restore.backup_at or -math.inf) < stop_time < restore.injected_at
            for restore in own_restores
            for stop_time in self.stop_times
        )
        return is_forked or (has_epochs and bool(hub_restores or own_restores))
