"""A hub machine's memory while a client that has asked for a large result does not read."""

import argparse
import asyncio
import sys
import time
from collections.abc import Sequence

from benchmarks import options
from benchmarks.deployment import approve_requests, connect_user, run_cluster
from benchmarks.machine import describe_hardware, measure_memory
from benchmarks.measurement import print_result
from benchmarks.mixed import LARGE_RESULT_REQUEST
from riverbend.deploy.local.cluster import LocalCluster
from riverbend.deploy.provisioning import ClusterSettings
from riverbend.protocol import hub_calls
from riverbend.protocol.encoding import encode
from riverbend.system.configuration import HUB_GROUP
from riverbend.transport.sockets import dial

_NODE_NAME = "hub-1"
_SAMPLE_SECONDS, _SUSPENDED_SAMPLE_COUNT = 0.1, 40
_COUNTS = ", ".join(f"count(*) FILTER (systolic_bp > {100 + n}) AS n{n}" for n in range(9))
_SQL = f"SELECT age, length_of_stay, {_COUNTS} FROM visits GROUP BY ALL"


async def measure_reads(cluster: LocalCluster, read_count: int, connection_count: int) -> int:
    """Print the peak memory, and return the exit code."""
    request = LARGE_RESULT_REQUEST | {"sql": _SQL}
    (statistic,) = await approve_requests(cluster, {("single_pass", "large"): request})
    async with connect_user(cluster, "rika") as rika:
        run = await rika.submit_run(statistic.request_id)
        await rika.wait_for_result(run.id)
    address = cluster.load_node_config(_NODE_NAME).get_own_member().address
    dials = (dial(address, rika.credentials, HUB_GROUP) for _ in range(connection_count))
    connections = await asyncio.gather(*dials)
    body = encode(hub_calls.GetRunStatus(run.id))
    expected = await connections[0].call(body)
    samples = [measure_memory(cluster)[_NODE_NAME]]

    async def read_result(index: int) -> bool:
        return await connections[index % connection_count].call(body) == expected

    reads = asyncio.gather(*map(read_result, range(read_count)), return_exceptions=True)
    await asyncio.sleep(0)
    for connection in connections:
        connection.flush()
    for _ in range(_SUSPENDED_SAMPLE_COUNT):
        # Blocking the event loop suspends the client.
        time.sleep(_SAMPLE_SECONDS)
        samples.append(measure_memory(cluster)[_NODE_NAME])
    while not (await asyncio.wait([reads], timeout=_SAMPLE_SECONDS))[0]:
        samples.append(measure_memory(cluster)[_NODE_NAME])
    outcomes = reads.result()
    print(describe_hardware(cluster.directory))
    return print_result(
        f"result_mb={len(expected) / 1e6:.1f} answered={outcomes.count(True)} "
        f"disconnected={sum(isinstance(item, Exception) for item in outcomes)} "
        f"before_mb={samples[0]:.0f} peak_mb={max(samples):.0f}",
        ["a reply differs from the first"] * outcomes.count(False),
    )


def main(argument_list: Sequence[str] | None = None) -> int:
    """Run the benchmark. The exit code is 1 if any reply is wrong."""
    program = "python -m benchmarks.suspended_reader"
    parser = argparse.ArgumentParser(prog=program, description=__doc__)
    for name, default in (("--hospitals", 13), ("--reads", 200), ("--connections", 1)):
        parser.add_argument(name, type=options.parse_count, default=default)
    arguments = parser.parse_args(argument_list)
    count = arguments.hospitals
    settings = ClusterSettings(hospital_count=count, researcher_count=0, row_counts=[100] * count)
    with run_cluster(settings) as cluster:
        return asyncio.run(measure_reads(cluster, arguments.reads, arguments.connections))


if __name__ == "__main__":
    sys.exit(main())
