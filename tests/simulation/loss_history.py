"""The losses of history that a simulation has injected. A checker's excuses derive from them.

A "restore" is marked by `node restore`, a "rollback" to machine images is not, and an "erasure"
leaves only empty disks.
"""

import collections

from riverbend.system.configuration import HUB_GROUP


class LossHistory:
    """A hospital has a double loss if it and the hub lose history without a sync in between."""

    def __init__(self, simulation, owners):
        # By group name.
        self.counts, self.erased_groups = collections.Counter(), set()
        # Called with an owner, and with whether some disk shows its double loss.
        self.on_double_loss = lambda owner, is_detectable: None
        # The owners of which the hub has only receipts of an earlier release.
        self.unconverted_owners = set()
        self._simulation, self._owners = simulation, owners
        # By owner.
        self._ledger_loss_counts, self._double_loss_times = collections.Counter(), {}
        # By owner: the kind of each side's latest loss since their last sync, by group name.
        self._unsynced_losses = {owner: {} for owner in owners}
        # By (run id, owner): the names of the groups that must have the accepted partial.
        self._partial_holders = collections.defaultdict(set)

    def observe_loss(self, group, kind, owners=None):
        """owners limits a loss of the hub to some ledgers."""
        self.counts[group] += 1
        if kind == "erasure":
            self.erased_groups.add(group)
        for holders in self._partial_holders.values():
            holders.discard(group)
        if owners is None:
            owners = self._owners if group == HUB_GROUP else [group]
        self._ledger_loss_counts.update(owners)
        for owner in owners:
            kinds = self._unsynced_losses[owner]
            kinds[group] = kind
            if kind == "erasure" and group in self.unconverted_owners:
                # Only a ledger of that release can recover from them.
                kinds.setdefault(HUB_GROUP, "restore")
            if len(kinds) == 2:
                self._record_double_loss(owner, kinds)

    def _record_double_loss(self, owner, kinds):
        """Two rollbacks look like a power loss, and two erasures like a new hospital."""
        is_new = kinds[owner] != "restore" and self.erased_groups >= {owner, HUB_GROUP}
        is_detectable = set(kinds.values()) != {"rollback"} and not is_new
        self._simulation.path_counts[f"{'known' if is_detectable else 'silent'} double loss"] += 1
        self._double_loss_times[owner] = self._simulation.now
        self.on_double_loss(owner, is_detectable)

    def observe_sync(self, owner):
        self._unsynced_losses[owner].clear()
        self.unconverted_owners.discard(owner)

    def count_losses(self, owner):
        """Return a number that changes whenever either copy of owner's ledger loses history."""
        return self._ledger_loss_counts[owner]

    def is_hub_copy_stale(self, owner):
        return HUB_GROUP in self._unsynced_losses[owner]

    def has_unsynced_double_loss(self, owner):
        return len(self._unsynced_losses[owner]) == 2

    def has_double_loss(self, owners, start_time=0):
        return any(self._double_loss_times.get(owner, -1) >= start_time for owner in owners)

    def add_partial_holder(self, run_id, owner, group):
        self._partial_holders[run_id, owner].add(group)

    def share_partials(self, run_ids, owner):
        """Note that both sides must now have each of the partials that one of them had."""
        for run_id in run_ids:
            if holders := self._partial_holders[run_id, owner]:
                holders.update((owner, HUB_GROUP))

    def has_partial_holder(self, run_id, owner):
        return bool(self._partial_holders[run_id, owner])
