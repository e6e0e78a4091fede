"""`riverbend run`: runs of integrated requests, and their results."""

import contextlib
import time
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path
from typing import TYPE_CHECKING

import click
import msgspec

from riverbend import connect
from riverbend.aggregator.combiner import Combiner
from riverbend.cli.command_group import CommandGroup
from riverbend.cli.model import print_fit
from riverbend.cli.options import (
    datasets_option,
    deadline_option,
    fetch_pages,
    format_option,
    get_limit,
    is_interactive,
    limit_option,
    min_contributors_option,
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
    print_csv,
    print_json,
    print_note,
    print_record,
    print_rows,
    print_text,
    show_progress,
)
from riverbend.cli.repetition import advise_idempotency_key, idempotency_key_option
from riverbend.cli.results import print_result
from riverbend.cli.sql_warnings import print_sql_warnings
from riverbend.client.repetition import report_lost_run
from riverbend.model.design import FIT_ID
from riverbend.protocol.ballots import encode_min_contributors
from riverbend.protocol.documents import has_unlisted_texts
from riverbend.protocol.hub_calls import FINAL_RUN_STATES
from riverbend.system.errors import InvalidRequestError, RiverbendError
from riverbend.system.text import parse_assignments
from riverbend.views.formatting import SHORT_ID_LENGTH, format_value
from riverbend.views.results import format_exclusions
from riverbend.views.terminal import format_blocks

# The client is imported after the combiner's child has been forked, so that their imports overlap.
if TYPE_CHECKING:
    from riverbend.client.models import Run
    from riverbend.client.result import Result
    from riverbend.client.synchronous import Client

command = CommandGroup()

run_id_argument = click.argument(
    "run_id", metavar="RUN_ID", help="An id, or a unique prefix of one."
)
wait_option = click.option(
    "--wait/--no-wait", default=True, help="Wait for the result and print it."
)
_MAX_NAMED_OWNERS = 3


@command.command("submit")
@request_id_argument
@profile_option
@parameters_option
@datasets_option
@click.option("--epsilon", metavar="EPSILON", help="Default: the request's.")
@click.option(
    "--margin",
    metavar="NUMBER",
    help="Pay the least for this 95% noise margin of each count and sum, or of the columns in "
    "NAME=NUMBER,...",
)
@click.option(
    "--relative-margin",
    metavar="SHARE",
    help="Probe, and refine until each number is within this share of itself, such as 0.1 or 10%.",
)
@deadline_option
@min_contributors_option
@idempotency_key_option
@click.option(
    "--reuse/--no-reuse",
    default=None,
    help="Take the free result of an identical run since the last import, or else the values that "
    "hospitals have released. Default: ask on a terminal, and reuse values of a shared request.",
)
@click.option(
    "--retry-excluded",
    is_flag=True,
    help="As --reuse, but repeat an incomplete run. Only its excluded hospitals are charged.",
)
@wait_option
@yes_option
@format_option
def submit_run(
    request_id: str,
    profile: Path,
    assignments: Sequence[str],
    datasets: Sequence[str],
    epsilon: str | None,
    margin: str | None,
    relative_margin: str | None,
    deadline_seconds: float,
    min_contributors: str | None,
    idempotency_key: str | None,
    reuse: bool | None,
    retry_excluded: bool,
    wait: bool,
    is_confirmed: bool,
    output_format: OutputFormat,
) -> None:
    """Run an integrated request. This spends epsilon of each dataset that contributes."""
    parameters, names = parse_assignments(assignments, "--param"), datasets or None
    if [epsilon, margin, relative_margin].count(None) < 2:
        raise InvalidRequestError("give only one of --epsilon, --margin and --relative-margin")
    if retry_excluded and reuse is False:
        raise InvalidRequestError("--retry-excluded reuses values, so it excludes --no-reuse")
    if retry_excluded and relative_margin is not None:
        raise InvalidRequestError(
            "--relative-margin chooses a new epsilon, which every hospital can be charged for; "
            "give --retry-excluded the --epsilon of the incomplete run instead"
        )
    reuse = retry_excluded or reuse
    encode_min_contributors(min_contributors)
    if relative_margin is not None and not wait:
        raise InvalidRequestError("--relative-margin reads each result, so it excludes --no-wait")
    with (
        _connect_for_result(profile) if wait else connect(profile) as client,
        contextlib.ExitStack() as stack,
    ):
        run = None
        with show_progress("Calling the hub"):
            request_id = client.resolve_id("request", request_id)
            if reuse is not False and relative_margin is None:
                run = client.find_earlier_run(
                    request_id, parameters, names, epsilon, margin=margin, _is_retry=retry_excluded
                )
            if retry_excluded and not run:
                _check_retry(client, request_id, parameters, names, idempotency_key)
            if retry_excluded and run and run.state == "incomplete":
                run = None
            if run and idempotency_key:
                if client.is_key_used(request_id, idempotency_key):
                    run = None
                elif reuse:
                    client.bind_key(idempotency_key, run, parameters, names)
        is_keyed = reuse is None and idempotency_key is not None
        if run is None or is_keyed or not _offer_earlier_run(run, reuse):
            if run and is_keyed:
                _note_earlier_run(run)
            elif run and is_interactive():
                # She has just declined the stored values.
                reuse = False
            _confirm_warnings(client, request_id, parameters, is_confirmed)
            key = stack.enter_context(advise_idempotency_key(idempotency_key))
            arguments = (request_id, parameters, names, epsilon, deadline_seconds, key)
            if relative_margin is not None:
                with _show_run_progress("Submitting the probe") as report_run:
                    result = client.execute_run(
                        *arguments,
                        relative_margin=relative_margin,
                        reuse=reuse,
                        min_contributors=min_contributors,
                        on_progress=report_run,
                        _is_key_new=idempotency_key is None,
                    )
                _print_outcome(result, output_format)
                return
            with show_progress("Submitting the run"):
                run = client.submit_run(
                    *arguments,
                    margin=margin,
                    reuse=reuse,
                    min_contributors=min_contributors,
                    _is_key_new=idempotency_key is None,
                )
            stack.enter_context(report_lost_run())
        elif run.state == "interrupted":
            with show_progress("Resuming the run"):
                run = client.resume_run(run.id)
        _print_started_run(client, run, wait, output_format)


def _check_retry(
    client: "Client",
    request_id: str,
    parameters: dict[str, str],
    datasets: Sequence[str] | None,
    idempotency_key: str | None,
) -> None:
    from riverbend.client.retries import refuse_unequal_retry

    if idempotency_key and client.is_key_used(request_id, idempotency_key):
        return
    runs = client.list_runs(request_id=request_id, allow_omissions=True)
    draft = client.get_request(request_id).document.draft
    remedy = "pass --reuse in place of --retry-excluded to pay for a new run"
    try:
        refuse_unequal_retry(runs, draft, parameters, datasets, remedy)
    except InvalidRequestError:
        if not idempotency_key or client.refuse_attempts(request_id, idempotency_key, datasets):
            raise


def _print_started_run(
    client: "Client", run: "Run", wait: bool, output_format: OutputFormat
) -> None:
    if wait:
        _print_outcome(_wait_for_final_result(client, run.id), output_format)
    else:
        print_record(_describe_run(run), output_format)


@contextlib.contextmanager
def _connect_for_result(profile: Path) -> Iterator["Client"]:
    """Return a client whose first result is combined by a child that imports NumPy meanwhile."""
    with contextlib.closing(Combiner()) as combiner:
        combiner.fork_child()
        with connect(profile) as client:
            client.asynchronous.combiner = combiner
            yield client


def _confirm_warnings(
    client: "Client", request_id: str, parameters: dict[str, str], is_confirmed: bool
) -> None:
    """The compiler's import doubles the command's time, so a script repeats no check."""
    request = client.get_request(request_id)
    has_new_texts = has_unlisted_texts(request.document.draft.statistic)
    if request.run_count and not is_interactive() and not has_new_texts:
        return
    has_warnings = print_sql_warnings(
        client, request, parameters if request.document.needs_run_check else None
    )
    if has_warnings and is_interactive():
        require_confirmation("Spend the budget on this run?", is_confirmed)


def _note_earlier_run(run: "Run") -> None:
    offer = "its stored result is free"
    if run.state == "interrupted":
        offer = "was interrupted. Resuming it charges only the hospitals that had not answered"
    print_note(
        f"Run {run.id[:SHORT_ID_LENGTH]} of {format_value(run.submitted_at)} asked the same "
        f"question, and {offer}."
    )
    if exclusions := run.get_exclusions():
        print_note(
            f"It excluded {format_exclusions(exclusions)}. A new run charges the other hospitals "
            "again, unless --dataset leaves them out or you pass --retry-excluded."
        )


def _offer_earlier_run(run: "Run", reuse: bool | None) -> bool:
    """Return whether the stored result of run is taken in place of a new run."""
    _note_earlier_run(run)
    if reuse is None and is_interactive():
        question = f"Use it, instead of spending epsilon {run.epsilon:f} again?"
        return click.confirm(question, default=True, err=True)
    if not reuse:
        print_note("Starting a new run. Pass --reuse to take the stored result instead.")
    return bool(reuse)


@command.command("wait")
@run_id_argument
@profile_option
@timeout_option
@click.option(
    "--provisional", is_flag=True, help="Stop waiting once only silent hospitals are missing."
)
@click.option(
    "--generation",
    type=click.IntRange(0, 2**62),
    metavar="NUMBER",
    help="Selects one result of a run that was resumed after the hub had lost its first.",
)
@format_option
def wait_for_run(
    run_id: str,
    profile: Path,
    timeout_seconds: float | None,
    provisional: bool,
    generation: int | None,
    output_format: OutputFormat,
) -> None:
    """Wait for a run's result and print it. This spends nothing."""
    with _connect_for_result(profile) as client:
        if provisional or generation is not None:
            result = wait_for_result(client, run_id, timeout_seconds, provisional, generation)
        else:
            result = _wait_for_final_result(client, run_id, timeout_seconds)
        _print_outcome(result, output_format)


@command.command("resume")
@run_id_argument
@profile_option
@wait_option
@format_option
def resume_run(run_id: str, profile: Path, wait: bool, output_format: OutputFormat) -> None:
    """Continue an interrupted run. No hospital is charged for it twice."""
    with _connect_for_result(profile) if wait else connect(profile) as client:
        with show_progress("Resuming the run"):
            run = client.resume_run(run_id)
        if wait and FIT_ID in run.parameters:
            wait_for_result(client, run.id)
            print_fit(client.get_fit(run.id), output_format)
        else:
            _print_started_run(client, run, wait, output_format)


@command.command("show")
@run_id_argument
@profile_option
@format_option
def show_run(run_id: str, profile: Path, output_format: OutputFormat) -> None:
    """Print a finished run's result, or an unfinished run's progress."""
    with _connect_for_result(profile) as client:
        with show_progress("Calling the hub"):
            run = client.get_run(run_id)
        if run.state in FINAL_RUN_STATES and FIT_ID in run.parameters:
            print_fit(client.get_fit(run.id), output_format)
        elif run.state in FINAL_RUN_STATES:
            print_result(wait_for_result(client, run.id), output_format)
        else:
            print_record(_describe_run(run), output_format)
            if run.state == "running" and (result := client.find_provisional_result(run.id)):
                print_note(format_blocks(result.list_blocks()))


@command.command("report")
@run_id_argument
@profile_option
@click.option("--output", "path", type=Path, metavar="FILE", help="Write HTML, with a chart.")
@format_option
def report_run(run_id: str, profile: Path, path: Path | None, output_format: OutputFormat) -> None:
    """Print a run's or a fit's figures, sources and methods paragraph. This spends nothing."""
    with connect(profile) as client, show_progress("Calling the hub"):
        report = client.build_report(run_id)
    if path:
        path.write_text(report.to_html(), encoding="utf-8")
    elif output_format == "json":
        print_json(report.to_dict())
    elif output_format == "csv":
        print_csv(report.hospitals, list(report.hospitals[0]))
    else:
        print_text(repr(report))


@command.command("list")
@profile_option
@click.option("--request", "request_id", metavar="REQUEST_ID", help="Only this request's.")
@limit_option
@format_option
def list_runs(
    profile: Path, request_id: str | None, limit: int | None, output_format: OutputFormat
) -> None:
    """List your runs, newest first."""
    from riverbend.client.models import Run

    limit = get_limit(limit, output_format)
    with connect(profile) as client, show_progress("Calling the hub"):
        runs = fetch_pages(
            client.list_runs,
            limit + 1,
            request_id=request_id,
            allow_omissions=note_omissions(client),
        )
    columns = ["id", "state", "submitted_at", "request_id", "epsilon", "title", "parameters"]
    if output_format == "csv":
        columns = [name for name in Run.__struct_fields__ if name != "owners"]
    print_rows([_describe_run(run) for run in runs[:limit]], columns, output_format)
    note_truncation(runs, limit)


@contextlib.contextmanager
def _show_run_progress(first_description: str) -> Iterator[Callable[["Run"], None]]:
    """Yield an on_progress that shows which hospitals a run waits for."""

    def report_run(run: "Run") -> None:
        awaited = run.list_awaited_owners()
        names = ", ".join(awaited) if len(awaited) <= _MAX_NAMED_OWNERS else "the hospitals"
        description = f"Run {run.id[:SHORT_ID_LENGTH]} is waiting for {names}"
        on_progress(description, len(run.owners) - len(awaited), len(run.owners))

    with show_progress(first_description) as on_progress:
        yield report_run


def wait_for_result(
    client: "Client",
    run_id: str,
    timeout_seconds: float | None = None,
    provisional: bool = False,
    generation: int | None = None,
) -> "Result":
    """Wait for a result, and show which hospitals it waits for."""
    try:
        with _show_run_progress(f"Waiting for run {run_id[:SHORT_ID_LENGTH]}") as report_run:
            return client.wait_for_result(
                run_id,
                timeout_seconds,
                provisional=provisional,
                generation=generation,
                on_progress=report_run,
            )
    except (KeyboardInterrupt, SystemExit):
        print_note(f"The run continues. To get its result: riverbend run wait {run_id}")
        raise


def _wait_for_final_result(
    client: "Client", run_id: str, timeout_seconds: float | None = None
) -> "Result":
    """Show a provisional result on standard error, so scripts get only the final one."""
    started_at = time.monotonic()
    result = wait_for_result(client, run_id, timeout_seconds, provisional=True)
    if not result.is_provisional:
        return result
    print_note(format_blocks(result.list_blocks()))
    if timeout_seconds is not None:
        timeout_seconds = max(round(started_at + timeout_seconds - time.monotonic(), 1), 0.1)
    return wait_for_result(client, run_id, timeout_seconds)


def _print_outcome(result: "Result", output_format: OutputFormat) -> None:
    print_result(result, output_format)
    if result.state == "failed":
        raise RiverbendError(f"no hospital contributed to run {result.run.id}")


def _describe_run(run: "Run") -> dict[str, object]:
    """Only a listed run has a title, and only a fetched one has its owners."""
    fields = msgspec.structs.asdict(run)
    del fields["owners" if run.title else "title"]
    return fields
