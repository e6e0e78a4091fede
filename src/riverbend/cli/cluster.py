"""`riverbend cluster`: a whole network on one machine."""

import re
import shlex
from pathlib import Path
from typing import Annotated, Any

import msgspec
import typer

from riverbend.cli.options import FormatOption, MappingOption
from riverbend.cli.output import print_note, print_rows, print_text, show_progress
from riverbend.deploy.cluster import LocalCluster
from riverbend.deploy.cluster_data import find_mapping_file, list_data_files
from riverbend.deploy.provisioning import ClusterSettings, validate_settings
from riverbend.protocol.errors import InvalidRequestError
from riverbend.protocol.schema import load_schema

app = typer.Typer()

DirectoryArgument = Annotated[Path, typer.Argument(metavar="DIR", help="The cluster's directory.")]
NodeArgument = Annotated[str, typer.Argument(metavar="NODE", help="As in `cluster status`.")]
# The option of `up` for each field of ClusterSettings.
_OPTION_NAMES = {
    "hospital_count": "--hospitals",
    "replica_count": "--replicas",
    "hub_replica_count": "--hub-replicas",
    "researcher_count": "--researchers",
    "budget": "--budget",
    "seed": "--seed",
    "total_rows": "--rows",
    "data_files": "--from-files",
    "mapping_path": "--mapping",
    "schema": "--schema",
}


@app.command("up")
def start_cluster(
    directory: DirectoryArgument,
    hospitals: Annotated[int | None, typer.Option(help="Default: 12, or one per file.")] = None,
    replicas: Annotated[int | None, typer.Option(help="Per hospital, 3 to 5. Default: 3.")] = None,
    hub_replicas: Annotated[int | None, typer.Option(help="3 to 5. Default: 3.")] = None,
    researchers: Annotated[int | None, typer.Option(help="Besides rika. Default: 10.")] = None,
    budget: Annotated[
        str | None, typer.Option(metavar="EPSILON", help="Per dataset and year. Default: 10.")
    ] = None,
    seed: Annotated[int | None, typer.Option(help="Of the synthetic rows. Default: 0.")] = None,
    rows: Annotated[
        int | None, typer.Option(help="Synthetic rows in total. Default: 50,000 per hospital.")
    ] = None,
    from_files: Annotated[
        Path | None,
        typer.Option(metavar="DATA_DIR", help="Import one CSV or Parquet file per hospital."),
    ] = None,
    schema: Annotated[
        str | None, typer.Option(metavar="FILE", help="A schema file, or a shipped schema's name.")
    ] = None,
    mapping_name: MappingOption = None,
) -> None:
    """Create a cluster or restart an existing one, and wait until it is ready."""
    if mapping_name and not from_files:
        raise InvalidRequestError("--mapping requires --from-files")
    options = {
        "hospital_count": hospitals,
        "replica_count": replicas,
        "hub_replica_count": hub_replicas,
        "researcher_count": researchers,
        "budget": budget,
        "seed": seed,
        "total_rows": rows,
        "data_files": list_data_files(from_files) if from_files else None,
        "mapping_path": find_mapping_file(mapping_name) if mapping_name else None,
        "schema": load_schema(schema) if schema else None,
    }
    fields: dict[str, Any] = {name: value for name, value in options.items() if value is not None}
    if LocalCluster.exists(directory):
        cluster = LocalCluster(directory)
        if names := [name for name in fields if fields[name] != getattr(cluster.settings, name)]:
            ignored_options = ", ".join(_OPTION_NAMES[name] for name in names)
            print_note(f"{directory} exists and keeps its settings. Ignored: {ignored_options}.")
        # After a failure the nodes stay up, since a group may be waiting for `node vouch`.
        with show_progress("Starting nodes") as on_progress:
            cluster.up(on_progress)
    else:
        if from_files:
            fields.setdefault("hospital_count", len(fields["data_files"]))
        cluster = _create_cluster(directory, _build_settings(fields))
        for dataset, path in zip(cluster.datasets, cluster.settings.data_files, strict=False):
            print_note(f"{dataset} holds {Path(path).name}")
    print_text(
        f"{len(cluster.hospitals)} hospitals and the hub are ready, on "
        f"{len(cluster.get_node_names())} nodes. Try:\n"
        f"  riverbend dataset list --profile {shlex.quote(str(directory / 'profiles/rika.toml'))}\n"
        f"  riverbend cluster down {shlex.quote(str(directory))}"
    )


def _build_settings(fields: dict[str, Any]) -> ClusterSettings:
    """Return valid settings, or raise an error that names options in place of fields."""
    settings = ClusterSettings(**fields)
    try:
        validate_settings(settings)
    except InvalidRequestError as error:
        message = re.sub(r"\w+", lambda word: _OPTION_NAMES.get(word[0], word[0]), str(error))
        raise InvalidRequestError(message) from None
    return settings


def _create_cluster(directory: Path, settings: ClusterSettings) -> LocalCluster:
    with show_progress("Creating keys and configurations") as on_progress:
        cluster = LocalCluster.provision(directory, settings)
        try:
            cluster.load_data(on_progress=on_progress)
        except BaseException:
            # Otherwise the corrected command would find a cluster and ignore its options.
            cluster.delete()
            raise
        try:
            cluster.up(on_progress)
        except BaseException:
            cluster.down(force=True)
            raise
    return cluster


@app.command("status")
def show_status(directory: DirectoryArgument, output_format: FormatOption = "table") -> None:
    """List every node with its role, pid and address."""
    with show_progress("Asking the nodes"):
        nodes = LocalCluster(directory).get_status()
    columns = ["name", "group", "role", "pid", "address", "data_directory", "problems"]
    print_rows([msgspec.structs.asdict(node) for node in nodes], columns, output_format)


@app.command("start")
def start_node(directory: DirectoryArgument, name: NodeArgument) -> None:
    """Start one stopped or killed node, and wait until it answers."""
    with show_progress(f"Starting {name}"):
        cluster = LocalCluster(directory)
        pid = cluster.start(name)
        node = cluster.wait_until_reachable(name)
    print_text(f"Started {name} with pid {pid}. Its role is {node.role}.")


@app.command("stop")
def stop_node(directory: DirectoryArgument, name: NodeArgument) -> None:
    """Stop one node."""
    with show_progress(f"Stopping {name}"):
        cluster = LocalCluster(directory)
        cluster.load_node_config(name)
        cluster.stop(name)
    print_text(f"{name} is down.")


@app.command("down")
def stop_cluster(directory: DirectoryArgument) -> None:
    """Stop every process, and keep the data."""
    with show_progress("Stopping the nodes"):
        LocalCluster(directory).down()
    print_text(f"Every node is down. The data remains in {directory}.")
