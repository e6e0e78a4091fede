"""A researcher's calls that check, submit and find requests and runs."""

import asyncio
import contextlib
import functools
import numbers
import sys
import time
from collections.abc import AsyncIterator, Mapping, Sequence
from decimal import Decimal
from typing import TYPE_CHECKING

import msgspec
from msgspec.structs import replace

from riverbend.client import models
from riverbend.client.affordability import RunPricing
from riverbend.client.model_checks import complete_draft
from riverbend.client.range_checks import refuse_empty_ranges
from riverbend.client.repetition import advise_repetition
from riverbend.client.result_store import KeyBinding, build_status
from riverbend.client.revoked_signers import compute_revocation_digest
from riverbend.client.run_reader import read_run
from riverbend.client.run_sender import RunSender
from riverbend.client.source_lines import locate_sql_errors
from riverbend.client.submissions import BallotRefusalError
from riverbend.model.epsilon import parse_epsilon
from riverbend.model.request_file import (
    RequestDraft,
    RequestSource,
    parse_dataset_names,
)
from riverbend.model.schema import Schema
from riverbend.model.statistic import (
    STATISTIC_VERSION,
    EncodedParameters,
    Statistic,
    check_count,
    encode_parameters,
    guess_encoding,
)
from riverbend.protocol import documents, hub_calls
from riverbend.protocol.ballots import LIMIT_REASONS, MinContributors, encode_min_contributors
from riverbend.protocol.catalogs import CatalogDocument, ListCatalogs
from riverbend.protocol.closures import DELIVERED
from riverbend.protocol.documents import DEFAULT_DEADLINE_SECONDS, RequestDocument, RunDocument
from riverbend.protocol.encoding import decode, encode
from riverbend.system.errors import (
    ConflictError,
    InvalidRequestError,
    NotFoundError,
    PermissionDeniedError,
)
from riverbend.system.text import check_prose, quote_value

if TYPE_CHECKING:
    from riverbend.client.accuracy_plans import EpsilonLimit, Margin, MarginQuote
    from riverbend.client.estimates import DryRun, RequestCheck

Epsilon = str | Decimal | int | float
_RUN_PAGE_SIZE = 1000


def list_publication_ids(status: hub_calls.RunStatus) -> dict[str, str]:
    """Return the publication that each delivered partial has read, by dataset."""
    datasets = decode(status.run.payload, RunDocument).datasets
    items = zip(datasets, status.answers, status.publication_ids, strict=True)
    return {dataset: item for dataset, answer, item in items if answer == DELIVERED}


class ResearcherClient(RunSender):
    """The calls of the researcher role."""

    _has_submitted_run = False

    @functools.cached_property
    def _text_check_lock(self) -> asyncio.Lock:
        return asyncio.Lock()

    async def _load_draft(self, source: RequestSource) -> tuple[RequestDraft, dict[str, Schema]]:
        from riverbend.cohorts.expansion import RequestLoader

        loader = RequestLoader()
        draft = await asyncio.to_thread(loader.load_draft, source)
        schemas = await self._load_schemas(draft)
        draft = await asyncio.to_thread(loader.embed_vocabulary, draft, schemas[draft.datasets[0]])
        return complete_draft(draft, schemas[draft.datasets[0]]), schemas

    async def _load_schemas(self, draft: RequestDraft) -> dict[str, Schema]:
        """Return the distinct schemas of draft, each under the first dataset that has it."""
        statuses = await self.call_hub(hub_calls.ListDatasets(list(draft.datasets)))
        schemas = {status.budget.dataset: status.schema for status in statuses}
        distinct_schemas: dict[str, Schema] = {}
        for dataset in draft.datasets:
            if dataset not in schemas:
                raise InvalidRequestError(
                    f"unknown dataset {dataset!r}; see `riverbend dataset list`"
                )
            if schemas[dataset] not in distinct_schemas.values():
                distinct_schemas[dataset] = schemas[dataset]
        return distinct_schemas

    def _build_request(self, draft: RequestDraft, schemas: dict[str, Schema]) -> RequestDocument:
        from riverbend.client.quotient_checks import refuse_distorted_quotients
        from riverbend.query.analysis.unmatched_conditions import refuse_unmatched_conditions
        from riverbend.query.analysis.unmatched_texts import (
            collect_listed_texts,
            list_unmatched_parameters,
        )
        from riverbend.query.compiler import compile_statistic
        from riverbend.query.impossible_filters import refuse_impossible_filters
        from riverbend.query.parameter_ranges import list_parameter_ranges
        from riverbend.query.release_equality import has_same_release
        from riverbend.query.unmatched_keys import refuse_unmatched_keys

        plans = {}
        for name, schema in schemas.items():
            try:
                plans[name] = compile_statistic(draft.statistic, schema)
            except InvalidRequestError as error:
                if len(schemas) == 1:
                    raise
                raise InvalidRequestError(f"with the schema of {name}: {error}") from None
        plan = plans[draft.datasets[0]]
        for name, other in plans.items():
            if not has_same_release(other, plan.release, plan.columns_read):
                from riverbend.client.reviews import describe_schema_difference

                advice = describe_schema_difference(plan, schemas[draft.datasets[0]], schemas[name])
                raise InvalidRequestError(f"the schemas of {draft.datasets[0]} and {name} {advice}")
        texts = collect_listed_texts(draft.statistic.parameters)
        refuse_unmatched_conditions(plans, schemas, texts)
        refuse_unmatched_keys(draft.statistic, schemas)
        refuse_impossible_filters(draft.statistic, schemas.values())
        refuse_distorted_quotients(draft.statistic, plan, schemas[draft.datasets[0]])
        if draft.statistic.analysis:
            from riverbend.client.synthetic_checks import refuse_later_selection

            refuse_later_selection(draft.statistic, schemas[draft.datasets[0]])
        warnings = (list_unmatched_parameters(plans[name], schemas[name], texts) for name in plans)
        ranges = list_parameter_ranges(plan, draft.statistic.own_parameters)
        return RequestDocument(
            author=self.name,
            draft=draft,
            release=plan.release,
            columns_read=tuple(plan.columns_read),
            has_unmatched_values=any(warnings) or msgspec.UNSET,
            parameter_ranges=ranges or msgspec.UNSET,
        )

    async def check_request(self, source: RequestSource) -> "RequestCheck":
        """Return the cost and expected error of a request file or dict. It spends nothing."""
        from riverbend.client.estimates import check_draft

        with locate_sql_errors(source):
            draft, schemas = await self._load_draft(source)
            request = await asyncio.to_thread(self._build_request, draft, schemas)
            check = await asyncio.to_thread(check_draft, draft, schemas[draft.datasets[0]], schemas)
        pricing = RunPricing(documents.compute_request_id(encode(request)), request, self.name)
        budgets = await self._list_budgets(draft.datasets)
        return replace(check, costs=list(map(pricing.describe_cost, budgets)), request=request)

    async def dry_run(
        self,
        source: RequestSource,
        parameters: Mapping[str, object] | None = None,
        row_count: int | None = None,
    ) -> "DryRun":
        """Run a request file or dict on local synthetic data. It spends nothing."""
        from riverbend.client.estimates import DEFAULT_DRY_RUN_ROWS, dry_run_draft

        with locate_sql_errors(source):
            draft, schemas = await self._load_draft(source)
            row_count = DEFAULT_DRY_RUN_ROWS if row_count is None else row_count
            arguments = draft, schemas[draft.datasets[0]], parameters, row_count
            return await asyncio.to_thread(dry_run_draft, *arguments)

    async def _find_equivalent_request(
        self, draft: RequestDraft, schemas: dict[str, Schema]
    ) -> str | None:
        """Return the id of the newest request of draft whose release is still the compiled one.

        A document also depends on the order of the schema's columns and on the statistic's version.
        """
        from riverbend.query.compiler import compile_statistic
        from riverbend.query.impossible_filters import refuse_impossible_filters
        from riverbend.query.release_equality import has_same_release
        from riverbend.query.unmatched_keys import refuse_unmatched_keys

        summaries = await self.call_hub(
            hub_calls.ListRequests(
                None, self.name, None, None, 1000, draft.title[:200], list(draft.datasets)
            )
        )
        for summary in (item for item in summaries if item.title == draft.title):
            document = await self.get_request_document(summary.id)
            statistic = replace(draft.statistic, version=document.draft.statistic.version)
            if encode(document.draft) != encode(replace(draft, statistic=statistic)):
                continue
            is_unapprovable = summary.state == "pending" and statistic != draft.statistic
            if statistic.is_before_version_3 or is_unapprovable:
                continue
            with contextlib.suppress(InvalidRequestError):
                plans = (compile_statistic(statistic, schema) for schema in schemas.values())
                if all(has_same_release(p, document.release, document.columns_read) for p in plans):
                    if statistic != draft.statistic:
                        refuse_unmatched_keys(statistic, schemas)
                        refuse_impossible_filters(statistic, schemas.values())
                    return summary.id
        return None

    async def submit_request(self, source: RequestSource) -> models.Request:
        """Submit a request file or dict. The same content again returns the same request."""
        self._require_role("submit requests", "researcher")
        with locate_sql_errors(source):
            return await self._submit_draft(*await self._load_draft(source))

    async def resubmit_request(self, request_id: str) -> models.Request:
        """Submit a request's content as one's own, under the present SQL rules and schemas.

        As with submit_request, one's own request is returned unchanged if it can still run.
        """
        from riverbend.query.compiler import check_model_rows

        self._require_role("submit requests", "researcher")
        draft = (await self.get_request(request_id)).document.draft
        schemas = await self._load_schemas(draft)
        # Under the present version, an implied max_rows_per_patient would count as stated.
        for schema in schemas.values():
            check_model_rows(draft.statistic, schema)
        draft = replace(draft, statistic=replace(draft.statistic, version=STATISTIC_VERSION))
        if (model := draft.statistic.model) and model.family == "linear":
            # That of Riverbend 0.4 lacks the second round and its parameters.
            draft = complete_draft(draft, schemas[draft.datasets[0]])
        request = await self._submit_draft(draft, schemas)
        if request.state in ("rejected", "withdrawn"):
            raise ConflictError(
                f"request {request.id} has this content, and is {request.state}. To submit it "
                "anew, give its file a higher revision, such as revision = 1"
            )
        return request

    async def _submit_draft(
        self, draft: RequestDraft, schemas: dict[str, Schema]
    ) -> models.Request:
        with contextlib.suppress(NotFoundError):
            if request_id := await self._find_equivalent_request(draft, schemas):
                return await self.get_request(request_id)
        document = self._build_request(draft, schemas)
        signed = self.credentials.sign("request", encode(document))
        await self.call_hub(hub_calls.SubmitRequest(signed))
        request_id = documents.compute_request_id(signed.payload)
        self._cache_request(request_id, signed)
        self._store.save_request(request_id, signed)
        return await self.get_request(request_id)

    async def _get_request(self, request_id: str, *, wait: bool) -> models.Request:
        """An undecided request has no other copy than its author's, so that is sent again."""
        if self.role == "researcher" and (stored := self._store.load_request(request_id)):
            self._cache_request(request_id, stored)
        signed, limits = await self._load_request(request_id)
        try:
            return await super()._get_request(request_id, wait=wait)
        except NotFoundError:
            if limits.request.author != self.name:
                raise
        if self.credentials.verifier.verify("request", signed).name != self.name:
            raise PermissionDeniedError(f"{self.name} did not sign request {request_id}")
        # The hub accepts only the connection's certificate, which may have been replaced since.
        signed = self.credentials.sign("request", signed.payload)
        await self.call_hub(hub_calls.SubmitRequest(signed))
        return await super()._get_request(request_id, wait=wait)

    async def withdraw_request(self, request_id: str) -> models.Request:
        """Withdraw one's own pending request."""
        request_id = await self.resolve_id("request", request_id)
        await self.call_hub(hub_calls.WithdrawRequest(request_id))
        return await self.get_request(request_id)

    def _build_run(
        self,
        request_id: str,
        parameters: Mapping[str, object] | None,
        datasets: Sequence[str] | None,
        epsilon: Epsilon | None,
        deadline_seconds: float = DEFAULT_DEADLINE_SECONDS,
        idempotency_key: str | None = None,
    ) -> RunDocument:
        """Return a run without what depends on its request: the parameters and the defaults."""
        partial_key = self._partial_key.public_key().public_bytes_raw()
        datasets = None if datasets is None else parse_dataset_names(datasets)
        if not isinstance(parameters or {}, Mapping):
            raise InvalidRequestError(f"parameters must be a dict, got {quote_value(parameters)}")
        if not isinstance(deadline_seconds, numbers.Real | Decimal):
            raise InvalidRequestError("deadline_seconds must be a number")
        documents.check_deadline(float(deadline_seconds))
        if idempotency_key is None:
            idempotency_key = documents.generate_idempotency_key()
        elif not isinstance(idempotency_key, str):
            raise InvalidRequestError("idempotency_key must be text")
        check_count(len(idempotency_key), "the length of idempotency_key", 200)
        check_prose(idempotency_key, "idempotency_key")
        revocations = self.credentials.revocations
        arguments: dict[documents.RunField, object] = {"datasets": datasets, "epsilon": epsilon}
        return RunDocument(
            researcher=self.name,
            request_id=request_id,
            idempotency_key=idempotency_key,
            parameters={},
            datasets=tuple(sorted(datasets or ())),
            epsilon=0 if epsilon is None else parse_epsilon(epsilon),
            deadline_milliseconds=round(float(deadline_seconds) * 1000),
            partial_key=partial_key,
            defaults=tuple(name for name, value in arguments.items() if value is None),
            revocation_digest=compute_revocation_digest(revocations.serial_numbers),
        )

    async def _complete_run(
        self, run: RunDocument, parameters: Mapping[str, object]
    ) -> RunDocument:
        _, limits = await self._load_request(run.request_id)
        encoded = encode_parameters(limits.request.draft.statistic.parameters, parameters)
        run = limits.fill_defaults(msgspec.structs.replace(run, parameters=encoded))
        if limits.request.draft.catalog:
            run = replace(run, has_own_key=True)
            run = replace(run, partial_key=self._get_run_key(run).public_key().public_bytes_raw())
        limits.check_run(run)
        return run

    async def check_run(
        self, request_id: str, parameters: Mapping[str, object] | None = None
    ) -> list[str]:
        """Return a warning for each text in parameters that no code matches. It spends nothing.

        Like submit_run, raise InvalidRequestError if no text of a condition matches, or if
        the parameters leave a range empty.
        """
        draft = (await self.get_request(request_id)).document.draft
        encoded = encode_parameters(draft.statistic.own_parameters, parameters or {})
        return await self._check_texts(draft.statistic, draft.datasets, encoded, True)

    async def _check_texts(
        self,
        statistic: Statistic,
        datasets: Sequence[str],
        parameters: EncodedParameters,
        lists_warnings: bool = False,
    ) -> list[str]:
        from riverbend.client.run_checks import check_run_texts

        statuses = await self.call_hub(hub_calls.ListDatasets(list(datasets)))
        schemas = {status.budget.dataset: status.schema for status in statuses}
        # Several threads would take the interpreter from the event loop, and gain nothing.
        async with self._text_check_lock:
            arguments = statistic, schemas, parameters, lists_warnings
            return await asyncio.to_thread(check_run_texts, *arguments)

    async def _submit_run(
        self,
        run: RunDocument,
        parameters: Mapping[str, object],
        started_at: float,
        is_key_new: bool,
        min_contributors: int,
    ) -> hub_calls.RunStatus:
        """Fetch an unknown request beside the submission, which saves a round trip."""
        if run.request_id not in self._requests:
            self._start_fetch(run.request_id)
            # The hub refuses every copy of an invalid run. The request then gives the canonical
            # encoding, or the precise error.
            try:
                encoded, non_text_names = guess_encoding(parameters)
                guess = msgspec.structs.replace(run, parameters=encoded)
                return await self._send_run(
                    guess,
                    started_at,
                    is_key_new,
                    non_text_names,
                    is_unchecked=True,
                    min_contributors=min_contributors,
                )
            except InvalidRequestError:
                pass
        run = await self._complete_run(run, parameters)
        request = await self.get_request_document(run.request_id)
        try:
            statistic = request.draft.statistic
            refuse_empty_ranges(request.parameter_ranges or (), statistic, run.parameters)
            if request.needs_compilation:
                await self._check_texts(statistic, run.datasets, run.parameters)
        except InvalidRequestError:
            # A used idempotency key still returns its run.
            if is_key_new or not await self._is_run_admitted(run):
                raise
        if request.draft.catalog:
            # The clock orders the run after those that the hub has lost.
            last_number = await self._find_last_catalog_number(run.request_id)
            run = replace(run, catalog_number=max(last_number + 1, time.time_ns() // 10**6))
        return await self._send_run(run, started_at, is_key_new, min_contributors=min_contributors)

    async def _find_last_catalog_number(self, request_id: str) -> int:
        """The hub can have lost a run and kept its publication, or the reverse."""
        rows = await self.call_hub(ListCatalogs(request_id, allows_omissions=True))
        numbers = [decode(row.catalog.payload, CatalogDocument).number for row in rows]
        async for run in self._iterate_runs(request_id, None, sys.maxsize):
            numbers.append(decode(run.run, RunDocument).catalog_number)
        return max((number or 0 for number in numbers), default=0)

    async def submit_run(
        self,
        request_id: str,
        parameters: Mapping[str, object] | None = None,
        datasets: Sequence[str] | None = None,
        epsilon: Epsilon | None = None,
        deadline_seconds: float = DEFAULT_DEADLINE_SECONDS,
        idempotency_key: str | None = None,
        *,
        reuse: bool | None = None,
        margin: "Margin | None" = None,
        min_contributors: MinContributors = None,
        _is_key_new: bool = False,
    ) -> models.Run:
        """Start a run. Repeating a call with the same idempotency_key costs nothing.

        With reuse, each hospital answers from the values that it has released for an equal run,
        and is charged only for what they lack. It is the default for a shared request.

        If a responsive hospital cannot pay, ConflictError is raised and nobody is charged. With
        min_contributors, the run proceeds if that many can pay. "all" also refuses it if a hospital
        is silent or has revoked the request.

        margin, in place of epsilon, pays the least for that 95% noise margin (see quote_margin). If
        that is more than a run may spend now, UnaffordableMarginError states the best margin.

        _is_key_new is for a command that has just generated the key, in order to print it.
        """
        self._require_role("run requests", "researcher")
        started_at, min_count = time.monotonic(), encode_min_contributors(min_contributors)
        request_id = await self.resolve_id("request", request_id)
        quote = None
        if margin is not None:
            if epsilon is not None:
                raise InvalidRequestError("give either epsilon or margin, not both")
            quote = await self.quote_margin(request_id, margin, datasets)
            epsilon = quote.epsilon
        document = self._build_run(
            request_id, parameters, datasets, epsilon, deadline_seconds, idempotency_key
        )
        if reuse is not None:
            if not isinstance(reuse, bool):
                raise InvalidRequestError(f"reuse must be True or False, got {quote_value(reuse)}")
            document = replace(document, reuse="allowed" if reuse else "never")
        run_id, is_key_new = document.compute_id(), _is_key_new or idempotency_key is None
        if quote:
            max_epsilon = (await self.get_request_document(request_id)).draft.epsilon
            if not is_key_new and margin is not None:
                if document.epsilon > max_epsilon:
                    # An earlier call may have had fewer active hospitals, and so a lower quote.
                    await self.refuse_attempts(request_id, document.idempotency_key, datasets)
                document = await self._restore_quoted_epsilon(document, margin)
            if document.epsilon > max_epsilon:
                raise quote.build_error()
        if not is_key_new and (binding := self._store.load_binding(run_id)):
            await self._check_question(document, parameters, binding)
            return await self.resume_run(binding.run_id)
        # No submission follows, since the hub can lose the result again and compute another.
        if idempotency_key is not None and (record := await self._return_stored_run(run_id)):
            # A read by the key's run id has stored the check that binds it.
            if binding := self._read_binding(run_id, build_status(record)):
                await self._check_question(document, parameters, binding)
                return await self.resume_run(binding.run_id)
            fingerprint = decode(record.run.payload, RunDocument).compute_fingerprint()
            await self._check_question(document, parameters, KeyBinding(run_id, fingerprint))
            return read_run(run_id, build_status(record))
        argument = f"idempotency_key={document.idempotency_key!r} (run {run_id})"
        with advise_repetition(argument, is_atomic=True):
            try:
                arguments = document, parameters or {}, started_at, is_key_new, min_count
                status = await self._submit_run(*arguments)
            except BallotRefusalError as refusal:
                is_limited = not set(LIMIT_REASONS).isdisjoint(refusal.reasons.values())
                if quote and is_limited and not quote.is_affordable:
                    raise quote.build_error() from None
                raise await self._explain_refusal(refusal) from None
        # A client that makes only one run would not recover the cost of a second handshake.
        if self._has_submitted_run:
            self._hub.prefer_address(status.preferred_address)
        self._has_submitted_run = True
        with advise_repetition(argument):
            if not is_key_new and (binding := self._read_binding(run_id, status)):
                await self._check_question(document, parameters, binding)
                return await self.resume_run(binding.run_id)
            return await self._show_run(run_id, status)

    def _read_binding(self, run_id: str, status: hub_calls.RunStatus) -> KeyBinding | None:
        """Return and store the binding of a key, if bind_key has submitted the run of status."""
        run = decode(status.run.payload, RunDocument)
        if not run.bound_run_id:
            return None
        signer = self.credentials.verifier.verify("run", documents.extract_signed_part(status.run))
        if signer.name != self.name or run.compute_id() != run_id:
            raise PermissionDeniedError(f"{self.name} did not sign run {run_id}")
        binding = KeyBinding(run.bound_run_id, run.compute_fingerprint())
        self._store.save_binding(run_id, binding)
        return binding

    async def _check_question(
        self, run: RunDocument, parameters: Mapping[str, object] | None, binding: KeyBinding
    ) -> None:
        run = await self._complete_run(run, parameters or {})
        if run.compute_fingerprint() != binding.fingerprint:
            raise ConflictError(
                f"the idempotency_key already names run {binding.run_id}, whose stored result has "
                "other parameters, datasets or epsilon"
            )

    async def bind_key(
        self,
        idempotency_key: str,
        run: models.Run,
        parameters: Mapping[str, object] | None = None,
        datasets: Sequence[str] | None = None,
        *,
        _is_key_new: bool = False,
    ) -> None:
        """Make an unused key name run, which find_earlier_run gave for parameters and datasets.

        The hub stores the binding as a check, which no hospital debits. _is_key_new is for a key
        that can never have named a run with a debit.
        """
        question = self._build_run(
            run.request_id, parameters, datasets, run.epsilon, idempotency_key=idempotency_key
        )
        question = await self._complete_run(question, parameters or {})
        check = replace(question, is_check=run.id, deadline_milliseconds=1)
        status = await self._send_run(check, time.monotonic(), _is_key_new)
        binding = self._read_binding(check.compute_id(), status)
        if not binding or binding.run_id != run.id:
            raise ConflictError(
                "the idempotency_key already names another run. Nothing was charged"
            )

    async def quote_margin(
        self, request_id: str, margin: "Margin", datasets: Sequence[str] | None = None
    ) -> "MarginQuote":
        """Return the least epsilon for margin, and the best margins that are affordable now.

        margin is the 95% noise margin of every count and sum, or a dict of them by output column.
        It spends nothing.
        """
        from riverbend.client.accuracy_plans import quote_margin

        request_id = await self.resolve_id("request", request_id)
        request = await self.get_request_document(request_id)
        limit = await self.find_epsilon_limit(request_id, datasets)
        return quote_margin(request.release, limit.owner_count, margin, limit)

    async def _list_earlier_quotes(
        self,
        request_id: str,
        margin: "Margin",
        datasets: Sequence[str] | None,
        min_count: int | None = None,
    ) -> list[Decimal]:
        """Return margin's epsilon for min_count datasets or more: by default, more than today's."""
        from riverbend.client.accuracy_plans import EpsilonLimit, quote_margin

        request = await self.get_request_document(request_id)
        names = request.draft.datasets if datasets is None else parse_dataset_names(datasets)
        min_count = min_count or len(await self._list_active_datasets(request_id, names)) + 1
        return [
            quote_margin(request.release, count, margin, EpsilonLimit(0, "")).epsilon
            for count in range(min_count, len(names) + 1)
        ]

    async def _restore_quoted_epsilon(self, run: RunDocument, margin: "Margin") -> RunDocument:
        """Return run with the epsilon that its key got for margin with other active hospitals."""
        if await self.is_key_used(run.request_id, run.idempotency_key):
            binding = self._store.load_binding(run.compute_id())
            epsilon = (await self.get_run(binding.run_id if binding else run.compute_id())).epsilon
            arguments = run.request_id, margin, run.datasets or None, 1
            is_changed = parse_epsilon(epsilon) != run.epsilon
            if is_changed and epsilon in await self._list_earlier_quotes(*arguments):
                return replace(run, epsilon=parse_epsilon(epsilon))
        return run

    async def find_epsilon_limit(
        self, request_id: str, datasets: Sequence[str] | None = None
    ) -> "EpsilonLimit":
        """Return the largest epsilon whose full price each approving dataset can pay now."""
        from riverbend.client.accuracy_plans import find_epsilon_limit

        pricing = await self._load_pricing(
            request_id := await self.resolve_id("request", request_id)
        )
        names = await self._list_active_datasets(request_id, datasets)
        limit = find_epsilon_limit(pricing, await self._list_budgets(names))
        return replace(limit, owner_count=max(len(names), 1))

    async def is_key_used(self, request_id: str, idempotency_key: str) -> bool:
        """Tell whether one has a run of the request with idempotency_key."""
        request_id = await self.resolve_id("request", request_id)
        run = self._build_run(request_id, None, None, None, idempotency_key=idempotency_key)
        if self._store.load_record(run_id := run.compute_id()) or self._store.load_binding(run_id):
            return True
        async for row in self._iterate_runs(request_id, None, sys.maxsize, True, with_checks=True):
            if row.id == run_id:
                return True
        return False

    async def refuse_attempts(
        self, request_id: str, idempotency_key: str, datasets: Sequence[str] | None
    ) -> bool:
        """Make a refusal hold for the earlier submissions of a key, unless one was admitted.

        Return False in that case.
        """
        if datasets is None:
            datasets = (await self.get_request_document(request_id)).draft.datasets
        run = self._build_run(request_id, None, datasets, None, idempotency_key=idempotency_key)
        return not await self._is_run_admitted(run)

    async def find_earlier_run(
        self,
        request_id: str,
        parameters: Mapping[str, object] | None = None,
        datasets: Sequence[str] | None = None,
        epsilon: Epsilon | None = None,
        *,
        margin: "Margin | None" = None,
        _is_retry: bool = False,
    ) -> models.Run | None:
        """Return one's latest run of this question on today's data. Its result is free.

        No run counts that has failed, or that a hospital answered before its latest import. An
        incomplete run is returned only if there is no other. A run of more datasets counts if
        exactly the given ones contributed to it. _is_retry is for a caller that repeats an
        incomplete run, and does not read it.
        """
        request_id = await self.resolve_id("request", request_id)
        if margin is None:
            return await self._find_equal_run(request_id, parameters, datasets, epsilon, _is_retry)
        quote = await self.quote_margin(request_id, margin, datasets)
        max_epsilon = (await self.get_request_document(request_id)).draft.epsilon
        runs = [
            await self._find_equal_run(request_id, parameters, datasets, item, _is_retry)
            for item in (
                quote.epsilon,
                *await self._list_earlier_quotes(request_id, margin, datasets),
            )
            if parse_epsilon(item) <= max_epsilon
        ]
        return min(filter(None, runs), key=lambda run: run.state == "incomplete", default=None)

    async def _find_equal_run(
        self,
        request_id: str,
        parameters: Mapping[str, object] | None,
        datasets: Sequence[str] | None,
        epsilon: Epsilon | None,
        is_retry: bool,
    ) -> models.Run | None:
        question = self._build_run(request_id, parameters, datasets, epsilon)
        question = await self._complete_run(question, parameters or {})
        incomplete_run = None
        async for row, earlier in self._scan_similar_runs(question):
            is_equal = earlier.datasets == question.datasets and row.state != "failed"
            is_wider = row.state == "incomplete" and set(earlier.datasets) > set(question.datasets)
            if not (is_equal or is_wider):
                continue
            status = await self.call_hub(hub_calls.GetRunStatus(row.id, omits_partials=True))
            publication_ids = list_publication_ids(status)
            if is_wider and publication_ids.keys() != set(question.datasets):
                continue
            if not await self._are_publications_current(publication_ids):
                # After a restore of the hub, a later run can follow in the list.
                continue
            run = await self._show_run(row.id, status)
            if is_wider or run.state not in ("incomplete", "failed"):
                return run
            if run.state == "incomplete":
                incomplete_run = incomplete_run or run
        return incomplete_run

    async def is_run_current(self, run_id: str) -> bool:
        """Tell whether a run has contributors, and none of them has imported since."""
        status = await self.call_hub(hub_calls.GetRunStatus(run_id, omits_partials=True))
        publication_ids = list_publication_ids(status)
        return bool(publication_ids) and await self._are_publications_current(publication_ids)

    async def _are_publications_current(self, publication_ids: dict[str, str]) -> bool:
        """A removed hospital's dataset is not listed, and has no newer publication."""
        statuses = await self.call_hub(hub_calls.ListDatasets(list(publication_ids)))
        return all(publication_ids[item.budget.dataset] == item.publication_id for item in statuses)

    async def _scan_similar_runs(
        self, question: RunDocument
    ) -> AsyncIterator[tuple[hub_calls.RunRow, RunDocument]]:
        """Yield one's runs that differ from question in their datasets at most, newest first."""
        fingerprint = question.compute_fingerprint()
        async for row in self._iterate_runs(question.request_id, None, sys.maxsize, True):
            earlier = decode(row.run, RunDocument)
            comparable = msgspec.structs.replace(earlier, datasets=question.datasets)
            if comparable.compute_fingerprint() == fingerprint:
                yield row, earlier

    async def _iterate_runs(
        self,
        request_id: str | None,
        before: str | None,
        limit: int,
        allows_omissions: bool = False,
        with_checks: bool = False,
    ) -> AsyncIterator[hub_calls.RunRow]:
        """Yield up to limit of one's runs, newest first. with_checks adds those with is_check."""
        while limit > 0:
            call = hub_calls.ListRuns(
                request_id, None, before, min(limit, _RUN_PAGE_SIZE), allows_omissions
            )
            page = await self.call_hub(call)
            rows = [
                row for row in page.rows if with_checks or not decode(row.run, RunDocument).is_check
            ]
            for row in rows:
                yield row
            if not page.last_id:
                return
            before, limit = page.last_id, limit - len(rows)

    async def list_runs(
        self,
        *,
        request_id: str | None = None,
        before: str | None = None,
        limit: int = 1000,
        allow_omissions: bool = False,
    ) -> list[models.Run]:
        """Return one's runs, newest first. before and allow_omissions are as in list_requests."""
        check_count(limit, "limit", hub_calls.MAX_PAGE_SIZE)
        request_id = request_id and await self.resolve_id("request", request_id)
        before = before and await self.resolve_id("run", before)
        rows = self._iterate_runs(request_id, before, limit, allow_omissions)
        return models.ModelList(
            [models.build_run(row.id, decode(row.run, RunDocument), row) async for row in rows]
        )
