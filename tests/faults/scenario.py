"""A local cluster with a tap, a workload and a fault injector, whose history is checked at exit."""

import asyncio
import collections
import contextlib
import functools
import itertools
import os
import random
import subprocess
import sys
from pathlib import Path

import msgspec

from riverbend.deploy.addresses import choose_addresses
from riverbend.deploy.provisioning import ClusterSettings
from riverbend.model.epsilon import to_decimal
from riverbend.protocol.documents import get_owner
from riverbend.storage.snapshot import open_snapshot
from riverbend.system.configuration import HUB_GROUP
from tests.faults import history
from tests.faults.checker.report import Report
from tests.faults.closure_observer import observe_closures
from tests.faults.injector import RECOVERY_TIMEOUT_SECONDS, FaultInjector, FaultyCluster, wait_until
from tests.faults.proxy import build_proxy_url
from tests.faults.recorder import MINIMUM_AGES, Recorder, load_profiles
from tests.faults.workload import Workload, retry_call

CORE_COUNT = len(os.sched_getaffinity(0))
RUNS_PER_SECOND = 20 if CORE_COUNT >= 8 else 5
# Longer than any fault of a test, so that no healthy or recovering owner may be excluded.
LONG_DEADLINE_SECONDS = 120
# The least escrow window is a hundredth of the budget, and so starts at six runs.
_RENEWED_RUN_COUNT = 600
_DEFAULT_SETTINGS = {"hospital_count": 2, "researcher_count": 3, "budget": 1_000_000}
_REPOSITORY_DIRECTORY = Path(__file__).parents[2]


class Scenario:
    """report is set when the scenario ends."""

    def __init__(self, cluster, workload, faults, tap_path):
        self._tap_path = tap_path
        self.cluster, self.workload, self.faults = cluster, workload, faults
        self.recorder, self.datasets = workload.recorder, workload.datasets
        self.report = None
        self.renewal_tasks = []
        # A renewal holds this. Of two concurrent changes of a policy, one can be refused.
        self.policy_lock = asyncio.Lock()

    async def set_escrow_allowance(self, dataset, allowance):
        client = self.recorder.get_client(self.recorder.get_data_owner(dataset))
        await client.set_policy(dataset, escrow_allowance=allowance)

    async def keep_escrow_window_small(self, dataset):
        """Let a few runs fill the window, by renewing a budget that the load cannot exhaust."""

        async def renew_budget():
            if (read := await self.recorder.read_budget(dataset)).view:
                remaining = self.workload.epsilon * _RENEWED_RUN_COUNT
                limit = to_decimal(read.view.spent + read.reserved) + remaining
                await self.recorder.set_budget(dataset, limit)

        async def repeat_renewal():
            while True:
                await asyncio.sleep(1)
                async with self.policy_lock:
                    await renew_budget()

        await self.set_escrow_allowance(dataset, 0)
        await renew_budget()
        self.renewal_tasks.append(self.workload.start_task(repeat_renewal()))

    async def complete_runs(self, request_id, run_count=5, datasets=None):
        """Execute new runs, and assert that every owner contributes to them."""
        runs = [
            self.workload.plan_run(request_id, datasets, LONG_DEADLINE_SECONDS)
            for _ in range(run_count)
        ]
        async with asyncio.timeout(LONG_DEADLINE_SECONDS + RECOVERY_TIMEOUT_SECONDS):
            for operation in await asyncio.gather(*map(self.workload.execute_run, runs)):
                assert operation.view and operation.view.state == "complete", operation
        return runs

    async def read_budget(self, dataset):
        return (await retry_call(functools.partial(self.recorder.read_budget, dataset))).view

    async def assert_is_unavailable(self, request_id, names):
        """Assert that none of the named replicas answers a read."""

        def read(name):
            group, address = self.faults.configs[name].group, self.faults.get_address(name)
            if group == HUB_GROUP:
                return self.recorder.read_request(self.workload.author, request_id, address)
            return self.recorder.read_budget(f"{group}/visits", address)

        for operation in await asyncio.gather(*map(read, names)):
            assert operation.error == "UnavailableError", operation

    def load_tap_events(self):
        """Return the claims and verdicts so far."""
        return list(history.decode_events(self._tap_path.read_bytes().rpartition(b"\n")[0]))

    async def wait_for_claims(self, owner, claim_count=1):
        """Return as soon as the tap has seen claim_count further claims of owner."""
        with self._tap_path.open("rb") as file:
            file.seek(self._tap_path.read_bytes().rindex(b"\n") + 1)
            content = b""

            def has_claims():
                nonlocal content, claim_count
                lines, _, content = (content + file.read()).rpartition(b"\n")
                claim_count -= sum(
                    isinstance(event, history.OwnerAnswer)
                    and (event.owner, event.decline_reason) == (owner, "")
                    for event in history.decode_events(lines)
                )
                return claim_count <= 0

            await wait_until(has_claims, f"claims of {owner}")

    def assert_runs_are_complete(self):
        exclusions = {
            run.id: run.result.excluded
            for run in self.report.index.runs.values()
            if run.result and run.result.excluded
        }
        counts = collections.Counter(pair for item in exclusions.values() for pair in item.items())
        assert not exclusions, f"exclusions {dict(counts)}, such as of run {next(iter(exclusions))}"
        assert self.report.counts["Run complete"], f"no complete run in {self.report.counts}"


def _count_patients(snapshot_path):
    """Return the true answer for each minimum_age, computed without the query engine."""
    maximum_ages = {}
    for batch in open_snapshot(snapshot_path).read_batches():
        for patient, age in zip(
            *batch.select(["patient_id", "age"]).to_pydict().values(), strict=True
        ):
            maximum_ages[patient] = max(age, maximum_ages.get(patient, age))
    return [sum(age >= minimum for age in maximum_ages.values()) for minimum in MINIMUM_AGES]


def _provision_cluster(directory, proxy_addresses, can_cut_peers, prepare_cluster, fields):
    addresses = itertools.cycle(proxy_addresses)

    def edit_config(config):
        url = build_proxy_url(next(addresses), config.name)
        return msgspec.structs.replace(
            config, proxy=url, peer_proxy=url if can_cut_peers else "", shares_cores=True
        )

    fields = _DEFAULT_SETTINGS | fields
    # Sizes differ, so that a partial of the wrong hospital is far outside its noise.
    if "snapshot_paths" not in fields:
        fields.setdefault("row_counts", [3000 + 500 * i for i in range(fields["hospital_count"])])
    cluster = FaultyCluster.provision(directory, ClusterSettings(**fields), edit_config=edit_config)
    prepare_cluster(cluster)
    cluster.attach_disks()
    return cluster


@contextlib.contextmanager
def _start_proxy(cluster, address, history_path):
    command = [sys.executable, "-m", "tests.faults", "tap", "--read-cuts"]
    command += ["--cluster", cluster.directory, "--listen", address, "--history", history_path]
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    log_path = history_path.with_suffix(".log")
    with (
        log_path.open("ab") as log_file,
        subprocess.Popen(command, cwd=_REPOSITORY_DIRECTORY, stderr=log_file, **pipes) as process,
    ):
        assert process.stdout.readline() == b"ready\n", log_path.read_text()
        yield process


@contextlib.asynccontextmanager
async def run_scenario(
    directory,
    *,
    seed=0,
    epsilon="0.5",
    deadline_seconds=LONG_DEADLINE_SECONDS,
    deadline_slack_seconds=None,
    can_cut_peers=True,
    proxy_count=1,
    has_exact_counts=True,
    keeps_results=False,
    create_workload=Workload,
    prepare_cluster=lambda cluster: None,
    **fields,
):
    """Yield a Scenario. Afterwards repair every fault, and assert that no promise was broken.

    fields are those of ClusterSettings. directory keeps the logs and histories.
    """
    directory = Path(directory).resolve()
    paths = [directory / "clients.jsonl", directory / "tap.jsonl"]
    addresses = choose_addresses(proxy_count)
    cluster = _provision_cluster(
        directory / "cluster", addresses, can_cut_peers, prepare_cluster, fields
    )
    with contextlib.ExitStack() as stack:
        proxies = [stack.enter_context(_start_proxy(cluster, item, paths[1])) for item in addresses]
        stack.enter_context(cluster.run())
        writer = stack.enter_context(contextlib.closing(history.HistoryWriter(paths[0])))
        for dataset in cluster.datasets if has_exact_counts else ():
            counts = _count_patients(cluster.get_snapshot_path(get_owner(dataset)))
            writer.append(history.ExactCounts(dataset=dataset, counts=counts))
        recorder = Recorder(load_profiles(cluster.directory / "profiles"), writer, keeps_results)
        workload = create_workload(recorder, cluster.datasets, epsilon, deadline_seconds, seed)
        faults = FaultInjector(cluster, proxies, recorder, random.Random(seed))
        scenario = Scenario(cluster, workload, faults, paths[1])
        if deadline_slack_seconds is not None:
            stack.enter_context(observe_closures(cluster.directory / "profiles", paths[0]))
        faults.monitor.record_initial_state()
        monitor_task = asyncio.create_task(faults.monitor.record_recoveries())
        try:
            yield scenario
            for task in scenario.renewal_tasks:
                task.cancel()
            await faults.repair_all()
            is_finished = await workload.finish(RECOVERY_TIMEOUT_SECONDS)
            if monitor_task.done():
                monitor_task.result()
        finally:
            monitor_task.cancel()
            await workload.cancel_tasks()
            await recorder.aclose()
    scenario.report = Report(history.load_events(paths), deadline_slack_seconds)
    # A summary of a test run shows only the first line of each message.
    rule_counts = dict(collections.Counter(item.rule for item in scenario.report.violations))
    details = f"violations {rule_counts}; see {directory}\n{scenario.report}"
    assert is_finished, f"operations stalled after all repairs; {details}"
    assert not rule_counts, details
    assert not cluster.list_crashes(), f"see {directory}\n{cluster.list_crashes()[0]}"
    assert "Traceback" not in paths[1].with_suffix(".log").read_text(), f"see {directory}/tap.log"
