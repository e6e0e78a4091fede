"""Stores the owners' partials and receipts in blobs, and commits the rest of their reports."""

import asyncio
import itertools
from collections.abc import Callable, Iterable, Iterator

from msgspec.structs import replace

from riverbend.hub import messages
from riverbend.hub.batching import Batcher
from riverbend.hub.blobs.archive_items import decode_item
from riverbend.hub.blobs.format import BlobBuilder, Item, get_item_length
from riverbend.hub.blobs.store import BlobStore
from riverbend.hub.gateway.uploads import UploadStore
from riverbend.hub.link import ReplicaLink, decode_errors
from riverbend.hub.state.commands import (
    Decline,
    LoggedAnswer,
    LoggedReport,
    LoggedReturn,
    ReportGroup,
    StartSession,
)
from riverbend.hub.state.run import Delivery
from riverbend.privacy.charges import compute_window
from riverbend.privacy.limits import Limits
from riverbend.protocol import hub_calls
from riverbend.protocol.closures import DELIVERED, PENDING
from riverbend.protocol.documents import get_owner
from riverbend.protocol.encoding import Signed, decode, encode
from riverbend.protocol.hub_calls import Answer, Outcome, Report
from riverbend.protocol.uploads import UploadSlice
from riverbend.system.errors import RiverbendError, UnavailableError
from riverbend.system.tracing import record_step
from riverbend.transport.identity import Identity

_MAX_RECEIPTS_PER_PAGE = 1000
_RECEIPT_PAGE_BYTES = 4 * 2**20
_MAX_INLINE_BYTES = 2**16
# An owner with its report, or returned records with their contents.
GroupInput = tuple[str, Report] | LoggedReturn
# The commit of a batch, and the index of one report in it.
_PendingCommit = tuple["asyncio.Task[list[list[Outcome] | RiverbendError]]", int]


def _pack_answer(answer: Answer, store_item: Callable[[bytes], Item]) -> LoggedAnswer:
    if reason := answer.decline_reason:
        return Decline("declined" if reason in (PENDING, DELIVERED) else reason)
    if not answer.partial:
        return None
    fields = (answer.commitment, answer.publication_id, answer.charge)
    return encode(Delivery(store_item(answer.partial), *fields))


def pack_report(
    owner: str, report: Report, store_item: Callable[[bytes], Item], has_chunk: bool = False
) -> LoggedReport:
    """Return what the replicas need of report. store_item returns the location of a content."""
    answers = [_pack_answer(answer, store_item) for answer in report.answers]
    receipt: Item | None = encode(report.receipt) if report.receipt else None
    # A small receipt is not worth a blob's sync, unless its batch waits for one anyway.
    if isinstance(receipt, bytes) and (
        has_chunk or len(receipt) > _MAX_INLINE_BYTES or bytes in map(type, answers)
    ):
        receipt = store_item(receipt)
    budgets = [item for item in report.budgets if get_owner(item.dataset) == owner]
    changes = (report.endorsements, report.vetoes, report.schemas, report.publication_ids)
    has_changes = any(changes) or report.is_complete
    return LoggedReport(
        owner,
        report.session,
        report.number,
        report.records_version,
        report.load,
        report.first_position,
        (report.loss_position, report.loss_hash)
        if report.loss_position or report.loss_hash
        else None,
        encode(receipt) if receipt else None,
        [answer.run_id for answer in report.answers],
        answers,
        {item.dataset: encode(item) for item in budgets},
        replace(report, receipt=None, answers=[], budgets=[], votes=[]) if has_changes else None,
        report.votes,
        {item.dataset: Limits(item).plain_limit for item in budgets},
        min(map(compute_window, budgets), default=0),
    )


def pack_input(
    builder: BlobBuilder, value: GroupInput, has_chunk: bool = False
) -> LoggedReport | LoggedReturn:
    """Add the contents in value to builder, and return the rest with their locations."""
    if not isinstance(value, LoggedReturn):
        return pack_report(*value, builder.add_item, has_chunk)
    runs = []
    for returned in value.runs:
        partials = (
            builder.add_item(item) if isinstance(item, bytes) else item
            for item in returned.run.partials
        )
        runs.append(replace(returned, run=returned.run.replace_partials(partials)))
    return replace(value, runs=runs)


def _iterate_claimed_ids(values: Iterable[GroupInput]) -> Iterator[str]:
    for value in values:
        if not isinstance(value, LoggedReturn):
            yield from (answer.run_id for answer in value[1].answers if answer.partial)


def _is_urgent(value: GroupInput) -> bool:
    """Return whether an owner has more debits, held or queued, than its escrow window lets it send.

    The owner's throughput is then bound by the time until this report's reply.
    """
    if isinstance(value, LoggedReturn):
        return False
    _, report = value
    return report.load.is_window_full or any(
        item.held > item.policy.get_escrow_window() for item in report.budgets
    )


class ReportApi:
    """The caller's certificate names the hospital, so no owner can speak for another."""

    def __init__(self, link: ReplicaLink, store: BlobStore) -> None:
        self._link = link
        self._store = store
        self._uploads = UploadStore()
        # One chunk is written at a time, and the commits of earlier ones overlap with it.
        self._reports: Batcher[GroupInput, _PendingCommit] = Batcher(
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
        value, period_seconds = (
            (owner, replace(call, answers=answers)),
            self._reports.period_seconds,
        )
        record_step("reported", _iterate_claimed_ids([value]), batch_period_seconds=period_seconds)
        outcomes = await self.commit_input(value)
        record_step("claimed", _iterate_claimed_ids([value]))
        self._uploads.delete_uploads(owner, call.answers)
        return outcomes

    async def add_slice(self, caller: Identity, call: UploadSlice) -> int:
        """Answer UploadSlice."""
        return self._uploads.add_slice(caller.group, call)

    async def commit_input(self, value: GroupInput) -> list[Outcome]:
        """Store the contents in value, and commit the rest."""
        try:
            result = await self._attempt_commit(value)
        except UnavailableError:
            # Usually a blob could not be extended, and the second attempt starts another.
            result = await self._attempt_commit(value)
        if isinstance(result, RiverbendError):
            raise result
        return result

    async def _attempt_commit(self, value: GroupInput) -> list[Outcome] | RiverbendError:
        commit, index = await self._reports.submit_input(
            value, _is_urgent(value), len(encode(value))
        )
        return (await commit)[index]

    async def _write_reports(self, batch: list[GroupInput]) -> list[_PendingCommit]:
        builder = self._store.create_builder(may_extend=True)
        has_chunk = any(_iterate_claimed_ids(batch))
        reports = [pack_input(builder, value, has_chunk) for value in batch]
        blob = await self._store.write_chunk(builder) if builder.item_count else None
        record_step("stored", _iterate_claimed_ids(batch))
        group = ReportGroup(blob, reports, builder.item_count)
        commit = asyncio.create_task(self._commit_group(group))
        return [(commit, index) for index in range(len(batch))]

    async def _commit_group(self, group: ReportGroup) -> list[list[Outcome] | RiverbendError]:
        try:
            results = await self._link.call(messages.CommitReports(encode(group)))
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
            page = decode_item(content, list[tuple[int, Signed]])
            return [item for item in page if item[0] <= last_sequence][:limit]
        offsets = itertools.accumulate(
            (get_item_length(item) for _, item in listing.recent), initial=0
        )
        count = sum(offset <= _RECEIPT_PAGE_BYTES for offset in offsets)
        items = dict(listing.recent[:count])
        contents = await self._store.read_contents(list(items.values()))
        return [(key, decode(item, Signed)) for key, item in zip(items, contents, strict=True)]
