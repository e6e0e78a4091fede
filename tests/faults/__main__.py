"""Records and checks histories: `python -m tests.faults --help`."""

import asyncio
import collections
import contextlib
import os
import shutil
import sys
import tempfile
import time
from pathlib import Path
from typing import Annotated

import msgspec
import typer
import uvloop

from riverbend.protocol.documents import get_owner
from tests.faults import history
from tests.faults.checker.report import Report, format_counts
from tests.faults.proxy import serve_proxy

app = typer.Typer(no_args_is_help=True, add_completion=False, pretty_exceptions_enable=False)

HistoryOption = Annotated[Path, typer.Option("--history", help="The new file to record into.")]
SlackOption = Annotated[
    float | None,
    typer.Option(help="Also require every run to end this many seconds after its deadline."),
]
BurstsOption = Annotated[bool, typer.Option(help="Add the benchmark's bursts to the steady load.")]
IntervalOption = Annotated[float, typer.Option(help="Seconds from one burst to the next.")]
RateOption = Annotated[
    int | None, typer.Option(help="Of the steady load; default: 20, or 5 with --bursts.")
]
_DEFAULT_RUNS_PER_SECOND = {False: 20, True: 5}
_BURST_ROW_COUNT = 1.2e9


def _print_report(paths, deadline_slack, is_finished=True):
    report = Report(history.load_events(paths), deadline_slack)
    print(report)
    if not is_finished:
        print("operations were still outstanding at the recovery timeout")
    sys.exit(1 if report.violations or not is_finished else 0)


def _build_burst_options(row_count, hospital_count, run_count, interval_seconds, data_seed=0):
    from riverbend.engine.synthetic import split_row_counts
    from tests.faults.bursts import BurstOptions

    return BurstOptions(
        row_counts=split_row_counts(int(row_count), hospital_count, data_seed),
        run_count=run_count,
        interval_seconds=interval_seconds,
        process_count=max(2, len(os.sched_getaffinity(0)) // 2),
    )


async def _list_datasets(recorder):
    datasets = sorted(
        (
            dataset.name
            for dataset in await recorder.get_client(recorder.researchers[0]).list_datasets()
            if get_owner(dataset.name) in recorder.data_owners
            and (dataset.schema.table, dataset.budget.accountant) == ("visits", "basic")
        ),
        key=lambda name: (len(name), name),
    )
    if not datasets:
        sys.exit("no data owner's profile has a visits dataset under basic composition")
    return datasets


async def _generate_bursts(workload, seconds):
    async for index in workload.schedule_bursts(seconds):
        start_time = workload.start_burst(index) - time.monotonic() + time.time()
        print(f"burst {index + 1} starts at Unix time {start_time:.1f}", flush=True)


async def _record_load(profiles, writer, seconds, runs_per_second, burst_shape, *arguments):
    """burst_shape is None or (run count, interval, data seed). arguments are a Workload's."""
    from tests.faults.bursts import BurstWorkload
    from tests.faults.injector import RECOVERY_TIMEOUT_SECONDS
    from tests.faults.recorder import Recorder, load_profiles
    from tests.faults.workload import Workload

    async with contextlib.AsyncExitStack() as stack:
        recorder = Recorder(load_profiles(profiles.resolve()), writer)
        stack.push_async_callback(recorder.aclose)
        datasets = await _list_datasets(recorder)
        if burst_shape:
            options = _build_burst_options(_BURST_ROW_COUNT, len(datasets), *burst_shape)
            workload = BurstWorkload(options, recorder, datasets, *arguments)
        else:
            workload = Workload(recorder, datasets, *arguments)
        stack.push_async_callback(workload.cancel_tasks)
        if burst_shape:
            await workload.prepare_bursts()
        async with workload.generate_load(runs_per_second, has_races=True):
            print(f"loading {len(datasets)} datasets for {seconds:g} s", flush=True)
            await (_generate_bursts(workload, seconds) if burst_shape else asyncio.sleep(seconds))
        print("load ended; repair every fault now", flush=True)
        return await workload.finish(RECOVERY_TIMEOUT_SECONDS)


@app.command("load")
def record_load(
    profiles: Annotated[Path, typer.Option(help="A directory of profiles, with their addresses.")],
    history_path: HistoryOption,
    seconds: float = 60,
    runs_per_second: RateOption = None,
    epsilon: Annotated[str, typer.Option(help="What a steady run spends per dataset.")] = "0.001",
    deadline: Annotated[float, typer.Option(help="Of each steady run, in seconds.")] = 10,
    bursts: BurstsOption = False,
    burst_runs: int = 500,
    burst_interval: IntervalOption = 10,
    deadline_slack: SlackOption = None,
    seed: int = 0,
    data_seed: Annotated[int, typer.Option(help="The benchmark's, for the hospitals' sizes.")] = 0,
):
    """Load a running deployment while its faults come from elsewhere, then check the history."""
    shape = (burst_runs, burst_interval, data_seed) if bursts else None
    rate = runs_per_second or _DEFAULT_RUNS_PER_SECOND[bursts]
    with contextlib.closing(history.HistoryWriter(history_path)) as writer:
        is_finished = uvloop.run(
            _record_load(profiles, writer, seconds, rate, shape, epsilon, deadline, seed)
        )
    _print_report([history_path], deadline_slack, is_finished)


@app.command("tap")
def run_tap(
    cluster: Annotated[Path, typer.Option(help="The cluster's directory, with the nodes' keys.")],
    listen: Annotated[str, typer.Option(help="host:port. Set proxy = http://NODE@host:port.")],
    history_path: HistoryOption,
    read_cuts: Annotated[bool, typer.Option(help="Read the links to cut from stdin.")] = False,
):
    """Be the owners' proxy, and record what they send. Run it on the machine of `load`."""
    uvloop.run(serve_proxy(cluster, listen, history_path, read_cuts))


@app.command("check")
def check_history(paths: list[Path], deadline_slack: SlackOption = None):
    """Check the files of one history together, such as those of `load` and `tap`."""
    _print_report(paths, deadline_slack)


@app.command("soak")
def run_soaks(
    seconds: Annotated[float, typer.Option(help="Of each seed.")] = 300,
    seed: int = 0,
    seed_count: int = 1,
    hospitals: Annotated[int | None, typer.Option(help="Default: 3, or 40 with --bursts.")] = None,
    replicas: Annotated[int, typer.Option(help="Per hospital.")] = 3,
    hub_replicas: int = 3,
    runs_per_second: RateOption = None,
    bursts: BurstsOption = False,
    mixed: Annotated[
        bool, typer.Option(help="As --bursts, with Mixed's traffic and default policies.")
    ] = False,
    requests: Annotated[int, typer.Option(min=1, help="Integrated first, with --mixed.")] = 5000,
    burst_runs: int = 500,
    burst_interval: IntervalOption = 10,
    rows: Annotated[
        float, typer.Option(help="Of all hospitals, with --bursts.")
    ] = _BURST_ROW_COUNT,
    researchers: Annotated[int, typer.Option(help="With --bursts.")] = 2000,
    network_restores: Annotated[
        bool, typer.Option(help="Restore the hub and the hospitals from any backup, in any order.")
    ] = False,
    restores: Annotated[
        bool, typer.Option(help="Also restore the whole hub or, with --bursts, whole hospitals.")
    ] = False,
    storage: Annotated[
        bool, typer.Option(help="Only disk errors and damage while running.")
    ] = False,
    late_claims: Annotated[bool, typer.Option(help="Only outages between hold and claim.")] = False,
    default_policies: Annotated[
        bool, typer.Option(help="Without the other flags: keep default budgets and allowances.")
    ] = False,
    data_directory: Annotated[
        Path | None, typer.Option(help="The benchmark's snapshots, on the file system of TMPDIR.")
    ] = None,
):
    """Inject seeded random faults into a local cluster under load, and check the history."""
    from tests.faults.burst_soak import run_burst_soak
    from tests.faults.late_claim_soak import run_late_claim_soak
    from tests.faults.restore_soak import run_hub_restore_soak, run_network_restore_soak
    from tests.faults.soak import run_soak
    from tests.faults.storage_soak import run_storage_soak

    rate = runs_per_second or _DEFAULT_RUNS_PER_SECOND[bursts or mixed]
    fields = {"replica_count": replicas, "hub_replica_count": hub_replicas}
    if bursts or mixed:
        options = _build_burst_options(rows, hospitals or 40, burst_runs, burst_interval)
        options = msgspec.structs.replace(options, request_count=requests if mixed else 0)
        fields |= {"options": options, "data_directory": data_directory, "has_restores": restores}
        fields["researcher_count"] = researchers - 1
        soak = run_burst_soak
    elif network_restores:
        soak, fields["hospital_count"] = run_network_restore_soak, hospitals or 3
    elif restores:
        soak, fields["hospital_count"] = run_hub_restore_soak, hospitals or 3
    elif storage or late_claims:
        soak = run_storage_soak if storage else run_late_claim_soak
        fields["hospital_count"] = hospitals or 3
    else:
        soak = run_soak
        fields |= {"hospital_count": hospitals or 3, "has_default_policies": default_policies}
    totals = collections.Counter()
    for current_seed in range(seed, seed + seed_count):
        directory = tempfile.mkdtemp(prefix=f"riverbend-soak-{current_seed}-")
        print(f"seed {current_seed}; a failure leaves its logs in {directory}", flush=True)
        report = uvloop.run(soak(directory, current_seed, seconds, rate, **fields))
        print(report, flush=True)
        totals += report.counts
        del report
        shutil.rmtree(directory)
    if seed_count > 1:
        print(f"all {seed_count} seeds, without a violation:", *format_counts(totals), sep="\n")


if __name__ == "__main__":
    app()
