"""Stores the owners' partials and receipts in blobs, and commits the rest of their reports."""

import asyncio
import itertools

from msgspec.structs import replace

from riverbend.hub import messages
from riverbend.hub.batching import Batcher
from riverbend.hub.blobs.format import BlobBuilder, Item, get_item_length
from riverbend.hub.blobs.store import BlobStore
from riverbend.hub.gateway.uploads import UploadStore
from riverbend.hub.link import ReplicaLink, decode_errors
from riverbend.hub.state.commands import LoggedReport, LoggedReturn, ReportGroup, StartSession
from riverbend.protocol import hub_calls
from riverbend.protocol.encoding import Signed, decode, decode_union, encode
from riverbend.protocol.hub_calls import Outcome, Report
from riverbend.protocol.uploads import UploadSlice
from riverbend.system.errors import RiverbendError, UnavailableError
from riverbend.transport.identity import Identity

_MAX_RECEIPTS_PER_PAGE = 1000
_RECEIPT_PAGE_BYTES = 4 * 2**20
_MAX_INLINE_BYTES = 2**16
_Logged = LoggedReport | LoggedReturn
# The commit of a batch, and the index of one report in it.
_PendingCommit = tuple["asyncio.Task[list[list[Outcome] | RiverbendError]]", int]


def split_report(owner: str, report: Report) -> LoggedReport:
    """Return report with its receipt and partials as separate items."""
    partials: list[Item | None] = [answer.partial or None for answer in report.answers]
    answers = [replace(answer, partial=b"", padding=b"") for answer in report.answers]
    receipt = encode(report.receipt) if report.receipt else None
    return LoggedReport(owner, replace(report, receipt=None, answers=answers), receipt, partials)


def move_items(builder: BlobBuilder, logged: _Logged) -> _Logged:
    """Add the contents in logged to builder, and return a copy with their locations."""

    def move_item(item: Item | None) -> Item | None:
        return builder.add_item(item) if isinstance(item, bytes) else item

    if isinstance(logged, LoggedReturn):
        runs = [
            replace(item, run=replace(item.run, partials=list(map(move_item, item.run.partials))))
            for item in logged.runs
        ]
        return replace(logged, runs=runs)
    # The receipt of a decision or a policy is too small to be worth a blob.
    if not any(logged.partials) and get_item_length(logged.receipt) <= _MAX_INLINE_BYTES:
        return logged
    partials = list(map(move_item, logged.partials))
    return replace(logged, partials=partials, receipt=move_item(logged.receipt))


def _is_urgent(logged: _Logged) -> bool:
    """Return whether an owner has more debits, held or queued, than its escrow window lets it send.

    The owner's throughput is then bound by the time until this report's reply.
    """
    if not isinstance(logged, LoggedReport):
        return False
    # Under a window of 0, the report with an envelope follows no new debit and has no budgets.
    return logged.report.load.serial_run_count > 0 or any(
        item.held > item.policy.get_escrow_window() for item in logged.report.budgets
    )


class ReportApi:
    """The caller's certificate names the hospital, so no owner can speak for another."""

    def __init__(self, link: ReplicaLink, store: BlobStore) -> None:
        self._link = link
        self._store = store
        self._uploads = UploadStore()
        # One chunk is written at a time, and the commits of earlier ones overlap with it.
        self._reports: Batcher[_Logged, _PendingCommit] = Batcher(
            self._write_reports, 0, max_concurrent_count=1
        )
        link.handlers[messages.Feed].append(self._handle_feed)

    def _handle_feed(self, feed: messages.Feed) -> None:
        self._reports.period_seconds = feed.batch_period_seconds
        self._store.read_period_seconds = feed.batch_period_seconds / 2

    async def apply_report(self, caller: Identity, call: Report) -> list[Outcome]:
        """Answer Report."""
        owner = caller.group
        answers = [self._uploads.resolve_answer(owner, answer) for answer in call.answers]
        outcomes = await self.commit_input(split_report(owner, replace(call, answers=answers)))
        self._uploads.delete_uploads(owner, call.answers)
        return outcomes

    async def add_slice(self, caller: Identity, call: UploadSlice) -> int:
        """Answer UploadSlice."""
        return self._uploads.add_slice(caller.group, call)

    async def commit_input(self, logged: _Logged) -> list[Outcome]:
        """Store the contents in logged, and commit the rest."""
        try:
            result = await self._attempt_commit(logged)
        except UnavailableError:
            # Usually a blob could not be extended, and the second attempt starts another.
            result = await self._attempt_commit(logged)
        if isinstance(result, RiverbendError):
            raise result
        return result

    async def _attempt_commit(self, logged: _Logged) -> list[Outcome] | RiverbendError:
        commit, index = await self._reports.submit_input(
            logged, _is_urgent(logged), len(encode(logged))
        )
        return (await commit)[index]

    async def _write_reports(self, batch: list[_Logged]) -> list[_PendingCommit]:
        builder = self._store.create_builder(may_extend=True)
        reports = [move_items(builder, logged) for logged in batch]
        blob = await self._store.write_chunk(builder) if builder.item_count else None
        is_urgent = any(map(_is_urgent, batch))
        commit = asyncio.create_task(self._commit_group(ReportGroup(blob, reports), is_urgent))
        return [(commit, index) for index in range(len(batch))]

    async def _commit_group(
        self, group: ReportGroup, is_urgent: bool
    ) -> list[list[Outcome] | RiverbendError]:
        try:
            results = await self._link.call(messages.CommitReports(encode(group), is_urgent))
        except UnavailableError:
            if group.blob:
                self._store.close_blob(group.blob.id)
            raise
        return decode_errors(results)

    async def open_session(
        self, caller: Identity, call: hub_calls.OpenSession
    ) -> hub_calls.Session:
        """Answer OpenSession."""
        session = await self._link.call(messages.CommitSession(StartSession(caller, call.nonce)))
        for sequence, receipt in await self._read_receipts(caller.group, 2**62, 1):
            return replace(session, receipt=receipt, receipt_sequence=sequence)
        return session

    async def list_receipts(
        self, caller: Identity, call: hub_calls.ListReceipts
    ) -> list[tuple[int, Signed]]:
        """Answer ListReceipts."""
        await self._link.pass_barrier()
        return await self._read_receipts(caller.group, call.last_sequence, _MAX_RECEIPTS_PER_PAGE)

    async def _read_receipts(
        self, owner: str, last_sequence: int, limit: int
    ) -> list[tuple[int, Signed]]:
        """An unreachable blob raises. An empty page would tell the owner that it has no debits."""
        listing = await self._link.call(messages.FindReceipts(owner, last_sequence, limit))
        if listing.page is not None:
            (content,) = await self._store.read_contents([listing.page])
            page = decode_union(content, list[tuple[int, Signed]])
            return [item for item in page if item[0] <= last_sequence][:limit]
        offsets = itertools.accumulate(
            (get_item_length(item) for _, item in listing.recent), initial=0
        )
        count = sum(offset <= _RECEIPT_PAGE_BYTES for offset in offsets)
        items = dict(listing.recent[:count])
        contents = await self._store.read_contents(list(items.values()))
        return [(key, decode(item, Signed)) for key, item in zip(items, contents, strict=True)]
