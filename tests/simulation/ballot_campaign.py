"""Asks for more than the budgets allow, with caps, pacing, zCDP, reuse and fits, under faults.

Usage: python -m tests.simulation.ballot_campaign --first-seed 0 --seed-count 10000
"""

import asyncio
import contextlib
import functools
from unittest import mock

from msgspec import UNSET
from msgspec.structs import replace

from riverbend.client.model_checks import complete_draft
from riverbend.client.submissions import BallotRefusalError
from riverbend.hub.ballot_timer import BallotTimer
from riverbend.inference.newton import plan_round
from riverbend.model.design import FIT_ID, FIT_ROUND, build_design, split_epsilon
from riverbend.model.request_file import load_request_draft
from riverbend.model.statistic import encode_parameters
from riverbend.privacy import pacing
from riverbend.protocol import hub_calls
from riverbend.protocol.ballots import ALL_CONTRIBUTORS, DEFAULT_CONTRIBUTORS
from riverbend.protocol.closures import DELIVERED
from riverbend.protocol.encoding import encode
from riverbend.protocol.fits import format_round_key
from riverbend.protocol.schema import load_default_schema
from riverbend.query.compiler import compile_statistic
from riverbend.system.errors import ConflictError
from tests.simulation import hub_loss_campaign, network_campaign
from tests.simulation.ballot_checker import BallotChecker
from tests.simulation.campaign import run_campaign
from tests.simulation.network_faults import NetworkFaultInjector
from tests.simulation.network_workload import NetworkWorkload
from tests.simulation.reuse_campaign import compile_code
from tests.simulation.staff_workload import BUDGET

RARE_PATHS = (
    "answer without an excuse",
    "blocked run",
    "excused decline",
    "fit finished",
    "free quote",
    "hospital restore",
    "hub restore",
    "refusal as budget_exhausted",
    "refusal as library_cap",
    "refusal as pace_limit",
    "refusal as request_cap",
    "refusal as researcher_cap",
    "refusal as silent",
    "refusal without an excuse",
    "silent voter",
    "vote on a cap",
    "zcdp debit",
)
_MODEL = {
    "sql": "SELECT patient_id, max(age) AS age, count(*) > 1 AS y FROM visits GROUP BY patient_id",
    "model": {"family": "logistic", "formula": "y ~ age"},
    "bounds": {"age": [0, 100]},
}


@functools.cache
def compile_model():
    fields = {"title": "Fit", "purpose": "Test", "datasets": ["a/visits"], "epsilon": 1}
    draft = load_request_draft(fields | {"max_runs": 1, "max_rows_per_patient": 1} | _MODEL)
    statistic = complete_draft(draft, schema := load_default_schema()).statistic
    values = plan_round(build_design(statistic), [])
    return {"statistic": statistic, "release": compile_statistic(statistic, schema).release}, values


class BallotWorkload(NetworkWorkload):
    """Policies rarely change, since each change excuses the runs that are open."""

    def __init__(self, deployment):
        super().__init__(deployment)
        self.ballots = BallotChecker(deployment)
        self._refused_ids, self._fit_count = [], 0

    async def set_up(self):
        await super().set_up()
        choose = self._random.choice
        for owner in self._deployment.owners:
            caps = ("request_cap", "researcher_cap", "library_cap")
            changes = {name: choose([None, None, 3 * self.epsilon, BUDGET // 2]) for name in caps}
            await self.set_policy(owner, changes | {"paced_share": choose([None, 5 * 10**8])})
        budgets = [await self.get_budget(owner) for owner in self._deployment.owners]
        # A few runs at this epsilon lower the limit below it.
        run_limits = filter(None, map(pacing.compute_run_limit, budgets))
        paced_epsilon = min([self.epsilon, *(limit * 995 // 1000 for limit in run_limits)])
        self._epsilons = {}
        library = {"all_researchers": True, "collaborators": ()}
        for fields in ({}, {"shared": True}, {"paced": True}, library, None):
            code = compile_model()[0] if fields is None else compile_code("laplace") | fields
            request_id = await self.submit_request(self._datasets, 1000, **code)
            for dataset in self._datasets:
                await self.decide_request(request_id, dataset, "approve")
            self._epsilons[request_id] = paced_epsilon if "paced" in code else self.epsilon
        self._model_id = self._epsilons.popitem()[0]

    def _draw_min_contributors(self, datasets):
        choices = [*[DEFAULT_CONTRIBUTORS] * 4, ALL_CONTRIBUTORS, 1, len(datasets)]
        return self._random.choice(choices)

    async def _execute_run(self, researcher, run, min_contributors, total_epsilon):
        """Return the last status of run, or None if it is refused."""
        run_id, signed = run.compute_id(), researcher.credentials.sign("run", encode(run))
        self._checker.results.submission_times[run_id] = self._simulation.now
        call = hub_calls.SubmitRun(signed, is_key_new=True, min_contributors=min_contributors)
        loss_count, generation = self._checker.losses.counts["hub"], self._checker.hub.generation
        try:
            await researcher.call_for_run(run_id, call)
        except BallotRefusalError as refusal:
            self.ballots.check_refusal(refusal, total_epsilon)
            if loss_count == self._checker.losses.counts["hub"]:
                self._refused_ids.append(run_id)
                if self._simulation.draw_chance(0.3):
                    self.start_operation(self._deliver_copy(researcher, call, generation))
            return None
        except ConflictError:
            return None
        return await researcher.wait_for_result(run_id)

    async def _deliver_copy(self, researcher, call, generation):
        """A hedge of a refused submission arrives late, and asks for less."""
        await asyncio.sleep(self._random.expovariate(1))
        attempt_id = hub_calls.Attempt(generation or 0).encode_id()
        with contextlib.suppress(ConflictError):
            await researcher.call_hub(replace(call, attempt_id=attempt_id, min_contributors=1))

    async def _submit_burst(self):
        choose = self._random.choice
        if self._simulation.draw_chance(0.2):
            self.start_operation(self._fit_model())
        request_ids = self._random.sample(list(self._epsilons), choose([1, 2]))
        for _ in range(choose([1, 3, 8])):
            request_id, datasets = choose(request_ids), self._draw_datasets(self._datasets)
            epsilon = self._epsilons[request_id] * choose([100, 100, 99, 50, 10]) // 100
            researcher, run = self.create_run(request_id, datasets, epsilon, choose([1500, 6000]))
            parameters = {"minimum_age": str(self._random.randrange(4))}
            run = replace(run, parameters=parameters, reuse=choose([UNSET, UNSET, "allowed"]))
            self.runs[-1] = researcher, run
            count = self._draw_min_contributors(datasets)
            self.ballots.min_contributors[run.compute_id()] = count
            self.start_operation(self._execute_run(researcher, run, count, epsilon))

    async def _fit_model(self):
        """Submit the rounds as client/fitting.py does, but without retries."""
        code, values = compile_model()
        self._fit_count += 1
        fit_id, datasets = f"fit-{self._fit_count}", self._draw_datasets(self._datasets)
        epsilons = split_epsilon(code["statistic"], self.epsilon)
        researcher, min_count = self._random.choice(self.researchers), DEFAULT_CONTRIBUTORS
        for number, epsilon in enumerate(epsilons, 1):
            parameters = values | {FIT_ID: fit_id, FIT_ROUND: str(number)}
            run = replace(
                self.create_run(self._model_id, datasets, epsilon, 6000)[1],
                researcher=researcher.credentials.identity.name,
                idempotency_key=format_round_key(fit_id, number),
                parameters=encode_parameters(code["statistic"].parameters, parameters),
            )
            self.runs[-1] = researcher, run
            status = await self._execute_run(
                researcher, run, min_count, sum(epsilons[number - 1 :])
            )
            if not (status and status.state in ("complete", "incomplete")):
                return
            answers = zip(datasets, status.answers, strict=True)
            datasets = tuple(name for name, answer in answers if answer == DELIVERED)
            await asyncio.sleep(self._random.expovariate(5))
        self._simulation.path_counts["fit finished"] += 1

    async def _repeat_run(self):
        """A repetition of a refused run is a new run."""
        if self.runs:
            researcher, run = self._random.choice(self.runs)
            if run.compute_id() in self._checker.hub.answers:
                # A hub that has lost the run decides it again, by this call's min_contributors.
                count = self.ballots.min_contributors.get(run.compute_id(), 1)
                await researcher.submit_run(run, min_contributors=count)

    async def _change_policy(self, chosen_changes=None):
        if chosen_changes or self._simulation.draw_chance(0.1):
            await super()._change_policy(chosen_changes)

    async def _repair_owner(self, owner):
        await super()._repair_owner(owner)
        await self.set_policy(owner, {"paced_share": None})

    async def read_results(self):
        await super().read_results()
        self.ballots.check_refused_ids(self._refused_ids)


def run_seed(seed):
    """Run one simulation, and return its path counts. Every fourth seed has no fault."""
    workloads, record_ballot_end = [], BallotTimer.record_ballot_end

    def create_workload(deployment):
        workloads.append(BallotWorkload(deployment))
        return workloads[0]

    def observe_ballot_end(timer, ballot):
        workloads[0].ballots.observe_ballot_end(ballot)
        record_ballot_end(timer, ballot)

    with contextlib.ExitStack() as stack:
        stack.enter_context(mock.patch.object(BallotTimer, "record_ballot_end", observe_ballot_end))
        # As on a hospital with many requests, the reports omit the use of most caps.
        stack.enter_context(mock.patch("riverbend.owner.state.cap_usage.MAX_LISTED_KEY_COUNT", 1))
        if seed % 4 == 0:
            stack.enter_context(mock.patch.object(NetworkFaultInjector, "start", lambda _: None))
        campaign = hub_loss_campaign if seed % 4 == 3 else network_campaign
        return campaign.run_seed(seed, create_workload)


if __name__ == "__main__":
    run_campaign(__doc__, run_seed, RARE_PATHS)
