"""The simulated admin, who removes and admits hospitals and expects each change to last."""

import functools

from riverbend.client.membership import change_membership
from riverbend.system.configuration import HUB_GROUP
from riverbend.system.errors import ConflictError
from tests.simulation.fakes import FakeCredentials

_CREDENTIALS = FakeCredentials("admin", "admin", "consortium")


class Admin:
    def __init__(self, deployment, workload):
        self._deployment, self._workload = deployment, workload
        self._checker = deployment.checker
        # By owner: whether it must be removed, and the hub's loss count and the other members then.
        self._expectations = {}
        # By owner: the changes that have started, and those that have not yet ended.
        self._started_counts = dict.fromkeys(deployment.owners, 0)
        self._open_counts = dict.fromkeys(deployment.owners, 0)

    def start_change(self, owner, is_removed):
        self._workload.start_operation(self.set_membership(owner, is_removed))

    async def set_membership(self, owner, is_removed):
        """Expect the change to last if no other change of owner overlaps it."""
        self._expectations.pop(owner, None)
        self._started_counts[owner] += 1
        self._open_counts[owner] += 1
        count, is_alone = self._started_counts[owner], self._open_counts[owner] == 1
        loss_count, members = self._checker.losses.counts[HUB_GROUP], self._list_members()
        call_hub = functools.partial(self._workload.call_group, _CREDENTIALS, HUB_GROUP)
        try:
            await change_membership(call_hub, _CREDENTIALS, owner, is_removed)
            if is_alone and count == self._started_counts[owner]:
                holders = members & self._list_members() - {owner}
                self._expectations[owner] = is_removed, loss_count, holders
        except ConflictError:
            assert not is_alone or count < self._started_counts[owner], "a lone change was refused"
        finally:
            self._open_counts[owner] -= 1

    def _list_members(self):
        return set(self._deployment.owners) - self._checker.hub.removed_owners

    def check_memberships(self):
        """After a loss at the hub, a change needs another member that has kept its copy."""
        losses = self._checker.losses
        for owner, (is_removed, loss_count, holders) in self._expectations.items():
            is_kept = loss_count == losses.counts[HUB_GROUP]
            if is_kept or (holders and not losses.has_double_loss(holders)):
                self._deployment.simulation.path_counts[
                    "membership kept over a loss"
                ] += not is_kept
                is_in_force = (owner in self._checker.hub.removed_owners) == is_removed
                assert is_in_force, "a change of membership was undone"
