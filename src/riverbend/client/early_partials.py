"""The partials of a large result that arrive while its run is open."""

from msgspec.structs import replace

from riverbend.protocol.closures import DELIVERED
from riverbend.protocol.documents import RequestDocument, RunDocument
from riverbend.protocol.hub_calls import PartialKey, RunStatus
from riverbend.protocol.values import VALUE_BYTES

# A smaller result mostly fits in TCP's first flight, and saves the hub the cost of interim replies.
_MIN_STREAMED_BYTES, _PARTIAL_OVERHEAD_BYTES = 16_000, 700


def has_large_result(run: RunDocument, request: RequestDocument) -> bool:
    """Tell whether a wait for run should set GetRunStatus.streams_partials."""
    partial_bytes = _PARTIAL_OVERHEAD_BYTES + VALUE_BYTES * request.release.value_count
    return len(run.datasets or request.draft.datasets) * partial_bytes >= _MIN_STREAMED_BYTES


def add_early_partials(status: RunStatus, early_partials: dict[PartialKey, bytes]) -> RunStatus:
    """Return status with those of early_partials that it lists as delivered."""
    partials = list(status.partials)
    for index, answer in enumerate(status.answers[: len(partials)] if early_partials else ()):
        if answer == DELIVERED and not partials[index]:
            partials[index] = early_partials.get((status.generation, index))
    return replace(status, partials=partials)
