"""Simulated time and the simulated network. All randomness comes from one seed."""

import heapq
import itertools
import random
from collections import Counter


class Simulation:
    """An event queue. path_counts records how often each rare path was reached."""

    def __init__(self, seed):
        self.seed = seed
        self.random = random.Random(seed)
        self.now = 0.0
        self.path_counts = Counter()
        self.network = Network(self)
        self._events = []
        self._sequence = itertools.count()

    def schedule(self, delay_seconds, callback, *arguments):
        event = (self.now + delay_seconds, next(self._sequence), callback, arguments)
        heapq.heappush(self._events, event)

    def draw_chance(self, probability):
        return self.random.random() < probability

    def run_until(self, is_done, timeout_seconds):
        """Run events until is_done() or for timeout_seconds. Return whether it is done."""
        deadline = self.now + timeout_seconds
        events = self._events
        while not is_done():
            if not events or events[0][0] > deadline:
                self.now = deadline
                return False
            self.now, _, callback, arguments = heapq.heappop(events)
            callback(*arguments)
        return True

    def run_for(self, duration_seconds):
        self.run_until(bool, duration_seconds)


class Network:
    """Carries any payload between named endpoints, unordered and unreliably."""

    def __init__(self, simulation):
        self.latency_seconds = 0.002
        self.loss_probability = 0.0
        self.duplication_probability = 0.0
        # The share of messages that are late, and by how much on average.
        self.delay_probability = 0.0
        self.mean_delay_seconds = 1.5
        # The (sender, receiver) pairs whose messages are dropped.
        self.blocked_links = set()
        # should_hold(sender, receiver, payload) diverts a message until release_messages.
        self.should_hold = None
        self.held_messages = []
        self._simulation = simulation

    def send(self, sender, receiver, deliver, payload):
        """Call deliver(sender, payload) later: never, once or twice."""
        simulation = self._simulation
        if self.should_hold and self.should_hold(sender, receiver, payload):
            self.held_messages.append((sender, receiver, deliver, payload))
            return
        if (sender, receiver) in self.blocked_links:
            return
        for _ in range(1 + simulation.draw_chance(self.duplication_probability)):
            if not simulation.draw_chance(self.loss_probability):
                delay_seconds = self.latency_seconds * (0.5 + simulation.random.random())
                if simulation.draw_chance(self.delay_probability):
                    delay_seconds += simulation.random.expovariate(1 / self.mean_delay_seconds)
                simulation.schedule(delay_seconds, deliver, sender, payload)

    def release_messages(self, should_release=lambda sender, receiver, payload: True):
        """Deliver held messages now, in order, even across a partition."""
        messages, self.held_messages = self.held_messages, []
        for message in messages:
            sender, receiver, deliver, payload = message
            if should_release(sender, receiver, payload):
                self._simulation.schedule(0, deliver, sender, payload)
            else:
                self.held_messages.append(message)

    def partition(self, names, other_names, is_one_way=False):
        """Block messages from names to other_names and, unless is_one_way, back."""
        self.blocked_links.update(itertools.product(names, other_names))
        if not is_one_way:
            self.blocked_links.update(itertools.product(other_names, names))

    def heal(self):
        """End all partitions, loss, duplication, long delays and holding."""
        self.blocked_links.clear()
        self.loss_probability = self.duplication_probability = self.delay_probability = 0.0
        self.should_hold = None
