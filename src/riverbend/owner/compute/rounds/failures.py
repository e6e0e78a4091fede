"""Decides whether a failed scan or side task is attempted again."""

from collections.abc import Iterable
from dataclasses import dataclass

from riverbend.owner.compute import tasks
from riverbend.system.errors import RiverbendError, UnavailableError

# The CPU limits of successive attempts to compile a plan.
COMPILATION_SECONDS = (0.4, 4.0, 90.0)
# A replica gets no work for this long after it has lost some.
LOSS_BACKOFF_SECONDS = 0.2
_MAX_LOSS_COUNT = 3


@dataclass(slots=True)
class Failures:
    """The errors of one batch or side task."""

    loss_count: int = 0
    # The replicas that have answered with an error.
    failed_replicas: frozenset[str] = frozenset()
    # The limit of the next compilation.
    compilation_seconds: float = COMPILATION_SECONDS[0]
    # The least CPU limit of the next scan.
    min_cpu_seconds: float = 0.0
    # Whether a large plan has failed on a worker other than the first, whose memory shrinks last.
    needs_first_worker: bool = False

    def has_slow_compilation(self) -> bool:
        """Tell whether the next attempt may compile for seconds."""
        return self.compilation_seconds > COMPILATION_SECONDS[0]

    def get_extra_seconds(self) -> float:
        """Return for how long past its estimate the next scan may compile, or run uninterrupted."""
        return self.compilation_seconds * self.has_slow_compilation() + self.min_cpu_seconds

    def record_error(
        self, error: RiverbendError, task: tasks.Task, replica: str, readers: Iterable[str]
    ) -> RiverbendError | None:
        """Return the error for the caller, or None to attempt task again.

        UnavailableError means that the attempt was lost. Another error may be the fault of one
        replica, so it counts only if a majority of readers, which can execute task, has one.
        """
        if isinstance(error, tasks.SlowCompilationError):
            limits = [item for item in COMPILATION_SECONDS if item > task.max_compilation_seconds]
            if limits:
                self.compilation_seconds = max(self.compilation_seconds, limits[0])
                return None
            error = UnavailableError(str(error))
        if isinstance(error, UnavailableError):
            self.loss_count += 1
            return error if self.loss_count >= _MAX_LOSS_COUNT else None
        self.failed_replicas |= {replica}
        is_final = len(self.failed_replicas) > len(set(readers) - self.failed_replicas)
        return error if is_final else None

    def allows_replica(self, replica: str, readers: Iterable[str]) -> bool:
        """Tell whether replica has not failed, or all of readers have."""
        return replica not in self.failed_replicas or self.failed_replicas.issuperset(readers)
