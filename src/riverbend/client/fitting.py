"""A researcher's calls that fit a model. All of a fit's state is in its runs."""

import asyncio
import contextlib
import functools
import os
import sys
from collections.abc import Callable, Mapping, Sequence
from typing import TYPE_CHECKING

from riverbend.client import models
from riverbend.client.researcher import ResearcherClient
from riverbend.client.result import Result
from riverbend.model.design import FIT_ID, FIT_ROUND, build_design, split_epsilon
from riverbend.model.epsilon import to_decimal
from riverbend.model.request_file import parse_dataset_names
from riverbend.model.statistic import EncodedParameters, encode_parameters
from riverbend.protocol.documents import (
    DEFAULT_DEADLINE_SECONDS,
    RunDocument,
    compute_run_id,
    get_owner,
)
from riverbend.protocol.encoding import decode
from riverbend.protocol.fits import format_round_key, get_round_number
from riverbend.protocol.hub_calls import FINAL_RUN_STATES
from riverbend.system.errors import ConflictError, InvalidRequestError, NotFoundError
from riverbend.system.text import quote_value

if TYPE_CHECKING:
    from riverbend.client.fit import Fit
    from riverbend.client.report import Report


class FittingClient(ResearcherClient):
    """A researcher's calls, with those for models and reports."""

    @functools.cached_property
    def _active_fit_ids(self) -> set[str]:
        """The fits that a call of this client is running, which another call must not continue."""
        return set()

    async def fit_model(
        self,
        request_id: str,
        parameters: Mapping[str, object] | None = None,
        datasets: Sequence[str] | None = None,
        deadline_seconds: float = DEFAULT_DEADLINE_SECONDS,
        fit_id: str | None = None,
        *,
        on_progress: Callable[[int, int], None] | None = None,
    ) -> "Fit":
        """Fit an integrated request's model. This spends its epsilon once at each contributor.

        Without fit_id, the call continues one's unfinished fit with the same arguments, or else
        starts a new one. With one, it pays only for the rounds that this fit still lacks.
        deadline_seconds is for each round. on_progress gets the finished and the total round count.
        """
        from riverbend.client.fit import Fit

        self._require_role("fit models", "researcher")
        request_id = await self.resolve_id("request", request_id)
        request = await self.get_request_document(request_id)
        round_count = build_design(request.draft.statistic).model.round_count
        if not isinstance(parameters or {}, Mapping):
            raise InvalidRequestError(f"parameters must be a dict, got {quote_value(parameters)}")
        question = encode_parameters(request.draft.statistic.own_parameters, parameters or {})
        names = sorted(
            request.draft.datasets if datasets is None else parse_dataset_names(datasets)
        )
        if fit_id is None:
            fit_id = await self._find_unfinished_fit(request_id, question, names, round_count)
        format_round_key(fit_id, 1)
        results: list[Result] = []
        self._active_fit_ids.add(fit_id)
        try:
            while names and len(results) < round_count:
                if on_progress:
                    on_progress(len(results), round_count)
                question |= {FIT_ID: fit_id, FIT_ROUND: str(len(results) + 1)}
                run = await self._start_round(
                    request_id, question, names, deadline_seconds, results
                )
                results.append(result := await self.wait_for_result(run.id))
                names = [name for name in names if get_owner(name) in result.contributors]
        finally:
            self._active_fit_ids.discard(fit_id)
        return await asyncio.to_thread(Fit, results)

    async def get_fit(self, run_id: str) -> "Fit":
        """Return the fit of which run_id is a round, as far as it has come. It spends nothing."""
        from riverbend.client.fit import Fit

        run = await self.get_run(run_id)
        request = await self.get_request_document(run.request_id)
        results: list[Result] = []
        for number in range(1, build_design(request.draft.statistic).model.round_count + 1):
            key = format_round_key(run.parameters[FIT_ID], number)
            if not (item := await self._find_round(run.request_id, key)):
                break
            results.append(await self.wait_for_result(item.id))
        if not results:
            raise NotFoundError(f"the fit of run {run.id} has no first round")
        return await asyncio.to_thread(Fit, results)

    async def build_report(self, run_id: str) -> "Report":
        """Return the report of a run, or of the fit of which it is a round. It spends nothing."""
        from riverbend.client.report import Report

        result = await self.wait_for_result(run_id)
        fit = await self.get_fit(result.run.id) if result.request.draft.statistic.model else None
        return Report(result, fit)

    async def _find_round(self, request_id: str, key: str) -> models.Run | None:
        with contextlib.suppress(NotFoundError):
            return await self.get_run(compute_run_id(self.name, request_id, key))
        return None

    async def _find_unfinished_fit(
        self, request_id: str, question: EncodedParameters, datasets: list[str], round_count: int
    ) -> str:
        """Return the id of the latest fit of this question if it is unfinished, or a new id."""
        is_unfinished: dict[str, bool] = {}
        active_ids = set(self._active_fit_ids)
        async for row in self._iterate_runs(request_id, None, sys.maxsize, allows_omissions=True):
            run = decode(row.run, RunDocument)
            fit_id, number = str(run.parameters[FIT_ID]), get_round_number(run.parameters)
            if fit_id not in is_unfinished:
                # A client that has copies of results also knows whether it has read the last one.
                is_unread = self._has_read(run.compute_previous_id()) and not self._has_read(row.id)
                is_open = number < round_count or is_unread or row.state not in FINAL_RUN_STATES
                is_unfinished[fit_id] = is_open and row.state != "failed"
            is_active = fit_id in active_ids or fit_id in self._active_fit_ids
            if number == 1 and not is_active and _asks_question(run, question, datasets):
                if is_unfinished[fit_id]:
                    return fit_id
                break
        return os.urandom(8).hex()

    def _has_read(self, run_id: str) -> bool:
        record = self._store.load_record(run_id)
        return bool(record and record.partials)

    async def _start_round(
        self,
        request_id: str,
        question: EncodedParameters,
        datasets: list[str],
        deadline_seconds: float,
        results: list[Result],
    ) -> models.Run:
        """Return the round after results. One that exists keeps its signed coefficients."""
        from riverbend.client.fit import read_rounds
        from riverbend.inference.newton import plan_round

        key = format_round_key(question[FIT_ID], len(results) + 1)
        if run := await self._find_round(request_id, key):
            if not _asks_question(run, question, datasets):
                raise ConflictError(f"fit {question[FIT_ID]} has other parameters or datasets")
            return await self.resume_run(run.id) if run.state == "interrupted" else run
        request = await self.get_request_document(request_id)
        design = build_design(request.draft.statistic)
        epsilons = split_epsilon(request.draft.statistic, request.draft.epsilon)
        if not results:
            await self._check_budgets(request_id, datasets, epsilons)
        values = await asyncio.to_thread(lambda: plan_round(design, read_rounds(results)))
        epsilon = to_decimal(epsilons[len(results)])
        arguments = {**question, **values}, datasets, epsilon, deadline_seconds, key
        return await self.submit_run(request_id, *arguments, reuse=False)

    async def _check_budgets(
        self, request_id: str, datasets: list[str], epsilons: list[int]
    ) -> None:
        """A hospital that cannot pay for the last round would pay for the others in vain."""
        pricing = await self._load_pricing(request_id)
        for budget in await self._list_budgets(datasets):
            charge = sum(pricing.compute_charge(budget, epsilon) for epsilon in epsilons)
            if charge > (limit := pricing.find_limit(budget).charge):
                raise ConflictError(
                    f"a fit takes {to_decimal(charge):f} of the budget of {budget.dataset}, which "
                    f"allows {to_decimal(limit):f}; leave it out of datasets. Nothing was spent"
                )


def _asks_question(
    run: RunDocument | models.Run, question: EncodedParameters, datasets: list[str]
) -> bool:
    has_values = all(run.parameters.get(name) == value for name, value in question.items())
    return has_values and list(run.datasets) == datasets
