"""The identities of the runs that reach a relative margin. All follow from the probe's id."""

import itertools
import re
from collections.abc import Iterator

from riverbend.protocol.documents import RunDocument, compute_run_id

_STEP_KEY_PATTERN = re.compile(r"step-[0-9]+-([0-9a-f]{32})")


def format_step_key(probe_id: str, index: int) -> str:
    """Return the idempotency key of a refinement. No researcher chooses such a key."""
    return f"step-{index}-{probe_id}"


def get_probe_id(run: RunDocument) -> str:
    """Return the id of the probe that run refines, or else its own."""
    match = _STEP_KEY_PATTERN.fullmatch(run.idempotency_key)
    return match[1] if match else run.compute_id()


def iterate_step_ids(researcher: str, request_id: str, probe_id: str) -> Iterator[str]:
    """Yield probe_id, and then the id that each further refinement would have."""
    yield probe_id
    for index in itertools.count(1):
        yield compute_run_id(researcher, request_id, format_step_key(probe_id, index))
