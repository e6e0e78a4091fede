"""Simulated operators, researchers and data owners, who check the replies that they get."""

import asyncio
import contextlib
import functools

from msgspec.structs import replace

from riverbend.client.changes import make_change
from riverbend.client.membership import change_membership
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
    OverloadedError,
    UnavailableError,
)
from riverbend.transport.group import GroupClient
from tests.simulation.change_checker import DEPUTY_NAME
from tests.simulation.fakes import SCHEMA, SNAPSHOT_IDS, FakeCredentials

_BUDGET = 10 * 10**9
_STATISTIC = Statistic(
    sql="SELECT COUNT(*) AS visit_count FROM visits",
    max_rows_per_patient=1,
    version=STATISTIC_VERSION,
)
_RESEARCHERS = [FakeCredentials(f"researcher-{n}", "researcher", "consortium") for n in (1, 2)]
_ADMIN = FakeCredentials("admin", "admin", "consortium")
_MAX_OVERLOAD_SECONDS = 10
_CALL_TIMEOUT_SECONDS = 6.0


@functools.cache
def _compile_release():
    return compile_statistic(_STATISTIC, SCHEMA).release


def _create_data_owner(owner):
    return FakeCredentials(f"{owner}-data-owner", "data_owner", owner)


def _create_operator(owner):
    return FakeCredentials(f"{owner}-operator", "operator", owner)


class NetworkWorkload:
    """Each call starts at a random replica, and fails over as the production client does."""

    def __init__(self, deployment):
        self.is_running = True
        # That a run races the approvals of a new request.
        self.hedged_run_probability = 0
        self._deployment = deployment
        self._checker = deployment.checker
        self._simulation = deployment.simulation
        self._random = deployment.simulation.random
        self._datasets = tuple(f"{owner}/visits" for owner in deployment.owners)
        self._request_ids, self._runs = [], []
        self._task_count = 0
        # The budget lasts for about 10, 25 or 100 runs of the largest epsilon.
        self._epsilon = _BUDGET // self._random.choice([10, 25, 100])

    def start_task(self, coroutine):
        """Run a coroutine as a client. An exception ends the simulation."""
        task = self._deployment.client_process.create_task(coroutine)
        task.add_done_callback(self._finish_task)
        self._task_count += 1
        return task

    def is_idle(self):
        return self._task_count == 0

    def _finish_task(self, task):
        self._task_count -= 1
        if not self._deployment.client_process.is_closed():
            task.result()

    def _start_operation(self, coroutine):
        async def run_operation():
            with contextlib.suppress(UnavailableError):
                await coroutine

        self.start_task(run_operation()).add_done_callback(lambda _: coroutine.close())

    async def _call(self, credentials, group, call):
        client = GroupClient(list(self._deployment.groups[group].replicas), credentials, group)
        return await client.call(call, _CALL_TIMEOUT_SECONDS)

    async def set_up(self):
        """Publish the datasets, set their policies, and integrate a first request."""
        await asyncio.gather(*map(self._set_up_owner, self._deployment.owners))
        call = hub_calls.ListDatasets()
        while len(await self._call(_RESEARCHERS[0], "hub", call)) < len(self._datasets):
            await asyncio.sleep(0.1)
        await self._integrate_request()

    async def _set_up_owner(self, owner):
        operator, choose = _create_operator(owner), self._random.choice
        certificate, dataset = _create_data_owner(owner).certificate, f"{owner}/visits"
        for build_call in (
            lambda nonce: owner_calls.AddDataOwner(nonce, certificate, ()),
            lambda nonce: owner_calls.PublishDataset(nonce, dataset, SNAPSHOT_IDS[0], _BUDGET),
        ):
            await make_change(functools.partial(self._call, operator, owner), build_call)
        await self._list_deputy(owner, is_listed=True)
        changes = {
            "accountant": choose(["basic", "basic", "zcdp"]),
            "escrow_allowance": choose([None, None, 0, _BUDGET]),
        }
        await self.set_policy(owner, changes)

    async def _integrate_request(self):
        request_id = await self._submit_request(self._datasets, 1000)
        await asyncio.gather(*(self._decide(request_id, d, "approve") for d in self._datasets))
        return request_id

    async def generate_load(self):
        operations = {
            self._submit_burst: 6,
            self._repeat_run: 1,
            self._race_decisions: 1.5,
            self._revoke_request: 0.3,
            self._read_any_request: 1.5,
            self._change_policy: self._random.choice([0.2, 1.5]),
            self._read_debits: 1,
            self._read_budget: 1,
            self.import_rows: 0.2,
        }
        self._checker.on_restore = self._react_to_restore
        deputy_probability = self._random.choice([0, 0.05, 0.3])
        while self.is_running:
            if self._simulation.draw_chance(deputy_probability):
                self._start_operation(self._change_deputy())
            [operation] = self._random.choices(list(operations), list(operations.values()))
            self._start_operation(operation())
            await asyncio.sleep(self._random.expovariate(3))

    # Requests

    def _draw_datasets(self, datasets):
        return tuple(item for item in datasets if self._simulation.draw_chance(0.8)) or datasets

    async def _submit_request(self, datasets, max_runs):
        draft = RequestDraft(
            title=f"Study {len(self._checker.drafts)}",
            purpose="Simulation",
            datasets=datasets,
            collaborators=(_RESEARCHERS[1].identity.name,),
            epsilon=self._epsilon,
            max_runs=max_runs,
            statistic=_STATISTIC,
        )
        author = _RESEARCHERS[0]
        document = RequestDocument(
            author=author.identity.name, draft=draft, release=_compile_release(), columns_read=()
        )
        signed = author.sign("request", encode(document))
        request_id = compute_request_id(signed.payload)
        self._checker.drafts[request_id] = draft
        await self._call(author, "hub", hub_calls.SubmitRequest(signed))
        self._request_ids.append(request_id)
        return request_id

    async def _race_decisions(self):
        datasets = self._draw_datasets(self._datasets)
        try:
            request_id = await self._submit_request(datasets, self._random.choice([2, 1000]))
        except InvalidRequestError as error:
            # The datasets of a removed hospital are unlisted.
            assert "unknown dataset" in str(error), error
            return
        operations = [self._decide(request_id, dataset, "approve") for dataset in datasets]
        if self._simulation.draw_chance(0.5):
            operations.append(self._decide(request_id, self._random.choice(datasets), "reject"))
        if self._simulation.draw_chance(0.15):
            operations.append(self._withdraw_request(request_id))
        if self._simulation.draw_chance(self.hedged_run_probability):
            operations.append(self._submit_hedged_run(request_id, datasets))
        self._random.shuffle(operations)
        for operation in operations:
            self._start_operation(operation)

    async def _withdraw_request(self, request_id):
        with contextlib.suppress(ConflictError):
            await self._call(_RESEARCHERS[0], "hub", hub_calls.WithdrawRequest(request_id))
            assert (await self._read_request(request_id)).state == "withdrawn", "not withdrawn"

    async def _revoke_request(self):
        request_id = self._random.choice(self._request_ids)
        dataset = self._random.choice(self._checker.drafts[request_id].datasets)
        await self._decide(request_id, dataset, "revoke")

    async def _decide(self, request_id, dataset, kind):
        owner = get_owner(dataset)
        data_owner = _create_data_owner(owner)
        if kind == "approve":
            self._checker.signed_approvals.add((request_id, dataset))
        decision = DecisionDocument(request_id=request_id, dataset=dataset, kind=kind)
        call = owner_calls.Decide(data_owner.sign("decision", encode(decision)))
        await self._call(data_owner, owner, call)
        if kind != "approve":
            self._checker.acknowledged_blocks.add((request_id, owner))
        self._check_decision(await self._read_request(request_id), dataset, kind)

    def _check_decision(self, status, dataset, kind):
        state = status.decisions[dataset].state
        is_reflected = state != "pending" or status.state in ("rejected", "withdrawn")
        assert is_reflected, "a status omits an acknowledged decision"
        if (kind, state) == ("reject", "revoked"):
            self._simulation.path_counts["rejection after integration"] += 1

    async def _read_any_request(self):
        await self._read_request(self._random.choice(self._request_ids[-2:]))

    async def _read_request(self, request_id):
        checker = self._checker
        earlier_state = checker.request_states[request_id]
        earlier_blocks = set(checker.acknowledged_blocks)
        try:
            call = hub_calls.GetRequestStatus(request_id)
            status = await self._call(_RESEARCHERS[0], "hub", call)
        except NotFoundError:
            raise AssertionError("a status omits an acknowledged request") from None
        allowed_states = (earlier_state, checker.request_states[request_id])
        assert status.state in allowed_states, "a status omits a committed outcome"
        for dataset, decision in status.decisions.items():
            if (request_id, get_owner(dataset)) in earlier_blocks:
                is_reflected = decision.state in ("rejected", "revoked")
                assert is_reflected, "a status omits an acknowledged rejection"
        return status

    # Runs

    def _create_run(self, request_id, datasets, epsilon, deadline_milliseconds):
        researcher = self._random.choice(_RESEARCHERS)
        document = RunDocument(
            researcher=researcher.identity.name,
            request_id=request_id,
            idempotency_key=str(len(self._runs)),
            parameters={},
            datasets=datasets,
            epsilon=epsilon,
            deadline_milliseconds=deadline_milliseconds,
            partial_key=bytes(32),
        )
        self._runs.append((researcher, document))
        self._checker.first_submission_times[document.compute_id()] = self._simulation.now
        return researcher, document

    def start_run(self, datasets, deadline_milliseconds):
        """Submit a run of the first request in the background, and return its id."""
        run = self._create_run(self._request_ids[0], datasets, self._epsilon, deadline_milliseconds)
        self._start_operation(self._submit_run(*run))
        return run[1].compute_id()

    async def _submit_burst(self):
        choose = self._random.choice
        request_id = choose([self._request_ids[0], choose(self._request_ids)])
        datasets = self._checker.drafts[request_id].datasets
        for _ in range(choose([1, 1, 1, 2, 6])):
            epsilon, milliseconds = self._epsilon // choose([1, 1, 3]), choose([300, 1500, 6000])
            run = self._create_run(request_id, self._draw_datasets(datasets), epsilon, milliseconds)
            self._start_operation(self._submit_run(*run))
        if request_id != self._request_ids[0] and self._simulation.draw_chance(0.4):
            await asyncio.sleep(self._random.random() * self._deployment.compute_seconds)
            await self._decide(request_id, choose(datasets), "revoke")

    async def _submit_hedged_run(self, request_id, datasets):
        """Submit as a client that has not seen the request integrated, with a delayed hedge."""
        researcher, document = self._create_run(request_id, datasets, self._epsilon, 1500)
        signed = researcher.sign("run", encode(document))
        call = hub_calls.SubmitRun(signed, attempt_id=self._random.randbytes(16))
        try:
            await self._call(researcher, "hub", call)
        except ConflictError as error:
            if "pending" in str(error):
                self._checker.observe_attempt(call.attempt_id, is_admitted=False)
                await asyncio.sleep(self._random.expovariate(1))
                with contextlib.suppress(ConflictError):
                    await self._call(researcher, "hub", call)

    async def _repeat_run(self):
        if self._runs:
            researcher, document = self._random.choice(self._runs)
            await self._submit_run(researcher, replace(document, deadline_milliseconds=6000))

    async def _submit_run(self, researcher, document, allows_conflict=True):
        run_id = document.compute_id()
        call = hub_calls.SubmitRun(researcher.sign("run", encode(document)))
        was_admitted = run_id in self._checker.answers
        try:
            await self._call_for_run(researcher, run_id, call)
        except (ConflictError, OverloadedError) as error:
            assert allows_conflict or isinstance(error, OverloadedError), error
            assert not was_admitted, "the repetition of an admitted run was refused"
            self._simulation.path_counts[f"run refused with {type(error).__name__}"] += 1
            return None
        call = hub_calls.GetRunStatus(run_id, wait=True)
        return await self._call_for_run(researcher, run_id, call)

    async def _call_for_run(self, researcher, run_id, call):
        earlier_answers = dict(self._checker.answers.get(run_id, {}))
        status = await self._call(researcher, "hub", call)
        self._checker.check_run_status(run_id, status, earlier_answers)
        return status

    # Budgets

    async def _make_change(self, credentials, owner, values, build_call, may_time_out):
        """Make a change of `values`. A call that times out is delivered once more, much later."""

        async def call_hospital(call):
            if isinstance(call, owner_calls.StartChange) or not may_time_out:
                return await self._call(credentials, owner, call)
            try:
                if self._simulation.draw_chance(0.4):
                    raise UnavailableError("every copy of the call is delayed")
                return await self._call(credentials, owner, call)
            except UnavailableError:
                self._start_operation(self._deliver_late(credentials, owner, call))
                raise

        with self._checker.changes.record_change(owner, values):
            await make_change(call_hospital, build_call)

    async def _deliver_late(self, credentials, owner, call):
        """Deliver call after a random delay, or else soon after the hospital's next restore."""
        checker = self._checker
        restore_count, expires_at = checker.restore_counts[owner], self._simulation.now + 4
        checker.on_change_delayed(owner)
        while checker.restore_counts[owner] == restore_count and self._simulation.now < expires_at:
            if self._simulation.draw_chance(0.02):
                break
            await asyncio.sleep(0.1)
        await asyncio.sleep(self._random.choice([0, 0, 1.5]))
        with contextlib.suppress(ConflictError):
            await self._call(credentials, owner, call)

    async def set_policy(self, owner, changes, may_time_out=False):
        def build_call(nonce):
            return owner_calls.SetPolicy(nonce, f"{owner}/visits", changes)

        await self._make_change(_create_data_owner(owner), owner, changes, build_call, may_time_out)

    async def _list_deputy(self, owner, is_listed, may_time_out=False):
        deputy = FakeCredentials(DEPUTY_NAME, "data_owner", owner)

        def build_call(nonce):
            if is_listed:
                return owner_calls.AddDataOwner(nonce, deputy.certificate, ())
            return owner_calls.RemoveDataOwner(nonce, DEPUTY_NAME)

        values = {DEPUTY_NAME: is_listed}
        await self._make_change(_create_operator(owner), owner, values, build_call, may_time_out)

    async def _change_deputy(self):
        choose = self._random.choice
        owner, is_listed = choose(self._deployment.owners), choose([True, False])
        try:
            await self._list_deputy(owner, is_listed, may_time_out=True)
        except UnavailableError:
            await self._list_deputy(owner, not is_listed)

    async def _change_policy(self):
        choose = self._random.choice
        changes = [
            {"budget": choose([_BUDGET // 4, _BUDGET // 2, _BUDGET, 2 * _BUDGET])},
            {"escrow_allowance": choose([None, 0, 2 * self._epsilon])},
            {choose(["request_cap", "researcher_cap"]): choose([None, 4 * self._epsilon])},
            {"accountant": choose(["basic", "zcdp"])},
        ]
        try:
            await self.set_policy(
                choose(self._deployment.owners), choose(changes), may_time_out=True
            )
        except ConflictError:
            self._simulation.path_counts["policy refused"] += 1

    def _react_to_restore(self, owner):
        self._deployment.client_process.activate()
        self._start_operation(self._read_budget(owner, read_count=10))
        if self._simulation.draw_chance(0.4):
            self._start_operation(self.import_rows(owner))

    async def import_rows(self, owner=None, snapshot_id=None):
        """Return whether the import was acknowledged."""
        owner = owner or self._random.choice(self._deployment.owners)
        fields = (f"{owner}/visits", snapshot_id or self._random.choice(SNAPSHOT_IDS), _BUDGET)
        call_hospital = functools.partial(self._call, _create_operator(owner), owner)
        with contextlib.suppress(ConflictError, UnavailableError):
            await make_change(
                call_hospital, lambda nonce: owner_calls.PublishDataset(nonce, *fields)
            )
            return True
        return False

    async def _read_budget(self, owner=None, read_count=1):
        owner, checker = owner or self._random.choice(self._deployment.owners), self._checker
        call = owner_calls.GetBudget(f"{owner}/visits")
        for _ in range(read_count):
            model, delivered_ids = checker.ledgers[owner], checker.list_delivered_ids(owner)
            budget = await self._call(_create_data_owner(owner), owner, call)
            if model is checker.ledgers[owner]:
                checker.check_budget(owner, budget, delivered_ids)

    async def _read_debits(self):
        owner = self._random.choice(self._deployment.owners)
        model = self._checker.ledgers[owner]
        earlier_ids = set(model.debits)
        call = owner_calls.ListDebits(f"{owner}/visits", None, None, None, 1000)
        rows = await self._call(_create_data_owner(owner), owner, call)
        is_hidden = all(row.plaintext is None for row in rows if row.state != "settled")
        assert is_hidden, "an unsettled value was shown"
        if model is self._checker.ledgers[owner]:
            listed_ids = {row.hold.run_id for row in rows}
            assert earlier_ids <= listed_ids, "a read omits a committed debit"

    async def set_membership(self, owner, is_removed):
        await change_membership(functools.partial(self._call, _ADMIN, "hub"), owner, is_removed)

    # After the faults

    async def check_progress(self):
        """Require that a new request is integrated, and that every owner contributes to its run."""
        for owner in self._deployment.owners:
            await self.set_membership(owner, is_removed=False)
        changes = {"budget": 10 * _BUDGET, "request_cap": None, "researcher_cap": None}
        await asyncio.gather(*(self.set_policy(item, changes) for item in self._deployment.owners))
        request_id = await self._integrate_request()
        run = self._create_run(request_id, self._datasets, self._epsilon, 30_000)
        # Submissions from before the repair can fill the limit on open runs until they time out.
        for _ in range(_MAX_OVERLOAD_SECONDS):
            if status := await self._submit_run(*run, allows_conflict=False):
                break
            await asyncio.sleep(1)
        assert status, "a run without faults stays refused for overload"
        while status.state not in hub_calls.FINAL_RUN_STATES:
            status = await self._submit_run(*run)
        assert status.state == "complete", f"a run without faults ended with {status.answers}"

    async def read_results(self):
        await asyncio.gather(
            *(
                self._call_for_run(researcher, run_id, hub_calls.GetRunStatus(run_id))
                for researcher, document in self._runs
                if (run_id := document.compute_id()) in self._checker.answers
            )
        )
