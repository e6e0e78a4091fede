"""The entry point of the `riverbend` command.

Each command is a module of this package with a Typer `app`. Only the module that is named on the
command line is imported, so a module may import what it needs at its top.
"""

import importlib
import os
import signal
import sys
from typing import Annotated

import typer

from riverbend.protocol.errors import (
    ConflictError,
    InvalidRequestError,
    NotFoundError,
    PermissionDeniedError,
    RiverbendError,
    UnavailableError,
)
from riverbend.protocol.version import SOFTWARE_VERSION

COMMANDS = {
    "demo": "Run one study on a temporary cluster.",
    "request": "Check, submit, review and decide requests.",
    "run": "Run integrated requests and read their results.",
    "dataset": "Import datasets; show budgets, ledgers and policies.",
    "console": "Serve your web console on this machine.",
    "audit": "Export a ledger or a result, and verify an export offline.",
    "cluster": "Start and stop a whole network on this machine.",
    "certificate": "Request, sign, renew and revoke certificates.",
    "profile": "Create and inspect a user's profile.",
    "data-owner": "Add, list and remove a hospital's data owners.",
    "hospital": "Remove a hospital from the network, or admit it again.",
    "node": "Configure, check, run, back up and restore a replica.",
    "group": "Show and change the replicas of a hospital or the hub.",
}
# Exit code 2 is a usage error, and 1 is any other failure.
_EXIT_CODES: dict[type[Exception], int] = {
    InvalidRequestError: 3,
    NotFoundError: 4,
    PermissionDeniedError: 5,
    ConflictError: 6,
    UnavailableError: 7,
}


def _print_version(is_requested: bool) -> None:
    if is_requested:
        print(f"riverbend {SOFTWARE_VERSION}")
        raise typer.Exit


def _handle_global_options(
    version: Annotated[
        bool, typer.Option("--version", help="Print the version.", callback=_print_version)
    ] = False,
) -> None:
    """Approved SQL across many hospitals' private data, with one combined, noised answer."""


def create_app(selected_name: str) -> typer.Typer:
    """Return the application, with only the command selected_name loaded."""
    app = typer.Typer(
        callback=_handle_global_options,
        add_completion=False,
        no_args_is_help=True,
        pretty_exceptions_enable=False,
        # Rich's help renderer would double the start-up time.
        rich_markup_mode=None,
        context_settings={"help_option_names": ["-h", "--help"], "max_content_width": 100},
    )
    for name, summary in COMMANDS.items():
        command_app = typer.Typer()
        if name == selected_name:
            command_app = importlib.import_module(f"riverbend.cli.{name.replace('-', '_')}").app
        if [command.name for command in command_app.registered_commands] == [name]:
            app.registered_commands += command_app.registered_commands
        else:
            app.add_typer(command_app, name=name, help=summary, no_args_is_help=True)
    return app


def run_command(arguments: list[str]) -> None:
    """Run one command and exit. A failure is reported on stderr without a traceback."""
    try:
        create_app(arguments[0] if arguments else "")(arguments, prog_name="riverbend")
    except (RiverbendError, OSError) as error:
        from riverbend.protocol.text import escape_for_terminal

        print(f"error: {escape_for_terminal(str(error), multiline=True)}", file=sys.stderr)
        sys.exit(next((code for cls, code in _EXIT_CODES.items() if isinstance(error, cls)), 1))


def main() -> None:
    """Run the process's command line."""
    # An exception lets a command delete its temporary files and stop what it has started.
    signal.signal(signal.SIGTERM, lambda signal_number, _: sys.exit(128 + signal_number))
    # Importing NumPy would otherwise start one spinning thread per core, and no command uses BLAS.
    os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")
    run_command(sys.argv[1:])
