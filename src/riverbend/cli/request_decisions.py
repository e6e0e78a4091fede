"""The `riverbend request` commands with which a data owner reviews and decides."""

import contextlib
from collections.abc import Sequence
from pathlib import Path

import click

from riverbend import connect
from riverbend.cli.command_group import Command
from riverbend.cli.options import (
    format_option,
    is_interactive,
    profile_option,
    require_confirmation,
    yes_option,
)
from riverbend.cli.output import (
    OutputFormat,
    print_note,
    print_rows,
    show_progress,
)
from riverbend.cli.request_views import (
    describe_request,
    format_requests,
    print_request_state,
    print_requests,
)
from riverbend.client.affordability import get_utc_date
from riverbend.client.decisions import describe_outage
from riverbend.client.models import Request
from riverbend.client.study_reviews import Study
from riverbend.client.synchronous import Client
from riverbend.protocol.documents import DecisionKind
from riverbend.system.errors import (
    InvalidRequestError,
    NotFoundError,
    PermissionDeniedError,
    UnavailableError,
)
from riverbend.system.text import escape_prose, quote_value
from riverbend.views.formatting import SHORT_ID_LENGTH, format_amount
from riverbend.views.terms import describe_terms

request_ids_argument = click.argument(
    "request_ids", nargs=-1, metavar="[REQUEST_ID]...", help="Ids, or unique prefixes of them."
)
author_option = click.option("--author", metavar="NAME", help="Only this researcher's requests.")
all_option = click.option(
    "--all", "select_all", is_flag=True, help="Every request that awaits your decision."
)
reason_option = click.option(
    "--reason", default="", show_default=False, help="Shown to the request's author."
)
study_option = click.option("--study", metavar="NAME", help="The requests with exactly this study.")


@click.command("review", cls=Command)
@click.argument("study_name", metavar="STUDY", help="The exact study of the requests.")
@profile_option
@format_option
def review_study(study_name: str, profile: Path, output_format: OutputFormat) -> None:
    """Show each request of a study that awaits your decision, and their total cost."""
    with connect(profile) as client:
        request_ids = [item.id for item in _fetch_study(client, study_name).waiting]
        print_requests(client, _fetch_requests(client, request_ids), output_format)
        _print_cost(client, request_ids, prints_terms=False)


@click.command("approve", cls=Command)
@profile_option
@request_ids_argument
@all_option
@study_option
@author_option
@yes_option
@format_option
def approve_requests(
    profile: Path,
    request_ids: Sequence[str],
    select_all: bool,
    study: str | None,
    author: str | None,
    is_confirmed: bool,
    output_format: OutputFormat,
) -> None:
    """Approve requests for your hospital's dataset."""
    with connect(profile) as client:
        filters = (request_ids, select_all, study, author)
        selected = _select_requests(client, "approve", *filters, is_confirmed)
        if study is None and _print_cost(client, selected, prints_terms=True) and is_interactive():
            require_confirmation("That is over a tenth of what is left. Approve?", is_confirmed)
        _decide_requests(client, selected, "approve", "", not request_ids, output_format)


@click.command("reject", cls=Command)
@profile_option
@request_ids_argument
@reason_option
@all_option
@study_option
@author_option
@yes_option
@format_option
def reject_requests(
    profile: Path,
    request_ids: Sequence[str],
    reason: str,
    select_all: bool,
    study: str | None,
    author: str | None,
    is_confirmed: bool,
    output_format: OutputFormat,
) -> None:
    """Reject requests. A rejection is final."""
    with connect(profile) as client:
        filters = (request_ids, select_all, study, author)
        selected = _select_requests(client, "reject", *filters, is_confirmed)
        _decide_requests(client, selected, "reject", reason, not request_ids, output_format)


@click.command("revoke", cls=Command)
@request_ids_argument
@profile_option
@reason_option
@study_option
@author_option
@yes_option
@format_option
def revoke_requests(
    request_ids: Sequence[str],
    profile: Path,
    reason: str,
    study: str | None,
    author: str | None,
    is_confirmed: bool,
    output_format: OutputFormat,
) -> None:
    """Exclude your hospital's dataset from all further runs of requests."""
    with connect(profile) as client:
        filters = (request_ids, False, study, author)
        selected = _select_requests(client, "revoke", *filters, is_confirmed)
        if is_interactive() and not is_confirmed:
            _confirm_rejections(client, selected)
        _decide_requests(client, selected, "revoke", reason, not request_ids, output_format)


def _fetch_study(client: Client, name: str) -> Study:
    with show_progress("Calling the hub"):
        study = client.get_study(name)
    counts = (
        f"{len(study.waiting)} waiting, {len(study.approved)} approved, {len(study.ended)} ended"
    )
    print_note("\n".join([f"Study {quote_value(name)}: {counts}.", *study.cautions]))
    return study


def _select_requests(
    client: Client,
    kind: DecisionKind,
    request_ids: Sequence[str],
    select_all: bool,
    study: str | None,
    author: str | None,
    is_confirmed: bool,
) -> Sequence[str]:
    """Return the ids to decide. A request that arrives after the confirmation is not among them."""
    if sum((bool(request_ids), select_all, study is not None)) != 1 or (author and request_ids):
        options = "--study" if kind == "revoke" else "--all or --study"
        raise InvalidRequestError(
            f"give either request ids, or {options} with an optional --author"
        )
    if request_ids:
        return request_ids
    if study is None:
        with show_progress("Calling the hub"):
            summaries = client.list_inbox(author=author)
    else:
        lists = _fetch_study(client, study)
        summaries = lists.approved if kind == "revoke" else lists.waiting
        summaries = [item for item in summaries if not author or item.author == author.lower()]
    selected_ids = [summary.id for summary in summaries]
    if study is not None and kind == "approve":
        print_note(format_requests(client, [client.get_request(key) for key in selected_ids]))
    for item in summaries:
        print_note(f"{item.id[:SHORT_ID_LENGTH]}  {item.author}  {escape_prose(item.title)}")
    if summaries:
        total_epsilon = sum(item.epsilon * item.max_runs for item in summaries)
        question = f"{kind.capitalize()} these {len(summaries)}"
        question += f", which can spend epsilon {total_epsilon:f}?"
        if count := sum(item.is_library for item in summaries):
            question = f"Every researcher can spend that of {count} of them again. {question}"
        if study is not None and kind == "approve" and _print_cost(client, selected_ids, False):
            question = f"That is over a tenth of what is left. {question}"
        require_confirmation(question, is_confirmed)
    return selected_ids


def _fetch_requests(client: Client, request_ids: Sequence[str]) -> list[Request]:
    """Skip an invalid id, which the decision itself reports."""
    requests = []
    with show_progress("Calling the hub"):
        for request_id in request_ids:
            with contextlib.suppress(InvalidRequestError, NotFoundError, PermissionDeniedError):
                requests.append(client.get_request(request_id))
    return requests


def _print_cost(client: Client, request_ids: Sequence[str], prints_terms: bool) -> bool:
    """Print what an approval can cost, and return whether that needs a confirmation."""
    requests = [item for item in _fetch_requests(client, request_ids) if item.state == "pending"]
    if not requests or client.role != "data_owner":
        return False
    for request in requests if prints_terms else ():
        for paragraph in describe_terms(request.document.draft):
            print_note(f"{request.id[:SHORT_ID_LENGTH]}: {paragraph}")
    try:
        with show_progress("Reading the budget"):
            previews = client.preview_approval(requests)
    except UnavailableError:
        raise UnavailableError(f"nothing was approved. {describe_outage(client.group)}") from None
    for preview in previews:
        budget = preview.spending.budget
        print_note(
            f"This can cost {budget.dataset} up to {format_amount(preview.charge)} "
            f"{preview.describe_available()}."
        )
        print_note("\n".join(preview.list_remarks(get_utc_date())))
    return any(preview.needs_confirmation for preview in previews)


def _confirm_rejections(client: Client, request_ids: Sequence[str]) -> None:
    """Ask before a revocation that acts as a rejection. A revocation does not need the hub."""
    with contextlib.suppress(UnavailableError):
        requests = _fetch_requests(client, request_ids)
        if ids := [item.id[:SHORT_ID_LENGTH] for item in requests if item.state == "pending"]:
            question = f"Still pending: {', '.join(ids)}. Reject for every hospital?"
            require_confirmation(question, is_confirmed=False)


def _decide_requests(
    client: Client,
    request_ids: Sequence[str],
    kind: DecisionKind,
    reason: str,
    is_bulk: bool,
    output_format: OutputFormat,
) -> None:
    """Decide each request. One failure does not keep the others from being decided."""
    if len(request_ids) == 1 and not is_bulk:
        with show_progress("Waiting for the hospital and the hub"):
            outcome = client.decide_request(request_ids[0], kind, reason)
        request = outcome.get_request()
        _print_remark(request.id, outcome.remark)
        print_request_state(request, output_format)
        return
    with show_progress("Deciding requests") as on_progress:

        def report_count(completed_count: int) -> None:
            on_progress("Deciding requests", completed_count, len(request_ids))

        outcomes = client.decide_requests(request_ids, kind, reason, report_count)
    decided = [outcome.get_request() for outcome in outcomes.values() if not outcome.error_type]
    rows = list(map(describe_request, decided))
    print_rows(rows, ["id", "state", "author", "title"], output_format)
    for request_id, outcome in outcomes.items():
        _print_remark(request_id, outcome.remark)
    if error_types := [outcome.error_type for outcome in outcomes.values() if outcome.error_type]:
        subject = f"{len(error_types)} of {len(outcomes)} decisions"
        if UnavailableError in error_types:
            raise UnavailableError(f"{subject} are not confirmed; see above for what took effect")
        raise error_types[-1](f"{subject} did not succeed")


def _print_remark(request_id: str, remark: str) -> None:
    if remark:
        print_note(f"{request_id[:SHORT_ID_LENGTH]}: {escape_prose(remark)}")


DECISION_COMMANDS = (review_study, approve_requests, reject_requests, revoke_requests)
