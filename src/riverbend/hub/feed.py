"""Sends the changes that a replica applies to its children."""

import asyncio
import collections
import math

from riverbend.hub import messages
from riverbend.hub.deadlines import Deadlines
from riverbend.hub.proposals import compute_batch_period
from riverbend.hub.state.machine import HubState
from riverbend.hub.state.run import PENDING, Run
from riverbend.protocol.encoding import encode
from riverbend.transport.rpc import Connection

_PROGRESS_INTERVAL_SECONDS = 0.2
# Up to this many owners all use the leader, which saves two hops per commit and lets their reports
# share blobs. More owners stay spread over the machines.
_MAX_OWNERS_AT_LEADER = 50
# With no more open runs than this, researchers are sent to the leader too.
_MAX_RUNS_AT_LEADER = 4


class FeedPublisher:
    """Collects changes while commands are applied. publish_changes must follow each batch."""

    def __init__(self, state: HubState, deadlines: Deadlines) -> None:
        # The API address of the leader that this replica knows, or "".
        self.leader_address = ""
        self._state = state
        self._deadlines = deadlines
        self._loop = asyncio.get_running_loop()
        # Whether each child is a gateway.
        self._children: dict[Connection, bool] = {}
        # The latest message of each type that a new child needs.
        self._settings: dict[type, messages.NodeMessage] = {}
        self._watchers: dict[str, list[Connection]] = {}
        self._opened_runs: list[Run] = []
        self._changed_owners: dict[str, None] = {}
        self._final_runs: dict[Connection, list[Run]] = collections.defaultdict(list)
        self._is_reset = False
        self._progress_time = -math.inf

    def add_child(self, child: Connection, is_gateway: bool) -> None:
        """Start sending to a new child."""
        self._children[child] = is_gateway
        for message in self._settings.values():
            child.send(encode(message))

    def remove_child(self, child: Connection) -> None:
        """Forget a child that has exited."""
        del self._children[child]

    def close_children(self) -> None:
        """End every child."""
        for child in list(self._children):
            child.close()

    def send_message(self, message: messages.NodeMessage) -> None:
        """Send message to every child."""
        body = encode(message)
        for child in self._children:
            child.send(body)

    def publish_setting(self, message: messages.SetRevocations | messages.StoreMap) -> None:
        """Send message to present and future children, unless it equals the last of its type."""
        if self._settings.get(type(message)) != message:
            self._settings[type(message)] = message
            self.send_message(message)

    def announce_progress(self) -> None:
        """Tell the gateways that a proposal or a read barrier of this replica has completed."""
        if self._loop.time() - self._progress_time >= _PROGRESS_INTERVAL_SECONDS:
            self._progress_time = self._loop.time()
            self.send_message(messages.AnnounceProgress())

    def watch_run(self, run: Run, gateway: Connection) -> None:
        """Send an unfinished run to gateway once it is final."""
        watchers = self._watchers.setdefault(run.id, [])
        if gateway not in watchers:
            watchers.append(gateway)

    def record_run_change(self, run: Run) -> None:
        """Note that run has opened, or that its state has changed."""
        if run.state == "running":
            self._opened_runs.append(run)
        elif run.is_final:
            for gateway in self._watchers.pop(run.id, ()):
                self._final_runs[gateway].append(run)

    def record_owner_change(self, owner: str) -> None:
        """Note that the session or the notices of owner have changed."""
        self._changed_owners[owner] = None

    def record_reset(self) -> None:
        """Note that the state has changed in ways that no Feed describes."""
        self._watchers.clear()
        self._is_reset = True

    def publish_changes(self) -> None:
        """Send a Feed to each gateway that has changes."""
        is_shared = bool(self._opened_runs or self._changed_owners or self._is_reset)
        if not is_shared and not self._final_runs:
            return
        is_small_network = len(self._state.owners.records) <= _MAX_OWNERS_AT_LEADER
        is_quiet = len(self._state.runs.running) <= _MAX_RUNS_AT_LEADER
        opened_runs = [
            self.describe_run(run) for run in self._opened_runs if run.state == "running"
        ]
        feed = messages.Feed(
            sent_at=self._loop.time(),
            owner_address=self.leader_address if is_small_network else "",
            researcher_address=self.leader_address if is_quiet else "",
            batch_period_seconds=compute_batch_period(self._state),
            opened_runs=encode(opened_runs),
            changed_owners=list(self._changed_owners),
            final_runs=[],
            is_reset=self._is_reset,
        )
        for child, is_gateway in self._children.items():
            if is_gateway and (is_shared or child in self._final_runs):
                feed.final_runs = self._final_runs[child]
                child.send(encode(feed))
        self._opened_runs, self._changed_owners, self._is_reset = [], {}, False
        self._final_runs.clear()

    def describe_run(self, run: Run) -> messages.OpenedRun:
        """Return what owners pull of a running run."""
        is_unanswered = run.answers.count(PENDING) == len(run.owners)
        owners = run.owners if is_unanswered else run.list_owners(PENDING)
        expiry_time = self._deadlines.expiry_times[run.id]
        return messages.OpenedRun(run.sequence, expiry_time, run.signed, owners)
