"""Runs that reach a stated margin. client/accuracy_plans.py decides what each one costs."""

import asyncio
import contextlib
import functools
import hashlib
from collections.abc import Awaitable, Callable, Mapping, Sequence
from typing import TYPE_CHECKING

from riverbend.client import models
from riverbend.client.repetition import advise_repetition
from riverbend.client.researcher import Epsilon, ResearcherClient
from riverbend.client.result import Result
from riverbend.model.epsilon import parse_epsilon, to_decimal
from riverbend.protocol.documents import DEFAULT_DEADLINE_SECONDS, generate_idempotency_key
from riverbend.system.errors import (
    ConflictError,
    InvalidRequestError,
    NotFoundError,
    OverloadedError,
)
from riverbend.views.results import format_exclusions

if TYPE_CHECKING:
    from riverbend.client.accuracy_plans import Margin


class AccuracyClient(ResearcherClient):
    """A researcher's calls, with execute_run."""

    async def execute_run(
        self,
        request_id: str,
        parameters: Mapping[str, object] | None = None,
        datasets: Sequence[str] | None = None,
        epsilon: Epsilon | None = None,
        deadline_seconds: float = DEFAULT_DEADLINE_SECONDS,
        idempotency_key: str | None = None,
        *,
        margin: "Margin | None" = None,
        relative_margin: "Margin | None" = None,
        reuse: bool | None = None,
        on_progress: Callable[[models.Run], None] | None = None,
        _is_key_new: bool = False,
    ) -> Result:
        """Submit a run and return its result. The other arguments are as for submit_run.

        With relative_margin, such as 0.1, a cheap probe is refined until each noised number is
        within that share of itself, in the groups that hold 90% of the total. Each step is a run.
        result.accuracy tells whether that was reached, and otherwise why not.
        """
        key = generate_idempotency_key() if idempotency_key is None else idempotency_key
        is_key_new = _is_key_new or idempotency_key is None
        argument = f"idempotency_key={key!r}"
        if relative_margin is not None and reuse is None:
            reuse = True

        async def execute_step(epsilon: Epsilon | None, key: str) -> Result:
            arguments = request_id, parameters, datasets, epsilon, deadline_seconds, key
            run = await self.submit_run(
                *arguments, margin=margin, reuse=reuse, _is_key_new=is_key_new
            )
            with advise_repetition(argument):
                return await self.wait_for_result(run.id, on_progress=on_progress)

        # _refine_run returns its best result if a later step is refused.
        with advise_repetition(argument, is_atomic=True):
            if relative_margin is None:
                return await execute_step(epsilon, key)
            if epsilon is not None or margin is not None:
                raise InvalidRequestError("give only one of epsilon, margin and relative_margin")
            request = await self.get_request(request_id)
            return await self._refine_run(
                execute_step, request, datasets, relative_margin, bool(reuse), key, is_key_new
            )

    async def _refine_run(
        self,
        execute_step: Callable[[Epsilon, str], Awaitable[Result]],
        request: models.Request,
        datasets: Sequence[str] | None,
        relative_margin: "Margin",
        reuse: bool,
        key: str,
        is_key_new: bool,
    ) -> Result:
        from riverbend.aggregator.accuracy import list_numeric_columns
        from riverbend.client.accuracy_plans import AccuracyReport, RefinementPlan, parse_targets

        release = request.document.release
        targets = parse_targets(relative_margin, list_numeric_columns(release), "relative_margin")
        limit = await self.find_epsilon_limit(request.id, datasets)
        # A repeated call must resubmit the same runs, although the budgets have changed since.
        earlier_epsilons = [] if is_key_new else await self._list_step_epsilons(request.id, key)
        if not earlier_epsilons:
            _check_first_step(request, limit.epsilon, limit.source)
        affordable_epsilon = max([limit.epsilon, *earlier_epsilons])
        plan = RefinementPlan(targets, affordable_epsilon, reuse and release.is_gaussian)
        run_ids: list[str] = []

        async def execute_next_step() -> Result:
            plan.epsilon = earlier_epsilons.pop(0) if earlier_epsilons else plan.epsilon
            result = await execute_step(to_decimal(plan.epsilon), _get_step_key(key, len(run_ids)))
            run_ids.append(result.run.id)
            return result

        result, margins, failure = await execute_next_step(), {}, ""
        while result.contributors and not failure:
            epsilons = list(map(parse_epsilon, result.epsilons.values()))
            margins = await asyncio.to_thread(_measure_result, result, epsilons)
            if len(run_ids) == 1:
                limits = [limit.by_owner.get(owner, limit.epsilon) for owner in result.epsilons]
                plan.add_stored_draws(epsilons, limits, request.document.draft.epsilon)
            plan.record_result(epsilons, margins)
            if plan.stop_reason and not earlier_epsilons:
                break
            try:
                refined = await execute_next_step()
            except (ConflictError, InvalidRequestError, OverloadedError) as error:
                failure = str(error)
                break
            if lost := {k: v for k, v in refined.excluded.items() if k in result.contributors}:
                failure = f"run {refined.run.id} excluded {format_exclusions(lost)}"
            else:
                result = refined
        if result.contributors:
            result.accuracy = AccuracyReport(
                targets=targets,
                relative_margins=margins,
                run_ids=run_ids,
                stop_reason=(not failure and plan.stop_reason) or "interrupted",
                best_margin=plan.best_margin,
                cause=failure or limit.source,
            )
        return result

    async def _list_step_epsilons(self, request_id: str, key: str) -> list[int]:
        """Return the epsilon of each run that an earlier call with key has submitted."""
        build_run = functools.partial(self._build_run, request_id, None, None, None)
        epsilons: list[int] = []
        with contextlib.suppress(NotFoundError):
            while True:
                run_id = build_run(idempotency_key=_get_step_key(key, len(epsilons))).compute_id()
                epsilons.append(parse_epsilon((await self.get_run(run_id)).epsilon))
        return epsilons


def _get_step_key(key: str, index: int) -> str:
    """The probe has the call's own key, so that the key cannot serve another question.

    A later step has a hash, which no researcher chooses as a key, and whose length is fixed.
    """
    return f"step-{index}-{hashlib.sha256(key.encode()).hexdigest()}" if index else key


def _check_first_step(request: models.Request, affordable_epsilon: int, limit_source: str) -> None:
    if not affordable_epsilon:
        raise ConflictError(f"{limit_source} allows no run now. Nothing was charged")
    if request.max_runs - request.run_count == 1:
        raise InvalidRequestError(
            "relative_margin needs a probe and a refinement, but max_runs leaves only one run; "
            "give epsilon or margin. Nothing was charged"
        )


def _measure_result(result: Result, epsilons: Sequence[int]) -> dict[str, float]:
    from riverbend.aggregator.accuracy import measure_relative_margins

    release, partials = result.request.release, list(result.partials.values())
    return measure_relative_margins(
        release, partials, epsilons, result.rows, result.noise_intervals
    )
