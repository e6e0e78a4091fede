"""The load on a deployment: runs, racing decisions, and reads from single replicas."""

import asyncio
import contextlib
import functools
import random
import secrets
from decimal import Decimal

import msgspec

from riverbend.model.epsilon import to_decimal
from riverbend.model.statistic import EncodedParameters
from riverbend.protocol.documents import get_owner
from tests.faults.ledgers import record_ledger
from tests.faults.recorder import MINIMUM_AGES, build_request_source, build_run_document

MAX_RUNS = 1_000_000
_RETRY_DELAY_SECONDS = 0.1
_RETRIED_ERRORS = ("UnavailableError", "OverloadedError")
_RECENT_COUNT = 8
_MAX_RESEARCHER_COUNT = 20
_MAX_CONCURRENT_FINAL_READS = 32
_MAX_RACE_OFFSET_SECONDS = 0.004
_READS_PER_RUN = 4
_RUNS_PER_PROVISIONAL_READ = 8
_RUNS_PER_RACE = 8
_RUNS_PER_LISTING = 4


class RunPlan(msgspec.Struct, frozen=True):
    """The arguments of one run. minimum_age is set for the statistic of build_request_source."""

    id: str
    researcher: str
    request_id: str
    idempotency_key: str
    datasets: list[str]
    epsilon: Decimal
    parameters: EncodedParameters
    deadline_seconds: float
    minimum_age: int | None = None
    reuse: bool | None = None
    # With 1, each hospital's own rule decides. With None, the product's default, the hub refuses.
    min_contributors: int | str | None = 1


def build_run_plan(researcher, request_id, **fields):
    """Return a plan with a new idempotency key."""
    key = secrets.token_hex(8)
    run_id = build_run_document(researcher, request_id, key, ()).compute_id()
    return RunPlan(run_id, researcher, request_id, key, **fields)


def vary_min_contributors(run):
    """Return half of all runs with the default min_contributors, chosen by their random key."""
    is_default = int(run.idempotency_key, 16) % 2
    return msgspec.structs.replace(run, min_contributors=None) if is_default else run


class RequestRefusedError(Exception):
    """A valid request was refused. The history has the operation, so the checker reports it."""


async def retry_call(call, address=""):
    """Repeat a recorder call until its outcome is known. Only the first attempt is pinned."""
    while (operation := await call(address=address)).error in _RETRIED_ERRORS:
        address = ""
        await asyncio.sleep(_RETRY_DELAY_SECONDS)
    return operation


class Workload:
    """Every run costs epsilon, and has deadline_seconds unless it is given another deadline."""

    def __init__(self, recorder, datasets, epsilon, deadline_seconds, seed):
        self.recorder, self.datasets = recorder, datasets
        self.epsilon, self.deadline_seconds = Decimal(epsilon), deadline_seconds
        self.random = random.Random(seed)
        self.runs = []
        # The last ResultView of each run id, if the recorder keeps results.
        self.results = {}
        self.author, *self._collaborators = recorder.researchers[:_MAX_RESEARCHER_COUNT]
        self._request_ids, self._authors = [], {}
        self._tasks = set()

    def start_task(self, coroutine):
        """Run coroutine in the background. wait_for_tasks raises its exception, if any."""
        task = asyncio.create_task(coroutine)
        self._tasks.add(task)
        task.add_done_callback(self._discard_task)
        return task

    def _discard_task(self, task):
        if task.cancelled() or not task.exception():
            self._tasks.discard(task)

    async def wait_for_tasks(self):
        while self._tasks:
            await asyncio.gather(*self._tasks)
            await asyncio.sleep(0)

    async def cancel_tasks(self):
        """Stop all that is outstanding."""
        tasks = list(self._tasks)
        for task in tasks:
            task.cancel()
        await asyncio.gather(*tasks, return_exceptions=True)

    def build_source(self, datasets=None, max_runs=MAX_RUNS):
        title = f"Fault check {secrets.token_hex(8)}"
        datasets = sorted(datasets or self.datasets)
        return build_request_source(title, datasets, self.epsilon, max_runs, self._collaborators)

    async def submit_request(self, source, author=None):
        author = author or self.author
        call = functools.partial(self.recorder.submit_request, author, source)
        operation = await retry_call(call)
        if operation.error:
            raise RequestRefusedError(operation)
        self._request_ids.append(operation.request_id)
        self._authors[operation.request_id] = author
        return operation.request_id

    async def decide_request(self, request_id, kind, dataset, address=""):
        """Approvals come from a dataset's first data owner, and refusals from its second."""
        name = self.recorder.get_data_owner(dataset, int(kind != "approve"))
        if kind == "withdraw":
            name, dataset, address = self.author, "", ""
        call = functools.partial(self.recorder.decide_request, name, request_id, kind, dataset)
        return await retry_call(call, address)

    async def approve_request(self, request_id, datasets):
        await asyncio.gather(*(self.decide_request(request_id, "approve", d) for d in datasets))

    async def integrate_request(self, datasets=None, max_runs=MAX_RUNS, **keys):
        source = self.build_source(datasets, max_runs) | keys
        request_id = await self.submit_request(source)
        await self.approve_request(request_id, source["datasets"])
        return request_id

    async def read_request(self, request_id):
        """Return the operations of one read from each hub replica."""
        read = functools.partial(self.recorder.read_request, self._authors[request_id], request_id)
        return await asyncio.gather(*map(read, self.recorder.hub_addresses))

    def plan_run(self, request_id, datasets=None, deadline_seconds=None, researcher=None):
        researcher = researcher or self.random.choice([self.author, *self._collaborators])
        minimum_age = self.random.choice(MINIMUM_AGES)
        return build_run_plan(
            researcher,
            request_id,
            datasets=sorted(datasets or self.datasets),
            epsilon=self.epsilon,
            parameters={"minimum_age": str(minimum_age)},
            minimum_age=minimum_age,
            deadline_seconds=deadline_seconds or self.deadline_seconds,
        )

    async def submit_run(self, run, address=""):
        """Submit run, and wait for its result in the background if it is admitted."""
        operation = await retry_call(functools.partial(self.recorder.submit_run, run), address)
        if not operation.error:
            self.runs.append(run)
            self.start_task(self.read_result(run))
            if len(self.runs) % _RUNS_PER_PROVISIONAL_READ == 0:
                self.start_task(self.recorder.read_provisional_result(run))
        return operation

    async def read_result(self, run, address=""):
        """Wait for the result of run. Resume an interrupted run, and submit a lost one again."""
        while True:
            operation = await retry_call(functools.partial(self.recorder.read_result, run), address)
            if operation.error == "ConflictError" and "interrupted" in operation.message:
                repair = self.recorder.resume_run
            elif operation.error == "NotFoundError":
                repair = self.recorder.submit_run
            else:
                break
            if (await retry_call(functools.partial(repair, run))).error == "ConflictError":
                break
            await asyncio.sleep(_RETRY_DELAY_SECONDS)
        if operation.view and self.recorder.keeps_results:
            self.results[run.id] = operation.view.result
        return operation

    async def read_hub_results(self, runs):
        """Read each result that a client has seen of runs again, from the hub alone."""
        semaphore = asyncio.Semaphore(_MAX_CONCURRENT_FINAL_READS)

        async def read(run):
            generation = self.results[run.id].generation
            async with semaphore:
                return await retry_call(
                    functools.partial(self.recorder.read_hub_result, run, generation)
                )

        return await asyncio.gather(*(read(run) for run in runs if run.id in self.results))

    async def execute_run(self, run):
        """Return the operation that ends run: its result, or its refused submission."""
        operation = await self.submit_run(run)
        return operation if operation.error else await self.read_result(run)

    async def race_decisions(self, kind="reject"):
        """Send a request's last approval, a decision of kind and a run at once. Return its id.

        The two decisions go to different replicas, of one hospital or of two.
        """
        datasets = self.random.sample(self.datasets, min(3, len(self.datasets)))
        request_id = await self.submit_request(self.build_source(datasets, max_runs=2))
        await self.approve_request(request_id, datasets[1:])
        rival_dataset = self.random.choice(datasets[:2])
        address = self.random.choice(self.recorder.get_owner_addresses(datasets[0]))
        rival_addresses = self.recorder.get_owner_addresses(rival_dataset)
        rival_address = self.random.choice([a for a in rival_addresses if a != address])

        async def start_after_offset(function, *arguments):
            await asyncio.sleep(self.random.uniform(0, _MAX_RACE_OFFSET_SECONDS))
            await function(*arguments)
            await self.read_request(request_id)

        await asyncio.gather(
            start_after_offset(self.decide_request, request_id, "approve", datasets[0], address),
            start_after_offset(self.decide_request, request_id, kind, rival_dataset, rival_address),
            start_after_offset(self.submit_run, self.plan_run(request_id, datasets)),
        )
        await asyncio.gather(*(self.submit_run(self.plan_run(request_id, datasets)) for _ in "ab"))
        return request_id

    async def _submit_random_run(self, request_id, datasets):
        size = self.random.randint(1, len(datasets))
        run = vary_min_contributors(self.plan_run(request_id, self.random.sample(datasets, size)))
        # A tenth are also submitted to a second replica, as a retry after a timeout would be.
        addresses = [""] + [self.random.choice(self.recorder.hub_addresses)] * (
            self.random.random() < 0.1
        )
        await asyncio.gather(*(self.submit_run(run, address) for address in addresses))

    async def _read_from_random_replica(self, request_id):
        recorder, choose = self.recorder, self.random.choice
        hub_address, dataset = choose(recorder.hub_addresses), choose(self.datasets)
        subject = choose(["request", "run", "budget"])
        if subject == "run" and self.runs:
            await recorder.read_run(choose(self.runs[-_RECENT_COUNT:]), hub_address)
        elif subject == "request":
            request_id = choose([request_id, choose(self._request_ids[-_RECENT_COUNT:])])
            await recorder.read_request(self._authors[request_id], request_id, hub_address)
        else:
            await recorder.read_budget(dataset, choose(recorder.get_owner_addresses(dataset)))

    async def _list_from_random_replica(self):
        subject = self.random.choice(["request", "run"])
        address = self.random.choice(self.recorder.hub_addresses)
        await self.recorder.read_listing(self.author, subject, address)

    async def _race_random_decision(self):
        kind = self.random.choice(["reject", "reject", "revoke", "withdraw"])
        with contextlib.suppress(RequestRefusedError):
            await self.race_decisions(kind)

    async def _repeat_task(self, rate_per_second, function, *arguments):
        while True:
            await asyncio.sleep(self.random.expovariate(rate_per_second))
            self.start_task(function(*arguments))

    @contextlib.asynccontextmanager
    async def generate_load(self, runs_per_second, datasets=None, has_races=False):
        """Keep up an open-loop load of runs on datasets, and of reads, for a block."""
        datasets = datasets or self.datasets
        request_id = await self.integrate_request(datasets)
        streams = [
            (runs_per_second, self._submit_random_run, request_id, datasets),
            (runs_per_second * _READS_PER_RUN, self._read_from_random_replica, request_id),
        ]
        if has_races:
            streams.append((runs_per_second / _RUNS_PER_RACE, self._race_random_decision))
            streams.append((runs_per_second / _RUNS_PER_LISTING, self._list_from_random_replica))
        tasks = [asyncio.create_task(self._repeat_task(*stream)) for stream in streams]
        try:
            yield request_id
        finally:
            for task in tasks:
                task.cancel()

    async def keep_budget_scarce(self, dataset, runs_per_second):
        """Every second, let dataset's budget cover runs_per_second further runs."""
        while True:
            if budget := (await self.recorder.read_budget(dataset)).view:
                limit = to_decimal(budget.spent) + self.epsilon * runs_per_second
                await self.recorder.set_budget(dataset, limit)
            await asyncio.sleep(1)

    async def finish(self, timeout_seconds):
        """Wait for every operation and record the final state. Return False after a timeout."""
        is_finished = True
        for step in (self._read_everything_again, self._record_ledgers):
            try:
                await asyncio.wait_for(step(), timeout_seconds + self.deadline_seconds)
            except TimeoutError:
                is_finished = False
        return is_finished

    async def _read_everything_again(self):
        await self.wait_for_tasks()
        semaphore = asyncio.Semaphore(_MAX_CONCURRENT_FINAL_READS)

        async def read(function, *arguments):
            async with semaphore:
                await retry_call(functools.partial(function, *arguments))

        recorder, runs = self.recorder, {run.id: run for run in self.runs}.values()
        await asyncio.gather(
            *(read(recorder.read_result, run) for run in runs),
            *(read(recorder.read_request, author, key) for key, author in self._authors.items()),
            *(read(recorder.read_budget, dataset) for dataset in self.datasets),
        )
        # Unlike a read, this waits until the hub has the researcher's copy.
        await asyncio.gather(
            *(read(recorder.resume_run, run) for run in runs if run.id in self.results)
        )
        await self.read_hub_results(runs)

    def _list_expected_states(self, dataset):
        owner = get_owner(dataset)
        return {
            run_id: "settled" if owner in result.partials else "voided"
            for run_id, result in self.results.items()
            if owner in result.partials or run_id not in self.recorder.reclosed_run_ids
        }

    async def _record_ledgers(self):
        run_ids = {run.id for run in self.runs}
        await asyncio.gather(
            *(
                record_ledger(self.recorder, name, run_ids, self._list_expected_states(name))
                for name in self.datasets
            )
        )
