"""`riverbend node`: one replica, on the machine that runs it."""

import importlib.resources
import os
from collections.abc import Sequence
from pathlib import Path

import click
import msgspec

from riverbend import connect
from riverbend.cli.command_group import CommandGroup
from riverbend.cli.options import (
    ca_certificate_option,
    certificate_option,
    format_option,
    get_identity_files,
    private_key_option,
    profile_option,
    proxy_option,
    require_confirmation,
    yes_option,
)
from riverbend.cli.output import OutputFormat, print_rows, print_text, show_progress
from riverbend.client.group_status import describe_group
from riverbend.deploy.backup import create_backup, restore_backup
from riverbend.deploy.configuration import create_node_config, parse_member
from riverbend.deploy.diagnostics import check_node
from riverbend.deploy.local.processes import get_node_command
from riverbend.system.configuration import NodeConfig, load_config
from riverbend.system.errors import NotFoundError, RiverbendError
from riverbend.system.retries import iterate_attempts
from riverbend.views.formatting import format_value

command = CommandGroup()

_START_TIMEOUT_SECONDS, _POLL_SECONDS = 20.0, 0.2

config_argument = click.argument(
    "config_path", type=Path, metavar="CONFIG", help="The node's node.toml."
)
backup_argument = click.argument(
    "backup_path", type=Path, metavar="FILE", help="The backup, a tar file."
)
archives_option = click.option(
    "--archives",
    "archive_directory",
    type=Path,
    metavar="DIRECTORY",
    help="Where the hub's backups share their archives of runs, so that each is copied once.",
)


@command.command("init")
@config_argument
@certificate_option
@ca_certificate_option
@click.option(
    "--member",
    "members",
    multiple=True,
    required=True,
    metavar="NAME=HOST:PORT",
    help="Each replica of the group, this one included. Consensus uses the next port, or "
    "a second address after a comma.",
)
@click.option(
    "--data-directory", type=Path, required=True, metavar="DIR", help="For the log and the data."
)
@click.option(
    "--hub",
    "hub_addresses",
    multiple=True,
    metavar="HOST:PORT",
    help="Each hub replica, for a hospital's node.",
)
@private_key_option
@proxy_option
@click.option(
    "--peer-proxy", default="", show_default=False, metavar="URL", help="For the group's links."
)
@click.option(
    "--listen-host",
    default="",
    show_default=False,
    metavar="HOST",
    help="Default: the host of the node's own address.",
)
@click.option(
    "--metrics-address",
    default="",
    show_default=False,
    metavar="HOST:PORT",
    help="Serve /metrics and /health here.",
)
@click.option(
    "--workers",
    "worker_count",
    type=click.IntRange(min=0),
    default=0,
    help="0 is a worker per core, or at the hub a gateway per core but one, from 1 to 8.",
)
@click.option(
    "--witness-directory",
    type=Path,
    metavar="DIR",
    help="Default: under /dev/shm, or /var/tmp in a container.",
)
@click.option("--joining", is_flag=True, help="Wait for `group add` instead of founding the group.")
def initialize_node(
    config_path: Path,
    certificate: Path,
    ca_certificate: Path,
    members: Sequence[str],
    data_directory: Path,
    hub_addresses: Sequence[str],
    private_key: Path | None,
    proxy: str,
    peer_proxy: str,
    listen_host: str,
    metrics_address: str,
    worker_count: int,
    witness_directory: Path | None,
    joining: bool,
) -> None:
    """Write the configuration of the node that a certificate names."""
    config = create_node_config(
        config_path,
        get_identity_files(certificate, ca_certificate, private_key),
        members=[parse_member(text) for text in members],
        data_directory=str(data_directory.absolute()),
        witness_directory=witness_directory and str(witness_directory.absolute()),
        hub_addresses=list(hub_addresses),
        proxy=proxy,
        peer_proxy=peer_proxy,
        listen_host=listen_host,
        metrics_address=metrics_address,
        worker_count=worker_count,
        joining=joining,
    )
    print_text(f"Wrote {config_path} for {config.name} of {config.group}.")


@command.command("check")
@config_argument
@format_option
def diagnose_node(config_path: Path, output_format: OutputFormat) -> None:
    """Check the certificate, disk, datasets, links and clock. The node may be running."""
    with show_progress("Checking the node"):
        findings = check_node(load_config(config_path, NodeConfig))
    rows = [msgspec.structs.asdict(finding) for finding in findings]
    print_rows(rows, ["check", "result", "detail"], output_format)
    if failed_checks := [finding.check for finding in findings if finding.result == "failed"]:
        raise RiverbendError(f"these checks failed: {', '.join(failed_checks)}")


@command.command("run")
@config_argument
def run_node(config_path: Path) -> None:
    """Run the node in the foreground. SIGTERM stops it, and SIGHUP reloads its certificate."""
    arguments = get_node_command(config_path, load_config(config_path, NodeConfig).group)
    os.execv(arguments[0], arguments)


@command.command("unit")
def print_unit() -> None:
    """Print a sample systemd unit."""
    unit = importlib.resources.files("riverbend.deploy") / "riverbend.service"
    print_text(unit.read_text("utf-8").rstrip())


@command.command("alerts")
def print_alert_rules() -> None:
    """Print alert rules for Prometheus."""
    rules = importlib.resources.files("riverbend.deploy") / "alerts.yml"
    print_text(rules.read_text("utf-8").rstrip())


@command.command("vouch")
@click.argument("name", metavar="NODE", help="A replica's name or address.")
@profile_option
@yes_option
def vouch_for_node(name: str, profile: Path, is_confirmed: bool) -> None:
    """Declare a recovering replica's disk current, when its group cannot recover by itself."""
    with connect(profile) as client:
        with show_progress("Asking the replicas"):
            # A replica that is still starting may have the newest data.
            for _ in iterate_attempts(_START_TIMEOUT_SECONDS, _POLL_SECONDS):
                members = describe_group(client.get_group_status())
                absent = [
                    row["name"] or row["address"] for row in members if row["role"] == "unreachable"
                ]
                if not absent:
                    break
        rows = [row for row in members if name in (row["name"], row["address"])]
        if not rows:
            raise NotFoundError(f"the group has no replica {name!r}; see `riverbend group status`")
        # A replica that has moved can also be listed under its earlier address.
        row = min(rows, key=lambda item: item["role"] == "unreachable")
        question = f"Vouch for {name}, and lose whatever no running replica holds?"
        if absent:
            print_text(f"No answer from {', '.join(absent)}, which may have newer data.")
        require_confirmation(question, is_confirmed)
        with show_progress(f"Calling {name}"):
            client.vouch(row["address"])
    print_text(f"{name} now counts as current. Its vouch.log records that {client.name} vouched.")


@command.command("backup")
@config_argument
@backup_argument
@archives_option
def back_up_node(config_path: Path, backup_path: Path, archive_directory: Path | None) -> None:
    """Save the node's log and state, but no patient rows. The node may be running."""
    with show_progress("Copying and verifying"):
        backup = create_backup(load_config(config_path, NodeConfig), backup_path, archive_directory)
    print_text(f"Wrote {backup_path}: {backup.name} through log index {backup.last_index}.")


@command.command("restore")
@config_argument
@backup_argument
@archives_option
def restore_node(config_path: Path, backup_path: Path, archive_directory: Path | None) -> None:
    """Replace a stopped node's log and state with a backup.

    A hospital then recovers its spending from the receipts that the hub still has.
    """
    with show_progress("Verifying and restoring"):
        config = load_config(config_path, NodeConfig)
        backup, replaced_path = restore_backup(config, backup_path, archive_directory)
    print_text(f"Restored {backup.name} to {format_value(backup.created_at)}.")
    if replaced_path:
        print_text(f"Its previous state is in {replaced_path}.")
