"""`riverbend group`: the replicas of the profile's hospital, or else of the hub."""

from pathlib import Path
from typing import Any

import click

from riverbend import connect
from riverbend.cli.command_group import CommandGroup
from riverbend.cli.options import format_option, profile_option
from riverbend.cli.output import OutputFormat, print_rows, print_text, show_progress
from riverbend.client.base import check_timeout
from riverbend.client.group_status import describe_group
from riverbend.deploy.configuration import parse_member
from riverbend.system.errors import UnavailableError
from riverbend.system.retries import iterate_attempts

command = CommandGroup()

_POLL_SECONDS = 0.2


@command.command("status")
@profile_option
@format_option
def show_status(profile: Path, output_format: OutputFormat) -> None:
    """List the replicas with their roles, lag, versions and problems."""
    with connect(profile) as client, show_progress("Asking the replicas"):
        rows = describe_group(client.get_group_status())
    _print_group(rows, output_format)


@command.command("wait")
@profile_option
@click.option(
    "--timeout",
    "timeout_seconds",
    type=click.FloatRange(min=0),
    default=600,
    metavar="SECONDS",
    help="Fail after this.",
)
@format_option
def wait_for_group(profile: Path, timeout_seconds: float, output_format: OutputFormat) -> None:
    """Wait until every replica is healthy, and so one of them can be stopped."""
    check_timeout(timeout_seconds)
    with connect(profile) as client, show_progress("Asking the replicas") as on_progress:
        for _ in iterate_attempts(timeout_seconds, _POLL_SECONDS):
            rows = describe_group(client.get_group_status(checks_progress=True))
            unhealthy = [row["name"] or row["address"] for row in rows if row["problems"]]
            if not unhealthy:
                break
            on_progress(
                f"Waiting for {', '.join(unhealthy)}", len(rows) - len(unhealthy), len(rows)
            )
    _print_group(rows, output_format)
    if unhealthy:
        raise UnavailableError(f"not healthy after {timeout_seconds:g} s: {', '.join(unhealthy)}")


@command.command("add")
@click.argument("text", metavar="NAME=HOST:PORT", help="As given to `node init --member`.")
@click.option(
    "--learner", "is_learner", is_flag=True, help="A hub machine that serves calls but never votes."
)
@profile_option
def add_member(text: str, is_learner: bool, profile: Path) -> None:
    """Add a running replica that was configured with `node init --joining`."""
    member = parse_member(text, is_learner)
    with connect(profile) as client, show_progress(f"Waiting for {member.name} to catch up"):
        client.add_member(member)
        rows = describe_group(client.get_group_status())
    print_text(f"{member.name} is a member. Add {member.address} to the group's users' profiles.")
    for row in rows:
        for warning in row["warnings"]:
            print_text(f"{row['name']}: {warning}")


@command.command("remove")
@click.argument("name", metavar="NAME", help="As in `group status`.")
@profile_option
def remove_member(name: str, profile: Path) -> None:
    """Remove a replica, running or not, from the group."""
    with connect(profile) as client, show_progress(f"Removing {name}"):
        client.remove_member(name)
    print_text(f"{name} is no longer a member. Stop it and revoke its certificate.")


def _print_group(rows: list[dict[str, Any]], output_format: OutputFormat) -> None:
    columns = ["name", "address", "role", "term", "applied_index", "lag", "version"]
    if any(row["hub_silence_seconds"] is not None for row in rows):
        columns.append("hub_silence_seconds")
    print_rows(rows, [*columns, "certificate_expires_on"], output_format)
    if output_format == "table":
        for row in rows:
            for problem in row["problems"] + row["warnings"]:
                print_text(f"{row['name'] or row['address']}: {problem}")
