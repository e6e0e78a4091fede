"""The call with which a leader has one node execute a round."""

import math
from typing import Annotated

import msgspec

from riverbend.owner.compute import tasks
from riverbend.owner.compute.rounds.noise import LEVEL_FACTOR
from riverbend.owner.state.commands import Candidate
from riverbend.protocol.calls import Call
from riverbend.protocol.encoding import Count

MAX_LEVEL_COUNT = 8
# A worker's CPU timer counts clock ticks, and so can fire this much before its limit.
_CPU_TIMER_SLACK_SECONDS = 0.02
_Seconds = Annotated[float, msgspec.Meta(ge=0, le=1e7)]


class Scan(msgspec.Struct, frozen=True, array_like=True):
    """Consecutive parts of a batch from task.part_index, one for each worker index."""

    task: tasks.ComputePartials
    worker_indexes: Annotated[list[Count], msgspec.Meta(min_length=1)]
    # At level 0.
    cpu_noise_scale: _Seconds
    # If positive, its CPU time has noise of this scale instead, and is drawn in any case.
    measurement_scale: _Seconds = 0.0
    # False if the reply has exact values even for a scan of all parts.
    is_sealed: bool = True

    def may_reach_limit(self, seconds: float) -> bool:
        """Tell whether a worker may interrupt a part that takes seconds."""
        return seconds >= self.task.max_cpu_seconds - _CPU_TIMER_SLACK_SECONDS

    def get_cpu_noise_scale(self, overrun_level: int | None, seconds: float) -> float:
        """Return the scale of the noise on its CPU time, or 0 if that is not drawn.

        seconds is the round's noised time. Wide noise would hide whether it has reached its limit.
        """
        if self.measurement_scale or overrun_level is None:
            return self.measurement_scale
        if self.may_reach_limit(seconds):
            return self.cpu_noise_scale
        return self.cpu_noise_scale * math.pow(LEVEL_FACTOR, overrun_level)

    def __post_init__(self) -> None:
        if (end_index := self.task.part_index + len(self.worker_indexes)) > self.task.part_count:
            raise ValueError(f"a scan ends at part {end_index} of {self.task.part_count}")


class ScanResult(msgspec.Struct, frozen=True, array_like=True):
    """A scan of all parts has candidates, and any other exact_parts.

    One that failed, or that may have been interrupted by its noised times, has neither.
    """

    candidates: list[Candidate] = []
    exact_parts: list[bytes] = []
    part_versions: list[bytes] = []
    # The noised CPU time of its parts together, or 0 if none was drawn.
    cpu_seconds: _Seconds = 0.0
    # The result of encode_error.
    error: bytes = b""
    # The workers that have exited during their parts.
    lost_worker_indexes: list[Count] = []

    def has_values(self) -> bool:
        """Tell whether the scan counts."""
        return bool(self.candidates or self.exact_parts)


class RoundResult(msgspec.Struct, frozen=True, array_like=True):
    """seconds and overrun_level are the result of draw_overrun for the round's duration."""

    seconds: _Seconds
    overrun_level: Count | None
    scans: list[ScanResult]


class ExecuteRound(Call[RoundResult], frozen=True):
    """Each worker executes its parts in the order of scans."""

    scans: Annotated[list[Scan], msgspec.Meta(min_length=1)]
    noise_scale: _Seconds
    # By level, the time past which a draw is an overrun. The first is the padded duration.
    thresholds: Annotated[list[_Seconds], msgspec.Meta(min_length=1, max_length=MAX_LEVEL_COUNT)]
    # The leader's estimate for the busiest worker, and the sensitivity. Only the trace reads them.
    load_seconds: _Seconds = 0.0
    sensitivity_seconds: _Seconds = 0.0

    def collect_worker_indexes(self) -> set[int]:
        """Return the workers that have a part."""
        return {index for scan in self.scans for index in scan.worker_indexes}
