"""`riverbend request`: checking, submitting, reviewing and deciding requests."""

from collections.abc import Callable
from pathlib import Path
from typing import Annotated

import msgspec
import typer

from riverbend import connect
from riverbend.cli.options import (
    FormatOption,
    LimitOption,
    ParametersOption,
    ProfileOption,
    RequestIdArgument,
    TimeoutOption,
    YesOption,
    fetch_pages,
    get_limit,
    note_truncation,
    parse_assignments,
    require_confirmation,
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
    print_dry_run,
    print_request,
    print_request_state,
)
from riverbend.client.formatting import SHORT_ID_LENGTH
from riverbend.client.models import Request, RequestSummary
from riverbend.client.request_text import diff_requests, find_earlier_request
from riverbend.client.synchronous import Client
from riverbend.protocol.errors import (
    InvalidRequestError,
    NotFoundError,
    RiverbendError,
    UnavailableError,
)
from riverbend.protocol.hub_calls import MAX_PAGE_SIZE, DecisionState, RequestState
from riverbend.protocol.text import escape_for_terminal

app = typer.Typer()

FileArgument = Annotated[Path, typer.Argument(metavar="FILE", help="A request file.")]
RequestIdsArgument = Annotated[
    list[str] | None,
    typer.Argument(metavar="REQUEST_ID", help="Ids, or unique prefixes of them."),
]
AuthorOption = Annotated[
    str | None, typer.Option("--author", metavar="NAME", help="Only this researcher's requests.")
]
AllOption = Annotated[bool, typer.Option("--all", help="Every request that awaits your decision.")]
ReasonOption = Annotated[str, typer.Option("--reason", help="Shown to the request's author.")]


@app.command("check")
def check_request(
    path: FileArgument, profile: ProfileOption, output_format: FormatOption = "table"
) -> None:
    """Show a request's cost and expected error. This spends nothing."""
    with connect(profile) as client, show_progress("Checking the request"):
        check = client.check_request(path)
        datasets = client.list_datasets(check.datasets)
    print_check(check, datasets, output_format)


@app.command("dry-run")
def dry_run_request(
    path: FileArgument,
    profile: ProfileOption,
    assignments: ParametersOption = None,
    row_count: Annotated[
        int | None, typer.Option("--rows", help="Synthetic rows per dataset. Default: 200,000.")
    ] = None,
    output_format: FormatOption = "table",
) -> None:
    """Run a request on local synthetic data. This spends nothing."""
    with connect(profile) as client, show_progress("Running on synthetic data"):
        dry_run = client.dry_run(path, parse_assignments(assignments, "--param"), row_count)
    print_dry_run(dry_run, output_format)


@app.command("submit")
def submit_request(
    path: FileArgument, profile: ProfileOption, output_format: FormatOption = "table"
) -> None:
    """Send a request to the data owners of its datasets."""
    with connect(profile) as client, show_progress("Submitting the request"):
        request = client.submit_request(path)
    print_request_state(request, output_format)


@app.command("list")
def list_requests(
    profile: ProfileOption,
    state: Annotated[RequestState | None, typer.Option(help="Only in this state.")] = None,
    author: AuthorOption = None,
    inbox: Annotated[
        bool, typer.Option("--inbox", help="Only those that await your decision.")
    ] = False,
    limit: LimitOption = None,
    output_format: FormatOption = "table",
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


@app.command("show")
def show_request(
    request_id: RequestIdArgument, profile: ProfileOption, output_format: FormatOption = "table"
) -> None:
    """Show a request's exact code, what it releases, its cost and its decisions."""
    with connect(profile) as client, show_progress("Calling the hub"):
        request = client.get_request(request_id)
        datasets = client.list_datasets(request.datasets)
    print_request(request, datasets, output_format)


@app.command("diff")
def diff_request(
    request_id: RequestIdArgument,
    profile: ProfileOption,
    new_request_id: Annotated[
        str | None, typer.Argument(metavar="NEW_REQUEST_ID", help="The request to compare with.")
    ] = None,
    output_format: FormatOption = "table",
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


@app.command("wait")
def wait_for_request(
    request_id: RequestIdArgument,
    profile: ProfileOption,
    timeout_seconds: TimeoutOption = None,
    output_format: FormatOption = "table",
) -> None:
    """Wait until a request is decided. Fail unless it is integrated."""

    def report_request(request: Request) -> None:
        on_progress("Waiting for approvals", request.count_approvals(), len(request.datasets))

    with connect(profile) as client, show_progress("Calling the hub") as on_progress:
        request = client.wait_for_request(request_id, timeout_seconds, report_request)
    print_request_state(request, output_format)
    if request.state != "integrated":
        raise RiverbendError(f"request {request.id[:SHORT_ID_LENGTH]} is {request.state}")


@app.command("withdraw")
def withdraw_request(
    request_id: RequestIdArgument, profile: ProfileOption, output_format: FormatOption = "table"
) -> None:
    """Withdraw your own pending request."""
    with connect(profile) as client, show_progress("Calling the hub"):
        request = client.withdraw_request(request_id)
    print_request_state(request, output_format)


@app.command("approve")
def approve_requests(
    profile: ProfileOption,
    request_ids: RequestIdsArgument = None,
    select_all: AllOption = False,
    author: AuthorOption = None,
    is_confirmed: YesOption = False,
    output_format: FormatOption = "table",
) -> None:
    """Approve requests for your hospital's dataset."""
    with connect(profile) as client:
        selected = _select_requests(
            client, "Approve", request_ids, select_all, author, is_confirmed
        )
        _decide_requests(selected, client.approve_request, select_all, output_format)


@app.command("reject")
def reject_requests(
    profile: ProfileOption,
    request_ids: RequestIdsArgument = None,
    reason: ReasonOption = "",
    select_all: AllOption = False,
    author: AuthorOption = None,
    is_confirmed: YesOption = False,
    output_format: FormatOption = "table",
) -> None:
    """Reject requests. A rejection is final."""
    with connect(profile) as client:
        selected = _select_requests(client, "Reject", request_ids, select_all, author, is_confirmed)
        _decide_requests(
            selected, lambda item: client.reject_request(item, reason), select_all, output_format
        )


@app.command("revoke")
def revoke_requests(
    request_ids: RequestIdsArgument,
    profile: ProfileOption,
    reason: ReasonOption = "",
    output_format: FormatOption = "table",
) -> None:
    """Exclude your hospital's dataset from all further runs of requests."""
    with connect(profile) as client:
        _decide_requests(
            request_ids or [],
            lambda item: client.revoke_request(item, reason),
            False,
            output_format,
        )


def _select_requests(
    client: Client,
    action: str,
    request_ids: list[str] | None,
    select_all: bool,
    author: str | None,
    is_confirmed: bool,
) -> list[str]:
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
    request_ids: list[str],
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
