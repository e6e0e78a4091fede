"""The users of a simulated hub with run groups, whose operator keeps moving slots."""

import asyncio

from riverbend.protocol import hub_calls
from riverbend.protocol.closures import RunRecord
from riverbend.protocol.encoding import encode
from riverbend.protocol.routing import SLOT_COUNT, RoutingDocument
from riverbend.protocol.routing_calls import ChangeRouting, GetRouting
from riverbend.system.configuration import GOVERNANCE_GROUP, HUB_GROUP
from riverbend.system.errors import (
    ConflictError,
    InvalidRequestError,
    NotFoundError,
    OverloadedError,
)
from riverbend.transport.group import GroupClient
from tests.simulation.fakes import FakeCredentials
from tests.simulation.network_workload import NetworkWorkload
from tests.simulation.researcher import Researcher, is_lost_result

_CALL_TIMEOUT_SECONDS = 12.0
_OPERATOR = FakeCredentials("hub-operator", "operator", HUB_GROUP)


class RunGroupResearcher(Researcher):
    """Passes each reply to the RunGroupChecker."""

    async def call_for_run(self, run_id, call):
        groups, loss_counts = self._checker.run_groups, self._checker.losses.counts
        admission = groups.admissions.get(run_id)
        try:
            status = await self.call_hub(call)
        except (ConflictError, NotFoundError, OverloadedError) as error:
            is_kept = admission and admission.loss_count == loss_counts[admission.group]
            assert not is_kept or loss_counts[HUB_GROUP], f"an admitted run was refused: {error}"
            raise
        if status.closure:
            groups.check_result(run_id, status)
            if self.keeps_closures:
                partials = list(filter(None, status.partials))
                self.records.setdefault(run_id, RunRecord(status.run, status.closure, partials))
        return status

    async def return_result(self, run_id):
        if record := self.records.get(run_id):
            request_id = self._checker.run_groups.admissions[run_id].request_id
            await self.call_hub(hub_calls.ReturnResult(self._workload.requests[request_id], record))

    async def submit_run(self, document, is_key_new=False, allows_conflict=True):
        # A client does not repeat a submission with is_key_new for as long as a restore takes.
        run_id, signed = document.compute_id(), self.credentials.sign("run", encode(document))
        await self.return_result(run_id)
        try:
            await self.call_for_run(run_id, hub_calls.SubmitRun(signed))
        except (ConflictError, OverloadedError) as error:
            assert allows_conflict or isinstance(error, OverloadedError), error
            if str(error).startswith(hub_calls.MAX_RUNS_MESSAGE):
                self._checker.run_groups.check_exhaustion(document.request_id)
            return None
        return await self.wait_for_result(run_id)

    async def read_closures(self, run_id):
        groups = self._checker.run_groups
        has_debit = groups.has_debit(run_id)
        try:
            await self.return_result(run_id)
            status = await self.get_status(run_id)
            if status.state not in hub_calls.FINAL_RUN_STATES:
                status = await self.resume_run(run_id)
            assert status.state in hub_calls.FINAL_RUN_STATES, "a resumed run has no result"
            for generation in status.other_generations:
                await self.get_status(run_id, generation=generation)
        except NotFoundError:
            assert not has_debit, "a run that a hospital has debited was lost"
        except ConflictError as error:
            assert not is_lost_result(error) or not has_debit, "a paid result was lost"

    async def list_run_ids(self, page_size):
        run_ids, before = [], None
        while True:
            page = await self.call_hub(hub_calls.ListRuns(None, None, before, page_size))
            run_ids += [row.id for row in page.rows]
            if not (before := page.last_id):
                return run_ids


class RunGroupWorkload(NetworkWorkload):
    """Users call the machines of every group of the hub."""

    def __init__(self, deployment):
        super().__init__(deployment)
        self.researchers = [RunGroupResearcher(deployment, self, f"researcher-{n}") for n in (1, 2)]
        self._author = self.researchers[0]
        self.researchers[1].keeps_closures = False

    async def call_group(self, credentials, group, call):
        if group != HUB_GROUP:
            return await super().call_group(credentials, group, call)
        return await self.call_machines(credentials, list(self._checker.hub_logs), call)

    async def call_machines(self, credentials, groups, call):
        names = [name for group in groups for name in self._deployment.groups[group].replicas]
        return await GroupClient(names, credentials, HUB_GROUP).call(call, _CALL_TIMEOUT_SECONDS)

    def start_operation(self, coroutine):
        async def run_operation():
            try:
                await coroutine
            except (NotFoundError, ConflictError):
                # RunGroupResearcher has checked that the loss explains the error.
                if not any(map(self._checker.losses.counts.get, self._checker.hub_logs)):
                    raise

        super().start_operation(run_operation())

    async def set_up(self):
        await super().set_up()
        for group in self._deployment.run_groups:
            addresses = list(self._deployment.groups[group].replicas)
            await self._change_routing(group=group, addresses=addresses)

    async def _change_routing(self, **fields):
        status = await self.call_group(_OPERATOR, HUB_GROUP, GetRouting())
        number = max(status.last_number + 1, int(self._simulation.now * 1000))
        call = ChangeRouting([RoutingDocument(number=number, **fields)])
        await self.call_group(_OPERATOR, HUB_GROUP, call)

    async def assign_slots(self, slots, group):
        """group is a name in Deployment.groups."""
        name = GOVERNANCE_GROUP if group == HUB_GROUP else group
        await self._change_routing(group=name, slots=sorted(slots))

    async def wait_for_moves(self):
        while True:
            status = await self.call_group(_OPERATOR, HUB_GROUP, GetRouting())
            if all(group.is_reachable and not group.pending_slots for group in status.groups):
                return
            await asyncio.sleep(0.2)

    async def spread_slots(self):
        groups = list(self._checker.hub_logs)
        for index, group in enumerate(groups[1:], 1):
            await self.assign_slots(range(index, SLOT_COUNT, len(groups)), group)
        await self.wait_for_moves()

    async def integrate_request(self, max_runs):
        request_id = await self.submit_request(self._datasets, max_runs)
        for dataset in self._datasets:
            await self.decide_request(request_id, dataset, "approve")
        return request_id

    async def move_slots_and_race_for_runs(self):
        """Until the load ends, move slots, and submit more runs than small requests allow."""
        while self.is_running:
            await asyncio.sleep(self._random.expovariate(1.5))
            if self._simulation.draw_chance(0.5):
                slots = self._random.sample(range(SLOT_COUNT), self._random.choice([30, 120]))
                group = self._random.choice(list(self._checker.hub_logs))
                self.start_operation(self.assign_slots(slots, group))
            elif self._simulation.draw_chance(0.5):
                self.start_operation(self._race_for_runs())
            self.start_operation(self._repeat_run())

    async def _race_for_runs(self):
        max_runs = self._random.choice([1, 3, 5])
        try:
            request_id = await self.integrate_request(max_runs)
        except InvalidRequestError as error:
            # The datasets of a removed hospital are unlisted.
            assert "unknown dataset" in str(error), error
            return
        for _ in range(max_runs + 2):
            researcher, run = self.create_run(request_id, self._datasets, self.epsilon // 10, 6000)
            self.start_operation(researcher.submit_run(run))
            await asyncio.sleep(self._random.choice([0, 0, 0.3]))

    async def check_lists(self):
        """After the faults: the lists have every run that no loss explains the absence of."""
        groups = self._checker.run_groups
        for researcher in self.researchers:
            own_ids = {run.compute_id() for owner, run in self.runs if owner is researcher}
            kept_ids = {
                run_id
                for run_id in own_ids.intersection(groups.admissions)
                if not groups.may_be_lost(run_id) or groups.has_debit(run_id)
            }
            run_ids = await researcher.list_run_ids(self._random.choice([2, 7, 1000]))
            assert kept_ids <= set(run_ids), "a list omits a run"
            is_unique = len(set(run_ids)) == len(run_ids)
            assert is_unique or self._checker.losses.counts.total(), "a list has a run twice"
        for request_id in sorted(groups.integrated_ids):
            min_count = groups.count_kept_runs(request_id)
            run_count = (await self.read_request(request_id)).run_count
            assert run_count >= min_count, "a request's run_count omits a run"
            is_exact = run_count <= len(groups.list_run_ids(request_id))
            assert is_exact or self._checker.losses.counts.total(), "run_count is too high"
