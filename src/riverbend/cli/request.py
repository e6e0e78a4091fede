"""`riverbend request`: checking, submitting, reviewing and deciding requests."""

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
    limit_option,
    note_truncation,
    parameters_option,
    parse_assignments,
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
from riverbend.client.models import Request, RequestSummary
from riverbend.client.request_text import diff_requests, find_earlier_request
from riverbend.client.synchronous import Client
from riverbend.protocol.hub_calls import MAX_PAGE_SIZE, DecisionState, RequestState
from riverbend.system.errors import (
    InvalidRequestError,
    NotFoundError,
    RiverbendError,
    UnavailableError,
)
from riverbend.system.text import escape_for_terminal
from riverbend.views.formatting import SHORT_ID_LENGTH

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
    with connect(profile) as client, show_progress("Submitting the request"):
        request = client.submit_request(path)
    print_request_state(request, output_format)
    if output_format == "table":
        print_collaborator_note(request)


@command.command("list")
@profile_option
@click.option("--state", type=click.Choice(get_args(RequestState)), help="Only in this state.")
@author_option
@click.option("--inbox", is_flag=True, help="Only those that await your decision.")
@limit_option
@format_option
def list_requests(
    profile: Path,
    state: RequestState | None,
    author: str | None,
    inbox: bool,
    limit: int | None,
    output_format: OutputFormat,
) -> None:
    """List the requests that you may see, newest first."""
    limit = get_limit(limit, output_format)
    decision: DecisionState | None = "pending" if inbox else None
    state = state or ("pending" if inbox else None)
    with connect(profile) as client, show_progress("Calling the hub"):
        summaries = fetch_pages(
            client.list_requests, limit + 1, state=state, author=author, decision=decision
        )
    _print_summaries(summaries[:limit], output_format)
    note_truncation(summaries, limit)


def _print_summaries(summaries: list[RequestSummary], output_format: OutputFormat) -> None:
    rows = [msgspec.structs.asdict(summary) for summary in summaries]
    if output_format == "table":
        for row, summary in zip(rows, summaries, strict=True):
            row["approvals"] = f"{summary.approval_count}/{summary.dataset_count}"
            row["runs"] = f"{summary.run_count}/{summary.max_runs}"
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
        datasets = client.list_datasets(request.datasets)
    print_request(request, datasets, output_format)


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
        _decide_requests(selected, client.approve_request, select_all, output_format)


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
        _decide_requests(
            selected, lambda item: client.reject_request(item, reason), select_all, output_format
        )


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
@format_option
def revoke_requests(
    request_ids: Sequence[str], profile: Path, reason: str, output_format: OutputFormat
) -> None:
    """Exclude your hospital's dataset from all further runs of requests."""
    with connect(profile) as client:
        _decide_requests(
            request_ids, lambda item: client.revoke_request(item, reason), False, output_format
        )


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
        summaries = client.list_requests(
            state="pending", decision="pending", author=author, limit=MAX_PAGE_SIZE
        )
    for item in summaries:
        print_note(f"{item.id[:SHORT_ID_LENGTH]}  {item.author}  {escape_for_terminal(item.title)}")
    if summaries:
        total_epsilon = sum(item.epsilon * item.max_runs for item in summaries)
        question = f"{action} these {len(summaries)}, which can spend epsilon {total_epsilon:f}?"
        require_confirmation(question, is_confirmed)
    return [summary.id for summary in summaries]


def _decide_requests(
    request_ids: Sequence[str],
    decide_request: Callable[[str], Request],
    is_bulk: bool,
    output_format: OutputFormat,
) -> None:
    """Decide each request. One failure does not keep the others from being decided."""
    if len(request_ids) == 1 and not is_bulk:
        with show_progress("Waiting for the hospital and the hub"):
            request = decide_request(request_ids[0])
        print_request_state(request, output_format)
        return
    rows, errors = [], {}
    with show_progress("Deciding requests") as on_progress:
        for index, request_id in enumerate(request_ids):
            on_progress("Deciding requests", index, len(request_ids))
            try:
                rows.append(describe_request(decide_request(request_id)))
            except RiverbendError as error:
                errors[request_id] = error
                if isinstance(error, UnavailableError):
                    break
    print_rows(rows, ["id", "state", "author", "title"], output_format)
    for request_id, failure in errors.items():
        print_note(f"{request_id[:SHORT_ID_LENGTH]}: {failure}")
    if errors:
        undecided_count = len(request_ids) - len(rows)
        error_type = type(list(errors.values())[-1])
        raise error_type(f"{undecided_count} of {len(request_ids)} decisions did not succeed")
