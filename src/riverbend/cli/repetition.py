"""Tells how to repeat an interrupted command without a second charge."""

import contextlib
from collections.abc import Iterator

import click

from riverbend.cli.output import print_note
from riverbend.client.repetition import add_repetition_advice
from riverbend.protocol.documents import generate_idempotency_key
from riverbend.system.errors import UnavailableError
from riverbend.system.text import escape_for_terminal

idempotency_key_option = click.option(
    "--idempotency-key", metavar="KEY", help="Repeating a command with the same key costs nothing."
)


@contextlib.contextmanager
def advise_option(name: str, value: str) -> Iterator[None]:
    """If the block ends before its output, name the option that identifies what it pays for."""
    option = "{}='{}'".format(name, value.replace("'", r"'\''"))
    if escape_for_terminal(value) != value:
        option = f"the same {name}"
    try:
        yield
    except UnavailableError as error:
        raise add_repetition_advice(error, option) from None
    except (KeyboardInterrupt, SystemExit, OSError):
        print_note(f"To pay only once, repeat this command with {option}")
        raise


@contextlib.contextmanager
def advise_idempotency_key(idempotency_key: str | None) -> Iterator[str]:
    """Yield the given key or a new one, under advise_option."""
    key = generate_idempotency_key() if idempotency_key is None else idempotency_key
    with advise_option("--idempotency-key", key):
        yield key
