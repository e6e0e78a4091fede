"""The steps of a run outside the workers, on one machine with a delayed link to the hub.

Hospitals and researchers reach the hub through a proxy that delays each direction by half of
--round-trip, and each new connection by a whole one. It models no bandwidth and no TCP window.
The hospitals are tiny, so that their scans hide no other step.
"""

import argparse
import asyncio
import collections
import contextlib
import multiprocessing
import socket
import sys
import tempfile
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import cast

import msgspec
import uvloop

from benchmarks import options
from benchmarks.deployment import run_cluster
from benchmarks.latency import compute_percentile
from benchmarks.measurement import describe_completion, print_result, summarize_bursts
from benchmarks.recording import copy_recordings, enable_tracing
from benchmarks.series import run_bursts
from benchmarks.traces import load_trace
from riverbend.deploy.local.cluster import LocalCluster
from riverbend.protocol.documents import get_owner
from riverbend.system.configuration import HUB_GROUP, NodeConfig, split_address

# Each step, with the number of one-way delays between the previous step and it.
_STEPS = {
    "received": 5,
    "admitted": 0,
    "pulled": 1,
    "computed": 0,
    "held": 0,
    "sent": 2,
    "closed": 1,
    "answered": 1,
}
_CONNECTION_DELAY_COUNT = 4


class _DelayedEnd(asyncio.Protocol):
    """One socket of a tunnel. It writes to other_end what it reads, after delay_seconds."""

    def __init__(self, delay_seconds: float, other_end: "_DelayedEnd | None" = None) -> None:
        self.other_end = other_end
        self._delay_seconds = delay_seconds
        self._loop = asyncio.get_running_loop()
        # Timers with equal times fire in any order. None stands for the end of the stream.
        self._chunks = collections.deque[bytes | None]()

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self.transport = cast(asyncio.Transport, transport)

    def data_received(self, data: bytes) -> None:
        if self.other_end:
            self._delay_chunk(data)
        else:
            self._opening = asyncio.create_task(self._open_tunnel(data.split()[1].decode()))

    def connection_lost(self, exc: Exception | None) -> None:
        self._delay_chunk(None)

    async def _open_tunnel(self, address: str) -> None:
        server_end = _DelayedEnd(self._delay_seconds, self)
        try:
            connecting = self._loop.create_connection(lambda: server_end, *split_address(address))
            await asyncio.gather(connecting, asyncio.sleep(2 * self._delay_seconds))
        except OSError:
            self.transport.close()
            return
        self.other_end = server_end
        if self.transport.is_closing():
            server_end.transport.close()
        else:
            self.transport.write(b"HTTP/1.1 200 OK\r\n\r\n")

    def _delay_chunk(self, chunk: bytes | None) -> None:
        self._chunks.append(chunk)
        self._loop.call_later(self._delay_seconds, self._forward_chunk)

    def _forward_chunk(self) -> None:
        chunk = self._chunks.popleft()
        if self.other_end and not (transport := self.other_end.transport).is_closing():
            transport.write(chunk) if chunk else transport.close()


def _serve_proxy(listener: socket.socket, delay_seconds: float) -> None:
    async def serve_tunnels() -> None:
        loop = asyncio.get_running_loop()
        server = await loop.create_server(lambda: _DelayedEnd(delay_seconds), sock=listener)
        await server.serve_forever()

    uvloop.run(serve_tunnels())


@contextlib.contextmanager
def run_proxy(round_trip_seconds: float) -> Iterator[str]:
    """Yield the URL of a CONNECT proxy on the loopback interface, which adds a delay."""
    with socket.create_server(("127.0.0.1", 0), backlog=4096) as listener:
        context = multiprocessing.get_context("spawn")
        process = context.Process(target=_serve_proxy, args=(listener, round_trip_seconds / 2))
        process.start()
        try:
            yield f"http://127.0.0.1:{listener.getsockname()[1]}"
        finally:
            process.kill()
            process.join()


def _add_proxy_to_profiles(cluster: LocalCluster, proxy_url: str) -> None:
    for path in map(cluster.get_profile_path, cluster.researchers):
        lines = [line for line in path.read_text().splitlines() if not line.startswith("proxy")]
        path.write_text("\n".join([f'proxy = "{proxy_url}"', *lines, ""]))


def print_steps(directory: Path, delay_seconds: float, keeps_connections: bool) -> None:
    """Print each step's duration at the hospital whose envelope left last, without burst 1."""
    trace, durations = load_trace(directory), collections.defaultdict(list)
    for _, outcomes in sorted(trace.bursts.items())[len(trace.bursts) > 1 :]:
        for outcome in (item for item in outcomes if item.state == "complete"):
            partials = [trace.get_times(outcome, get_owner(name)) for name in outcome.run.datasets]
            times = max(partials, key=lambda item: item["sent"])
            start_time = times["submitted"]
            for step in _STEPS:
                end_time = max(start_time, times[step])
                durations[step].append(end_time - start_time)
                start_time = end_time
            durations["total"].append(outcome.latency_seconds)
            durations["verdict"] += [item["accepted"] - item["sent"] for item in partials]
    delay_counts = _STEPS | {"verdict": 2}
    delay_counts["received"] -= _CONNECTION_DELAY_COUNT * keeps_connections
    delay_counts["total"] = sum(delay_counts[step] for step in _STEPS)
    print("step, ms  network    p50    p90    p99")
    for step, seconds in durations.items():
        cells = [delay_counts[step] * delay_seconds]
        cells += [compute_percentile(seconds, percent) for percent in (50, 90, 99)]
        print(f"  {step:8}{''.join(f'{cell * 1000:7.1f}' for cell in cells)}")


def main(argument_list: Sequence[str] | None = None) -> int:
    """Run the benchmark. The exit code is 1 if a run is incomplete, or a ledger differs."""
    parser = argparse.ArgumentParser(prog="python -m benchmarks.hub_path", description=__doc__)
    options.add_size_options(parser)
    options.add_traffic_options(parser)
    parser.add_argument("--round-trip", type=float, default=0.03, help="seconds")
    parser.add_argument("--fsync-delay", type=float, default=0.0, help="seconds added to each")
    parser.add_argument("--trace", type=Path, metavar="DIRECTORY", help="keep the trace here")
    parser.set_defaults(rows=3000, hospitals=3, researchers=40, load_processes=1)
    parser.set_defaults(runs=40, window=10.0, bursts=2)
    arguments = options.parse_arguments(parser, argument_list)
    with run_proxy(arguments.round_trip) as proxy_url, tempfile.TemporaryDirectory() as directory:

        def edit_config(config: NodeConfig) -> NodeConfig:
            proxy = "" if config.group == HUB_GROUP else proxy_url
            return msgspec.structs.replace(enable_tracing(config), proxy=proxy)

        settings, trace_directory = options.build_settings(arguments), arguments.trace or directory
        with run_cluster(settings, None, None, arguments.fsync_delay, edit_config) as cluster:
            _add_proxy_to_profiles(cluster, proxy_url)
            records = run_bursts(cluster, arguments)
            copy_recordings(cluster, Path(trace_directory))
        print_steps(Path(trace_directory), arguments.round_trip / 2, arguments.keep_connections)
    problems = [problem for record in records for problem in record.list_problems()]
    return print_result(f"{describe_completion(records)} {summarize_bursts(records)}", problems)


if __name__ == "__main__":
    sys.exit(main())
