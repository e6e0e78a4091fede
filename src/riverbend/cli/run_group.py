"""`riverbend run-group`: the hub's consensus groups, and the slots of runs that each admits."""

import re
from collections.abc import Sequence
from pathlib import Path

import click

from riverbend import connect
from riverbend.cli.command_group import CommandGroup
from riverbend.cli.options import format_option, profile_option
from riverbend.cli.output import OutputFormat, print_rows, print_text, show_progress
from riverbend.client.run_groups import describe_run_group
from riverbend.protocol.routing import SLOT_COUNT
from riverbend.protocol.routing_calls import RunGroupStatus
from riverbend.system.errors import InvalidRequestError
from riverbend.system.text import quote_value

command = CommandGroup()


def parse_slots(text: str) -> list[int]:
    """Return the slots of a text such as "0-63,70"."""
    slots: list[int] = []
    for item in text.split(","):
        match = re.fullmatch(r"\s*([0-9]{1,3})\s*(?:-\s*([0-9]{1,3})\s*)?", item)
        if not match or not int(match[1]) <= int(match[2] or match[1]) < SLOT_COUNT:
            raise InvalidRequestError(
                f"slots must be numbers or ranges from 0 to {SLOT_COUNT - 1}, such as 0-63,70, "
                f"got {quote_value(item)}"
            )
        slots += range(int(match[1]), int(match[2] or match[1]) + 1)
    return slots


@command.command("status")
@profile_option
@format_option
def show_status(profile: Path, output_format: OutputFormat) -> None:
    """List the hub's groups with their slots, runs and problems."""
    with connect(profile) as client, show_progress("Asking the groups"):
        statuses = client.list_run_groups()
    _print_groups(statuses, output_format)


@command.command("add")
@click.argument("name", metavar="NAME", help="As given to `node init --run-group`.")
@click.argument(
    "addresses", metavar="HOST:PORT...", nargs=-1, required=True, help="Each of its replicas."
)
@profile_option
def add_run_group(name: str, addresses: Sequence[str], profile: Path) -> None:
    """Add a running group to the hub, or replace the addresses of one."""
    with connect(profile) as client, show_progress(f"Adding {name}"):
        client.add_run_group(name, addresses)
    print_text(f"{name} is a group of the hub. `riverbend run-group balance` gives it slots.")


@command.command("move")
@click.argument("slots", metavar="SLOTS", help="From 0 to 255, such as 0-63,70.")
@click.argument("name", metavar="NAME", help="As in `run-group status`.")
@profile_option
@format_option
def move_slots(slots: str, name: str, profile: Path, output_format: OutputFormat) -> None:
    """Let a group admit the new runs of some slots. Earlier runs stay where they are."""
    slot_list = parse_slots(slots)
    with connect(profile) as client, show_progress("Moving slots"):
        statuses = client.move_slots(slot_list, name)
    _print_groups(statuses, output_format)


@command.command("balance")
@click.argument("names", metavar="[NAME]...", nargs=-1, help="Default: every group.")
@profile_option
@format_option
def balance_slots(names: Sequence[str], profile: Path, output_format: OutputFormat) -> None:
    """Spread the slots evenly over some groups, and take them from the others."""
    with connect(profile) as client, show_progress("Moving slots"):
        statuses = client.balance_slots(names)
    _print_groups(statuses, output_format)


def _print_groups(statuses: list[RunGroupStatus], output_format: OutputFormat) -> None:
    columns = ["name", "state", "slot_count", "slots", "open_run_count", "run_count"]
    print_rows(list(map(describe_run_group, statuses)), columns, output_format)
    for status in statuses if output_format == "table" else ():
        if status.problem:
            print_text(f"{status.name}: {status.problem}")
