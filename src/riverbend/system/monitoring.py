"""Prometheus metrics and the health endpoint of a node.

aiohttp and prometheus_client are imported only when the endpoints are enabled, because they
would otherwise add to the start-up time and memory of every node.
"""

import asyncio
import bisect
import importlib
import itertools
from collections.abc import Awaitable, Callable, Iterator
from typing import TYPE_CHECKING, Literal

import msgspec

from riverbend.system.configuration import split_address

if TYPE_CHECKING:
    import prometheus_client

_BOUNDS_SECONDS = (0.01, 0.03, 0.1, 0.3, 1.0, 3.0, 10.0, 30.0)


class Sample(msgspec.Struct, frozen=True):
    """One value of a metric. suffix is "_bucket", "_count" or "_sum" in a histogram."""

    value: float
    labels: dict[str, str] = {}
    suffix: str = ""


class Metric(msgspec.Struct, frozen=True):
    """A metric family. It is exposed as riverbend_<name>, with "_total" after a counter's name."""

    name: str
    help: str
    kind: Literal["gauge", "counter", "histogram"]
    samples: list[Sample]


def create_gauge(name: str, description: str, value: float) -> Metric:
    """Return a gauge with one unlabelled sample."""
    return Metric(name, description, "gauge", [Sample(value)])


class DurationHistogram:
    """Counts durations. prometheus_client's own would load that library into every node."""

    def __init__(self, name: str, description: str) -> None:
        self._name = name
        self._description = description
        self._counts = [0] * (len(_BOUNDS_SECONDS) + 1)
        self._total_seconds = 0.0

    def record_duration(self, seconds: float) -> None:
        """Count one duration."""
        self._counts[bisect.bisect_left(_BOUNDS_SECONDS, seconds)] += 1
        self._total_seconds += seconds

    def collect_metric(self) -> Metric:
        """Return the cumulative buckets, the count and the sum."""
        buckets = zip((*_BOUNDS_SECONDS, "+Inf"), itertools.accumulate(self._counts), strict=True)
        samples = [Sample(count, {"le": str(bound)}, "_bucket") for bound, count in buckets]
        samples += [
            Sample(sum(self._counts), {}, "_count"),
            Sample(self._total_seconds, {}, "_sum"),
        ]
        return Metric(self._name, self._description, "histogram", samples)


class _Collector:
    """Adapts collect_metrics to the collector interface of prometheus_client."""

    def __init__(self, collect_metrics: Callable[[], list[Metric]]) -> None:
        self._collect_metrics = collect_metrics

    def collect(self) -> Iterator["prometheus_client.Metric"]:
        import prometheus_client

        for metric in self._collect_metrics():
            family = prometheus_client.Metric(f"riverbend_{metric.name}", metric.help, metric.kind)
            for sample in metric.samples:
                suffix = "_total" if metric.kind == "counter" else sample.suffix
                family.add_sample(family.name + suffix, sample.labels, sample.value)
            yield family


async def start_monitoring(
    address: str,
    collect_metrics: Callable[[], list[Metric]],
    get_problems: Callable[[], list[str]],
    get_warnings: Callable[[], list[str]] = list,
    list_child_ids: Callable[[], list[int]] = list,
    has_rows: bool = False,
) -> Callable[[], Awaitable[None]] | None:
    """Serve /metrics and /health at address, and return the coroutine function that stops them.

    The callbacks run on the event loop, so a blocked loop also fails the health check.
    An empty address starts nothing and returns None. has_rows coarsens the children's usage.
    """
    if not address:
        return None
    # The import takes 0.25 s, during which the event loop must serve the first election.
    await asyncio.to_thread(importlib.import_module, "aiohttp.web")
    import prometheus_client
    from aiohttp import web

    from riverbend.system.process_metrics import ProcessTreeCollector

    registry = prometheus_client.CollectorRegistry()
    registry.register(_Collector(collect_metrics))
    registry.register(ProcessTreeCollector(list_child_ids, has_rows))

    async def get_metrics(_: web.Request) -> web.Response:
        return web.Response(
            body=prometheus_client.generate_latest(registry),
            headers={"Content-Type": prometheus_client.CONTENT_TYPE_PLAIN_0_0_4},
        )

    async def get_health(_: web.Request) -> web.Response:
        problems = get_problems()
        body = {"healthy": not problems, "problems": problems, "warnings": get_warnings()}
        return web.json_response(body, status=503 if problems else 200)

    application = web.Application()
    application.add_routes([web.get("/metrics", get_metrics), web.get("/health", get_health)])
    runner = web.AppRunner(application, access_log=None)
    await runner.setup()
    await web.TCPSite(runner, *split_address(address)).start()
    return runner.cleanup
