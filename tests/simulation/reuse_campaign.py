"""Adds reuse, refinement and pacing to the faults of network_campaign and hub_loss_campaign.

Usage: python -m tests.simulation.reuse_campaign --first-seed 0 --seed-count 10000
"""

import functools

from msgspec import UNSET
from msgspec.structs import replace

from riverbend.model.request_file import load_request_draft
from riverbend.protocol.schema import load_default_schema
from riverbend.query.compiler import compile_statistic
from riverbend.system.errors import InvalidRequestError
from tests.faults.recorder import build_request_source
from tests.simulation import hub_loss_campaign, network_campaign
from tests.simulation.campaign import run_campaign
from tests.simulation.network_workload import NetworkWorkload

RARE_PATHS = (
    "answer affordable",
    "answer pace_limit",
    "paced debit",
    "refinement",
    "reuse across requests",
    "reuse across years",
    "reuse after a restore",
    "takeover",
    "zero debit",
)
_SHARES = [0, 3 * 10**8, 7 * 10**8]


@functools.cache
def compile_code(noise):
    source = build_request_source("Reuse", ["a/visits"], 1, 1) | {"noise": noise}
    statistic = load_request_draft(source).statistic
    release = compile_statistic(statistic, load_default_schema()).release
    return {"statistic": statistic, "release": release}


class ReuseWorkload(NetworkWorkload):
    """Most bursts ask one of a few questions, through three requests with equal code."""

    async def set_up(self):
        await super().set_up()
        choose = self._random.choice
        noise = choose(["laplace", "gaussian"])
        for owner in self._deployment.owners:
            changes = {"accountant": "zcdp"} if noise == "gaussian" else {}
            await self.set_policy(owner, changes | {"paced_share": choose(_SHARES) or None})
        self._question_count, self._reuse_request_ids = choose([1, 2, 6]), []
        for shared in (True, True, UNSET):
            fields = compile_code(noise) | {"shared": shared, "paced": choose([True, UNSET])}
            request_id = await self.submit_request(self._datasets, 1000, **fields)
            for dataset in self._datasets:
                await self.decide_request(request_id, dataset, "approve")
            self._reuse_request_ids.append(request_id)

    def create_run(self, request_id, *arguments):
        researcher, run = super().create_run(request_id, *arguments)
        if request_id in self._reuse_request_ids:
            parameters = {"minimum_age": str(self._random.randrange(self._question_count))}
            reuse = self._random.choice([UNSET, UNSET, *["allowed"] * 6, "never", "check"])
            if reuse == "check":
                run, reuse = replace(run, is_check=True), "allowed"
            self.runs[-1] = researcher, replace(run, parameters=parameters, reuse=reuse)
        return self.runs[-1]

    def start_operation(self, coroutine):
        async def allow_basic_accountant():
            try:
                await coroutine
            except InvalidRequestError as error:
                assert "needs the zcdp accountant" in str(error), error

        super().start_operation(allow_basic_accountant())

    async def _submit_burst(self):
        choose, draw_chance = self._random.choice, self._simulation.draw_chance
        if draw_chance(0.15):
            return await super()._submit_burst()
        for _ in range(choose([1, 2, 2, 5])):
            epsilon, milliseconds = self.epsilon // choose([1, 20, 300]), choose([300, 1500, 6000])
            request_id = choose(self._reuse_request_ids)
            fields = (request_id, self._draw_datasets(self._datasets), epsilon, milliseconds)
            researcher, document = self.create_run(*fields)
            self.start_operation(researcher.submit_run(document, choose([False, True])))
        self._repeat_late_run()
        if draw_chance(0.1):
            await self.import_rows()
        elif draw_chance(0.1):
            await self._change_policy({"paced_share": choose(_SHARES) or None})

    def _repeat_late_run(self):
        models = self._checker.ledgers.models.values()
        run_ids = {run_id for model in models for run_id in model.list_run_ids("reserved")}
        if late_runs := [item for item in self.runs if item[1].compute_id() in run_ids]:
            researcher, run = self._random.choice(late_runs)
            run = replace(run, idempotency_key=str(len(self.runs)), reuse="allowed")
            self.runs.append((researcher, run))
            self._checker.results.submission_times[run.compute_id()] = self._simulation.now
            self.start_operation(researcher.submit_run(run, is_key_new=True))

    async def _repair_owner(self, owner):
        await super()._repair_owner(owner)
        await self.set_policy(owner, {"paced_share": None})


def run_seed(seed):
    """Run one simulation, and return its path counts."""
    campaign = hub_loss_campaign if seed % 3 == 2 else network_campaign
    return campaign.run_seed(seed, ReuseWorkload)


if __name__ == "__main__":
    run_campaign(__doc__, run_seed, RARE_PATHS)
