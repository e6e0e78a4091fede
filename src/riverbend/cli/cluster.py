"""`riverbend cluster`: a whole network on one machine."""

import re
import shlex
from pathlib import Path
from typing import Any

import click
import msgspec

from riverbend.cli.command_group import CommandGroup
from riverbend.cli.options import format_option, mapping_option
from riverbend.cli.output import OutputFormat, print_note, print_rows, print_text, show_progress
from riverbend.deploy.local.cluster import LocalCluster
from riverbend.deploy.local.data import find_mapping_file, list_data_files
from riverbend.deploy.provisioning import ClusterSettings, validate_settings
from riverbend.model.schema import load_schema
from riverbend.protocol.budgets import PRESETS
from riverbend.system.errors import InvalidRequestError

command = CommandGroup()

directory_argument = click.argument(
    "directory", type=Path, metavar="DIR", help="The cluster's directory."
)
node_argument = click.argument("name", metavar="NODE", help="As in `cluster status`.")
# The option of `up` for each field of ClusterSettings.
_OPTION_NAMES = {
    "hospital_count": "--hospitals",
    "replica_count": "--replicas",
    "hub_replica_count": "--hub-replicas",
    "researcher_count": "--researchers",
    "budget": "--budget",
    "policy_preset": "--policy",
    "seed": "--seed",
    "total_rows": "--rows",
    "data_files": "--from-files",
    "mapping_path": "--mapping",
    "schema": "--schema",
}


@command.command("up")
@directory_argument
@click.option("--hospitals", type=int, help="Default: 12, or one per file.")
@click.option("--replicas", type=int, help="Per hospital, 3 to 5. Default: 3.")
@click.option("--hub-replicas", type=int, help="3 to 5. Default: 3.")
@click.option("--researchers", type=int, help="Besides rika. Default: 10.")
@click.option("--budget", metavar="EPSILON", help="Per dataset and year. Default: 10.")
@click.option(
    "--policy",
    type=click.Choice(list(PRESETS)),
    help="Every dataset starts with this preset of `dataset policy`.",
)
@click.option("--seed", type=int, help="Of the synthetic rows. Default: 0.")
@click.option("--rows", type=int, help="Synthetic rows in total. Default: 50,000 per hospital.")
@click.option(
    "--from-files",
    type=Path,
    metavar="DATA_DIR",
    help="Import one CSV or Parquet file, or one directory, per hospital.",
)
@click.option("--schema", metavar="FILE", help="A schema file, or a shipped schema's name.")
@mapping_option
def start_cluster(
    directory: Path,
    hospitals: int | None,
    replicas: int | None,
    hub_replicas: int | None,
    researchers: int | None,
    budget: str | None,
    policy: str | None,
    seed: int | None,
    rows: int | None,
    from_files: Path | None,
    schema: str | None,
    mapping_name: str | None,
) -> None:
    """Create a cluster or restart an existing one, and wait until it is ready."""
    if mapping_name and not from_files:
        raise InvalidRequestError("--mapping requires --from-files")
    loaded_schema = load_schema(schema) if schema else None
    has_several_tables = bool(loaded_schema and loaded_schema.tables)
    options = {
        "hospital_count": hospitals,
        "replica_count": replicas,
        "hub_replica_count": hub_replicas,
        "researcher_count": researchers,
        "budget": budget,
        "policy_preset": policy,
        "seed": seed,
        "total_rows": rows,
        "data_files": list_data_files(from_files, has_several_tables) if from_files else None,
        "mapping_path": find_mapping_file(mapping_name) if mapping_name else None,
        "schema": loaded_schema,
    }
    fields: dict[str, Any] = {name: value for name, value in options.items() if value is not None}
    if LocalCluster.exists(directory):
        cluster = LocalCluster(directory)
        if names := [name for name in fields if fields[name] != getattr(cluster.settings, name)]:
            ignored_options = ", ".join(_OPTION_NAMES[name] for name in names)
            print_note(f"{directory} exists and keeps its settings. Ignored: {ignored_options}.")
        # After a failure the nodes stay up, since a group may be waiting for `node vouch`.
        with show_progress("Starting nodes") as on_progress:
            cluster.start_cluster(on_progress)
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
    import_notes: list[str] = []
    with show_progress("Creating keys and configurations") as on_progress:
        cluster = LocalCluster.provision(directory, settings)
        try:
            cluster.load_data(on_progress=on_progress, on_note=import_notes.append)
        except BaseException:
            # Otherwise the corrected command would find a cluster and ignore its options.
            cluster.delete()
            raise
        try:
            cluster.start_cluster(on_progress)
        except BaseException:
            cluster.stop_cluster(force=True)
            raise
    for note in import_notes:
        print_note(note)
    return cluster


@command.command("status")
@directory_argument
@format_option
def show_status(directory: Path, output_format: OutputFormat) -> None:
    """List every node with its role, pid and address."""
    with show_progress("Asking the nodes"):
        nodes = LocalCluster(directory).get_status()
    columns = ["name", "group", "role", "pid", "address", "data_directory", "problems"]
    print_rows([msgspec.structs.asdict(node) for node in nodes], columns, output_format)


@command.command("start")
@directory_argument
@node_argument
def start_node(directory: Path, name: str) -> None:
    """Start one stopped or killed node, and wait until it answers."""
    with show_progress(f"Starting {name}"):
        cluster = LocalCluster(directory)
        pid = cluster.start(name)
        node = cluster.wait_until_reachable(name)
    print_text(f"Started {name} with pid {pid}. Its role is {node.role}.")


@command.command("stop")
@directory_argument
@node_argument
def stop_node(directory: Path, name: str) -> None:
    """Stop one node."""
    with show_progress(f"Stopping {name}"):
        cluster = LocalCluster(directory)
        cluster.load_node_config(name)
        cluster.stop(name)
    print_text(f"{name} is down.")


@command.command("down")
@directory_argument
def stop_cluster(directory: Path) -> None:
    """Stop every process, and keep the data."""
    with show_progress("Stopping the nodes"):
        LocalCluster(directory).stop_cluster()
    print_text(f"Every node is down. The data remains in {directory}.")
