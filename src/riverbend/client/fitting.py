"""A researcher's calls that fit a model. All that a fit has paid for is in its runs."""

import asyncio
import contextlib
import functools
import hashlib
import os
import sys
from collections.abc import Callable, Mapping, Sequence
from typing import TYPE_CHECKING, NamedTuple, cast

from riverbend.client import models
from riverbend.client.margin_steps import (
    get_probe_id,
    is_refinement,
    iterate_step_ids,
    list_earlier_legacy_keys,
)
from riverbend.client.repetition import advise_repetition, report_lost_run
from riverbend.client.researcher import ResearcherClient, list_publication_ids
from riverbend.client.result import Result
from riverbend.client.retries import list_missed_datasets
from riverbend.model.design import FIT_ID, FIT_ROUND, build_design, split_epsilon
from riverbend.model.epsilon import to_decimal
from riverbend.model.formula import require_comparison
from riverbend.model.request_file import parse_dataset_names
from riverbend.model.statistic import EncodedParameters, encode_parameters
from riverbend.protocol.ballots import MinContributors, ReleaseRounds, encode_min_contributors
from riverbend.protocol.documents import (
    DEFAULT_DEADLINE_SECONDS,
    RunDocument,
    compute_run_id,
    get_owner,
    normalize_parameters,
)
from riverbend.protocol.encoding import decode, encode
from riverbend.protocol.fits import format_round_key, get_round_number, is_counted_run
from riverbend.protocol.hub_calls import FINAL_RUN_STATES, LOST_KEY_MESSAGE, GetRunStatus, RunRow
from riverbend.system.errors import (
    ConflictError,
    InvalidRequestError,
    NotFoundError,
    RiverbendError,
)
from riverbend.system.text import quote_value

if TYPE_CHECKING:
    from riverbend.client.comparison import Comparison
    from riverbend.client.fit import Fit
    from riverbend.client.report import Report

_RELEASE_TIMEOUT_SECONDS = 1.0


class _Question(NamedTuple):
    """The arguments of a fit."""

    request_id: str
    parameters: EncodedParameters
    datasets: list[str]
    round_count: int

    def compute_id(self) -> str:
        """Return the request's id, and a digest that is equal for equal arguments."""
        parameters = sorted(normalize_parameters(self.parameters).items())
        digest = hashlib.sha256(encode((parameters, self.datasets)))
        return f"{self.request_id}-{digest.hexdigest()[:32]}"

    def is_asked_by(self, run: RunDocument | models.Run) -> bool:
        """Tell whether run has these parameters and datasets."""
        values, expected = map(normalize_parameters, (run.parameters, self.parameters))
        has_values = all(values.get(name) == item for name, item in expected.items())
        return has_values and list(run.datasets) == self.datasets


class FittingClient(ResearcherClient):
    """A researcher's calls, with those for models and reports."""

    @functools.cached_property
    def _taken_fit_ids(self) -> set[tuple[str, str]]:
        """The (request id, fit id) of each fit that a call will deliver or has delivered."""
        return set()

    async def fit_model(
        self,
        request_id: str,
        parameters: Mapping[str, object] | None = None,
        datasets: Sequence[str] | None = None,
        deadline_seconds: float = DEFAULT_DEADLINE_SECONDS,
        fit_id: str | None = None,
        *,
        min_contributors: MinContributors = None,
        on_progress: Callable[[int, int], None] | None = None,
        _is_id_new: bool = False,
        _is_delivered: bool = True,
    ) -> "Fit":
        """Fit an integrated request's model. This spends its epsilon once at each contributor.

        The call pays only for the rounds that the fit with fit_id still lacks. The default is that
        of choose_fit_id. deadline_seconds is for each round. on_progress gets the finished and the
        total round count. min_contributors is as for submit_run, for the price of all rounds.

        _is_id_new is the second value of choose_fit_id. Without _is_delivered, the caller calls
        mark_fit_delivered after its output, and until then a call with equal arguments joins it.
        """
        from riverbend.client.comparison import read_fit
        from riverbend.client.fit import find_stop_reason, list_common_contributors

        encode_min_contributors(min_contributors)
        question = await self._build_question(request_id, parameters, datasets)
        if fit_id is None:
            fit_id, _is_id_new = await self._choose_fit_id(question)
        format_round_key(fit_id, 1)
        results: list[Result] = []
        if _is_delivered:
            self._taken_fit_ids.add((question.request_id, fit_id))
        was_open = fit_id in self._store.list_open_fits(question.compute_id())
        self._store.save_open_fit(question.compute_id(), fit_id)
        run: models.Run | None = None
        try:
            with advise_repetition(f"fit_id={fit_id!r}"), report_lost_run():
                names, has_new_round = question.datasets, False
                if on_progress:
                    on_progress(0, question.round_count)
                for number in range(1, question.round_count + 1):
                    values = {FIT_ID: fit_id, FIT_ROUND: str(number)}
                    step = question._replace(
                        parameters=question.parameters | values, datasets=names
                    )
                    if not (found := None if _is_id_new else await self._resume_round(step)):
                        # A fit that release 0.5 has continued is still read in full.
                        if number == 2 and find_stop_reason(results):
                            if has_new_round or was_open:
                                await self._release_rounds(question, fit_id)
                            break
                        arguments = step, deadline_seconds, results, _is_id_new
                        found = await self._start_round(*arguments, min_contributors)
                        has_new_round = True
                    run = found
                    results.append(result := await self.wait_for_result(run.id))
                    if on_progress and number < question.round_count:
                        on_progress(number, question.round_count)
                    # A fit that the user has received keeps its contributors.
                    is_open = has_new_round or was_open or number < question.round_count
                    retry_arguments = step, result, deadline_seconds, is_open, _is_id_new
                    if retry := await self._retry_round(*retry_arguments):
                        results.append(await self.wait_for_result(retry.id))
                    owners = list_common_contributors(results)
                    if not (names := [name for name in names if get_owner(name) in owners]):
                        break
            fit = await asyncio.to_thread(read_fit, results)
        except BaseException as error:
            self._taken_fit_ids.discard((question.request_id, fit_id))
            if isinstance(error, ConflictError) and str(error).startswith(LOST_KEY_MESSAGE):
                self._store.delete_open_fit(question.compute_id(), fit_id)
                raise ConflictError(
                    f"fit {fit_id} cannot continue, since the hub has lost a round that a hospital "
                    "may have answered and lost too; a new fit needs another fit_id or --fit-id, "
                    "and is charged anew"
                ) from None
            # Only the refusal of the first round shows that nothing was charged.
            if not run and isinstance(error, ConflictError | InvalidRequestError):
                self._store.delete_open_fit(question.compute_id(), fit_id)
            raise
        if _is_delivered:
            await self.mark_fit_delivered(fit)
        return fit

    async def compare_groups(
        self,
        request_id: str,
        parameters: Mapping[str, object] | None = None,
        datasets: Sequence[str] | None = None,
        deadline_seconds: float = DEFAULT_DEADLINE_SECONDS,
        fit_id: str | None = None,
        *,
        min_contributors: MinContributors = None,
        on_progress: Callable[[int, int], None] | None = None,
    ) -> "Comparison":
        """Run an integrated request's [comparison]. It spends and continues as fit_model does."""
        request = await self.get_request_document(await self.resolve_id("request", request_id))
        require_comparison(request.draft.statistic.model)
        arguments = request_id, parameters, datasets, deadline_seconds, fit_id
        fit = self.fit_model(*arguments, min_contributors=min_contributors, on_progress=on_progress)
        return cast("Comparison", await fit)

    async def choose_fit_id(
        self,
        request_id: str,
        parameters: Mapping[str, object] | None = None,
        datasets: Sequence[str] | None = None,
    ) -> tuple[str, bool]:
        """Return the id of one's undelivered fit with these arguments, and whether the id is new.

        A finished fit counts only if no contributor has imported since. This spends nothing.
        """
        question = await self._build_question(request_id, parameters, datasets)
        return await self._choose_fit_id(question)

    async def has_open_fit(self, request_id: str) -> bool:
        """Tell whether this profile has started a fit of the request, and not received it."""
        return bool(self._store.list_open_fits(await self.resolve_id("request", request_id)))

    async def mark_fit_delivered(self, fit: "Fit") -> None:
        """Record that the user has fit, so that a call with the same arguments starts a new one."""
        question = _Question(fit.request_id, fit.parameters, fit.datasets, 0)
        self._taken_fit_ids.add((fit.request_id, fit.id))
        self._store.delete_open_fit(question.compute_id(), fit.id)

    async def _build_question(
        self,
        request_id: str,
        parameters: Mapping[str, object] | None,
        datasets: Sequence[str] | None,
    ) -> _Question:
        self._require_role("fit models", "researcher")
        request_id = await self.resolve_id("request", request_id)
        draft = (await self.get_request_document(request_id)).draft
        round_count = build_design(draft.statistic).model.round_count
        if not isinstance(parameters or {}, Mapping):
            raise InvalidRequestError(f"parameters must be a dict, got {quote_value(parameters)}")
        encoded = encode_parameters(draft.statistic.own_parameters, parameters or {})
        names = sorted(draft.datasets if datasets is None else parse_dataset_names(datasets))
        if not names:
            raise InvalidRequestError("datasets must name at least one dataset")
        return _Question(request_id, encoded, names, round_count)

    async def get_fit(self, run_id: str) -> "Fit":
        """Return the fit of which run_id is a round, as far as it has come. It spends nothing."""
        from riverbend.client.comparison import read_fit

        run = await self.get_run(run_id)
        request = await self.get_request_document(run.request_id)
        results: list[Result] = []
        for number in range(1, build_design(request.draft.statistic).model.round_count + 1):
            key = format_round_key(run.parameters[FIT_ID], number)
            if not (item := await self._find_keyed_run(run.request_id, key)):
                break
            results.append(result := await self.wait_for_result(item.id))
            key = format_round_key(run.parameters[FIT_ID], number, is_retry=True)
            if list_missed_datasets(result) and await self.is_key_used(run.request_id, key):
                results.append(
                    await self.wait_for_result(compute_run_id(self.name, run.request_id, key))
                )
        if not results:
            raise NotFoundError(f"the fit of run {run.id} has no first round")
        return await asyncio.to_thread(read_fit, results)

    async def build_report(self, run_id: str) -> "Report":
        """Return the report of a run, or of the fit of which it is a round. It spends nothing."""
        from riverbend.client.report import Report

        result = await self.wait_for_result(run_id)
        if result.request.draft.statistic.model:
            return Report(result, await self.get_fit(result.run.id))
        return Report(result, steps=await self.list_step_results(result))

    async def list_step_results(self, result: Result) -> list[Result]:
        """Return the result of each run of result's relative margin, or else only result."""
        run = decode(result.signed_run.payload, RunDocument)
        if steps := await self._list_earlier_legacy_steps(result.run, run.idempotency_key):
            return [*steps, result]
        probe_id = get_probe_id(run)
        for run_id in iterate_step_ids(self.name, result.run.request_id, probe_id):
            if run_id == result.run.id:
                steps.append(result)
                continue
            if result in steps and not await self._is_run_final(run_id):
                break
            steps.append(await self.wait_for_result(run_id))
        return steps

    async def _list_earlier_legacy_steps(self, last: models.Run, key: str) -> list[Result]:
        """Return the steps before last, if release 0.4 gave it key as a refinement."""
        runs: list[models.Run] = []
        for earlier_key in list_earlier_legacy_keys(key):
            run_id = compute_run_id(self.name, last.request_id, earlier_key)
            if not await self._is_run_final(run_id):
                return []
            runs.append(run := await self.get_run(run_id))
            if not is_refinement(last, run):
                return []
        return [await self.wait_for_result(run.id) for run in runs]

    async def _is_run_final(self, run_id: str) -> bool:
        """Most runs have no other step, and a stored result is read without the hub."""
        if self._store.load_record(run_id):
            return True
        status = await self._find_hub_status(run_id, None)
        return bool(status and status.state in FINAL_RUN_STATES)

    async def _choose_fit_id(self, question: _Question) -> tuple[str, bool]:
        """The order of the hub's list decides nothing, since a restore of the hub changes it."""
        start_times: dict[str, int] = {}
        last_rounds: dict[str, tuple[int, RunRow]] = {}
        async for row in self._iterate_runs(question.request_id, None, sys.maxsize, True):
            run = decode(row.run, RunDocument)
            fit_id, number = str(run.parameters[FIT_ID]), get_round_number(run.parameters)
            # This profile cannot open the partials of a fit from before a replacement of its keys.
            if number == 1 and question.is_asked_by(run) and self._has_run_key(run):
                start_times[fit_id] = row.admitted_at
            # A round has failed only if its retry has failed too.
            last_number, last_row = last_rounds.get(fit_id, (0, row))
            if (number, row.state != "failed") > (last_number, last_row.state != "failed"):
                last_rounds[fit_id] = number, row
        open_ids = self._store.list_open_fits(question.compute_id())
        started_ids = sorted(start_times, key=start_times.__getitem__, reverse=True)
        # The latest fit may be from another machine, or from a client that can store nothing.
        candidates = [name for name in started_ids if name in open_ids or name == started_ids[0]]
        # The hub may yet admit the first round of a fit whose submission had no reply.
        for fit_id in [*candidates, *(name for name in open_ids if name not in last_rounds)]:
            is_undelivered = fit_id not in last_rounds or await self._is_undelivered(
                question, *last_rounds[fit_id], is_open=fit_id in open_ids
            )
            if is_undelivered and (question.request_id, fit_id) not in self._taken_fit_ids:
                return fit_id, False
        return os.urandom(8).hex(), True

    async def _is_undelivered(
        self, question: _Question, round_number: int, row: RunRow, *, is_open: bool
    ) -> bool:
        """Tell whether the fit whose highest round is row still answers question."""
        if row.state == "failed":
            may_retry = is_open or round_number < question.round_count
            return may_retry and await self._lacks_retry(await self.wait_for_result(row.id))
        if row.state not in FINAL_RUN_STATES:
            return True
        if round_number < question.round_count:
            # Only a first round that shows too few events ends a fit early.
            is_read = round_number == 1 and self._has_read(row.id) and not is_open
            return not (is_read and (await self.get_fit(row.id)).is_finished)
        if self._has_read(row.id) and not is_open:
            return False
        status = await self.call_hub(GetRunStatus(row.id, omits_partials=True))
        return await self._are_publications_current(list_publication_ids(status))

    async def _lacks_retry(self, result: Result) -> bool:
        """Tell whether a hospital has missed result's round, and has not been asked again."""
        parameters = result.run.parameters
        key = format_round_key(parameters[FIT_ID], get_round_number(parameters), is_retry=True)
        has_missed = bool(list_missed_datasets(result))
        return has_missed and not await self.is_key_used(result.run.request_id, key)

    def _has_run_key(self, run: RunDocument) -> bool:
        return run.partial_key == self._get_run_key(run).public_key().public_bytes_raw()

    def _has_read(self, run_id: str) -> bool:
        record = self._store.load_record(run_id)
        return bool(record and record.partials)

    async def _retry_round(
        self,
        question: _Question,
        result: Result,
        deadline_seconds: float,
        may_start: bool,
        is_id_new: bool,
    ) -> models.Run | None:
        """Return the second run of a round, for the hospitals that have missed the first."""
        if not (datasets := list_missed_datasets(result)):
            return None
        request_id, parameters = question.request_id, result.run.parameters
        fit_id, number = parameters[FIT_ID], get_round_number(parameters)
        retry = question._replace(parameters=parameters, datasets=datasets)
        if (run := await self._resume_round(retry, is_retry=True)) or not may_start:
            return run
        # Release 0.4 went on without them.
        if await self.is_key_used(request_id, format_round_key(fit_id, number + 1)):
            return None
        key = format_round_key(fit_id, number, is_retry=True)
        arguments = parameters, datasets, result.run.epsilon, deadline_seconds, key
        # Its refusal would end the fit for the other hospitals too.
        return await self.submit_run(
            request_id, *arguments, reuse=False, min_contributors=1, _is_key_new=is_id_new
        )

    async def _resume_round(self, question: _Question, is_retry: bool = False) -> models.Run | None:
        """Return the round that question names, if it exists. It keeps its signed coefficients."""
        request_id, parameters = question.request_id, question.parameters
        key = format_round_key(parameters[FIT_ID], get_round_number(parameters), is_retry)
        # A read of an unknown id would wait for absent hospitals that the request does not name.
        if not await self.is_key_used(request_id, key):
            return None
        run = await self.get_run(compute_run_id(self.name, request_id, key))
        # A later round omits the datasets that could no longer pay.
        if not is_counted_run(parameters) and set(run.datasets) < set(question.datasets):
            question = question._replace(datasets=list(run.datasets))
        if not question.is_asked_by(run):
            raise ConflictError(f"fit {parameters[FIT_ID]} has other parameters or datasets")
        return await self.resume_run(run.id) if run.state == "interrupted" else run

    async def _start_round(
        self,
        question: _Question,
        deadline_seconds: float,
        results: list[Result],
        is_id_new: bool,
        min_contributors: MinContributors,
    ) -> models.Run:
        """Submit the round after results. The hub counts the later ones with it."""
        from riverbend.client.fit import read_rounds
        from riverbend.inference.newton import plan_round

        request_id, parameters, datasets, _ = question
        round_number = get_round_number(parameters)
        key = format_round_key(parameters[FIT_ID], round_number)
        request = await self.get_request_document(request_id)
        design = build_design(request.draft.statistic)
        epsilons = split_epsilon(request.draft.statistic, request.draft.epsilon)[round_number - 1 :]
        values = await asyncio.to_thread(lambda: plan_round(design, read_rounds(results)))
        epsilon = to_decimal(epsilons[0])
        arguments = {**parameters, **values}, datasets, epsilon, deadline_seconds, key
        return await self.submit_run(
            request_id,
            *arguments,
            reuse=False,
            # Later rounds go on with every hospital that can pay for the rest.
            min_contributors=None if results else min_contributors,
            _is_key_new=is_id_new,
        )

    async def _release_rounds(self, question: _Question, fit_id: str) -> None:
        """Let other runs use what the hub holds for a fit that has ended early."""
        keys = [format_round_key(fit_id, index + 1) for index in range(1, question.round_count)]
        with contextlib.suppress(RiverbendError):
            call = ReleaseRounds(question.request_id, keys)
            await self._hub.call(call, _RELEASE_TIMEOUT_SECONDS)
