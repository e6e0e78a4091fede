"""Random faults for one group, within the bound of the recovery rule."""

from functools import partial

from tests.simulation.disk import Disk
from tests.simulation.replica import SYNC_SECONDS


def randomize_network(simulation):
    """Draw this seed's latency, and its rates of loss, duplication and long delay."""
    network, choose = simulation.network, simulation.random.choice
    network.latency_seconds = choose([0.001, 0.005, 0.03])
    network.loss_probability = choose([0, 0, 0.02, 0.15])
    network.duplication_probability = choose([0, 0.05])
    network.delay_probability = choose([0, 0.02, 0.2, 0.4])
    network.mean_delay_seconds = choose([0.05, 0.3, 1.5])


class FaultInjector:
    """Injects faults from start until stop. Each seed favours a different subset of them.

    With changes_membership, on_new_replica(replica) is called before a joining replica starts.
    """

    def __init__(self, group, mean_interval_seconds=0.5, changes_membership=False):
        self.on_new_replica = None
        self._group = group
        self._simulation = group.simulation
        self._random = group.simulation.random
        self._mean_interval_seconds = mean_interval_seconds
        self._is_running = False
        self._backups = {}
        self._blocked_links = set()
        member_count = sum(not member.is_learner for member in group.checker.members)
        self._min_member_count = min(member_count, 3) if changes_membership else member_count
        # By is_learner, so a voter and a learner may be joining at once.
        self._joining_members = {}
        self._reaction_probability = self._random.choice([0, 0.1, 0.4])
        self._max_outage_seconds = self._random.choice([0.1, 1.0, 4.0])
        base_weights = {
            self._crash_replica: 2,
            self._crash_between_effects: 2,
            self._cut_power: 0.5,
            self._cut_group_power: 0.2,
            self._back_up_disks: 1,
            self._replace_disk: 2,
            self._pause_replica: 1,
            self._partition_group: 1,
            self._isolate_replica: 2,
            self._slow_down_disk: 1,
            self._send_false_hint: 1,
            self._transfer_leadership: 1,
            self._depose_leader: 2,
        }
        self._faults = list(base_weights)
        factors = [0.01, 0.01, 1, 1, 4]
        self._weights = [weight * self._random.choice(factors) for weight in base_weights.values()]
        if changes_membership:
            self._faults.append(self._change_membership)
            self._weights.append(sum(self._weights) / 3)

    def start(self):
        self._is_running = True
        self._group.checker.on_transition = self._react_to_transition
        self._schedule_fault()

    def stop(self):
        """Stop injecting, end this group's partitions, and bring every replica back."""
        self._is_running = False
        self._simulation.network.blocked_links -= self._blocked_links
        for replica in self._group.replicas.values():
            replica.disarm_crash()
            replica.sync_seconds = SYNC_SECONDS
            replica.resume()
            replica.start()

    def _schedule_fault(self):
        delay_seconds = self._random.expovariate(1 / self._mean_interval_seconds)
        self._simulation.schedule(delay_seconds, self._inject_fault)

    def _react_to_transition(self, replica):
        """Aim a fault at the short windows after an election, a vote or a recovery."""
        if self._simulation.draw_chance(self._reaction_probability):
            delay_seconds = self._random.expovariate(self._random.choice([30, 1000]))
            self._simulation.schedule(delay_seconds, self._apply_random_fault, replica)

    def _apply_random_fault(self, replica):
        if self._is_running:
            [fault] = self._random.choices(self._faults, self._weights)
            fault(replica)

    def _inject_fault(self):
        if self._is_running:
            leader = self._group.find_leader()
            is_leader_chosen = leader and self._simulation.draw_chance(0.3)
            replica = leader if is_leader_chosen else self._random.choice(self._get_replicas())
            self._apply_random_fault(replica)
            self._schedule_fault()

    def _get_replicas(self):
        return list(self._group.replicas.values())

    def _undo_later(self, undo, *arguments):
        delay_seconds = self._max_outage_seconds * self._random.random() ** 3
        self._simulation.schedule(delay_seconds, undo, *arguments)

    def _crash_replica(self, replica):
        replica.crash()
        for peer in self._get_replicas():
            if peer.is_running and self._simulation.draw_chance(0.8):
                peer.schedule(0.001, peer.node.core.handle_peer_disconnected, replica.name)
        self._undo_later(replica.start)

    def _crash_between_effects(self, replica):
        faults = [self._crash_replica, self._cut_power, self._cut_group_power]
        [fault] = self._random.choices(faults, [4, 2, 1])
        replica.arm_crash(self._random.randrange(40), partial(fault, replica))

    def _cut_power(self, replica):
        replica.lose_power()
        self._undo_later(replica.start)

    def _cut_group_power(self, _):
        for replica in self._get_replicas():
            self._cut_power(replica)

    def _back_up_disks(self, _):
        for replica in self._get_replicas():
            self._backups.setdefault(replica.name, []).append(replica.disk.copy())

    def _replace_disk(self, replica):
        if not self._group.can_lose_disk(replica, self._min_member_count):
            return
        choices = [("empty", Disk()), ("damaged", Disk(is_damaged=True))]
        choices += [("old", disk) for disk in self._backups.get(replica.name, [])[-4:]]
        description, disk = self._random.choice(choices)
        self._simulation.path_counts[f"{description} disk"] += 1
        replica.replace_disk(disk)
        self._random.choice([self._crash_replica, self._cut_power])(replica)

    def _pause_replica(self, replica):
        replica.pause(answers_probes=self._simulation.draw_chance(0.3))
        self._undo_later(replica.resume)

    def _block_links(self, senders, receivers):
        links = {(sender, receiver) for sender in senders for receiver in receivers}
        if self._simulation.draw_chance(0.7):
            links |= {(receiver, sender) for sender, receiver in links}
        else:
            self._simulation.path_counts["one-way partition"] += 1
        blocked_links = self._simulation.network.blocked_links
        blocked_links |= links
        self._blocked_links |= links
        self._simulation.schedule(
            self._random.uniform(0, 4), blocked_links.difference_update, links
        )

    def _partition_group(self, _):
        names = list(self._group.replicas)
        self._random.shuffle(names)
        self._block_links(names[: len(names) // 2], names[len(names) // 2 :])

    def _isolate_replica(self, replica):
        sides = [[replica.name], [name for name in self._group.replicas if name != replica.name]]
        self._random.shuffle(sides)
        self._block_links(*sides)

    def _slow_down_disk(self, replica):
        replica.sync_seconds = self._random.choice([0.002, 0.02, 0.1, 0.5])

    def _send_false_hint(self, _):
        for replica in self._get_replicas():
            if replica.is_running and (leader_name := replica.node.core.leader):
                replica.schedule(0, replica.node.core.handle_peer_disconnected, leader_name)

    def _depose_leader(self, _):
        """Cut off every leader, however new, and make the others elect at once."""
        for replica in self._get_replicas():
            if replica.is_running and replica.node.core.leadership:
                self._isolate_replica(replica)
        self._simulation.schedule(0.05, self._send_false_hint, None)

    def _transfer_leadership(self, replica):
        if replica.is_leader:
            replica.schedule(0, replica.node.core.leadership.start_transfer)

    def _change_membership(self, replica):
        """Request an addition or a removal. The newest min_member_count voters always stay."""
        group = self._group
        is_learner = self._simulation.draw_chance(0.3)
        members = [item for item in group.checker.members if item.is_learner == is_learner]
        min_count, max_count = (0, 2) if is_learner else (self._min_member_count, 5)
        if self._joining_members.get(is_learner) in members:
            del self._joining_members[is_learner]
        if len(members) > min_count and self._simulation.draw_chance(0.6):
            name = self._random.choice(members[: len(members) - min_count]).name
            replica.change_membership(name, None, lambda result, error: None)
        elif len(members) < max_count:
            if is_learner not in self._joining_members:
                joiner, self._joining_members[is_learner] = group.create_joining_replica(is_learner)
                if self.on_new_replica:
                    self.on_new_replica(joiner)
                joiner.start()
            member = self._joining_members[is_learner]
            replica.change_membership(member.name, member, lambda result, error: None)
