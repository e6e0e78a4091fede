"""Fetching the records that a hospital keeps for the hub: closures, partials and requests."""

import asyncio
import contextlib
import heapq
from dataclasses import dataclass, field

from msgspec.structs import replace

from riverbend.consensus.replica import Replica
from riverbend.node.base import commit_command, get_unix_milliseconds
from riverbend.owner.leader.debit_queue import DebitQueue
from riverbend.owner.leader.hub_link import HubLink
from riverbend.owner.state.commands import KeepRequest, Settle
from riverbend.owner.state.debits import Debit
from riverbend.owner.state.machine import OwnerState
from riverbend.protocol import hub_calls
from riverbend.protocol.closures import RunRecord
from riverbend.protocol.documents import PartialDocument, compute_request_id
from riverbend.protocol.encoding import Signed, decode
from riverbend.system.errors import RiverbendError
from riverbend.transport.identity import Credentials

_POLL_SECONDS, _MAX_RETRY_SECONDS = 0.2, 300.0
# A run without a closure is asked about again after this share of the time since the first call.
_RETRY_SHARE = 0.1
# Pulls and reports share the connection, so a call fetches few partials.
_MAX_CLOSURE_COUNT, _MAX_PARTIAL_COUNT = 128, 8
_REQUEST_TIMEOUT_SECONDS = 10.0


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
    _has_fetched_runs = False

    @property
    def has_caught_up(self) -> bool:
        """Tell whether the hub has been asked for all that was missing when the session started."""
        return self._has_fetched_runs and self._request_fetch.done()

    async def fetch_records(self) -> None:
        """Store whatever is missing, until cancelled."""
        request_ids = self._state.kept_requests.list_missing_ids()
        self._request_fetch = self._link.tasks.create_task(self.fetch_requests(request_ids))
        while True:
            # An adopted debit can be held. Its record is fetched only after its verdict.
            awaits_verdict = not all(debit.partial for debit in self._state.debits.outbox.values())
            await self._fetch_due_runs()
            self._has_fetched_runs |= not awaits_verdict
            await asyncio.sleep(_POLL_SECONDS)

    async def fetch_requests(self, request_ids: list[str]) -> None:
        """Store those of the requests that the hub has."""
        for request_id in request_ids:
            # A hub that awaits another hospital cannot say that it lacks a request.
            with contextlib.suppress(RiverbendError):
                call = hub_calls.GetRequestDocument(request_id)
                request = await self._link.client.call(call, _REQUEST_TIMEOUT_SECONDS)
                if compute_request_id(request.payload) == request_id:
                    item = hub_calls.ReturnedRequest(request, get_unix_milliseconds())
                    await commit_command(self._replica, KeepRequest(item))

    async def _fetch_due_runs(self) -> None:
        state, schedule, now = self._state, self._schedule, self._link.get_time()
        if state.ledger.position > self._position:
            for run_id in state.debits.run_records.list_incomplete_ids(self._position):
                heapq.heappush(schedule, (now, now, run_id))
            self._position = state.ledger.position
        while schedule and schedule[0][0] <= now:
            first_times: dict[str, float] = {}
            while schedule and schedule[0][0] <= now and len(first_times) < _MAX_CLOSURE_COUNT:
                _, first_time, run_id = heapq.heappop(schedule)
                first_times[run_id] = first_time
            for run_id in first_times.keys() - await self._fetch_runs(list(first_times)):
                age_seconds = self._link.get_time() - first_times[run_id]
                delay_seconds = min(_POLL_SECONDS + _RETRY_SHARE * age_seconds, _MAX_RETRY_SECONDS)
                heapq.heappush(schedule, (now + delay_seconds, first_times[run_id], run_id))

    async def _fetch_runs(self, run_ids: list[str], is_awaited: bool = False) -> set[str]:
        """Store the hub's records of the runs, and return those that have a closure."""
        debits, closed_ids = (
            list(filter(None, map(self._state.debits.find_debit, run_ids))),
            set[str](),
        )
        while debits:
            with_partials = any(map(self._lacks_partial, debits))
            run_ids = [debit.entry.run_id for debit in debits]
            run_ids = run_ids[:_MAX_PARTIAL_COUNT] if with_partials else run_ids
            reply = await self._link.call_hub(hub_calls.FetchRunRecords(run_ids, with_partials))
            records = {
                debit.entry.run_id: self._drop_false_partials(debit, record)
                for debit, record in zip(debits, reply, strict=False)
                if record and (record.closure or record.partials)
            }
            if records and (is_awaited or with_partials or not self._has_fetched_runs):
                fields = (get_unix_milliseconds(), self._state.session_id)
                await commit_command(self._replica, Settle(*fields, run_records=records))
            elif records:
                self._queue.add_run_records(records)
            closed_ids.update(run_id for run_id, record in records.items() if record.closure)
            del debits[: max(len(reply), 1)]
        return closed_ids

    def _lacks_partial(self, debit: Debit) -> bool:
        stored = self._state.debits.run_records
        return debit.state != "refunded" and not stored.find_partial(debit.entry)

    def _drop_false_partials(self, debit: Debit, record: RunRecord) -> RunRecord:
        """Keep only a partial that this hospital signed, with the commitment of debit."""
        for encoded in record.partials:
            with contextlib.suppress(RiverbendError):
                signed = decode(encoded, Signed)
                signer = self._credentials.verifier.verify("partial", signed)
                is_own = signer.group == self._credentials.identity.group
                commitment = decode(signed.payload, PartialDocument).commitment
                if is_own and commitment == debit.entry.commitment:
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
