"""Simulated operators, researchers and data owners, who check the replies that they get."""

import asyncio
import contextlib
import functools

from msgspec.structs import replace

from riverbend.client.changes import make_change
from riverbend.model.request_file import RequestDraft
from riverbend.model.statistic import STATISTIC_VERSION, Statistic
from riverbend.protocol import hub_calls, owner_calls
from riverbend.protocol.documents import (
    DecisionDocument,
    RequestDocument,
    RunDocument,
    compute_request_id,
    get_owner,
)
from riverbend.protocol.encoding import encode
from riverbend.query.compiler import compile_statistic
from riverbend.system.errors import (
    ConflictError,
    InvalidRequestError,
    NotFoundError,
)
from tests.simulation.admin import Admin
from tests.simulation.fakes import SCHEMA
from tests.simulation.researcher import Researcher
from tests.simulation.staff_workload import BUDGET, StaffWorkload, create_data_owner

_STATISTIC = Statistic(
    sql="SELECT COUNT(*) AS visit_count FROM visits",
    max_rows_per_patient=1,
    version=STATISTIC_VERSION,
)
_MAX_OVERLOAD_SECONDS = 10


@functools.cache
def _compile_release():
    return compile_statistic(_STATISTIC, SCHEMA).release


class NetworkWorkload(StaffWorkload):
    """Adds the researchers and the admin, and the data owners' decisions."""

    def __init__(self, deployment):
        super().__init__(deployment)
        self.is_running = True
        # That a run races the approvals of a new request.
        self.hedged_run_probability = 0
        self._datasets = tuple(f"{owner}/visits" for owner in deployment.owners)
        self.admin = Admin(deployment, self)
        self.researchers = [Researcher(deployment, self, f"researcher-{n}") for n in (1, 2)]
        self._author = self.researchers[0]
        # Every signed request by id, the ids of the acknowledged ones, and (researcher, run) pairs.
        self.requests, self.request_ids, self.runs = {}, [], []
        # By owner: the open year at its last repair.
        self._repair_years = {}

    async def set_up(self):
        """Publish the datasets, set their policies, and integrate a first request."""
        await asyncio.gather(*map(self._set_up_owner, self._deployment.owners))
        await self._integrate_request(self._datasets)

    async def _integrate_request(self, datasets):
        call = hub_calls.ListDatasets(list(datasets))
        while len(await self._author.call_hub(call)) < len(datasets):
            await asyncio.sleep(0.1)
        request_id = await self.submit_request(datasets, 1000)
        await asyncio.gather(*(self.decide_request(request_id, d, "approve") for d in datasets))
        return request_id

    async def generate_load(self):
        operations = {
            self._submit_burst: 6,
            self._repeat_run: 1,
            self._race_decisions: 1.5,
            self._revoke_request: 0.3,
            self._read_any_request: 1.5,
            self._change_policy: self._random.choice([0.2, 1.5]),
            self.list_debits: 1,
            self._read_budget: 1,
            self.import_rows: 0.2,
        }
        self._checker.on_restore = self._react_to_restore
        if cap := self._random.choice([*[None] * 6, "request_cap", "researcher_cap"]):
            self.start_operation(self._change_policy({cap: 4 * self.epsilon}))
        deputy_probability = self._random.choice([0, 0.05, 0.3])
        while self.is_running:
            if self._simulation.draw_chance(deputy_probability):
                self.start_operation(self._change_deputy())
            self._start_recovery_operations()
            [operation] = self._random.choices(list(operations), list(operations.values()))
            self.start_operation(operation())
            await asyncio.sleep(self._random.expovariate(3))

    def _start_recovery_operations(self):
        """Let researchers return or resume a few runs that the hub has lost or interrupted."""
        hub = self._checker.hub
        for researcher, document in self.runs:
            run_id = document.compute_id()
            is_lost = run_id in hub.answers and not hub.closures[run_id]
            if is_lost and run_id not in hub.open_attempts and self._simulation.draw_chance(0.1):
                self.start_operation(researcher.resume_run(run_id))

    # Requests

    def _draw_datasets(self, datasets):
        return tuple(item for item in datasets if self._simulation.draw_chance(0.8)) or datasets

    async def submit_request(self, datasets, max_runs, release=None, **fields):
        collaborator = self.researchers[1].credentials.identity.name
        draft = RequestDraft(
            title=f"Study {len(self._checker.requests.drafts)}",
            purpose="Simulation",
            datasets=datasets,
            epsilon=self.epsilon,
            max_runs=max_runs,
            **{"statistic": _STATISTIC, "collaborators": (collaborator,)} | fields,
        )
        author = self._author.credentials
        document = RequestDocument(
            author=author.identity.name,
            draft=draft,
            release=release or _compile_release(),
            columns_read=(),
        )
        signed = author.sign("request", encode(document))
        request_id = compute_request_id(signed.payload)
        self._checker.requests.observe_draft(request_id, draft)
        self.requests[request_id] = signed
        await self.call_group(author, "hub", hub_calls.SubmitRequest(signed))
        self.request_ids.append(request_id)
        return request_id

    async def _race_decisions(self):
        datasets = self._draw_datasets(self._datasets)
        try:
            request_id = await self.submit_request(datasets, self._random.choice([2, 1000]))
        except InvalidRequestError as error:
            # The datasets of a removed hospital are unlisted.
            assert "unknown dataset" in str(error), error
            return
        operations = [self.decide_request(request_id, dataset, "approve") for dataset in datasets]
        if self._simulation.draw_chance(0.5):
            operations.append(
                self.decide_request(request_id, self._random.choice(datasets), "reject")
            )
        if self._simulation.draw_chance(0.15):
            operations.append(self.withdraw_request(request_id))
        if len(operations) > len(datasets) and self._simulation.draw_chance(0.3):
            # Only an undecided hospital vetoes.
            operations.pop(self._random.randrange(len(datasets))).close()
        if self._simulation.draw_chance(self.hedged_run_probability):
            operations.append(self._submit_hedged_run(request_id, datasets))
        self._random.shuffle(operations)
        for operation in operations:
            self.start_operation(operation)

    async def withdraw_request(self, request_id):
        requests = self._checker.requests
        requests.cancellations.add((request_id, "withdrawn"))
        with contextlib.suppress(ConflictError):
            read = requests.start_read(request_id)
            await self._author.call_hub(hub_calls.WithdrawRequest(request_id))
            requests.check_status(read, hub_calls.RequestStatus("withdrawn", {}, 0, 0))
            await self.read_request(request_id)

    async def _revoke_request(self):
        request_id = self._random.choice(self.request_ids)
        dataset = self._random.choice(self._checker.requests.drafts[request_id].datasets)
        await self.decide_request(request_id, dataset, "revoke")

    async def decide_request(self, request_id, dataset, kind):
        owner = get_owner(dataset)
        data_owner, requests = create_data_owner(owner), self._checker.requests
        if kind == "approve":
            requests.signed_approvals.add((request_id, dataset))
        else:
            requests.cancellations.add((request_id, "rejected"))
        decision = DecisionDocument(request_id=request_id, dataset=dataset, kind=kind)
        signed, start_time = data_owner.sign("decision", encode(decision)), self._simulation.now
        call = functools.partial(owner_calls.Decide, signed, request=self.requests[request_id])
        if kind == "approve":
            await make_change(functools.partial(self.call_group, data_owner, owner), call)
        else:
            await self.call_group(data_owner, owner, call())
            requests.observe_block(request_id, owner, start_time)
        status = await self.read_request(request_id)
        requests.check_decision(request_id, status, dataset, kind, start_time)

    async def _read_any_request(self):
        await self.read_request(self._random.choice(self.request_ids[-2:]))

    async def read_request(self, request_id):
        read = self._checker.requests.start_read(request_id)
        try:
            status = await self._author.call_hub(hub_calls.GetRequestStatus(request_id))
        except NotFoundError:
            self._checker.requests.check_missing_request(read)
            raise
        self._checker.requests.check_status(read, status)
        return status

    # Runs

    def create_run(self, request_id, datasets, epsilon, deadline_milliseconds):
        researcher = self._random.choice(self.researchers)
        document = RunDocument(
            researcher=researcher.credentials.identity.name,
            request_id=request_id,
            idempotency_key=str(len(self.runs)),
            parameters={},
            datasets=datasets,
            epsilon=epsilon,
            deadline_milliseconds=deadline_milliseconds,
            partial_key=bytes(32),
        )
        self.runs.append((researcher, document))
        self._checker.results.submission_times[document.compute_id()] = self._simulation.now
        return researcher, document

    def start_run(self, datasets, deadline_milliseconds):
        """Submit a run of the first request in the background, and return its id."""
        fields = (self.request_ids[0], datasets, self.epsilon, deadline_milliseconds)
        researcher, document = self.create_run(*fields)
        self.start_operation(researcher.submit_run(document, is_key_new=True))
        return document.compute_id()

    async def _submit_burst(self):
        choose = self._random.choice
        request_id = choose([self.request_ids[0], choose(self.request_ids)])
        datasets = self._checker.requests.drafts[request_id].datasets
        for _ in range(choose([1, 1, 1, 2, 6])):
            epsilon, milliseconds = self.epsilon // choose([1, 1, 3]), choose([300, 1500, 6000])
            fields = (request_id, self._draw_datasets(datasets), epsilon, milliseconds)
            researcher, document = self.create_run(*fields)
            self.start_operation(researcher.submit_run(document, choose([False, True])))
        if request_id != self.request_ids[0] and self._simulation.draw_chance(0.4):
            await asyncio.sleep(self._random.random() * self._deployment.compute_seconds)
            await self.decide_request(request_id, choose(datasets), "revoke")

    async def _submit_hedged_run(self, request_id, datasets):
        """Submit as a client that has not seen the request integrated, with a delayed hedge."""
        researcher, document = self.create_run(request_id, datasets, self.epsilon, 1500)
        signed = researcher.credentials.sign("run", encode(document))
        attempt = hub_calls.Attempt(self._checker.hub.generation or 0)
        call = hub_calls.SubmitRun(signed, attempt_id=attempt.encode_id())
        loss_count = self._checker.losses.counts["hub"]
        try:
            await researcher.call_hub(call)
        except ConflictError as error:
            if "pending" in str(error) and loss_count == self._checker.losses.counts["hub"]:
                self._checker.hub.observe_submission(
                    document.compute_id(), call.attempt_id, is_admitted=False
                )
                await asyncio.sleep(self._random.expovariate(1))
                with contextlib.suppress(ConflictError):
                    await researcher.call_hub(call)

    def get_researcher(self, run_id):
        return next(researcher for researcher, run in self.runs if run.compute_id() == run_id)

    async def _repeat_run(self):
        if self.runs:
            researcher, document = self._random.choice(self.runs)
            await researcher.submit_run(replace(document, deadline_milliseconds=6000))

    # Budgets

    def _react_to_restore(self, owner):
        self.start_operation(self._read_budget(owner, read_count=10))
        if self._simulation.draw_chance(0.4):
            self.start_operation(self.import_rows(owner))

    async def _read_budget(self, owner=None, read_count=1):
        owner = owner or self._random.choice(self._deployment.owners)
        for _ in range(read_count):
            budget = await self.get_budget(owner)
        if budget.needs_confirmation:
            with contextlib.suppress(ConflictError):
                await self.add_data_owner(owner)
                renewal = self.decide_request(self.request_ids[0], budget.dataset, "approve")
                self.start_operation(renewal)
                await self.confirm_budget(budget, self._random.choice([1, 1, 2]))

    # After the faults

    async def _repair_owner(self, owner):
        """Do what the manual asks of a hospital's staff after a loss, and lift its limits."""
        if owner in self._checker.losses.erased_groups:
            await self._install_dataset(owner)
        budget = await self.get_budget(owner)
        self._repair_years[owner] = budget.year
        if self._checker.ledgers.models[owner].loss_hash:
            await self.add_data_owner(owner)
        if budget.needs_confirmation:
            # A new approval alone must release nothing.
            fields = (datasets := (budget.dataset,), self.epsilon, 30_000)
            researcher, run = self.create_run(await self._integrate_request(datasets), *fields)
            await researcher.submit_run(run)
            await self.confirm_budget(await self.get_budget(owner))
        changes = {"budget": 10 * BUDGET, "request_cap": None, "researcher_cap": None}
        await self.set_policy(owner, changes)

    async def check_progress(self):
        for owner in self._deployment.owners:
            await self.admin.set_membership(owner, is_removed=False)
        await asyncio.gather(*map(self._repair_owner, self._deployment.owners))
        await self.check_new_run(self._deployment.owners)

    async def check_new_run(self, owners):
        """Require that a new request is integrated, and that owners all contribute to its run."""
        datasets = tuple(f"{owner}/visits" for owner in owners)
        request_id = await self._integrate_request(datasets)
        researcher, run = self.create_run(request_id, datasets, self.epsilon, 30_000)
        # Submissions from before the repair can fill the limit on open runs until they time out.
        for _ in range(_MAX_OVERLOAD_SECONDS):
            if status := await researcher.submit_run(run, allows_conflict=False):
                break
            await asyncio.sleep(1)
        assert status, "a run without faults stays refused for overload"
        models = self._checker.ledgers.models
        late_owners = [name for name in owners if models[name].year > self._repair_years[name]]
        if late_owners and "budget_unconfirmed" in status.answers:
            # A double loss also concerns a year that only the clocks had reached.
            await asyncio.gather(*map(self._repair_owner, late_owners))
            return await self.check_new_run(owners)
        assert status.state == "complete", f"a run without faults ended with {status.answers}"

    async def _check_block(self, owner, request_id):
        call = owner_calls.GetDecisions(request_id, f"{owner}/visits")
        decisions = await self.call_group(create_data_owner(owner), owner, call)
        assert decisions.block, "a restore undid an acknowledged revocation"

    async def read_requests(self):
        for owner, request_ids in self._checker.requests.blocked_ids.items():
            await asyncio.gather(*(self._check_block(owner, key) for key in sorted(request_ids)))
        for request_id in self.request_ids:
            try:
                await self.read_request(request_id)
            except NotFoundError:
                self._simulation.path_counts["lost request submitted again"] += 1
                await self._author.call_hub(hub_calls.SubmitRequest(self.requests[request_id]))
                await self.read_request(request_id)

    async def read_results(self):
        reads = (researcher.read_closures(run.compute_id()) for researcher, run in self.runs)
        await asyncio.gather(*reads)
