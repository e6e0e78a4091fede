"""Submits the runs of a simulated day to real processes, and compares what each hospital charges.

A charge depends on no row, so the hospitals are small, and each step has the simulation's epsilon.
"""

import collections
import contextlib
import itertools
import time
import tomllib
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from msgspec.structs import replace

from benchmarks.year.hospitals import Debit
from benchmarks.year.questions import Design, TunedRequest
from benchmarks.year.simulation import Simulation, build_draft
from benchmarks.year.traffic import Call, Scenario, generate_calls
from riverbend.client.request_text import format_revised_request
from riverbend.client.synchronous import Client
from riverbend.deploy.local.cluster import LocalCluster, create_temporary_cluster
from riverbend.deploy.provisioning import ClusterSettings, get_data_owner_names
from riverbend.model.epsilon import parse_epsilon, to_decimal
from riverbend.system.errors import ConflictError

# The busiest researchers keep their own identities, and all others share the remaining ones.
_OWN_IDENTITY_COUNT, _SHARED_IDENTITY_COUNT = 4, 12
_MAX_CONCURRENT_CALL_COUNT = 16
# The epsilon of a step, and its debits. A refused step has none.
_Step = tuple[int, list[Debit]]


class _RecordingSimulation(Simulation):
    steps: list[_Step]

    def plan_debits(self, call: Call, epsilon: int) -> list[Debit]:
        self.steps.append((epsilon, super().plan_debits(call, epsilon)))
        return self.steps[-1][1]

    def record_call(self, call: Call) -> tuple[Call, list[_Step]]:
        if call.researcher >= _OWN_IDENTITY_COUNT:
            researcher = _OWN_IDENTITY_COUNT + call.researcher % _SHARED_IDENTITY_COUNT
            call = call._replace(researcher=researcher)
        self.steps = []
        self.execute_call(call)
        return call, self.steps


def _integrate_requests(
    cluster: LocalCluster, requests: Sequence[TunedRequest], design: Design
) -> dict[TunedRequest, str]:
    """The parameter call_key keeps the runs of different keys from being equal."""
    request_ids = {}
    with cluster.connect("rika") as rika:
        for request in requests:
            draft = replace(build_draft(design), statistic=request.statistic)
            source = tomllib.loads(format_revised_request(draft))
            sql = source["sql"].strip().removesuffix(";")
            source["sql"] = f"SELECT *, $call_key AS call_key FROM ({sql}\n)"
            source.setdefault("parameters", {})["call_key"] = {
                "type": "int",
                "min": 0,
                "max": 10**7,
            }
            source |= {"datasets": cluster.datasets, "collaborators": "all", "max_runs": 10**6}
            request_ids[request] = rika.submit_request(source | {"shared": design.has_reuse}).id

    def approve_requests(hospital: str) -> None:
        with cluster.connect(get_data_owner_names(hospital)[0]) as data_owner:
            for request_id in request_ids.values():
                data_owner.approve_request(request_id)

    with ThreadPoolExecutor(4) as executor:
        list(executor.map(approve_requests, cluster.hospitals))
    return request_ids


def _split_batches(
    records: list[tuple[Call, list[_Step]]],
) -> Iterator[list[tuple[Call, list[_Step]]]]:
    """Yield consecutive calls with distinct keys. A call with a refused step runs alone."""
    batch: dict[int, tuple[Call, list[_Step]]] = {}
    was_refused = False
    for call, steps in records:
        is_refused = not steps[-1][1]
        if (
            is_refused
            or was_refused
            or call.key in batch
            or len(batch) == _MAX_CONCURRENT_CALL_COUNT
        ):
            yield list(batch.values())
            batch = {}
        batch[call.key], was_refused = (call, steps), is_refused
    yield list(batch.values())


def _replay_call(
    client: Client, request_id: str, datasets: list[str], call: Call, steps: list[_Step]
) -> list[str]:
    """Return a label for each debit and for each refusal."""
    labels, parameters = [], {**call.question.parameters, "call_key": call.key}
    for epsilon, debits in steps:
        try:
            result = client.execute_run(request_id, parameters, datasets, to_decimal(epsilon), 300)
        except ConflictError:
            labels.append("MISMATCH: refused" if debits else "equal refusals")
            continue
        if not debits or result.state != "complete":
            labels.append(f"MISMATCH: {result.state} {sorted(set(result.excluded.values()))}")
            continue
        for owner, (_, merged_epsilon, charge) in zip(result.contributors, debits, strict=True):
            actual = parse_epsilon(result.charges[owner], allow_zero=True)
            difference = abs(actual - (charge.epsilon if charge else 0))
            # A charge is rounded up from a share of what remains, which concurrent calls change.
            if parse_epsilon(result.epsilons[owner]) != merged_epsilon or difference > bool(charge):
                labels.append("MISMATCH: debit")
            elif difference:
                labels.append("charges that differ by 1e-9")
            else:
                labels.append("equal charges" if charge else "equal zero debits")
    return labels


def replay_day(
    requests: Sequence[TunedRequest], design: Design, directory: Path, scenario: Scenario
) -> bool:
    """Print the comparison of the first day of scenario, and return whether it agrees."""
    simulation = _RecordingSimulation(design, scenario, directory)
    calls = itertools.islice(generate_calls(requests, scenario), scenario.runs_per_day)
    settings = ClusterSettings(
        hospital_count=scenario.hospital_count,
        researcher_count=_OWN_IDENTITY_COUNT + _SHARED_IDENTITY_COUNT - 1,
        row_counts=[500] * scenario.hospital_count,
        policy_preset="consortium",
    )
    with contextlib.ExitStack() as stack:
        stack.callback(simulation.cache.close)
        cluster = stack.enter_context(create_temporary_cluster(settings))
        cluster.start_cluster()
        # The real share starts today, so it unlocks over the days that remain of this year.
        for hospital in simulation.hospitals:
            hospital.restart_pace(time.gmtime().tm_yday - 1, time.gmtime().tm_year)
        records = list(map(simulation.record_call, calls))
        request_ids = _integrate_requests(cluster, requests, design)
        clients = [stack.enter_context(cluster.connect(name)) for name in cluster.researchers]
        executor = stack.enter_context(ThreadPoolExecutor(_MAX_CONCURRENT_CALL_COUNT))

        def replay_record(record: tuple[Call, list[_Step]]) -> list[str]:
            call, _ = record
            datasets = [cluster.datasets[index] for index in call.hospitals]
            request_id = request_ids[call.question.request]
            return _replay_call(clients[call.researcher], request_id, datasets, *record)

        counts = collections.Counter[str]()
        for index, batch in enumerate(_split_batches(records), 1):
            counts.update(itertools.chain(*executor.map(replay_record, batch)))
            counts.update(runs=len(batch), steps=sum(len(steps) for _, steps in batch))
            if not index % 40:
                print(dict(counts), flush=True)
        differences = []
        for name, hospital in zip(cluster.hospitals, simulation.hospitals, strict=True):
            with cluster.connect(get_data_owner_names(name)[0]) as data_owner:
                spent = data_owner.get_budget(f"{name}/visits").spent
            differences.append(abs(parse_epsilon(spent, allow_zero=True) - hospital.budget.spent))
    print(f"{dict(counts)}\nThe ledgers' totals differ by at most {max(differences)}e-9.")
    is_total_equal = sum(differences) <= counts["charges that differ by 1e-9"]
    return is_total_equal and not any(label.startswith("MISMATCH") for label in counts)
