"""Records and checks histories: `python -m tests.faults --help`."""

import asyncio
import contextlib
import shutil
import sys
import tempfile
from pathlib import Path
from typing import Annotated

import typer
import uvloop

from riverbend.protocol.documents import get_owner
from tests.faults import history
from tests.faults.checker.report import Report
from tests.faults.proxy import serve_proxy

app = typer.Typer(no_args_is_help=True, add_completion=False, pretty_exceptions_enable=False)

HistoryOption = Annotated[Path, typer.Option("--history", help="The new file to record into.")]
SlackOption = Annotated[
    float | None,
    typer.Option(help="Also require every run to end this many seconds after its deadline."),
]


def _print_report(paths, deadline_slack, is_finished=True):
    report = Report(history.load_events(paths), deadline_slack)
    print(report)
    if not is_finished:
        print("operations were still outstanding at the recovery timeout")
    sys.exit(1 if report.violations or not is_finished else 0)


async def _record_load(profiles, writer, seconds, runs_per_second, *workload_arguments):
    from tests.faults.injector import RECOVERY_TIMEOUT_SECONDS
    from tests.faults.recorder import Recorder
    from tests.faults.workload import Workload

    async with contextlib.aclosing(Recorder(profiles, writer)) as recorder:
        datasets = [
            dataset.name
            for dataset in await recorder.get_client(recorder.researchers[0]).list_datasets()
            if get_owner(dataset.name) in recorder.data_owners
            and (dataset.schema.table, dataset.budget.accountant) == ("visits", "basic")
        ]
        if not datasets:
            sys.exit("no data owner's profile has a visits dataset under basic composition")
        workload = Workload(recorder, datasets, *workload_arguments)
        async with workload.generate_load(runs_per_second, has_races=True):
            print(f"loading {len(datasets)} datasets for {seconds:g} s", flush=True)
            await asyncio.sleep(seconds)
        print("load ended; repair every fault now", flush=True)
        is_finished = await workload.finish(RECOVERY_TIMEOUT_SECONDS)
        await workload.cancel_tasks()
        return is_finished


@app.command("load")
def record_load(
    profiles: Annotated[Path, typer.Option(help="A directory of profiles, with their addresses.")],
    history_path: HistoryOption,
    seconds: float = 60,
    runs_per_second: float = 20,
    epsilon: Annotated[str, typer.Option(help="What each run spends per dataset.")] = "0.001",
    deadline: Annotated[float, typer.Option(help="Of each run, in seconds.")] = 10,
    deadline_slack: SlackOption = None,
    seed: int = 0,
):
    """Load a running deployment while its faults come from elsewhere, then check the history."""
    with contextlib.closing(history.HistoryWriter(history_path)) as writer:
        is_finished = uvloop.run(
            _record_load(profiles, writer, seconds, runs_per_second, epsilon, deadline, seed)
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
    hospitals: int = 3,
    replicas: Annotated[int, typer.Option(help="Per hospital.")] = 3,
    hub_replicas: int = 3,
    runs_per_second: int = 20,
):
    """Inject seeded random faults into a local cluster under load, and check the history."""
    from tests.faults.soak import run_soak

    fields = {
        "hospital_count": hospitals,
        "replica_count": replicas,
        "hub_replica_count": hub_replicas,
    }
    for current_seed in range(seed, seed + seed_count):
        directory = tempfile.mkdtemp(prefix=f"riverbend-soak-{current_seed}-")
        print(f"seed {current_seed}; a failure leaves its logs in {directory}", flush=True)
        print(uvloop.run(run_soak(directory, current_seed, seconds, runs_per_second, **fields)))
        shutil.rmtree(directory)


if __name__ == "__main__":
    app()
