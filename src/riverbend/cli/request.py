"""`riverbend request`: checking, submitting, reading and commenting on requests."""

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
    note_omissions,
    note_truncation,
    parameters_option,
    profile_option,
    request_id_argument,
    timeout_option,
)
from riverbend.cli.output import (
    OutputFormat,
    print_json,
    print_record,
    print_rows,
    print_text,
    show_progress,
)
from riverbend.cli.request_decisions import DECISION_COMMANDS, author_option, study_option
from riverbend.cli.request_views import (
    print_check,
    print_collaborator_note,
    print_dry_run,
    print_request,
    print_request_state,
)
from riverbend.cli.sql_warnings import print_author_warnings, print_sql_warnings
from riverbend.client.models import Request, RequestSummary
from riverbend.client.request_text import diff_requests, find_earlier_request
from riverbend.client.synchronous import Client
from riverbend.protocol.hub_calls import RequestState
from riverbend.system.errors import (
    NotFoundError,
    RiverbendError,
)
from riverbend.system.text import parse_assignments
from riverbend.views.formatting import SHORT_ID_LENGTH

command = CommandGroup()
for decision_command in DECISION_COMMANDS:
    command.add_command(decision_command)

file_argument = click.argument("path", type=Path, metavar="FILE", help="A request file.")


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
@study_option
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
    study: str | None,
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
            summaries = [item for item in summaries if study in (None, item.study)]
        else:
            filters = {"state": state, "author": author, "search": search, "study": study}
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
    """Show a request's exact code, what it releases, its cost, decisions and comments."""
    with connect(profile) as client:
        with show_progress("Calling the hub"):
            request = client.get_request(request_id)
        print_request(client, request, output_format)


@command.command("comment")
@request_id_argument
@click.argument("text", help="At most 2,000 characters. Write nothing about a patient.")
@profile_option
@format_option
def add_comment(request_id: str, text: str, profile: Path, output_format: OutputFormat) -> None:
    """Ask or answer a question about a request. This decides nothing."""
    with connect(profile) as client, show_progress("Waiting for the hub and a hospital"):
        comment = client.add_comment(request_id, text)
    if output_format == "table":
        print_text(f"Your comment on request {comment.request_id[:SHORT_ID_LENGTH]} is saved.")
    else:
        print_record(msgspec.structs.asdict(comment), output_format)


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
