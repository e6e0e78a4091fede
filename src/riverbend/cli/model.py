"""`riverbend model`: regression models."""

from collections.abc import Sequence
from pathlib import Path
from typing import TYPE_CHECKING

import click

from riverbend import connect
from riverbend.cli.command_group import CommandGroup
from riverbend.cli.options import (
    datasets_option,
    deadline_option,
    format_option,
    min_contributors_option,
    parameters_option,
    profile_option,
    request_id_argument,
)
from riverbend.cli.output import OutputFormat, print_blocks, print_json, print_note, show_progress
from riverbend.cli.repetition import advise_option
from riverbend.system.errors import RiverbendError
from riverbend.system.text import parse_assignments

if TYPE_CHECKING:
    from riverbend.client.fit import Fit

command = CommandGroup()


@command.command("fit")
@request_id_argument
@profile_option
@parameters_option
@datasets_option
@deadline_option
@min_contributors_option
@click.option("--fit-id", metavar="ID", help="Repeating a command with the same id costs nothing.")
@format_option
def fit_model(
    request_id: str,
    profile: Path,
    assignments: Sequence[str],
    datasets: Sequence[str],
    deadline_seconds: float,
    min_contributors: str | None,
    fit_id: str | None,
    output_format: OutputFormat,
) -> None:
    """Fit an integrated request's model, or continue an unfinished fit. This spends epsilon."""
    question = request_id, parse_assignments(assignments, "--param"), datasets or None
    with connect(profile) as client:
        is_id_new = False
        if fit_id is None:
            with show_progress("Calling the hub"):
                fit_id, is_id_new = client.choose_fit_id(*question)
        with advise_option("--fit-id", fit_id):
            with show_progress("Fitting the model") as report_step:
                fit = client.fit_model(
                    *question,
                    deadline_seconds,
                    fit_id,
                    min_contributors=min_contributors,
                    on_progress=lambda count, total: report_step("Rounds of the fit", count, total),
                    _is_id_new=is_id_new,
                    _is_delivered=False,
                )
            print_fit(fit, output_format)
        client.mark_fit_delivered(fit)
    if not fit.is_converged:
        raise RiverbendError(f"fit {fit.id} has no estimate")


def print_fit(fit: "Fit", output_format: OutputFormat) -> None:
    """Print a fit, and always say who contributed and who did not."""
    if output_format == "json":
        print_json(fit.to_dict())
    elif output_format == "csv":
        print(fit.to_csv(), end="", flush=True)
        print_note("\n".join(fit.list_remarks()))
    else:
        print_blocks(fit.list_blocks())
