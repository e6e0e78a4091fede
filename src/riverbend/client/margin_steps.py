"""The identities of the runs that reach a relative margin. All follow from the probe's id."""

import itertools
import re
from collections.abc import Iterator, Sequence

from riverbend.client.models import Run
from riverbend.protocol.documents import RunDocument, compute_run_id, normalize_parameters
from riverbend.views.formatting import SHORT_ID_LENGTH

_STEP_KEY_PATTERN = re.compile(r"step-([0-9]+)-([0-9a-f]{32})")
_LEGACY_KEY_PATTERN = re.compile(r"(.+)/([1-9][0-9]{0,2})")


def format_step_key(probe_id: str, index: int) -> str:
    """Return the idempotency key of a refinement. No researcher chooses such a key."""
    return f"step-{index}-{probe_id}"


def format_end_key(probe_id: str) -> str:
    """Return the idempotency key that is bound to the last step once a limit has ended them."""
    return f"last-step-{probe_id}"


def format_legacy_step_key(probe_key: str, index: int) -> str:
    """Return the key that release 0.4 gave a step. A researcher can choose such a key too."""
    return f"{probe_key}/{index}" if index else probe_key


def list_earlier_legacy_keys(key: str) -> list[str]:
    """Return the keys of the steps before key, if release 0.4 could have given it to a step."""
    match = _LEGACY_KEY_PATTERN.fullmatch(key)
    return [format_legacy_step_key(match[1], n) for n in range(int(match[2]))] if match else []


def is_refinement(run: Run, probe: Run) -> bool:
    """Tell whether run asks the question of probe at a greater epsilon."""
    has_parameters = normalize_parameters(run.parameters) == normalize_parameters(probe.parameters)
    return has_parameters and run.datasets == probe.datasets and run.epsilon > probe.epsilon


def get_probe_id(run: RunDocument) -> str:
    """Return the id of the probe that run refines, or else its own."""
    match = _STEP_KEY_PATTERN.fullmatch(run.idempotency_key)
    return match[2] if match else run.compute_id()


def find_previous_step_id(run: RunDocument) -> str | None:
    """Return the id of the step before run, if run is a refinement."""
    if not (match := _STEP_KEY_PATTERN.fullmatch(run.idempotency_key)):
        return None
    if (index := int(match[1]) - 1) <= 0:
        return match[2]
    return compute_run_id(run.researcher, run.request_id, format_step_key(match[2], index))


def iterate_step_ids(researcher: str, request_id: str, probe_id: str) -> Iterator[str]:
    """Yield probe_id, and then the id that each further refinement would have."""
    yield probe_id
    for index in itertools.count(1):
        yield compute_run_id(researcher, request_id, format_step_key(probe_id, index))


def label_steps(researcher: str, runs: Sequence[Run]) -> dict[str, str]:
    """Return, by run id, a label for each of runs that is a step of a margin whose probe is too."""
    run_ids, labels = {run.id for run in runs}, {}
    for run in runs:
        step_ids = iterate_step_ids(researcher, run.request_id, run.id)
        if refinement_ids := list(itertools.takewhile(run_ids.__contains__, step_ids))[1:]:
            labels[run.id] = "probe of a margin"
            labels |= dict.fromkeys(refinement_ids, f"refines {run.id[:SHORT_ID_LENGTH]}")
    return labels
