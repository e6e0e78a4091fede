"""`riverbend login`: a researcher's single sign-on."""

import datetime
import webbrowser
from pathlib import Path

import click

from riverbend.cli.options import proxy_option
from riverbend.cli.output import print_note, print_text
from riverbend.login.browser import log_in
from riverbend.system.configuration import LOGIN_PROFILE_PATH


@click.command("login")
@click.argument("url", metavar="URL", help="The consortium's login address, https://HOST.")
@click.option(
    "--directory",
    type=Path,
    default=LOGIN_PROFILE_PATH.parent,
    metavar="DIR",
    help="Where the profile and its keys are written.",
)
@proxy_option
@click.option(
    "--port",
    type=click.IntRange(min=0, max=65535),
    default=0,
    help="The local port to which the browser returns. 0 takes a free port.",
)
@click.option(
    "--browser/--no-browser", "opens_browser", default=True, help="Open the provider in a browser."
)
def run_login(url: str, directory: Path, proxy: str, port: int, opens_browser: bool) -> None:
    """Sign in with your institution's account, and get a profile that renews itself."""

    def open_browser(address: str) -> None:
        print_note(f"Sign in at this address:\n{address}")
        if opens_browser:
            webbrowser.open(address)

    login = log_in(url, directory, proxy=proxy, port=port, open_browser=open_browser)
    valid_until = datetime.datetime.fromtimestamp(login.valid_until, datetime.UTC)
    print_text(f"You are {login.name}. Log in again by {valid_until:%F %H:%M} UTC.")
    print_text(f"Your profile is {login.profile_path}.")


command = run_login
