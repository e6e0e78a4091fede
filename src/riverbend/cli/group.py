"""`riverbend group`: the replicas of the profile's hospital, or else of the hub."""

import time
from typing import Annotated, Any

import typer

from riverbend import connect
from riverbend.cli.options import FormatOption, ProfileOption
from riverbend.cli.output import OutputFormat, print_rows, print_text, show_progress
from riverbend.client.group_status import describe_group
from riverbend.deploy.configuration import parse_member
from riverbend.protocol.errors import UnavailableError

app = typer.Typer()

_POLL_SECONDS = 0.2


@app.command("status")
def show_status(profile: ProfileOption, output_format: FormatOption = "table") -> None:
    """List the replicas with their roles, lag, versions and problems."""
    with connect(profile) as client, show_progress("Asking the replicas"):
        rows = describe_group(client.get_group_status())
    _print_group(rows, output_format)


@app.command("wait")
def wait_for_group(
    profile: ProfileOption,
    timeout_seconds: Annotated[
        float, typer.Option("--timeout", min=0, metavar="SECONDS", help="Fail after this.")
    ] = 600,
    output_format: FormatOption = "table",
) -> None:
    """Wait until every replica is healthy, and so one of them can be stopped."""
    deadline = time.monotonic() + timeout_seconds
    with connect(profile) as client, show_progress("Asking the replicas") as on_progress:
        while True:
            rows = describe_group(client.get_group_status())
            unhealthy = [row["name"] or row["address"] for row in rows if row["problems"]]
            if not unhealthy or time.monotonic() > deadline:
                break
            on_progress(
                f"Waiting for {', '.join(unhealthy)}", len(rows) - len(unhealthy), len(rows)
            )
            time.sleep(_POLL_SECONDS)
    _print_group(rows, output_format)
    if unhealthy:
        raise UnavailableError(f"not healthy after {timeout_seconds:g} s: {', '.join(unhealthy)}")


@app.command("add")
def add_member(
    text: Annotated[
        str, typer.Argument(metavar="NAME=HOST:PORT", help="As given to `node init --member`.")
    ],
    profile: ProfileOption,
) -> None:
    """Add a running replica that was configured with `node init --joining`."""
    member = parse_member(text)
    with connect(profile) as client, show_progress(f"Waiting for {member.name} to catch up"):
        client.add_member(member)
    print_text(f"{member.name} is a member. Add {member.address} to the group's users' profiles.")


@app.command("remove")
def remove_member(
    name: Annotated[str, typer.Argument(metavar="NAME", help="As in `group status`.")],
    profile: ProfileOption,
) -> None:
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
            for problem in row["problems"]:
                print_text(f"{row['name'] or row['address']}: {problem}")
