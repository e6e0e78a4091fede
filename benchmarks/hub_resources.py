"""A hub's memory while a client does not read its results."""

import argparse
import asyncio
import contextlib
import sys
import time
from collections.abc import Sequence

from benchmarks import hub_scripts, options
from benchmarks.deployment import get_row_counts
from benchmarks.hub import integrate_examples, run_hub
from benchmarks.machine import describe_memory
from benchmarks.workload import Traffic, plan_burst
from riverbend.deploy.local.cluster import LocalCluster
from riverbend.protocol import hub_calls
from riverbend.protocol.encoding import encode
from riverbend.system.configuration import HUB_GROUP, Profile, load_config
from riverbend.transport.group import GroupClient
from riverbend.transport.identity import Credentials
from riverbend.transport.sockets import dial

_RESULT_BYTES = 9_000_000


async def _measure_memory(cluster: LocalCluster, arguments: argparse.Namespace) -> None:
    statistics, counts = await integrate_examples(cluster, cluster.hospitals, ["count_*"])
    (run,) = plan_burst(Traffic(run_count=1), statistics, get_row_counts(cluster), 0)
    counts[run.request_id] = _RESULT_BYTES // 8 // len(run.datasets)
    owners = [hub_scripts.ScriptedOwner(cluster.directory, name) for name in cluster.hospitals]
    tasks = [asyncio.create_task(owner.answer_runs(counts, 0)) for owner in owners]
    profile = load_config(cluster.get_profile_path(run.researcher), Profile)
    credentials = Credentials(profile)
    document, signed = hub_scripts.sign_run(credentials, run)
    with contextlib.closing(GroupClient(profile.hub_addresses, credentials, HUB_GROUP)) as hub:
        await hub_scripts.execute_run(hub, document, signed)
    print(f"before the reads: {describe_memory(cluster)}")
    for connection_count in (1, arguments.reads):
        connections = [
            await dial(profile.hub_addresses[0], credentials, HUB_GROUP)
            for _ in range(connection_count)
        ]
        for connection in connections * (arguments.reads // connection_count):
            connection.call(encode(hub_calls.GetRunStatus(document.compute_id())))
            connection.flush()
        # Blocking the event loop suspends this client.
        time.sleep(4)
        print(
            f"{arguments.reads} reads, {connection_count} connections: {describe_memory(cluster)}"
        )
        for connection in connections:
            connection.close()
    for task, owner in zip(tasks, owners, strict=True):
        task.cancel()
        owner.close()


def main(argument_list: Sequence[str] | None = None) -> int:
    """Run the measurement."""
    parser = argparse.ArgumentParser(prog="python -m benchmarks.hub_resources", description=__doc__)
    options.add_size_options(parser)
    parser.set_defaults(hospitals=12, researchers=10, directory=None)
    parser.add_argument("--reads", type=options.parse_count, default=200, help="of a 9 MB result")
    arguments = options.parse_arguments(parser, argument_list)
    with run_hub(arguments) as cluster:
        asyncio.run(_measure_memory(cluster, arguments))
    return 0


if __name__ == "__main__":
    sys.exit(main())
