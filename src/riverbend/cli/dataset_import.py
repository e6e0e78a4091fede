"""`riverbend dataset import`: from a hospital's files or database to a published snapshot."""

import contextlib
import functools
import tempfile
from collections.abc import Sequence
from pathlib import Path
from typing import TYPE_CHECKING, Any, Literal

import click
import msgspec
from click.core import ParameterSource

from riverbend import connect
from riverbend.cli.command_group import Command
from riverbend.cli.options import (
    format_option,
    mapping_option,
    optional_profile_option,
)
from riverbend.cli.output import OutputFormat, print_note, print_record, print_text, show_progress
from riverbend.client.data_dates import parse_data_through
from riverbend.client.synchronous import Client
from riverbend.model.epsilon import parse_epsilon
from riverbend.model.request_file import check_dataset_name
from riverbend.model.schema import SCHEMA_DIRECTORY, ImportRules, Schema, load_schema
from riverbend.model.tie_order import keep_tie_order
from riverbend.protocol.documents import get_owner
from riverbend.protocol.owner_calls import DatasetSchema, GetDatasetSchema
from riverbend.protocol.schema import load_default_schema
from riverbend.protocol.snapshot_calls import GetPublication
from riverbend.system.configuration import HUB_GROUP
from riverbend.system.errors import (
    ConflictError,
    InvalidRequestError,
    PermissionDeniedError,
    RiverbendError,
    UnavailableError,
)
from riverbend.system.installation import require_node_support
from riverbend.system.text import parse_assignments
from riverbend.system.toml_files import find_file

if TYPE_CHECKING:
    from riverbend.importing.importer import ImportReport, Source
    from riverbend.importing.mapping import Mapping

_PHASES = {"copying": "Copying tables", "reading": "Reading bytes", "writing": "Writing rows"}


@click.command("import", cls=Command)
@click.argument(
    "paths",
    type=Path,
    nargs=-1,
    metavar="[PATH]...",
    help="CSV, compressed CSV or Parquet files, or directories of them: all of the rows.",
)
@optional_profile_option
@click.option(
    "--dataset",
    metavar="NAME",
    help="Default: HOSPITAL/TABLE; without --schema, the hospital's only dataset.",
)
@click.option(
    "--schema",
    "schema_name",
    metavar="FILE",
    help="A file or a shipped schema's name. Default: the dataset's current one, or visits.",
)
@click.option(
    "--source",
    "source_url",
    envvar="RIVERBEND_SOURCE",
    show_envvar=True,
    metavar="URL",
    help="In place of files: postgresql://USER@HOST:PORT/DATABASE. Set PGPASSWORD or ~/.pgpass.",
)
@click.option(
    "--source-table",
    "source_tables",
    multiple=True,
    metavar="TABLE=SOURCE",
    help="A table's or view's name in the database. Repeatable.",
)
@click.option(
    "--data-through", metavar="DATE", help="The last day that the rows cover. Results show it."
)
@mapping_option
@click.option(
    "--column",
    "columns",
    multiple=True,
    metavar="NAME=SOURCE",
    help="A column's name in the files. Repeatable.",
)
@click.option("--delimiter", help=r"One character, or \t.")
@click.option("--encoding", help="Default: utf-8.")
@click.option("--date-format", help="Such as %d/%m/%Y.")
@click.option("--decimal-separator", help='"." or ",".')
@click.option("--time-zone", help="The hospital's, such as Europe/Berlin, for times with a zone.")
@click.option(
    "--null-value",
    "null_values",
    multiple=True,
    metavar="TEXT",
    help="A NULL marker, such as NA, in place of the default ones. Repeatable.",
)
@click.option(
    "--expected-rows",
    type=click.IntRange(0),
    metavar="N",
    help="The source's row count, of all tables. Any other count is refused.",
)
@click.option(
    "--on-invalid",
    type=click.Choice(["stop", "skip"]),
    default="stop",
    help="What an invalid row causes.",
)
@click.option("--dry-run", is_flag=True, help="Check only; no profile.")
@click.option("--allow-empty", is_flag=True, help="Publish files that have only a header.")
@click.option("--allow-shrink", is_flag=True, help="Let a table lose over 20% of its rows.")
@click.option("--allow-older", is_flag=True, help="Let the data date go back, or be removed.")
@click.option(
    "--budget", default="10", metavar="EPSILON", help="Of the hospital's first dataset only."
)
@click.option(
    "--work-directory",
    type=Path,
    metavar="DIR",
    help="Holds the snapshot until it is uploaded. Default: TMPDIR.",
)
@format_option
def import_dataset(
    paths: Sequence[Path],
    profile: Path | None,
    dataset: str | None,
    schema_name: str | None,
    source_url: str | None,
    source_tables: Sequence[str],
    data_through: str | None,
    mapping_name: str | None,
    columns: Sequence[str],
    delimiter: str | None,
    encoding: str | None,
    date_format: str | None,
    decimal_separator: str | None,
    time_zone: str | None,
    null_values: tuple[str, ...],
    expected_rows: int | None,
    on_invalid: Literal["stop", "skip"],
    dry_run: bool,
    allow_empty: bool,
    allow_shrink: bool,
    allow_older: bool,
    budget: str,
    work_directory: Path | None,
    output_format: OutputFormat,
) -> None:
    """Replace a dataset's rows from files or a database, without downtime. No budget is reset."""
    require_node_support("an import")
    from riverbend.importing.importer import import_files
    from riverbend.storage.snapshot import read_manifest

    parse_epsilon(budget, "budget", allow_zero=True)
    data_date = parse_data_through(data_through)
    source = _select_source(paths, source_url, source_tables)
    mapping = _load_mapping(
        mapping_name,
        columns,
        delimiter="\t" if delimiter == r"\t" else delimiter,
        encoding=encoding,
        date_format=date_format,
        decimal_separator=decimal_separator,
        time_zone=time_zone,
        null_values=null_values or None,
    )
    if profile is None and not dry_run:
        raise InvalidRequestError("--profile is required unless --dry-run is given")
    with (
        connect(profile) if profile else contextlib.nullcontext() as client,
        tempfile.TemporaryDirectory(prefix="riverbend-import-", dir=work_directory) as directory,
        show_progress("Opening the files") as on_progress,
    ):
        schema_notes = []
        if schema_name:
            schema = load_schema(schema_name)
        else:
            dataset, schema = _find_current_dataset(client, dataset)
            schema = schema.declared_schema or schema
            if client and dataset and _is_hospital_operator(client):
                schema_notes = _check_first_default_schema(client, dataset, schema)
        threshold_secret = b""
        if client and not dry_run:
            dataset = _check_target(client, dataset or f"{client.group}/{schema.table}")
            threshold_secret = client.get_threshold_secret(dataset)
        exclusion_list = None
        if client and _is_hospital_operator(client):
            name = dataset or f"{client.group}/{schema.table}"
            exclusion_list = client.get_exclusion_list(name)
            if not allow_older:
                client.check_data_through(name, data_date)
        if client and schema_name:
            name = dataset or f"{client.group}/{schema.table}"
            schema = _keep_settings(client, name, schema, _is_shipped_schema(schema_name))
        report = import_files(
            source,
            schema,
            directory,
            mapping=mapping,
            dry_run=dry_run,
            on_invalid=on_invalid,
            expected_rows=expected_rows,
            threshold_secret=threshold_secret,
            exclusion_list=exclusion_list,
            on_progress=lambda phase, *counts: on_progress(_PHASES[phase], *counts),
        )
        report.notes.extend(schema_notes)
        # Files without any row need --allow-empty instead. A refusal precedes the upload, so that
        # it leaves no rows on the replicas.
        is_empty = not any(report.source_row_counts.values())
        allow_shrink = allow_shrink or is_empty
        if client and _is_hospital_operator(client) and not allow_shrink:
            name = dataset or f"{client.group}/{schema.table}"
            client.check_row_counts(name, report.source_row_counts, report.snapshot_id)
        if client and dataset and report.snapshot_id:
            if is_empty and not allow_empty:
                raise InvalidRequestError(
                    f"the files have no rows; pass --allow-empty to make {dataset} empty"
                )
            on_upload = functools.partial(on_progress, "Uploading bytes")
            try:
                client.upload_snapshot(Path(directory, report.snapshot_id), on_upload)
                previous = _get_schema(client, dataset)
                if client.get_exclusion_list(dataset) != exclusion_list:
                    raise ConflictError("patients were excluded during this import; repeat it")
            except BaseException:
                # Only this process knows the new id, so no publication of it can be pending.
                with contextlib.suppress(RiverbendError):
                    client.discard_snapshot(report.snapshot_id)
                raise
            client.publish_dataset(
                dataset,
                report.snapshot_id,
                budget,
                allow_shrink=allow_shrink,
                data_through=data_date,
                allow_older=allow_older,
            )
            if not previous and not client.get_budget(dataset).limit:
                report.notes.append(
                    f"{dataset} has a budget of 0 until a data owner sets one with "
                    f"`riverbend dataset policy {dataset} --budget EPSILON`"
                )
            _, manifest = read_manifest(Path(directory, report.snapshot_id))
            if previous and previous.schema != manifest.schema:
                report.notes.append(
                    f"the schema of {dataset} changed, so a run excludes it unless its request "
                    "still has the same keys, bounds and types"
                )
    _print_report(report, dataset, output_format)


def _select_source(paths: Sequence[Path], url: str | None, tables: Sequence[str]) -> "Source":
    from riverbend.importing.postgresql import DatabaseSource, has_password

    # The message on a missing file would quote a URL's password.
    has_url_path = any(str(path).startswith(("postgres:/", "postgresql:/")) for path in paths)
    if bool(paths) == (url is not None) or has_url_path:
        raise InvalidRequestError(
            "pass either the PATH of each file, or --source URL or RIVERBEND_SOURCE"
        )
    if url is not None:
        origin = click.get_current_context().get_parameter_source("source_url")
        if origin is ParameterSource.COMMANDLINE and has_password(url):
            raise InvalidRequestError(
                "the URL of --source has a password, which other users can read in the process "
                "list; put it in PGPASSWORD or ~/.pgpass instead"
            )
        return DatabaseSource(url, parse_assignments(tables, "--source-table"))
    if tables:
        raise InvalidRequestError("--source-table needs --source URL")
    return paths


def _load_mapping(name: str | None, assignments: Sequence[str], **options: Any) -> "Mapping":
    from riverbend.importing.mapping import Mapping, load_mapping

    mapping = load_mapping(name) if name else Mapping()
    changes = {field: value for field, value in options.items() if value is not None}
    columns = mapping.columns | parse_assignments(assignments, "--column")
    return msgspec.structs.replace(mapping, columns=columns, **changes)


def _find_current_dataset(client: Client | None, name: str | None) -> tuple[str | None, Schema]:
    """Return the dataset's name and current schema, so that an omitted --schema changes neither."""
    candidates = list(_list_current_schemas(client, name).items()) if client else []
    if len(candidates) > 1:
        names = ", ".join(name for name, _ in candidates)
        raise InvalidRequestError(f"your hospital has the datasets {names}; pass --dataset")
    return candidates[0] if candidates else (name, load_default_schema())


def _list_current_schemas(client: Client, name: str | None) -> dict[str, Schema]:
    """The hub's list may be stale or lack the hospital, so only other roles' dry runs use it."""
    if not _is_hospital_operator(client):
        return {
            dataset.name: dataset.schema
            for dataset in client.list_datasets()
            if dataset.owner == client.group and name in (None, dataset.name)
        }
    if name:
        check_dataset_name(name)
    schemas = {}
    names = [name] if name else [budget.dataset for budget in client.list_budgets()]
    # After the loss of every disk, the hospital has recovered only the dataset's schema.
    for dataset_name in names or [f"{client.group}/{load_default_schema().name}"]:
        if current := _get_schema(client, dataset_name):
            if current.may_be_stale:
                raise UnavailableError(
                    f"the schema of {dataset_name} may be out of date: {client.group} was restored "
                    "and has not reached the hub, or a revoked operator chose it; pass --schema"
                )
            schemas[dataset_name] = current.schema
    return schemas


def _check_first_default_schema(client: Client, dataset: str, schema: Schema) -> list[str]:
    """The default schema of release 0.1 lacks a pattern, and so repeats its misreading.

    Refuse it, or return a note if an operator may have chosen it since.
    """
    first_columns = [
        msgspec.structs.replace(column, pattern="", import_rules=ImportRules())
        for column in load_default_schema().columns
        if column.pattern
    ]
    if not any(column in first_columns for column in schema.columns):
        return []
    message = (
        f"diagnosis_code of {dataset} has no pattern, as in Riverbend 0.1, so E119 is not read as "
        "E11.9; pass --schema visits once, or --schema with your own file"
    )
    publication = client.run_coroutine(client.asynchronous.call_hospital(GetPublication(dataset)))
    if publication and (publication.needs_confirmation or publication.snapshot_id is None):
        raise InvalidRequestError(message)
    return [message]


def _is_shipped_schema(schema_name: str) -> bool:
    return find_file(schema_name, SCHEMA_DIRECTORY).parent == SCHEMA_DIRECTORY


def _keep_settings(client: Client, dataset: str, schema: Schema, is_shipped: bool) -> Schema:
    """Return schema with the dataset's tie order and, if is_shipped, its patient_row_limit."""
    current = _get_schema(client, dataset) if _is_hospital_operator(client) else None
    if not current:
        return schema
    schema = keep_tie_order(schema, current.schema)
    if not is_shipped or not schema.patient_row_limit or current.schema.table != schema.table:
        return schema
    return msgspec.structs.replace(schema, patient_row_limit=current.schema.patient_row_limit)


def _is_hospital_operator(client: Client) -> bool:
    return client.role == "operator" and client.group != HUB_GROUP


def _get_schema(client: Client, dataset: str) -> DatasetSchema | None:
    return client.run_coroutine(client.asynchronous.call_hospital(GetDatasetSchema(dataset)))


def _check_target(client: Client, dataset: str) -> str:
    """Refuse before the files are read what the hospital would refuse afterwards."""
    check_dataset_name(dataset)
    if client.role != "operator":
        raise PermissionDeniedError(
            f"{client.name} has the role {client.role}, and only an operator can import"
        )
    if get_owner(dataset) != client.group:
        raise PermissionDeniedError(f"only an operator of its hospital can import {dataset}")
    return dataset


def _print_report(report: "ImportReport", dataset: str | None, output_format: OutputFormat) -> None:
    if output_format != "table":
        print_record({"dataset": dataset} | msgspec.structs.asdict(report), output_format)
        return
    for line in (*report.problems, *report.notes):
        print_note(line)
    counts = f"{report.row_count:,} rows"
    if report.skipped_row_count:
        counts += f" ({report.skipped_row_count:,} invalid rows skipped)"
    if report.snapshot_id:
        print_text(f"{dataset} now has {counts}, as snapshot {report.snapshot_id}.")
    else:
        print_text(f"The files hold {counts}. This was a dry run, so nothing changed.")
