"""`riverbend issuer`: the online service behind `riverbend login`."""

import asyncio
import collections
import datetime
import time
from pathlib import Path

import click

from riverbend.cli.command_group import CommandGroup
from riverbend.cli.options import format_option
from riverbend.cli.output import OutputFormat, print_rows, print_text
from riverbend.login.configuration import load_issuer_config
from riverbend.login.issuer import Issuer
from riverbend.login.server import serve_issuer
from riverbend.login.store import IssuerStore, Session, create_store
from riverbend.system.errors import NotFoundError
from riverbend.system.logs import configure_logging

command = CommandGroup()

config_argument = click.argument(
    "config_path", type=Path, metavar="CONFIG", help="The issuer's TOML file."
)


def _read_data_directory(config_path: Path) -> Path:
    return Path(load_issuer_config(config_path).data_directory)


@command.command("init")
@config_argument
def initialize_issuer(config_path: Path) -> None:
    """Create the data directory of a new issuer."""
    create_store(directory := _read_data_directory(config_path))
    print_text(f"Created {directory}. Back it up: its secret opens the researchers' results.")


@command.command("run")
@config_argument
def run_issuer(config_path: Path) -> None:
    """Answer logins and renewals in the foreground."""

    async def serve_forever() -> None:
        async with serve_issuer(load_issuer_config(config_path)) as issuer:
            configure_logging(issuer.name)
            expiry = issuer.certificate.not_valid_after_utc
            print_text(f"Issuing for @{issuer.name}, with a certificate valid until {expiry:%F}.")
            await asyncio.Event().wait()

    asyncio.run(serve_forever())


@command.command("list")
@config_argument
@format_option
def list_researchers(config_path: Path, output_format: OutputFormat) -> None:
    """List the researchers who have ever logged in."""
    store = IssuerStore(_read_data_directory(config_path))
    with store.lock_directory():
        accounts, sessions = store.list_accounts(), store.list_sessions().values()
    counts = collections.Counter(
        item.name for item in sessions if item.renewable_until > time.time()
    )
    rows = [
        {"name": name, "subject": account.subject, "open_sessions": counts[name]}
        for name, account in accounts.items()
    ]
    print_rows(rows, ["name", "subject", "open_sessions"], output_format)


@command.command("end-sessions")
@config_argument
@click.argument("name", metavar="NAME", help="A researcher, USER@ISSUER.")
def end_sessions(config_path: Path, name: str) -> None:
    """Stop the renewals on all of a researcher's machines. She may log in again."""
    config = load_issuer_config(config_path)
    store = IssuerStore(Path(config.data_directory))
    with store.lock_directory():
        if name not in store.list_accounts():
            raise NotFoundError(f"{name!r} has never logged in; see `riverbend issuer list`")
        _print_ended_sessions(store.end_sessions(name), config.certificate_seconds)


@command.command("assign")
@config_argument
@click.argument("name", metavar="NAME", help="A researcher, USER@ISSUER.")
@click.argument("subject", metavar="SUBJECT", help="Her claim `sub` at the provider.")
def assign_name(config_path: Path, name: str, subject: str) -> None:
    """Give a name to a subject of the provider, and end the name's sessions."""
    config = load_issuer_config(config_path)
    sessions = Issuer(config).assign_name(name, subject)
    print_text(f"Assigned {name} to the subject {subject!r}.")
    _print_ended_sessions(sessions, config.certificate_seconds)


def _print_ended_sessions(sessions: list[Session], certificate_seconds: int) -> None:
    # A restore of the issuer may have lost a session, or the record of its latest renewal.
    latest_expiry = time.time() + certificate_seconds
    expires_at = max([latest_expiry, *(item.certificate_expires_at for item in sessions)])
    expiry = datetime.datetime.fromtimestamp(expires_at, datetime.UTC)
    print_text(
        f"Ended {len(sessions)} session(s). No certificate is valid after {expiry:%F %T} UTC."
    )
