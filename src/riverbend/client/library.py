"""Submits the starter library, and lists the requests that every researcher may run."""

import bisect
import importlib.resources
from collections.abc import Sequence
from decimal import Decimal

from riverbend.client import models
from riverbend.client.researcher import ResearcherClient
from riverbend.model.request_file import parse_dataset_names, parse_request_text
from riverbend.protocol.hub_calls import MAX_PAGE_SIZE
from riverbend.system.errors import InvalidRequestError
from riverbend.system.text import quote_value

LIBRARY_SCHEMAS = ("visits", "omop")
_STUDY = "Starter library"
_CATALOG_BUDGET_SHARE = Decimal("0.1")
# Every epsilon from 1e-6 that has two significant digits.
_EPSILONS = [Decimal(digits).scaleb(power) for power in range(-7, 8) for digits in range(10, 100)]


def build_library(schema: str, datasets: Sequence[models.Dataset]) -> list[dict[str, object]]:
    """Return the starter requests for datasets, the catalog first."""
    directory = importlib.resources.files("riverbend.library") / schema
    fields: dict[str, object] = {"datasets": [item.name for item in datasets], "study": _STUDY}
    if all(item.budget.accountant == "zcdp" for item in datasets):
        fields["noise"] = "gaussian"
    sources = []
    for file in sorted(directory.iterdir(), key=lambda file: file.name):
        sources.append({**parse_request_text(file.read_text("utf-8")), **fields})
        if "catalog" in sources[-1]:
            sources[-1]["epsilon"] = choose_epsilon(datasets, _CATALOG_BUDGET_SHARE)
    return sorted(sources, key=lambda source: "catalog" not in source)


def choose_epsilon(datasets: Sequence[models.Dataset], budget_share: Decimal) -> Decimal:
    """Return the greatest epsilon of a run that takes at most budget_share of each budget."""
    return min(_find_epsilon(item.budget, budget_share) for item in datasets)


def _find_epsilon(budget: models.Budget, budget_share: Decimal) -> Decimal:
    max_charge = budget.limit * budget_share
    if count := bisect.bisect_right(_EPSILONS, max_charge, key=budget.compute_charge):
        return _EPSILONS[count - 1]
    raise InvalidRequestError(f"{budget.dataset} has no budget; name the other datasets")


class LibraryClient(ResearcherClient):
    """A researcher's calls, with those of the library."""

    async def submit_library(
        self, schema: str = "visits", datasets: Sequence[str] | None = None
    ) -> list[models.Request]:
        """Submit the starter library for datasets, by default all that have schema.

        The first request is the catalog, one run of which takes a tenth of the least budget.
        """
        if schema not in LIBRARY_SCHEMAS:
            raise InvalidRequestError(
                f"schema must be {' or '.join(LIBRARY_SCHEMAS)}, got {quote_value(schema)}"
            )
        datasets = None if datasets is None else parse_dataset_names(datasets)
        found = [item for item in await self.list_datasets(datasets) if item.schema.table == schema]
        missing_names = set(datasets or ()).difference(item.name for item in found)
        if missing_names or not found:
            name = f" {quote_value(min(missing_names))}" if missing_names else ""
            raise InvalidRequestError(f"no dataset{name} has the schema {schema}")
        sources = build_library(schema, found)
        return models.ModelList([await self.submit_request(source) for source in sources])

    async def list_library(
        self, *, allow_omissions: bool = False, _includes_catalogs: bool = False
    ) -> list[models.RequestSummary]:
        """Return the integrated requests with collaborators = "all", newest first.

        allow_omissions is as in list_requests. _includes_catalogs adds the integrated catalogs.
        """
        library: list[models.RequestSummary] = models.ModelList()
        before = None
        while page := await self.list_requests(
            state="integrated", before=before, limit=MAX_PAGE_SIZE, allow_omissions=allow_omissions
        ):
            library += (
                item for item in page if item.is_library or (_includes_catalogs and item.is_catalog)
            )
            before = page[-1].id
        return library
