"""Calls a deployment through the public client, and records each call in the history."""

import asyncio
import math
import time
from pathlib import Path

import msgspec

import riverbend
from riverbend.aggregator.combine import combine_partials
from riverbend.model.epsilon import parse_epsilon
from riverbend.model.relations import Scan
from riverbend.model.statistic import decode_parameters
from riverbend.protocol.documents import PartialDocument, RunDocument, get_owner
from riverbend.protocol.encoding import decode, encode
from riverbend.protocol.envelope import read_draws
from tests.faults import history
from tests.result_copies import UNWRITABLE_DIRECTORY

MINIMUM_AGES = range(91)
CALL_TIMEOUT_SECONDS = 10.0
PINNED_CALL_TIMEOUT_SECONDS = 3.0
_LISTING_SIZE = 20


def build_request_source(title, datasets, epsilon, max_runs, collaborators=()):
    """Return the request that every history uses: the number of patients from an age upward."""
    return {
        "title": title,
        "purpose": "Checks the promises of the network",
        "datasets": list(datasets),
        "collaborators": list(collaborators),
        "epsilon": epsilon,
        "max_runs": max_runs,
        "max_rows_per_patient": 1,
        "sql": "SELECT COUNT(*) AS patient_count FROM visits WHERE age >= $minimum_age",
        "parameters": {"minimum_age": {"type": "int", "min": 0, "max": MINIMUM_AGES[-1]}},
    }


def build_run_document(researcher, request_id, idempotency_key, datasets):
    """Return a valid run without the client's checks. The first three arguments give its id."""
    return RunDocument(
        researcher=researcher,
        request_id=request_id,
        idempotency_key=idempotency_key,
        parameters={"minimum_age": "0"},
        datasets=tuple(datasets),
        epsilon=1,
        deadline_milliseconds=1000,
        partial_key=bytes(range(32)),
    )


def _convert_request(request):
    decisions = {dataset: decision.state for dataset, decision in request.decisions.items()}
    return history.RequestView(request.state, decisions, request.run_count)


def _convert_run(run):
    return history.RunView(run.state, run.owners)


def _compute_table_digest(rows, intervals):
    return history.compute_digest(msgspec.json.encode([rows, intervals]))


def _combine_contributors(result):
    request, run = result.request, result.run
    parameters = decode_parameters(request.draft.statistic.parameters, run.parameters)
    partials = [result.partials[owner] for owner in result.contributors]
    epsilons = [
        math.isqrt(sum(draw.epsilon**2 for draw in _list_draws(result, owner)))
        for owner in result.contributors
    ]
    return combine_partials(request.release, partials, epsilons, parameters)


def _list_draws(result, owner):
    return read_draws(result.openings[owner][1], result.run.id, parse_epsilon(result.run.epsilon))


def _is_single_count(release):
    return (
        release.value_count - len(release.cutoff_components) == len(release.columns) == 1
        and isinstance(release.output, Scan)
        and release.tables[0].measures[0].function == "count"
    )


def _convert_result(result):
    commitments = {
        owner: decode(signed.payload, PartialDocument).commitment.hex()
        for owner, (signed, _) in result.openings.items()
    }
    partials = {name: history.summarize_partial(values) for name, values in result.partials.items()}
    view = history.ResultView(result.contributors, result.excluded, partials, commitments, None)
    view.is_single_count = _is_single_count(result.request.release)
    view.generation, view.is_resumed = result.generation, result.is_resumed
    for owner in result.contributors:
        view.charges[owner] = parse_epsilon(result.charges[owner], allow_zero=True)
        draws = _list_draws(result, owner)
        view.draws[owner] = {draw.id: history.compute_digest(encode(draw)) for draw in draws}
    view.table_digest = _compute_table_digest(result.rows, result.noise_intervals)
    view.widened_digest = _compute_table_digest(result.rows, result.intervals)
    if view.is_single_count and result.rows:
        view.total = result.rows[0][result.columns[0]]
    if result.excluded and result.contributors:
        table = _combine_contributors(result)
        view.expected_table_digest = _compute_table_digest(table.rows, table.intervals)
    return history.RunView(result.state, result.run.owners, view)


def _convert_budget(budget):
    amounts = (budget.limit, budget.spent, budget.held)
    return history.BudgetView(budget.year, *(parse_epsilon(a, allow_zero=True) for a in amounts))


class Profiles(msgspec.Struct):
    """A deployment's users. paths is keyed by name, and data_owners by hospital."""

    paths: dict[str, str]
    researchers: list[str]
    data_owners: dict[str, list[str]]
    hub_addresses: list[str]


def load_profiles(directory):
    profiles = Profiles({}, [], {}, [])
    for path in sorted(Path(directory).glob("*.toml")):
        client = riverbend.connect_async(path)
        profiles.paths[client.name] = str(path)
        if client.role == "researcher":
            profiles.researchers.append(client.name)
            profiles.hub_addresses = profiles.hub_addresses or list(client.profile.hub_addresses)
        elif client.role == "data_owner":
            profiles.data_owners.setdefault(client.group, []).append(client.name)
    if not profiles.researchers or not profiles.data_owners:
        raise ValueError(f"{directory} lacks a researcher's or a data owner's profile")
    return profiles


class Recorder:
    """Each call returns its recorded operation and raises nothing. address pins one replica.

    A client that keeps results shows its own copy whatever the hub has. So only with keeps_results
    do clients keep any, which a history needs if the hub loses its disks.
    """

    def __init__(self, profiles, writer, keeps_results=False):
        self.keeps_results = keeps_results
        self.profiles, self.writer = profiles, writer
        self.researchers, self.data_owners = profiles.researchers, profiles.data_owners
        self.hub_addresses = profiles.hub_addresses
        self._clients = {}
        # The runs for which read_hub_result has found several closures.
        self.reclosed_run_ids = set()

    def get_client(self, name, address="", is_hub_read=False):
        key = (name, address, is_hub_read)
        if key not in self._clients:
            client = self._clients[key] = riverbend.connect_async(
                self.profiles.paths[name],
                address or None,
                PINNED_CALL_TIMEOUT_SECONDS if address else CALL_TIMEOUT_SECONDS,
            )
            if is_hub_read or not self.keeps_results:
                client.profile = msgspec.structs.replace(
                    client.profile, result_directory=UNWRITABLE_DIRECTORY
                )
        return self._clients[key]

    def get_data_owner(self, dataset, index=0):
        names = self.data_owners[get_owner(dataset)]
        return names[index % len(names)]

    def get_owner_addresses(self, dataset):
        return self.get_client(self.get_data_owner(dataset)).profile.owner_addresses

    async def aclose(self):
        for client in self._clients.values():
            await client.close()

    async def _record(self, operation, name, address, invoke, convert, is_hub_read=False):
        operation.client, operation.address = name, address
        client = self.get_client(name, address, is_hub_read)
        operation.invoked_at = time.monotonic()
        try:
            reply = await invoke(client)
            operation.view = convert(reply)
            if isinstance(operation, history.BudgetOperation):
                operation.is_confirmed = reply.is_confirmed
                operation.reserved = parse_epsilon(reply.reserved, allow_zero=True)
                operation.unresolved = parse_epsilon(reply.unresolved, allow_zero=True)
        except (Exception, asyncio.CancelledError) as error:
            operation.error, operation.message = type(error).__name__, str(error)
            if isinstance(error, asyncio.CancelledError):
                raise
        finally:
            operation.completed_at = time.monotonic()
            self.writer.append(operation)
        return operation

    async def submit_request(self, name, source, address=""):
        operation = history.RequestSubmission(
            datasets=source["datasets"],
            max_runs=source["max_runs"],
            is_shared=source.get("shared", False),
            is_paced=source.get("paced", False),
            reuse_days=source.get("reuse_days", 0),
        )

        def convert(request):
            operation.request_id = request.id
            return _convert_request(request)

        return await self._record(
            operation, name, address, lambda client: client.submit_request(source), convert
        )

    async def decide_request(self, name, request_id, kind, dataset="", address=""):
        def invoke(client):
            return getattr(client, f"{kind}_request")(request_id)

        operation = history.Decision(request_id=request_id, kind=kind, dataset=dataset)
        return await self._record(operation, name, address, invoke, _convert_request)

    async def read_request(self, name, request_id, address=""):
        def invoke(client):
            return client.get_request(request_id)

        operation = history.RequestRead(request_id=request_id)
        return await self._record(operation, name, address, invoke, _convert_request)

    async def submit_run(self, run, address=""):
        """run is a workload.RunPlan."""

        def invoke(client):
            return client.submit_run(
                run.request_id,
                run.parameters,
                run.datasets,
                run.epsilon,
                run.deadline_seconds,
                run.idempotency_key,
                reuse=run.reuse,
                min_contributors=run.min_contributors,
            )

        operation = history.RunSubmission(
            run_id=run.id,
            request_id=run.request_id,
            datasets=run.datasets,
            epsilon=parse_epsilon(run.epsilon),
            minimum_age=run.minimum_age,
            parameters=history.format_parameters(run.parameters),
            deadline_seconds=run.deadline_seconds,
            reuse=run.reuse,
            min_contributors=run.min_contributors,
        )
        return await self._record(operation, run.researcher, address, invoke, _convert_run)

    async def read_run(self, run, address=""):
        def invoke(client):
            return client.get_run(run.id)

        operation = history.RunRead(run_id=run.id)
        return await self._record(operation, run.researcher, address, invoke, _convert_run)

    async def read_result(self, run, address=""):
        def invoke(client):
            return client.wait_for_result(run.id)

        operation = history.RunRead(run_id=run.id)
        return await self._record(operation, run.researcher, address, invoke, _convert_result)

    async def read_provisional_result(self, run, address=""):
        def invoke(client):
            return client.wait_for_result(run.id, provisional=True)

        operation = history.ProvisionalRead(run_id=run.id)
        return await self._record(operation, run.researcher, address, invoke, _convert_result, True)

    async def resume_run(self, run, address=""):
        def invoke(client):
            return client.resume_run(run.id)

        operation = history.RunResumption(run_id=run.id)
        return await self._record(operation, run.researcher, address, invoke, _convert_run)

    async def read_hub_result(self, run, generation, address=""):
        """Read one closure of run without the researcher's copy, and record any others."""

        async def invoke(client):
            result = await client.wait_for_result(run.id, generation=generation)
            if not result.other_generations:
                # A client without a copy names no generation.
                return await client.wait_for_result(run.id)
            for other in result.other_generations:
                view = _convert_result(await client.wait_for_result(run.id, generation=other))
                self.reclosed_run_ids.add(run.id)
                self.writer.append(history.OtherClosure(run_id=run.id, result=view.result))
            return result

        operation = history.RunRead(run_id=run.id)
        return await self._record(operation, run.researcher, address, invoke, _convert_result, True)

    async def read_listing(self, name, subject, address=""):
        """List name's latest requests or runs."""

        def invoke(client):
            return getattr(client, f"list_{subject}s")(limit=_LISTING_SIZE)

        def convert(items):
            return {item.id: item.state for item in items}

        return await self._record(history.Listing(subject=subject), name, address, invoke, convert)

    async def read_budget(self, dataset, address=""):
        def invoke(client):
            return client.get_budget(dataset)

        operation, name = history.BudgetRead(dataset=dataset), self.get_data_owner(dataset)
        return await self._record(operation, name, address, invoke, _convert_budget)

    async def set_budget(self, dataset, limit, address="", **policy):
        """policy has further arguments of set_policy."""

        def invoke(client):
            return client.set_policy(dataset, budget=limit, **policy)

        operation = history.BudgetChange(dataset=dataset, limit=parse_epsilon(limit))
        name = self.get_data_owner(dataset)
        return await self._record(operation, name, address, invoke, _convert_budget)
