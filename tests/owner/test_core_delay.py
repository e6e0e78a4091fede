"""The measurement of a worker's waits for a core."""

import os
import subprocess
import sys
import time
from pathlib import Path

import pytest

from riverbend.owner.compute.priority import CoreDelay


@pytest.mark.skipif(not Path("/proc/self/schedstat").exists(), reason="needs Linux's schedstat")
def test_a_competing_process_causes_a_delay_that_is_reported_once():
    cores = os.sched_getaffinity(0)
    os.sched_setaffinity(0, [min(cores)])
    command = [sys.executable, "-c", "print(flush=True)\nwhile True: pass"]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as competitor:
        try:
            competitor.stdout.readline()
            started_at, core_delay = time.monotonic(), CoreDelay()
            cpu_end = time.thread_time() + 0.2
            while time.thread_time() < cpu_end:
                pass
            delays = [core_delay.measure_seconds() for _ in range(50)]
            elapsed_seconds = time.monotonic() - started_at
        finally:
            competitor.kill()
            os.sched_setaffinity(0, cores)
    assert delays[0] > 0.05
    assert sum(delays) < elapsed_seconds


def test_the_delay_is_zero_without_scheduler_statistics(monkeypatch):
    def raise_not_found(*_):
        raise FileNotFoundError

    with monkeypatch.context() as patch:
        patch.setattr(os, "open", raise_not_found)
        core_delay = CoreDelay()
    assert core_delay.measure_seconds() == 0
