"""`riverbend request`: checking, submitting, reviewing and deciding requests."""

import contextlib
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import get_args

import click
import msgspec

from riverbend import connect
from riverbend.cli.command_group import CommandGroup
from riverbend.cli.options import (
    fetch_pages,
    format_option,
    get_limit,
    is_interactive,
    limit_option,
    note_omissions,
    note_truncation,
    parameters_option,
    profile_option,
    request_id_argument,
    require_confirmation,
    timeout_option,
    yes_option,
)
from riverbend.cli.output import (
    OutputFormat,
    print_json,
    print_note,
    print_rows,
    print_text,
    show_progress,
)
from riverbend.cli.request_views import (
    describe_request,
    print_check,
    print_collaborator_note,
    print_dry_run,
    print_request,
    print_request_state,
)
from riverbend.cli.sql_warnings import print_author_warnings, print_sql_warnings
from riverbend.client.affordability import get_utc_date
from riverbend.client.decisions import describe_outage
from riverbend.client.models import Request, RequestSummary
from riverbend.client.request_text import diff_requests, find_earlier_request
from riverbend.client.synchronous import Client
from riverbend.protocol.documents import DecisionKind
from riverbend.protocol.hub_calls import RequestState
from riverbend.system.errors import (
    InvalidRequestError,
    NotFoundError,
    PermissionDeniedError,
    RiverbendError,
    UnavailableError,
)
from riverbend.system.text import escape_prose, parse_assignments
from riverbend.views.formatting import SHORT_ID_LENGTH, format_amount
from riverbend.views.terms import describe_terms

command = CommandGroup()

file_argument = click.argument("path", type=Path, metavar="FILE", help="A request file.")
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


@command.command("check")
@file_argument
@profile_option
@format_option
def check_request(path: Path, profile: Path, output_format: OutputFormat) -> None:
    """Show a request's cost and expected error. This spends nothing."""
    with connect(profile) as client, show_progress("Checking the request"):
        check = client.check_request(path)
        datasets = client.list_datasets(check.datasets)
    print_check(check, datasets, output_format)


@command.command("dry-run")
@file_argument
@profile_option
@parameters_option
@click.option("--rows", "row_count", type=int, help="Synthetic rows per dataset. Default: 200,000.")
@format_option
def dry_run_request(
    path: Path,
    profile: Path,
    assignments: Sequence[str],
    row_count: int | None,
    output_format: OutputFormat,
) -> None:
    """Run a request on local synthetic data. This spends nothing."""
    with connect(profile) as client, show_progress("Running on synthetic data"):
        dry_run = client.dry_run(path, parse_assignments(assignments, "--param"), row_count)
    print_dry_run(dry_run, output_format)


@command.command("submit")
@file_argument
@profile_option
@format_option
def submit_request(path: Path, profile: Path, output_format: OutputFormat) -> None:
    """Send a request to the data owners of its datasets."""
    _submit_and_print(lambda client: client.submit_request(path), profile, output_format)


@command.command("resubmit")
@request_id_argument
@profile_option
@format_option
def resubmit_request(request_id: str, profile: Path, output_format: OutputFormat) -> None:
    """Submit a request again, under the present SQL rules and schemas."""
    _submit_and_print(lambda client: client.resubmit_request(request_id), profile, output_format)


def _submit_and_print(
    submit: Callable[[Client], Request], profile: Path, output_format: OutputFormat
) -> None:
    with connect(profile) as client:
        with show_progress("Submitting the request"):
            request = submit(client)
        print_sql_warnings(client, request)
        print_author_warnings(client, request)
    print_request_state(request, output_format)
    if output_format == "table":
        print_collaborator_note(request)


@command.command("list")
@profile_option
@click.option("--state", type=click.Choice(get_args(RequestState)), help="Only in this state.")
@author_option
@click.option(
    "--search", metavar="TEXT", help="A part of the title, author, study or ethics reference."
)
@click.option("--inbox", is_flag=True, help="Only those that await your decision.")
@limit_option
@format_option
def list_requests(
    profile: Path,
    state: RequestState | None,
    author: str | None,
    search: str | None,
    inbox: bool,
    limit: int | None,
    output_format: OutputFormat,
) -> None:
    """List the requests that you may see, newest first."""
    limit = get_limit(limit, output_format)
    with connect(profile) as client, show_progress("Calling the hub"):
        if inbox:
            summaries = client.list_inbox(author=author, search=search)
            summaries = [item for item in summaries if state in (None, item.state)]
        else:
            filters = {"state": state, "author": author, "search": search}
            summaries = fetch_pages(
                client.list_requests, limit + 1, **filters, allow_omissions=note_omissions(client)
            )
    _print_summaries(summaries[:limit], output_format)
    note_truncation(summaries, limit)


def _print_summaries(summaries: list[RequestSummary], output_format: OutputFormat) -> None:
    rows = [msgspec.structs.asdict(summary) for summary in summaries]
    if output_format == "table":
        for row, summary in zip(rows, summaries, strict=True):
            row["approvals"] = f"{summary.approval_count}/{summary.dataset_count}"
            row["runs"] = f"{summary.run_count}/{summary.max_runs}" + " each" * summary.is_library
        decision_columns = ["decision"] if any(summary.decision for summary in summaries) else []
        columns = ["id", "state", *decision_columns, "approvals", "author", "epsilon", "runs"]
        print_rows(rows, [*columns, "submitted_at", "title"], output_format)
    else:
        print_rows(rows, RequestSummary.__struct_fields__, output_format)


@command.command("show")
@request_id_argument
@profile_option
@format_option
def show_request(request_id: str, profile: Path, output_format: OutputFormat) -> None:
    """Show a request's exact code, what it releases, its cost and its decisions."""
    with connect(profile) as client, show_progress("Calling the hub"):
        request = client.get_request(request_id)
        datasets, costs = client.list_datasets(request.datasets), client.list_run_costs(request.id)
    print_request(request, datasets, costs, client.group, output_format)


@command.command("diff")
@request_id_argument
@profile_option
@click.argument(
    "new_request_id",
    required=False,
    metavar="[NEW_REQUEST_ID]",
    help="The request to compare with.",
)
@format_option
def diff_request(
    request_id: str, profile: Path, new_request_id: str | None, output_format: OutputFormat
) -> None:
    """Show how a request differs from its author's earlier one, or how two requests differ."""
    with connect(profile) as client, show_progress("Calling the hub"):
        new = client.get_request(new_request_id or request_id)
        old = (
            client.get_request(request_id)
            if new_request_id
            else client.run_coroutine(find_earlier_request(client.asynchronous, new))
        )
    if old is None:
        raise NotFoundError(f"{new.author} has no earlier request that you may see")
    lines = diff_requests(old, new)
    if output_format == "json":
        print_json({"old_id": old.id, "new_id": new.id, "lines": lines})
    elif output_format == "csv":
        print_rows([{"line": line} for line in lines], ["line"], output_format)
    else:
        print_text("\n".join(lines) or "The requests do not differ.")


@command.command("wait")
@request_id_argument
@profile_option
@timeout_option
@format_option
def wait_for_request(
    request_id: str, profile: Path, timeout_seconds: float | None, output_format: OutputFormat
) -> None:
    """Wait until a request is decided. Fail unless it is integrated."""

    def report_request(request: Request) -> None:
        on_progress("Waiting for approvals", request.count_approvals(), len(request.datasets))

    with connect(profile) as client, show_progress("Calling the hub") as on_progress:
        request = client.wait_for_request(request_id, timeout_seconds, report_request)
    print_request_state(request, output_format)
    if request.state != "integrated":
        raise RiverbendError(f"request {request.id[:SHORT_ID_LENGTH]} is {request.state}")


@command.command("withdraw")
@request_id_argument
@profile_option
@format_option
def withdraw_request(request_id: str, profile: Path, output_format: OutputFormat) -> None:
    """Withdraw your own pending request."""
    with connect(profile) as client, show_progress("Calling the hub"):
        request = client.withdraw_request(request_id)
    print_request_state(request, output_format)


@command.command("approve")
@profile_option
@request_ids_argument
@all_option
@author_option
@yes_option
@format_option
def approve_requests(
    profile: Path,
    request_ids: Sequence[str],
    select_all: bool,
    author: str | None,
    is_confirmed: bool,
    output_format: OutputFormat,
) -> None:
    """Approve requests for your hospital's dataset."""
    with connect(profile) as client:
        selected = _select_requests(
            client, "Approve", request_ids, select_all, author, is_confirmed
        )
        _confirm_cost(client, selected, is_confirmed)
        _decide_requests(client, selected, "approve", "", select_all, output_format)


@command.command("reject")
@profile_option
@request_ids_argument
@reason_option
@all_option
@author_option
@yes_option
@format_option
def reject_requests(
    profile: Path,
    request_ids: Sequence[str],
    reason: str,
    select_all: bool,
    author: str | None,
    is_confirmed: bool,
    output_format: OutputFormat,
) -> None:
    """Reject requests. A rejection is final."""
    with connect(profile) as client:
        selected = _select_requests(client, "Reject", request_ids, select_all, author, is_confirmed)
        _decide_requests(client, selected, "reject", reason, select_all, output_format)


@command.command("revoke")
@click.argument(
    "request_ids",
    nargs=-1,
    required=True,
    metavar="REQUEST_ID...",
    help="Ids, or unique prefixes of them.",
)
@profile_option
@reason_option
@yes_option
@format_option
def revoke_requests(
    request_ids: Sequence[str],
    profile: Path,
    reason: str,
    is_confirmed: bool,
    output_format: OutputFormat,
) -> None:
    """Exclude your hospital's dataset from all further runs of requests."""
    with connect(profile) as client:
        if is_interactive() and not is_confirmed:
            _confirm_rejections(client, request_ids)
        _decide_requests(client, request_ids, "revoke", reason, False, output_format)


def _select_requests(
    client: Client,
    action: str,
    request_ids: Sequence[str],
    select_all: bool,
    author: str | None,
    is_confirmed: bool,
) -> Sequence[str]:
    """Return the ids to decide. A request that arrives after the confirmation is not among them."""
    if bool(request_ids) == select_all or (author and not select_all):
        raise InvalidRequestError("give either request ids, or --all with an optional --author")
    if request_ids:
        return request_ids
    with show_progress("Calling the hub"):
        summaries = client.list_inbox(author=author)
    for item in summaries:
        print_note(f"{item.id[:SHORT_ID_LENGTH]}  {item.author}  {escape_prose(item.title)}")
    if summaries:
        total_epsilon = sum(item.epsilon * item.max_runs for item in summaries)
        question = f"{action} these {len(summaries)}, which can spend epsilon {total_epsilon:f}?"
        if count := sum(item.is_library for item in summaries):
            question = f"Every researcher can spend that of {count} of them again. {question}"
        require_confirmation(question, is_confirmed)
    return [summary.id for summary in summaries]


def _fetch_requests(client: Client, request_ids: Sequence[str]) -> list[Request]:
    """Skip an invalid id, which the decision itself reports."""
    requests = []
    with show_progress("Calling the hub"):
        for request_id in request_ids:
            with contextlib.suppress(InvalidRequestError, NotFoundError, PermissionDeniedError):
                requests.append(client.get_request(request_id))
    return requests


def _confirm_cost(client: Client, request_ids: Sequence[str], is_confirmed: bool) -> None:
    """Print what an approval can cost. At a terminal, ask before one that can cost much."""
    requests = [item for item in _fetch_requests(client, request_ids) if item.state == "pending"]
    if not requests or client.role != "data_owner":
        return
    for request in requests:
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
    if is_interactive() and any(preview.needs_confirmation for preview in previews):
        require_confirmation("That is over a tenth of what is left. Approve?", is_confirmed)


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
    from riverbend.client.bulk_decisions import decide_requests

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

        outcomes = client.run_coroutine(
            decide_requests(client.asynchronous, request_ids, kind, reason, report_count)
        )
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
