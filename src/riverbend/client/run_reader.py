"""A researcher's reads of runs and results, from the hub or from her own copies."""

import asyncio
import contextlib
import functools
import hmac
import itertools
import time
from collections.abc import Callable
from pathlib import Path
from typing import Literal

from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey
from cryptography.hazmat.primitives.serialization import load_pem_private_key
from msgspec.structs import replace

from riverbend.aggregator.combiner import Combiner
from riverbend.aggregator.cutoffs import list_version_notices
from riverbend.client import models
from riverbend.client.base import (
    ID_LENGTHS,
    WAIT_MARGIN_SECONDS,
    BaseClient,
    check_timeout,
    normalize_id,
)
from riverbend.client.early_partials import add_early_partials, has_large_result
from riverbend.client.result import Result
from riverbend.client.result_store import ResultStore, build_status, index_partials
from riverbend.client.revoked_signers import check_partial_signers
from riverbend.client.submissions import RunSubmitter
from riverbend.model.relations import Join, walk_relation
from riverbend.protocol import hub_calls
from riverbend.protocol.calls import Call
from riverbend.protocol.closures import DELIVERED, RunRecord, decode_closure
from riverbend.protocol.documents import (
    RequestDocument,
    RunDocument,
    compute_run_id,
    extract_signed_part,
    get_owner,
)
from riverbend.protocol.encoding import Signed, decode
from riverbend.protocol.hub_calls import FINAL_RUN_STATES, GetRunStatus, RunStatus
from riverbend.system.configuration import HUB_GROUP
from riverbend.system.errors import (
    ConflictError,
    InvalidRequestError,
    NotFoundError,
    PermissionDeniedError,
    RiverbendError,
    UnavailableError,
)
from riverbend.system.files import hash_file
from riverbend.system.futures import call_in_daemon_thread

# Hospitals need longer than this to leave a silent hub replica, so an earlier ping gains little.
_MIN_RESULT_PING_DELAY_SECONDS = 0.2
# A stored run needs no hub, so its read waits only this long for each call that repairs the hub.
_RETURN_TIMEOUT_SECONDS = 1.0
# A larger partial may not fit in one message with its request.
_LARGE_PARTIAL_BYTES = 2 * 2**20
# A result with more values in each partial is combined in a thread.
_MAX_INLINE_VALUE_COUNT = 2000


def read_run(run_id: str, status: RunStatus) -> models.Run:
    """Return the run that status describes, which must be that of run_id."""
    document = decode(status.run.payload, RunDocument)
    if document.compute_id() != run_id or len(status.answers) != len(document.datasets):
        raise PermissionDeniedError(f"the hub's reply does not describe run {run_id}")
    return models.build_run(run_id, document, status)


def list_contributor_publications(status: RunStatus) -> dict[str, str]:
    """Return the publication id of each owner that has delivered, or "" if it is unknown."""
    closure = status.closure and decode_closure(status.closure, status.run)
    owners = map(get_owner, decode(status.run.payload, RunDocument).datasets)
    ids = (closure or status).publication_ids
    items = itertools.zip_longest(owners, status.answers, ids, fillvalue="")
    return {owner: text for owner, answer, text in items if answer == DELIVERED}


def _has_all_partials(status: RunStatus) -> bool:
    return sum(map(bool, status.partials)) == status.answers.count(DELIVERED)


class RunReader(BaseClient):
    """Stores each closure that it shows, and from then on shows that one whatever the hub has."""

    # A command replaces this with one that has a child process.
    combiner = Combiner()

    @functools.cached_property
    def _own_runs(self) -> dict[str, hub_calls.SubmitRun]:
        """The submissions of the newest of _own_run_ids, by id."""
        return {}

    @functools.cached_property
    def _own_run_ids(self) -> set[str]:
        """The runs that this client has submitted and not yet read."""
        return set()

    @functools.cached_property
    def _submitter(self) -> RunSubmitter:
        return RunSubmitter(lambda call: self.call_hub(call))

    @functools.cached_property
    def _partial_key(self) -> X25519PrivateKey:
        self._require_role("run requests", "researcher")
        try:
            key = load_pem_private_key(Path(self.profile.partial_key).read_bytes(), None)
        except (OSError, ValueError, TypeError) as error:
            raise InvalidRequestError(f"cannot load the profile's partial_key: {error}") from None
        if not isinstance(key, X25519PrivateKey):
            raise InvalidRequestError("the profile's partial_key is not an X25519 private key")
        return key

    def _get_run_key(self, run: RunDocument) -> X25519PrivateKey:
        """Return the key that opens run's partials. A derived one reveals nothing of any other."""
        if not run.has_own_key:
            return self._partial_key
        message = b"riverbend/1/run-key\0" + run.compute_id().encode()
        secret = hmac.digest(self._partial_key.private_bytes_raw(), message, "sha256")
        return X25519PrivateKey.from_private_bytes(secret)

    @functools.cached_property
    def _store(self) -> ResultStore:
        self._require_role("read runs", "researcher")
        default_directory = Path(self.profile.private_key).with_name(f"{self.name}.results")
        # Run ids repeat in another network, such as a local one that was created again.
        network_id = hash_file(Path(self.profile.ca_certificate))[:16]
        return ResultStore(Path(self.profile.result_directory or default_directory) / network_id)

    @functools.cached_property
    def _join_lock(self) -> asyncio.Lock:
        return asyncio.Lock()

    @functools.cached_property
    def _combination_lock(self) -> asyncio.Lock:
        return asyncio.Lock()

    async def resolve_id(self, kind: Literal["request", "run"], prefix: str) -> str:
        """As in BaseClient. A prefix of one stored run needs no hub, but may be ambiguous there."""
        prefix = normalize_id(kind, prefix)
        if kind == "run" and self.role == "researcher" and len(prefix) < ID_LENGTHS[kind]:
            run_ids = self._store.list_ids(kind, prefix)
            if len(run_ids) == 1:
                with contextlib.suppress(UnavailableError, NotFoundError):
                    call = hub_calls.ResolveId(kind, prefix)
                    return await self._hub.call(call, _RETURN_TIMEOUT_SECONDS)
                return run_ids[0]
        try:
            return await super().resolve_id(kind, prefix)
        except NotFoundError:
            # Its author's read returns a request that the hub has lost.
            stored_ids = self._store.list_ids(kind, prefix) if self.role == "researcher" else []
            if len(stored_ids) != 1:
                raise
            return stored_ids[0]

    async def get_run(self, run_id: str) -> models.Run:
        """Return a run's state, with each owner's progress."""
        run_id = await self.resolve_id("run", run_id)
        if stored := await self._load_stored_status(run_id):
            return read_run(run_id, stored)
        status = await self.call_hub(GetRunStatus(run_id, omits_partials=True))
        return await self._show_run(run_id, status)

    async def _find_keyed_run(self, request_id: str, key: str) -> models.Run | None:
        run_id = compute_run_id(self.name, request_id, key)
        with contextlib.suppress(NotFoundError):
            if not self._store.load_record(run_id):
                # A list raises NotFoundError for an unknown run_id, as a read does. After a loss,
                # that read waits for every absent hospital, and the list only for the request's.
                call = hub_calls.ListRuns(request_id, None, before=run_id, limit=1)
                try:
                    await self.call_hub(replace(call, allows_omissions=True))
                except NotFoundError:
                    await self.call_hub(call)
            return await self.get_run(run_id)
        return None

    async def resume_run(self, run_id: str) -> models.Run:
        """Continue an interrupted run with a new deadline. No hospital is charged for it twice.

        A final run stays as it is. The hub then gets whatever it lacks of one's stored copy.
        """
        run_id = await self.resolve_id("run", run_id)
        if record := await self._return_stored_run(run_id):
            return read_run(run_id, build_status(record))
        try:
            status = await self.call_hub(GetRunStatus(run_id, omits_partials=True))
            if status.state == "interrupted":
                call = hub_calls.ResumeRun(run_id, False, True, self._sign_again(run_id, status))
                status = await self.call_hub(call)
        except NotFoundError:
            if run_id not in self._own_runs:
                raise
            submission = hub_calls.SubmitRun(
                self._own_runs[run_id].run,
                omits_partials=True,
                was_admitted=True,
                loss_digest=self._store.load_admission(run_id) or b"",
                min_contributors=self._own_runs[run_id].min_contributors,
            )
            status = await self._submitter.send_submission(submission)
        return await self._show_run(run_id, status)

    def _sign_again(self, run_id: str, status: RunStatus) -> Signed:
        """Return one's own run under the present certificate, since hospitals check that."""
        read_run(run_id, status)
        signed_part = extract_signed_part(status.run)
        if self.credentials.verifier.verify("run", signed_part).name != self.name:
            raise PermissionDeniedError(f"{self.name} did not sign run {run_id}")
        return self.credentials.sign("run", signed_part.payload)

    async def wait_for_result(
        self,
        run_id: str,
        timeout_seconds: float | None = None,
        *,
        provisional: bool = False,
        generation: int | None = None,
        on_progress: Callable[[models.Run], None] | None = None,
    ) -> Result:
        """Return a run's result, at any later time and at no cost.

        If a power loss of the hub interrupts a run that this client submitted, the wait resumes it.
        Any other interrupted run raises ConflictError until resume_run. After timeout_seconds,
        UnavailableError is raised and the run continues. generation selects one of
        Result.other_generations. With provisional, the wait also ends once some hospital has
        answered and only silent ones are missing; Result.is_provisional then says so.
        """
        check_timeout(timeout_seconds)
        last_run = None

        def note_progress(run: models.Run) -> None:
            nonlocal last_run
            last_run = run
            if on_progress:
                on_progress(run)

        # Health checks find a failed replica, so a wait needs to end only for the run's progress.
        timeouts = (self._timeout_seconds, timeout_seconds or self._timeout_seconds)
        wait_seconds = 0 if on_progress else min(hub_calls.MAX_RUN_WAIT_SECONDS, min(timeouts) / 4)
        wait_seconds = max(wait_seconds, hub_calls.MAX_WAIT_SECONDS)
        try:
            async with asyncio.timeout(timeout_seconds):
                run_id = await self.resolve_id("run", run_id)
                stored = await self._load_stored_status(run_id)
                if stored and generation in (None, stored.generation):
                    generation = stored.generation
                if stored and generation == stored.generation and _has_all_partials(stored):
                    status, transfer_seconds = stored, 0.0
                else:
                    status, transfer_seconds = await self._wait_for_closure(
                        run_id, generation, note_progress, wait_seconds, provisional
                    )
        except TimeoutError:
            if stored := self._find_stored_result(run_id, generation):
                run_id, status = decode(stored.run.payload, RunDocument).compute_id(), stored
            else:
                awaited = last_run.list_awaited_owners() if last_run else []
                raise UnavailableError(
                    f"run {run_id} has no result after {timeout_seconds:g} s"
                    + (f"; it awaits {', '.join(awaited)}" if awaited else "")
                ) from None
        if status is stored:
            result = await self._build_result(run_id, status)
        else:
            result = await self._accept_result(run_id, status, transfer_seconds)
        result.accuracy = self._store.load_accuracy(run_id)
        return result

    def _find_stored_result(self, prefix: str, generation: int | None) -> RunStatus | None:
        """Return the status of a stored result without any call, and cache its request."""
        run_ids = self._store.list_ids("run", normalize_id("run", prefix))
        if len(run_ids) != 1 or not (record := self._store.load_record(run_ids[0])):
            return None
        status, request_id = (
            build_status(record),
            decode(record.run.payload, RunDocument).request_id,
        )
        request = self._store.load_request(request_id)
        if not (request and _has_all_partials(status) and generation in (None, status.generation)):
            return None
        self._cache_request(request_id, request)
        return status

    async def find_provisional_result(self, run_id: str) -> Result | None:
        """Return an open run's provisional result, or None if it has none now. This never waits."""
        run_id, called_at = await self.resolve_id("run", run_id), time.monotonic()
        status = await self.call_hub(GetRunStatus(run_id, accepts_provisional=True))
        if not status.is_provisional:
            return None
        return await self._accept_result(run_id, status, time.monotonic() - called_at)

    async def _accept_result(
        self, run_id: str, status: RunStatus, transfer_seconds: float
    ) -> Result:
        """Verify a status from the hub, and store it unless it is provisional."""
        call = GetRunStatus(run_id, generation=status.generation)
        if status.is_provisional:
            call = GetRunStatus(run_id, wait=True, accepts_provisional=True)
        await self._check_signers(call, status, transfer_seconds)
        result = await self._build_result(run_id, status)
        if not result.is_provisional:
            await self._store_status(result.run, status)
        return result

    async def _wait_for_closure(
        self,
        run_id: str,
        generation: int | None,
        on_progress: Callable[[models.Run], None],
        wait_seconds: float,
        accepts_provisional: bool,
    ) -> tuple[RunStatus, float]:
        """Return a status with its partials, and the duration of the calls that gave those."""
        started_at, streams_partials = time.monotonic(), False
        if submission := self._own_runs.get(run_id):
            run = decode(submission.run.payload, RunDocument)
            if cached := self._requests.find_value(run.request_id):
                self._prepare_result(run_id, request := cached[1].request)
                streams_partials = generation is None and has_large_result(run, request)
        early_partials: dict[hub_calls.PartialKey, bytes] = {}
        while True:
            called_at = time.monotonic()
            waited_seconds = called_at - started_at
            call = GetRunStatus(
                run_id,
                True,
                wait_seconds,
                generation=generation,
                accepts_provisional=accepts_provisional,
                streams_partials=streams_partials,
                known_partials=list(early_partials),
            )
            status = await self.call_hub(
                call,
                hedge_seconds=wait_seconds + WAIT_MARGIN_SECONDS,
                ping_delay_seconds=max(waited_seconds / 2, _MIN_RESULT_PING_DELAY_SECONDS),
                on_interim=lambda reply: early_partials.update(reply.early_partials),
            )
            if status.state in FINAL_RUN_STATES or (accepts_provisional and status.is_provisional):
                status = add_early_partials(status, early_partials)
                if _has_all_partials(status) or not streams_partials:
                    return status, time.monotonic() - (started_at if early_partials else called_at)
                # An interim reply was dropped.
                streams_partials = False
                continue
            if status.state == "interrupted":
                status = await self._resume_own_run(run_id)
            on_progress(read_run(run_id, status))

    def _prepare_result(self, run_id: str, request: RequestDocument) -> None:
        """Start the calls that the result of an own, awaited run will need."""

    async def _resume_own_run(self, run_id: str) -> RunStatus:
        """Reading never spends, so only the client that asked for a run continues it unasked."""
        if run_id in self._own_run_ids:
            call = hub_calls.ResumeRun(run_id, is_automatic=True, omits_partials=True)
            if (status := await self.call_hub(call)).state != "interrupted":
                return status
        raise ConflictError(
            f"run {run_id} was interrupted by a power loss or a restore of the hub; continue it "
            f"with `riverbend run resume {run_id}` or resume_run, which charges no hospital twice"
        )

    async def _check_signers(
        self, call: Call[RunStatus], status: RunStatus, transfer_seconds: float
    ) -> None:
        """call is the one that gave status."""
        addresses = self.profile.hub_addresses
        # Every address sends the result again, over the same link.
        call_seconds = self._timeout_seconds + 2 * len(addresses) * transfer_seconds

        async def fetch_status(address: str) -> RunStatus:
            reply = await self._call_node(call, address, HUB_GROUP, call_seconds)
            if status.is_provisional and not reply.partials:
                raise UnavailableError(f"{address} shows no provisional result of the run")
            return reply

        await check_partial_signers(self.credentials, status, addresses, fetch_status)

    async def _build_result(self, run_id: str, status: RunStatus) -> Result:
        run, verifier = read_run(run_id, status), self.credentials.verifier
        signed_part = extract_signed_part(status.run)
        is_own_run = run_id in self._own_runs and signed_part == self._own_runs[run_id].run
        if run.state in FINAL_RUN_STATES:
            self._own_runs.pop(run_id, None)
            self._own_run_ids.discard(run_id)
        if not is_own_run and verifier.verify("run", signed_part).name != self.name:
            raise PermissionDeniedError(f"{self.name} did not sign run {run_id}")
        signed_request, limits = await self._load_request(run.request_id)
        document = decode(status.run.payload, RunDocument)
        if document != limits.fill_defaults(document):
            raise PermissionDeniedError(f"the hub changed the datasets or epsilon of run {run_id}")
        key = self._get_run_key(document)
        notices = list_version_notices(limits.request.draft.statistic)
        arguments = signed_request, limits.request, verifier, key, self.combiner
        build_result = functools.partial(Result, run, status, *arguments, notices)
        release = limits.request.release
        if any(isinstance(item, Join) for item in walk_relation(release.output)):
            # A join of cells can take minutes and gigabytes, so only one is combined at a time.
            async with self._join_lock:
                return await call_in_daemon_thread(build_result)
        if release.value_count <= _MAX_INLINE_VALUE_COUNT:
            return build_result()
        # The event loop serves every blocking client of the process.
        async with self._combination_lock:
            return await call_in_daemon_thread(build_result)

    async def _show_run(self, run_id: str, status: RunStatus) -> models.Run:
        """Return the run of a status from the hub, unless an earlier closure has been shown."""
        if record := self._store.load_record(run_id):
            return read_run(run_id, build_status(record))
        run = read_run(run_id, status)
        if run.state in FINAL_RUN_STATES:
            await self._store_status(run, status)
        return run

    async def _store_status(self, run: models.Run, status: RunStatus) -> None:
        """Store a final status with its verified partials, unless another closure is stored."""
        if (
            not status.closure
            or decode_closure(status.closure, status.run).answers != status.answers
        ):
            raise PermissionDeniedError(f"the hub's reply lacks the closure of run {run.id}")
        self.credentials.verifier.verify("closure", status.closure)
        signed_request, _ = await self._load_request(run.request_id)
        earlier = self._store.load_record(run.id)
        if earlier is None or build_status(earlier).generation == status.generation:
            self._store.save_request(run.request_id, signed_request)
            partials = [partial for partial in status.partials if partial]
            if earlier is None or len(partials) > len(earlier.partials):
                self._store.save_record(run.id, RunRecord(status.run, status.closure, partials))

    async def _load_stored_status(self, run_id: str) -> RunStatus | None:
        """Return the status of a stored run, after an attempt to give it to a hub that lacks it."""
        if not (record := self._store.load_record(run_id)):
            return None
        stored, request = build_status(record), await self._load_stored_request(record)
        status = await self._find_hub_status(run_id, stored.generation)
        with contextlib.suppress(RiverbendError):
            await self._return_record(request, record, status, _RETURN_TIMEOUT_SECONDS)
        return replace(stored, other_generations=status.other_generations if status else [])

    async def _return_stored_run(self, run_id: str) -> RunRecord | None:
        """Return a run's stored record, if there is one, once the hub has it too."""
        if record := self._store.load_record(run_id):
            request = await self._load_stored_request(record)
            status = await self._find_hub_status(run_id, build_status(record).generation)
            await self._return_record(request, record, status, self._timeout_seconds)
        return record

    async def _find_hub_status(self, run_id: str, generation: int | None) -> RunStatus | None:
        """Return the hub's status of one closure, or None unless the hub shows it at once."""
        call = GetRunStatus(run_id, omits_partials=True, generation=generation)
        with contextlib.suppress(NotFoundError, ConflictError, UnavailableError):
            return await self._hub.call(call, _RETURN_TIMEOUT_SECONDS)
        return None

    async def _return_record(
        self, request: Signed, record: RunRecord, status: RunStatus | None, timeout_seconds: float
    ) -> None:
        """Send what status lacks of record. A whole result can be larger than one message."""
        parts = [
            [partial]
            for owner, partial in index_partials(record).items()
            if status is None or owner in status.missing_owners
        ]
        if not status and (not parts or len(parts[0][0]) > _LARGE_PARTIAL_BYTES):
            parts.insert(0, [])
        for partials in parts:
            is_large = sum(map(len, partials)) > _LARGE_PARTIAL_BYTES
            part = replace(record, partials=partials)
            call = hub_calls.ReturnResult(None if is_large else request, part)
            await self._hub.call(call, timeout_seconds)

    async def _load_stored_request(self, record: RunRecord) -> Signed:
        """Return and cache the request of record, which the hub may have lost."""
        request_id = decode(record.run.payload, RunDocument).request_id
        if stored_request := self._store.load_request(request_id):
            self._cache_request(request_id, stored_request)
        signed_request, _ = await self._load_request(request_id)
        self._store.save_request(request_id, signed_request)
        return signed_request
