"""The entry point of the `riverbend` command.

Each command is a module of this package with a Click command or group named `command`. Only the
module that is named on the command line is imported, so it may import what it needs at its top.
"""

import atexit
import contextlib
import gc
import importlib
import io
import os
import signal
import sys
import warnings

import click

from riverbend.cli.command_group import INTERRUPTED_EXIT_CODE, CommandGroup
from riverbend.protocol.version import SOFTWARE_VERSION
from riverbend.system.configuration import LOGIN_PROFILE_PATH
from riverbend.system.core_dumps import disable_core_dumps
from riverbend.system.errors import (
    ConflictError,
    InvalidRequestError,
    NotFoundError,
    PermissionDeniedError,
    RiverbendError,
    UnavailableError,
)
from riverbend.system.installation import require_node_support

COMMANDS = {
    "demo": "Run one study on a temporary cluster.",
    "login": "Sign in as a researcher with your institution's account.",
    "request": "Check, submit, review and decide requests.",
    "study": "Price all requests of a study together.",
    "run": "Run integrated requests and read their results.",
    "catalog": "Query published catalogs, at no charge and without an approval.",
    "library": "List the requests that every researcher may run; submit the starter set.",
    "model": "Fit regression models.",
    "comparison": "Compare two groups, adjusted by overlap weights.",
    "cohort": "Convert a cohort definition from ATLAS to SQL.",
    "dataset": "Import datasets; show budgets, ledgers and policies.",
    "notification": "Send messages about your requests, by webhook or email.",
    "console": "Serve your web console on this machine.",
    "audit": "Export a ledger or a result, and verify an export offline.",
    "cluster": "Start and stop a whole network on this machine.",
    "certificate": "Request, sign, renew and revoke certificates.",
    "issuer": "Run the service that certifies researchers after a login.",
    "profile": "Create and inspect a user's profile.",
    "data-owner": "Add, list and remove a hospital's data owners.",
    "hospital": "Remove a hospital from the network, or admit it again.",
    "node": "Configure, check, run, back up and restore a replica.",
    "group": "Show and change the replicas of a hospital or the hub.",
}
# These start or open servers, and import modules that exist only on Linux.
NODE_COMMANDS = ("demo", "cluster", "node", "issuer")
_GC_THRESHOLD = 200_000
# Exit code 2 is a usage error, and 1 is any other failure.
_EXIT_CODES: dict[type[Exception], int] = {
    InvalidRequestError: 3,
    NotFoundError: 4,
    PermissionDeniedError: 5,
    ConflictError: 6,
    UnavailableError: 7,
}


def create_app(selected_name: str) -> click.Group:
    """Return the application, with only the command selected_name loaded."""
    app = CommandGroup(
        help="Approved SQL across many hospitals' private data, with one combined, noised answer.",
        context_settings={
            "help_option_names": ["-h", "--help"],
            "max_content_width": 100,
            "show_default": True,
        },
    )
    click.version_option(SOFTWARE_VERSION, message="%(prog)s %(version)s")(app)
    for name, summary in COMMANDS.items():
        command = click.Command(name)
        if name == selected_name:
            if name in NODE_COMMANDS:
                require_node_support(f"`riverbend {name}`")
            command = importlib.import_module(f"riverbend.cli.{name.replace('-', '_')}").command
        command.help, command.short_help = command.help or summary, summary
        app.add_command(command, name)
    return app


def run_command(arguments: list[str]) -> None:
    """Run one command and exit. A failure is reported on stderr without a traceback."""
    try:
        create_app(arguments[0] if arguments else "")(arguments, prog_name="riverbend")
    except KeyboardInterrupt:
        # create_app imports the command's module, outside CommandGroup.invoke.
        sys.exit(INTERRUPTED_EXIT_CODE)
    except (RiverbendError, OSError) as error:
        from riverbend.system.text import escape_for_terminal

        print(f"error: {escape_for_terminal(str(error), multiline=True)}", file=sys.stderr)
        sys.exit(next((code for cls, code in _EXIT_CODES.items() if isinstance(error, cls)), 1))


def _handle_unraisable(unraisable: "sys.UnraisableHookArgs") -> None:
    """Send a signal again if a finalizer has discarded its exception."""
    import threading
    import time
    import traceback

    thread_id, hook_frame = threading.get_ident(), sys._getframe()

    def send_signal(number: int) -> None:
        # An exception within this hook would be discarded too.
        while hook_frame in dict(traceback.walk_stack(sys._current_frames()[thread_id])):
            time.sleep(0.01)
        if hasattr(signal, "pthread_kill"):
            signal.pthread_kill(thread_id, number)
        else:
            signal.raise_signal(number)

    if unraisable.exc_type in (KeyboardInterrupt, SystemExit):
        number = signal.SIGINT if unraisable.exc_type is KeyboardInterrupt else signal.SIGTERM
        threading.Timer(0.01, send_signal, (number,)).start()
    else:
        sys.__unraisablehook__(unraisable)


def _exit_on_signal(signal_number: int, _frame: object) -> None:
    """Raise SystemExit, so that a command deletes its temporary files and stops its children."""
    # A closed terminal sends SIGHUP twice: from the shell, and from the kernel.
    if hasattr(signal, "SIGHUP"):
        signal.signal(signal.SIGHUP, signal.SIG_IGN)
    sys.exit(128 + signal_number)


def main() -> None:
    """Run the process's command line."""
    disable_core_dumps()
    # Without a stderr, print would send notes to stdout.
    sys.stderr = sys.stderr or open(os.devnull, "w", errors="replace")  # noqa: SIM115
    if isinstance(sys.stdout, io.TextIOWrapper):
        sys.stdout.reconfigure(errors="backslashreplace")
    signal.signal(signal.SIGTERM, _exit_on_signal)
    # Windows has no SIGHUP, and nohup has set SIG_IGN.
    if hasattr(signal, "SIGHUP") and signal.getsignal(signal.SIGHUP) is not signal.SIG_IGN:
        signal.signal(signal.SIGHUP, _exit_on_signal)
    sys.unraisablehook = _handle_unraisable
    warnings.formatwarning = lambda message, *_, **__: f"warning: {message}\n"
    # Importing NumPy would otherwise start one spinning thread per core, and no command uses BLAS.
    os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")
    if os.path.isfile(login_profile := os.path.expanduser(LOGIN_PROFILE_PATH)):
        os.environ.setdefault("RIVERBEND_PROFILE", login_profile)
    # Imports create about 100,000 lasting objects, and collections would only traverse them.
    gc.set_threshold(_GC_THRESHOLD)
    exit_code: object = None

    def skip_teardown() -> None:
        """End the process without destroying each of its modules and objects."""
        # The interpreter's own flush reports a failure, if the command has not.
        with contextlib.suppress(OSError):
            if isinstance(exit_code, int):
                for stream in filter(None, (sys.stdout, sys.stderr)):
                    stream.flush()
                os._exit(exit_code)

    # This handler runs last: after threads have been joined, and after the libraries' handlers.
    atexit.register(skip_teardown)
    try:
        run_command(sys.argv[1:])
    except SystemExit as system_exit:
        exit_code = system_exit.code
        raise
