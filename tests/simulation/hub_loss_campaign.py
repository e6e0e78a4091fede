"""Runs the network while the hub loses its history, alone or together with hospitals.

Either side is restored from any backup, rolled back to machine images or erased.

Usage: python -m tests.simulation.hub_loss_campaign --first-seed 0 --seed-count 10000
"""

import contextlib

from riverbend.hub.sync_window import SYNC_WINDOW_SECONDS
from riverbend.system.errors import UnavailableError
from tests.simulation.campaign import run_campaign
from tests.simulation.consensus_campaign import report_seed
from tests.simulation.deployment import Backup, Deployment
from tests.simulation.disk import Disk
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
from tests.simulation.network_workload import NetworkWorkload
from tests.simulation.replica import SYNC_SECONDS
from tests.simulation.scheduler import Simulation

RARE_PATHS = (
    "BudgetConfirmationEntry",
    "answer budget_unconfirmed",
    "answer needs_approval",
    "answer restored",
    "automatic resumption made",
    "automatic resumption refused",
    "blob lost on every disk",
    "clock jump",
    "debit after a LossEntry",
    "debit settled after an interruption",
    "decision shown as unknown",
    "envelope repeated for a resumed run",
    "hospital erasure",
    "hospital restore",
    "hospital resumed with a majority",
    "hospital rollback",
    "hub erasure",
    "hub restore",
    "hub restored after a hospital had recovered",
    "hub restored from one disk",
    "hub restored with a hospital",
    "hub rollback",
    "integrated shown after its loss",
    "known double loss",
    "lost request submitted again",
    "lost result returned",
    "majority with a disk that was rolled back",
    "membership kept over a loss",
    "partial inherited",
    "partial returned by its hospital",
    "power loss before a closure's commit",
    "rejected shown after its loss",
    "result lost",
    "result returned by its hospitals",
    "run while a hospital is absent after a loss",
    "silent double loss",
    "verdict INTERRUPTED",
    "withdrawn shown after its loss",
)
# A hospital asks again for a missing closure after a tenth of the time since its first call.
_CLOSURE_FETCH_SHARE, _CLOSURE_FETCH_SECONDS = 0.1, 1


class HubLossInjector(NetworkFaultInjector):
    """Adds losses of the whole hub. In two thirds of the seeds, no whole hospital has one."""

    def __init__(self, deployment, workload):
        super().__init__(deployment, workload)
        self._restores_owners = self._simulation.draw_chance(1 / 3)
        for index, fault in enumerate(self._faults):
            if fault.__name__.startswith("_restore") and not self._restores_owners:
                self._weights[index] = 0
        # By group: a backup of it, from which one machine can be rolled back.
        self._hub_backups, self._images = self._backups["hub"], {}
        self._cut_probability = self._random.choice([0.02, 0.2])

    def start(self):
        super().start()
        if self._simulation.draw_chance(0.3):
            self._checker.on_run_closed = self._react_to_closed_run
        self._back_up_hub()
        for _ in range(self._random.choice([1, 1, 2, 3])):
            loss_time = self._random.uniform(1, FAULT_DURATION_SECONDS)
            back_up = self._random.choice(
                [*[self._back_up_hub] * 3, self._back_up_uncommitted_entries]
            )
            self._simulation.schedule(loss_time * self._random.random() ** 0.5, back_up)
            self._simulation.schedule(loss_time, self._lose_hub)
            if self._simulation.draw_chance(0.15):
                # No admission follows this removal, so it must outlast the restore.
                owner = self._random.choice(self._deployment.owners)
                start_change = self._workload.admin.start_change
                self._simulation.schedule(loss_time - 1, start_change, owner, True)

    def stop(self):
        super().stop()
        if len(self._checker.losses.erased_groups) > 1:
            # A new ledger opens its first year only if the clocks agree on it.
            self._checker.ledgers.observe_clocks()
            self._deployment.clock_offsets.clear()

    def _react_to_closed_run(self, run_id):
        """Perhaps stall the commit of the closure, read the run, and cut the hub's power."""
        if self._is_running and self._simulation.draw_chance(0.1):
            self._checker.is_hub_healthy = False
            self._simulation.path_counts["power loss before a closure's commit"] += 1
            for replica in self._deployment.groups["hub"].replicas.values():
                self._simulation.schedule(0.2, setattr, replica, "sync_seconds", SYNC_SECONDS)
                replica.sync_seconds = 1
            read = self._workload.get_researcher(run_id).get_status
            self._simulation.schedule(0, lambda: self._workload.start_operation(read(run_id)))
            self._simulation.schedule(0.2, lambda: self._is_running and self._cut_hub_power())

    def _react_to_delayed_change(self, owner):
        if self._restores_owners:
            super()._react_to_delayed_change(owner)

    def _react_to_transition(self, owner):
        """Cut an owner off just after a hold, until the hub has lost the verdict."""
        super()._react_to_transition(owner)
        if self._is_running and self._simulation.draw_chance(self._cut_probability):
            groups, network = self._deployment.groups, self._simulation.network
            links = {
                (hub, name) for hub in groups["hub"].replicas for name in groups[owner].replicas
            }
            if self._simulation.draw_chance(0.6):
                links |= {(name, hub) for hub, name in links}
            network.blocked_links |= links
            self._cut_probability = 0.01
            if self._simulation.draw_chance(0.5):
                self._simulation.schedule(0, self._back_up_hub)
            self._simulation.schedule(2.2, self._lose_hub, owner)
            self._simulation.schedule(2.3, network.blocked_links.difference_update, links)

    def _restore_owner(self, owner, backup=None):
        """Replace a restore by a rollback, an erasure or a resumption in half of the cases."""
        deployment = self._deployment
        kind = self._random.choice(
            [*["restore"] * 4, "rollback", "rollback", "erasure", "majority"]
        )
        if kind == "restore":
            super()._restore_owner(owner, backup)
            return
        with self._suspend_group_faults(owner):
            if kind == "rollback":
                deployment.restore_backup(owner, backup or self._draw_backup(owner), False)
            elif kind == "erasure":
                deployment.erase_group(owner)
            else:
                self._resume_with_majority(owner)

    def _resume_with_majority(self, owner):
        """Cut a hospital's power, and start a bare majority. The others return later, empty."""
        group, backup = self._deployment.groups[owner], self._deployment.create_backup(owner)
        names = self._random.sample(list(group.replicas), len(group.replicas))
        absent_names = names[len(names) // 2 + 1 :]
        if backup.lost_disk_names:
            return
        self._simulation.path_counts["hospital resumed with a majority"] += 1
        if image := self._images.get(group):
            # A rollback of one of them can lose what it had committed with the absent machines.
            self._simulation.path_counts["majority with a disk that was rolled back"] += 1
            disks = backup.disks | {names[0]: image.disks[names[0]]}
            # The checkers must not learn a state from a disk that is about to be erased.
            disks |= {name: Disk() for name in absent_names}
            index = max(disk.snapshot.position.index for disk in disks.values())
            backup = Backup(disks, image.lost_disk_names & {names[0]}, backup.committed[:index])
            self._deployment.restore_backup(owner, backup, is_marked=False)
            group = self._deployment.groups[owner]
        for name, replica in group.replicas.items():
            replica.lose_power()
            if name in absent_names:
                replica.replace_disk()
                self._restart_later(replica, 4)
            else:
                replica.start()

    def _back_up_owner(self, owner):
        super()._back_up_owner(owner)
        if not self._backups[owner][-1].lost_disk_names and self._simulation.draw_chance(0.5):
            self._images[self._deployment.groups[owner]] = self._backups[owner][-1]

    def restore_random_owner(self):
        owner = self._random.choice(self._deployment.owners)
        self._deployment.restore_backup(owner, self._random.choice(self._backups[owner]))

    def lose_all_hub_history(self):
        if self._simulation.draw_chance(0.5):
            self._deployment.erase_group("hub")
        else:
            self._deployment.restore_backup("hub", self._hub_backups[0])

    def _back_up_uncommitted_entries(self):
        """Back up the entries of an isolated leader, which the others then replace."""
        group = self._deployment.groups["hub"]
        if self._is_running and (leader := group.find_leader()):
            links = {(leader.name, name) for name in group.replicas if name != leader.name}
            blocked_links = self._simulation.network.blocked_links
            blocked_links |= links
            self._simulation.schedule(0.3, self._back_up_hub)
            self._simulation.schedule(1, blocked_links.difference_update, links)

    def _back_up_hub(self):
        self._hub_backups.append(self._deployment.create_backup("hub"))

    def _keep_one_disk(self, backup):
        """Return backup with one disk, which may lack all or the end of a blob."""
        self._simulation.path_counts["hub restored from one disk"] += 1
        name = self._random.choice(sorted(backup.disks.keys() - backup.lost_disk_names)[:2])
        disk = backup.disks[name].copy()
        if disk.blobs and self._simulation.draw_chance(0.3):
            blob_id = self._random.choice(list(disk.blobs))
            content = disk.blobs.pop(blob_id)
            if self._simulation.draw_chance(0.5):
                disk.blobs[blob_id] = content[: self._random.randrange(len(content) + 1)]
        return Backup(
            disks={other: disk if other == name else Disk() for other in backup.disks},
            lost_disk_names=backup.disks.keys() - {name},
            committed=backup.committed[: disk.snapshot.position.index],
        )

    def _lose_hub(self, first_owner=None):
        if not self._is_running:
            return
        path_counts, draw_chance = self._simulation.path_counts, self._simulation.draw_chance
        # An earlier backup may be of a history that another loss has discarded.
        backup = self._random.choice(self._hub_backups[0 if draw_chance(0.3) else -1 :])
        with self._suspend_group_faults("hub"):
            if draw_chance(0.3):
                self._deployment.restore_backup("hub", self._keep_one_disk(backup))
            elif draw_chance(0.2):
                self._deployment.erase_group("hub")
            else:
                self._deployment.restore_backup("hub", backup, is_marked=draw_chance(0.5))
        for owner in self._deployment.owners:
            if self._restores_owners and self._simulation.draw_chance(0.4):
                path_counts["hub restored with a hospital"] += 1
                self._restore_owner(owner)
            if owner != first_owner and self._simulation.draw_chance(0.6):
                self._partition_owner(owner)
            if self._simulation.draw_chance(0.1):
                self._simulation.schedule(self._random.random(), self._remove_owner, owner)


def _check_progress_without(deployment, workload, absent_owner):
    deployment.simulation.path_counts["run while a hospital is absent after a loss"] += 1
    replicas = deployment.groups[absent_owner].replicas.values()
    for replica in replicas:
        replica.pause()
    deployment.simulation.run_for(SYNC_WINDOW_SECONDS)
    owners = [owner for owner in deployment.owners if owner != absent_owner]
    for request_id in workload.request_ids:
        workload.start_operation(workload.read_request(request_id))
    try:
        run_task(deployment, workload, workload.check_new_run(owners))
    except UnavailableError as error:
        raise AssertionError(f"an absent hospital blocks the others: {error}") from None
    wait_until(deployment.simulation, workload.is_idle, "the reads")
    for replica in replicas:
        replica.resume()


def _check_recovery_from_hospitals(deployment, workload, faults):
    """With no help from researchers, the hospitals return each result that they contributed to."""
    simulation, checker = deployment.simulation, deployment.checker
    wait_for_recovery(deployment)
    simulation.run_for(_CLOSURE_FETCH_SECONDS + _CLOSURE_FETCH_SHARE * simulation.now)
    expected_closures = {
        run_id: dict(closures)
        for run_id, closures in checker.hub.closures.items()
        if len(closures) == 1 and all(closures.values())
        if checker.results.has_partial_holders(run_id)
    }
    faults.lose_all_hub_history()
    if len(deployment.owners) > 1 and simulation.draw_chance(0.3):
        _check_progress_without(deployment, workload, simulation.random.choice(deployment.owners))
    wait_for_recovery(deployment)
    for researcher, run in workload.runs:
        if closures := expected_closures.get(run_id := run.compute_id()):
            simulation.path_counts["result returned by its hospitals"] += 1
            is_returned = closures.items() <= checker.hub.closures[run_id].items()
            assert is_returned, "a result that its hospitals hold was lost"
            workload.start_task(researcher.get_status(run_id, generation=min(closures)))
    check_convergence(deployment, workload)


def run_with_losses(deployment, workload, faults):
    simulation = deployment.simulation
    workload.researchers[1].keeps_closures = False
    faults.start()
    workload.start_task(workload.generate_load())
    simulation.run_for(FAULT_DURATION_SECONDS)
    faults.stop()
    workload.is_running = False
    check_convergence(deployment, workload)
    losses = deployment.checker.losses
    # The random faults rarely leave a restored hospital the time to fetch its partials.
    if not losses.has_double_loss(deployment.owners) and simulation.draw_chance(0.25):
        faults.restore_random_owner()
    if any(map(losses.counts.get, deployment.owners)):
        simulation.path_counts["hub restored after a hospital had recovered"] += 1
        _check_recovery_from_hospitals(deployment, workload, faults)


def run_seed(seed, create_workload=NetworkWorkload):
    """Run one simulation, and return its path counts."""
    simulation = Simulation(seed)
    with (
        report_seed(seed),
        install_fakes(simulation),
        choose_early_debits(seed),
        contextlib.closing(Deployment(simulation)) as deployment,
    ):
        workload = create_workload(deployment)
        faults = HubLossInjector(deployment, workload)
        deployment.start()
        run_task(deployment, workload, workload.set_up())
        run_with_losses(deployment, workload, faults)
    return simulation.path_counts


if __name__ == "__main__":
    run_campaign(__doc__, run_seed, RARE_PATHS)
