"""`riverbend notification`: messages about requests, by webhook and email."""

import os
from pathlib import Path
from typing import get_args

import click

from riverbend import connect
from riverbend.cli.command_group import CommandGroup
from riverbend.cli.options import profile_option
from riverbend.cli.output import print_note
from riverbend.client.notifications.destinations import SmtpSecurity, SmtpServer
from riverbend.client.notifications.watcher import DEFAULT_INTERVAL_SECONDS

command = CommandGroup()


@command.command("watch")
@profile_option
@click.option(
    "--webhook",
    metavar="URL",
    envvar="RIVERBEND_WEBHOOK",
    show_envvar=True,
    help="Gets a POST of JSON. The variable keeps a secret URL out of the process list.",
)
@click.option("--email", metavar="ADDRESS", help="Gets plain-text messages.")
@click.option(
    "--smtp-server",
    metavar="HOST:PORT",
    envvar="RIVERBEND_SMTP_SERVER",
    show_envvar=True,
    help="The mail server, which --email needs.",
)
@click.option(
    "--smtp-security",
    "security",
    type=click.Choice(get_args(SmtpSecurity)),
    default="starttls",
    help="The first two verify the mail server's certificate.",
)
@click.option(
    "--smtp-username",
    "username",
    default="",
    show_default=False,
    metavar="NAME",
    help="Its password is read from RIVERBEND_SMTP_PASSWORD.",
)
@click.option(
    "--sender", default="", show_default=False, metavar="ADDRESS", help="Default: --email."
)
@click.option(
    "--interval",
    "interval_seconds",
    type=float,
    default=DEFAULT_INTERVAL_SECONDS,
    metavar="SECONDS",
    help="The time between polls. Each poll's events are one message.",
)
@click.option("--once", is_flag=True, help="Poll once and exit, as from cron.")
@click.option(
    "--state-directory",
    type=Path,
    metavar="DIRECTORY",
    help="Records what was delivered. Default: NAME.notifications beside your private key.",
)
def watch_notifications(
    profile: Path,
    webhook: str | None,
    email: str | None,
    smtp_server: str | None,
    security: SmtpSecurity,
    username: str,
    sender: str,
    interval_seconds: float,
    once: bool,
    state_directory: Path | None,
) -> None:
    """Send a message about each waiting request, comment and decision, until stopped."""
    password = os.environ.get("RIVERBEND_SMTP_PASSWORD", "") if username else ""
    smtp = SmtpServer(smtp_server, security, sender, username, password) if smtp_server else None
    with connect(profile) as client:
        if not once:
            print_note(f"Watching the requests of {client.name}. Press Ctrl-C to stop.")
        client.watch_notifications(
            webhook=webhook,
            email=email,
            smtp=smtp,
            interval_seconds=interval_seconds,
            once=once,
            state_directory=state_directory,
        )
