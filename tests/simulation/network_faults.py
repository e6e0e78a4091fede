"""Random faults between groups and of whole groups, on top of the faults within each group."""

import contextlib
import itertools

from tests.simulation.faults import FaultInjector, randomize_network

_CLOCK_OFFSETS = (0, -0.5, 2, -30, 3600, -400 * 86_400, 400 * 86_400)

# Each record that a restore recovers can cause another restore, so a seed could never end. After
# this many, only the other faults are aimed.
_MAX_RESTORE_COUNT = 200


class _GroupFaultInjector(FaultInjector):
    """Restarts nothing after stop, because a restore may have replaced the group."""

    def _undo_later(self, undo, *arguments):
        super()._undo_later(lambda: self._is_running and undo(*arguments))


class NetworkFaultInjector:
    """Injects faults from start until stop. Each seed enables a different subset of them."""

    def __init__(self, deployment, workload):
        self._deployment, self._workload = deployment, workload
        self._checker = deployment.checker
        self._simulation = simulation = deployment.simulation
        self._random = simulation.random
        self._is_running = False
        self._injectors = {}
        self._backups = {name: [] for name in deployment.groups}
        # The links that stay blocked until each owner's next session opens.
        self._links_by_owner = {}
        self._reaction_probability = self._random.choice([0, 0.03, 0.15])
        base_weights = {
            self._partition_owner: 3,
            self._pause_owner: 1,
            self._pause_leader: 2,
            self._isolate_leader: 2,
            self._crash_leader: 2,
            self._cut_all_power: 0.2,
            self._remove_owner: 0.5,
            self._jump_clocks: 2,
            self._back_up_owner: 1,
            self._restore_owner: 1,
            self._restore_while_partitioned: 0.5,
            self._restore_with_report_in_flight: 0.5,
            self._restore_uncommitted_entries: 1,
        }
        self._faults = list(base_weights)
        factors = [0.001, 1, 3]
        self._weights = [weight * self._random.choice(factors) for weight in base_weights.values()]

    def start(self):
        self._is_running = True
        self._checker.on_transition = self._react_to_transition
        self._checker.on_change_delayed = self._react_to_delayed_change
        self._checker.on_report_overtaken = self._react_to_overtaken_report
        self._checker.on_session_opened = self._unblock_session_links
        if self._simulation.draw_chance(0.6):
            randomize_network(self._simulation)
            self._checker.is_hub_healthy = False
        for name in self._deployment.groups:
            if self._simulation.draw_chance(0.6):
                self._start_group_faults(name)
                self._checker.is_hub_healthy &= name != "hub"
        for owner in self._deployment.owners:
            self._back_up_owner(owner)
        self._inject_faults()

    def stop(self):
        self._is_running = False
        self._simulation.network.heal()
        for injector in self._injectors.values():
            injector.stop()
        for replica in self._list_replicas():
            replica.disarm_crash()
            replica.resume()
            replica.start()

    def _start_group_faults(self, name):
        group = self._deployment.groups[name]
        self._injectors[name] = _GroupFaultInjector(group, self._random.choice([0.7, 2.5]))
        self._injectors[name].start()

    def _list_replicas(self):
        groups = self._deployment.groups.values()
        return [replica for group in groups for replica in group.replicas.values()]

    def _inject_faults(self):
        if self._is_running:
            owner = self._random.choice(self._deployment.owners)
            self._simulation.schedule(self._random.expovariate(0.8), self._inject_faults)
            self._apply_random_fault(owner)

    def _react_to_transition(self, owner):
        """Aim a fault at the short windows after a hold, an acceptance or a recovered record."""
        if self._simulation.draw_chance(self._reaction_probability):
            may_restore = self._checker.losses.counts.total() < _MAX_RESTORE_COUNT
            delay_seconds = self._random.expovariate(self._random.choice([50, 1000]))
            self._simulation.schedule(delay_seconds, self._apply_random_fault, owner, may_restore)

    def _react_to_delayed_change(self, owner):
        """Restore a backup from before or after the start of a change whose call is delayed."""
        if self._is_running and self._simulation.draw_chance(0.6):
            if self._simulation.draw_chance(0.6):
                self._back_up_and_restore_later(owner)
            else:
                self._simulation.schedule(1.5, self._restore_if_running, owner)

    def _react_to_overtaken_report(self, owner):
        if self._simulation.draw_chance(0.06):
            self._simulation.schedule(0, self._restore_if_running, owner)

    def react_to_archive_step(self, step):
        """Perhaps cut the power of the whole hub before the next step of an archive."""
        if self._is_running and self._simulation.draw_chance(self._reaction_probability):
            self._simulation.path_counts[f"power loss after an archive's {step}"] += 1
            self._simulation.schedule(0, self._cut_hub_power)

    def _cut_hub_power(self):
        self._checker.is_hub_healthy = False
        for replica in self._deployment.groups["hub"].replicas.values():
            replica.lose_power()
            self._restart_later(replica, self._random.random() / 5)

    def react_to_delayed_reference(self, proposer):
        """Perhaps empty the disk of another store, which may have acknowledged the blob."""
        group = self._deployment.groups["hub"]
        voters = [group.replicas[m.name] for m in group.checker.members if not m.is_learner]
        replica = self._random.choice([item for item in voters if item is not proposer])
        is_due = self._is_running and self._simulation.draw_chance(0.5)
        if is_due and group.can_lose_disk(replica, len(voters)):
            self._checker.is_hub_healthy = False
            replica.replace_disk()
            self._checker.hub.emptied_disks[replica.name] = replica.disk
            replica.start()

    def _apply_random_fault(self, owner, may_restore=True):
        if self._is_running:
            [fault] = self._random.choices(self._faults, self._weights)
            if may_restore or not fault.__name__.startswith("_restore"):
                fault(owner)

    def _draw_outage_seconds(self):
        return 4 * self._random.random() ** 2

    def _restart_later(self, replica, delay_seconds=None):
        def restart_replica():
            if replica in self._list_replicas():
                replica.start()

        self._simulation.schedule(delay_seconds or self._draw_outage_seconds() / 2, restart_replica)

    def _block_links(self, names, other_names):
        forward = set(itertools.product(names, other_names))
        backward = set(itertools.product(other_names, names))
        links = self._random.choice([forward, backward, forward | backward])
        blocked_links = self._simulation.network.blocked_links
        blocked_links |= links
        delay_seconds = self._draw_outage_seconds()
        self._simulation.schedule(delay_seconds, blocked_links.difference_update, links)

    def _partition_owner(self, owner):
        groups = self._deployment.groups
        self._block_links(groups[owner].replicas, groups["hub"].replicas)

    def _pause_replicas(self, replicas):
        delay_seconds = self._draw_outage_seconds()
        for replica in replicas:
            replica.pause()
            self._simulation.schedule(delay_seconds, replica.resume)

    def _pause_owner(self, owner):
        self._pause_replicas(self._deployment.groups[owner].replicas.values())

    def _pause_leader(self, owner):
        if leader := self._deployment.groups[owner].find_leader():
            self._pause_replicas([leader])

    def _isolate_leader(self, owner):
        """Cut the leader off from its followers, but not from the hub."""
        group = self._deployment.groups[owner]
        if leader := group.find_leader():
            self._block_links([leader.name], group.replicas.keys() - {leader.name})

    def _crash_leader(self, owner):
        if leader := self._deployment.groups[owner].find_leader():
            leader.arm_crash(self._random.randrange(12), lambda: self._restart_later(leader))

    def _remove_owner(self, owner, is_removed=True):
        if self._is_running:
            self._workload.admin.start_change(owner, is_removed)
            if is_removed:
                delay_seconds = self._draw_outage_seconds()
                self._simulation.schedule(delay_seconds, self._remove_owner, owner, False)

    def _cut_all_power(self, _):
        self._checker.is_hub_healthy = False
        self._simulation.path_counts["power loss of the network"] += 1
        for replica in self._list_replicas():
            replica.lose_power()
            self._restart_later(replica)

    def _jump_clocks(self, _):
        self._checker.ledgers.observe_clocks()
        self._simulation.path_counts["clock jump"] += 1
        offset_seconds = self._random.choice(_CLOCK_OFFSETS)
        for replica in self._list_replicas():
            if self._simulation.draw_chance(0.3):
                self._deployment.clock_offsets[replica.name] = offset_seconds

    def add_backup(self, group_name, backup):
        self._backups[group_name].append(backup)

    def _back_up_owner(self, owner):
        self.add_backup(owner, self._deployment.create_backup(owner))

    def _draw_backup(self, owner):
        """Return any backup, also of a history that a restore has discarded."""
        backup = self._random.choice(self._backups[owner])
        if self._simulation.draw_chance(0.5):
            self._back_up_owner(owner)
        return backup

    def _restore_owner(self, owner, backup=None):
        backup = backup or self._draw_backup(owner)
        with self._suspend_group_faults(owner):
            self._deployment.restore_backup(owner, backup)

    @contextlib.contextmanager
    def _suspend_group_faults(self, name):
        """Let the block replace the group."""
        if name in self._injectors:
            self._injectors[name].stop()
        yield
        if name in self._injectors:
            self._start_group_faults(name)

    def _restore_while_partitioned(self, owner):
        """Give users time to change the restored ledger before it recovers."""
        self._restore_owner(owner)
        self._partition_owner(owner)

    def _restore_with_report_in_flight(self, owner):
        """Delay the old leader's reports until the restored hospital has opened a session."""
        groups = self._deployment.groups
        if leader := groups[owner].find_leader():
            links = set(itertools.product([leader.name], groups["hub"].replicas))
            self._links_by_owner.setdefault(owner, set()).update(links)
            self._simulation.network.blocked_links |= links
            self._simulation.schedule(0.3, self._restore_if_running, owner)
            self._simulation.schedule(2, self._unblock_session_links, owner)

    def _restore_uncommitted_entries(self, owner):
        """Back up an isolated leader's entries, and restore them after they have been replaced."""
        group = self._deployment.groups[owner]
        if leader := group.find_leader():
            links = set(itertools.product([leader.name], group.replicas.keys() - {leader.name}))
            blocked_links = self._simulation.network.blocked_links
            blocked_links |= links
            self._simulation.schedule(0.5, self._back_up_and_restore_later, owner)
            self._simulation.schedule(1.5, blocked_links.difference_update, links)

    def _back_up_and_restore_later(self, owner):
        self._back_up_owner(owner)
        delay_seconds, backup = self._random.uniform(0.7, 2.5), self._backups[owner][-1]
        self._simulation.schedule(delay_seconds, self._restore_if_running, owner, backup)

    def _restore_if_running(self, owner, backup=None):
        if self._is_running:
            self._restore_owner(owner, backup)

    def _unblock_session_links(self, owner):
        self._simulation.network.blocked_links -= self._links_by_owner.pop(owner, set())
