"""A researcher's submissions and reads of runs."""

import asyncio
import collections
import functools
from collections.abc import Callable

from msgspec.structs import replace

from riverbend.hub import messages
from riverbend.hub.admission import MAX_WAITED_SHARE
from riverbend.hub.batching import Batcher
from riverbend.hub.blobs.archive_items import decode_record
from riverbend.hub.blobs.store import BlobStore
from riverbend.hub.gateway.early_partials import EarlyPartialSender
from riverbend.hub.gateway.requests import RequestCache
from riverbend.hub.gateway.results import ResultReader
from riverbend.hub.gateway.throttle import SubmissionThrottle
from riverbend.hub.link import ReplicaLink, decode_errors
from riverbend.hub.messages import FoundRun
from riverbend.hub.state.commands import Admission
from riverbend.hub.state.run import Phase, Run
from riverbend.node.service import LargeReply, StreamedReply
from riverbend.node.waiters import Waiters
from riverbend.protocol import hub_calls
from riverbend.protocol.ballots import BallotStatus
from riverbend.protocol.documents import RunDocument
from riverbend.protocol.encoding import Signed, decode, encode
from riverbend.protocol.values import MAX_RESULT_VALUE_COUNT
from riverbend.system.errors import (
    InvalidRequestError,
    PermissionDeniedError,
    RiverbendError,
)
from riverbend.system.tracing import record_step
from riverbend.transport.identity import Identity

# An undecided run is assessed again after a time that doubles from the first to the second.
_MIN_REASSESSMENT_SECONDS, _MAX_REASSESSMENT_SECONDS = 0.04, 0.32
_MAX_FINAL_RUN_COUNT = 1024
# Waits expire at multiples of this, so that the reads that follow them share a barrier.
_WAIT_GRANULARITY_SECONDS = 0.25
# A read of a closed run waits this long for the commit of its signature.
_SIGNATURE_WAIT_SECONDS = 0.5


def _check_result_size(run: RunDocument, value_count: int) -> None:
    if len(run.datasets) * value_count > MAX_RESULT_VALUE_COUNT:
        raise InvalidRequestError(
            f"{len(run.datasets)} datasets with {value_count:,} values each pass the limit of "
            f"{MAX_RESULT_VALUE_COUNT:,} values in a result; run at most "
            f"{MAX_RESULT_VALUE_COUNT // value_count} datasets at a time"
        )


def _prepare_ballot_status(run: Signed, ballot: BallotStatus) -> LargeReply:
    async def build_status() -> hub_calls.RunStatus:
        return hub_calls.RunStatus("running", run, 0, [], [], ballot=ballot)

    return LargeReply(len(run.payload), build_status)


def _get_phase(found: FoundRun) -> Phase:
    entry = found.entry
    return Phase.FINAL if entry.final or not entry.unfinished else entry.unfinished.phase


class RunApi:
    """The replica feeds this gateway the end of each run that it has submitted or read."""

    def __init__(
        self,
        link: ReplicaLink,
        store: BlobStore,
        requests: RequestCache,
        results: ResultReader,
        throttle: SubmissionThrottle,
        get_unix_milliseconds: Callable[[], int],
    ) -> None:
        self._link = link
        self._store = store
        self._requests = requests
        self._results = results
        self._throttle = throttle
        self._get_unix_milliseconds = get_unix_milliseconds
        self._loop = asyncio.get_running_loop()
        self._admissions: Batcher[Admission, FoundRun | int | None] = Batcher(self._admit_runs, 0)
        self._reads: Batcher[str, FoundRun] = Batcher(self._find_runs, 0)
        # The researcher of each run whose end the feed will bring.
        self._watched_runs: dict[str, str] = {}
        # The runs whose end it has brought. One that is None must be read from the replica.
        self._final_runs: collections.OrderedDict[str, Run | None] = collections.OrderedDict()
        self._waiters = Waiters()
        # The watched runs that have a provisional result, and the calls that would accept one.
        self._stalled_run_ids: set[str] = set()
        self._provisional_waiters = Waiters()
        self._early_partials = EarlyPartialSender(link, store)
        self._preferred_address = ""
        link.handlers[messages.Feed].append(self._handle_feed)
        link.handlers[messages.StoreMap].append(self._forget_locations)

    def _forget_locations(self, _message: messages.StoreMap) -> None:
        """The partials of the final runs may have moved into an archive."""
        self._final_runs.update(dict.fromkeys(self._final_runs))

    def _handle_feed(self, feed: messages.Feed) -> None:
        self._preferred_address = feed.researcher_address
        self._admissions.period_seconds = self._reads.period_seconds = feed.batch_period_seconds / 2
        if feed.is_reset:
            for run_id in list(self._watched_runs):
                self._end_watch(run_id)
            self._final_runs.clear()
        while len(self._final_runs) > _MAX_FINAL_RUN_COUNT:
            self._final_runs.popitem(last=False)
        for run_id in feed.stalled_run_ids:
            self._stalled_run_ids.add(run_id)
            self._provisional_waiters.notify_key(run_id)
        for run in feed.final_runs:
            # Otherwise the replica may have more of it by the time of a read.
            is_settled = not run.is_resumed and not run.list_missing_owners()
            self._final_runs[run.id] = run if is_settled else None
            self._end_watch(run.id)
        for run_id in feed.returned_run_ids:
            if run_id in self._final_runs:
                self._final_runs[run_id] = None

    def _end_watch(self, run_id: str) -> None:
        self._watched_runs.pop(run_id, None)
        self._stalled_run_ids.discard(run_id)
        self._early_partials.forget_run(run_id)
        self._waiters.notify_key(run_id)
        self._provisional_waiters.notify_key(run_id)

    async def _admit_runs(
        self, batch: list[Admission]
    ) -> list[FoundRun | RiverbendError | int | None]:
        return decode_errors(await self._link.call(messages.AdmitRuns(batch)))

    async def _find_runs(self, run_ids: list[str]) -> list[FoundRun | RiverbendError]:
        return decode_errors(await self._link.call(messages.FindRuns(run_ids)))

    async def submit_run(self, caller: Identity, call: hub_calls.SubmitRun) -> LargeReply:
        """Answer SubmitRun, whose signature has been verified."""
        started_at = self._loop.time() - call.waited_milliseconds / 1000
        document = decode(call.run.payload, RunDocument)
        record_step("received", map(RunDocument.compute_id, [document]))
        await self._link.check_caller(caller)
        request = await self._requests.load_request(caller, document.request_id)
        limits, signed = request.limits, call.run
        if document.defaults:
            document = limits.fill_defaults(document)
            signed = replace(signed, payload=encode(document))
        lists = [items for items in document.parameters.values() if not isinstance(items, str)]
        async with self._throttle.take_turn(caller.name, sum(map(len, lists))):
            names = set(limits.check_run(document))
        _check_result_size(document, limits.request.release.value_count)
        if call.is_unchecked and limits.request.needs_run_check:
            raise InvalidRequestError("the client must check this run's texts")
        if call.min_contributors > len(document.datasets):
            raise InvalidRequestError(
                f"min_contributors is {call.min_contributors}, but the run has only "
                f"{len(document.datasets)} dataset{'s' * (len(document.datasets) > 1)}"
            )
        domains = limits.request.draft.statistic.parameters
        for name in names.intersection(call.non_text_parameters):
            if domains[name].type == "text":
                raise InvalidRequestError(f"parameter {name} must be text")
        if limits.request.release.is_gaussian:
            await self._link.call(
                messages.RequireZcdp(document.compute_id(), document.datasets, call.is_key_new)
            )
        record_step("checked", map(RunDocument.compute_id, [document]))
        ballot_number, delay_seconds = call.ballot_number, _MIN_REASSESSMENT_SECONDS
        while True:
            if ballot_number:
                wait = messages.AwaitBallot(document.compute_id(), ballot_number)
                if ballot := await self._link.call(wait):
                    return _prepare_ballot_status(signed, ballot)
            waited_milliseconds = min(
                (self._loop.time() - started_at) * 1000,
                document.deadline_milliseconds * MAX_WAITED_SHARE,
            )
            admission = Admission.from_document(
                signed, document, self._get_unix_milliseconds(), int(waited_milliseconds)
            )
            admission = replace(
                admission,
                attempt_id=call.attempt_id,
                is_key_new=call.is_key_new,
                was_admitted=call.was_admitted,
                loss_digest=call.loss_digest,
                terms=request.prices.build_terms(document),
                min_contributors=call.min_contributors,
            )
            found = await self._admissions.submit_input(admission, False, admission.count_bytes())
            if isinstance(found, FoundRun):
                break
            if not (ballot_number := found or 0):
                await asyncio.sleep(delay_seconds)
                delay_seconds = min(2 * delay_seconds, _MAX_REASSESSMENT_SECONDS)
        record_step("admitted", [admission.run_id])
        await self._accept_run(caller, admission.run_id, found)
        resumption = hub_calls.ResumeRun(admission.run_id, True, call.omits_partials, call.run)
        return await self._resume_run(caller, resumption, found)

    async def resume_run(self, caller: Identity, call: hub_calls.ResumeRun) -> LargeReply:
        """Answer ResumeRun."""
        return await self._resume_run(caller, call, await self._read_run(caller, call.run_id))

    async def _resume_run(
        self, caller: Identity, call: hub_calls.ResumeRun, found: FoundRun
    ) -> LargeReply:
        """Return the status of found, after its resumption if it is interrupted."""
        if _get_phase(found) == Phase.INTERRUPTED:
            await self._link.call(
                messages.CommitResumption(call.run_id, call.is_automatic, call.run)
            )
            found = await self._read_run(caller, call.run_id)
        read = hub_calls.GetRunStatus(call.run_id, omits_partials=call.omits_partials)
        return await self._finish_read(caller, read, found, self._preferred_address)

    async def get_status(
        self, caller: Identity, call: hub_calls.GetRunStatus
    ) -> LargeReply | StreamedReply:
        """Answer GetRunStatus."""
        read_status = functools.partial(self._read_status, caller, call)
        if not call.streams_partials or call.omits_partials:
            return await read_status()
        is_final = call.run_id in self._final_runs
        if not is_final and self._watched_runs.get(call.run_id) != caller.name:
            # This refuses another researcher's run.
            await self._read_run(caller, call.run_id)
        send_replies = self._early_partials.send_replies
        is_open = self._watched_runs.get(call.run_id) == caller.name
        return StreamedReply(functools.partial(send_replies, caller, call, is_open, read_status))

    async def _read_status(self, caller: Identity, call: hub_calls.GetRunStatus) -> LargeReply:
        """Only a final run is served without the replica."""
        run_id = call.run_id
        if call.wait and run_id not in self._final_runs:
            if self._watched_runs.get(run_id) != caller.name:
                found = await self._read_run(caller, run_id)
                if _get_phase(found) in (Phase.FINAL, Phase.INTERRUPTED):
                    return await self._finish_read(caller, call, found)
            wait_seconds = call.wait_seconds
            if wait_seconds > _WAIT_GRANULARITY_SECONDS:
                wait_seconds -= (self._loop.time() + wait_seconds) % _WAIT_GRANULARITY_SECONDS
            if not call.accepts_provisional:
                await self._wait_until_final(run_id, wait_seconds)
            elif run_id in self._watched_runs and run_id not in self._stalled_run_ids:
                await self._provisional_waiters.wait_for_key(run_id, wait_seconds)
        run = self._final_runs.pop(run_id, None)
        if run and run.researcher == caller.name and call.wait and call.generation is None:
            await self._link.check_caller(caller)
            return self._results.prepare_status(run, call.omits_partials, [])
        return await self._finish_read(caller, call, await self._read_run(caller, run_id))

    async def _wait_until_final(self, run_id: str, timeout_seconds: float) -> None:
        if run_id in self._watched_runs:
            await self._waiters.wait_for_key(run_id, timeout_seconds)

    async def _finish_read(
        self, caller: Identity, call: hub_calls.GetRunStatus, found: FoundRun, address: str = ""
    ) -> LargeReply:
        if _get_phase(found) == Phase.CLOSED:
            await self._wait_until_final(call.run_id, _SIGNATURE_WAIT_SECONDS)
            found = await self._read_run(caller, call.run_id)
        if call.accepts_provisional and found.is_stalled and call.generation is None:
            assert found.entry.unfinished
            return self._results.prepare_status(
                found.entry.unfinished, call.omits_partials, [], is_provisional=True
            )
        return await self._results.load_status(
            call.run_id, found, call.omits_partials, call.generation, address
        )

    async def list_runs(self, caller: Identity, call: hub_calls.ListRuns) -> LargeReply:
        """Answer ListRuns."""

        async def build_page() -> hub_calls.RunPage:
            found = await self._link.call(messages.FindOwnRuns(caller.name, call))
            await self._link.check_caller(caller)
            records = await self._store.read_contents([record for _, record in found])
            rows: list[hub_calls.RunRow] = []
            byte_count = 0
            for (title, _), run in zip(found, map(decode_record, records), strict=True):
                payload = decode(run.signed, Signed).payload
                rows.append(hub_calls.RunRow(run.id, title, run.state, run.admitted_at, payload))
                # The replica has counted only the compressed size of an archived record.
                if (byte_count := byte_count + len(payload)) >= messages.RUN_PAGE_BYTES:
                    break
            byte_count = max(byte_count, sum(map(messages.count_row_bytes, found)))
            has_more = byte_count >= messages.RUN_PAGE_BYTES or len(rows) == call.limit
            return hub_calls.RunPage(rows, rows[-1].id if has_more else None)

        return LargeReply(messages.RUN_PAGE_BYTES, build_page)

    async def _read_run(self, caller: Identity, run_id: str) -> FoundRun:
        found = await self._reads.submit_input(run_id)
        await self._accept_run(caller, run_id, found)
        return found

    async def _accept_run(self, caller: Identity, run_id: str, found: FoundRun) -> None:
        """Check that caller may read found, and note whether the feed will bring its end."""
        if found.entry.researcher != caller.name:
            raise PermissionDeniedError(f"run {run_id} belongs to another researcher")
        is_open = _get_phase(found) in (Phase.RUNNING, Phase.CLOSED)
        if is_open and run_id not in self._final_runs:
            self._watched_runs[run_id] = caller.name
        else:
            self._watched_runs.pop(run_id, None)
            self._early_partials.forget_run(run_id)
        if found.is_stalled and run_id in self._watched_runs:
            self._stalled_run_ids.add(run_id)
        else:
            self._stalled_run_ids.discard(run_id)
        await self._link.check_caller(caller)
