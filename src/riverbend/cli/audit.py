"""`riverbend audit`: what left a hospital, exports, and their offline verification."""

import functools
import shlex
from pathlib import Path

import click
import msgspec

from riverbend import connect
from riverbend.audit.export import export_ledger, export_result
from riverbend.audit.reports import LedgerReport, ResultReport
from riverbend.audit.verify import verify_export
from riverbend.cli.command_group import CommandGroup
from riverbend.cli.dataset import dataset_argument, resolve_dataset_name
from riverbend.cli.options import format_option, optional_profile_option, profile_option
from riverbend.cli.output import (
    OutputFormat,
    print_blocks,
    print_csv,
    print_json,
    print_note,
    print_record,
    print_table,
    print_text,
    show_progress,
)
from riverbend.cli.run import wait_for_result
from riverbend.system.configuration import Profile, load_config
from riverbend.system.errors import InvalidRequestError
from riverbend.views.formatting import SHORT_ID_LENGTH
from riverbend.views.results import describe_intervals, tabulate_estimates

command = CommandGroup()


@command.command("export")
@profile_option
@click.option(
    "--output",
    "-o",
    "path",
    type=Path,
    metavar="FILE",
    help="Default: HOSPITAL-ledger.jsonl or run-ID.jsonl.",
)
@click.option(
    "--run", "run_id", metavar="RUN_ID", help="Export this run's result, as a researcher."
)
@format_option
def export_file(
    profile: Path, path: Path | None, run_id: str | None, output_format: OutputFormat
) -> None:
    """Export your hospital's ledger, or a result with its signed partials."""
    with connect(profile) as client:
        if run_id:
            result = wait_for_result(client, run_id)
            path = path or Path(f"run-{result.run.id[:SHORT_ID_LENGTH]}.jsonl")
            kept_path = export_result(result, path)
        elif client.role == "researcher":
            raise InvalidRequestError("a researcher exports a result: pass --run RUN_ID")
        else:
            path = path or Path(f"{client.group}-ledger.jsonl")
            with show_progress("Reading the ledger") as on_progress:
                kept_path = export_ledger(client, path, functools.partial(on_progress, "Entries"))
    if kept_path:
        print_note(f"The earlier {path} is now {kept_path}.")
    if output_format == "table":
        print_text(f"Wrote {path}. Check it with: riverbend audit verify {shlex.quote(str(path))}")
    else:
        print_record({"path": str(path)}, output_format)


@command.command("verify")
@click.argument("path", type=Path, metavar="FILE", help="A ledger or result export.")
@click.option(
    "--ca-certificate",
    type=Path,
    metavar="FILE",
    help="The consortium's ca.pem. Default: the profile's.",
)
@optional_profile_option
@format_option
def verify_file(
    path: Path, ca_certificate: Path | None, profile: Path | None, output_format: OutputFormat
) -> None:
    """Verify an export offline. A failure names the entry, and the exit code is not 0."""
    if ca_certificate is None:
        if profile is None:
            raise InvalidRequestError("pass --ca-certificate, or a --profile that names it")
        ca_certificate = Path(load_config(profile, Profile).ca_certificate)
    with show_progress("Verifying") as on_progress:
        report = verify_export(path, ca_certificate, lambda *counts: on_progress("Bytes", *counts))
    if output_format != "table":
        print_record(msgspec.structs.asdict(report), output_format)
        return
    if isinstance(report, LedgerReport):
        _print_ledger_report(report)
    else:
        _print_result_report(report)
    for note in report.notes:
        print_text(f"Note: {note}")


@command.command("show")
@click.argument("position", type=int, metavar="POSITION", help="As in `dataset ledger`.")
@profile_option
@dataset_argument
@format_option
def show_release(
    position: int, profile: Path, name: str | None, output_format: OutputFormat
) -> None:
    """Show one debit, and each value that was released for it with its meaning."""
    with connect(profile) as client, show_progress("Reading the ledger"):
        release = client.get_release(resolve_dataset_name(client, name), position)
    fields = {"title": release.request.draft.title} | msgspec.structs.asdict(release.debit)
    if output_format == "json":
        print_json(fields | {"tables": release.tables})
        return
    if output_format == "table":
        del fields["partial"]
        print_record(fields, output_format)
    for index, rows in enumerate(release.sent_tables if output_format == "csv" else release.tables):
        if index or output_format == "table":
            print_text()
        (print_csv if output_format == "csv" else print_table)(rows, list(rows[0]))
    if not release.tables:
        print_note(f"The debit is {release.debit.state}, and the ledger has no values for it.")


def _print_fields(report: msgspec.Struct, *omitted_names: str) -> None:
    fields = msgspec.structs.asdict(report)
    print_record({name: fields[name] for name in fields if name not in omitted_names}, "table")
    print_text()


def _print_ledger_report(report: LedgerReport) -> None:
    _print_fields(report, "budgets", "notes")
    rows = [msgspec.structs.asdict(budget) for budget in report.budgets]
    amounts = ["limit", "spent", "held", "reserved", "unresolved", "remaining"]
    print_table(rows, ["dataset", "year", "accountant", *amounts])
    exception = " The notes list the exceptions." if report.notes else ""
    print_text(
        "\nVerified: the chain is whole, each released partial has one debit and an earlier "
        f"integration with every approval, and no budget was exceeded.{exception}"
    )


def _print_result_report(report: ResultReport) -> None:
    _print_fields(report, "columns", "rows", "intervals", "noise_intervals", "notes")
    intervals = report.noise_intervals, report.intervals
    table = tabulate_estimates(report.columns, report.rows, *intervals)
    print_blocks([table, describe_intervals(*intervals)])
    print_text("\nVerified: the rows are what the contributors' signed partials combine to.")
