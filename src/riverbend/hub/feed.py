"""Sends the changes that a replica applies to its children.

Each run is encoded once for all gateways, which derive their owners' inboxes and closures from it.
"""

import asyncio
import collections
import math
from collections.abc import Callable
from dataclasses import dataclass, field
from typing import Any

import msgspec

from riverbend.hub import messages
from riverbend.hub.deadlines import Deadlines
from riverbend.hub.state.machine import HubState
from riverbend.hub.state.run import Phase, Run
from riverbend.protocol.closures import DELIVERED, PENDING
from riverbend.protocol.encoding import encode
from riverbend.system.timers import TIMER_RESOLUTION_SECONDS, Timer
from riverbend.transport.rpc import Connection

_PROGRESS_INTERVAL_SECONDS = 0.2
# While commands are applied, a gateway without changes gets an empty Feed after this long. That
# spares it the calls with which it would check that its feed is recent.
_EMPTY_FEED_SECONDS = 0.05
_ENDED_RUN_DELAY_SECONDS = 0.05
# Up to this many owners all use the leader, which saves two hops per commit and lets their reports
# share blobs. More owners stay spread over the machines.
_MAX_OWNERS_AT_LEADER = 50
# With no more open runs than this, researchers are sent to the leader too.
_MAX_RUNS_AT_LEADER = 4
# With more open runs than the first, a pause is more likely work than a fault, and every caller's
# failover would multiply that work. So gateways wait longer. See journal/thousand.md.
_MAX_SHORT_BACKLOG_COUNT, _STALL_SECONDS_PER_RUN, _MAX_STALL_SECONDS = 1000, 0.0003, 3.0
# Each Feed looks at this many runs of a gateway for new partials. Other results are sent whole.
_MAX_STREAMED_RUN_COUNT = 32


@dataclass(slots=True, eq=False)
class Subscription:
    """What one gateway is sent, besides the changes of the owners that pull from it."""

    final_runs: list[Run] = field(default_factory=list)
    stalled_run_ids: list[str] = field(default_factory=list)
    sent_at: float = -math.inf
    # By run id: an attempt whose partials are sent, and the indexes of those so far.
    _streamed_runs: dict[str, tuple[Run, set[int]]] = field(default_factory=dict)

    def watch_partials(self, run: Run) -> None:
        """Answer WatchPartials."""
        if len(self._streamed_runs) < _MAX_STREAMED_RUN_COUNT:
            self._streamed_runs[run.id] = run, set()

    def take_partials(self, is_reset: bool) -> list[messages.AcceptedPartial]:
        """Return the partials that the runs of watch_partials have accepted since the last call."""
        items = []
        for run, indexes in list(self._streamed_runs.values()):
            # The last partial of a closed run travels while its closure is signed.
            is_open = run.phase in (Phase.RUNNING, Phase.CLOSED) and not is_reset
            if not (is_open and run.phase == Phase.RUNNING):
                del self._streamed_runs[run.id]
            if is_open and run.answers.count(DELIVERED) > len(indexes):
                for index, answer in enumerate(run.answers):
                    if answer == DELIVERED and index not in indexes:
                        indexes.add(index)
                        if item := run.get_delivery(run.owners[index]).partial:
                            key = run.generation, index
                            items.append(messages.AcceptedPartial(run.id, key, item))
        return items


class FeedPublisher:
    """Collects changes while commands are applied. publish_changes must follow each batch."""

    def __init__(
        self, state: HubState, deadlines: Deadlines, compute_period: Callable[[], float]
    ) -> None:
        # The API address of the leader that this replica knows, or "".
        self.leader_address = ""
        self._state = state
        self._deadlines = deadlines
        self._compute_period = compute_period
        self._loop = asyncio.get_running_loop()
        self._children: dict[Connection, Subscription | None] = {}
        # By owner, those of the gateways that it pulls from.
        self._subscriptions: dict[str, set[Subscription]] = collections.defaultdict(set)
        # The latest message of each type that a new child needs.
        self._settings: dict[type, messages.Setting] = {}
        self._watchers: dict[str, list[Subscription]] = {}
        # New runs are sent once per batch period, however many machines propose them.
        self._opened_runs: list[Run] = []
        self._opened_runs_sent_at = -math.inf
        self._opened_runs_timer = Timer(self.publish_opened_runs)
        # Owners need only a closure with an exclusion at once. The others share a later Feed.
        self._ended_runs: list[Run] = []
        self._ended_runs_due_time = math.inf
        self._ended_runs_timer = Timer(self.publish_changes)
        self._returned_run_ids: list[str] = []
        self._stall_timer = Timer(self.publish_changes)
        self._changed_owners: set[str] = set()
        self._is_reset = False
        self._progress_time = -math.inf

    def add_child(self, child: Connection, subscription: Subscription | None) -> None:
        """Start sending to a new child. Without a subscription, it gets no Feed."""
        self._children[child] = subscription
        for message in self._settings.values():
            child.send(encode(message))

    def remove_child(self, child: Connection) -> None:
        """Forget a child that has exited."""
        if subscription := self._children.pop(child):
            for subscriptions in self._subscriptions.values():
                subscriptions.discard(subscription)

    def subscribe_owner(self, owner: str, subscription: Subscription) -> None:
        """Send the changes of owner to the gateway of subscription."""
        self._subscriptions[owner].add(subscription)

    def unsubscribe_owner(self, owner: str, subscription: Subscription) -> None:
        """Undo subscribe_owner."""
        self._subscriptions[owner].discard(subscription)

    def send_message(self, message: messages.NodeMessage) -> None:
        """Send message to every child."""
        body = encode(message)
        for child in self._children:
            child.send(body)

    def publish_setting(self, message: messages.Setting) -> None:
        """Send message to present and future children, unless it equals the last of its type."""
        if self._settings.get(type(message)) != message:
            self._settings[type(message)] = message
            self.send_message(message)

    def announce_progress(self) -> None:
        """Tell the gateways that a proposal or a read barrier of this replica has completed."""
        if self._loop.time() - self._progress_time >= _PROGRESS_INTERVAL_SECONDS:
            self._progress_time = self._loop.time()
            self.send_message(messages.AnnounceProgress())

    def watch_run(self, run: Run, subscription: Subscription) -> None:
        """Send an unfinished run to the gateway of subscription once it is final."""
        watchers = self._watchers.setdefault(run.id, [])
        if subscription not in watchers:
            watchers.append(subscription)

    def record_run_change(self, run: Run) -> None:
        """Note that run has entered a phase."""
        if run.phase == Phase.RUNNING:
            self._opened_runs.append(run)
        elif run.phase == Phase.SUPERSEDED:
            self._changed_owners.update(run.list_owners(PENDING))
            self._add_ended_run(run, is_urgent=True)
        elif run.phase == Phase.FINAL:
            is_plain = not run.is_resumed and run.generation == self._state.generations.current
            self._add_ended_run(run, not is_plain or run.answers.count(DELIVERED) < len(run.owners))
            for subscription in self._watchers.pop(run.id, ()):
                subscription.final_runs.append(run)
            if run.generation != self._state.generations.current:
                self._returned_run_ids.append(run.id)

    def _add_ended_run(self, run: Run, is_urgent: bool) -> None:
        self._ended_runs.append(run)
        due_time = self._loop.time() + (0.0 if is_urgent else _ENDED_RUN_DELAY_SECONDS)
        self._ended_runs_due_time = min(self._ended_runs_due_time, due_time)

    def _take_ended_runs(self, shares_feed: bool) -> list[Run]:
        if not shares_feed and self._loop.time() < self._ended_runs_due_time:
            self._ended_runs_timer.schedule_at(self._ended_runs_due_time + TIMER_RESOLUTION_SECONDS)
            return []
        runs, self._ended_runs, self._ended_runs_due_time = self._ended_runs, [], math.inf
        return runs

    def record_stall(self, run: Run) -> None:
        """Tell the gateways that watch run that it has a provisional result."""
        for subscription in self._watchers.get(run.id, ()):
            subscription.stalled_run_ids.append(run.id)
            self._stall_timer.schedule_soon()

    def record_owner_change(self, owner: str) -> None:
        """Note that the session of owner has changed, or a part of its inbox other than runs."""
        self._changed_owners.add(owner)

    def record_new_expiry(self, run: Run) -> None:
        """Make the gateways read a run's expiry time again."""
        self._changed_owners.update(run.list_owners(PENDING))

    def record_reset(self) -> None:
        """Note that the state has changed in ways that no Feed describes."""
        self._watchers.clear()
        self._opened_runs.clear()
        self._is_reset = True

    def publish_opened_runs(self) -> None:
        """Send the new runs that await the end of the period, if there are any."""
        if self._opened_runs:
            self._opened_runs_sent_at = -math.inf
            self.publish_changes()

    def _take_opened_runs(self, period_seconds: float) -> list[Run]:
        if not self._opened_runs:
            return []
        due_time = self._opened_runs_sent_at + period_seconds
        if self._loop.time() < due_time:
            self._opened_runs_timer.schedule_at(due_time)
            return []
        self._opened_runs_timer.cancel()
        self._opened_runs_sent_at = self._loop.time()
        runs, self._opened_runs = self._opened_runs, []
        return runs

    def publish_changes(self) -> None:
        """Send a Feed to each gateway that has changes."""
        now, period_seconds = self._loop.time(), self._compute_period()
        is_small_network = len(self._state.owners.records) <= _MAX_OWNERS_AT_LEADER
        is_quiet = len(self._state.runs.running) <= _MAX_RUNS_AT_LEADER
        new_runs = self._take_opened_runs(period_seconds)
        ended_runs = self._take_ended_runs(bool(new_runs or self._changed_owners or self._is_reset))
        new_runs = [run for run in new_runs if run.phase == Phase.RUNNING]
        opened_items = self._route_runs(new_runs, self._encode_opened_run)
        ended_items = self._route_runs(ended_runs, encode)
        changed_owners = sorted(self._changed_owners)
        feed = messages.Feed(
            sent_at=now,
            owner_address=self.leader_address if is_small_network else "",
            researcher_address=self.leader_address if is_quiet else "",
            batch_period_seconds=period_seconds,
            opened_runs=[],
            changed_owners=[],
            final_runs=[],
            is_reset=self._is_reset,
            returned_run_ids=self._returned_run_ids,
            stall_seconds=self._estimate_stall_seconds(),
        )
        for child, subscription in self._children.items():
            if subscription is None:
                continue
            feed.opened_runs = opened_items.get(subscription, [])
            feed.ended_runs = ended_items.get(subscription, [])
            feed.changed_owners = [
                owner for owner in changed_owners if subscription in self._subscriptions[owner]
            ]
            feed.final_runs, subscription.final_runs = subscription.final_runs, []
            changes = (feed.opened_runs, feed.changed_owners, feed.final_runs, feed.is_reset)
            feed.stalled_run_ids, subscription.stalled_run_ids = subscription.stalled_run_ids, []
            feed.accepted_partials = subscription.take_partials(self._is_reset)
            if (
                any(changes)
                or feed.accepted_partials
                or feed.stalled_run_ids
                or feed.ended_runs
                or feed.returned_run_ids
                or now - subscription.sent_at >= _EMPTY_FEED_SECONDS
            ):
                subscription.sent_at = now
                # The next iteration of a busy event loop is milliseconds away.
                child.buffer_message(encode(feed))
                child.flush()
        self._changed_owners, self._is_reset, self._returned_run_ids = set(), False, []

    def _estimate_stall_seconds(self) -> float:
        excess_count = max(len(self._state.runs.running) - _MAX_SHORT_BACKLOG_COUNT, 0)
        return min(excess_count * _STALL_SECONDS_PER_RUN, _MAX_STALL_SECONDS)

    def describe_run(self, run: Run) -> messages.OpenedRun:
        """Return what owners pull of a running run."""
        expiry_time = self._deadlines.expiry_times[run.id]
        return messages.OpenedRun(run.sequence, expiry_time, run.signed, run.follows_loss)

    def _encode_opened_run(self, run: Run) -> bytes:
        item = self.describe_run(run)
        item.owners = run.list_owners(PENDING)
        return encode(item)

    def _route_runs(
        self, runs: list[Run], encode_run: Callable[[Run], bytes]
    ) -> dict[Subscription, list[Any]]:
        """Return the encoded runs for each gateway from which one of their owners pulls."""
        items: dict[Subscription, list[Any]] = collections.defaultdict(list)
        find_subscriptions = self._subscriptions.get
        for run in runs:
            if found := [*filter(None, map(find_subscriptions, run.owners))]:
                item = msgspec.Raw(encode_run(run))
                for subscription in set().union(*found):
                    items[subscription].append(item)
        return items
