"""`riverbend run`: runs of integrated requests, and their results."""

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
    fetch_pages,
    get_limit,
    is_interactive,
    note_truncation,
    parse_assignments,
)
from riverbend.cli.output import (
    OutputFormat,
    print_note,
    print_record,
    print_rows,
    show_progress,
)
from riverbend.cli.results import print_result
from riverbend.client.formatting import SHORT_ID_LENGTH, format_value
from riverbend.client.models import Run
from riverbend.client.researcher import DEFAULT_DEADLINE_SECONDS
from riverbend.client.result import Result
from riverbend.client.synchronous import Client
from riverbend.protocol.errors import RiverbendError
from riverbend.protocol.hub_calls import FINAL_RUN_STATES

app = typer.Typer()

RunIdArgument = Annotated[
    str, typer.Argument(metavar="RUN_ID", help="An id, or a unique prefix of one.")
]
_MAX_NAMED_OWNERS = 3


@app.command("submit")
def submit_run(
    request_id: RequestIdArgument,
    profile: ProfileOption,
    assignments: ParametersOption = None,
    datasets: Annotated[
        list[str] | None,
        typer.Option(
            "--dataset", metavar="NAME", help="Repeatable. Default: all of the request's."
        ),
    ] = None,
    epsilon: Annotated[
        str | None, typer.Option("--epsilon", metavar="EPSILON", help="Default: the request's.")
    ] = None,
    deadline_seconds: Annotated[
        float,
        typer.Option("--deadline", metavar="SECONDS", help="A later hospital is excluded."),
    ] = DEFAULT_DEADLINE_SECONDS,
    idempotency_key: Annotated[
        str | None,
        typer.Option(metavar="KEY", help="Repeating a command with the same key costs nothing."),
    ] = None,
    reuse: Annotated[
        bool | None,
        typer.Option(
            "--reuse/--no-reuse",
            help="Take the free result of an identical earlier run. Default: ask on a terminal, "
            "and otherwise run again.",
        ),
    ] = None,
    wait: Annotated[bool, typer.Option(help="Wait for the result and print it.")] = True,
    output_format: FormatOption = "table",
) -> None:
    """Run an integrated request. This spends epsilon of each dataset that contributes."""
    parameters = parse_assignments(assignments, "--param")
    with connect(profile) as client:
        run = None
        with show_progress("Calling the hub"):
            request_id = client.resolve_id("request", request_id)
            if reuse or (reuse is None and idempotency_key is None):
                run = client.find_earlier_run(request_id, parameters, datasets, epsilon)
        if run is None or not _offer_earlier_run(run, reuse):
            with show_progress("Submitting the run"):
                run = client.submit_run(
                    request_id, parameters, datasets, epsilon, deadline_seconds, idempotency_key
                )
        if wait:
            _print_outcome(wait_for_result(client, run.id), output_format)
        else:
            print_record(_describe_run(run), output_format)


def _offer_earlier_run(run: Run, reuse: bool | None) -> bool:
    """Return whether the stored result of run is taken in place of a new run."""
    print_note(
        f"Run {run.id[:SHORT_ID_LENGTH]} of {format_value(run.submitted_at)} asked the same "
        "question, and its stored result is free."
    )
    if reuse is None and is_interactive():
        question = f"Use it, instead of spending epsilon {run.epsilon:f} again?"
        return typer.confirm(question, default=True, err=True)
    if not reuse:
        print_note("Starting a new run. Pass --reuse to take the stored result instead.")
    return bool(reuse)


@app.command("wait")
def wait_for_run(
    run_id: RunIdArgument,
    profile: ProfileOption,
    timeout_seconds: TimeoutOption = None,
    provisional: Annotated[
        bool,
        typer.Option("--provisional", help="Do not wait for a hospital that is still delivering."),
    ] = False,
    output_format: FormatOption = "table",
) -> None:
    """Wait for a run's result and print it. This spends nothing."""
    with connect(profile) as client:
        _print_outcome(wait_for_result(client, run_id, timeout_seconds, provisional), output_format)


@app.command("show")
def show_run(
    run_id: RunIdArgument, profile: ProfileOption, output_format: FormatOption = "table"
) -> None:
    """Print a finished run's result, or an unfinished run's progress."""
    with connect(profile) as client:
        with show_progress("Calling the hub"):
            run = client.get_run(run_id)
        if run.state in FINAL_RUN_STATES:
            print_result(wait_for_result(client, run.id), output_format)
        else:
            print_record(_describe_run(run), output_format)


@app.command("list")
def list_runs(
    profile: ProfileOption,
    request_id: Annotated[
        str | None, typer.Option("--request", metavar="REQUEST_ID", help="Only this request's.")
    ] = None,
    limit: LimitOption = None,
    output_format: FormatOption = "table",
) -> None:
    """List your runs, newest first."""
    limit = get_limit(limit, output_format)
    with connect(profile) as client, show_progress("Calling the hub"):
        runs = fetch_pages(client.list_runs, limit + 1, request_id=request_id)
    columns = ["id", "state", "submitted_at", "request_id", "epsilon", "title", "parameters"]
    if output_format == "csv":
        columns = [name for name in Run.__struct_fields__ if name != "owners"]
    print_rows([_describe_run(run) for run in runs[:limit]], columns, output_format)
    note_truncation(runs, limit)


def wait_for_result(
    client: Client, run_id: str, timeout_seconds: float | None = None, provisional: bool = False
) -> Result:
    """Wait for a result, and show which hospitals it waits for."""

    def report_run(run: Run) -> None:
        awaited = run.list_awaited_owners()
        names = ", ".join(awaited) if len(awaited) <= _MAX_NAMED_OWNERS else "the hospitals"
        description = f"Run {run.id[:SHORT_ID_LENGTH]} is waiting for {names}"
        on_progress(description, len(run.owners) - len(awaited), len(run.owners))

    try:
        with show_progress(f"Waiting for run {run_id[:SHORT_ID_LENGTH]}") as on_progress:
            return client.wait_for_result(
                run_id, timeout_seconds, provisional=provisional, on_progress=report_run
            )
    except KeyboardInterrupt:
        print_note(f"The run continues. To get its result: riverbend run wait {run_id}")
        raise


def _print_outcome(result: Result, output_format: OutputFormat) -> None:
    print_result(result, output_format)
    if result.state == "failed":
        raise RiverbendError(f"no hospital contributed to run {result.run.id}; nothing was spent")


def _describe_run(run: Run) -> dict[str, object]:
    """Only a listed run has a title, and only a fetched one has its owners."""
    fields = msgspec.structs.asdict(run)
    del fields["owners" if run.title else "title"]
    return fields
