"""The time of each console page and list command, on nodes with a long history.

The history is made by real clients: one hospital, so that every debit is in one ledger.
"""

import argparse
import asyncio
import functools
import random
import statistics
import sys
import tempfile
import time
from collections.abc import AsyncIterator, Awaitable, Callable, Sequence
from contextlib import AsyncExitStack, asynccontextmanager
from pathlib import Path
from typing import Any

import aiohttp

from benchmarks.deployment import connect_data_owner, connect_user, run_cluster
from benchmarks.machine import describe_hardware
from riverbend.audit.export import export_ledger
from riverbend.audit.reports import LedgerReport
from riverbend.audit.verify import verify_export
from riverbend.deploy.local.cluster import LocalCluster
from riverbend.deploy.provisioning import ClusterSettings

TARGET_SECONDS = 1.0
_HOSPITAL, _DATA_OWNER = "hospital-01", "hospital-01-owner-1"
_COMMAND = (sys.executable, "-m", "riverbend")
_COUNT_SQL = "SELECT COUNT(*) AS visits FROM visits WHERE age >= {age}"
_GROUPED_SQL = (
    "SELECT visit_type, sex, COUNT(*) AS visits, AVG(age) AS mean_age FROM visits "
    "WHERE age >= {age} GROUP BY ALL"
)
_RUN_REQUEST_COUNT = 200


async def _call_concurrently(
    function: Callable[[int], Awaitable[Any]], call_count: int, concurrency: int
) -> None:
    indexes = iter(range(call_count))

    async def call_remaining() -> None:
        for index in indexes:
            await function(index)

    await asyncio.gather(*(call_remaining() for _ in range(concurrency)))


async def create_history(cluster: LocalCluster, request_count: int, debit_count: int) -> None:
    """Submit requests, approve half of them, and run some. Rika has half of both."""
    generator = random.Random(0)
    async with AsyncExitStack() as stack:
        owner = await stack.enter_async_context(connect_data_owner(cluster, _HOSPITAL))
        researchers = [
            await stack.enter_async_context(connect_user(cluster, name))
            for name in cluster.researchers
        ]
        integrated = []

        async def submit_request(index: int) -> None:
            author = researchers[0] if generator.random() < 0.5 else generator.choice(researchers)
            sql = (_COUNT_SQL if index % 10 else _GROUPED_SQL).format(age=index % 90)
            request = await author.submit_request(
                {"title": f"Visits from age {index % 90}, study {index}", "purpose": "Benchmark"}
                | {"datasets": cluster.datasets, "epsilon": "0.00005", "max_runs": debit_count}
                | {"max_rows_per_patient": 1, "sql": sql}
            )
            if index % 2 == 0:
                await owner.approve_request(request.id)
                integrated.append((author, request.id))

        async def run_request(_: int) -> None:
            author, request_id = generator.choice(integrated[:_RUN_REQUEST_COUNT])
            run = await author.submit_run(request_id, deadline_seconds=120)
            result = await author.wait_for_result(run.id)
            if result.state != "complete":
                raise RuntimeError(f"run {run.id} excluded {result.excluded}")

        await _call_concurrently(submit_request, request_count, 32)
        await _call_concurrently(run_request, debit_count, 400)


async def _list_cases(cluster: LocalCluster) -> dict[str, tuple[list[str], list[str]]]:
    """Return the pages and the commands of each profile. Filters match the oldest or no rows."""
    async with connect_data_owner(cluster, _HOSPITAL) as owner:
        pending = (await owner.list_requests(state="pending", author="rika", limit=1))[0].id
        debits = await owner.list_debits(cluster.datasets[0], researcher="rika", limit=100)
        unused = (await owner.list_requests(state="integrated", limit=1))[0].id
    debit = max(debits, key=lambda item: len(item.partial or ()))
    owner_pages = ["inbox", "inbox?page=50", "requests", "requests?state=withdrawn"]
    owner_pages += [f"requests/{pending}", "budget", "ledger", "ledger?researcher=nobody"]
    owner_pages += [f"ledger?request={unused}", f"ledger/{debit.position}", "datasets"]
    owner_commands = ["request list", "request list --inbox", "request list --format json"]
    owner_commands += [f"request show {pending[:12]}", f"request diff {pending[:12]}"]
    owner_commands += ["dataset list", "dataset budget", "dataset budget --by request"]
    owner_commands += ["dataset ledger", "dataset ledger --format csv"]
    owner_commands += ["dataset ledger --researcher nobody", f"audit show {debit.position}"]
    pages = ["requests", f"requests/{debit.request_id}", "runs", f"runs?request={pending}"]
    commands = ["request list", "run list", "run list --format json"]
    commands += [f"run list --request {pending[:12]}", f"run show {debit.run_id[:12]}"]
    return {
        _DATA_OWNER: (owner_pages, owner_commands),
        "rika": ([*pages, f"runs/{debit.run_id}", "new"], commands),
        f"{_HOSPITAL}-operator": (["replicas"], ["group status"]),
    }


@asynccontextmanager
async def _run_console(profile: Path) -> AsyncIterator[str]:
    arguments = ("console", "--no-browser", "--profile", str(profile))
    process = await asyncio.create_subprocess_exec(
        *_COMMAND, *arguments, stdout=asyncio.subprocess.PIPE, stderr=asyncio.subprocess.DEVNULL
    )
    try:
        assert process.stdout
        yield (await process.stdout.readline()).decode().strip()
    finally:
        process.terminate()
        await process.wait()


async def _fetch_page(url: str) -> None:
    async with aiohttp.request("GET", url, raise_for_status=True) as response:
        await response.read()


async def _run_command(command: str, profile: Path) -> None:
    pipe = asyncio.subprocess.PIPE
    process = await asyncio.create_subprocess_exec(
        *_COMMAND, *command.split(), "--profile", str(profile), stdout=pipe, stderr=pipe
    )
    _, errors = await process.communicate()
    if process.returncode:
        raise RuntimeError(f"riverbend {command} failed: {errors.decode()}")


async def measure_listings(cluster: LocalCluster, repeat_count: int) -> float:
    """Print the median and the worst time of each case, its first call included."""
    worst_seconds = 0.0
    for name, (pages, commands) in (await _list_cases(cluster)).items():
        profile = cluster.get_profile_path(name)
        async with _run_console(profile) as url:
            cases = {f"page /{page}": functools.partial(_fetch_page, url + page) for page in pages}
            cases |= {text: functools.partial(_run_command, text, profile) for text in commands}
            for label, run_case in cases.items():
                durations = []
                for _ in range(repeat_count):
                    started_at = time.perf_counter()
                    await run_case()
                    durations.append(time.perf_counter() - started_at)
                worst_seconds = max(worst_seconds, *durations)
                print(
                    f"{name:21} {label[:38]:38} median {statistics.median(durations):.3f} s, "
                    f"worst {max(durations):.3f} s"
                )
    return worst_seconds


def measure_audit(cluster: LocalCluster, debit_count: int) -> None:
    """Print the time to export the ledger and to verify it."""
    with tempfile.TemporaryDirectory() as directory, cluster.connect(_DATA_OWNER) as owner:
        path, started_at = Path(directory, "ledger.jsonl"), time.perf_counter()
        export_ledger(owner, path)
        exported_at = time.perf_counter()
        report = verify_export(path, owner.asynchronous.profile.ca_certificate)
        if not isinstance(report, LedgerReport) or report.release_count != debit_count:
            raise RuntimeError(f"expected {debit_count} releases, got {report}")
        print(
            f"audit of {report.entry_count:,} entries, {path.stat().st_size / 1e6:.0f} MB: export "
            f"{exported_at - started_at:.1f} s, verify {time.perf_counter() - exported_at:.1f} s"
        )


def main(argument_list: Sequence[str] | None = None) -> int:
    """Run the benchmark. The exit code is 1 if a page or a command misses the target."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--requests", type=int, default=10_000)
    parser.add_argument("--debits", type=int, default=150_000)
    parser.add_argument("--repeats", type=int, default=5)
    parser.add_argument("--directory", type=Path, help="reuse this cluster, and leave it running")
    arguments = parser.parse_args(argument_list)
    settings = ClusterSettings(hospital_count=1, researcher_count=200, row_counts=[100])
    with run_cluster(settings, arguments.directory) as cluster:
        print(describe_hardware(cluster.directory))
        with cluster.connect("admin") as admin:
            is_empty = not admin.list_requests(limit=1)
        if is_empty:
            started_at = time.perf_counter()
            asyncio.run(create_history(cluster, arguments.requests, arguments.debits))
            print(f"created the history in {time.perf_counter() - started_at:.0f} s")
        worst_seconds = asyncio.run(measure_listings(cluster, arguments.repeats))
        print(f"slowest: {worst_seconds:.3f} s (target {TARGET_SECONDS:g} s)")
        measure_audit(cluster, arguments.debits)
    return int(worst_seconds > TARGET_SECONDS)


if __name__ == "__main__":
    sys.exit(main())
