"""The options that several commands share."""

import functools
import sys
from collections.abc import Callable, Sized
from pathlib import Path
from typing import TYPE_CHECKING, Any, get_args

import click

from riverbend.cli.output import OutputFormat, print_note
from riverbend.protocol.documents import DEFAULT_DEADLINE_SECONDS
from riverbend.protocol.hub_calls import MAX_PAGE_SIZE
from riverbend.system.configuration import IdentityFiles
from riverbend.system.errors import InvalidRequestError
from riverbend.system.text import escape_for_terminal
from riverbend.views.formatting import describe_list_omissions

if TYPE_CHECKING:
    from riverbend.client.synchronous import Client

_DEFAULT_TABLE_LIMIT = 50
_DEFAULT_EXPORT_LIMIT = 1000

_create_profile_option = functools.partial(
    click.option,
    "--profile",
    type=Path,
    envvar="RIVERBEND_PROFILE",
    show_envvar=True,
    metavar="FILE",
    help="Your profile file.",
)
profile_option = _create_profile_option(required=True)
optional_profile_option = _create_profile_option()
format_option = click.option(
    "--format",
    "output_format",
    type=click.Choice(get_args(OutputFormat)),
    default="table",
    help="The output format.",
)
yes_option = click.option(
    "--yes", "-y", "is_confirmed", is_flag=True, help="Do not ask for confirmation."
)
limit_option = click.option(
    "--limit",
    type=click.IntRange(min=1),
    metavar="COUNT",
    help=f"How many of the newest to list. Default: {_DEFAULT_TABLE_LIMIT} in a table, "
    f"otherwise {_DEFAULT_EXPORT_LIMIT}.",
)
timeout_option = click.option(
    "--timeout",
    "timeout_seconds",
    type=click.FloatRange(min=0),
    metavar="SECONDS",
    help="Stop waiting after this.",
)
request_id_argument = click.argument(
    "request_id", metavar="REQUEST_ID", help="An id, or a unique prefix of one."
)
parameters_option = click.option(
    "--param",
    "assignments",
    multiple=True,
    metavar="NAME=VALUE",
    help="Repeatable. A list is separated by commas.",
)
datasets_option = click.option(
    "--dataset",
    "datasets",
    multiple=True,
    metavar="NAME",
    help="Repeatable. Default: all of the request's.",
)
deadline_option = click.option(
    "--deadline",
    "deadline_seconds",
    type=float,
    default=DEFAULT_DEADLINE_SECONDS,
    metavar="SECONDS",
    help="A later hospital is excluded.",
)
min_contributors_option = click.option(
    "--min-contributors",
    metavar="COUNT|all",
    help='Proceed if this many hospitals can pay. With "all", none may be silent or have revoked. '
    "Default: refuse for free if a responsive hospital cannot pay.",
)
mapping_option = click.option(
    "--mapping", "mapping_name", metavar="FILE", help="A file or a shipped mapping's name."
)

certificate_option = click.option(
    "--certificate",
    type=Path,
    required=True,
    metavar="FILE",
    help="The signed certificate, NAME.pem.",
)
ca_certificate_option = click.option(
    "--ca-certificate", type=Path, required=True, metavar="FILE", help="The consortium's ca.pem."
)
private_key_option = click.option(
    "--private-key", type=Path, metavar="FILE", help="Default: NAME.key beside the certificate."
)
proxy_option = click.option(
    "--proxy",
    default="",
    show_default=False,
    metavar="URL",
    help="An HTTP CONNECT proxy: http://[user:password@]host:port.",
)


def get_identity_files(
    certificate: Path, ca_certificate: Path, private_key: Path | None
) -> IdentityFiles:
    """Return the files that the identity options name."""
    return IdentityFiles(
        ca_certificate=str(ca_certificate),
        certificate=str(certificate),
        private_key=str(private_key or certificate.with_suffix(".key")),
    )


def get_limit(limit: int | None, output_format: OutputFormat) -> int:
    """Return the value of --limit, with its default resolved."""
    return limit or (_DEFAULT_TABLE_LIMIT if output_format == "table" else _DEFAULT_EXPORT_LIMIT)


def fetch_pages(list_page: Callable[..., list[Any]], item_count: int, **filters: Any) -> list[Any]:
    """Return up to item_count items of a client method that takes `before` and `limit`."""
    items: list[Any] = []
    while page_size := min(item_count - len(items), MAX_PAGE_SIZE):
        page = list_page(**filters, before=items[-1].id if items else None, limit=page_size)
        items += page
        if len(page) < page_size:
            break
    return items


def note_omissions(client: "Client") -> bool:
    """Say whose records a list may lack. Return whether there are any."""
    if names := client.list_absent_hospitals():
        print_note(describe_list_omissions(names))
    return bool(names)


def note_truncation(items: Sized, limit: int) -> None:
    """Say that a list is incomplete. The caller has asked for one item more than limit."""
    if len(items) > limit:
        print_note(f"Only the newest {limit:,} are listed. Pass a larger --limit for more.")


def is_interactive() -> bool:
    """Return whether a person can be asked a question."""
    return sys.stdin.isatty() and sys.stderr.isatty()


def require_confirmation(question: str, is_confirmed: bool) -> None:
    """Return only if --yes was given or the user agrees."""
    if is_confirmed:
        return
    if not is_interactive():
        raise InvalidRequestError(f"{question} Pass --yes to confirm.")
    click.confirm(escape_for_terminal(question), abort=True, err=True)
