"""`riverbend cohort`: cohort definitions from ATLAS."""

from pathlib import Path

import click
import tomli_w

from riverbend.cli.command_group import CommandGroup
from riverbend.cli.output import show_progress
from riverbend.cohorts.conversion import convert_cohort
from riverbend.cohorts.vocabulary import VOCABULARY_VARIABLE
from riverbend.model.request_file import format_named_tables

command = CommandGroup()


@command.command("convert")
@click.argument("file", type=click.Path(path_type=Path))
@click.option(
    "--vocabulary",
    metavar="DIRECTORY",
    help=f"The OMOP vocabulary's files, or `synthetic`. Default: {VOCABULARY_VARIABLE}.",
)
@click.option("--name", help="Print the sections of a request file that define the cohort NAME.")
def convert_definition(file: Path, vocabulary: str | None, name: str | None) -> None:
    """Print an ATLAS cohort definition (JSON) as one SELECT, with its concept sets expanded."""
    with show_progress("Reading the vocabulary"):
        cohort = convert_cohort(file, vocabulary, name)
    if name:
        sections = format_named_tables({name: cohort.sql}, cohort.code_lists)
        print(tomli_w.dumps(sections, multiline_strings=True), end="", flush=True)
    else:
        print(cohort.sql, flush=True)
