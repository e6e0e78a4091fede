"""`riverbend node`: one replica, on the machine that runs it."""

import importlib.resources
import os
from pathlib import Path
from typing import Annotated

import msgspec
import typer

from riverbend import connect
from riverbend.cli.options import (
    CaCertificateOption,
    CertificateOption,
    FormatOption,
    PrivateKeyOption,
    ProfileOption,
    ProxyOption,
    YesOption,
    get_identity_files,
    require_confirmation,
)
from riverbend.cli.output import print_rows, print_text, show_progress
from riverbend.client.formatting import format_value
from riverbend.client.group_status import describe_group
from riverbend.deploy.backup import create_backup, restore_backup
from riverbend.deploy.configuration import create_node_config, parse_member
from riverbend.deploy.diagnostics import check_node
from riverbend.deploy.processes import get_node_command
from riverbend.protocol.config import NodeConfig, load_config
from riverbend.protocol.errors import NotFoundError, RiverbendError

app = typer.Typer()

ConfigArgument = Annotated[Path, typer.Argument(metavar="CONFIG", help="The node's node.toml.")]
BackupArgument = Annotated[Path, typer.Argument(metavar="FILE", help="The backup, a tar file.")]
MembersOption = Annotated[
    list[str],
    typer.Option(
        "--member",
        metavar="NAME=HOST:PORT",
        help="Each replica of the group, this one included. Consensus uses the next port, or "
        "a second address after a comma.",
    ),
]
HubOption = Annotated[
    list[str] | None,
    typer.Option("--hub", metavar="HOST:PORT", help="Each hub replica, for a hospital's node."),
]


@app.command("init")
def initialize_node(
    config_path: ConfigArgument,
    certificate: CertificateOption,
    ca_certificate: CaCertificateOption,
    members: MembersOption,
    data_directory: Annotated[Path, typer.Option(metavar="DIR", help="For the log and the data.")],
    hub_addresses: HubOption = None,
    private_key: PrivateKeyOption = None,
    proxy: ProxyOption = "",
    peer_proxy: Annotated[str, typer.Option(metavar="URL", help="For the group's links.")] = "",
    listen_host: Annotated[
        str, typer.Option(metavar="HOST", help="Default: the host of the node's own address.")
    ] = "",
    metrics_address: Annotated[
        str, typer.Option(metavar="HOST:PORT", help="Serve /metrics and /health here.")
    ] = "",
    worker_count: Annotated[
        int, typer.Option("--workers", min=0, help="Workers or gateways. 0 is one per core.")
    ] = 0,
    witness_directory: Annotated[
        Path | None, typer.Option(metavar="DIR", help="On tmpfs. Default: under /dev/shm.")
    ] = None,
    joining: Annotated[
        bool, typer.Option("--joining", help="Wait for `group add` instead of founding the group.")
    ] = False,
) -> None:
    """Write the configuration of the node that a certificate names."""
    config = create_node_config(
        config_path,
        get_identity_files(certificate, ca_certificate, private_key),
        members=[parse_member(text) for text in members],
        data_directory=str(data_directory.absolute()),
        witness_directory=witness_directory and str(witness_directory.absolute()),
        hub_addresses=hub_addresses or [],
        proxy=proxy,
        peer_proxy=peer_proxy,
        listen_host=listen_host,
        metrics_address=metrics_address,
        worker_count=worker_count,
        joining=joining,
    )
    print_text(f"Wrote {config_path} for {config.name} of {config.group}.")


@app.command("check")
def diagnose_node(config_path: ConfigArgument, output_format: FormatOption = "table") -> None:
    """Check the certificate, disk, datasets, links and clock. The node may be running."""
    with show_progress("Checking the node"):
        findings = check_node(load_config(config_path, NodeConfig))
    rows = [msgspec.structs.asdict(finding) for finding in findings]
    print_rows(rows, ["check", "result", "detail"], output_format)
    if failed_checks := [finding.check for finding in findings if finding.result == "failed"]:
        raise RiverbendError(f"these checks failed: {', '.join(failed_checks)}")


@app.command("run")
def run_node(config_path: ConfigArgument) -> None:
    """Run the node in the foreground. SIGTERM stops it, and SIGHUP reloads its certificate."""
    command = get_node_command(config_path, load_config(config_path, NodeConfig).group)
    os.execv(command[0], command)


@app.command("unit")
def print_unit() -> None:
    """Print a sample systemd unit."""
    unit = importlib.resources.files("riverbend.deploy") / "riverbend.service"
    print_text(unit.read_text("utf-8").rstrip())


@app.command("vouch")
def vouch_for_node(
    name: Annotated[str, typer.Argument(metavar="NODE", help="A replica's name or address.")],
    profile: ProfileOption,
    is_confirmed: YesOption = False,
) -> None:
    """Declare a recovering replica's disk current, when its group cannot recover by itself."""
    with connect(profile) as client:
        with show_progress("Asking the replicas"):
            rows = [
                row
                for row in describe_group(client.get_group_status())
                if name in (row["name"], row["address"])
            ]
        if not rows:
            raise NotFoundError(f"the group has no replica {name!r}; see `riverbend group status`")
        question = f"Vouch for {name}, and lose whatever only other disks hold?"
        require_confirmation(question, is_confirmed)
        with show_progress(f"Calling {name}"):
            client.vouch(rows[0]["address"])
    print_text(f"{name} now counts as current. Its vouch.log records that {client.name} vouched.")


@app.command("backup")
def back_up_node(config_path: ConfigArgument, backup_path: BackupArgument) -> None:
    """Save the node's log and state, but no patient rows. The node may be running."""
    with show_progress("Copying and verifying"):
        backup = create_backup(load_config(config_path, NodeConfig), backup_path)
    print_text(f"Wrote {backup_path}: {backup.name} through log index {backup.last_index}.")


@app.command("restore")
def restore_node(config_path: ConfigArgument, backup_path: BackupArgument) -> None:
    """Replace a stopped node's log and state with a backup. No spent budget returns."""
    with show_progress("Verifying and restoring"):
        backup, replaced_path = restore_backup(load_config(config_path, NodeConfig), backup_path)
    print_text(f"Restored {backup.name} to {format_value(backup.created_at)}.")
    if replaced_path:
        print_text(f"Its previous state is in {replaced_path}.")
