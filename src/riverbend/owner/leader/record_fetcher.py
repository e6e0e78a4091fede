"""Fetching the records that a hospital keeps for the hub: closures, partials and requests.

The closure of a run that this session has answered comes with a later pull. Any other closure is
polled for, and so is one that is overdue or that may have been in a lost reply.
"""

import asyncio
import contextlib
import heapq
from dataclasses import dataclass, field

from msgspec.structs import replace

from riverbend.consensus.replica import Replica
from riverbend.node.base import commit_command, get_unix_milliseconds
from riverbend.owner.leader.debit_queue import DebitQueue
from riverbend.owner.leader.hub_link import HubLink
from riverbend.owner.leader.outcome_fetcher import OutcomeFetcher
from riverbend.owner.state.commands import FinishFetch, KeepRequest, Settle
from riverbend.owner.state.debits import NO_SENDER
from riverbend.owner.state.machine import OwnerState
from riverbend.protocol import hub_calls
from riverbend.protocol.closures import RunRecord, decode_closure
from riverbend.protocol.documents import PartialDocument, RunDocument, compute_request_id
from riverbend.protocol.encoding import Signed, decode, encode
from riverbend.system.errors import (
    NotFoundError,
    PermissionDeniedError,
    RiverbendError,
    UnavailableError,
)
from riverbend.transport.identity import Credentials

_POLL_SECONDS, _MAX_RETRY_SECONDS = 0.2, 300.0
# The delay between calls for a closure grows by this share of the time that has passed.
_RETRY_SHARE = 0.1
_MAX_OPEN_RETRY_SECONDS = 1.0
_MAX_CLOSURE_COUNT = 128
_MIN_WINDOW_BYTES, _MAX_WINDOW_BYTES = 2**13, 2**21
# Pulls and reports share the connection, and a reply delays them by about this long.
_MAX_DELAY_SECONDS = 0.1
_REQUEST_TIMEOUT_SECONDS = 10.0


def compute_retry_seconds(age_seconds: float, deadline_seconds: float) -> float:
    """Only the hub has a new closure until the next call, so an open run is polled often."""
    limit_seconds = _MAX_OPEN_RETRY_SECONDS + _RETRY_SHARE * max(age_seconds - deadline_seconds, 0)
    return min(_POLL_SECONDS + _RETRY_SHARE * age_seconds, limit_seconds, _MAX_RETRY_SECONDS)


@dataclass
class RecordFetcher:
    """Works in the background of one session."""

    _state: OwnerState
    _replica: Replica
    _link: HubLink
    _credentials: Credentials
    _queue: DebitQueue
    # A heap of (due time, time of the first call, run id).
    _schedule: list[tuple[float, float, str]] = field(default_factory=list)
    # The schedule has the runs whose verdict is at most here.
    _position = 0
    _is_returning = False
    # Whether the hub has been asked for each run that was incomplete when the session started.
    has_caught_up = False
    # The number that continues the last ClosurePage, and the runs pulled since its last gap.
    _closure_number = -1
    _pulled_runs: dict[int, Signed] = field(default_factory=dict)
    # The ids of the runs pulled before that gap.
    _unannounced_ids: set[str] = field(default_factory=set)
    # The incomplete runs whose end a pull will announce, and the ends that precede their verdict.
    _awaited_ids: set[str] = field(default_factory=set)
    _ended_runs: dict[str, RunRecord | None] = field(default_factory=dict)

    def receive_closures(self, work: hub_calls.Work) -> None:
        """Store the closures in work. Call it for each reply, before its runs are served."""
        page = work.closures
        if page is None or page.first_number != self._closure_number:
            self._unannounced_ids = set(self._link.expiry_times)
            self._pulled_runs.clear()
        if page is None:
            return
        self._closure_number = page.first_number + len(page.items)
        self._pulled_runs.update((item.sequence, item.run) for item in work.runs)
        now = self._link.get_time()
        for item in page.items:
            run = self._pulled_runs.pop(item.sequence, None)
            record = RunRecord(run, item.closure) if run and item.closure else None
            self._ended_runs[item.run_id] = record
            # A closure at the deadline can arrive after its run has moved to the schedule.
            if record and self._link.expiry_times.get(item.run_id, now) <= now:
                self._awaited_ids.add(item.run_id)
        if page.items:
            self._resolve_awaited_runs()

    def _resolve_awaited_runs(self) -> None:
        """Store the announced closures, and schedule a call for each that no pull will bring."""
        now, expiry_times, records = self._link.get_time(), self._link.expiry_times, {}
        resolved_ids = sorted(
            run_id
            for run_id in self._awaited_ids
            if run_id in self._ended_runs
            or run_id in self._unannounced_ids
            or expiry_times.get(run_id, now) <= now
            or not self.has_caught_up
        )
        for run_id in resolved_ids:
            self._awaited_ids.remove(run_id)
            if record := self._ended_runs.pop(run_id, None):
                records[run_id] = record
        handled_ids = self._queue_closures(records) if records and self.has_caught_up else set()
        for run_id in resolved_ids:
            if run_id not in handled_ids:
                heapq.heappush(self._schedule, (now, now, run_id))

    def _queue_closures(self, records: dict[str, RunRecord]) -> set[str]:
        """Queue the closures of the stored runs, and return the runs that need no call."""
        summaries, closures = self._state.debits.run_records.summarize_runs(list(records)), {}
        for run_id, (is_stored, _) in summaries.items():
            with contextlib.suppress(RiverbendError):
                if is_stored and (closure := records[run_id].closure):
                    decode_closure(closure, records[run_id].run)
                    closures[run_id] = closure
        if closures:
            self._queue.add_run_records(closures)
        return closures.keys() | (records.keys() - summaries.keys())

    async def fetch_records(self) -> None:
        """Store whatever is missing, until cancelled."""
        session_id = self._state.session_id
        request_fetch = self._link.tasks.create_task(self._fetch_missing_requests())
        outcomes = OutcomeFetcher(self._state, self._replica, self._link)
        while True:
            outcomes.start_due_fetch()
            # An adopted debit can be held. Its record is fetched only after its verdict.
            awaits_verdict = not self.has_caught_up and not all(
                debit.partial or debit.sender == NO_SENDER
                for debit in self._state.debits.outbox.values()
            )
            await self._fetch_due_runs()
            self.has_caught_up |= not awaits_verdict
            if self.has_caught_up and request_fetch.done() and self._state.recovery.needs_fetch():
                await commit_command(self._replica, FinishFetch(session_id))
            await asyncio.sleep(_POLL_SECONDS)

    async def _fetch_missing_requests(self) -> None:
        request_ids = self._state.kept_requests.list_missing_ids()
        while request_ids := await self.fetch_requests(request_ids):
            await asyncio.sleep(_POLL_SECONDS)

    async def fetch_requests(self, request_ids: list[str]) -> list[str]:
        """Store those of the requests that the hub has, and return those without an answer."""
        unanswered_ids = []
        for request_id in request_ids:
            try:
                call = hub_calls.GetRequestDocument(request_id)
                request = await self._link.client.call(call, _REQUEST_TIMEOUT_SECONDS)
            except UnavailableError:
                # A hub that awaits another hospital cannot say that it lacks a request.
                unanswered_ids.append(request_id)
            except (NotFoundError, PermissionDeniedError):
                continue
            else:
                if compute_request_id(request.payload) == request_id:
                    item = hub_calls.ReturnedRequest(request, get_unix_milliseconds())
                    await commit_command(self._replica, KeepRequest(item))
        return unanswered_ids

    async def _fetch_due_runs(self) -> None:
        state, schedule = self._state, self._schedule
        if state.ledger.position > self._position:
            self._awaited_ids.update(state.debits.run_records.list_incomplete_ids(self._position))
            self._position = state.ledger.position
        self._resolve_awaited_runs()
        # A declined run never gets a verdict.
        for run_id in self._ended_runs.keys() - self._link.expiry_times.keys():
            del self._ended_runs[run_id]
        now = self._link.get_time()
        while schedule and schedule[0][0] <= now:
            first_times: dict[str, float] = {}
            while schedule and schedule[0][0] <= now and len(first_times) < _MAX_CLOSURE_COUNT:
                _, first_time, run_id = heapq.heappop(schedule)
                first_times[run_id] = first_time
            for run_id in first_times.keys() - await self._fetch_runs(list(first_times)):
                age_seconds = self._link.get_time() - first_times[run_id]
                delay_seconds = compute_retry_seconds(age_seconds, 0)
                if delay_seconds > _MAX_OPEN_RETRY_SECONDS:
                    deadline_seconds = self._get_deadline_seconds(run_id)
                    delay_seconds = compute_retry_seconds(age_seconds, deadline_seconds)
                heapq.heappush(schedule, (now + delay_seconds, first_times[run_id], run_id))

    async def _fetch_runs(self, run_ids: list[str], is_awaited: bool = False) -> set[str]:
        """Store the hub's records of the runs, and return those that have a closure."""
        closed_ids = set[str]()
        while page_ids := run_ids[:_MAX_CLOSURE_COUNT]:
            with_partials = self._state.debits.run_records.lacks_any_partial(page_ids)
            reply = await self._download_records(page_ids, with_partials)
            records = {
                run_id: self._drop_false_partials(run_id, record) if record.partials else record
                for run_id, record in zip(page_ids, reply, strict=False)
                if record and (record.closure or record.partials or self._lacks_signed_run(run_id))
            }
            if records and (is_awaited or with_partials or not self.has_caught_up):
                fields = (get_unix_milliseconds(), self._state.session_id)
                await commit_command(self._replica, Settle(*fields, run_records=records))
            elif records:
                self._queue.add_run_records(records)
            closed_ids.update(run_id for run_id, record in records.items() if record.closure)
            run_ids = run_ids[max(len(reply), 1) :]
        return closed_ids

    def _lacks_signed_run(self, run_id: str) -> bool:
        """An interrupted run has no closure, and a hub that loses it needs the signed run back."""
        debit = self._state.debits.find_debit(run_id)
        return bool(debit and not self._state.debits.run_records.has_signed_run(debit.entry))

    async def _download_records(
        self, run_ids: list[str], with_partials: bool
    ) -> list[RunRecord | None]:
        """Return the records of a prefix of run_ids. A short slice is the last of its partial."""
        call = hub_calls.FetchRunRecords(run_ids, with_partials, self._compute_window_bytes())
        records = (await self._measure_call(call))[: len(run_ids)]
        # A whole slice fills a reply, so only the last record can be incomplete.
        if not (records and (last := records[-1]) and last.partials):
            return records
        slices, run_ids = last.partials[:1], [run_ids[len(records) - 1]]
        while len(slices[-1]) == call.max_byte_count:
            offset = call.offset + call.max_byte_count
            call = hub_calls.FetchRunRecords(run_ids, True, self._compute_window_bytes(), offset)
            reply = filter(None, await self._measure_call(call))
            slices.append(b"".join(item for record in reply for item in record.partials))
        return [*records[:-1], replace(last, partials=[b"".join(slices)])]

    async def _measure_call(self, call: hub_calls.FetchRunRecords) -> list[RunRecord | None]:
        started_at = self._link.get_time()
        reply = await self._link.call_hub(call)
        self._link.estimator.record_download(len(encode(reply)), started_at, self._link.get_time())
        return reply

    def _compute_window_bytes(self) -> int:
        seconds = self._link.estimator.round_trip_seconds + _MAX_DELAY_SECONDS
        byte_count = self._link.compute_download_bytes(seconds, _MIN_WINDOW_BYTES)
        return int(min(byte_count, _MAX_WINDOW_BYTES))

    def _get_deadline_seconds(self, run_id: str) -> float:
        debit = self._state.debits.find_debit(run_id)
        record = debit and self._state.debits.run_records.find_record(debit.entry, False)
        with contextlib.suppress(RiverbendError):
            if record:
                return decode(record.run.payload, RunDocument).deadline_milliseconds / 1000
        return 0

    def _drop_false_partials(self, run_id: str, record: RunRecord) -> RunRecord:
        """Keep only a partial that this hospital signed, with the commitment of its debit."""
        debit = self._state.debits.find_debit(run_id)
        for encoded in record.partials:
            with contextlib.suppress(RiverbendError):
                signed = decode(encoded, Signed)
                signer = self._credentials.verifier.verify("partial", signed)
                is_own = signer.group == self._credentials.identity.group
                commitment = decode(signed.payload, PartialDocument).commitment
                if is_own and debit and commitment == debit.entry.commitment:
                    return replace(record, partials=[encoded])
        return replace(record, partials=[])

    def return_partials(self, run_ids: list[str]) -> None:
        """Start to answer Work.missing_run_ids."""
        if run_ids and not self._is_returning and self._state.ledger.is_confirmed:
            self._is_returning = True
            self._link.tasks.create_task(self._return_partials(run_ids))

    async def _return_partials(self, run_ids: list[str]) -> None:
        """The closure settles a debit that it lists, and only a settled partial is returned."""
        await self._fetch_runs(run_ids, is_awaited=True)
        for run_id in run_ids:
            debit = self._state.debits.find_debit(run_id)
            record = debit and self._state.release.build_run_record(debit)
            if record and record.partials:
                await self._link.call_hub(hub_calls.ReturnRecords(runs=[record]))
            else:
                await self._link.call_hub(hub_calls.ReturnRecords(lost_run_ids=[run_id]))
        self._is_returning = False
