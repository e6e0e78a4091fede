"""Printing the probable mistakes in a request's SQL."""

from typing import TYPE_CHECKING

from riverbend.cli.output import print_note, show_progress

if TYPE_CHECKING:
    from riverbend.client.models import Request
    from riverbend.client.synchronous import Client


def print_sql_warnings(
    client: "Client", request: "Request", parameters: dict[str, str] | None = None
) -> bool:
    """Print the warnings of request and a run's parameters, and return whether there are any."""
    from riverbend.client.reviews import review_request

    with show_progress("Checking the SQL"):
        review = review_request(request, client.list_datasets(request.datasets), client.group)
        warnings = review.warnings + (
            client.check_run(request.id, parameters) if parameters is not None else []
        )
    for warning in dict.fromkeys(warnings):
        print_note(f"Warning: {warning}")
    return bool(warnings)


def print_author_warnings(client: "Client", request: "Request") -> None:
    """Print why estimators would refuse the results of request, and what synthetic rows show."""
    from riverbend.client.estimator_checks import list_estimator_warnings
    from riverbend.client.synthetic_checks import list_synthetic_warnings

    document = request.document
    warnings = list_estimator_warnings(document.release)
    with show_progress("Trying the SQL on synthetic rows"):
        for dataset in client.list_datasets(request.datasets[:1]):
            warnings += list_synthetic_warnings(document.draft.statistic, dataset.schema)
    for warning in warnings:
        print_note(f"Warning: {warning}")
