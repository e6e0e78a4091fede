"""Executes and times the scans of a worker, each within its task's limits."""

import contextlib
import signal
import time
from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass, field
from typing import TypeVar

import numpy as np
from numpy.typing import NDArray

from riverbend.engine.compiled.executor import CompiledStatistic
from riverbend.engine.compiled.passes import BoundBatch, BoundRun, ScanMeter, scan_batches
from riverbend.engine.recovery import execute_with_recovery
from riverbend.engine.reference.executor import ReferenceStatistic
from riverbend.model.statistic import ParameterDomain, decode_parameters, get_first_parameters
from riverbend.owner.compute import tasks
from riverbend.query.render.expression_sql import Parameters

_Result = TypeVar("_Result")
# setitimer takes 0 to mean no timer.
_MIN_TIMER_SECONDS = 1e-6
# The CPU time and the elapsed time that planning may spend on each optional step.
_PLANNING_LIMITS = 0.5, 2.0
# For each run, its exact values and then the number of patients whom engine errors left out.
ExactValues = list[NDArray[np.int64]]


@dataclass(slots=True)
class ScanOutcome:
    """An interrupted scan has no values. Scans that share a pass divide its times."""

    values: ExactValues = field(default_factory=list)
    cpu_seconds: float = 0.0
    wall_seconds: float = 0.0


class _ScanInterrupt(BaseException):
    """A scan has reached its timeout or its CPU limit."""


class _ScanTimers:
    """Raises _ScanInterrupt at most once between start_timers and stop_timers."""

    def __init__(self) -> None:
        self._is_running = False

    def start_timers(self, max_cpu_seconds: float, timeout_seconds: float) -> None:
        self._is_running = True
        for signal_number, timer, seconds in (
            (signal.SIGPROF, signal.ITIMER_PROF, max_cpu_seconds),
            (signal.SIGALRM, signal.ITIMER_REAL, timeout_seconds),
        ):
            signal.signal(signal_number, self._interrupt_scan)
            signal.setitimer(timer, max(seconds, _MIN_TIMER_SECONDS))

    def stop_timers(self) -> None:
        self._is_running = False
        for timer in (signal.ITIMER_REAL, signal.ITIMER_PROF):
            signal.setitimer(timer, 0)

    def check_interrupt(self) -> None:
        """Raise _ScanInterrupt again, since DuckDB replaces it with an exception of its own."""
        if not self._is_running:
            raise _ScanInterrupt

    def _interrupt_scan(self, *_: object) -> None:
        if self._is_running:
            self.stop_timers()
            raise _ScanInterrupt


def _call_within_limits(
    limits: tuple[float, float], function: Callable[[_ScanTimers], _Result]
) -> _Result | None:
    """Return the result of function, or None after the CPU time or the elapsed time of limits."""
    timers = _ScanTimers()
    try:
        try:
            timers.start_timers(*limits)
            result = function(timers)
            timers.check_interrupt()
            return result
        except Exception:
            timers.check_interrupt()
            raise
        finally:
            timers.stop_timers()
    except _ScanInterrupt:
        return None


def _read_clocks() -> NDArray[np.float64]:
    return np.array([time.thread_time(), time.monotonic()])


def scan_in_duckdb(
    statistic: ReferenceStatistic, task: tasks.ComputePartials, batch: list[Parameters]
) -> ScanOutcome:
    """Return the exact values of batch over the task's part."""
    start_times, part = _read_clocks(), (task.part_index, task.part_count)
    values = _call_within_limits(
        (task.max_cpu_seconds, task.timeout_seconds),
        lambda x: [execute_with_recovery(statistic, y, *part, x.check_interrupt) for y in batch],
    )
    return ScanOutcome(values or [], *(_read_clocks() - start_times).tolist())


def call_within_planning_limits(function: Callable[[], _Result]) -> _Result | None:
    """Return the result of function, or None if it is slow or fails."""
    with contextlib.suppress(Exception):
        return _call_within_limits(_PLANNING_LIMITS, lambda _: function())
    return None


def bind_constants(statistic: CompiledStatistic, domains: Mapping[str, ParameterDomain]) -> None:
    """Derive the tables that no parameter affects, unless that is slow, so that no run has to."""
    parameters = decode_parameters(domains, get_first_parameters(domains))
    # A run repeats a binding that fails.
    call_within_planning_limits(lambda: BoundRun(statistic, parameters))


class CompiledScan:
    """Binds batch at once. execute_pass then scans the task's part."""

    def __init__(
        self, statistic: CompiledStatistic, task: tasks.ComputePartials, batch: list[Parameters]
    ) -> None:
        start_times, part = _read_clocks(), (task.part_index, task.part_count)
        self.meter = ScanMeter(task.max_cpu_seconds, time.monotonic() + task.timeout_seconds)
        self.batch = _call_within_limits(
            (task.max_cpu_seconds, task.timeout_seconds),
            lambda _: BoundBatch(statistic, batch, *part, self.meter),
        )
        self.snapshot, self.binding_times = statistic.snapshot, _read_clocks() - start_times
        self.meter.max_cpu_seconds -= self.binding_times[0]


def execute_pass(scans: Sequence[CompiledScan]) -> list[ScanOutcome]:
    """Return the outcome of each of scans."""
    start_times, outcomes = _read_clocks(), []
    scan_batches([scan.batch for scan in scans if scan.batch], pads_heavy_tiles=True)
    times = _read_clocks() - start_times
    cpu_seconds = sum(scan.meter.cpu_seconds for scan in scans)
    for scan in scans:
        values = scan.batch.read_values() if scan.batch and not scan.meter.is_exhausted() else []
        share = scan.meter.cpu_seconds / cpu_seconds if cpu_seconds else 1 / len(scans)
        own_times = (scan.binding_times + share * times).tolist()
        outcomes.append(ScanOutcome([np.append(item, 0) for item in values], *own_times))
    return outcomes
