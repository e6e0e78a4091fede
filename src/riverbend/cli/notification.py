"""`riverbend notification`: a member's email addresses and webhooks."""

from pathlib import Path

import click
import msgspec

from riverbend import connect
from riverbend.cli.command_group import CommandGroup
from riverbend.cli.options import format_option, profile_option
from riverbend.cli.output import OutputFormat, print_rows, print_text, show_progress
from riverbend.client.notifications import DIGEST_PERIODS, NotificationStatus

command = CommandGroup()

email_option = click.option("--email", metavar="ADDRESS", help="An email address.")
webhook_option = click.option("--webhook", metavar="URL", help="A URL that takes a POST of JSON.")


@command.command("add")
@profile_option
@email_option
@webhook_option
@click.option(
    "--digest",
    type=click.Choice(list(DIGEST_PERIODS)),
    help="Collect the events of this period in one message. Default: send each at once.",
)
def add_notification(
    profile: Path, email: str | None, webhook: str | None, digest: str | None
) -> None:
    """Subscribe an address or URL, or change its digest."""
    with connect(profile) as client, show_progress("Calling the hub"):
        client.add_notification(email=email, webhook=webhook, digest=digest)
    events = "waiting requests" if client.role == "data_owner" else "decisions on your requests"
    timing = f"in one digest {digest}" if digest else "at once"
    print_text(f"From now on, {email or webhook} gets {events} and comments, {timing}.")


@command.command("list")
@profile_option
@format_option
def list_notifications(profile: Path, output_format: OutputFormat) -> None:
    """List your addresses and URLs, with their undelivered events and last errors."""
    with connect(profile) as client, show_progress("Calling the hub"):
        rows = [msgspec.structs.asdict(item) for item in client.list_notifications()]
    print_rows(rows, NotificationStatus.__struct_fields__, output_format)


@command.command("remove")
@profile_option
@email_option
@webhook_option
def remove_notification(profile: Path, email: str | None, webhook: str | None) -> None:
    """Stop the notifications to an address or URL."""
    with connect(profile) as client, show_progress("Calling the hub"):
        client.remove_notification(email=email, webhook=webhook)
    print_text(f"{email or webhook} gets no further notifications.")
