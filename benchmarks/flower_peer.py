"""The Overhead workload on Flower's fastest mode, start_server: no TLS, disk or replication.

It runs in Flower's own virtual environment, so it imports nothing of Riverbend. Its last line is
JSON with the latencies in seconds.
"""

import argparse
import concurrent.futures
import json
import logging
import os
import subprocess
import sys
import time
from typing import Any

import numpy as np
from flwr.client import NumPyClient, start_client
from flwr.common import GetPropertiesIns
from flwr.server import History, Server, SimpleClientManager, start_server

_ROW_COUNT = 100
_NOISE_SCALE = 100.0
_TIMEOUT_SECONDS = 120


class Site(NumPyClient):  # type: ignore[misc]
    """A hospital that returns a noised count."""

    def __init__(self) -> None:
        self._generator = np.random.default_rng()
        self._ages = self._generator.integers(0, 100, _ROW_COUNT)

    def get_properties(self, config: dict[str, Any]) -> dict[str, float]:
        """Return the row count plus Laplace noise."""
        exact_count = np.count_nonzero(self._ages >= 0)
        return {"count": float(exact_count + self._generator.laplace(scale=_NOISE_SCALE))}


class QueryServer(Server):  # type: ignore[misc]
    """Measures counts in place of training rounds.

    A Flower stream carries one call at a time. Each site has its own thread and queue, so no site
    waits for another, as it would with rounds.
    """

    def __init__(self, arguments: argparse.Namespace) -> None:
        super().__init__(client_manager=SimpleClientManager())
        self._arguments = arguments
        self._queues = [concurrent.futures.ThreadPoolExecutor(1) for _ in range(arguments.sites)]
        self.latencies: dict[str, Any] = {}

    def fit(self, num_rounds: int, timeout: float | None) -> tuple[History, float]:
        """Wait for the sites, and run the single runs and the bursts."""
        if not self.client_manager().wait_for(self._arguments.sites, _TIMEOUT_SECONDS):
            raise TimeoutError(f"fewer than {self._arguments.sites} sites have connected")
        singles = [self._run_burst(1)[0] for _ in range(self._arguments.single_runs + 1)]
        bursts = [self._run_burst(self._arguments.runs) for _ in range(self._arguments.bursts)]
        self.latencies = {"singles": singles[1:], "bursts": bursts}
        return History(), 0.0

    def _run_burst(self, run_count: int) -> list[float]:
        def query_site(site: Any) -> float:
            reply = site.get_properties(GetPropertiesIns({}), _TIMEOUT_SECONDS, None)
            if abs(reply.properties["count"] - _ROW_COUNT) > 30 * _NOISE_SCALE:
                raise ValueError(f"count {reply.properties['count']} is outside the noise bounds")
            return time.perf_counter()

        sites = list(zip(self._queues, self.client_manager().all().values(), strict=True))
        started_at = time.perf_counter()
        runs = [[queue.submit(query_site, site) for queue, site in sites] for _ in range(run_count)]
        return [max(reply.result() for reply in replies) - started_at for replies in runs]


def _run_site(address: str) -> None:
    # A site that starts before the server listens retries.
    start_client(server_address=address, client=Site().to_client(), insecure=True, max_retries=None)


def _run_server(arguments: argparse.Namespace) -> None:
    command = [sys.executable, "-P", __file__, arguments.address, "--site"]
    sites = [subprocess.Popen(command) for _ in range(arguments.sites)]
    try:
        server = QueryServer(arguments)
        start_server(server_address=arguments.address, server=server)
    finally:
        for site in sites:
            site.kill()
            site.wait()
    print(json.dumps(server.latencies))


def main() -> None:
    """Run the server with its sites, or one site."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("address")
    parser.add_argument("--site", action="store_true")
    for name in ("--sites", "--runs", "--bursts", "--single-runs"):
        parser.add_argument(name, type=int)
    arguments = parser.parse_args()
    if os.environ.get("FLWR_TELEMETRY_ENABLED") != "0":
        parser.error("set FLWR_TELEMETRY_ENABLED=0, or Flower reports usage to its makers")
    logging.getLogger("flwr").setLevel(logging.ERROR)
    if arguments.site:
        _run_site(arguments.address)
    else:
        _run_server(arguments)


if __name__ == "__main__":
    main()
