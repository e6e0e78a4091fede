"""Answers the owners' pulls from the feed."""

import asyncio
import functools
import itertools
import math
import time
from collections.abc import Callable
from dataclasses import dataclass, field
from typing import cast

import msgspec
from msgspec.structs import replace

from riverbend.hub import messages
from riverbend.hub.gateway.closure_queue import ClosureQueue
from riverbend.hub.link import ReplicaLink
from riverbend.hub.state.run import Run
from riverbend.node.service import InterimSender, StreamedReply
from riverbend.node.waiters import Waiters
from riverbend.protocol import hub_calls
from riverbend.protocol.ballots import VoteRequest
from riverbend.protocol.closures import DELIVERED
from riverbend.protocol.documents import RunDocument
from riverbend.protocol.encoding import Signed, decode, encode
from riverbend.protocol.network_records import NetworkRecords
from riverbend.system.tracing import record_step
from riverbend.transport.identity import Identity

# A stream that has had no pull for this long is dropped: its owner uses another gateway.
_IDLE_STREAM_SECONDS = 3.0
# A run that was streamed this shortly before a pull expires shows that the replica is not cut off.
_RECENT_RUN_SECONDS = 0.25
# In a backlog, a larger run is only announced. That takes about the second number of bytes.
_MAX_BACKLOG_RUN_BYTES, _DEFERRED_RUN_BYTES = 2**11, 64


@dataclass(slots=True)
class _Stream:
    """A copy of one owner's inbox, from its acknowledged cursor onward."""

    session: int = 0
    # By sequence, in order. It may include runs that have ended, whose expiry has then passed.
    runs: dict[int, messages.OpenedRun] = field(default_factory=dict)
    # Its lists other than runs are repeated in every reply, but only a change of them ends a wait.
    inbox: messages.Inbox = field(default_factory=lambda: messages.Inbox(None, False))
    has_unsent_items: bool = False
    closures: ClosureQueue = field(default_factory=ClosureQueue)
    # True ends a wait until closures is empty.
    has_urgent_closure: bool = False
    acknowledged_sequence: int = 0
    sent_sequence: int = 0
    # True if the inbox must be read from the replica again.
    is_stale: bool = True
    is_synced: bool = False
    # True if runs is only a page of the inbox, which the feed must not extend.
    has_more_runs: bool = False
    pull_count: int = 0
    # The pulls without is_pipelined so far. Each ends the earlier streamed ones.
    rewind_count: int = 0
    last_pull_time: float = 0.0
    # Only the oldest outstanding pull waits for runs.
    lock: asyncio.Lock = field(default_factory=asyncio.Lock)


class PullStreams:
    """One stream for each owner that pulls from this gateway."""

    def __init__(self, link: ReplicaLink) -> None:
        self._link = link
        self._loop = asyncio.get_running_loop()
        self._streams: dict[str, _Stream] = {}
        self._waiters = Waiters()
        self._preferred_address = ""
        link.handlers[messages.Feed].append(self._handle_feed)
        link.handlers[messages.SetNetworkRecords].append(self._wake_pulls)

    def _wake_pulls(self, _message: messages.SetNetworkRecords) -> None:
        for owner in self._streams:
            self._waiters.notify_key(owner)

    def _handle_feed(self, feed: messages.Feed) -> None:
        self._preferred_address = feed.owner_address
        for owner in self._streams if feed.is_reset else feed.changed_owners:
            if stream := self._streams.get(owner):
                stream.is_stale = True
                self._waiters.notify_key(owner)
        for ended_run in feed.ended_runs:
            self._queue_closure(ended_run)
        for stream in self._streams.values() if feed.is_reset else ():
            stream.closures.discard_items()
        changed_streams: dict[str, _Stream] = {}
        for run in feed.opened_runs:
            for owner in run.owners:
                if stream := self._streams.get(owner):
                    changed_streams[owner] = stream
                    if not stream.has_more_runs:
                        stream.runs[run.sequence] = run
        idle_time = self._loop.time() - _IDLE_STREAM_SECONDS
        for owner, stream in sorted(changed_streams.items()):
            if stream.pull_count:
                self._waiters.notify_key(owner)
            elif stream.last_pull_time < idle_time:
                del self._streams[owner]
                self._link.send_call(messages.Unsubscribe(owner))

    def _queue_closure(self, run: Run) -> None:
        """Tell each owner of run that it has ended. Only its contributors get the closure."""
        ended_run = hub_calls.EndedRun(run.sequence, run.id, run.build_signed_closure())
        byte_count = len(encode(ended_run))
        # Without a closure that excludes an owner, a resumption after a loss would give another
        # result.
        is_urgent = run.closure is not None and run.answers.count(DELIVERED) < len(run.owners)
        for owner, answer in zip(run.owners, run.answers, strict=True):
            if not (stream := self._streams.get(owner)):
                continue
            if answer != DELIVERED:
                item = replace(ended_run, closure=None)
                stream.closures.add_item(item, len(encode(item)))
                continue
            stream.closures.add_item(ended_run, byte_count)
            if is_urgent:
                stream.has_urgent_closure = True
                self._waiters.notify_key(owner)

    async def pull_work(self, caller: Identity, call: hub_calls.PullWork) -> StreamedReply:
        """Answer PullWork."""
        return StreamedReply(functools.partial(self._send_work, caller, call))

    async def _send_work(
        self, caller: Identity, call: hub_calls.PullWork, send_interim: InterimSender
    ) -> hub_calls.Work | None:
        owner, started_at = caller.group, self._loop.time()
        stream = self._register_pull(owner, call)
        rewind_count, byte_count, quiet_time = stream.rewind_count, 0, -math.inf

        def is_replaced() -> bool:
            return call.is_streamed and stream.rewind_count != rewind_count

        try:
            async with stream.lock:
                wait_time = self._loop.time() if call.is_streamed else started_at
                # Idle pulls expire at the same instants, so they share a wake-up and a barrier.
                expiry_time = wait_time + call.wait_seconds - wait_time % call.wait_seconds
                while byte_count < call.max_byte_count and not is_replaced():
                    has_work = await self._wait_for_work(owner, call, expiry_time, is_replaced)
                    if is_replaced() or (not has_work and expiry_time <= quiet_time):
                        break
                    if not has_work:
                        # The barrier makes an owner leave a replica that is cut off.
                        await self._link.pass_barrier()
                    await self._link.check_caller(caller)
                    await self._update_stream(owner, stream, call)
                    work = self._build_work(stream, call, started_at)
                    if not call.is_streamed:
                        return work
                    byte_count += await send_interim(work)
                    if work.runs:
                        quiet_time = self._loop.time() + _RECENT_RUN_SECONDS
                    # The inbox's next page is read once a later pull has acknowledged this one.
                    if stream.has_more_runs or self._loop.time() >= expiry_time or not has_work:
                        break
                    records = work.network_records
                    version = records.version if records else call.records_version
                    call = replace(call, is_pipelined=True, records_version=version)
                return None
        finally:
            stream.pull_count -= 1
            stream.last_pull_time = self._loop.time()

    def _register_pull(self, owner: str, call: hub_calls.PullWork) -> _Stream:
        """Return the stream of owner. Wake its oldest pull if call concerns that."""
        if owner not in self._streams:
            self._streams[owner] = _Stream()
        stream = self._streams[owner]
        stream.pull_count += 1
        stream.rewind_count += not call.is_pipelined
        if stream.session == call.session:
            stream.acknowledged_sequence = max(stream.acknowledged_sequence, call.run_sequence)
        if stream.has_more_runs or not call.is_pipelined:
            self._waiters.notify_key(owner)
        return stream

    async def _wait_for_work(
        self,
        owner: str,
        call: hub_calls.PullWork,
        expiry_time: float,
        is_replaced: Callable[[], bool],
    ) -> bool:
        """Return False at expiry_time, and True once there is work or is_replaced()."""
        stream = self._streams[owner]
        while True:
            await self._update_stream(owner, stream, call)
            if _has_work(stream, call) or self._find_newer_records(call) or is_replaced():
                return True
            timeout_seconds = expiry_time - self._loop.time()
            is_notified = stream.is_stale and timeout_seconds > 0
            if not (is_notified or await self._waiters.wait_for_key(owner, timeout_seconds)):
                return False

    async def _update_stream(self, owner: str, stream: _Stream, call: hub_calls.PullWork) -> None:
        last_sequence = next(reversed(stream.runs), 0)
        is_drained = stream.has_more_runs and stream.acknowledged_sequence >= last_sequence
        if is_drained or stream.is_stale or stream.session != call.session:
            await self._read_inbox(owner, stream, call)
        stream.acknowledged_sequence = max(stream.acknowledged_sequence, call.run_sequence)
        for sequence in list(itertools.takewhile(stream.acknowledged_sequence.__ge__, stream.runs)):
            del stream.runs[sequence]
        sent_sequence = stream.sent_sequence if call.is_pipelined else 0
        stream.sent_sequence = max(sent_sequence, stream.acknowledged_sequence)

    async def _read_inbox(self, owner: str, stream: _Stream, call: hub_calls.PullWork) -> None:
        is_continued = stream.session == call.session
        run_sequence = max(call.run_sequence, stream.acknowledged_sequence if is_continued else 0)
        stream.is_stale, stream.has_more_runs, stream.runs = False, False, {}
        try:
            inbox = await self._link.call(
                messages.ReadInbox(owner, call.session, run_sequence, call.integration_sequence)
            )
        except BaseException:
            stream.is_stale = True
            raise
        if not is_continued:
            stream.session = call.session
            stream.acknowledged_sequence = stream.sent_sequence = run_sequence
        # The feed has added runs during the call, some of them after its reply.
        runs = {run.sequence: run for run in inbox.runs or ()}
        runs |= {} if inbox.has_more_runs else stream.runs
        stream.has_more_runs = inbox.has_more_runs
        stream.runs = {sequence: runs[sequence] for sequence in sorted(runs)}
        has_other_blocks = inbox.blocked_sequences != stream.inbox.blocked_sequences
        stream.is_synced, stream.inbox = inbox.runs is not None, replace(inbox, runs=None)
        stream.has_unsent_items = has_other_blocks or any(
            (inbox.cancellations, inbox.integrations, inbox.missing_run_ids, inbox.vote_requests)
        )

    def _find_newer_records(self, call: hub_calls.PullWork) -> NetworkRecords | None:
        records = self._link.network_records
        return records if records.version > call.records_version else None

    def _build_work(
        self, stream: _Stream, call: hub_calls.PullWork, started_at: float
    ) -> hub_calls.Work:
        now, previous_sequence = self._loop.time(), stream.sent_sequence
        page, deferred = _select_runs(stream, call, now) if stream.is_synced else ([], [])
        record_step("offered", (_announce_run(run, now).run_id for run in page))
        runs = [
            hub_calls.OpenRun(
                run.sequence,
                run.expiry_time - now,
                cast(Signed, msgspec.Raw(run.signed)),
                run.follows_loss,
            )
            for run in page
        ]
        stream.sent_sequence = max(
            (run.sequence for run in page + deferred), default=previous_sequence
        )
        if not call.with_closures:
            stream.closures.discard_items()
        free_byte_count = _get_page_bytes(call) - sum(len(run.signed) for run in page)
        closures = stream.closures.take_page(free_byte_count) if call.with_closures else None
        stream.has_urgent_closure &= stream.closures.byte_count > 0
        stream.has_unsent_items, inbox = False, stream.inbox
        return hub_calls.Work(
            runs=runs,
            waited_seconds=now - started_at,
            clock=time.time(),
            cancellations=inbox.cancellations,
            integrations=[
                item for item in inbox.integrations if item[0] > call.integration_sequence
            ],
            missing_run_ids=inbox.missing_run_ids,
            network_records=self._find_newer_records(call),
            preferred_address=self._preferred_address,
            previous_sequence=previous_sequence,
            closures=closures,
            deferred_runs=[_announce_run(run, now) for run in deferred],
            vote_requests=[
                VoteRequest(number, cast(Signed, msgspec.Raw(signed)))
                for number, signed in inbox.vote_requests
            ],
            blocked_sequences=inbox.blocked_sequences,
            comment_sequence=inbox.comment_sequence,
        )


def _get_page_bytes(call: hub_calls.PullWork) -> int:
    return min(call.max_byte_count, messages.MAX_PULL_BYTES)


def _announce_run(run: messages.OpenedRun, now: float) -> hub_calls.DeferredRun:
    document = decode(decode(run.signed, Signed).payload, RunDocument)
    fields = (run.expiry_time - now, document.compute_id(), document.researcher)
    return hub_calls.DeferredRun(run.sequence, *fields, run.follows_loss)


def _select_runs(
    stream: _Stream, call: hub_calls.PullWork, now: float
) -> tuple[list[messages.OpenedRun], list[messages.OpenedRun]]:
    """Return the runs to send whole, and those to announce, so that they delay no later run."""
    runs = [run for run in stream.runs.values() if run.sequence > stream.sent_sequence]
    page, has_more_runs = messages.take_page(runs, call.max_byte_count)
    if not has_more_runs:
        return page, []
    # Under overload the oldest runs are all late, and would take the whole of a narrow link.
    timely_runs = [run for run in runs if run.expiry_time - now > call.min_remaining_seconds]
    page, deferred, byte_count = [], [], 0
    # Only a run moves the owner's cursor.
    for run in timely_runs or runs[-1:]:
        if len(run.signed) > _MAX_BACKLOG_RUN_BYTES:
            deferred.append(run)
            byte_count += _DEFERRED_RUN_BYTES
        else:
            page.append(run)
            byte_count += len(run.signed)
        if byte_count >= _get_page_bytes(call):
            break
    return page, deferred


def _has_work(stream: _Stream, call: hub_calls.PullWork) -> bool:
    has_runs = stream.is_synced and next(reversed(stream.runs), 0) > stream.sent_sequence
    has_full_page = call.with_closures and stream.closures.byte_count >= _get_page_bytes(call)
    return has_runs or stream.has_unsent_items or has_full_page or stream.has_urgent_closure
