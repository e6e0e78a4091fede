"""`riverbend console`: the web console of one profile."""

import asyncio
import html
import tempfile
import threading
import webbrowser
from pathlib import Path

import click

from riverbend.cli.options import profile_option
from riverbend.cli.output import print_note, print_text
from riverbend.console.server import serve_console


@click.command("console")
@profile_option
@click.option(
    "--port", type=click.IntRange(min=0, max=65535), default=0, help="0 takes a free port."
)
@click.option(
    "--browser/--no-browser", "opens_browser", default=True, help="Open the console in a browser."
)
def run_console(profile: Path, port: int, opens_browser: bool) -> None:
    """Serve your web console on 127.0.0.1 until you press Ctrl-C. Your keys stay here."""

    async def serve_forever(redirect_path: Path) -> None:
        async with serve_console(profile, port) as url:
            print_text(url)
            print_note("Keep this address to yourself: it acts in your name. Ctrl-C stops it.")
            if opens_browser:
                _open_browser(url, redirect_path)
            await asyncio.Event().wait()

    with tempfile.TemporaryDirectory(prefix="riverbend-console-") as directory:
        try:
            asyncio.run(serve_forever(Path(directory, "open.html")))
        except KeyboardInterrupt:
            print_note("The console has stopped.")


def _open_browser(url: str, redirect_path: Path) -> None:
    """Go through a private file, since every local user can read a browser's command line."""
    redirect_path.write_text(f'<meta http-equiv="refresh" content="0;url={html.escape(url)}">')
    threading.Thread(target=webbrowser.open, args=(redirect_path.as_uri(),), daemon=True).start()


command = run_console
