"""Checks a run's parameter values against the datasets' schemas, before anything is charged."""

import asyncio
import contextlib
from collections.abc import Mapping, Sequence

from riverbend.client.models import Dataset
from riverbend.client.researcher import ResearcherClient
from riverbend.model.statistic import Statistic, encode_parameters
from riverbend.system.errors import InvalidRequestError


def has_unlisted_texts(statistic: Statistic) -> bool:
    """Return whether a run can pass a text that the check of its request has not seen."""
    return any(item.type == "text" and not item.values for item in statistic.parameters.values())


class RunCheckClient(ResearcherClient):
    """A researcher's calls, with check_run."""

    async def check_run(
        self, request_id: str, parameters: Mapping[str, object] | None = None
    ) -> list[str]:
        """Return a warning for each text in parameters that no code matches. It spends nothing."""
        request = await self.get_request(request_id)
        statistic = request.document.draft.statistic
        texts = {
            name: [value] if isinstance(value, str) else value
            for name, value in encode_parameters(statistic.parameters, parameters or {}).items()
            if statistic.parameters[name].type == "text"
        }
        if not texts:
            return []
        datasets = await self.list_datasets(request.datasets)
        return await asyncio.to_thread(_list_parameter_warnings, statistic, datasets, texts)


def _list_parameter_warnings(
    statistic: Statistic, datasets: Sequence[Dataset], texts: Mapping[str, Sequence[str]]
) -> list[str]:
    from riverbend.query.analysis.unmatched_texts import list_unmatched_texts
    from riverbend.query.analysis.warnings import truncate_warnings
    from riverbend.query.compiler import compile_statistic

    warnings: set[str] = set()
    for schema in {dataset.schema for dataset in datasets}:
        # The review of the request reports a schema that refuses the SQL.
        with contextlib.suppress(InvalidRequestError):
            plan = compile_statistic(statistic, schema)
            request_warnings = list_unmatched_texts(plan, schema, {})
            warnings |= list_unmatched_texts(plan, schema, texts) - request_warnings
    return truncate_warnings(warnings)
