"""Chooses among a run's attempts, and builds what researchers and hospitals read of them."""

from typing import cast

import msgspec

from riverbend.hub import messages
from riverbend.hub.blobs.archive_items import count_partial_bytes, decode_record, read_partials
from riverbend.hub.blobs.store import BlobStore
from riverbend.hub.link import ReplicaLink
from riverbend.hub.messages import FoundRun
from riverbend.hub.state.run import Phase, Run
from riverbend.hub.state.runs import FinalAttempt, RunEntry
from riverbend.node.service import LargeReply
from riverbend.protocol import hub_calls
from riverbend.protocol.closures import PENDING, RunRecord
from riverbend.protocol.encoding import Signed, encode
from riverbend.system.errors import ConflictError, NotFoundError, RiverbendError, UnavailableError
from riverbend.system.tracing import record_step
from riverbend.transport.identity import Credentials, Identity


def select_closure(run_id: str, entry: RunEntry, generation: int | None) -> FinalAttempt:
    """Return the closure of generation, by default the first that the hub committed."""
    if generation is None:
        generation = entry.final[0].generation
    attempts = [attempt for attempt in entry.final if attempt.generation == generation]
    if not attempts:
        raise NotFoundError(f"the hub has no closure of run {run_id} in generation {generation}")
    if len(attempts) > 1:
        raise ConflictError(f"two backups from before the upgrade disagree on run {run_id}")
    return attempts[0]


def select_owner_attempt(entry: RunEntry, owner: str) -> FinalAttempt | Run | None:
    """Return the attempt that decides owner's debit: any that lists it, or that still can."""
    if attempt := next((item for item in entry.final if owner in item.contributors), None):
        return attempt
    run = entry.unfinished
    is_open = run and run.phase != Phase.INTERRUPTED and owner in run.owners
    return run if is_open or not entry.final else entry.final[0]


def build_loss_error(run_id: str, owners: list[str], awaited_owners: list[str]) -> RiverbendError:
    if names := sorted(set(owners).intersection(awaited_owners)):
        return UnavailableError(f"{names[0]} has yet to return its partial of run {run_id}")
    return ConflictError(
        f"{hub_calls.LOST_RESULT_MESSAGE} of run {run_id}, and its hospitals cannot return it; "
        "its debits stay charged, and a run with another idempotency_key is charged anew"
    )


class ResultReader:
    """A missing partial is no state of the run, so a later return of it heals the result."""

    def __init__(self, link: ReplicaLink, store: BlobStore, credentials: Credentials) -> None:
        self._link = link
        self._store = store
        self._credentials = credentials

    def _get_closure(self, run: Run) -> Signed | None:
        if run.phase != Phase.FINAL or run.closure:
            return run.build_signed_closure()
        assert run.generation == 0
        return self._credentials.sign("closure", encode(run.build_closure()))

    async def load_status(
        self,
        run_id: str,
        found: FoundRun,
        omits_partials: bool,
        generation: int | None = None,
        preferred_address: str = "",
    ) -> LargeReply:
        """Return the RunStatus of a run's closure, or else of its unfinished attempt."""
        entry, run = found.entry, found.entry.unfinished
        if entry.final or generation is not None:
            attempt = select_closure(run_id, entry, generation)
            if attempt.record is None:
                raise build_loss_error(run_id, attempt.contributors, found.awaited_owners)
            run = decode_record((await self._store.read_contents([attempt.record]))[0])
            if not omits_partials and (owners := run.list_missing_owners()):
                raise build_loss_error(run_id, owners, found.awaited_owners)
        assert run
        others = [item.generation for item in entry.final if item.generation != run.generation]
        return self.prepare_status(
            run, omits_partials, others, preferred_address, loss_digest=found.loss_digest
        )

    def prepare_status(
        self,
        run: Run,
        omits_partials: bool,
        other_generations: list[int],
        address: str = "",
        *,
        is_provisional: bool = False,
        loss_digest: bytes = b"",
    ) -> LargeReply:
        """Return the RunStatus of run, whose partials are read once the connection has room."""
        has_result = run.phase == Phase.FINAL or is_provisional
        deliveries, has_partials = run.list_deliveries(), has_result and not omits_partials
        items = [item.partial for item in deliveries] if has_partials else []
        if has_result:
            record_step("closed", [run.id])
        answers = run.answers
        if run.phase == Phase.CLOSED:
            # An exclusion at the deadline is final only with the closure's signature.
            answers = [PENDING if answer == "deadline" else answer for answer in answers]

        async def build_status() -> hub_calls.RunStatus:
            return hub_calls.RunStatus(
                state=run.state,
                run=cast(Signed, msgspec.Raw(run.signed)),
                admitted_at=run.admitted_at,
                answers=answers,
                partials=await read_partials(self._store, run, items),
                preferred_address=address,
                generation=run.generation,
                closure=self._get_closure(run),
                may_resume=run.phase == Phase.INTERRUPTED and run.may_resume,
                other_generations=other_generations,
                publication_ids=[item.publication_id for item in deliveries],
                charges=[item.charge for item in deliveries] if run.generation else [],
                missing_owners=run.list_missing_owners() if omits_partials else [],
                is_provisional=is_provisional,
                loss_digest=loss_digest,
            )

        return LargeReply(len(run.signed) + count_partial_bytes(run, items), build_status)

    async def fetch_records(
        self, caller: Identity, call: hub_calls.FetchRunRecords
    ) -> list[RunRecord | None]:
        """Answer FetchRunRecords."""
        entries = await self._link.call(messages.FindRunEntries(call.run_ids))
        await self._link.check_caller(caller)
        records: list[RunRecord | None] = []
        byte_count, max_byte_count = 0, min(call.max_byte_count, messages.MAX_PULL_BYTES)
        for entry in entries:
            record = await self._build_record(entry, caller.group, call.with_partials)
            if record and record.partials:
                end = call.offset + call.max_byte_count
                record.partials[0] = record.partials[0][call.offset : end]
            records.append(record)
            if (byte_count := byte_count + len(encode(record))) >= max_byte_count:
                break
        return records

    async def _build_record(
        self, entry: RunEntry | None, owner: str, with_partials: bool
    ) -> RunRecord | None:
        run = select_owner_attempt(entry, owner) if entry else None
        if isinstance(run, FinalAttempt):
            (content,) = await self._store.read_items([run.record])
            run = decode_record(content) if content else None
        if run is None or owner not in run.owners:
            return None
        pairs = zip(run.owners, run.partials, strict=True) if with_partials else ()
        items = [item if name == owner else None for name, item in pairs]
        partials = list(filter(None, await read_partials(self._store, run, items)))
        return RunRecord(cast(Signed, msgspec.Raw(run.signed)), self._get_closure(run), partials)
