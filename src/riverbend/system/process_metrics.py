"""The standard process_* metrics of a node together with its child processes."""

import contextlib
import math
import mmap
import os
from collections.abc import Callable, Iterable, Iterator
from pathlib import Path

import prometheus_client

# A worker's use depends on the rows that it scans. These steps are far above one ordinary scan's.
_WORKER_STEPS = {
    "process_cpu_seconds_total": 10,
    "process_virtual_memory_bytes": 2**27,
    "process_resident_memory_bytes": 2**27,
}


class ProcessTreeCollector:
    """Adds the children's CPU time and memory to this process's. The other metrics are its own."""

    def __init__(self, list_child_ids: Callable[[], Iterable[int]], has_rows: bool) -> None:
        self._has_rows = has_rows
        self._list_child_ids = list_child_ids
        self._own_collector = prometheus_client.ProcessCollector(registry=None)
        # By process id and start time. A child that has exited stays, so the counter never falls.
        self._cpu_ticks: dict[tuple[int, bytes], int] = {}

    def collect(self) -> Iterator[prometheus_client.Metric]:
        """Yield the metrics, or none on a system without /proc."""
        additions = self._measure_children()
        if self._has_rows:
            for name, step in _WORKER_STEPS.items():
                additions[name] = math.ceil(additions[name] / step) * step
        for metric in self._own_collector.collect():
            metric.samples = [
                sample._replace(value=sample.value + additions.get(sample.name, 0))
                for sample in metric.samples
            ]
            yield metric

    def _measure_children(self) -> dict[str, float]:
        """Read only the files that stay readable without the dumpable flag. See proc(5)."""
        virtual_page_count = resident_page_count = 0
        for process_id in self._list_child_ids():
            with contextlib.suppress(OSError):
                directory = Path(f"/proc/{process_id}")
                fields = (directory / "stat").read_bytes().rpartition(b")")[2].split()
                self._cpu_ticks[process_id, fields[19]] = int(fields[11]) + int(fields[12])
                virtual, resident, shared, *_ = map(int, (directory / "statm").read_bytes().split())
                virtual_page_count += virtual
                # Every worker maps the same files, which the kernel can evict.
                resident_page_count += resident - shared
        return {
            "process_cpu_seconds_total": sum(self._cpu_ticks.values()) / os.sysconf("SC_CLK_TCK"),
            "process_virtual_memory_bytes": virtual_page_count * mmap.PAGESIZE,
            "process_resident_memory_bytes": resident_page_count * mmap.PAGESIZE,
        }
