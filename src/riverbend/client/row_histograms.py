"""Submits and finds the catalogs of rows per patient, and applies them to results and checks."""

import asyncio
import contextlib
import datetime
import functools
import time
from collections.abc import Sequence
from decimal import Decimal
from typing import TYPE_CHECKING, NamedTuple

from msgspec.structs import replace

from riverbend.aggregator.margins import TotalNoise
from riverbend.aggregator.row_histogram import RowHistogram, build_row_histogram
from riverbend.client import models, row_limits
from riverbend.client.catalogs import CatalogClient
from riverbend.client.library import choose_epsilon
from riverbend.client.result import Result
from riverbend.client.run_reader import list_contributor_publications
from riverbend.model.request_file import RequestSource, parse_dataset_names
from riverbend.model.schema import Schema
from riverbend.privacy.sensitivity import compute_noise_scales
from riverbend.protocol.catalogs import CatalogDocument, CatalogRow, ListCatalogs
from riverbend.protocol.closures import DELIVERED
from riverbend.protocol.documents import RequestDocument, get_owner
from riverbend.protocol.encoding import decode
from riverbend.protocol.hub_calls import RunStatus
from riverbend.system.errors import InvalidRequestError, RiverbendError
from riverbend.system.futures import discard_outcome
from riverbend.system.text import quote_value

if TYPE_CHECKING:
    from riverbend.client.estimates import RequestCheck

_BUDGET_SHARE = Decimal("0.02")
# A burst of results shares one listing of the catalogs.
_CACHE_SECONDS = 5.0
# Reading a stored result needs no hub, so the listing may delay it by only this much.
_LISTING_TIMEOUT_SECONDS = 1.0


class _DatasetHistogram(NamedTuple):
    """One dataset's noised patient counts, and the import that they describe."""

    values: list[int]
    noise_scale: float
    is_gaussian: bool
    publication_id: str
    computed_at: datetime.datetime
    schemas: tuple[Schema, ...]


def _add_histograms(parts: Sequence[_DatasetHistogram]) -> RowHistogram:
    # Beside Laplace noise, a Gaussian sigma counts as a Laplace scale, whose tails are heavier.
    is_gaussian = all(part.is_gaussian for part in parts)
    noise = TotalNoise.from_scales(is_gaussian, [part.noise_scale for part in parts])
    totals = list(map(sum, zip(*(part.values for part in parts), strict=True)))
    return build_row_histogram(
        totals, noise, row_limits.get_max_rows(schema for part in parts for schema in part.schemas)
    )


class RowHistogramClient(CatalogClient):
    """A researcher's calls, with those that use the published row histograms."""

    _lookup: asyncio.Task[dict[str, _DatasetHistogram]] | None = None
    _lookup_time = 0.0

    async def close(self) -> None:
        """Close every connection."""
        if self._lookup:
            self._lookup.cancel()
        await super().close()

    async def submit_row_histogram(
        self, datasets: Sequence[str] | None = None
    ) -> list[models.Request]:
        """Submit the catalog of rows per patient for datasets, by default all.

        Datasets with other tables get their own request. A run takes 2% of the least budget.
        """
        datasets = None if datasets is None else parse_dataset_names(datasets)
        found = await self.list_datasets(datasets)
        if missing_names := set(datasets or ()).difference(item.name for item in found):
            raise InvalidRequestError(f"unknown dataset {quote_value(min(missing_names))}")
        if not found:
            raise InvalidRequestError("no hospital has published a dataset")
        # A request has at most one dataset of each owner.
        groups: dict[tuple[str, str], list[models.Dataset]] = {}
        for item in found:
            key = row_limits.build_histogram_sql(item.schema), item.name.partition("/")[2]
            groups.setdefault(key, []).append(item)
        requests: list[models.Request] = models.ModelList()
        for (sql, _), items in groups.items():
            source = row_limits.build_histogram_request(sql)
            source["datasets"] = [item.name for item in items]
            source["epsilon"] = choose_epsilon(items, _BUDGET_SHARE)
            if all(item.budget.accountant == "zcdp" for item in items):
                source["noise"] = "gaussian"
            requests.append(await self.submit_request(source))
        return requests

    async def check_request(self, source: RequestSource) -> "RequestCheck":
        """Return the cost and expected error of a request file or dict. It spends nothing."""
        check = await super().check_request(source)
        # A model's SQL gives one row for each patient.
        if check.cohort_size or not row_limits.can_cut_off_rows(check.release):
            return check
        found, histogram = await self._fetch_histograms(), None
        if all(name in found for name in check.datasets):
            draft, schemas = await self._load_draft(source)
            stored = _add_histograms([found[name] for name in check.datasets])
            arguments = stored, draft.statistic, schemas.values()
            histogram = await asyncio.to_thread(row_limits.convert_histogram, *arguments)
        limit, advice = row_limits.advise_row_limit(check.release, histogram)
        return replace(check, advised_max_rows=limit, row_limit_advice=advice)

    def _prepare_result(self, run_id: str, request: RequestDocument) -> None:
        """Look for histograms while the run executes, so that its result does not wait for them."""
        if row_limits.can_cut_off_rows(request.release):
            self._start_lookup(run_id)

    async def _build_result(self, run_id: str, status: RunStatus) -> Result:
        lookup = self._lookup if run_id in self._own_run_ids else None
        result = await super()._build_result(run_id, status)
        if result.is_published:
            self._lookup_time = 0
        if not (result.contributors and row_limits.can_cut_off_rows(result.release)):
            return result
        found = await asyncio.shield(lookup or self._start_lookup())
        publication_ids = list_contributor_publications(status) if found else {}
        parts = [
            found[name]
            for name in result.run.datasets
            # A later import can have patients of any size.
            if name in found and found[name].publication_id == publication_ids.get(get_owner(name))
        ]
        if len(parts) == len(result.contributors):
            schemas = {schema for part in parts for schema in part.schemas}
            arguments = _add_histograms(parts), result.request.draft.statistic, schemas
            result.load_row_histogram = functools.partial(row_limits.convert_histogram, *arguments)
        return result

    def _start_lookup(
        self, run_id: str | None = None
    ) -> asyncio.Task[dict[str, _DatasetHistogram]]:
        is_expired = time.monotonic() > self._lookup_time + _CACHE_SECONDS
        if not self._lookup or (is_expired and self._lookup.done()):
            self._lookup = asyncio.create_task(self._fetch_histograms(run_id))
            self._lookup.add_done_callback(discard_outcome)
            self._lookup_time = time.monotonic()
        return self._lookup

    async def _fetch_histograms(self, run_id: str | None = None) -> dict[str, _DatasetHistogram]:
        """Return the latest histogram of each dataset that the hub serves at once."""
        try:
            rows = await self._hub.call(ListCatalogs(None, True, run_id), _LISTING_TIMEOUT_SECONDS)
        except RiverbendError:
            return {}
        pairs: list[tuple[str, _DatasetHistogram]] = []
        for row in (row for row in rows if row.title == row_limits.HISTOGRAM_TITLE):
            with contextlib.suppress(RiverbendError):
                pairs += (await self._load_histograms(row)).items()
        return dict(sorted(pairs, key=lambda pair: pair[1].computed_at))

    async def _load_histograms(self, row: CatalogRow) -> dict[str, _DatasetHistogram]:
        """Return the served histograms of a catalog by dataset, or {} if it has other SQL."""
        request_id = decode(row.catalog.payload, CatalogDocument).request_id
        release = (await self.get_request_document(request_id)).release
        if not row_limits.has_histogram_bins(release):
            return {}
        async with self._load_lock:
            cells, answers = await self._load_cells(row, None)
        schemas = cells.schemas
        if set(map(row_limits.build_histogram_sql, schemas)) != {cells.request.draft.statistic.sql}:
            return {}
        return {
            name: _DatasetHistogram(
                cells.partials[owner].values.tolist(),
                compute_noise_scales(release, cells.partials[owner].epsilon)[0][0],
                release.is_gaussian,
                cells.publication_ids[owner],
                cells.run.submitted_at,
                schemas,
            )
            for name in cells.run.datasets
            if answers[owner := get_owner(name)] == DELIVERED
        }
