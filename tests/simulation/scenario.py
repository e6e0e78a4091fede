"""Steps for scripted histories of one simulated group."""

from riverbend.consensus import messages
from tests.consensus.key_value import KeyValueStore
from tests.simulation.consensus_campaign import Workload
from tests.simulation.group import SimulatedGroup
from tests.simulation.scheduler import Simulation


class Scenario:
    """A converged group whose leader is replicas[0]."""

    def __init__(self, member_count, snapshot_interval=1000, is_subscribed=True, seed=0):
        self.simulation = Simulation(seed)
        self.network = self.simulation.network
        self.group = SimulatedGroup(
            self.simulation, "node", member_count, lambda _: KeyValueStore(), snapshot_interval
        )
        if is_subscribed:
            self.group.subscribed_names = set(self.group.replicas)
        self.workload = Workload(self.group, mean_interval_seconds=0.01)
        self.group.start()
        self.group.wait_until_converged()
        self.replicas = sorted(self.group.get_members(), key=lambda item: not item.is_leader)
        self.run_for(0.1)

    def run_for(self, duration_seconds):
        self.simulation.run_for(duration_seconds)

    def wait_until(self, is_done):
        assert self.simulation.run_until(is_done, 20), "the scenario made no progress"

    def split_network(self, *sides):
        """Let replicas talk only within each of sides."""
        names = list(self.group.replicas)
        self.network.partition(names, names)
        for side in sides:
            self.network.blocked_links -= {(one.name, two.name) for one in side for two in side}

    def hold_messages(self, message_type, sender=None, receiver=None):
        """Hold matching messages, in addition to those already being held."""
        should_hold = self.network.should_hold or (lambda *_: False)
        self.network.should_hold = lambda sender_name, receiver_name, message: (
            should_hold(sender_name, receiver_name, message)
            or (
                isinstance(message, message_type)
                and (sender is None or sender.name == sender_name)
                and (receiver is None or receiver.name == receiver_name)
            )
        )

    def stop_holding(self):
        self.network.should_hold = None

    def start_election(self, replica):
        """Make replica campaign without a pre-vote, as in a leadership transfer."""
        replica.receive_message("", messages.TimeoutNow(term=replica.node.core.term))

    def elect_leader(self, replica):
        """Return at the moment when replica wins, before it has sent any entry."""
        for _ in range(3):
            self.start_election(replica)
            if self.simulation.run_until(lambda: replica.node.core.leadership, 0.05):
                return
        raise RuntimeError(f"{replica.name} was not elected")

    def send_write(self, replica):
        return self.workload.send_write(replica, timeout_seconds=30)

    def is_acknowledged(self, key):
        return key in self.workload.acknowledged_indexes

    def commit_write(self, replica):
        key = self.send_write(replica)
        self.wait_until(lambda: self.is_acknowledged(key))
        return key

    def send_read(self, replica):
        """Return a list that receives the read's error, or None for success."""
        outcomes = []
        replica.read_barrier(lambda _, error: outcomes.append(error), timeout_seconds=30)
        return outcomes

    def finish(self):
        """End all faults, and require convergence without the loss of an acknowledged write."""
        self.workload.is_running = False
        self.network.heal()
        self.network.release_messages()
        for replica in self.group.replicas.values():
            replica.disarm_crash()
            replica.resume()
            replica.start()
        self.workload.check_final_state()
