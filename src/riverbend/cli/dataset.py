"""`riverbend dataset`: schemas, imports, budgets, ledgers and policies."""

from collections.abc import Sequence
from pathlib import Path
from typing import Literal, get_args

import click
import msgspec

from riverbend import connect
from riverbend.cli.command_group import CommandGroup
from riverbend.cli.dataset_exclusions import exclude_patients
from riverbend.cli.dataset_import import import_dataset
from riverbend.cli.options import (
    format_option,
    get_limit,
    limit_option,
    note_truncation,
    profile_option,
)
from riverbend.cli.output import OutputFormat, print_note, print_record, print_rows, show_progress
from riverbend.client.forecasts import describe_forecast, get_utc_date
from riverbend.client.models import Dataset, Debit
from riverbend.client.synchronous import Client
from riverbend.privacy.accountant import Accountant
from riverbend.protocol.budgets import PRESETS
from riverbend.system.errors import InvalidRequestError, NotFoundError
from riverbend.system.text import format_count, parse_assignments, quote_value
from riverbend.views.schemas import list_table_names, tabulate_columns

command = CommandGroup()

dataset_argument = click.argument(
    "name",
    required=False,
    metavar="[DATASET]",
    help="Such as hospital-01/visits. Default: your hospital's only one.",
)
_MAX_TABLE_VALUES = 6


@command.command("list")
@profile_option
@format_option
def list_datasets(profile: Path, output_format: OutputFormat) -> None:
    """List every dataset with the budget that its hospital last reported."""
    with connect(profile) as client, show_progress("Calling the hub"):
        datasets = client.list_datasets()
    rows = []
    for dataset in datasets:
        tables = ", ".join(list_table_names(dataset.schema))
        row = {"name": dataset.name, "owner": dataset.owner, "table": tables}
        budget = dataset.budget.get_displayed_fields()
        del budget["dataset"]
        schema = (
            {"columns": tabulate_columns(dataset.schema).rows} if output_format == "json" else {}
        )
        rows.append(row | budget | {"data_date": dataset.data_date} | schema)
    columns = ["name", "table", "year", "accountant", "limit", "spent", "remaining"]
    columns += ["data_date"] if any(dataset.data_date for dataset in datasets) else []
    print_rows(rows, columns, output_format)


@command.command("schema")
@profile_option
@dataset_argument
@format_option
def show_schema(profile: Path, name: str | None, output_format: OutputFormat) -> None:
    """List a dataset's columns with their types and public domains."""
    with connect(profile) as client, show_progress("Calling the hub"):
        dataset = _find_dataset(client, resolve_dataset_name(client, name))
    print_rows(*tabulate_columns(dataset.schema), output_format)


command.add_command(import_dataset)
command.add_command(exclude_patients)


@command.command("confirm")
@profile_option
@dataset_argument
def confirm_dataset(profile: Path, name: str | None) -> None:
    """Declare that an earlier release imported a dataset correctly.

    Import it again instead if it has text identifiers of different lengths, such as V9 and V10, or
    if the changelog lists its files among those that 0.1 and 0.2 misread.
    """
    with connect(profile) as client, show_progress("Calling the hospital"):
        name = resolve_dataset_name(client, name)
        has_confirmed = client.confirm_dataset(name)
    print_note(f"Runs now use {name}." if has_confirmed else f"{name} needs no confirmation.")


@command.command("snapshots")
@profile_option
@format_option
def list_snapshots(profile: Path, output_format: OutputFormat) -> None:
    """List each replica's snapshots, and when replaced ones are deleted."""
    with connect(profile) as client, show_progress("Calling the replicas"):
        copies = client.list_snapshots()
    rows = [msgspec.structs.asdict(item) for item in copies]
    if output_format == "table":
        for row in rows:
            row["snapshot_id"] = row["snapshot_id"] and row["snapshot_id"][:12]
    print_rows(rows, ["replica", "snapshot_id", "state", "datasets", "deletes_at"], output_format)


@command.command("budget")
@profile_option
@dataset_argument
@click.option("--year", type=click.IntRange(min=1), help="Default: the open year.")
@click.option(
    "--by",
    "scope",
    type=click.Choice(["day", "researcher", "request"]),
    help="Break the spending down.",
)
@format_option
def show_budget(
    profile: Path,
    name: str | None,
    year: int | None,
    scope: Literal["day", "researcher", "request"] | None,
    output_format: OutputFormat,
) -> None:
    """Show a dataset's budget, and what was spent of it."""
    with connect(profile) as client, show_progress("Reading the budget"):
        name = resolve_dataset_name(client, name)
        if scope:
            totals = getattr(client.get_spending(name, year), f"by_{scope}")
        elif client.role in ("researcher", "admin") and year is None:
            budget = _find_dataset(client, name).budget
        else:
            spending = client.get_spending(name, year, omits_requests=True)
            budget = spending.budget
    if scope:
        column = "request_id" if scope == "request" else scope
        rows = [{column: key, "spent": total} for key, total in totals.items()]
        print_rows(rows, [column, "spent"], output_format)
        return
    print_record(budget.get_displayed_fields(), output_format)
    if client.role in ("researcher", "admin"):
        print_note("This is what the hospital last reported to the hub.")
        return
    if budget.paced_share:
        print_note(describe_forecast(spending, get_utc_date()))
    if count := spending.reuse_count:
        print_note(f"Reuse has saved {spending.saved_by_reuse:f} in {format_count(count, 'run')}.")


@command.command("ledger")
@profile_option
@dataset_argument
@click.option("--researcher", metavar="NAME", help="Only this researcher's debits.")
@click.option("--request", "request_id", metavar="REQUEST_ID", help="Only this request's.")
@limit_option
@format_option
def list_debits(
    profile: Path,
    name: str | None,
    researcher: str | None,
    request_id: str | None,
    limit: int | None,
    output_format: OutputFormat,
) -> None:
    """List a dataset's debits in ledger order, each with the values that were released."""
    limit = get_limit(limit, output_format)
    with connect(profile) as client, show_progress("Reading the ledger"):
        debits = client.list_debits(
            resolve_dataset_name(client, name),
            researcher=researcher,
            request_id=request_id,
            limit=limit + 1,
        )
    rows = [msgspec.structs.asdict(debit) for debit in debits[-limit:]]
    if output_format == "table":
        for row in rows:
            if (value_count := len(row["partial"] or ())) > _MAX_TABLE_VALUES:
                row["partial"] = [*row["partial"][:_MAX_TABLE_VALUES], f"... ({value_count:,})"]
        columns = ["position", "recorded_at", "run_id", "request_id", "researcher", "epsilon"]
        if any(row["charge"] != row["epsilon"] for row in rows):
            columns.append("charge")
        print_rows(rows, [*columns, "state", "partial"], output_format)
    else:
        print_rows(rows, Debit.__struct_fields__, output_format)
    note_truncation(debits, limit)


@command.command("policy")
@profile_option
@dataset_argument
@click.option("--budget", metavar="EPSILON", help="Per year; at least what is spent.")
@click.option(
    "--accountant",
    type=click.Choice(get_args(Accountant)),
    help="After a year's first debit, it can move to zcdp but not back.",
)
@click.option(
    "--escrow-allowance",
    metavar="EPSILON",
    help="The most epsilon in flight to the hub, at least a hundredth of the budget. "
    '"default" is a twentieth.',
)
@click.option("--request-cap", metavar="EPSILON", help='A cap per year, or "default" for none.')
@click.option("--researcher-cap", metavar="EPSILON", help='A cap per year, or "default" for none.')
@click.option(
    "--library-cap",
    metavar="EPSILON",
    help='Per researcher, for requests open to all. "default" is a twentieth of the budget.',
)
@click.option(
    "--named-cap",
    "assignments",
    multiple=True,
    metavar="RESEARCHER=EPSILON",
    help='Repeatable. Replaces --researcher-cap for one researcher; "default" removes it.',
)
@click.option(
    "--paced-share",
    metavar="SHARE",
    help="From 0 to 1. This share of what remains unlocks day by day, for paced requests.",
)
@click.option(
    "--preset",
    type=click.Choice(list(PRESETS)),
    help="The zcdp accountant and a paced share of 0.7. Other options take precedence.",
)
@format_option
def set_policy(
    profile: Path,
    name: str | None,
    budget: str | None,
    accountant: Accountant | None,
    escrow_allowance: str | None,
    request_cap: str | None,
    researcher_cap: str | None,
    library_cap: str | None,
    assignments: Sequence[str],
    paced_share: str | None,
    preset: str | None,
    output_format: OutputFormat,
) -> None:
    """Change a dataset's policy. Without options, show it."""
    named_caps = parse_assignments(assignments, "--named-cap")
    fields = {
        "budget": budget,
        "escrow_allowance": escrow_allowance,
        "request_cap": request_cap,
        "researcher_cap": researcher_cap,
        "library_cap": library_cap,
        "paced_share": paced_share,
        "preset": preset,
    }
    with connect(profile) as client, show_progress("Calling the hospital"):
        name = resolve_dataset_name(client, name)
        if accountant or named_caps or any(value is not None for value in fields.values()):
            status = client.set_policy(name, accountant=accountant, named_caps=named_caps, **fields)
        else:
            status = client.get_budget(name)
    print_record(status.get_displayed_fields(), output_format)


@command.command("confirm-budget")
@profile_option
@dataset_argument
@click.option(
    "--remaining", metavar="EPSILON", required=True, help="At most what the ledger shows."
)
@format_option
def confirm_budget(
    profile: Path, name: str | None, remaining: str, output_format: OutputFormat
) -> None:
    """State what remains of a budget, after both the hospital and the hub lost records."""
    with connect(profile) as client, show_progress("Calling the hospital"):
        status = client.confirm_budget(resolve_dataset_name(client, name), remaining)
    print_record(status.get_displayed_fields(), output_format)


@command.command("open-year")
@profile_option
@click.argument("year", type=int)
def open_year(profile: Path, year: int) -> None:
    """Open the budget year that the clocks show, after a long downtime."""
    with connect(profile) as client, show_progress("Calling the hospital"):
        client.open_year(year)
    click.echo(f"Opened the budget year {year}.")


def resolve_dataset_name(client: Client, name: str | None) -> str:
    """Return name, or else the only dataset that the profile may act for."""
    if name:
        return name
    is_staff = bool(client.asynchronous.profile.owner_addresses)
    names = [budget.dataset for budget in client.list_budgets()] if is_staff else []
    if len(names) != 1:
        raise InvalidRequestError(
            f"name a dataset: {client.group} has {', '.join(names) or 'none of its own'}"
        )
    return names[0]


def _find_dataset(client: Client, name: str) -> Dataset:
    datasets = client.list_datasets([name])
    if not datasets:
        raise NotFoundError(f"unknown dataset {quote_value(name)}; see `riverbend dataset list`")
    return datasets[0]
