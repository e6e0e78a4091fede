"""Runs that reach a stated margin. client/accuracy_plans.py decides what each one costs."""

import asyncio
import contextlib
import functools
from collections.abc import Awaitable, Callable, Mapping, Sequence
from typing import TYPE_CHECKING

from riverbend.client import models
from riverbend.client.affordability import RunPricing
from riverbend.client.margin_steps import (
    format_end_key,
    format_legacy_step_key,
    format_step_key,
    is_refinement,
)
from riverbend.client.repetition import advise_repetition, report_lost_run
from riverbend.client.researcher import Epsilon, ResearcherClient
from riverbend.client.result import Result, sum_charges
from riverbend.model.epsilon import parse_epsilon, to_decimal
from riverbend.model.statistic import decode_parameters
from riverbend.protocol.ballots import MinContributors
from riverbend.protocol.budgets import BudgetStatus
from riverbend.protocol.documents import (
    DEFAULT_DEADLINE_SECONDS,
    compute_run_id,
    generate_idempotency_key,
    get_owner,
)
from riverbend.protocol.hub_calls import LOST_RESULT_MESSAGE
from riverbend.protocol.values import count_max_draws
from riverbend.system.errors import (
    ConflictError,
    InvalidRequestError,
    OverloadedError,
    UnavailableError,
)
from riverbend.views.results import format_exclusions

if TYPE_CHECKING:
    from riverbend.client.accuracy_plans import EpsilonLimit, Margin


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
        min_contributors: MinContributors = None,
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
                *arguments,
                margin=margin,
                reuse=reuse,
                min_contributors=min_contributors,
                _is_key_new=is_key_new,
            )
            with advise_repetition(argument), report_lost_run():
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
        from riverbend.client.accuracy_plans import (
            AccuracyReport,
            RefinementPlan,
            find_epsilon_limit,
            parse_targets,
        )

        arguments = request, datasets, relative_margin, reuse, key, is_key_new
        release = request.document.release
        targets = parse_targets(relative_margin, list_numeric_columns(release), "relative_margin")
        pricing = await self._load_pricing(request.id)
        budgets = await self._list_budgets(await self._list_active_datasets(request.id, datasets))
        limit = find_epsilon_limit(pricing, budgets)
        probe_id = compute_run_id(self.name, request.id, key)
        format_key, end_key = functools.partial(format_step_key, probe_id), format_end_key(probe_id)
        # A repeated call must resubmit the same runs, although the budgets have changed since.
        earlier_runs = []
        if not is_key_new and (probe := await self._find_keyed_run(request.id, key)):
            earlier_runs = [probe, *await self._list_refinements(probe, format_key)]
            format_legacy_key = functools.partial(format_legacy_step_key, key)
            if not earlier_runs[1:]:
                legacy_runs = await self._list_refinements(probe, format_legacy_key)
                if legacy_runs and is_refinement(legacy_runs[0], probe):
                    earlier_runs, format_key = [probe, *legacy_runs], format_legacy_key
        earlier_epsilons = [parse_epsilon(run.epsilon) for run in earlier_runs]
        # A call that a limit has ended must not go on once that limit has risen.
        has_ended = bool(earlier_runs) and await self.is_key_used(request.id, end_key)
        affordable_epsilon = limit.epsilon
        if reuse and not limit.epsilon:
            # Such a hospital may have stored values. The probe's ballot asks it.
            limits = filter(None, limit.by_owner.values())
            affordable_epsilon = min(limits, default=request.document.draft.epsilon)
        if not earlier_epsilons:
            try:
                _check_first_step(request, affordable_epsilon, limit.source)
            except (ConflictError, InvalidRequestError):
                if is_key_new or await self.refuse_attempts(request.id, key, datasets):
                    raise
                # An earlier call's probe has been admitted since the lookup.
                return await self._refine_run(execute_step, *arguments)
        affordable_epsilon = max([affordable_epsilon, *earlier_epsilons])
        dataset_count = len(request.document.draft.datasets if datasets is None else datasets)
        # A result at its size limit has no room for a stored draw beside the new one.
        may_add_draw = count_max_draws(release.value_count, max(dataset_count, 1)) > 1
        is_refinable = reuse and release.is_gaussian and may_add_draw
        plan = RefinementPlan(targets, affordable_epsilon, is_refinable)
        steps: list[Result] = []

        async def execute_next_step() -> Result:
            is_new = not earlier_epsilons
            plan.epsilon = plan.epsilon if is_new else earlier_epsilons.pop(0)
            # The probe has the call's own key, so that the key cannot serve another question.
            step_key = format_key(len(steps)) if steps else key
            result = await execute_step(to_decimal(plan.epsilon), step_key)
            steps.append(result)
            if is_new:
                budgets[:] = [_add_new_draw(pricing, budget, result) for budget in budgets]
            else:
                # A concurrent call with this key may have been debited since, and gone on.
                reported = await self._list_budgets([budget.dataset for budget in budgets])
                budgets[:] = [_add_paid_steps(pricing, budget, steps) for budget in reported]
                if not earlier_epsilons and (step := await find_next_step()):
                    earlier_epsilons.append(parse_epsilon(step.epsilon))
            return result

        async def find_next_step() -> models.Run | None:
            step_key = format_key(len(steps))
            if not await self.is_key_used(request.id, step_key):
                return None
            run = await self._find_keyed_run(request.id, step_key)
            return run if run and is_refinement(run, steps[0].run) else None

        def list_limits(limit: "EpsilonLimit") -> list[int]:
            return [limit.by_owner.get(owner, limit.epsilon) for owner in result.epsilons]

        try:
            result = await execute_next_step()
        except ConflictError:
            if is_key_new or earlier_runs or not await self._find_keyed_run(request.id, key):
                raise
            # A concurrent call with this key has planned its probe with other budgets.
            return await self._refine_run(execute_step, *arguments)
        margins: dict[str, float] = {}
        failure, is_refused = "", False
        while result.contributors and not failure:
            epsilons = list(map(parse_epsilon, result.epsilons.values()))
            margins = await asyncio.to_thread(_measure_result, result, epsilons)
            if len(steps) == 1:
                plan.add_stored_draws(epsilons, list_limits(limit), request.document.draft.epsilon)
            limit = find_epsilon_limit(pricing, budgets)
            plan.lower_limit(epsilons, list_limits(limit))
            if has_ended and not earlier_epsilons:
                plan.lower_limit(epsilons, [0] * len(epsilons))
            run_count = request.run_count + len(steps[len(earlier_runs) :])
            has_one_run = request.max_runs - run_count == 1
            predict_margins = functools.partial(_predict_margins, result)
            await asyncio.to_thread(
                plan.record_result, epsilons, margins, has_one_run, predict_margins
            )
            if plan.stop_reason and not earlier_epsilons:
                break
            try:
                refined = await execute_next_step()
            except (ConflictError, InvalidRequestError, OverloadedError) as error:
                if isinstance(error, OverloadedError) or not (step := await find_next_step()):
                    failure, is_refused = str(error), not isinstance(error, OverloadedError)
                    break
                if parse_epsilon(step.epsilon) == plan.epsilon:
                    if step.state == "interrupted" or str(error).startswith(LOST_RESULT_MESSAGE):
                        # No repetition alone ends these, so they are no UnavailableError.
                        message = f"{error}. It is a step of the call with idempotency_key={key!r}"
                        raise ConflictError(message) from None
                    # The step was admitted, and may have been charged.
                    raise UnavailableError(str(error)) from None
                earlier_epsilons[:] = [parse_epsilon(step.epsilon)]
                continue
            if lost := {k: v for k, v in refined.excluded.items() if k in result.contributors}:
                failure = f"run {refined.run.id} excluded {format_exclusions(lost)}"
            else:
                result = refined
        is_limited = plan.stop_reason in ("unaffordable", "no_progress") and not failure
        if (is_refused or is_limited) and not has_ended:
            last = steps[-1].run
            with (
                advise_repetition(f"idempotency_key={key!r}"),
                contextlib.suppress(ConflictError, InvalidRequestError),
            ):
                # No hospital can hold a result for end_key, so an absent one must not delay this.
                await self.bind_key(end_key, last, last.parameters, last.datasets, _is_key_new=True)
        # The stored report has the limit of that time.
        is_reported = has_ended and result.accuracy and result.accuracy.targets == targets
        if result.contributors and not is_reported:
            result.accuracy = AccuracyReport(
                targets=targets,
                relative_margins=margins,
                run_ids=[step.run.id for step in steps],
                charges=sum_charges(steps),
                stop_reason=(not failure and plan.stop_reason) or "interrupted",
                best_margin=plan.best_margin,
                cause=failure or limit.source,
            )
            self._store.save_accuracy(result.run.id, result.accuracy)
        return result

    async def _list_refinements(
        self, probe: models.Run, format_key: Callable[[int], str]
    ) -> list[models.Run]:
        """Return the runs whose keys are format_key(1), format_key(2) and so on."""
        runs: list[models.Run] = []
        while run := await self._find_keyed_run(probe.request_id, format_key(len(runs) + 1)):
            runs.append(run)
        return runs


def _add_new_draw(pricing: RunPricing, budget: BudgetStatus, result: Result) -> BudgetStatus:
    """Return budget after its hospital's debit for result."""
    for draw in result.draws.get(get_owner(budget.dataset), ()):
        if not draw.is_reused:
            debit = pricing.compute_debit(budget, parse_epsilon(draw.epsilon))
            budget = pricing.add_debit(budget, debit)
    return budget


def _add_paid_steps(pricing: RunPricing, budget: BudgetStatus, steps: list[Result]) -> BudgetStatus:
    """Return budget, which counts steps, with their use of the caps that its report omits."""
    charge = sum_charges(steps).get(get_owner(budget.dataset))
    return pricing.add_known_usage(budget, parse_epsilon(charge)) if charge else budget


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


def _predict_margins(result: Result, epsilons: list[int]) -> dict[str, float]:
    """Return the relative margins that result's partials would have with the given epsilons."""
    from riverbend.aggregator.accuracy import measure_relative_margins
    from riverbend.aggregator.combine import combine_partials

    release, partials = result.request.release, list(result.partials.values())
    parameters = decode_parameters(result.request.draft.statistic.parameters, result.run.parameters)
    table = combine_partials(release, partials, epsilons, parameters)
    return measure_relative_margins(release, partials, epsilons, table.rows, table.intervals)
