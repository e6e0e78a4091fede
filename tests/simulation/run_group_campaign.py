"""Runs a hub of three groups under random faults, slot moves and restores for each seed.

Usage: python -m tests.simulation.run_group_campaign --first-seed 0 --seed-count 1000
"""

import contextlib
from unittest import mock

from riverbend.system.configuration import HUB_GROUP
from tests.simulation.campaign import run_campaign
from tests.simulation.consensus_campaign import report_seed
from tests.simulation.deployment import Deployment, Shape
from tests.simulation.fakes import install_fakes
from tests.simulation.network_campaign import (
    FAULT_DURATION_SECONDS,
    check_convergence,
    choose_early_debits,
    run_task,
    wait_for_recovery,
    wait_until,
)
from tests.simulation.network_faults import NetworkFaultInjector
from tests.simulation.run_group_workload import RunGroupWorkload
from tests.simulation.scheduler import Simulation

RARE_PATHS = (
    "AcquireSlots",
    "EndLease",
    "ReleaseLease",
    "RunElsewhereError",
    "SlotNotServedError",
    "StoreRunLocations",
    "hospital restore",
    "hub restore",
    "partial returned by its hospital",
    "result from hub",
    "result from hub-runs-1",
    "run group restore",
    "run refused for max_runs",
    "run resumed",
    "session with a lost run group",
    "session with a rebooted run group",
)


class RunGroupFaultInjector(NetworkFaultInjector):
    """Each seed loses the history of hospitals, of one group of the hub, or of nothing.

    The other campaigns cover the losses of both copies of a record.
    """

    def __init__(self, deployment, workload):
        super().__init__(deployment, workload)
        self._hub_groups = [HUB_GROUP, *deployment.run_groups]
        choices = [[], deployment.owners, *([name] for name in self._hub_groups)]
        self._losing_groups = self._random.choice(choices)
        self._faults += [self._cut_group_power, self._partition_group, self._lose_group_history]
        self._weights += [2, 4, 5]

    def start(self):
        self._checker.is_hub_healthy = False
        for name in self._hub_groups:
            self._back_up_owner(name)
        super().start()

    def _restore_owner(self, owner, backup=None):
        if owner in self._losing_groups:
            super()._restore_owner(owner, backup)

    def _cut_group_power(self, _):
        for replica in self._deployment.groups[self._draw_hub_group()].replicas.values():
            replica.lose_power()
            self._restart_later(replica)

    def _draw_hub_group(self):
        return self._random.choice(self._hub_groups)

    def _partition_group(self, owner):
        groups, name = self._deployment.groups, self._draw_hub_group()
        other_name = self._random.choice(
            [item for item in (owner, *self._hub_groups) if item != name]
        )
        self._block_links(groups[name].replicas, groups[other_name].replicas)

    def _lose_group_history(self, _):
        for name in set(self._losing_groups).intersection(self._hub_groups):
            kind = self._random.choice(["backup", "backup", "restore", "rollback", "erasure"])
            if kind == "backup":
                self._back_up_owner(name)
                return
            backup = self._draw_backup(name)
            with self._suspend_group_faults(name):
                if kind == "erasure":
                    self._deployment.erase_group(name)
                else:
                    self._deployment.restore_backup(name, backup, is_marked=kind == "restore")


@contextlib.contextmanager
def open_deployment(seed, shape):
    """Yield a running Deployment and its workload. The run groups have no slots yet."""
    simulation = Simulation(seed)
    with (
        report_seed(seed),
        install_fakes(simulation),
        choose_early_debits(seed),
        # A simulated address is the name of a replica.
        mock.patch("riverbend.hub.groups.routing_api.split_address"),
        # A simulation has too few runs for the real values to cause a recall or a second page.
        mock.patch("riverbend.hub.state.groups.leases._BLOCK_DIVISOR", 2),
        mock.patch("riverbend.hub.groups.calls.MAX_RUN_ID_COUNT", 3),
        contextlib.closing(Deployment(simulation, shape)) as deployment,
    ):
        workload = RunGroupWorkload(deployment)
        deployment.start()
        run_task(deployment, workload, workload.set_up())
        yield deployment, workload


def check_groups_converge(deployment, workload):
    """After the faults, require every move to end, and then every promise to hold."""
    wait_for_recovery(deployment)
    logs, owners = deployment.checker.hub_logs.values(), set(deployment.owners)
    wait_until(
        deployment.simulation,
        lambda: all(log.synced_owners == owners for log in logs),
        "every sync with a run group",
    )
    run_task(deployment, workload, workload.wait_for_moves())
    check_convergence(deployment, workload)
    run_task(deployment, workload, workload.check_lists())


def run_seed(seed):
    """Run one simulation, and return its path counts."""
    with open_deployment(seed, Shape(run_group_count=2)) as (deployment, workload):
        run_task(deployment, workload, workload.spread_slots())
        faults = RunGroupFaultInjector(deployment, workload)
        faults.start()
        workload.start_task(workload.generate_load())
        workload.start_task(workload.move_slots_and_race_for_runs())
        deployment.simulation.run_for(FAULT_DURATION_SECONDS)
        faults.stop()
        workload.is_running = False
        check_groups_converge(deployment, workload)
    return deployment.simulation.path_counts


if __name__ == "__main__":
    run_campaign(__doc__, run_seed, RARE_PATHS)
