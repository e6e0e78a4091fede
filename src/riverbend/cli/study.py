"""`riverbend study`: all requests of a study together."""

from pathlib import Path

import click
import msgspec

from riverbend import connect
from riverbend.cli.command_group import CommandGroup
from riverbend.cli.options import format_option, profile_option
from riverbend.cli.output import OutputFormat, print_blocks, print_json, print_rows, show_progress
from riverbend.cli.request_views import describe_check

command = CommandGroup()


@command.command("check")
@click.argument("directory", type=Path, help="Holds the study's request files, which end in .toml.")
@profile_option
@format_option
def check_study(directory: Path, profile: Path, output_format: OutputFormat) -> None:
    """Show the cost and expected error of all requests in a directory. This spends nothing."""
    with connect(profile) as client, show_progress("Checking the requests"):
        study = client.check_study(directory)
    costs = list(map(msgspec.structs.asdict, study.costs))
    if output_format == "json":
        requests = {name: describe_check(check) for name, check in study.requests.items()}
        print_json({"requests": requests, "costs": costs, "is_affordable": study.is_affordable})
    elif output_format == "csv":
        print_rows(costs, (), output_format)
    else:
        print_blocks(
            [*study.list_blocks(), "The requests are valid. Nothing was submitted or spent."]
        )
