"""The check that a retry of excluded hospitals charges no other hospital."""

from collections.abc import Iterable, Mapping, Sequence

from riverbend.client.models import Run
from riverbend.model.request_file import RequestDraft, parse_dataset_names
from riverbend.model.statistic import encode_parameters
from riverbend.system.errors import InvalidRequestError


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
    encoded = encode_parameters(draft.statistic.parameters, parameters)
    names = set(draft.datasets if datasets is None else parse_dataset_names(datasets))
    for run in runs:
        if run.state == "failed" or run.parameters != encoded or set(run.datasets) != names:
            continue
        if run.state != "incomplete":
            return
        raise InvalidRequestError(
            f"this does not repeat the incomplete run {run.id}, so its contributors can be charged "
            f"again. Give that run's epsilon, {run.epsilon:f}. If it is the same, a contributor "
            f"has imported since. Nothing was charged; {remedy}"
        )
