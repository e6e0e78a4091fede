"""Publishes one's own catalogs, and loads and queries anyone's."""

import asyncio
import contextlib
import datetime
import functools
import logging
import time
from collections.abc import Mapping, Sequence
from typing import TYPE_CHECKING

import msgspec

from riverbend.aggregator.verification import verify_draws, verify_partial
from riverbend.client import models
from riverbend.client.margin_steps import find_previous_step_id
from riverbend.client.researcher import Epsilon, ResearcherClient
from riverbend.client.result import Result
from riverbend.client.run_reader import list_contributor_publications, read_run
from riverbend.model.request_file import parse_dataset_names
from riverbend.model.statistic import EncodedParameters
from riverbend.protocol import catalogs
from riverbend.protocol.catalogs import CatalogDocument, CatalogRow, GetCatalogRun
from riverbend.protocol.closures import DELIVERED, decode_closure
from riverbend.protocol.documents import RunDocument, extract_signed_part, get_owner
from riverbend.protocol.encoding import Signed, decode, encode
from riverbend.protocol.envelope import open_envelope
from riverbend.protocol.hub_calls import GetRunStatus, ListDatasets, RunStatus
from riverbend.protocol.values import Draw, merge_draws
from riverbend.system.caches import LruCache
from riverbend.system.errors import (
    ConflictError,
    InvalidRequestError,
    NotFoundError,
    PermissionDeniedError,
    RiverbendError,
    UnavailableError,
)
from riverbend.system.futures import call_in_daemon_thread
from riverbend.system.text import quote_value

if TYPE_CHECKING:
    from riverbend.client.catalog_cells import CatalogCells, CatalogResult

_logger = logging.getLogger(__name__)
_MAX_CACHED_BYTES = 512 * 2**20
# Reading a stored result needs no hub, so its publication may delay it by only this much.
_PUBLICATION_TIMEOUT_SECONDS = 5.0
_MAX_LOAD_ATTEMPT_COUNT = 3


class CatalogSummary(msgspec.Struct, frozen=True, kw_only=True):
    """A published catalog. id is its request's, and datasets are those whose cells are served."""

    id: str
    title: str
    purpose: str
    author: str
    run_id: str
    computed_at: datetime.datetime
    parameters: EncodedParameters
    columns: list[str]
    datasets: list[str]


def _list_answers(row: CatalogRow, run: models.Run, datasets: Sequence[str]) -> dict[str, str]:
    """Return DELIVERED for each of datasets whose cells are served, or else the reason."""
    return {
        name: run.owners.get(get_owner(name), "not_asked") if consent == "approved" else consent
        for name in datasets
        if (consent := row.consents.get(name) or "unknown")
    }


def _build_run_call(catalog: CatalogDocument, datasets: list[str]) -> GetCatalogRun:
    return GetCatalogRun(catalog.request_id, catalog.run_id, catalog.generation, datasets)


class CatalogClient(ResearcherClient):
    """A researcher's calls, with those of catalogs."""

    @functools.cached_property
    def _cells(self) -> "LruCache[CatalogDocument, CatalogCells]":
        return LruCache(_MAX_CACHED_BYTES)

    @functools.cached_property
    def _load_lock(self) -> asyncio.Lock:
        return asyncio.Lock()

    async def _build_result(self, run_id: str, status: RunStatus) -> Result:
        """Publish the key of a catalog's closed run. A later read repeats a failed attempt."""
        result = await super()._build_result(run_id, status)
        if not (result.request.draft.catalog and result.contributors and status.closure):
            return result
        run = decode(status.run.payload, RunDocument)
        if not run.has_own_key:
            return result
        self.credentials.verifier.verify("closure", status.closure)
        closure = decode_closure(status.closure, status.run)
        catalog = CatalogDocument(
            request_id=run.request_id,
            run_id=run_id,
            generation=closure.generation,
            admitted_at=closure.admitted_at,
            private_key=self._get_run_key(run).private_bytes_raw(),
            number=run.catalog_number,
        )
        call = catalogs.PublishCatalog(self.credentials.sign("catalog", encode(catalog)))
        try:
            result._is_discarded_step = await self._is_discarded_step(run, result)
            if not result._is_discarded_step:
                await self._hub.call(call, _PUBLICATION_TIMEOUT_SECONDS)
                result.is_published = True
                result._is_replaced = await self._is_replaced(run)
        except RiverbendError as error:
            _logger.warning("the publication of run %s is not confirmed: %s", run_id, error)
        return result

    async def _is_replaced(self, run: RunDocument) -> bool:
        """Tell whether the catalog's readers get the cells of a later run."""
        rows = await self.call_hub(catalogs.ListCatalogs(run.request_id, allows_omissions=True))
        numbers = [decode(row.catalog.payload, CatalogDocument).number or 0 for row in rows]
        return max(numbers, default=0) > (run.catalog_number or 0)

    async def _find_equal_run(
        self,
        request_id: str,
        parameters: Mapping[str, object] | None,
        datasets: Sequence[str] | None,
        epsilon: Epsilon | None,
        is_retry: bool,
    ) -> models.Run | None:
        """A replaced run of a catalog does not count, since reading it publishes nothing."""
        run = await super()._find_equal_run(request_id, parameters, datasets, epsilon, is_retry)
        if is_retry and run and run.state == "incomplete":
            return run
        if not (run and (await self.get_request_document(request_id)).draft.catalog):
            return run
        status = await self.call_hub(GetRunStatus(run.id, omits_partials=True))
        return None if await self._is_replaced(decode(status.run.payload, RunDocument)) else run

    async def _is_discarded_step(self, run: RunDocument, result: Result) -> bool:
        """A relative margin returns the previous step if run lacks one of its contributors."""
        if result.excluded and (previous_id := find_previous_step_id(run)):
            with contextlib.suppress(NotFoundError):
                answers = (await self.get_run(previous_id)).owners
                return DELIVERED in map(answers.get, result.excluded)
        return False

    async def list_catalogs(self, *, allow_omissions: bool = False) -> list[CatalogSummary]:
        """Return the published catalogs that the profile may query, newest first.

        allow_omissions is as in list_requests.
        """
        rows = await self.call_hub(catalogs.ListCatalogs(None, allow_omissions))
        return models.ModelList(await asyncio.gather(*map(self._summarize_catalog, rows)))

    async def get_catalog(self, request_id: str) -> CatalogSummary:
        """Return one published catalog."""
        return await self._summarize_catalog(await self._fetch_row(request_id))

    async def query_catalog(
        self,
        request_id: str,
        sql: str,
        datasets: Sequence[str] | None = None,
        *,
        by_hospital: bool = False,
    ) -> "CatalogResult":
        """Evaluate sql over the table `cells`: a catalog's latest result. It spends nothing.

        The cells are added up over datasets, by default all. They are downloaded once, and each
        call asks the hub only for the latest run and for revocations.
        """
        from riverbend.client.catalog_cells import CatalogResult

        if not isinstance(sql, str):
            raise InvalidRequestError(f"sql must be text, got {quote_value(sql)}")
        sql = sql.replace("\r\n", "\n")
        names = None if datasets is None else sorted(parse_dataset_names(datasets))
        for _ in range(_MAX_LOAD_ATTEMPT_COUNT):
            row = await self._fetch_row(request_id)
            try:
                async with self._load_lock:
                    cells, answers = await self._load_cells(row, names)
            except ConflictError as error:
                if str(error) != catalogs.STALE_CATALOG_MESSAGE:
                    raise
            else:
                evaluate = functools.partial(CatalogResult, cells, sql, answers, by_hospital)
                return await call_in_daemon_thread(evaluate)
        raise UnavailableError(catalogs.STALE_CATALOG_MESSAGE)

    async def _fetch_row(self, request_id: str) -> CatalogRow:
        request_id = await self.resolve_id("request", request_id)
        rows = await self.call_hub(catalogs.ListCatalogs(request_id))
        if [decode(row.catalog.payload, CatalogDocument).request_id for row in rows] != [
            request_id
        ]:
            raise PermissionDeniedError(f"the hub's reply does not describe catalog {request_id}")
        return rows[0]

    async def _fetch_run(self, row: CatalogRow) -> tuple[models.Run, RunStatus]:
        """Return the run of row without partials, if the author signed both, and it has closed."""
        catalog, verifier = decode(row.catalog.payload, CatalogDocument), self.credentials.verifier
        status, (_, limits) = await asyncio.gather(
            self.call_hub(_build_run_call(catalog, [])), self._load_request(catalog.request_id)
        )
        run = read_run(catalog.run_id, status)
        signers = (
            verifier.verify("catalog", row.catalog),
            verifier.verify("run", extract_signed_part(status.run)),
        )
        closure = status.closure and decode_closure(status.closure, status.run)
        if (
            not (status.closure and closure)
            or (closure.generation, closure.answers) != (catalog.generation, status.answers)
            or run.request_id != catalog.request_id
            or {signer.name for signer in signers} != {limits.request.author}
        ):
            raise PermissionDeniedError(f"run {run.id} is no result of the catalog's author")
        verifier.verify("closure", status.closure)
        limits.check_run(decode(status.run.payload, RunDocument))
        return run, status

    async def _summarize_catalog(self, row: CatalogRow) -> CatalogSummary:
        run, _ = await self._fetch_run(row)
        request = await self.get_request_document(run.request_id)
        answers = _list_answers(row, run, run.datasets)
        return CatalogSummary(
            id=run.request_id,
            title=request.draft.title,
            purpose=request.draft.purpose,
            author=request.author,
            run_id=run.id,
            computed_at=run.submitted_at,
            parameters=run.parameters,
            columns=[column.name for column in request.release.columns],
            datasets=[name for name, answer in answers.items() if answer == DELIVERED],
        )

    async def _create_cells(self, row: CatalogRow) -> "CatalogCells":
        from riverbend.client.catalog_cells import CatalogCells
        from riverbend.query.cell_queries import analyze_catalog_keys

        run, status = await self._fetch_run(row)
        request = await self.get_request_document(run.request_id)
        call = ListDatasets(list(run.datasets), allows_omissions=True)
        schemas = tuple(dict.fromkeys(item.schema for item in await self.call_hub(call)))
        statistic, table = request.draft.statistic, request.release.tables[0]
        keys = await asyncio.to_thread(analyze_catalog_keys, statistic, table, schemas)
        cells = CatalogCells(request, run, status.run, keys)
        cells.publication_ids, cells.schemas = list_contributor_publications(status), schemas
        return cells

    async def _load_cells(
        self, row: CatalogRow, datasets: Sequence[str] | None
    ) -> "tuple[CatalogCells, dict[str, str]]":
        """Return the cells with every served partial of datasets, and each hospital's answer."""
        catalog = decode(row.catalog.payload, CatalogDocument)
        if (cells := self._cells.find_value(catalog)) is None:
            cells = await self._create_cells(row)
            byte_count = 8 * cells.request.release.value_count * len(cells.run.datasets)
            self._cells.store_value(catalog, cells, byte_count)
        datasets = cells.request.draft.datasets if datasets is None else datasets
        if unknown_names := set(datasets).difference(cells.request.draft.datasets):
            raise InvalidRequestError(
                f"dataset {quote_value(min(unknown_names))} is not one of the catalog's datasets"
            )
        if not datasets:
            raise InvalidRequestError("datasets must list at least one dataset")
        answers = _list_answers(row, cells.run, datasets)
        served_names = [name for name, answer in answers.items() if answer == DELIVERED]
        if names := [name for name in served_names if get_owner(name) not in cells.partials]:
            call, started_at = _build_run_call(catalog, names), time.monotonic()
            status = await self._hub.call(call, self._timeout_seconds)
            # A revocation is judged by the verified run, whatever this reply has.
            status = msgspec.structs.replace(status, run=cells.signed_run)
            await self._check_signers(call, status, time.monotonic() - started_at)
            partials = dict(zip(cells.run.datasets, status.partials, strict=False))
            for name in names:
                owner = get_owner(name)
                cells.add_partial(
                    owner, self._open_partial(catalog, cells, owner, partials.get(name))
                )
        return cells, {get_owner(name): answer for name, answer in answers.items()}

    def _open_partial(
        self, catalog: CatalogDocument, cells: "CatalogCells", owner: str, encoded: bytes | None
    ) -> Draw:
        if encoded is None:
            raise PermissionDeniedError(f"the hub's reply lacks the partial of {owner}")
        run, verifier = cells.signed_run, self.credentials.verifier
        partial = verify_partial(verifier, decode(encoded, Signed), owner, run)
        plaintext = open_envelope(partial, catalog.load_key())
        document = decode(run.payload, RunDocument)
        return merge_draws(verify_draws(plaintext, partial, cells.request.release, document))
