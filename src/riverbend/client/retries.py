"""Which excluded hospitals a retry asks again, and whether it charges only those."""

from collections.abc import Iterable, Mapping, Sequence

from riverbend.client.models import Run
from riverbend.client.result import Result
from riverbend.model.request_file import RequestDraft, parse_dataset_names
from riverbend.model.statistic import encode_parameters
from riverbend.protocol.documents import get_owner, normalize_parameters
from riverbend.protocol.fits import is_counted_run
from riverbend.protocol.hub_calls import RETRIED_REASONS
from riverbend.system.errors import InvalidRequestError


def list_missed_datasets(result: Result) -> list[str]:
    """Return the datasets that have paid for earlier rounds, and may answer a retry of this one."""
    if is_counted_run(result.run.parameters):
        return []
    reasons = result.excluded
    return [name for name in result.run.datasets if reasons.get(get_owner(name)) in RETRIED_REASONS]


def refuse_unequal_retry(
    runs: Iterable[Run],
    draft: RequestDraft,
    parameters: Mapping[str, object],
    datasets: Sequence[str] | None,
    remedy: str,
) -> None:
    """Refuse a retry that equals no earlier run, if the latest run of its question is incomplete.

    runs are newest first. That run then has another epsilon, or precedes an import.
    """
    encoded = normalize_parameters(encode_parameters(draft.statistic.parameters, parameters))
    names = set(draft.datasets if datasets is None else parse_dataset_names(datasets))
    for run in runs:
        is_equal = normalize_parameters(run.parameters) == encoded and set(run.datasets) == names
        if run.state == "failed" or not is_equal:
            continue
        if run.state != "incomplete":
            return
        raise InvalidRequestError(
            f"this does not repeat the incomplete run {run.id}, so its contributors can be charged "
            f"again. Give that run's epsilon, {run.epsilon:f}. If it is the same, a contributor "
            f"has imported since. Nothing was charged; {remedy}"
        )
